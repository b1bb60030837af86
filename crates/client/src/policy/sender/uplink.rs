//! Limits the bytes that a session has in flight to all validators together.
//!
//! A validator's window says nothing about the client's own link. Without this limit, a slow link
//! would delay every request beyond its timeout, and each would then be sent three more times.

use std::time::Duration;

/// The limit is what the link delivers in this time.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(1);
const INITIAL_LIMIT_BYTES: usize = 512 << 10;
const MIN_LIMIT_BYTES: usize = 32 << 10;
const MAX_LIMIT_BYTES: usize = 64 << 20;

#[derive(Debug)]
pub(super) struct Uplink {
    limit_bytes: usize,
    /// Each batch that has no answer yet counts once.
    pub flight_bytes: usize,
}

impl Default for Uplink {
    fn default() -> Self {
        Self { limit_bytes: INITIAL_LIMIT_BYTES, flight_bytes: 0 }
    }
}

impl Uplink {
    pub fn has_room(&self) -> bool {
        self.flight_bytes < self.limit_bytes
    }

    /// Returns how long the bytes in flight may delay a new request.
    pub fn get_queue_time(&self) -> Duration {
        2 * MAX_QUEUE_TIME.mul_f64(self.flight_bytes as f64 / self.limit_bytes as f64)
    }

    /// Records a receipt for a request that was sent with `flight_bytes` in flight. `latency`
    /// excludes the validator's own queue.
    pub fn record_receipt(&mut self, flight_bytes: usize, latency: Duration) {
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
