//! Punctual providers that run the SDK's own policy. This file replaces its tasks and sockets.

mod censor;
mod monitor;
mod receipts;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use proofledger_client::policy::*;
use proofledger_types::api::{
    CertifiedResponse, LoadTable, OpeningEvent, Rejection, SubmitOptions, SubmitRequest,
};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;
use rand::RngExt;
use tracing::debug;

use crate::checker::ReferenceLedger;
use crate::{Random, SdkLoad};
pub use censor::Censor;
use monitor::Monitor;
pub use receipts::build_non_covering_receipt;

/// A provider is punctual if it starts each proof this many rounds before its deadline.
pub const PUNCTUAL_MARGIN_ROUNDS: u64 = 100;
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);
const SUBMIT_TIMEOUT: Duration = Duration::from_secs(60);

pub type CallId = u64;

pub enum ApiRequest {
    Submit(SubmitRequest, SubmitOptions),
    CertifiedStatus,
    LatestCertificate,
    Load,
    Readiness,
    Heartbeat(Vec<ProviderId>),
}

pub enum ApiResponse {
    Results(Box<CertifiedResponse>),
    Load(LoadTable),
    CertifiedStatus(Rc<CertifiedStatuses>),
    Ready,
    HeartbeatAccepted,
    Failure,
}

pub struct CertifiedStatuses {
    pub checkpoint: Checkpoint,
    /// Indexed by provider.
    pub statuses: Vec<ProviderStatus>,
}

enum Purpose {
    Submit(ProviderId, Attempt),
    Load(ProviderId),
    Status(ProviderId),
    Sync,
    Ping,
    Probe,
    Heartbeat,
}

struct Call {
    validator: ValidatorId,
    sent_at: Duration,
    purpose: Purpose,
}

struct Provider {
    session: Session,
    key: SigningKey,
    timeout_at: Duration,
}

/// One client with a session per provider.
pub struct SdkClient {
    seed: TestnetSeed,
    load: SdkLoad,
    random: Random,
    now: Duration,
    pub view: NetworkView,
    monitor: Monitor,
    heartbeats: HeartbeatSchedule,
    providers: Vec<Provider>,
    /// The SDK verifies such a list against a certificate, so its download needs no model.
    owed_lists: BTreeMap<Digest, Arc<[OwedSlot]>>,
    planned_proofs: BTreeSet<(Round, ProviderId, Period, Vec<SlotId>)>,
    calls: BTreeMap<CallId, Call>,
    /// When each call fails, if it is still open.
    timeouts: BTreeSet<(Duration, CallId)>,
    call_count: CallId,
    pub outgoing: Vec<(CallId, ValidatorId, ApiRequest)>,
    /// The headers of the certified receipts that sessions have accepted as covering.
    pub confirming_headers: Vec<FragmentHeader>,
}

impl SdkClient {
    pub fn new(chain: Arc<Chain>, seed: TestnetSeed, load: SdkLoad, mut random: Random) -> Self {
        let mut view = NetworkView::new(chain, &mut random);
        (view.clock.needs_sync, view.session_count) = (true, load.provider_count);
        view.account_count = load.provider_count as usize;
        let providers = (0..load.provider_count).map(|index| Provider {
            session: Session::new(Route::new(load.first_choice, random.random()), false),
            key: seed.derive_provider_seed(ProviderId(index)).to_signing_key(),
            timeout_at: Duration::ZERO,
        });
        Self {
            providers: providers.collect(),
            now: START_TIME,
            monitor: Monitor::default(),
            heartbeats: HeartbeatSchedule::default(),
            owed_lists: BTreeMap::new(),
            planned_proofs: BTreeSet::new(),
            calls: BTreeMap::new(),
            timeouts: BTreeSet::new(),
            call_count: 0,
            outgoing: Vec::new(),
            confirming_headers: Vec::new(),
            seed,
            load,
            random,
            view,
        }
    }

