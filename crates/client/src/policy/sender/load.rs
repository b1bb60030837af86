//! The load of the validators as one session knows it, and the choice of a validator with room.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::api::LoadTable;
use proofledger_types::{QueueDelay, ValidatorId};

use crate::policy::{Context, MAX_BATCH_BYTES, NetworkView, Route};

/// New evidence avoids a validator with this much queue, if another has less.
pub(super) const AVOIDED_DELAY: QueueDelay = QueueDelay(5);
/// A report is forgotten after this time, so that a session returns to its preferred validator.
const REPORT_LIFETIME: Duration = Duration::from_secs(10);
/// A session that cannot use its preferred validator reads a load table this often.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// A session with this much in flight draws a validator for every so many bytes.
const BYTES_PER_DRAW: usize = 2 << 10;
/// Responses are spread once the preferred validator has this much in flight. That is about a tenth of
/// what an uplink of 1 Gbit/s carries to 99 peers meanwhile.
const MAX_PREFERRED_BYTES: usize = 24 << 10;

/// The congestion window for one validator, and what that validator last said about itself.
#[derive(Clone, Copy, Debug)]
pub(super) struct Window {
    limit_bytes: usize,
    pub flight_bytes: usize,
    queue_delay: QueueDelay,
    reported_at: Duration,
    /// When checks last requested its load table, and first did so since its last answer.
    pub probed_at: Duration,
    pub probed_since: Option<Duration>,
    /// A copy has overtaken a send to it, and it has given no receipt in time since.
    pub is_overtaken: bool,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            limit_bytes: MAX_BATCH_BYTES,
            flight_bytes: 0,
            queue_delay: QueueDelay(0),
            reported_at: Duration::ZERO,
            probed_at: Duration::ZERO,
            probed_since: None,
            is_overtaken: false,
        }
    }
}

impl Window {
    /// Records the validator's report in an answer to `byte_count` bytes, which are still in flight.
    pub fn record_report(&mut self, now: Duration, byte_count: usize, queue_delay: QueueDelay) {
        if queue_delay >= QueueDelay::SATURATED {
            self.limit_bytes = self.limit_bytes.saturating_sub(byte_count / 2);
        } else if 2 * self.flight_bytes >= self.limit_bytes {
            self.limit_bytes += byte_count;
        }
        (self.queue_delay, self.reported_at) = (queue_delay, now);
    }

    /// Adds a stall to the last report. It defers retries, but a smaller window cannot shorten it.
    pub fn record_stall(&mut self, stall_delay: QueueDelay) {
        self.queue_delay = self.queue_delay.max(stall_delay);
    }

    /// Records a refusal. Until receipts open it again, the window holds one submission.
    pub fn record_refusal(&mut self, now: Duration) {
        self.limit_bytes = 0;
        self.record_report(now, 0, QueueDelay::SATURATED);
    }

    /// An empty window has room for any one submission.
    fn has_room(&self, byte_count: usize) -> bool {
        self.flight_bytes == 0 || byte_count <= self.limit_bytes.saturating_sub(self.flight_bytes)
    }
}

#[derive(Debug, Default)]
pub(super) struct LoadView {
    windows: BTreeMap<ValidatorId, Box<Window>>,
    table: Option<(Arc<LoadTable>, Duration)>,
    next_refresh_at: Duration,
    needs_refresh: bool,
    /// The last draw, and the bytes that it may still take.
    drawn: Option<(ValidatorId, usize)>,
    draw_count: u64,
}

impl LoadView {
    pub fn get_window(&mut self, validator: ValidatorId) -> &mut Window {
        self.windows.entry(validator).or_default()
    }

    /// The window for a failing validator holds one submission.
    pub fn has_room(&self, view: &NetworkView, validator: ValidatorId, byte_count: usize) -> bool {
        let byte_count = if view.is_failing(validator) { usize::MAX } else { byte_count };
        self.windows.get(&validator).is_none_or(|window| window.has_room(byte_count))
    }

    /// Records a table of `source`. Returns the time of its request, if a check was waiting for it.
    pub fn take_probe(&mut self, source: ValidatorId) -> Option<Duration> {
        let window = self.windows.get_mut(&source)?;
        window.probed_since.take().map(|_| window.probed_at)
    }

    pub fn record_table(&mut self, now: Duration, table: Arc<LoadTable>) {
        (self.table, self.next_refresh_at) = (Some((table, now)), now + REFRESH_INTERVAL);
    }

