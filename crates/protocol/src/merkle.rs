//! Binary Merkle trees. A level of odd length is padded with the zero digest.

use std::iter::successors;
use std::ops::Range;

use blake3::IncrementCounter;
use blake3::platform::{Platform, words_from_le_bytes_32};
use borsh::BorshSerialize;

use crate::{Digest, encode};

const LEAF_KEY: &[u8; 32] = b"proofledger/v1/merkle-tree/leaf.";
const NODE_KEY: &[u8; 32] = b"proofledger/v1/merkle-tree/node.";

/// Returns the digest of the leaf whose canonical encoding is `bytes`.
pub fn hash_leaf_bytes(bytes: &[u8]) -> Digest {
    blake3::keyed_hash(LEAF_KEY, bytes).into()
}

pub fn hash_leaf(value: &impl BorshSerialize) -> Digest {
    hash_leaf_bytes(&encode(value))
}

pub fn hash_node(left: &Digest, right: &Digest) -> Digest {
    blake3::keyed_hash(NODE_KEY, [left.0, right.0].as_flattened()).into()
}

/// Returns the root that `path` (siblings, lowest first) implies for `leaf` at `leaf_index`, or
/// `None` if the path is too short for that index.
pub fn compute_root(leaf: Digest, leaf_index: usize, path: &[Digest]) -> Option<Digest> {
    let (root, index) = path.iter().fold((leaf, leaf_index), |(node, index), sibling| {
        let parent =
            if index % 2 == 0 { hash_node(&node, sibling) } else { hash_node(sibling, &node) };
        (parent, index / 2)
    });
    (index == 0).then_some(root)
}

/// A tree with all its levels. The root of an empty tree is the zero digest.
#[derive(Clone, Debug, Default)]
pub struct MerkleTree {
    /// The padded levels, from the leaves to the root.
    nodes: Vec<[u8; 32]>,
    leaf_count: usize,
}

impl MerkleTree {
    pub fn new(leaves: Vec<Digest>) -> Self {
        let lower_levels = iter_lower_levels(leaves.len());
        let mut nodes = vec![[0; 32]; lower_levels.clone().last().map_or(1, |level| level.end + 1)];
        nodes.iter_mut().zip(&leaves).for_each(|(node, leaf)| *node = leaf.0);
        for level in lower_levels {
            let (lower_nodes, parents) = nodes.split_at_mut(level.end);
            hash_blocks(NODE_KEY, lower_nodes[level].as_flattened().as_chunks().0, parents);
        }
        Self { nodes, leaf_count: leaves.len() }
    }

    pub fn root(&self) -> Digest {
        Digest(self.nodes.last().copied().unwrap_or_default())
    }

    /// Returns leaf `leaf_index`, which must exist.
    pub fn get_leaf(&self, leaf_index: usize) -> Digest {
        Digest(self.nodes[..self.leaf_count][leaf_index])
    }

    pub fn get_path(&self, leaf_index: usize) -> Vec<Digest> {
        self.iter_path(leaf_index).collect()
    }

    /// Iterates over the siblings on the path from leaf `leaf_index` to the root.
    pub fn iter_path(&self, leaf_index: usize) -> impl Iterator<Item = Digest> {
        iter_lower_levels(self.leaf_count).enumerate().map(move |(height, level)| {
            Digest(self.nodes[level].get((leaf_index >> height) ^ 1).copied().unwrap_or_default())
        })
    }
}

/// Iterates over the index range in `MerkleTree::nodes` of each level below the root.
fn iter_lower_levels(leaf_count: usize) -> impl Iterator<Item = Range<usize>> + Clone {
    let pad_level = |start: usize, length: usize| {
        (length > 1).then(|| start..start + length.next_multiple_of(2))
    };
    successors(pad_level(0, leaf_count), move |level| pad_level(level.end, level.len() / 2))
}

/// Writes the keyed BLAKE3 hash of each of `blocks` to `digests`. Up to 16 blocks share one SIMD
/// compression.
pub(crate) fn hash_blocks(key: &[u8; 32], blocks: &[[u8; 64]], digests: &mut [[u8; 32]]) {
    /// `CHUNK_START | CHUNK_END | ROOT | KEYED_HASH` in the BLAKE3 specification.
    const FLAGS: u8 = 1 | 2 | 8 | 16;
    let blocks: Vec<&[u8; 64]> = blocks.iter().collect();
    let (key, output) = (words_from_le_bytes_32(key), digests.as_flattened_mut());
    Platform::detect().hash_many(&blocks, &key, 0, IncrementCounter::No, FLAGS, 0, 0, output);
}
