//! Under a task limit, a dead mount leaves only the workers that are reserved for first attempts. A few
//! retries of the other mounts then compete as first attempts, with their own longer timeouts.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::{Demand, FIRST_LANES, Lease, Scheduler};

/// How many short and how many long retries may do so at a time. That is half of `RETRY_RESERVE`.
const PERMIT_COUNTS: [usize; 2] = [2, 1];
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct RetryPermits([Arc<Semaphore>; 2]);

impl Default for RetryPermits {
    fn default() -> Self {
        Self(PERMIT_COUNTS.map(|count| Semaphore::new(count).into()))
    }
}

impl Scheduler {
    /// Returns whether no worker can start, and only other mounts than that of `path` hold killed ones.
    fn is_blocked_by_other_mount(&self, path: &Path) -> bool {
        let state = self.state.lock();
        state.is_at_limit
            && !state.killed_counts.is_empty()
            && !state.killed_counts.contains_key(&state.mounts.find_mount(path))
    }

    /// Stays pending unless another mount blocks the retry `demand`.
    pub(super) async fn acquire_beside_dead_mount(
        self: &Arc<Self>,
        path: &Path,
        demand: Demand,
        first_lane: usize,
    ) -> Lease {
        let permits = &self.retry_permits.0[usize::from(first_lane == FIRST_LANES[1])];
        loop {
            sleep(CHECK_INTERVAL).await;
            if !self.is_blocked_by_other_mount(path) {
                continue;
            }
            let retry_permit = permits.clone().acquire_owned().await.ok();
            // The mount of `path` may die meanwhile, and must then keep neither a permit nor a request.
            while self.is_blocked_by_other_mount(path) {
                let acquisition = self.acquire_in_lane(path, demand, first_lane);
                if let Ok(mut lease) = timeout(CHECK_INTERVAL, acquisition).await {
                    lease.retry_permit = retry_permit;
                    return lease;
                }
            }
        }
    }
}
