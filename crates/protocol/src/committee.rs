//! Stake and its thresholds.

use std::sync::Arc;

use crate::{Bitmap, Stake, ValidatorId, ValidatorIndex};

/// Names a member of a [`Committee`].
pub trait MemberKey: Copy + Ord {
    fn to_offset(self) -> usize;
}

impl MemberKey for ValidatorIndex {
    fn to_offset(self) -> usize {
        self.to_usize()
    }
}

impl MemberKey for ValidatorId {
    fn to_offset(self) -> usize {
        self.to_usize()
    }
}

/// The stake of every validator.
#[derive(Clone, Debug)]
pub struct Committee<Key = ValidatorIndex> {
    members: Arc<[Key]>,
    /// By key. A key that is no member has 0.
    stakes: Vec<Stake>,
    total_stake: Stake,
}

/// A committee by [`ValidatorId`], for everything that outlives an epoch.
pub type Roster = Committee<ValidatorId>;

impl Committee {
    /// Creates a committee. The sum of `stakes` must fit in a [`Stake`].
    pub fn new(stakes: Vec<Stake>) -> Self {
        Self::from_members((0..).map(ValidatorIndex).zip(stakes))
    }

    pub fn iter_validators(&self) -> impl Iterator<Item = ValidatorIndex> + Clone + use<> {
        (0..self.size() as u16).map(ValidatorIndex)
    }
}

impl Roster {
    /// Numbers the validators from 0, like genesis.
    pub fn from_stakes(stakes: Vec<Stake>) -> Self {
        Self::from_members((0..).map(ValidatorId).zip(stakes))
    }

    pub fn iter_validators(&self) -> impl Iterator<Item = ValidatorId> + Clone + use<> {
        let members = self.members.clone();
        (0..members.len()).map(move |index| members[index])
    }
}

impl<Key: MemberKey> Committee<Key> {
    /// The keys must be distinct, each stake positive, and their sum must fit in a [`Stake`].
    pub fn from_members(entries: impl IntoIterator<Item = (Key, Stake)>) -> Self {
        let (mut members, mut stakes) = (Vec::new(), Vec::new());
        for (key, stake) in entries {
            stakes.resize(stakes.len().max(key.to_offset() + 1), Stake(0));
            stakes[key.to_offset()] = stake;
            members.push(key);
        }
        Self { total_stake: stakes.iter().sum(), members: members.into(), stakes }
    }

    pub fn size(&self) -> usize {
        self.members.len()
    }

    pub fn total_stake(&self) -> Stake {
        self.total_stake
    }

    pub fn contains(&self, validator: Key) -> bool {
        self.get_stake(validator) > Stake(0)
    }

    /// Returns the stake of `validator`, which is 0 unless it is a member.
    pub fn get_stake(&self, validator: Key) -> Stake {
        self.stakes.get(validator.to_offset()).copied().unwrap_or_default()
    }

    /// The members, in the order of their [`ValidatorIndex`].
    pub fn members(&self) -> &[Key] {
        &self.members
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
        values: &mut [(T, Key)],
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
    pub fn new<Key>(committee: &Committee<Key>) -> Self {
        Self { members: Bitmap::new(committee.stakes.len()), stake: Stake(0) }
    }

    /// Tallies `validators`, counting repeated ones once.
    pub fn from_validators<Key: MemberKey>(
        committee: &Committee<Key>,
        validators: impl IntoIterator<Item = Key>,
    ) -> Self {
        let mut tally = Self::new(committee);
        for validator in validators {
            tally.insert(committee, validator);
        }
        tally
    }

    /// Adds `validator`, and returns whether it is a member that was absent.
    pub fn insert<Key: MemberKey>(&mut self, committee: &Committee<Key>, validator: Key) -> bool {
        let is_new = committee.contains(validator) && self.members.insert(validator.to_offset());
        if is_new {
            self.stake += committee.get_stake(validator);
        }
        is_new
    }

    pub fn contains(&self, validator: impl MemberKey) -> bool {
        self.members.contains(validator.to_offset())
    }

    pub fn stake(&self) -> Stake {
        self.stake
    }

    pub fn into_bitmap(self) -> Bitmap {
        self.members
    }
}
