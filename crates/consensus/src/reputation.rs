//! Finds the validators that make bad leaders, from committed headers alone.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_protocol::{CommitIndex, Committee, Epoch, ValidatorIndex};

use crate::Block;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Reputation {
    /// For each author, the stake-weighted count of the blocks that cite it in the very next
    /// round. It measures every author in every round, not only when it leads, so one interval
    /// is enough to score the whole committee and a demoted author can recover.
    scores: Vec<u64>,
    penalized_until: Vec<CommitIndex>,
    /// The validators that rank after all others, best first.
    demoted: Vec<ValidatorIndex>,
}

impl Reputation {
    pub fn new(committee: &Committee) -> Self {
        let scores = vec![0; committee.size()];
        Self { penalized_until: vec![CommitIndex(0); scores.len()], scores, demoted: Vec::new() }
    }

    pub fn demoted(&self) -> &[ValidatorIndex] {
        &self.demoted
    }

    /// Counts the citations of `block`. Conflicting blocks must not both be counted.
    pub fn count_citations(&mut self, epoch: &Epoch, block: &Block) {
        let (committee, total_weight) = (epoch.committee(), epoch.config().total_citation_weight);
        let scaled_stake =
            u128::from(committee.get_stake(block.author()).0) * u128::from(total_weight);
        let weight = scaled_stake.div_ceil(committee.total_stake().0.into()) as u64;
        for (score, &age) in self.scores.iter_mut().zip(&block.header().parent_ages) {
            *score += if age == 1 { weight } else { 0 };
        }
    }

    /// Covers a validator that splits the vote only when it leads, which barely lowers its score.
    pub fn penalize_leader(
        &mut self,
        epoch: &Epoch,
        leader: ValidatorIndex,
        commit_index: CommitIndex,
    ) {
        self.penalized_until[leader.to_usize()] =
            commit_index + epoch.config().leader_penalty_commits;
    }

    /// Demotes the validators with less than 3/4 of the best score, worst first. They hold at
    /// most half of the stake, so honest leaders remain however the scores are manipulated.
    ///
    /// From protocol version 2 the latest penalties come first. Otherwise a coalition could fill that
    /// half with honest leaders, from which it withholds precommits, and then fail with impunity.
    pub fn update_demoted(&mut self, epoch: &Epoch, commit_index: CommitIndex) {
        let committee = epoch.committee();
        let best_score = self.scores.iter().copied().fold(0, u64::max);
        let mut candidates: Vec<_> = (committee.iter_validators())
            .map(|validator| {
                let is_penalized = commit_index < self.penalized_until[validator.to_usize()];
                (self.scores[validator.to_usize()] >> u32::from(is_penalized), validator)
            })
            .filter(|&(score, _)| 4 * score < 3 * best_score)
            .collect();
        candidates.sort_unstable();
        if epoch.config().penalizes_indirect_leaders {
            candidates.sort_by_key(|(_, validator)| {
                Reverse(self.penalized_until[validator.to_usize()].max(commit_index))
            });
        }
        let mut stake_budget = committee.total_stake() / 2;
        candidates.retain(|&(_, validator)| {
            let remainder = stake_budget.checked_sub(committee.get_stake(validator));
            stake_budget = remainder.unwrap_or(stake_budget);
            remainder.is_some()
        });
        candidates.sort_unstable();
        self.demoted = candidates.into_iter().rev().map(|(_, validator)| validator).collect();
        self.scores.iter_mut().for_each(|score| *score /= 2);
    }
}
