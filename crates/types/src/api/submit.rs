//! Submitting, and the result of each item.

use borsh::BorshDeserialize;
use macro_rules_attribute::apply;
use proofledger_protocol::wire_type;

use super::{ConsensusStatus, PeerStatus};
use crate::{
    CertifiedReceipt, ChallengeId, DecodeError, QueueDelay, Receipt, Round, Submission,
    ValidatorId, encode,
};

pub use crate::{MAX_SUBMIT_BYTES, MAX_SUBMIT_ITEMS};

/// `POST /v1/submissions`. The response arrives when every item has a result, so challenges and
/// market operations, which wait for their commit, delay proofs in the same request.
#[apply(wire_type)]
#[serde(deny_unknown_fields)]
pub struct SubmitRequest {
    pub submissions: Vec<Submission>,
    /// Answer only after the commit, even if a receipt is possible earlier.
    #[serde(default)]
    pub wait_for_commit: bool,
}

/// Why an item was not accepted.
#[apply(wire_type)]
#[derive(Copy, Hash, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Rejection {
    #[error("the validator's queue is full")]
    Overloaded,
    #[error("the validator is catching up or has no connected quorum")]
    NotReady,
    #[error("the item has no result yet and may still be counted")]
    Undecided,
    #[error("the provider or customer is not registered")]
    UnknownSigner,
    #[error("the signature is not valid for this signer and chain")]
    InvalidSignature,
    #[error("the submission has no proofs, or more than the limit")]
    InvalidProofCount,
    #[error("the slot does not exist or has no provider in this period")]
    UnknownSlot,
    #[error("the obligation belongs to another provider")]
    WrongProvider,
    #[error("the evidence does not match the slot's commitment and the seed")]
    InvalidEvidence,
    #[error("the period has not opened at this validator")]
    FuturePeriod,
    #[error("the challenge has not been committed and seeded at this validator")]
    UnknownChallenge,
    #[error("the deadline or expiry_round has passed")]
    TooLate,
    #[error("expiry_round is more than challenge_lifetime_rounds ahead")]
    ExpiryTooFar,
    #[error("the customer's challenge_quota for this period is exhausted")]
    QuotaExceeded,
    #[error("this validator has not reached the sequence of the market operation or offer")]
    FutureSequence,
    #[error("another market operation has used this sequence number")]
    SequenceUsed,
    #[error("the operation names an unknown provider")]
    UnknownProvider,
    #[error("the new identifier is not the next unused one")]
    UnexpectedIdentifier,
    #[error("public_key is not a valid Ed25519 key")]
    InvalidPublicKey,
    #[error("the operation would exceed a ledger limit")]
    LimitExceeded,
    #[error("the active protocol version does not have this kind of submission")]
    InactiveKind,
    #[error("protocol_version is not the successor of the active version")]
    UnexpectedVersion,
    #[error("no upgrade is scheduled")]
    NoScheduledUpgrade,
    #[error("public_key is already registered for this role")]
    DuplicateKey,
    #[error("the slot has no offer to this provider with this sequence")]
    UnknownOffer,
    #[error("the provider's collateral covers no further slot")]
    InsufficientCollateral,
    #[error("the provider or the ledger has reached its limit of pending offers")]
    TooManyOffers,
    #[error("new slots are compact already, or a sample count is not from 1 to 64")]
    InvalidAdoption,
    #[error("an earlier deposit has this reference")]
    DuplicateDeposit,
    #[error("an earlier deposit has this reference, but another provider or amount")]
    ConflictingDeposit,
    #[error("no challenge is filed during the grace that follows a restart")]
    InGrace,
    #[error("the signing key has been replaced by a rotation")]
    UnauthorizedKey,
    #[error("a signature of the authority, of the current key or of a new key is missing")]
    MissingApproval,
    #[error(
        "an authority needs 1 to 16 distinct valid keys, and a threshold from 1 to their number"
    )]
    InvalidAuthority,
    #[error("the provider has used its 16 operations of this period")]
    TooManyOperations,
    #[error(
        "round_count is not from 1 to period_rounds, or the last maintenance began less than 24 periods earlier"
    )]
    InvalidMaintenance,
    #[error("the slot's provider is in an announced maintenance")]
    ProviderInMaintenance,
    #[error("the operation names an unknown customer")]
    UnknownCustomer,

    /// Never sent. It must be the last variant.
    #[error("the validator gave a reason that this release does not know")]
    #[serde(other)]
    Unknown,
}

impl Rejection {
    /// Returns whether the same submission can succeed later or at another honest validator.
    pub fn is_retryable(self) -> bool {
        use Rejection::*;
        matches!(
            self,
            Overloaded
                | NotReady
                | Undecided
                | FuturePeriod
                | UnknownChallenge
                | ExpiryTooFar
                | FutureSequence
                | InGrace
                | TooManyOperations
                | ProviderInMaintenance
                | Unknown
        )
    }

