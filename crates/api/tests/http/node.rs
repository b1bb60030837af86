//! A server whose commits the test decides.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use proofledger_api::{Api, ApiConfig, ApiContext, EmulatedOutage, Feeds, Sequencing, serve};
use proofledger_ledger::{Executor, OrderedCommit, PayloadHeader, SharedLedger};
use proofledger_storage::History;
use proofledger_types::api::{
    ConsensusStatus, NodePhase, PeerStatus, SubmitRequest, SubmitResponse,
};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;
use proofledger_validator::{
    Admission, Batch, BatchOutcome, CertifiedView, Congestion, EndorsementCollector,
};
use tokio::net::TcpListener;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use crate::connection::Connection;

pub const SEED: TestnetSeed = TestnetSeed(7);
const VALIDATOR: ValidatorId = ValidatorId(0);
/// Slot `i` belongs to provider `i % PROVIDER_COUNT`.
pub const PROVIDER_COUNT: u32 = 3;
pub const SLOT_COUNT: u32 = 3600;
pub const PERIOD_ROUNDS: u64 = 100;

pub fn build_certified_outcome() -> BatchOutcome {
    BatchOutcome::Certified { fragment: Arc::default(), leaf_index: 0 }
}

struct TestSequencer {
    status: Mutex<ConsensusStatus>,
    congestion: Mutex<Congestion>,
    heartbeats: Mutex<Vec<(u32, bool)>>,
    last_counted_wait: Mutex<Duration>,
    tickets: mpsc::UnboundedSender<Vec<oneshot::Sender<BatchOutcome>>>,
}

impl Sequencing for TestSequencer {
    fn submit_batches(&self, batches: Vec<(Batch, oneshot::Sender<BatchOutcome>)>) {
        *self.last_counted_wait.lock() = batches[0].0.counted_wait();
        self.tickets.send(batches.into_iter().map(|(_, ticket)| ticket).collect()).unwrap();
    }

    fn submit_heartbeats(&self, providers: &[ProviderId], is_stopping: bool) {
        self.heartbeats.lock().extend(providers.iter().map(|provider| (provider.0, is_stopping)));
    }

    fn get_congestion(&self) -> Congestion {
        *self.congestion.lock()
    }

    fn get_consensus_status(&self) -> ConsensusStatus {
        *self.status.lock()
    }

    fn get_peer_statuses(&self) -> Vec<PeerStatus> {
        let round = self.status.lock().round;
        vec![PeerStatus {
            validator: VALIDATOR,
            is_connected: true,
            round,
            has_equivocated: false,
            queue_delay: None,
            restart_vote: None,
        }]
    }

    fn get_next_leaders(&self) -> Vec<ValidatorId> {
        vec![VALIDATOR; 256]
    }
}

/// The only validator of its chain.
pub struct TestNode {
    pub chain: Arc<Chain>,
    pub address: SocketAddr,
    pub feeds: Arc<Feeds>,
    /// The outcome channel of each submitted batch.
    pub tickets: mpsc::UnboundedReceiver<Vec<oneshot::Sender<BatchOutcome>>>,
    pub tls_reload_requests: Arc<Notify>,
    pub emulated_outage: EmulatedOutage,
    pub shutdown: CancellationToken,
    pub server: JoinHandle<std::io::Result<()>>,
    /// While it is `Some`, commits are not published and their records collect here, as when a
    /// snapshot skips them.
    pub skipped_records: Option<Vec<CheckpointRecord>>,
    /// The only validator endorses the openings of each commit.
    pub is_endorsing: bool,
    executor: Executor,
    ledger: SharedLedger,
    pub history: Arc<History>,
    sequencer: Arc<TestSequencer>,
    unordered_certificate: Option<Certificate>,
    _directory: tempfile::TempDir,
}

/// The versions and response windows under which one customer can challenge all of a provider's slots
/// at once. From version 4 on, the limit on its openings grows with the window.
pub const UNLIMITED_OPENING_RULES: [(ProtocolVersion, u64); 2] =
    [(3, 10), (LATEST_PROTOCOL_VERSION, 600)];

impl TestNode {
    /// `settings` is the content of the `[api]` table.
    pub async fn start(settings: &str) -> Self {
        Self::start_with_rules(settings, (LATEST_PROTOCOL_VERSION, 10)).await
    }

