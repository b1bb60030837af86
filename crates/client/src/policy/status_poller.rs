//! When, and from whom, a session requests its certified status.
//!
//! A *check* lasts from the first query until the session holds a status that is younger than the
//! poll interval. It asks one validator at a time until the status is overdue, and then a sample
//! at a time, but no more than it takes to exceed 1/3 of stake: it sweeps the committee once, best
//! validators first, and then [walks](super::walk). The pause between its queries doubles, up to that
//! of the sweep or the walk.
//!
//! Copies of a large status would fill a slow link, but a faulty validator can pretend to send one. So
//! the queries go on, and the host cancels a copy that proves large while earlier ones are arriving.
//! One more may arrive with each *transfer interval* of the check.

use std::time::Duration;

use proofledger_types::{ProviderStatus, Roster, ValidatorId};

use super::chain_clock::CheckpointPosition;
use super::walk::{Pace, Walk};
use super::{Context, NetworkView, Route, Targets};

/// Per query and session of the client, which thus makes at most about 50,000 queries a second.
const QUERY_PAUSE: Duration = Duration::from_micros(20);
/// Between regular checks, the statuses of a session take at most this much of its link.
const MAX_BYTES_PER_SECOND: f64 = 65_536.0;
/// They also follow the last status by this multiple of the validators' common delay.
const COMMON_DELAY_FACTOR: u32 = 8;
/// About the encoded size of an `OpenChallenge`.
const CHALLENGE_BYTES: usize = 100;
/// The queries of a check that follow each other without a backoff.
const IMMEDIATE_QUERY_COUNT: u32 = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    /// The status is not overdue.
    #[default]
    Narrow,
    Sweep,
    Walk,
}

#[derive(Debug, Default)]
pub(super) struct StatusPoller {
    /// The checkpoint of the newest status received.
    position: Option<CheckpointPosition>,
    /// When the first query since then was sent.
    unanswered_since: Option<Duration>,
    /// The validators asked in the running check.
    asked: Vec<ValidatorId>,
    phase: Phase,
    walk: Walk,
    /// The validators whose answer is still needed, in the order of the queries.
    awaited: Vec<ValidatorId>,
    /// The queries of the running check.
    query_count: u32,
    /// The validators whose large answer was cancelled in the running check.
    cancelled: Vec<ValidatorId>,
    /// Only the regular check can start before this time, because the last status was large or the
    /// network is slow.
    throttled_until: Duration,
    asked_at: Duration,
    /// The end of the pause that the last query has incurred.
    paused_until: Duration,
    check_started_at: Duration,
    /// How many of the best validators the next query skips.
    rotation: usize,
    /// No query is sent before this time.
    next_query_at: Duration,
}

fn get_transfer_interval(view: &NetworkView) -> Duration {
    view.timing.poll_interval * 3 / 4
}

impl StatusPoller {
    /// Returns the validators to ask now, and when to call again. `needed_since` is the earliest
    /// creation time of a checkpoint that could confirm a receipt, or zero for a new period.
    pub fn poll_query(
        &mut self,
        context: Context,
        route: &Route,
        needed_since: Option<Duration>,
    ) -> (Targets, Duration) {
        let Context { now, view } = context;
        let input_time = view.get_input_time(now);
        let due_at = self.get_due_time(context, route, needed_since);
        if !self.cancelled.is_empty() {
            // The validator whose answer is arriving may be faulty.
            let admitted_at = self.get_interval_end(context, self.asked_at);
            self.next_query_at = self.next_query_at.min(admitted_at);
        }
        if input_time >= self.next_query_at && input_time < due_at {
            self.end_check();
        }
        if input_time < due_at.max(self.next_query_at) {
            return (Targets::new(), due_at.max(self.next_query_at));
        }
        if now < self.paused_until {
            return (Targets::new(), self.paused_until);
        }
        if self.is_large_answer_confirmed(context) {
            return (Targets::new(), now + view.timing.query_interval);
        }
        // A censor would delay the checkpoint that exposes its receipt, so once a confirmation is
        // late, each check starts at another validator.
        let is_late = needed_since.is_some_and(|since| {
            !since.is_zero() && input_time > since + view.timing.checkpoint_interval
        });
        self.rotation = if is_late { self.rotation + 1 } else { 0 };
        (self.start_query(context, route), self.next_query_at)
    }

    /// Returns since when queries have found no newer status.
    pub fn unanswered_since(&self) -> Option<Duration> {
        self.unanswered_since
    }

    fn end_check(&mut self) {
        (self.asked, self.phase, self.cancelled, self.query_count) = Default::default();
    }

