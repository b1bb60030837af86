//! Stake and its thresholds.

use crate::{Bitmap, Stake, ValidatorIndex};

/// The stake of every validator.
#[derive(Clone, Debug)]
pub struct Committee {
    stakes: Vec<Stake>,
    total_stake: Stake,
}

impl Committee {
    /// Creates a committee. The sum of `stakes` must fit in a [`Stake`].
    pub fn new(stakes: Vec<Stake>) -> Self {
        Self { total_stake: stakes.iter().sum(), stakes }
    }

    pub fn size(&self) -> usize {
        self.stakes.len()
    }

    pub fn total_stake(&self) -> Stake {
        self.total_stake
    }

    pub fn contains(&self, validator: ValidatorIndex) -> bool {
        validator.to_usize() < self.size()
    }

    /// Returns the stake of `validator`, which must be a member.
    pub fn get_stake(&self, validator: ValidatorIndex) -> Stake {
        self.stakes[validator.to_usize()]
    }

    pub fn iter_validators(&self) -> impl Iterator<Item = ValidatorIndex> + Clone + use<> {
        (0..self.size() as u16).map(ValidatorIndex)
    }

    /// Strictly more than 2/3 of stake, so that any two quorums share an honest validator.
    pub fn is_quorum(&self, stake: Stake) -> bool {
        3 * u128::from(stake.0) > 2 * u128::from(self.total_stake.0)
    }

    /// Strictly more than 1/3 of stake, so that the set contains an honest validator.
    pub fn exceeds_one_third(&self, stake: Stake) -> bool {
        3 * u128::from(stake.0) > u128::from(self.total_stake.0)
    }

    /// Returns the least value such that the validators with at most that value hold enough stake.
    /// `values` has at most one entry per validator.
    pub fn find_threshold<T: Copy + Ord>(
        &self,
        values: &mut [(T, ValidatorIndex)],
        is_enough: fn(&Self, Stake) -> bool,
    ) -> Option<T> {
        values.sort_unstable();
        let mut stake = Stake(0);
        let threshold = values.iter().find(|&&(_, validator)| {
            stake += self.get_stake(validator);
            is_enough(self, stake)
        });
        threshold.map(|&(value, _)| value)
    }
}

/// The stake of a set of distinct validators.
#[derive(Clone, Debug)]
pub struct StakeTally {
    members: Bitmap,
    stake: Stake,
}

impl StakeTally {
    pub fn new(committee: &Committee) -> Self {
        Self { members: Bitmap::new(committee.size()), stake: Stake(0) }
    }

    /// Tallies `validators`, counting repeated ones once.
    pub fn from_validators(
        committee: &Committee,
        validators: impl IntoIterator<Item = ValidatorIndex>,
    ) -> Self {
        let mut tally = Self::new(committee);
        for validator in validators {
            tally.insert(committee, validator);
        }
        tally
    }

    /// Adds `validator`, which must be a member, and returns whether it was absent.
    pub fn insert(&mut self, committee: &Committee, validator: ValidatorIndex) -> bool {
        let is_new = self.members.insert(validator.to_usize());
        if is_new {
            self.stake += committee.get_stake(validator);
        }
        is_new
    }

    pub fn contains(&self, validator: ValidatorIndex) -> bool {
        self.members.contains(validator.to_usize())
    }

    pub fn stake(&self) -> Stake {
        self.stake
    }

    pub fn into_bitmap(self) -> Bitmap {
        self.members
    }
}
