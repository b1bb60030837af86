//! The `compact` scheme: a binary tree with 32-byte masked leaves and 16-byte nodes.
//!
//! The salt, the level and the index enter every hash, so a search for a second preimage attacks
//! one node of one file at a time. Each hash is one BLAKE3 block, and up to 16 share one SIMD
//! compression. docs/reference/formats.md specifies the tree.

mod extent;
mod extent_run;
mod index;
mod keyed;
mod prover;
mod root_link;
mod summary;
mod tuple_index;
mod tuple_layout;
mod verifier;

use std::io::{self, BufRead, BufReader, Read};

use blake3::Hasher;

pub use extent::*;
pub use extent_run::*;
pub use index::{IndexHeader, index_file, write_index};
use keyed::KeyProof;
pub use keyed::KeySignature;
pub use keyed::KeySigner;
use prover::{PathSource, ReadAt};
pub use root_link::{FileRoots, RootLink, compute_tuple_content, verify_mask_key};
pub use summary::IndexSummary;
pub use tuple_index::{TUPLE_PASS_COUNT, TupleSummary, add_tuple_tree};
pub use tuple_layout::*;
pub(crate) use verifier::OpeningVerifier;
pub use verifier::{OpenedClaims, OpenedCommitment};

use crate::merkle::hash_blocks;
use crate::{Digest, ProtocolVersion, SlotContent};

pub const LEAF_BYTES: usize = 32;
pub const NODE_BYTES: usize = 16;
/// The first protocol version in which a keyed commitment can be opened.
pub const KEYED_COMMITMENT_VERSION: ProtocolVersion = 4;
/// The same for a tuple commitment.
pub const TUPLE_COMMITMENT_VERSION: ProtocolVersion = 5;
/// The first protocol version in which a proof of tuples also opens a leaf of the file's own tree.
pub const TUPLE_LEAF_VERSION: ProtocolVersion = 6;

const NODE_KEY: &[u8; 32] = b"proofledger/v3/compact-tree/node";
const SALT_CONTEXT: &str = "proofledger/v3/compact-tree/salt";
const MASK_CONTEXT: &str = "proofledger/v3/compact-tree/mask";
/// The hashes of one call of [`hash_blocks`]. Their inputs and outputs fit in the L1 cache.
const LANE_COUNT: usize = 64;

pub type Node = [u8; NODE_BYTES];
type Salt = [u8; 16];

/// The commitment that a new slot gets.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    serde::Serialize,
    serde::Deserialize,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum CommitmentKind {
    #[default]
    Keyed,
    /// It makes a proof three times smaller, and removes its signature. It is not the default, because
    /// building it takes over ten times as long, also for a provider that has lost its trees. Choose it once
    /// proofs fill the validators' links, from about three times 6,700 a second (journal/short-proofs.md).
    ///
    /// A file whose size is not in [`TUPLE_FILE_BYTES`] gets the keyed commitment instead.
    Tuple,
}

/// Returns the number of nodes at `level` in the tree of a file of `size_bytes`. Level 0 has one
/// node per leaf.
pub fn count_nodes(size_bytes: u64, level: u32) -> u64 {
    size_bytes.div_ceil(LEAF_BYTES as u64).max(1).div_ceil(1 << level)
}

/// Returns the level of the root.
pub fn compute_depth(size_bytes: u64) -> u32 {
    count_nodes(size_bytes, 0).next_power_of_two().ilog2()
}

/// Returns the length of one opening: a leaf, and a sibling for each level below the root.
pub fn compute_opening_bytes(size_bytes: u64) -> usize {
    LEAF_BYTES + NODE_BYTES * compute_depth(size_bytes) as usize
}

