//! Moves a request from the HTTP library into reserved memory, or refuses it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::{Body, HttpBody};
use axum::http::request::Parts;
use axum::http::{HeaderName, HeaderValue, Method, Request, Version};
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use futures::future::BoxFuture;
use http_body_util::BodyExt;
use hyper::body::{Bytes, Incoming};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::response::{RequestGuards, TrackedBody, track_response};
use super::{ConnectionContext, OpenRequest, ReceivedAt, RequestTable};
use crate::Api;
use crate::config::to_duration;
use crate::error::{ApiResult, ErrorCode, check_size};
use crate::isolation::{Reservation, Resource};
use crate::middleware::RouteLabel;
use crate::routes::{get_max_body_bytes, has_body};

/// The futures of a handler, or the state of an event stream.
const HANDLER_BYTES: usize = 6 << 10;
/// One entry of a header map, beside its name and value.
const HEADER_ENTRY_BYTES: usize = 192;

type ReceivedBody = ApiResult<(Vec<u8>, Reservation, ReceivedAt)>;

/// Authenticates `request` and reserves its memory at once, in the connection's task. The result
/// calls the handler.
pub fn accept_request(
    api: &Arc<Api>,
    connection: &Arc<ConnectionContext>,
    request: Request<Incoming>,
) -> impl Future<Output = Result<Response<TrackedBody>, Infallible>> + use<> {
    let (start, open_request) = (Instant::now(), OpenRequest::new(&connection.requests));
    let (parts, body) = request.into_parts();
    let (state, resources) = (&api.state, &connection.resources);
    if parts.method == Method::CONNECT && parts.version == Version::HTTP_2 {
        // The library withholds the body of this stream, so nothing could discard its trailers.
        resources.closed.cancel();
    }
    connection.authenticator.lock().read_credentials(&state.context, resources, &parts.headers);

    let mut destination = None;
    let handler: ApiResult<BoxFuture<_>> = reserve_request(api, connection, &parts, start)
        .and_then(|reservation| {
            let request = copy_request(&parts);
            let (api, connection) = (api.clone(), connection.clone());
            if !has_body(&parts.method, &parts.uri) {
                return Ok(call_handler(api, connection, request, reservation).boxed());
            }
            let (sender, receiver) = oneshot::channel::<ReceivedBody>();
            let max_bytes = get_max_body_bytes(&parts.uri, &parts.headers)?;
            destination = Some(BodyDestination { sender, max_bytes, reservation });
            let handler = async move {
                let (bytes, reservation, received_at) = receiver
                    .await
                    .map_err(|error| ErrorCode::InvalidBody.with_message(error))??;
                let mut request = request.map(|_| bytes.into());
                request.extensions_mut().insert(received_at);
                call_handler(api, connection, request, reservation).await
            };
            Ok(handler.boxed())
        });
    // The HTTP/2 library keeps the trailers of a stream even if its body is dropped.
    let needs_discarding = parts.version == Version::HTTP_2 && !body.is_end_stream();
    let _body_reader = (destination.is_some() || needs_discarding).then(|| {
        let (reader, answered) =
            (BodyReader { body, table: connection.requests.clone() }, CancellationToken::new());
        let body_timeout = to_duration(state.config.body_timeout_ms);
        let task = reader.consume_body(destination, body_timeout, needs_discarding);
        let task = answered.clone().run_until_cancelled_owned(task).map(drop);
        connection.body_readers.lock().push(task.boxed());
        answered.drop_guard()
    });

    let state = state.clone();
    async move {
        let (mut response, _reservation) = match async { handler?.await }.await {
            Ok((response, reservation)) => (response, Some(reservation)),
            Err(refusal) => (refusal.into_response(), None),
        };
        let route = response.extensions_mut().remove::<RouteLabel>().unwrap_or_default();
        state.metrics.record_request(route.0, response.status(), start.elapsed());
        let _extension = response.extensions_mut().remove();
        let guards =
            RequestGuards { request: open_request, _reservation, _body_reader, _extension };
        Ok(track_response(response, guards))
    }
}

fn reserve_request(
    api: &Api,
    connection: &ConnectionContext,
    parts: &Parts,
    now: Instant,
) -> ApiResult<Reservation> {
    connection.resources.get_client().admit_request(&api.state.config, now)?;
    let header_bytes = (parts.headers.iter())
        .map(|(name, value)| HEADER_ENTRY_BYTES + name.as_str().len() + value.len());
    // A handler also holds the parsed parameters.
    let uri_bytes = 3 * parts.uri.path_and_query().map_or(0, |target| target.as_str().len());
    let resource = match has_body(&parts.method, &parts.uri) {
        true => Resource::SubmissionBytes,
        false => Resource::QueryBytes,
    };
    let byte_count = HANDLER_BYTES + header_bytes.sum::<usize>() + uri_bytes;
    connection.resources.reserve_resource(resource, byte_count)
}

