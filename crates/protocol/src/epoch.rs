//! A span of the chain with one protocol version, one committee and one set of parameters.

use std::sync::Arc;

use macro_rules_attribute::apply;

use crate::genesis::validate_validators;
use crate::{
    CertifiedCheckpoint, ChainIdentity, CheckpointIndex, Committee, Digest, EpochIdentity,
    EpochIndex, Genesis, GenesisError, Incarnation, Limits, MAX_VALIDATOR_ID, Parameters,
    ProtocolConfig, ProtocolVersion, PublicKey, Restart, Roster, Round, SchemeRange, SignatureMode,
    ValidatorEntry, ValidatorId, ValidatorIndex, VerificationError,
};

/// A validator of one epoch. The digest of the epoch does not cover the entry's addresses.
#[apply(wire_type)]
pub struct Member {
    pub id: ValidatorId,
    pub entry: ValidatorEntry,
}

/// The definition of an epoch. The closing checkpoint of its predecessor holds its digest.
#[apply(json_type)]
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
    /// Absent before the first restart.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub incarnation: Option<Incarnation>,
}

impl_prefixed_encoding! {
    EpochDescriptor, marker: EpochIndex(u32::MAX), prefix: incarnation,
    fields: index, protocol_version, first_round, first_checkpoint, parameters, validators,
    earlier_schemes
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
            incarnation: None,
        }
    }

    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value("proofledger/v2/epoch", self)
    }

    pub fn compute_identity(&self, chain_id: Digest) -> EpochIdentity {
        let Incarnation { generation, incarnation_id } =
            self.incarnation.unwrap_or(Incarnation::from_chain_id(chain_id));
        let members = self.validators.iter().map(|Member { id, entry }| {
            (id, entry.stake, entry.public_key, entry.transport_public_key, entry.bls_public_key)
        });
        let committee_digest =
            Digest::hash_value("proofledger/v5/committee", &Vec::from_iter(members));
        EpochIdentity { epoch: self.index, generation, incarnation_id, committee_digest }
    }
}

/// An epoch's certified closing checkpoint, with the epoch that it names. It is a *restart manifest*
/// if that checkpoint states a restart.
#[apply(wire_type)]
pub struct Handover {
    pub certified: CertifiedCheckpoint,
    pub next_epoch: EpochDescriptor,
}

impl Handover {
    pub fn get_restart(&self) -> Option<Restart> {
        self.certified.checkpoint.get_restart()
    }

    /// Returns a copy without the validators' addresses, which no signature covers.
    pub fn clone_signed(&self) -> Self {
        crate::decode(&crate::encode(self)).expect("the encoding is canonical")
    }
}

/// A validated [`EpochDescriptor`] with the values derived from it.
#[derive(Debug)]
pub struct Epoch {
    identity: Arc<ChainIdentity>,
    epoch_identity: EpochIdentity,
    /// That of genesis, which every format without an [`EpochIdentity`] implies.
    genesis_committee_digest: Digest,
    descriptor: EpochDescriptor,
    committee: Committee,
    roster: Roster,
    /// By [`ValidatorId`].
    indexes: Vec<Option<ValidatorIndex>>,
    config: ProtocolConfig,
    /// Empty under [`SignatureMode::Simulated`].
    bls_keys: Vec<blst::min_sig::PublicKey>,
}