    pub fn set_time(&mut self, virtual_time: Duration) {
        self.now = START_TIME + virtual_time;
    }

    /// Plans the proofs of the period that `ledger` has just opened. Half start in the last round
    /// that is punctual.
    pub fn plan_proofs(&mut self, ledger: &ReferenceLedger) {
        let parameters = self.view.chain.genesis_epoch().parameters();
        let deadline_round = ledger.deadline_round;
        for provider in (0..self.load.provider_count).map(ProviderId) {
            let owed = ledger.iter_owed_slots().filter(|&(_, owner)| owner == provider);
            let slots = Vec::from_iter(owed.map(|(slot, _)| slot));
            for batch in slots.chunks(self.random.random_range(1..=8)) {
                let margin = match self.random.random() {
                    true => PUNCTUAL_MARGIN_ROUNDS,
                    false => {
                        self.random.random_range(PUNCTUAL_MARGIN_ROUNDS..=parameters.period_rounds)
                    }
                };
                self.planned_proofs.insert((
                    deadline_round - self.load.lead_rounds.unwrap_or(margin),
                    provider,
                    ledger.period,
                    batch.to_vec(),
                ));
            }
            let describe_slot = |slot| OwedSlot { slot, content: self.derive_content(slot) };
            let owed_slots: Arc<[_]> = slots.into_iter().map(describe_slot).collect();
            self.owed_lists.insert(hash_owed_slots(&owed_slots), owed_slots);
        }
    }

    pub fn replace_planned_proofs(&mut self, ledger: &ReferenceLedger) {
        self.planned_proofs.clear();
        self.plan_proofs(ledger);
    }

    pub fn start_due_proofs(&mut self, round: Round) {
        while self.planned_proofs.first().is_some_and(|planned| planned.0 <= round)
            && let Some((_, provider, period, slots)) = self.planned_proofs.pop_first()
        {
            self.update_session(provider, |session, context| {
                session.handle_proof_request(context, period, &slots)
            });
        }
    }

    /// Each event carries its batch, as on a new connection. It has no size, because clients' links are unlimited.
    pub fn handle_opening_event(&mut self, validator: ValidatorId, event: OpeningEvent) {
        let provider = event.opening.provider;
        if !self.providers[provider.to_usize()].session.is_subscribed(validator) {
            return;
        }
        match OpeningVerifier::default().verify_event(self.view.chain.latest_epoch(), event, 0) {
            Ok(streamed) => self.update_session(provider, |session, context| {
                session.handle_streamed_opening(context, &streamed)
            }),
            Err(_) => self.set_failing(validator, true),
        }
    }

    /// Returns the validator of a call that is still open.
    pub fn get_callee(&self, call_id: CallId) -> Option<ValidatorId> {
        Some(self.calls.get(&call_id)?.validator)
    }

    /// A restarted validator resets the connection, which fails its calls.
    pub fn handle_reset(&mut self, validator: ValidatorId) {
        let calls = self.calls.iter().filter(|(_, call)| call.validator == validator);
        for call_id in Vec::from_iter(calls.map(|(&call_id, _)| call_id)) {
            self.handle_response(call_id, ApiResponse::Failure);
        }
    }

    pub fn handle_tick(&mut self) {
        while self.timeouts.first().is_some_and(|&(time, _)| time <= self.now)
            && let Some((_, call_id)) = self.timeouts.pop_first()
        {
            self.handle_response(call_id, ApiResponse::Failure);
        }
        self.monitor_validators();
        self.send_heartbeats();
        for provider in (0..self.load.provider_count).map(ProviderId) {
            if self.now >= self.providers[provider.to_usize()].timeout_at {
                self.update_session(provider, Session::handle_timeout);
            }
        }
    }

