//! A provider's index of one file: a header, then every ninth level below the root, from level 9.
//!
//! The index takes 0.1% of the file. An opening recomputes nine levels from each read: one of
//! 16 KiB in the file, and one of at most 8 KiB per stored level.

use std::io::{self, Read, Seek, SeekFrom, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{FileKeys, NODE_BYTES, Node, NodeRange, compute_depth, count_nodes};
use crate::{Digest, SlotContent};

/// The distance between two stored levels.
pub(super) const LEVEL_STRIDE: u32 = 9;
/// The nodes below one node of the next stored level.
const GROUP_SIZE: usize = 1 << LEVEL_STRIDE;
/// The leaves that indexing hashes together. They are 256 KiB of the file.
const SEGMENT_LEAVES: usize = 16 * GROUP_SIZE;
const FORMAT_TAG: [u8; 16] = *b"compact-index/v1";

/// The start of an index. It holds the mask key, so an index is as confidential as its file.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IndexHeader {
    pub(super) keys: FileKeys,
    root: Node,
}

impl IndexHeader {
    /// The encoded length, including the format tag.
    pub const BYTES: usize = 88;

    /// Reads the first [`Self::BYTES`] bytes of an index.
    pub fn read(mut index: impl Read) -> io::Result<Self> {
        let mut bytes = [0; Self::BYTES];
        index.read_exact(&mut bytes)?;
        let encoded = bytes.strip_prefix(&FORMAT_TAG).ok_or_else(|| {
            io::Error::new(io::ErrorKind::InvalidData, "not an index of the compact scheme")
        })?;
        borsh::from_slice(encoded)
    }

    pub fn keys(&self) -> FileKeys {
        self.keys
    }

    /// Returns the keyed commitment and the size of the indexed file.
    pub fn compute_keyed_content(&self) -> SlotContent {
        self.keys.compute_keyed_content(self.get_content())
    }

    /// Returns the unkeyed commitment and the size of the indexed file.
    pub fn get_content(&self) -> SlotContent {
        let commitment = self.keys.build_commitment(self.root);
        SlotContent { commitment, size_bytes: self.keys.size_bytes }
    }

    /// Fails unless `content` has the size and one of the commitments of the indexed file.
    pub fn check_content(&self, content: SlotContent) -> io::Result<()> {
        if self.get_content() != content && self.compute_keyed_content() != content {
            let message = "the index has another commitment or size than the slot";
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(())
    }

    /// Returns the length of the whole index.
    pub fn compute_index_bytes(&self) -> u64 {
        self.compute_level_offset(compute_depth(self.keys.size_bytes))
    }

    /// Returns the offset in the index after the stored levels below `level`.
    fn compute_level_offset(&self, level: u32) -> u64 {
        let lower_levels = (LEVEL_STRIDE..level).step_by(LEVEL_STRIDE as usize);
        let node_count: u64 =
            lower_levels.map(|lower| count_nodes(self.keys.size_bytes, lower)).sum();
        Self::BYTES as u64 + node_count * NODE_BYTES as u64
    }

    /// Appends the opening of leaf `leaf_index` to `output`. `read_file` and `read_index` fill their
    /// buffer with the bytes at an offset. Damage to either yields an invalid opening.
    pub(crate) fn append_opening(
        &self,
        leaf_index: u64,
        read_file: impl FnOnce(u64, &mut [u8]) -> io::Result<()>,
        mut read_index: impl FnMut(u64, &mut [u8]) -> io::Result<()>,
        output: &mut Vec<u8>,
    ) -> io::Result<()> {
        let (keys, depth) = (&self.keys, compute_depth(self.keys.size_bytes));
        let get_group_start = |level: u32| (leaf_index >> level) & !(GROUP_SIZE as u64 - 1);
        let leaves = keys.read_leaves(get_group_start(0), GROUP_SIZE, read_file)?;
        output.extend(leaves[leaf_index as usize % GROUP_SIZE]);
        for level in (0..depth).step_by(LEVEL_STRIDE as usize) {
            let first_index = get_group_start(level);
            let group = if level == 0 {
                keys.hash_leaves(first_index, &leaves)
            } else {
                let remaining_count = count_nodes(keys.size_bytes, level) - first_index;
                let mut nodes = vec![Node::default(); GROUP_SIZE.min(remaining_count as usize)];
                let offset = self.compute_level_offset(level) + first_index * NODE_BYTES as u64;
                read_index(offset, nodes.as_flattened_mut())?;
                NodeRange { level, first_index, nodes }
            };
            keys.hash_to_level(group, depth.min(level + LEVEL_STRIDE), |range| {
                output.extend(range.get_sibling(leaf_index));
            });
        }
        Ok(())
    }
}

struct DigestReader<R> {
    reader: R,
    hasher: blake3::Hasher,
}

impl<R: Read> Read for DigestReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.reader
            .read(buffer)
            .inspect(|&byte_count| _ = self.hasher.update(&buffer[..byte_count]))
    }
}

