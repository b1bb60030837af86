//! When deadlines pass, and the postponement of an unannounced period.
//!
//! One counter, which only grows, shifts the deadlines of the open period and of all later ones. So
//! a deadline that a receipt relied on remains a lower bound.

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{Checkpoint, CheckpointTiming, Round};

use crate::Ledger;
use crate::challenges::Challenge;

/// How far deadlines have passed, from protocol version 3 on.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Closure {
    /// The `settled_round` of the last commit.
    pub settled_round: Round,
    /// The round of the last checkpoint.
    pub checkpoint_round: Round,
    /// No later deadline has passed.
    pub closed_round: Round,
    /// The leader round of the commit that opened the open period.
    pub period_opened_round: Round,
}

impl Ledger {
    /// Returns the deadline of the open period. It never moves to an earlier round.
    pub fn get_period_deadline(&self) -> Round {
        let unpostponed = self.epoch.parameters().get_deadline_round(self.state.open_period.period);
        unpostponed.saturating_add(self.state.postponed_rounds)
    }

    /// Returns the round above which no deadline has passed.
    ///
    /// Before protocol version 3 it is the leader round, also for a reader that holds the lock after
    /// a commit's items and before its checkpoints, because a receipt can rest on this alone.
    pub fn get_closed_round(&self) -> Round {
        match self.epoch.config().uses_streams {
            true => self.state.closure.closed_round,
            false => self.state.commit.leader_round,
        }
    }

    /// Returns the deadline of the open period, unless it has passed.
    pub(crate) fn get_proof_deadline(&self) -> Option<Round> {
        Some(self.get_period_deadline()).filter(|&round| self.get_closed_round() < round)
    }

    /// Returns a lower bound on the deadline of `challenge`, unless it has passed.
    pub(crate) fn get_response_deadline(&self, challenge: &Challenge) -> Option<Round> {
        let deadline_round =
            challenge.get_min_deadline(self.epoch.parameters(), &self.get_challenge_clock());
        let is_open = match self.epoch.config().uses_streams {
            // Challenges close in order, so one can be open beyond its own deadline.
            true => challenge.terms.challenge >= self.state.challenges.closed_end(),
            false => self.get_closed_round() < deadline_round,
        };
        is_open.then_some(deadline_round)
    }

    /// Keeps the deadline of an unannounced period a whole proof window after the last commit.
    pub(crate) fn postpone_unannounced_period(&mut self) {
        if self.epoch.config().postpones_deadlines && !self.state.open_period.is_announced() {
            self.restore_proof_window();
        }
    }

    /// Moves the open period's deadline to at least a whole proof window after the last commit.
    pub(crate) fn restore_proof_window(&mut self) {
        let window_rounds = self.epoch.config().min_proof_window_rounds;
        let window_end = self.state.commit.leader_round + window_rounds;
        self.state.postponed_rounds += window_end.saturating_sub(self.get_period_deadline());
    }

    /// A postponed deadline is a checkpoint round in addition to the regular ones, but only once.
    pub(crate) fn get_next_checkpoint_round(&self) -> Round {
        let (regular_round, deadline_round) =
            (self.state.next_checkpoint_round, self.get_period_deadline());
        match deadline_round > self.state.closure.checkpoint_round {
            true => regular_round.min(deadline_round),
            false => regular_round,
        }
    }

    /// Returns the round up to which deadlines pass at the checkpoint of `round`.
    pub(crate) fn advance_closure(&mut self, round: Round) -> Round {
        if !self.epoch.config().uses_streams {
            return round;
        }
        let mut closed_round = round.min(self.state.closure.settled_round);
        if !self.is_next_period_seeded() {
            closed_round = closed_round.min(self.get_period_deadline() - 1);
        }
        let closure = &mut self.state.closure;
        (closure.checkpoint_round, closure.closed_round) = (round, closed_round);
        closed_round
    }

    /// Returns the timing of `checkpoint`, before which the open period had `deadline_round`.
    pub(crate) fn build_timing(
        &self,
        checkpoint: &Checkpoint,
        deadline_round: Round,
    ) -> Option<CheckpointTiming> {
        let Closure { closed_round, period_opened_round, .. } = self.state.closure;
        self.epoch.config().uses_streams.then(|| CheckpointTiming {
            closed_round,
            saturated_rounds: self.state.overload.saturated_rounds,
            period_opened_round,
            closed_period_deadline: checkpoint.closed_period.map(|_| deadline_round),
        })
    }
}
