//! Limits the proofs that all sessions of a client together have on one connection.
//!
//! The sessions' own windows add up to minutes of an overloaded validator's work. On the connection,
//! that backlog would block queries and responses, and no validator could report it. In the client,
//! it is marked as delayed when it leaves, and copies that have become unnecessary never do.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;

const MIN_LIMIT_BYTES: usize = 128 << 10;
/// Exceeds the time to a commit, and the queue delay at which a validator reports saturation.
const MAX_LATENCY: Duration = Duration::from_secs(2);

#[derive(Default)]
struct WindowState {
    flight_bytes: usize,
    /// The limit is this much above its minimum.
    extra_bytes: usize,
}

#[derive(Default)]
pub(crate) struct ProofWindow {
    state: Mutex<WindowState>,
    request_ended: Notify,
}

impl ProofWindow {
    fn has_room(&self) -> bool {
        let state = self.state.lock();
        state.flight_bytes < MIN_LIMIT_BYTES + state.extra_bytes
    }

    /// Only one task may wait at a time.
    pub async fn wait_for_room(&self) {
        while !self.has_room() {
            self.request_ended.notified().await;
        }
    }

    pub fn start_request(&self, byte_count: usize) {
        self.state.lock().flight_bytes += byte_count;
    }

    /// `latency` is `None` for a request that got no receipt.
    pub fn end_request(&self, byte_count: usize, latency: Option<Duration>) {
        let WindowState { flight_bytes, extra_bytes } = &mut *self.state.lock();
        if latency.is_some_and(|latency| latency > MAX_LATENCY) {
            *extra_bytes = extra_bytes.saturating_sub(byte_count / 2);
        } else if latency.is_some() && 2 * *flight_bytes >= MIN_LIMIT_BYTES + *extra_bytes {
            *extra_bytes += byte_count;
        }
        *flight_bytes -= byte_count;
        self.request_ended.notify_one();
    }
}

#[test]
fn window_grows_only_with_fast_receipts_and_shrinks_with_slow_ones() {
    const REQUEST_BYTES: usize = MIN_LIMIT_BYTES / 4;
    let window = ProofWindow::default();
    let fill_window = || {
        let requests =
            std::iter::from_fn(|| window.has_room().then(|| window.start_request(REQUEST_BYTES)));
        requests.count()
    };
    let count_released = |latency| {
        window.end_request(REQUEST_BYTES, latency);
        fill_window()
    };
    assert_eq!(fill_window(), 4);
    assert_eq!([None, Some(MAX_LATENCY)].map(count_released), [1, 2]);
    assert_eq!([Some(2 * MAX_LATENCY); 4].map(count_released), [1, 0, 1, 1]);
}
