//! Ed25519 signatures under the ZIP-215 rules, for which batch and single verification agree.

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing as backend;
use commonware_parallel::Sequential;
use curve25519_dalek::edwards::CompressedEdwardsY;

use crate::{ChainIdentity, Digest, SignatureMode};

/// Smaller batches cost more per signature than single verification.
const MIN_BATCH_SIZE: usize = 5;

byte_array_type!(
    /// An Ed25519 public key.
    PublicKey,
    32
);
byte_array_type!(
    /// An Ed25519 signature.
    Signature,
    64
);

impl PublicKey {
    /// Returns false for a non-point, and for a small-order point, for which anyone can sign.
    pub fn is_valid(&self) -> bool {
        CompressedEdwardsY(self.0).decompress().is_some_and(|point| !point.is_small_order())
    }
}

/// An Ed25519 secret key.
#[derive(Clone)]
pub struct SigningKey {
    secret: backend::SigningKey,
    public_key: PublicKey,
}

impl SigningKey {
    /// Expands an RFC 8032 seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let secret: backend::SigningKey = to_backend(seed);
        let encoded = secret.verifying_key().as_ref().try_into().expect("a key has 32 bytes");
        Self { secret, public_key: PublicKey(encoded) }
    }

    pub fn public_key(&self) -> PublicKey {
        self.public_key
    }
}

/// The kind of a signed message. A signature is valid for one kind on one chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Domain {
    Block,
    Submission,
    Receipt,
    Credential,
    Promise,
    HandshakeCredential,
    EpochReceipt,
    VotedPeriod,
    Approval,
    Address,
    RetrievalRequest,
    RetrievalPermission,
    Endorsement,
}

/// Returns the namespace of each [`Domain`], in declaration order.
pub(crate) fn build_namespaces(chain_id: Digest) -> Vec<Vec<u8>> {
    [
        "proofledger/v1/block",
        "proofledger/v1/submission",
        "proofledger/v1/receipt",
        "proofledger/v2/credential",
        "proofledger/v3/promise",
        "proofledger/v3/handshake-credential",
        "proofledger/v5/receipt",
        "proofledger/v5/voted-period",
        "proofledger/v5/approval",
        "proofledger/v5/address",
        "proofledger/v5/retrieval-request",
        "proofledger/v5/retrieval-permission",
        "proofledger/v5/endorsement",
    ]
    .map(|tag| [tag.as_bytes(), &chain_id.0].concat())
    .into()
}

/// One signature to verify.
#[derive(Clone, Copy, Debug)]
pub struct SignedMessage<'a> {
    pub public_key: PublicKey,
    pub message: &'a [u8],
    pub signature: Signature,
}

impl ChainIdentity {
    /// Signs `length(namespace) || namespace || message`, where the length is one byte.
    pub fn sign_message(&self, domain: Domain, key: &SigningKey, message: &[u8]) -> Signature {
        match self.signature_mode() {
            SignatureMode::Real => {
                let signature = key.secret.sign(self.get_namespace(domain), message);
                Signature(signature.as_ref().try_into().expect("a signature has 64 bytes"))
            }
            SignatureMode::Simulated => self.simulate_signature(domain, &key.public_key, message),
        }
    }

    #[must_use]
    pub fn verify_signature(&self, domain: Domain, signed: &SignedMessage) -> bool {
        self.verify_signatures(domain, std::slice::from_ref(signed))
    }

    /// Returns whether every signature of `batch` is valid. An empty batch is valid.
    #[must_use]
    pub fn verify_signatures(&self, domain: Domain, batch: &[SignedMessage]) -> bool {
        match self.signature_mode() {
            SignatureMode::Real => verify_batch(self.get_namespace(domain), batch),
            SignatureMode::Simulated => batch.iter().all(|signed| {
                self.simulate_signature(domain, &signed.public_key, signed.message)
                    == signed.signature
            }),
        }
    }

    /// Like [`Self::verify_signatures`] for real signatures, with the reference implementation.
    #[doc(hidden)]
    #[must_use]
    pub fn verify_without_ifma(&self, domain: Domain, batch: &[SignedMessage]) -> bool {
        verify_with_reference(self.get_namespace(domain), batch)
    }

    /// A keyed hash that anyone can compute. It detects corruption and a wrong key, not forgery.
    fn simulate_signature(&self, domain: Domain, key: &PublicKey, message: &[u8]) -> Signature {
        let hash_key = std::array::from_fn(|index| key.0[index] ^ self.id().0[index]);
        let mut signature = [domain as u8; 64];
        signature[..32].copy_from_slice(blake3::keyed_hash(&hash_key, message).as_bytes());
        Signature(signature)
    }
}

/// Returns the bytes that a signature of `message` in `namespace` covers.
pub(crate) fn prefix_namespace(namespace: &[u8], message: &[u8]) -> Vec<u8> {
    [&[namespace.len() as u8], namespace, message].concat()
}

/// Returns whether every signature of `batch` is valid in `namespace`.
pub(crate) fn verify_batch(namespace: &[u8], batch: &[SignedMessage]) -> bool {
    if lacks_ifma() {
        return verify_with_reference(namespace, batch);
    }
    let entries = batch.iter().map(|SignedMessage { public_key, message, signature }| {
        let public_key: backend::VerifyingKey = to_backend(&public_key.0);
        (namespace, *message, public_key, to_backend::<backend::Signature>(&signature.0))
    });
    if batch.len() < MIN_BATCH_SIZE {
        return { entries }.all(|(namespace, message, public_key, signature)| {
            public_key.verify(namespace, message, &signature)
        });
    }
    backend::VerifyingKey::verify_batch(
        &mut rand::rng(),
        &Vec::from_iter(entries),
        |_, (namespace, message, public_key, signature)| BatchEntry {
            namespace,
            message,
            public_key,
            signature,
        },
        &Sequential,
    )
}

/// Uses the reference implementation of ZIP-215. It uses AVX2, where the main backend takes twice as
/// long for up to 20 signatures.
fn verify_with_reference(namespace: &[u8], batch: &[SignedMessage]) -> bool {
    let to_item = |SignedMessage { public_key, message, signature }: &SignedMessage| {
        let bytes = prefix_namespace(namespace, message);
        ed25519_zebra::batch::Item::from((public_key.0.into(), signature.0.into(), &bytes))
    };
    if batch.len() < 2 {
        return batch.iter().all(|signed| to_item(signed).verify_single().is_ok());
    }
    let mut verifier = ed25519_zebra::batch::Verifier::new();
    batch.iter().for_each(|signed| verifier.queue(to_item(signed)));
    verifier.verify(rand::rng()).is_ok()
}

/// Returns whether this is an x86 processor for which the main backend has no SIMD code.
fn lacks_ifma() -> bool {
    #[cfg(target_arch = "x86_64")]
    return !is_x86_feature_detected!("avx512ifma");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

fn to_backend<T: DecodeExt<()>>(bytes: &[u8]) -> T {
    T::decode(Copying(bytes)).expect("every byte string of the fixed length decodes")
}
