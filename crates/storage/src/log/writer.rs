//! Appends to the log. `journal/block-log.md` compares the ways to make an append durable.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use proofledger_consensus::{BlockEnvelope, BlockRef, Commit};
use proofledger_types::{CommitIndex, Digest, EpochIndex, Fragment, Round};
use proofledger_validator::CommitSummary;
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};

use super::format::{Location, Record, SegmentContents};
use super::{Log, synced_end};
use crate::directory::SEGMENT_EXTENSION;
use crate::error::{Result, report_corruption};
use crate::record_file::RecordWriter;

/// The location of a fragment is forgotten this many rounds below the last commit. If a payload
/// names the fragment after that, it is written again.
const FRAGMENT_LOCATION_ROUNDS: u64 = 128;

/// The only writer of a [`Log`]. It must not be used after an error.
pub struct Appender {
    log: Arc<Log>,
    gc_depth: u64,
    writer: RecordWriter,
    synced_end_writer: RecordWriter,
    /// The state after the last record, and the index entries since the last sync.
    pending: SegmentContents,
    /// The blocks that a later commit can contain.
    uncommitted_blocks: BTreeMap<BlockRef, Location>,
    /// The fragments since the log was opened that a later payload can contain.
    unordered_fragments: BTreeMap<(Round, Digest), Location>,
}

impl Appender {
    /// Discards the torn tail of `log`, and records the rest as synced.
    pub fn open(log: Arc<Log>, gc_depth: u64) -> Result<Self> {
        let pending = mem::take(&mut log.catalog.lock().active);
        let state = pending.state;
        let writer = open_segment_writer(&log, state.segment.max(1), state.end_offset)?;
        let synced_end_writer = synced_end::open_writer(&log.directory)?;
        let (uncommitted_blocks, unordered_fragments) = Default::default();
        let mut appender = Self {
            log,
            gc_depth,
            writer,
            synced_end_writer,
            pending,
            uncommitted_blocks,
            unordered_fragments,
        };
        if state.segment == 0 {
            appender.start_segment()?;
        }
        appender.sync_segment()?;
        appender.log.scan_blocks(appender.get_floor(), |location, envelope| {
            appender.uncommitted_blocks.insert(envelope.block.reference(), location);
        })?;
        Ok(appender)
    }

    pub fn append_block(&mut self, envelope: BlockEnvelope) -> Result<()> {
        let BlockEnvelope { block, parent_digests } = envelope;
        let reference = block.reference();
        let location = self.append_record(Record::Block { parent_digests, block })?;
        self.uncommitted_blocks.insert(reference, location);
        Ok(())
    }

    pub fn append_commit(&mut self, commit: &Commit) -> Result<()> {
        let Commit { index, previous_digest, .. } = *commit;
        self.check_order("commit", self.pending.state.commit_index, index)?;
        let mut blocks = Vec::with_capacity(commit.blocks.len());
        for block in commit.blocks.iter().cloned() {
            blocks.push(match self.uncommitted_blocks.remove(&block.reference()) {
                Some(location) => location,
                None => self.append_record(Record::Block { parent_digests: None, block })?,
            });
        }
        let round = commit.leader().round();
        self.append_record(Record::Commit { index, previous_digest, round, blocks })?;
        let floor = self.get_floor();
        while let Some(entry) = self.uncommitted_blocks.first_entry()
            && entry.key().round < floor
        {
            entry.remove();
        }
        let first_key = (round.saturating_sub(FRAGMENT_LOCATION_ROUNDS), Digest::default());
        self.unordered_fragments = self.unordered_fragments.split_off(&first_key);
        Ok(())
    }

    pub fn append_stream_fragment(
        &mut self,
        fragment: Arc<Fragment>,
        is_promised: bool,
    ) -> Result<()> {
        let key = (fragment.round, fragment.digest());
        let location = self.append_record(Record::StreamFragment { is_promised, fragment })?;
        self.unordered_fragments.insert(key, location);
        Ok(())
    }

    pub fn append_payload(
        &mut self,
        index: CommitIndex,
        fragments: Vec<Arc<Fragment>>,
    ) -> Result<()> {
        self.check_order("payload", self.pending.state.streams.payload_index, index)?;
        let mut entries = Vec::with_capacity(fragments.len());
        for fragment in fragments {
            let digest = fragment.digest();
            let location = match self.unordered_fragments.remove(&(fragment.round, digest)) {
                Some(location) => location,
                None => {
                    self.append_record(Record::StreamFragment { is_promised: false, fragment })?
                }
            };
            entries.push((digest, location));
        }
        self.append_record(Record::Payload(index, entries)).map(drop)
    }

    pub fn set_promise_floor(&mut self, floor: Round) -> Result<()> {
        self.append_record(Record::PromiseFloor(floor)).map(drop)
    }

