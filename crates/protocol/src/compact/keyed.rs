//! Keyed commitments, whose evidence also shows knowledge of the mask key.
//!
//! Openings alone show only the masked leaves, which are not the file without that key, and which
//! anybody can collect from earlier evidence.

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::Scalar;
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use ed25519_dalek::{Sha512, VerifyingKey};

use super::{FileKeys, NODE_BYTES, Node};
use crate::ed25519::{prefix_namespace, verify_batch};
use crate::{Digest, PublicKey, Signature, SignedMessage, SlotContent};

const NAMESPACE: &[u8] = b"proofledger/v4/key-proof";

/// What follows the openings in the evidence for a keyed commitment.
#[derive(BorshSerialize, BorshDeserialize)]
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

    /// Returns whether each proof has a valid signature of its token.
    pub(super) fn verify_signatures(claims: &[(Self, Digest)]) -> Vec<bool> {
        let messages = Vec::from_iter(claims.iter().map(|(proof, token)| SignedMessage {
            public_key: proof.public_key,
            message: &token.0,
            signature: proof.signature,
        }));
        if verify_batch(NAMESPACE, &messages) {
            return vec![true; claims.len()];
        }
        messages.chunks(1).map(|message| verify_batch(NAMESPACE, message)).collect()
    }
}

fn replace_root(mut commitment: Digest, root: &[u8]) -> Digest {
    commitment.0[NODE_BYTES..].copy_from_slice(root);
    commitment
}

fn compute_keyed_commitment(unkeyed: Digest, public_key: PublicKey) -> Digest {
    let digest = Digest::hash_value("proofledger/v4/keyed-commitment", &(unkeyed, public_key));
    replace_root(unkeyed, &digest.0[..NODE_BYTES])
}

impl FileKeys {
    /// The secret scalar is the mask key itself, modulo the group order. A hash of it, as in
    /// RFC 8032, would let a provider keep the scalar and delete the mask key.
    fn expand_mask_key(&self) -> (ExpandedSecretKey, VerifyingKey) {
        let secret = ExpandedSecretKey {
            scalar: Scalar::from_bytes_mod_order(self.mask_key),
            hash_prefix: blake3::derive_key("proofledger/v4/key-proof/nonce", &self.mask_key),
        };
        let verifying_key = VerifyingKey::from(&secret);
        (secret, verifying_key)
    }

    /// Returns the content with a keyed commitment, for the file whose tree has `unkeyed`.
    pub fn compute_keyed_content(&self, unkeyed: SlotContent) -> SlotContent {
        let public_key = PublicKey(self.expand_mask_key().1.to_bytes());
        SlotContent {
            commitment: compute_keyed_commitment(unkeyed.commitment, public_key),
            ..unkeyed
        }
    }

    /// Signs `token` for the file whose tree has the commitment `unkeyed`.
    pub(crate) fn build_key_proof(&self, unkeyed: Digest, token: Digest) -> KeyProof {
        let (secret, verifying_key) = self.expand_mask_key();
        let message = prefix_namespace(NAMESPACE, &token.0);
        KeyProof {
            root: *unkeyed.0.last_chunk().expect("a commitment has 32 bytes"),
            public_key: PublicKey(verifying_key.to_bytes()),
            signature: Signature(raw_sign::<Sha512>(&secret, &message, &verifying_key).to_bytes()),
        }
    }
}

#[cfg(test)]
mod tests {
    use proofledger_expected_failure::expect_failure;

    use super::*;
    use crate::ed25519::CHECK_COUNT;

    /// Returns the signature checks for 200 key proofs, of which the first `invalid_count` sign another token.
    fn count_signature_checks(invalid_count: u8) -> usize {
        let (keys, _) = FileKeys::derive(&b"file"[..]).unwrap();
        let claims = Vec::from_iter((0..200).map(|index| {
            let token = Digest([index; 32]);
            let signed_token = if index < invalid_count { Digest([u8::MAX; 32]) } else { token };
            (keys.build_key_proof(Digest::default(), signed_token), token)
        }));
        CHECK_COUNT.set(0);
        let results = KeyProof::verify_signatures(&claims);
        assert_eq!(results, Vec::from_iter((0..200).map(|index| index >= invalid_count)));
        CHECK_COUNT.get()
    }

    #[test]
    fn valid_key_proofs_share_one_signature_check() {
        assert_eq!(count_signature_checks(0), 1);
    }

    /// A single check takes five times as long as a signature in a batch. The limit allows a bisection.
    #[test]
    fn known_issue_invalid_key_proofs_cause_a_single_check_of_every_signature() {
        for invalid_count in [1, 200] {
            let check_count = count_signature_checks(invalid_count);
            expect_failure("signature checks", || {
                assert!(check_count <= 20, "200 key proofs take {check_count} signature checks");
            });
        }
    }
}
