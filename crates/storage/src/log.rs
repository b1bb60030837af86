//! The block log: numbered segments of blocks and fragments, the commits and payloads that point to
//! them, and commit summaries.

mod format;
mod prefix;
mod recovery;
mod salvage;
mod synced_end;
mod writer;

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;

pub use self::prefix::{PayloadPosition, PrefixFragment};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};
use proofledger_consensus::BlockEnvelope;
use proofledger_types::{
    CommitIndex, EpochIndex, Fragment, FragmentRef, Round, ValidatorIndex, decode, encode,
};
use proofledger_validator::{CommitSummary, LoggedFragment};

use self::format::*;
pub use self::writer::Appender;
use crate::directory::{Directory, SEGMENT_EXTENSION, remove_in_steps, truncate_in_steps};
use crate::error::Result;
use crate::record_file::RecordFile;

/// Opening scans the last few segments, and pruning frees one at a time.
const MAX_SEGMENT_BYTES: u64 = 32 << 20;
const MIN_SEGMENT_BYTES: u64 = 32 << 10;
/// Enough for the segments that are filled between two prunings.
const MAX_SPARE_COUNT: u64 = 8;
const CACHED_INDEX_COUNT: usize = 8;
/// Records of one commit that are at most this far apart are fetched with one read.
const MAX_READ_GAP_BYTES: u32 = 32 << 10;

/// The end of the synced log of a validator that may sign. Within one generation it only rises, even
/// across data directories, because a new directory gets a higher `signing_floor` than any before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct LogPosition {
    pub epoch: EpochIndex,
    pub signing_floor: Round,
    pub segment: u32,
    pub offset: u64,
}

/// The synced part of the log. Its size depends on the number of segments, not of records.
#[derive(Default)]
struct Catalog {
    sealed: VecDeque<LogState>,
    active: SegmentContents,
    /// The most recently loaded indexes of sealed segments.
    cached_indexes: VecDeque<(u32, SegmentIndex)>,
    /// The files of pruned segments. New segments overwrite them, because freeing and allocating
    /// their blocks can take as long as filling them.
    spare_paths: Vec<PathBuf>,
}

impl Catalog {
    fn get_first_segment(&self) -> u32 {
        self.sealed.front().unwrap_or(&self.active.state).segment
    }

    /// Takes over the index entries of `synced`, which continues the active segment or follows it.
    fn add_synced(&mut self, synced: &mut SegmentContents) {
        if self.active.state.segment != synced.state.segment {
            let previous = std::mem::take(&mut self.active).state;
            self.sealed.extend(Some(previous).filter(|state| state.segment != 0));
        }
        self.active.state = synced.state;
        self.active.index.commits.append(&mut synced.index.commits);
        self.active.index.summaries.append(&mut synced.index.summaries);
        self.active.index.payloads.append(&mut synced.index.payloads);
    }
}

/// Reads and prunes the log. Readers see only synced records.
pub struct Log {
    directory: Arc<Directory>,
    max_bytes: u64,
    segment_bytes: u64,
    /// The spare files that are kept, within `max_bytes`.
    spare_count: u64,
    /// Never held during I/O, because every sync takes it.
    catalog: Mutex<Catalog>,
    /// Readers share it, so that no segment is pruned during a read. It is taken before `catalog`.
    pruning_lock: RwLock<()>,
    /// Only for [`Self::open_intact_records`].
    skips_damage: bool,
}

impl Log {
    pub fn open(directory: Arc<Directory>, max_bytes: u64) -> Result<Self> {
        let (catalog, torn_segment) = recovery::read_catalog(&directory)?;
        if let Some(number) = torn_segment {
            directory.remove_file(number, SEGMENT_EXTENSION)?;
        }
        Ok(Self::from_catalog(directory, catalog, max_bytes))
    }

    /// Opens a log that is only read.
    pub fn open_unchanged(directory: Arc<Directory>) -> Result<Self> {
        let catalog = recovery::read_catalog(&directory)?.0;
        Ok(Self::from_catalog(directory, catalog, u64::MAX))
    }

