//! Faulty validators hide the newest checkpoints from a client with one account, in a committee of 100.
//!
//! They are the first 33 that the client asks, so no random order can help it.

use std::collections::BTreeSet;
use std::time::Duration;

use proofledger_expected_failure::expect_failure;
use proofledger_types::{Checkpoint, CheckpointIndex, Round, ValidatorId};

use super::sampling::iter_views;
use crate::policy::status_poller::StatusPoller;
use crate::policy::{CheckpointPosition, ClockSync, Context, NetworkView, Route, START_TIME};

const FAULTY_COUNT: usize = 33;
const VIEW_COUNT: usize = 20;
const ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// A response window, less the 100 rounds that a provider needs.
const MAX_HIDDEN_ROUNDS: u64 = 500;
const FIRST_ROUND: Round = Round(100_000);
const LAG_ROUNDS: u64 = 6000;

/// What a validator answers.
#[derive(Clone, Copy)]
enum Answer {
    Current,
    Frozen(Round),
    Lagging,
    Silent,
}

struct Model {
    view: NetworkView,
    sync: ClockSync,
    poller: StatusPoller,
    route: Route,
    now: Duration,
    next_sync_at: Duration,
    next_poll_at: Duration,
    wall_time: Duration,
    /// The newest certified checkpoint.
    head: Checkpoint,
    is_halted: bool,
    honest_answer: Answer,
    faulty_answer: Option<Answer>,
    faulty: BTreeSet<ValidatorId>,
    contacted: BTreeSet<ValidatorId>,
    request_count: usize,
    status_round: Round,
    history: Vec<Checkpoint>,
}

fn build_checkpoint(commit_round: Round, commit_time_ms: u64) -> Checkpoint {
    let index = CheckpointIndex(commit_round.0 / 10);
    Checkpoint { index, commit_round, commit_time_ms, ..Checkpoint::default() }
}

impl Model {
    fn new(mut view: NetworkView) -> Self {
        (view.session_count, view.clock.needs_sync) = (1, true);
        let head = build_checkpoint(FIRST_ROUND, FIRST_ROUND.0 * 100);
        Self {
            view,
            sync: ClockSync::default(),
            poller: StatusPoller::default(),
            route: Route::new(Some(ValidatorId(0)), 0),
            now: START_TIME,
            next_sync_at: START_TIME,
            next_poll_at: START_TIME,
            wall_time: Duration::from_millis(head.commit_time_ms),
            head: head.clone(),
            is_halted: false,
            honest_answer: Answer::Current,
            faulty_answer: None,
            faulty: BTreeSet::new(),
            contacted: BTreeSet::new(),
            request_count: 0,
            status_round: Round(0),
            history: vec![head],
        }
    }

    fn fetch_checkpoint(&mut self, validator: ValidatorId) -> Option<CheckpointPosition> {
        self.contacted.insert(validator);
        self.request_count += 1;
        if self.faulty_answer.is_some() && self.faulty.len() < FAULTY_COUNT {
            self.faulty.insert(validator);
        }
        let faulty_answer = self.faulty_answer.filter(|_| self.faulty.contains(&validator));
        let Checkpoint { commit_round, commit_time_ms, .. } = self.head;
        let checkpoint = match faulty_answer.unwrap_or(self.honest_answer) {
            Answer::Current => self.head.clone(),
            Answer::Frozen(round) => {
                self.history.iter().rfind(|it| it.commit_round <= round)?.clone()
            }
            Answer::Lagging => {
                build_checkpoint(commit_round - LAG_ROUNDS, commit_time_ms - LAG_ROUNDS * 100)
            }
            Answer::Silent => return None,
        };
        self.view.observe_checkpoint(self.now, &checkpoint);
        Some((&checkpoint).into())
    }

    /// Runs for the time of `round_count` rounds. As in the SDK, a synchronization wakes no session.
    fn run_rounds(&mut self, round_count: u64) {
        for _ in 0..round_count {
            let (now, wall_time_ms) = (self.now, self.wall_time.as_millis() as u64);
            if self.sync.needs_round(&self.view) && now >= self.next_sync_at {
                let (targets, pause) = self.sync.start_round(&self.view);
                self.next_sync_at = now + pause;
                targets.into_iter().for_each(|validator| self.ask_for_certificate(validator));
            }
            if now >= self.next_poll_at {
                self.poll_status();
            }
            self.now += ROUND_INTERVAL;
            self.wall_time += ROUND_INTERVAL;
            if !self.is_halted && wall_time_ms % 1000 == 900 {
                let elapsed_ms = (self.now - START_TIME).as_millis() as u64;
                let commit_time_ms = FIRST_ROUND.0 * 100 + elapsed_ms;
                self.head = build_checkpoint(self.head.commit_round + 10, commit_time_ms);
                self.history.push(self.head.clone());
            }
        }
    }

