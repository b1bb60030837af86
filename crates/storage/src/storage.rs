//! Joins the log, the snapshots and the history behind the validator's storage contract.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use proofledger_consensus::BlockEnvelope;
use proofledger_types::{
    Certificate, CertifiedCheckpoint, Chain, Checkpoint, CheckpointIndex, CheckpointRecord,
    CommitIndex, CustomerId, EpochIndex, Fragment, FragmentRef, Handover, Round, ValidatorId,
};
use proofledger_validator::{
    ArchiveCommand, BlobRange, CommitSummary, EXTENT_RETENTION_WINDOWS, HistoryGap, LogCommand,
    LoggedFragment, OutageHistory, PendingRestart, SegmentRef, Snapshot, Store, StoreError,
    StoreResult,
};

use crate::abandoned::restore_signing_floor;
use crate::directory::{Directory, HISTORY_FILE};
use crate::error::{Result, access_history};
use crate::handovers::{read_handovers, save_handover};
use crate::kept_history::KeptHistories;
use crate::log::{Appender, Log, LogPosition};
use crate::outage_history::{read_outage_history, save_outage_history};
use crate::pending_restart::read_pending_restart;
use crate::progress::record_archive_step;
use crate::snapshots::{Priority, Snapshots};
use crate::stamp::write_stamp;
use crate::{History, HistoryError, StorageError};

/// Pruning keeps this many rounds of blocks more than the `2 * gc_depth` that a restart reads.
/// It exceeds twice `payload_lifetime_rounds`, the age of the oldest fragment that a commit orders.
pub(crate) const RETENTION_MARGIN_ROUNDS: u64 = 100;

/// An open data directory. Any thread may read it.
pub struct Storage {
    /// The largest of all known epochs.
    gc_depth: AtomicU64,
    extent_retention_rounds: u64,
    history: Arc<History>,
    /// Those of the handovers. No certificate of a later epoch proves a closing checkpoint.
    closing_certificates: Mutex<Vec<Certificate>>,
    pub(crate) kept_histories: Mutex<Option<Arc<KeptHistories>>>,
    pub(crate) log: Arc<Log>,
    pub(crate) snapshots: Snapshots,
    pub(crate) directory: Arc<Directory>,
}

impl Storage {
    /// Prepares `directory` for a new network, whose validator has signed nothing.
    pub fn initialize(directory: &Path, chain: &Chain, validator: ValidatorId) -> Result<()> {
        let (locked, true) = Directory::open(directory, chain.id(), validator)? else {
            return Err(StorageError::AlreadyInitialized(directory.to_owned()));
        };
        write_stamp(&locked)?;
        let log = Log::open(Arc::new(locked), 0)?;
        let mut appender =
            Appender::open(Arc::new(log), chain.genesis_epoch().parameters().gc_depth)?;
        appender.set_signing_floor(Some(Round(0)))?;
        appender.sync_records()
    }

    /// Locks `directory` and recovers it from a crash. A missing or empty directory counts as lost.
    pub fn open(
        directory: &Path,
        chain: &Chain,
        validator: ValidatorId,
        max_log_bytes: u64,
    ) -> Result<(Arc<Self>, LogWriter)> {
        let directory = Directory::open(directory, chain.id(), validator)?.0;
        Self::open_directory(directory, chain, max_log_bytes)
    }

    pub(crate) fn open_directory(
        directory: Directory,
        chain: &Chain,
        max_log_bytes: u64,
    ) -> Result<(Arc<Self>, LogWriter)> {
        let directory = Arc::new(directory);
        let handovers = read_handovers(&directory)?;
        let gc_depths = handovers.iter().map(|handover| handover.next_epoch.parameters.gc_depth);
        let gc_depth = gc_depths.fold(chain.genesis_epoch().parameters().gc_depth, u64::max);
        let snapshots = Snapshots::open(directory.clone())?;
        let log = Arc::new(Log::open(directory.clone(), max_log_bytes)?);
        let mut appender = Appender::open(log.clone(), gc_depth)?;
        restore_signing_floor(&directory, &mut appender)?;

        let history_path = directory.path().join(HISTORY_FILE);
        if !directory.contains_file(HISTORY_FILE)? {
            directory.create_file(&history_path, |path| {
                access_history(&path, || History::create_file(&path))
            })?;
        }
        let history = Arc::new(access_history(&history_path, || History::open(&history_path))?);
        if let Some(certified) = snapshots.get_latest_checkpoint() {
            history.set_snapshot_checkpoint(certified.checkpoint);
        }
        let certificates = handovers.into_iter().map(|handover| handover.certified.certificate);
        let (gc_depth, closing_certificates) =
            (gc_depth.into(), Mutex::new(certificates.collect()));
        let window_rounds = chain.genesis_epoch().parameters().response_window_rounds;
        let extent_retention_rounds = EXTENT_RETENTION_WINDOWS * window_rounds;
        let storage = Arc::new(Self {
            gc_depth,
            extent_retention_rounds,
            history,
            closing_certificates,
            kept_histories: Mutex::default(),
            log,
            snapshots,
            directory,
        });
        Ok((storage.clone(), LogWriter { storage, appender: Some(appender) }))
    }

