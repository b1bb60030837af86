//! Separates the history that `recover` abandoned from the one that continues.

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_protocol::{Checkpoint, EpochIndex, Round};

use crate::BlockHeader;

/// The point at which the validators have agreed to resume. A block after `last_rounds` with a
/// timestamp before `start_ms` is abandoned. The derived order is that of their adoption.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Cutoff {
    /// The Unix time of the agreement, and the lowest timestamp of a new block.
    pub start_ms: u64,
    pub epoch: EpochIndex,
    /// For each validator of `epoch`, the round of its last surviving block.
    pub last_rounds: Vec<Round>,
}

impl Cutoff {
    /// Returns whether the block with `header`, signed in `epoch`, is abandoned.
    pub fn abandons_block(&self, epoch: EpochIndex, header: &BlockHeader) -> bool {
        let last_round = self.last_rounds.get(header.author.to_usize()).copied();
        header.timestamp_ms < self.start_ms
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
    pub(crate) fn abandons_commit(
        &self,
        epoch: EpochIndex,
        leader_round: Round,
        time_ms: u64,
    ) -> bool {
        let last_round = self.last_rounds.iter().copied().max().unwrap_or_default();
        time_ms < self.start_ms
            && epoch >= self.epoch
            && leader_round > last_round.saturating_add(2)
    }
}
