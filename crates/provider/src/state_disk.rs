//! The daemon's access to the state directory. Proofs continue without it while it hangs.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use parking_lot::Mutex;

use crate::disk::{Demand, Job, JobError, Lease, Scheduler};
use crate::metrics::Metrics;

/// How often an essential call checks whether an outage has ended.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

pub struct StateDisk {
    scheduler: Arc<Scheduler>,
    metrics: Metrics,
    /// How long after the start of an outage essential calls wait for its end.
    timeout: Duration,
    /// If the last call timed out: the start of the outage, and the time of the next *probe*. No
    /// other call is made, because each may leave a worker that cannot be killed.
    outage: Mutex<Option<(Instant, Instant)>>,
}

impl StateDisk {
    pub fn new(scheduler: Arc<Scheduler>, metrics: Metrics, timeout: Duration) -> Self {
        Self { scheduler, metrics, timeout, outage: Mutex::default() }
    }

    /// Returns `None` if the job fails, or is skipped because the disk hangs. A call is *essential*
    /// if the alternative is to hash a large file. After an error, call [`Self::wait_for_probe`].
    pub async fn call<J: Job>(
        &self,
        lease: &mut Lease,
        (path, job): (&Arc<Path>, &J),
        is_essential: bool,
    ) -> Result<Option<J::Output>, JobError> {
        let outage = *self.outage.lock();
        if let Some((started_at, _)) = outage.filter(|outage| Instant::now() < outage.1) {
            if is_essential && started_at.elapsed() < self.timeout {
                return Err(JobError::TimedOut);
            }
            self.metrics
                .report_state_result(Err(anyhow!("the state directory hangs: {}", path.display())));
            return Ok(None);
        }
        let result = if let Some((started_at, _)) = outage {
            *self.outage.lock() = Some((started_at, Instant::now() + self.timeout / 2));
            lease.call_with_timeout(path, job, self.timeout / 2).await
        } else {
            lease.call(path, job).await
        };
        let (mut outage, now) = (self.outage.lock(), Instant::now());
        if let Err(JobError::TimedOut) = result {
            let started_at = outage.map_or(now, |(started_at, _)| started_at);
            *outage = Some((started_at, now + (now - started_at) / 2));
            return Err(JobError::TimedOut);
        }
        *outage = None;
        Ok(result.map_err(|error| self.metrics.report_state_result(Err(error.into()))).ok())
    }

    pub fn is_hung(&self) -> bool {
        self.outage.lock().is_some()
    }

    /// Waits until an essential call can have another result.
    pub async fn wait_for_probe(&self) {
        let is_waiting = |(started_at, probe_at): (Instant, Instant)| {
            Instant::now() < probe_at.min(started_at + self.timeout)
        };
        while self.outage.lock().is_some_and(is_waiting) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Repeats an essential call until it returns or is skipped.
    pub async fn run_job<J: Job>(
        &self,
        path: &Arc<Path>,
        mut demand: Demand,
        job: &J,
    ) -> Option<J::Output> {
        loop {
            let mut lease = self.scheduler.acquire_worker(path, demand).await;
            if let Ok(output) = self.call(&mut lease, (path, job), true).await {
                return output;
            }
            drop(lease);
            demand.record_timeout();
            self.wait_for_probe().await;
        }
    }
}
