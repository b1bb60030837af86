//! An in-memory [`Store`] that loses as much in a power cut as its contract allows.

mod restart;

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use proofledger_consensus::{Block, BlockEnvelope, Commit};
use proofledger_types::{
    Certificate, CertifiedCheckpoint, Checkpoint, CheckpointIndex, CheckpointRecord, CommitIndex,
    Digest, EpochIndex, Fragment, FragmentRef, Handover, ProtocolConfig, Round, ValidatorId,
    decode, encode,
};
use proofledger_validator::{
    CommitSummary, HistoryGap, LogCommand, LoggedFragment, OutageHistory, PendingRestart,
    SegmentRef, Snapshot, SnapshotPins, Store, StoreResult,
};
use rand::RngExt;

use crate::Random;
use crate::violation::Checked;
pub use restart::CheckpointRanges;

/// One deep copy of each logged block and fragment, shared by all disks. A disk that held a validator's own
/// allocation would hide it from the heap measurement.
#[derive(Default)]
pub struct BlockPool {
    blocks: HashMap<Digest, Arc<Block>>,
    fragments: HashMap<Digest, Arc<Fragment>>,
}

impl BlockPool {
    pub fn intern_blocks(&mut self, command: &mut LogCommand) {
        let blocks = match command {
            LogCommand::AppendBlock(envelope) => std::slice::from_mut(&mut envelope.block),
            LogCommand::AppendCommit(commit) => &mut Arc::make_mut(commit).blocks[..],
            LogCommand::AppendStreamFragment { fragment, .. } => {
                return self.intern_fragments(std::slice::from_mut(fragment));
            }
            LogCommand::AppendPayload(_, fragments) => return self.intern_fragments(fragments),
            _ => return,
        };
        for block in blocks {
            let copy_block = || decode(&encode(block)).expect("an encoded block decodes");
            *block = self.blocks.entry(block.digest()).or_insert_with(copy_block).clone();
        }
    }

    fn intern_fragments(&mut self, fragments: &mut [Arc<Fragment>]) {
        for fragment in fragments {
            let copy_fragment = || decode(&encode(fragment)).expect("an encoded fragment decodes");
            *fragment =
                self.fragments.entry(fragment.digest()).or_insert_with(copy_fragment).clone();
        }
    }
}

/// An `ArchiveCommand` whose record is shared by all disks.
pub enum ArchiveWrite {
    Record(Arc<CheckpointRecord>),
    Certificate(Certificate),
    Snapshot(Arc<Snapshot>),
    Sync,
}

#[derive(Clone)]
enum LogEntry {
    Block(BlockEnvelope),
    Commit(CommitIndex),
    Summary(CommitIndex),
    StreamFragment { fragment: Arc<Fragment>, is_promised: bool },
    Payload(CommitIndex),
    EpochStart,
}

#[derive(Clone)]
enum ArchiveKey {
    Record(CheckpointIndex),
    Certificate(CheckpointIndex),
}

/// The default is a wiped disk.
#[derive(Clone, Default)]
pub struct Disk {
    unsynced_log: VecDeque<LogCommand>,
    log: VecDeque<LogEntry>,
    logged_digests: HashSet<Digest>,
    commits: BTreeMap<CommitIndex, Arc<Commit>>,
    summaries: BTreeMap<CommitIndex, CommitSummary>,
    payloads: BTreeMap<CommitIndex, Vec<Arc<Fragment>>>,
    /// The number of entries in `log` for each fragment.
    fragment_counts: HashMap<Digest, usize>,
    promise_floor: Round,
    last_payload_index: CommitIndex,
    last_commit_index: CommitIndex,
    last_summary_index: CommitIndex,
    signing_floor: Option<Round>,
    log_epoch: EpochIndex,
    handovers: Vec<Arc<Handover>>,
    pending_restart: Option<Arc<PendingRestart>>,
    /// The files from before `pending_restart`.
    kept: Option<Rc<Disk>>,
    outage_history: OutageHistory,
    snapshot: Option<Arc<Snapshot>>,
    previous_snapshot: Option<Arc<Snapshot>>,
    /// The snapshots before `previous_snapshot` that were pinned at the last save.
    pinned_snapshots: Vec<Arc<Snapshot>>,
    snapshot_pins: RefCell<SnapshotPins>,
    records: BTreeMap<CheckpointIndex, Arc<CheckpointRecord>>,
    certificates: BTreeMap<CheckpointIndex, Certificate>,
    /// Archive entries that are readable but not durable, in write order.
    unsynced_archive: Vec<ArchiveKey>,
}

