//! BLS12-381 multi-signatures: 48-byte signatures, 96-byte keys, proofs of possession.

use blst::{BLST_ERROR::BLST_SUCCESS, min_sig as backend};

use crate::{Digest, Epoch, SignatureMode, ValidatorIndex};

const SIGNATURE_TAG: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_TAG: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

byte_array_type!(
    /// A compressed G2 point.
    BlsPublicKey,
    96
);
byte_array_type!(
    /// A compressed G1 point: one share, or an aggregate.
    BlsSignature,
    48
);

/// A BLS secret key.
#[derive(Clone)]
pub struct BlsSecretKey {
    secret: backend::SecretKey,
    public_key: BlsPublicKey,
}

impl BlsSecretKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let secret = backend::SecretKey::key_gen(seed, &[]).expect("32 bytes of key material");
        Self { public_key: BlsPublicKey(secret.sk_to_pk().compress()), secret }
    }

    pub fn public_key(&self) -> BlsPublicKey {
        self.public_key
    }

    pub fn prove_possession(&self) -> BlsSignature {
        BlsSignature(self.secret.sign(&self.public_key.0, POSSESSION_TAG, &[]).compress())
    }
}

impl BlsPublicKey {
    /// Returns `None` for the identity and for anything outside the subgroup.
    pub(crate) fn decompress(&self) -> Option<backend::PublicKey> {
        backend::PublicKey::key_validate(&self.0).ok()
    }

    /// Without this check, a crafted key could cancel the others and forge a quorum.
    pub fn verify_possession(&self, proof: &BlsSignature) -> bool {
        self.decompress().zip(proof.decompress()).is_some_and(|(key, proof)| {
            proof.verify(true, &self.0, POSSESSION_TAG, &[], &key, false) == BLST_SUCCESS
        })
    }

    fn simulate_share(&self, digest: &Digest) -> BlsSignature {
        let mut share = [0; 48];
        share[..32].copy_from_slice(blake3::keyed_hash(&digest.0, &self.0).as_bytes());
        BlsSignature(share)
    }
}

impl BlsSignature {
    fn decompress(&self) -> Option<backend::Signature> {
        backend::Signature::uncompress(&self.0).ok()
    }
}

impl Epoch {
    /// Signs the result of [`crate::hash_vote`].
    pub fn sign_share(&self, key: &BlsSecretKey, digest: &Digest) -> BlsSignature {
        match self.identity().signature_mode() {
            SignatureMode::Real => {
                BlsSignature(key.secret.sign(&digest.0, SIGNATURE_TAG, &[]).compress())
            }
            SignatureMode::Simulated => key.public_key.simulate_share(digest),
        }
    }

    /// Sums `shares` without verifying them. Returns `None` if there is none or one is no point.
    pub fn aggregate_shares(&self, shares: &[BlsSignature]) -> Option<BlsSignature> {
        match self.identity().signature_mode() {
            SignatureMode::Real => {
                let points: Vec<_> =
                    shares.iter().map(BlsSignature::decompress).collect::<Option<_>>()?;
                let points: Vec<_> = points.iter().collect();
                let sum = backend::AggregateSignature::aggregate(&points, false).ok()?;
                Some(BlsSignature(sum.to_signature().compress()))
            }
            SignatureMode::Simulated => shares.iter().copied().reduce(|sum, share| {
                BlsSignature(std::array::from_fn(|index| sum.0[index].wrapping_add(share.0[index])))
            }),
        }
    }

    /// Returns whether `signature` is the sum of the shares of `signers`, who must be members.
    #[must_use]
    pub fn verify_aggregate(
        &self,
        signers: &[ValidatorIndex],
        digest: &Digest,
        signature: &BlsSignature,
    ) -> bool {
        match self.identity().signature_mode() {
            SignatureMode::Real => signature.decompress().is_some_and(|point| {
                let keys: Vec<_> = signers.iter().map(|&signer| self.get_bls_key(signer)).collect();
                point.fast_aggregate_verify(true, &digest.0, SIGNATURE_TAG, &keys) == BLST_SUCCESS
            }),
            SignatureMode::Simulated => {
                let shares: Vec<_> = signers
                    .iter()
                    .map(|&signer| self.get_member(signer).entry.bls_public_key)
                    .map(|key| key.simulate_share(digest))
                    .collect();
                self.aggregate_shares(&shares) == Some(*signature)
            }
        }
    }
}
