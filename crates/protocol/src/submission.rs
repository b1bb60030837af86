//! What clients sign and submit.

use std::io;
use std::num::NonZeroU8;

use borsh::{BorshDeserialize, BorshSerialize};
use macro_rules_attribute::apply;

use crate::compact::ExtentProof;
use crate::{
    Account, Amount, Approval, AuthorityOperation, Chain, ChainIdentity, ChallengeId,
    CompactAdoption, CustomerId, CustomerRecord, Digest, Domain, Evidence, KeyIndex, KeyOwner,
    KeyRotation, MAX_APPROVALS, Obligation, Period, ProofScheme, ProtocolVersion, ProviderId,
    ProviderOperation, ProviderRecord, Round, Signature, SigningKey, SlotAcceptance, SlotId,
    SlotRecord, encode,
};

/// The most proofs under one signature.
pub const MAX_PROOFS_PER_SUBMISSION: usize = 4096;
/// The most slots of one `set_slot_customer`. The ledger retains the latest operations.
pub const MAX_SLOTS_PER_OPERATION: usize = 256;
/// The longest `reason` of a `refund_slash`.
pub const MAX_REASON_BYTES: usize = 256;

#[apply(wire_type)]
pub struct SlotProof {
    pub slot: SlotId,
    pub evidence: Evidence,
}

/// A change to the registry. New identifiers are explicit, and must be the next unused ones.
/// `deposit` is `add_collateral` with a `reference` that the ledger credits once. `end_grace` ends the
/// grace after a restart, if there is one. `set_slot_customer` and `set_quota` apply from the next period.
/// `refund_slash` credits like a deposit, once per slash.
#[apply(wire_type)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum MarketOperation {
    RegisterProvider { provider: ProviderId, record: ProviderRecord } = 0,
    RegisterCustomer { customer: CustomerId, record: CustomerRecord } = 1,
    AddCollateral { provider: ProviderId, amount: Amount } = 2,
    AssignSlot { slot: SlotId, record: SlotRecord } = 3,
    MoveSlot { slot: SlotId, provider: ProviderId } = 4,
    ReleaseSlot { slot: SlotId } = 5,
    ScheduleUpgrade { protocol_version: ProtocolVersion, first_period: Period } = 6,
    CancelUpgrade = 7,
    AdoptCompactScheme(CompactAdoption) = 8,
    Deposit { provider: ProviderId, amount: Amount, reference: Digest } = 9,
    EndGrace = 10,
    SetSlotCustomer { customer: Option<CustomerId>, slots: Vec<SlotId> } = 11,
    SetQuota { customer: CustomerId, challenge_quota: u32, extent_quota: u32 } = 12,
    RefundSlash { slash_sequence: u64, provider: ProviderId, amount: Amount, reason: String } = 13,
    RotateKey(Box<KeyRotation>) = 14,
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
    /// An operation signed by its provider.
    Provider(ProviderOperation),
    /// An operation that holds its own signatures. The submission's signature is ignored.
    Authority(Box<AuthorityOperation>),
    /// A challenge that only the masked bytes of one extent answer, signed by the slot's `customer`.
    ExtentChallenge {
        customer: CustomerId,
        slot: SlotId,
        extent_index: u64,
        nonce: u64,
        expiry_round: Round,
    },
}

/// What a customer signs. Two requests are the same challenge if all their fields are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ChallengeRequest {
    pub customer: CustomerId,
    pub slot: SlotId,
    pub nonce: u64,
    pub expiry_round: Round,
    /// Present in an extent challenge.
    pub extent_index: Option<u64>,
}

impl From<ChallengeRequest> for SubmissionBody {
    fn from(request: ChallengeRequest) -> Self {
        let ChallengeRequest { customer, slot, nonce, expiry_round, extent_index } = request;
        match extent_index {
            Some(extent_index) => {
                Self::ExtentChallenge { customer, slot, extent_index, nonce, expiry_round }
            }
            None => Self::Challenge { customer, slot, nonce, expiry_round },
        }
    }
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

    /// Returns whose key signs the body. An authority operation has no single signer.
    pub fn get_key_owner(&self) -> Option<KeyOwner> {
        Some(match *self {
            Self::Proofs { provider, .. }
            | Self::Response { provider, .. }
            | Self::Acceptances { provider, .. }
            | Self::Provider(ProviderOperation { provider, .. }) => {
                KeyOwner::Account(Account::Provider(provider))
            }
            Self::Challenge { customer, .. }
            | Self::Challenges { customer, .. }
            | Self::ExtentChallenge { customer, .. } => {
                KeyOwner::Account(Account::Customer(customer))
            }
            Self::Market { .. } => KeyOwner::Market,
            Self::Authority(_) => return None,
        })
    }

    /// Returns whether the body is an operation of the market, its authority or a provider.
    pub fn is_operation(&self) -> bool {
        matches!(self, Self::Market { .. } | Self::Authority(_) | Self::Provider(_))
    }

    /// Returns whether the signatures inside the body, if it has any, are valid. Like any other
    /// invalid signature, one of them voids a fragment.
    #[must_use]
    pub fn verify_approvals(&self, identity: &ChainIdentity) -> bool {
        self.list_approvals().is_none_or(|(digest, approvals)| {
            approvals.len() <= MAX_APPROVALS && identity.verify_approvals(&digest, &approvals)
        })
    }