/// Returns the first half of the commitment of a file with the BLAKE3 digest `file_digest`.
pub fn compute_salt(file_digest: Digest, size_bytes: u64) -> Salt {
    let mut salt = Salt::default();
    Hasher::new_derive_key(SALT_CONTEXT)
        .update(&file_digest.0)
        .update(&size_bytes.to_le_bytes())
        .finalize_xof()
        .fill(&mut salt);
    salt
}

/// Returns the input of the hash of node `index` at `level`. `payload` is a leaf, a tuple or two children.
#[inline(always)]
fn build_block<const N: usize>(salt: &Salt, level: u32, index: u64, payload: &[u8]) -> [u8; N] {
    let mut block = [0; N];
    write_block(&mut block, salt, level, index, payload);
    block
}

/// Is [`build_block`] in place. Unlike `copy_from_slice`, assignments are never calls of `memmove`.
#[inline(always)]
fn write_block<const N: usize>(
    block: &mut [u8; N],
    salt: &Salt,
    level: u32,
    index: u64,
    payload: &[u8],
) {
    assert_eq!(payload.len(), N - 32);
    block.as_chunks_mut().0[0] = *salt;
    for (target, source) in
        write_position(block, level, index).iter_mut().zip(payload.as_chunks().0)
    {
        *target = *source;
    }
}

/// Sets the `level` and the `index` of a `block`, and returns its payload.
#[inline(always)]
fn write_position<const N: usize>(block: &mut [u8; N], level: u32, index: u64) -> &mut [Node] {
    block.as_chunks_mut().0[1] = (u128::from(index) << 64 | u128::from(level)).to_le_bytes();
    block[32..].as_chunks_mut().0
}

/// Returns the nodes that `blocks` hash to. `digests` is scratch space.
fn hash_nodes<'a>(
    blocks: &[[u8; 64]],
    digests: &'a mut [[u8; 32]; LANE_COUNT],
) -> impl Iterator<Item = Node> + use<'a> {
    hash_blocks(NODE_KEY, blocks, digests);
    digests[..blocks.len()].iter().map(truncate_digest)
}

fn truncate_digest(digest: &[u8; 32]) -> Node {
    *digest.first_chunk().expect("it has 32 bytes")
}

/// Masks the `bytes` at `offset` of a file, or unmasks those of its masked leaves.
pub fn apply_mask(mask_key: Digest, offset: u64, bytes: &mut [u8]) {
    let (mut mask, mut key_stream) = ([0; 4096], Hasher::new_keyed(&mask_key.0).finalize_xof());
    key_stream.set_position(offset);
    for chunk in bytes.chunks_mut(mask.len()) {
        let mask = &mut mask[..chunk.len()];
        key_stream.fill(mask);
        // A zip of two slices is vectorized.
        chunk.iter_mut().zip(mask).for_each(|(byte, mask_byte)| *byte ^= *mask_byte);
    }
}

/// What the tree of one file derives from the whole file. The mask key is as secret as the file.
#[derive(Clone, Copy, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct FileKeys {
    size_bytes: u64,
    salt: Salt,
    mask_key: [u8; 32],
}

impl FileKeys {
    /// Reads `file` to its end, and returns the keys with the file's BLAKE3 digest.
    pub fn derive(file: impl Read) -> io::Result<(Self, Digest)> {
        let mut reader = BufReader::with_capacity(1 << 17, file);
        let (mut file_hasher, mut mask_hasher) =
            (Hasher::new(), Hasher::new_derive_key(MASK_CONTEXT));
        while let bytes @ [_, ..] = reader.fill_buf()? {
            file_hasher.update(bytes);
            mask_hasher.update(bytes);
            let byte_count = bytes.len();
            reader.consume(byte_count);
        }
        let size_bytes = file_hasher.count();
        let salt = compute_salt(file_hasher.finalize().into(), size_bytes);
        let keys = Self { size_bytes, salt, mask_key: mask_hasher.finalize().into() };
        Ok((keys, file_hasher.finalize().into()))
    }

