//! The author's flow control toward one witness, on one connection.
//!
//! The witness's receive window bounds its memory. The congestion window keeps the queue on the
//! path near [`TARGET_QUEUE_DELAY`], so that blocks on the same link are not held up for longer.
//! It follows only the delay that fewer bytes would shorten: the witness reports the time that it
//! held a fragment, and [`StandingDelay`] removes the pauses that neither process has noticed.

use std::collections::VecDeque;
use std::time::Duration;

use proofledger_types::Epoch;

use super::standing_delay::StandingDelay;
use crate::StreamAcknowledgement;

const INITIAL_WINDOW_BYTES: u64 = 64 << 10;
/// A long path starts with a window for this many bytes per second. Otherwise the start of a
/// stampede waits for a round trip in which the window grows.
const INITIAL_RATE: f64 = 640e3;
/// A longer round trip shows a queue, not a distance.
const MAX_SCALED_ROUND_TRIP: Duration = Duration::from_millis(250);
/// The additive increase, which makes the windows that share a link converge.
pub(super) const WINDOW_INCREMENT_BYTES: u64 = 2 << 10;
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(150);
const MAX_GAIN: f64 = 2.0;

const PING_INTERVAL: Duration = Duration::from_secs(1);
/// An unanswered ping is repeated after this long.
const PING_TIMEOUT: Duration = Duration::from_secs(10);
/// The round trip is the least of this many pings, so that it follows a change of the route.
const PING_SAMPLE_COUNT: usize = 10;

/// Returns the most bytes that a sync covers while every author's congestion window is almost closed.
pub(crate) fn get_small_sync_bytes(epoch: &Epoch) -> usize {
    epoch.committee().size() * 8 * WINDOW_INCREMENT_BYTES as usize
}

/// A fragment that the witness has not acknowledged.
struct Transmission {
    /// The author's number for the fragment.
    sequence: u64,
    end_offset: u64,
    /// The unacknowledged bytes just after it was sent.
    flight_bytes: u64,
    sent_at: Duration,
}

pub(super) struct Window {
    sent_offset: u64,
    synced_offset: u64,
    /// It is 0 until the witness has granted a receive window.
    limit_offset: u64,
    congestion_window_bytes: u64,
    transmissions: VecDeque<Transmission>,
    queue_delay: StandingDelay,
    round_trips: VecDeque<Duration>,
    /// The least of them.
    round_trip: Option<Duration>,
    ping_sent_at: Option<Duration>,
    next_ping_at: Duration,
}

impl Window {
    pub fn new() -> Self {
        Self {
            sent_offset: 0,
            synced_offset: 0,
            limit_offset: 0,
            congestion_window_bytes: INITIAL_WINDOW_BYTES,
            transmissions: VecDeque::new(),
            queue_delay: StandingDelay::default(),
            round_trips: VecDeque::new(),
            round_trip: None,
            ping_sent_at: None,
            next_ping_at: Duration::ZERO,
        }
    }

    pub fn get_round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    /// Returns the bytes that fit in both windows.
    pub fn count_free_bytes(&self) -> u64 {
        let end_offset = self.limit_offset.min(self.synced_offset + self.congestion_window_bytes);
        end_offset.saturating_sub(self.sent_offset)
    }

    /// Returns whether the receive window ends before the congestion window does.
    pub fn is_limited_by_receiver(&self) -> bool {
        self.limit_offset < self.synced_offset + self.congestion_window_bytes
    }

    /// Records the sending of a fragment and returns its offset, unless it must wait. A fragment may
    /// exceed the congestion window, so that a slow link can deliver any submission.
    pub fn try_send(&mut self, now: Duration, sequence: u64, byte_count: u32) -> Option<u64> {
        let end_offset = self.sent_offset + u64::from(byte_count);
        (self.count_free_bytes() > 0 && end_offset <= self.limit_offset).then(|| {
            let flight_bytes = end_offset - self.synced_offset;
            let transmission = Transmission { sequence, end_offset, flight_bytes, sent_at: now };
            self.transmissions.push_back(transmission);
            std::mem::replace(&mut self.sent_offset, end_offset)
        })
    }

    /// Records that the last `fragment_count` fragments of [`Self::try_send`] leave only now.
    pub fn record_write(&mut self, now: Duration, fragment_count: usize) {
        let written = self.transmissions.iter_mut().rev().take(fragment_count);
        written.for_each(|sent| sent.sent_at = now);
    }

