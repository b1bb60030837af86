//! Runs one session against modeled validators in virtual time. No other session helps, and
//! without `Scenario::avoids_failing` no validator is ever marked as failing.

use std::collections::BTreeMap;
use std::time::Duration;

use proofledger_types::api::{ItemResult, LoadTable, Rejection};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;
use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::adversary::{Adversary, FALSE_REJECTIONS};
use super::chain_model::*;
use super::scenario::{BYZANTINE_FAULTS, Fault, PERIOD_COUNT, Scenario, ValidatorModel};
use crate::policy::*;

const TICK: Duration = Duration::from_millis(10);
const START_ROUND: usize = 20;
/// A fetch with failover, whose first validator hangs.
const FETCH_DELAY: Duration = Duration::from_millis(600);
/// From a fragment to a quorum of promises.
const PROMISE_DELAY: Duration = Duration::from_millis(100);
const PROBE_DELAY: Duration = Duration::from_millis(200);
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

type Callback = Box<dyn FnOnce(&mut Simulation)>;

pub struct Simulation {
    pub model: ChainModel,
    pub events: Vec<(Duration, SessionEvent)>,
    /// When each proof was requested and each challenge was committed.
    pub start_times: BTreeMap<Obligation, Duration>,
    pub honest_receipt_times: BTreeMap<Obligation, Duration>,
    pub send_count: usize,
    /// The status queries of the session. Synchronizations are per client.
    pub query_count: usize,
    now: Duration,
    rng: ChaCha8Rng,
    validators: Vec<ValidatorModel>,
    /// How far a censor's statuses are behind.
    censor_delay: Duration,
    adversary: Adversary,
    scenario: Scenario,
    view: NetworkView,
    session: Session,
    timeout_at: Duration,
    next_sync_at: Duration,
    sync: ClockSync,
    callbacks: BTreeMap<Duration, Vec<Callback>>,
}

impl Simulation {
    pub fn run_scenario(scenario: &Scenario, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let view = NetworkView::new(scenario.build_chain(&mut rng), &mut rng);
        let route = Route::new(None, rng.random());
        let order = &Vec::from_iter(route.iter_candidates(&view));
        let model = scenario.build_model(view.config(), &mut rng);
        let mut simulation = Self {
            now: model.round_times[START_ROUND],
            model,
            events: Vec::new(),
            start_times: BTreeMap::new(),
            honest_receipt_times: BTreeMap::new(),
            send_count: 0,
            query_count: 0,
            adversary: Adversary::new(seed),
            validators: scenario.build_validators(
                view.chain.genesis_epoch().roster(),
                order,
                &mut rng,
            ),
            censor_delay: view.timing.poll_interval * (1 << rng.random_range(0..6)) / 4,
            scenario: scenario.clone(),
            session: Session::new(route, false),
            rng,
            view,
            timeout_at: Duration::ZERO,
            next_sync_at: Duration::ZERO,
            sync: ClockSync::default(),
            callbacks: BTreeMap::new(),
        };
        (simulation.view.session_count, simulation.view.clock.needs_sync) = (1, true);
        simulation.schedule_load(scenario);
        simulation.run_tick();
        let end = simulation.model.round_times[simulation.model.round_times.len() - START_ROUND];
        while let Some((time, callbacks)) = simulation.callbacks.pop_first()
            && time < end
        {
            simulation.now = time;
            callbacks.into_iter().for_each(|callback| callback(&mut simulation));
        }
        simulation
    }

    pub fn get_progress(&mut self) -> SessionProgress {
        self.update_session(|session, context| session.get_progress(context)).unwrap()
    }

    fn schedule_callback(&mut self, time: Duration, callback: impl FnOnce(&mut Self) + 'static) {
        self.callbacks.entry(time.max(self.now)).or_default().push(Box::new(callback));
    }

    /// Runs `callback` for an input that arrives at `time`, once it has left the client's queue.
    fn schedule_input(&mut self, time: Duration, callback: impl FnOnce(&mut Self) + 'static) {
        let delay = match self.scenario.local_delay {
            Duration::ZERO => Duration::ZERO,
            max_delay => max_delay.mul_f64(self.rng.random_range(0.25..1.0)),
        };
        self.schedule_callback(time + delay, callback);
    }

    fn schedule_update(
        &mut self,
        time: Duration,
        update: impl FnOnce(&mut Session, Context) + 'static,
    ) {
        self.schedule_input(time, |simulation| simulation.update_session(update));
    }

