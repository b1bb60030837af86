//! Binary Merkle trees. A level of odd length is padded with the zero digest.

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
#[derive(Clone, Debug)]
pub struct MerkleTree {
    levels: Vec<Vec<Digest>>,
}

impl MerkleTree {
    pub fn new(leaves: Vec<Digest>) -> Self {
        let levels = std::iter::successors(Some(leaves), |level| {
            (level.len() > 1).then(|| hash_level(level))
        });
        Self { levels: levels.collect() }
    }

    pub fn root(&self) -> Digest {
        get_node(&self.levels[self.levels.len() - 1], 0)
    }

    pub fn get_path(&self, leaf_index: usize) -> Vec<Digest> {
        let lower_levels = self.levels[..self.levels.len() - 1].iter().enumerate();
        lower_levels.map(|(height, level)| get_node(level, (leaf_index >> height) ^ 1)).collect()
    }
}

/// Returns [`hash_node`] of each pair of `level`. A pair is exactly one BLAKE3 block, so up to 16
/// pairs share one SIMD compression.
fn hash_level(level: &[Digest]) -> Vec<Digest> {
    /// `CHUNK_START | CHUNK_END | ROOT | KEYED_HASH` in the BLAKE3 specification.
    const FLAGS: u8 = 1 | 2 | 8 | 16;
    let mut nodes: Vec<_> = level.iter().map(|node| node.0).collect();
    nodes.resize(level.len().next_multiple_of(2), Digest::default().0);
    let blocks: Vec<&[u8; 64]> = nodes.as_flattened().as_chunks().0.iter().collect();
    let mut parents = vec![[0; 32]; blocks.len()];
    let (key, output) = (words_from_le_bytes_32(NODE_KEY), parents.as_flattened_mut());
    Platform::detect().hash_many(&blocks, &key, 0, IncrementCounter::No, FLAGS, 0, 0, output);
    parents.into_iter().map(Digest).collect()
}

fn get_node(level: &[Digest], index: usize) -> Digest {
    level.get(index).copied().unwrap_or_default()
}
