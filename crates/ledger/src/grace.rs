//! The rounds after a restart in which clients upgrade and reconnect.
//!
//! A restart revokes the announcements of the open period and the open challenges, and the grace only
//! withholds the next ones. An unannounced obligation has no deadline that can pass, and gets a whole
//! window from its announcement.

use proofledger_types::{MarketOperation, Round};

use crate::Ledger;

impl Ledger {
    /// Returns whether a commit at `leader_round` announces nothing and files no challenge.
    pub(crate) fn is_in_grace(&self, leader_round: Round) -> bool {
        leader_round < self.state.version5.grace_end_round
    }

    /// Returns the first round after the grace, unless a commit has reached it.
    pub(crate) fn get_grace_end_round(&self) -> Option<Round> {
        let is_in_grace = self.is_in_grace(self.state.commit.leader_round);
        is_in_grace.then_some(self.state.version5.grace_end_round)
    }

    /// Lets the grace last for at least `round_count` rounds after the last commit.
    pub(crate) fn extend_grace(&mut self, round_count: u64) {
        let end_round = self.state.commit.leader_round.saturating_add(round_count);
        self.state.version5.grace_end_round = end_round.max(self.state.version5.grace_end_round);
    }

    /// Applies `operation` if it ends the grace.
    pub(crate) fn update_grace(&mut self, operation: &MarketOperation) {
        if *operation == MarketOperation::EndGrace {
            self.state.version5.grace_end_round = Round(0);
        }
    }
}
