//! The reference seed chain.

use proofledger_consensus::{Commit, CommitState};
use proofledger_ledger::PayloadHeader;
use proofledger_types::{Digest, Epoch, hash_reveal};

pub struct Seeds {
    /// Gives the ranking of the next commit.
    commit_state: CommitState,
    pub seed: Digest,
    pub reveal_count: u64,
    /// Runs the chain in version 1 too, for the first period of the next epoch.
    pub is_upgrade_scheduled: bool,
}

impl Seeds {
    pub fn new(epoch: &Epoch) -> Self {
        Self {
            commit_state: CommitState::new(epoch),
            seed: Digest::default(),
            reveal_count: 0,
            is_upgrade_scheduled: false,
        }
    }

    pub fn start_epoch(&mut self, epoch: &Epoch) {
        self.commit_state = self.commit_state.start_epoch(epoch);
    }

    /// Applies the `header` of the leader of `commit`, whose block is otherwise valid. Returns
    /// whether its reveal is valid or absent.
    pub fn apply_leader(&mut self, epoch: &Epoch, commit: &Commit, header: &PayloadHeader) -> bool {
        let (leader, round) = (commit.leader().author(), commit.leader().round());
        let is_due = (epoch.config().uses_seed_chain || self.is_upgrade_scheduled)
            && epoch.config().is_reveal_round(round)
            && self.commit_state.get_first_leader(epoch, round) == leader;
        let message = hash_reveal(epoch, round);
        let reveal = header.votes.iter().find(|vote| is_due && vote.digest == message);
        let Some(reveal) = reveal else { return true };
        let is_valid = epoch.verify_aggregate(&[leader], &message, &reveal.share);
        if is_valid {
            self.seed = Digest::hash_value("proofledger/v2/seed", &(self.seed, reveal.share));
            self.reveal_count += 1;
        }
        is_valid
    }

    pub fn finish_commit(&mut self, epoch: &Epoch, commit: &Commit) {
        self.commit_state.apply_commit(epoch, commit);
    }
}
