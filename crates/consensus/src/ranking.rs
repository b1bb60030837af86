//! The order in which validators may lead a round.

use std::collections::VecDeque;

use proofledger_types::{Committee, Digest, Round, Stake, StakeTally, ValidatorIndex};

/// A stake-weighted permutation, drawn one rank at a time, followed by the demoted validators.
///
/// The sampler uses only BLAKE3 and integer arithmetic, because a library's random number
/// generator may change its output between releases.
pub(crate) struct Ranking {
    round: Round,
    unranked: Vec<ValidatorIndex>,
    demoted: VecDeque<ValidatorIndex>,
}

impl Ranking {
    pub fn new(committee: &Committee, round: Round, demoted: &[ValidatorIndex]) -> Self {
        let members = StakeTally::from_validators(committee, demoted.iter().copied());
        let mut unranked: Vec<_> = committee.iter_validators().collect();
        unranked.retain(|&validator| !members.contains(validator));
        Self { round, unranked, demoted: demoted.to_vec().into() }
    }

    /// Returns the validator of the next rank.
    pub fn draw_next(&mut self, committee: &Committee) -> Option<ValidatorIndex> {
        if self.unranked.is_empty() {
            return self.demoted.pop_front();
        }
        let mut stakes = self.unranked.iter().map(|&validator| committee.get_stake(validator));
        let total_stake: Stake = stakes.clone().sum();
        let seed = (self.round, self.unranked.len() as u16);
        let digest = Digest::hash_value("proofledger/v1/leader", &seed);
        let random = u128::from_le_bytes(std::array::from_fn(|index| digest.0[index]));
        let target = (random % u128::from(total_stake)) as Stake;
        let mut cumulative_stake = 0;
        let index = stakes.position(|stake| {
            cumulative_stake += stake;
            target < cumulative_stake
        })?;
        Some(self.unranked.remove(index))
    }
}
