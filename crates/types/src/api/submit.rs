//! Submitting, and the result of each item.

use borsh::BorshDeserialize;
use macro_rules_attribute::apply;
use proofledger_protocol::wire_type;

use super::{ConsensusStatus, PeerStatus};
use crate::{
    CertifiedReceipt, ChallengeId, DecodeError, QueueDelay, Receipt, Round, Submission,
    ValidatorId, encode,
};

pub use crate::{MAX_SUBMIT_BYTES, MAX_SUBMIT_ITEMS, Rejection};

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
    /// How long new evidence would wait at the answering validator for a certified receipt.
    pub receipt_delay: QueueDelay,
}

impl LoadTable {
    /// Returns the table of `validator`. `peers` has an entry for every validator, in order.
    pub fn new(validator: ValidatorId, status: &ConsensusStatus, peers: &[PeerStatus]) -> Self {
        let &ConsensusStatus { round, period_deadline_round, .. } = status;
        let get_delay = |peer: &PeerStatus| match peer.validator == validator {
            true => Some(status.get_evidence_delay()),
            false => peer.queue_delay,
        };
        let queue_delays = peers.iter().map(get_delay).collect();
        Self {
            queue_delays,
            round,
            period_deadline_round,
            receipt_delay: status.get_receipt_delay(),
        }
    }
}
