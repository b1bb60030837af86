//! Takes built evidence, and decides what each validator's answer means for its obligations.

use std::sync::Arc;

use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::{Obligation, SlotContent, verify_evidence_batch};
use smallvec::SmallVec;

use super::pending::{Pending, Promise, Stage};
use super::{Action, BuildOutcome, Session};
use crate::policy::{Answer, Attempt, Batch, Context, Job, SessionEvent, select_worst_result};

impl Session {
    fn finish_build(&mut self, job: &Job) {
        if let Obligation::Proof { .. } = job.statement.obligation {
            self.building_count = self.building_count.saturating_sub(1);
        }
    }

    pub fn handle_built(&mut self, context: Context, batch: Arc<Batch>) {
        batch.jobs.iter().for_each(|job| self.finish_build(job));
        let batch = match batch.jobs[0].statement.obligation {
            Obligation::Proof { .. } => self.proof_schedule.hold_batch(batch),
            Obligation::Response { .. } => Some(batch),
        };
        batch.into_iter().for_each(|batch| self.send_batch(context, batch));
    }

    /// Sends the items of `batch` that are still needed.
    pub(super) fn send_batch(&mut self, context: Context, batch: Arc<Batch>) {
        let needed: SmallVec<[_; 1]> = (batch.jobs.iter().enumerate())
            .filter(|(_, job)| self.get_deadline_round(context, job).is_some())
            .map(|(item_index, job)| (item_index, job.statement.obligation))
            .collect();
        let Some((_, first)) = needed.first() else { return };
        let deadline = self.get_deadline(context, &self.pending[first]);
        let id = self.sender.add_batch(context, batch, needed.len(), deadline);
        for (item_index, obligation) in needed {
            let pending = &mut self.pending[&obligation];
            (pending.stage, pending.failure_count) = (Stage::Sending((id, item_index)), 0);
            pending.lacks_receipt = !pending.is_confirmed;
        }
    }

    pub fn handle_not_built(&mut self, context: Context, job: &Job, outcome: BuildOutcome) {
        self.finish_build(job);
        if self.get_deadline_round(context, job).is_none() {
            return;
        }
        let obligation = job.statement.obligation;
        self.update_pending(obligation, |session, pending| match outcome {
            _ if pending.is_counted => {
                session.report_confirmed(obligation, pending, Stage::Finished)
            }
            BuildOutcome::Declined => session.set_stage(pending, Stage::Finished),
            BuildOutcome::Failed => session.schedule_rebuild(context, pending),
        });
    }

    fn schedule_rebuild(&mut self, context: Context, pending: &mut Pending) {
        pending.failure_count += 1;
        let backoff = context.view.timing.get_retry_backoff();
        let delay = context.view.get_delay(backoff, pending.failure_count + 2, ());
        self.set_stage(pending, Stage::Idle(context.now + delay));
    }

    /// Handles the answer to `Action::FetchContent`, or `None` if there is none.
    pub fn handle_content(
        &mut self,
        context: Context,
        obligation: Obligation,
        content: Option<SlotContent>,
    ) {
        self.admission.finish_content_fetch();
        self.update_pending(obligation, |session, pending| {
            if pending.stage == Stage::Building {
                pending.content = pending.content.or(content);
                match pending.content {
                    Some(_) => session.start_build(context, obligation, pending),
                    None => session.schedule_rebuild(context, pending),
                }
            }
        });
    }

    /// Returns whether `attempt`, which the host has not sent yet, is still needed. If not, the host
    /// drops it instead of calling `handle_answer`.
    pub fn retain_attempt(&mut self, attempt: &Attempt) -> bool {
        self.sender.retain_attempt(attempt)
    }

