//! Providers, slots and challenges in the evaluated state.

use std::sync::Arc;

use axum::extract::State;
use axum::middleware::from_fn;
use proofledger_ledger::Ledger;
use proofledger_types::api::{
    CertifiedStatus, ChallengeInfo, CustomerAccount, Page, ProviderAccount, SlotInfo,
};
use proofledger_types::{ChallengeId, CustomerId, ProviderId, SlotId};
use proofledger_validator::CertifiedView;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::error::{ApiResult, ErrorCode};
use crate::extract::{PageLimit, PageQuery, Path, ProviderList, Query};
use crate::format::Format;
use crate::isolation::{CURRENT_CONNECTION, Resource};
use crate::middleware::queue_page;
use crate::state::{ApiState, SharedState};

/// The items that a list reads before it releases the ledger lock and the server's thread.
const SCAN_STEP_ITEMS: usize = 512;
/// The Merkle path of a status among a million providers.
const PATH_BYTES: usize = 4 + 20 * 32;

pub fn build_routes() -> OpenApiRouter<SharedState> {
    OpenApiRouter::new()
        .routes(routes!(list_providers))
        .routes(routes!(list_owed_slots))
        .routes(routes!(list_open_challenges))
        .route_layer(from_fn(queue_page))
        .routes(routes!(get_certified_status))
        .routes(routes!(get_provider))
        .routes(routes!(get_customer))
        .routes(routes!(get_slot))
        .routes(routes!(get_challenge))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct StatusQuery {
    #[param(inline)]
    providers: ProviderList,
}

/// Get provider statuses with their Merkle paths to the newest certified checkpoint.
#[utoipa::path(
    get, path = "/v1/certified-status", tag = "market",
    params(StatusQuery), responses((status = OK, body = CertifiedStatus))
)]
async fn get_certified_status(
    State(state): State<SharedState>,
    Query(query): Query<StatusQuery>,
    format: Format,
) -> ApiResult {
    let ProviderList(providers) = query.providers;
    let length = estimate_status_bytes(&*get_certified_view(&state)?, &providers);
    // A waiting job must not keep an old view allocated.
    let job_state = state.clone();
    let build_status = move || {
        let view = get_certified_view(&job_state)?;
        let statuses = providers.iter().filter_map(|&id| view.statuses.prove_status(id)).collect();
        Ok(CertifiedStatus { certified: view.certified.clone(), statuses })
    };
    state.build_sized_response(format, length, build_status).await
}

/// Returns about the binary length of the certified statuses of `providers`.
pub(super) fn estimate_status_bytes(view: &CertifiedView, providers: &[ProviderId]) -> usize {
    let statuses = providers.iter().map(|&id| view.statuses.count_status_bytes(id) + PATH_BYTES);
    borsh::object_length(&view.certified).unwrap_or_default() + statuses.sum::<usize>()
}

/// List the providers.
#[utoipa::path(
    get, path = "/v1/providers", tag = "market",
    params(PageQuery), responses((status = OK, body = Page<ProviderAccount>))
)]
async fn list_providers(
    State(state): State<SharedState>,
    Query(query): Query<PageQuery>,
    format: Format,
) -> ApiResult {
    let page = scan_page(&state, query, |ledger, cursor| {
        let accounts = (cursor..u64::MAX)
            .map_while(|index| ledger.get_provider(ProviderId(index.try_into().ok()?)));
        Box::new(accounts.map(|account| (account.provider.0.into(), Some(account))))
    });
    state.encode_large_response(format, page.await?).await
}

/// Get a provider's collateral and its progress in the open period.
#[utoipa::path(
    get, path = "/v1/providers/{provider}", tag = "market",
    params(("provider" = ProviderId, Path)), responses((status = OK, body = ProviderAccount))
)]
async fn get_provider(
    State(state): State<SharedState>,
    Path(provider): Path<ProviderId>,
    format: Format,
) -> ApiResult {
    Ok(format.encode_response(&find_provider(&state, provider)?))
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct SlotQuery {
    /// The lowest slot identifier to return.
    cursor: u64,
    #[param(inline)]
    limit: PageLimit,
    /// List only the slots whose proof is still due.
    unproved: bool,
}

/// List the slots for which a provider owes a proof in the open period.
#[utoipa::path(
    get, path = "/v1/providers/{provider}/slots", tag = "market",
    params(("provider" = ProviderId, Path), SlotQuery),
    responses((status = OK, body = Page<SlotInfo>))
)]
async fn list_owed_slots(
    State(state): State<SharedState>,
    Path(provider): Path<ProviderId>,
    Query(query): Query<SlotQuery>,
    format: Format,
) -> ApiResult {
    find_provider(&state, provider)?;
    let SlotQuery { cursor, limit, unproved } = query;
    let page = scan_page(&state, PageQuery { cursor, limit }, |ledger, cursor| {
        let slots = ledger.iter_owed_slots(provider, SlotId(cursor.try_into().unwrap_or(u32::MAX)));
        Box::new(
            slots.map(move |info| {
                (info.slot.0.into(), (!(unproved && info.is_proved)).then_some(info))
            }),
        )
    });
    state.encode_large_response(format, page.await?).await
}

