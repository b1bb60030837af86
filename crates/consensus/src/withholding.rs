//! Which authors leave the delivery of their blocks to this validator.

use std::cmp::Reverse;

use proofledger_protocol::{Committee, Round, StakeTally, ValidatorIndex};

/// The rounds for which a fetch counts against the block's author.
const MEMORY_ROUNDS: u64 = 64;

pub(crate) struct WithholdingTracker {
    /// For each author and peer, the round until which that peer's latest fetch counts.
    expiry_rounds: Vec<Vec<Round>>,
}

impl WithholdingTracker {
    pub fn new(committee: &Committee) -> Self {
        Self { expiry_rounds: vec![vec![Round(0); committee.size()]; committee.size()] }
    }

    pub fn record_fetch(&mut self, round: Round, author: ValidatorIndex, peer: ValidatorIndex) {
        self.expiry_rounds[author.to_usize()][peer.to_usize()] = round + MEMORY_ROUNDS;
    }

    /// Returns the authors whose blocks more than 1/3 of stake has fetched recently. If the others
    /// are no quorum, it returns only those that the most stake has fetched.
    pub fn find_withholders(&self, committee: &Committee, round: Round) -> StakeTally {
        let mut authors = Vec::from_iter(committee.iter_validators().map(|author| {
            let expiry_rounds = &self.expiry_rounds[author.to_usize()];
            let peers =
                committee.iter_validators().filter(|peer| round < expiry_rounds[peer.to_usize()]);
            (Reverse(StakeTally::from_validators(committee, peers).stake()), author)
        }));
        authors.sort_unstable();
        let mut withholders = StakeTally::new(committee);
        for (Reverse(fetcher_stake), author) in authors {
            let other_stake =
                committee.total_stake() - withholders.stake() - committee.get_stake(author);
            if committee.exceeds_one_third(fetcher_stake) && committee.is_quorum(other_stake) {
                withholders.insert(committee, author);
            }
        }
        withholders
    }
}
