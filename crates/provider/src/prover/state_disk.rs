//! The daemon's access to the state directory. Proofs continue without it while it hangs.
//!
//! Each job has the directory itself as its path, so the scheduler tracks it as it does one file.

use std::pin::pin;
use std::time::Instant;

use anyhow::{Result, ensure};
use tokio::time::timeout;

use super::Prover;
use crate::disk::{Demand, Job, Lease};

impl Prover {
    /// An *essential* job, whose alternative is to hash a large file, is skipped only after such a job
    /// timed out. Each retry may leave a worker that cannot exit.
    fn check_state_disk(&self, is_essential: bool) -> Result<()> {
        let directory = &self.store.state_directory;
        let is_skipped = self.scheduler.get_hung_duration(directory).is_some()
            && (Instant::now() < *self.state_retry_times[usize::from(is_essential)].lock()
                || self.scheduler.is_probe_too_costly(directory));
        ensure!(!is_skipped, "the state directory hangs: {}", directory.display());
        Ok(())
    }

    /// Returns `None` if the job fails, or is skipped because the directory hangs.
    pub(super) async fn call_state_disk<J: Job>(
        &self,
        lease: &mut Lease,
        job: &J,
        is_essential: bool,
    ) -> Option<J::Output> {
        let directory = &self.store.state_directory;
        let retry_time = &self.state_retry_times[usize::from(is_essential)];
        let hung_duration = self.scheduler.get_hung_duration(directory);
        // A retry shows whether the outage has ended.
        let backoff = self.state_timeout + hung_duration.unwrap_or_default() / 2;
        let delay_retry = || *retry_time.lock() = Instant::now() + backoff;
        let call = async {
            self.check_state_disk(is_essential)?;
            // Essential jobs run concurrently, and the others retry one at a time.
            (!is_essential).then(delay_retry);
            lease.min_timeout = self.state_timeout;
            Ok(lease.call(directory, job).await.inspect_err(|_| delay_retry())?)
        };
        call.await.map_err(|error| self.metrics.report_state_result(Err(error))).ok()
    }

    /// Runs a job that is not essential on a worker of its own. A dead mount may never get one.
    pub(super) async fn run_state_job<J: Job>(&self, demand: Demand, job: &J) -> Option<J::Output> {
        let mut acquisition =
            pin!(self.scheduler.acquire_worker(&self.store.state_directory, demand));
        loop {
            self.check_state_disk(false)
                .map_err(|error| self.metrics.report_state_result(Err(error)))
                .ok()?;
            if let Ok(mut lease) = timeout(self.state_timeout, &mut acquisition).await {
                return self.call_state_disk(&mut lease, job, false).await;
            }
        }
    }
}
