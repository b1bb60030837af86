//! Evidence that is built in an order, and on threads, that its source chooses.

use std::sync::{Arc, Weak};
use std::time::Duration;

use proofledger_types::{Evidence, Obligation, ProviderId, Round, SlotId, Statement};

use super::offers::AcceptanceJob;
use super::{Driver, EvidenceError, EvidenceSource};
use crate::policy::Job;

/// How often a thread that waits for room checks whether its evidence is still needed.
const CANCELLATION_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The longest time that a proof waits for others to share its signature.
const BATCH_DELAY: Duration = Duration::from_millis(20);

/// An evidence source with its own queue and threads. It receives all proofs of a period at once,
/// and no request waits for another one.
pub trait EvidenceScheduler: Send + Sync {
    /// Must not block. It may be called from within [`EvidenceRequest::complete`].
    fn schedule_requests(&self, requests: Vec<EvidenceRequest>);
}

impl<T: EvidenceScheduler> EvidenceSource for T {
    fn build_evidence(
        &self,
        _: ProviderId,
        _: SlotId,
        _: &Statement,
    ) -> Result<Evidence, EvidenceError> {
        Err(EvidenceError::Failed("an EvidenceScheduler builds only scheduled requests".into()))
    }

    fn as_scheduler(&self) -> Option<&dyn EvidenceScheduler> {
        Some(self)
    }
}

/// One proof, response or acceptance to build. Dropping it counts as a failure, unless it is cancelled.
pub struct EvidenceRequest {
    /// Empty once the request is complete.
    driver: Weak<Driver>,
    job: Job,
    deadline_round: Round,
    /// If present, it receives the result in place of `driver`.
    acceptance: Option<Box<AcceptanceJob>>,
}

impl EvidenceRequest {
    pub(super) fn for_acceptance(acceptance: AcceptanceJob) -> Self {
        let AcceptanceJob { offer, statement, .. } = acceptance;
        let job = Job { slot: offer.slot, statement, version: 0 };
        Self {
            driver: Weak::new(),
            job,
            deadline_round: Round::MAX,
            acceptance: Some(acceptance.into()),
        }
    }

    /// Returns whether the evidence accepts an offer, so that the provider owes the slot afterwards.
    /// Such a request has no deadline, and its `complete` never blocks.
    pub fn is_acceptance(&self) -> bool {
        self.acceptance.is_some()
    }

    pub fn slot(&self) -> SlotId {
        self.job.slot
    }

    /// It may come from an invented challenge, but its `content` is authentic.
    pub fn statement(&self) -> &Statement {
        &self.job.statement
    }

    /// A lower bound on the deadline.
    pub fn deadline_round(&self) -> Round {
        self.deadline_round
    }

    /// Returns whether the evidence is of no use: the obligation has counted, a certificate shows
    /// that its deadline has passed, or the session has stopped.
    pub fn is_cancelled(&self) -> bool {
        if let Some(acceptance) = &self.acceptance {
            return acceptance.is_cancelled();
        }
        self.driver.upgrade().is_none_or(|driver| driver.get_deadline_round(&self.job).is_none())
    }

    /// Sends the evidence, or reports the error. For a proof, it blocks while 16 MiB of earlier
    /// evidence are unconfirmed, so do not pass evidence on a runtime thread.
    pub fn complete(mut self, result: Result<Evidence, EvidenceError>) {
        if let Some(acceptance) = &mut self.acceptance {
            return acceptance.complete(result);
        }
        let weak_driver = std::mem::take(&mut self.driver);
        let is_proof = matches!(self.job.statement.obligation, Obligation::Proof { .. });
        // The strong reference is released between attempts, so that the session can stop.
        while let Some(driver) = weak_driver.upgrade() {
            match result {
                _ if driver.get_deadline_round(&self.job).is_none() => return,
                Ok(_) if is_proof && !driver.wait_for_room(CANCELLATION_CHECK_INTERVAL) => {}
                Ok(evidence) => return driver.add_to_batch(self.job, evidence),
                Err(error) => return driver.handle_evidence_error(&self.job, error),
            }
        }
    }
}

impl Drop for EvidenceRequest {
    fn drop(&mut self) {
        if let Some(driver) = self.driver.upgrade().filter(|_| !self.is_cancelled()) {
            let error = EvidenceError::Failed("the scheduler dropped the request".into());
            driver.handle_evidence_error(&self.job, error);
        }
    }
}

impl Driver {
    pub(super) fn schedule_jobs(self: &Arc<Self>, scheduler: &dyn EvidenceScheduler, jobs: &[Job]) {
        let requests = jobs.iter().filter_map(|&job| {
            let deadline_round = self.get_deadline_round(&job)?;
            Some(EvidenceRequest {
                driver: Arc::downgrade(self),
                job,
                deadline_round,
                acceptance: None,
            })
        });
        scheduler.schedule_requests(requests.collect());
    }

    fn add_to_batch(self: &Arc<Self>, job: Job, evidence: Evidence) {
        if let Obligation::Response { .. } = job.statement.obligation {
            return self.send_evidence([(job, evidence)].into_iter());
        }
        let proof_count = {
            let mut batch = self.unsigned_proofs.lock();
            batch.push((job, evidence));
            batch.len()
        };
        if proof_count >= self.get_max_proof_count() {
            self.send_batch();
        } else if proof_count == 1 {
            let driver = Arc::downgrade(self);
            self.client.shared.spawn_task(async move {
                tokio::time::sleep(BATCH_DELAY).await;
                driver.upgrade().inspect(Self::send_batch);
            });
        }
    }

    fn send_batch(self: &Arc<Self>) {
        let mut batch = std::mem::take(&mut *self.unsigned_proofs.lock());
        batch.sort_unstable_by_key(|(job, _)| job.statement.obligation);
        let jobs: Vec<_> = batch.iter().map(|(job, _)| *job).collect();
        let mut batch = batch.into_iter();
        for jobs in self.split_submissions(&jobs) {
            self.send_evidence(batch.by_ref().take(jobs.len()));
        }
    }
}
