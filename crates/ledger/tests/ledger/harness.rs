//! An executor with the keys of every participant.

use std::sync::{Arc, LazyLock};

use borsh::BorshDeserialize;
use parking_lot::RwLockReadGuard;
use proofledger_ledger::*;
use proofledger_types::api::{ItemResult, LedgerStatus, Rejection};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;

pub const SEED: TestnetSeed = TestnetSeed(3);
/// Leads every commit of a [`Harness`].
pub const LEADER: ValidatorIndex = ValidatorIndex(3);
static LEADER_KEY: LazyLock<BlsSecretKey> = LazyLock::new(|| derive_bls_key(LEADER.0));
pub const COUNTED: ItemCheck = ItemCheck::Decided(ItemResult::Receipted);

/// Checkpoint `i` is at round `10 * i`, and checkpoint `10 * (p + 1)` closes period `p`.
pub fn build_parameters() -> Parameters {
    Parameters {
        signatures: SignatureMode::Simulated,
        period_rounds: 100,
        response_window_rounds: 20,
        checkpoint_interval_rounds: 10,
        snapshot_interval_checkpoints: 1000,
        challenge_lifetime_rounds: 50,
        slash_amount: Amount(100),
        eviction_miss_count: 0,
        ..Parameters::default()
    }
}

/// Provider 0 holds slots 0 and 2, and provider 1 holds slot 1.
pub fn build_registry() -> Registry {
    SEED.build_registry(2, 1, [0, 1, 0].map(ProviderId))
}

pub fn derive_bls_key(validator: u16) -> BlsSecretKey {
    ValidatorKeys::from_seed(&SEED.derive_validator_seed(ValidatorIndex(validator))).bls_key
}

pub fn sign_vote(chain: &Chain, author: u16, index: CheckpointIndex, digest: Digest) -> Vote {
    Vote::sign(chain.genesis_epoch(), &derive_bls_key(author), index, digest)
}

pub fn derive_commit_digest(leader_round: Round) -> Digest {
    Digest::hash_value("commit", &leader_round)
}

pub fn build_challenge(slot: u32, nonce: u64, expiry_round: Round) -> SubmissionBody {
    SubmissionBody::Challenge { customer: CustomerId(0), slot: SlotId(slot), nonce, expiry_round }
}

pub fn build_provider_registration(provider: u32) -> MarketOperation {
    let provider = ProviderId(provider);
    let public_key = SEED.derive_provider_seed(provider).to_signing_key().public_key();
    MarketOperation::RegisterProvider {
        provider,
        record: ProviderRecord { public_key, collateral: Amount(250) },
    }
}

pub fn build_customer_registration(customer: u32) -> MarketOperation {
    let customer = CustomerId(customer);
    let public_key = SEED.derive_customer_seed(customer).to_signing_key().public_key();
    let record = CustomerRecord { public_key, challenge_quota: 2 };
    MarketOperation::RegisterCustomer { customer, record }
}

/// Returns a proof or a response that names `signer` as its provider.
pub fn replace_provider(mut body: SubmissionBody, signer: u32) -> SubmissionBody {
    if let SubmissionBody::Proofs { provider, .. }
    | SubmissionBody::Response { provider, .. }
    | SubmissionBody::Acceptances { provider, .. } = &mut body
    {
        *provider = ProviderId(signer);
    }
    body
}

/// Replaces the first evidence of a proof or a response with a wrong token.
pub fn forge_evidence(mut body: SubmissionBody) -> SubmissionBody {
    let forged = Evidence::Token(Digest([7; 32]));
    match &mut body {
        SubmissionBody::Proofs { proofs, .. } => proofs[0].evidence = forged,
        SubmissionBody::Response { evidence, .. } => *evidence = forged,
        SubmissionBody::Acceptances { acceptances, .. } => acceptances[0].evidence = forged,
        _ => {}
    }
    body
}

