//! Runs the state machine of one session on whichever thread has an input for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use proofledger_types::{
    Evidence, MAX_PROOFS_PER_SUBMISSION, Obligation, Round, SlotProof, SubmissionBody, ValidatorId,
};
use smallvec::SmallVec;

use super::keys::SessionKeys;
use super::load_queue::LoadQuery;
use super::offers::AcceptorHandle;
use super::status_queue::StatusQuery;
use super::timers::{Tick, get_next_tick};
use super::{EvidenceError, SessionConfig, catch_panic};
use crate::policy::{
    Action, Answer, Attempt, Batch, BuildOutcome, Context, Job, MAX_BATCH_BYTES, Session,
};
use crate::submit_queue::{Outgoing, measure_submission, to_rejection};
use crate::{Client, ClientError, SessionEvent};

/// Leaves room for the other fields of a submission.
const MAX_PROOF_LIST_BYTES: usize = MAX_BATCH_BYTES - 128;

pub(crate) struct Driver {
    pub(super) client: Client,
    pub(super) config: SessionConfig,
    pub(super) keys: Arc<SessionKeys>,
    /// The state machine, and the tick of its earliest timer entry.
    state: Mutex<(Session, Tick)>,
    /// The session is included in `Shared::round_bound_request_count`.
    needs_round_bound: AtomicBool,
    /// The session is being closed, and sends no further heartbeat but its last.
    pub(super) is_closed: AtomicBool,
    /// Wakes the threads that wait for `Session::has_room`.
    has_room: Condvar,
    /// The proofs of a scheduler that wait for others to share their signature.
    pub(super) unsigned_proofs: Mutex<Vec<(Job, Evidence)>>,
    /// Present once a status has shown an offer.
    pub(super) acceptor: Mutex<Option<AcceptorHandle>>,
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.client.shared.session_count.fetch_sub(1, Relaxed);
        self.set_needs_round_bound(false);
    }
}

impl Driver {
    pub(super) fn new(client: Client, config: SessionConfig) -> Arc<Self> {
        client.shared.session_count.fetch_add(1, Relaxed);
        let mut session = Session::new(client.create_route(), config.prove_automatically);
        session.set_spreading(config.spread_proofs);
        if config.evidence.as_scheduler().is_some() {
            session.admit_all_proofs();
        }
        Arc::new(Self {
            client,
            keys: Arc::new(SessionKeys::new(&config)),
            config,
            state: Mutex::new((session, Tick::MAX)),
            needs_round_bound: AtomicBool::new(false),
            is_closed: AtomicBool::new(false),
            has_room: Condvar::new(),
            unsigned_proofs: Mutex::default(),
            acceptor: Mutex::default(),
        })
    }

    fn set_needs_round_bound(&self, is_needed: bool) {
        let request_count = &self.client.shared.round_bound_request_count;
        match (self.needs_round_bound.swap(is_needed, Relaxed), is_needed) {
            (false, true) => _ = request_count.fetch_add(1, Relaxed),
            (true, false) => _ = request_count.fetch_sub(1, Relaxed),
            _ => {}
        }
    }

    /// Returns `None` if the evidence for `job` is no longer needed.
    pub(super) fn get_deadline_round(&self, job: &Job) -> Option<Round> {
        self.read_session(|session, context| session.get_deadline_round(context, job))
    }

    pub(super) fn read_session<T>(&self, read: impl FnOnce(&Session, Context) -> T) -> T {
        self.client.shared.with_context(|context| read(&self.state.lock().0, context))
    }

    /// Returns whether the session has room for a proof within `timeout`.
    pub(super) fn wait_for_room(&self, timeout: Duration) -> bool {
        let mut state = self.state.lock();
        self.has_room.wait_while_for(&mut state, |state| !state.0.has_room(), timeout);
        state.0.has_room()
    }

    pub(super) fn is_subscribed(&self, validator: ValidatorId) -> bool {
        self.state.lock().0.is_subscribed(validator)
    }

