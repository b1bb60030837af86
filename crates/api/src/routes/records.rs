//! Events, refunds, and what bills and audits need about many slots or periods at once.

use axum::extract::State;
use axum::middleware::from_fn;
use itertools::Itertools;
use proofledger_storage::{LogCursor, StoredEntry};
use proofledger_types::api::{
    ContentQuery, MAX_CONTENTS_PER_REQUEST, MAX_SLOTS_PER_REQUEST, Page, PeriodEvidence,
    PeriodGroups, Refund, SlotInfo, UnownedSlot,
};
use proofledger_types::{
    CustomerId, Event, EventSubject, LogProof, Period, ProviderId, Slash, SlotId, SlotState,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::history::{SortOrder, list_history, query_page, report_uncertified};
use super::market::{find_slot, scan_page};
use crate::error::{ApiResult, ErrorCode};
use crate::extract::{PageLimit, PageQuery, Path, Query};
use crate::format::Format;
use crate::middleware::queue_page;
use crate::state::{ApiState, SharedState};

pub fn build_routes() -> OpenApiRouter<SharedState> {
    OpenApiRouter::new()
        .routes(routes!(list_events))
        .routes(routes!(prove_events))
        .routes(routes!(prove_slashes))
        .routes(routes!(list_refunds))
        .routes(routes!(list_slot_slashes))
        .routes(routes!(list_slot_groups))
        .routes(routes!(prove_slots))
        .routes(routes!(list_unowned_slots))
        .routes(routes!(list_slot_matches))
        .route_layer(from_fn(queue_page))
}

/// Returns the `RecentStates` of the validator's ledger.
pub(super) fn read_recent_states(
    state: &ApiState,
) -> impl Fn(usize) -> (Period, Vec<SlotState>) + use<> {
    let ledger = state.context.ledger.clone();
    move |chunk_index| ledger.read().list_previous_states(chunk_index)
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct EventQuery {
    /// The `sequence` at which the page starts; by default, the first in `order`.
    cursor: Option<u64>,
    #[param(inline)]
    order: SortOrder,
    #[param(inline)]
    limit: PageLimit,
    /// List only the events that name this provider.
    provider: Option<ProviderId>,
    /// The same for a customer. It excludes `provider`.
    customer: Option<CustomerId>,
    /// The same for a slot. It excludes both.
    slot: Option<SlotId>,
    /// List only the events of this period and later ones.
    first_period: Option<Period>,
    /// List only the events of this period and earlier ones.
    last_period: Option<Period>,
}

/// List the certified events.
#[utoipa::path(
    get, path = "/v1/events", tag = "history",
    params(EventQuery), responses((status = OK, body = Page<Event>))
)]
async fn list_events(
    State(state): State<SharedState>,
    Query(query): Query<EventQuery>,
    format: Format,
) -> ApiResult {
    let EventQuery { cursor, order, limit: PageLimit(limit), first_period, last_period, .. } =
        query;
    let subjects = [
        query.provider.map(EventSubject::Provider),
        query.customer.map(EventSubject::Customer),
        query.slot.map(EventSubject::Slot),
    ];
    let subject = subjects.into_iter().flatten().at_most_one().map_err(|_| {
        ErrorCode::InvalidParameter.with_message("provider, customer and slot exclude each other")
    })?;
    if matches!(order, SortOrder::Descending) {
        state.check_caught_up()?;
    }
    let periods = first_period.unwrap_or(0)..=last_period.unwrap_or(Period::MAX);
    list_history(&state, format, order, move |history| {
        let cursor = match (order, last_period) {
            (SortOrder::Ascending, _) => LogCursor::Ascending(
                history.find_first_event(*periods.start())?.max(cursor.unwrap_or(0)),
            ),
            (SortOrder::Descending, None) => LogCursor::Descending(cursor.unwrap_or(u64::MAX)),
            (SortOrder::Descending, Some(period)) => {
                let last = history.find_first_event(period.saturating_add(1))?.saturating_sub(1);
                LogCursor::Descending(last.min(cursor.unwrap_or(u64::MAX)))
            }
        };
        let mut page = history.list_events(subject, cursor, limit)?;
        if let Some(count) = page.items.iter().position(|event| !periods.contains(&event.period)) {
            page.items.truncate(count);
            page.next_cursor = None;
        }
        Ok(page)
    })
    .await
}

/// Get consecutive events from `cursor` on, with one certificate for all. It can start earlier and end
/// at any event.
#[utoipa::path(
    get, path = "/v1/events/proof", tag = "history",
    params(PageQuery), responses((status = OK, body = LogProof<Event>))
)]
async fn prove_events(
    State(state): State<SharedState>,
    Query(query): Query<PageQuery>,
    format: Format,
) -> ApiResult {
    answer_log_proof::<Event>(&state, "event", query, format).await
}