#[derive(Clone, Copy, Default)]
pub struct StreamState {
    /// Limits `settled_round`, which is otherwise the leader round.
    pub max_settled_round: Option<Round>,
    /// Just over 1/3 of stake reports saturation, whatever `saturated_stake` is.
    pub is_saturated: bool,
    pub saturated_stake: Stake,
    /// The stake that reports saturation reports an outage.
    pub is_outage: bool,
    /// The stake that reports an outage witnesses it.
    pub is_witnessed: bool,
    /// The flag of every fragment.
    pub is_delayed: bool,
}

pub struct Harness {
    pub chain: Arc<Chain>,
    pub registry: Arc<Registry>,
    pub executor: Executor,
    /// Checkpoint `i` is at index `i - 1`.
    pub records: Vec<CheckpointRecord>,
    /// Whether the leaders of the next commits add their reveals.
    pub is_revealing: bool,
    /// Added to the time of each commit, which is otherwise 100 ms a round.
    pub extra_time_ms: u64,
    /// What the next commits of protocol version 3 report.
    pub streams: StreamState,
}

impl Default for Harness {
    fn default() -> Self {
        Self::new(build_parameters(), build_registry())
    }
}

impl Harness {
    pub fn new(parameters: Parameters, registry: Registry) -> Self {
        Self::start_version(LATEST_PROTOCOL_VERSION, parameters, registry)
    }

    /// Validator 0 of the four is a quorum by itself.
    pub fn start_version(
        version: ProtocolVersion,
        parameters: Parameters,
        registry: Registry,
    ) -> Self {
        let genesis = SEED.build_genesis(parameters, &[7, 1, 1, 1].map(Stake), &registry);
        // The snapshots of a small market have many segments too.
        let mut limits = Limits::default();
        if registry.slots.len() < 1000 {
            limits.segment_items = 16;
        }
        let chain = Chain::new(Genesis { version, ..genesis }).unwrap().with_limits(limits);
        Self::from_genesis(chain.unwrap().into(), registry.into())
    }

    /// Like [`Self::default`], after the commit of round 11 has announced period 0.
    pub fn start_announced() -> Self {
        let mut harness = Self::default();
        harness.announce_first_period();
        harness
    }

    /// Like [`Self::default`], on a chain that starts in protocol `version`.
    pub fn with_version(version: ProtocolVersion) -> Self {
        Self::start_version(version, build_parameters(), build_registry())
    }

    pub fn from_genesis(chain: Arc<Chain>, registry: Arc<Registry>) -> Self {
        let executor = Executor::new(chain.genesis_epoch().clone(), registry.clone());
        Self {
            chain,
            registry,
            executor,
            records: Vec::new(),
            is_revealing: true,
            extra_time_ms: 0,
            streams: StreamState::default(),
        }
    }

    /// Returns another validator of the same chain, at genesis.
    pub fn start_replica(&self) -> Self {
        Self::from_genesis(self.chain.clone(), self.registry.clone())
    }

    pub fn install_snapshot(
        &mut self,
        checkpoint: &Checkpoint,
        bytes: &proofledger_ledger::SnapshotBytes,
    ) -> Result<(Vec<u8>, Arc<StatusView>), SnapshotError> {
        let epoch = self.chain.find_certifying_epoch(checkpoint.index).clone();
        self.executor.install_snapshot(epoch, checkpoint, bytes)
    }

