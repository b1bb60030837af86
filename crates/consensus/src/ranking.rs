//! The order in which validators may lead a round.

use std::collections::VecDeque;

use proofledger_protocol::{Committee, Digest, Round, Stake, ValidatorIndex};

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
        Self {
            round,
            unranked: committee.iter_validators().collect(),
            demoted: demoted.to_vec().into(),
        }
    }

    /// Returns the validator of the next rank.
    ///
    /// Demoted validators are drawn and passed over, so that a demotion keeps the order of the
    /// others. Otherwise each reputation change would replace leaders that proposers have already
    /// waited for with ones whose votes are split.
    pub fn draw_next(&mut self, committee: &Committee) -> Option<ValidatorIndex> {
        while let Some(validator) = self.draw_by_stake(committee) {
            if !self.demoted.contains(&validator) {
                return Some(validator);
            }
        }
        self.demoted.pop_front()
    }

    fn draw_by_stake(&mut self, committee: &Committee) -> Option<ValidatorIndex> {
        let mut stakes = self.unranked.iter().map(|&validator| committee.get_stake(validator));
        let total_stake: Stake = stakes.clone().sum();
        let seed = (self.round, self.unranked.len() as u16);
        let digest = Digest::hash_value("proofledger/v1/leader", &seed);
        let random = u128::from_le_bytes(std::array::from_fn(|index| digest.0[index]));
        let target = Stake(random.checked_rem(total_stake.0.into())? as u64);
        let mut cumulative_stake = Stake(0);
        let index = stakes.position(|stake| {
            cumulative_stake += stake;
            target < cumulative_stake
        })?;
        Some(self.unranked.remove(index))
    }
}
