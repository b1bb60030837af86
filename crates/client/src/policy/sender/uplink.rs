//! Limits the bytes that a session has in flight to all validators together.
//!
//! A validator's window says nothing about the client's own link. Without this limit, a slow link
//! would delay every request beyond its timeout, and each would then be sent three more times.

use std::time::Duration;

use crate::policy::Attempt;
use crate::policy::view::MIN_TIMEOUT;

/// The limit is what the link delivers in this time.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(1);
const INITIAL_LIMIT_BYTES: usize = 512 << 10;
const MIN_LIMIT_BYTES: usize = 32 << 10;
const MAX_LIMIT_BYTES: usize = 64 << 20;

#[derive(Debug)]
pub(super) struct Uplink {
    limit_bytes: usize,
    /// Each batch counts once, from its send until its answer or the end of its backoff.
    pub flight_bytes: usize,
    /// When a batch last left the queue, or the latest end of a backoff.
    active_until: Duration,
    receipted_at: Duration,
    /// The latest time at which a request with a receipt was sent.
    receipted_send_time: Duration,
}

impl Default for Uplink {
    fn default() -> Self {
        Self {
            limit_bytes: INITIAL_LIMIT_BYTES,
            flight_bytes: 0,
            active_until: Duration::ZERO,
            receipted_at: Duration::ZERO,
            receipted_send_time: Duration::ZERO,
        }
    }
}

impl Uplink {
    /// A limit that refusals have lowered admits one more batch per timeout. Only a receipt raises it
    /// again, and the batch in flight may be at a validator that never answers.
    pub fn has_room(&self, now: Duration) -> bool {
        let is_probe_due =
            self.flight_bytes < MIN_LIMIT_BYTES && now >= self.active_until + MIN_TIMEOUT;
        self.flight_bytes < self.limit_bytes || is_probe_due
    }

    /// Records that a batch leaves the queue, or ends its backoff, at `time`.
    pub fn defer_probe(&mut self, time: Duration) {
        self.active_until = self.active_until.max(time);
    }

    /// Returns how long the bytes in flight may delay a new request.
    pub fn get_queue_time(&self) -> Duration {
        let limit_bytes = self.limit_bytes.max(MIN_LIMIT_BYTES);
        2 * MAX_QUEUE_TIME.mul_f64(self.flight_bytes as f64 / limit_bytes as f64)
    }

    /// Records that the network refuses evidence. Repeated refusals leave room for one batch.
    pub fn record_refusal(&mut self) {
        self.limit_bytes = self.limit_bytes.min(self.flight_bytes).div_ceil(2).max(1);
    }

    /// Returns the time of the last receipt, unless a request that was sent after `sent_at` has one.
    /// Until then, the request of `sent_at` may only be waiting behind others.
    pub fn get_progress_time(&self, sent_at: Duration) -> Option<Duration> {
        (self.receipted_send_time <= sent_at).then_some(self.receipted_at)
    }

    /// Records a receipt for `attempt`. `latency` excludes the validator's own queue.
    pub fn record_receipt(&mut self, now: Duration, attempt: &Attempt, latency: Duration) {
        let Attempt { flight_bytes, sent_at, .. } = *attempt;
        (self.receipted_at, self.receipted_send_time) =
            (now, self.receipted_send_time.max(sent_at));
        let gain = MAX_QUEUE_TIME.div_duration_f64(latency).min(16.0);
        let sample =
            ((flight_bytes as f64 * gain) as usize).clamp(MIN_LIMIT_BYTES, MAX_LIMIT_BYTES);
        if gain >= 1.0 {
            self.limit_bytes = self.limit_bytes.max(sample);
        } else if 2 * flight_bytes >= self.limit_bytes {
            self.limit_bytes = (7 * self.limit_bytes + sample) / 8;
        }
    }
}

#[test]
fn limit_after_refusals_admits_one_more_batch_per_timeout() {
    let mut uplink = Uplink::default();
    uplink.record_refusal();
    uplink.flight_bytes = 100;
    assert!(!uplink.has_room(MIN_TIMEOUT / 2));
    assert!(uplink.has_room(MIN_TIMEOUT));
    uplink.flight_bytes = MIN_LIMIT_BYTES;
    assert!(!uplink.has_room(MIN_TIMEOUT));
}