    pub fn read_ledger(&self) -> RwLockReadGuard<'_, Ledger> {
        self.executor.ledger().read()
    }

    pub fn get_status(&self) -> LedgerStatus {
        self.read_ledger().get_status()
    }

    pub fn get_collateral(&self, provider: u32) -> Amount {
        self.read_ledger().get_provider(ProviderId(provider)).unwrap().collateral
    }

    pub fn check_item(&self, body: &SubmissionBody) -> ItemCheck {
        self.read_ledger().check_item(body, 0)
    }

    #[track_caller]
    pub fn assert_rejected(&self, body: &SubmissionBody, reason: Rejection) {
        assert_eq!(self.check_item(body), ItemCheck::Decided(ItemResult::Rejected { reason }));
    }

    pub fn find_closing_record(&self, period: Period) -> &CheckpointRecord {
        self.records.iter().find(|record| record.checkpoint.period > period).unwrap()
    }

    pub fn list_missing_slots(&self, period: Period) -> Vec<u32> {
        self.find_closing_record(period).missing.slots.iter().map(|slot| slot.0).collect()
    }

    /// Returns (challenge, checkpoint round) for every missed challenge.
    pub fn list_missed_challenges(&self) -> Vec<(u64, Round)> {
        let misses =
            self.records.iter().flat_map(|CheckpointRecord { checkpoint, missing, .. }| {
                missing.challenges.iter().map(|miss| (miss.challenge.0, checkpoint.round))
            });
        misses.collect()
    }

    /// Returns (slot, period, provider) for every reported slash.
    pub fn list_slashes(&self) -> Vec<(u32, Period, u32)> {
        let slashes = self.records.iter().flat_map(|record| &record.slashes);
        slashes.map(|slash| (slash.slot.0, slash.period, slash.provider.0)).collect()
    }

    /// Returns valid tokens for the open period, from the owner of the first slot or provider 0.
    pub fn build_proofs(&self, slots: &[u32]) -> SubmissionBody {
        let ledger = self.read_ledger();
        let LedgerStatus { period, period_seed: seed, .. } = ledger.get_status();
        let proofs = slots.iter().copied().map(SlotId).map(|slot| {
            let (obligation, content) =
                (Obligation::Proof { slot, period }, SEED.derive_slot_content(slot));
            let token =
                Statement::new(obligation, seed, content, ProofScheme::Token).compute_token();
            SlotProof { slot, evidence: Evidence::Token(token) }
        });
        let owner = ledger.get_slot(SlotId(slots[0])).and_then(|info| info.provider);
        SubmissionBody::Proofs {
            provider: owner.unwrap_or_default(),
            period,
            proofs: proofs.collect(),
        }
    }

    pub fn build_response(&self, challenge: u64) -> SubmissionBody {
        let challenge = ChallengeId(challenge);
        let info = self.read_ledger().get_challenge(challenge).unwrap();
        let statement = info.terms.to_statement(info.content, ProofScheme::Token);
        let evidence = Evidence::Token(statement.compute_token());
        SubmissionBody::Response { provider: info.provider, challenge, evidence }
    }

    /// Numbers `operations` from the next market sequence.
    pub fn build_operations(&self, operations: &[MarketOperation]) -> Vec<SubmissionBody> {
        let numbered = (self.get_status().market_sequence..).zip(operations.iter().cloned());
        numbered
            .map(|(sequence, operation)| SubmissionBody::Market { sequence, operation })
            .collect()
    }

    pub fn certify_digest(&self, index: CheckpointIndex, digest: Digest) -> Certificate {
        let epoch = self.chain.genesis_epoch();
        let signer_count =
            if epoch.committee().is_quorum(epoch.committee().get_stake(ValidatorIndex(0))) {
                1
            } else {
                4
            };
        let shares: Vec<_> = (0..signer_count)
            .map(|author| sign_vote(&self.chain, author, index, digest).share)
            .collect();
        let signature = epoch.aggregate_shares(&shares).unwrap();
        Certificate { index, digest, signers: Bitmap(vec![(1 << signer_count) - 1]), signature }
    }

    pub fn certify_checkpoint(&self, index: CheckpointIndex) -> Certificate {
        self.certify_digest(index, self.records[index.0 as usize - 1].checkpoint.compute_digest())
    }

    /// Signs each of `bodies` with the current key of the signer that it names.
    pub fn build_payload(
        &self,
        certificate: Option<Certificate>,
        bodies: &[SubmissionBody],
    ) -> Vec<u8> {
        self.sign_payload(certificate, bodies.iter().map(|body| (body, self.get_key_index(body))))
    }

    /// Returns the index of the current key of the signer of `body`.
    pub fn get_key_index(&self, body: &SubmissionBody) -> KeyIndex {
        body.get_key_owner().map_or(0, |owner| self.read_ledger().get_current_key_index(owner))
    }

    /// Signs each of `bodies` with its signer's key at the given index.
    pub fn sign_payload<'a>(
        &self,
        certificate: Option<Certificate>,
        bodies: impl IntoIterator<Item = (&'a SubmissionBody, KeyIndex)>,
    ) -> Vec<u8> {
        let mut payload =
            self.encode_header(&PayloadHeader { certificate, ..PayloadHeader::default() });
        let mut keys = std::collections::BTreeMap::new();
        for (body, key_index) in bodies {
            let seed =
                SEED.derive_key_seed(body.get_key_owner().unwrap_or(KeyOwner::Market), key_index);
            let key = keys.entry(seed.0).or_insert_with(|| seed.to_signing_key());
            payload.extend(encode(&body.clone().sign(&self.chain, key)));
        }
        payload
    }

    pub fn get_config(&self) -> ProtocolConfig {
        self.read_ledger().epoch().config().clone()
    }

    pub fn encode_header(&self, header: &PayloadHeader) -> Vec<u8> {
        header.encode(&self.get_config())
    }

    /// Returns the submissions that follow the header of `payload`.
    pub fn skip_header<'a>(&self, payload: &'a [u8]) -> &'a [u8] {
        split_payload(payload, &self.get_config()).unwrap().1
    }

    /// Returns a payload that announces `max_version`, with `bodies`.
    pub fn build_support_payload(
        &self,
        max_version: ProtocolVersion,
        bodies: &[SubmissionBody],
    ) -> Vec<u8> {
        let mut header = PayloadHeader::default();
        header.announce_version(max_version, &self.get_config());
        [&self.encode_header(&header), self.skip_header(&self.build_payload(None, bodies))].concat()
    }

    pub fn build_reveal_payload(&self, round: Round) -> Vec<u8> {
        let mut header = PayloadHeader::default();
        header.set_reveal(self.sign_reveal(round), &self.get_config());
        self.encode_header(&header)
    }

    pub fn sign_reveal(&self, round: Round) -> Vote {
        sign_reveal(self.chain.latest_epoch(), &LEADER_KEY, round)
    }

    /// Names the key that has signed `submission`, even a replaced one, as a Byzantine author can.
    fn order_submission(&self, submission: Submission) -> OrderedSubmission {
        let Submission { ref body, signature } = submission;
        let is_signer = |&key_index: &KeyIndex| {
            let key = self.read_ledger().get_key(body.get_key_owner().unwrap(), key_index);
            let (public_key, message) = (key.unwrap().public_key, &encode(body));
            let signed = SignedMessage { public_key, message, signature };
            self.chain.identity().verify_signature(Domain::Submission, &signed)
        };
        let key_index = (1..=self.get_key_index(body)).find(is_signer);
        OrderedSubmission::new(submission, key_index.unwrap_or(0))
    }

    /// Returns a fragment with the submissions that follow the header of `payload`, if there are any.
    fn build_fragment(&self, author: ValidatorIndex, payload: &[u8]) -> Option<Arc<Fragment>> {
        let mut unread = split_payload(payload, &self.get_config())?.1;
        let submissions: Vec<_> = std::iter::from_fn(|| Submission::deserialize(&mut unread).ok())
            .map(|submission| encode(&self.order_submission(submission)).into())
            .collect();
        let body = FragmentBody {
            author,
            is_delayed: self.streams.is_delayed,
            submissions,
            ..FragmentBody::default()
        };
        (!body.submissions.is_empty()).then(|| Arc::new(Fragment::new(body)))
    }

    /// Executes a commit in which validator `i % 4` is the author of payload `i`. From protocol
    /// version 3 on, its submissions move to a fragment. The consensus state of a snapshot is the
    /// encoded leader round.
    pub fn execute_commit(
        &mut self,
        leader_round: Round,
        payloads: &[Vec<u8>],
        known_ignored_blocks: Option<&[u32]>,
    ) -> Result<CommitOutput, Divergence> {
        let authors = self.chain.genesis_epoch().committee().iter_validators().cycle();
        let leader_payload = self.build_reveal_payload(leader_round);
        let leader_block = self.is_revealing.then_some((LEADER, leader_payload.as_slice()));
        let mut commit = OrderedCommit {
            index: self.get_status().commit_index + 1,
            digest: derive_commit_digest(leader_round),
            leader_round,
            time_ms: leader_round.0 * 100 + self.extra_time_ms,
            is_first_rank: true,
            blocks: authors.zip(payloads.iter().map(Vec::as_slice)).chain(leader_block).collect(),
            ..OrderedCommit::default()
        };
        let fragments: Vec<_>;
        if self.read_ledger().epoch().config().uses_streams {
            let blocks = commit.blocks.iter();
            fragments =
                blocks.filter_map(|&(author, bytes)| self.build_fragment(author, bytes)).collect();
            commit.fragments = &fragments;
            commit.settled_round =
                leader_round.min(self.streams.max_settled_round.unwrap_or(Round::MAX));
            commit.saturated_stake = match self.streams.is_saturated {
                true => self.read_ledger().epoch().committee().total_stake() / 3 + Stake(1),
                false => self.streams.saturated_stake,
            };
            commit.outage_stake = commit.saturated_stake * u64::from(self.streams.is_outage);
            commit.witnessing_stake = commit.outage_stake * u64::from(self.streams.is_witnessed);
        }
        let output = self
            .executor
            .execute_commit(&commit, known_ignored_blocks, || encode(&leader_round))?;
        output.records.iter().for_each(|record| record.verify_contents().unwrap());
        self.records.extend_from_slice(&output.records);
        Ok(output)
    }

    pub fn commit_payloads(&mut self, leader_round: Round, payloads: &[Vec<u8>]) -> CommitOutput {
        self.execute_commit(leader_round, payloads, None).unwrap()
    }

    pub fn commit_bodies(
        &mut self,
        leader_round: Round,
        bodies: &[SubmissionBody],
    ) -> CommitOutput {
        let blocks = bodies.chunks(self.chain.genesis_epoch().limits().block_items);
        let payloads: Vec<_> = blocks.map(|block| self.build_payload(None, block)).collect();
        let output = self.commit_payloads(leader_round, &payloads);
        assert!(output.ignored_blocks.is_empty());
        output
    }

    /// Returns the number of challenges that the commit of `bodies` files.
    pub fn file_challenges(&mut self, leader_round: Round, bodies: &[SubmissionBody]) -> u64 {
        let previous_count = self.get_status().challenge_count;
        self.commit_bodies(leader_round, bodies);
        self.get_status().challenge_count - previous_count
    }

    /// Commits each round up to `last_round`, so that the intervals that end get their seeds.
    pub fn commit_each_round(&mut self, last_round: Round) {
        for round in Round::iter(self.get_status().commit_round + 1..=last_round) {
            self.commit_bodies(round, &[]);
        }
    }

    pub fn commit_certificate(
        &mut self,
        leader_round: Round,
        index: CheckpointIndex,
    ) -> CommitOutput {
        let payload = self.build_payload(Some(self.certify_checkpoint(index)), &[]);
        self.commit_payloads(leader_round, &[payload])
    }

    /// Commits each round up to `last_round` with the certificate of the newest checkpoint.
    pub fn certify_each_round(&mut self, last_round: Round) {
        for round in Round::iter(self.get_status().commit_round + 1..=last_round) {
            match self.get_status().checkpoint_index {
                CheckpointIndex(0) => self.commit_bodies(round, &[]),
                index => self.commit_certificate(round, index),
            };
        }
    }

    /// Orders the certificate of checkpoint 1, which announces period 0, in the earliest round.
    pub fn announce_first_period(&mut self) {
        if self.records.is_empty() {
            let parameters = self.chain.genesis_epoch().parameters();
            self.commit_bodies(parameters.round_up_to_checkpoint(Round(1)), &[]);
        }
        let status = self.get_status();
        if status.settled_checkpoint_index == 0 {
            self.commit_certificate(status.commit_round + 1, CheckpointIndex(1));
        }
    }

    /// Commits `bodies` at the deadline of the open period, and its certificate 10 rounds later.
    pub fn settle_period(&mut self, bodies: &[SubmissionBody]) {
        if self.get_status().period == 0 && self.chain.genesis().version > 1 {
            self.announce_first_period();
        }
        let deadline_round = self.get_status().deadline_round;
        self.commit_bodies(deadline_round, bodies);
        self.commit_certificate(deadline_round + 10, self.get_status().checkpoint_index);
    }
}
