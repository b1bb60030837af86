//! Validators that run in lockstep. The fuzz targets include this file too.

use std::sync::Arc;
use std::time::Duration;

use proofledger_storage::{LogWriter, Storage};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;
use proofledger_validator::*;
use tempfile::TempDir;

pub const SEED: TestnetSeed = TestnetSeed(3);
/// The latency of every message.
const STEP_DURATION: Duration = Duration::from_millis(20);
const MAX_STEP_COUNT: usize = 5000;

/// A genesis, and a real data directory from which validators restore and serve.
pub struct Network {
    pub chain: Arc<Chain>,
    pub keys: Vec<ValidatorKeys>,
    pub storage: Arc<Storage>,
    pub registry: Arc<Registry>,
    pub writer: LogWriter,
    #[allow(dead_code, reason = "only a fuzz target reads the directory")]
    pub directory: TempDir,
}

impl Network {
    pub fn new(stakes: &[Stake]) -> Self {
        Self::with_slot_count(stakes, 4096)
    }

    pub fn with_slot_count(stakes: &[Stake], slot_count: usize) -> Self {
        let parameters = Parameters {
            signatures: SignatureMode::Simulated,
            min_round_interval_ms: 60,
            period_rounds: 100,
            checkpoint_interval_rounds: 4,
            snapshot_interval_checkpoints: 10,
            ..Parameters::default()
        };
        let registry = Arc::new(SEED.build_registry(1, 1, vec![ProviderId(0); slot_count]));
        let genesis = SEED.build_genesis(parameters, stakes, &registry);
        let chain = Arc::new(Chain::new(genesis).unwrap());
        let derive_keys = |index| ValidatorKeys::from_seed(&SEED.derive_validator_seed(index));
        let keys = chain.genesis_epoch().committee().iter_validators().map(derive_keys).collect();
        let directory = TempDir::new().unwrap();
        Storage::initialize(directory.path(), &chain, ValidatorId(0)).unwrap();
        let (storage, writer) =
            Storage::open(directory.path(), &chain, ValidatorId(0), 8 << 20).unwrap();
        Self { chain, keys, storage, registry, writer, directory }
    }

    /// Returns a copy of `empty`, which must have four stakes of 1, whose storage holds the history
    /// that a lagging validator lacks.
    pub fn record_history(empty: &Self) -> Self {
        let mut cluster = Cluster::start_with_lagging_validator(empty, u64::MAX);
        let (mut network, source) = (Self::new(&[Stake(1); 4]), cluster.validators.swap_remove(0));
        network.writer.execute(source.log.into_iter().chain([LogCommand::Sync])).unwrap();
        network.storage.archive(source.archive).unwrap();
        network
    }

    fn start_validator(&self, index: usize, snapshot_threshold_commits: u64) -> Validator {
        let config = Config {
            chain: self.chain.clone(),
            keys: self.keys[index].clone(),
            leader_timeout: Duration::from_millis(100),
            batching: Default::default(),
            snapshot_threshold_commits,
            max_protocol_version: LATEST_PROTOCOL_VERSION,
        };
        let (sequencer, evaluator) =
            restore(config, self.registry.clone(), &*self.storage, Duration::ZERO, |_| Ok(()))
                .unwrap();
        let admission = sequencer.admission().unwrap().clone();
        let (log, archive, outcomes, unevaluated, is_evaluator_paused) = Default::default();
        Validator {
            sequencer,
            evaluator,
            admission,
            log,
            archive,
            outcomes,
            unevaluated,
            is_evaluator_paused,
            is_log_hung: false,
        }
    }
}

pub struct Validator {
    pub sequencer: Sequencer<usize>,
    pub evaluator: Evaluator,
    pub admission: Admission,
    /// Every log command except `Sync`, which completes immediately.
    pub log: Vec<LogCommand>,
    /// The outcome of each batch, by ticket.
    pub outcomes: Vec<Option<BatchOutcome>>,
    pub is_evaluator_paused: bool,
    /// A sync that starts while this is set never completes.
    pub is_log_hung: bool,
    archive: Vec<ArchiveCommand>,
    pub unevaluated: Vec<EvaluatorInput>,
}

impl Validator {
    /// Returns the pending request and the tickets of its batches.
    pub fn start_request(
        &mut self,
        now: Duration,
        submissions: Vec<Submission>,
    ) -> (PendingRequest, std::ops::Range<usize>) {
        let request = api::SubmitRequest { submissions, wait_for_commit: false };
        let (pending, batches) =
            self.admission.admit_request(request, api::NodePhase::Ready, Default::default());
        let first_ticket = self.outcomes.len();
        for batch in batches {
            self.sequencer.handle_batch(now, batch, self.outcomes.len());
            self.outcomes.push(None);
        }
        (pending, first_ticket..self.outcomes.len())
    }

    pub fn run_evaluator(&mut self, now: Duration, input_count: usize) {
        for input in self.unevaluated.drain(..input_count) {
            for effect in self.evaluator.handle_input(input).unwrap() {
                match effect {
                    EvaluatorEffect::Report(report) => self.sequencer.handle_report(now, report),
                    EvaluatorEffect::Archive(command) => self.archive.push(command),
                    _ => {}
                }
            }
        }
    }
}

pub struct Packet {
    pub from: ValidatorId,
    pub to: ValidatorId,
    pub message: PeerMessage,
}

