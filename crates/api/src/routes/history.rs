//! Certificates, verdicts and slashes.

use axum::extract::State;
use axum::middleware::from_fn;
use borsh::BorshSerialize;
use proofledger_storage::{ChallengeFilter, History, HistoryError};
use proofledger_types::api::{
    CheckpointInfo, ClosedChallenge, Explanation, Page, PeriodSummary, SlashProof,
    SlotHistoryEntry, VerdictInfo,
};
use proofledger_types::{
    CertifiedCheckpoint, ChallengeId, CheckpointIndex, CustomerId, MissedChallenge, Obligation,
    Period, ProviderId, Slash, SlotId,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::market::{find_customer, find_slot};
use super::records::read_recent_states;
use crate::error::{ApiError, ApiResult, ErrorCode};
use crate::extract::{PageLimit, PageQuery, Path, Query};
use crate::format::Format;
use crate::middleware::{mark_final, queue_page};
use crate::state::{ApiState, SharedState};

pub fn build_routes() -> OpenApiRouter<SharedState> {
    OpenApiRouter::new()
        .routes(routes!(list_checkpoints))
        .routes(routes!(list_missing_slots))
        .routes(routes!(list_missed_challenges))
        .routes(routes!(list_slashes))
        .routes(routes!(list_slot_history))
        .routes(routes!(list_slot_verdicts))
        .routes(routes!(list_challenges))
        .route_layer(from_fn(queue_page))
        .routes(routes!(get_period))
        .routes(routes!(get_latest_certificate))
        .routes(routes!(get_certificate))
        .routes(routes!(get_period_certificate))
        .routes(routes!(get_slash))
        .routes(routes!(get_proof_verdict))
        .routes(routes!(get_challenge_verdict))
        .routes(routes!(explain_proof_verdict))
        .routes(routes!(explain_challenge_verdict))
}

/// Get the newest certified checkpoint.
#[utoipa::path(
    get, path = "/v1/certificates/latest", tag = "history",
    responses((status = OK, body = CertifiedCheckpoint))
)]
async fn get_latest_certificate(State(state): State<SharedState>, format: Format) -> ApiResult {
    state.check_caught_up()?;
    // The answer of a validator that is not ready is marked as stale.
    if state.check_ready().is_ok() {
        state.check_history_stored()?;
    }
    let certified = query_history(&state, |history| {
        history.get_latest_checkpoint()?.ok_or_else(|| report_uncertified("checkpoint", 1))
    });
    Ok(format.encode_response(&certified.await?))
}

/// Get a checkpoint with the certificate that covers it.
#[utoipa::path(
    get, path = "/v1/certificates/{index}", tag = "history",
    params(("index" = u64, Path)), responses((status = OK, body = CertifiedCheckpoint))
)]
async fn get_certificate(
    State(state): State<SharedState>,
    Path(index): Path<CheckpointIndex>,
    format: Format,
) -> ApiResult {
    if index == 0 {
        return Err(ErrorCode::NotFound.with_message("the first checkpoint has index 1"));
    }
    let certified = query_history(&state, move |history| {
        history
            .get_certified_checkpoint(index)?
            .ok_or_else(|| report_uncertified("checkpoint", index.0))
    });
    Ok(mark_final(format.encode_response(&certified.await?)))
}

/// Get the certified checkpoint that closes a period.
#[utoipa::path(
    get, path = "/v1/periods/{period}/certificate", tag = "history",
    params(("period" = u32, Path)), responses((status = OK, body = CertifiedCheckpoint))
)]
async fn get_period_certificate(
    State(state): State<SharedState>,
    Path(period): Path<Period>,
    format: Format,
) -> ApiResult {
    let certified = query_history(&state, move |history| find_period_checkpoint(history, period));
    Ok(mark_final(format.encode_response(&certified.await?)))
}

