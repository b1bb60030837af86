//! Models the submit route: verification, admission, the timeout and the response.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use proofledger_types::api::{
    CertifiedResponse, ItemResult, Rejection, SubmitOptions, SubmitRequest,
};
use proofledger_types::{KeyIndex, Obligation, OrderedSubmission, Round, SubmissionBody};
use proofledger_validator::{BatchOutcome, PendingRequest};
use tracing::debug;

use super::Simulation;
use super::api::ApiEvent;
use super::process::Process;
use crate::checker::{Admitted, EvidenceChecker};
use crate::sdk::{ApiResponse, CallId};
use crate::time::{WorkQueue, compute_service_time};
use crate::violation::Checked;
use crate::{Counter, TimedRequest, Trigger};

/// The default of the API's `submit_timeout_ms`.
const SUBMIT_TIMEOUT: Duration = Duration::from_secs(8);

/// The round in which a request was admitted, and a number that is unique within the process.
type RequestId = (Round, u64);
/// A request, and the index of one of its batches.
pub type Ticket = (RequestId, usize);

/// What a client sends.
#[derive(Clone)]
pub struct Call {
    pub request: SubmitRequest,
    pub options: SubmitOptions,
    /// The SDK gets the response if this is set.
    pub call_id: Option<CallId>,
    /// When it was sent, if the report lists its latency.
    pub timed_at: Option<Duration>,
}

impl From<SubmitRequest> for Call {
    fn from(request: SubmitRequest) -> Self {
        Self { request, options: SubmitOptions::default(), call_id: None, timed_at: None }
    }
}

/// It stays until every batch has its outcome, even after the client has its response.
struct OpenRequest {
    /// `None` once the client has its response.
    unanswered: Option<(PendingRequest, Call)>,
    outcomes: Vec<Option<BatchOutcome>>,
    admitted: Admitted,
    timeout_restart_count: u32,
}

/// The requests of one process.
pub struct Requests {
    /// Each call with the time of its arrival.
    verifications: WorkQueue<(Duration, Call)>,
    pub outcomes: WorkQueue<(Ticket, BatchOutcome)>,
    open: BTreeMap<RequestId, OpenRequest>,
    /// When each request times out, earliest first.
    timeouts: VecDeque<(Duration, RequestId)>,
    request_count: u64,
}

impl Requests {
    pub fn new() -> Self {
        Self {
            verifications: WorkQueue::new(),
            outcomes: WorkQueue::new(),
            open: BTreeMap::new(),
            timeouts: VecDeque::new(),
            request_count: 0,
        }
    }

    /// Returns whether every request that was admitted before `round` has all its outcomes.
    pub fn are_resolved(&self, round: Round) -> bool {
        self.open.range(..(round, 0)).next().is_none()
    }

    pub fn get_next_completion(&self) -> Option<Duration> {
        let timeout = self.timeouts.front().map(|&(time, _)| time);
        let completions =
            [self.verifications.get_next_completion(), self.outcomes.get_next_completion()];
        completions.into_iter().chain([timeout]).flatten().min()
    }
}

