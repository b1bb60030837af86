//! The market's authority, and the releases that providers have scheduled.

use axum::extract::State;
use axum::middleware::from_fn;
use proofledger_types::api::{AuthorityStatus, Page, SlotInfo};
use proofledger_types::{ProviderId, SlotId};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::market::{find_provider, scan_page};
use crate::error::ApiResult;
use crate::extract::{PageLimit, PageQuery, Query};
use crate::format::Format;
use crate::middleware::queue_page;
use crate::state::SharedState;

pub fn build_routes() -> OpenApiRouter<SharedState> {
    OpenApiRouter::new()
        .routes(routes!(list_releases))
        .route_layer(from_fn(queue_page))
        .routes(routes!(get_authority))
}

/// Get the market's authority and its signing keys.
#[utoipa::path(
    get, path = "/v1/authority", tag = "market", responses((status = OK, body = AuthorityStatus))
)]
async fn get_authority(State(state): State<SharedState>, format: Format) -> ApiResult {
    state.check_caught_up()?;
    let status = state.context.ledger.read().get_authority_status();
    Ok(format.encode_response(&status))
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct ReleaseQuery {
    /// List only the slots of this provider.
    provider: Option<ProviderId>,
    /// The lowest slot identifier to return.
    cursor: u64,
    #[param(inline)]
    limit: PageLimit,
}

/// List the slots whose providers have given notice. In JSON, each has its `release_period`.
#[utoipa::path(
    get, path = "/v1/releases", tag = "market",
    params(ReleaseQuery), responses((status = OK, body = Page<SlotInfo>))
)]
async fn list_releases(
    State(state): State<SharedState>,
    Query(query): Query<ReleaseQuery>,
    format: Format,
) -> ApiResult {
    let ReleaseQuery { provider, cursor, limit } = query;
    provider.map(|provider| find_provider(&state, provider)).transpose()?;
    let page = scan_page(&state, PageQuery { cursor, limit }, |ledger, cursor| {
        let slots = ledger.iter_releases(provider, SlotId(cursor.try_into().unwrap_or(u32::MAX)));
        Box::new(slots.map(|info| (info.slot.0.into(), Some(info))))
    });
    state.encode_large_response(format, page.await?).await
}
