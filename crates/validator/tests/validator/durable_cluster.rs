//! Validators in lockstep, each with its own data directory, so that restart and catch-up are real.
//! No message between running validators is lost, and each takes `STEP_DURATION`.
#![allow(dead_code)]

use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::{Block, BlockEnvelope, BlockRef, Consensus, Message};
use proofledger_ledger::PayloadHeader;
use proofledger_storage::{LogWriter, Storage};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;
use proofledger_validator::*;
use tempfile::TempDir;

pub const SEED: TestnetSeed = TestnetSeed(3);
const STEP_DURATION: Duration = Duration::from_millis(10);

pub struct Packet {
    pub from: usize,
    pub to: usize,
    pub epoch: EpochTag,
    pub message: PeerMessage,
}

pub struct Validator {
    pub sequencer: Sequencer<()>,
    pub evaluator: Evaluator,
    pub slashes: Vec<Slash>,
    pub ignored_block_count: usize,
    pub error: Option<FatalError>,
    outcome: Option<BatchOutcome>,
    pub storage: Arc<Storage>,
    /// While it is set, the evaluator's votes go to `withheld_votes` instead of the sequencer.
    pub withholds_votes: bool,
    pub withheld_votes: Vec<EvaluatorReport>,
    /// While it is set, it collects the checks of overdue promises, which the test then runs.
    pub deferred_checks: Option<Vec<PromiseCheck>>,
    /// The submissions that all other such checks have found pending.
    pub pending_batch_count: usize,
    /// The commands of the backfill, which wait while `is_archive_paused`.
    pub pending_archive: Vec<ArchiveCommand>,
    pub is_archive_paused: bool,
    pub allows_fork: bool,
    pub clock_offset_ms: u64,
    pub writer: LogWriter,
}

pub struct Cluster {
    pub chain: Arc<Chain>,
    pub validators: Vec<Option<Validator>>,
    pub now: Duration,
    /// The messages that the next step delivers.
    pub packets: Vec<Packet>,
    /// While it is set, no consensus message is delivered.
    pub drops_blocks: bool,
    /// These two apply to the validators that start later.
    pub max_protocol_version: ProtocolVersion,
    pub snapshot_threshold_commits: u64,
    /// The node with this index starts without keys, on the connections of that absent validator.
    pub keyless_index: Option<usize>,
    /// That of each restart.
    pub grace_rounds: Option<u64>,
    /// No effect is carried out after this many further ones that can sync a file.
    pub remaining_durable_writes: Option<usize>,
    keys: Vec<ValidatorKeys>,
    pub registry: Arc<Registry>,
    directories: Vec<TempDir>,
}

pub fn to_validator(index: usize) -> ValidatorId {
    ValidatorId(index as u16)
}

pub fn to_id(index: usize) -> ValidatorId {
    ValidatorId(index as u16)
}

/// Copies the files of a data directory, without its subdirectories.
pub fn copy_directory(directory: &std::path::Path) -> TempDir {
    let copy = TempDir::new().unwrap();
    let entries = directory.read_dir().unwrap().map(Result::unwrap);
    for entry in entries.filter(|entry| entry.path().is_file()) {
        std::fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
    }
    copy
}

impl Cluster {
    /// Starts the first `running_count` validators. Provider 0 owns slot 0; provider 1 owns no slot.
    pub fn start(parameters: Parameters, stakes: &[Stake], running_count: usize) -> Self {
        let registry = SEED.build_registry(2, 1, [ProviderId(0)]);
        let genesis = SEED.build_genesis(parameters, stakes, &registry);
        let mut cluster = Self::new(genesis, registry);
        cluster.initialize_validators(running_count);
        cluster
    }

    pub fn start_with_registry(
        parameters: Parameters,
        registry: Registry,
        stakes: &[Stake],
        running_count: usize,
    ) -> Self {
        let mut cluster = Self::new(SEED.build_genesis(parameters, stakes, &registry), registry);
        cluster.initialize_validators(running_count);
        cluster
    }

    pub fn new(genesis: Genesis, registry: Registry) -> Self {
        let indexes = 0..genesis.validators.len();
        let chain = Arc::new(Chain::new(genesis).unwrap());
        let derive_keys = |index| ValidatorKeys::from_seed(&SEED.derive_validator_seed(index));
        Self {
            max_protocol_version: LATEST_PROTOCOL_VERSION,
            snapshot_threshold_commits: 2000,
            keyless_index: None,
            grace_rounds: Some(0),
            remaining_durable_writes: None,
            keys: chain.genesis_epoch().committee().iter_validators().map(derive_keys).collect(),
            validators: indexes.clone().map(|_| None).collect(),
            directories: indexes.map(|_| TempDir::new().unwrap()).collect(),
            now: Duration::ZERO,
            packets: Vec::new(),
            drops_blocks: false,
            chain,
            registry: Arc::new(registry),
        }
    }