/// Get the counts of owed and missing proofs of a certified period.
#[utoipa::path(
    get, path = "/v1/periods/{period}", tag = "history",
    params(("period" = u32, Path)), responses((status = OK, body = PeriodSummary))
)]
async fn get_period(
    State(state): State<SharedState>,
    Path(period): Path<Period>,
    format: Format,
) -> ApiResult {
    let summary = query_history(&state, move |history| {
        history
            .get_period_summary(period)?
            .ok_or_else(|| report_uncertified("period", period.into()))
    });
    Ok(mark_final(format.encode_response(&summary.await?)))
}

/// List the certified checkpoints.
#[utoipa::path(
    get, path = "/v1/checkpoints", tag = "history",
    params(PageQuery), responses((status = OK, body = Page<CheckpointInfo>))
)]
async fn list_checkpoints(
    State(state): State<SharedState>,
    Query(query): Query<PageQuery>,
    format: Format,
) -> ApiResult {
    list_history(&state, format, SortOrder::Ascending, move |history| {
        history.list_checkpoints(query.cursor, query.limit.0)
    })
    .await
}

/// List the slots whose proof is missing in a certified period.
#[utoipa::path(
    get, path = "/v1/periods/{period}/missing", tag = "history",
    params(("period" = u32, Path), PageQuery), responses((status = OK, body = Page<SlotId>))
)]
async fn list_missing_slots(
    State(state): State<SharedState>,
    Path(period): Path<Period>,
    Query(query): Query<PageQuery>,
    format: Format,
) -> ApiResult {
    let response = query_page(&state, move |history| {
        let page = history.list_missing_slots(period, query.cursor, query.limit.0)?;
        Ok(format
            .encode_response(&page.ok_or_else(|| report_uncertified("period", period.into()))?))
    });
    response.await.map(mark_final)
}

/// List the challenges that are certified as unanswered.
#[utoipa::path(
    get, path = "/v1/missed-challenges", tag = "history",
    params(PageQuery), responses((status = OK, body = Page<MissedChallenge>))
)]
async fn list_missed_challenges(
    State(state): State<SharedState>,
    Query(query): Query<PageQuery>,
    format: Format,
) -> ApiResult {
    list_history(&state, format, SortOrder::Ascending, move |history| {
        history.list_missed_challenges(query.cursor, query.limit.0)
    })
    .await
}

/// `descending` lists the newest item first.
#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(super) enum SortOrder {
    #[default]
    Ascending,
    Descending,
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct SlashQuery {
    /// The `sequence` at which the page starts; by default, the first in `order`.
    cursor: Option<u64>,
    #[param(inline)]
    order: SortOrder,
    #[param(inline)]
    limit: PageLimit,
    /// List only the slashes of this provider.
    provider: Option<ProviderId>,
}

/// List the certified slashes.
#[utoipa::path(
    get, path = "/v1/slashes", tag = "history",
    params(SlashQuery), responses((status = OK, body = Page<Slash>))
)]
async fn list_slashes(
    State(state): State<SharedState>,
    Query(query): Query<SlashQuery>,
    format: Format,
) -> ApiResult {
    let SlashQuery { cursor, order, limit: PageLimit(limit), provider } = query;
    if matches!(order, SortOrder::Descending) {
        state.check_caught_up()?;
    }
    list_history(&state, format, order, move |history| match order {
        SortOrder::Ascending => history.list_slashes(provider, cursor.unwrap_or(0), limit),
        SortOrder::Descending => {
            history.list_slashes_descending(provider, cursor.unwrap_or(u64::MAX), limit)
        }
    })
    .await
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct SlotHistoryQuery {
    /// The period at which the page starts; by default, the first in `order`.
    cursor: Option<u64>,
    #[param(inline)]
    order: SortOrder,
    #[param(inline)]
    limit: PageLimit,
}

/// List a slot's verdict, provider, customer and slash in each certified period. A page has at most 256 items.
#[utoipa::path(
    get, path = "/v1/slots/{slot}/history", tag = "history",
    params(("slot" = SlotId, Path), SlotHistoryQuery),
    responses((status = OK, body = Page<SlotHistoryEntry>))
)]
async fn list_slot_history(
    State(state): State<SharedState>,
    Path(slot): Path<SlotId>,
    Query(query): Query<SlotHistoryQuery>,
    format: Format,
) -> ApiResult {
    let summarize_verdict = |VerdictInfo { proof, slash, .. }| {
        let period = proof.certified.checkpoint.period - 1;
        // An entry without the state would read as that of a slot without a customer.
        match proof.lacks_slot_state() {
            true => Err(HistoryError::SlotStatesUnknown(period)),
            false => Ok(SlotHistoryEntry::new(period, &proof, slash)),
        }
    };
    answer_slot_verdicts(state, slot, query, format, summarize_verdict).await
}

