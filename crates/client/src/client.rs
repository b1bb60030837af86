//! The client and the state that its clones and sessions share.

use std::net::IpAddr;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Once, OnceLock};
use std::time::Duration;

use append_only_vec::AppendOnlyVec;
use arc_swap::ArcSwap;
use parking_lot::Mutex;
use proofledger_resolver::NameService;
use proofledger_types::api::Account;
use proofledger_types::{Chain, SigningKey, ValidatorId, VerificationError};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore};
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::ClientError;
use crate::certificates::VerifiedCache;
use crate::challenge_batches::ChallengeQueues;
use crate::committee::CommitteeTags;
use crate::connection::{ConnectionPool, ConnectionSettings};
use crate::credentials::Credentials;
use crate::downloads::Downloads;
use crate::endpoint::Endpoint;
use crate::failover::SilentValidators;
use crate::generations::GenerationCheck;
use crate::health::CheckHistory;
use crate::key_check::KeyChecks;
use crate::network_time::NetworkTime;
use crate::pings::PingQueue;
use crate::policy::{ClockSync, Context, NetworkView, Route, START_TIME, Timing};
use crate::request_budget::RequestBudget;
use crate::session::{ChunkCache, Heartbeats, MAX_ACCEPTANCE_THREADS, SessionLinks, SessionTimers};
use crate::submit_queue::SubmitQueues;
use crate::tls::list_validator_hosts;
use crate::waits::FiledChallenges;

/// The most concurrent fetches of owed slots and verdicts by all sessions of a client.
const MAX_SESSION_FETCHES: usize = 256;
/// The most blocking threads that build proofs. Responses do not wait for them.
const MAX_PROOF_THREADS: usize = 16;

#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// The validator to ask first. With `None`, each session and customer draws one of those with
    /// the lowest pings.
    pub first_choice: Option<ValidatorId>,
    /// Roots or validators' own certificates, trusted for `https://` in addition to Mozilla's roots.
    pub root_certificate_pem: Option<Vec<u8>>,
    /// The local address of every connection. With `None`, the operating system chooses it.
    pub source_address: Option<IpAddr>,
    /// Resolves the validators' host names.
    pub name_service: NameService,
    /// A connection is closed after this long without an open request.
    pub idle_timeout: Duration,
    /// The limit for one request to one validator, which each 4 KiB of its answer extend by a second.
    /// The evidence of sessions gets six times as long.
    pub request_timeout: Duration,
    /// The limit for a submission with all its retries, and for reconnecting a stream.
    pub retry_timeout: Duration,
    /// The pause after a request with five or more submissions to one validator, during which the
    /// next request fills. Fewer proofs or responses give a proportionally shorter pause.
    pub batch_interval: Duration,
    /// The pause after a batch of a customer's challenges, during which its next ones collect under
    /// one signature. A single challenge gives half of it.
    pub challenge_batch_interval: Duration,
    /// For how long a validator's word for a challenge identifier is accepted after more than 1/3
    /// of stake has confirmed one of its answers. With zero, every identifier is confirmed. A longer
    /// time saves those requests, but lets a faulty validator drop challenges: set it only in a program
    /// that checks the identifiers otherwise (journal/one-way-to-read.md).
    pub challenge_audit_interval: Duration,
}

impl Default for ClientConfig {
    fn default() -> Self {
        Self {
            first_choice: None,
            root_certificate_pem: None,
            source_address: None,
            name_service: NameService::default(),
            idle_timeout: Duration::from_secs(20),
            request_timeout: Duration::from_secs(10),
            retry_timeout: Duration::from_secs(30),
            batch_interval: Duration::from_millis(10),
            challenge_batch_interval: Duration::from_millis(200),
            challenge_audit_interval: Duration::ZERO,
        }
    }
}

/// Counts since the client was created, over all its clones and sessions.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClientStatistics {
    /// Distinct submissions.
    pub submission_count: u64,
    /// Copies of submissions in requests, including retries and hedges.
    pub send_count: u64,
    pub submit_request_count: u64,
    /// Certified statuses that sessions requested.
    pub status_query_count: u64,
    pub status_request_count: u64,
}