    fn from_catalog(directory: Arc<Directory>, catalog: Catalog, max_bytes: u64) -> Self {
        let catalog = Mutex::new(catalog);
        let segment_bytes = (max_bytes / 8).clamp(MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
        let spare_count = (max_bytes / segment_bytes / 8).clamp(1, MAX_SPARE_COUNT);
        let pruning_lock = RwLock::new(());
        Self {
            directory,
            max_bytes,
            segment_bytes,
            spare_count,
            catalog,
            pruning_lock,
            skips_damage: false,
        }
    }

    pub fn get_signing_floor(&self) -> Option<Round> {
        self.catalog.lock().active.state.signing_floor
    }

    /// Returns `None` while the log has no signing floor.
    pub fn get_position(&self) -> Option<LogPosition> {
        let state = self.catalog.lock().active.state;
        Some(LogPosition {
            epoch: state.epoch_start.map_or(EpochIndex(0), |start| start.epoch),
            signing_floor: state.signing_floor?,
            segment: state.segment,
            offset: state.end_offset,
        })
    }

    pub fn get_epoch(&self) -> EpochIndex {
        self.catalog.lock().active.state.epoch_start.map_or(EpochIndex(0), |start| start.epoch)
    }

    pub fn get_last_summary_index(&self) -> CommitIndex {
        self.catalog.lock().active.state.summary_index
    }

    pub fn get_last_commit_index(&self) -> CommitIndex {
        self.catalog.lock().active.state.commit_index
    }

    pub fn read_blocks(&self, min_round: Round) -> Result<Vec<BlockEnvelope>> {
        let mut blocks = Vec::new();
        self.scan_blocks(min_round, |_, envelope| blocks.push(envelope))?;
        Ok(blocks)
    }

    pub fn read_fragments(
        &self,
        min_round: Round,
    ) -> Result<Vec<(ValidatorIndex, PrefixFragment)>> {
        let mut fragments = Vec::new();
        self.scan_records(
            |state| state.max_block_round >= min_round,
            |_, record| {
                if let Record::PrefixFragment(author, fragment) = record
                    && fragment.start.round >= min_round
                {
                    fragments.push((author, fragment));
                }
            },
        )?;
        Ok(fragments)
    }

    pub fn scan_stream_fragments(
        &self,
        min_round: Round,
        mut handle_fragment: impl FnMut(LoggedFragment),
    ) -> Result<()> {
        let latest = self.catalog.lock().active.state;
        let is_scanned = |state: &LogState| state.has_needed_fragment(min_round, &latest);
        self.scan_records(is_scanned, |_, record| {
            let floor = latest.streams.promise_floor;
            if let Record::StreamFragment { is_promised, fragment } = record
                && let Some(logged) =
                    LoggedFragment::select(fragment, is_promised, min_round, floor)
            {
                handle_fragment(logged);
            }
        })
    }

    /// Returns the encoding of a `Commit`, unless it or one of its blocks is absent or pruned.
    pub fn read_commit(&self, index: CommitIndex) -> Result<Option<Vec<u8>>> {
        let _guard = self.pruning_lock.read();
        let extract_commit = |record| match record {
            Record::Commit { previous_digest, blocks, .. } => Some((previous_digest, blocks)),
            _ => None,
        };
        let Some((previous_digest, blocks)) = self.read_indexed_record(
            index,
            |state| state.commit_index,
            |segment_index| &segment_index.commits,
            extract_commit,
        )?
        else {
            return Ok(None);
        };
        let parts = self.read_bodies(&blocks, |body| extract_block(body).map(<[u8]>::to_vec))?;
        Ok(parts.map(|mut parts| {
            parts.insert(0, encode(&(index, previous_digest, blocks.len() as u32)));
            parts.concat()
        }))
    }

    /// Returns the selected fragments of a payload, unless it or one of them is absent or pruned.
    pub fn read_payload(
        &self,
        index: CommitIndex,
        mut is_selected: impl FnMut(&FragmentRef) -> bool,
    ) -> Result<Option<Vec<Arc<Fragment>>>> {
        let _guard = self.pruning_lock.read();
        let extract_entries = |record| match record {
            Record::Payload(_, entries) => Some(entries),
            _ => None,
        };
        let Some(entries) = self.read_indexed_record(
            index,
            |state| state.streams.payload_index,
            |segment_index| &segment_index.payloads,
            extract_entries,
        )?
        else {
            return Ok(None);
        };
        let selected = entries.into_iter().filter(|&(digest, location)| {
            is_selected(&FragmentRef {
                digest,
                byte_count: location.byte_count - FRAGMENT_OVERHEAD_BYTES,
            })
        });
        let locations: Vec<_> = selected.map(|(_, location)| location).collect();
        self.read_bodies(&locations, |body| match decode(body) {
            Ok(Record::StreamFragment { fragment, .. }) => Some(fragment),
            _ => None,
        })
    }

    /// Returns what `extract` finds in the record that `get_offsets` lists for commit `index`.
    /// `get_last_index` returns the last such index up to the end of a segment.
    fn read_indexed_record<T>(
        &self,
        index: CommitIndex,
        get_last_index: fn(&LogState) -> CommitIndex,
        get_offsets: fn(&SegmentIndex) -> &Offsets,
        extract: impl FnOnce(Record) -> Option<T>,
    ) -> Result<Option<T>> {
        let find_offset = |segment_index: &SegmentIndex| {
            let offsets = get_offsets(segment_index);
            Some(offsets[offsets.binary_search_by_key(&index, |entry| entry.0).ok()?].1.into())
        };
        let (segment, Some(offset)) =
            self.search_index(|state| get_last_index(state) < index, find_offset)?
        else {
            return Ok(None);
        };
        let file = self.open_segment(segment)?;
        extract(file.read_record(offset)?.0).ok_or_else(|| file.report_corruption(offset)).map(Some)
    }

    pub fn read_summaries(
        &self,
        start: CommitIndex,
        max_count: usize,
    ) -> Result<Vec<CommitSummary>> {
        let _guard = self.pruning_lock.read();
        let mut found = Vec::new();
        while found.len() < max_count {
            let next = start.saturating_add(found.len() as u64);
            let copy_consecutive = |SegmentIndex { summaries, .. }: &SegmentIndex| {
                let later = &summaries[summaries.partition_point(|summary| summary.index < next)..];
                let pairs =
                    later.iter().zip(CommitIndex::iter(next..)).take(max_count - found.len());
                pairs
                    .map_while(|(summary, index)| (summary.index == index).then(|| summary.clone()))
                    .collect()
            };
            let (_, summaries): (_, Vec<_>) =
                self.search_index(|state| state.summary_index < next, copy_consecutive)?;
            if summaries.is_empty() {
                break;
            }
            found.extend(summaries);
        }
        Ok(found)
    }

    /// Prunes the oldest segments while the log exceeds its limit. It keeps every commit after
    /// `commit_index`, every block and fragment from `min_round` up, and every open promise.
    pub fn prune_segments(&self, commit_index: CommitIndex, min_round: Round) -> Result<()> {
        let find_prunable_segment = |catalog: &Catalog| {
            let sealed_bytes: u64 =
                catalog.sealed.iter().map(|state| state.end_offset.max(self.segment_bytes)).sum();
            let oldest = catalog.sealed.front()?;
            let is_needed = oldest.commit_index > commit_index
                || oldest.max_block_round >= min_round
                || oldest.has_needed_fragment(min_round, &catalog.active.state);
            let reserved_bytes = (1 + self.spare_count) * self.segment_bytes;
            (!is_needed && sealed_bytes + reserved_bytes > self.max_bytes).then_some(oldest.segment)
        };
        let (mut guard, mut retired_paths) = (self.pruning_lock.upgradable_read(), Vec::new());
        loop {
            let Some(segment) = find_prunable_segment(&self.catalog.lock()) else { break };
            guard.with_upgraded(|()| self.catalog.lock().sealed.pop_front());
            let path = self.directory.retire_file(segment.into(), SEGMENT_EXTENSION)?;
            retired_paths.push(path);
        }
        drop(guard);
        for path in retired_paths {
            // A segment from a higher `max_bytes` would exceed this one for as long as it is reused.
            truncate_in_steps(&path, self.segment_bytes)?;
            self.catalog.lock().spare_paths.push(path);
        }
        self.remove_surplus_spares()
    }

    /// The caller has other work, so a call frees `MAX_SEGMENT_BYTES` at most.
    fn remove_surplus_spares(&self) -> Result<()> {
        let surplus_paths: Vec<_> = {
            let paths = &mut self.catalog.lock().spare_paths;
            let max_count = (MAX_SEGMENT_BYTES / self.segment_bytes) as usize;
            paths
                .drain(..max_count.min(paths.len().saturating_sub(self.spare_count as usize)))
                .collect()
        };
        surplus_paths.iter().try_for_each(|path| remove_in_steps(path))
    }

    fn open_segment(&self, segment: u32) -> Result<RecordFile> {
        self.directory.open_file(segment.into(), SEGMENT_EXTENSION)
    }

    /// Passes every block from `min_round` up to `handle_block`, in log order.
    fn scan_blocks(
        &self,
        min_round: Round,
        mut handle_block: impl FnMut(Location, BlockEnvelope),
    ) -> Result<()> {
        self.scan_records(
            |state| state.max_block_round >= min_round,
            |location, record| {
                if let Record::Block { parent_digests, block } = record
                    && block.round() >= min_round
                {
                    handle_block(location, BlockEnvelope { block, parent_digests });
                }
            },
        )
    }

    /// Passes the records of the last epoch, from the segments that `is_scanned` selects, to
    /// `handle_record` in log order.
    fn scan_records(
        &self,
        is_scanned: impl FnMut(&LogState) -> bool,
        mut handle_record: impl FnMut(Location, Record),
    ) -> Result<()> {
        let _guard = self.pruning_lock.read();
        let states: Vec<_> = {
            let catalog = self.catalog.lock();
            catalog.sealed.iter().copied().chain([catalog.active.state]).collect()
        };
        let epoch_start = states.last().and_then(|state| state.epoch_start);
        for state in states.into_iter().filter(is_scanned) {
            let handle_record = |location, record| {
                if epoch_start.is_none_or(|start| location > start.location) {
                    handle_record(location, record);
                }
            };
            let file = self.open_segment(state.segment)?;
            match self.skips_damage {
                true => salvage::scan_intact_records(&file, state.segment, handle_record),
                false => scan_segment(&file, state.segment, Some(state.end_offset), handle_record)?,
            }
        }
        Ok(())
    }

    /// Applies `search` to the index of the first segment whose state is not `is_earlier`, and
    /// returns that segment with the result.
    fn search_index<T>(
        &self,
        is_earlier: impl Fn(&LogState) -> bool,
        search: impl FnOnce(&SegmentIndex) -> T,
    ) -> Result<(u32, T)> {
        let catalog = self.catalog.lock();
        let position = catalog.sealed.partition_point(is_earlier);
        let Some(&LogState { segment, .. }) = catalog.sealed.get(position) else {
            return Ok((catalog.active.state.segment, search(&catalog.active.index)));
        };
        if let Some((_, index)) = catalog.cached_indexes.iter().find(|entry| entry.0 == segment) {
            return Ok((segment, search(index)));
        }
        drop(catalog);

        let file = self.open_segment(segment + 1)?;
        let offset = file.read_record::<Record>(0)?.1;
        let index = file.read_record::<Record>(offset)?.0.into_index();
        let index = index.ok_or_else(|| file.report_corruption(offset))?;
        let result = search(&index);
        let cached_indexes = &mut self.catalog.lock().cached_indexes;
        cached_indexes.push_front((segment, index));
        cached_indexes.truncate(CACHED_INDEX_COUNT);
        Ok((segment, result))
    }

    /// Applies `parse_body` to the record at each of `locations`, unless one of them is pruned.
    fn read_bodies<T>(
        &self,
        locations: &[Location],
        parse_body: impl Fn(&[u8]) -> Option<T>,
    ) -> Result<Option<Vec<T>>> {
        let first_segment = self.catalog.lock().get_first_segment();
        if locations.iter().any(|location| location.segment < first_segment) {
            return Ok(None);
        }
        let mut items = Vec::from_iter(locations.iter().map(|_| None));
        let mut entries: Vec<_> = locations.iter().copied().zip(&mut items).collect();
        entries.sort_unstable_by_key(|entry| entry.0);
        for group in entries.chunk_by_mut(|(left, _), (right, _)| {
            left.segment == right.segment && right.offset <= left.get_end() + MAX_READ_GAP_BYTES
        }) {
            let (first, last) = (group[0].0, group[group.len() - 1].0);
            let file = self.open_segment(first.segment)?;
            let bytes =
                file.read_range(first.offset.into(), (last.get_end() - first.offset) as usize)?;
            for (location, item) in group {
                let offset = location.offset.into();
                let body =
                    file.get_body(offset, &bytes[(location.offset - first.offset) as usize..])?;
                **item = Some(parse_body(body).ok_or_else(|| file.report_corruption(offset))?);
            }
        }
        Ok(items.into_iter().collect())
    }
}
