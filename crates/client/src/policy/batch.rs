//! A signed submission with evidence, its sends, and their answers.

use std::sync::Arc;
use std::time::Duration;

use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::{
    CertifiedSubmission, Obligation, QueueDelay, Receipt, SlotId, Statement, Submission,
    ValidatorId,
};
use smallvec::{SmallVec, smallvec};

/// The largest submission and request of a session, unless one proof is larger.
pub const MAX_BATCH_BYTES: usize = 32 << 10;

/// Evidence that is sent this long after it was ready is marked as delayed.
pub(super) const DELAYED_AFTER: Duration = QueueDelay::SATURATED.to_duration();

/// Identifies a batch within its session.
pub(super) type BatchId = u64;

/// Evidence to build.
#[derive(Clone, Copy, Debug)]
pub struct Job {
    pub slot: SlotId,
    pub statement: Statement,
    /// Tells an obligation apart from an earlier one with the same identifier and other terms.
    pub version: u32,
}

/// One response, or proofs of one period.
#[derive(Debug)]
pub struct Batch {
    pub submission: Submission,
    /// One per item of `submission`.
    pub jobs: SmallVec<[Job; 1]>,
    pub byte_count: usize,
    /// The host has signed it again for one attempt, because the validator refused the first key.
    pub is_resigned: bool,
}

impl Batch {
    pub fn new(submission: Submission, jobs: SmallVec<[Job; 1]>) -> Arc<Self> {
        let byte_count = borsh::object_length(&submission).expect("lengths fit in 32 bits");
        Arc::new(Self { submission, jobs, byte_count, is_resigned: false })
    }

    /// Returns whether it is an extent, or one proof of a similar size.
    pub(super) fn is_large(&self) -> bool {
        self.byte_count > MAX_BATCH_BYTES
    }

    pub(super) fn is_response(&self) -> bool {
        matches!(self.jobs[0].statement.obligation, Obligation::Response { .. })
    }
}

/// One send of a batch to one validator.
#[derive(Clone, Debug)]
pub struct Attempt {
    pub validator: ValidatorId,
    pub batch: Arc<Batch>,
    /// The value of `SubmitOptions::is_delayed`, if the host sends it at once.
    pub is_delayed: bool,
    /// An honest validator answers before the commit, so the request should hold no item that waits
    /// for one.
    pub expects_certified_receipt: bool,
    pub(super) id: BatchId,
    pub(super) sent_at: Duration,
    /// The bytes that the session had in flight, including these.
    pub(super) flight_bytes: usize,
    /// It has taken room from the session's budget for copies.
    pub(super) is_budgeted_copy: bool,
}

impl Attempt {
    /// Returns the value of `SubmitOptions::is_delayed` for a request that leaves the host at `now`.
    pub fn is_delayed_at(&self, now: Duration) -> bool {
        self.is_delayed || now >= self.sent_at + DELAYED_AFTER
    }
}

/// A validator's verified answer to some submissions of a request.
#[derive(Clone, Debug, Default)]
pub struct Answer {
    pub results: SmallVec<[ItemResult; 1]>,
    pub receipt: Option<Arc<Receipt>>,
    pub certified: Option<Arc<CertifiedSubmission>>,
    pub queue_delay: QueueDelay,
    pub stall_delay: QueueDelay,
}

impl Answer {
    /// Returns how long the validator says that evidence waits there, for either cause.
    pub(super) fn get_evidence_delay(&self) -> QueueDelay {
        self.queue_delay.max(self.stall_delay)
    }

    /// Returns the answer that stands for a failed request.
    pub fn from_rejection(reason: Rejection, item_count: usize) -> Self {
        Self { results: smallvec![ItemResult::Rejected { reason }; item_count], ..Self::default() }
    }
}
