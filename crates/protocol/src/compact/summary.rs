//! One level of a large file's tree, which opens leaves without the index.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::index::LEVEL_STRIDE;
use super::{
    FileKeys, FileRoots, IndexHeader, Node, NodeRange, PathSource, ReadAt, TupleSummary, TupleTree,
    compute_depth, count_nodes,
};
use crate::{Digest, Evidence, Parameters, Statement};

/// A summary has at most 2,048 nodes, or 32 KiB. An opening reads the file below one of them.
const LEVELS_BELOW_ROOT: u32 = 11;

/// It holds the mask key, so it is as confidential as its file.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct IndexSummary {
    keys: FileKeys,
    level: u32,
    nodes: Vec<Node>,
}

impl IndexSummary {
    pub fn keys(&self) -> FileKeys {
        self.keys
    }

    /// Returns `None` if `index` is no index, or no larger than its summary would be.
    pub fn from_index(index: &[u8]) -> Option<Self> {
        let header @ IndexHeader { keys, .. } = IndexHeader::read(index).ok()?;
        let level = compute_depth(keys.size_bytes).saturating_sub(LEVELS_BELOW_ROOT);
        if level <= LEVEL_STRIDE {
            return None;
        }
        let node_count = count_nodes(keys.size_bytes, LEVEL_STRIDE) as usize;
        let nodes = index[header.count_bytes()..].as_chunks().0.get(..node_count)?.to_vec();
        let lowest = NodeRange { level: LEVEL_STRIDE, first_index: 0, nodes };
        Some(Self { keys, level, nodes: keys.hash_to_level(lowest, level, |_| {}).nodes })
    }

    /// Returns the summary `level_count` levels higher. Each halves its size, and doubles its reads.
    pub fn raise_level(&self, level_count: u32) -> Self {
        let stored = NodeRange { level: self.level, first_index: 0, nodes: self.nodes.clone() };
        let level = compute_depth(self.keys.size_bytes).min(self.level + level_count);
        Self { keys: self.keys, level, nodes: self.keys.hash_to_level(stored, level, |_| {}).nodes }
    }

    /// Returns the header of the summarized file, which has the commitment `unkeyed`.
    pub fn build_header(&self, unkeyed: Digest, tuples: Option<&TupleSummary>) -> IndexHeader {
        let root = *unkeyed.0.last_chunk().expect("a commitment has 32 bytes");
        let tuple_root = tuples.map(|summary| summary.root);
        IndexHeader { keys: self.keys, roots: FileRoots { root, tuple_root } }
    }

    /// Is [`Statement::open_leaves`] for the summarized file, which has the commitment `unkeyed`. A
    /// tuple commitment needs `tuples`.
    pub fn build_evidence(
        &self,
        statement: &Statement,
        parameters: &Parameters,
        (unkeyed, tuples): (Digest, Option<&TupleSummary>),
        mut read_file: impl FnMut(u64, &mut [u8]) -> io::Result<()>,
    ) -> io::Result<Evidence> {
        let (header, mut source) = (self.build_header(unkeyed, tuples), SummaryPair(self, tuples));
        header.build_evidence(statement, parameters, &mut read_file, &mut source)
    }

    /// Appends the opening of leaf `leaf_index` to `output`. `read_file` fills its buffer with the
    /// file's bytes at an offset. Damage to those bytes yields an invalid opening.
    pub fn append_opening(
        &self,
        leaf_index: u64,
        read_file: impl FnOnce(u64, &mut [u8]) -> io::Result<()>,
        output: &mut Vec<u8>,
    ) -> io::Result<()> {
        let &Self { keys, level, .. } = self;
        let first_leaf = leaf_index >> level << level;
        let leaves = keys.read_leaves(first_leaf, 1 << level, read_file)?;
        output.extend(leaves[(leaf_index - first_leaf) as usize]);
        let mut append_sibling = |range: &NodeRange| output.extend(range.get_sibling(leaf_index));
        keys.hash_to_level(keys.hash_leaves(first_leaf, &leaves), level, &mut append_sibling);
        let stored = NodeRange { level, first_index: 0, nodes: self.nodes.clone() };
        keys.hash_to_level(stored, compute_depth(keys.size_bytes), append_sibling);
        Ok(())
    }
}

struct SummaryPair<'a>(&'a IndexSummary, Option<&'a TupleSummary>);

impl PathSource for SummaryPair<'_> {
    fn append_leaf_path(
        &mut self,
        leaf_index: u64,
        read_file: &mut ReadAt,
        output: &mut Vec<u8>,
    ) -> io::Result<()> {
        self.0.append_opening(leaf_index, read_file, output)
    }

    fn append_tuple_path(
        &mut self,
        tree: &TupleTree,
        tuple_index: u64,
        read_file: &mut ReadAt,
        output: &mut Vec<u8>,
    ) -> io::Result<()> {
        let tuples = self.1.expect("only a header with a tuple root opens tuples");
        tuples.append_path(tree, tuple_index, read_file, output)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use super::*;
    use crate::compact::write_index;

    fn build_index(file: &[u8]) -> Vec<u8> {
        let mut index = Cursor::new(Vec::new());
        write_index(FileKeys::derive(file).unwrap().0, file, &mut index).unwrap();
        index.into_inner()
    }

    fn read_from(bytes: &[u8]) -> impl Fn(u64, &mut [u8]) -> io::Result<()> {
        |offset, buffer| io::Read::read_exact(&mut &bytes[offset as usize..], buffer)
    }

    #[test]
    fn summary_gives_the_openings_of_the_index() {
        let contents: Vec<_> = (0..70_000_001).map(|offset: u32| (offset % 251) as u8).collect();
        assert!(IndexSummary::from_index(&build_index(&contents[..32 << 20])).is_none());
        for size_bytes in [(32 << 20) + 1, 64 << 20, contents.len()] {
            let (file, leaf_count) = (&contents[..size_bytes], count_nodes(size_bytes as u64, 0));
            let index = build_index(file);
            let header = IndexHeader::read(&index[..]).unwrap();
            let summary = IndexSummary::from_index(&index).unwrap();
            assert!(crate::encode(&summary).len() < 33_000);
            assert!(IndexSummary::from_index(&index[..1000]).is_none());
            for leaf in [0, 1023, 1024, 2048, leaf_count / 3, leaf_count - 2, leaf_count - 1] {
                let (mut expected, mut actual) = (Vec::new(), Vec::new());
                header
                    .append_opening(leaf, read_from(file), read_from(&index), &mut expected)
                    .unwrap();
                summary.append_opening(leaf, read_from(file), &mut actual).unwrap();
                assert_eq!(actual, expected, "leaf {leaf} of {size_bytes} bytes");

                let (content, extent_index) = (header.compute_keyed_content(), Some(leaf >> 11));
                let obligation = crate::Obligation::Response { challenge: Default::default() };
                let sampled = Statement::new(
                    obligation,
                    Digest::default(),
                    content,
                    crate::ProofScheme::Compact,
                );
                let (statement, parameters) =
                    (Statement { extent_index, ..sampled }, Parameters::default());
                let unkeyed = header.get_content().commitment;
                let evidence = summary.build_evidence(
                    &statement,
                    &parameters,
                    (unkeyed, None),
                    read_from(file),
                );
                assert!(statement.verify_evidence(&parameters, &evidence.unwrap()), "leaf {leaf}");
            }
        }
    }
}
