//! One level of a file's Merkle tree, small enough to stay in memory.
//!
//! It has the hash of each *group* of chunks. Opening a chunk reads and hashes its group, so it
//! needs nothing from the state directory.

use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::ops::Range;

use blake3::hazmat::{
    ChainingValue, HasherExt, Mode, left_subtree_len, merge_subtrees_non_root, merge_subtrees_root,
};
use proofledger_types::{CHUNK_BYTES, ChunkOpening, SlotContent};

const OUTBOARD_HEADER_BYTES: u64 = 8;
const PARENT_NODE_BYTES: u64 = 64;

pub struct TreeSummary {
    pub size_bytes: u64,
    group_bytes: u64,
    /// At least two.
    group_hashes: Vec<ChainingValue>,
}

fn split_subtree(Range { start, end }: Range<u64>) -> [Range<u64>; 2] {
    let middle = start + left_subtree_len(end - start);
    [start..middle, middle..end]
}

impl TreeSummary {
    /// `size_bytes` exceeds one chunk, and `max_group_bytes` is a power of two of at least one.
    fn new(size_bytes: u64, max_group_bytes: u64) -> Self {
        let group_bytes = max_group_bytes.min(left_subtree_len(size_bytes));
        let group_hashes = Vec::with_capacity(size_bytes.div_ceil(group_bytes) as usize);
        Self { size_bytes, group_bytes, group_hashes }
    }

    /// Reads the first `size_bytes` of `file`.
    pub fn hash_file(file: impl Read, size_bytes: u64, max_group_bytes: u64) -> io::Result<Self> {
        let mut summary = Self::new(size_bytes, max_group_bytes);
        let mut reader = BufReader::with_capacity(1 << 18, file);
        for start in (0..size_bytes).step_by(summary.group_bytes as usize) {
            let (length, mut hasher) =
                (summary.group_bytes.min(size_bytes - start), blake3::Hasher::new());
            if io::copy(&mut (&mut reader).take(length), hasher.set_input_offset(start))? < length {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            summary.group_hashes.push(hasher.finalize_non_root());
        }
        Ok(summary)
    }

    /// Reads the upper nodes of a Bao outboard tree, which may be damaged.
    pub fn read_outboard(
        mut outboard: impl Read + Seek,
        size_bytes: u64,
        max_group_bytes: u64,
    ) -> io::Result<Self> {
        let mut summary = Self::new(size_bytes, max_group_bytes);
        let mut subtrees = vec![(0..size_bytes, OUTBOARD_HEADER_BYTES, ChainingValue::default())];
        while let Some((range, position, hash)) = subtrees.pop() {
            if range.end - range.start <= summary.group_bytes {
                summary.group_hashes.push(hash);
                continue;
            }
            let mut hashes = [ChainingValue::default(); 2];
            outboard.seek(SeekFrom::Start(position))?;
            outboard.read_exact(hashes.as_flattened_mut())?;
            // Nodes are in pre-order, and a subtree of n chunks has n - 1 of them.
            let [left, right] = split_subtree(range);
            let left_chunk_count = (left.end - left.start) / CHUNK_BYTES;
            subtrees.push((right, position + left_chunk_count * PARENT_NODE_BYTES, hashes[1]));
            subtrees.push((left, position + PARENT_NODE_BYTES, hashes[0]));
        }
        Ok(summary)
    }

    pub fn get_memory_bytes(&self) -> u64 {
        size_of_val(&self.group_hashes[..]) as u64
    }

    pub fn compute_content(&self) -> SlotContent {
        let [left, right] =
            split_subtree(0..self.size_bytes).map(|range| self.hash_subtree(range, &[]));
        let commitment = merge_subtrees_root(&left, &right, Mode::Hash).into();
        SlotContent { commitment, size_bytes: self.size_bytes }
    }

    /// If `range` is only part of a group, `group` has the bytes of that group.
    fn hash_subtree(&self, range: Range<u64>, group: &[u8]) -> ChainingValue {
        if range.end - range.start > self.group_bytes {
            let [left, right] = split_subtree(range).map(|range| self.hash_subtree(range, group));
            merge_subtrees_non_root(&left, &right, Mode::Hash)
        } else if range == self.get_group_range(range.start) {
            self.group_hashes[(range.start / self.group_bytes) as usize]
        } else {
            let mut hasher = blake3::Hasher::new();
            hasher.set_input_offset(range.start).update(self.slice_group(group, range));
            hasher.finalize_non_root()
        }
    }

    fn get_group_range(&self, offset: u64) -> Range<u64> {
        let start = offset - offset % self.group_bytes;
        start..self.size_bytes.min(start + self.group_bytes)
    }

    fn slice_group<'a>(&self, group: &'a [u8], range: Range<u64>) -> &'a [u8] {
        &group[(range.start % self.group_bytes) as usize..][..(range.end - range.start) as usize]
    }

    /// The opening is invalid if the group at `offset` is damaged.
    pub fn open_chunk(&self, mut file: impl Read + Seek, offset: u64) -> io::Result<ChunkOpening> {
        let Range { start, end } = self.get_group_range(offset);
        let mut group = vec![0; (end - start) as usize];
        file.seek(SeekFrom::Start(start))?;
        file.read_exact(&mut group)?;
        let (mut opening, mut range) = (self.size_bytes.to_le_bytes().to_vec(), 0..self.size_bytes);
        while range.end - range.start > CHUNK_BYTES {
            for child in split_subtree(range.clone()) {
                opening.extend(self.hash_subtree(child.clone(), &group));
                if child.contains(&offset) {
                    range = child;
                }
            }
        }
        opening.extend(self.slice_group(&group, range));
        Ok(ChunkOpening(opening))
    }
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn openings_equal_those_of_the_outboard_tree(
            size_bytes in prop_oneof![1025..40_000u64, (2..40u64).prop_map(|count| count << 10)],
            group_exponent in 10..17u32,
        ) {
            let file: Vec<_> = (0..size_bytes).map(|index| (index % 251) as u8).collect();
            let ((outboard, root), group_bytes) = (bao::encode::outboard(&file), 1 << group_exponent);
            let summary = TreeSummary::hash_file(&file[..], size_bytes, group_bytes)?;
            let loaded = TreeSummary::read_outboard(Cursor::new(&outboard), size_bytes, group_bytes)?;
            prop_assert_eq!(&loaded.group_hashes, &summary.group_hashes);
            prop_assert_eq!(summary.compute_content().commitment, root.into());
            for offset in (0..size_bytes).step_by(CHUNK_BYTES as usize) {
                let (file, outboard, mut expected) = (Cursor::new(&file), Cursor::new(&outboard), vec![]);
                bao::encode::SliceExtractor::new_outboard(file.clone(), outboard, offset, CHUNK_BYTES)
                    .read_to_end(&mut expected)?;
                prop_assert_eq!(summary.open_chunk(file, offset)?.0, expected);
            }
        }
    }
}
