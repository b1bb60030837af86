//! Finds the committed leaders that could not be committed directly.
//!
//! How a leader was decided differs between validators, so this counts its precommits among the
//! committed blocks, which all validators share.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_protocol::{Committee, Epoch, Round, Stake, ValidatorIndex};

use crate::{Block, Commit};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Tally {
    round: Round,
    leader: ValidatorIndex,
    has_voted: Vec<bool>,
    has_precommitted: Vec<bool>,
}

impl Tally {
    fn count_block(&mut self, committee: &Committee, block: &Block) {
        let (author, ages) = (block.author().to_usize(), &block.header().parent_ages);
        if block.round() == self.round + 1 {
            self.has_voted[author] |= ages[self.leader.to_usize()] == 1;
        } else if block.round() == self.round + 2 {
            self.has_precommitted[author] |=
                is_quorum(committee, |voter| self.has_voted[voter] && ages[voter] == 1);
        }
    }
}

fn is_quorum(committee: &Committee, is_member: impl Fn(usize) -> bool) -> bool {
    let members = committee.iter_validators().filter(|validator| is_member(validator.to_usize()));
    committee.is_quorum(members.map(|member| committee.get_stake(member)).sum::<Stake>())
}

/// The tallies of the leaders of the last `leader_support_rounds`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct LeaderSupport(Vec<Tally>);

impl LeaderSupport {
    /// Counts the blocks of `commit`, and returns the earlier leaders whose deadline it passes
    /// without a quorum of precommits.
    pub fn count_commit(&mut self, epoch: &Epoch, commit: &Commit) -> Vec<ValidatorIndex> {
        let (committee, support_rounds) = (epoch.committee(), epoch.config().leader_support_rounds);
        for tally in &mut self.0 {
            commit.blocks.iter().for_each(|block| tally.count_block(committee, block));
        }
        let leader_round = commit.leader().round();
        (self.0.extract_if(.., |tally| tally.round + support_rounds <= leader_round))
            .filter(|tally| !is_quorum(committee, |author| tally.has_precommitted[author]))
            .map(|tally| tally.leader)
            .collect()
    }

    pub fn add_leader(&mut self, committee: &Committee, leader: &Block) {
        let flags = vec![false; committee.size()];
        let (round, leader) = (leader.round(), leader.author());
        self.0.push(Tally { round, leader, has_voted: flags.clone(), has_precommitted: flags });
    }
}

/// The tallies have no length prefix and run to the end of the input. A version 1 chain has none,
/// so its state keeps the encoding that its certified snapshots commit to.
impl BorshSerialize for LeaderSupport {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.iter().try_for_each(|tally| tally.serialize(writer))
    }
}

impl BorshDeserialize for LeaderSupport {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (mut bytes, mut tallies) = (Vec::new(), Vec::new());
        reader.read_to_end(&mut bytes)?;
        let mut unread = &bytes[..];
        while !unread.is_empty() {
            tallies.push(Tally::deserialize(&mut unread)?);
        }
        Ok(Self(tallies))
    }
}
