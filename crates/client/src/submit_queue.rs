//! Merges the submissions for one validator into requests, and verifies the responses.

use std::sync::{Arc, Weak};
use std::time::Duration;

use proofledger_types::api::{
    CertifiedResponse, ItemResult, MAX_SUBMIT_BYTES, MAX_SUBMIT_ITEMS, Rejection, SubmitOptions,
    SubmitResponse,
};
use proofledger_types::{
    CertifiedReceipt, CertifiedSubmission, Obligation, Submission, SubmissionBody, ValidatorId,
    encode,
};
use smallvec::SmallVec;
use tokio::sync::mpsc::UnboundedSender;

use crate::ClientError;
use crate::batch_queue::{BatchEntry, BatchQueue};
use crate::client::Shared;
use crate::endpoint::Endpoint;
use crate::policy::{Answer, Attempt, MAX_BATCH_BYTES};
use crate::proof_window::ProofWindow;
use crate::response_limits::compute_max_receipt_bytes;
use crate::session::Driver;
use crate::submit_outcomes::is_accepted;
use crate::verified_promises::verify_promises;

/// A request also holds the number of submissions and `wait_for_commit`.
pub(crate) const MAX_SUBMISSION_BYTES: usize = MAX_SUBMIT_BYTES - 5;
/// Counting each item as at least this many bytes keeps a request within both of its limits.
const MIN_ITEM_WEIGHT: usize = MAX_SUBMIT_BYTES / MAX_SUBMIT_ITEMS;

/// A response waits for its slowest item, so only submissions of one lane share a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    /// Proofs and responses of calls.
    Receipt,
    /// The same with `wait_for_commit`.
    CommittedReceipt,
    /// Challenges, operations and acceptances.
    Commit,
    /// Proofs and responses of sessions. Only proofs wait for a window.
    Evidence { expects_certified_receipt: bool, is_proof: bool },
}