    pub fn initialize_validators(&mut self, count: usize) {
        for index in 0..count {
            Storage::initialize(self.get_directory(index), &self.chain, to_id(index)).unwrap();
            self.start_validator(index);
        }
    }

    /// Starts a node without keys whose identifier no committee has, and returns its index.
    pub fn start_observer(&mut self) -> usize {
        let index = self.validators.len();
        self.keyless_index = Some(index);
        self.validators.push(None);
        self.directories.push(TempDir::new().unwrap());
        self.keys.push(ValidatorKeys::from_seed(&SEED.derive_validator_seed(to_id(index))));
        self.start_validator(index);
        index
    }

    pub fn start_validator(&mut self, index: usize) {
        self.try_start_validator(index).unwrap();
    }

    pub fn build_config(&self, index: usize) -> Config {
        Config {
            chain: Arc::new(self.chain.clone_at_genesis()),
            keys: self.keys[index].clone(),
            leader_timeout: Duration::from_millis(250),
            batching: Default::default(),
            snapshot_threshold_commits: self.snapshot_threshold_commits,
            max_protocol_version: self.max_protocol_version,
        }
    }

    pub fn try_start_validator(&mut self, index: usize) -> Result<(), FatalError> {
        let (config, own_index) = (self.build_config(index), to_validator(index));
        let (storage, writer) =
            Storage::open(self.get_directory(index), &config.chain, to_id(index), 8 << 20).unwrap();
        let handle_effect = |effect| match effect {
            EvaluatorEffect::Archive(command) => Ok(storage.archive(vec![command])?),
            _ => Ok(()),
        };
        let registry = self.registry.clone();
        let (mut sequencer, evaluator) = if self.keyless_index == Some(index) {
            let config = FollowerConfig { public_key: None, ..config.to_follower_config() };
            restore_follower(config, registry, &*storage, self.now, handle_effect)?
        } else {
            restore(config, registry, &*storage, self.now, handle_effect)?
        };
        storage
            .history()
            .hide_records_after(evaluator.ledger().read().get_status().checkpoint_index);
        for (peer_index, peer) in self.validators.iter_mut().enumerate() {
            if let Some(peer) = peer {
                peer.sequencer.handle_connected(self.now, own_index);
                sequencer.handle_connected(self.now, to_validator(peer_index));
            }
        }
        let (slashes, ignored_block_count, outcome) = Default::default();
        self.validators[index] = Some(Validator {
            sequencer,
            evaluator,
            slashes,
            ignored_block_count,
            error: None,
            withholds_votes: false,
            withheld_votes: Vec::new(),
            deferred_checks: None,
            pending_batch_count: 0,
            pending_archive: Vec::new(),
            is_archive_paused: false,
            allows_fork: false,
            clock_offset_ms: 0,
            outcome,
            storage,
            writer,
        });
        Ok(())
    }

    pub fn stop_validator(&mut self, index: usize) {
        self.validators[index] = None;
        self.packets.retain(|packet| packet.from != index && packet.to != index);
        for peer in self.validators.iter_mut().flatten() {
            peer.sequencer.handle_disconnected(self.now, to_validator(index));
        }
    }

    pub fn erase_disk(&mut self, index: usize) {
        self.directories[index] = TempDir::new().unwrap();
    }

    pub fn get_directory(&self, index: usize) -> &std::path::Path {
        self.directories[index].path()
    }

    /// Returns a copy of the data directory of a stopped validator.
    pub fn take_backup(&self, index: usize) -> TempDir {
        copy_directory(self.get_directory(index))
    }

    pub fn restore_backup(&mut self, index: usize, backup: TempDir) {
        self.directories[index] = backup;
    }

    pub fn get_validator(&mut self, index: usize) -> &mut Validator {
        self.validators[index].as_mut().unwrap()
    }

    pub fn get_consensus(&self, index: usize) -> &Consensus {
        self.validators[index].as_ref().unwrap().sequencer.consensus()
    }

    pub fn get_phase(&self, index: usize) -> api::NodePhase {
        self.validators[index].as_ref().unwrap().sequencer.get_status().phase
    }

    pub fn run_step(&mut self) {
        self.now += STEP_DURATION;
        self.packets.retain(|packet| {
            !self.drops_blocks || !matches!(packet.message, PeerMessage::Consensus(_))
        });
        for Packet { from, to, epoch, message } in std::mem::take(&mut self.packets) {
            if let Some(validator) = &mut self.validators[to] {
                validator.sequencer.handle_message(
                    self.now,
                    to_validator(from),
                    message.into_envelope(epoch),
                );
            }
        }
        (0..self.validators.len()).for_each(|index| self.advance_validator(index));
    }

