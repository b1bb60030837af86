//! The extents that have answered challenges.

use axum::extract::State;
use axum::middleware::from_fn;
use proofledger_types::ChallengeId;
use proofledger_types::api::PublishedExtent;
use proofledger_validator::EXTENT_RETENTION_WINDOWS;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::history::query_page;
use crate::error::{ApiResult, ErrorCode};
use crate::extract::Path;
use crate::format::Format;
use crate::middleware::queue_page;
use crate::state::SharedState;

pub fn build_routes() -> OpenApiRouter<SharedState> {
    OpenApiRouter::new().routes(routes!(get_challenge_extent)).route_layer(from_fn(queue_page))
}

/// Get the masked extent that has answered an extent challenge, with its proof.
///
/// A validator serves it from its commit until ten response windows after the challenge's close. One
/// that has skipped that commit by installing a snapshot lacks it, so ask another after `not_found`.
#[utoipa::path(
    get, path = "/v1/challenges/{challenge}/extent", tag = "history",
    params(("challenge" = ChallengeId, Path)), responses((status = OK, body = PublishedExtent))
)]
async fn get_challenge_extent(
    State(state): State<SharedState>,
    Path(challenge): Path<ChallengeId>,
    format: Format,
) -> ApiResult {
    let caught_up = state.check_caught_up();
    let response = query_page(&state, move |history| match history.read_extent(challenge)? {
        Some(extent) => Ok(format.encode_response(&extent)),
        None => caught_up.and(Err(ErrorCode::NotFound.with_message(format_args!(
            "this validator has no extent for challenge {challenge}; it keeps one from its commit \
             until {EXTENT_RETENTION_WINDOWS} response windows after the close"
        )))),
    });
    response.await
}