/// Get consecutive slashes in the same way. Protocol version 1 has no such proof.
#[utoipa::path(
    get, path = "/v1/slashes/proof", tag = "history",
    params(PageQuery), responses((status = OK, body = LogProof<Slash>))
)]
async fn prove_slashes(
    State(state): State<SharedState>,
    Query(query): Query<PageQuery>,
    format: Format,
) -> ApiResult {
    answer_log_proof::<Slash>(&state, "slash", query, format).await
}

async fn answer_log_proof<T: StoredEntry + Serialize>(
    state: &ApiState,
    kind: &'static str,
    PageQuery { cursor, limit }: PageQuery,
    format: Format,
) -> ApiResult {
    query_page(state, move |history| {
        let proof = history.prove_entries::<T>(cursor, limit.0 as u64)?;
        Ok(format.encode_response(&proof.ok_or_else(|| report_uncertified(kind, cursor))?))
    })
    .await
}

/// List the certified refunds by the `sequence` of their slash.
#[utoipa::path(
    get, path = "/v1/refunds", tag = "history",
    params(PageQuery), responses((status = OK, body = Page<Refund>))
)]
async fn list_refunds(
    State(state): State<SharedState>,
    Query(query): Query<PageQuery>,
    format: Format,
) -> ApiResult {
    let Page { items: sequences, next_cursor } = scan_page(&state, query, |ledger, cursor| {
        Box::new(ledger.iter_refunded_slashes(cursor).map(|sequence| (sequence, Some(sequence))))
    })
    .await?;
    query_page(&state, move |history| {
        Ok(format.encode_response(&Page { items: history.read_refunds(&sequences)?, next_cursor }))
    })
    .await
}

/// List the certified slashes of a slot in `limit` certified periods, from period `cursor` on.
#[utoipa::path(
    get, path = "/v1/slots/{slot}/slashes", tag = "history",
    params(("slot" = SlotId, Path), PageQuery), responses((status = OK, body = Page<Slash>))
)]
async fn list_slot_slashes(
    State(state): State<SharedState>,
    Path(slot): Path<SlotId>,
    Query(PageQuery { cursor, limit }): Query<PageQuery>,
    format: Format,
) -> ApiResult {
    find_slot(&state, slot)?;
    query_page(&state, move |history| {
        Ok(format.encode_response(&history.list_slot_slashes(slot, cursor, limit.0)?))
    })
    .await
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct GroupQuery {
    /// The index of the first group.
    cursor: u32,
    /// Include the state of each slot.
    states: bool,
}

/// Get the verdicts of a certified period in groups of 16,384 slots, about 2 MiB of them at a time.
/// Protocol version 1 has no groups.
#[utoipa::path(
    get, path = "/v1/periods/{period}/groups", tag = "history",
    params(("period" = u32, Path), GroupQuery), responses((status = OK, body = PeriodGroups))
)]
async fn list_slot_groups(
    State(state): State<SharedState>,
    Path(period): Path<Period>,
    Query(GroupQuery { cursor, states }): Query<GroupQuery>,
    format: Format,
) -> ApiResult {
    let get_states = read_recent_states(&state);
    query_page(&state, move |history| {
        let groups = history.list_slot_groups(period, cursor, states.then_some(&get_states))?;
        Ok(format
            .encode_response(&groups.ok_or_else(|| report_uncertified("period", period.into()))?))
    })
    .await
}

/// Parses from 1 to `max_count` items that are separated by commas, and sorts them.
fn parse_list<T: Ord>(
    text: &str,
    (max_count, form): (usize, &str),
    parse_item: impl Fn(&str) -> Option<T>,
) -> Result<Vec<T>, String> {
    let count = text.split(',').count();
    if count > max_count {
        return Err(format!("{count} items exceed the limit of {max_count}"));
    }
    let parse_item = |item| parse_item(item).ok_or_else(|| format!("{item:?} is not {form}"));
    let items: Vec<_> = text.split(',').map(parse_item).try_collect()?;
    Ok(items.into_iter().sorted().dedup().collect())
}

/// From 1 to 512 slots, separated by commas.
#[derive(Deserialize, ToSchema)]
#[serde(try_from = "String")]
#[schema(value_type = String)]
struct SlotList(Vec<SlotId>);

