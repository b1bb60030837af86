//! The daemon's access to the state directory. Proofs continue without it while it hangs.
//!
//! Each job has the directory itself as its path, so the scheduler tracks it as it does one file.

use std::io;
use std::time::Instant;

use anyhow::anyhow;

use super::Prover;
use crate::disk::{Demand, Job, Lease};

impl Prover {
    /// Returns `None` if the job fails, or is skipped because the directory hangs. An *essential*
    /// job, whose alternative is to hash a large file, is skipped only after such a job timed out.
    pub(super) async fn call_state_disk<J: Job>(
        &self,
        lease: &mut Lease,
        job: &J,
        is_essential: bool,
    ) -> io::Result<Option<J::Output>> {
        let directory = &self.store.state_directory;
        let retry_time = &self.state_retry_times[usize::from(is_essential)];
        let hung_duration = self.scheduler.get_hung_duration(directory);
        // A retry shows whether the outage has ended. Each may leave a worker that cannot exit.
        let backoff = self.state_timeout + hung_duration.unwrap_or_default() / 2;
        let delay_retry = || *retry_time.lock() = Instant::now() + backoff;
        if hung_duration.is_some() && Instant::now() < *retry_time.lock() {
            let error = anyhow!("the state directory hangs: {}", directory.display());
            self.metrics.report_state_result(Err(error));
            return Ok(None);
        } else if !is_essential {
            delay_retry();
        }
        lease.min_timeout = self.state_timeout;
        match lease.call(directory, job).await {
            Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                delay_retry();
                Err(error)
            }
            result => {
                Ok(result.map_err(|it| self.metrics.report_state_result(Err(it.into()))).ok())
            }
        }
    }

    /// Runs a job that is not essential on a worker of its own.
    pub(super) async fn run_state_job<J: Job>(&self, demand: Demand, job: &J) -> Option<J::Output> {
        let mut lease = self.scheduler.acquire_worker(&self.store.state_directory, demand).await;
        self.call_state_disk(&mut lease, job, false).await.ok()?
    }
}