    fn advance_validator(&mut self, from: usize) {
        let (now, validator_count) = (self.now, self.validators.len());
        let Some(validator) = &mut self.validators[from] else { return };
        let mut send_message = |to, PeerEnvelope { epoch, message }| {
            self.packets.push(Packet { from, to, epoch, message })
        };
        if matches!(validator.error, Some(FatalError::MissedRestart { .. })) {
            return;
        }
        validator.sequencer.advance(now, now.as_millis() as u64 + validator.clock_offset_ms);
        while self.remaining_durable_writes != Some(0)
            && let Some(effect) = validator.sequencer.poll_effect()
        {
            if matches!(
                effect,
                Effect::Log(LogCommand::Sync | LogCommand::SaveHandover(_)) | Effect::Evaluate(_)
            ) {
                self.remaining_durable_writes =
                    self.remaining_durable_writes.map(|count| count - 1);
            }
            match effect {
                Effect::Send { to, envelope } => send_message(to.to_usize(), envelope),
                Effect::Broadcast(envelope) => (0..validator_count)
                    .filter(|&to| to != from)
                    .for_each(|to| send_message(to, envelope.clone())),
                Effect::StartEpoch(_) => {}
                Effect::Stop(FatalError::MissedRestart { generation, handovers }) => {
                    validator.storage.mark_abandoned(&handovers).unwrap();
                    validator.error = Some(FatalError::MissedRestart { generation, handovers });
                    return;
                }
                Effect::Stop(error) => validator.error = Some(error),
                Effect::Serve { peer, request } => {
                    let response =
                        serve_request(&*validator.storage, peer, &request, &Limits::default())
                            .unwrap();
                    send_message(
                        peer.to_usize(),
                        response.into_envelope(EpochTag::new(validator.sequencer.epoch())),
                    );
                }
                Effect::Log(command) => {
                    let is_sync = matches!(command, LogCommand::Sync);
                    validator.writer.execute([command]).unwrap();
                    if is_sync {
                        validator.sequencer.handle_log_synced(now);
                        validator
                            .sequencer
                            .advance(now, now.as_millis() as u64 + validator.clock_offset_ms);
                    }
                }
                Effect::Archive(command) => validator.pending_archive.push(command),
                Effect::Evaluate(input) => validator.evaluate_input(now, input),
                Effect::Resolve((), outcome) => validator.outcome = Some(outcome),
            }
        }
        if !validator.is_archive_paused && !validator.pending_archive.is_empty() {
            let commands = std::mem::take(&mut validator.pending_archive);
            for _ in commands.iter().filter(|command| matches!(command, ArchiveCommand::Sync)) {
                validator.sequencer.handle_archive_synced();
            }
            validator.write_archive(commands);
        }
    }

    /// Returns whether `condition` became true within `timeout_seconds`.
    pub fn run_with_timeout(
        &mut self,
        timeout_seconds: u64,
        mut condition: impl FnMut(&mut Self) -> bool,
    ) -> bool {
        let deadline = self.now + Duration::from_secs(timeout_seconds);
        while self.now < deadline {
            if condition(self) {
                return true;
            }
            self.run_step();
        }
        false
    }

    #[track_caller]
    pub fn run_until(&mut self, condition: impl FnMut(&mut Self) -> bool) {
        assert!(self.run_with_timeout(120, condition), "the condition is false after 120 s");
    }

    /// Runs until every running validator has proposed `round`, and returns those blocks.
    #[track_caller]
    pub fn run_until_round(&mut self, round: Round) -> Vec<BlockRef> {
        let running: Vec<_> =
            (0..self.validators.len()).filter(|&index| self.validators[index].is_some()).collect();
        self.run_until(|cluster| {
            running.iter().all(|&index| cluster.get_consensus(index).own_round() >= round)
        });
        let get_reference = |index| {
            self.get_consensus(index)
                .get_latest_block(ValidatorIndex(to_validator(index).0))
                .unwrap()
                .reference()
        };
        let references: Vec<_> = running.into_iter().map(get_reference).collect();
        assert!(references.iter().all(|reference| reference.round == round));
        references
    }

    pub fn sign_block(
        &self,
        author: usize,
        round: Round,
        timestamp_ms: u64,
        parents: &[BlockRef],
        submissions: &[u8],
    ) -> BlockEnvelope {
        let header = PayloadHeader::default().encode(self.chain.genesis_epoch().config());
        let payload = [&header, submissions].concat().into();
        let (key, author) = (&self.keys[author].signing_key, to_validator(author));
        let block = Block::sign(
            self.chain.genesis_epoch(),
            key,
            ValidatorIndex(author.0),
            round,
            timestamp_ms,
            parents,
            payload,
        );
        let mut parents = parents.to_vec();
        parents.sort_by_key(|parent| parent.author);
        let parent_digests = Some(parents.iter().map(|parent| parent.digest).collect());
        BlockEnvelope { block: Arc::new(block), parent_digests }
    }

