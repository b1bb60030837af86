//! Extents: aligned subtrees of 64 KiB, which a provider publishes in masked form.

use std::io;
use std::ops::Range;

use macro_rules_attribute::apply;

use super::{
    FileKeys, FileRoots, LEAF_BYTES, NODE_BYTES, NodeRange, RootLink, apply_mask, compute_depth,
    count_nodes,
};
use crate::{Digest, SlotContent};

/// The level of an extent's top node, in a file with more than one extent.
pub const EXTENT_LEVEL: u32 = 11;
pub(super) const EXTENT_LEAVES: usize = 1 << EXTENT_LEVEL;
/// The file bytes of every extent but the last.
pub const EXTENT_BYTES: u64 = (EXTENT_LEAVES * LEAF_BYTES) as u64;

/// Returns the number of extents in a file of `size_bytes`. An empty file has one.
pub fn count_extents(size_bytes: u64) -> u64 {
    count_nodes(size_bytes, EXTENT_LEVEL)
}

/// Returns the offsets of the file's bytes in extent `extent_index`, if the file has that extent.
pub fn get_extent_range(size_bytes: u64, extent_index: u64) -> Option<Range<u64>> {
    (extent_index < count_extents(size_bytes)).then(|| {
        let start = extent_index * EXTENT_BYTES;
        start..size_bytes.min(start.saturating_add(EXTENT_BYTES))
    })
}

/// The masked leaves of one extent, the siblings of its top node's ancestors, and the [`RootLink`].
#[apply(wire_type)]
#[schema(value_type = String)]
pub struct ExtentProof(#[serde(with = "hex::serde::no_prefix")] pub Vec<u8>);

impl ExtentProof {
    /// Returns the first leaf of an extent. It fails if a file of `size_bytes` lacks that extent.
    pub fn get_first_leaf(size_bytes: u64, extent_index: u64) -> io::Result<u64> {
        let extent_count = count_extents(size_bytes);
        if extent_index >= extent_count {
            let message =
                format!("extent_index is {extent_index}, but must be below {extent_count}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        Ok(extent_index << EXTENT_LEVEL)
    }

    /// Returns the extent, if this is exactly the proof of extent `extent_index` of `content`.
    #[must_use]
    pub fn verify(&self, content: SlotContent, extent_index: u64) -> Option<VerifiedExtent<'_>> {
        let range = get_extent_range(content.size_bytes, extent_index)?;
        let depth = compute_depth(content.size_bytes);
        let top_level = depth.min(EXTENT_LEVEL);
        let leaf_count = count_nodes(range.end - range.start, 0) as usize;
        let (leaves, rest) = self.0.split_at_checked(leaf_count * LEAF_BYTES)?;
        let (siblings, link) = rest.split_at_checked((depth - top_level) as usize * NODE_BYTES)?;

        // Hashing needs only the salt.
        let keys = FileKeys::from_parts(content, Digest::default());
        let lowest = keys.hash_leaves(extent_index << EXTENT_LEVEL, leaves.as_chunks().0);
        let mut top = keys.hash_to_level(lowest, top_level, |_| {});
        for &sibling in siblings.as_chunks().0 {
            let mut nodes = vec![sibling; 2];
            nodes[top.first_index as usize % 2] = top.nodes[0];
            let pair = NodeRange { first_index: top.first_index & !1, nodes, ..top };
            top = keys.hash_to_level(pair, top.level + 1, |_| {});
        }
        let roots = RootLink::from_bytes(link)?.verify(content, top.nodes[0])?;
        Some(VerifiedExtent { content, roots, range, leaves })
    }
}

/// The masked leaves of an extent whose proof is valid.
pub struct VerifiedExtent<'a> {
    content: SlotContent,
    roots: FileRoots,
    range: Range<u64>,
    leaves: &'a [u8],
}

impl VerifiedExtent<'_> {
    /// Returns the offsets of its bytes in the file.
    pub fn get_range(&self) -> Range<u64> {
        self.range.clone()
    }

    /// Returns the roots that the proof shows.
    pub fn get_roots(&self) -> FileRoots {
        self.roots
    }

    /// Is [`super::verify_mask_key`] for this extent's file.
    pub fn verify_mask_key(&self, mask_key: Digest) -> Option<bool> {
        super::verify_mask_key(self.content, self.roots, mask_key)
    }

    /// Returns the file's bytes, or arbitrary ones if `mask_key` is not the file's.
    pub fn unmask(&self, mask_key: Digest) -> Vec<u8> {
        let mut bytes = self.leaves[..(self.range.end - self.range.start) as usize].to_vec();
        apply_mask(mask_key, self.range.start, &mut bytes);
        bytes
    }
}