    fn ask_for_certificate(&mut self, validator: ValidatorId) {
        if self.fetch_checkpoint(validator).is_some() {
            self.sync.check_date(&self.view, self.now, self.wall_time);
            if let Some(started_at) = self.sync.record_answer(&self.view, validator, self.now) {
                self.view.clock.complete_sync(started_at);
            }
        }
    }

    fn poll_status(&mut self) {
        let now = self.now;
        let (targets, next_poll_at) =
            self.poller.poll_query(Context { now, view: &self.view }, &self.route, None);
        self.next_poll_at = next_poll_at;
        for validator in targets {
            let Some(position) = self.fetch_checkpoint(validator) else { continue };
            let context = Context { now, view: &self.view };
            self.poller.record_answer(context, &mut self.route, validator, Some(position));
            self.status_round = self.status_round.max(position.commit_round);
            self.next_poll_at = now;
        }
    }

    /// A challenge is in the next checkpoint, and the faulty validators begin to give `faulty_answer`.
    fn assert_challenge_is_found(&mut self, faulty_answer: Answer) {
        let round = self.head.commit_round;
        (self.faulty_answer, self.honest_answer) = (Some(faulty_answer), Answer::Current);
        self.is_halted = false;
        self.run_rounds(MAX_HIDDEN_ROUNDS);
        assert!(self.status_round > round, "the challenge after round {round} stays hidden");
    }
}

fn iter_models() -> impl Iterator<Item = Model> {
    iter_views().take(VIEW_COUNT).map(Model::new)
}

/// Calls `prepare` with a client that has run for some time, which varies the phase of its polls.
fn assert_challenges_are_found(prepare: impl Fn(&mut Model, u64)) {
    for is_silent in [false, true] {
        for (mut model, index) in iter_models().zip(0..) {
            model.run_rounds(300 + 10 * index);
            prepare(&mut model, index);
            let frozen = Answer::Frozen(model.head.commit_round);
            model.assert_challenge_is_found(if is_silent { Answer::Silent } else { frozen });
        }
    }
}

#[test]
fn faulty_third_cannot_hide_a_challenge() {
    assert_challenges_are_found(|_, _| {});
}

#[test]
fn faulty_third_cannot_hide_a_challenge_after_a_halt() {
    for round_count in [50, 200, 6000] {
        assert_challenges_are_found(|model, index| {
            model.is_halted = true;
            model.run_rounds(round_count + 30 * index);
        });
    }
}

#[test]
fn faulty_third_cannot_hide_a_challenge_at_the_start() {
    for wall_clock_error in [0, 3600].map(Duration::from_secs) {
        for mut model in iter_models() {
            model.wall_time -= wall_clock_error;
            model.assert_challenge_is_found(Answer::Lagging);
        }
    }
}

#[test]
fn faulty_third_cannot_hide_a_challenge_at_the_start_by_matching_a_slow_wall_clock() {
    expect_failure("stays hidden", || {
        for mut model in iter_models() {
            model.wall_time -= ROUND_INTERVAL * LAG_ROUNDS as u32;
            model.assert_challenge_is_found(Answer::Lagging);
        }
    });
}

/// Returns clients that have reached no validator for at least two minutes.
fn iter_disconnected_models() -> impl Iterator<Item = Model> {
    iter_models().zip(0..).map(|(mut model, index)| {
        model.run_rounds(300);
        (model.honest_answer, model.is_halted) = (Answer::Silent, true);
        model.run_rounds(1200 + 30 * index);
        model
    })
}

#[test]
fn stale_third_cannot_hide_a_challenge_after_an_outage() {
    for mut model in iter_disconnected_models() {
        model.assert_challenge_is_found(Answer::Frozen(model.head.commit_round));
    }
}

#[test]
fn silent_third_cannot_hide_a_challenge_after_an_outage() {
    expect_failure("stays hidden", || {
        iter_disconnected_models().for_each(|mut it| it.assert_challenge_is_found(Answer::Silent));
    });
}

#[test]
fn healthy_client_contacts_one_sample() {
    for mut model in iter_models() {
        model.run_rounds(9000);
        assert!(model.contacted.len() <= model.view.get_sample_size() + 1, "{:?}", model.contacted);
    }
}

#[test]
fn wrong_wall_clock_costs_one_walk_through_a_third() {
    for mut model in iter_models() {
        model.wall_time += Duration::from_secs(3600);
        model.run_rounds(9000);
        assert!((34..=37).contains(&model.contacted.len()), "{:?}", model.contacted);
    }
}

#[test]
fn halt_costs_at_most_four_requests_a_second_and_none_afterwards() {
    for mut model in iter_models() {
        model.run_rounds(300);
        (model.is_halted, model.request_count) = (true, 0);
        model.run_rounds(3000);
        assert!(model.request_count <= 4 * 300, "{} requests", model.request_count);
        model.is_halted = false;
        model.run_rounds(100);
        model.request_count = 0;
        model.run_rounds(3000);
        assert!(model.request_count <= 30, "{} requests afterwards", model.request_count);
    }
}