    pub fn send_block(&mut self, envelope: &BlockEnvelope, recipients: std::ops::Range<usize>) {
        let from = envelope.block.author().to_usize();
        let message = PeerMessage::Consensus(Message::Block(envelope.clone()));
        let epoch = EpochTag::default();
        self.packets.extend(recipients.map(|to| Packet {
            from,
            to,
            epoch,
            message: message.clone(),
        }));
    }

    pub fn sign_proofs(&self, provider: ProviderId, proofs: Vec<SlotProof>) -> Submission {
        let key = SEED.derive_provider_seed(provider).to_signing_key();
        SubmissionBody::Proofs { provider, period: 0, proofs }.sign(&self.chain, &key)
    }

    /// Returns the valid proof for slot 0 in the period that is open at validator `index`.
    pub fn sign_valid_proof(&mut self, index: usize) -> Submission {
        let api::LedgerStatus { period, period_seed: seed, .. } =
            self.get_validator(index).evaluator.ledger().read().get_status();
        let (slot, provider) = (SlotId(0), ProviderId(0));
        let statement = Statement::new(
            Obligation::Proof { slot, period },
            seed,
            SEED.derive_slot_content(slot),
            ProofScheme::Token,
        );
        let proofs = vec![SlotProof { slot, evidence: Evidence::Token(statement.compute_token()) }];
        let key = SEED.derive_provider_seed(provider).to_signing_key();
        SubmissionBody::Proofs { provider, period, proofs }.sign(&self.chain, &key)
    }

    /// Submits that proof, and returns the verified receipt.
    pub fn obtain_receipt(&mut self, index: usize) -> Receipt {
        let submission = self.sign_valid_proof(index);
        let response = self.submit_and_wait(index, submission);
        let receipt = response.receipt.unwrap_or_else(|| panic!("{:?}", response.results));
        receipt.verify(&self.chain).unwrap();
        receipt
    }

    pub fn submit_and_wait(&mut self, index: usize, submission: Submission) -> api::SubmitResponse {
        let (submissions, now) = (vec![submission], self.now);
        let request = api::SubmitRequest { submissions, wait_for_commit: false };
        let validator = self.get_validator(index);
        let (pending, mut batches) = validator.sequencer.admission().unwrap().admit_request(
            request,
            api::NodePhase::Ready,
            Default::default(),
        );
        let Some(batch) = batches.pop() else {
            return validator.sequencer.admission().unwrap().finish_request(pending, &[]);
        };
        validator.sequencer.handle_batch(now, batch, ());
        self.run_until(|cluster| cluster.get_validator(index).outcome.is_some());
        let validator = self.get_validator(index);
        let outcome = validator.outcome.take().unwrap();
        validator.sequencer.admission().unwrap().finish_request(pending, &[outcome])
    }
}

impl Validator {
    /// Only a test that sets `allows_fork` survives an error.
    fn write_archive(&mut self, commands: Vec<ArchiveCommand>) {
        if let Err(error) = self.storage.archive(commands) {
            assert!(self.allows_fork, "{error}");
            self.error.get_or_insert(FatalError::Store(error.into()));
        }
    }

    fn evaluate_input(&mut self, now: Duration, input: EvaluatorInput) {
        if let (Some(checks), EvaluatorInput::CheckPromise(check)) =
            (&mut self.deferred_checks, &input)
        {
            return checks.push(check.clone());
        }
        for effect in self.evaluator.handle_input(input).unwrap() {
            match effect {
                EvaluatorEffect::Report(report @ EvaluatorReport::Voted { .. })
                    if self.withholds_votes =>
                {
                    self.withheld_votes.push(report);
                }
                EvaluatorEffect::Report(report) => {
                    if let EvaluatorReport::Evaluated { ignored_blocks, .. } = &report {
                        self.ignored_block_count += ignored_blocks.len();
                    }
                    if let EvaluatorReport::PromisesChecked(results) = &report {
                        let counts = results.iter().map(|(_, pending)| pending.batches.len());
                        self.pending_batch_count += counts.sum::<usize>();
                    }
                    self.sequencer.handle_report(now, report);
                }
                EvaluatorEffect::Archive(command) => {
                    if let ArchiveCommand::AddRecord(record) = &command {
                        self.slashes.extend(&record.slashes);
                    }
                    self.write_archive(vec![command]);
                }
                _ => {}
            }
        }
    }
}