    /// Returns the number of large answers that may be arriving together at `time`.
    fn count_admitted(&self, Context { view, .. }: Context, time: Duration) -> u32 {
        let elapsed = time.saturating_sub(self.check_started_at);
        1 + (elapsed.as_nanos() / get_transfer_interval(view).as_nanos()) as u32
    }

    /// Returns the end of the transfer interval that contains `time`.
    fn get_interval_end(&self, context: Context, time: Duration) -> Duration {
        self.check_started_at
            + get_transfer_interval(context.view) * self.count_admitted(context, time)
    }

    fn iter_busy(&self, Context { now, view }: Context) -> impl Iterator<Item = ValidatorId> {
        self.awaited.iter().copied().filter(move |&other| view.download_rates.is_busy(now, other))
    }

    /// Returns whether an honest validator has begun a large answer, and no further one is admitted.
    fn is_large_answer_confirmed(&self, context: Context) -> bool {
        let busy = self.iter_busy(context).filter(|other| !self.cancelled.contains(other));
        !self.cancelled.is_empty()
            && self.iter_busy(context).count() >= self.count_admitted(context, context.now) as usize
            && context.view.exceeds_one_third(busy.chain(self.cancelled.iter().copied()))
    }

    /// Returns whether the running check has taken longer than a hedge delay.
    pub fn is_status_late(&self, Context { now, view }: Context) -> bool {
        self.query_count > 0
            && view.get_input_time(now) > self.check_started_at + view.get_hedge_delay()
    }

    /// Returns whether the large answer that `validator` is sending is worth its share of the link.
    pub fn needs_large_answer(&self, context: Context, validator: ValidatorId) -> bool {
        let earlier = self.awaited.iter().take_while(|&&other| other != validator);
        let busy =
            earlier.filter(|&&other| context.view.download_rates.is_busy(context.now, other));
        self.awaited.contains(&validator)
            && busy.count() < self.count_admitted(context, context.now) as usize
    }

    /// Records that the host has cancelled the request to `validator`.
    pub fn record_cancellation(&mut self, validator: ValidatorId) {
        let was_awaited = self.awaited.extract_if(.., |other| *other == validator).count() > 0;
        if was_awaited && !self.cancelled.contains(&validator) {
            self.cancelled.push(validator);
        }
    }

    /// Returns the shortest time between the last query and the next.
    fn get_backoff(&self, Context { view, .. }: Context, max_delay: Duration) -> Duration {
        let delay_count = self.query_count.saturating_sub(IMMEDIATE_QUERY_COUNT);
        view.get_delay(
            view.timing.get_query_backoff().limit_delay(max_delay),
            delay_count,
            self.asked_at,
        )
    }

    pub fn record_size(&mut self, context: Context, status: &ProviderStatus) {
        let byte_count = status.proved.0.len() + CHALLENGE_BYTES * status.open_challenges.len();
        let pause = Duration::from_secs_f64(byte_count as f64 / MAX_BYTES_PER_SECOND);
        self.throttled_until =
            context.now + pause.max(context.view.get_common_delay() * COMMON_DELAY_FACTOR);
    }

    fn get_refresh_time(&self, context: Context, route: &Route) -> Option<Duration> {
        let interval = context.view.timing.poll_interval;
        // Keeps sessions that started together from polling together.
        let jitter = interval / 256 * (route.salt % 64);
        Some(context.view.clock.get_current_time(self.position?) + interval - jitter)
    }

    fn get_due_time(
        &self,
        context: Context,
        route: &Route,
        needed_since: Option<Duration>,
    ) -> Duration {
        let refresh_at = self.get_refresh_time(context, route).unwrap_or_default();
        let (Some(since), Some(position)) = (needed_since, self.position) else {
            return refresh_at;
        };
        let (view, clock) = (context.view, &context.view.clock);
        // A certificate follows a receipt by at least two rounds.
        let since = since + 2 * view.timing.round_interval;
        if clock.head > position && clock.head_date >= since {
            return self.throttled_until.min(refresh_at);
        }
        // While other sessions are polling, their answers reveal the next checkpoint.
        let expected_at = since.max(clock.head_received_at + view.timing.checkpoint_interval);
        // The longer a checkpoint has been late, the less often they ask.
        let lateness =
            view.last_status_at.saturating_sub(clock.head_received_at + view.timing.max_lag);
        let pause = view.timing.query_interval.max(lateness / 2);
        expected_at.max(view.last_status_at + pause).max(self.throttled_until).min(refresh_at)
    }

