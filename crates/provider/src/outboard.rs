//! Bao outboard trees: the size of the content, then its parent nodes in pre-order.
//!
//! The `bao` crate hashes one chunk at a time and rewrites the whole tree at the end. With the size
//! known in advance, chunks share SIMD compressions and each node is written once.

use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::ops::Range;

use blake3::hazmat::{
    ChainingValue, HasherExt, Mode, left_subtree_len, merge_subtrees_non_root, merge_subtrees_root,
};
use blake3::platform::Platform;
use proofledger_types::{CHUNK_BYTES, Digest, SlotContent};

const HEADER_BYTES: u64 = 8;
const PARENT_BYTES: u64 = 64;
/// The part of a file that is in memory at a time.
pub const SEGMENT_BYTES: u64 = 256 << 10;

/// The hashes of two siblings.
type Parent = [ChainingValue; 2];

/// The bytes of a file below one node, and the position of that node in the outboard tree.
#[derive(Clone)]
pub struct Subtree {
    pub range: Range<u64>,
    position: u64,
}

impl Subtree {
    pub fn new_root(size_bytes: u64) -> Self {
        Self { range: 0..size_bytes, position: HEADER_BYTES }
    }

    pub fn get_size(&self) -> u64 {
        self.range.end - self.range.start
    }

    /// It must have more than one chunk. A subtree of n chunks has n - 1 nodes.
    pub fn split(&self) -> [Self; 2] {
        let (Range { start, end }, left_bytes) =
            (self.range.clone(), left_subtree_len(self.get_size()));
        let right_position = self.position + left_bytes / CHUNK_BYTES * PARENT_BYTES;
        [
            Self { range: start..start + left_bytes, position: self.position + PARENT_BYTES },
            Self { range: start + left_bytes..end, position: right_position },
        ]
    }

    /// Fails unless every visited node below this one leads to `expected`.
    fn visit_nodes(
        &self,
        expected: ChainingValue,
        reader: &mut NodeReader<impl Read + Seek, impl FnMut(&Self, ChainingValue) -> bool>,
    ) -> io::Result<()> {
        if !(reader.visit)(self, expected) || self.get_size() <= CHUNK_BYTES {
            return Ok(());
        }
        let mut parent = Parent::default();
        reader.outboard.seek_relative((self.position - reader.position) as i64)?;
        reader.outboard.read_exact(parent.as_flattened_mut())?;
        reader.position = self.position + PARENT_BYTES;
        if self.merge_children(&parent) != expected {
            return Err(io::Error::other("the tree is damaged"));
        }
        self.split()
            .iter()
            .zip(parent)
            .try_for_each(|(child, hash)| child.visit_nodes(hash, reader))
    }

    /// For the root, it returns the digest of the file.
    pub fn merge_children(&self, [left, right]: &Parent) -> ChainingValue {
        match self.position {
            HEADER_BYTES => merge_subtrees_root(left, right, Mode::Hash).into(),
            _ => merge_subtrees_non_root(left, right, Mode::Hash),
        }
    }
}

struct NodeReader<R, F> {
    outboard: BufReader<R>,
    position: u64,
    visit: F,
}

/// Calls `visit` with each subtree and its verified hash, in pre-order, and descends where it
/// returns true.
pub fn visit_outboard(
    mut outboard: BufReader<impl Read + Seek>,
    content: SlotContent,
    visit: impl FnMut(&Subtree, ChainingValue) -> bool,
) -> io::Result<()> {
    let mut header = [0; HEADER_BYTES as usize];
    outboard.read_exact(&mut header)?;
    if u64::from_le_bytes(header) != content.size_bytes {
        return Err(io::Error::other("the tree has another size"));
    }
    let mut reader = NodeReader { outboard, position: HEADER_BYTES, visit };
    Subtree::new_root(content.size_bytes).visit_nodes(content.commitment.0, &mut reader)
}