/// Everything that a client keeps per validator.
pub(crate) struct Link {
    pub endpoint: Endpoint,
    /// The form of `endpoint` that refuses stale answers.
    current_endpoint: OnceLock<Endpoint>,
    pub checks: Mutex<CheckHistory>,
    pub probe_request: Notify,
    /// Held during each heartbeat, so that none overtakes the last one.
    pub heartbeat_lock: tokio::sync::Mutex<()>,
    pub submit_queues: SubmitQueues,
    pub sessions: SessionLinks,
}

pub(crate) struct Shared {
    pub chain: Arc<Chain>,
    pub config: ClientConfig,
    pub timing: Timing,
    /// By identifier. It grows on demand, and keeps the validators that have left.
    links: AppendOnlyVec<Link>,
    link_writer: Mutex<()>,
    pub committee_tags: Arc<CommitteeTags>,
    pub connection_settings: ConnectionSettings,
    pub credentials: Arc<Credentials>,
    pub downloads: Arc<Downloads>,
    pub network_time: Arc<NetworkTime>,
    /// Read for every decision and written a few times a second, so readers take no lock.
    pub view: ArcSwap<NetworkView>,
    view_writer: Mutex<()>,
    pub pings_started: Once,
    pub ping_queue: PingQueue,
    pub verified: Arc<VerifiedCache>,
    pub clock_sync: Mutex<ClockSync>,
    pub sync_request: Notify,
    pub session_count: AtomicU32,
    /// The sessions for which `Session::needs_round_bound` holds.
    pub round_bound_request_count: AtomicU32,
    pub probe_budget: RequestBudget,
    pub timers: SessionTimers,
    pub heartbeats: Heartbeats,
    pub fetch_permits: Semaphore,
    pub proof_permits: Semaphore,
    pub acceptance_permits: Semaphore,
    pub verdict_chunks: ChunkCache,
    pub challenge_queues: ChallengeQueues,
    pub key_checks: KeyChecks,
    pub generation_check: GenerationCheck,
    pub filed_challenges: Mutex<FiledChallenges>,
    pub silent_validators: SilentValidators,
    /// A lower bound. The lock serializes this client's market operations.
    pub next_market_sequence: tokio::sync::Mutex<u64>,
    /// Apart from `statistics`, because it changes with every submission.
    pub submission_count: AtomicU64,
    pub statistics: Mutex<ClientStatistics>,
    pub runtime: Handle,
    created_at: Instant,
    shutdown: CancellationToken,
}

impl Shared {
    pub fn get_link(&self, validator: ValidatorId) -> &Link {
        while self.links.len() <= validator.to_usize() {
            let _writer = self.link_writer.lock();
            self.links.push(self.create_link(ValidatorId(self.links.len() as u16)));
        }
        &self.links[validator.to_usize()]
    }

    fn create_link(&self, validator: ValidatorId) -> Link {
        let (settings, credentials) = (self.connection_settings.clone(), self.credentials.clone());
        let pool = ConnectionPool::new(
            validator,
            &self.chain.get_addresses(validator),
            settings,
            credentials,
        );
        let (downloads, tags) = (self.downloads.clone(), self.committee_tags.clone());
        Link {
            endpoint: Endpoint::new(pool, downloads, tags, &self.config),
            current_endpoint: OnceLock::new(),
            checks: Mutex::default(),
            probe_request: Notify::new(),
            heartbeat_lock: tokio::sync::Mutex::default(),
            submit_queues: SubmitQueues::default(),
            sessions: SessionLinks::default(),
        }
    }

    pub fn get_time(&self) -> Duration {
        START_TIME + self.created_at.elapsed()
    }

    pub fn with_context<T>(&self, decide: impl FnOnce(Context) -> T) -> T {
        decide(Context { now: self.get_time(), view: &self.view.load() })
    }

    pub fn update_view<T>(&self, update: impl FnOnce(&mut NetworkView) -> T) -> T {
        let _writer = self.view_writer.lock();
        let mut view = NetworkView::clone(&self.view.load());
        let output = update(&mut view);
        self.view.store(Arc::new(view));
        output
    }

    /// Records that the client acts for `account`.
    pub fn add_account(&self, account: Account, key: &SigningKey) {
        self.credentials.add_account(account, key);
        let (account_count, view) = (self.credentials.count_accounts(), self.view.load());
        if account_count > view.account_count.max(1)
            && view.get_sample_size() < view.committee().size()
        {
            self.update_view(|view| view.account_count = view.account_count.max(account_count));
            self.ping_queue.request_wave();
        }
    }

