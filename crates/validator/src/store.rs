//! What a validator writes to its disk and reads back.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_consensus::{BlockEnvelope, Commit};
use proofledger_ledger::{SegmentRef, SnapshotBytes};
use proofledger_types::api::{CertificateTiming, PublishedExtent};
use proofledger_types::{
    Certificate, CertifiedCheckpoint, ChallengeId, Checkpoint, CheckpointIndex, CheckpointRecord,
    CommitIndex, CustomerId, Digest, EpochIndex, Fragment, FragmentRef, Handover, Round,
    ValidatorId, encode,
};

use crate::OutageHistory;

/// What validators attest about an evaluated commit. It is the same at every honest validator.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct CommitSummary {
    pub index: CommitIndex,
    pub digest: Digest,
    /// The length of the commit's encoding.
    pub byte_count: u64,
    /// The positions of the blocks whose submissions the ledger ignored. With this list, a replay
    /// needs no client signature checks.
    pub ignored_blocks: Vec<u32>,
}

/// The ledger and consensus state after the commit of a certified checkpoint.
#[derive(Clone, Debug)]
pub struct Snapshot {
    pub certified: CertifiedCheckpoint,
    pub bytes: SnapshotBytes,
}

/// A restart manifest without its certificate, as `migrate apply` or `recover apply` stores it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PendingRestart {
    /// It closes the epoch of the directory's last handover.
    pub record: CheckpointRecord,
    /// The converted state, which the record's checkpoint authenticates.
    pub snapshot_bytes: SnapshotBytes,
}

/// A fragment that a witness has received from its author.
#[derive(Clone, Debug)]
pub struct LoggedFragment {
    pub fragment: Arc<Fragment>,
    /// The witness has promised it, and the promise floor does not show that the promise has ended.
    pub is_promised: bool,
}

impl LoggedFragment {
    /// Returns what [`Store::scan_stream_fragments`] makes of a logged fragment.
    pub fn select(
        fragment: Arc<Fragment>,
        is_promised: bool,
        min_round: Round,
        promise_floor: Round,
    ) -> Option<Self> {
        let is_promised = is_promised && fragment.due_round > promise_floor;
        (is_promised || fragment.round >= min_round).then_some(Self { fragment, is_promised })
    }
}

/// A write to the block log. After a crash, a prefix of the commands must remain, which includes
/// every command before the last completed [`LogCommand::Sync`].
#[derive(Clone, Debug)]
pub enum LogCommand {
    /// A block may be appended again after a restart.
    AppendBlock(BlockEnvelope),
    /// Appends those of the commit's blocks that the log lacks, without parent digests, and then
    /// the commit. Indexes ascend, and skip only commits that the latest snapshot covers.
    AppendCommit(Arc<Commit>),
    /// Follows the `AppendCommit` of the same index, possibly after later commits. Indexes ascend.
    AppendSummary(CommitSummary),
    /// A fragment that the validator holds as a witness. It may be appended again.
    AppendStreamFragment { fragment: Arc<Fragment>, is_promised: bool },
    /// The fragments that a commit orders. Appends those that the log lacks,
    /// and then their list. It follows the `AppendCommit` of the same index, and indexes ascend.
    AppendPayload(CommitIndex, Vec<Arc<Fragment>>),
    /// Records that every promise whose `due_round` is at most this has ended. Pruning keeps the
    /// fragments of all other promises.
    SetPromiseFloor(Round),
    /// Saves a snapshot from a peer. It must be durable before any later command is.
    InstallSnapshot(Arc<Snapshot>),
    /// Replaces the value of [`Store::read_signing_floor`]. Pruning must not lose it.
    SetSigningFloor(Option<Round>),
    /// Saves the next handover for ever. It must be durable before any later command is.
    SaveHandover(Arc<Handover>),
    /// Replaces the value of [`Store::read_outage_history`].
    SaveOutageHistory(OutageHistory),
    /// Marks later blocks and fragments as those of this epoch. In the same atomic step, the promise
    /// floor and a signing floor other than `None` become 0.
    StartEpoch(EpochIndex),
    /// Makes every earlier command durable. The host then calls `Sequencer::handle_log_synced`,
    /// once for each `Sync`.
    Sync,
}

