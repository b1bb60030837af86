//! One session whose inputs a test gives one by one. Validator `i` has a ping of `4 * i` ms.

use std::sync::Arc;
use std::time::Duration;

use proofledger_types::api::LoadTable;
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;
use rand::SeedableRng;
use rand::rngs::ChaCha8Rng;

use super::chain_model::{build_batch, build_receipt_answer};
use crate::policy::*;

pub const VALIDATOR_COUNT: usize = 12;
pub const ROUND_INTERVAL: Duration = Duration::from_millis(100);
pub const PERIOD_ROUNDS: u64 = 1000;
pub const FIRST_ROUND: Round = Round(100);

pub struct Script {
    pub now: Duration,
    pub view: NetworkView,
    pub session: Session,
    /// The status that `serve_status` gives.
    pub status: ProviderStatus,
    pub attempts: Vec<Attempt>,
    pub load_sources: Vec<ValidatorId>,
    pub stream_sources: Vec<ValidatorId>,
    pub status_sources: Vec<ValidatorId>,
    pub build_count: usize,
    pub content_fetch_count: usize,
    pub withholds_owed_slots: bool,
    pub events: Vec<SessionEvent>,
    /// The size that each batch claims to have.
    pub batch_bytes: usize,
    pub builds_invalid_evidence: bool,
    /// What load tables add to the queue for their `receipt_delay`.
    pub promise_delay: Duration,
    owed_slots: Arc<[OwedSlot]>,
}

/// Returns the checkpoint of a chain whose rounds take their minimum interval.
pub fn build_checkpoint(round: Round) -> Checkpoint {
    let period = (round / PERIOD_ROUNDS) as Period;
    let period_opened_round = Round(u64::from(period) * PERIOD_ROUNDS + 10);
    Checkpoint {
        index: CheckpointIndex(round / 10),
        round,
        commit_round: round,
        commit_time_ms: round.0 * ROUND_INTERVAL.as_millis() as u64,
        period,
        period_seed: Digest([period as u8; 32]),
        extension: Some(CheckpointExtension {
            timing: Some(CheckpointTiming { period_opened_round, ..Default::default() }),
            ..Default::default()
        }),
        ..Checkpoint::default()
    }
}

/// Returns the identity of epoch 1, which a restart to `generation` has begun.
pub fn build_identity(generation: u32) -> EpochIdentity {
    let (incarnation_id, committee_digest) = Default::default();
    EpochIdentity { epoch: EpochIndex(1), generation, incarnation_id, committee_digest }
}

impl Script {
    /// Returns a session that knows period 0 at `FIRST_ROUND`, and proves only on request.
    pub fn new(salt: u32, slot_count: u32) -> Self {
        Self::with_session(Session::new(Route::new(None, salt), false), slot_count)
    }

    pub fn with_session(session: Session, slot_count: u32) -> Self {
        let (seed, stakes) = (TestnetSeed(0), [Stake(1); VALIDATOR_COUNT]);
        let parameters = Parameters {
            signatures: SignatureMode::Simulated,
            period_rounds: PERIOD_ROUNDS,
            response_window_rounds: 300,
            ..Parameters::default().with_scheme(ProofScheme::Token)
        };
        let genesis = seed.build_genesis(parameters, &stakes, &Registry::default());
        let chain = Chain::new(genesis).unwrap();
        let mut view = NetworkView::new(chain.into(), &mut ChaCha8Rng::seed_from_u64(0));
        for validator in view.committee().iter_validators() {
            view.record_ping(validator, Duration::from_millis(4) * validator.0.into());
        }
        view.clock.complete_sync(START_TIME);
        let describe_slot = |slot| OwedSlot { slot, content: seed.derive_slot_content(slot) };
        let owed_slots: Arc<[_]> = (0..slot_count).map(SlotId).map(describe_slot).collect();
        let status = ProviderStatus {
            provider: ProviderId(0),
            collateral: Amount(0),
            owed_count: slot_count,
            owed_digest: hash_owed_slots(&owed_slots),
            proved: Bitmap::new(owed_slots.len()),
            open_challenges: Vec::new(),
            offers: None,
            registered_key: None,
            is_heartbeat_required: false,
            lifecycle: Default::default(),
        };
        let mut script = Self {
            now: START_TIME,
            view,
            session,
            status,
            attempts: Vec::new(),
            load_sources: Vec::new(),
            stream_sources: Vec::new(),
            status_sources: Vec::new(),
            build_count: 0,
            content_fetch_count: 0,
            withholds_owed_slots: false,
            events: Vec::new(),
            batch_bytes: 4000,
            builds_invalid_evidence: false,
            promise_delay: Duration::from_millis(150),
            owed_slots,
        };
        script.serve_status(&build_checkpoint(FIRST_ROUND));
        script
    }

    pub fn update_session(&mut self, update: impl FnOnce(&mut Session, Context)) {
        let context = Context { now: self.now, view: &self.view };
        update(&mut self.session, context);
        self.run_actions();
    }

