//! A second source of openings for one file, small enough to stay in memory.
//!
//! For a large tree it is one level, such as the hash of each *group* of chunks. Opening a chunk then
//! reads and hashes its group. A small tree is copied whole.

use std::io::{self, Read, Seek, SeekFrom};

use blake3::hazmat::{ChainingValue, Mode, merge_subtrees_non_root};
use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::compact::{
    CommitmentKind, IndexHeader, IndexSummary, TupleSummary, TupleTree,
};
use proofledger_types::{CHUNK_BYTES, ChunkOpening, Digest, ProofScheme, SlotContent};

use crate::outboard::{Subtree, hash_chunks};

/// A file has at most this many groups, each of at least 16 KiB.
const MAX_GROUP_COUNT: u64 = 1024;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// Under `compact` it has the unkeyed commitment.
    pub content: SlotContent,
    pub fingerprint: Digest,
    pub nodes: SummaryNodes,
}

impl Summary {
    /// Returns the keys and the roots of a `compact` summary.
    pub fn find_header(&self) -> Option<IndexHeader> {
        match &self.nodes {
            SummaryNodes::Tree(tree) => IndexHeader::read(&tree[..]).ok(),
            SummaryNodes::Groups(_) => None,
            SummaryNodes::Compact(level) => Some(level.build_header(self.content.commitment, None)),
            SummaryNodes::Tuples(level, tuples) => {
                Some(level.build_header(self.content.commitment, Some(tuples)))
            }
        }
    }

    /// Returns the newest kind of `compact` commitment that it opens.
    pub fn get_commitment_kind(&self) -> CommitmentKind {
        match self.find_header().is_some_and(|header| header.has_tuple_tree()) {
            true => CommitmentKind::Tuple,
            false => CommitmentKind::Keyed,
        }
    }

    /// Returns whether storing it in place of `stored` would lose the tuple tree of the same file, which
    /// takes ten times as long to build as the rest.
    pub fn is_outdated_by(&self, stored: Option<IndexHeader>) -> bool {
        self.get_commitment_kind() == CommitmentKind::Keyed
            && stored.is_some_and(|it| it.has_tuple_tree() && it.get_content() == self.content)
    }

    /// Returns whether a slot with `content` is of this file, under any commitment that it opens.
    pub fn matches_content(&self, content: SlotContent) -> bool {
        content == self.content || self.find_header().is_some_and(|it| it.has_content(content))
    }

    /// Returns whether `content` has the tuple commitment of this file.
    pub fn is_tuple_content(&self, content: SlotContent) -> bool {
        self.find_header().and_then(|header| header.compute_tuple_content()) == Some(content)
    }

    /// Like [`Self::matches_content`], but ignores the size. Two files can have one [`ContentKey`].
    ///
    /// [`ContentKey`]: crate::content_key::ContentKey
    pub fn has_commitment(&self, commitment: Digest) -> bool {
        self.matches_content(SlotContent { commitment, ..self.content })
    }

    /// Returns the commitment of `content`, and under `compact` then those of the newer kinds.
    pub fn list_commitments(&self, scheme: ProofScheme) -> Vec<Digest> {
        let header = self.find_header().filter(|_| scheme == ProofScheme::Compact);
        let contents = header.map_or_else(|| vec![self.content], |header| header.list_contents());
        contents.into_iter().map(|content| content.commitment).collect()
    }

    pub fn count_bytes(&self) -> u32 {
        borsh::object_length(self).expect("lengths fit in 32 bits") as u32
    }

    /// Returns the summary to keep in place of one that has all of a large `compact` index.
    pub fn shrink_nodes(&self) -> Option<Self> {
        let SummaryNodes::Tree(index) = &self.nodes else { return None };
        let level = IndexSummary::from_index(index)?;
        let nodes = match TupleSummary::from_index(index) {
            Some(tuples) => SummaryNodes::Tuples(level, tuples),
            None => SummaryNodes::Compact(level),
        };
        Some(Self { nodes, ..*self })
    }

