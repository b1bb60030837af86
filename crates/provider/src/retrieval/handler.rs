//! Answers `GET /v1/slots/{slot}/extents`.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::{Body as _, Frame, Incoming};
use hyper::header::{AUTHORIZATION, CACHE_CONTROL, CONNECTION, CONTENT_LENGTH, CONTENT_TYPE};
use hyper::{Method, Request, Response, StatusCode};
use proofledger_types::api::ErrorBody;
use proofledger_types::{SignedRetrievalRequest, encode, retrieval_codes};

use super::Server;
use super::connections::ConnectionHandle;
use crate::prover::DownloadFailure;

/// What the requests of one lookup to several validators count toward the server's rate.
const LOOKUP_BYTES: usize = 2048;

type Body = UnsyncBoxBody<Bytes, std::io::Error>;

#[derive(Debug, thiserror::Error)]
pub(super) enum Refusal {
    #[error("{0}")]
    InvalidRequest(String),
    #[error(
        "a download needs a signed request in the Authorization header; use `proofledger retrieve`"
    )]
    Unsigned,
    #[error("the request has expired; sign it again with a recent round")]
    Expired,
    #[error("the request was served before; sign it again with another nonce")]
    Replayed,
    #[error("{0}")]
    Forbidden(&'static str),
    #[error("{0}")]
    NotFound(&'static str),
    #[error("the provider cannot read extent {0}")]
    Unreadable(u64),
    #[error("{0}")]
    Busy(&'static str),
}

impl Refusal {
    fn to_response(&self, closes_connection: bool) -> hyper::http::Result<Response<Body>> {
        let (status, code) = match self {
            Self::InvalidRequest(_) => (StatusCode::BAD_REQUEST, "invalid_request"),
            Self::Unsigned => (StatusCode::FORBIDDEN, "unsigned"),
            Self::Expired => (StatusCode::FORBIDDEN, retrieval_codes::EXPIRED),
            Self::Replayed => (StatusCode::FORBIDDEN, "replayed"),
            Self::Forbidden(_) => (StatusCode::FORBIDDEN, "forbidden"),
            Self::NotFound(_) => (StatusCode::NOT_FOUND, "not_found"),
            Self::Unreadable(_) => (StatusCode::INTERNAL_SERVER_ERROR, retrieval_codes::UNREADABLE),
            Self::Busy(_) => (StatusCode::SERVICE_UNAVAILABLE, retrieval_codes::BUSY),
        };
        let body = ErrorBody { code: code.into(), message: self.to_string() };
        let body = Full::from(serde_json::to_vec(&body).expect("strings serialize"));
        let mut builder =
            Response::builder().status(status).header(CONTENT_TYPE, "application/json");
        if closes_connection {
            builder = builder.header(CONNECTION, "close");
        }
        builder.body(body.map_err(|never: Infallible| match never {}).boxed_unsync())
    }
}

pub(super) async fn answer_request(
    server: &Arc<Server>,
    connection: &ConnectionHandle,
    request: Request<Incoming>,
) -> hyper::http::Result<Response<Body>> {
    match open_body(server, connection, request).await {
        Ok((length, body)) => Response::builder()
            .header(CONTENT_TYPE, "application/octet-stream")
            .header(CACHE_CONTROL, "no-store")
            .header(CONTENT_LENGTH, length)
            .body(body),
        Err(refusal) => {
            server.metrics.retrieval_refusals.inc();
            tracing::debug!("refused a download: {refusal}");
            refusal.to_response(!matches!(refusal, Refusal::Unreadable(_)))
        }
    }
}

fn parse_request(request: &Request<Incoming>) -> Result<SignedRetrievalRequest, Refusal> {
    let report_invalid = |message: &str| Refusal::InvalidRequest(message.into());
    if request.method() != Method::GET || !request.body().is_end_stream() {
        return Err(report_invalid("the method must be GET, without a body"));
    }
    let header = request.headers().get(AUTHORIZATION).ok_or(Refusal::Unsigned)?;
    let signed =
        SignedRetrievalRequest::parse_header(header.as_bytes()).ok_or(Refusal::Unsigned)?;
    match request.uri().path_and_query().is_some_and(|path| *path == signed.request.format_path()) {
        true => Ok(signed),
        false => Err(report_invalid("the path and the query must be those of the signed request")),
    }
}

/// Returns the body with its length.
async fn open_body(
    server: &Arc<Server>,
    connection: &ConnectionHandle,
    request: Request<Incoming>,
) -> Result<(usize, Body), Refusal> {
    let signed = parse_request(&request)?;
    let wait_for_uplink = || server.uplink.acquire_bytes(connection, LOOKUP_BYTES);
    let owed = server.access.authorize_request(&signed, wait_for_uplink).await?;
    if !connection.authorize_connection(signed.request.requester.get_signer()) {
        return Err(Refusal::Busy("the provider has reached its limit on connections"));
    }
    let (run, first_extent) = (signed.request.run, signed.request.run.first_extent);
    let (proof, file) = match server.reader.open_extent(owed, first_extent).await {
        Ok(opened) => opened,
        Err(DownloadFailure::Unreadable) => return Err(Refusal::Unreadable(first_extent)),
        Err(DownloadFailure::TimedOut) => return Err(Refusal::Busy("the provider's disk is busy")),
    };
    let parts = run.list_later_parts(&proof);
    let part_bytes = parts.iter().map(|part| part.run.count_masked_bytes(owed.content.size_bytes));
    let (proof, server) = (Bytes::from(encode(&proof)), server.clone());
    let length = proof.len() + part_bytes.sum::<usize>();
    let leaves = stream::iter(parts).then(move |part| {
        let (server, file) = (server.clone(), file.clone());
        async move { server.reader.read_leaves(&file, part).await }
    });
    let frames = stream::iter([Ok(proof)]).chain(leaves.map_ok(Bytes::from)).map_ok(Frame::data);
    Ok((length, StreamBody::new(frames).boxed_unsync()))
}
