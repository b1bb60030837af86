//! When each validator last sent the host anything, and whether it sends so much that an answer may only
//! be waiting for the link.

use std::time::Duration;

use parking_lot::Mutex;
use proofledger_types::{MAX_VALIDATORS, ValidatorId};

use super::view::get_meter_index;

/// A connection is busy for `WINDOW` after it has delivered this much within `WINDOW`.
const BUSY_BYTES: usize = 16 << 10;
const WINDOW: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default)]
struct Meter {
    window_end: Duration,
    byte_count: usize,
    busy_until: Duration,
    answered_at: Duration,
}

pub struct DownloadRates([Mutex<Meter>; MAX_VALIDATORS]);

impl Default for DownloadRates {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Mutex::default()))
    }
}

impl DownloadRates {
    /// A host with an unlimited link need not call this.
    pub fn record_bytes(&self, now: Duration, validator: ValidatorId, byte_count: usize) {
        let mut meter = self.0[get_meter_index(validator)].lock();
        if now >= meter.window_end {
            (meter.window_end, meter.byte_count) = (now + WINDOW, 0);
        }
        (meter.byte_count, meter.answered_at) = (meter.byte_count + byte_count, now);
        if meter.byte_count >= BUSY_BYTES {
            (meter.window_end, meter.busy_until) = (now, now + WINDOW);
        }
    }

    pub fn record_answer(&self, now: Duration, validator: ValidatorId) {
        self.0[get_meter_index(validator)].lock().answered_at = now;
    }

    /// Returns when anything last arrived from `validator`.
    pub fn get_answer_time(&self, validator: ValidatorId) -> Duration {
        self.0[get_meter_index(validator)].lock().answered_at
    }

    pub fn is_busy(&self, now: Duration, validator: ValidatorId) -> bool {
        now < self.0[get_meter_index(validator)].lock().busy_until
    }
}
