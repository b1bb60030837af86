//! Runs disk jobs so that a file that hangs costs no other.
//!
//! A thread cannot leave a hung call, but a process can be killed. So every job runs in a `worker`
//! process, which is killed when a call times out. The caller then repeats the job with a longer
//! timeout, in another lane of the `scheduler`.

mod queue;
mod scheduler;
mod worker;

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::timeout;

pub use self::scheduler::{Demand, JobClass, Lease, Scheduler};
pub use self::worker::{
    Job, JobError, ProgressReader, report_progress, run_encoded, serve_workers,
};

/// Runs `futures`, which use `scheduler`, and returns their results in order. The unfinished ones
/// fail once no call of any job has returned for `limit`.
pub async fn run_batch<T>(
    scheduler: &Scheduler,
    limit: Duration,
    futures: impl Iterator<Item = impl Future<Output = Result<T>>>,
) -> Vec<Result<T>> {
    let running: FuturesUnordered<_> =
        futures.enumerate().map(|(index, future)| async move { (index, future.await) }).collect();
    let indexes = 0..running.len();
    let stall = async { while timeout(limit, scheduler.progress.notified()).await.is_ok() {} };
    let mut results: HashMap<_, _> = running.take_until(stall).collect().await;
    let fail = || Err(anyhow!("the file or its disk hangs: no answer within {limit:?}"));
    indexes.map(|index| results.remove(&index).unwrap_or_else(fail)).collect()
}
