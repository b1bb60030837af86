//! What clients sign and submit.

use macro_rules_attribute::apply;

use crate::{
    Amount, Chain, ChainIdentity, ChallengeId, CompactAdoption, CustomerId, CustomerRecord, Digest,
    Domain, Evidence, Obligation, Period, ProtocolVersion, ProviderId, ProviderRecord, Round,
    Signature, SigningKey, SlotAcceptance, SlotId, SlotRecord, encode,
};

/// The most proofs under one signature.
pub const MAX_PROOFS_PER_SUBMISSION: usize = 4096;

#[apply(wire_type)]
pub struct SlotProof {
    pub slot: SlotId,
    pub evidence: Evidence,
}

/// A change to the registry. New identifiers are explicit, and must be the next unused ones.
/// `deposit` is `add_collateral` with a `reference` that the ledger credits once. `end_grace` ends the
/// grace after a restart, if there is one.
#[apply(wire_type)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum MarketOperation {
    RegisterProvider { provider: ProviderId, record: ProviderRecord },
    RegisterCustomer { customer: CustomerId, record: CustomerRecord },
    AddCollateral { provider: ProviderId, amount: Amount },
    AssignSlot { slot: SlotId, record: SlotRecord },
    MoveSlot { slot: SlotId, provider: ProviderId },
    ReleaseSlot { slot: SlotId },
    ScheduleUpgrade { protocol_version: ProtocolVersion, first_period: Period },
    CancelUpgrade,
    AdoptCompactScheme(CompactAdoption),
    Deposit { provider: ProviderId, amount: Amount, reference: Digest },
    EndGrace,
}

impl MarketOperation {
    /// Changes nothing but uses its sequence number, which invalidates every other operation with it.
    pub const CANCELLATION: Self =
        Self::AddCollateral { provider: ProviderId(0), amount: Amount(0) };
}

/// The signed part of a submission.
#[apply(wire_type)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum SubmissionBody {
    /// Storage proofs, signed by `provider`. Each proof is one item with its own result.
    Proofs { provider: ProviderId, period: Period, proofs: Vec<SlotProof> },
    /// A retrieval challenge, signed by `customer`. It counts once, and only in a commit whose
    /// leader round is at most `expiry_round`.
    Challenge { customer: CustomerId, slot: SlotId, nonce: u64, expiry_round: Round },
    /// The response to a challenge, signed by `provider`.
    Response { provider: ProviderId, challenge: ChallengeId, evidence: Evidence },
    /// An operation signed by the market key. `sequence` is the count of earlier operations.
    Market { sequence: u64, operation: MarketOperation },
    /// Acceptances of offers, signed by `provider`. Each one is an item with its own result, and
    /// counts only while `period` is open.
    Acceptances { provider: ProviderId, period: Period, acceptances: Vec<SlotAcceptance> },
    /// Challenges under one signature of `customer`. Item `i` is the challenge to `slots[i]` with the
    /// nonce `first_nonce + i`, modulo 2^64.
    Challenges { customer: CustomerId, slots: Vec<SlotId>, first_nonce: u64, expiry_round: Round },
}

/// What a customer signs. Two requests are the same challenge if all their fields are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ChallengeRequest {
    pub customer: CustomerId,
    pub slot: SlotId,
    pub nonce: u64,
    pub expiry_round: Round,
}

impl SubmissionBody {
    /// Returns the number of results that the submission gets, which is at least 1.
    pub fn count_items(&self) -> usize {
        match self {
            Self::Proofs { proofs, .. } => proofs.len().max(1),
            Self::Acceptances { acceptances, .. } => acceptances.len().max(1),
            Self::Challenges { slots, .. } => slots.len().max(1),
            _ => 1,
        }
    }

    /// Returns the obligation that item `item_index` fulfills, if it is a proof or a response.
    pub fn get_obligation(&self, item_index: usize) -> Option<Obligation> {
        match *self {
            Self::Proofs { period, ref proofs, .. } => {
                proofs.get(item_index).map(|proof| Obligation::Proof { slot: proof.slot, period })
            }
            Self::Response { challenge, .. } => Some(Obligation::Response { challenge }),
            _ => None,
        }
    }

    /// Returns the customer that signs the body, if its items are challenges.
    pub fn get_customer(&self) -> Option<CustomerId> {
        match *self {
            Self::Challenge { customer, .. } | Self::Challenges { customer, .. } => Some(customer),
            _ => None,
        }
    }

    /// Returns item `item_index`, if it is a challenge.
    pub fn get_challenge(&self, item_index: usize) -> Option<ChallengeRequest> {
        match *self {
            Self::Challenge { customer, slot, nonce, expiry_round } => (item_index == 0)
                .then_some(ChallengeRequest { customer, slot, nonce, expiry_round }),
            Self::Challenges { customer, ref slots, first_nonce, expiry_round } => {
                let nonce = first_nonce.wrapping_add(item_index as u64);
                Some(ChallengeRequest {
                    customer,
                    slot: *slots.get(item_index)?,
                    nonce,
                    expiry_round,
                })
            }
            _ => None,
        }
    }

    /// Returns whether the body counts without a signature, because it only holds proofs or a
    /// response that nobody can build without the file. A token follows from public values, and an
    /// acceptance, a challenge or an operation can harm its signer. `merkle` keeps its signature.
    pub fn is_self_authenticating(&self) -> bool {
        self.get_obligation(0).is_some()
            && self.iter_evidence().all(|evidence| matches!(evidence, Evidence::Compact(_)))
    }

    /// Iterates over the evidence of each item, if the items have any.
    pub fn iter_evidence(&self) -> impl Iterator<Item = &Evidence> {
        (0..self.count_items()).map_while(|item_index| self.get_evidence(item_index))
    }

    pub fn get_evidence(&self, item_index: usize) -> Option<&Evidence> {
        match self {
            Self::Proofs { proofs, .. } => Some(&proofs.get(item_index)?.evidence),
            Self::Acceptances { acceptances, .. } => Some(&acceptances.get(item_index)?.evidence),
            Self::Response { evidence, .. } => Some(evidence),
            Self::Challenge { .. } | Self::Challenges { .. } | Self::Market { .. } => None,
        }
    }

    pub fn sign(self, chain: &Chain, key: &SigningKey) -> Submission {
        chain.identity().sign_submission(self, key)
    }
}

impl ChainIdentity {
    pub fn sign_submission(&self, body: SubmissionBody, key: &SigningKey) -> Submission {
        Submission { signature: self.sign_message(Domain::Submission, key, &encode(&body)), body }
    }
}

/// A body, and a signature over its binary encoding.
#[apply(wire_type)]
#[serde(deny_unknown_fields)]
pub struct Submission {
    pub body: SubmissionBody,
    pub signature: Signature,
}

/// A submission as a fragment carries it.
#[apply(wire_type)]
pub struct OrderedSubmission {
    pub body: SubmissionBody,
    /// It may be absent only if the body [is self-authenticating](SubmissionBody::is_self_authenticating).
    pub signature: Option<Signature>,
}

/// Drops the signature if the body does not need it.
impl From<Submission> for OrderedSubmission {
    fn from(Submission { body, signature }: Submission) -> Self {
        Self { signature: (!body.is_self_authenticating()).then_some(signature), body }
    }
}