    pub fn append_summary(&mut self, summary: CommitSummary) -> Result<()> {
        self.check_order("summary", self.pending.state.summary_index, summary.index)?;
        self.append_record(Record::Summary(summary)).map(drop)
    }

    pub fn get_signing_floor(&self) -> Option<Round> {
        self.pending.state.signing_floor
    }

    pub fn set_signing_floor(&mut self, floor: Option<Round>) -> Result<()> {
        self.append_record(Record::SigningFloor(floor)).map(drop)
    }

    pub fn start_epoch(&mut self, epoch: EpochIndex) -> Result<()> {
        self.uncommitted_blocks.clear();
        self.unordered_fragments.clear();
        self.append_record(Record::Epoch(epoch)).map(drop)
    }

    pub fn raise_gc_depth(&mut self, gc_depth: u64) {
        self.gc_depth = self.gc_depth.max(gc_depth);
    }

    /// Makes the appended records durable and visible.
    pub fn sync_records(&mut self) -> Result<()> {
        self.sync_segment()?;
        // A roll right after a sync needs no second sync of the old segment.
        let is_nearly_full = self.writer.get_offset() >= self.log.segment_bytes / 32 * 31;
        if is_nearly_full { self.roll_segment() } else { Ok(()) }
    }

    /// Returns a round below which no later commit has a block.
    fn get_floor(&self) -> Round {
        self.pending.state.commit_round.saturating_sub(self.gc_depth)
    }

    fn check_order(&self, kind: &str, last_index: CommitIndex, index: CommitIndex) -> Result<()> {
        if index > last_index {
            return Ok(());
        }
        let cause = format!(
            "{kind} {index} cannot follow {kind} {last_index}, so a snapshot or segment is missing"
        );
        Err(report_corruption(self.log.directory.path(), cause))
    }

    fn append_record(&mut self, record: Record) -> Result<Location> {
        if self.writer.get_offset() >= self.log.segment_bytes {
            self.roll_segment()?;
        }
        self.write_record(record)
    }

    fn write_record(&mut self, record: Record) -> Result<Location> {
        let start = self.writer.get_offset();
        self.writer.append_record(&record)?;
        let location = Location::new(self.pending.state.segment, start, self.writer.get_offset());
        self.log.directory.add_written_bytes(location.byte_count.into());
        self.pending.add_record(location, record);
        Ok(location)
    }

    fn sync_segment(&mut self) -> Result<()> {
        let (synced, state) = (self.log.catalog.lock().active.state, self.pending.state);
        if (synced.segment, synced.end_offset) == (state.segment, state.end_offset) {
            return Ok(());
        }
        self.writer.sync_records()?;
        // Most of the log is never read, and a write is faster if it reuses recently freed pages.
        self.writer.file.access_file(|file| Ok(fadvise(file, 0, None, Advice::DontNeed)?))?;
        if synced.segment != state.segment {
            self.log.directory.sync_entries()?;
        }
        synced_end::write_synced_end(&mut self.synced_end_writer, &state)?;
        self.log.catalog.lock().add_synced(&mut self.pending);
        self.writer.align_offset();
        self.log.directory.add_written_bytes(self.writer.get_offset() - state.end_offset);
        // The marker is flushed at once so that it survives a crash of the process.
        self.write_record(Record::Synced { end: state.end_offset })?;
        self.writer.flush_buffer()
    }

    fn roll_segment(&mut self) -> Result<()> {
        self.sync_segment()?;
        self.writer = open_segment_writer(&self.log, self.pending.state.segment + 1, 0)?;
        self.start_segment()
    }

    /// Writes the first records of the next segment, which describe the synced previous one.
    fn start_segment(&mut self) -> Result<()> {
        let SegmentContents { state, index } = self.log.catalog.lock().active.clone();
        self.pending.state.segment = state.segment + 1;
        self.write_record(Record::from_state(state))?;
        self.write_record(Record::from_index(index)).map(drop)
    }
}

fn open_segment_writer(log: &Log, segment: u32, offset: u64) -> Result<RecordWriter> {
    let path = log.directory.get_file_path(segment.into(), SEGMENT_EXTENSION);
    let seed = log.directory.get_file_seed(segment.into());
    let spare_path = log.catalog.lock().spare_paths.pop_if(|_| offset == 0);
    let writer = match spare_path {
        Some(spare_path) => RecordWriter::reuse(&spare_path, path, seed)?,
        None => RecordWriter::open(path, seed, offset)?,
    };
    // A sync that allocates no blocks has a much lower tail latency.
    let flags = FallocateFlags::empty();
    writer.file.access_file(|file| Ok(fallocate(file, flags, 0, log.segment_bytes)?))?;
    Ok(writer)
}
