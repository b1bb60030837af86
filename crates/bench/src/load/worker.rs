//! One SDK client of the load generator, with its runtime and its provider sessions.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Instant;

use anyhow::Result;
use foldhash::HashMap;
use parking_lot::Mutex;
use proofledger_client::{
    Client, ClientConfig, EvidenceError, EvidenceSource, ProviderSession, SessionConfig,
    SessionEvent, SessionObserver,
};
use proofledger_types::{
    ChallengeId, CustomerId, Evidence, Obligation, Opening, Period, ProviderId, SlotId, Statement,
    ValidatorId,
};
use tokio_util::task::TaskTracker;

use super::extras::ExtraTraffic;
use super::hostile::HostileSenders;
use super::recorder::Recorder;
use super::{LoadContext, Shard};
use crate::history::ObligationFlags;
use crate::proxy::{delay_chain, get_api_address};
use crate::random::RandomSource;
use crate::scenario::Scenario;
use crate::slot_files::forge_evidence;
use crate::workload::{IndexSampler, ValidatorChoice};

/// On loopback, provider `i` has this address plus `i`.
const FIRST_PROVIDER_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 16, 0, 1);

pub(super) struct Worker {
    pub context: Arc<LoadContext>,
    pub shard: Shard,
    /// The providers of `shard` that have no daemon, in ascending order.
    pub providers: Vec<ProviderId>,
    /// The customers of the shard's region.
    pub customers: Vec<CustomerId>,
    pub client: Client,
    pub separate_clients: HashMap<ProviderId, Client>,
    pub hostile_senders: HostileSenders,
    pub extras: ExtraTraffic,
    pub recorder: Mutex<Recorder>,
    /// The tasks that start proofs and file challenges.
    pub tasks: TaskTracker,
    /// What the sessions owe in a period before the load, until their proofs start.
    pub unproved_slots: Mutex<Vec<(ProviderId, Period, Vec<SlotId>)>>,
    /// The result of [`Self::count_sends`] at the end of those periods.
    pub earlier_sends: Mutex<(u64, u64)>,
    /// Absent if the SDK chooses.
    validator_sampler: Option<IndexSampler>,
    /// The openings that may be extents or sample a lost part, and when they were learned. Whether they are
    /// answered depends on their statement, which comes with the request for evidence.
    undecided_openings: Mutex<HashMap<ChallengeId, (Opening, Instant)>>,
    choice_source: RandomSource,
    /// The last period that each session has learned.
    session_periods: Mutex<Vec<Option<Period>>>,
}

#[derive(Clone, Copy)]
pub(super) enum ClientRole {
    Provider,
    Customer,
}

/// Returns a clone of `client` that asks `first_choice` first, if there is one.
pub(super) fn apply_first_choice(client: &Client, first_choice: Option<ValidatorId>) -> Client {
    first_choice.map_or_else(|| client.clone(), |validator| client.with_first_choice(validator))
}

