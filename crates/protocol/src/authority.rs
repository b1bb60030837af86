//! The market's offline keys, and the operations that only they can authorize.

use macro_rules_attribute::apply;

use crate::{
    Amount, ChainIdentity, CommitteeProposal, Digest, Domain, MAX_VALIDATORS, ParameterProposal,
    Period, ProposalKind, ProviderId, PublicKey, Signature, SignedMessage, SigningKey, Submission,
    SubmissionBody,
};

/// The most keys of an [`Authority`].
pub const MAX_AUTHORITY_KEYS: usize = 16;
/// The most signatures of one operation: those of two authorities, or of one and a committee.
pub const MAX_APPROVALS: usize = 2 * MAX_AUTHORITY_KEYS + MAX_VALIDATORS;
/// The most entries of one `set_withdrawn_total`.
pub const MAX_WITHDRAWN_TOTALS: usize = 1024;

/// A signature that names its key, so that its validity depends on no state.
#[apply(wire_type)]
#[derive(Copy)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    pub public_key: PublicKey,
    pub signature: Signature,
}

impl ChainIdentity {
    pub fn sign_approval(&self, key: &SigningKey, digest: &Digest) -> Approval {
        let signature = self.sign_message(Domain::Approval, key, &digest.0);
        Approval { public_key: key.public_key(), signature }
    }

    /// Returns whether each of `approvals` is a valid signature of `digest`.
    #[must_use]
    pub fn verify_approvals(&self, digest: &Digest, approvals: &[Approval]) -> bool {
        let batch = approvals.iter().map(|&Approval { public_key, signature }| SignedMessage {
            public_key,
            message: &digest.0,
            signature,
        });
        self.verify_signatures(Domain::Approval, &Vec::from_iter(batch))
    }
}

/// Any `threshold` of `public_keys` can authorize an [`AuthorityOperation`].
#[apply(wire_type)]
#[serde(deny_unknown_fields)]
pub struct Authority {
    pub threshold: u8,
    pub public_keys: Vec<PublicKey>,
}

impl Authority {
    /// Returns whether it has 1 to 16 distinct valid keys, and a threshold that they can reach.
    pub fn is_valid(&self) -> bool {
        let keys = &self.public_keys;
        let is_valid_key =
            |(index, key): (usize, &PublicKey)| key.is_valid() && !keys[..index].contains(key);
        keys.len() <= MAX_AUTHORITY_KEYS
            && (1..=keys.len()).contains(&self.threshold.into())
            && keys.iter().enumerate().all(is_valid_key)
    }

    /// Returns how many of the keys have signed `operation`. A repeated signer counts once.
    pub fn count_approvals(&self, operation: &AuthorityOperation) -> usize {
        self.public_keys.iter().filter(|key| operation.is_approved_by(key)).count()
    }
}

#[apply(wire_type)]
#[derive(Copy)]
#[serde(deny_unknown_fields)]
pub struct WithdrawnTotal {
    pub provider: ProviderId,
    pub withdrawn_total: Amount,
}

/// What an [`AuthorityOperation`] does.
#[apply(wire_type)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum AuthorityAction {
    SetAuthority(Authority),
    RotateMarketKey { public_key: PublicKey },
    SetWithdrawnTotal { totals: Vec<WithdrawnTotal> },
    ProposeCommittee(CommitteeProposal),
    ProposeParameters(ParameterProposal),
    CancelProposal { kind: ProposalKind },
}

impl AuthorityAction {
    /// Returns the digest of the committee of which a quorum must sign too, if one must.
    pub fn get_approving_committee(&self) -> Option<Digest> {
        match self {
            Self::ProposeCommittee(proposal) => Some(proposal.committee_digest),
            Self::ProposeParameters(proposal) => Some(proposal.committee_digest),
            _ => None,
        }
    }

    /// Returns the keys that must sign beside the threshold of `authority`. A mistyped key would
    /// otherwise lock the market out.
    pub fn list_new_keys(&self, authority: &Authority) -> Vec<PublicKey> {
        match self {
            Self::SetAuthority(Authority { public_keys, .. }) => {
                let keys = public_keys.iter().filter(|key| !authority.public_keys.contains(key));
                keys.copied().collect()
            }
            &Self::RotateMarketKey { public_key } => vec![public_key],
            _ => Vec::new(),
        }
    }
}

/// An operation of the market's authority. `sequence` is the count of its earlier operations.
#[apply(wire_type)]
#[serde(deny_unknown_fields)]
pub struct AuthorityOperation {
    pub sequence: u64,
    /// The last period in which the operation can count.
    pub expiry_period: Period,
    pub operation: AuthorityAction,
    /// Each covers the digest of the other fields.
    pub signatures: Vec<Approval>,
}

impl AuthorityOperation {
    /// Returns the digest that every key signs. It identifies the operation, whoever has signed.
    pub fn compute_digest(&self) -> Digest {
        let terms = (self.sequence, self.expiry_period, &self.operation);
        Digest::hash_value("proofledger/v5/authority-operation", &terms)
    }

    /// Adds the signature of `key`, in place of any earlier one by it.
    pub fn add_signature(&mut self, identity: &ChainIdentity, key: &SigningKey) {
        self.signatures.retain(|approval| approval.public_key != key.public_key());
        self.signatures.push(identity.sign_approval(key, &self.compute_digest()));
    }

    /// Returns whether a signature names `public_key`. [`SubmissionBody::verify_approvals`] checks them.
    pub fn is_approved_by(&self, public_key: &PublicKey) -> bool {
        self.signatures.iter().any(|approval| approval.public_key == *public_key)
    }
}

/// The operation has no single signer, so validators ignore the submission's own signature.
impl From<AuthorityOperation> for Submission {
    fn from(operation: AuthorityOperation) -> Self {
        Self { body: SubmissionBody::Authority(Box::new(operation)), signature: Signature([0; 64]) }
    }
}
