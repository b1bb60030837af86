//! The challenges that the history does not have yet.

use axum::extract::State;
use axum::middleware::from_fn;
use proofledger_types::api::{ChallengeInfo, Page};
use proofledger_types::{ChallengeId, CustomerId, SlotId};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::market::{find_customer, find_slot, scan_page};
use crate::error::ApiResult;
use crate::extract::{PageLimit, PageQuery, Query};
use crate::format::Format;
use crate::middleware::queue_page;
use crate::state::SharedState;

pub fn build_routes() -> OpenApiRouter<SharedState> {
    OpenApiRouter::new().routes(routes!(list_unclosed_challenges)).route_layer(from_fn(queue_page))
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct UnclosedChallengeQuery {
    /// The lowest challenge identifier to return.
    cursor: u64,
    #[param(inline)]
    limit: PageLimit,
    /// List only the challenges against this slot.
    slot: Option<SlotId>,
    /// List only the challenges of this customer.
    customer: Option<CustomerId>,
}

/// List the challenges whose deadline has not passed, answered or not.
#[utoipa::path(
    get, path = "/v1/open-challenges", tag = "market",
    params(UnclosedChallengeQuery), responses((status = OK, body = Page<ChallengeInfo>))
)]
async fn list_unclosed_challenges(
    State(state): State<SharedState>,
    Query(query): Query<UnclosedChallengeQuery>,
    format: Format,
) -> ApiResult {
    let UnclosedChallengeQuery { cursor, limit, slot, customer } = query;
    slot.map(|slot| find_slot(&state, slot)).transpose()?;
    customer.map(|customer| find_customer(&state, customer)).transpose()?;
    let page = scan_page(&state, PageQuery { cursor, limit }, |ledger, cursor| {
        let challenges = ledger.iter_unclosed_challenges(ChallengeId(cursor));
        Box::new(challenges.map(move |(id, actual_slot, actual_customer)| {
            let is_selected = slot.is_none_or(|slot| slot == actual_slot)
                && (customer.is_none() || customer == actual_customer);
            (id.0, is_selected.then(|| ledger.get_challenge(id)).flatten())
        }))
    });
    state.encode_large_response(format, page.await?).await
}