impl Simulation<'_> {
    pub(super) fn receive_call(&mut self, process: &mut Process, call: Call) {
        let byte_count = borsh::object_length(&call.request).expect("a request has a length");
        let service_time =
            compute_service_time(byte_count, self.schedule.capacity.cpu_bytes_per_second);
        process.requests.verifications.push(self.now, service_time, (self.now, call));
    }

    pub(super) fn advance_requests(&mut self, process: &mut Process) -> Checked {
        while let Some(((request_id, batch_index), outcome)) =
            process.requests.outcomes.pop_completed(self.now)
        {
            let open = process.requests.open.get_mut(&request_id);
            let is_first =
                open.is_some_and(|open| open.outcomes[batch_index].replace(outcome).is_none());
            ensure!(Crash, is_first, "{:?} resolved a ticket of {request_id:?} twice", process.id);
            self.finish_request(process, request_id)?;
        }
        while let Some((_, request_id)) = (process.requests.timeouts)
            .pop_front_if(|(time, id)| *time <= self.now || !process.requests.open.contains_key(id))
        {
            self.handle_submit_timeout(process, request_id)?;
        }
        while let Some((arrival, call)) = process.requests.verifications.pop_completed(self.now) {
            self.admit_request(process, call, self.now - arrival)?;
        }
        Ok(())
    }

    fn handle_submit_timeout(&mut self, process: &mut Process, request_id: RequestId) -> Checked {
        let Requests { open, timeouts, .. } = &mut process.requests;
        if let Some(OpenRequest { unanswered: Some((_, call)), timeout_restart_count, .. }) =
            open.get_mut(&request_id)
            && let evidence_delay = process.sequencer.get_status().get_evidence_delay()
            && call.options.restarts_timeout(*timeout_restart_count, evidence_delay)
        {
            *timeout_restart_count += 1;
            timeouts.push_back((self.now + SUBMIT_TIMEOUT, request_id));
            return Ok(());
        }
        self.answer_request(process, request_id)
    }

    fn admit_request(&mut self, process: &mut Process, call: Call, wait: Duration) -> Checked {
        let (validator, local_time) = (process.id.validator, process.clock.to_local(self.now));
        // Only the ledger limits the challenges that Byzantine validators admit.
        let congestion = match self.schedule.is_honest(validator) {
            true => process.sequencer.get_congestion(local_time),
            false => proofledger_validator::Congestion::None,
        };
        let (pending, batches) = process.admission.admit_request(
            call.request.clone(),
            process.sequencer.get_serving_status().phase,
            congestion,
        );
        let admitted = Admitted {
            validator,
            own_round: process.sequencer.consensus().own_round(),
            start_count: self.checker.evidence.start_counts[validator.to_usize()],
            block_count: process.block_count,
        };
        let requests = &mut process.requests;
        requests.request_count += 1;
        let request_id = (self.checker.blocks.get_round(), requests.request_count);
        let (is_delayed, outcomes) = (call.options.is_delayed, vec![None; batches.len()]);
        let unanswered = Some((pending, call));
        let open = OpenRequest { unanswered, outcomes, admitted, timeout_restart_count: 0 };
        requests.open.insert(request_id, open);
        requests.timeouts.push_back((self.now + SUBMIT_TIMEOUT, request_id));
        for (batch_index, mut batch) in batches.into_iter().enumerate() {
            batch.record_arrival(is_delayed, wait);
            process.sequencer.handle_batch(local_time, batch, (request_id, batch_index));
        }
        self.finish_request(process, request_id)
    }

    /// Answers and forgets the request, if each of its batches has its outcome.
    fn finish_request(&mut self, process: &mut Process, request_id: RequestId) -> Checked {
        if process.requests.open[&request_id].outcomes.iter().all(Option::is_some) {
            self.answer_request(process, request_id)?;
            process.requests.open.remove(&request_id);
        }
        Ok(())
    }

    /// Builds and checks the response, unless the client already has it.
    fn answer_request(&mut self, process: &mut Process, request_id: RequestId) -> Checked {
        let Some(open) = process.requests.open.get_mut(&request_id) else { return Ok(()) };
        let Some((pending, call)) = open.unanswered.take() else { return Ok(()) };
        let (is_complete, admitted) = (open.outcomes.iter().all(Option::is_some), open.admitted);
        let outcomes = open.outcomes.iter().cloned();
        let outcomes =
            Vec::from_iter(outcomes.map(|each| each.unwrap_or(BatchOutcome::Uncertified)));
        let answer = CertifiedResponse {
            certified_receipts: pending.build_certified_receipts(&outcomes),
            response: process.admission.finish_request(pending, &outcomes),
            queue_delay: process.sequencer.get_status().queue_delay,
            stall_delay: process.sequencer.get_status().stall_delay,
        };
        let (response, counters) = (&answer.response, &mut self.checker.report.counters);
        let overloaded = ItemResult::Rejected { reason: Rejection::Overloaded };
        counters.add(Counter::TimedOutRequests, (!is_complete).into());
        counters.add(Counter::ShedBatches, response.results.contains(&overloaded).into());
        if let Some(receipt) = &response.receipt {
            debug!(?request_id, ?receipt.obligations, "signed a receipt");
            self.trigger_faults(admitted.validator, Trigger::Receipt);
        }
        if let Some(sent_at) = call.timed_at {
            let is_certified = !answer.certified_receipts.is_empty();
            self.checker.report.timed_requests.push(TimedRequest {
                validator: admitted.validator,
                sent_at,
                receipt_latency: is_certified.then_some(self.now - sent_at),
            });
        }
        self.count_results(&call, &response.results);
        self.checker.record_rejections(admitted.validator, &call.request, &response.results);
        self.check_certified_receipts(&call.request, &answer)?;
        let mut bodies = call.request.submissions.iter().map(|submission| &submission.body);
        let items: Vec<Option<Obligation>> =
            bodies.clone().flat_map(EvidenceChecker::list_valid_items).collect();
        self.checker.evidence.check_admission(admitted, &items, &response.results)?;
        // A validator that lacks the active version releases its clients before it stops.
        let must_decide = bodies.all(|body| matches!(body, SubmissionBody::Proofs { .. }))
            && is_complete
            && self.is_current_selected()
            && !self.is_outdated(process.id);
        self.checker.check_response(admitted.validator, response, must_decide)?;
        if let Some(call_id) = call.call_id {
            let response = ApiResponse::Results(answer.into());
            self.transmit_api_event(ApiEvent::Response(call_id, response));
        }
        Ok(())
    }

    fn count_results(&mut self, call: &Call, results: &[ItemResult]) {
        let bodies = call.request.submissions.iter().map(|submission| &submission.body);
        let items = bodies.flat_map(|body| std::iter::repeat_n(body, body.count_items()));
        for (body, &result) in items.zip(results) {
            self.increment_counter(match body {
                SubmissionBody::Market { .. } if result == ItemResult::Applied => {
                    Counter::AppliedOperations
                }
                SubmissionBody::Proofs { .. } if call.call_id.is_some() => Counter::SdkProofs,
                _ => continue,
            });
        }
    }

    /// Verifies the receipts as a client does. They show the author's own promise too.
    fn check_certified_receipts(
        &mut self,
        request: &SubmitRequest,
        answer: &CertifiedResponse,
    ) -> Checked {
        for receipt in &answer.certified_receipts {
            let epoch = self.chain.get_epoch(receipt.header.epoch.index());
            let has_submissions = receipt.submission_paths.iter().all(|path| {
                let submission = &request.submissions[path.request_index as usize];
                (0..=KeyIndex::MAX).any(|key_index| {
                    receipt.contains_submission(
                        path,
                        &OrderedSubmission::new(submission.clone(), key_index),
                    )
                })
            });
            ensure!(
                Coverage,
                has_submissions
                    && epoch.is_some_and(|epoch| receipt.verify_promises(epoch).is_ok()),
                "a validator issued the invalid {receipt:?}"
            );
            let (author, digest) = (receipt.header.author, receipt.header.compute_digest());
            let author_id = epoch.map(|epoch| epoch.get_id(author));
            if receipt.signers.contains(author.to_usize()) {
                self.checker.check_promise(author_id.expect("the epoch is known"), digest)?;
            }
        }
        Ok(())
    }
}
