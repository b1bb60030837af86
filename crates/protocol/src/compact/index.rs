//! A provider's index of one file: a header, then every ninth level below the root, from level 9.
//!
//! The index takes 0.1% of the file. An opening recomputes nine levels from each read: one of
//! 16 KiB in the file, and one of at most 8 KiB per stored level. The index of a file with a tuple
//! tree has another tag, the tuple root after the header, and a tuple section at its end.

use std::io::{self, Read, Seek, SeekFrom, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    ExtentProof, FileKeys, FileRoots, NODE_BYTES, Node, NodeRange, PathSource, ReadAt, TupleLayout,
    TupleTree, compute_depth, compute_tuple_content, count_nodes,
};
use crate::{Digest, Evidence, Parameters, SlotContent, Statement, encode};

/// The distance between two stored levels.
pub(super) const LEVEL_STRIDE: u32 = 9;
/// The nodes below one node of the next stored level.
const GROUP_SIZE: usize = 1 << LEVEL_STRIDE;
/// The leaves that indexing hashes together. They are 256 KiB of the file.
const SEGMENT_LEAVES: usize = 16 * GROUP_SIZE;
const FORMAT_TAG: [u8; 16] = *b"compact-index/v1";
const TUPLE_FORMAT_TAG: [u8; 16] = *b"compact-index/v2";
/// The length of the tag, the keys and the root.
const HEADER_BYTES: usize = 88;

/// The start of an index. It holds the mask key, so an index is as confidential as its file.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IndexHeader {
    pub(super) keys: FileKeys,
    pub(super) roots: FileRoots,
}

