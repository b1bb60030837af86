//! Which validators have been sent one submission, and what they answered.

use std::time::Duration;

use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::{Roster, Stake, ValidatorId};
use smallvec::SmallVec;

use super::{NetworkView, Targets};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum AttemptState {
    InFlight,
    /// No result, or a retryable rejection. The validator is asked again after all others.
    Failed,
    Answered(ItemResult),
}

/// Returns whether `result` can be believed when validators with `stake` gave it. More than 1/3
/// includes an honest validator. But that one may be behind, so a rejection for something that it
/// does not know yet needs a quorum, which includes an honest signer of every certificate.
pub fn is_conclusive(committee: &Roster, result: ItemResult, stake: Stake) -> bool {
    match result {
        ItemResult::Rejected {
            reason: Rejection::UnknownSigner | Rejection::UnknownSlot | Rejection::UnknownKey,
        } => committee.is_quorum(stake),
        _ => committee.exceeds_one_third(stake),
    }
}

/// Returns the result that stands for several items: a retryable rejection before a final one, and
/// that before an acceptance.
pub fn select_worst_result(results: impl Iterator<Item = ItemResult>) -> Option<ItemResult> {
    results.min_by_key(|result| match result {
        ItemResult::Rejected { reason } => u8::from(!reason.is_retryable()),
        _ => 2,
    })
}

#[derive(Debug, Default)]
pub struct Delivery {
    /// At most one entry per validator, in the order of their last change.
    attempts: SmallVec<[(ValidatorId, AttemptState); 1]>,
    failure_count: u32,
}

impl Delivery {
    /// Returns the number of validators that it was sent to.
    pub fn count_validators(&self) -> usize {
        self.attempts.len()
    }

    /// Iterates over the validators that it was sent to.
    pub fn iter_tried(&self) -> impl Iterator<Item = ValidatorId> {
        self.attempts.iter().map(|attempt| attempt.0)
    }

    fn iter_validators(&self, state: AttemptState) -> impl Iterator<Item = ValidatorId> {
        self.attempts.iter().filter(move |attempt| attempt.1 == state).map(|attempt| attempt.0)
    }

    pub fn iter_in_flight(&self) -> impl Iterator<Item = ValidatorId> {
        self.iter_validators(AttemptState::InFlight)
    }

    pub fn has_open_request(&self) -> bool {
        self.iter_in_flight().next().is_some()
    }

    /// Iterates over the validators that answered with `result`.
    pub fn iter_supporters(&self, result: ItemResult) -> impl Iterator<Item = ValidatorId> {
        self.iter_validators(AttemptState::Answered(result))
    }

    /// Iterates over the validators that gave a final answer other than `result`.
    pub fn iter_dissenters(&self, result: ItemResult) -> impl Iterator<Item = ValidatorId> {
        self.attempts.iter().filter_map(move |&(validator, state)| {
            matches!(state, AttemptState::Answered(other) if other != result).then_some(validator)
        })
    }

    /// Returns whether enough stake answered with `result` to make it conclusive.
    pub fn is_agreed(&self, view: &NetworkView, result: ItemResult) -> bool {
        is_conclusive(view.committee(), result, view.sum_stake(self.iter_supporters(result)))
    }

    /// Returns whether a working validator may still answer.
    pub fn is_awaiting_answer(&self, view: &NetworkView) -> bool {
        self.iter_in_flight().any(|validator| !view.is_failing(validator))
    }

    /// Returns whether an honest validator is failing, or is among those whose attempt failed before
    /// the last.
    pub fn is_network_failing(&self, view: &NetworkView) -> bool {
        let validators = view.committee().iter_validators();
        self.attempts.len() >= view.committee().size()
            || view.exceeds_one_third(validators.filter(|&validator| view.is_failing(validator)))
            || view.exceeds_one_third(self.iter_validators(AttemptState::Failed).skip(1))
    }

    /// Returns the delay of the retry after `result`. There is none after a final result, or while
    /// the failed requests can all be those to faulty validators.
    pub fn take_backoff(&mut self, view: &NetworkView, result: ItemResult) -> Duration {
        self.failure_count += match result {
            ItemResult::Rejected { reason: Rejection::NotReady }
                if !self.is_network_failing(view) =>
            {
                return Duration::ZERO;
            }
            ItemResult::Rejected { reason: Rejection::UnknownKey }
                if self.attempts.len() < view.committee().size() =>
            {
                return Duration::ZERO;
            }
            ItemResult::Rejected { reason: Rejection::Overloaded } => 2,
            ItemResult::Rejected { reason } if reason.is_retryable() => 1,
            _ => return Duration::ZERO,
        };
        view.get_delay(view.timing.get_retry_backoff(), self.failure_count, ())
    }

    pub fn is_untried(&self, validator: ValidatorId) -> bool {
        self.attempts.iter().all(|attempt| attempt.0 != validator)
    }

    /// Returns whether `validator` is untried, or its attempt has failed.
    pub fn can_send(&self, validator: ValidatorId) -> bool {
        self.attempts
            .iter()
            .all(|&(tried, state)| tried != validator || state == AttemptState::Failed)
    }

    /// Iterates over the validators that it can be sent to: the untried ones of `order`, and then
    /// those whose attempt failed. Failing validators come last.
    pub fn iter_targets(
        &self,
        view: &NetworkView,
        order: impl Iterator<Item = ValidatorId>,
    ) -> impl Iterator<Item = ValidatorId> {
        let untried = order.filter(|&validator| self.is_untried(validator));
        let mut targets: Vec<_> =
            untried.chain(self.iter_validators(AttemptState::Failed)).collect();
        targets.sort_by_key(|&validator| view.is_failing(validator));
        targets.into_iter()
    }

    /// Returns at most `limit` targets, and no more than it takes to make `result` conclusive.
    pub fn select_targets(
        &self,
        view: &NetworkView,
        order: impl Iterator<Item = ValidatorId>,
        limit: usize,
        result: ItemResult,
    ) -> Targets {
        let supporting_stake = view.sum_stake(self.iter_supporters(result));
        view.select_targets(self.iter_targets(view, order), limit, |committee, stake| {
            is_conclusive(committee, result, supporting_stake + stake)
        })
    }

    fn set_state(&mut self, validator: ValidatorId, state: AttemptState) {
        self.attempts.retain(|attempt| attempt.0 != validator);
        self.attempts.push((validator, state));
    }

    pub fn record_send(&mut self, validator: ValidatorId) {
        self.set_state(validator, AttemptState::InFlight);
    }

    /// Records the answer of `validator`. A request that failed counts as `NotReady`.
    pub fn record_result(&mut self, validator: ValidatorId, result: ItemResult) {
        let is_failure = matches!(result, ItemResult::Rejected { reason } if reason.is_retryable());
        let state = if is_failure { AttemptState::Failed } else { AttemptState::Answered(result) };
        self.set_state(validator, state);
    }
}
