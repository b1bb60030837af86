//! Workers that cannot exit can keep a job from its turn for good. So a few jobs that have waited also
//! compete in a lane of first attempts under other rules:
//!
//! - A response, whose directory or mount loses to every other one with a backlog.
//! - A retry, to which a dead mount leaves no worker under a task limit. It keeps its longer timeout.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::{Demand, FIRST_LANES, LANES, Lease, Scheduler, State};

const RESPONSE_PERMIT_COUNT: usize = 4;
/// For short and for long retries. That is half of `RETRY_RESERVE`.
const RETRY_PERMIT_COUNTS: [usize; 2] = [2, 1];
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// It is neither the identifier of a mount nor a directory, because scans skip names with a dot.
const RESPONSE_KEY: &str = ".responses";

/// Each overtaking job holds one permit until its lease is dropped.
pub(super) struct OvertakingPermits {
    responses: Arc<Semaphore>,
    retries: [Arc<Semaphore>; 2],
}

impl Default for OvertakingPermits {
    fn default() -> Self {
        Self {
            responses: Semaphore::new(RESPONSE_PERMIT_COUNT).into(),
            retries: RETRY_PERMIT_COUNTS.map(|count| Semaphore::new(count).into()),
        }
    }
}

impl State {
    /// Returns a key against which no directory's workers count. Those of the mount count unless the
    /// lane is full, so that a dead one cannot take the last workers.
    pub(super) fn build_response_key(&self, path: &Path) -> Option<Arc<Path>> {
        let lane = FIRST_LANES[0];
        if self.running_counts[lane] >= LANES[lane].0 {
            return Some(Path::new(RESPONSE_KEY).into());
        }
        let key = format!("{}/{RESPONSE_KEY}", self.mounts.find_mount(path));
        (!self.is_starved(path)).then(|| Path::new(&key).into())
    }

    /// Returns `None` unless no worker can start, and only other mounts hold killed ones.
    fn build_retry_key(&self, path: &Path) -> Option<Arc<Path>> {
        let is_blocked = self.is_at_limit
            && !self.killed_counts.is_empty()
            && !self.killed_counts.contains_key(&self.mounts.find_mount(path));
        is_blocked.then(|| self.build_key(path))
    }
}

impl Scheduler {
    /// `demand` is the first attempt of a response, or a retry of a job of `first_lane`.
    pub(super) async fn acquire_by_overtaking(
        self: &Arc<Self>,
        path: &Path,
        demand: Demand,
        first_lane: usize,
    ) -> Lease {
        let OvertakingPermits { responses, retries } = &self.overtaking_permits;
        let is_retry = demand.lane != first_lane;
        let permits =
            if is_retry { &retries[usize::from(first_lane == FIRST_LANES[1])] } else { responses };
        let build_key = || match self.state.lock() {
            state if is_retry => state.build_retry_key(path),
            state => state.build_response_key(path),
        };
        loop {
            sleep(CHECK_INTERVAL).await;
            if build_key().is_none() {
                continue;
            }
            let permit = permits.clone().acquire_owned().await.ok();
            // The mount of `path` may die meanwhile, and must then keep neither a permit nor a request.
            while let Some(key) = build_key() {
                let acquisition = self.acquire_with_key(path, Some(key), demand, first_lane);
                if let Ok(mut lease) = timeout(CHECK_INTERVAL, acquisition).await {
                    self.update_state(|state| lease.move_worker(state, path));
                    lease.overtaking_permit = permit;
                    return lease;
                }
            }
        }
    }
}