/// Returns a request without a body. It is a deep copy, because one header of the original can keep
/// a whole read buffer allocated.
fn copy_request(parts: &Parts) -> Request<Body> {
    let mut request = Request::new(Body::empty());
    let target = parts.uri.path_and_query().map_or("/", |target| target.as_str());
    *request.uri_mut() = target.parse().unwrap_or_default();
    *request.method_mut() = parts.method.clone();
    request.headers_mut().extend(parts.headers.iter().filter_map(|(name, value)| {
        let name = HeaderName::from_bytes(name.as_ref()).ok()?;
        Some((name, HeaderValue::from_bytes(value.as_bytes()).ok()?))
    }));
    request
}

/// Returns the response, with `reservation` resized to hold it.
async fn call_handler(
    api: Arc<Api>,
    connection: Arc<ConnectionContext>,
    request: Request<Body>,
    mut reservation: Reservation,
) -> ApiResult<(Response, Reservation)> {
    // In HTTP/1.1 a handler runs in the connection's task.
    connection.wait_for_handshake_end().await;
    let response = api.answer_request(connection, request).await;
    // An event stream has no length, and reserves each of its chunks.
    if let Some(byte_count) = response.body().size_hint().exact() {
        reservation.set_amount(byte_count as usize)?;
    }
    Ok((response, reservation))
}

struct BodyDestination {
    sender: oneshot::Sender<ReceivedBody>,
    max_bytes: usize,
    reservation: Reservation,
}

/// Counts toward [`RequestTable::body_bytes`] until it is dropped.
struct IncompleteBody {
    table: Arc<Mutex<RequestTable>>,
    byte_count: usize,
}

impl IncompleteBody {
    fn set_byte_count(&mut self, byte_count: usize) {
        let mut table = self.table.lock();
        table.body_bytes = table.body_bytes + byte_count - self.byte_count;
        self.byte_count = byte_count;
    }
}

impl Drop for IncompleteBody {
    fn drop(&mut self) {
        self.set_byte_count(0);
    }
}

struct BodyReader {
    body: Incoming,
    table: Arc<Mutex<RequestTable>>,
}

impl BodyReader {
    async fn consume_body(
        mut self,
        destination: Option<BodyDestination>,
        body_timeout: Duration,
        needs_discarding: bool,
    ) {
        if let Some(BodyDestination { sender, max_bytes, reservation }) = destination {
            let result = timeout(body_timeout, self.collect_body(max_bytes, reservation)).await;
            _ = sender.send(result.unwrap_or_else(|_| {
                Err(ErrorCode::BodyTimeout.with_message(format_args!(
                    "the request body did not arrive within body_timeout_ms = {}",
                    body_timeout.as_millis()
                )))
            }));
        }
        while needs_discarding && let Some(Ok(_)) = self.read_frame().await {}
    }

    /// Reserves memory as bytes arrive, so that a `Content-Length` alone takes none from others.
    async fn collect_body(
        &mut self,
        max_bytes: usize,
        mut reservation: Reservation,
    ) -> ReceivedBody {
        let size_hint = self.body.size_hint();
        check_size(size_hint.lower() as usize, max_bytes, "bytes")?;
        let max_capacity = size_hint.exact().map_or(max_bytes, |length| length as usize);
        let mut bytes = Vec::new();
        let mut incomplete = IncompleteBody { table: self.table.clone(), byte_count: 0 };
        while let Some(chunk) = self.read_frame().await.transpose()? {
            let length = bytes.len() + chunk.len();
            check_size(length, max_bytes, "bytes or more")?;
            if length > bytes.capacity() {
                let capacity = (2 * bytes.capacity()).min(max_capacity).max(length);
                reservation.set_amount(reservation.amount() + capacity - bytes.capacity())?;
                incomplete.set_byte_count(capacity);
                bytes.reserve_exact(capacity - bytes.len());
            }
            bytes.extend_from_slice(&chunk);
        }
        let received_at =
            self.table.lock().backlogged_since.unwrap_or_else(tokio::time::Instant::now);
        Ok((bytes, reservation, ReceivedAt(received_at)))
    }

    /// Returns no bytes for trailers.
    async fn read_frame(&mut self) -> Option<ApiResult<Bytes>> {
        let result = self.body.frame().await?;
        let frame = result.map_err(|error| ErrorCode::InvalidBody.with_message(error));
        Some(frame.map(|frame| frame.into_data().unwrap_or_default()))
    }
}