    /// Runs `task` until it ends or the last clone of the client is dropped.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(self.shutdown.clone().run_until_cancelled_owned(task));
    }
}

/// A client of the validators of one chain. Clones share connections, batches and health.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    pub(crate) first_choice: Option<ValidatorId>,
    /// Seeds the choice of validator, so that consecutive calls use the same one.
    pub(crate) salt: u32,
    /// Only `first_choice` is asked, once.
    pub(crate) is_pinned: bool,
    refuses_stale_answers: bool,
    /// A query fails once a few validators have failed.
    pub(crate) has_limited_failover: bool,
    _shutdown: Arc<DropGuard>,
}

impl Client {
    /// Creates a client for the `api_url`s in the genesis of `chain`. It connects on first use.
    ///
    /// # Panics
    /// Outside a Tokio runtime.
    pub fn new(chain: Arc<Chain>, config: ClientConfig) -> Result<Self, ClientError> {
        Self::with_cache(chain, config, Arc::default())
    }

    /// Creates a separate client of the same chain, with connections of its own. The two share only
    /// the certificates that they have verified, which saves CPU time in a process with many clients.
    pub fn create_sibling(&self, config: ClientConfig) -> Result<Self, ClientError> {
        Self::with_cache(self.chain().clone(), config, self.shared.verified.clone())
    }

    fn with_cache(
        chain: Arc<Chain>,
        config: ClientConfig,
        verified: Arc<VerifiedCache>,
    ) -> Result<Self, ClientError> {
        let view = NetworkView::new(chain.clone(), &mut rand::rng());
        config.first_choice.map(|validator| check_member(&chain, validator)).transpose()?;
        let network_time = Arc::<NetworkTime>::default();
        let connection_settings = ConnectionSettings::new(
            &config,
            list_validator_hosts(&chain),
            &view.timing,
            network_time.clone(),
        )?;
        let credentials = Arc::new(Credentials::new(chain.clone(), network_time.clone()));
        let created_at = Instant::now();
        let downloads = Arc::new(Downloads::new(view.download_rates.clone(), created_at));
        let shutdown = CancellationToken::new();
        let shared = Arc::new(Shared {
            links: AppendOnlyVec::new(),
            link_writer: Mutex::default(),
            committee_tags: Arc::default(),
            heartbeats: Heartbeats::default(),
            connection_settings,
            credentials,
            downloads,
            network_time,
            chain,
            config,
            timing: view.timing,
            ping_queue: PingQueue::new(view.list_ping_order()),
            view: ArcSwap::from_pointee(view),
            view_writer: Mutex::default(),
            pings_started: Once::new(),
            verified,
            clock_sync: Mutex::default(),
            sync_request: Notify::new(),
            session_count: AtomicU32::new(0),
            round_bound_request_count: AtomicU32::new(0),
            probe_budget: RequestBudget::default(),
            timers: SessionTimers::default(),
            fetch_permits: Semaphore::new(MAX_SESSION_FETCHES),
            proof_permits: Semaphore::new(MAX_PROOF_THREADS),
            acceptance_permits: Semaphore::new(MAX_ACCEPTANCE_THREADS),
            verdict_chunks: ChunkCache::default(),
            challenge_queues: ChallengeQueues::default(),
            key_checks: KeyChecks::default(),
            generation_check: GenerationCheck::default(),
            filed_challenges: Mutex::default(),
            silent_validators: SilentValidators::default(),
            next_market_sequence: tokio::sync::Mutex::new(0),
            submission_count: AtomicU64::new(0),
            statistics: Mutex::default(),
            runtime: Handle::current(),
            created_at,
            shutdown: shutdown.clone(),
        });
        shared.apply_committee();
        shared.spawn_task(shared.clone().run_syncs());
        shared.spawn_task(shared.clone().follow_tags());
        Ok(Self {
            first_choice: shared.config.first_choice,
            shared,
            salt: rand::random(),
            is_pinned: false,
            refuses_stale_answers: false,
            has_limited_failover: false,
            _shutdown: shutdown.drop_guard().into(),
        })
    }

    pub fn chain(&self) -> &Arc<Chain> {
        &self.shared.chain
    }