    fn send_heartbeats(&mut self) {
        if self.now < self.heartbeats.due_at() {
            return;
        }
        let context = Context { now: self.now, view: &self.view };
        let providers = (0..self.load.provider_count).map(ProviderId).filter(|provider| {
            self.providers[provider.to_usize()].session.needs_heartbeat(context)
        });
        let providers = Vec::from_iter(providers);
        for validator in self.heartbeats.start_round(context, providers.len()) {
            self.start_call(
                validator,
                Purpose::Heartbeat,
                ApiRequest::Heartbeat(providers.clone()),
            );
        }
    }

    pub fn handle_response(&mut self, call_id: CallId, response: ApiResponse) {
        let Some(call) = self.calls.remove(&call_id) else { return };
        self.record_health(&call, &response);
        match (call.purpose, response) {
            (Purpose::Submit(provider, attempt), response) => {
                let answer = match response {
                    ApiResponse::Results(response) => self.verify_answer(&attempt, *response),
                    _ => Answer::from_rejection(Rejection::NotReady, attempt.batch.jobs.len()),
                };
                debug!(call_id, ?answer.results, is_certified = answer.certified.is_some(), "the SDK got results");
                self.update_session(provider, |session, context| {
                    session.handle_answer(context, &attempt, answer)
                });
            }
            (Purpose::Load(provider), ApiResponse::Load(table)) => {
                self.update_session(provider, |session, context| {
                    session.handle_load_table(context, call.validator, table.into())
                });
            }
            (Purpose::Status(provider), response) => {
                let answer = match &response {
                    ApiResponse::CertifiedStatus(answer) => {
                        Some((&answer.checkpoint, answer.statuses.get(provider.to_usize())))
                    }
                    _ => None,
                };
                self.update_session(provider, |session, context| {
                    session.handle_status(context, call.validator, answer)
                });
            }
            (Purpose::Heartbeat, _) => self.heartbeats.handle_answer(call.validator),
            (Purpose::Load(_) | Purpose::Sync | Purpose::Ping | Purpose::Probe, _) => {}
        }
    }

    fn update_session<T>(
        &mut self,
        provider: ProviderId,
        update: impl FnOnce(&mut Session, Context) -> T,
    ) -> T {
        let context = Context { now: self.now, view: &self.view };
        let Provider { session, timeout_at, .. } = &mut self.providers[provider.to_usize()];
        let output = update(session, context);
        let actions;
        (actions, *timeout_at) = session.advance(context);
        actions.into_iter().for_each(|action| self.execute_action(provider, action));
        output
    }

    fn execute_action(&mut self, provider: ProviderId, action: Action) {
        match action {
            Action::Build(jobs) => {
                let get_period = |job: &Job| match job.statement.obligation {
                    Obligation::Proof { period, .. } => Some(period),
                    Obligation::Response { .. } => None,
                };
                let epoch = self.view.chain.genesis_epoch();
                // These counts keep a submission within the lowest valid `Limits::submit_bytes`.
                let max_count = match epoch.parameters().proof_scheme {
                    ProofScheme::Compact => 3,
                    _ => 20,
                };
                let max_count = epoch.limits().submit_items.min(max_count);
                jobs.chunk_by(|first, second| {
                    get_period(first).is_some_and(|period| get_period(second) == Some(period))
                })
                .flat_map(|jobs| jobs.chunks(max_count))
                .for_each(|jobs| self.submit_jobs(provider, jobs));
            }
            Action::QueryStatus(validator) => {
                self.start_call(validator, Purpose::Status(provider), ApiRequest::CertifiedStatus);
            }
            Action::FetchOwedSlots { digest, .. } => {
                let owed_slots = self.owed_lists.get(&digest).cloned();
                self.update_session(provider, |session, context| {
                    session.handle_owed_slots(context, digest, owed_slots)
                });
            }
            Action::FetchContent(obligation, slot) => {
                let content = Some(self.derive_content(slot));
                self.update_session(provider, |session, context| {
                    session.handle_content(context, obligation, content)
                });
            }
            // Any other verdict has ended the run with a violation.
            Action::FetchVerdicts(obligations) => {
                let verdicts =
                    obligations.into_iter().map(|obligation| (obligation, Verdict::NotMissing));
                self.update_session(provider, |session, context| {
                    session.handle_verdicts(context, verdicts.collect())
                });
            }
            Action::Subscribe(validator) => debug!(%provider, %validator, "the SDK subscribes"),
            Action::Send(attempt) => self.send_attempt(provider, attempt),
            Action::QueryLoad(validator) => {
                self.start_call(validator, Purpose::Load(provider), ApiRequest::Load);
            }
            Action::Avoid(validator) => self.set_failing(validator, true),
            Action::ReportCertified(certified) => {
                self.confirming_headers.push(certified.certified_receipt.header);
            }
            Action::Report(_) => {}
        }
    }