    /// A window that follows a steady rate is only half full.
    pub fn is_nearly_full(&self) -> bool {
        4 * (self.sent_offset - self.synced_offset) > 3 * self.congestion_window_bytes
    }

    /// Returns the queue on the path, unless no fragment has measured it recently.
    pub fn get_queue_delay(&self, now: Duration) -> Option<Duration> {
        self.queue_delay.get_recent_delay(now)
    }

    /// Applies an acknowledgement, and returns the sequence numbers of the fragments that it covers.
    pub fn acknowledge_offsets(
        &mut self,
        now: Duration,
        acknowledgement: &StreamAcknowledgement,
    ) -> Vec<u64> {
        self.limit_offset = self.limit_offset.max(acknowledgement.limit_offset);
        let is_covered = |sent: &Transmission| sent.end_offset <= acknowledgement.synced_offset;
        let covered_count = self.transmissions.partition_point(is_covered);
        let covered = Vec::from_iter(self.transmissions.drain(..covered_count));
        if let Some(newest) = covered.last() {
            self.synced_offset = newest.end_offset;
            if let Some(round_trip) = self.get_round_trip() {
                let base_delay = round_trip + acknowledgement.get_hold_time();
                let queue_delay = now.saturating_sub(newest.sent_at + base_delay);
                self.queue_delay.add_sample(now, queue_delay);
                self.resize_window(base_delay, queue_delay, newest.flight_bytes);
            }
        }
        covered.iter().map(|sent| sent.sequence).collect()
    }

    /// Scales the window from the bytes that were in flight, so a window that is not used up does
    /// not grow, and many acknowledgements in one round trip do not compound. A new queue stops the
    /// growth at once, but only a standing one shrinks the window.
    fn resize_window(&mut self, base_delay: Duration, queue_delay: Duration, flight_bytes: u64) {
        let scale_flight = |queue_delay: Duration| {
            let gain = match queue_delay < TARGET_QUEUE_DELAY / 4 {
                true => MAX_GAIN,
                false => (base_delay + TARGET_QUEUE_DELAY)
                    .div_duration_f64(base_delay + queue_delay)
                    .min(MAX_GAIN),
            };
            WINDOW_INCREMENT_BYTES + (gain * flight_bytes as f64) as u64
        };
        let (window_bytes, standing_delay) =
            (self.congestion_window_bytes, self.queue_delay.get_delay());
        self.congestion_window_bytes = match standing_delay > TARGET_QUEUE_DELAY {
            false => scale_flight(queue_delay).max(window_bytes),
            // An author that uses little of its window has not caused the queue. Without this floor,
            // the traffic of others would put it into slow start.
            true if 2 * flight_bytes < window_bytes => {
                scale_flight(standing_delay).max(window_bytes.min(self.get_initial_bytes()))
            }
            true => scale_flight(standing_delay),
        };
    }

    fn get_initial_bytes(&self) -> u64 {
        let round_trip = self.get_round_trip().unwrap_or_default().min(MAX_SCALED_ROUND_TRIP);
        INITIAL_WINDOW_BYTES.max((INITIAL_RATE * round_trip.as_secs_f64()) as u64)
    }

    /// Returns whether to send a ping now. A witness without a window may be in another epoch.
    pub fn try_ping(&mut self, now: Duration) -> bool {
        let is_due = self.limit_offset > 0 && now >= self.next_ping_at;
        if is_due {
            (self.ping_sent_at, self.next_ping_at) = (Some(now), now + PING_TIMEOUT);
        }
        is_due
    }

    pub fn record_pong(&mut self, now: Duration) {
        let Some(sent_at) = self.ping_sent_at.take() else { return };
        if self.round_trips.len() == PING_SAMPLE_COUNT {
            self.round_trips.pop_front();
        }
        self.round_trips.push_back(now - sent_at);
        self.round_trip = self.round_trips.iter().min().copied();
        if self.round_trips.len() == 1 {
            self.congestion_window_bytes =
                self.congestion_window_bytes.max(self.get_initial_bytes());
        }
        self.next_ping_at = now + PING_INTERVAL;
    }
}

#[cfg(test)]
mod tests;
