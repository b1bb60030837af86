//! The permanent history: checkpoints, certificates, verdicts, slashes and events.

mod challenge_list;
mod checksummed_file;
mod details;
mod events;
mod extents;
mod hash_chain;
mod logs;
mod read_only_file;
pub(crate) mod record_bytes;
mod records;
mod repair;
mod salvage;
mod schema;
mod slash_proof;
mod slot_history;
mod slot_states;
mod view;
mod writer;

use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use proofledger_types::api::{CheckpointInfo, Page, VerdictInfo};
use proofledger_types::{
    CertifiedCheckpoint, Checkpoint, CheckpointIndex, MissedChallenge, Obligation, Period,
    ProviderId, Slash, SlotId, VERDICT_CHUNK_SPAN,
};
use redb::{Database, ReadableDatabase};

pub use self::challenge_list::ChallengeFilter;
pub use self::logs::{LogCursor, StoredEntry};
use self::schema::*;
pub use self::slot_states::RecentStates;
use self::view::{Coverage, Sequence, View, flatten_rows, join_chunks};
pub use self::writer::HistoryWriter;
use crate::HistoryError;

type Result<T> = std::result::Result<T, HistoryError>;

/// Answers queries about certified checkpoints. Queries may read the disk.
///
/// `None`, or the end of a list, means that no certificate covers the item yet. An item that is
/// certified but awaits backfill gives [`HistoryError::Gap`]. A `cursor` is the lowest identifier to
/// return, and `limit` is capped at `MAX_PAGE_ITEMS`.
pub struct History {
    database: Database,
    path: PathBuf,
    bounds: Mutex<Bounds>,
    layout_cache: Mutex<record_bytes::LayoutCache>,
}

/// What the validator's state says about the stored records.
#[derive(Clone, Default)]
struct Bounds {
    /// The checkpoint of the snapshot from which evaluation last started.
    snapshot_checkpoint: Option<Checkpoint>,
    /// A certified checkpoint whose record may still await the archive.
    queued_checkpoint: Option<Checkpoint>,
    /// Queries see no record after both this index and the snapshot.
    evaluated_index: Option<CheckpointIndex>,
    /// A stored record that contradicts the certified hash chain. Every read then fails.
    forked_index: Option<CheckpointIndex>,
}

impl History {
    pub(crate) fn create_file(path: &Path) -> Result<()> {
        Ok(Database::create(path)?.close()?)
    }

    /// Fails if the file is damaged.
    pub(crate) fn check_file(path: &Path) -> Result<()> {
        repair::check_database(path)
    }

    /// Opens or creates the database file at `path`, which no other process may use. A damaged
    /// file is renamed, and replaced with one that has its intact records.
    pub fn open(path: &Path) -> Result<Self> {
        Self::from_database(repair::open_database(path)?, path).create_tables()
    }

    /// Opens the database file at `path` for queries, after a check of every page and row. No file
    /// changes, so it fails for damage, and for a file whose checksums are missing.
    pub fn open_read_only(path: &Path) -> Result<Self> {
        Ok(Self::from_database(repair::open_read_only(path)?, path))
    }

    /// Returns the damaged files that [`Self::open`] has kept beside `path`, oldest first.
    pub fn list_damaged_paths(path: &Path) -> Vec<PathBuf> {
        repair::iter_damaged_paths(path).take_while(|path| path.exists()).collect()
    }

    fn from_database(database: Database, path: &Path) -> Self {
        Self {
            database,
            path: path.to_owned(),
            bounds: Mutex::default(),
            layout_cache: Mutex::default(),
        }
    }

    fn create_tables(self) -> Result<Self> {
        let writer = self.begin_write()?;
        create_tables(&writer.transaction)?;
        writer.commit_durably()?;
        Ok(self)
    }

