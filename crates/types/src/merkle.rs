//! Binary Merkle trees. A level of odd length is padded with the zero digest.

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
            let hash_pair = |pair: &[Digest]| hash_node(&pair[0], &get_node(pair, 1));
            (level.len() > 1).then(|| level.chunks(2).map(hash_pair).collect())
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

fn get_node(level: &[Digest], index: usize) -> Digest {
    level.get(index).copied().unwrap_or_default()
}