/// Returns the hash of `bytes`, which are a whole subtree at `offset` and not the root.
pub fn hash_subtree(offset: u64, bytes: &[u8]) -> ChainingValue {
    blake3::Hasher::new().set_input_offset(offset).update(bytes).finalize_non_root()
}

/// Reads `size_bytes` of `file` and writes their tree. It calls `visit` with the hash of each
/// subtree of a file of several chunks, in post-order. Returns the digest.
pub fn write_outboard(
    mut file: impl Read,
    size_bytes: u64,
    mut outboard: impl Write + Seek,
    mut visit: impl FnMut(&Subtree, ChainingValue),
) -> io::Result<Digest> {
    outboard.write_all(&size_bytes.to_le_bytes())?;
    let mut buffer = vec![0; SEGMENT_BYTES.min(size_bytes) as usize];
    if size_bytes <= CHUNK_BYTES {
        return file.read_exact(&mut buffer).map(|()| Digest::hash_bytes(&buffer));
    }
    let root = Subtree::new_root(size_bytes);
    write_subtree(&root, &mut file, &mut buffer, &mut outboard, &mut visit).map(Digest)
}

fn write_subtree(
    subtree: &Subtree,
    file: &mut impl Read,
    buffer: &mut [u8],
    outboard: &mut (impl Write + Seek),
    visit: &mut impl FnMut(&Subtree, ChainingValue),
) -> io::Result<ChainingValue> {
    let mut nodes = Vec::new();
    let hash = if subtree.get_size() <= SEGMENT_BYTES {
        let segment = &mut buffer[..subtree.get_size() as usize];
        file.read_exact(segment)?;
        let mut chunk_hashes = hash_chunks(subtree.range.start, segment).into_iter();
        append_nodes(subtree, &mut chunk_hashes, &mut nodes, visit)
    } else {
        let [left, right] = subtree.split();
        let left_hash = write_subtree(&left, file, buffer, outboard, visit)?;
        nodes.push([left_hash, write_subtree(&right, file, buffer, outboard, visit)?]);
        let hash = subtree.merge_children(&nodes[0]);
        visit(subtree, hash);
        hash
    };
    outboard.seek(SeekFrom::Start(subtree.position))?;
    outboard.write_all(nodes.as_flattened().as_flattened())?;
    Ok(hash)
}

fn append_nodes(
    subtree: &Subtree,
    chunk_hashes: &mut impl Iterator<Item = ChainingValue>,
    nodes: &mut Vec<Parent>,
    visit: &mut impl FnMut(&Subtree, ChainingValue),
) -> ChainingValue {
    let hash = if subtree.get_size() <= CHUNK_BYTES {
        chunk_hashes.next().expect("each chunk has a hash")
    } else {
        let index = nodes.len();
        nodes.push(Parent::default());
        nodes[index] =
            subtree.split().map(|child| append_nodes(&child, chunk_hashes, nodes, visit));
        subtree.merge_children(&nodes[index])
    };
    visit(subtree, hash);
    hash
}

pub fn hash_chunks(offset: u64, bytes: &[u8]) -> Vec<ChainingValue> {
    /// `IV`, `CHUNK_START` and `CHUNK_END` in the BLAKE3 specification.
    const IV: [u32; 8] = [
        0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab,
        0x5be0cd19,
    ];
    const FLAGS: [u8; 2] = [1, 2];
    let (chunks, rest) = bytes.as_chunks::<{ CHUNK_BYTES as usize }>();
    let chunks: Vec<_> = chunks.iter().collect();
    let mut hashes = vec![ChainingValue::default(); chunks.len()];
    let (counter, increment) = (offset / CHUNK_BYTES, blake3::IncrementCounter::Yes);
    let output = hashes.as_flattened_mut();
    Platform::detect().hash_many(&chunks, &IV, counter, increment, 0, FLAGS[0], FLAGS[1], output);
    if !rest.is_empty() {
        hashes.push(hash_subtree(offset + (bytes.len() - rest.len()) as u64, rest));
    }
    hashes
}

#[cfg(test)]
mod tests;