impl Lane {
    fn to_index(self) -> usize {
        match self {
            Self::Receipt => 0,
            Self::CommittedReceipt => 1,
            Self::Commit => 2,
            Self::Evidence { expects_certified_receipt, is_proof } => {
                3 + 2 * usize::from(expects_certified_receipt) + usize::from(is_proof)
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct SubmitQueue {
    entries: BatchQueue<Outgoing>,
    window: ProofWindow,
}

pub(crate) type SubmitQueues = [SubmitQueue; 7];

pub(crate) type Reply = (ValidatorId, Result<Answer, ClientError>);

/// Returns the weight of `submission` in a request, or an error if no request can hold it.
pub(crate) fn measure_submission(submission: &Submission) -> Result<usize, ClientError> {
    let byte_count = borsh::object_length(submission).expect("lengths fit in 32 bits");
    let item_count = submission.body.count_items();
    if byte_count > MAX_SUBMISSION_BYTES || item_count > MAX_SUBMIT_ITEMS {
        return Err(ClientError::InvalidArgument(format!(
            "a submission has {byte_count} bytes and {item_count} items, \
             but the limits are {MAX_SUBMISSION_BYTES} and {MAX_SUBMIT_ITEMS}"
        )));
    }
    Ok(byte_count.max(item_count * MIN_ITEM_WEIGHT))
}

/// Submissions of one lane that stay together, in order, in one request.
pub(crate) struct Group {
    pub submissions: SmallVec<[Submission; 1]>,
    pub lane: Lane,
    weight: usize,
}

impl Group {
    pub fn new(submission: Submission, wait_for_commit: bool) -> Result<Self, ClientError> {
        let lane = match submission.body {
            SubmissionBody::Proofs { .. } | SubmissionBody::Response { .. } => {
                match wait_for_commit {
                    true => Lane::CommittedReceipt,
                    false => Lane::Receipt,
                }
            }
            _ => Lane::Commit,
        };
        let weight = measure_submission(&submission)?;
        Ok(Self { submissions: [submission].into(), lane, weight })
    }

    /// Groups consecutive submissions of the same kind, up to the limits of a request.
    pub fn split_batch(
        submissions: Vec<Submission>,
        wait_for_commit: bool,
    ) -> Result<Vec<Self>, ClientError> {
        let get_kind = |group: &Self| std::mem::discriminant(&group.submissions[0].body);
        let mut groups: Vec<Self> = Vec::new();
        for submission in submissions {
            let next = Self::new(submission, wait_for_commit)?;
            match groups.last_mut() {
                Some(last)
                    if get_kind(last) == get_kind(&next)
                        && last.weight + next.weight <= MAX_SUBMISSION_BYTES =>
                {
                    last.weight += next.weight;
                    last.submissions.extend(next.submissions);
                }
                _ => groups.push(next),
            }
        }
        Ok(groups)
    }
}

/// Submissions on their way to one validator, and who gets the reply.
pub(crate) enum Outgoing {
    Evidence(Weak<Driver>, Attempt),
    Call(UnboundedSender<Reply>, Arc<Group>),
}

impl Outgoing {
    fn get_submissions(&self) -> &[Submission] {
        match self {
            Self::Evidence(_, attempt) => std::slice::from_ref(&attempt.batch.submission),
            Self::Call(_, group) => &group.submissions,
        }
    }

    fn get_lane(&self) -> Lane {
        match *self {
            Self::Evidence(_, Attempt { expects_certified_receipt, ref batch, .. }) => {
                let is_proof = matches!(batch.submission.body, SubmissionBody::Proofs { .. });
                Lane::Evidence { expects_certified_receipt, is_proof }
            }
            Self::Call(_, ref group) => group.lane,
        }
    }

    fn get_attempt(&self) -> Option<&Attempt> {
        match self {
            Self::Evidence(_, attempt) => Some(attempt),
            Self::Call(..) => None,
        }
    }

    /// Returns false for a copy that another validator's answer has made unnecessary while it waited.
    fn is_needed(&self) -> bool {
        match self {
            Self::Evidence(driver, attempt) => {
                driver.upgrade().is_some_and(|driver| driver.retain_attempt(attempt))
            }
            Self::Call(sender, _) => !sender.is_closed(),
        }
    }

    fn deliver_reply(&self, reply: Reply) {
        match self {
            Self::Evidence(driver, attempt) => {
                if let Some(driver) = driver.upgrade() {
                    driver.handle_answer(attempt, reply.1);
                }
            }
            // The receiver is gone once another validator has answered.
            Self::Call(sender, _) => drop(sender.send(reply)),
        }
    }
}

impl BatchEntry for Outgoing {
    const QUEUE_WEIGHT: usize = 64 << 20;

    fn get_weight(&self) -> usize {
        match self {
            Self::Evidence(_, attempt) => attempt.batch.byte_count,
            Self::Call(_, group) => group.weight,
        }
    }

    fn get_batch_weight(&self) -> usize {
        match self {
            Self::Evidence(..) => MAX_BATCH_BYTES,
            Self::Call(..) => MAX_SUBMISSION_BYTES,
        }
    }
}

/// Returns the retryable rejection that stands for a failed request.
pub(crate) fn to_rejection(error: &ClientError) -> Rejection {
    if error.is_validator_failure() { Rejection::NotReady } else { Rejection::Overloaded }
}

impl Shared {
    /// Sends `outgoing` to `validator`. Its recipient gets exactly one reply, if it still waits.
    pub fn enqueue_submission(self: &Arc<Self>, validator: ValidatorId, outgoing: Outgoing) {
        let lane = outgoing.get_lane();
        match self.get_link(validator).submit_queues[lane.to_index()].entries.push_entry(outgoing) {
            Ok(false) => {}
            Ok(true) => drop(self.runtime.spawn(self.clone().drain_submissions(validator, lane))),
            Err(outgoing) => {
                outgoing
                    .deliver_reply((validator, Err(ClientError::Rejected(Rejection::Overloaded))));
            }
        }
        self.publish_backlog(validator, lane);
    }

    /// Shows the sessions how long proofs wait in this queue. Call it after each change of the queue.
    fn publish_backlog(&self, validator: ValidatorId, lane: Lane) {
        let Lane::Evidence { expects_certified_receipt, is_proof: true } = lane else { return };
        self.get_link(validator).submit_queues[lane.to_index()].entries.inspect_front(|front| {
            let oldest = front.and_then(Outgoing::get_attempt);
            self.view.load().record_backlog(validator, expects_certified_receipt, oldest);
        });
    }

    async fn drain_submissions(self: Arc<Self>, validator: ValidatorId, lane: Lane) {
        let (link, interval) = (self.get_link(validator), self.config.batch_interval);
        let SubmitQueue { entries, window } = &link.submit_queues[lane.to_index()];
        let send = |batch: Vec<Outgoing>| {
            let byte_count = match lane {
                Lane::Evidence { is_proof: true, .. } => {
                    batch.iter().map(Outgoing::get_weight).sum()
                }
                _ => 0,
            };
            window.start_request(byte_count);
            self.publish_backlog(validator, lane);
            let shared = self.clone();
            async move {
                let latency = shared.send_submissions(validator, lane, batch).await;
                let queue = &shared.get_link(validator).submit_queues[lane.to_index()];
                queue.window.end_request(byte_count, latency);
            }
        };
        // A pause adds to the receipt latency, and saves few requests while batches are small.
        let get_interval = |length: usize| match lane {
            Lane::Receipt | Lane::Evidence { .. } => interval * length.min(5) as u32 / 5,
            _ => interval,
        };
        entries.drain_when_ready(|| window.wait_for_room(), get_interval, send).await;
    }

    /// Returns the time to the answer, if that has a receipt.
    async fn send_submissions(
        self: &Arc<Self>,
        validator: ValidatorId,
        lane: Lane,
        mut batch: Vec<Outgoing>,
    ) -> Option<Duration> {
        batch.retain(Outgoing::is_needed);
        if batch.is_empty() {
            return None;
        }
        let sent_at = self.get_time();
        let options = SubmitOptions {
            certified: matches!(lane, Lane::Evidence { .. }),
            is_delayed: (batch.iter().filter_map(Outgoing::get_attempt))
                .any(|attempt| attempt.is_delayed_at(sent_at)),
        };
        let submissions: Vec<_> = batch.iter().flat_map(Outgoing::get_submissions).collect();
        let (mut certified, CertifiedResponse { response, queue_delay, stall_delay, .. }) =
            match self.post_submissions(validator, lane, options, &submissions).await {
                Ok(verified) => verified,
                Err(error) => {
                    self.record_error(validator, &error);
                    for entry in &batch {
                        entry.deliver_reply((validator, Err(error.clone())));
                    }
                    return None;
                }
            };
        let latency = response.receipt.is_some().then(|| self.get_time() - sent_at);
        if response.results.contains(&ItemResult::Rejected { reason: Rejection::NotReady }) {
            self.mark_not_ready(validator, &Rejection::NotReady);
        } else if certified.iter().any(Option::is_some) {
            self.record_success(validator);
        }
        let (mut results, receipt) = (response.results.into_iter(), response.receipt.map(Arc::new));
        for (index, outgoing) in batch.iter().enumerate() {
            let answer = Answer {
                results: results.by_ref().take(count_items(outgoing.get_submissions())).collect(),
                receipt: receipt.clone(),
                certified: certified.get_mut(index).and_then(Option::take),
                queue_delay,
                stall_delay,
            };
            outgoing.deliver_reply((validator, Ok(answer)));
        }
        latency
    }

    /// Returns the verified response. In a lane of sessions, it also returns each submission's
    /// certified receipt.
    async fn post_submissions(
        self: &Arc<Self>,
        validator: ValidatorId,
        lane: Lane,
        options: SubmitOptions,
        submissions: &[&Submission],
    ) -> Result<(Vec<Option<Arc<CertifiedSubmission>>>, CertifiedResponse), ClientError> {
        {
            let mut statistics = self.statistics.lock();
            statistics.send_count += submissions.len() as u64;
            statistics.submit_request_count += 1;
        }
        // The encoding of `SubmitRequest`, without copying the submissions into one.
        let body = encode(&(submissions, lane == Lane::CommittedReceipt));
        if options.certified {
            self.ping_queue.record_sent_bytes(body.len());
        }
        let (endpoint, sent_at) = (&self.get_link(validator).endpoint, self.get_time());
        let max_bytes = compute_max_receipt_bytes(submissions, self.view.load().committee().size());
        let answer = endpoint.post_submissions(body.into(), options, max_bytes).await?;
        if let Some(identity) =
            answer.response.receipt.as_ref().and_then(|receipt| receipt.identity)
            && self.chain.find_signing_epoch(&identity).is_err()
        {
            endpoint.fetch_epoch(&self.chain, &identity).await?;
            self.apply_committee();
        }
        self.verify_response(validator, submissions, &answer.response)
            .map_err(|cause| endpoint.to_invalid_response(cause))?;
        if let Some(receipt) = &answer.response.receipt {
            self.check_generation(endpoint, receipt.identity.map_or(0, |it| it.generation))?;
        }
        let has_acceptance = answer.response.results.iter().copied().any(is_accepted);
        if has_acceptance && !options.certified {
            self.get_link(validator).checks.lock().accepted_at = self.get_time();
        }
        if lane == Lane::Commit && has_acceptance {
            self.with_context(|context| {
                context.view.record_latency(context.now, context.now - sent_at, false);
            });
        }
        let certified = match options.certified {
            true => {
                self.verify_certified(endpoint, submissions, &answer.certified_receipts).await?
            }
            false => Vec::new(),
        };
        Ok((certified, answer))
    }

    async fn verify_certified(
        self: &Arc<Self>,
        endpoint: &Endpoint,
        submissions: &[&Submission],
        receipts: &[CertifiedReceipt],
    ) -> Result<Vec<Option<Arc<CertifiedSubmission>>>, ClientError> {
        // This also limits the receipts to one per submission, before any signature is verified.
        let certified = CertifiedSubmission::split_receipts(receipts, submissions)
            .map_err(|error| endpoint.to_invalid_response(error))?;
        for receipt in receipts {
            let identity = receipt.header.epoch.get_identity(self.chain.genesis_epoch());
            let epoch = endpoint.fetch_epoch(&self.chain, &identity).await?;
            self.check_generation(endpoint, identity.generation)?;
            verify_promises(epoch, receipt).map_err(|cause| endpoint.to_invalid_response(cause))?;
        }
        self.apply_committee();
        // Retired keys can promise anything. What their committee has really promised has counted, so
        // the next copy gets a plain receipt.
        let is_current = |certified: &CertifiedSubmission| {
            let identity =
                certified.certified_receipt.header.epoch.get_identity(self.chain.genesis_epoch());
            identity.committee_digest == self.chain.latest_epoch().epoch_identity().committee_digest
        };
        Ok(certified
            .into_iter()
            .map(|certified| certified.filter(is_current).map(Arc::new))
            .collect())
    }

    fn verify_response(
        &self,
        validator: ValidatorId,
        submissions: &[&Submission],
        response: &SubmitResponse,
    ) -> Result<(), String> {
        let receipted = list_receipted(submissions, &response.results)?;
        match &response.receipt {
            None if receipted.is_empty() => Ok(()),
            Some(receipt) if receipt.validator == validator && receipt.obligations == receipted => {
                receipt.verify(&self.chain).map_err(|error| error.to_string())
            }
            _ => Err(format!("no receipt of its own for the {} receipted items", receipted.len())),
        }
    }
}

fn count_items<'a>(submissions: impl IntoIterator<Item = &'a Submission>) -> usize {
    submissions.into_iter().map(|entry| entry.body.count_items()).sum()
}

/// Checks that each item has one result of the right kind, and returns the receipted obligations.
fn list_receipted(
    submissions: &[&Submission],
    results: &[ItemResult],
) -> Result<Vec<Obligation>, String> {
    let item_count = count_items(submissions.iter().copied());
    if results.len() != item_count {
        return Err(format!("{} results for {item_count} items", results.len()));
    }
    let items = submissions
        .iter()
        .flat_map(|entry| (0..entry.body.count_items()).map(|index| (&entry.body, index)));
    let mut receipted = Vec::with_capacity(item_count);
    for ((body, index), result) in items.zip(results) {
        match (result, body, body.get_obligation(index)) {
            (ItemResult::Receipted, _, Some(obligation)) => receipted.push(obligation),
            (
                ItemResult::Filed { .. },
                SubmissionBody::Challenge { .. }
                | SubmissionBody::Challenges { .. }
                | SubmissionBody::ExtentChallenge { .. },
                _,
            )
            | (ItemResult::Applied, SubmissionBody::Acceptances { .. }, _)
            | (ItemResult::Rejected { .. }, ..) => {}
            (ItemResult::Applied, ..) if body.is_operation() => {}
            _ => return Err(format!("the result {result:?} is for another kind of submission")),
        }
    }
    Ok(receipted)
}
