//! Work that the sequencer has handed to the evaluator, for backpressure.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::Commit;
use proofledger_types::{CommitIndex, Round};

/// A commit or snapshot that the evaluator has not finished.
pub(crate) struct Unevaluated {
    pub index: CommitIndex,
    /// `None` for a snapshot.
    pub commit: Option<Arc<Commit>>,
    pub byte_count: usize,
    pub queued_at: Duration,
    /// The first checkpoint round that it crosses.
    pub checkpoint_round: Option<Round>,
}

pub(crate) struct EvaluationBacklog {
    entries: VecDeque<Unevaluated>,
    byte_count: usize,
    /// A moving average of the time from a commit to the end of its evaluation.
    mean_delay: Duration,
    /// The leader round of the last entry that was added.
    leader_round: Round,
}

impl EvaluationBacklog {
    pub fn new(leader_round: Round) -> Self {
        Self { entries: VecDeque::new(), byte_count: 0, mean_delay: Duration::ZERO, leader_round }
    }

    pub fn leader_round(&self) -> Round {
        self.leader_round
    }

    pub fn push(&mut self, entry: Unevaluated, leader_round: Round) {
        self.leader_round = leader_round;
        self.byte_count += entry.byte_count;
        self.entries.push_back(entry);
    }

    pub fn pop(&mut self, now: Duration, index: CommitIndex) -> Unevaluated {
        let entry = self.entries.pop_front().filter(|entry| entry.index == index);
        let entry = entry.expect("the evaluator reports each input once, in order");
        self.byte_count -= entry.byte_count;
        self.mean_delay = (15 * self.mean_delay + (now - entry.queued_at)) / 16;
        entry
    }

    pub fn is_evaluated(&self, index: CommitIndex) -> bool {
        self.entries.front().is_none_or(|entry| entry.index > index)
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn mean_delay(&self) -> Duration {
        self.mean_delay
    }

    /// Returns how long the oldest entry has waited.
    pub fn get_delay(&self, now: Duration) -> Duration {
        self.entries.front().map_or(Duration::ZERO, |entry| now - entry.queued_at)
    }

    /// Returns the round of the oldest checkpoint that is committed but has no own vote yet.
    pub fn get_oldest_checkpoint_round(&self) -> Option<Round> {
        self.entries.iter().find_map(|entry| entry.checkpoint_round)
    }
}