    fn run_actions(&mut self) {
        let context = Context { now: self.now, view: &self.view };
        for action in self.session.advance(context).0 {
            match action {
                Action::Build(jobs) => jobs.into_iter().for_each(|job| self.build_evidence(job)),
                Action::Send(attempt) => self.attempts.push(attempt),
                Action::QueryLoad(source) => self.load_sources.push(source),
                Action::Subscribe(source) => self.stream_sources.push(source),
                Action::QueryStatus(source) => self.status_sources.push(source),
                Action::FetchContent(..) => self.content_fetch_count += 1,
                Action::Report(event) => self.events.push(event),
                Action::Avoid(validator) => _ = self.view.set_failing(validator, true),
                Action::FetchOwedSlots { digest, .. } if !self.withholds_owed_slots => {
                    let slots = Some(self.owed_slots.clone());
                    self.update_session(|session, context| {
                        session.handle_owed_slots(context, digest, slots);
                    });
                }
                _ => {}
            }
        }
    }

    fn build_evidence(&mut self, job: Job) {
        self.build_count += 1;
        let mut proved = job;
        proved.statement.seed.0[0] ^= u8::from(self.builds_invalid_evidence);
        let submission = build_batch(proved).submission.clone();
        let batch = Batch {
            submission,
            jobs: [job].into(),
            byte_count: self.batch_bytes,
            is_resigned: false,
        };
        self.update_session(|session, context| session.handle_built(context, batch.into()));
    }

    pub fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now = end.min(self.now + Duration::from_millis(10));
            self.update_session(Session::handle_timeout);
        }
    }

    /// Returns the round of a chain that runs from `FIRST_ROUND` at the minimum interval.
    pub fn get_round(&self) -> Round {
        FIRST_ROUND + ((self.now - START_TIME).as_millis() / ROUND_INTERVAL.as_millis()) as u64
    }

    pub fn serve_status(&mut self, checkpoint: &Checkpoint) {
        self.view.observe_checkpoint(self.now, checkpoint);
        let status = self.status.clone();
        self.update_session(|session, context| {
            session.handle_status(context, ValidatorId(11), Some((checkpoint, Some(&status))));
        });
        self.update_session(Session::handle_timeout);
    }

    pub fn request_proofs(&mut self, slots: std::ops::Range<u32>) -> Vec<Attempt> {
        let slots: Vec<_> = slots.map(SlotId).collect();
        self.update_session(|session, context| session.handle_proof_request(context, 0, &slots));
        self.take_attempts()
    }

    pub fn take_attempts(&mut self) -> Vec<Attempt> {
        std::mem::take(&mut self.attempts)
    }

    /// Answers with a plain receipt, and a certified one if there are `rounds`.
    pub fn answer(&mut self, attempt: &Attempt, rounds: Option<(Round, Round)>, delay_ms: u64) {
        let queue_delay = QueueDelay::from_duration(Duration::from_millis(delay_ms));
        let answer = Answer { queue_delay, ..build_receipt_answer(&attempt.batch, rounds) };
        self.update_session(|session, context| session.handle_answer(context, attempt, answer));
    }

    pub fn certify_attempt(&mut self, attempt: &Attempt, delay_ms: u64) {
        self.answer(attempt, Some((self.get_round(), self.get_round() + 64)), delay_ms);
    }

    /// Answers each requested load table with the delays, in ms, that `get_delay` gives.
    pub fn serve_load_tables(&mut self, get_delay: impl Fn(ValidatorId) -> u64) {
        self.serve_reports(get_delay, |_| Round(PERIOD_ROUNDS));
    }

    /// Does the same every 10 ms for `duration`. A validator without a delay is silent.
    pub fn serve_tables_for(
        &mut self,
        duration: Duration,
        get_delay: impl Fn(ValidatorId) -> Option<u64>,
    ) {
        let end = self.now + duration;
        while self.now < end {
            self.advance_time(Duration::from_millis(10));
            self.load_sources.retain(|&source| get_delay(source).is_some());
            self.serve_load_tables(|validator| get_delay(validator).unwrap_or(0));
        }
    }

    /// Is [`Self::serve_load_tables`], and each source reports the period's deadline that `get_deadline` gives for it.
    pub fn serve_reports(
        &mut self,
        get_delay: impl Fn(ValidatorId) -> u64,
        get_deadline: impl Fn(ValidatorId) -> Round,
    ) {
        let validators = self.view.committee().iter_validators();
        let delays = validators.map(|validator| Duration::from_millis(get_delay(validator)));
        let queue_delays =
            Vec::from_iter(delays.map(|delay| Some(QueueDelay::from_duration(delay))));
        for source in std::mem::take(&mut self.load_sources) {
            let table = LoadTable {
                queue_delays: queue_delays.clone(),
                round: self.get_round(),
                period_deadline_round: get_deadline(source),
                receipt_delay: QueueDelay::from_duration(
                    Duration::from_millis(get_delay(source)) + self.promise_delay,
                ),
            };
            self.update_session(|session, context| {
                session.handle_load_table(context, source, table.into());
            });
        }
    }

    pub fn count_confirmations(&self) -> usize {
        self.events.iter().filter(|event| matches!(event, SessionEvent::Confirmed { .. })).count()
    }
}

pub fn collect_validators(attempts: &[Attempt]) -> std::collections::BTreeSet<ValidatorId> {
    attempts.iter().map(|attempt| attempt.validator).collect()
}
