//! A snapshot's encoding as a sequence of segments, which consecutive snapshots share.
//!
//! From protocol version 5, a checkpoint certifies the Merkle root of the segments. So a segment that has
//! not changed is not encoded, hashed, written or downloaded again.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};
use proofledger_types::merkle::{MerkleTree, hash_leaf};
use proofledger_types::{Checkpoint, Digest, SnapshotSummary};

use crate::parallel::hash_bytes;

/// What a leaf of the `state_digest` states about one segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct SegmentRef {
    /// BLAKE3 of the bytes.
    pub digest: Digest,
    pub byte_count: u64,
}

/// Returns the summary that a checkpoint of protocol version 5 has for the snapshot with `segments`.
pub fn summarize_segments(segments: &[SegmentRef]) -> SnapshotSummary {
    SnapshotSummary {
        state_digest: MerkleTree::new(segments.iter().map(hash_leaf).collect()).root(),
        byte_count: segments.iter().fold(0, |sum, each| sum.saturating_add(each.byte_count)),
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Segment {
    digest: Digest,
    bytes: Bytes,
}

impl Segment {
    pub fn new(bytes: impl Into<Bytes>) -> Self {
        let bytes = bytes.into();
        Self { digest: hash_bytes(&bytes), bytes }
    }

    pub fn reference(&self) -> SegmentRef {
        SegmentRef { digest: self.digest, byte_count: self.bytes.len() as u64 }
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}

/// The encoded state, which is the concatenation of its segments. Before protocol version 5 there is
/// exactly one. A clone shares the bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SnapshotBytes(pub Vec<Segment>);

impl From<Vec<u8>> for SnapshotBytes {
    fn from(bytes: Vec<u8>) -> Self {
        Self(vec![Segment::new(bytes)])
    }
}

impl SnapshotBytes {
    pub fn count_bytes(&self) -> usize {
        self.0.iter().map(|segment| segment.bytes.len()).sum()
    }

    pub fn list_segments(&self) -> Vec<SegmentRef> {
        self.0.iter().map(Segment::reference).collect()
    }

    pub fn to_vec(&self) -> Vec<u8> {
        Vec::from_iter(self.0.iter().map(|segment| &segment.bytes[..])).concat()
    }

    /// Returns the `snapshot` field of `checkpoint`, if this is its state.
    pub fn summarize(&self, checkpoint: &Checkpoint) -> SnapshotSummary {
        match (checkpoint.get_stated_identity(), &self.list_segments()[..]) {
            (None, &[SegmentRef { digest, byte_count }]) => {
                SnapshotSummary { state_digest: digest, byte_count }
            }
            (_, segments) => summarize_segments(segments),
        }
    }

    pub(crate) fn open_reader(&self) -> SegmentReader<'_> {
        SegmentReader { current: Bytes::new(), later: &self.0 }
    }
}

impl BorshSerialize for SnapshotBytes {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        Vec::from_iter(self.0.iter().map(|segment| &segment.bytes[..])).serialize(writer)
    }
}

impl BorshDeserialize for SnapshotBytes {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let segments = Vec::<Vec<u8>>::deserialize_reader(reader)?;
        Ok(Self(segments.into_iter().map(Segment::new).collect()))
    }
}

/// Reads the concatenation of some segments.
pub(crate) struct SegmentReader<'a> {
    current: Bytes,
    later: &'a [Segment],
}

impl SegmentReader<'_> {
    /// Returns whether every byte has been read.
    pub fn is_finished(&mut self) -> bool {
        while self.current.is_empty() {
            let Some(next) = self.later.split_off_first() else { return true };
            self.current = next.bytes.clone();
        }
        false
    }

    /// Returns the next `byte_count` bytes, without a copy if they are one whole segment.
    pub fn read_segment(&mut self, byte_count: usize) -> io::Result<Segment> {
        if let ([next, later @ ..], true) = (self.later, self.current.is_empty())
            && next.bytes.len() == byte_count
        {
            self.later = later;
            return Ok(next.clone());
        }
        let mut bytes = vec![0; byte_count];
        self.read_exact(&mut bytes).map(|()| Segment::new(bytes))
    }
}

impl Read for SegmentReader<'_> {
    #[inline]
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if buffer.is_empty() || self.is_finished() {
            return Ok(0);
        }
        let byte_count = buffer.len().min(self.current.len());
        self.current.copy_to_slice(&mut buffer[..byte_count]);
        Ok(byte_count)
    }
}