/// Only loopback offers a machine further source addresses.
fn create_separate_client(
    scenario: &Scenario,
    shared: &Client,
    provider: ProviderId,
) -> Result<Client> {
    let is_loopback = shared.chain().genesis().validators.iter().all(|entry| {
        get_api_address(&entry.api_url)
            .parse::<SocketAddrV4>()
            .is_ok_and(|address| address.ip().is_loopback())
    });
    let address = Ipv4Addr::from_bits(FIRST_PROVIDER_ADDRESS.to_bits() + provider.0);
    let source_address = is_loopback.then_some(address.into());
    Ok(shared.create_sibling(ClientConfig { source_address, ..scenario.build_client_config() })?)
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
        let scenario = &context.scenario;
        let chain = &delay_chain(&context.monitor.chain, &scenario.emulated_network, shard.region)?;
        let providers = scenario.market.iter_providers().filter(|&id| !scenario.has_daemon(id));
        let providers: Vec<_> = providers.filter(|&id| shard.contains(scenario, id)).collect();
        let provider_count = providers.len();
        let client = Client::new(chain.clone(), scenario.build_client_config())?;
        let separate_providers = providers.iter().filter(|&&id| scenario.has_separate_client(id));
        let separate_clients = separate_providers
            .map(|&id| Ok((id, create_separate_client(scenario, &client, id)?)))
            .collect::<Result<_>>()?;
        let worker = Arc::new(Self {
            shard,
            providers,
            customers: scenario.list_customers(shard.region),
            client,
            separate_clients,
            hostile_senders: HostileSenders::default(),
            extras: ExtraTraffic::new(scenario, chain, shard)?,
            recorder: Mutex::new(Recorder::new(context.clone(), shard.region)),
            tasks: TaskTracker::new(),
            validator_sampler: match scenario.workload.load.validator_distribution {
                ValidatorChoice::Sdk => None,
                ValidatorChoice::Drawn(distribution) => {
                    Some(distribution.build_sampler(chain.latest_epoch().roster().size()))
                }
            },
            unproved_slots: Mutex::default(),
            earlier_sends: Mutex::default(),
            undecided_openings: Mutex::default(),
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

    /// Returns the submissions of all its clients, and how often they were sent.
    pub fn count_sends(&self) -> (u64, u64) {
        let clients = self.separate_clients.values().chain([&self.client]);
        clients.map(Client::get_statistics).fold((0, 0), |(submissions, sends), statistics| {
            (submissions + statistics.submission_count, sends + statistics.send_count)
        })
    }

    pub fn contains_provider(&self, provider: ProviderId) -> bool {
        self.shard.contains(self.scenario(), provider)
    }

    /// Returns the index of `provider` in `providers`.
    pub fn get_local_index(&self, provider: ProviderId) -> usize {
        self.providers.binary_search(&provider).expect("the provider belongs to this worker")
    }

    /// Returns `None` if the SDK chooses.
    pub fn get_first_choice(&self, role: ClientRole, client_index: u32) -> Option<ValidatorId> {
        let mut rng = self.choice_source.create_rng((role as u64) << 32 | u64::from(client_index));
        Some(ValidatorId(self.validator_sampler.as_ref()?.draw_index(&mut rng) as u16))
    }

    /// Returns the region of the provider's first choice, or `None` if the SDK chooses.
    pub fn get_region(&self, provider: ProviderId) -> Option<usize> {
        let first_choice = self.get_first_choice(ClientRole::Provider, provider.0)?;
        Some(self.scenario().workload.network.get_region(first_choice))
    }

    /// Returns the valid evidence, or a wrong one if the provider forges this proof.
    pub fn build_evidence(&self, slot: SlotId, statement: &Statement) -> Evidence {
        let mut evidence = self.scenario().get_files().build_evidence(slot, statement);
        if let Obligation::Proof { period, .. } = statement.obligation
            && self.scenario().get_proof_cheat(slot, period) == Some(ObligationFlags::FORGED)
        {
            forge_evidence(&mut evidence);
        }
        evidence
    }

    async fn run_load(self: Arc<Self>) {
        // Without a tracked task, ready sessions would make the load look finished.
        let startup_token = self.tasks.token();
        let sessions: Arc<[_]> = self.providers.iter().map(|&id| self.start_session(id)).collect();
        tokio::spawn(self.clone().prove_before_load(sessions.clone()));
        if self.shard.is_primary(self.scenario()) {
            tokio::spawn(self.clone().add_slots());
        }
        for period in
            self.scenario().workload.first_period..self.scenario().workload.get_end_period()
        {
            self.tasks.spawn(self.clone().offer_proofs(sessions.clone(), period));
        }
        tokio::spawn(self.clone().record_status_waits(sessions));
        self.tasks.spawn(self.clone().offer_challenges());
        if self.scenario().workload.has_extents() {
            self.tasks.spawn(self.clone().offer_extent_challenges());
        }
        for fault_index in 0..self.scenario().workload.faults.len() {
            self.tasks.spawn(self.clone().offer_burst(fault_index));
            if self.shard.is_primary(self.scenario()) {
                tokio::spawn(self.clone().run_strangers(fault_index));
            }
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
        self.separate_clients.get(&provider).unwrap_or(&self.client).start_session(SessionConfig {
            first_choice: self.get_first_choice(ClientRole::Provider, provider.0),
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
        slot: SlotId,
        statement: &Statement,
    ) -> Result<Evidence, EvidenceError> {
        let Obligation::Response { challenge } = statement.obligation else {
            return Ok(self.0.build_evidence(slot, statement));
        };
        let mut recorder = self.0.recorder.lock();
        if let Some((opening, learned_at)) = self.0.undecided_openings.lock().remove(&challenge) {
            let (region, scenario) = (self.0.get_region(provider), self.0.scenario());
            let is_lost = scenario.has_partial_loss(slot) && scenario.samples_lost_part(statement);
            match statement.extent_index {
                Some(_) => recorder
                    .record_extent_notification(challenge, slot, region, is_lost, learned_at),
                None => recorder.record_notification(opening, slot, region, is_lost, learned_at),
            }
        }
        if !recorder.is_answered(challenge) {
            return Err(EvidenceError::Declined);
        }
        drop(recorder);
        let evidence = self.0.build_evidence(slot, statement);
        self.0.send_response_extras(provider, challenge, &evidence, Instant::now());
        Ok(evidence)
    }

    fn build_acceptance(
        &self,
        _: ProviderId,
        slot: SlotId,
        statement: &Statement,
    ) -> Result<Evidence, EvidenceError> {
        Ok(self.0.scenario().get_files().build_evidence(slot, statement))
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
                if period < workload.first_period {
                    let slots = owed_slots.iter().map(|owed| owed.slot).collect();
                    self.0.unproved_slots.lock().push((provider, period, slots));
                } else if period == workload.get_end_period() {
                    let new_slots =
                        owed_slots.iter().filter(|owed| owed.slot.0 >= workload.market.slots);
                    recorder.measurements.counts.offers_accepted += new_slots.count() as u64;
                }
                self.0.session_periods.lock()[self.0.get_local_index(provider)] = Some(period);
            }
            SessionEvent::ChallengeLearned { slot, opening, .. }
                if self.0.scenario().has_partial_loss(slot)
                    || self.0.scenario().workload.has_extents() =>
            {
                self.0
                    .undecided_openings
                    .lock()
                    .entry(opening.first_challenge)
                    .or_insert((opening, now));
            }
            SessionEvent::ChallengeLearned { slot, opening, .. } => {
                recorder.record_notification(
                    opening,
                    slot,
                    self.0.get_region(provider),
                    false,
                    now,
                );
            }
            SessionEvent::Receipted { obligation: Obligation::Proof { period, .. }, .. }
            | SessionEvent::Confirmed { obligation: Obligation::Proof { period, .. } }
                if period < self.0.scenario().workload.first_period => {}
            SessionEvent::Receipted { obligation, receipt } => {
                // A workload keeps the committee of genesis, in which identifiers are indexes.
                recorder.record_receipt(obligation, ValidatorId(receipt.validator.0), now);
            }
            SessionEvent::Confirmed { obligation } => {
                recorder.record_outcome(obligation, ObligationFlags::CONFIRMED, now);
            }
            SessionEvent::TooLate { obligation } => {
                recorder.record_outcome(obligation, ObligationFlags::TOO_LATE, now);
            }
            // A valid submission that is rejected stays unanswered.
            SessionEvent::Rejected { .. }
            | SessionEvent::KeyMismatch { .. }
            | SessionEvent::EvidenceFailed { .. } => {}
        }
    }
}