impl Disk {
    /// Returns the disk of a validator in a new network.
    pub fn new_initialized() -> Self {
        Self { signing_floor: Some(Round(0)), ..Self::default() }
    }

    /// Returns a snapshot of the device, which cannot hold a write that a later power cut loses.
    pub fn take_backup(&self) -> Self {
        Self { unsynced_log: VecDeque::new(), ..self.clone() }
    }

    pub fn write_log(&mut self, command: LogCommand) {
        self.unsynced_log.push_back(command);
    }

    /// Makes the commands before the oldest pending `Sync` durable.
    pub fn complete_sync(&mut self) -> Checked {
        let position =
            self.unsynced_log.iter().position(|command| matches!(command, LogCommand::Sync));
        self.persist_commands(position.expect("a sync is pending") + 1)
    }

    /// Drops a random suffix of the unsynced writes, independently for the log and the archive.
    pub fn cut_power(&mut self, random: &mut Random) -> Checked {
        let kept_count = random.random_range(0..=self.unsynced_archive.len());
        for key in self.unsynced_archive.drain(..).skip(kept_count) {
            match key {
                ArchiveKey::Record(index) => drop(self.records.remove(&index)),
                ArchiveKey::Certificate(index) => drop(self.certificates.remove(&index)),
            }
        }
        self.unsynced_log.truncate(random.random_range(0..=self.unsynced_log.len()));
        self.persist_commands(self.unsynced_log.len())
    }

    fn persist_commands(&mut self, command_count: usize) -> Checked {
        for _ in 0..command_count {
            match self.unsynced_log.pop_front().expect("command_count commands are pending") {
                LogCommand::AppendBlock(envelope) => self.append_block(envelope),
                LogCommand::AppendCommit(commit) => self.append_commit(commit)?,
                LogCommand::AppendSummary(summary) => self.append_summary(summary)?,
                LogCommand::AppendStreamFragment { fragment, is_promised } => {
                    self.append_stream_fragment(fragment, is_promised)
                }
                LogCommand::AppendPayload(index, fragments) => {
                    self.append_payload(index, fragments)?
                }
                LogCommand::SetPromiseFloor(floor) => self.promise_floor = floor,
                LogCommand::InstallSnapshot(snapshot) => self.save_snapshot(snapshot),
                LogCommand::SetSigningFloor(floor) => self.signing_floor = floor,
                LogCommand::SaveHandover(handover) => self.handovers.push(handover),
                LogCommand::SaveOutageHistory(history) => self.outage_history = history,
                LogCommand::StartEpoch(epoch) => {
                    self.log.push_back(LogEntry::EpochStart);
                    (self.log_epoch, self.promise_floor) = (epoch, Round(0));
                    self.signing_floor = self.signing_floor.and(Some(Round(0)));
                }
                LogCommand::Sync => {}
            }
        }
        Ok(())
    }

    fn append_block(&mut self, envelope: BlockEnvelope) {
        self.logged_digests.insert(envelope.block.digest());
        self.log.push_back(LogEntry::Block(envelope));
    }

    fn append_commit(&mut self, commit: Arc<Commit>) -> Checked {
        let (index, last_index) = (commit.index, self.last_commit_index);
        let snapshot_index =
            self.get_base_checkpoint().map_or(CommitIndex(0), |checkpoint| checkpoint.commit_index);
        ensure!(
            Crash,
            last_index < index && index <= last_index.max(snapshot_index) + 1,
            "the log got commit {index} after commit {last_index} and snapshot {snapshot_index}"
        );
        for block in &commit.blocks {
            if !self.logged_digests.contains(&block.digest()) {
                self.append_block(block.clone().into());
            }
        }
        self.last_commit_index = index;
        self.log.push_back(LogEntry::Commit(index));
        self.commits.insert(index, commit);
        Ok(())
    }

