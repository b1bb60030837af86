//! Runs of extents, which a provider sends to a customer directly.
//!
//! A run is an aligned subtree, so the proof of its first extent already has the top nodes of its
//! second extent, of the next two, of the next four, and so on. The body is that proof, followed by the
//! masked leaves of the other extents.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    EXTENT_BYTES, EXTENT_LEVEL, ExtentProof, FileKeys, FileRoots, LEAF_BYTES, NODE_BYTES, Node,
    NodeRange, RootLink, compute_depth, count_extents, count_nodes,
};
use crate::{Digest, SlotContent};

/// The most extents of one run, which are 2 MiB.
pub const MAX_RUN_EXTENTS: u64 = 32;
/// The length that precedes the proof in a body.
const PREFIX_BYTES: usize = size_of::<u32>();

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExtentRun {
    pub first_extent: u64,
    pub extent_count: u64,
}

/// The parts of a body that are valid. The first is the run's first extent.
#[derive(Debug)]
pub struct VerifiedRun {
    pub roots: FileRoots,
    /// Each with the offset of its masked leaves in the body.
    pub parts: Vec<(ExtentRun, usize)>,
}

/// The extents of a run below one sibling in the proof of its first extent.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct RunPart {
    pub run: ExtentRun,
    height: u32,
    top_node: Node,
}

impl RunPart {
    /// Returns whether `leaves` are this part's masked leaves in `content`.
    #[must_use]
    pub fn verify_leaves(&self, content: SlotContent, leaves: &[u8]) -> bool {
        // Hashing needs only the salt.
        let keys = FileKeys::from_parts(content, Digest::default());
        leaves.len() == self.run.count_masked_bytes(content.size_bytes)
            && hash_extents(&keys, self.run.first_extent, leaves, self.height) == self.top_node
    }
}

impl ExtentRun {
    /// Returns the longest valid run at the start of `extents`, with at most `max_count` extents.
    /// `extents` must not be empty, and must be within a file of `size_bytes`.
    pub fn find_longest(size_bytes: u64, extents: Range<u64>, max_count: u64) -> Self {
        let (first_extent, max_count) = (extents.start, max_count.clamp(1, MAX_RUN_EXTENTS));
        let counts = (1..=max_count.min(extents.end - first_extent)).rev();
        let mut runs = counts.map(|extent_count| Self { first_extent, extent_count });
        runs.find(|run| run.is_valid(size_bytes)).expect("one extent of the file is a valid run")
    }

    /// Returns whether it has all extents of a subtree of at most [`MAX_RUN_EXTENTS`].
    #[must_use]
    pub fn is_valid(&self, size_bytes: u64) -> bool {
        let &Self { first_extent, extent_count } = self;
        let remaining_count = count_extents(size_bytes).saturating_sub(first_extent);
        (1..=MAX_RUN_EXTENTS).contains(&extent_count)
            && first_extent.is_multiple_of(extent_count.next_power_of_two())
            && extent_count == remaining_count.min(extent_count.next_power_of_two())
    }

    pub fn get_extents(&self) -> Range<u64> {
        self.first_extent..self.first_extent + self.extent_count
    }

    /// Returns the offsets in the file of the bytes of a valid run.
    pub fn get_byte_range(&self, size_bytes: u64) -> Range<u64> {
        let end = self.get_extents().end.saturating_mul(EXTENT_BYTES);
        self.first_extent * EXTENT_BYTES..size_bytes.min(end)
    }

    /// Returns the length of the masked leaves of a valid run. The file's last leaf is padded.
    pub fn count_masked_bytes(&self, size_bytes: u64) -> usize {
        let Range { start, end } = self.get_byte_range(size_bytes);
        count_nodes(end - start, 0) as usize * LEAF_BYTES
    }

    /// Returns the length of the longest body of a valid run.
    pub fn compute_max_body_bytes(&self, size_bytes: u64) -> usize {
        let path_bytes = NODE_BYTES * compute_depth(size_bytes) as usize;
        PREFIX_BYTES + self.count_masked_bytes(size_bytes) + path_bytes + RootLink::MAX_BYTES
    }

    /// Returns the parts that follow the first extent of a valid run, given that extent's valid `proof`.
    pub fn list_later_parts(&self, proof: &ExtentProof) -> Vec<RunPart> {
        let &Self { first_extent, extent_count } = self;
        let siblings = proof.0.get(EXTENT_BYTES as usize..).unwrap_or_default().as_chunks().0;
        let create_part = |(height, &top_node): (u32, _)| {
            let distance = 1_u64 << height;
            let run = Self {
                first_extent: first_extent + distance,
                extent_count: distance.min(extent_count - distance),
            };
            RunPart { run, height, top_node }
        };
        (0..extent_count.next_power_of_two().ilog2()).zip(siblings).map(create_part).collect()
    }

    /// Returns the valid parts of `body`, which may be truncated, or `None` if its proof is invalid.
    pub fn verify_body(&self, content: SlotContent, body: &[u8]) -> Option<VerifiedRun> {
        let first_extent = self.first_extent;
        let (length, rest) =
            body.split_first_chunk().filter(|_| self.is_valid(content.size_bytes))?;
        let proof = ExtentProof(rest.get(..u32::from_le_bytes(*length) as usize)?.to_vec());
        let roots = proof.verify(content, first_extent)?.get_roots();
        let mut parts = vec![(Self { first_extent, extent_count: 1 }, PREFIX_BYTES)];
        let mut offset = PREFIX_BYTES + proof.0.len();
        for part in self.list_later_parts(&proof) {
            let end = offset + part.run.count_masked_bytes(content.size_bytes);
            let Some(leaves) = body.get(offset..end) else { break };
            if part.verify_leaves(content, leaves) {
                parts.push((part.run, offset));
            }
            offset = end;
        }
        Some(VerifiedRun { roots, parts })
    }
}

/// Returns the node `height` levels above the extents whose masked `leaves` start at `first_extent`.
fn hash_extents(keys: &FileKeys, first_extent: u64, leaves: &[u8], height: u32) -> Node {
    // The highest levels of one extent would leave most SIMD lanes empty.
    const SHARED_LEVEL: u32 = EXTENT_LEVEL - 4;
    let extents = leaves.chunks(EXTENT_BYTES as usize).zip(first_extent..);
    let nodes = extents.flat_map(|(leaves, extent_index)| {
        let lowest = keys.hash_leaves(extent_index << EXTENT_LEVEL, leaves.as_chunks().0);
        keys.hash_to_level(lowest, SHARED_LEVEL, |_| {}).nodes
    });
    let first_index = first_extent << (EXTENT_LEVEL - SHARED_LEVEL);
    let shared = NodeRange { level: SHARED_LEVEL, first_index, nodes: nodes.collect() };
    keys.hash_to_level(shared, EXTENT_LEVEL + height, |_| {}).nodes[0]
}
