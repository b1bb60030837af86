//! The records of a log segment, and the scan that tells a torn tail from corruption.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_consensus::Block;
use proofledger_types::{CommitIndex, Digest, EpochIndex, Fragment, Round, ValidatorIndex, decode};
use proofledger_validator::CommitSummary;

use super::PrefixFragment;

use crate::error::Result;
use crate::record_file::{HEADER_BYTES, RecordFile, SECTOR_BYTES};

/// What a [`Record::StreamFragment`] adds to its fragment: the header, the tag and `is_promised`.
pub const FRAGMENT_OVERHEAD_BYTES: u32 = HEADER_BYTES as u32 + 2;
/// The length of a [`Record::Synced`], with its header.
const MARKER_BYTES: usize = HEADER_BYTES + 1 + size_of::<u64>();

/// The position of a record, including its header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Location {
    pub segment: u32,
    pub offset: u32,
    pub byte_count: u32,
}

impl Location {
    pub fn new(segment: u32, start: u64, end: u64) -> Self {
        let end = u32::try_from(end).expect("a segment is shorter than 4 GiB");
        Self { segment, offset: start as u32, byte_count: end - start as u32 }
    }

    pub fn get_end(self) -> u32 {
        self.offset + self.byte_count
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// The first record of a segment: the state at the end of the previous segment.
    Start(LogState),
    /// The second record of a segment: the index of the previous segment.
    Index(SegmentIndex),
    /// Written after a sync. It proves that the segment was durable up to offset `end`.
    Synced {
        end: u64,
    },
    Block {
        parent_digests: Option<Vec<Digest>>,
        block: Arc<Block>,
    },
    Commit {
        index: CommitIndex,
        previous_digest: Digest,
        round: Round,
        blocks: Vec<Location>,
    },
    Summary(CommitSummary),
    SigningFloor(Option<Round>),
    PrefixFragment(ValidatorIndex, PrefixFragment),
    /// Later blocks and fragments belong to this epoch.
    Epoch(EpochIndex),
    /// Replaces [`Record::Start`], which only earlier releases wrote.
    StreamStart(StreamState, LogState),
    /// Replaces [`Record::Index`] likewise.
    StreamIndex(Offsets, SegmentIndex),
    StreamFragment {
        is_promised: bool,
        fragment: Arc<Fragment>,
    },
    /// The fragments that a commit orders.
    Payload(CommitIndex, Vec<(Digest, Location)>),
    PromiseFloor(Round),
}

impl Record {
    pub fn from_state(state: LogState) -> Self {
        Self::StreamStart(state.streams, state)
    }

    pub fn into_state(self) -> Option<LogState> {
        match self {
            Self::Start(state) => Some(state),
            Self::StreamStart(streams, state) => Some(LogState { streams, ..state }),
            _ => None,
        }
    }

    pub fn from_index(mut index: SegmentIndex) -> Self {
        Self::StreamIndex(std::mem::take(&mut index.payloads), index)
    }

    pub fn into_index(self) -> Option<SegmentIndex> {
        match self {
            Self::Index(index) => Some(index),
            Self::StreamIndex(payloads, index) => Some(SegmentIndex { payloads, ..index }),
            _ => None,
        }
    }
}

/// Returns the encoding of the block in the body of a [`Record::Block`]. Decoding would hash it.
pub fn extract_block(mut body: &[u8]) -> Option<&[u8]> {
    <(u8, Option<Vec<Digest>>)>::deserialize(&mut body).ok().map(|_| body)
}

/// The state of the whole log at the end of one segment. Rounds and indexes never decrease.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct LogState {
    /// Segments are numbered from 1.
    pub segment: u32,
    /// The end of the last record of the segment.
    pub end_offset: u64,
    /// The highest round of a block or a [`PrefixFragment`].
    pub max_block_round: Round,
    pub commit_index: CommitIndex,
    pub commit_round: Round,
    pub summary_index: CommitIndex,
    pub signing_floor: Option<Round>,
    #[borsh(skip)]
    pub streams: StreamState,
    /// The last [`Record::Epoch`]. It must be the last field: `None` has no bytes.
    #[borsh(serialize_with = "write_epoch_start", deserialize_with = "read_epoch_start")]
    pub epoch_start: Option<EpochStart>,
}

/// The part of a [`LogState`] that protocol version 3 added.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct StreamState {
    pub payload_index: CommitIndex,
    pub promise_floor: Round,
    /// The highest round of a fragment in this segment alone.
    pub max_fragment_round: Round,
    /// The highest `due_round` of a promised fragment in this segment alone.
    pub max_due_round: Round,
}

