//! Takes submissions and waits for their results.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::{Query, Request, State};
use axum::response::Response;
use futures::StreamExt;
use proofledger_types::api::{
    CertifiedResponse, LoadTable, MAX_SUBMIT_BYTES, MAX_SUBMIT_ITEMS, NodePhase, SubmitOptions,
    SubmitRequest,
};
use proofledger_validator::{Batch, BatchOutcome, PendingRequest};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::ApiContext;
use crate::config::to_duration;
use crate::error::{ApiResult, ErrorCode};
use crate::format::Format;
use crate::isolation::{Reservation, Resource};
use crate::server::ConnectionContext;
use crate::state::SharedState;

pub const SUBMIT_PATH: &str = "/v1/submissions";
/// Hexadecimal, field names and indentation make JSON several times as large as the binary form.
const MAX_JSON_BYTES: usize = 8 * MAX_SUBMIT_BYTES;
/// A larger body can hold more than 256 signatures, whose check would stall the server's thread.
const MAX_INLINE_BYTES: usize = 24 << 10;
/// A response waits this long for the commit that seeds its challenge, which is faster than a retry.
const EARLY_RESPONSE_TIMEOUT: Duration = Duration::from_millis(250);
const EARLY_RESPONSE_POLL_INTERVAL: Duration = Duration::from_millis(8);

pub fn build_routes() -> OpenApiRouter<SharedState> {
    OpenApiRouter::new().routes(routes!(post_submissions)).routes(routes!(get_load))
}

/// Get the queue delay of every validator, to choose one for submissions.
#[utoipa::path(get, path = "/v1/load", tag = "submissions", responses((status = OK, body = LoadTable)))]
async fn get_load(State(state): State<SharedState>, format: Format) -> Response {
    let ApiContext { sequencing, validator, .. } = &state.context;
    let own_delay = sequencing.get_consensus_status().queue_delay;
    let peers = sequencing.get_peer_statuses().into_iter();
    let queue_delays = peers
        .map(|peer| if peer.validator == *validator { Some(own_delay) } else { peer.queue_delay });
    format.encode_response(&LoadTable { queue_delays: queue_delays.collect() })
}

/// Submit proofs, responses, challenges and market operations.
///
/// Without `certified`, the answer has only `results` and `receipt`.
#[utoipa::path(
    post, path = SUBMIT_PATH, tag = "submissions", params(SubmitOptions),
    request_body(content((SubmitRequest = "application/json"), ("application/vnd.proofledger.v1+borsh"))),
    responses((status = OK, body = CertifiedResponse))
)]
pub async fn post_submissions(
    State(state): State<SharedState>,
    Extension(connection): Extension<Arc<ConnectionContext>>,
    request: Request,
) -> ApiResult {
    let format = Format::from_content_type(request.headers())?;
    let Query(options) = Query::<SubmitOptions>::try_from_uri(request.uri())?;
    let response_format = Format::from_accept(request.headers());
    let max_bytes = if format == Format::Json { MAX_JSON_BYTES } else { MAX_SUBMIT_BYTES };
    let mut reservation = connection.resources.reserve_resource(Resource::SubmissionBytes, 0)?;
    let body_timeout = to_duration(state.config.body_timeout_ms);
    let bytes = read_body(request.into_body(), max_bytes, body_timeout, &mut reservation).await?;

    let start = Instant::now();
    let (pending, receivers) = if bytes.len() <= MAX_INLINE_BYTES {
        let context = &state.context;
        let (mut pending, mut receivers) = admit_body(context, format, bytes, options, start)?;
        while pending.has_early_responses() && start.elapsed() < EARLY_RESPONSE_TIMEOUT {
            sleep(EARLY_RESPONSE_POLL_INTERVAL).await;
            let batches = context.admission.admit_early_responses(&mut pending);
            receivers.extend(submit_batches(context, batches, options, Duration::ZERO));
        }
        (pending, receivers)
    } else {
        let job_state = state.clone();
        state
            .large_submissions
            .run_job(move || admit_body(&job_state.context, format, bytes, options, start))
            .await?
    };
    let deadline = start + to_duration(state.config.submit_timeout_ms);
    let mut outcomes = Vec::with_capacity(receivers.len());
    for receiver in receivers {
        let outcome = timeout_at(deadline, receiver).await.ok().and_then(Result::ok);
        outcomes.push(outcome.unwrap_or(BatchOutcome::Uncertified));
    }
    let certified_receipts = options.certified.then(|| pending.build_certified_receipts(&outcomes));
    let response = state.context.admission.finish_request(pending, &outcomes);
    state.metrics.record_submission(&response, start.elapsed());
    let Some(certified_receipts) = certified_receipts else {
        return Ok(response_format.encode_response(&response));
    };
    let queue_delay = state.context.sequencing.get_consensus_status().queue_delay;
    Ok(response_format.encode_response(&CertifiedResponse {
        response,
        queue_delay,
        certified_receipts,
    }))
}