impl IndexHeader {
    /// Reads the start of an index.
    pub fn read(mut index: impl Read) -> io::Result<Self> {
        let mut bytes = [0; HEADER_BYTES];
        index.read_exact(&mut bytes)?;
        let (tag, keys, root) = borsh::from_slice(&bytes)?;
        let tuple_root = match tag {
            FORMAT_TAG => None,
            TUPLE_FORMAT_TAG => Some(Node::deserialize_reader(&mut index)?),
            _ => {
                let message = "not an index of the compact scheme";
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        };
        Ok(Self { keys, roots: FileRoots { root, tuple_root } })
    }

    pub(super) fn to_bytes(self) -> Vec<u8> {
        match self.roots {
            FileRoots { root, tuple_root: None } => encode(&(FORMAT_TAG, self.keys, root)),
            FileRoots { root, tuple_root: Some(tuple_root) } => {
                encode(&(TUPLE_FORMAT_TAG, self.keys, root, tuple_root))
            }
        }
    }

    /// Returns the length of the header in its index.
    pub(super) fn count_bytes(&self) -> usize {
        HEADER_BYTES + self.roots.tuple_root.map_or(0, |root| root.len())
    }

    pub(super) fn with_tuple_root(self, tuple_root: Node) -> Self {
        Self { roots: FileRoots { tuple_root: Some(tuple_root), ..self.roots }, ..self }
    }

    pub fn has_tuple_tree(&self) -> bool {
        self.roots.tuple_root.is_some()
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
        let commitment = self.keys.build_commitment(self.roots.root);
        SlotContent { commitment, size_bytes: self.keys.size_bytes }
    }

    /// Returns the tuple commitment and the size of the indexed file, if the index has its tuple tree.
    pub fn compute_tuple_content(&self) -> Option<SlotContent> {
        let tuple_root = self.roots.tuple_root?;
        compute_tuple_content(self.compute_keyed_content(), tuple_root)
    }

    /// Returns the tuple content if the index has one, and otherwise the keyed content.
    pub fn compute_newest_content(&self) -> SlotContent {
        self.compute_tuple_content().unwrap_or_else(|| self.compute_keyed_content())
    }

    /// Returns the unkeyed content, the keyed one, and the tuple content if the index has one.
    pub fn list_contents(&self) -> Vec<SlotContent> {
        let contents = [self.get_content(), self.compute_keyed_content()];
        contents.into_iter().chain(self.compute_tuple_content()).collect()
    }

    /// Returns whether `content` is one of [`Self::list_contents`].
    pub fn has_content(&self, content: SlotContent) -> bool {
        self.roots.find_link(self.keys, content).is_some()
    }

    /// Returns the length of the whole index.
    pub fn compute_index_bytes(&self) -> u64 {
        let layout = TupleLayout::new(self.keys.size_bytes).filter(|_| self.has_tuple_tree());
        self.compute_tuples_offset() + layout.map_or(0, |layout| layout.compute_section_bytes())
    }

    /// Returns the offset in the index after all stored levels of the file's tree.
    pub(super) fn compute_tuples_offset(&self) -> u64 {
        self.compute_level_offset(compute_depth(self.keys.size_bytes))
    }

    /// Returns the offset in the index after the stored levels below `level`.
    fn compute_level_offset(&self, level: u32) -> u64 {
        let lower_levels = (LEVEL_STRIDE..level).step_by(LEVEL_STRIDE as usize);
        let node_count: u64 =
            lower_levels.map(|lower| count_nodes(self.keys.size_bytes, lower)).sum();
        self.count_bytes() as u64 + node_count * NODE_BYTES as u64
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

    /// Builds the proof of an extent of `content`, which must have one of the indexed file's
    /// commitments. `read_file` and `read_index` fill their buffer with the bytes at an offset.
    pub fn build_extent_proof(
        &self,
        content: SlotContent,
        extent_index: u64,
        mut read_file: impl FnMut(u64, &mut [u8]) -> io::Result<()>,
        mut read_index: impl FnMut(u64, &mut [u8]) -> io::Result<()>,
    ) -> io::Result<ExtentProof> {
        let mut source = StoredIndex { header: self, read_index: &mut read_index };
        self.open_extent(content, extent_index, &mut read_file, &mut source)
    }
}

impl Statement {
    /// Builds `compact` or `extent` evidence from the slot's file and its index, whose start is `header`.
    /// `read_file` and `read_index` fill their buffer with the bytes at an offset. The result is
    /// invalid if either is damaged.
    pub fn open_leaves(
        &self,
        parameters: &Parameters,
        header: &IndexHeader,
        mut read_file: impl FnMut(u64, &mut [u8]) -> io::Result<()>,
        mut read_index: impl FnMut(u64, &mut [u8]) -> io::Result<()>,
    ) -> io::Result<Evidence> {
        let mut source = StoredIndex { header, read_index: &mut read_index };
        header.build_evidence(self, parameters, &mut read_file, &mut source)
    }
}

struct StoredIndex<'a> {
    header: &'a IndexHeader,
    read_index: &'a mut ReadAt<'a>,
}

impl PathSource for StoredIndex<'_> {
    fn append_leaf_path(
        &mut self,
        leaf_index: u64,
        read_file: &mut ReadAt,
        output: &mut Vec<u8>,
    ) -> io::Result<()> {
        self.header.append_opening(leaf_index, read_file, &mut self.read_index, output)
    }

    fn append_tuple_path(
        &mut self,
        tree: &TupleTree,
        tuple_index: u64,
        read_file: &mut ReadAt,
        output: &mut Vec<u8>,
    ) -> io::Result<()> {
        let start = self.header.compute_tuples_offset();
        let mut read_section =
            |offset, buffer: &mut [u8]| (self.read_index)(start + offset, buffer);
        tree.append_indexed_path(tuple_index, read_file, &mut read_section, output)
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
        false => Err(describe_changed_file()),
    }
}

pub(super) fn describe_changed_file() -> io::Error {
    io::Error::other("two reads of the file returned different bytes")
}

/// Reads `file`, from which `keys` were derived, and writes its index to `index`. Beside 1 MiB of
/// buffers, it holds 16 bytes for each 8 MiB of the file.
pub fn write_index(
    keys: FileKeys,
    mut file: impl Read,
    mut index: impl Write + Seek,
) -> io::Result<IndexHeader> {
    index.seek(SeekFrom::Start(HEADER_BYTES as u64))?;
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
    let root = hash_and_write(upper, depth)?.nodes[0];
    let header = IndexHeader { keys, roots: FileRoots { root, tuple_root: None } };
    index.rewind()?;
    index.write_all(&header.to_bytes())?;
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