    fn append_stream_fragment(&mut self, fragment: Arc<Fragment>, is_promised: bool) {
        *self.fragment_counts.entry(fragment.digest()).or_default() += 1;
        self.log.push_back(LogEntry::StreamFragment { fragment, is_promised });
    }

    /// Returns whether the fragment with `digest` is durable.
    pub fn has_fragment(&self, digest: Digest) -> bool {
        self.fragment_counts.get(&digest).is_some_and(|&count| count > 0)
    }

    fn append_payload(&mut self, index: CommitIndex, fragments: Vec<Arc<Fragment>>) -> Checked {
        let (last_index, commit_index) = (self.last_payload_index, self.last_commit_index);
        ensure!(
            Crash,
            last_index < index && index <= commit_index,
            "the log got payload {index} after payload {last_index} and commit {commit_index}"
        );
        for fragment in &fragments {
            if !self.has_fragment(fragment.digest()) {
                self.append_stream_fragment(fragment.clone(), false);
            }
        }
        self.last_payload_index = index;
        self.log.push_back(LogEntry::Payload(index));
        self.payloads.insert(index, fragments);
        Ok(())
    }

    fn append_summary(&mut self, summary: CommitSummary) -> Checked {
        let (index, last_index) = (summary.index, self.last_summary_index);
        ensure!(Crash, last_index < index, "the log got summary {index} after {last_index}");
        self.last_summary_index = index;
        self.log.push_back(LogEntry::Summary(index));
        self.summaries.insert(index, summary);
        Ok(())
    }

    fn get_snapshot_checkpoint(&self) -> Option<&Checkpoint> {
        self.snapshot.as_ref().map(|snapshot| &snapshot.certified.checkpoint)
    }

    /// Returns the checkpoint from which a replay starts.
    fn get_base_checkpoint(&self) -> Option<&Checkpoint> {
        let applied = self.pending_restart.as_ref().map(|restart| &restart.record.checkpoint);
        self.get_snapshot_checkpoint().or(applied)
    }

    fn iter_snapshots(&self) -> impl Iterator<Item = &Arc<Snapshot>> {
        self.snapshot.iter().chain(&self.previous_snapshot).chain(&self.pinned_snapshots)
    }

    fn find_snapshot(&self, index: CheckpointIndex) -> Option<&Arc<Snapshot>> {
        self.iter_snapshots().find(|stored| stored.certified.checkpoint.index == index)
    }

    fn save_snapshot(&mut self, snapshot: Arc<Snapshot>) {
        let index = snapshot.certified.checkpoint.index;
        if self.get_snapshot_checkpoint().is_none_or(|stored| stored.index < index) {
            let older = self.iter_snapshots().map(|old| old.bytes.list_segments());
            let byte_count =
                SnapshotPins::count_unshared_bytes(older, &snapshot.bytes.list_segments());
            self.pinned_snapshots.extend(self.previous_snapshot.take());
            self.previous_snapshot = self.snapshot.replace(snapshot);
            let pins = self.snapshot_pins.get_mut();
            let previous = self.previous_snapshot.as_ref();
            pins.record_save(
                previous.map_or(index, |old| old.certified.checkpoint.index),
                byte_count,
                0,
            );
            self.pinned_snapshots.retain(|old| pins.is_pinned(old.certified.checkpoint.index));
        }
    }

    pub fn write_archive(&mut self, write: ArchiveWrite) {
        match write {
            ArchiveWrite::Record(record) => {
                let index = record.checkpoint.index;
                if self.records.insert(index, record).is_none() {
                    self.unsynced_archive.push(ArchiveKey::Record(index));
                }
            }
            ArchiveWrite::Certificate(certificate) => {
                self.certificates.entry(certificate.index).or_insert_with(|| {
                    self.unsynced_archive.push(ArchiveKey::Certificate(certificate.index));
                    certificate
                });
            }
            ArchiveWrite::Sync => self.unsynced_archive.clear(),
            ArchiveWrite::Snapshot(snapshot) => {
                self.unsynced_archive.clear();
                self.save_snapshot(snapshot);
            }
        }
    }

