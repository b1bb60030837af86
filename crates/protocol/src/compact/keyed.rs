//! Keyed commitments, whose evidence also shows knowledge of the mask key.
//!
//! Openings alone show only the masked leaves, which are not the file without that key, and which
//! anybody can collect from earlier evidence.

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::Scalar;
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use ed25519_dalek::{Sha512, VerifyingKey};

use super::root_link::replace_root;
use super::{FileKeys, NODE_BYTES, Node};
use crate::ed25519::{prefix_namespace, verify_batch};
use crate::{Digest, PublicKey, Signature, SignedMessage, SlotContent};

const NAMESPACE: &[u8] = b"proofledger/v4/key-proof";

/// What follows the openings in the evidence for a keyed commitment.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct KeyProof {
    pub root: Node,
    public_key: PublicKey,
    /// Of the statement's token.
    signature: Signature,
}

impl KeyProof {
    /// Returns whether `root` and `public_key` yield the keyed `commitment`.
    pub(super) fn matches_commitment(&self, commitment: Digest) -> bool {
        let unkeyed = replace_root(commitment, &self.root);
        compute_keyed_commitment(unkeyed, self.public_key) == commitment
    }

    pub(super) fn to_signature(self, token: Digest) -> KeySignature {
        KeySignature { public_key: self.public_key, token, signature: self.signature }
    }
}

/// The part of a key proof that takes most of the time to verify.
#[derive(Clone, Copy, Debug)]
pub struct KeySignature {
    public_key: PublicKey,
    token: Digest,
    signature: Signature,
}

impl KeySignature {
    /// Returns whether all of `signatures` are valid, from one batch verification.
    #[must_use]
    pub fn verify_batch<'a>(signatures: impl IntoIterator<Item = &'a Self>) -> bool {
        let to_message = |&Self { public_key, ref token, signature }: &'a Self| SignedMessage {
            public_key,
            message: &token.0,
            signature,
        };
        verify_batch(NAMESPACE, &Vec::from_iter(signatures.into_iter().map(to_message)))
    }
}

pub(super) fn compute_keyed_commitment(unkeyed: Digest, public_key: PublicKey) -> Digest {
    let digest = Digest::hash_value("proofledger/v4/keyed-commitment", &(unkeyed, public_key));
    replace_root(unkeyed, &digest.0[..NODE_BYTES])
}

/// The key pair of a file's key proofs. Deriving it takes as long as a signature.
#[derive(Clone, Copy)]
pub struct KeySigner {
    scalar: Scalar,
    hash_prefix: [u8; 32],
    verifying_key: VerifyingKey,
}

impl From<FileKeys> for KeySigner {
    /// The secret scalar is the mask key itself, modulo the group order. A hash of it, as in
    /// RFC 8032, would let a provider keep the scalar and delete the mask key.
    fn from(keys: FileKeys) -> Self {
        let scalar = Scalar::from_bytes_mod_order(keys.mask_key);
        let hash_prefix = blake3::derive_key("proofledger/v4/key-proof/nonce", &keys.mask_key);
        let verifying_key = VerifyingKey::from(&ExpandedSecretKey { scalar, hash_prefix });
        Self { scalar, hash_prefix, verifying_key }
    }
}

impl FileKeys {
    /// Returns the content with a keyed commitment, for the file whose tree has `unkeyed`.
    pub fn compute_keyed_content(&self, unkeyed: SlotContent) -> SlotContent {
        let public_key = KeySigner::from(*self).get_public_key();
        SlotContent {
            commitment: compute_keyed_commitment(unkeyed.commitment, public_key),
            ..unkeyed
        }
    }
}

impl KeySigner {
    pub(super) fn get_public_key(&self) -> PublicKey {
        PublicKey(self.verifying_key.to_bytes())
    }

    /// Signs `token` for the file whose tree has the commitment `unkeyed`.
    pub(crate) fn build_key_proof(&self, unkeyed: Digest, token: Digest) -> KeyProof {
        let Self { scalar, hash_prefix, verifying_key } = *self;
        let secret = ExpandedSecretKey { scalar, hash_prefix };
        let message = prefix_namespace(NAMESPACE, &token.0);
        KeyProof {
            root: *unkeyed.0.last_chunk().expect("a commitment has 32 bytes"),
            public_key: self.get_public_key(),
            signature: Signature(raw_sign::<Sha512>(&secret, &message, &verifying_key).to_bytes()),
        }
    }
}