impl TryFrom<String> for SlotList {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        parse_list(&text, (MAX_SLOTS_PER_REQUEST, "a slot"), |item| item.parse().ok()).map(Self)
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct EvidenceQuery {
    #[param(inline)]
    slots: SlotList,
}

/// Get the verdicts and states of some slots in a certified period, with one certificate for all.
#[utoipa::path(
    get, path = "/v1/periods/{period}/evidence", tag = "history",
    params(("period" = u32, Path), EvidenceQuery), responses((status = OK, body = PeriodEvidence))
)]
async fn prove_slots(
    State(state): State<SharedState>,
    Path(period): Path<Period>,
    Query(EvidenceQuery { slots: SlotList(slots) }): Query<EvidenceQuery>,
    format: Format,
) -> ApiResult {
    let get_states = read_recent_states(&state);
    query_page(&state, move |history| {
        let evidence = history.prove_slots(period, &slots, &get_states)?;
        Ok(format
            .encode_response(&evidence.ok_or_else(|| report_uncertified("period", period.into()))?))
    })
    .await
}

/// List the slots that nobody owes in the open period, with who lost each and why.
#[utoipa::path(
    get, path = "/v1/unowned-slots", tag = "market",
    params(PageQuery), responses((status = OK, body = Page<UnownedSlot>))
)]
async fn list_unowned_slots(
    State(state): State<SharedState>,
    Query(query): Query<PageQuery>,
    format: Format,
) -> ApiResult {
    let Page { items, next_cursor } = scan_page(&state, query, |ledger, cursor| {
        let period = ledger.get_status().period;
        let slots = ledger.iter_unowned_slots(SlotId(cursor.try_into().unwrap_or(u32::MAX)));
        Box::new(slots.map(move |(slot, unowned)| (slot.0.into(), unowned.zip(Some(period)))))
    })
    .await?;
    query_page(&state, move |history| {
        let period = items.first().map(|&(_, period)| period);
        let mut items = Vec::from_iter(items.into_iter().map(|(unowned, _)| unowned));
        period.map(|period| history.add_last_providers(period, &mut items)).transpose()?;
        Ok(format.encode_response(&Page { items, next_cursor }))
    })
    .await
}

/// From 1 to 384 items, separated by commas. Each is a provider, a colon, and the first 8 hexadecimal
/// digits of a commitment.
#[derive(Deserialize, ToSchema)]
#[serde(try_from = "String")]
#[schema(value_type = String)]
struct ContentList(Vec<ContentQuery>);

impl TryFrom<String> for ContentList {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let parse_item = |item: &str| {
            let (provider, prefix) =
                item.split_once(':').filter(|(_, prefix)| prefix.len() == 8)?;
            let commitment_prefix = u32::from_str_radix(prefix, 16).ok()?;
            Some(ContentQuery { provider: provider.parse().ok()?, commitment_prefix })
        };
        parse_list(&text, (MAX_CONTENTS_PER_REQUEST, "provider:prefix"), parse_item).map(Self)
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct MatchQuery {
    #[param(inline)]
    contents: ContentList,
    /// The lowest provider times 2^32, plus the lowest slot of that provider.
    #[serde(default)]
    cursor: u64,
    #[serde(default)]
    #[param(inline)]
    limit: PageLimit,
}

/// List the slots that a provider owes or is offered, and whose commitment has a prefix.
#[utoipa::path(
    get, path = "/v1/slot-matches", tag = "market",
    params(MatchQuery), responses((status = OK, body = Page<SlotInfo>))
)]
async fn list_slot_matches(
    State(state): State<SharedState>,
    Query(MatchQuery { contents: ContentList(contents), cursor, limit }): Query<MatchQuery>,
    format: Format,
) -> ApiResult {
    let contents: std::sync::Arc<[_]> = contents.into();
    let page = scan_page(&state, PageQuery { cursor, limit }, |ledger, cursor| {
        let (first_provider, first_slot) =
            (ProviderId((cursor >> 32) as u32), SlotId(cursor as u32));
        let providers = contents.iter().map(|query| query.provider).dedup();
        let providers = Vec::from_iter(providers.filter(|&provider| provider >= first_provider));
        let contents = contents.clone();
        let slots = providers.into_iter().flat_map(move |provider| {
            let from = if provider == first_provider { first_slot } else { SlotId(0) };
            ledger.iter_assigned_contents(provider, from).map(move |entry| (provider, entry))
        });
        Box::new(slots.map(move |(provider, (slot, content))| {
            let is_match = contents.binary_search(&ContentQuery::new(provider, &content)).is_ok();
            let info = is_match.then(|| ledger.get_slot(slot)).flatten();
            (u64::from(provider.0) << 32 | u64::from(slot.0), info)
        }))
    });
    state.encode_large_response(format, page.await?).await
}
