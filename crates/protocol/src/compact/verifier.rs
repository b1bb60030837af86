//! Verification of many openings together, level by level.

use std::cmp::Reverse;

use super::{
    LANE_COUNT, LEAF_BYTES, Node, Salt, build_block, compute_opening_bytes, hash_nodes,
    write_position,
};
use crate::SlotContent;

/// One opening that awaits verification.
struct Lane<'a> {
    claim_index: usize,
    leaf_index: u64,
    salt: Salt,
    root: Node,
    leaf: &'a [u8; LEAF_BYTES],
    siblings: &'a [Node],
}

/// Collects one result per claim, in the order of the calls.
#[derive(Default)]
pub struct OpeningVerifier<'a> {
    lanes: Vec<Lane<'a>>,
    results: Vec<bool>,
}

impl<'a> OpeningVerifier<'a> {
    /// Adds a claim that the caller has decided.
    pub fn push_result(&mut self, is_valid: bool) {
        self.results.push(is_valid);
    }

    /// Adds the claim that `openings` holds exactly the openings of `leaf_indexes` in `content`.
    pub fn push_openings(
        &mut self,
        content: SlotContent,
        leaf_indexes: impl ExactSizeIterator<Item = u64>,
        openings: &'a [u8],
    ) {
        let opening_bytes = compute_opening_bytes(content.size_bytes);
        if openings.is_empty() || openings.len() != leaf_indexes.len() * opening_bytes {
            return self.push_result(false);
        }
        let claim_index = self.results.len();
        self.push_result(true);
        let halves = content.commitment.0.as_chunks().0;
        for (leaf_index, opening) in leaf_indexes.zip(openings.chunks_exact(opening_bytes)) {
            let (leaf, siblings) = opening.split_first_chunk().expect("an opening has a leaf");
            let (salt, root, siblings) = (halves[0], halves[1], siblings.as_chunks().0);
            self.lanes.push(Lane { claim_index, leaf_index, salt, root, leaf, siblings });
            if self.lanes.len() == LANE_COUNT {
                self.verify_lanes();
            }
        }
    }

    pub fn finish(mut self) -> Vec<bool> {
        if !self.lanes.is_empty() {
            self.verify_lanes();
        }
        self.results
    }

    fn verify_lanes(&mut self) {
        // The deepest trees come first, so the unfinished lanes are always a prefix.
        self.lanes.sort_unstable_by_key(|lane| Reverse(lane.siblings.len()));
        let mut blocks = [[0; 64]; LANE_COUNT];
        for (block, lane) in blocks.iter_mut().zip(&self.lanes) {
            *block = build_block(&lane.salt, 0, lane.leaf_index, lane.leaf);
        }
        let (mut level, mut digests) = (0, [[0; 32]; LANE_COUNT]);
        while !self.lanes.is_empty() {
            let nodes = hash_nodes(&blocks[..self.lanes.len()], &mut digests);
            for ((node, block), lane) in nodes.zip(&mut blocks).zip(&self.lanes) {
                let Some(&sibling) = lane.siblings.get(level as usize) else {
                    self.results[lane.claim_index] &= node == lane.root;
                    continue;
                };
                // The side is an array index, because a branch on it would be unpredictable.
                let index = lane.leaf_index >> level;
                // The children go straight into the block: reading them back would stall the CPU.
                let children = write_position(block, level + 1, index / 2);
                children[index as usize % 2] = node;
                children[1 - index as usize % 2] = sibling;
            }
            level += 1;
            while self.lanes.pop_if(|lane| lane.siblings.len() < level as usize).is_some() {}
        }
    }
}
