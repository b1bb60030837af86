//! The daemon's access to the state directory. Proofs continue without it while it hangs.

use std::path::Path;
use std::sync::Arc;

use anyhow::anyhow;
use tokio::time::{Instant, timeout_at};

use super::Prover;
use crate::disk::{Demand, Job, JobError, Lease};

/// The time since a call has timed out. Only a *probe* is made then, because each call may leave a
/// worker that cannot be killed.
#[derive(Clone, Copy)]
pub(super) struct Outage {
    started_at: Instant,
    probe_at: Instant,
}

impl Prover {
    /// Returns `None` if the job fails, or is skipped because the disk hangs. A call is *essential*
    /// if the alternative is to hash a large file. After an error, call [`Self::wait_for_probe`].
    pub(super) async fn call_state_disk<J: Job>(
        &self,
        lease: &mut Lease,
        (path, job): (&Arc<Path>, &J),
        is_essential: bool,
    ) -> Result<Option<J::Output>, JobError> {
        let (outage, limit) = (*self.outage.borrow(), self.state_timeout);
        let result = match outage {
            None => lease.call(path, job).await,
            Some(outage) if outage.probe_at <= Instant::now() => {
                let probe_at = Instant::now() + limit / 2;
                self.outage.send_replace(Some(Outage { probe_at, ..outage }));
                lease.call_with_timeout(path, job, limit / 2).await
            }
            Some(outage) if is_essential && outage.started_at.elapsed() < limit => {
                return Err(JobError::TimedOut);
            }
            Some(_) => {
                let error = anyhow!("the state directory hangs: {}", path.display());
                self.metrics.report_state_result(Err(error));
                return Ok(None);
            }
        };
        if let Err(JobError::TimedOut) = result {
            let now = Instant::now();
            let started_at = self.outage.borrow().map_or(now, |outage| outage.started_at);
            let probe_at = now + (now - started_at) / 2;
            self.outage.send_replace(Some(Outage { started_at, probe_at }));
            return Err(JobError::TimedOut);
        }
        self.outage.send_replace(None);
        Ok(result.map_err(|error| self.metrics.report_state_result(Err(error.into()))).ok())
    }

    /// Waits until an essential call can have another result.
    pub(super) async fn wait_for_probe(&self) {
        let Some(Outage { started_at, probe_at }) = *self.outage.borrow() else { return };
        let deadline = probe_at.min(started_at + self.state_timeout);
        let _ = timeout_at(deadline, self.outage.subscribe().wait_for(Option::is_none)).await;
    }

    /// Repeats an essential call until it returns or is skipped.
    pub(super) async fn run_state_job<J: Job>(
        &self,
        path: &Arc<Path>,
        mut demand: Demand,
        job: &J,
    ) -> Option<J::Output> {
        loop {
            let mut lease = self.scheduler.acquire_worker(path, demand).await;
            if let Ok(output) = self.call_state_disk(&mut lease, (path, job), true).await {
                return output;
            }
            drop(lease);
            demand.record_timeout();
            self.wait_for_probe().await;
        }
    }
}
