//! The source of the seeds that select samples: a hash chain over the leaders' reveals.
//!
//! A commit either adds the one valid reveal of its round's first rank or changes nothing. So a
//! leader has the same single alternative whether it omits its reveal, corrupts it, has its block
//! ignored or lets itself be skipped.

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{
    BlsSecretKey, BlsSignature, Digest, Epoch, Round, ValidatorIndex, hash_reveal, sign_reveal,
};

use crate::{Ledger, OrderedCommit, PayloadHeader, split_payload};

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct SeedChain {
    seed: Digest,
    reveal_count: u64,
}

impl SeedChain {
    pub fn get_seed(&self) -> Digest {
        self.seed
    }

    /// The seed changes only when this does.
    pub fn reveal_count(&self) -> u64 {
        self.reveal_count
    }

    pub fn add_reveal(&mut self, reveal: &Reveal) {
        self.seed = Digest::hash_value("proofledger/v2/seed", &(self.seed, reveal.signature));
        self.reveal_count += 1;
    }
}

/// The reveal in the block of a commit's leader.
pub struct Reveal {
    leader: ValidatorIndex,
    message: Digest,
    signature: BlsSignature,
}

impl Reveal {
    /// Costs a pairing. It also checks the canonical encoding and the subgroup, without which a
    /// leader would have many valid reveals.
    pub fn is_valid(&self, epoch: &Epoch) -> bool {
        epoch.verify_aggregate(&[self.leader], &self.message, &self.signature)
    }
}

impl PayloadHeader {
    /// Adds the author's reveal for `round`, if that round has one.
    pub fn add_reveal(&mut self, epoch: &Epoch, key: &BlsSecretKey, round: Round) {
        if epoch.config().is_reveal_round(round) {
            self.append_vote(sign_reveal(epoch, key, round), epoch.limits());
        }
    }
}

impl Ledger {
    /// Returns the unverified reveal that `commit` adds unless its leader's block is ignored.
    ///
    /// A later rank's reveal does not count: the first rank could read it before it sends its own
    /// block, and be skipped if it prefers that seed.
    pub(crate) fn find_reveal(&self, commit: &OrderedCommit) -> Option<Reveal> {
        let config = self.epoch.config();
        // Version 1 builds the seed of its successor's first period.
        let is_needed = config.uses_seed_chain || self.get_scheduled_upgrade().is_some();
        if !(is_needed && commit.is_first_rank && config.is_reveal_round(commit.leader_round)) {
            return None;
        }
        let &(leader, payload) = commit.blocks.last()?;
        let (header, _) = split_payload(payload, self.epoch.limits())?;
        let message = hash_reveal(&self.epoch, commit.leader_round);
        let vote = header.votes.iter().find(|vote| vote.digest == message)?;
        Some(Reveal { leader, message, signature: vote.share })
    }

    /// Returns the seed of the next period, if the last commit closes the open one.
    pub(crate) fn get_opening_seed(&self) -> Digest {
        match self.epoch.config().uses_seed_chain || self.get_due_version().is_some() {
            true => self.state.seeds.get_seed(),
            false => self.state.commit.digest,
        }
    }
}
