//! The part of a chain that no epoch changes.

use crate::ed25519::build_namespaces;
use crate::{Digest, Domain, Genesis, PublicKey, SignatureMode};

/// The context of every signature.
#[derive(Debug)]
pub struct ChainIdentity {
    id: Digest,
    signature_mode: SignatureMode,
    market_public_key: PublicKey,
    namespaces: Vec<Vec<u8>>,
}

impl ChainIdentity {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let id = Digest::hash_value("proofledger/v1/genesis", genesis);
        Self {
            id,
            signature_mode: genesis.parameters.signatures,
            market_public_key: genesis.market_public_key,
            namespaces: build_namespaces(id),
        }
    }

    /// The digest of genesis.
    pub fn id(&self) -> Digest {
        self.id
    }

    pub fn signature_mode(&self) -> SignatureMode {
        self.signature_mode
    }

    /// The market's first signing key.
    pub fn market_public_key(&self) -> PublicKey {
        self.market_public_key
    }

    pub(crate) fn get_namespace(&self, domain: Domain) -> &[u8] {
        &self.namespaces[domain as usize]
    }
}
