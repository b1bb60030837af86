//! Copies late evidence to each validator that reports its deadline as near.
//!
//! The session's own estimate of the round is an upper bound, which under overload is far too high:
//! rounds are slow, and certificates show a postponement late. So the estimate only starts the polling
//! of validators. Whether one gets a copy depends on its own answers alone, and so no faulty
//! validator can prevent a copy to an honest one, or cause one.

use std::collections::BTreeMap;
use std::time::Duration;

use proofledger_types::api::{ItemResult, LoadTable};
use proofledger_types::margins::{FALLBACK_ROUNDS, OVERDUE_AGE_ROUNDS};
use proofledger_types::{Round, ValidatorId};

use super::copies::RETRY_TARGET_COUNT;
use super::report::{KnownDeadline, Report};
use super::{BatchId, SendLimit, Sender, Step, Transfer};
use crate::policy::view::MIN_TIMEOUT;
use crate::policy::{Action, Context};

/// Evidence of any age is urgent from this many rounds before its deadline, by the session's estimate.
/// A validator's report must confirm twice as many.
const URGENT_MARGIN_ROUNDS: u64 = 16;
/// The time between two polls of one validator.
const POLL_ROUNDS: u32 = 8;

/// The time of one validator's last poll, and its last report.
#[derive(Clone, Copy, Debug, Default)]
struct Progress {
    polled_at: Duration,
    report: Option<Report>,
}

