//! Runs disk jobs so that a file that hangs costs no other.
//!
//! A thread cannot leave a hung call, but a process can be killed. So every job runs in a `worker`
//! process, which is killed when a call times out. The caller then repeats the job with a longer
//! timeout, in another lane of the `scheduler`.

mod queue;
mod scheduler;
mod worker;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures::stream::{FuturesUnordered, StreamExt};

pub use self::scheduler::{Demand, JobClass, Lease, Scheduler};
pub use self::worker::{
    Job, JobError, ProgressReader, report_progress, run_encoded, serve_workers,
};

/// Runs `futures`, which use `scheduler`, and returns their results in order. The unfinished ones
/// fail once no call of any job has returned for `timeout`.
pub async fn run_batch<T>(
    scheduler: &Scheduler,
    timeout: Duration,
    futures: impl Iterator<Item = impl Future<Output = Result<T>>>,
) -> Vec<Result<T>> {
    let mut running: FuturesUnordered<_> =
        futures.enumerate().map(|(index, future)| async move { (index, future.await) }).collect();
    let mut results: Vec<_> = (0..running.len()).map(|_| None).collect();
    let mut wait_duration = timeout;
    while !wait_duration.is_zero() && !running.is_empty() {
        match tokio::time::timeout(wait_duration, running.next()).await {
            Ok(Some((index, result))) => (results[index], wait_duration) = (Some(result), timeout),
            _ => wait_duration = timeout.saturating_sub(scheduler.get_idle_duration()),
        }
    }
    let fail = || Err(anyhow!("the file or its disk hangs: no answer within {timeout:?}"));
    results.into_iter().map(|result| result.unwrap_or_else(fail)).collect()
}

impl Scheduler {
    /// Repeats `job` until it does not time out.
    pub async fn run_job<J: Job>(
        self: &Arc<Self>,
        path: &Arc<Path>,
        mut demand: Demand,
        job: &J,
    ) -> Result<J::Output, JobError> {
        loop {
            self.wait_for_exits(path).await;
            match self.acquire_worker(path, demand).await.call(path, job).await {
                Err(JobError::TimedOut) => demand.record_timeout(),
                result => return result,
            }
        }
    }
}
