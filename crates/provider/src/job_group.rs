//! Runs many short jobs with few round trips, each of which costs more than reading a small file.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Error, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use proofledger_types::Round;

use crate::disk::{Demand, Job, Scheduler, report_progress};
use crate::wire_path::WirePath;

const GROUP_SIZE: usize = 32;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct JobGroup<J>(Vec<(WirePath, J)>);

impl<J: Job> Job for JobGroup<J> {
    type Output = Vec<Result<J::Output, String>>;

    fn run(self, _: &Arc<Path>) -> Result<Self::Output> {
        let results = self.0.into_iter().map(|(path, job)| job.run(&path));
        let results = results.map(|result| result.map_err(|error| format!("{error:#}")));
        Ok(results.inspect(|_| report_progress()).collect())
    }
}

/// Returns the results in the order of `jobs`. The jobs of a group that times out are repeated one
/// by one, so that a hung file fails no other.
pub async fn run_short_jobs<J: Job + Clone>(
    scheduler: &Arc<Scheduler>,
    timeout: Duration,
    jobs: &[(WirePath, J)],
) -> Vec<Result<J::Output>> {
    let demand = Demand::new_short(Round::MAX);
    let run_group = async |group: &[(WirePath, J)]| {
        let directory: Arc<Path> = group[0].0.parent().unwrap_or(Path::new("")).into();
        let mut lease = scheduler.acquire_worker(&directory, demand).await;
        lease.call(&directory, &JobGroup(group.to_vec())).await.unwrap_or_default()
    };
    let mut results = Vec::with_capacity(jobs.len());
    let groups = jobs.chunks(GROUP_SIZE).map(run_group);
    let outputs = join_all(groups.map(|group| scheduler.run_until_stall(timeout, group))).await;
    for (group, output) in jobs.chunks(GROUP_SIZE).zip(outputs) {
        let mut output = output.unwrap_or_default().into_iter();
        results.extend(group.iter().map(|_| output.next()));
    }
    let finish_job = async |((path, job), result): (&(WirePath, J), Option<Result<_, String>>)| {
        if let Some(result) = result {
            return result.map_err(Error::msg);
        }
        let job = scheduler.run_job(path, demand, job);
        Ok(Box::pin(scheduler.run_until_stall(timeout, job)).await??)
    };
    join_all(jobs.iter().zip(results).map(finish_job)).await
}