/// Returns the rounds until `deadline` is near, according to `report`.
fn count_slack_rounds(report: Report, deadline: KnownDeadline) -> u64 {
    report.count_remaining_rounds(deadline).saturating_sub(FALLBACK_ROUNDS)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Lateness {
    is_overdue: bool,
    is_urgent: bool,
}

/// What decides when an overdue or urgent batch is copied.
#[derive(Clone, Copy, Debug)]
struct Overdue {
    lateness: Lateness,
    deadline: KnownDeadline,
    ready_round: Round,
}

impl From<&Transfer> for Overdue {
    fn from(transfer: &Transfer) -> Self {
        Self {
            lateness: transfer.lateness,
            deadline: transfer.into(),
            ready_round: transfer.ready_round,
        }
    }
}

/// Lower bounds on both rounds of all overdue responses, and of all overdue proofs.
#[derive(Debug, Default)]
struct EarliestRounds([Option<Overdue>; 2]);

impl EarliestRounds {
    fn include_batch(&mut self, batch: Overdue) {
        let earliest = self.0[usize::from(batch.deadline.is_proof)].get_or_insert(batch);
        earliest.lateness.is_overdue |= batch.lateness.is_overdue;
        earliest.lateness.is_urgent |= batch.lateness.is_urgent;
        earliest.deadline = earliest.deadline.min(batch.deadline);
        earliest.ready_round = earliest.ready_round.min(batch.ready_round);
    }

    fn iter_bounds(&self) -> impl Iterator<Item = Overdue> {
        self.0.into_iter().flatten()
    }
}

/// Returns whether the source of `report` is to get a copy of the overdue `batch`.
///
/// The age counts the source's rounds, not time. A sudden overload stalls the commit that postpones
/// the deadline, and copies would prolong that stall.
fn is_copy_due(report: Report, batch: Overdue) -> bool {
    batch.lateness.is_overdue
        && report.round >= batch.ready_round + OVERDUE_AGE_ROUNDS
        && count_slack_rounds(report, batch.deadline) == 0
}

/// The same for an urgent `batch`. At the start of an overload, no source shows the postponement yet.
fn is_urgent_copy_due(report: Report, batch: Overdue) -> bool {
    batch.lateness.is_urgent
        && !report.is_busy
        && report.count_remaining_rounds(batch.deadline) <= 2 * URGENT_MARGIN_ROUNDS
}

/// Returns whether `source` is to get a copy. Urgent ones end once an honest validator has the batch.
fn needs_copy(context: Context, transfer: &Transfer, source: ValidatorId, report: Report) -> bool {
    let Transfer { delivery, .. } = transfer;
    let holders = delivery.iter_in_flight().chain(delivery.iter_supporters(ItemResult::Receipted));
    let holders = holders.filter(|&holder| !context.view.is_failing(holder));
    delivery.can_send(source)
        && (is_copy_due(report, transfer.into())
            || is_urgent_copy_due(report, transfer.into())
                && !context.view.exceeds_one_third(holders))
}

#[derive(Debug, Default)]
pub(super) struct Fallback {
    overdue: BTreeMap<BatchId, Overdue>,
    /// Saves a scan of `overdue` for each report. Under overload, that holds most of the evidence.
    earliest: EarliestRounds,
    /// Empty while no batch is overdue.
    validators: BTreeMap<ValidatorId, Progress>,
    next_poll_at: Duration,
}

impl Fallback {
    pub fn remove_batch(&mut self, id: BatchId) {
        if self.overdue.remove(&id).is_some() && self.overdue.is_empty() {
            *self = Self::default();
        }
    }

    /// Takes the deadline from `transfer`, if it is overdue.
    pub fn update_deadline(&mut self, id: BatchId, transfer: &Transfer) {
        if self.overdue.contains_key(&id) {
            self.insert_batch(id, transfer);
        }
    }

    fn insert_batch(&mut self, id: BatchId, transfer: &Transfer) {
        self.overdue.insert(id, transfer.into());
        self.earliest.include_batch(transfer.into());
    }
}

impl Sender {
    pub fn has_overdue_batch(&self) -> bool {
        !self.fallback.overdue.is_empty()
    }

    fn get_time_before(
        &self,
        context: Context,
        transfer: &Transfer,
        margin_rounds: u64,
    ) -> Duration {
        let rounds = context.view.clock.refine_estimate(self.rounds);
        rounds.get_time_before(&context.view.timing, transfer.deadline.round, margin_rounds)
    }

    /// Returns whether a large batch needs no room for a copy, because no large one has had a receipt since
    /// its last send. Censors can keep the link's rate unknown, and one such batch takes all the room.
    /// Few copies are open until half of the window has passed, in case the link is that slow.
    pub(super) fn is_stalled_copy_allowed(&self, context: Context, transfer: &Transfer) -> bool {
        let window_rounds = context.view.config().parameters.response_window_rounds;
        let margin_rounds = FALLBACK_ROUNDS.max(window_rounds / 2);
        let holders = transfer.delivery.iter_in_flight().filter(|&it| !context.view.is_failing(it));
        transfer.batch.is_large()
            && self.uplink.large_receipted_at < transfer.sent_at
            && (holders.count() < RETRY_TARGET_COUNT
                || context.now >= self.get_time_before(context, transfer, margin_rounds))
    }

    pub(super) fn get_urgent_time(&self, context: Context, transfer: &Transfer) -> Duration {
        self.get_time_before(context, transfer, URGENT_MARGIN_ROUNDS)
    }

    /// Returns when the batch becomes overdue, and when it becomes urgent.
    fn get_lateness_times(&self, context: Context, transfer: &Transfer) -> [Duration; 2] {
        let Context { now, view } = context;
        let aged_at = transfer.ready_at + view.clock.round_duration * OVERDUE_AGE_ROUNDS as u32;
        let overdue_at = self.get_time_before(context, transfer, FALLBACK_ROUNDS).max(aged_at);
        let earliest = match (transfer.delivery.count_validators(), transfer.step) {
            (0, _) => Duration::MAX,
            // Evidence that has waited long for a window gets its first timeout.
            (1, Step::Sent) => transfer.sent_at + MIN_TIMEOUT + transfer.link_delay,
            // Copies of receipted evidence must not displace first sends from a slow link.
            (_, Step::Receipted) if !self.queue.is_empty() => now + view.timing.round_interval,
            _ => Duration::ZERO,
        };
        [overdue_at, self.get_urgent_time(context, transfer)].map(|time| time.max(earliest))
    }

    pub(super) fn get_fallback_time(&self, context: Context, transfer: &Transfer) -> Duration {
        let [overdue_at, urgent_at] = self.get_lateness_times(context, transfer);
        let Lateness { is_overdue, is_urgent } = transfer.lateness;
        let times = [(!is_overdue).then_some(overdue_at), (!is_urgent).then_some(urgent_at)];
        times.into_iter().flatten().min().unwrap_or(Duration::MAX)
    }

    /// Marks the batch as overdue or urgent once it is, and applies the reports that are at hand.
    pub(super) fn advance_fallback(
        &mut self,
        context: Context,
        id: BatchId,
        transfer: &mut Transfer,
    ) {
        let input_time = context.view.get_input_time(context.now);
        if input_time < self.get_fallback_time(context, transfer) {
            return;
        }
        let [overdue_at, urgent_at] = self.get_lateness_times(context, transfer);
        transfer.lateness.is_overdue |= input_time >= overdue_at;
        transfer.lateness.is_urgent |= input_time >= urgent_at;
        self.fallback.insert_batch(id, transfer);
        // The order is the batch's own, so that urgent copies spread over the validators.
        for &validator in context.view.get_stake_order(self.route.salt.wrapping_add(id as u32)) {
            let report = self.fallback.validators.get(&validator).and_then(|it| it.report);
            if report.is_some_and(|report| needs_copy(context, transfer, validator, report)) {
                self.send_batch(context, id, transfer, (&[validator], SendLimit::None));
            }
        }
    }

    /// Polls the validators at which a deadline can be near by the next poll. Returns its time.
    pub(super) fn poll_validators(&mut self, Context { now, view }: Context) -> Option<Duration> {
        let Fallback { overdue, earliest, validators, next_poll_at } = &mut self.fallback;
        if overdue.is_empty() || view.get_input_time(now) < *next_poll_at {
            return (!overdue.is_empty()).then_some(*next_poll_at);
        }
        let interval = view.timing.round_interval * POLL_ROUNDS;
        *next_poll_at = now + interval;
        *earliest = EarliestRounds::default();
        overdue.values().for_each(|&batch| earliest.include_batch(batch));
        for validator in view.committee().iter_validators() {
            let Progress { polled_at, report } = validators.entry(validator).or_default();
            let can_be_near = |Overdue { deadline, .. }| {
                report.is_none_or(|report| {
                    let slack = view.timing.get_min_duration(count_slack_rounds(report, deadline));
                    *polled_at + slack < *next_poll_at
                })
            };
            if earliest.iter_bounds().any(can_be_near) {
                *polled_at = now;
                self.actions.push(Action::QueryLoad(validator));
            }
        }
        Some(*next_poll_at)
    }

    /// Sends `source` the late batches that it lacks and whose deadline it reports as near. `table` must be
    /// the last one that was recorded.
    pub(super) fn handle_report(
        &mut self,
        context: Context,
        source: ValidatorId,
        table: &LoadTable,
    ) {
        let Some(progress) = self.fallback.validators.get_mut(&source) else { return };
        let report = Report::new(table, !self.load.is_idle_with_majority(context, source));
        progress.report = Some(report);
        let is_due = |batch| is_copy_due(report, batch) || is_urgent_copy_due(report, batch);
        if !self.fallback.earliest.iter_bounds().any(is_due) {
            return;
        }
        let near = self.fallback.overdue.iter().filter(|&(id, &batch)| {
            is_due(batch) && needs_copy(context, &self.transfers[id], source, report)
        });
        for id in Vec::from_iter(near.map(|(&id, _)| id)) {
            self.update_transfer(context, id, |sender, transfer| {
                sender.send_batch(context, id, transfer, (&[source], SendLimit::None));
            });
        }
    }
}
