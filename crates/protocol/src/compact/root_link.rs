//! The link from the root of a file's tree to each kind of commitment.

use super::keyed::compute_keyed_commitment;
use super::{FileKeys, KeySigner, NODE_BYTES, Node};
use crate::{Digest, PublicKey, SlotContent, decode, encode};

/// Empty for an unkeyed commitment, and the public key for a keyed one. It has no signature: whoever
/// receives masked bytes needs only those, and already has the mask key.
#[derive(Clone, Debug, Default, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct RootLink(pub Vec<u8>);

impl RootLink {
    /// The length of the longest valid link.
    pub const MAX_BYTES: usize = 32;

    /// Returns whether `commitment` is one of the tree with `root`.
    #[must_use]
    pub fn verify(&self, commitment: Digest, root: Node) -> bool {
        let unkeyed = replace_root(commitment, &root);
        if self.0.is_empty() {
            return unkeyed == commitment;
        }
        decode::<PublicKey>(&self.0)
            .is_ok_and(|public_key| compute_keyed_commitment(unkeyed, public_key) == commitment)
    }
}

impl FileKeys {
    /// Returns the link to `commitment`, which is of the file whose tree has the commitment `unkeyed`.
    pub fn build_root_link(&self, unkeyed: Digest, commitment: Digest) -> RootLink {
        match commitment == unkeyed {
            true => RootLink::default(),
            false => RootLink(encode(&KeySigner::from(*self).get_public_key())),
        }
    }
}

/// Returns whether `mask_key` is that of `content`, whose tree has the verified `root`. Returns
/// `None` for an unkeyed commitment, where only [`FileKeys::derive`] of the whole file shows that.
pub fn verify_mask_key(content: SlotContent, root: Node, mask_key: Digest) -> Option<bool> {
    let SlotContent { commitment, .. } = content;
    let unkeyed = replace_root(commitment, &root);
    let keys = FileKeys::from_parts(content, mask_key);
    (unkeyed != commitment)
        .then(|| keys.build_root_link(unkeyed, commitment).verify(commitment, root))
}

pub(super) fn replace_root(mut commitment: Digest, root: &[u8]) -> Digest {
    commitment.0[NODE_BYTES..].copy_from_slice(root);
    commitment
}