    fn derive_content(&self, slot: SlotId) -> SlotContent {
        let genesis = self.view.chain.genesis();
        crate::slots::derive_content(&genesis.parameters, self.seed, slot)
    }

    /// `jobs` is one response, or proofs of one period.
    fn submit_jobs(&mut self, provider: ProviderId, jobs: &[Job]) {
        let parameters = &self.view.chain.genesis().parameters;
        let build_evidence = |job: &Job| crate::slots::build_evidence(parameters, &job.statement);
        let obligation = jobs[0].statement.obligation;
        let body = match obligation {
            Obligation::Response { challenge } => {
                SubmissionBody::Response { provider, challenge, evidence: build_evidence(&jobs[0]) }
            }
            Obligation::Proof { period, .. } => {
                let proofs = jobs
                    .iter()
                    .map(|job| SlotProof { slot: job.slot, evidence: build_evidence(job) });
                SubmissionBody::Proofs { provider, period, proofs: proofs.collect() }
            }
        };
        let submission = body.sign(&self.view.chain, &self.providers[provider.to_usize()].key);
        let batch = Batch::new(submission, jobs.into());
        self.update_session(provider, |session, context| session.handle_built(context, batch));
    }

    fn send_attempt(&mut self, provider: ProviderId, attempt: Attempt) {
        let Attempt { validator, is_delayed, .. } = attempt;
        let (submissions, obligation) =
            (vec![attempt.batch.submission.clone()], attempt.batch.jobs[0].statement.obligation);
        let request = SubmitRequest { submissions, wait_for_commit: false };
        let request = ApiRequest::Submit(request, SubmitOptions { certified: true, is_delayed });
        self.start_call(validator, Purpose::Submit(provider, attempt), request);
        debug!(call_id = self.call_count, %validator, %obligation, "the SDK submits");
    }

    /// No attacker here forges the signatures of a certified receipt, so each must verify.
    fn verify_answer(&self, attempt: &Attempt, answer: CertifiedResponse) -> Answer {
        let submissions = [&attempt.batch.submission];
        let split = CertifiedSubmission::split_receipts(&answer.certified_receipts, &submissions);
        let certified = split.expect("a path leads to its fragment's root").remove(0);
        if let Some(certified) = &certified {
            certified.verify(&self.view.chain).expect("a quorum has promised the fragment");
        }
        Answer {
            results: answer.response.results.into(),
            receipt: answer.response.receipt.map(Arc::new),
            certified: certified.map(Arc::new),
            queue_delay: answer.queue_delay,
            stall_delay: answer.stall_delay,
        }
    }

    fn start_call(&mut self, validator: ValidatorId, purpose: Purpose, request: ApiRequest) {
        self.call_count += 1;
        let is_submit = matches!(purpose, Purpose::Submit(..));
        let timeout = if is_submit { SUBMIT_TIMEOUT } else { QUERY_TIMEOUT };
        self.timeouts.insert((self.now + timeout, self.call_count));
        self.calls.insert(self.call_count, Call { validator, sent_at: self.now, purpose });
        self.outgoing.push((self.call_count, validator, request));
    }
}