pub struct Cluster<'a> {
    pub network: &'a Network,
    /// The running validators, which are the first ones of the committee.
    pub validators: Vec<Validator>,
    pub now: Duration,
    /// The messages that the next step delivers.
    pub packets: Vec<Packet>,
}

impl<'a> Cluster<'a> {
    /// Runs `running_count` validators until round 4.
    pub fn start(network: &'a Network, running_count: usize) -> Self {
        let mut cluster =
            Self { network, validators: Vec::new(), now: Duration::ZERO, packets: Vec::new() };
        (0..running_count).for_each(|_| cluster.add_validator(u64::MAX));
        cluster.run_until_round(Round(4));
        cluster
    }

    /// Runs three validators past the rounds that they keep in memory, then starts a fourth.
    pub fn start_with_lagging_validator(network: &'a Network, snapshot_threshold: u64) -> Self {
        let mut cluster = Self::start(network, 3);
        cluster.run_until_round(Round(130));
        cluster.add_validator(snapshot_threshold);
        cluster
    }

    fn add_validator(&mut self, snapshot_threshold: u64) {
        let index = self.validators.len();
        let mut validator = self.network.start_validator(index, snapshot_threshold);
        for (peer, peer_index) in self.validators.iter_mut().zip(0..) {
            peer.sequencer.handle_connected(self.now, ValidatorId(index as u16));
            validator.sequencer.handle_connected(self.now, ValidatorId(peer_index));
        }
        self.validators.push(validator);
    }

    pub fn run_step(&mut self) {
        self.now += STEP_DURATION;
        for Packet { from, to, message } in self.packets.drain(..) {
            if let Some(validator) = self.validators.get_mut(to.to_usize()) {
                validator.sequencer.handle_message(
                    self.now,
                    from,
                    message.into_envelope(EpochTag::default()),
                );
            }
        }
        for index in 0..self.validators.len() {
            let validator = &mut self.validators[index];
            if !validator.is_evaluator_paused {
                validator.run_evaluator(self.now, validator.unevaluated.len());
            }
            validator.sequencer.advance(self.now, self.now.as_millis() as u64);
            self.apply_effects(ValidatorId(index as u16));
        }
    }

    pub fn apply_effects(&mut self, from: ValidatorId) {
        let validator = &mut self.validators[from.to_usize()];
        let mut send_message = |to, message| self.packets.push(Packet { from, to, message });
        while let Some(effect) = validator.sequencer.poll_effect() {
            match effect {
                Effect::StartEpoch(_) | Effect::Stop(_) => panic!("unexpected {effect:?}"),
                Effect::Send { to, envelope } => send_message(to, envelope.message),
                Effect::Broadcast(PeerEnvelope { message, .. }) => {
                    (self.network.chain.genesis_epoch().committee().iter_validators())
                        .filter(|&to| to != ValidatorIndex(from.0))
                        .for_each(|to| send_message(ValidatorId(to.0), message.clone()))
                }
                Effect::Serve { peer, request } => {
                    send_message(
                        peer,
                        serve_request(&*self.network.storage, peer, &request, &Limits::default())
                            .unwrap(),
                    );
                }
                Effect::Log(LogCommand::Sync) if validator.is_log_hung => {}
                Effect::Log(LogCommand::Sync) => {
                    validator.sequencer.handle_log_synced(self.now);
                    validator.sequencer.advance(self.now, self.now.as_millis() as u64);
                }
                Effect::Log(command) => validator.log.push(command),
                Effect::Archive(ArchiveCommand::Sync) => {
                    validator.sequencer.handle_archive_synced()
                }
                Effect::Archive(command) => validator.archive.push(command),
                Effect::Evaluate(input) => validator.unevaluated.push(input),
                Effect::Resolve(ticket, outcome) => {
                    assert_eq!(validator.outcomes[ticket].replace(outcome), None);
                }
            }
        }
    }

    #[track_caller]
    pub fn run_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) {
        for _ in 0..MAX_STEP_COUNT {
            if condition(self) {
                return;
            }
            self.run_step();
        }
        panic!("the condition is false after {MAX_STEP_COUNT} steps");
    }

    /// Runs until the last validator has proposed `round`.
    #[track_caller]
    pub fn run_until_round(&mut self, round: Round) {
        self.run_until(|cluster| cluster.get_round() >= round);
    }

    pub fn get_round(&self) -> Round {
        self.validators.last().unwrap().sequencer.consensus().own_round()
    }

    /// Returns valid proofs of `slots` for the open period.
    pub fn build_proofs(&self, slots: impl IntoIterator<Item = u32>) -> SubmissionBody {
        let api::LedgerStatus { period, period_seed: seed, .. } =
            self.validators[0].evaluator.ledger().read().get_status();
        let proofs = slots.into_iter().map(SlotId).map(|slot| {
            let obligation = Obligation::Proof { slot, period };
            let statement = Statement::new(
                obligation,
                seed,
                SEED.derive_slot_content(slot),
                ProofScheme::Token,
            );
            SlotProof { slot, evidence: Evidence::Token(statement.compute_token()) }
        });
        SubmissionBody::Proofs { provider: ProviderId(0), period, proofs: proofs.collect() }
    }

    pub fn sign_body(&self, body: SubmissionBody) -> Submission {
        let seed = SEED.derive_key_seed(body.get_key_owner().unwrap(), 0);
        body.sign(&self.network.chain, &seed.to_signing_key())
    }
}
