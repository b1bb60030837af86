//! Takes submissions and waits for their results.

mod decoding;

use std::sync::Arc;
use std::time::Duration;

use axum::body::to_bytes;
use axum::extract::{Query, Request, State};
use axum::http::HeaderMap;
use axum::response::Response;
use proofledger_types::api::{
    CertifiedResponse, LoadTable, MAX_SUBMIT_BYTES, Membership, SubmitOptions, SubmitRequest,
};
use proofledger_validator::{Batch, BatchOutcome, PendingRequest};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::decoding::{count_items, decode_request};
use super::outcomes::wait_for_outcomes;
use crate::ApiContext;
use crate::connection::{ConnectionContext, ReceivedAt};
use crate::error::{ApiResult, ErrorCode};
use crate::format::Format;
use crate::isolation::{CURRENT_CONNECTION, Client};
use crate::state::{ApiState, SharedState};

pub const SUBMIT_PATH: &str = "/v1/submissions";
/// Hexadecimal, field names and indentation make JSON several times as large as the binary form.
const MAX_JSON_BYTES: usize = 8 * MAX_SUBMIT_BYTES;
/// A larger body can hold more than 256 signatures, whose check would stall the server's thread.
const MAX_INLINE_BYTES: usize = 24 << 10;
/// A request with more signatures is verified apart, so that it delays no request with fewer.
const MAX_SHORT_JOB_SIGNATURES: usize = 512;
/// A response waits this long for the commit that seeds its challenge, which is faster than a retry.
const EARLY_RESPONSE_TIMEOUT: Duration = Duration::from_millis(250);
const EARLY_RESPONSE_POLL_INTERVAL: Duration = Duration::from_millis(8);

/// How far the first job has taken a request.
enum Stage {
    Decoded(SubmitRequest),
    Admitted((PendingRequest, Vec<Batch>)),
}

pub fn build_routes() -> OpenApiRouter<SharedState> {
    OpenApiRouter::new().routes(routes!(post_submissions)).routes(routes!(get_load))
}

/// Get the queue delay of every validator, to choose one for submissions.
#[utoipa::path(get, path = "/v1/load", tag = "submissions", responses((status = OK, body = LoadTable)))]
async fn get_load(State(state): State<SharedState>, format: Format) -> Response {
    let sequencing = &state.context.sequencing;
    let (status, peers) = (sequencing.get_consensus_status(), sequencing.get_peer_statuses());
    format.encode_response(&LoadTable::new(state.context.get_own_id(), &status, &peers))
}

