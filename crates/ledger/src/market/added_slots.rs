//! The contents of the slots that operations have added.
//!
//! They are held in their encoding, so that the ledger and all its snapshots share one copy.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{Digest, SlotContent};

use crate::segment_writer::SegmentWriter;
use crate::segments::{Segment, SegmentReader};

const SLOT_BYTES: usize = size_of::<Digest>() + size_of::<u64>();
const SLOTS_PER_CHUNK: usize = 1 << 15;
const CHUNK_BYTES: usize = SLOTS_PER_CHUNK * SLOT_BYTES;

/// Its encoding is that of a list of [`SlotContent`].
#[derive(Default)]
pub struct AddedSlots {
    full_chunks: Vec<Segment>,
    last_chunk: Vec<u8>,
}

impl AddedSlots {
    pub fn count_slots(&self) -> usize {
        self.full_chunks.len() * SLOTS_PER_CHUNK + self.last_chunk.len() / SLOT_BYTES
    }

    /// `index` must be below the count.
    pub fn get_content(&self, index: usize) -> SlotContent {
        let full_chunk = self.full_chunks.get(index / SLOTS_PER_CHUNK);
        let chunk = full_chunk.map_or(&self.last_chunk[..], |chunk| chunk.bytes());
        let bytes = &chunk[index % SLOTS_PER_CHUNK * SLOT_BYTES..][..SLOT_BYTES];
        SlotContent {
            commitment: Digest(*bytes.first_chunk().expect("a slot has a commitment")),
            size_bytes: u64::from_le_bytes(*bytes.last_chunk().expect("a slot has a size")),
        }
    }

    pub fn push_content(&mut self, content: SlotContent) {
        content.serialize(&mut self.last_chunk).expect("a Vec accepts every write");
        if self.last_chunk.len() == CHUNK_BYTES {
            self.full_chunks
                .push(Segment::new(std::mem::take(&mut self.last_chunk).into_boxed_slice()));
        }
    }

    pub fn append_encoding(&self, writer: &mut SegmentWriter) {
        writer.pending.extend((self.count_slots() as u32).to_le_bytes());
        self.full_chunks.iter().for_each(|chunk| writer.append_constant(chunk));
        writer.pending.extend(&self.last_chunk);
    }

    /// Shares the segments of `reader`.
    pub fn read_shared(reader: &mut SegmentReader) -> io::Result<Self> {
        Self::read_chunks(reader, |reader| reader.read_segment(CHUNK_BYTES))
    }

    fn read_chunks<R: Read>(
        reader: &mut R,
        read_chunk: impl Fn(&mut R) -> io::Result<Segment>,
    ) -> io::Result<Self> {
        let slot_count = u32::deserialize_reader(reader)? as usize;
        let full_chunks = (0..slot_count / SLOTS_PER_CHUNK).map(|_| read_chunk(reader));
        let full_chunks = full_chunks.collect::<io::Result<_>>()?;
        let mut last_chunk = vec![0; slot_count % SLOTS_PER_CHUNK * SLOT_BYTES];
        reader.read_exact(&mut last_chunk).map(|()| Self { full_chunks, last_chunk })
    }
}

impl BorshDeserialize for AddedSlots {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Self::read_chunks(reader, |reader| {
            let mut bytes = vec![0; CHUNK_BYTES];
            reader.read_exact(&mut bytes).map(|()| Segment::new(bytes))
        })
    }
}

#[test]
fn slots_have_the_encoding_of_a_list_and_share_their_chunks_with_a_snapshot() {
    let contents = Vec::from_iter((0..2 * SLOTS_PER_CHUNK as u64 + 3).map(|size_bytes| {
        SlotContent { commitment: Digest::hash_bytes(&size_bytes.to_le_bytes()), size_bytes }
    }));
    let mut slots = AddedSlots::default();
    contents.iter().for_each(|&content| slots.push_content(content));
    let mut writer = SegmentWriter::new(&Default::default(), true);
    slots.append_encoding(&mut writer);
    let bytes = writer.finish();
    assert!(bytes.to_vec() == proofledger_types::encode(&contents));
    let shared = AddedSlots::read_shared(&mut bytes.open_reader()).unwrap();
    assert_eq!(shared.full_chunks[1].bytes().as_ptr(), slots.full_chunks[1].bytes().as_ptr());
    for decoded in [shared, proofledger_types::decode(&bytes.to_vec()).unwrap()] {
        assert!(
            (0..decoded.count_slots()).map(|index| decoded.get_content(index)).eq(contents.clone())
        );
    }
}