/// List the first challenge of each opening that a provider has yet to answer.
#[utoipa::path(
    get, path = "/v1/providers/{provider}/challenges", tag = "market",
    params(("provider" = ProviderId, Path), PageQuery),
    responses((status = OK, body = Page<ChallengeInfo>))
)]
async fn list_open_challenges(
    State(state): State<SharedState>,
    Path(provider): Path<ProviderId>,
    Query(query): Query<PageQuery>,
    format: Format,
) -> ApiResult {
    find_provider(&state, provider)?;
    let page = scan_page(&state, query, |ledger, cursor| {
        let challenges = ledger.iter_open_challenges(provider, ChallengeId(cursor));
        Box::new(challenges.map(|info| (info.terms.challenge.0, Some(info))))
    });
    state.encode_large_response(format, page.await?).await
}

/// Get a customer's challenge quota, and what is left of it in the open period.
#[utoipa::path(
    get, path = "/v1/customers/{customer}", tag = "market",
    params(("customer" = CustomerId, Path)), responses((status = OK, body = CustomerAccount))
)]
async fn get_customer(
    State(state): State<SharedState>,
    Path(customer): Path<CustomerId>,
    format: Format,
) -> ApiResult {
    Ok(format.encode_response(&find_customer(&state, customer)?))
}

/// Get a slot's commitment, its provider and whether it is proved in the open period.
#[utoipa::path(
    get, path = "/v1/slots/{slot}", tag = "market",
    params(("slot" = SlotId, Path)), responses((status = OK, body = SlotInfo))
)]
async fn get_slot(
    State(state): State<SharedState>,
    Path(slot): Path<SlotId>,
    format: Format,
) -> ApiResult {
    Ok(format.encode_response(&find_slot(&state, slot)?))
}

/// Get a challenge, until shortly after its deadline.
#[utoipa::path(
    get, path = "/v1/challenges/{challenge}", tag = "market",
    params(("challenge" = ChallengeId, Path)), responses((status = OK, body = ChallengeInfo))
)]
async fn get_challenge(
    State(state): State<SharedState>,
    Path(challenge): Path<ChallengeId>,
    format: Format,
) -> ApiResult {
    state.check_caught_up()?;
    let ledger = state.context.ledger.read();
    let info = ledger.get_challenge(challenge).ok_or_else(|| {
        ErrorCode::NotFound.with_message(if challenge.0 < ledger.get_status().challenge_count {
            format!("challenge {challenge} is closed; see /v1/challenges/{challenge}/verdict")
        } else {
            format!("challenge {challenge} has not been committed at this validator")
        })
    })?;
    Ok(format.encode_response(&info))
}

pub(super) fn get_certified_view(state: &ApiState) -> ApiResult<Arc<CertifiedView>> {
    state.context.feeds.get_certified_view().ok_or_else(|| {
        ErrorCode::NotReady.with_message("this validator has no certified provider statuses yet")
    })
}

pub(super) fn find_provider(state: &ApiState, provider: ProviderId) -> ApiResult<ProviderAccount> {
    state.check_caught_up()?;
    let account = state.context.ledger.read().get_provider(provider);
    account.ok_or_else(|| {
        ErrorCode::NotFound.with_message(format_args!("provider {provider} is not registered"))
    })
}

pub(super) fn find_customer(state: &ApiState, customer: CustomerId) -> ApiResult<CustomerAccount> {
    state.check_caught_up()?;
    state.context.ledger.read().get_customer(customer).ok_or_else(|| {
        ErrorCode::NotFound.with_message(format_args!("customer {customer} is not registered"))
    })
}

pub(super) fn find_slot(state: &ApiState, slot: SlotId) -> ApiResult<SlotInfo> {
    state.check_caught_up()?;
    let info = state.context.ledger.read().get_slot(slot);
    info.ok_or_else(|| ErrorCode::NotFound.with_message(format_args!("slot {slot} does not exist")))
}

/// Ascending identifiers, each with its item unless a filter excludes it.
type Entries<'a, T> = Box<dyn Iterator<Item = (u64, Option<T>)> + 'a>;

/// Builds a page in short steps, because a filter can skip millions of entries. The scan restarts
/// if a period closes between two steps, so that a page describes one period.
pub(super) async fn scan_page<T>(
    state: &ApiState,
    query: PageQuery,
    iter_entries: impl Fn(&Ledger, u64) -> Entries<'_, T>,
) -> ApiResult<Page<T>> {
    state.check_caught_up()?;
    let (mut items, mut cursor, mut scanned_period) = (Vec::new(), query.cursor, None);
    let mut reservation = CURRENT_CONNECTION.get().reserve_resource(Resource::QueryBytes, 0)?;
    loop {
        {
            let ledger = state.context.ledger.read();
            let period = Some(ledger.get_status().period);
            if scanned_period != period {
                (items, cursor, scanned_period) = (Vec::new(), query.cursor, period);
            }
            let mut entries = iter_entries(&ledger, cursor);
            for _ in 0..SCAN_STEP_ITEMS {
                let Some((identifier, item)) = entries.next() else {
                    return Ok(Page { items, next_cursor: None });
                };
                if item.is_some() && items.len() == query.limit.0 {
                    return Ok(Page { items, next_cursor: Some(identifier) });
                }
                items.extend(item);
                cursor = identifier + 1;
            }
        }
        reservation.set_amount(items.capacity() * size_of::<T>())?;
        tokio::task::yield_now().await;
    }
}
