//! The daemon's access to the state directory, and to the copies of its summaries. Proofs continue
//! without such a directory while it hangs.
//!
//! Each job has the directory itself as its path, so the scheduler tracks it as it does one file.

use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::Prover;
use crate::disk::{Demand, Job, Lease};

/// A directory of files that the daemon can rebuild.
pub(super) struct CacheDisk {
    pub directory: Arc<Path>,
    /// While it hangs, jobs are skipped until then: the other jobs, and the essential ones.
    retry_times: [Mutex<Instant>; 2],
}

impl CacheDisk {
    pub fn new(directory: &Path) -> Self {
        Self { directory: directory.into(), retry_times: [Instant::now(); 2].map(Mutex::new) }
    }
}

impl Prover {
    /// An *essential* job, whose alternative is to hash a large file, is skipped only after such a job
    /// timed out. Each retry may leave a worker that cannot exit.
    fn check_disk(&self, disk: &CacheDisk, is_essential: bool) -> Result<()> {
        let directory = &disk.directory;
        let is_skipped = self.scheduler.get_hung_duration(directory).is_some()
            && (Instant::now() < *disk.retry_times[usize::from(is_essential)].lock()
                || self.scheduler.is_probe_too_costly(directory));
        ensure!(!is_skipped, "the state directory hangs: {}", directory.display());
        Ok(())
    }

    /// Also fails if the job is skipped because the directory hangs.
    pub(super) async fn call_disk<J: Job>(
        &self,
        disk: &CacheDisk,
        lease: &mut Lease,
        job: &J,
        is_essential: bool,
    ) -> Result<J::Output> {
        let retry_time = &disk.retry_times[usize::from(is_essential)];
        let hung_duration = self.scheduler.get_hung_duration(&disk.directory);
        // A retry shows whether the outage has ended.
        let backoff = self.state_timeout + hung_duration.unwrap_or_default() / 2;
        let delay_retry = || *retry_time.lock() = Instant::now() + backoff;
        self.check_disk(disk, is_essential)?;
        // Essential jobs run concurrently, and the others retry one at a time.
        (!is_essential).then(delay_retry);
        lease.min_timeout = self.state_timeout;
        Ok(lease.call(&disk.directory, job).await.inspect_err(|_| delay_retry())?)
    }

    /// Runs a job that is not essential on a worker of its own. A dead mount may never get one.
    pub(super) async fn run_disk_job<J: Job>(
        &self,
        disk: &CacheDisk,
        demand: Demand,
        job: &J,
    ) -> Result<J::Output> {
        let mut acquisition = pin!(self.scheduler.acquire_worker(&disk.directory, demand));
        loop {
            self.check_disk(disk, false)?;
            if let Ok(mut lease) = timeout(self.state_timeout, &mut acquisition).await {
                return self.call_disk(disk, &mut lease, job, false).await;
            }
        }
    }

    /// Reports a failure, and then returns `None`.
    pub(super) async fn run_state_job<J: Job>(&self, demand: Demand, job: &J) -> Option<J::Output> {
        let result = self.run_disk_job(&self.state_disk, demand, job).await;
        result.map_err(|error| self.metrics.report_state_result(Err(error))).ok()
    }
}