    fn schedule_load(&mut self, scenario: &Scenario) {
        for period in 0..PERIOD_COUNT {
            for &OwedSlot { slot, .. } in list_owed_slots(period).iter() {
                let margin = self.rng.random_range(scenario.proof_margins.clone());
                let deadline = self.model.get_period_deadline(period) - self.model.overload_rounds;
                let round = deadline.0 as i64 - margin;
                let time = self.model.round_times[round as usize];
                self.start_times.insert(Obligation::Proof { slot, period }, time);
                self.schedule_callback(time, move |simulation| {
                    simulation.update_session(|session, context| {
                        session.handle_proof_request(context, period, &[slot])
                    })
                });
            }
        }
        for challenge in self.model.iter_challenges() {
            let round = self.model.challenge_rounds[challenge.to_usize()] + COMMIT_ROUNDS;
            let time = self.model.round_times[round.0 as usize];
            self.start_times.insert(Obligation::Response { challenge }, time);
            for validator in self.view.chain.genesis_epoch().roster().iter_validators() {
                let ValidatorModel { latency, lag, .. } = self.validators[validator.to_usize()];
                self.schedule_input(time + lag + latency, move |simulation| {
                    simulation.stream_challenge(validator, challenge);
                });
            }
        }
    }

    fn run_tick(&mut self) {
        if !self.scenario.local_delay.is_zero() {
            self.view.record_input_time(self.now - self.scenario.local_delay);
        }
        if self.now >= self.timeout_at {
            self.update_session(Session::handle_timeout);
        }
        if self.sync.needs_round(&self.view) && self.now >= self.next_sync_at {
            let (asked_at, (targets, pause)) = (self.now, self.sync.start_round(&self.view));
            self.next_sync_at = asked_at + pause;
            for validator in targets {
                self.request_checkpoint(validator, move |Self { sync, view, .. }, checkpoint| {
                    let record_answer = |_| sync.record_answer(view, validator, asked_at);
                    if let Some(started_at) = checkpoint.and_then(record_answer) {
                        view.clock.complete_sync(started_at);
                    }
                });
            }
        }
        self.schedule_callback(self.now + TICK, Self::run_tick);
    }

    /// A validator that answers status queries passes its first probe.
    fn mark_failing(&mut self, validator: ValidatorId) {
        let status_fault = self.validators[validator.to_usize()].status_fault;
        if self.scenario.avoids_failing
            && self.view.set_failing(validator, true)
            && !matches!(status_fault, Fault::Hang | Fault::Refuse)
        {
            self.schedule_callback(self.now + PROBE_DELAY, move |simulation| {
                simulation.view.set_failing(validator, false);
            });
        }
    }

    fn update_session<T>(&mut self, update: impl FnOnce(&mut Session, Context) -> T) -> T {
        let context = Context { now: self.now, view: &self.view };
        let output = update(&mut self.session, context);
        let actions;
        (actions, self.timeout_at) = self.session.advance(context);
        actions.into_iter().for_each(|action| self.run_action(action));
        output
    }

    fn run_action(&mut self, action: Action) {
        let fetched_at = self.now + FETCH_DELAY;
        match action {
            Action::Report(event) => self.events.push((self.now, event)),
            // A new stream starts with the open challenges. Scenarios with faults do without that help.
            Action::Subscribe(validator) if self.scenario.faulty_thirds == 0 => {
                self.schedule_callback(fetched_at, move |simulation| {
                    for challenge in simulation.model.iter_challenges() {
                        let obligation = Obligation::Response { challenge };
                        if simulation.start_times[&obligation] <= simulation.now
                            && !simulation.model.counted_rounds.contains_key(&obligation)
                        {
                            simulation.stream_challenge(validator, challenge);
                        }
                    }
                });
            }
            Action::Subscribe(_) | Action::ReportCertified(_) => {}
            Action::Avoid(validator) => self.mark_failing(validator),
            Action::Send(attempt) => self.send_attempt(attempt),
            Action::QueryLoad(validator) => self.request_load_table(validator),
            Action::Build(jobs) => {
                for job in jobs {
                    let batch = build_batch(job);
                    self.update_session(|session, context| session.handle_built(context, batch));
                }
            }
            Action::QueryStatus(validator) => {
                self.query_count += 1;
                self.request_checkpoint(validator, move |simulation, checkpoint| {
                    let status =
                        checkpoint.map(|checkpoint| simulation.model.build_status(checkpoint));
                    let answer = checkpoint.map(|checkpoint| (checkpoint, status.as_ref()));
                    simulation.update_session(|session, context| {
                        session.handle_status(context, validator, answer)
                    });
                });
            }
            Action::FetchOwedSlots { digest, .. } => {
                let slots =
                    list_owed_slots(self.model.get_period(self.model.get_round(fetched_at)));
                let slots = Some(slots).filter(|slots| hash_owed_slots(slots) == digest);
                self.schedule_update(fetched_at, move |session, context| {
                    session.handle_owed_slots(context, digest, slots)
                });
            }
            Action::FetchContent(obligation, slot) => {
                let content = Some(TestnetSeed(0).derive_slot_content(slot));
                let latency = self.validators.iter().map(|model| model.latency).max().unwrap();
                self.schedule_update(self.now + 2 * latency, move |session, context| {
                    session.handle_content(context, obligation, content)
                });
            }
            Action::FetchVerdicts(obligations) => {
                let verdicts =
                    obligations.iter().map(|&key| (key, self.model.get_verdict(key))).collect();
                self.schedule_update(fetched_at, |session, context| {
                    session.handle_verdicts(context, verdicts)
                });
            }
        }
    }

