//! The block log: numbered segments of blocks, commits that point to them, and commit summaries.

mod format;
mod recovery;
mod writer;

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use proofledger_consensus::BlockEnvelope;
use proofledger_types::{CommitIndex, EpochIndex, Round, ValidatorIndex, encode};
use proofledger_validator::{CommitSummary, PrefixFragment};

use self::format::*;
pub use self::writer::Appender;
use crate::directory::{Directory, SEGMENT_EXTENSION};
use crate::error::Result;
use crate::record_file::RecordFile;

/// Opening scans the last few segments, and pruning frees one at a time.
const MAX_SEGMENT_BYTES: u64 = 32 << 20;
const MIN_SEGMENT_BYTES: u64 = 32 << 10;
const CACHED_INDEX_COUNT: usize = 8;
/// Blocks of one commit that are at most this far apart are fetched with one read.
const MAX_READ_GAP_BYTES: u32 = 32 << 10;

/// The synced part of the log. Its size depends on the number of segments, not of records.
#[derive(Default)]
struct Catalog {
    sealed: VecDeque<LogState>,
    active: SegmentContents,
    /// The most recently loaded indexes of sealed segments.
    cached_indexes: VecDeque<(u32, SegmentIndex)>,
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
    }
}

/// Reads and prunes the log. Readers see only synced records.
pub struct Log {
    directory: Arc<Directory>,
    max_bytes: u64,
    segment_bytes: u64,
    /// Never held during I/O, because every sync takes it.
    catalog: Mutex<Catalog>,
    /// Readers share it, so that no segment is pruned during a read. It is taken before `catalog`.
    pruning_lock: RwLock<()>,
}

impl Log {
    pub fn open(directory: Arc<Directory>, max_bytes: u64) -> Result<Self> {
        let catalog = Mutex::new(recovery::read_catalog(&directory)?);
        let segment_bytes = (max_bytes / 8).clamp(MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
        Ok(Self { directory, max_bytes, segment_bytes, catalog, pruning_lock: RwLock::new(()) })
    }

    pub fn get_signing_floor(&self) -> Option<Round> {
        self.catalog.lock().active.state.signing_floor
    }

    pub fn get_epoch(&self) -> EpochIndex {
        self.catalog.lock().active.state.epoch_start.map_or(EpochIndex(0), |start| start.epoch)
    }

    pub fn get_last_summary_index(&self) -> CommitIndex {
        self.catalog.lock().active.state.summary_index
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
        self.scan_records(min_round, |_, record| {
            if let Record::PrefixFragment(author, fragment) = record
                && fragment.start.round >= min_round
            {
                fragments.push((author, fragment));
            }
        })?;
        Ok(fragments)
    }

    /// Returns the encoding of a `Commit`, unless it or one of its blocks is absent or pruned.
    pub fn read_commit(&self, index: CommitIndex) -> Result<Option<Vec<u8>>> {
        let _guard = self.pruning_lock.read();
        let find_offset = |SegmentIndex { commits, .. }: &SegmentIndex| {
            Some(commits[commits.binary_search_by_key(&index, |entry| entry.0).ok()?].1)
        };
        let (segment, Some(offset)) =
            self.search_index(|state| state.commit_index < index, find_offset)?
        else {
            return Ok(None);
        };
        let file = self.open_segment(segment)?;
        let Record::Commit { previous_digest, blocks, .. } = file.read_record(offset.into())?.0
        else {
            return Err(file.report_corruption(offset.into()));
        };
        let first_segment = self.catalog.lock().get_first_segment();
        if blocks.iter().any(|location| location.segment < first_segment) {
            return Ok(None);
        }
        let mut parts = self.read_encoded_blocks(&blocks)?;
        parts.insert(0, encode(&(index, previous_digest, blocks.len() as u32)));
        Ok(Some(parts.concat()))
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

    /// Deletes the oldest segments while the log exceeds its limit. It keeps every commit after
    /// `commit_index` and every block from `min_round` up.
    pub fn prune_segments(&self, commit_index: CommitIndex, min_round: Round) -> Result<()> {
        let find_prunable_segment = |catalog: &Catalog| {
            let sealed_bytes: u64 =
                catalog.sealed.iter().map(|state| state.end_offset.max(self.segment_bytes)).sum();
            let oldest = catalog.sealed.front()?;
            let is_needed =
                oldest.commit_index > commit_index || oldest.max_block_round >= min_round;
            (!is_needed && sealed_bytes + self.segment_bytes > self.max_bytes)
                .then_some(oldest.segment)
        };
        let mut guard = self.pruning_lock.upgradable_read();
        loop {
            let Some(segment) = find_prunable_segment(&self.catalog.lock()) else { return Ok(()) };
            guard.with_upgraded(|()| self.catalog.lock().sealed.pop_front());
            self.directory.remove_file(segment.into(), SEGMENT_EXTENSION)?;
        }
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
        self.scan_records(min_round, |location, record| {
            if let Record::Block { parent_digests, block } = record
                && block.round() >= min_round
            {
                handle_block(location, BlockEnvelope { block, parent_digests });
            }
        })
    }

    /// Passes the records of the last epoch, from the segments that reach `min_round`, to
    /// `handle_record` in log order.
    fn scan_records(
        &self,
        min_round: Round,
        mut handle_record: impl FnMut(Location, Record),
    ) -> Result<()> {
        let _guard = self.pruning_lock.read();
        let states: Vec<_> = {
            let catalog = self.catalog.lock();
            catalog.sealed.iter().copied().chain([catalog.active.state]).collect()
        };
        let epoch_start = states.last().and_then(|state| state.epoch_start);
        for state in states.into_iter().filter(|state| state.max_block_round >= min_round) {
            let file = self.open_segment(state.segment)?;
            scan_segment(&file, state.segment, Some(state.end_offset), |location, record| {
                if epoch_start.is_none_or(|start| location > start.location) {
                    handle_record(location, record);
                }
            })?;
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
        let Record::Index(index) = file.read_record(offset)?.0 else {
            return Err(file.report_corruption(offset));
        };
        let result = search(&index);
        let cached_indexes = &mut self.catalog.lock().cached_indexes;
        cached_indexes.push_front((segment, index));
        cached_indexes.truncate(CACHED_INDEX_COUNT);
        Ok((segment, result))
    }

    /// Returns the encoding of the block at each of `locations`.
    fn read_encoded_blocks(&self, locations: &[Location]) -> Result<Vec<Vec<u8>>> {
        let mut blocks = vec![Vec::new(); locations.len()];
        let mut entries: Vec<_> = locations.iter().copied().zip(&mut blocks).collect();
        entries.sort_unstable_by_key(|entry| entry.0);
        for group in entries.chunk_by_mut(|(left, _), (right, _)| {
            left.segment == right.segment && right.offset <= left.get_end() + MAX_READ_GAP_BYTES
        }) {
            let (first, last) = (group[0].0, group[group.len() - 1].0);
            let file = self.open_segment(first.segment)?;
            let bytes =
                file.read_range(first.offset.into(), (last.get_end() - first.offset) as usize)?;
            for (location, block) in group {
                let offset = location.offset.into();
                let body =
                    file.get_body(offset, &bytes[(location.offset - first.offset) as usize..])?;
                block.extend(extract_block(body).ok_or_else(|| file.report_corruption(offset))?);
            }
        }
        Ok(blocks)
    }
}
