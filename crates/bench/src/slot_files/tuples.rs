//! The tuple tree of a file of zeros. Its tuples equal their masks, so an opening needs no shuffle.

use proofledger_types::compact::{
    Node, NodeRange, SYMBOL_BYTES, TUPLE_LEVEL, TupleTree, compute_tuple_content,
};
use proofledger_types::{Parameters, SlotContent, Statement};

use super::{STORED_LEVEL_COUNT, store_levels};

pub(super) struct ZeroTuples {
    tree: TupleTree,
    keyed: SlotContent,
    /// The height of `levels[0]`. An opening recomputes the lower ones.
    first_height: u32,
    /// The levels below the root.
    levels: Vec<NodeRange>,
    pub root: Node,
}

impl ZeroTuples {
    /// `tree` and the `keyed` content are those of a file of zeros.
    pub fn new(tree: TupleTree, keyed: SlotContent) -> Self {
        let depth = tree.layout.compute_depth();
        let first_height = depth.saturating_sub(STORED_LEVEL_COUNT);
        let hash_lowest = |first_index, count| {
            tree.hash_tuples(first_index, &tree.compute_masks(first_index, count))
        };
        let heights = first_height..depth;
        let (levels, root) =
            store_levels(&tree.keys, tree.layout.count_nodes(0), heights, hash_lowest);
        Self { tree, keyed, first_height, levels, root }
    }

    pub fn compute_content(&self) -> SlotContent {
        compute_tuple_content(self.keyed, self.root).expect("the size has a tuple tree")
    }

    pub fn build_proof(&self, statement: &Statement, parameters: &Parameters) -> Vec<u8> {
        let (tree, height) = (&self.tree, self.first_height);
        let indexes = statement.iter_sample_tuples(parameters, &tree.layout);
        let mut output = Vec::with_capacity(indexes.len() * tree.layout.compute_opening_bytes());
        for tuple_index in indexes {
            let first_index = tuple_index >> height << height;
            let tuples = tree.compute_masks(first_index, 1 << height);
            output.extend(tuples[(tuple_index - first_index) as usize]);
            let mut append_sibling =
                |range: &NodeRange| output.extend(range.get_sibling(tuple_index));
            let range = tree.hash_tuples(first_index, &tuples);
            tree.keys.hash_to_level(range, TUPLE_LEVEL + height, &mut append_sibling);
            self.levels.iter().for_each(append_sibling);
            output.extend(&self.keyed.commitment.0[size_of::<Node>()..]);
        }
        output
    }

    /// Returns whether a symbol of the proof of `statement` `is_lost`, given its offset and length.
    pub fn samples_lost_symbol(
        &self,
        statement: &Statement,
        parameters: &Parameters,
        is_lost: impl Fn(u64, u64) -> bool,
    ) -> bool {
        let indexes = statement.iter_sample_tuples(parameters, &self.tree.layout);
        let mut offsets = indexes.flat_map(|tuple_index| self.tree.locate_symbols(tuple_index));
        offsets.any(|offset| offset < self.keyed.size_bytes && is_lost(offset, SYMBOL_BYTES as u64))
    }
}