    /// Removes the longest prefix of the log that ends `round_count` rounds before the snapshot.
    pub fn prune_log(&mut self, round_count: u64) {
        let Some(&Checkpoint { commit_index, commit_round, .. }) = self.get_snapshot_checkpoint()
        else {
            return;
        };
        let fragment_rounds =
            round_count.max(2 * ProtocolConfig::default().payload_lifetime_rounds);
        let is_prunable = |entry: &mut LogEntry| match entry {
            LogEntry::Block(envelope) => {
                envelope.block.round() < commit_round.saturating_sub(round_count)
            }
            LogEntry::StreamFragment { fragment, is_promised } => {
                let is_open = *is_promised && fragment.due_round > self.promise_floor;
                !is_open && fragment.round < commit_round.saturating_sub(fragment_rounds)
            }
            LogEntry::Commit(index) | LogEntry::Summary(index) | LogEntry::Payload(index) => {
                *index <= commit_index
            }
            LogEntry::EpochStart => true,
        };
        while let Some(entry) = self.log.pop_front_if(is_prunable) {
            match entry {
                LogEntry::Block(envelope) => {
                    _ = self.logged_digests.remove(&envelope.block.digest())
                }
                LogEntry::EpochStart => {}
                LogEntry::StreamFragment { fragment, .. } => {
                    *self.fragment_counts.entry(fragment.digest()).or_default() -= 1
                }
                LogEntry::Payload(index) => drop(self.payloads.remove(&index)),
                LogEntry::Commit(index) => drop(self.commits.remove(&index)),
                LogEntry::Summary(index) => drop(self.summaries.remove(&index)),
            }
        }
    }

    fn iter_epoch_entries(&self) -> impl Iterator<Item = &LogEntry> {
        let start = self.log.iter().rposition(|entry| matches!(entry, LogEntry::EpochStart));
        self.log.range(start.unwrap_or(0)..)
    }

    /// Returns whether every record up to a certificate at or after `index` is stored or lost.
    pub fn has_certified_history(
        &self,
        index: CheckpointIndex,
        lost_ranges: &CheckpointRanges,
    ) -> bool {
        let certified = self.certificates.range(index..).next();
        certified.is_some_and(|(&end, _)| !self.lacks_record(end, lost_ranges))
    }
}

impl Store for Disk {
    fn read_signing_floor(&self) -> StoreResult<Option<Round>> {
        Ok(self.signing_floor)
    }

    fn read_outage_history(&self) -> StoreResult<OutageHistory> {
        Ok(self.outage_history.clone())
    }

    fn read_pending_restart(&self) -> StoreResult<Option<PendingRestart>> {
        Ok(self.pending_restart.as_deref().cloned())
    }

    fn read_handovers(&self) -> StoreResult<Vec<Handover>> {
        Ok(self.handovers.iter().map(|handover| Handover::clone(handover)).collect())
    }

    fn get_log_epoch(&self) -> EpochIndex {
        self.log_epoch
    }

    fn read_blocks(&self, min_round: Round) -> StoreResult<Vec<BlockEnvelope>> {
        let envelopes = self.iter_epoch_entries().filter_map(|entry| match entry {
            LogEntry::Block(envelope) if envelope.block.round() >= min_round => Some(envelope),
            _ => None,
        });
        Ok(envelopes.cloned().collect())
    }

    fn scan_stream_fragments(
        &self,
        min_round: Round,
        handle_fragment: impl FnMut(LoggedFragment),
    ) -> StoreResult<()> {
        let fragments = self.iter_epoch_entries().filter_map(|entry| match entry {
            LogEntry::StreamFragment { fragment, is_promised } => LoggedFragment::select(
                fragment.clone(),
                *is_promised,
                min_round,
                self.promise_floor,
            ),
            _ => None,
        });
        fragments.for_each(handle_fragment);
        Ok(())
    }