    /// Returns whether a market operation with this rejection has used its sequence number, from
    /// protocol version 4 on. Otherwise it could become valid later.
    pub fn uses_sequence(self) -> bool {
        use Rejection::*;
        matches!(
            self,
            TooManyOffers
                | LimitExceeded
                | UnexpectedVersion
                | DuplicateDeposit
                | ConflictingDeposit
        )
    }
}

/// The result of one proof, response, challenge, market operation or acceptance.
#[apply(wire_type)]
#[derive(Copy, Hash)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum ItemResult {
    /// The receipt lists the obligation of this proof or response.
    Receipted,
    /// The challenge was committed under this identifier.
    Filed {
        challenge: ChallengeId,
    },
    /// The market operation or the acceptance was committed.
    Applied,
    Rejected {
        reason: Rejection,
    },
}

#[apply(wire_type)]
pub struct SubmitResponse {
    /// One result per item, in request order: a submission of `n` proofs has `n` items.
    pub results: Vec<ItemResult>,
    /// Present if any item is `receipted`. It lists their obligations in request order.
    pub receipt: Option<Receipt>,
}

impl SubmitResponse {
    /// Decodes the answer of a possibly later release, with unknown reasons and trailing bytes.
    pub fn decode_answer(mut bytes: &[u8]) -> Result<Self, DecodeError> {
        Self::read_answer(&mut bytes)
    }

    fn read_answer(bytes: &mut &[u8]) -> Result<Self, DecodeError> {
        let unknown = ItemResult::Rejected { reason: Rejection::Unknown };
        let [rejected_tag, unknown_tag] = encode(&unknown)[..] else { unreachable!() };
        let results = (0..u32::deserialize(bytes)?).map(|_| match **bytes {
            [tag, reason, ref rest @ ..] if tag == rejected_tag && reason >= unknown_tag => {
                *bytes = rest;
                Ok(unknown)
            }
            _ => ItemResult::deserialize(bytes),
        });
        Ok(Self {
            results: results.collect::<Result<_, _>>()?,
            receipt: Option::deserialize(bytes)?,
        })
    }
}

/// The query parameters of `POST /v1/submissions`.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize, utoipa::IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct SubmitOptions {
    /// Answer with a `CertifiedResponse`.
    pub certified: bool,
    /// Some evidence of the request was ready at least 300 ms before this send.
    pub is_delayed: bool,
}

impl SubmitOptions {
    /// At the default `submit_timeout_ms`, a request ends after 56 s, before a session's 60 s.
    const MAX_TIMEOUT_RESTARTS: u32 = 6;

    /// Returns whether `submit_timeout_ms` restarts again after `restart_count` restarts, at a
    /// validator with `evidence_delay`. The evidence stays queued in any case, so an answer without a
    /// result would only make the session send a copy.
    pub fn restarts_timeout(self, restart_count: u32, evidence_delay: QueueDelay) -> bool {
        self.certified
            && restart_count < Self::MAX_TIMEOUT_RESTARTS
            && evidence_delay >= QueueDelay::SATURATED
    }
}

/// The answer to a request with [`SubmitOptions::certified`].
#[apply(wire_type)]
pub struct CertifiedResponse {
    #[serde(flatten)]
    pub response: SubmitResponse,
    #[serde(default)]
    pub queue_delay: QueueDelay,
    /// One for each promised fragment with evidence of the request.
    #[serde(default)]
    pub certified_receipts: Vec<CertifiedReceipt>,
    /// [`ConsensusStatus::stall_delay`]. It lengthens a client's timeouts, and limits no window.
    #[serde(default)]
    pub stall_delay: QueueDelay,
}

impl CertifiedResponse {
    /// Decodes the answer of any release. An earlier one sends only the [`SubmitResponse`].
    pub fn decode_answer(mut bytes: &[u8]) -> Result<Self, DecodeError> {
        let response = SubmitResponse::read_answer(&mut bytes)?;
        let (queue_delay, certified_receipts) = match bytes {
            [] => Default::default(),
            _ => BorshDeserialize::deserialize(&mut bytes)?,
        };
        let stall_delay = QueueDelay(bytes.first().copied().unwrap_or_default());
        Ok(Self { response, queue_delay, certified_receipts, stall_delay })
    }
}

/// `GET /v1/load`.
#[apply(wire_type)]
#[derive(Default)]
pub struct LoadTable {
    /// The `queue_delay` in the newest block of each validator, or `None` without a recent block.
    pub queue_delays: Vec<Option<QueueDelay>>,
    /// The highest round of a block that the answering validator has accepted.
    pub round: Round,
    /// The open period's deadline after its last evaluated commit, which no certificate may show yet.
    pub period_deadline_round: Round,
}

impl LoadTable {
    /// Returns the table of `validator`. `peers` has an entry for every validator, in order.
    pub fn new(validator: ValidatorId, status: &ConsensusStatus, peers: &[PeerStatus]) -> Self {
        let &ConsensusStatus { round, period_deadline_round, .. } = status;
        let get_delay = |peer: &PeerStatus| match peer.validator == validator {
            true => Some(status.get_evidence_delay()),
            false => peer.queue_delay,
        };
        Self { queue_delays: peers.iter().map(get_delay).collect(), round, period_deadline_round }
    }
}
