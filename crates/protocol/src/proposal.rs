//! Changes of the committee and of the parameters. Each needs the market's authority and a quorum of
//! the validators, and ends an epoch.

use macro_rules_attribute::apply;

use crate::{
    Amount, AuthorityOperation, Digest, Epoch, EpochDescriptor, GenesisError, Member, Parameters,
    Stake, ValidatorEntry, ValidatorId,
};

/// The longest name that a proposal can give a validator.
pub const MAX_NAME_BYTES: usize = 128;

#[apply(wire_type)]
#[derive(Copy, derive_more::Display)]
#[serde(rename_all = "snake_case")]
pub enum ProposalKind {
    #[display("committee")]
    Committee,
    #[display("parameters")]
    Parameters,
}

#[apply(wire_type)]
#[serde(deny_unknown_fields)]
pub struct CommitteeProposal {
    /// That of the committee that approves the proposal, and that it replaces.
    pub committee_digest: Digest,
    /// All members of the next committee.
    pub validators: Vec<Member>,
}

/// An absent value stays as it is.
#[apply(wire_type)]
#[derive(Copy, Default)]
#[serde(deny_unknown_fields)]
pub struct ParameterProposal {
    /// That of the committee that approves the proposal.
    pub committee_digest: Digest,
    pub slash_amount: Option<Amount>,
    pub eviction_miss_count: Option<u32>,
    pub provider_extent_limit: Option<u32>,
}

/// Why the ledger rejects a proposal.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposalError {
    #[error(transparent)]
    Invalid(#[from] GenesisError),
    #[error("the proposal changes nothing")]
    Unchanged,
    #[error(
        "validator {0} has other keys than now; to rotate keys, replace it with a new validator"
    )]
    ChangedKeys(ValidatorId),
    #[error("new validator {id} has a key that validator {owner} has or had")]
    ReusedKey { id: ValidatorId, owner: ValidatorId },
    #[error("a new validator has the identifier {actual}, expected consecutive ones from {first}")]
    UnexpectedId { actual: ValidatorId, first: ValidatorId },
    #[error("the name of validator {0} has more than {MAX_NAME_BYTES} bytes")]
    LongName(ValidatorId),
    #[error(
        "the leaving validators hold stake {leaving} of {total}, which must be less than 1/3; \
         add validators first, or remove them in several steps"
    )]
    ExcessiveLeavingStake { leaving: Stake, total: Stake },
    #[error("slash_amount is {proposed}, but may be at most twice the current {current}")]
    ExcessiveSlashAmount { proposed: Amount, current: Amount },
}

impl ValidatorEntry {
    fn list_keys(&self) -> [&[u8]; 3] {
        [&self.public_key.0, &self.transport_public_key.0, &self.bls_public_key.0]
    }
}

impl Epoch {
    /// Returns the identifier of the next validator to join. `retired` has all former members.
    pub fn get_next_validator_id(&self, retired: &[Member]) -> ValidatorId {
        let ids = self.members().iter().chain(retired).map(|member| member.id.0 + 1);
        ValidatorId(ids.max().expect("a committee is not empty"))
    }

    /// Returns the stake of the members that a signature of `operation` names.
    pub fn sum_approving_stake(&self, operation: &AuthorityOperation) -> Stake {
        let entries = self.members().iter().map(|member| &member.entry);
        entries.filter(|entry| operation.is_approved_by(&entry.public_key)).map(|it| it.stake).sum()
    }
}

impl CommitteeProposal {
    /// Iterates over the proposed members that `epoch` lacks.
    pub fn iter_candidates<'a>(
        &'a self,
        epoch: &'a Epoch,
    ) -> impl Iterator<Item = &'a Member> + Clone {
        self.validators.iter().filter(|member| !epoch.roster().contains(member.id))
    }

    /// Iterates over the members of `epoch` that the proposal lacks.
    pub fn iter_leaving<'a>(&'a self, epoch: &'a Epoch) -> impl Iterator<Item = &'a Member> {
        epoch.members().iter().filter(|member| self.validators.iter().all(|it| it.id != member.id))
    }

    /// Checks that the proposed committee may follow `epoch`. `retired` has all former members.
    pub fn validate(&self, epoch: &Epoch, retired: &[Member]) -> Result<(), ProposalError> {
        let validators = self.validators.clone();
        let next =
            epoch.build_successor(EpochDescriptor { validators, ..epoch.descriptor().clone() })?;
        if next.has_committee_of(epoch) {
            return Err(ProposalError::Unchanged);
        }
        let first = epoch.get_next_validator_id(retired);
        let new_ids = first.to_usize()..first.to_usize() + self.iter_candidates(epoch).count();
        for &Member { id, ref entry } in &self.validators {
            let current = epoch.find_index(id).map(|index| &epoch.get_member(index).entry);
            if entry.name.len() > MAX_NAME_BYTES && current.is_none_or(|it| it.name != entry.name) {
                return Err(ProposalError::LongName(id));
            }
            if let Some(current) = current {
                if current.list_keys() != entry.list_keys() {
                    return Err(ProposalError::ChangedKeys(id));
                }
            } else if !new_ids.contains(&id.to_usize()) {
                return Err(ProposalError::UnexpectedId { actual: id, first });
            } else if let Some(owner) = epoch.members().iter().chain(retired).find(|other| {
                other.entry.list_keys().iter().any(|key| entry.list_keys().contains(key))
            }) {
                return Err(ProposalError::ReusedKey { id, owner: owner.id });
            }
        }
        // Honest validators with more than 1/3 of stake hold the closing state, so one of them stays.
        let total = epoch.roster().total_stake();
        let leaving: Stake = self.iter_leaving(epoch).map(|member| member.entry.stake).sum();
        match epoch.roster().is_quorum(total - leaving) {
            true => Ok(()),
            false => Err(ProposalError::ExcessiveLeavingStake { leaving, total }),
        }
    }
}

impl ParameterProposal {
    pub fn apply_to(&self, parameters: &Parameters) -> Parameters {
        Parameters {
            slash_amount: self.slash_amount.unwrap_or(parameters.slash_amount),
            eviction_miss_count: self.eviction_miss_count.unwrap_or(parameters.eviction_miss_count),
            provider_extent_limit: self.provider_extent_limit.or(parameters.provider_extent_limit),
            ..parameters.clone()
        }
    }

    /// Checks that the proposal may change `parameters`.
    pub fn validate(&self, parameters: &Parameters) -> Result<(), ProposalError> {
        let next = self.apply_to(parameters);
        next.validate()?;
        let (proposed, current) = (next.slash_amount, parameters.slash_amount);
        if proposed > current.saturating_mul(2) {
            return Err(ProposalError::ExcessiveSlashAmount { proposed, current });
        }
        if next == *parameters { Err(ProposalError::Unchanged) } else { Ok(()) }
    }
}
