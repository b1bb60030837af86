//! The unit that the mempool queues, and what becomes of it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use proofledger_ledger::{ItemCheck, Ledger};
use proofledger_types::api::Rejection;
use proofledger_types::{
    Account, ChallengeId, CustomerId, FragmentBody, KeyOwner, OpenChallenge, ProviderId, Round,
    SubmissionBody,
};

use super::{Change, ChangeState};
use crate::CertifiedFragment;

/// The class of a batch, which decides when it leaves the mempool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    /// Evidence that this validator has promised to another author.
    Forwarded,
    /// Evidence, and the operations of the market and its authority.
    Regular,
    /// Challenges, acceptances and providers' operations. None causes a slash by being late.
    Sheddable,
}

impl Priority {
    pub(crate) fn from_body(body: &SubmissionBody) -> Self {
        match body {
            SubmissionBody::Proofs { .. }
            | SubmissionBody::Response { .. }
            | SubmissionBody::Market { .. }
            | SubmissionBody::Authority(_) => Self::Regular,
            _ => Self::Sheddable,
        }
    }
}

/// Whose share and ration a batch uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Signer {
    Market,
    /// It has its own share, so that a stolen market key cannot delay its replacement.
    Authority,
    Provider(ProviderId),
    Customer(CustomerId),
}

impl Signer {
    pub(crate) fn from_body(body: &SubmissionBody) -> Self {
        match body.get_key_owner() {
            Some(KeyOwner::Account(Account::Provider(provider))) => Self::Provider(provider),
            Some(KeyOwner::Account(Account::Customer(customer))) => Self::Customer(customer),
            Some(KeyOwner::Market) => Self::Market,
            None => Self::Authority,
        }
    }
}

/// One checked submission, or the market operations of one request, whose order matters. Its items
/// share one outcome.
#[derive(Clone, Debug)]
pub struct Batch {
    pub(crate) priority: Priority,
    pub(crate) signer: Signer,
    /// Each is the encoding of an `OrderedSubmission`.
    pub(crate) submissions: Vec<Bytes>,
    pub(crate) item_count: usize,
    /// What each admissible item would change in the ledger, with the item's size in bytes.
    pub(crate) changes: Vec<(Change, usize)>,
    pub(crate) is_evidence: bool,
    /// The challenge that a response names. It counts only until that challenge closes.
    pub(crate) named_challenge: Option<ChallengeId>,
    /// A lower bound on the earliest deadline of an item.
    pub(crate) deadline_round: Round,
    /// The deadline that every client knows. It is at most `deadline_round`.
    pub(crate) published_deadline_round: Round,
    /// Replaces `deadline_round` in the order of its signer's queue.
    pub(crate) queue_round: Option<Round>,
    /// The request must not get [`BatchOutcome::Certified`].
    pub(crate) waits_for_commit: bool,
    /// The client says that the evidence waited before it was sent.
    pub(crate) is_delayed: bool,
    pub(crate) verification_wait: Duration,
    /// The part of `verification_wait` that counts toward `queue_delay`.
    pub(crate) counted_wait: Duration,
    /// Its part of the time that verifying the request took, if the host measures that.
    pub(crate) verification_time: Option<Duration>,
    /// It can be upgraded as long as the request waits for its outcomes.
    pub(crate) request: Weak<()>,
}

impl Batch {
    /// Returns an empty batch for submissions like `body`, for which no request waits.
    pub(crate) fn new(body: &SubmissionBody, priority: Priority) -> Self {
        Self {
            priority,
            signer: Signer::from_body(body),
            submissions: Vec::new(),
            item_count: 0,
            changes: Vec::new(),
            is_evidence: body.get_obligation(0).is_some(),
            named_challenge: match *body {
                SubmissionBody::Response { challenge, .. } => Some(challenge),
                _ => None,
            },
            deadline_round: Round::MAX,
            published_deadline_round: Round::MAX,
            queue_round: None,
            waits_for_commit: true,
            is_delayed: false,
            verification_wait: Duration::ZERO,
            counted_wait: Duration::ZERO,
            verification_time: None,
            request: Weak::new(),
        }
    }

