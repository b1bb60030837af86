//! The salted tree with 16-byte nodes that the rejected candidates use, and their key streams.

use blake3::platform::{Platform, words_from_le_bytes_32};
use blake3::{Hasher, IncrementCounter};

pub type Node = [u8; 16];
/// The salt, the level and the index, which precede every hashed payload.
pub const HEADER_BYTES: usize = 32;

const NODE_KEY: &[u8; 32] = b"proofledger/v3/compact-tree/node";
const SALT: Node = [1; 16];
const LANE_COUNT: usize = 64;
/// The hashed level of a leaf. It separates these trees from the `compact` tree of the same file.
const FIRST_LEVEL: usize = 64;

/// Returns the truncated keyed BLAKE3 digest of each input.
fn hash_inputs<const N: usize>(inputs: &[[u8; N]]) -> Vec<Node> {
    const KEYED_HASH: u8 = 16;
    const CHUNK_START: u8 = 1;
    const CHUNK_END_AND_ROOT: u8 = 2 | 8;
    let mut digests = vec![[0; 32]; inputs.len()];
    Platform::detect().hash_many(
        &Vec::from_iter(inputs),
        &words_from_le_bytes_32(NODE_KEY),
        0,
        IncrementCounter::No,
        KEYED_HASH,
        CHUNK_START,
        CHUNK_END_AND_ROOT,
        digests.as_flattened_mut(),
    );
    digests.iter().map(|digest| digest.as_chunks().0[0]).collect()
}

fn build_input<const N: usize>(level: usize, index: usize, payload: &[u8]) -> [u8; N] {
    let mut input = [0; N];
    input[..16].copy_from_slice(&SALT);
    input[16..24].copy_from_slice(&(FIRST_LEVEL + level).to_le_bytes());
    input[24..32].copy_from_slice(&index.to_le_bytes());
    input[HEADER_BYTES..][..payload.len()].copy_from_slice(payload);
    input
}

/// Hashes consecutive `payloads` of `payload_bytes` each, in inputs of `N` bytes.
pub fn hash_payloads<const N: usize>(
    level: usize,
    first_index: usize,
    payloads: &[u8],
    payload_bytes: usize,
) -> Vec<Node> {
    let mut nodes = Vec::with_capacity(payloads.len().div_ceil(payload_bytes));
    for batch in payloads.chunks(LANE_COUNT * payload_bytes) {
        let indexed = batch.chunks(payload_bytes).zip(first_index + nodes.len()..);
        let inputs = indexed.map(|(payload, index)| build_input::<N>(level, index, payload));
        nodes.extend(hash_inputs(&Vec::from_iter(inputs)));
    }
    nodes
}

/// All levels of one subtree.
pub struct Subtree {
    first_level: usize,
    first_index: usize,
    levels: Vec<Vec<Node>>,
}

impl Subtree {
    /// `nodes` are those of `first_level`, from `first_index` on.
    pub fn new(first_level: usize, first_index: usize, nodes: Vec<Node>) -> Self {
        let mut levels = vec![nodes];
        while let Some(children) = levels.last().filter(|nodes| nodes.len() > 1) {
            let (level, index) = (first_level + levels.len(), first_index >> levels.len());
            levels.push(hash_payloads::<64>(level, index, children.as_flattened(), 32));
        }
        Self { first_level, first_index, levels }
    }

    pub fn get_root(&self) -> Node {
        self.levels[self.levels.len() - 1][0]
    }

    /// Returns the number of nodes from which it was built.
    pub fn count_lowest_nodes(&self) -> usize {
        self.levels[0].len()
    }

    /// Appends the siblings of the ancestors of leaf `leaf_index`.
    pub fn append_path(&self, leaf_index: usize, output: &mut Vec<u8>) {
        let position = (leaf_index >> self.first_level) - self.first_index;
        for (height, nodes) in self.levels[..self.levels.len() - 1].iter().enumerate() {
            output.extend(nodes.get((position >> height) ^ 1).unwrap_or(&[0; 16]));
        }
    }
}

/// Counts the `openings` that lead to `root`. They have one length, and `select_leaf` maps the period
/// of each to the index of its leaf.
pub fn count_paths_to_root<const N: usize>(
    openings: &[(usize, Vec<u8>)],
    select_leaf: impl Fn(usize) -> usize,
    leaf_bytes: usize,
    root: Node,
) -> usize {
    let count_in_batch = |batch: &[(usize, Vec<u8>)]| {
        let lanes = Vec::from_iter(batch.iter().map(|(period, opening)| {
            (select_leaf(*period), &opening[..leaf_bytes], opening[leaf_bytes..].as_chunks().0)
        }));
        let leaves = lanes.iter().map(|&(index, leaf, _)| build_input::<N>(0, index, leaf));
        let mut nodes = hash_inputs(&Vec::from_iter(leaves));
        for level in 0..lanes[0].2.len() {
            let inputs = lanes.iter().zip(nodes).map(|(&(index, _, siblings), node)| {
                let mut children = [siblings[level]; 2];
                children[(index >> level) % 2] = node;
                build_input::<64>(level + 1, index >> (level + 1), children.as_flattened())
            });
            nodes = hash_inputs(&Vec::from_iter(inputs));
        }
        nodes.into_iter().filter(|&node| node == root).count()
    };
    openings.chunks(LANE_COUNT).map(count_in_batch).sum()
}

/// The secret from which a file's layout and masks follow.
#[derive(Clone, Copy)]
pub struct MaskKey(pub [u8; 32]);

impl MaskKey {
    pub fn read_stream(self, domain: u8, index: usize, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        let mut hasher = Hasher::new_keyed(&self.0);
        hasher.update(&[domain]).update(&index.to_le_bytes()).finalize_xof().fill(&mut bytes);
        bytes
    }

    pub fn apply_mask(self, domain: u8, index: usize, bytes: &mut [u8]) {
        let mask = self.read_stream(domain, index, bytes.len());
        bytes.iter_mut().zip(mask).for_each(|(byte, mask_byte)| *byte ^= mask_byte);
    }

    /// Shuffles `items` by the Fisher-Yates method, with one 32-bit word per item.
    pub fn shuffle_items<T>(self, domain: u8, index: usize, items: &mut [T]) {
        let words = self.read_stream(domain, index, 4 * items.len());
        for (position, &word) in words.as_chunks().0.iter().enumerate() {
            items.swap(position, (u32::from_le_bytes(word) as usize * (position + 1)) >> 32);
        }
    }

    pub fn draw_permutation(self, domain: u8, index: usize, length: usize) -> Vec<usize> {
        let mut permutation = Vec::from_iter(0..length);
        self.shuffle_items(domain, index, &mut permutation);
        permutation
    }
}

#[test]
fn batched_hash_is_keyed_blake3() {
    let expected = blake3::keyed_hash(NODE_KEY, &[7; 192]);
    assert_eq!(hash_inputs(&[[7; 192]])[0], expected.as_bytes()[..16]);
}