    /// Returns the summary `level_count` levels higher, unless it is a whole tree.
    pub fn raise_level(&self, level_count: u32) -> Option<Self> {
        let nodes = match &self.nodes {
            SummaryNodes::Tree(_) => return self.shrink_nodes()?.raise_level(level_count),
            SummaryNodes::Groups(groups) => SummaryNodes::Groups(groups.raise_level(level_count)),
            SummaryNodes::Compact(level) => SummaryNodes::Compact(level.raise_level(level_count)),
            SummaryNodes::Tuples(level, tuples) => SummaryNodes::Tuples(
                level.raise_level(level_count),
                tuples.raise_level(&TupleTree::new(level.keys())?, level_count),
            ),
        };
        Some(Self { nodes, ..*self })
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum SummaryNodes {
    Tree(Vec<u8>),
    Groups(GroupHashes),
    Compact(IndexSummary),
    Tuples(IndexSummary, TupleSummary),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct GroupHashes {
    size_bytes: u64,
    group_bytes: u64,
    hashes: Vec<ChainingValue>,
}

impl GroupHashes {
    /// `size_bytes` exceeds one group.
    pub fn new(size_bytes: u64) -> Self {
        let group_bytes = size_bytes.div_ceil(MAX_GROUP_COUNT).max(16 << 10).next_power_of_two();
        let hashes = vec![ChainingValue::default(); size_bytes.div_ceil(group_bytes) as usize];
        Self { size_bytes, group_bytes, hashes }
    }

    /// Keeps `hash` if `subtree` is a group. Returns whether it is larger than one.
    pub fn visit_subtree(&mut self, subtree: &Subtree, hash: ChainingValue) -> bool {
        let (start, size) = (subtree.range.start, subtree.get_size());
        if start % self.group_bytes == 0 && size == self.group_bytes.min(self.size_bytes - start) {
            self.hashes[(start / self.group_bytes) as usize] = hash;
        }
        size > self.group_bytes
    }

    fn raise_level(&self, level_count: u32) -> Self {
        let hashes = (0..level_count).fold(self.hashes.clone(), |level, _| merge_level(&level));
        Self { group_bytes: self.group_bytes << level_count, hashes, ..*self }
    }

    /// The opening is invalid if the group at `offset` is damaged.
    pub fn open_chunk(&self, mut file: impl Read + Seek, offset: u64) -> io::Result<ChunkOpening> {
        let start = file.seek(SeekFrom::Start(offset - offset % self.group_bytes))?;
        let mut group = vec![0; self.group_bytes.min(self.size_bytes - start) as usize];
        file.read_exact(&mut group)?;
        let [chunk_index, group_index] =
            [(offset - start) / CHUNK_BYTES, offset / self.group_bytes].map(|index| index as usize);
        let chunk = group.chunks(CHUNK_BYTES as usize).nth(chunk_index).unwrap_or_default();
        let levels = [hash_chunks(start, &group), self.hashes.clone()];
        let mut opening = vec![chunk.to_vec()];
        for (mut level, mut index) in levels.into_iter().zip([chunk_index, group_index]) {
            while let (pairs @ [_, ..], _) = level.as_chunks::<2>() {
                index /= 2;
                opening.extend(pairs.get(index).map(|pair| pair.concat()));
                level = merge_level(&level);
            }
        }
        opening.push(self.size_bytes.to_le_bytes().into());
        Ok(ChunkOpening(opening.into_iter().rev().flatten().collect()))
    }
}

/// Returns the parents of `level`. Its last node moves up unchanged if it has no sibling.
fn merge_level(level: &[ChainingValue]) -> Vec<ChainingValue> {
    let (pairs, last) = level.as_chunks::<2>();
    let merge = |[left, right]: &[_; 2]| merge_subtrees_non_root(left, right, Mode::Hash);
    pairs.iter().map(merge).chain(last.first().copied()).collect()
}