/// List a slot's verdict in each certified period, with evidence. A page has at most 256 items.
#[utoipa::path(
    get, path = "/v1/slots/{slot}/verdicts", tag = "history",
    params(("slot" = SlotId, Path), SlotHistoryQuery),
    responses((status = OK, body = Page<VerdictInfo>))
)]
async fn list_slot_verdicts(
    State(state): State<SharedState>,
    Path(slot): Path<SlotId>,
    Query(query): Query<SlotHistoryQuery>,
    format: Format,
) -> ApiResult {
    answer_slot_verdicts(state, slot, query, format, Ok).await
}

async fn answer_slot_verdicts<T: BorshSerialize + Serialize + 'static>(
    state: SharedState,
    slot: SlotId,
    query: SlotHistoryQuery,
    format: Format,
    build_item: fn(VerdictInfo) -> Result<T, HistoryError>,
) -> ApiResult {
    let SlotHistoryQuery { cursor, order, limit: PageLimit(limit) } = query;
    let get_states = read_recent_states(&state);
    let is_known = state.context.ledger.read().get_slot(slot).is_some();
    if !is_known || matches!(order, SortOrder::Descending) {
        state.check_caught_up()?;
    }
    if !is_known {
        return Err(ErrorCode::NotFound.with_message(format_args!("slot {slot} does not exist")));
    }
    let caught_up = state.check_caught_up();
    // No page is final, because a slash can follow its period's verdict.
    let response = query_page(&state, move |history| {
        let Page { mut items, next_cursor } = match order {
            SortOrder::Ascending => history.list_slot_verdicts(slot, cursor.unwrap_or(0), limit)?,
            SortOrder::Descending => {
                history.list_slot_verdicts_descending(slot, cursor.unwrap_or(u64::MAX), limit)?
            }
        };
        if next_cursor.is_none() {
            caught_up?;
        }
        let proofs = items.iter_mut().map(|info| &mut info.proof);
        match order {
            SortOrder::Ascending => history.add_slot_states(slot, proofs.rev(), &get_states),
            SortOrder::Descending => history.add_slot_states(slot, proofs, &get_states),
        }?;
        let items = items.into_iter().map(build_item).collect::<Result<_, _>>()?;
        Ok(format.encode_response(&Page { items, next_cursor }))
    });
    response.await
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct ChallengeQuery {
    /// The challenge at which the page starts; by default, the first in `order`.
    cursor: Option<u64>,
    #[param(inline)]
    order: SortOrder,
    #[param(inline)]
    limit: PageLimit,
    /// List only the challenges against this slot.
    slot: Option<SlotId>,
    /// List only the challenges of this customer.
    customer: Option<CustomerId>,
}

/// List the recent challenges whose verdict is certified. A page has at most 1,000 items.
#[utoipa::path(
    get, path = "/v1/challenges", tag = "history",
    params(ChallengeQuery), responses((status = OK, body = Page<ClosedChallenge>))
)]
async fn list_challenges(
    State(state): State<SharedState>,
    Query(query): Query<ChallengeQuery>,
    format: Format,
) -> ApiResult {
    let ChallengeQuery { cursor, order, limit: PageLimit(limit), slot, customer } = query;
    if matches!(order, SortOrder::Descending) {
        state.check_caught_up()?;
    }
    slot.map(|slot| find_slot(&state, slot)).transpose()?;
    customer.map(|customer| find_customer(&state, customer)).transpose()?;
    let filter = ChallengeFilter { slot, customer };
    list_history(&state, format, order, move |history| match order {
        SortOrder::Ascending => history.list_challenges(filter, cursor.unwrap_or(0), limit),
        SortOrder::Descending => {
            history.list_challenges_descending(filter, cursor.unwrap_or(u64::MAX), limit)
        }
    })
    .await
}

