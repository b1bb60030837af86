//! Work that the sequencer has handed to the evaluator and to the log, for backpressure.

use std::collections::VecDeque;
use std::time::Duration;

use proofledger_types::{CommitIndex, Digest, Round};

/// A commit or snapshot that the evaluator has not finished.
pub(crate) struct Unevaluated<Ticket> {
    pub index: CommitIndex,
    /// `None` for a snapshot.
    pub commit_digest: Option<Digest>,
    pub byte_count: usize,
    pub queued_at: Duration,
    /// The first checkpoint round that it crosses.
    pub checkpoint_round: Option<Round>,
    /// The own batches that it orders.
    pub tickets: Vec<Ticket>,
}

pub(crate) struct EvaluationBacklog<Ticket> {
    entries: VecDeque<Unevaluated<Ticket>>,
    byte_count: usize,
}

impl<Ticket> EvaluationBacklog<Ticket> {
    pub fn new() -> Self {
        Self { entries: VecDeque::new(), byte_count: 0 }
    }

    pub fn push(&mut self, entry: Unevaluated<Ticket>) {
        self.byte_count += entry.byte_count;
        self.entries.push_back(entry);
    }

    pub fn pop(&mut self, index: CommitIndex) -> Unevaluated<Ticket> {
        let entry = self.entries.pop_front().filter(|entry| entry.index == index);
        let entry = entry.expect("the evaluator reports each input once, in order");
        self.byte_count -= entry.byte_count;
        entry
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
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

/// Log writes that are not yet durable.
#[derive(Default)]
pub(crate) struct LogBacklog {
    /// The bytes that each requested sync covers, and whether it covers an own block.
    syncs: VecDeque<(usize, bool)>,
    /// Bytes written since the last requested sync.
    dirty_bytes: usize,
    last_sync_at: Duration,
}

impl LogBacklog {
    /// Without own blocks, the log is synced at this interval so that peers can fetch its commits.
    const IDLE_SYNC_INTERVAL: Duration = Duration::from_millis(400);
    const MAX_DIRTY_BYTES: usize = 24 << 20;

    pub fn add_bytes(&mut self, byte_count: usize) {
        self.dirty_bytes += byte_count;
    }

    pub fn count_bytes(&self) -> usize {
        self.dirty_bytes + self.syncs.iter().map(|(byte_count, _)| byte_count).sum::<usize>()
    }

    pub fn is_sync_due(&self, now: Duration) -> bool {
        let is_idle = self.dirty_bytes > 0 && now >= self.last_sync_at + Self::IDLE_SYNC_INTERVAL;
        self.syncs.is_empty() && (is_idle || self.dirty_bytes > Self::MAX_DIRTY_BYTES)
    }

    pub fn start_sync(&mut self, now: Duration, has_proposal: bool) {
        self.syncs.push_back((std::mem::take(&mut self.dirty_bytes), has_proposal));
        self.last_sync_at = now;
    }

    /// Completes the oldest sync, and returns whether it covered an own block.
    pub fn finish_sync(&mut self) -> bool {
        self.syncs.pop_front().expect("the host reports each sync once").1
    }
}
