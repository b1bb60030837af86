//! How many operations one request carries, so that its copies for more than 1/3 of stake cross
//! the client's uplink well within the request timeout.

use std::time::Duration;

use super::session::OPERATIONS_PER_BATCH;

const MIN_OPERATION_COUNT: usize = 32;
/// The window doubles if a request took at most this much longer than the fastest, and halves
/// beyond three times that.
const MAX_GROWTH_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct SendWindow {
    pub operation_count: usize,
    /// Mostly the time until a commit, which no smaller request would save.
    min_latency: Duration,
}

impl Default for SendWindow {
    fn default() -> Self {
        Self { operation_count: MIN_OPERATION_COUNT, min_latency: Duration::MAX }
    }
}

impl SendWindow {
    /// Returns the window after a request that filled it has taken `latency`.
    pub fn adjust_to_latency(self, latency: Duration) -> Self {
        let min_latency = self.min_latency.min(latency);
        let operation_count = match latency - min_latency {
            delay if delay <= MAX_GROWTH_DELAY => self.operation_count * 2,
            delay if delay <= MAX_GROWTH_DELAY * 3 => self.operation_count,
            _ => self.operation_count / 2,
        };
        let operation_count = operation_count.clamp(MIN_OPERATION_COUNT, OPERATIONS_PER_BATCH);
        Self { operation_count, min_latency }
    }
}

#[test]
fn window_follows_the_link_and_not_the_time_until_a_commit() {
    let run_requests = |mut window: SendWindow, commit_ms: u64, operation_ms: u64| {
        for _ in 0..20 {
            let latency_ms = commit_ms + operation_ms * window.operation_count as u64;
            window = window.adjust_to_latency(Duration::from_millis(latency_ms));
        }
        window
    };
    assert_eq!(run_requests(SendWindow::default(), 5000, 0).operation_count, OPERATIONS_PER_BATCH);
    assert_eq!(run_requests(SendWindow::default(), 500, 10).operation_count, 256);
    let fast_window = run_requests(SendWindow::default(), 500, 0);
    assert_eq!(run_requests(fast_window, 500, 10).operation_count, 256);
}