/// Get the slash of a slot in a period. A missed challenge is slashed while its period is open.
#[utoipa::path(
    get, path = "/v1/periods/{period}/slots/{slot}/slash", tag = "history",
    params(("period" = u32, Path), ("slot" = SlotId, Path)),
    responses((status = OK, body = Slash))
)]
async fn get_slash(
    State(state): State<SharedState>,
    Path((period, slot)): Path<(Period, SlotId)>,
    format: Format,
) -> ApiResult {
    let slash = query_history(&state, move |history| {
        history.find_slash(slot, period)?.ok_or_else(|| {
            ErrorCode::NotCertified.with_message(format_args!(
                "this validator has no certified slash of slot {slot} in period {period}"
            ))
        })
    });
    Ok(mark_final(format.encode_response(&slash.await?)))
}

/// Get the verdict on one proof, with evidence that can be checked offline.
#[utoipa::path(
    get, path = "/v1/periods/{period}/slots/{slot}/verdict", tag = "history",
    params(("period" = u32, Path), ("slot" = SlotId, Path)),
    responses((status = OK, body = VerdictDocument))
)]
async fn get_proof_verdict(
    State(state): State<SharedState>,
    Path((period, slot)): Path<(Period, SlotId)>,
    format: Format,
) -> ApiResult {
    answer_verdict(&state, Obligation::Proof { slot, period }, format).await
}

/// Get the verdict on one challenge, with evidence that can be checked offline.
#[utoipa::path(
    get, path = "/v1/challenges/{challenge}/verdict", tag = "history",
    params(("challenge" = ChallengeId, Path)), responses((status = OK, body = VerdictDocument))
)]
async fn get_challenge_verdict(
    State(state): State<SharedState>,
    Path(challenge): Path<ChallengeId>,
    format: Format,
) -> ApiResult {
    answer_verdict(&state, Obligation::Response { challenge }, format).await
}

/// Get the verdict on one proof, with sentences that explain it.
#[utoipa::path(
    get, path = "/v1/periods/{period}/slots/{slot}/explanation", tag = "history",
    params(("period" = u32, Path), ("slot" = SlotId, Path)),
    responses((status = OK, body = ExplanationDocument))
)]
async fn explain_proof_verdict(
    State(state): State<SharedState>,
    Path((period, slot)): Path<(Period, SlotId)>,
    format: Format,
) -> ApiResult {
    explain_verdict(&state, Obligation::Proof { slot, period }, format).await
}

/// Get the verdict on one challenge, with sentences that explain it.
#[utoipa::path(
    get, path = "/v1/challenges/{challenge}/explanation", tag = "history",
    params(("challenge" = ChallengeId, Path)), responses((status = OK, body = ExplanationDocument))
)]
async fn explain_challenge_verdict(
    State(state): State<SharedState>,
    Path(challenge): Path<ChallengeId>,
    format: Format,
) -> ApiResult {
    explain_verdict(&state, Obligation::Response { challenge }, format).await
}

#[derive(BorshSerialize, Serialize, utoipa::ToSchema)]
struct VerdictDocument {
    #[serde(flatten)]
    info: VerdictInfo,
    /// Authenticates `slash`. In protocol version 1, it is null if that slash's checkpoint lists
    /// more than 128.
    #[borsh(skip)]
    slash_proof: Option<SlashProof>,
}

#[derive(BorshSerialize, Serialize, utoipa::ToSchema)]
struct ExplanationDocument {
    #[serde(flatten)]
    explanation: Explanation,
    /// As in `VerdictDocument`.
    #[borsh(skip)]
    slash_proof: Option<SlashProof>,
}

async fn answer_verdict(state: &ApiState, obligation: Obligation, format: Format) -> ApiResult {
    let mut info = find_verdict(state, obligation).await?;
    let slash_proof = prove_slash(state, &mut info, format).await?;
    Ok(format.encode_response(&VerdictDocument { info, slash_proof }))
}