    /// Adds the `encoding` of a submission, given the `checks` of its items and the `terms` of the
    /// challenge that it answers.
    pub(crate) fn add_submission(
        &mut self,
        body: &SubmissionBody,
        encoding: Bytes,
        checks: &[ItemCheck],
        terms: Option<OpenChallenge>,
    ) {
        self.submissions.push(encoding);
        self.item_count += checks.len();
        for (item_index, check) in checks.iter().enumerate() {
            if let ItemCheck::Admissible { deadline_round } = *check {
                self.deadline_round = self.deadline_round.min(deadline_round);
                self.changes.push(Change::from_item(body, item_index, terms));
            }
        }
        let earliest_round = terms.map_or(Round::MAX, |terms| terms.earliest_deadline_round);
        self.published_deadline_round = self.deadline_round.min(earliest_round);
    }

    /// Records what the client says about its own backlog, and how long the request waited for
    /// its verification.
    pub fn record_arrival(&mut self, is_delayed: bool, verification_wait: Duration) {
        (self.is_delayed, self.verification_wait) = (is_delayed, verification_wait);
        self.counted_wait = verification_wait;
    }

    /// Counts only `fraction` of the recorded wait toward `queue_delay`. The whole wait still makes
    /// the evidence delayed.
    pub fn discount_wait(&mut self, fraction: f64) {
        self.counted_wait = self.verification_wait.mul_f64(fraction);
    }

    pub fn counted_wait(&self) -> Duration {
        self.counted_wait
    }

    /// Records that verifying the whole request, of `item_count` items in `byte_count` bytes, took
    /// `duration`. The batch gets the lower of its two fractions, so that padding does not raise it.
    pub fn record_verification_time(
        &mut self,
        duration: Duration,
        item_count: usize,
        byte_count: usize,
    ) {
        let signed_bytes = self.count_bytes() + size_of::<proofledger_types::Signature>();
        let byte_fraction = signed_bytes as f64 / byte_count as f64;
        let item_fraction = self.item_count as f64 / item_count as f64;
        self.verification_time = Some(duration.mul_f64(byte_fraction.min(item_fraction)));
    }

    pub fn item_count(&self) -> usize {
        self.item_count
    }

    /// Returns the bytes that the batch adds to a fragment.
    pub fn count_bytes(&self) -> usize {
        let lengths = self.submissions.iter().map(Bytes::len);
        lengths.map(|length| FragmentBody::BYTES_PER_SUBMISSION + length).sum()
    }

    /// Returns the size that the batch would have with only the changes that `is_included` accepts.
    pub(super) fn count_change_bytes(&self, is_included: impl Fn(&Change) -> bool) -> usize {
        /// An upper bound on the size of a signed submission without its items.
        const HEADER_BYTES: usize = 96;
        let included = self.changes.iter().filter(|(change, _)| is_included(change));
        match included.map(|(_, byte_count)| byte_count).sum::<usize>() {
            0 => 0,
            item_bytes => {
                self.count_bytes().min(HEADER_BYTES * self.submissions.len() + item_bytes)
            }
        }
    }

    /// Returns whether ordering the batch can still change `ledger`. It verifies no evidence.
    pub(crate) fn is_pending(&self, ledger: &Ledger) -> bool {
        self.changes.iter().any(|(change, _)| change.get_state(ledger) == ChangeState::Pending)
    }

    /// Returns the highest `due_round` of a promise that covers the batch, or `None` if no promise
    /// with a `due_round` of at least `min_due_round` does.
    ///
    /// A client accepts a promise only up to a deadline that it knows. So beyond the published
    /// deadline, the limit is as low as possible. Evidence is promised even if its request waits for
    /// the commit, because a copy of it may not.
    pub(crate) fn get_due_limit(&self, min_due_round: Round) -> Option<Round> {
        let needs_promise = self.is_evidence && self.priority != Priority::Forwarded;
        (needs_promise && self.deadline_round >= min_due_round)
            .then(|| self.published_deadline_round.max(min_due_round))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BatchOutcome {
    /// A quorum has promised that the batch's evidence counts. The batch is submission `leaf_index`
    /// of `fragment`.
    Certified {
        fragment: Arc<CertifiedFragment>,
        leaf_index: u32,
    },
    /// Only the ledger can tell what counted: the batch was evaluated, or can change nothing. A host
    /// that stops waiting also uses this outcome.
    Uncertified,
    Refused(Rejection),
}
