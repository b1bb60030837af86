//! Copies overdue evidence to each validator that reports its deadline as near.
//!
//! The session's own estimate of the round is an upper bound, which under overload is far too high:
//! rounds are slow, and certificates show a postponement late. So the estimate only starts the polling
//! of validators. Whether one gets a copy depends on its own answers alone, and so no faulty
//! validator can prevent a copy to an honest one, or cause one.

use std::collections::BTreeMap;
use std::time::Duration;

use proofledger_types::{Round, ValidatorId};

use super::report::{KnownDeadline, Report};
use super::{BatchId, Sender, Transfer};
use crate::policy::{Action, Context, Targets};

/// Evidence is overdue this many rounds after it was ready, at the earliest.
const AGE_ROUNDS: u32 = 40;
/// A deadline is near from this many rounds before it.
const MARGIN_ROUNDS: u64 = 56;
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
    report.count_remaining_rounds(deadline).saturating_sub(MARGIN_ROUNDS)
}

/// What decides when an overdue batch is copied.
#[derive(Clone, Copy, Debug)]
struct Overdue {
    deadline: KnownDeadline,
    ready_round: Round,
}

impl From<&Transfer> for Overdue {
    fn from(transfer: &Transfer) -> Self {
        Self { deadline: transfer.into(), ready_round: transfer.ready_round }
    }
}

/// Lower bounds on both rounds of all overdue responses, and of all overdue proofs.
#[derive(Debug, Default)]
struct EarliestRounds([Option<Overdue>; 2]);

impl EarliestRounds {
    fn include_batch(&mut self, batch: Overdue) {
        let earliest = self.0[usize::from(batch.deadline.is_proof)].get_or_insert(batch);
        earliest.deadline = earliest.deadline.min(batch.deadline);
        earliest.ready_round = earliest.ready_round.min(batch.ready_round);
    }

    fn iter_bounds(&self) -> impl Iterator<Item = Overdue> {
        self.0.into_iter().flatten()
    }
}

/// Returns whether the source of `report` is to get a copy of `batch`.
///
/// The age counts the source's rounds, not time. A sudden overload stalls the commit that postpones
/// the deadline, and copies would prolong that stall.
fn is_copy_due(report: Report, batch: Overdue) -> bool {
    report.round >= batch.ready_round + u64::from(AGE_ROUNDS)
        && count_slack_rounds(report, batch.deadline) == 0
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

    pub(super) fn get_fallback_time(&self, context: Context, transfer: &Transfer) -> Duration {
        if transfer.is_overdue || transfer.delivery.count_validators() == 0 {
            return Duration::MAX;
        }
        let earliest = transfer.ready_at + context.view.clock.round_duration * AGE_ROUNDS;
        let time = self.get_time_before(context, transfer, MARGIN_ROUNDS).max(earliest);
        self.defer_fallback(context, transfer, time)
    }

    pub(super) fn start_fallback(
        &mut self,
        context: Context,
        id: BatchId,
        transfer: &mut Transfer,
    ) {
        transfer.is_overdue = true;
        self.fallback.insert_batch(id, transfer);
        let near = self.fallback.validators.iter().filter(|(_, progress)| {
            progress.report.is_some_and(|report| is_copy_due(report, Overdue::from(&*transfer)))
        });
        let near = Targets::from_iter(near.map(|(&validator, _)| validator));
        self.send_copies(context, id, transfer, near);
    }

    fn send_copies(
        &mut self,
        context: Context,
        id: BatchId,
        transfer: &mut Transfer,
        mut targets: Targets,
    ) {
        targets.retain(|validator| transfer.delivery.can_send(*validator));
        if !targets.is_empty() {
            self.send_batch(context, id, transfer, &targets);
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

    /// Sends `source` the overdue batches that it lacks and whose deadline it reports as near.
    pub(super) fn handle_report(&mut self, context: Context, source: ValidatorId, report: Report) {
        let Some(progress) = self.fallback.validators.get_mut(&source) else { return };
        progress.report = Some(report);
        if !self.fallback.earliest.iter_bounds().any(|bound| is_copy_due(report, bound)) {
            return;
        }
        let near = self.fallback.overdue.iter().filter(|&(id, &batch)| {
            is_copy_due(report, batch) && self.transfers[id].delivery.can_send(source)
        });
        for id in Vec::from_iter(near.map(|(&id, _)| id)) {
            self.update_transfer(context, id, |sender, transfer| {
                sender.send_copies(context, id, transfer, Targets::from_slice(&[source]));
            });
        }
    }
}
