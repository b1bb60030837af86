//! One SDK client of the load generator, with its runtime and its provider sessions.

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Instant;

use anyhow::Result;
use parking_lot::Mutex;
use proofledger_client::{
    Client, ClientConfig, EvidenceError, EvidenceSource, ProviderSession, SessionConfig,
    SessionEvent, SessionObserver,
};
use proofledger_types::{
    Digest, Evidence, Obligation, Period, ProviderId, SlotId, Statement, ValidatorIndex,
};
use tokio_util::task::TaskTracker;

use super::extras::ExtraTraffic;
use super::recorder::Recorder;
use super::{LoadContext, Shard};
use crate::history::ObligationFlags;
use crate::random::RandomSource;
use crate::scenario::Scenario;
use crate::workload::IndexSampler;

pub(super) struct Worker {
    pub context: Arc<LoadContext>,
    pub shard: Shard,
    pub client: Client,
    pub extras: ExtraTraffic,
    pub recorder: Mutex<Recorder>,
    /// The tasks that start proofs and file challenges.
    pub tasks: TaskTracker,
    validator_sampler: IndexSampler,
    choice_source: RandomSource,
    /// The last period that each session has learned.
    session_periods: Mutex<Vec<Option<Period>>>,
}

#[derive(Clone, Copy)]
pub(super) enum ClientRole {
    Provider,
    Customer,
}

impl Worker {
    pub fn start(
        context: Arc<LoadContext>,
        shard: Shard,
        thread_count: usize,
    ) -> Result<(Arc<Self>, JoinHandle<()>)> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(thread_count)
            .thread_name("generator")
            .enable_all()
            .build()?;
        let runtime_guard = runtime.enter();
        let (scenario, chain) = (&context.scenario, context.monitor.client.chain());
        let provider_count =
            scenario.market.iter_providers().filter(|&provider| shard.contains(provider)).count();
        let worker = Arc::new(Self {
            shard,
            client: Client::new(chain.clone(), ClientConfig::default())?,
            extras: ExtraTraffic::new(scenario, chain, shard)?,
            recorder: Mutex::new(Recorder::new(context.clone())),
            tasks: TaskTracker::new(),
            validator_sampler: scenario
                .workload
                .load
                .validator_distribution
                .build_sampler(chain.latest_epoch().committee().size()),
            choice_source: scenario.get_random_source("first choice"),
            session_periods: Mutex::new(vec![None; provider_count]),
            context,
        });
        drop(runtime_guard);
        let load = worker.clone().run_load();
        Ok((worker, std::thread::spawn(move || runtime.block_on(load))))
    }

    pub fn scenario(&self) -> &Scenario {
        &self.context.scenario
    }

    pub fn have_sessions_opened(&self, period: Period) -> bool {
        self.session_periods.lock().iter().all(|&learned| learned >= Some(period))
    }

    pub fn get_first_choice(&self, role: ClientRole, client_index: u32) -> ValidatorIndex {
        let mut rng = self.choice_source.create_rng((role as u64) << 32 | u64::from(client_index));
        ValidatorIndex(self.validator_sampler.draw_index(&mut rng) as u16)
    }

    pub fn get_region(&self, provider: ProviderId) -> usize {
        self.scenario()
            .workload
            .network
            .get_region(self.get_first_choice(ClientRole::Provider, provider.0))
    }

    /// Returns the valid token, or a wrong one if the provider forges this proof.
    pub fn build_token(&self, statement: &Statement) -> Evidence {
        let token = statement.compute_token();
        let is_forged = matches!(statement.obligation, Obligation::Proof { slot, period }
            if self.scenario().get_proof_cheat(slot, period) == Some(ObligationFlags::FORGED));
        Evidence::Token(if is_forged { Digest::hash_bytes(&token.0) } else { token })
    }

    async fn run_load(self: Arc<Self>) {
        // Without a tracked task, ready sessions would make the load look finished.
        let startup_token = self.tasks.token();
        let providers = self
            .scenario()
            .market
            .iter_providers()
            .filter(|&provider| self.shard.contains(provider));
        let sessions: Arc<[_]> = providers.map(|provider| self.start_session(provider)).collect();
        for period in 0..self.scenario().workload.load.periods {
            self.tasks.spawn(self.clone().offer_proofs(sessions.clone(), period));
        }
        self.tasks.spawn(self.clone().offer_challenges());
        for fault_index in 0..self.scenario().workload.faults.len() {
            self.tasks.spawn(self.clone().offer_burst(fault_index));
        }
        if self.scenario().workload.market.offers > 0 {
            self.tasks.spawn(self.clone().offer_slots());
        }
        drop(startup_token);
        self.context.shutdown.cancelled().await;
    }

    fn start_session(self: &Arc<Self>, provider: ProviderId) -> ProviderSession {
        let key = self.scenario().seed.derive_provider_seed(provider).to_signing_key();
        let handler = Arc::new(SessionHandler(self.clone()));
        self.client.start_session(SessionConfig {
            first_choice: Some(self.get_first_choice(ClientRole::Provider, provider.0)),
            proofs_per_submission: self.scenario().workload.load.proofs_per_submission,
            prove_automatically: false,
            ..SessionConfig::new(provider, key, handler.clone(), handler)
        })
    }
}

/// Connects a session to its worker.
struct SessionHandler(Arc<Worker>);

impl EvidenceSource for SessionHandler {
    fn build_evidence(
        &self,
        provider: ProviderId,
        _: SlotId,
        statement: &Statement,
    ) -> Result<Evidence, EvidenceError> {
        let evidence = self.0.build_token(statement);
        if let Obligation::Response { challenge } = statement.obligation {
            if !self.0.recorder.lock().is_answered(challenge) {
                return Err(EvidenceError::Declined);
            }
            self.0.send_response_extras(provider, challenge, &evidence, Instant::now());
        }
        Ok(evidence)
    }

    fn build_acceptance(
        &self,
        _: ProviderId,
        _: SlotId,
        statement: &Statement,
    ) -> Result<Evidence, EvidenceError> {
        Ok(Evidence::Token(statement.compute_token()))
    }

    fn is_blocking(&self) -> bool {
        false
    }
}

impl SessionObserver for SessionHandler {
    fn handle_event(&self, provider: ProviderId, event: SessionEvent) {
        let now = Instant::now();
        let mut recorder = self.0.recorder.lock();
        match event {
            SessionEvent::PeriodOpened { period, owed_slots, .. } => {
                let workload = &self.0.scenario().workload;
                if period == workload.load.periods {
                    let new_slots =
                        owed_slots.iter().filter(|owed| owed.slot.0 >= workload.market.slots);
                    recorder.measurements.counts.offers_accepted += new_slots.count() as u64;
                }
                self.0.session_periods.lock()[self.0.shard.get_local_index(provider)] =
                    Some(period);
            }
            SessionEvent::ChallengeLearned { slot, opening, .. } => {
                recorder.record_notification(opening, slot, self.0.get_region(provider), now);
            }
            SessionEvent::Receipted { obligation, receipt } => {
                // A workload keeps the committee of genesis, in which identifiers are indexes.
                recorder.record_receipt(obligation, ValidatorIndex(receipt.validator.0), now);
            }
            SessionEvent::Confirmed { obligation } => {
                recorder.record_outcome(obligation, ObligationFlags::CONFIRMED, now);
            }
            SessionEvent::TooLate { obligation } => {
                recorder.record_outcome(obligation, ObligationFlags::TOO_LATE, now);
            }
            // A valid submission that is rejected stays unanswered.
            SessionEvent::Rejected { .. } | SessionEvent::EvidenceFailed { .. } => {}
        }
    }
}
