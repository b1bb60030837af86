//! Binary Merkle trees. A level of odd length is padded with the zero digest.

use std::iter::successors;
use std::ops::Range;

use blake3::platform::{Platform, le_bytes_from_words_32, words_from_le_bytes_32};
use blake3::{BLOCK_LEN, CHUNK_LEN, IncrementCounter};
use borsh::BorshSerialize;

use crate::{Digest, encode};

const LEAF_KEY: &[u8; 32] = b"proofledger/v1/merkle-tree/leaf.";
const NODE_KEY: &[u8; 32] = b"proofledger/v1/merkle-tree/node.";

// The flags of a compression, from the BLAKE3 specification.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const ROOT: u8 = 8;
const KEYED_HASH: u8 = 16;

/// Returns the digest of the leaf whose canonical encoding is `bytes`.
pub fn hash_leaf_bytes(bytes: &[u8]) -> Digest {
    blake3::keyed_hash(LEAF_KEY, bytes).into()
}

/// Returns [`hash_leaf_bytes`] of each of `encodings`. Those of one BLAKE3 chunk with the same number
/// of blocks share SIMD compressions, except for their last block, whose length varies.
pub fn hash_leaves(encodings: &[impl AsRef<[u8]>]) -> Vec<Digest> {
    let mut digests = vec![Digest::default(); encodings.len()];
    // By the number of blocks before the last.
    let mut groups: [Vec<(&[u8], &mut Digest)>; CHUNK_LEN / BLOCK_LEN] = Default::default();
    for (bytes, digest) in encodings.iter().map(AsRef::as_ref).zip(&mut digests) {
        match bytes.len().saturating_sub(1) / BLOCK_LEN {
            block_count if (1..groups.len()).contains(&block_count) => {
                groups[block_count].push((bytes, digest));
            }
            _ => *digest = hash_leaf_bytes(bytes),
        }
    }
    // `hash_many` takes the length as a constant.
    macro_rules! hash_groups {
        ($($count:literal)*) => { $(hash_leaf_group::<{ $count * BLOCK_LEN }>(&mut groups[$count]);)* };
    }
    hash_groups!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    digests
}

/// Writes the digests of leaves that have one last block after `PREFIX_BYTES`.
fn hash_leaf_group<const PREFIX_BYTES: usize>(group: &mut [(&[u8], &mut Digest)]) {
    let prefixes: Vec<&[u8; PREFIX_BYTES]> =
        group.iter().map(|(bytes, _)| bytes.first_chunk().expect("the leaf is longer")).collect();
    if prefixes.is_empty() {
        return;
    }
    let (platform, key) = (Platform::detect(), words_from_le_bytes_32(LEAF_KEY));
    let mut chaining_values = vec![[0; 32]; group.len()];
    let output = chaining_values.as_flattened_mut();
    platform.hash_many(
        &prefixes,
        &key,
        0,
        IncrementCounter::No,
        KEYED_HASH,
        CHUNK_START,
        0,
        output,
    );
    for ((bytes, digest), chaining_value) in group.iter_mut().zip(&chaining_values) {
        let (suffix, mut block) = (&bytes[PREFIX_BYTES..], [0; BLOCK_LEN]);
        block[..suffix.len()].copy_from_slice(suffix);
        let (mut words, flags) =
            (words_from_le_bytes_32(chaining_value), CHUNK_END | ROOT | KEYED_HASH);
        platform.compress_in_place(&mut words, &block, suffix.len() as u8, 0, flags);
        digest.0 = le_bytes_from_words_32(&words);
    }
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
            hash_blocks(NODE_KEY, lower_nodes[level].as_flattened().as_chunks::<64>().0, parents);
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

    /// Replaces leaf `leaf_index`, which must exist, and the nodes above it.
    pub fn set_leaf(&mut self, leaf_index: usize, leaf: Digest) {
        self.nodes[..self.leaf_count][leaf_index] = leaf.0;
        for (height, level) in iter_lower_levels(self.leaf_count).enumerate() {
            let left = level.start + ((leaf_index >> height) & !1);
            let parent = hash_node(&Digest(self.nodes[left]), &Digest(self.nodes[left + 1]));
            self.nodes[level.end + (leaf_index >> (height + 1))] = parent.0;
        }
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
pub(crate) fn hash_blocks<const N: usize>(
    key: &[u8; 32],
    blocks: &[[u8; N]],
    digests: &mut [[u8; 32]],
) {
    const { assert!(N.is_multiple_of(64) && N <= CHUNK_LEN) };
    let blocks: Vec<&[u8; N]> = blocks.iter().collect();
    let (key, output) = (words_from_le_bytes_32(key), digests.as_flattened_mut());
    let (counter, end_flags) = (IncrementCounter::No, CHUNK_END | ROOT);
    Platform::detect().hash_many(
        &blocks,
        &key,
        0,
        counter,
        KEYED_HASH,
        CHUNK_START,
        end_flags,
        output,
    );
}

#[test]
fn batched_leaves_equal_single_ones_at_every_length() {
    let bytes: Vec<u8> = (0..3 * CHUNK_LEN).map(|index| (index * 7 % 251) as u8).collect();
    let encodings: Vec<_> = (0..=CHUNK_LEN + 70).map(|length| &bytes[length..2 * length]).collect();
    // The steps give groups that fill the SIMD lanes, and groups that leave a remainder.
    for step in [1, 3, 13, 50] {
        let encodings: Vec<_> = encodings.iter().copied().step_by(step).collect();
        let expected: Vec<_> = encodings.iter().copied().map(hash_leaf_bytes).collect();
        assert_eq!(hash_leaves(&encodings), expected, "step {step}");
    }
}
