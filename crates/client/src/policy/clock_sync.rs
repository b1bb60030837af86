//! Which validators a synchronization of the [clock](super::chain_clock) asks, and when it completes.
//!
//! Faulty validators can serve a chain that lags evenly, which no clock of the client exposes. So the
//! date of the newest checkpoint is *proven* only once more than 1/3 of stake has answered, and a client
//! with a session [walks](super::walk) through the committee for as long as it lacks that proof.
//!
//! A customer needs only a recent round. One sample confirms a checkpoint that is on time.

use std::cmp::Reverse;
use std::time::Duration;

use proofledger_types::ValidatorId;

use super::walk::{Pace, Walk};
use super::{Backoff, CheckpointPosition, NetworkView, Targets};

/// A proof expires after this many poll intervals, less jitter. Dates drift by half a poll interval
/// meanwhile, at most.
const PROOF_LIFETIME_POLLS: u32 = 256;

#[derive(Debug, Default)]
pub struct ClockSync {
    walk: Walk,
    /// The newest checkpoint when the backoff was last reset, and the rounds that have started since.
    head: CheckpointPosition,
    round_count: u32,
    /// A synchronization has completed since then.
    has_completed: bool,
    /// The requests since the last answer.
    unanswered_count: usize,
    /// Per validator, the latest request that it has answered in `generation`. The latest comes first.
    answers: Vec<(Duration, ValidatorId)>,
    generation: u32,
    /// When the last completed synchronization started.
    synced_at: Option<Duration>,
    /// More than 1/3 of stake has answered requests of this time or later.
    proven_at: Option<Duration>,
    /// The monotonic time and the wall clock at the last call of [`Self::check_suspension`].
    clock_readings: Option<(Duration, Duration)>,
    /// When the two clocks last diverged.
    resumed_at: Duration,
}

impl ClockSync {
    /// Returns whether the host must call [`Self::start_round`] once the last round's pause has ended.
    pub fn needs_round(&self, view: &NetworkView) -> bool {
        view.clock.needs_sync || view.session_count > 0 && !self.has_proof(view)
    }

    /// Returns whether the date of the newest checkpoint is proven, and no later one is overdue.
    pub fn has_proof(&self, view: &NetworkView) -> bool {
        let (clock, max_lifetime) = (&view.clock, view.timing.poll_interval * PROOF_LIFETIME_POLLS);
        let lifetime = view.get_delay(Backoff::new(max_lifetime, max_lifetime), 0, ());
        let required_at = view.last_status_at.saturating_sub(lifetime);
        self.generation == clock.head.generation
            && self.proven_at >= Some(required_at.max(clock.doubted_at).max(self.resumed_at))
            && !view.is_head_overdue()
    }

    /// Returns whether an honest validator has had no newer certificate, long after the newest one.
    fn is_halt_proven(&self, view: &NetworkView) -> bool {
        let late_at = view.clock.head_received_at + view.timing.max_lag;
        self.proven_at > Some(late_at.max(self.resumed_at))
    }

    /// The monotonic clock does not count a suspension of the machine, so a jump of `wall_time` ends the
    /// proof. The wall clock never confirms anything.
    pub fn check_suspension(&mut self, view: &NetworkView, now: Duration, wall_time: Duration) {
        if let Some((last_time, last_wall_time)) = self.clock_readings.replace((now, wall_time))
            && wall_time.saturating_sub(last_wall_time)
                > now.saturating_sub(last_time) + view.timing.max_lag
        {
            self.resumed_at = now;
        }
    }

    /// Returns the validators to ask for their newest certificate, and the pause until the next round.
    pub fn start_round(&mut self, view: &NetworkView) -> (Targets, Duration) {
        // Without a completion, the validators that have not answered may be refusing handshakes.
        if self.head != view.clock.head && std::mem::take(&mut self.has_completed) {
            (self.head, self.round_count) = (view.clock.head, 0);
        }
        let is_swept = self.unanswered_count >= view.committee().size();
        let pace = match self.answers.is_empty() {
            _ if is_swept || self.is_halt_proven(view) => Pace::Outage,
            true => Pace::Sweep,
            false => Pace::Proof,
        };
        let targets = match is_swept {
            true => self.walk.take_step(view, pace),
            false => self.walk.take_sample(view),
        };
        let backoff = Backoff::new(view.timing.max_lag / 2, pace.get_pause(view, &targets));
        let pause = view.get_delay(backoff, self.round_count, &targets);
        self.round_count = self.round_count.saturating_add(1);
        self.unanswered_count = self.unanswered_count.saturating_add(targets.len());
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
        self.unanswered_count = 0;
        let generation = view.clock.head.generation;
        if std::mem::replace(&mut self.generation, generation) != generation {
            (self.answers, self.synced_at, self.proven_at) = Default::default();
        }
        self.answers.retain(|answer| answer.1 != validator);
        self.answers.push((asked_at, validator));
        self.answers.retain(|answer| view.committee().contains(answer.1));
        self.answers.sort_unstable_by_key(|&answer| Reverse(answer));
        let third_count = (1..=self.answers.len())
            .find(|&count| view.exceeds_one_third(self.answers[..count].iter().map(|it| it.1)));
        if let Some(count) = third_count {
            self.answers.truncate(count);
            self.proven_at = self.proven_at.max(Some(self.answers[count - 1].0));
        }
        let sample = self.answers.get(view.get_sample_size() - 1);
        let sampled_at = sample.filter(|_| !view.is_certificate_late()).map(|answer| answer.0);
        let started_at =
            sampled_at.max(self.proven_at).filter(|&time| Some(time) > self.synced_at)?;
        (self.synced_at, self.has_completed) = (Some(started_at), true);
        Some(started_at)
    }
}