    /// Returns a clone that asks `validator` first, and fails over to the others.
    ///
    /// # Panics
    /// If `validator` is in no known committee.
    pub fn with_first_choice(&self, validator: ValidatorId) -> Self {
        check_member(self.chain(), validator).unwrap_or_else(|error| panic!("{error}"));
        Self { first_choice: Some(validator), is_pinned: false, ..self.clone() }
    }

    /// Returns a clone that asks only `validator`, and does not retry.
    ///
    /// # Panics
    /// If `validator` is in no known committee.
    pub fn with_validator(&self, validator: ValidatorId) -> Self {
        Self { is_pinned: true, ..self.with_first_choice(validator) }
    }

    /// Undoes [`Self::with_validator`].
    pub(crate) fn with_all_validators(&self) -> Self {
        Self { is_pinned: false, ..self.clone() }
    }

    /// Returns a clone whose queries fail over when a validator marks its answer as stale. If all
    /// do, the error has the code `not_ready`.
    pub fn refuse_stale_answers(&self) -> Self {
        Self { refuses_stale_answers: true, ..self.clone() }
    }

    /// Returns a clone whose queries fail once a few validators have failed, instead of all. Use it
    /// in a loop with a [`crate::Backoff`], so that an outage does not make it dial the whole committee.
    pub fn with_limited_failover(&self) -> Self {
        Self { has_limited_failover: true, ..self.clone() }
    }

    /// Takes the `api_url`s and the handovers from `chain`, which is a later copy of the genesis file. Running sessions
    /// and streams follow. Returns the validators whose URL has changed, with the new one.
    ///
    /// It fails, and changes nothing, if `chain` has another identifier.
    pub fn update_addresses(
        &self,
        chain: &Chain,
    ) -> Result<Vec<(ValidatorId, String)>, ClientError> {
        let to_error = |error: VerificationError| ClientError::InvalidArgument(error.to_string());
        self.chain().reload_addresses(chain).map_err(to_error)?;
        // The file may predate a restart that the client has followed.
        _ = self.chain().add_handovers(&chain.genesis().handovers);
        let moved = self.shared.apply_committee().into_iter();
        Ok(moved.map(|id| (id, self.shared.get_link(id).endpoint.pool.get_api_url())).collect())
    }

    pub(crate) fn get_endpoint(&self, validator: ValidatorId) -> &Endpoint {
        match self.refuses_stale_answers {
            true => self.get_current_endpoint(validator),
            false => &self.shared.get_link(validator).endpoint,
        }
    }

    /// Returns the endpoint that refuses stale answers.
    pub(crate) fn get_current_endpoint(&self, validator: ValidatorId) -> &Endpoint {
        let Link { endpoint, current_endpoint, .. } = self.shared.get_link(validator);
        current_endpoint.get_or_init(|| endpoint.refuse_stale_answers())
    }

    /// Returns the bytes that have arrived from `validator` on all connections of the client so far.
    ///
    /// # Panics
    /// If `validator` is in no known committee.
    pub fn count_received_bytes(&self, validator: ValidatorId) -> u64 {
        self.shared.get_link(validator).endpoint.pool.count_received_bytes()
    }

    pub fn get_statistics(&self) -> ClientStatistics {
        let submission_count = self.shared.submission_count.load(Relaxed);
        ClientStatistics { submission_count, ..*self.shared.statistics.lock() }
    }

    pub(crate) fn create_route(&self) -> Route {
        Route::new(self.first_choice, self.salt)
    }

    /// Returns the validators that a query may use, best first.
    pub(crate) fn list_candidates(&self) -> Vec<ValidatorId> {
        match self.is_pinned {
            true => self.first_choice.into_iter().collect(),
            false => {
                let view = self.shared.view.load();
                let mut candidates = Vec::from_iter(self.create_route().iter_candidates(&view));
                self.shared.silent_validators.move_to_end(&mut candidates);
                candidates
            }
        }
    }
}

fn check_member(chain: &Chain, validator: ValidatorId) -> Result<(), ClientError> {
    let size = chain.latest_epoch().roster().size();
    chain.find_member(validator).map(drop).ok_or_else(|| {
        ClientError::InvalidArgument(format!(
            "validator {validator} is not in genesis or a known later committee; the latest has {size} validators"
        ))
    })
}