    fn resolve_fault(&mut self, mut fault: Fault) -> Fault {
        while fault == Fault::Random {
            fault = *BYZANTINE_FAULTS.choose(&mut self.rng).unwrap();
        }
        fault
    }

    fn request_checkpoint(
        &mut self,
        validator: ValidatorId,
        handle: impl FnOnce(&mut Self, Option<&Checkpoint>) + 'static,
    ) {
        let ValidatorModel { latency, lag, status_fault, .. } =
            self.validators[validator.to_usize()];
        let phase_ms = (self.now - START_TIME).as_millis() as u64 % 30_000;
        let backlog = Duration::from_millis(phase_ms.saturating_sub(15_000))
            .min(self.scenario.evaluation_backlog);
        let mut answered_at = self.now + 2 * latency;
        let delay = match self.resolve_fault(status_fault) {
            Fault::None => Some(lag + backlog),
            Fault::Censor | Fault::Mislead => Some(self.censor_delay),
            Fault::Lie => Some((self.now - START_TIME) / 10),
            Fault::Refuse => None,
            Fault::Adaptive => {
                answered_at = self.now + self.adversary.choose_delay(&self.view);
                Some(self.adversary.choose_status_age(&self.view, &self.model, self.now))
            }
            Fault::Hang if self.scenario.avoids_failing => {
                answered_at = self.now + REQUEST_TIMEOUT;
                None
            }
            Fault::Hang | Fault::Random => return,
        };
        let checkpoint = delay.map(|delay| {
            self.model.build_checkpoint(self.model.get_round(self.now + latency - delay))
        });
        self.schedule_input(answered_at, move |simulation| {
            match &checkpoint {
                Some(checkpoint) => simulation.view.observe_checkpoint(simulation.now, checkpoint),
                None => simulation.mark_failing(validator),
            }
            handle(simulation, checkpoint.as_ref());
        });
    }

    fn request_load_table(&mut self, validator: ValidatorId) {
        let ValidatorModel { latency, submit_fault, .. } = self.validators[validator.to_usize()];
        let honest_delay = QueueDelay::from_duration(self.scenario.queue_delay);
        let delay = match self.resolve_fault(submit_fault) {
            Fault::Hang | Fault::Refuse => return,
            Fault::Mislead => QueueDelay(u8::MAX),
            Fault::Adaptive => *[QueueDelay(0), QueueDelay(u8::MAX)].choose(&mut self.rng).unwrap(),
            _ => honest_delay,
        };
        let round = self.model.get_round(self.now + latency);
        let period_deadline_round = self.model.get_current_deadline(round);
        let table = LoadTable {
            queue_delays: vec![Some(delay); self.validators.len()],
            round: if delay == honest_delay { round } else { Round(0) },
            period_deadline_round,
            receipt_delay: QueueDelay::from_duration(delay.to_duration() + PROMISE_DELAY),
        };
        self.schedule_update(self.now + 2 * latency, move |session, context| {
            session.handle_load_table(context, validator, table.into())
        });
    }

