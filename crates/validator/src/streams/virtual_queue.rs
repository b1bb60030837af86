//! Tells an author that it is near its highest rate, before any real queue forms.
//!
//! An uplink that overflows drops blocks too, and the slow rounds then make clients send copies, which
//! keep it full. So clients must move earlier. This queue holds no fragment and limits no rate.

use std::time::Duration;

use proofledger_types::{Epoch, ValidatorIndex};

use super::receive_window::{get_reopening_time, get_window_bytes};

/// The queue drains at this fraction of the rate at which the author's guaranteed window reopens. With the
/// default limits, that is 98 MB/s to all peers of a large committee.
const RATE_FRACTION: f64 = 0.8;
/// The responses to one commit arrive together, so this much of the queue is not reported.
const BURST_DELAY: Duration = Duration::from_millis(50);
/// An excess is forgotten within this time after it has ended.
const MAX_DELAY: Duration = Duration::from_millis(350);

/// The queue that the own fragments would have on a slower link.
pub(super) struct VirtualQueue {
    bytes_per_second: f64,
    empty_at: Duration,
}

impl VirtualQueue {
    pub fn new(epoch: &Epoch, author: ValidatorIndex) -> Self {
        let rate = get_window_bytes(epoch, author) as f64 / get_reopening_time(epoch).as_secs_f64();
        Self { bytes_per_second: RATE_FRACTION * rate, empty_at: Duration::ZERO }
    }

    pub fn add_bytes(&mut self, now: Duration, byte_count: usize) {
        let service_time = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second);
        self.empty_at = (self.empty_at.max(now) + service_time).min(now + MAX_DELAY);
    }

    pub fn get_delay(&self, now: Duration) -> Duration {
        self.empty_at.saturating_sub(now + BURST_DELAY)
    }
}

#[test]
fn only_a_lasting_excess_shows_as_a_delay() {
    for (kilobytes, expected_ms) in [(40, 0), (49, 0), (51, 100), (100, 300)] {
        let mut queue = VirtualQueue { bytes_per_second: 1e6, empty_at: Duration::ZERO };
        let mut now = Duration::ZERO;
        for _ in 0..100 {
            now += Duration::from_millis(50);
            queue.add_bytes(now, 1000 * kilobytes);
        }
        assert_eq!(queue.get_delay(now).as_millis(), expected_ms, "{kilobytes} KB in each 50 ms");
        assert_eq!(queue.get_delay(now + MAX_DELAY), Duration::ZERO);
    }
}
