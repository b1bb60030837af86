//! A span of the chain with one protocol version, one committee and one set of parameters.

use std::sync::Arc;

use macro_rules_attribute::apply;

use crate::genesis::validate_validators;
use crate::{
    CertifiedCheckpoint, ChainIdentity, CheckpointIndex, Committee, Digest, EpochIndex, Genesis,
    GenesisError, Limits, Parameters, ProtocolConfig, ProtocolVersion, PublicKey, Round,
    SchemeRange, SignatureMode, ValidatorEntry, ValidatorId, ValidatorIndex, VerificationError,
};

/// A validator of one epoch. The digest of the epoch does not cover the entry's addresses.
#[apply(wire_type)]
pub struct Member {
    pub id: ValidatorId,
    pub entry: ValidatorEntry,
}

/// The definition of an epoch. The closing checkpoint of its predecessor holds its digest.
#[apply(wire_type)]
pub struct EpochDescriptor {
    pub index: EpochIndex,
    pub protocol_version: ProtocolVersion,
    /// The round of the blocks that have no parents.
    pub first_round: Round,
    pub first_checkpoint: CheckpointIndex,
    pub parameters: Parameters,
    /// In the order of their [`ValidatorIndex`].
    pub validators: Vec<Member>,
    /// The slots that were created under an earlier `parameters.proof_scheme`, in ascending order.
    pub earlier_schemes: Vec<SchemeRange>,
}

impl EpochDescriptor {
    pub(crate) fn from_genesis(genesis: &Genesis) -> Self {
        let entries = genesis.validators.iter().cloned().zip(0..=u16::MAX);
        Self {
            index: EpochIndex(0),
            protocol_version: genesis.version,
            first_round: Round(1),
            first_checkpoint: CheckpointIndex(1),
            parameters: genesis.parameters.clone(),
            validators: entries.map(|(entry, id)| Member { id: ValidatorId(id), entry }).collect(),
            earlier_schemes: Vec::new(),
        }
    }

    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value("proofledger/v2/epoch", self)
    }
}

/// An epoch's certified closing checkpoint, with the epoch that it names.
#[apply(wire_type)]
pub struct Handover {
    pub certified: CertifiedCheckpoint,
    pub next_epoch: EpochDescriptor,
}

/// A validated [`EpochDescriptor`] with the values derived from it.
#[derive(Debug)]
pub struct Epoch {
    identity: Arc<ChainIdentity>,
    descriptor: EpochDescriptor,
    committee: Committee,
    config: ProtocolConfig,
    /// Empty under [`SignatureMode::Simulated`].
    bls_keys: Vec<blst::min_sig::PublicKey>,
}

impl Epoch {
    /// Validates `descriptor`, including the proof of possession of every BLS key that `verified` lacks.
    pub(crate) fn new(
        identity: Arc<ChainIdentity>,
        descriptor: EpochDescriptor,
        limits: Limits,
        verified: &[Member],
    ) -> Result<Self, GenesisError> {
        let EpochDescriptor { protocol_version, ref parameters, ref validators, .. } = descriptor;
        let entries = validators.iter().map(|member| &member.entry);
        parameters.validate()?;
        validate_validators(entries.clone(), |key| {
            identity.signature_mode() == SignatureMode::Real
                && !verified.iter().any(|member| member.entry.bls_public_key == *key)
        })?;
        let committee = Committee::new(entries.clone().map(|entry| entry.stake).collect());
        let bls_keys = entries
            .filter(|_| identity.signature_mode() == SignatureMode::Real)
            .map(|entry| entry.bls_public_key.decompress().expect("validation checked the key"))
            .collect();
        let config = ProtocolConfig::new(protocol_version, parameters.clone(), limits);
        parameters.check_version(protocol_version)?;
        Ok(Self { identity, descriptor, committee, config, bls_keys })
    }

    /// Returns the epoch of `descriptor`, which the caller has authenticated.
    pub fn build_successor(&self, descriptor: EpochDescriptor) -> Result<Self, GenesisError> {
        Self::new(
            self.identity.clone(),
            descriptor,
            self.config.limits,
            &self.descriptor.validators,
        )
    }

    /// Returns the next epoch if this one's committee has certified `handover`.
    pub fn verify_handover(&self, handover: &Handover) -> Result<Self, VerificationError> {
        let Handover { certified, next_epoch } = handover;
        let error = VerificationError::InvalidHandover(certified.checkpoint.index);
        if certified.checkpoint.get_next_epoch_digest() != Some(next_epoch.compute_digest()) {
            return Err(error);
        }
        self.verify_checkpoint(certified)?;
        self.build_successor(next_epoch.clone()).or(Err(error))
    }

    pub fn identity(&self) -> &ChainIdentity {
        &self.identity
    }

    pub fn chain_id(&self) -> Digest {
        self.identity.id()
    }

    pub fn index(&self) -> EpochIndex {
        self.descriptor.index
    }

    pub fn descriptor(&self) -> &EpochDescriptor {
        &self.descriptor
    }

    pub fn committee(&self) -> &Committee {
        &self.committee
    }

    pub fn config(&self) -> &ProtocolConfig {
        &self.config
    }

    pub fn parameters(&self) -> &Parameters {
        &self.config.parameters
    }

    pub fn limits(&self) -> &Limits {
        &self.config.limits
    }

    /// Returns the validator at index `validator`, which must be in the committee.
    pub fn get_member(&self, validator: ValidatorIndex) -> &Member {
        &self.descriptor.validators[validator.to_usize()]
    }

    pub fn get_validator(&self, validator: ValidatorIndex) -> Option<&ValidatorEntry> {
        self.committee.contains(validator).then(|| &self.get_member(validator).entry)
    }

    /// Returns the index of the first member that satisfies `predicate`.
    pub fn find_member(&self, predicate: impl Fn(&Member) -> bool) -> Option<ValidatorIndex> {
        self.committee.iter_validators().find(|&index| predicate(self.get_member(index)))
    }

    /// Returns the validator that signs blocks with `public_key`.
    pub fn find_validator(&self, public_key: &PublicKey) -> Option<ValidatorIndex> {
        self.find_member(|member| member.entry.public_key == *public_key)
    }

    pub(crate) fn get_bls_key(&self, validator: ValidatorIndex) -> &blst::min_sig::PublicKey {
        &self.bls_keys[validator.to_usize()]
    }
}