impl LogState {
    /// Returns whether the segment has a fragment from `min_round` up, or one with a promise that
    /// may be open in the `latest` state.
    pub fn has_needed_fragment(&self, min_round: Round, latest: &Self) -> bool {
        let is_in_epoch =
            latest.epoch_start.is_none_or(|start| start.location.segment <= self.segment);
        self.streams.max_fragment_round >= min_round.max(Round(1))
            || is_in_epoch && self.streams.max_due_round > latest.streams.promise_floor
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct EpochStart {
    pub epoch: EpochIndex,
    pub location: Location,
}

fn write_epoch_start(start: &Option<EpochStart>, writer: &mut impl Write) -> io::Result<()> {
    start.map_or(Ok(()), |start| start.serialize(writer))
}

fn read_epoch_start(reader: &mut impl Read) -> io::Result<Option<EpochStart>> {
    let mut bytes = Vec::new();
    (reader.read_to_end(&mut bytes)? > 0).then(|| borsh::from_slice(&bytes)).transpose()
}

/// The commit index and the offset of each record of one kind, in ascending order.
pub type Offsets = Vec<(CommitIndex, u32)>;

/// The commits, summaries and payloads of one segment, in ascending order.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct SegmentIndex {
    pub commits: Offsets,
    pub summaries: Vec<CommitSummary>,
    #[borsh(skip)]
    pub payloads: Offsets,
}

/// The state and the index that the records of a segment imply.
#[derive(Clone, Default)]
pub struct SegmentContents {
    pub state: LogState,
    pub index: SegmentIndex,
}

impl SegmentContents {
    pub fn add_record(&mut self, location: Location, record: Record) {
        let state = &mut self.state;
        match record {
            Record::Start(_) | Record::StreamStart(..) => {
                let previous = record.into_state().expect("the record starts a segment");
                *state = LogState { segment: location.segment, ..previous };
                (state.streams.max_fragment_round, state.streams.max_due_round) =
                    Default::default();
            }
            Record::Synced { .. } => return,
            Record::Index(_) | Record::StreamIndex(..) => {}
            Record::Block { block, .. } => {
                state.max_block_round = state.max_block_round.max(block.round());
            }
            Record::PrefixFragment(_, fragment) => {
                state.max_block_round = state.max_block_round.max(fragment.start.round);
            }
            Record::Commit { index, round, .. } => {
                (state.commit_index, state.commit_round) = (index, round);
                self.index.commits.push((index, location.offset));
            }
            Record::Summary(summary) => {
                state.summary_index = summary.index;
                self.index.summaries.push(summary);
            }
            Record::SigningFloor(floor) => state.signing_floor = floor,
            Record::Epoch(epoch) => {
                state.epoch_start = Some(EpochStart { epoch, location });
                state.signing_floor = state.signing_floor.and(Some(Round(0)));
                state.streams.promise_floor = Round(0);
            }
            Record::StreamFragment { is_promised, fragment } => {
                let streams = &mut state.streams;
                streams.max_fragment_round = streams.max_fragment_round.max(fragment.round);
                if is_promised {
                    streams.max_due_round = streams.max_due_round.max(fragment.due_round);
                }
            }
            Record::Payload(index, _) => {
                state.streams.payload_index = index;
                self.index.payloads.push((index, location.offset));
            }
            Record::PromiseFloor(floor) => state.streams.promise_floor = floor,
        }
        state.end_offset = location.get_end().into();
    }
}

/// Passes each record to `handle_record`, up to `synced_end` or, if that is unknown, up to the torn
/// tail. An invalid record is corrupt, rather than torn, if a [`Record::Synced`] follows it.
pub fn scan_segment(
    file: &RecordFile,
    segment: u32,
    synced_end: Option<u64>,
    mut handle_record: impl FnMut(Location, Record),
) -> Result<()> {
    let bytes = match synced_end {
        Some(end) => file.read_range(0, end as usize)?,
        None => file.read_contents()?,
    };
    let find_body = |offset: u64| file.find_body(offset, bytes.get(offset as usize..)?);
    // A reused file holds old payloads, whose bytes can look like the header of a long record.
    let find_marker = |offset: u64| {
        let marker = bytes[offset as usize..].first_chunk::<MARKER_BYTES>()?;
        match decode(file.find_body(offset, marker)?) {
            Ok(Record::Synced { end }) => Some((offset, end)),
            _ => None,
        }
    };
    let mut offset = 0;
    loop {
        while let Some(body) = find_body(offset) {
            let end = offset + (HEADER_BYTES + body.len()) as u64;
            handle_record(Location::new(segment, offset, end), file.decode_body(offset, body)?);
            offset = end;
        }
        let sectors = offset.next_multiple_of(SECTOR_BYTES)..bytes.len() as u64;
        match sectors.step_by(SECTOR_BYTES as usize).find_map(find_marker) {
            Some((marker_offset, end)) if end == offset => offset = marker_offset,
            None if synced_end.is_none_or(|end| end == offset) => return Ok(()),
            _ => return Err(file.report_corruption(offset)),
        }
    }
}
