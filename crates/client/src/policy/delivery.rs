//! The attempts to get one submission to an honest validator.

use std::time::Duration;

use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::{Committee, Stake, ValidatorIndex};
use smallvec::SmallVec;

use super::{Context, NetworkView, Route, Targets};

/// How many validators the next send goes to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fanout {
    /// One at first, and more for each validator that stayed silent or gave a doubtful result.
    Gradual,
    /// Enough to make this result conclusive.
    Wide(ItemResult),
}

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
pub fn is_conclusive(committee: &Committee, result: ItemResult, stake: Stake) -> bool {
    match result {
        ItemResult::Rejected { reason: Rejection::UnknownSigner | Rejection::UnknownSlot } => {
            committee.is_quorum(stake)
        }
        _ => committee.exceeds_one_third(stake),
    }
}

#[derive(Debug, Default)]
pub struct Delivery {
    /// At most one entry per validator.
    attempts: SmallVec<[(ValidatorIndex, AttemptState); 1]>,
    /// When the last fanout was sent.
    pub sent_at: Duration,
    /// When the next fanout is due, unless a result makes it unnecessary.
    pub due_at: Duration,
    failure_count: u32,
}

impl Delivery {
    pub fn is_started(&self) -> bool {
        !self.attempts.is_empty()
    }

    fn iter_validators(&self, state: AttemptState) -> impl Iterator<Item = ValidatorIndex> {
        self.attempts.iter().filter(move |attempt| attempt.1 == state).map(|attempt| attempt.0)
    }

    /// Iterates over the validators that answered with `result`.
    pub fn iter_supporters(&self, result: ItemResult) -> impl Iterator<Item = ValidatorIndex> {
        self.iter_validators(AttemptState::Answered(result))
    }

    /// Iterates over the validators that gave a final answer other than `result`.
    pub fn iter_dissenters(&self, result: ItemResult) -> impl Iterator<Item = ValidatorIndex> {
        self.attempts.iter().filter_map(move |&(validator, state)| {
            matches!(state, AttemptState::Answered(other) if other != result).then_some(validator)
        })
    }

    /// Returns whether enough stake answered with `result` to make it conclusive.
    pub fn is_agreed(&self, view: &NetworkView, result: ItemResult) -> bool {
        is_conclusive(
            view.chain.latest_epoch().committee(),
            result,
            view.sum_stake(self.iter_supporters(result)),
        )
    }

    fn get_state(&self, validator: ValidatorIndex) -> Option<AttemptState> {
        self.attempts.iter().find(|attempt| attempt.0 == validator).map(|attempt| attempt.1)
    }

    fn set_state(&mut self, validator: ValidatorIndex, state: AttemptState) {
        self.attempts.retain(|attempt| attempt.0 != validator);
        self.attempts.push((validator, state));
    }

    /// Returns whether another fanout is speculative: a working validator may still answer.
    pub fn is_awaiting_answer(&self, view: &NetworkView) -> bool {
        self.iter_validators(AttemptState::InFlight).any(|validator| !view.is_failing(validator))
    }

    /// Returns whether every validator has answered or is in flight.
    pub fn is_exhausted(&self, view: &NetworkView) -> bool {
        self.attempts.len() == view.chain.latest_epoch().committee().size()
            && self.iter_validators(AttemptState::Failed).next().is_none()
    }

    /// Returns the validators of the next fanout. It is empty if all have answered or are in flight.
    pub fn select_targets(&self, view: &NetworkView, route: &Route, fanout: Fanout) -> Targets {
        let (limit, result) = match fanout {
            Fanout::Gradual => (self.count_gradual_targets(), ItemResult::Receipted),
            Fanout::Wide(result) => (usize::MAX, result),
        };
        let iter_candidates = |is_failing| {
            let untried = route.iter_candidates(view);
            untried
                .filter(|&validator| self.get_state(validator).is_none())
                .chain(self.iter_validators(AttemptState::Failed))
                .filter(move |&validator| view.is_failing(validator) == is_failing)
        };
        let candidates = [false, true].into_iter().flat_map(iter_candidates);
        let supporting_stake = view.sum_stake(self.iter_supporters(result));
        view.select_targets(candidates, limit, |committee, stake| {
            is_conclusive(committee, result, supporting_stake + stake)
        })
    }

    /// A receipt that did not count adds eight targets, because each such fanout costs a checkpoint.
    fn count_gradual_targets(&self) -> usize {
        let weights = self.attempts.iter().map(|attempt| match attempt.1 {
            AttemptState::Failed => 0,
            AttemptState::Answered(ItemResult::Receipted) => 8,
            AttemptState::InFlight | AttemptState::Answered(_) => 1,
        });
        weights.sum::<usize>().max(1)
    }

    pub fn record_fanout(&mut self, context: Context, targets: &[ValidatorIndex]) {
        for &validator in targets {
            if !matches!(self.get_state(validator), Some(AttemptState::Answered(_))) {
                self.set_state(validator, AttemptState::InFlight);
            }
        }
        let silent_count = self.iter_validators(AttemptState::InFlight).count().clamp(1, 4);
        self.sent_at = context.now;
        self.due_at = context.now + context.view.hedge_delay * silent_count as u32;
    }

    /// Records the answer of `validator`. A request that failed counts as `NotReady`.
    pub fn record_result(
        &mut self,
        context: Context,
        validator: ValidatorIndex,
        result: ItemResult,
    ) {
        let Context { now, view, .. } = context;
        let mut delay = Duration::ZERO;
        match result {
            ItemResult::Rejected { reason } if reason.is_retryable() => {
                self.set_state(validator, AttemptState::Failed);
                let failed = self.iter_validators(AttemptState::Failed);
                let is_network_failing = view
                    .exceeds_one_third(failed.filter(|&other| other != validator))
                    || self.attempts.len() == view.chain.latest_epoch().committee().size();
                if reason != Rejection::NotReady || is_network_failing {
                    let step = if reason == Rejection::Overloaded { 2 } else { 1 };
                    self.failure_count += if self.is_awaiting_answer(view) { 0 } else { step };
                    delay = view.timing.get_backoff(self.failure_count);
                }
            }
            _ => self.set_state(validator, AttemptState::Answered(result)),
        }
        if !self.is_awaiting_answer(view) {
            self.due_at = now + delay;
        }
    }
}