    pub fn begin_write(&self) -> Result<HistoryWriter<'_>> {
        let transaction = self.database.begin_write()?;
        Ok(HistoryWriter { history: self, transaction, last_index: CheckpointIndex(0) })
    }

    /// Hides each record after `index` from queries until it is inserted again. A crash can leave
    /// records that the log does not reach, and `recover` can continue the chain without them.
    pub fn hide_records_after(&self, index: CheckpointIndex) {
        self.bounds.lock().evaluated_index = Some(index);
    }

    /// Makes queries report a gap, instead of nothing, until the certified `checkpoint` is stored.
    pub fn set_queued_checkpoint(&self, checkpoint: Checkpoint) {
        self.bounds.lock().queued_checkpoint = Some(checkpoint);
    }

    /// Returns the highest checkpoint that a catch-up has found certified. It does not read the disk.
    pub fn get_declared_index(&self) -> CheckpointIndex {
        let queued_index = self.bounds.lock().queued_checkpoint.as_ref().map(|queued| queued.index);
        queued_index.unwrap_or_default().max(self.get_snapshot_index())
    }

    pub(crate) fn get_snapshot_index(&self) -> CheckpointIndex {
        let bounds = self.bounds.lock();
        bounds.snapshot_checkpoint.as_ref().map_or(CheckpointIndex(0), |snapshot| snapshot.index)
    }

    pub(crate) fn get_snapshot_challenge_count(&self) -> u64 {
        let bounds = self.bounds.lock();
        bounds.snapshot_checkpoint.as_ref().map_or(0, |snapshot| snapshot.challenge_count)
    }

    /// Ends all queries, and renames the file so that the next start backfills the history.
    fn report_fork(&self, index: CheckpointIndex) -> HistoryError {
        self.bounds.lock().forked_index = Some(index);
        let error = HistoryError::Fork(index);
        repair::quarantine_database(&self.path, &error).map_or_else(Into::into, |_| error)
    }

    pub fn get_certified_checkpoint(
        &self,
        index: CheckpointIndex,
    ) -> Result<Option<CertifiedCheckpoint>> {
        let view = self.begin_read()?;
        let is_certified = index > 0 && view.is_certified(Sequence::Checkpoints, index.0)?;
        is_certified.then(|| view.prove_checkpoint(index)).transpose()
    }

    pub fn get_latest_checkpoint(&self) -> Result<Option<CertifiedCheckpoint>> {
        let view = self.begin_read()?;
        view.get_certified_index().map(|index| view.prove_checkpoint(index)).transpose()
    }

    /// Returns the checkpoint that closes `period`.
    pub fn get_period_checkpoint(&self, period: Period) -> Result<Option<CertifiedCheckpoint>> {
        let view = self.begin_read()?;
        view.find_closing_index(period)?.map(|index| view.prove_checkpoint(index)).transpose()
    }

    /// Returns `None` also for a slot that did not exist in the period.
    pub fn get_verdict(&self, obligation: Obligation) -> Result<Option<VerdictInfo>> {
        let view = self.begin_read()?;
        let Some(proof) = view.prove_verdict(obligation)? else { return Ok(None) };
        let slash = match obligation {
            Obligation::Proof { slot, period } => view.find_slash(slot, period)?,
            Obligation::Response { .. } => match proof.find_missed_challenge() {
                Some(miss) => view.find_slash(miss.slot, miss.period)?,
                None => None,
            },
        };
        let verdict = proof.get_verdict(obligation);
        Ok(Some(VerdictInfo { verdict, proof, slash }))
    }

    pub fn list_checkpoints(&self, cursor: u64, limit: usize) -> Result<Page<CheckpointInfo>> {
        let view = self.begin_read()?;
        let cursor = cursor.max(1);
        let coverage = view.get_coverage(Sequence::Checkpoints, cursor)?;
        let headers = HEADERS.open(&view.transaction)?;
        let certificates = CERTIFICATES.open(&view.transaction)?;
        let timings = TIMINGS.open(&view.transaction)?;
        let items = (cursor..coverage.end).map(CheckpointIndex).map(|index| {
            Ok(CheckpointInfo {
                checkpoint: headers.get_value(index)?.checkpoint,
                certificate: certificates.find_value(index)?,
                timing: timings.find_value(index)?,
            })
        });
        coverage.collect_page(items, limit, |info| info.checkpoint.index.0)
    }

    /// Lists the slots without a proof in `period`, or returns `None` if it is not yet certified.
    pub fn list_missing_slots(
        &self,
        period: Period,
        cursor: u64,
        limit: usize,
    ) -> Result<Option<Page<SlotId>>> {
        let view = self.begin_read()?;
        let Some(index) = view.find_closing_index(period)? else { return Ok(None) };
        let first_group = cursor / VERDICT_CHUNK_SPAN / CHUNKS_PER_GROUP as u64;
        let verdicts = VERDICTS.open(&view.transaction)?;
        let groups = verdicts.iter_rows((index, first_group)..=(index, u64::MAX))?;
        let rows = groups.map(|row| row.map(|(key, group)| (key, join_chunks(group.chunks).slots)));
        let slots = flatten_rows(rows, |slot| u64::from(slot.0) >= cursor);
        let coverage = Coverage { end: u64::MAX, gap: None };
        coverage.collect_page(slots, limit, |slot| slot.0.into()).map(Some)
    }

    pub fn list_missed_challenges(
        &self,
        cursor: u64,
        limit: usize,
    ) -> Result<Page<MissedChallenge>> {
        let view = self.begin_read()?;
        let coverage = view.get_coverage(Sequence::Challenges, cursor)?;
        let verdicts = VERDICTS.open(&view.transaction)?;
        let index = MISSED_CHALLENGES.open(&view.transaction)?;
        let rows = index.iter_rows(cursor..)?.map(|row| {
            let (_, key) = row?;
            Ok((key, join_chunks(verdicts.get_value(key)?.chunks).challenges))
        });
        let misses = flatten_rows(rows, |miss| miss.challenge.0 >= cursor);
        coverage.collect_page(misses, limit, |miss| miss.challenge.0)
    }

    /// Lists slashes by sequence number: all of them, or those of `provider`.
    pub fn list_slashes(
        &self,
        provider: Option<ProviderId>,
        cursor: u64,
        limit: usize,
    ) -> Result<Page<Slash>> {
        self.begin_read()?.list_slashes(provider, LogCursor::Ascending(cursor), limit)
    }

    /// Like [`Self::list_slashes`], but from sequence number `cursor` downward.
    pub fn list_slashes_descending(
        &self,
        provider: Option<ProviderId>,
        cursor: u64,
        limit: usize,
    ) -> Result<Page<Slash>> {
        self.begin_read()?.list_slashes(provider, LogCursor::Descending(cursor), limit)
    }

    /// Returns the certified slash of `slot` in `period`, which may still be open.
    pub fn find_slash(&self, slot: SlotId, period: Period) -> Result<Option<Slash>> {
        self.begin_read()?.find_slash(slot, period)
    }

    fn begin_read(&self) -> Result<View> {
        let Bounds { snapshot_checkpoint, queued_checkpoint, evaluated_index, forked_index } =
            self.bounds.lock().clone();
        forked_index.map_or(Ok(()), |index| Err(HistoryError::Fork(index)))?;
        let snapshot_index = snapshot_checkpoint.as_ref().map(|snapshot| snapshot.index);
        let last_index = evaluated_index.map(|index| index.max(snapshot_index.unwrap_or(index)));
        let last_index = last_index.unwrap_or(CheckpointIndex::MAX);
        let declared = snapshot_checkpoint.into_iter().chain(queued_checkpoint);
        let declared_checkpoint = declared.max_by_key(|checkpoint| checkpoint.index);
        View::new(self.database.begin_read()?, declared_checkpoint, last_index)
    }
}
