//! The deadline of the open period, and its postponement.
//!
//! One counter, which only grows, shifts the deadlines of the open period and of all later ones. So
//! a deadline that a receipt relied on remains a lower bound.

use proofledger_types::Round;

use crate::Ledger;

impl Ledger {
    /// Returns the deadline of the open period. It is final once the period is announced.
    pub fn get_period_deadline(&self) -> Round {
        let unpostponed = self.epoch.parameters().get_deadline_round(self.state.open_period.period);
        unpostponed.saturating_add(self.state.postponed_rounds)
    }

    /// Keeps the deadline of an unannounced period a whole proof window after the last commit.
    pub(crate) fn postpone_unannounced_period(&mut self) {
        let config = self.epoch.config();
        if config.postpones_deadlines && !self.state.open_period.is_announced() {
            let window_end = self.state.commit.leader_round + config.min_proof_window_rounds;
            self.state.postponed_rounds += window_end.saturating_sub(self.get_period_deadline());
        }
    }

    /// A postponed deadline is a checkpoint round in addition to the regular ones.
    pub(crate) fn get_next_checkpoint_round(&self) -> Round {
        self.state.next_checkpoint_round.min(self.get_period_deadline())
    }
}
