//! Searches a gap of the history, downward, for the last checkpoint below a range that no peer holds.
//!
//! A certificate would not do, because one of an abandoned history is valid too. The checkpoint is
//! trusted once peers with more than 1/3 of stake have sent it, because one of them is honest.

use std::collections::BTreeMap;

use proofledger_types::{CheckpointIndex, Committee, Digest, ValidatorIndex};

use crate::HistoryGap;

#[derive(Default)]
pub(super) struct Probe {
    /// The checkpoint that is being asked for, and how many more may follow in this turn of its gap.
    target: Option<(CheckpointIndex, usize)>,
    digests: BTreeMap<ValidatorIndex, Digest>,
    /// The last probed checkpoint of each gap, by the gap's `first_index`.
    positions: BTreeMap<CheckpointIndex, CheckpointIndex>,
}

impl Probe {
    pub fn get_index(&self) -> Option<CheckpointIndex> {
        self.target.map(|(index, _)| index)
    }

    /// Moves to the next lower checkpoint of `gap`. Returns false to end the gap's turn, which is
    /// after `max_count` checkpoints or at its first, after which the next turn starts at its end.
    pub fn advance(&mut self, gap: &HistoryGap, max_count: usize) -> bool {
        let remaining_count = self.target.map_or(max_count, |(_, count)| count);
        self.cancel();
        let position = self.positions.entry(gap.first_index).or_insert(gap.last_index);
        *position = gap.last_index.min(*position);
        if *position <= gap.first_index {
            self.forget_gap(gap);
        } else if remaining_count > 0 {
            *position -= 1;
            self.target = Some((*position, remaining_count - 1));
        }
        self.target.is_some()
    }

    /// Returns whether more than 1/3 of stake has now sent the checkpoint with `digest`.
    pub fn add_answer(
        &mut self,
        committee: &Committee,
        peer: ValidatorIndex,
        digest: Digest,
    ) -> bool {
        self.digests.insert(peer, digest);
        let supporters = self.digests.iter().filter(|(_, other)| **other == digest);
        committee.exceeds_one_third(supporters.map(|(&peer, _)| committee.get_stake(peer)).sum())
    }

    pub fn forget_gap(&mut self, gap: &HistoryGap) {
        self.positions.remove(&gap.first_index);
    }

    pub fn cancel(&mut self) {
        self.target = None;
        self.digests.clear();
    }
}