    /// Returns the validator that `directory` belongs to. That is [`ValidatorId::NONE`] until its
    /// validator has joined, and if it does not exist.
    pub fn read_owner(directory: &Path) -> Result<ValidatorId> {
        if Self::exists(directory) {
            Directory::read_owner(directory)
        } else {
            Ok(ValidatorId::NONE)
        }
    }

    /// Returns whether `directory` has an identity, and fails if [`Self::open`] would refuse that. It
    /// takes no lock.
    pub fn check_identity(directory: &Path, chain: &Chain, validator: ValidatorId) -> Result<bool> {
        Directory::check_identity(directory, chain.id(), validator)
    }

    /// Makes `validator` the directory's owner. One that has joined replaces [`ValidatorId::NONE`].
    pub fn assign_owner(&self, validator: ValidatorId) -> Result<()> {
        self.directory.assign_owner(validator)
    }

    /// Returns whether `directory` has been initialized or opened.
    pub fn exists(directory: &Path) -> bool {
        Directory::read_owner(directory).is_ok()
    }

    /// Closes the files, and keeps the lock.
    pub(crate) fn into_directory(self) -> Arc<Directory> {
        self.directory
    }

    pub fn history(&self) -> &Arc<History> {
        &self.history
    }

    /// Returns `None` while the directory counts as lost.
    pub fn get_log_position(&self) -> Option<LogPosition> {
        self.log.get_position()
    }

    /// Returns whether the history knows of a snapshot that is not yet saved.
    pub fn has_unsaved_snapshot(&self) -> bool {
        let saved = self.snapshots.get_latest_checkpoint();
        self.history.get_snapshot_index()
            > saved.map_or(CheckpointIndex(0), |saved| saved.checkpoint.index)
    }

    /// Returns the bytes written to the log and to snapshots since the directory was opened.
    pub fn get_written_bytes(&self) -> u64 {
        self.directory.get_written_bytes()
    }

    /// Returns the total length of the files in the directory.
    pub fn measure_used_bytes(&self) -> Result<u64> {
        self.directory.measure_used_bytes()
    }

    /// Returns the bytes that the directory's volume has free for an unprivileged user.
    pub fn measure_free_bytes(&self) -> Result<u64> {
        self.directory.measure_free_bytes()
    }

    /// Carries out `commands`, then prunes the log. With a snapshot, this can take seconds.
    pub fn archive(&self, commands: Vec<ArchiveCommand>) -> Result<()> {
        self.directory.verify_location()?;
        let path = self.directory.path().join(HISTORY_FILE);
        if let Some(snapshot) = access_history(&path, || self.write_history(commands))? {
            self.snapshots.save_snapshot(&snapshot, Priority::Background)?;
        }
        // Deleting a segment can take tens of milliseconds, which the log thread cannot afford.
        let Some(CertifiedCheckpoint { checkpoint, .. }) = self.snapshots.get_latest_checkpoint()
        else {
            return Ok(());
        };
        let retained_rounds = 2 * self.gc_depth.load(Ordering::Relaxed) + RETENTION_MARGIN_ROUNDS;
        let min_round = checkpoint.commit_round.saturating_sub(retained_rounds);
        self.log.prune_segments(checkpoint.commit_index, min_round)
    }

    /// Saves a peer's `snapshot`. The history is synced first, because no later start replays the earlier
    /// commits, and no peer supplies their extents.
    fn install_snapshot(&self, snapshot: &Snapshot) -> Result<()> {
        self.history.set_snapshot_checkpoint(snapshot.certified.checkpoint.clone());
        let path = self.directory.path().join(HISTORY_FILE);
        access_history(&path, || self.history.begin_write()?.commit_durably())?;
        self.snapshots.save_snapshot(snapshot, Priority::Foreground)
    }