async fn explain_verdict(state: &ApiState, obligation: Obligation, format: Format) -> ApiResult {
    let mut info = find_verdict(state, obligation).await?;
    let slash_proof = prove_slash(state, &mut info, format).await?;
    let explanation = Explanation { sentences: info.explain_verdict(&state.context.chain), info };
    Ok(format.encode_response(&ExplanationDocument { explanation, slash_proof }))
}

/// Beside a verdict with details, it leaves no slash without a proof, which `verify` would refuse.
async fn prove_slash(
    state: &ApiState,
    info: &mut VerdictInfo,
    format: Format,
) -> ApiResult<Option<SlashProof>> {
    let Some(slash) = info.slash.filter(|_| format == Format::Json) else { return Ok(None) };
    let proof = query_history(state, move |history| Ok(history.prove_slash(&slash)?)).await?;
    info.slash.take_if(|_| proof.is_none() && info.proof.details.is_some());
    Ok(proof)
}

async fn find_verdict(state: &ApiState, obligation: Obligation) -> ApiResult<VerdictInfo> {
    let get_states = read_recent_states(state);
    let info = query_history(state, move |history| match obligation {
        Obligation::Proof { slot, period } => {
            find_period_checkpoint(history, period)?;
            let mut info = history.get_verdict(obligation)?.ok_or_else(|| {
                ErrorCode::NotFound
                    .with_message(format_args!("slot {slot} did not exist in period {period}"))
            })?;
            history.add_slot_states(slot, [&mut info.proof].into_iter(), &get_states)?;
            Ok(info)
        }
        Obligation::Response { challenge } => history
            .get_verdict(obligation)?
            .ok_or_else(|| report_uncertified("challenge", challenge.0)),
    });
    info.await
}

fn find_period_checkpoint(history: &History, period: Period) -> ApiResult<CertifiedCheckpoint> {
    history
        .get_period_checkpoint(period)?
        .ok_or_else(|| report_uncertified("period", period.into()))
}

pub(super) fn report_uncertified(kind: &str, identifier: u64) -> ApiError {
    ErrorCode::NotCertified
        .with_message(format_args!("this validator has no certificate for {kind} {identifier} yet"))
}

async fn query_history<T: Send + 'static>(
    state: &ApiState,
    query: impl FnOnce(&History) -> ApiResult<T> + Send + 'static,
) -> ApiResult<T> {
    state.await_history_query(state.point_queries.run_job(build_history_job(state, query))).await
}

pub(super) async fn query_page(
    state: &ApiState,
    query: impl FnOnce(&History) -> ApiResult + Send + 'static,
) -> ApiResult {
    state.await_history_query(state.build_large_response(build_history_job(state, query))).await
}

/// What a certificate covers is true in every phase, but only a validator that has caught up may
/// report that there is no certificate.
fn build_history_job<T, Query: FnOnce(&History) -> ApiResult<T>>(
    state: &ApiState,
    query: Query,
) -> impl FnOnce() -> ApiResult<T> + use<T, Query> {
    let (caught_up, history) = (state.check_caught_up(), state.context.history.clone());
    move || match query(&history) {
        Err(error) if error.code == ErrorCode::NotCertified => caught_up.and(Err(error)),
        result => result,
    }
}

/// Serves a page of a list that grows. Only a validator that has caught up may report its end.
pub(super) async fn list_history<T: BorshSerialize + Serialize>(
    state: &ApiState,
    format: Format,
    order: SortOrder,
    list: impl FnOnce(&History) -> Result<Page<T>, HistoryError> + Send + 'static,
) -> ApiResult {
    let caught_up = state.check_caught_up();
    let response = query_page(state, move |history| {
        let page = list(history)?;
        // A descending page starts at the end that grows.
        match (page.next_cursor, order) {
            (Some(_), SortOrder::Ascending) => Ok(mark_final(format.encode_response(&page))),
            _ => caught_up.map(|()| format.encode_response(&page)),
        }
    });
    response.await
}