/// Reserves memory as bytes arrive, so that a `Content-Length` alone takes none from other clients.
async fn read_body(
    body: Body,
    max_bytes: usize,
    body_timeout: Duration,
    reservation: &mut Reservation,
) -> ApiResult<Vec<u8>> {
    check_size(body.size_hint().lower() as usize, max_bytes, "bytes")?;
    let read_chunks = async {
        let (mut chunks, mut bytes) = (body.into_data_stream(), Vec::new());
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(|error| ErrorCode::InvalidBody.with_message(error))?;
            check_size(bytes.len() + chunk.len(), max_bytes, "bytes or more")?;
            reservation.raise_amount(bytes.len() + chunk.len())?;
            bytes.extend_from_slice(&chunk);
        }
        Ok(bytes)
    };
    timeout(body_timeout, read_chunks).await.map_err(|_| {
        ErrorCode::BodyTimeout.with_message(format_args!(
            "the request body did not arrive within body_timeout_ms = {}",
            body_timeout.as_millis()
        ))
    })?
}

fn admit_body(
    context: &ApiContext,
    format: Format,
    bytes: Vec<u8>,
    options: SubmitOptions,
    received_at: Instant,
) -> ApiResult<(PendingRequest, Vec<oneshot::Receiver<BatchOutcome>>)> {
    let request: SubmitRequest = format.decode_body(&bytes)?;
    let item_count =
        request.submissions.iter().map(|submission| submission.body.count_items()).sum();
    check_size(item_count, MAX_SUBMIT_ITEMS, "items")?;
    if format == Format::Json {
        let binary_length = borsh::object_length(&request).unwrap_or(usize::MAX);
        check_size(binary_length, MAX_SUBMIT_BYTES, "bytes in the binary encoding")?;
    }
    let is_ready = context.get_serving_phase() == NodePhase::Ready;
    let is_shedding = context.sequencing.is_shedding_challenges();
    let (pending, batches) = context.admission.admit_request(request, is_ready, is_shedding);
    Ok((pending, submit_batches(context, batches, options, received_at.elapsed())))
}

fn submit_batches(
    context: &ApiContext,
    batches: Vec<Batch>,
    options: SubmitOptions,
    verification_wait: Duration,
) -> Vec<oneshot::Receiver<BatchOutcome>> {
    let add_ticket = |mut batch: Batch| {
        batch.record_arrival(options.is_delayed, verification_wait);
        let (ticket, receiver) = oneshot::channel();
        ((batch, ticket), receiver)
    };
    let (batches, receivers): (Vec<_>, _) = batches.into_iter().map(add_ticket).unzip();
    if !batches.is_empty() {
        context.sequencing.submit_batches(batches);
    }
    receivers
}

fn check_size(size: usize, limit: usize, unit: &str) -> ApiResult<()> {
    if size > limit {
        return Err(ErrorCode::BodyTooLarge.with_message(format_args!(
            "the request has {size} {unit}, but the limit is {limit}"
        )));
    }
    Ok(())
}