    /// Returns the newest report on `validator`: zero without one, and `None` if it makes no blocks.
    /// The result is at least the wait for its connection, which the validator cannot see.
    pub fn get_queue_delay(
        &self,
        Context { now, view }: Context,
        validator: ValidatorId,
    ) -> Option<QueueDelay> {
        let window = self.windows.get(&validator);
        let own = window.map(|window| (window.reported_at, Some(window.queue_delay)));
        let listed = self.table.as_ref().map(|(table, received_at)| {
            (
                *received_at,
                view.epoch()
                    .find_index(validator)
                    .and_then(|index| *table.queue_delays.get(index.to_usize())?),
            )
        });
        let newest = own.max(listed).filter(|(time, _)| now < *time + REPORT_LIFETIME);
        let reported = newest.map_or(Some(QueueDelay(0)), |(_, delay)| delay)?;
        Some(reported.max(view.get_backlog_delay(now, validator)))
    }

    fn is_below(&self, context: Context, validator: ValidatorId, bound: QueueDelay) -> bool {
        self.get_queue_delay(context, validator).is_some_and(|delay| delay < bound)
    }

    /// Returns whether `validator` and more than half of the stake are idle.
    pub fn is_idle_with_majority(&self, context: Context, validator: ValidatorId) -> bool {
        let is_idle = |&other: &_| self.is_below(context, other, QueueDelay::BUSY);
        let committee = context.view.committee();
        is_idle(&validator)
            && context.view.sum_stake(committee.iter_validators().filter(is_idle)) * 2
                > committee.total_stake()
    }

    /// Returns a validator with room that has not reported saturation itself.
    pub fn find_unsaturated(
        &self,
        Context { now, view }: Context,
        route: &Route,
        byte_count: usize,
    ) -> Option<ValidatorId> {
        route.iter_by_stake(view, self.draw_count).find(|&validator| {
            let is_saturated = self.windows.get(&validator).is_some_and(|window| {
                window.queue_delay >= QueueDelay::SATURATED
                    && now < window.reported_at + REPORT_LIFETIME
            });
            !view.is_failing(validator)
                && !is_saturated
                && self.has_room(view, validator, byte_count)
        })
    }

    /// Returns whether to read a load table now, because a choice lacked a recent one.
    pub fn take_refresh_request(&mut self, now: Duration) -> bool {
        let is_due = std::mem::take(&mut self.needs_refresh) && now >= self.next_refresh_at;
        if is_due {
            self.next_refresh_at = now + REFRESH_INTERVAL;
        }
        is_due
    }

    /// Returns the validator for a first send, or `None` if it has to wait for a window.
    ///
    /// Responses are spread later than proofs: the preferred validator has streamed their challenges, and
    /// another one may not know them yet.
    pub fn choose_validator(
        &mut self,
        context @ Context { now, view }: Context,
        route: &Route,
        (byte_count, flight_bytes): (usize, usize),
        is_response: bool,
    ) -> Option<ValidatorId> {
        let has_room = |validator| self.has_room(view, validator, byte_count);
        let is_eligible = |validator, bound| {
            route.is_usable(view, validator)
                && (bound > AVOIDED_DELAY || !view.slow_validators.contains(now, validator))
                && self.is_below(context, validator, bound)
                && has_room(validator)
        };
        let preferred = route.get_preferred(view);
        let is_spread = route.first_choice.is_none()
            && match is_response {
                true => self
                    .windows
                    .get(&preferred)
                    .is_some_and(|it| it.flight_bytes >= MAX_PREFERRED_BYTES),
                false => flight_bytes >= BYTES_PER_DRAW,
            };
        if !is_spread && is_eligible(preferred, AVOIDED_DELAY) {
            return Some(preferred);
        }
        if let Some((validator, remaining_bytes @ 1..)) = self.drawn
            && is_eligible(validator, AVOIDED_DELAY)
        {
            self.drawn = Some((validator, remaining_bytes.saturating_sub(byte_count)));
            return Some(validator);
        }
        let nonce = self.draw_count + 1;
        let draw_from_all = |bound| {
            let validators = view.committee().iter_validators();
            route.draw_uniformly(nonce, validators.filter(|&other| is_eligible(other, bound)))
        };
        let nearest =
            route.iter_by_distance(view, nonce, |&other| is_eligible(other, AVOIDED_DELAY)).next();
        let choice = nearest
            .or_else(|| draw_from_all(AVOIDED_DELAY))
            .or_else(|| has_room(preferred).then_some(preferred))
            .or_else(|| draw_from_all(QueueDelay::SATURATED))
            // Every honest validator can be a suspect, so evidence does not wait while one has room.
            .or_else(|| {
                route.iter_by_stake(view, nonce).find(|&other| {
                    !view.is_failing(other)
                        && self.is_below(context, other, QueueDelay::SATURATED)
                        && has_room(other)
                })
            });
        self.needs_refresh |=
            nearest.is_none() || !self.is_below(context, preferred, AVOIDED_DELAY);
        self.drawn = choice.map(|choice| (choice, BYTES_PER_DRAW.saturating_sub(byte_count)));
        self.draw_count = nonce;
        choice
    }
}
