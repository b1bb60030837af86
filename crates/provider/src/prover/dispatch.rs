//! Keeps the proofs of a large period from filling the runtime's queue, which responses share.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::Notify;

/// The tasks that are spawned before the others in the runtime's queue get their turn.
const SPAWN_BATCH_COUNT: usize = 16;
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// All requests together check for their cancellation at most 1,000 times a second.
const CHECK_INTERVAL_PER_REQUEST: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Dispatcher {
    /// The requests that are running or wait to be spawned.
    request_count: AtomicU32,
    /// The proofs that wait for room in the window of their directory.
    pub withheld_count: AtomicUsize,
    pub period_opened: Notify,
}

impl Dispatcher {
    /// Runs `serve` for each of `requests` in a task of its own. Completes when all are spawned.
    pub async fn spawn_requests<R, F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        requests: Vec<R>,
        serve: impl Fn(R) -> F,
    ) {
        // They count from now on, so that the first ones do not check for their cancellation too often.
        self.request_count.fetch_add(requests.len() as u32, Relaxed);
        for (index, request) in requests.into_iter().enumerate() {
            if index > 0 && index % SPAWN_BATCH_COUNT == 0 {
                tokio::task::yield_now().await;
            }
            self.spawn_counted(serve(request));
        }
    }

    pub fn spawn_request(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) {
        self.request_count.fetch_add(1, Relaxed);
        self.spawn_counted(task);
    }

    fn spawn_counted(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) {
        // `Box::pin` keeps the task from holding the future twice.
        let (task, dispatcher) = (Box::pin(task), self.clone());
        tokio::spawn(async move {
            task.await;
            dispatcher.request_count.fetch_sub(1, Relaxed);
        });
    }

    pub fn count_withheld(&self) -> usize {
        self.withheld_count.load(Relaxed)
    }

    /// Makes every request check at once, because the proofs of the last period are cancelled.
    pub fn notify_new_period(&self) {
        self.period_opened.notify_waiters();
    }

    /// Completes once `is_cancelled` returns true.
    pub async fn wait_for_cancellation(&self, is_cancelled: impl Fn() -> bool) {
        loop {
            let period_opened = pin!(self.period_opened.notified());
            if is_cancelled() {
                return;
            }
            let interval = CHECK_INTERVAL_PER_REQUEST * self.request_count.load(Relaxed);
            _ = tokio::time::timeout(interval.max(MIN_CHECK_INTERVAL), period_opened).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;

    use tokio::runtime::Handle;

    use super::*;

    const PROOF_COUNT: u32 = 50_000;

    #[tokio::test]
    async fn many_proofs_neither_delay_a_response_nor_poll_for_their_cancellation() {
        let (dispatcher, runtime) = (Arc::<Dispatcher>::default(), Handle::current());
        let state = Arc::new((AtomicU32::new(0), AtomicBool::new(false)));
        let (task_dispatcher, task_state) = (dispatcher.clone(), state.clone());
        let started_at = tokio::time::Instant::now();
        let serve = move |()| {
            let (dispatcher, state) = (task_dispatcher.clone(), task_state.clone());
            async move {
                let is_cancelled = || {
                    state.0.fetch_add(1, Relaxed);
                    state.1.load(Relaxed)
                };
                dispatcher.wait_for_cancellation(is_cancelled).await;
            }
        };
        let (spawner, requests) = (dispatcher.clone(), vec![(); PROOF_COUNT as usize]);
        runtime.spawn(async move { spawner.spawn_requests(requests, serve).await });
        let (check_count, is_cancelled) = &*state;
        tokio::task::yield_now().await;
        runtime.spawn(async {}).await.unwrap();
        assert!(check_count.load(Relaxed) < 1000, "a response waits for all proofs");

        tokio::time::sleep(MIN_CHECK_INTERVAL * 5 / 4).await;
        let repeated_count = check_count.load(Relaxed).saturating_sub(PROOF_COUNT);
        assert!(u128::from(repeated_count) <= started_at.elapsed().as_millis());

        is_cancelled.store(true, Relaxed);
        dispatcher.notify_new_period();
        while dispatcher.request_count.load(Relaxed) > 0 {
            assert!(started_at.elapsed() < CHECK_INTERVAL_PER_REQUEST * PROOF_COUNT);
            tokio::task::yield_now().await;
        }
    }
}