    /// Handles the answer to `Action::Send`. A request that failed counts as `NotReady`.
    pub fn handle_answer(&mut self, context: Context, attempt: &Attempt, mut answer: Answer) {
        for result in &mut answer.results {
            // A certified status shows that the provider is registered, so the validator is behind.
            if let ItemResult::Rejected { reason: reason @ Rejection::UnknownSigner } = result {
                *reason = Rejection::NotReady;
            }
        }
        self.sender.record_answer(context, attempt, &answer);
        let (jobs, results) = (&attempt.batch.jobs, &answer.results);
        for (job, &result) in jobs.iter().zip(results) {
            if let (ItemResult::Receipted, Some(receipt)) = (result, &answer.receipt) {
                let (obligation, receipt) = (job.statement.obligation, receipt.clone());
                self.report_event(SessionEvent::Receipted { obligation, receipt });
            }
        }
        self.confirm_covered(context, attempt, &answer);
        let open_results =
            jobs.iter().zip(results).enumerate().filter(|&(index, (job, &result))| {
                let (obligation, item) = (job.statement.obligation, (attempt.id, index));
                let is_open = self.update_pending(obligation, |session, pending| {
                    if pending.stage == Stage::Sending(item) {
                        let is_agreed = session.sender.is_agreed(context, item, result);
                        pending.lacks_receipt &= result != ItemResult::Receipted;
                        session.apply_result(context, obligation, pending, result, is_agreed);
                    }
                    pending.stage == Stage::Sending(item)
                });
                is_open == Some(true)
            });
        if let Some(result) = select_worst_result(open_results.map(|(_, (_, &result))| result)) {
            self.sender.handle_result(context, attempt, result);
            self.oldest_receipt_at =
                self.oldest_receipt_at.or(self.sender.get_receipt_time(attempt.id));
        }
    }

    /// Confirms the items that the certified receipt of `answer` covers. Witnesses promise without
    /// reading the evidence, so the session checks it.
    fn confirm_covered(&mut self, context: Context, attempt: &Attempt, answer: &Answer) {
        let (Some(certified), Some(status)) = (&answer.certified, &self.certified) else { return };
        let (header, batch) = (&certified.certified_receipt.header, &attempt.batch);
        let identity = header.epoch.get_identity(context.view.chain.genesis_epoch());
        // Another incarnation can have other terms, and its promises bind nobody in this one.
        if identity.generation != status.position.generation || identity.epoch < status.epoch {
            return;
        }
        let statements = batch.jobs.iter().map(|job| job.statement);
        let claims = statements.zip(batch.submission.body.iter_evidence());
        let validity = verify_evidence_batch(context.view.config(), claims);
        let (promise, mut unreported) = (Promise::from(header), Some(certified.clone()));
        for (index, job) in batch.jobs.iter().enumerate().filter(|(index, _)| validity[*index]) {
            let obligation = job.statement.obligation;
            self.update_pending(obligation, |session, pending| {
                if pending.stage == Stage::Sending((attempt.id, index))
                    && pending.is_covered_by(promise)
                {
                    session.sender.actions.extend(unreported.take().map(Action::ReportCertified));
                    let stage = Stage::Confirmed(Some(promise), context.now);
                    pending.lacks_receipt = false;
                    session.report_confirmed(obligation, pending, stage);
                }
            });
        }
    }

    fn apply_result(
        &mut self,
        context: Context,
        obligation: Obligation,
        pending: &mut Pending,
        result: ItemResult,
        is_agreed: bool,
    ) {
        let event = match result {
            ItemResult::Receipted if pending.is_counted => None,
            _ if !is_agreed => return,
            _ if pending.is_counted => None,
            // Validators prune old obligations, and then call even a counted one too late.
            ItemResult::Rejected { reason: Rejection::TooLate } => {
                return self.set_stage(pending, Stage::AwaitingVerdict);
            }
            ItemResult::Rejected { reason } => Some(SessionEvent::Rejected { obligation, reason }),
            _ => None,
        };
        match event {
            Some(event) => {
                self.set_stage(pending, Stage::Finished);
                self.report_event(event);
            }
            None if pending.is_counted => {
                self.report_confirmed(obligation, pending, Stage::Finished)
            }
            None => self.report_confirmed(obligation, pending, Stage::Confirmed(None, context.now)),
        }
    }
}