    fn start_query(&mut self, context: Context, route: &Route) -> Targets {
        let Context { now, view } = context;
        let interval = view.timing.poll_interval;
        self.unanswered_since.get_or_insert(now);
        if self.query_count == 0 {
            self.check_started_at = now;
        }
        let refresh_at = self.get_refresh_time(context, route);
        let overdue_at =
            refresh_at.map_or(self.check_started_at + interval, |time| time + interval / 2);
        // The walk for certificates finds any newer status, and serves all sessions of the client.
        let is_walk_enough = self.position == Some(view.clock.head) && view.is_head_overdue();
        let is_wide =
            self.query_count > 0 && !is_walk_enough && view.get_input_time(now) >= overdue_at;
        // Every cancelled copy has wasted what was in flight.
        let is_wide =
            is_wide && (self.cancelled.is_empty() || self.count_admitted(context, now) > 2);
        if !is_wide {
            self.phase = Phase::Narrow;
        } else if self.phase == Phase::Narrow {
            // Earlier answers can be from before the checkpoint that is hidden.
            (self.asked, self.phase) = (Vec::new(), Phase::Sweep);
        }
        let is_excluded = |other| {
            self.asked.contains(&other) || self.iter_busy(context).any(|busy| busy == other)
        };
        if view.committee().iter_validators().all(is_excluded) {
            self.asked.clear();
            self.phase = if is_wide { Phase::Walk } else { Phase::Narrow };
        }
        let rotated = route.iter_candidates(view).nth(self.rotation);
        if rotated.is_none_or(|validator| view.is_failing(validator)) {
            self.rotation = 0;
        }
        let order = route
            .iter_candidates(view)
            .skip(self.rotation)
            .chain(route.iter_candidates(view).take(self.rotation));
        let arriving = Targets::from_iter(self.iter_busy(context));
        let candidates =
            order.filter(|other| !self.asked.contains(other) && !arriving.contains(other));
        let limit = if is_wide { view.get_sample_size() } else { 1 };
        let mut targets = view.select_targets(candidates, limit, Roster::exceeds_one_third);
        let mut wide_pause = interval / 2;
        if is_wide && !view.exceeds_one_third(targets.iter().copied()) {
            let pace = if self.phase == Phase::Walk { Pace::Outage } else { Pace::Sweep };
            if self.phase == Phase::Walk {
                targets = self.walk.take_sample(view);
                targets.retain(|target| !arriving.contains(target));
            }
            wide_pause = pace.get_pause(view, &targets);
        }
        let pause = QUERY_PAUSE * view.session_count * targets.len() as u32;
        self.paused_until = now + pause.min(2 * interval);
        self.asked.extend(&targets);
        self.awaited.retain(|validator| !targets.contains(validator));
        self.awaited.extend(&targets);
        self.query_count = self.query_count.saturating_add(1);
        let hedge_at = now
            + view.timing.status_batch_interval
            + view.get_hedge_delay() * self.asked.len().min(4) as u32;
        let hedge_at = hedge_at.max(now + self.get_backoff(context, Duration::MAX));
        let widen_at = if now < overdue_at { overdue_at } else { now + wide_pause };
        (self.asked_at, self.next_query_at) = (now, hedge_at.min(widen_at));
        targets
    }

    /// Records an answer, or `None` for a failure. Returns whether it is the newest status so far.
    pub fn record_answer(
        &mut self,
        context: Context,
        route: &mut Route,
        validator: ValidatorId,
        answer: Option<CheckpointPosition>,
    ) -> bool {
        let Context { now, view } = context;
        self.awaited.retain(|&other| other != validator);
        let is_newest = answer > self.position;
        if is_newest {
            (self.position, self.unanswered_since) = (answer, None);
        }
        let input_time = view.get_input_time(now);
        let is_stale =
            answer.is_some_and(|position| view.clock.is_stale(position, now - input_time));
        if is_stale {
            route.add_suspect(context, validator);
        }
        let is_fresh = self.get_refresh_time(context, route).is_some_and(|time| input_time < time);
        // A large status can take so long that it is due again on arrival.
        let is_recent = |position| {
            view.clock.get_date(position) + view.timing.checkpoint_interval >= self.check_started_at
        };
        if !is_stale && answer.is_some_and(|position| is_fresh || is_newest && is_recent(position))
        {
            self.awaited = Vec::new();
            self.end_check();
        }
        // Without any status nothing can be proved, and a failure takes little of a validator's link.
        let backoff = match self.position {
            None => self.get_backoff(context, view.timing.checkpoint_interval),
            Some(_) => self.get_backoff(context, Duration::MAX),
        };
        self.next_query_at = self.next_query_at.min(self.asked_at + backoff);
        is_newest
    }
}
