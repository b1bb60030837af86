//! The state of this validator.

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use proofledger_types::api::{NodeStatus, Page, PeerStatus, ProgressSample};
use proofledger_types::{Genesis, Handover, ValidatorId};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::error::{ApiResult, ErrorCode};
use crate::extract::{PageQuery, Query};
use crate::format::Format;
use crate::metrics::render_metrics;
use crate::state::SharedState;

pub fn build_routes() -> OpenApiRouter<SharedState> {
    OpenApiRouter::new()
        .routes(routes!(get_status))
        .routes(routes!(get_genesis))
        .routes(routes!(list_handovers))
        .routes(routes!(list_validators))
        .routes(routes!(list_leaders))
        .routes(routes!(list_progress))
        .routes(routes!(get_metrics))
        .routes(routes!(check_liveness))
        .routes(routes!(check_readiness))
}

#[derive(borsh::BorshSerialize, serde::Serialize, utoipa::ToSchema)]
struct StatusDocument {
    #[serde(flatten)]
    status: NodeStatus,
    /// Why the status may be behind the network's. It is null while the validator is ready.
    #[borsh(skip)]
    stale_reason: Option<String>,
}

/// Get the round, the open period with its seed and deadline, and the progress of a catch-up.
#[utoipa::path(get, path = "/v1/status", tag = "node", responses((status = OK, body = StatusDocument)))]
async fn get_status(State(state): State<SharedState>, format: Format) -> Response {
    let (status, stale_reason) = (state.get_node_status(), state.describe_staleness());
    format.encode_response(&StatusDocument { status, stale_reason })
}

/// Get the genesis document. Trust it only after comparing its chain id with a known one.
#[utoipa::path(get, path = "/v1/genesis", tag = "node", responses((status = OK, body = Genesis)))]
async fn get_genesis(State(state): State<SharedState>) -> Response {
    // The binary encoding has no addresses.
    Json(state.context.chain.genesis()).into_response()
}

/// List the certified handovers, by the index of the epoch that each closes.
#[utoipa::path(
    get, path = "/v1/handovers", tag = "history",
    params(PageQuery), responses((status = OK, body = Page<Handover>))
)]
async fn list_handovers(
    State(state): State<SharedState>,
    Query(query): Query<PageQuery>,
    format: Format,
) -> ApiResult {
    let mut handovers = state.context.chain.iter_handovers().skip(query.cursor as usize);
    let items = handovers.by_ref().take(query.limit.0).map(Handover::clone_signed).collect();
    let page =
        Page { items, next_cursor: handovers.next().map(|_| query.cursor + query.limit.0 as u64) };
    state.encode_large_response(format, page).await
}

/// List what this validator knows about each member of the committee.
#[utoipa::path(
    get, path = "/v1/validators", tag = "node", responses((status = OK, body = Vec<PeerStatus>))
)]
async fn list_validators(State(state): State<SharedState>, format: Format) -> Response {
    format.encode_response(&state.context.sequencing.get_peer_statuses())
}

/// List the first-ranked validator of each of the next 256 rounds.
#[utoipa::path(
    get, path = "/v1/leaders", tag = "node", responses((status = OK, body = Vec<ValidatorId>))
)]
async fn list_leaders(State(state): State<SharedState>, format: Format) -> Response {
    format.encode_response(&state.context.sequencing.get_next_leaders())
}

/// List recent samples of the proof count, by `commit_time_ms`.
#[utoipa::path(
    get, path = "/v1/progress", tag = "node",
    params(PageQuery), responses((status = OK, body = Page<ProgressSample>))
)]
async fn list_progress(
    State(state): State<SharedState>,
    Query(query): Query<PageQuery>,
    format: Format,
) -> ApiResult {
    let page = state.progress.list_samples(query);
    state.encode_large_response(format, page).await
}

/// Get the metrics in the OpenMetrics text format.
#[utoipa::path(
    get, path = "/metrics", tag = "operations",
    responses((status = OK, body = String, content_type = "application/openmetrics-text"))
)]
async fn get_metrics(State(state): State<SharedState>) -> impl IntoResponse {
    let content_type = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    ([(header::CONTENT_TYPE, content_type)], render_metrics(&state))
}

/// Check that the process serves requests.
#[utoipa::path(get, path = "/health/live", tag = "operations", responses((status = OK, body = str)))]
async fn check_liveness() -> &'static str {
    "live\n"
}

/// Check that the validator is current, accepts submissions and holds the whole history.
#[utoipa::path(
    get, path = "/health/ready", tag = "operations", responses((status = OK, body = str))
)]
async fn check_readiness(State(state): State<SharedState>) -> ApiResult<&'static str> {
    state.check_ready()?;
    // Whoever replaces disks in turn waits for this answer before deleting the next copy.
    match state.context.sequencing.get_consensus_status().backfill_checkpoint_count {
        0 => state.check_history_stored().map(|()| "ready\n"),
        count => Err(ErrorCode::NotReady.with_message(format_args!(
            "{} is backfilling the verdicts of {count} checkpoints",
            state.context.describe_node()
        ))),
    }
}
