//! Merges the submissions for one validator into requests, and verifies the responses.

use std::sync::{Arc, Weak};

use proofledger_types::api::{
    ItemResult, MAX_SUBMIT_BYTES, MAX_SUBMIT_ITEMS, Rejection, SubmitResponse,
};
use proofledger_types::{Obligation, Receipt, Submission, SubmissionBody, ValidatorIndex, encode};
use smallvec::SmallVec;
use tokio::sync::mpsc::UnboundedSender;

use crate::ClientError;
use crate::batch_queue::{BatchEntry, BatchQueue};
use crate::client::Shared;
use crate::policy::Job;
use crate::session::Driver;
use crate::submit_outcomes::is_accepted;

/// A request also holds the number of submissions and `wait_for_commit`.
pub(crate) const MAX_SUBMISSION_BYTES: usize = MAX_SUBMIT_BYTES - 5;
/// Counting each item as at least this many bytes keeps a request within both of its limits.
const MIN_ITEM_WEIGHT: usize = MAX_SUBMIT_BYTES / MAX_SUBMIT_ITEMS;

/// A response waits for its slowest item, so only submissions of one lane share a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    /// Proofs and responses.
    Receipt,
    /// Proofs and responses with `wait_for_commit`.
    CommittedReceipt,
    /// Challenges, market operations and acceptances.
    Commit,
}

pub(crate) type SubmitQueues = [BatchQueue<Arc<Outgoing>>; 3];

/// The results of one group, with the verified receipt of its request.
#[derive(Debug)]
pub(crate) struct Answer {
    pub results: SmallVec<[ItemResult; 1]>,
    pub receipt: Option<Arc<Receipt>>,
}

pub(crate) type Reply = (ValidatorIndex, Result<Answer, ClientError>);

pub(crate) enum Recipient {
    Session(Weak<Driver>, SmallVec<[Job; 1]>),
    /// It holds at most one reply per validator.
    Channel(UnboundedSender<Reply>),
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
            SubmissionBody::Challenge { .. }
            | SubmissionBody::Challenges { .. }
            | SubmissionBody::Market { .. }
            | SubmissionBody::Acceptances { .. } => Lane::Commit,
            _ if wait_for_commit => Lane::CommittedReceipt,
            _ => Lane::Receipt,
        };
        let byte_count = borsh::object_length(&submission).expect("lengths fit in 32 bits");
        let item_count = submission.body.count_items();
        if byte_count > MAX_SUBMISSION_BYTES || item_count > MAX_SUBMIT_ITEMS {
            return Err(ClientError::InvalidArgument(format!(
                "a submission has {byte_count} bytes and {item_count} items, \
                 but the limits are {MAX_SUBMISSION_BYTES} and {MAX_SUBMIT_ITEMS}"
            )));
        }
        let weight = byte_count.max(item_count * MIN_ITEM_WEIGHT);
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

/// A group on its way to one or more validators.
pub(crate) struct Outgoing {
    pub group: Group,
    pub recipient: Recipient,
}

impl Outgoing {
    fn deliver_reply(&self, reply: Reply) {
        match &self.recipient {
            Recipient::Session(driver, jobs) => {
                if let Some(driver) = driver.upgrade() {
                    driver.handle_reply(jobs, reply);
                }
            }
            // The receiver is gone once another validator has answered.
            Recipient::Channel(sender) => drop(sender.send(reply)),
        }
    }
}

impl BatchEntry for Arc<Outgoing> {
    const BATCH_WEIGHT: usize = MAX_SUBMISSION_BYTES;
    const QUEUE_WEIGHT: usize = 64 << 20;

    fn get_weight(&self) -> usize {
        self.group.weight
    }
}

/// Returns the retryable rejection that stands for a failed request.
pub(crate) fn to_rejection(error: &ClientError) -> ItemResult {
    let is_failure = error.is_validator_failure();
    ItemResult::Rejected {
        reason: if is_failure { Rejection::NotReady } else { Rejection::Overloaded },
    }
}

impl Shared {
    /// Sends `outgoing` to `validator`. Its recipient gets exactly one reply.
    pub fn enqueue_submission(
        self: &Arc<Self>,
        validator: ValidatorIndex,
        outgoing: Arc<Outgoing>,
    ) {
        let lane = outgoing.group.lane;
        match self.get_link(validator).submit_queues[lane as usize].push_entry(outgoing) {
            Ok(false) => {}
            Ok(true) => drop(self.runtime.spawn(self.clone().drain_submissions(validator, lane))),
            Err(outgoing) => {
                outgoing
                    .deliver_reply((validator, Err(ClientError::Rejected(Rejection::Overloaded))));
            }
        }
    }