    /// Returns the signatures inside the body and the digest that they must sign, if its kind has any.
    pub fn list_approvals(&self) -> Option<(Digest, Vec<Approval>)> {
        match self {
            Self::Authority(operation) => {
                Some((operation.compute_digest(), operation.signatures.clone()))
            }
            Self::Market { operation: MarketOperation::RotateKey(rotation), .. } => {
                Some(rotation.list_approvals())
            }
            _ => None,
        }
    }

    /// Returns the customer that signs the body, if its items are challenges.
    pub fn get_customer(&self) -> Option<CustomerId> {
        match *self {
            Self::Challenge { customer, .. }
            | Self::Challenges { customer, .. }
            | Self::ExtentChallenge { customer, .. } => Some(customer),
            _ => None,
        }
    }

    /// Returns item `item_index`, if it is a challenge.
    pub fn get_challenge(&self, item_index: usize) -> Option<ChallengeRequest> {
        let (customer, slot, nonce, expiry_round, extent_index) = match *self {
            Self::Challenge { customer, slot, nonce, expiry_round } if item_index == 0 => {
                (customer, slot, nonce, expiry_round, None)
            }
            Self::Challenges { customer, ref slots, first_nonce, expiry_round } => {
                let nonce = first_nonce.wrapping_add(item_index as u64);
                (customer, *slots.get(item_index)?, nonce, expiry_round, None)
            }
            Self::ExtentChallenge { customer, slot, extent_index, nonce, expiry_round }
                if item_index == 0 =>
            {
                (customer, slot, nonce, expiry_round, Some(extent_index))
            }
            _ => return None,
        };
        Some(ChallengeRequest { customer, slot, nonce, expiry_round, extent_index })
    }

    /// Returns the challenge and the proof of a response with an extent.
    pub fn get_extent_response(&self) -> Option<(ChallengeId, &ExtentProof)> {
        match self {
            Self::Response { challenge, evidence: Evidence::Extent(proof), .. } => {
                Some((*challenge, proof))
            }
            _ => None,
        }
    }

    /// Returns whether the body counts without a signature, because it only holds proofs or a
    /// response that nobody can build without the file. A token follows from public values, and an
    /// acceptance, a challenge or an operation can harm its signer. `merkle` keeps its signature.
    /// An authority operation holds its own signatures.
    pub fn is_self_authenticating(&self) -> bool {
        matches!(self, Self::Authority(_))
            || self.get_obligation(0).is_some()
                && self.iter_evidence().all(|it| it.get_scheme() == ProofScheme::Compact)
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
            _ => None,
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
#[apply(json_type)]
pub struct OrderedSubmission {
    pub body: SubmissionBody,
    /// It may be absent only if the body [is self-authenticating](SubmissionBody::is_self_authenticating).
    pub signature: Option<Signature>,
    /// Which of the signer's keys made `signature`, or 0 without one.
    #[serde(default, skip_serializing_if = "is_first_key")]
    pub key_index: KeyIndex,
}

fn is_first_key(key_index: &KeyIndex) -> bool {
    *key_index == 0
}

/// The encoding of the last two fields of an [`OrderedSubmission`]. Its first two variants are those
/// of an optional signature, which is what versions 3 and 4 encode.
#[derive(BorshSerialize, BorshDeserialize)]
enum OrderedSignature {
    Absent,
    FirstKey(Signature),
    LaterKey(NonZeroU8, Signature),
}

impl OrderedSignature {
    fn new(signature: Option<Signature>, key_index: KeyIndex) -> Self {
        match (signature, NonZeroU8::new(key_index)) {
            (None, _) => Self::Absent,
            (Some(signature), None) => Self::FirstKey(signature),
            (Some(signature), Some(key_index)) => Self::LaterKey(key_index, signature),
        }
    }
}

impl OrderedSubmission {
    /// Returns `submission` as signed by the key at `key_index`, without a signature that it does not need.
    pub fn new(Submission { body, signature }: Submission, key_index: KeyIndex) -> Self {
        match body.is_self_authenticating() {
            true => Self::without_signature(body),
            false => Self { body, signature: Some(signature), key_index },
        }
    }

    pub fn without_signature(body: SubmissionBody) -> Self {
        Self { body, signature: None, key_index: 0 }
    }

    /// Returns the encoding of [`Self::new`], without a copy of `body`.
    pub fn encode_parts(
        body: &SubmissionBody,
        signature: Option<Signature>,
        key_index: KeyIndex,
    ) -> Vec<u8> {
        let signature = signature.filter(|_| !body.is_self_authenticating());
        encode(&(body, OrderedSignature::new(signature, key_index)))
    }

    /// Reads the part of the encoding that follows `body`.
    pub fn read_signature(body: SubmissionBody, reader: &mut impl io::Read) -> io::Result<Self> {
        let (signature, key_index) = match OrderedSignature::deserialize_reader(reader)? {
            OrderedSignature::Absent => (None, 0),
            OrderedSignature::FirstKey(signature) => (Some(signature), 0),
            OrderedSignature::LaterKey(key_index, signature) => (Some(signature), key_index.get()),
        };
        Ok(Self { body, signature, key_index })
    }

    /// Returns the index of the signing key, if there is a signature.
    pub fn get_signing_index(&self) -> Option<KeyIndex> {
        self.signature.map(|_| self.key_index)
    }
}

impl BorshSerialize for OrderedSubmission {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.body, OrderedSignature::new(self.signature, self.key_index)).serialize(writer)
    }
}

impl BorshDeserialize for OrderedSubmission {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::read_signature(SubmissionBody::deserialize_reader(reader)?, reader)
    }
}

/// For a signer that has its registered key.
impl From<Submission> for OrderedSubmission {
    fn from(submission: Submission) -> Self {
        Self::new(submission, 0)
    }
}