impl Epoch {
    /// Validates `descriptor`, including the proof of possession of every BLS key that `previous` lacks.
    pub(crate) fn new(
        identity: Arc<ChainIdentity>,
        descriptor: EpochDescriptor,
        limits: Limits,
        previous: Option<&Self>,
    ) -> Result<Self, GenesisError> {
        let EpochDescriptor { protocol_version, ref parameters, ref validators, .. } = descriptor;
        let entries = validators.iter().map(|member| &member.entry);
        let verified = previous.map_or(&[][..], |epoch| &epoch.descriptor.validators);
        parameters.validate()?;
        validate_validators(entries.clone(), |key| {
            identity.signature_mode() == SignatureMode::Real
                && !verified.iter().any(|member| member.entry.bls_public_key == *key)
        })?;
        let committee = Committee::new(entries.clone().map(|entry| entry.stake).collect());
        let roster = Roster::from_members(validators.iter().map(|it| (it.id, it.entry.stake)));
        let mut indexes = Vec::new();
        for (index, Member { id, .. }) in committee.iter_validators().zip(validators) {
            indexes.resize(indexes.len().max(id.to_usize() + 1), None);
            if *id > MAX_VALIDATOR_ID || indexes[id.to_usize()].replace(index).is_some() {
                return Err(GenesisError::InvalidValidatorId(*id));
            }
        }
        let bls_keys = entries
            .filter(|_| identity.signature_mode() == SignatureMode::Real)
            .map(|entry| entry.bls_public_key.decompress().expect("validation checked the key"))
            .collect();
        let config = ProtocolConfig::new(protocol_version, parameters.clone(), limits);
        parameters.check_version(protocol_version)?;
        let epoch_identity = descriptor.compute_identity(identity.id());
        let genesis_committee_digest = previous
            .map_or(epoch_identity.committee_digest, |epoch| epoch.genesis_committee_digest);
        Ok(Self {
            identity,
            epoch_identity,
            genesis_committee_digest,
            descriptor,
            committee,
            roster,
            indexes,
            config,
            bls_keys,
        })
    }

    /// Returns the epoch of `descriptor`, which the caller has authenticated.
    pub fn build_successor(&self, descriptor: EpochDescriptor) -> Result<Self, GenesisError> {
        Self::new(self.identity.clone(), descriptor, self.config.limits, Some(self))
    }

    /// Returns the next epoch if this one's committee has certified `handover`.
    pub fn verify_handover(&self, handover: &Handover) -> Result<Self, VerificationError> {
        let Handover { certified, next_epoch } = handover;
        let error = VerificationError::InvalidHandover(certified.checkpoint.index);
        if certified.checkpoint.get_next_epoch_digest() != Some(next_epoch.compute_digest()) {
            return Err(error);
        }
        self.verify_checkpoint(certified)?;
        let next = self.build_successor(next_epoch.clone()).ok();
        next.filter(|next| self.is_valid_successor(next, certified)).ok_or(error)
    }

    /// Only a restart changes the incarnation, and it never changes the committee.
    fn is_valid_successor(&self, next: &Self, closing: &CertifiedCheckpoint) -> bool {
        let (before, after) = (self.epoch_identity, next.epoch_identity);
        let is_valid_restart = |restart: Restart| {
            after.get_incarnation() == restart.incarnation
                && after.generation > before.generation
                && after.committee_digest == before.committee_digest
                && next.config.has_epoch_identity
                && closing.checkpoint.index.0.checked_add(1)
                    == Some(next.descriptor.first_checkpoint.0)
        };
        let keeps_incarnation = next.descriptor.incarnation == self.descriptor.incarnation;
        before.epoch.0.checked_add(1) == Some(after.epoch.0)
            && closing.checkpoint.get_restart().map_or(keeps_incarnation, is_valid_restart)
    }

    pub fn epoch_identity(&self) -> EpochIdentity {
        self.epoch_identity
    }

    /// Returns whether `other` has the same members, stakes and keys, in the same order.
    pub fn has_committee_of(&self, other: &Self) -> bool {
        self.epoch_identity.committee_digest == other.epoch_identity.committee_digest
    }

    pub fn members(&self) -> &[Member] {
        &self.descriptor.validators
    }

    /// Returns the identity that this epoch's formats contain. They have none before version 5.
    pub fn get_stated_identity(&self) -> Option<EpochIdentity> {
        self.config.has_epoch_identity.then_some(self.epoch_identity)
    }

    /// Returns the identity of epoch `epoch` of this chain, for a format that states none.
    pub fn get_implied_identity(&self, epoch: EpochIndex) -> EpochIdentity {
        let Incarnation { generation, incarnation_id } =
            Incarnation::from_chain_id(self.chain_id());
        EpochIdentity {
            epoch,
            generation,
            incarnation_id,
            committee_digest: self.genesis_committee_digest,
        }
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

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// Returns the identifier of `validator`, which must be in the committee.
    pub fn get_id(&self, validator: ValidatorIndex) -> ValidatorId {
        self.roster.members()[validator.to_usize()]
    }

    /// Returns the index of validator `id`, if it is a member.
    pub fn find_index(&self, id: ValidatorId) -> Option<ValidatorIndex> {
        *self.indexes.get(id.to_usize())?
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
