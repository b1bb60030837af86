//! Faulty validators hide the newest checkpoints from a client with one account, in a committee of 100.
//!
//! They are the first 33 that the client asks, so no random order can help it.

use std::collections::BTreeSet;
use std::time::Duration;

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
    /// From this round on, the chain at a tenth of its speed.
    Slow(Round),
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
    /// The time that `now` has not counted.
    suspension: Duration,
    is_halted: bool,
    is_commit_time_stopped: bool,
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
            suspension: Duration::ZERO,
            is_halted: false,
            is_commit_time_stopped: false,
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
            Answer::Slow(round) => {
                let round = round + (commit_round.saturating_sub(round) / 100 * 10);
                self.history.iter().rfind(|it| it.commit_round <= round)?.clone()
            }
            Answer::Silent => return None,
        };
        self.view.observe_checkpoint(self.now, &checkpoint);
        self.sync.check_suspension(&self.view, self.now, self.wall_time);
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
                let elapsed_ms = (self.now - START_TIME + self.suspension).as_millis() as u64;
                let commit_time_ms = match self.is_commit_time_stopped {
                    true => self.head.commit_time_ms,
                    false => FIRST_ROUND.0 * 100 + elapsed_ms,
                };
                self.head = build_checkpoint(self.head.commit_round + 10, commit_time_ms);
                self.history.push(self.head.clone());
            }
        }
    }

    fn ask_for_certificate(&mut self, validator: ValidatorId) {
        if self.fetch_checkpoint(validator).is_some()
            && let Some(started_at) = self.sync.record_answer(&self.view, validator, self.now)
        {
            self.view.clock.complete_sync(started_at);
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
    for mut model in iter_models() {
        model.wall_time -= ROUND_INTERVAL * LAG_ROUNDS as u32;
        model.assert_challenge_is_found(Answer::Lagging);
    }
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
    iter_disconnected_models().for_each(|mut it| it.assert_challenge_is_found(Answer::Silent));
}

/// The faulty validators can use a status from before the challenge at any time.
#[test]
fn third_that_changes_its_answers_cannot_hide_a_challenge_after_an_outage() {
    for silent_rounds in (0..MAX_HIDDEN_ROUNDS).step_by(25) {
        for mut model in iter_disconnected_models().step_by(4) {
            (model.is_halted, model.faulty_answer) = (false, None);
            model.run_rounds(20);
            let round = model.head.commit_round;
            (model.faulty_answer, model.honest_answer) = (Some(Answer::Silent), Answer::Current);
            model.run_rounds(silent_rounds);
            model.faulty_answer = Some(Answer::Frozen(round));
            model.run_rounds(MAX_HIDDEN_ROUNDS - silent_rounds);
            assert!(model.status_round > round, "hidden with silent_rounds = {silent_rounds}");
        }
    }
}

/// The validators' clocks were set back, so commit times date nothing.
#[test]
fn slow_third_cannot_hide_a_challenge_while_the_commit_time_stands_still() {
    for mut model in iter_models() {
        model.run_rounds(300);
        model.is_commit_time_stopped = true;
        model.run_rounds(300);
        model.faulty_answer = Some(Answer::Slow(model.head.commit_round));
        model.run_rounds(1000);
        model.assert_challenge_is_found(model.faulty_answer.unwrap());
    }
}

/// The monotonic clock stands still meanwhile, so the lag of the faulty validators looks like none.
#[test]
fn faulty_third_cannot_hide_a_challenge_after_a_suspension() {
    for mut model in iter_models() {
        model.run_rounds(300);
        model.suspension = ROUND_INTERVAL * LAG_ROUNDS as u32;
        model.wall_time += model.suspension;
        let Checkpoint { commit_round, commit_time_ms, .. } = model.head;
        model.head = build_checkpoint(commit_round + LAG_ROUNDS, commit_time_ms + LAG_ROUNDS * 100);
        model.assert_challenge_is_found(Answer::Lagging);
    }
}

#[test]
fn healthy_client_walks_through_a_third_at_its_start_and_once_an_hour() {
    for mut model in iter_models() {
        model.run_rounds(50);
        assert!(model.contacted.len() <= 21, "{:?} within 5 s", model.contacted);
        model.run_rounds(150);
        assert!((34..=37).contains(&model.contacted.len()), "{:?}", model.contacted);
        model.contacted.clear();
        model.run_rounds(28_000);
        assert_eq!(model.contacted.len(), 1);
        model.run_rounds(11_000);
        assert!((34..=37).contains(&model.contacted.len()), "{:?}", model.contacted);
    }
}

#[test]
fn outage_costs_at_most_one_request_per_validator_and_response_window() {
    for mut model in iter_disconnected_models() {
        model.request_count = 0;
        model.run_rounds(6000);
        assert!(model.request_count <= 100 * 10, "{} requests", model.request_count);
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

/// A third of the committee in 30 s is 1.1 requests a second, which jitter raises by a seventh.
#[test]
fn long_halt_costs_the_walk_and_a_few_status_queries() {
    for mut model in iter_models() {
        model.run_rounds(300);
        model.is_halted = true;
        model.run_rounds(600);
        model.request_count = 0;
        model.run_rounds(3000);
        assert!(model.request_count <= 300 * 8 / 5, "{} requests", model.request_count);
    }
}
