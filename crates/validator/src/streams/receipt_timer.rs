//! Measures how long the author's fragments wait for a quorum of promises.
//!
//! A client sends a copy only to a validator that is faster than its own. Where the quorum is slow,
//! every author measures that, so the delay causes no copies.

use std::collections::VecDeque;
use std::time::Duration;

/// A sample counts for one to two of these.
const WINDOW: Duration = Duration::from_millis(500);
/// Later fragments are not measured while this many are waiting.
const MAX_WAITING_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct ReceiptTimer {
    /// The sequence number and the opening time of each fragment after the last certified one.
    waiting: VecDeque<(u64, Duration)>,
    /// The highest samples of the last two windows that had any, each with the window's start.
    maximums: [(Duration, Duration); 2],
}

impl ReceiptTimer {
    pub fn record_opening(&mut self, now: Duration, sequence: u64) {
        if self.waiting.len() < MAX_WAITING_COUNT {
            self.waiting.push_back((sequence, now));
        }
    }

    pub fn record_certification(&mut self, now: Duration, sequence: u64) {
        if now >= self.maximums[0].1 + WINDOW {
            self.maximums = [(Duration::ZERO, now), self.maximums[0]];
        }
        while let Some((popped, opened_at)) = self.waiting.pop_front_if(|it| it.0 <= sequence) {
            if popped == sequence {
                self.maximums[0].0 = self.maximums[0].0.max(now.saturating_sub(opened_at));
            }
        }
    }

    /// Returns the longest recent wait, including one that has not ended.
    pub fn get_delay(&self, now: Duration) -> Duration {
        let recent = self.maximums.iter().filter(|maximum| now < maximum.1 + 2 * WINDOW);
        let current = self.waiting.front().map(|oldest| now.saturating_sub(oldest.1));
        recent.map(|maximum| maximum.0).chain(current).max().unwrap_or_default()
    }
}

#[test]
fn delay_rises_while_a_fragment_waits_and_expires_after_its_certification() {
    let (mut timer, to_time) = (ReceiptTimer::default(), Duration::from_millis);
    timer.record_opening(to_time(1000), 0);
    timer.record_opening(to_time(1100), 1);
    assert_eq!(timer.get_delay(to_time(1700)), to_time(700));
    // The first fragment is never certified.
    timer.record_certification(to_time(1700), 1);
    timer.record_opening(to_time(2200), 2);
    timer.record_certification(to_time(2400), 2);
    let delays = [2600, 2700, 3400].map(|time_ms| timer.get_delay(to_time(time_ms)));
    assert_eq!(delays, [600, 200, 0].map(to_time));
}
