//! The link from the root of a file's tree to each kind of commitment.

use borsh::{BorshDeserialize, BorshSerialize};

use super::keyed::compute_keyed_commitment;
use super::{
    FileKeys, KeySigner, NODE_BYTES, NODE_KEY, Node, TUPLE_LEVEL, TupleLayout, build_block,
};
use crate::{Digest, PublicKey, SlotContent, decode, encode};

/// The roots of a file's trees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FileRoots {
    pub root: Node,
    /// Only a tuple commitment needs it.
    pub tuple_root: Option<Node>,
}

/// Empty for an unkeyed commitment, the public key for a keyed one, and also the tuple root for a tuple
/// commitment. It has no signature: whoever receives masked bytes needs only those, and already has the
/// mask key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RootLink {
    Unkeyed,
    Keyed(PublicKey),
    Tuple(PublicKey, Node),
}

impl RootLink {
    /// The length of the longest link, which is that of a tuple commitment.
    pub const MAX_BYTES: usize = 48;

    /// The length of `bytes` gives the kind.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        match bytes.len() {
            0 => Some(Self::Unkeyed),
            Self::MAX_BYTES => decode(bytes).ok().map(|(key, root)| Self::Tuple(key, root)),
            _ => decode(bytes).ok().map(Self::Keyed),
        }
    }

    pub fn to_bytes(self) -> Vec<u8> {
        match self {
            Self::Unkeyed => Vec::new(),
            Self::Keyed(public_key) => encode(&public_key),
            Self::Tuple(public_key, tuple_root) => encode(&(public_key, tuple_root)),
        }
    }

    /// Returns the roots, if `content` has this kind of commitment of the tree with `root`.
    pub fn verify(self, content: SlotContent, root: Node) -> Option<FileRoots> {
        let unkeyed = replace_root(content.commitment, &root);
        let (commitment, tuple_root) = match self {
            Self::Unkeyed => (unkeyed, None),
            Self::Keyed(public_key) => (compute_keyed_commitment(unkeyed, public_key), None),
            Self::Tuple(public_key, tuple_root) => {
                let commitment = compute_keyed_commitment(unkeyed, public_key);
                let keyed = SlotContent { commitment, ..content };
                (compute_tuple_content(keyed, tuple_root)?.commitment, Some(tuple_root))
            }
        };
        (commitment == content.commitment).then_some(FileRoots { root, tuple_root })
    }
}

/// Hashes the `keyed` commitment as the right sibling of `tuple_root`. Returns `None` for a size that
/// has no tuple commitment.
pub fn compute_tuple_content(keyed: SlotContent, tuple_root: Node) -> Option<SlotContent> {
    let level = TUPLE_LEVEL + TupleLayout::new(keyed.size_bytes)?.compute_depth() + 1;
    let halves = keyed.commitment.0.as_chunks().0;
    let block: [u8; 64] = build_block(&halves[0], level, 0, [tuple_root, halves[1]].as_flattened());
    let digest = blake3::keyed_hash(NODE_KEY, &block);
    let commitment = replace_root(keyed.commitment, &digest.as_bytes()[..NODE_BYTES]);
    Some(SlotContent { commitment, ..keyed })
}

impl FileRoots {
    /// Returns the link to the commitment of `content`, or `None` if that is none of the file with
    /// these roots and `keys`.
    pub fn find_link(self, keys: FileKeys, content: SlotContent) -> Option<RootLink> {
        if keys.size_bytes != content.size_bytes || !content.commitment.0.starts_with(&keys.salt) {
            return None;
        }
        let is_valid = |link: &RootLink| link.verify(content, self.root).is_some();
        // Deriving the public key takes as long as a signature.
        Some(RootLink::Unkeyed).filter(is_valid).or_else(|| {
            let public_key = KeySigner::from(keys).get_public_key();
            let tuple = self.tuple_root.map(|root| RootLink::Tuple(public_key, root));
            tuple.into_iter().chain([RootLink::Keyed(public_key)]).find(is_valid)
        })
    }
}

/// Returns whether `mask_key` is that of `content`, whose trees have the verified `roots`. Returns
/// `None` for an unkeyed commitment, where only [`FileKeys::derive`] of the whole file shows that.
pub fn verify_mask_key(content: SlotContent, roots: FileRoots, mask_key: Digest) -> Option<bool> {
    match roots.find_link(FileKeys::from_parts(content, mask_key), content) {
        Some(RootLink::Unkeyed) => None,
        link => Some(link.is_some()),
    }
}

pub(super) fn replace_root(mut commitment: Digest, root: &[u8]) -> Digest {
    commitment.0[NODE_BYTES..].copy_from_slice(root);
    commitment
}