    fn read_payload(
        &self,
        index: CommitIndex,
        mut is_selected: impl FnMut(&FragmentRef) -> bool,
    ) -> StoreResult<Option<Vec<Arc<Fragment>>>> {
        Ok(self.payloads.get(&index).and_then(|fragments| {
            let selected = fragments.iter().filter(|fragment| is_selected(&fragment.reference()));
            selected
                .map(|fragment| self.has_fragment(fragment.digest()).then(|| fragment.clone()))
                .collect()
        }))
    }

    fn read_commit(&self, index: CommitIndex) -> StoreResult<Option<Vec<u8>>> {
        let is_logged = |block: &Arc<Block>| self.logged_digests.contains(&block.digest());
        Ok(self
            .commits
            .get(&index)
            .filter(|commit| commit.blocks.iter().all(is_logged))
            .map(encode))
    }

    fn read_summaries(
        &self,
        start: CommitIndex,
        max_count: usize,
    ) -> StoreResult<Vec<CommitSummary>> {
        let indexes = CommitIndex::iter(start..CommitIndex::MAX).take(max_count);
        Ok(indexes.map_while(|index| self.summaries.get(&index).cloned()).collect())
    }

    fn get_last_summary_index(&self) -> CommitIndex {
        self.last_summary_index
    }

    fn read_snapshot_checkpoint(&self) -> StoreResult<Option<CertifiedCheckpoint>> {
        Ok(self.snapshot.as_ref().map(|snapshot| snapshot.certified.clone()))
    }

    fn read_snapshot(&self) -> StoreResult<Option<Snapshot>> {
        Ok(self.snapshot.as_deref().cloned())
    }

    fn list_snapshot_segments(&self, index: CheckpointIndex) -> Option<Vec<SegmentRef>> {
        Some(self.find_snapshot(index)?.bytes.list_segments())
    }

    fn read_snapshot_segment(
        &self,
        index: CheckpointIndex,
        position: u32,
    ) -> StoreResult<Option<Vec<u8>>> {
        let segment =
            self.find_snapshot(index).and_then(|stored| stored.bytes.0.get(position as usize));
        Ok(segment.map(|segment| segment.bytes().to_vec()))
    }

    fn set_snapshot_pin(&self, peer: ValidatorId, index: Option<CheckpointIndex>) {
        self.snapshot_pins.borrow_mut().set_pin(peer, index);
    }

    fn read_checkpoint(
        &self,
        index: CheckpointIndex,
    ) -> StoreResult<Option<(Checkpoint, Option<Certificate>)>> {
        let certificate = self.certificates.get(&index).cloned();
        Ok(self.records.get(&index).map(|record| (record.checkpoint.clone(), certificate)))
    }

    fn read_record(&self, index: CheckpointIndex) -> StoreResult<Option<CheckpointRecord>> {
        Ok(self.records.get(&index).map(|record| CheckpointRecord::clone(record)))
    }

    /// The simulated archive stores no customers.
    fn read_customers(
        &self,
        _: std::ops::Range<u64>,
    ) -> StoreResult<Option<Vec<proofledger_types::CustomerId>>> {
        Ok(None)
    }

    fn read_history_gaps(&self) -> StoreResult<Vec<HistoryGap>> {
        let Some(snapshot) = self.get_base_checkpoint() else { return Ok(Vec::new()) };
        let stored = self.records.range(..=snapshot.index);
        let successors = stored
            .map(|(&index, record)| (index, record.checkpoint.previous_digest))
            .chain([(snapshot.index + 1, snapshot.compute_digest())]);
        let mut next_index = CheckpointIndex(1);
        let gaps = successors.filter_map(|(index, last_digest)| {
            let first_index = std::mem::replace(&mut next_index, index + 1);
            (first_index < index).then_some(HistoryGap {
                first_index,
                last_index: index - 1,
                last_digest,
            })
        });
        Ok(gaps.collect())
    }
}
