//! Work that the sequencer has handed to the evaluator and to the log, for backpressure.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::Commit;
use proofledger_types::{CommitIndex, Limits, Round, ValidatorIndex};

use crate::Acknowledgement;

/// A commit or snapshot that the evaluator has not finished.
pub(crate) struct Unevaluated<Ticket> {
    pub index: CommitIndex,
    /// `None` for a snapshot.
    pub commit: Option<Arc<Commit>>,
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
    /// A moving average of the time from a commit to the end of its evaluation.
    mean_delay: Duration,
    /// The leader round of the last entry that was added.
    leader_round: Round,
}

impl<Ticket> EvaluationBacklog<Ticket> {
    pub fn new(leader_round: Round) -> Self {
        Self { entries: VecDeque::new(), byte_count: 0, mean_delay: Duration::ZERO, leader_round }
    }

    pub fn leader_round(&self) -> Round {
        self.leader_round
    }

    pub fn push(&mut self, entry: Unevaluated<Ticket>, leader_round: Round) {
        self.leader_round = leader_round;
        self.byte_count += entry.byte_count;
        self.entries.push_back(entry);
    }

    pub fn pop(&mut self, now: Duration, index: CommitIndex) -> Unevaluated<Ticket> {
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

/// The writes that one sync covers.
#[derive(Default)]
pub(crate) struct SyncGroup {
    byte_count: usize,
    pub has_proposal: bool,
    /// The leader round of the last commit before the sync.
    pub leader_round: Round,
    /// To be sent once the group is durable.
    pub acknowledgements: Vec<(ValidatorIndex, Acknowledgement)>,
}

/// Log writes that are not yet durable.
#[derive(Default)]
pub(crate) struct LogBacklog {
    requested: VecDeque<SyncGroup>,
    /// The writes since the last requested sync.
    open: SyncGroup,
    last_sync_at: Duration,
    finished_count: u64,
    /// When the most urgent acknowledgement of `open` needs its sync.
    acknowledgement_due_at: Option<Duration>,
}

impl LogBacklog {
    /// Without own blocks, the log is synced at this interval so that peers can fetch its commits.
    const IDLE_SYNC_INTERVAL: Duration = Duration::from_millis(400);
    /// Peers cannot cause syncs more often than this.
    const MIN_SYNC_INTERVAL: Duration = Duration::from_millis(5);

    pub fn add_bytes(&mut self, byte_count: usize) {
        self.open.byte_count += byte_count;
    }

    pub fn add_acknowledgement(
        &mut self,
        author: ValidatorIndex,
        acknowledgement: Acknowledgement,
        due_at: Duration,
    ) {
        self.open.acknowledgements.push((author, acknowledgement));
        self.acknowledgement_due_at =
            Some(self.acknowledgement_due_at.map_or(due_at, |other| other.min(due_at)));
    }

    pub fn count_bytes(&self) -> usize {
        self.requested.iter().chain([&self.open]).map(|group| group.byte_count).sum()
    }

    /// Returns when to request a sync if no own block does. One that is running finishes first.
    pub fn get_sync_time(&self, limits: &Limits) -> Option<Duration> {
        let earliest = self.last_sync_at + Self::MIN_SYNC_INTERVAL;
        let latest = self.last_sync_at + Self::IDLE_SYNC_INTERVAL;
        match self.open.byte_count {
            _ if !self.requested.is_empty() => None,
            0 => None,
            byte_count if byte_count >= limits.dirty_log_bytes => Some(earliest),
            _ => Some(self.acknowledgement_due_at.map_or(latest, |due_at| due_at.max(earliest))),
        }
    }

    /// Returns the number of the sync, from 1.
    pub fn start_sync(&mut self, now: Duration, has_proposal: bool, leader_round: Round) -> u64 {
        self.requested.push_back(SyncGroup {
            has_proposal,
            leader_round,
            ..std::mem::take(&mut self.open)
        });
        (self.last_sync_at, self.acknowledgement_due_at) = (now, None);
        self.finished_count + self.requested.len() as u64
    }

    pub fn has_synced(&self, sync_number: u64) -> bool {
        self.finished_count >= sync_number
    }

    /// Drops the proposal and the acknowledgements that await a sync, because their epoch is over.
    pub fn cancel_completions(&mut self) {
        for group in self.requested.iter_mut().chain([&mut self.open]) {
            *group = SyncGroup { byte_count: group.byte_count, ..SyncGroup::default() };
        }
    }

    pub fn finish_sync(&mut self) -> SyncGroup {
        self.finished_count += 1;
        self.requested.pop_front().expect("the host reports each sync once")
    }
}
