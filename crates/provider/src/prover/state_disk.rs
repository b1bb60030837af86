//! The daemon's access to the state directory. Proofs continue without it while it hangs.
//!
//! Each job has the directory itself as its path, so the scheduler tracks it as it does one file.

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
    ) -> Option<J::Output> {
        let directory = &self.store.state_directory;
        let retry_time = &self.state_retry_times[usize::from(is_essential)];
        let hung_duration = self.scheduler.get_hung_duration(directory);
        // A retry shows whether the outage has ended. Each may leave a worker that cannot exit.
        let backoff = self.state_timeout + hung_duration.unwrap_or_default() / 2;
        let delay_retry = || *retry_time.lock() = Instant::now() + backoff;
        let result = if hung_duration.is_some() && Instant::now() < *retry_time.lock() {
            Err(anyhow!("the state directory hangs: {}", directory.display()))
        } else {
            // Essential jobs run concurrently, and the others retry one at a time.
            (!is_essential).then(delay_retry);
            lease.min_timeout = self.state_timeout;
            lease.call(directory, job).await.inspect_err(|_| delay_retry()).map_err(Into::into)
        };
        result.map_err(|error| self.metrics.report_state_result(Err(error))).ok()
    }

    /// Runs a job that is not essential on a worker of its own.
    pub(super) async fn run_state_job<J: Job>(&self, demand: Demand, job: &J) -> Option<J::Output> {
        let mut lease = self.scheduler.acquire_worker(&self.store.state_directory, demand).await;
        self.call_state_disk(&mut lease, job, false).await
    }
}