/// Derives the keys of `file`, which must be at its start, and then calls [`write_index`]. Returns the
/// file's digest too. It fails if the two reads differ, because the commitment would be that of no file.
pub fn index_file(
    mut file: impl Read + Seek,
    index: impl Write + Seek,
) -> io::Result<(Digest, IndexHeader)> {
    let (keys, digest) = FileKeys::derive(&mut file)?;
    file.rewind()?;
    let mut reader = DigestReader { reader: file, hasher: blake3::Hasher::new() };
    let header = write_index(keys, &mut reader, index)?;
    match Digest::from(reader.hasher.finalize()) == digest {
        true => Ok((digest, header)),
        false => Err(io::Error::other("two reads of the file returned different bytes")),
    }
}

/// Reads `file`, from which `keys` were derived, and writes its index to `index`. Beside 1 MiB of
/// buffers, it holds 16 bytes for each 8 MiB of the file.
pub fn write_index(
    keys: FileKeys,
    mut file: impl Read,
    mut index: impl Write + Seek,
) -> io::Result<IndexHeader> {
    index.seek(SeekFrom::Start(IndexHeader::BYTES as u64))?;
    let (leaf_count, depth) = (count_nodes(keys.size_bytes, 0), compute_depth(keys.size_bytes));
    let mut hash_and_write = |mut range: NodeRange, level: u32| {
        while range.level < level {
            index.write_all(range.nodes.as_flattened())?;
            let next_level = level.min(range.level + LEVEL_STRIDE);
            range = keys.hash_to_level(range, next_level, |_| {});
        }
        io::Result::Ok(range)
    };

    // Level 9 is written as it is computed. Only level 18 is kept, for the levels above it.
    let [first_level, second_level] = [1, 2].map(|count| depth.min(count * LEVEL_STRIDE));
    let mut upper = NodeRange { level: second_level, first_index: 0, nodes: Vec::new() };
    for group_start in (0..leaf_count).step_by(GROUP_SIZE * GROUP_SIZE) {
        let first_index = group_start >> first_level;
        let mut group = NodeRange { level: first_level, first_index, nodes: Vec::new() };
        let group_end = leaf_count.min(group_start + (GROUP_SIZE * GROUP_SIZE) as u64);
        for first_leaf in (group_start..group_end).step_by(SEGMENT_LEAVES) {
            let leaves =
                keys.read_leaves(first_leaf, SEGMENT_LEAVES, |_, bytes| file.read_exact(bytes))?;
            let segment = keys.hash_leaves(first_leaf, &leaves);
            group.nodes.extend(keys.hash_to_level(segment, first_level, |_| {}).nodes);
        }
        upper.nodes.extend(hash_and_write(group, second_level)?.nodes);
    }
    let header = IndexHeader { keys, root: hash_and_write(upper, depth)?.nodes[0] };
    index.rewind()?;
    index.write_all(&crate::encode(&(FORMAT_TAG, header)))?;
    index.flush()?;
    Ok(header)
}

#[test]
fn file_that_changes_between_its_two_reads_gets_no_commitment() {
    struct ChangingFile(io::Cursor<Vec<u8>>);
    impl Read for ChangingFile {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            self.0.read(buffer)
        }
    }
    impl Seek for ChangingFile {
        fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
            self.0.get_mut()[0] += 1;
            self.0.seek(position)
        }
    }
    let file = ChangingFile(io::Cursor::new(vec![0; 100]));
    let error = crate::ProofScheme::Compact.compute_content(file).unwrap_err();
    assert_eq!(error.to_string(), "two reads of the file returned different bytes");
}
