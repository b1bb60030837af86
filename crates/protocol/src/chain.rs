//! A validated genesis: the context of every signature.

use crate::ed25519::build_namespaces;
use crate::{
    Committee, Digest, Domain, Genesis, GenesisError, LimitError, Limits, Parameters, PublicKey,
    SignatureMode, ValidatorEntry, ValidatorIndex,
};

/// A validated [`Genesis`] with the values derived from it.
#[derive(Debug)]
pub struct Chain {
    genesis: Genesis,
    id: Digest,
    committee: Committee,
    limits: Limits,
    namespaces: [Vec<u8>; 3],
    /// Empty under [`SignatureMode::Simulated`].
    bls_keys: Vec<blst::min_sig::PublicKey>,
}

impl Chain {
    /// Validates `genesis`, including every BLS proof of possession.
    pub fn new(genesis: Genesis) -> Result<Self, GenesisError> {
        genesis.validate()?;
        let id = Digest::hash_value("proofledger/v1/genesis", &genesis);
        let validators = genesis.validators.iter();
        let committee = Committee::new(validators.clone().map(|entry| entry.stake).collect());
        let bls_keys = validators
            .filter(|_| genesis.parameters.signatures == SignatureMode::Real)
            .map(|entry| entry.bls_public_key.decompress().expect("validation checked the key"))
            .collect();
        let limits = Limits::default();
        Ok(Self { id, committee, limits, namespaces: build_namespaces(id), bls_keys, genesis })
    }

    /// Replaces the default limits, for tests. Every validator of the network needs the same.
    pub fn with_limits(self, limits: Limits) -> Result<Self, LimitError> {
        limits.validate().map(|()| Self { limits, ..self })
    }

    pub fn limits(&self) -> &Limits {
        &self.limits
    }

    /// The digest of genesis.
    pub fn id(&self) -> Digest {
        self.id
    }

    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub fn parameters(&self) -> &Parameters {
        &self.genesis.parameters
    }

    pub fn committee(&self) -> &Committee {
        &self.committee
    }

    pub fn get_validator(&self, validator: ValidatorIndex) -> Option<&ValidatorEntry> {
        self.genesis.validators.get(validator.to_usize())
    }

    /// Returns the validator that signs blocks with `public_key`.
    pub fn find_validator(&self, public_key: &PublicKey) -> Option<ValidatorIndex> {
        let mut entries = self.committee.iter_validators().zip(&self.genesis.validators);
        entries.find(|(_, entry)| entry.public_key == *public_key).map(|(index, _)| index)
    }

    pub(crate) fn get_namespace(&self, domain: Domain) -> &[u8] {
        &self.namespaces[domain as usize]
    }

    pub(crate) fn get_bls_key(&self, validator: ValidatorIndex) -> &blst::min_sig::PublicKey {
        &self.bls_keys[validator.to_usize()]
    }
}