/// A write to the permanent history. Commands are idempotent, because a replay repeats them.
#[derive(Clone, Debug)]
pub enum ArchiveCommand {
    /// Records arrive in ascending order, except for those that fill a [`HistoryGap`].
    AddRecord(Box<CheckpointRecord>),
    /// The customers of the challenges from `first` on, which a following record closes.
    AddChallengeCustomers { first: ChallengeId, customers: Vec<CustomerId> },
    /// An extent that has counted. It is kept for [`EXTENT_RETENTION_WINDOWS`] after its challenge's close.
    AddExtent(Box<PublishedExtent>),
    /// Adds a verified certificate. The first certificate and the first timing of an index stay.
    AddCertificate { certificate: Certificate, timing: Option<CertificateTiming> },
    /// Makes every earlier command durable, then saves the snapshot unless a newer one is stored.
    SaveSnapshot(Arc<Snapshot>),
    /// Makes every earlier command durable. The host then calls `Sequencer::handle_archive_synced`,
    /// once for each `Sync`. It ends the records of a backfill, which no replay restores.
    Sync,
}

impl ArchiveCommand {
    /// Returns about how much memory the command's record, customers or extent take.
    pub fn count_history_bytes(&self) -> usize {
        let heap_bytes = match self {
            Self::AddRecord(record) => {
                let CheckpointRecord { missing, details, slashes, events, checkpoint } = &**record;
                size_of::<CheckpointRecord>()
                    + size_of_val(&missing.slots[..])
                    + size_of_val(&missing.challenges[..])
                    + size_of_val(&slashes[..])
                    + size_of_val(&events[..])
                    + checkpoint.get_logs().map_or(0, |logs| logs.event_bytes as usize)
                    + borsh::object_length(details).expect("details have an encoding")
            }
            Self::AddChallengeCustomers { customers, .. } => size_of_val(&customers[..]),
            Self::AddExtent(extent) => size_of::<PublishedExtent>() + extent.proof.0.len(),
            Self::AddCertificate { .. } | Self::SaveSnapshot(_) | Self::Sync => 0,
        };
        size_of::<Self>() + heap_bytes
    }
}

/// The latest challenges whose slots and customers the history keeps. They take 512 MiB, and last
/// 3.7 hours at 5,000 challenges a second.
pub const RETAINED_CHALLENGE_COUNT: u64 = 1 << 26;

/// The response windows after its challenge's close for which the history keeps an extent.
pub const EXTENT_RETENTION_WINDOWS: u64 = 10;

/// Consecutive checkpoints, skipped by a snapshot install, whose records the history lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryGap {
    pub first_index: CheckpointIndex,
    pub last_index: CheckpointIndex,
    /// The digest of checkpoint `last_index`, from the next record or from the snapshot.
    pub last_digest: Digest,
}

/// The disk failed or holds corrupt data.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct StoreError(pub Box<dyn std::error::Error + Send + Sync>);

pub type StoreResult<T> = Result<T, StoreError>;

/// Read access to a validator's disk. Absent or pruned data is `None` or empty, not an error.
pub trait Store {
    /// Returns the round at or below which the validator must not sign, whatever its log holds:
    /// 0 for a new network, and `None` for a lost or stale disk.
    fn read_signing_floor(&self) -> StoreResult<Option<Round>>;

    /// Returns the default until one has been saved.
    fn read_outage_history(&self) -> StoreResult<OutageHistory>;

    /// Returns the last manifest that has been applied to the directory. It stays after its handover.
    fn read_pending_restart(&self) -> StoreResult<Option<PendingRestart>> {
        Ok(None)
    }

    /// Returns the saved handovers, in the order of their epochs.
    fn read_handovers(&self) -> StoreResult<Vec<Handover>>;

    /// Returns the epoch of the last [`LogCommand::StartEpoch`], or 0.
    fn get_log_epoch(&self) -> EpochIndex;