    /// Applies `commands` in one transaction, and returns their newest snapshot.
    fn write_history(
        &self,
        commands: Vec<ArchiveCommand>,
    ) -> Result<Option<Arc<Snapshot>>, HistoryError> {
        let mut writer = self.history.begin_write()?;
        let (mut snapshots, mut customer_lists, mut has_sync) = (Vec::new(), Vec::new(), false);
        let mut extents = Vec::new();
        for command in commands {
            match command {
                ArchiveCommand::AddRecord(record) => writer.insert_record(&record)?,
                ArchiveCommand::AddExtent(extent) => extents.push(extent),
                ArchiveCommand::AddChallengeCustomers { first, customers } => {
                    customer_lists.push((first, customers))
                }
                ArchiveCommand::AddCertificate { certificate, timing } => {
                    writer.insert_certificate(&certificate)?;
                    timing
                        .map(|timing| writer.insert_timing(certificate.index, timing))
                        .transpose()?;
                }
                ArchiveCommand::SaveSnapshot(snapshot) => snapshots.push(snapshot),
                ArchiveCommand::Sync => has_sync = true,
            }
            record_archive_step();
        }
        // They follow the records, which can remove the customers and extents of an abandoned history.
        for (first, customers) in customer_lists {
            writer.insert_challenge_customers(first, &customers)?;
        }
        // The next start may replay only the commits after a snapshot that is being installed.
        let challenge_count = self.history.get_snapshot_challenge_count();
        has_sync |= extents.iter().any(|extent| extent.challenge.0 < challenge_count);
        for extent in extents {
            writer.insert_extent(&extent)?;
            record_archive_step();
        }
        writer.remove_expired_extents(self.extent_retention_rounds)?;
        // A crash can lose the command for such a certificate, and no replay repeats it.
        let mut certificates = self.closing_certificates.lock().clone();
        certificates
            .extend(self.snapshots.get_latest_checkpoint().map(|latest| latest.certificate));
        for certificate in certificates {
            if writer.has_signed_record(&certificate)? {
                writer.insert_certificate(&certificate)?;
            }
        }
        match has_sync || !snapshots.is_empty() {
            true => writer.commit_durably()?,
            false => writer.commit()?,
        }
        Ok(snapshots.into_iter().max_by_key(|snapshot| snapshot.certified.checkpoint.index))
    }
}

/// The only writer of the block log.
pub struct LogWriter {
    storage: Arc<Storage>,
    /// `None` after an error. A later sync could succeed although the kernel has dropped the data.
    appender: Option<Appender>,
}

impl LogWriter {
    /// Carries out `commands`. Those before a [`LogCommand::Sync`] are durable on return.
    pub fn execute(&mut self, commands: impl IntoIterator<Item = LogCommand>) -> Result<()> {
        let mut appender = self.appender.take().ok_or(StorageError::PreviousFailure)?;
        self.storage.directory.verify_location()?;
        for command in commands {
            match command {
                LogCommand::AppendBlock(envelope) => appender.append_block(envelope)?,
                LogCommand::AppendCommit(commit) => appender.append_commit(&commit)?,
                LogCommand::AppendSummary(summary) => appender.append_summary(summary)?,
                LogCommand::AppendStreamFragment { fragment, is_promised } => {
                    appender.append_stream_fragment(fragment, is_promised)?
                }
                LogCommand::AppendPayload(index, fragments) => {
                    appender.append_payload(index, fragments)?
                }
                LogCommand::SetPromiseFloor(floor) => appender.set_promise_floor(floor)?,
                LogCommand::SetSigningFloor(floor) => appender.set_signing_floor(floor)?,
                LogCommand::SaveHandover(handover) => {
                    appender.sync_records()?;
                    save_handover(&self.storage.directory, &handover)?;
                    let certificate = handover.certified.certificate.clone();
                    self.storage.closing_certificates.lock().push(certificate);
                    let gc_depth = handover.next_epoch.parameters.gc_depth;
                    self.storage.gc_depth.fetch_max(gc_depth, Ordering::Relaxed);
                    appender.raise_gc_depth(gc_depth);
                }
                LogCommand::SaveOutageHistory(history) => {
                    save_outage_history(&self.storage.directory, &history)?
                }
                LogCommand::StartEpoch(epoch) => appender.start_epoch(epoch)?,
                LogCommand::Sync => appender.sync_records()?,
                LogCommand::InstallSnapshot(snapshot) => {
                    appender.sync_records()?;
                    self.storage.install_snapshot(&snapshot)?;
                }
            }
        }
        self.appender = Some(appender);
        Ok(())
    }
}