    async fn drain_submissions(self: Arc<Self>, validator: ValidatorIndex, lane: Lane) {
        let (link, interval) = (self.get_link(validator), self.config.batch_interval);
        let send = |batch| self.clone().send_submissions(validator, lane, batch);
        // A pause adds to the receipt latency, and saves few requests while batches are small.
        let get_interval = |length: usize| match lane {
            // A validator verifies a request as one batch, and small batches cost more per signature.
            Lane::Receipt if self.view.load().is_bulk_sender => {
                let latency = link.health.lock().latency.unwrap_or_default();
                (latency / 3).clamp(interval, interval.saturating_mul(4))
            }
            Lane::Receipt => interval * length.min(5) as u32 / 5,
            _ => interval,
        };
        link.submit_queues[lane as usize].drain_entries(get_interval, send).await;
    }

    async fn send_submissions(
        self: Arc<Self>,
        validator: ValidatorIndex,
        lane: Lane,
        batch: Vec<Arc<Outgoing>>,
    ) {
        let submissions: Vec<_> =
            batch.iter().flat_map(|outgoing| &outgoing.group.submissions).collect();
        let response = match self.post_submissions(validator, lane, &submissions).await {
            Ok(response) => response,
            Err(error) => {
                self.record_error(validator, &error);
                return batch
                    .iter()
                    .for_each(|entry| entry.deliver_reply((validator, Err(error.clone()))));
            }
        };
        if response.results.contains(&ItemResult::Rejected { reason: Rejection::NotReady }) {
            self.mark_failing(validator, &Rejection::NotReady);
        }
        if response.results.contains(&ItemResult::Rejected { reason: Rejection::Overloaded }) {
            self.get_link(validator).health.lock().record_overload(self.get_time());
        }
        self.budget.deposit_results(
            response.results.iter().filter(|&&result| is_accepted(result)).count(),
        );
        let (mut results, receipt) = (response.results.into_iter(), response.receipt.map(Arc::new));
        for outgoing in &batch {
            let results = results.by_ref().take(count_items(&outgoing.group.submissions)).collect();
            outgoing.deliver_reply((validator, Ok(Answer { results, receipt: receipt.clone() })));
        }
    }

    async fn post_submissions(
        &self,
        validator: ValidatorIndex,
        lane: Lane,
        submissions: &[&Submission],
    ) -> Result<SubmitResponse, ClientError> {
        {
            let mut statistics = self.statistics.lock();
            statistics.send_count += submissions.len() as u64;
            statistics.submit_request_count += 1;
        }
        // The encoding of `SubmitRequest`, without copying the submissions into one.
        let body = encode(&(submissions, lane == Lane::CommittedReceipt));
        let (link, sent_at) = (self.get_link(validator), self.get_time());
        let health = if lane == Lane::Receipt { &link.health } else { &link.commit_health };
        health.lock().record_request(sent_at);
        let result = link.endpoint.post_submissions(body.into()).await;
        let is_sample =
            matches!(&result, Ok(body) if body.results.iter().copied().any(is_accepted));
        health.lock().record_response(self.get_time(), sent_at, is_sample);
        let response = result?;
        let verified = self.verify_response(validator, submissions, &response);
        verified.map(|()| response).map_err(|cause| link.endpoint.to_invalid_response(cause))
    }

    fn verify_response(
        &self,
        validator: ValidatorIndex,
        submissions: &[&Submission],
        response: &SubmitResponse,
    ) -> Result<(), String> {
        let receipted = list_receipted(submissions, &response.results)?;
        let signer = self.chain.latest_epoch().get_member(validator).id;
        match &response.receipt {
            None if receipted.is_empty() => Ok(()),
            Some(receipt) if receipt.validator == signer && receipt.obligations == receipted => {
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
                SubmissionBody::Challenge { .. } | SubmissionBody::Challenges { .. },
                _,
            )
            | (
                ItemResult::Applied,
                SubmissionBody::Market { .. } | SubmissionBody::Acceptances { .. },
                _,
            )
            | (ItemResult::Rejected { .. }, ..) => {}
            _ => return Err(format!("the result {result:?} is for another kind of submission")),
        }
    }
    Ok(receipted)
}