    pub async fn start_with_rules(
        settings: &str,
        (version, response_window_rounds): (ProtocolVersion, u64),
    ) -> Self {
        let parameters = Parameters {
            period_rounds: PERIOD_ROUNDS,
            response_window_rounds,
            ..Parameters::default()
        };
        let slot_providers = (0..SLOT_COUNT).map(|slot| ProviderId(slot % PROVIDER_COUNT));
        let registry = SEED.build_registry(PROVIDER_COUNT, 2, slot_providers);
        let genesis = Genesis { version, ..SEED.build_genesis(parameters, &[Stake(5)], &registry) };
        let chain = Arc::new(Chain::new(genesis).unwrap());
        let executor = Executor::new(chain.genesis_epoch().clone(), Arc::new(registry));
        let ledger = executor.ledger().clone();
        let directory = tempfile::tempdir().unwrap();
        let history = Arc::new(History::open(&directory.path().join("history")).unwrap());
        let (ticket_sender, tickets) = mpsc::unbounded_channel();
        let status = ConsensusStatus {
            phase: NodePhase::Ready,
            is_history_confirmed: true,
            ..Default::default()
        };
        let sequencer = Arc::new(TestSequencer {
            status: status.into(),
            congestion: Mutex::default(),
            heartbeats: Mutex::default(),
            last_counted_wait: Mutex::default(),
            tickets: ticket_sender,
        });
        let feeds = Arc::new(Feeds::default());
        let context = ApiContext {
            chain: chain.clone(),
            public_key: chain.find_member(VALIDATOR).unwrap().entry.public_key,
            admission: Admission::new(
                chain.genesis_epoch().clone(),
                derive_keys().signing_key,
                ledger.clone(),
            ),
            ledger: ledger.clone(),
            history: history.clone(),
            sequencing: sequencer.clone(),
            feeds: feeds.clone(),
        };
        let config: ApiConfig = toml::from_str(settings).unwrap();
        let api = Api::new(context, &config, Default::default());
        let tls_reload_requests = api.tls_reload_requests.clone();
        let emulated_outage = api.emulated_outage.clone();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, shutdown) = (listener.local_addr().unwrap(), CancellationToken::new());
        let signal = shutdown.clone().cancelled_owned();
        let server = tokio::spawn(async move { serve(listener, api, &config, signal).await });
        Self {
            chain,
            address,
            feeds,
            tickets,
            tls_reload_requests,
            emulated_outage,
            shutdown,
            server,
            skipped_records: None,
            is_endorsing: true,
            executor,
            ledger,
            history,
            sequencer,
            unordered_certificate: None,
            _directory: directory,
        }
    }

    pub async fn connect(&self) -> Connection {
        Connection::open(tokio::net::TcpStream::connect(self.address).await.unwrap()).await
    }

    pub fn get_last_counted_wait(&self) -> Duration {
        *self.sequencer.last_counted_wait.lock()
    }

    /// Returns the providers that have reached the sequencer since the last call, each with `is_stopping`.
    pub fn take_heartbeats(&self) -> Vec<(u32, bool)> {
        std::mem::take(&mut self.sequencer.heartbeats.lock())
    }

    pub fn start_shedding(&self) {
        *self.sequencer.congestion.lock() = Congestion::Saturated;
    }

    pub fn set_queue_delay(&self, queue_delay: QueueDelay) {
        self.sequencer.status.lock().queue_delay = queue_delay;
    }

    pub fn set_backfill_count(&self, checkpoint_count: u64) {
        self.sequencer.status.lock().backfill_checkpoint_count = checkpoint_count;
    }

    pub fn set_history_confirmed(&self, is_confirmed: bool) {
        self.sequencer.status.lock().is_history_confirmed = is_confirmed;
    }

    pub fn set_phase(&self, phase: NodePhase) {
        self.sequencer.status.lock().phase = phase;
    }

    /// Commits the next round, and certifies its checkpoint if it has one.
    pub fn commit_submissions(&mut self, submissions: &[Submission]) {
        let round = self.ledger.read().get_status().commit_round + 1;
        let mut header =
            PayloadHeader { certificate: self.unordered_certificate.take(), ..Default::default() };
        header.add_reveal(self.chain.latest_epoch(), &derive_keys().bls_key, round);
        let payload = header.encode(self.chain.latest_epoch().config());
        let order_submission =
            |signed: &Submission| encode(&OrderedSubmission::from(signed.clone())).into();
        let submissions = submissions.iter().map(order_submission).collect();
        let fragments = [Fragment::new(FragmentBody { submissions, ..Default::default() }).into()];
        let commit = OrderedCommit {
            index: CommitIndex(round.0),
            digest: Digest::hash_value("commit", &round),
            leader_round: round,
            time_ms: round.0 * 100,
            is_first_rank: true,
            blocks: vec![(ValidatorIndex(VALIDATOR.0), &payload)],
            fragments: &fragments,
            ..OrderedCommit::default()
        };
        let output = self.executor.execute_commit(&commit, None, Vec::new).unwrap();
        assert!(output.ignored_blocks.is_empty());
        self.sequencer.status.lock().round = round;
        self.unordered_certificate =
            output.records.last().map(|record| self.sign_certificate(&record.checkpoint));
        if let Some(records) = &mut self.skipped_records {
            return records.extend(output.records);
        }
        self.feeds.publish_challenges(&output.new_challenges);
        let epoch = self.chain.latest_epoch();
        let mut collector = EndorsementCollector::new(epoch.clone());
        if let Some(batch) =
            collector.add_openings(&output.new_challenges).filter(|_| self.is_endorsing)
        {
            let endorsement = epoch.sign_endorsement(&derive_keys().signing_key, &batch);
            collector.add_endorsement(ValidatorIndex(VALIDATOR.0), endorsement);
            self.feeds.publish_endorsed(collector.poll_endorsed().unwrap().into());
        }
        if let Some(certificate) = self.unordered_certificate.clone() {
            self.store_history(&output.records, Some(&certificate));
            let checkpoint = output.records[0].checkpoint.clone();
            let certified = CertifiedCheckpoint { checkpoint, successors: Vec::new(), certificate };
            let statuses = output.status_view.unwrap();
            self.feeds.publish_certified_view(Arc::new(CertifiedView { certified, statuses }));
        }
    }

    pub fn advance_to_round(&mut self, round: Round) {
        while self.ledger.read().get_status().commit_round < round {
            self.commit_submissions(&[]);
        }
    }

    /// Commits a challenge for each of `slots`, then the rounds that seed their openings.
    pub fn commit_seeded_challenges(&mut self, slots: impl IntoIterator<Item = u32>) {
        let submissions: Vec<_> = slots.into_iter().map(|slot| self.sign_challenge(slot)).collect();
        self.commit_submissions(&submissions);
        let config = self.chain.latest_epoch().config();
        for _ in 0..config.opening_interval_rounds + config.seed_delay_reveals {
            self.commit_submissions(&[]);
        }
    }

    pub fn store_history(&self, records: &[CheckpointRecord], certificate: Option<&Certificate>) {
        let mut writer = self.history.begin_write().unwrap();
        records.iter().for_each(|record| writer.insert_record(record).unwrap());
        certificate
            .into_iter()
            .for_each(|certificate| writer.insert_certificate(certificate).unwrap());
        writer.commit().unwrap();
        self.feeds.notify_history();
    }

    /// Posts `submissions`, and gives each of their batches `outcome`.
    pub async fn submit_with_outcome(
        &mut self,
        submissions: Vec<Submission>,
        outcome: BatchOutcome,
    ) -> SubmitResponse {
        let request = SubmitRequest { submissions, wait_for_commit: false };
        let connection = self.connect().await;
        let decide_batch = async {
            let tickets = self.tickets.recv().await.unwrap();
            if outcome == BatchOutcome::Uncertified {
                self.commit_submissions(&request.submissions);
            }
            tickets.into_iter().for_each(|ticket| ticket.send(outcome.clone()).unwrap());
        };
        tokio::join!(connection.submit_request(&request), decide_batch).0
    }

    fn sign_certificate(&self, checkpoint: &Checkpoint) -> Certificate {
        let (index, digest) = (checkpoint.index, checkpoint.compute_digest());
        let vote = Vote::sign(self.chain.genesis_epoch(), &derive_keys().bls_key, index, digest);
        Certificate { index, digest, signers: Bitmap(vec![1]), signature: vote.share }
    }

    /// Signs valid proofs for `slots`, which belong to one provider.
    pub fn sign_proofs(&self, slots: impl IntoIterator<Item = u32>) -> Submission {
        let status = self.ledger.read().get_status();
        let (period, seed) = (status.period, status.period_seed);
        let proofs: Vec<_> = slots
            .into_iter()
            .map(SlotId)
            .map(|slot| SlotProof {
                slot,
                evidence: build_evidence(Obligation::Proof { slot, period }, seed, slot),
            })
            .collect();
        let provider = ProviderId(proofs[0].slot.0 % PROVIDER_COUNT);
        self.sign_as_provider(provider, SubmissionBody::Proofs { provider, period, proofs })
    }

    pub fn sign_challenge(&self, slot: u32) -> Submission {
        let expiry_round = self.ledger.read().get_status().commit_round + 5;
        let body = SubmissionBody::Challenge {
            customer: CustomerId(0),
            slot: SlotId(slot),
            nonce: slot.into(),
            expiry_round,
        };
        body.sign(&self.chain, &SEED.derive_customer_seed(CustomerId(0)).to_signing_key())
    }

    pub fn sign_response(&self, challenge: u64) -> Submission {
        let challenge = ChallengeId(challenge);
        let info = self.ledger.read().get_challenge(challenge).unwrap();
        let evidence = Evidence::Token(
            info.terms.to_statement(info.content, ProofScheme::Token).compute_token(),
        );
        let provider = info.provider;
        self.sign_as_provider(provider, SubmissionBody::Response { provider, challenge, evidence })
    }

    fn sign_as_provider(&self, provider: ProviderId, body: SubmissionBody) -> Submission {
        body.sign(&self.chain, &SEED.derive_provider_seed(provider).to_signing_key())
    }
}

fn derive_keys() -> ValidatorKeys {
    ValidatorKeys::from_seed(&SEED.derive_validator_seed(VALIDATOR))
}

fn build_evidence(obligation: Obligation, seed: Digest, slot: SlotId) -> Evidence {
    Evidence::Token(
        Statement::new(obligation, seed, SEED.derive_slot_content(slot), ProofScheme::Token)
            .compute_token(),
    )
}