impl From<StorageError> for StoreError {
    fn from(error: StorageError) -> Self {
        Self(error.into())
    }
}

impl From<HistoryError> for StoreError {
    fn from(error: HistoryError) -> Self {
        Self(error.into())
    }
}

impl Store for Storage {
    fn read_signing_floor(&self) -> StoreResult<Option<Round>> {
        Ok(self.log.get_signing_floor())
    }

    fn read_outage_history(&self) -> StoreResult<OutageHistory> {
        Ok(read_outage_history(&self.directory)?)
    }

    fn read_pending_restart(&self) -> StoreResult<Option<PendingRestart>> {
        Ok(read_pending_restart(&self.directory)?)
    }

    fn read_handovers(&self) -> StoreResult<Vec<Handover>> {
        Ok(read_handovers(&self.directory)?)
    }

    fn get_log_epoch(&self) -> EpochIndex {
        self.log.get_epoch()
    }

    fn read_blocks(&self, min_round: Round) -> StoreResult<Vec<BlockEnvelope>> {
        Ok(self.log.read_blocks(min_round)?)
    }

    fn scan_stream_fragments(
        &self,
        min_round: Round,
        handle_fragment: impl FnMut(LoggedFragment),
    ) -> StoreResult<()> {
        Ok(self.log.scan_stream_fragments(min_round, handle_fragment)?)
    }

    fn read_payload(
        &self,
        index: CommitIndex,
        is_selected: impl FnMut(&FragmentRef) -> bool,
    ) -> StoreResult<Option<Vec<Arc<Fragment>>>> {
        Ok(self.log.read_payload(index, is_selected)?)
    }

    fn read_commit(&self, index: CommitIndex) -> StoreResult<Option<Vec<u8>>> {
        Ok(self.log.read_commit(index)?)
    }

    fn read_summaries(
        &self,
        start: CommitIndex,
        max_count: usize,
    ) -> StoreResult<Vec<CommitSummary>> {
        Ok(self.log.read_summaries(start, max_count)?)
    }

    fn get_last_summary_index(&self) -> CommitIndex {
        self.log.get_last_summary_index()
    }

    fn read_snapshot_checkpoint(&self) -> StoreResult<Option<CertifiedCheckpoint>> {
        Ok(self.snapshots.get_latest_checkpoint())
    }

    fn read_snapshot(&self) -> StoreResult<Option<Snapshot>> {
        Ok(self.snapshots.read_latest()?)
    }

    fn list_snapshot_segments(&self, index: CheckpointIndex) -> Option<Vec<SegmentRef>> {
        self.snapshots.list_segments(index)
    }

    fn read_snapshot_segment(
        &self,
        index: CheckpointIndex,
        position: u32,
    ) -> StoreResult<Option<Vec<u8>>> {
        Ok(self.snapshots.read_segment(index, position)?)
    }

    fn set_snapshot_pin(&self, peer: ValidatorId, index: Option<CheckpointIndex>) {
        self.snapshots.pins.lock().set_pin(peer, index);
    }

    fn read_checkpoint(
        &self,
        index: CheckpointIndex,
    ) -> StoreResult<Option<(Checkpoint, Option<Certificate>)>> {
        Ok(self.read_any_history(index, |history| history.read_checkpoint(index))?)
    }

    fn read_record(&self, index: CheckpointIndex) -> StoreResult<Option<CheckpointRecord>> {
        Ok(self.history.read_record(index)?)
    }

    fn read_record_bytes(
        &self,
        index: CheckpointIndex,
        offsets: Range<u64>,
    ) -> StoreResult<Option<BlobRange>> {
        Ok(self
            .read_any_history(index, |history| history.read_record_bytes(index, offsets.clone()))?)
    }

    fn read_customers(&self, challenges: Range<u64>) -> StoreResult<Option<Vec<CustomerId>>> {
        Ok(self.history.read_customers(challenges)?)
    }

    fn read_history_gaps(&self) -> StoreResult<Vec<HistoryGap>> {
        if self.snapshots.get_latest_checkpoint().is_none()
            && let Some(restart) = read_pending_restart(&self.directory)?
        {
            return Ok(self.history.read_gaps_through(restart.record.checkpoint)?);
        }
        Ok(self.history.read_gaps()?)
    }
}
