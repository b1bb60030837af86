//! Secret keys and their derivation from a seed.

use serde::{Deserialize, Serialize};

use crate::{BlsSecretKey, SigningKey, Stake, ValidatorEntry};

/// The secret of any participant: an RFC 8032 Ed25519 seed.
#[derive(Clone, Serialize, Deserialize)]
pub struct SecretSeed(#[serde(with = "hex::serde::no_prefix")] pub [u8; 32]);

impl SecretSeed {
    pub fn generate() -> Self {
        Self(rand::random())
    }

    pub fn to_signing_key(&self) -> SigningKey {
        SigningKey::from_seed(&self.0)
    }
}

/// The secret keys of a validator.
#[derive(Clone)]
pub struct ValidatorKeys {
    /// Signs blocks and receipts.
    pub signing_key: SigningKey,
    /// Signs checkpoints.
    pub bls_key: BlsSecretKey,
    /// Authenticates TLS connections between validators.
    pub transport_seed: SecretSeed,
}

impl ValidatorKeys {
    pub fn from_seed(seed: &SecretSeed) -> Self {
        Self {
            signing_key: seed.to_signing_key(),
            bls_key: BlsSecretKey::from_seed(&blake3::derive_key("proofledger/v1/bls", &seed.0)),
            transport_seed: SecretSeed(blake3::derive_key("proofledger/v1/transport", &seed.0)),
        }
    }

    /// Returns the public genesis entry for these keys, with empty addresses.
    pub fn build_entry(&self, name: String, stake: Stake) -> ValidatorEntry {
        ValidatorEntry {
            name,
            stake,
            public_key: self.signing_key.public_key(),
            transport_public_key: self.transport_seed.to_signing_key().public_key(),
            bls_public_key: self.bls_key.public_key(),
            bls_proof_of_possession: self.bls_key.prove_possession(),
            peer_address: String::new(),
            api_url: String::new(),
        }
    }
}