    /// Returns every block of the log's epoch whose round is at least `min_round`, in log order.
    fn read_blocks(&self, min_round: Round) -> StoreResult<Vec<BlockEnvelope>>;

    /// Visits the fragments of the log's epoch whose round is at least `min_round`, and the promised
    /// ones whose `due_round` is above the promise floor, in log order. A digest may repeat.
    fn scan_stream_fragments(
        &self,
        min_round: Round,
        handle_fragment: impl FnMut(LoggedFragment),
    ) -> StoreResult<()>;

    /// Returns, in the commit's order, the fragments of its payload that are selected.
    fn read_payload(
        &self,
        index: CommitIndex,
        is_selected: impl FnMut(&FragmentRef) -> bool,
    ) -> StoreResult<Option<Vec<Arc<Fragment>>>>;

    /// Returns the encoding of the [`Commit`].
    fn read_commit(&self, index: CommitIndex) -> StoreResult<Option<Vec<u8>>>;

    /// Returns up to `max_count` consecutive summaries from `start`. Only synced ones qualify: a
    /// peer that acts on an attestation must find its evidence here after a power loss.
    fn read_summaries(
        &self,
        start: CommitIndex,
        max_count: usize,
    ) -> StoreResult<Vec<CommitSummary>>;

    /// Returns the index of the last synced summary, or 0.
    fn get_last_summary_index(&self) -> CommitIndex;

    /// Returns the checkpoint of the latest snapshot.
    fn read_snapshot_checkpoint(&self) -> StoreResult<Option<CertifiedCheckpoint>>;

    /// Returns the latest snapshot.
    fn read_snapshot(&self) -> StoreResult<Option<Snapshot>>;

    /// Returns the segments of snapshot `index`. The snapshot before the latest must stay readable.
    fn list_snapshot_segments(&self, index: CheckpointIndex) -> Option<Vec<SegmentRef>>;

    /// Returns the bytes of the segment at `position` of that list.
    fn read_snapshot_segment(
        &self,
        index: CheckpointIndex,
        position: u32,
    ) -> StoreResult<Option<Vec<u8>>>;

    /// Keeps snapshot `index` readable while `peer` downloads it, as [`crate::SnapshotPins`] specifies.
    fn set_snapshot_pin(&self, peer: ValidatorId, index: Option<CheckpointIndex>);

    /// Returns the checkpoint of a record, and its own certificate if one is stored.
    fn read_checkpoint(
        &self,
        index: CheckpointIndex,
    ) -> StoreResult<Option<(Checkpoint, Option<Certificate>)>>;

    fn read_record(&self, index: CheckpointIndex) -> StoreResult<Option<CheckpointRecord>>;

    /// Returns the bytes at `offsets` of that record's encoding. A store with large records must not
    /// encode all of one for each call.
    fn read_record_bytes(
        &self,
        index: CheckpointIndex,
        offsets: Range<u64>,
    ) -> StoreResult<Option<BlobRange>> {
        Ok(self.read_record(index)?.map(|record| BlobRange::new(encode(&record), offsets)))
    }

    /// Returns the customer of each of the closed `challenges`, or `None` if one is not stored.
    fn read_customers(&self, challenges: Range<u64>) -> StoreResult<Option<Vec<CustomerId>>>;

    /// Returns the gaps among the records from 1 through the checkpoint of the latest snapshot, or
    /// without one of the applied manifest.
    fn read_history_gaps(&self) -> StoreResult<Vec<HistoryGap>>;
}

/// A part of an encoding of `blob_length` bytes.
#[derive(Debug, PartialEq, Eq)]
pub struct BlobRange {
    pub blob_length: u64,
    pub bytes: Vec<u8>,
}

impl BlobRange {
    /// Keeps the bytes of `blob` that are at `offsets`.
    pub fn new(mut blob: Vec<u8>, offsets: Range<u64>) -> Self {
        let blob_length = blob.len() as u64;
        blob.truncate(offsets.end.min(blob_length) as usize);
        blob.drain(..offsets.start.min(blob.len() as u64) as usize);
        Self { blob_length, bytes: blob }
    }
}