    /// Returns the keys of the file with `content` and `mask_key`, without reading it.
    pub fn from_parts(content: SlotContent, mask_key: Digest) -> Self {
        let salt = *content.commitment.0.first_chunk().expect("a commitment has 32 bytes");
        Self { size_bytes: content.size_bytes, salt, mask_key: mask_key.0 }
    }

    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    pub fn mask_key(&self) -> Digest {
        Digest(self.mask_key)
    }

    pub fn build_commitment(&self, root: Node) -> Digest {
        Digest([self.salt, root].as_flattened().try_into().expect("both have 16 bytes"))
    }

    /// Returns the masked leaves from `first_leaf` on: `max_count`, or fewer at the file's end.
    /// `read_file` fills its buffer with the file's bytes at an offset.
    pub fn read_leaves(
        &self,
        first_leaf: u64,
        max_count: usize,
        read_file: impl FnOnce(u64, &mut [u8]) -> io::Result<()>,
    ) -> io::Result<Vec<[u8; LEAF_BYTES]>> {
        let offset = first_leaf * LEAF_BYTES as u64;
        let leaf_count = (count_nodes(self.size_bytes, 0) - first_leaf).min(max_count as u64);
        let mut leaves = vec![[0; LEAF_BYTES]; leaf_count as usize];
        let bytes = leaves.as_flattened_mut();
        let byte_count = (self.size_bytes - offset).min(bytes.len() as u64) as usize;
        read_file(offset, &mut bytes[..byte_count])?;
        apply_mask(self.mask_key(), offset, bytes);
        Ok(leaves)
    }

    /// Returns the nodes of level 0 for `leaves`, which start at `first_leaf`.
    pub fn hash_leaves(&self, first_leaf: u64, leaves: &[[u8; LEAF_BYTES]]) -> NodeRange {
        self.hash_payloads(0, first_leaf, leaves)
    }

    /// Returns the ancestors of `range` at `level`, and calls `visit` with each range on the way,
    /// except the result. `range` must cover whole subtrees, apart from the file's end.
    pub fn hash_to_level(
        &self,
        mut range: NodeRange,
        level: u32,
        mut visit: impl FnMut(&NodeRange),
    ) -> NodeRange {
        while range.level < level {
            visit(&range);
            range.nodes.resize(range.nodes.len().next_multiple_of(2), Node::default());
            let pairs = range.nodes.as_flattened().as_chunks().0;
            range = self.hash_payloads(range.level + 1, range.first_index / 2, pairs);
        }
        range
    }

    fn hash_payloads(&self, level: u32, first_index: u64, payloads: &[[u8; 32]]) -> NodeRange {
        let mut nodes = Vec::with_capacity(payloads.len() + 1);
        let (mut blocks, mut digests) = ([[0; 64]; LANE_COUNT], [[0; 32]; LANE_COUNT]);
        for group in payloads.chunks(LANE_COUNT) {
            let indexes = first_index + nodes.len() as u64..;
            for ((block, payload), index) in blocks.iter_mut().zip(group).zip(indexes) {
                write_block(block, &self.salt, level, index, payload);
            }
            nodes.extend(hash_nodes(&blocks[..group.len()], &mut digests));
        }
        NodeRange { level, first_index, nodes }
    }
}

/// Consecutive nodes of one level of the file's tree or, from [`TUPLE_LEVEL`] on, of its tuple tree.
#[derive(Clone)]
pub struct NodeRange {
    pub level: u32,
    pub first_index: u64,
    pub nodes: Vec<Node>,
}

impl NodeRange {
    /// Returns the sibling of the ancestor of `leaf_index`, which this range must contain. An absent
    /// sibling is all zero.
    pub fn get_sibling(&self, leaf_index: u64) -> Node {
        let position = ((leaf_index >> (self.level % TUPLE_LEVEL)) ^ 1) - self.first_index;
        self.nodes.get(position as usize).copied().unwrap_or_default()
    }
}
