//! Which validators a synchronization of the [clock](super::chain_clock) asks, and when it completes.
//!
//! Asking more than 1/3 of stake costs a client a connection per three validators. So each *round* asks
//! one [sample](NetworkView::get_sample_size), and the rounds walk through the committee in a random
//! order by stake, without replacement.
//!
//! A sample can be all faulty, so it confirms only a checkpoint that is on time anyway. A late one needs
//! more than 1/3 of stake, and the walk goes on for as long as it is late. The date of the first checkpoint
//! is a guess: unless the wall clock agrees with it, the walk goes on until an honest validator has answered.
//! While nobody answers, the first walk is a quick [sweep](NetworkView::get_sweep_interval).

use std::time::Duration;

use proofledger_types::ValidatorId;

use super::{Backoff, CheckpointPosition, NetworkView, Targets};

/// A walk on a fault is this many times slower than a sweep. It covers a third of the committee in 3/4 of
/// a poll interval, so no status becomes overdue during a halt.
const WALK_INTERVAL_FACTOR: u32 = 3;

#[derive(Debug, Default)]
pub struct ClockSync {
    /// The index in the order of the next validator to ask.
    next_index: usize,
    /// The newest checkpoint when the backoff was last reset, and the rounds that have started since.
    head: CheckpointPosition,
    round_count: u32,
    /// A synchronization has completed since then.
    has_completed: bool,
    /// A validator has answered since the last round started.
    has_answer: bool,
    /// The requests since the last answer.
    unanswered_count: usize,
    /// The validators that have answered since the last completion, each with the time of its request.
    answers: Vec<(Duration, ValidatorId)>,
    /// All validators that have answered in `generation`, until they include an honest one.
    responders: Vec<ValidatorId>,
    generation: u32,
    /// The wall clock contradicts the date of the newest checkpoint.
    is_date_doubted: bool,
}

impl ClockSync {
    /// Returns whether the host must call [`Self::start_round`] once the last round's pause has ended.
    pub fn needs_round(&self, view: &NetworkView) -> bool {
        view.clock.needs_sync || self.is_walking(view)
    }

    /// Returns whether rounds go on after a completion. In a small committee, each is complete by itself.
    fn is_walking(&self, view: &NetworkView) -> bool {
        view.session_count > 0 && view.is_committee_large() && self.has_doubt(view)
    }

    fn has_doubt(&self, view: &NetworkView) -> bool {
        view.is_certificate_late() || self.is_date_doubted && !self.has_honest_responder(view)
    }

    /// Compares the newest checkpoint with `wall_time`, the Unix time at `now`. A wrong wall clock
    /// costs one walk through a third of the stake.
    pub fn check_date(&mut self, view: &NetworkView, now: Duration, wall_time: Duration) {
        let age = now.saturating_sub(view.clock.head_date);
        let chain_time = Duration::from_millis(view.clock.head.commit_time_ms).saturating_add(age);
        self.is_date_doubted = chain_time.abs_diff(wall_time) > view.timing.max_lag;
    }

    /// Returns the validators to ask for their newest certificate, and the pause until the next round.
    pub fn start_round(&mut self, view: &NetworkView) -> (Targets, Duration) {
        let (order, count) = (view.get_contact_order(), view.get_sample_size());
        let targets = order.iter().copied().cycle().skip(self.next_index).take(count).collect();
        self.next_index = (self.next_index + count) % order.len();

        // Without a completion, the validators that have not answered may be refusing handshakes.
        if self.head != view.clock.head && std::mem::take(&mut self.has_completed) {
            (self.head, self.round_count) = (view.clock.head, 0);
        }
        let mut backoff = Backoff::new(view.timing.max_lag / 2, view.timing.poll_interval / 2);
        if self.unanswered_count.saturating_add(count) < order.len() {
            if !self.has_answer {
                backoff = backoff.limit_delay(view.get_sweep_interval());
            } else if self.has_doubt(view) {
                backoff = backoff.limit_delay(view.get_sweep_interval() * WALK_INTERVAL_FACTOR);
            }
        }
        let pause = view.get_delay(backoff, self.round_count, self.next_index);
        self.round_count = self.round_count.saturating_add(1);
        self.unanswered_count = self.unanswered_count.saturating_add(count);
        self.has_answer = false;
        (targets, pause)
    }

    /// Records that `validator` has answered a request of `asked_at`. If that completes a
    /// synchronization, returns the time at which it started.
    pub fn record_answer(
        &mut self,
        view: &NetworkView,
        validator: ValidatorId,
        asked_at: Duration,
    ) -> Option<Duration> {
        (self.has_answer, self.unanswered_count) = (true, 0);
        let generation = view.clock.head.generation;
        if std::mem::replace(&mut self.generation, generation) != generation {
            (self.responders, self.answers) = Default::default();
        }
        if !self.responders.contains(&validator) && !self.has_honest_responder(view) {
            self.responders.push(validator);
        }
        self.answers.retain(|answer| answer.1 != validator);
        self.answers.push((asked_at, validator));
        self.answers.sort_unstable_by(|first, second| second.cmp(first));
        let count = (1..=self.answers.len()).find(|&count| {
            count >= view.get_sample_size() && !view.is_certificate_late()
                || view.exceeds_one_third(self.answers[..count].iter().map(|answer| answer.1))
        })?;
        self.has_completed = true;
        let started_at = self.answers[count - 1].0;
        // During a walk, each answer replaces the oldest one and so completes a later synchronization.
        self.answers.truncate(if self.is_walking(view) { count } else { 0 });
        Some(started_at)
    }

    /// Returns whether more than 1/3 of stake has answered in this generation.
    pub fn has_honest_responder(&self, view: &NetworkView) -> bool {
        self.generation == view.clock.head.generation
            && view.exceeds_one_third(self.responders.iter().copied())
    }
}
