//! Separates the history that `recover` abandoned in protocol version 4 from the one that continued.
//! Only the replay of a directory of that version needs it.

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_protocol::{Checkpoint, EpochIndex, Round};

use crate::BlockHeader;

/// From protocol version 4, a block's timestamp has the Unix time in this many low bits, and the
/// `generation` of its author's latest cutoff in the others.
const TIME_BIT_COUNT: u32 = 48;

/// Returns the Unix time of a block's `timestamp_ms` in protocol version 4 or later.
pub(crate) fn strip_generation(timestamp_ms: u64) -> u64 {
    timestamp_ms & ((1 << TIME_BIT_COUNT) - 1)
}

/// The point at which the validators have agreed to resume. A block after `last_rounds` is abandoned
/// if it has an earlier generation, or this one and a time before `start_ms`. The derived order is
/// that of their adoption.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Cutoff {
    /// The Unix time of the agreement, and the lowest time of a new block.
    pub start_ms: u64,
    /// One more than that of the previous cutoff. It separates the histories whatever their clocks.
    pub generation: u16,
    pub epoch: EpochIndex,
    /// For each validator of `epoch`, the round of its last surviving block.
    pub last_rounds: Vec<Round>,
}

impl Cutoff {
    /// Returns the lowest timestamp of a new block.
    fn get_min_timestamp(&self) -> u64 {
        u64::from(self.generation) << TIME_BIT_COUNT | strip_generation(self.start_ms)
    }

    /// Returns whether the block with `header`, signed in `epoch`, is abandoned.
    pub fn abandons_block(&self, epoch: EpochIndex, header: &BlockHeader) -> bool {
        let last_round = self.last_rounds.get(header.author.to_usize()).copied();
        header.timestamp_ms < self.get_min_timestamp()
            && (epoch, header.round) > (self.epoch, last_round.unwrap_or_default())
    }

    pub fn abandons_checkpoint(&self, checkpoint: &Checkpoint) -> bool {
        self.abandons_commit(
            checkpoint.get_epoch(),
            checkpoint.commit_round,
            checkpoint.commit_time_ms,
        )
    }

    /// Returns whether a commit of `epoch` with `leader_round` and `time_ms` is abandoned.
    ///
    /// The time of a commit is a median over its leader's parents. Those are new blocks from 2 rounds
    /// above `last_rounds` on, except that the first leader of a next epoch has no parents.
    fn abandons_commit(&self, epoch: EpochIndex, leader_round: Round, time_ms: u64) -> bool {
        let last_round = self.last_rounds.iter().copied().max().unwrap_or_default();
        time_ms < self.start_ms
            && epoch >= self.epoch
            && leader_round > last_round.saturating_add(2)
    }
}
