//! A mempool with its admission and a real ledger, for the tests of the author's side.

use std::sync::Arc;
use std::time::Duration;

use proofledger_ledger::{Executor, OrderedCommit, PayloadHeader};
use proofledger_types::api::{Rejection, SubmitRequest};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;

use super::{BatchId, Capacity, Mempool};
use crate::{Admission, BatchOutcome, PendingRequest};

pub const SEED: TestnetSeed = TestnetSeed(5);
pub const OWN_INDEX: ValidatorIndex = ValidatorIndex(0);
pub const PERIOD_DEADLINE: Round = Round(2000);
/// Provider `p` of three owns the slots from `p * SLOTS_PER_PROVIDER` on.
const SLOTS_PER_PROVIDER: u32 = 1 << 15;
pub const OVERLOADED: Option<BatchOutcome> = Some(BatchOutcome::Refused(Rejection::Overloaded));

pub fn derive_keys(validator: ValidatorIndex) -> ValidatorKeys {
    ValidatorKeys::from_seed(&SEED.derive_validator_seed(validator))
}

pub fn build_challenge(customer: u32, nonce: u64, expiry_round: Round) -> SubmissionBody {
    SubmissionBody::Challenge {
        customer: CustomerId(customer),
        slot: SlotId(0),
        nonce,
        expiry_round,
    }
}

pub fn build_deposit(sequence: u64) -> SubmissionBody {
    let operation = MarketOperation::AddCollateral { provider: ProviderId(0), amount: Amount(5) };
    SubmissionBody::Market { sequence, operation }
}

/// The first of four validators with equal stakes. A ticket is an index in `outcomes`.
pub struct Author {
    pub epoch: Arc<Epoch>,
    pub admission: Admission,
    pub mempool: Mempool<usize>,
    pub now: Duration,
    pub own_round: Round,
    /// The `wait_for_commit` of the next requests.
    pub waits_for_commit: bool,
    /// The requests whose clients wait.
    pub requests: Vec<PendingRequest>,
    executor: Executor,
    last_checkpoint: Option<(CheckpointIndex, Digest)>,
    /// For the leader's block of the next commit.
    certificate: Option<Certificate>,
    outcomes: Vec<Option<BatchOutcome>>,
}

impl Author {
    /// Returns an author that has signed enough blocks to clear rounds.
    pub fn start() -> Self {
        let mut author = Self::new(Limits::default());
        (0..20).for_each(|_| author.mempool.record_block(true));
        author
    }

    pub fn new(limits: Limits) -> Self {
        let parameters = Parameters {
            period_rounds: PERIOD_DEADLINE.0,
            response_window_rounds: 100,
            ..Parameters::default()
        };
        let owners = (0..3 * SLOTS_PER_PROVIDER).map(|slot| ProviderId(slot / SLOTS_PER_PROVIDER));
        let registry = Arc::new(SEED.build_registry(3, 2, owners));
        let genesis = SEED.build_genesis(parameters, &[Stake(1); 4], &registry);
        let epoch =
            Chain::new(genesis).unwrap().with_limits(limits).unwrap().genesis_epoch().clone();
        let executor = Executor::new(epoch.clone(), registry);
        let (ledger, signing_key) = (executor.ledger(), derive_keys(OWN_INDEX).signing_key);
        Self {
            admission: Admission::new(epoch.clone(), signing_key, ledger.clone()),
            mempool: Mempool::new(epoch.clone(), OWN_INDEX, ledger.clone()),
            epoch,
            now: Duration::ZERO,
            own_round: Round(0),
            waits_for_commit: false,
            requests: Vec::new(),
            executor,
            last_checkpoint: None,
            certificate: None,
            outcomes: Vec::new(),
        }
    }

    /// Returns valid proofs of period 0 for the slots of `provider` at `indexes`.
    pub fn build_proofs(
        &self,
        provider: u32,
        indexes: impl IntoIterator<Item = u32>,
    ) -> SubmissionBody {
        let seed = self.executor.ledger().read().get_status().period_seed;
        let proofs = indexes.into_iter().map(|index| {
            let slot = SlotId(provider * SLOTS_PER_PROVIDER + index);
            let (obligation, content) =
                (Obligation::Proof { slot, period: 0 }, SEED.derive_slot_content(slot));
            let statement = Statement::new(obligation, seed, content, ProofScheme::Token);
            SlotProof { slot, evidence: Evidence::Token(statement.compute_token()) }
        });
        SubmissionBody::Proofs {
            provider: ProviderId(provider),
            period: 0,
            proofs: proofs.collect(),
        }
    }

    /// Returns one valid proof with `padding_bytes` of invalid evidence.
    pub fn build_padded_proof(
        &self,
        provider: u32,
        index: u32,
        padding_bytes: usize,
    ) -> SubmissionBody {
        let mut body = self.build_proofs(provider, [index, index]);
        if let SubmissionBody::Proofs { proofs, .. } = &mut body {
            proofs[1].evidence = Evidence::Merkle(vec![ChunkOpening(vec![0; padding_bytes])]);
        }
        body
    }

    pub fn get_challenge(&self, challenge: u64) -> api::ChallengeInfo {
        self.executor.ledger().read().get_challenge(ChallengeId(challenge)).unwrap()
    }

    pub fn build_response(&self, challenge: u64) -> SubmissionBody {
        let info = self.get_challenge(challenge);
        let token = info.terms.to_statement(info.content, ProofScheme::Token).compute_token();
        let (provider, challenge) = (info.provider, ChallengeId(challenge));
        SubmissionBody::Response { provider, challenge, evidence: Evidence::Token(token) }
    }

    pub fn sign_body(&self, body: SubmissionBody) -> Submission {
        let seed = SEED.derive_key_seed(body.get_key_owner().unwrap(), 0);
        self.epoch.identity().sign_submission(body, &seed.to_signing_key())
    }

