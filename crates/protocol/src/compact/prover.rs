//! Builds the evidence for each kind of commitment, from a file and its index or its summary.

use std::io;

use super::{
    EXTENT_LEAVES, EXTENT_LEVEL, ExtentProof, IndexHeader, LEAF_BYTES, NODE_BYTES, RootLink,
    TupleTree,
};
use crate::{Evidence, LeafOpenings, Obligation, Parameters, SlotContent, Statement};

/// Fills its buffer with the bytes at an offset.
pub(super) type ReadAt<'a> = dyn FnMut(u64, &mut [u8]) -> io::Result<()> + 'a;

/// The stored nodes of a file's trees.
pub(super) trait PathSource {
    /// Appends a leaf and its path to the root.
    fn append_leaf_path(
        &mut self,
        leaf_index: u64,
        read_file: &mut ReadAt,
        output: &mut Vec<u8>,
    ) -> io::Result<()>;

    /// Appends a tuple and its path to the tuple root.
    fn append_tuple_path(
        &mut self,
        tree: &TupleTree,
        tuple_index: u64,
        read_file: &mut ReadAt,
        output: &mut Vec<u8>,
    ) -> io::Result<()>;
}

impl IndexHeader {
    fn find_link(&self, content: SlotContent) -> io::Result<RootLink> {
        let message = "the index has another commitment or size than the slot";
        let link = self.roots.find_link(self.keys, content);
        link.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, message))
    }

    /// The result is invalid if the file or `source` is damaged.
    pub(super) fn build_evidence(
        &self,
        statement: &Statement,
        parameters: &Parameters,
        read_file: &mut ReadAt,
        source: &mut impl PathSource,
    ) -> io::Result<Evidence> {
        if let Some(extent_index) = statement.extent_index {
            let proof = self.open_extent(statement.content, extent_index, read_file, source);
            return proof.map(Evidence::Extent);
        }
        let (link, mut openings) = (self.find_link(statement.content)?, Vec::new());
        if let (RootLink::Tuple(..), Obligation::Proof { .. }, Some(tree)) =
            (link, statement.obligation, TupleTree::new(self.keys))
        {
            let keyed = self.compute_keyed_content().commitment;
            for tuple_index in statement.iter_sample_tuples(parameters, &tree.layout) {
                source.append_tuple_path(&tree, tuple_index, read_file, &mut openings)?;
                openings.extend(&keyed.0[NODE_BYTES..]);
            }
            if !statement.omits_tuple_leaf {
                let leaf_index = statement.draw_tuple_leaf(parameters);
                source.append_leaf_path(leaf_index, read_file, &mut openings)?;
                openings.extend(link.to_bytes());
            }
            return Ok(Evidence::Compact(LeafOpenings(openings)));
        }
        for leaf_index in statement.iter_sample_leaves(parameters) {
            source.append_leaf_path(leaf_index, read_file, &mut openings)?;
        }
        Ok(match link {
            RootLink::Tuple(..) => {
                Evidence::Compact(LeafOpenings([openings, link.to_bytes()].concat()))
            }
            _ => statement.finish_openings(self.keys, self.get_content().commitment, openings),
        })
    }

    pub(super) fn open_extent(
        &self,
        content: SlotContent,
        extent_index: u64,
        read_file: &mut ReadAt,
        source: &mut impl PathSource,
    ) -> io::Result<ExtentProof> {
        let (link, mut opening) = (self.find_link(content)?, Vec::new());
        let first_leaf = ExtentProof::get_first_leaf(content.size_bytes, extent_index)?;
        source.append_leaf_path(first_leaf, read_file, &mut opening)?;
        let siblings = opening.get(LEAF_BYTES + NODE_BYTES * EXTENT_LEVEL as usize..);
        let leaves = self.keys.read_leaves(first_leaf, EXTENT_LEAVES, read_file)?;
        Ok(ExtentProof(
            [leaves.as_flattened(), siblings.unwrap_or_default(), &link.to_bytes()].concat(),
        ))
    }
}