    /// Applies `update`, then carries out the resulting actions without holding the lock.
    pub(super) fn update_session<T>(
        self: &Arc<Self>,
        update: impl FnOnce(&mut Session, Context) -> T,
    ) -> T {
        let shared = &self.client.shared;
        // The time is read under the lock, so that it never decreases for the session.
        let mut state = self.state.lock();
        let (output, actions) = shared.with_context(|context| {
            let (session, scheduled_tick) = &mut *state;
            let output = update(session, context);
            let (actions, timeout_at) = session.advance(context);
            if session.has_overdue_batch() {
                shared.connection_settings.dial_budget.exempt_foreground();
            }
            self.set_needs_round_bound(session.needs_round_bound(context.view));
            let tick = get_next_tick(timeout_at.max(context.now));
            if tick < *scheduled_tick {
                *scheduled_tick = tick;
                shared.schedule_timeout(tick, Arc::downgrade(self));
            }
            if session.has_room() {
                self.has_room.notify_all();
            }
            (output, actions)
        });
        drop(state);
        actions.into_iter().for_each(|action| self.run_action(action));
        output
    }

    pub(super) fn handle_tick(self: &Arc<Self>, tick: Tick) {
        let mut state = self.state.lock();
        if state.1 == tick {
            state.1 = Tick::MAX;
            drop(state);
            self.update_session(Session::handle_timeout);
        }
    }

    pub fn handle_answer(self: &Arc<Self>, attempt: &Attempt, answer: Result<Answer, ClientError>) {
        let item_count = attempt.batch.jobs.len();
        let answer =
            answer.unwrap_or_else(|error| Answer::from_rejection(to_rejection(&error), item_count));
        let Some(answer) = self.review_answer(attempt, answer) else { return };
        self.update_session(|session, context| session.handle_answer(context, attempt, answer));
    }

    /// Returns whether `attempt` is still needed. If not, the session counts it as answered.
    pub fn retain_attempt(&self, attempt: &Attempt) -> bool {
        self.state.lock().0.retain_attempt(attempt)
    }

    pub(super) fn report_event(&self, event: SessionEvent) {
        self.config.observer.handle_event(self.config.provider, event);
    }

    fn run_action(self: &Arc<Self>, action: Action) {
        let (client, provider) = (&self.client, self.config.provider);
        match action {
            Action::Report(event) => self.report_event(event),
            Action::ReportCertified(certified) => {
                self.config.observer.handle_certified_receipt(provider, &certified);
            }
            Action::Send(attempt) => {
                let (validator, driver) = (attempt.validator, Arc::downgrade(self));
                client.shared.enqueue_submission(validator, Outgoing::Evidence(driver, attempt));
            }
            Action::Avoid(validator) => {
                client.shared.mark_failing(validator, &"it does not answer")
            }
            Action::QueryLoad(validator) => {
                client.shared.enqueue_load_query(validator, LoadQuery(Arc::downgrade(self)));
            }
            Action::Build(jobs) => self.start_builds(&jobs),
            Action::QueryStatus(validator) => {
                let query = StatusQuery(provider, Arc::downgrade(self));
                client.shared.enqueue_status_query(validator, query);
            }
            Action::Subscribe(validator) => {
                client.add_subscriber(validator, (provider, Arc::downgrade(self)));
            }
            Action::FetchOwedSlots { count, digest } => {
                let client = client.clone();
                self.spawn_fetch(
                    async move { client.get_owed_slots(provider, count, digest).await },
                    move |session, context, slots| {
                        session.handle_owed_slots(context, digest, slots)
                    },
                );
            }
            Action::FetchContent(obligation, slot) => self.spawn_fetch(
                client.clone().fetch_content(slot),
                move |session, context, content| {
                    session.handle_content(context, obligation, content)
                },
            ),
            Action::FetchVerdicts(obligations) => self.spawn_fetch(
                client.clone().fetch_verdicts(obligations),
                |session, context, verdicts| {
                    session.handle_verdicts(context, verdicts.unwrap_or_default())
                },
            ),
        }
    }

    fn spawn_fetch<T>(
        self: &Arc<Self>,
        fetch: impl Future<Output = Result<T, ClientError>> + Send + 'static,
        handle: impl FnOnce(&mut Session, Context, Option<T>) + Send + 'static,
    ) {
        let (shared, driver) = (self.client.shared.clone(), Arc::downgrade(self));
        self.client.shared.spawn_task(async move {
            let _permit = shared.fetch_permits.acquire().await;
            let result = fetch.await.inspect_err(|error| tracing::debug!(%error, "fetch failed"));
            if let Some(driver) = driver.upgrade() {
                driver.update_session(|session, context| handle(session, context, result.ok()));
            }
        });
    }

    pub(super) fn get_max_proof_count(&self) -> usize {
        self.config.proofs_per_submission.clamp(1, MAX_PROOFS_PER_SUBMISSION)
    }

