//! The author's flow control toward one witness, on one connection.
//!
//! The witness's receive window bounds its memory. The congestion window keeps the queue on the
//! path near [`TARGET_QUEUE_DELAY`], so that blocks on the same link are not held up for longer.

use std::collections::VecDeque;
use std::time::Duration;

use proofledger_types::Epoch;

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

/// Returns for how long a witness whose syncs take `sync_latency` delays a pong.
///
/// An acknowledgement waits for the running sync and for its own. No smaller window shortens that, so
/// it must be part of the round trip. Otherwise the window of a slow disk shrinks to its increment.
pub(crate) fn compute_pong_delay(sync_latency: Duration) -> Duration {
    (2 * sync_latency).saturating_sub(TARGET_QUEUE_DELAY / 2).min(PING_TIMEOUT / 2)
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
    round_trips: VecDeque<Duration>,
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
            round_trips: VecDeque::new(),
            ping_sent_at: None,
            next_ping_at: Duration::ZERO,
        }
    }

    pub fn get_round_trip(&self) -> Option<Duration> {
        self.round_trips.iter().min().copied()
    }

    /// Returns the bytes that fit in both windows.
    pub fn count_free_bytes(&self) -> u64 {
        let end_offset = self.limit_offset.min(self.synced_offset + self.congestion_window_bytes);
        end_offset.saturating_sub(self.sent_offset)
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

    /// Applies an acknowledgement, and returns the sequence numbers of the fragments that it covers.
    /// A witness acknowledges within `tick_interval`.
    pub fn acknowledge_offsets(
        &mut self,
        now: Duration,
        tick_interval: Duration,
        synced_offset: u64,
        limit_offset: u64,
    ) -> Vec<u64> {
        self.limit_offset = self.limit_offset.max(limit_offset);
        let mut sequences = Vec::new();
        while let Some(sent) =
            self.transmissions.pop_front_if(|sent| sent.end_offset <= synced_offset)
        {
            self.synced_offset = sent.end_offset;
            sequences.push(sent.sequence);
            if let Some(round_trip) = self.get_round_trip() {
                self.resize_window(
                    round_trip + tick_interval,
                    now - sent.sent_at,
                    sent.flight_bytes,
                );
            }
        }
        sequences
    }

    /// Scales the window from the bytes that were in flight, so a window that is not used up does
    /// not grow, and many acknowledgements in one round trip do not compound.
    fn resize_window(&mut self, base_delay: Duration, delay: Duration, flight_bytes: u64) {
        let gain = match delay < base_delay + TARGET_QUEUE_DELAY / 4 {
            true => MAX_GAIN,
            false => (base_delay + TARGET_QUEUE_DELAY).div_duration_f64(delay).min(MAX_GAIN),
        };
        let target_bytes = WINDOW_INCREMENT_BYTES + (gain * flight_bytes as f64) as u64;
        let window_bytes = self.congestion_window_bytes;
        let min_bytes = match gain < 1.0 {
            false => window_bytes,
            // An author that uses little of its window has not caused the delay. Without this floor,
            // one slow sync while it is idle would put it into slow start.
            true if 2 * flight_bytes < window_bytes => window_bytes.min(self.get_initial_bytes()),
            true => 0,
        };
        self.congestion_window_bytes = target_bytes.max(min_bytes);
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
        if self.round_trips.len() == 1 {
            self.congestion_window_bytes =
                self.congestion_window_bytes.max(self.get_initial_bytes());
        }
        self.next_ping_at = now + PING_INTERVAL;
    }
}

#[cfg(test)]
mod tests;
