//! Which validators a synchronization of the [clock](super::chain_clock) asks, and when it completes.
//!
//! Asking more than 1/3 of stake would cost a client a connection per three validators, at its start
//! and throughout every halt. So each *round* asks one [sample](NetworkView::get_sample_size), and
//! the rounds walk through the committee in a random order by stake. A validator of that order is
//! faulty with a probability below 1/3, and the walk reaches every validator. While the newest
//! checkpoint is late, rounds repeat at least eight times per response window. While nobody answers,
//! the first walk is a quick [sweep](NetworkView::get_sweep_interval).

use std::time::Duration;

use proofledger_types::ValidatorIndex;

use super::{Backoff, CheckpointPosition, NetworkView, Targets};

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
    answers: Vec<(Duration, ValidatorIndex)>,
    /// All validators that have answered since the client's start, until they include an honest one.
    responders: Vec<ValidatorIndex>,
}

impl ClockSync {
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
        if !self.has_answer && self.unanswered_count.saturating_add(count) < order.len() {
            backoff = backoff.limit_delay(view.get_sweep_interval());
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
        validator: ValidatorIndex,
        asked_at: Duration,
    ) -> Option<Duration> {
        (self.has_answer, self.unanswered_count) = (true, 0);
        if !self.responders.contains(&validator) && !self.has_honest_responder(view) {
            self.responders.push(validator);
        }
        self.answers.retain(|answer| answer.1 != validator);
        self.answers.push((asked_at, validator));
        self.answers.sort_unstable_by(|first, second| second.cmp(first));
        let count = (1..=self.answers.len()).find(|&count| {
            count >= view.get_sample_size()
                || view.exceeds_one_third(self.answers[..count].iter().map(|answer| answer.1))
        })?;
        self.has_completed = true;
        Some(std::mem::take(&mut self.answers)[count - 1].0)
    }

    /// Returns whether more than 1/3 of stake has ever answered.
    pub fn has_honest_responder(&self, view: &NetworkView) -> bool {
        view.exceeds_one_third(self.responders.iter().copied())
    }
}