    /// Splits `jobs` into single responses, and runs of proofs that may share a signature.
    pub(super) fn split_submissions<'a>(&self, jobs: &'a [Job]) -> impl Iterator<Item = &'a [Job]> {
        let is_same_submission = |left: &Job, right: &Job| {
            let get_period = |job: &Job| match job.statement.obligation {
                Obligation::Proof { period, .. } => Some(period),
                Obligation::Response { .. } => None,
            };
            get_period(left).is_some() && get_period(left) == get_period(right)
        };
        jobs.chunk_by(is_same_submission).flat_map(|run| run.chunks(self.get_max_proof_count()))
    }

    fn start_builds(self: &Arc<Self>, jobs: &[Job]) {
        if let Some(scheduler) = self.config.evidence.as_scheduler() {
            return self.schedule_jobs(scheduler, jobs);
        }
        for jobs in self.split_submissions(jobs) {
            if !self.config.evidence.is_blocking() {
                self.build_submissions(jobs);
                continue;
            }
            let (driver, jobs) = (Arc::downgrade(self), jobs.to_vec());
            let is_proof = matches!(jobs[0].statement.obligation, Obligation::Proof { .. });
            let build = move || driver.upgrade().map(|driver| driver.build_submissions(&jobs));
            let shared = self.client.shared.clone();
            self.client.shared.spawn_task(async move {
                let _permit =
                    if is_proof { shared.proof_permits.acquire().await.ok() } else { None };
                drop(tokio::task::spawn_blocking(build).await);
            });
        }
    }

    /// `jobs` is one response, or proofs of one period.
    fn build_submissions(self: &Arc<Self>, jobs: &[Job]) {
        let SessionConfig { provider, evidence, .. } = &self.config;
        self.send_evidence(jobs.iter().filter_map(|job| {
            let result =
                catch_panic(|| evidence.build_evidence(*provider, job.slot, &job.statement));
            Some((*job, result.map_err(|error| self.handle_evidence_error(job, error)).ok()?))
        }));
    }

    /// `items` is one response, or proofs of one period.
    pub(super) fn send_evidence(self: &Arc<Self>, items: impl Iterator<Item = (Job, Evidence)>) {
        let max_count = items.size_hint().1.unwrap_or(0);
        let (mut built, mut byte_count) = (SmallVec::with_capacity(max_count), 0);
        for (job, evidence) in items {
            let proof = SlotProof { slot: job.slot, evidence };
            let length = borsh::object_length(&proof).expect("lengths fit in 32 bits");
            byte_count += length;
            if byte_count > MAX_PROOF_LIST_BYTES {
                self.send_submission(std::mem::take(&mut built));
                byte_count = length;
            }
            built.push((job, proof));
        }
        self.send_submission(built);
    }

    pub(super) fn handle_evidence_error(self: &Arc<Self>, job: &Job, error: EvidenceError) {
        let (obligation, slot) = (job.statement.obligation, job.slot);
        let outcome = match error {
            EvidenceError::Declined => BuildOutcome::Declined,
            EvidenceError::Failed(message) => {
                self.report_event(SessionEvent::EvidenceFailed { obligation, slot, message });
                BuildOutcome::Failed
            }
        };
        self.update_session(|session, context| session.handle_not_built(context, job, outcome));
    }

    fn send_submission(self: &Arc<Self>, built: SmallVec<[(Job, SlotProof); 1]>) {
        let (shared, provider) = (&self.client.shared, self.config.provider);
        let (jobs, mut proofs): (SmallVec<[_; 1]>, Vec<_>) = built.into_iter().unzip();
        let Some(first) = jobs.first() else { return };
        let body = match first.statement.obligation {
            Obligation::Proof { period, .. } => SubmissionBody::Proofs { provider, period, proofs },
            Obligation::Response { challenge } => SubmissionBody::Response {
                provider,
                challenge,
                evidence: proofs.remove(0).evidence,
            },
        };
        let submission = body.sign(&shared.chain, self.keys.get_signing_key());
        if let Err(error) = measure_submission(&submission) {
            return self.handle_evidence_error(first, EvidenceError::Failed(error.to_string()));
        }
        shared.submission_count.fetch_add(1, Relaxed);
        let batch = Batch::new(submission, jobs);
        self.update_session(|session, context| session.handle_built(context, batch));
    }
}