/// Submit proofs, responses, challenges and market operations.
///
/// Without `certified`, the answer has only `results` and `receipt`.
#[utoipa::path(
    post, path = SUBMIT_PATH, tag = "submissions", params(SubmitOptions),
    request_body(content((SubmitRequest = "application/json"), ("application/vnd.proofledger.v1+borsh"))),
    responses((status = OK, body = CertifiedResponse))
)]
pub async fn post_submissions(State(state): State<SharedState>, request: Request) -> ApiResult {
    if state.context.sequencing.get_consensus_status().membership == Membership::Observer {
        let message = "this node is an observer; send submissions to a validator";
        return Err(ErrorCode::NotAValidator.with_message(message));
    }
    let format = Format::from_content_type(request.headers())?;
    let Query(options) = Query::<SubmitOptions>::try_from_uri(request.uri())?;
    let response_format = Format::from_accept(request.headers());
    let ReceivedAt(received_at) =
        *request.extensions().get().expect("the connection's task records the arrival");
    let context: Option<&Arc<ConnectionContext>> = request.extensions().get();
    let shutdown = context.expect("the connection's task adds its context").shutdown.clone();
    // The connection's task has received the body, and has reserved its memory.
    let bytes = to_bytes(request.into_body(), usize::MAX).await;
    let bytes = bytes.map_err(|error| ErrorCode::InvalidBody.with_message(error))?;

    let (start, is_small) = (Instant::now(), bytes.len() <= MAX_INLINE_BYTES);
    let (job_state, connection) = (state.clone(), CURRENT_CONNECTION.get());
    let job = move || {
        let (client, started_at) = (connection.get_client(), Instant::now());
        let decoded = decode_request(&connection, format, &bytes);
        let (request, reservation) = decoded.inspect_err(|error| {
            if matches!(error.code, ErrorCode::InvalidBody | ErrorCode::BodyTooLarge) {
                record_work(&client, started_at.elapsed(), 1.0);
            }
        })?;
        let stage = match request.submissions.len() > MAX_SHORT_JOB_SIGNATURES {
            true => Stage::Decoded(request),
            false => Stage::Admitted(admit_request(&job_state.context, &client, request)),
        };
        Ok((stage, reservation))
    };
    let (stage, reservation) =
        if is_small { job()? } else { state.large_submissions.run_verification(job).await? };
    let ((mut pending, batches), _reservation) = match stage {
        Stage::Admitted(admitted) => (admitted, reservation),
        Stage::Decoded(request) => {
            let (job_state, client) = (state.clone(), CURRENT_CONNECTION.get().get_client());
            // The job owns the reservation, because it continues if the request is cancelled.
            let job =
                move || Ok((admit_request(&job_state.context, &client, request), reservation));
            state.long_verifications.run_verification(job).await?
        }
    };
    let mut receivers = submit_batches(&state, batches, options, received_at.elapsed()).await?;
    while is_small && pending.has_early_responses() && start.elapsed() < EARLY_RESPONSE_TIMEOUT {
        sleep(EARLY_RESPONSE_POLL_INTERVAL).await;
        let batches = state.context.admission.admit_early_responses(&mut pending);
        receivers.extend(submit_batches(&state, batches, options, Duration::ZERO).await?);
    }
    let outcomes = wait_for_outcomes(&state, receivers, options, start, &shutdown).await;
    let certified_receipts = options.certified.then(|| pending.build_certified_receipts(&outcomes));
    let response = state.context.admission.finish_request(pending, &outcomes);
    state.metrics.record_submission(&response, start.elapsed());
    let Some(certified_receipts) = certified_receipts else {
        return Ok(response_format.encode_response(&response));
    };
    let status = state.context.sequencing.get_consensus_status();
    Ok(response_format.encode_response(&CertifiedResponse {
        response,
        queue_delay: status.queue_delay,
        certified_receipts,
        stall_delay: status.stall_delay,
    }))
}

pub fn get_max_body_bytes(headers: &HeaderMap) -> ApiResult<usize> {
    Ok(match Format::from_content_type(headers)? {
        Format::Json => MAX_JSON_BYTES,
        Format::Binary => MAX_SUBMIT_BYTES,
    })
}

fn record_work(client: &Client, duration: Duration, invalid_fraction: f64) {
    client.verification_meter.lock().record_work(Instant::now().into(), duration, invalid_fraction);
}

fn admit_request(
    context: &ApiContext,
    client: &Client,
    request: SubmitRequest,
) -> (PendingRequest, Vec<Batch>) {
    let phase = context.get_serving_phase();
    let congestion = context.sequencing.get_congestion();
    let byte_count = borsh::object_length(&request).unwrap_or(usize::MAX);
    let (item_count, started_at) = (count_items(&request), Instant::now());
    let (pending, mut batches) = context.admission.admit_request(request, phase, congestion);
    let duration = started_at.elapsed();
    record_work(client, duration, pending.count_invalid_items() as f64 / item_count.max(1) as f64);
    for batch in &mut batches {
        batch.record_verification_time(duration, item_count, byte_count);
    }
    (pending, batches)
}

async fn submit_batches(
    state: &ApiState,
    batches: Vec<Batch>,
    options: SubmitOptions,
    verification_wait: Duration,
) -> ApiResult<Vec<oneshot::Receiver<BatchOutcome>>> {
    if batches.is_empty() {
        return Ok(Vec::new());
    }
    let item_count = batches.iter().map(Batch::item_count).sum();
    state.sequencer_throttle.wait_for_turn(batches.len(), item_count).await?;
    let valid_fraction =
        CURRENT_CONNECTION.get().get_client().verification_meter.lock().get_valid_fraction();
    let add_ticket = |mut batch: Batch| {
        batch.record_arrival(options.is_delayed, verification_wait);
        batch.discount_wait(valid_fraction);
        let (ticket, receiver) = oneshot::channel();
        ((batch, ticket), receiver)
    };
    let (batches, receivers) = batches.into_iter().map(add_ticket).unzip();
    state.context.sequencing.submit_batches(batches);
    Ok(receivers)
}