    /// Returns the answer of an honest validator, and when it arrives.
    fn answer_honestly(&mut self, attempt: &Attempt) -> (Answer, Duration) {
        let ValidatorModel { latency, lag, .. } = self.validators[attempt.validator.to_usize()];
        let (job, queue_delay) = (attempt.batch.jobs[0], self.scenario.queue_delay);
        let (round, obligation) =
            (self.model.get_round(self.now + latency + queue_delay), job.statement.obligation);
        let mut answered_at = self.now + 2 * latency;
        if round < self.scenario.registration_round {
            return (Answer::from_rejection(Rejection::UnknownSigner, 1), answered_at);
        }
        let due_round = self.model.find_due_round(obligation, round + 1);
        let mut result = self.model.submit_item(&job, round);
        if self.scenario.loses_answers && (round + 10) % self.model.parameters.period_rounds < 40 {
            result = ItemResult::Rejected { reason: Rejection::Undecided };
        }
        if let ItemResult::Rejected { reason } = result {
            return (Answer::from_rejection(reason, 1), answered_at);
        }
        answered_at += queue_delay + PROMISE_DELAY;
        if due_round.is_none() {
            let round = round + ORDERING_ROUNDS + self.rng.random_range(1..=COMMIT_ROUNDS);
            answered_at = self.model.round_times[round.0 as usize] + lag + latency;
        }
        self.honest_receipt_times.entry(obligation).or_insert(answered_at);
        let answer = build_receipt_answer(&attempt.batch, due_round.map(|due| (round + 1, due)));
        (Answer { queue_delay: QueueDelay::from_duration(queue_delay), ..answer }, answered_at)
    }

    fn send_attempt(&mut self, attempt: Attempt) {
        self.send_count += 1;
        let ValidatorModel { latency, submit_fault, .. } =
            self.validators[attempt.validator.to_usize()];
        // A faulty validator gains the most by answering just before its timeout.
        let timeout = self.view.get_timeout(attempt.expects_certified_receipt);
        let mut answered_at = self.now + timeout.mul_f64(self.rng.random());
        let (job, round) = (attempt.batch.jobs[0], self.model.get_round(self.now + latency));
        let answer = match self.resolve_fault(submit_fault) {
            Fault::None => {
                let answer;
                (answer, answered_at) = self.answer_honestly(&attempt);
                answer
            }
            Fault::Adaptive => {
                answered_at = self.now + self.adversary.choose_delay(&self.view);
                let result = self.adversary.choose_result(&mut self.model, &job, round);
                Answer { results: [result].into(), ..Answer::default() }
            }
            Fault::Censor => build_receipt_answer(&attempt.batch, None),
            Fault::Mislead => {
                let late_round = self.model.get_final_deadline(job.statement.obligation) + 1;
                let choices = [(Round(0), round), (round + 1, Round(0)), (round + 1, late_round)];
                let rounds = choices.choose(&mut self.rng);
                let answer = build_receipt_answer(&attempt.batch, rounds.copied());
                Answer { queue_delay: QueueDelay(u8::MAX), ..answer }
            }
            Fault::Lie => {
                Answer::from_rejection(*FALSE_REJECTIONS.choose(&mut self.rng).unwrap(), 1)
            }
            Fault::Refuse => Answer::from_rejection(Rejection::NotReady, 1),
            Fault::Hang | Fault::Random => {
                answered_at = self.now + REQUEST_TIMEOUT;
                Answer::from_rejection(Rejection::NotReady, 1)
            }
        };
        self.schedule_update(answered_at, move |session, context| {
            session.handle_answer(context, &attempt, answer)
        });
    }

    fn stream_challenge(&mut self, validator: ValidatorId, challenge: ChallengeId) {
        let (mut terms, mut endorsed_generation) = (self.model.get_terms(challenge).unwrap(), None);
        match (
            self.resolve_fault(self.validators[validator.to_usize()].stream_fault),
            self.rng.random_range(0..6),
        ) {
            _ if !self.session.is_subscribed(validator) => return,
            (Fault::None, _) => endorsed_generation = Some(0),
            (Fault::Lie, 0) => terms.seed = Digest::default(),
            (Fault::Lie, 1) => terms.slot.0 += 1,
            (Fault::Lie, 2) => terms.challenge.0 += 1,
            (Fault::Lie, 3) => terms.challenge.0 = u64::MAX - challenge.0,
            (Fault::Lie, 4) => terms.opening = None,
            (Fault::Lie, _) => terms.earliest_deadline_round = Round(0),
            _ => return,
        }
        let streamed = StreamedOpening { endorsed_generation, ..build_streamed_opening(terms) };
        self.update_session(|session, context| session.handle_streamed_opening(context, &streamed));
    }
}
