//! Keeps the client's own task queue out of its timeouts.
//!
//! In a process that lacks CPU, a request waits in that queue before it is written, and its answer
//! before it is read. A timeout that counts those waits blames a validator and adds more requests.

use std::time::Duration;

use tokio::time::sleep;

/// A request and its answer pass through the runtime's queue about this many times.
const TASK_HOP_COUNT: usize = 12;

/// Takes as long as a request and its answer wait inside this process: microseconds if it is idle.
pub(crate) async fn wait_for_local_delay() {
    for _ in 0..TASK_HOP_COUNT {
        tokio::task::yield_now().await;
    }
}

/// Returns `None` if `answer` is not ready after `duration` plus the local delay.
pub(crate) async fn await_answer<T>(
    duration: Duration,
    answer: impl Future<Output = T>,
) -> Option<T> {
    let expiry = async {
        sleep(duration).await;
        wait_for_local_delay().await;
    };
    tokio::select! {
        biased;
        output = answer => Some(output),
        () = expiry => None,
    }
}
