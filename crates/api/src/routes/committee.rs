//! The members of the committee, their addresses and its pending changes.

use std::sync::atomic::Ordering::Relaxed;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use proofledger_types::api::{COMMITTEE_TAG_HEADER, ProposalStatus};
use proofledger_types::{AddressRecord, EquivocationEvidence};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::error::ApiResult;
use crate::format::Format;
use crate::state::SharedState;

pub fn build_routes() -> OpenApiRouter<SharedState> {
    OpenApiRouter::new()
        .routes(routes!(list_addresses))
        .routes(routes!(get_proposals))
        .routes(routes!(list_equivocations))
}

/// Lets a client notice, without a request of its own, that it lacks a handover or an address.
pub async fn add_committee_tag(
    State(state): State<SharedState>,
    request: Request,
    next: Next,
) -> Response {
    let mut response = next.run(request).await;
    if let tag @ 1.. = state.context.feeds.committee_tag.load(Relaxed) {
        response.headers_mut().insert(COMMITTEE_TAG_HEADER, tag.into());
    }
    response
}

/// List the signed addresses that the members of the latest committee have published.
#[utoipa::path(
    get, path = "/v1/addresses", tag = "node", responses((status = OK, body = Vec<AddressRecord>))
)]
async fn list_addresses(State(state): State<SharedState>, format: Format) -> ApiResult {
    state.encode_large_response(format, state.context.chain.list_address_records()).await
}

/// Get the pending proposals, and what a committee proposal waits for.
#[utoipa::path(
    get, path = "/v1/proposals", tag = "node", responses((status = OK, body = ProposalStatus))
)]
async fn get_proposals(State(state): State<SharedState>, format: Format) -> ApiResult {
    let status = state.context.ledger.read().get_proposal_status();
    state.encode_large_response(format, status).await
}

/// List the first proof of equivocation that this node has seen against each validator.
#[utoipa::path(
    get, path = "/v1/equivocations", tag = "history",
    responses((status = OK, body = Vec<EquivocationEvidence>))
)]
async fn list_equivocations(
    State(state): State<SharedState>,
    format: Format,
) -> ApiResult<Response> {
    let evidence = Vec::from_iter(state.context.feeds.equivocations.read().values().cloned());
    state.encode_large_response(format, evidence).await
}