    /// Sends one request, and returns the tickets of its batches.
    pub fn submit_request(&mut self, bodies: Vec<SubmissionBody>, is_delayed: bool) -> Vec<usize> {
        let submissions = bodies.into_iter().map(|body| self.sign_body(body)).collect();
        let request = SubmitRequest { submissions, wait_for_commit: self.waits_for_commit };
        let (pending, batches) =
            self.admission.admit_request(request, api::NodePhase::Ready, Default::default());
        self.requests.push(pending);
        let first_ticket = self.outcomes.len();
        for mut batch in batches {
            batch.record_arrival(is_delayed, Duration::ZERO);
            self.mempool.add_batch(self.now, self.own_round, batch, Some(self.outcomes.len()));
            self.outcomes.push(None);
        }
        (first_ticket..self.outcomes.len()).collect()
    }

    /// Returns the ticket of `body`, which must have an admissible item.
    pub fn submit_body(&mut self, body: SubmissionBody) -> usize {
        self.submit_request(vec![body], false)[0]
    }

    pub fn submit_proofs(
        &mut self,
        provider: u32,
        indexes: impl IntoIterator<Item = u32>,
    ) -> usize {
        self.submit_body(self.build_proofs(provider, indexes))
    }

    /// Submits `body`, and returns whether the mempool takes it.
    pub fn is_admitted(&mut self, body: SubmissionBody) -> bool {
        let ticket = self.submit_body(body);
        self.get_outcome(ticket) != OVERLOADED
    }

    pub fn get_outcome(&mut self, ticket: usize) -> Option<BatchOutcome> {
        while let Some((ticket, outcome)) = self.mempool.poll_outcome() {
            assert_eq!(self.outcomes[ticket].replace(outcome), None, "a second outcome");
        }
        self.outcomes[ticket].clone()
    }

    pub fn take_batches(&mut self, byte_count: usize) -> Vec<BatchId> {
        self.mempool.take_batches(self.now, Capacity { byte_count, item_count: usize::MAX })
    }

    /// Returns a fragment of the batches `ids`.
    pub fn build_fragment(&self, ids: &[BatchId]) -> Arc<Fragment> {
        let batches = ids.iter().map(|&id| &self.mempool.get_entry(id).unwrap().batch);
        let submissions = batches.flat_map(|batch| batch.submissions.clone()).collect();
        Fragment::new(FragmentBody { submissions, ..FragmentBody::default() }).into()
    }

    /// Takes every queued batch, and orders it in the next commit. Returns the bytes that were sent.
    pub fn order_queue(&mut self) -> usize {
        let ids = self.take_batches(usize::MAX);
        let fragments: Vec<_> = ids.iter().map(|&id| self.build_fragment(&[id])).collect();
        self.execute_commit(&fragments);
        self.mempool.remove_ordered(ids);
        self.mempool.record_block(true);
        fragments.iter().map(|fragment| fragment.count_bytes()).sum()
    }

    /// Evaluates a commit in which another validator orders `bodies`.
    pub fn commit_bodies(&mut self, bodies: Vec<SubmissionBody>) {
        let encode_body = |body| encode(&OrderedSubmission::from(self.sign_body(body))).into();
        let submissions = bodies.into_iter().map(encode_body).collect();
        let body = FragmentBody { author: ValidatorIndex(1), submissions, ..Default::default() };
        self.execute_commit(&[Fragment::new(body).into()]);
    }

    /// Files one challenge to slot 0 for each of `nonces`, and waits until their opening is seeded.
    pub fn open_challenges(&mut self, nonces: std::ops::Range<u64>) {
        self.commit_bodies(nonces.map(|nonce| build_challenge(0, nonce, Round(200))).collect());
        while !self.get_challenge(0).terms.is_seeded() {
            self.execute_commit(&[]);
        }
    }

    /// Evaluates empty commits until the leader round is `round`.
    pub fn advance_to(&mut self, round: Round) {
        while self.own_round < round {
            self.execute_commit(&[]);
        }
    }

    /// Evaluates empty commits, each with the newest checkpoint's certificate, up to `round`.
    pub fn certify_to(&mut self, round: Round) {
        while self.own_round < round {
            self.certificate = self.last_checkpoint.map(|(index, digest)| {
                let shares = [0, 1, 2].map(|validator| {
                    let key = derive_keys(ValidatorIndex(validator)).bls_key;
                    Vote::sign(&self.epoch, &key, index, digest).share
                });
                let signature = self.epoch.aggregate_shares(&shares).unwrap();
                Certificate { index, digest, signers: Bitmap(vec![0b111]), signature }
            });
            self.execute_commit(&[]);
        }
    }

    /// Evaluates a commit whose leader is the next own block.
    pub fn execute_commit(&mut self, fragments: &[Arc<Fragment>]) {
        self.own_round += 1;
        let mut header =
            PayloadHeader { certificate: self.certificate.take(), ..Default::default() };
        header.add_reveal(&self.epoch, &derive_keys(OWN_INDEX).bls_key, self.own_round);
        let payload = header.encode(self.epoch.config());
        let commit = OrderedCommit {
            index: self.executor.ledger().read().get_status().commit_index + 1,
            leader_round: self.own_round,
            blocks: vec![(OWN_INDEX, &payload)],
            fragments,
            ..OrderedCommit::default()
        };
        let output = self.executor.execute_commit(&commit, None, Vec::new).unwrap();
        assert_eq!(output.ignored_blocks, [0_u32; 0]);
        if let Some(CheckpointRecord { checkpoint, .. }) = output.records.last() {
            self.last_checkpoint = Some((checkpoint.index, checkpoint.compute_digest()));
        }
    }
}
