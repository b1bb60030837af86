//! Lends workers to jobs, and kills those whose calls time out.

use std::collections::HashMap;
use std::mem::take;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use parking_lot::Mutex;
use procfs::process::Process;
use proofledger_types::Round;
use tokio::sync::{Notify, oneshot, watch};

use super::queue::{FairQueue, Rank};
use super::worker::{Job, JobError, Launcher, Worker};
use crate::metrics::Metrics;

/// The workers and the timeout factor of each lane, for short and then for long jobs. A job moves to
/// the next lane after a timeout. Lanes share no workers, so retries delay no first attempt.
const LANES: [(usize, u32); 9] =
    [(64, 1), (16, 4), (8, 16), (4, 64), (4, 256), (4, 1024), (8, 64), (2, 256), (2, 1024)];
const FIRST_LANES: [usize; 2] = [JobClass::Short as usize, JobClass::Long as usize];
/// The factor multiplies four times the recent latency, within these limits, so that a disk that is
/// only slow loses no work.
const MIN_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_TIMEOUT: Duration = Duration::from_secs(5);
/// Includes the killed workers that cannot exit.
const MAX_WORKERS: usize = 4096;
/// The idle workers that are kept for when no further one can start. They serve only first attempts,
/// and a mount gets a third of them, so that a dead device cannot take all.
const RESERVED_WORKERS: usize = 12;

/// The value is the first lane.
#[derive(Clone, Copy)]
pub enum JobClass {
    /// Reads a few chunks, a small file or a directory.
    Short = 0,
    /// Reads all of a large file.
    Long = 6,
}

#[derive(Clone, Copy)]
pub struct Demand {
    lane: usize,
    deadline_round: Round,
}

impl Demand {
    pub fn new(class: JobClass, deadline_round: Round) -> Self {
        Self { lane: class as usize, deadline_round }
    }

    pub fn record_timeout(&mut self) {
        self.lane += usize::from(!FIRST_LANES.contains(&((self.lane + 1) % LANES.len())));
    }
}

/// A path on which a call was slow or timed out.
#[derive(Default)]
struct SlowPath {
    /// That of the last job, or the maximum if it timed out.
    duration: Duration,
    hung_since: Option<Instant>,
    is_used: bool,
    /// Each killed worker that has not left its call on this path holds a receiver.
    killed_workers: watch::Sender<()>,
}

#[derive(Default)]
struct State {
    queues: [FairQueue; LANES.len()],
    running_counts: [usize; LANES.len()],
    /// The queued jobs, by sequence number.
    waiters: HashMap<u64, oneshot::Sender<Worker>>,
    next_sequence: u64,
    idle_workers: Vec<Worker>,
    worker_count: usize,
    /// Empty until a fork fails. Each reserved worker in use holds the token of its mount point.
    mounts: HashMap<PathBuf, Arc<()>>,
    slow_paths: HashMap<Arc<Path>, SlowPath>,
    /// A moving average of the longest call of each job.
    latency: Duration,
}

impl State {
    fn grant_workers(&mut self) {
        for (lane, queue) in self.queues.iter_mut().enumerate().rev() {
            let (mut capacity, is_first) = (LANES[lane].0, FIRST_LANES.contains(&lane));
            if !self.mounts.is_empty() && !is_first {
                // Workers are scarce. Retries go first, but leave two thirds to first attempts.
                capacity = (capacity * self.worker_count / 128).clamp(1, capacity);
            }
            while self.running_counts[lane] < capacity
                && let Some((rank, path)) = queue.get_next_task()
            {
                let mut token = None;
                if self.idle_workers.len() <= RESERVED_WORKERS {
                    token = path.ancestors().find_map(|ancestor| self.mounts.get(ancestor));
                    let share = token.filter(|_| is_first).map(Arc::strong_count);
                    if share.is_none_or(|count| count > RESERVED_WORKERS / 3) {
                        break;
                    }
                }
                let Some(mut worker) = self.idle_workers.pop() else { return };
                worker.mount_token = token.cloned();
                queue.start_task(&path, rank);
                // A lease leaves the queue before it drops its receiver.
                self.waiters.remove(&rank.sequence).map(|sender| sender.send(worker));
                self.running_counts[lane] += 1;
            }
        }
    }

    fn compute_timeout(&self) -> Duration {
        (self.latency * 4).clamp(MIN_TIMEOUT, MAX_TIMEOUT)
    }

    /// `hung_since` is present if the call has timed out.
    fn record_call(&mut self, path: &Arc<Path>, duration: Duration, hung_since: Option<Instant>) {
        if duration >= MIN_TIMEOUT || self.slow_paths.contains_key(path) {
            let slow = self.slow_paths.entry(path.clone()).or_default();
            slow.hung_since = hung_since.and(slow.hung_since).or(hung_since);
            (slow.duration, slow.is_used) = (duration, true);
        }
    }
}

#[derive(Default)]
pub struct Scheduler {
    state: Mutex<State>,
    /// Notified whenever a call returns.
    pub(super) progress: Notify,
}

impl Scheduler {
    /// The process of `build_command` calls [`super::serve_workers`].
    pub fn start(build_command: fn() -> Command) -> anyhow::Result<Arc<Self>> {
        let launcher = Launcher::start(build_command).context("cannot start the disk workers")?;
        let scheduler = Arc::new(Self::default());
        tokio::spawn(scheduler.clone().fork_workers(launcher));
        Ok(scheduler)
    }

    /// Keeps one idle worker beyond the reserve.
    async fn fork_workers(self: Arc<Self>, mut launcher: Launcher) {
        // Each worker takes a descriptor, and sockets need the other half.
        let max_count = MAX_WORKERS.min(crate::raise_descriptor_limit() / 2);
        loop {
            if self.state.lock().idle_workers.len() <= RESERVED_WORKERS {
                if self.state.lock().worker_count < max_count
                    && let Ok(worker) = launcher.fork_worker().await
                {
                    self.state.lock().worker_count += 1;
                    self.update_state(|state| state.idle_workers.push(worker));
                    continue;
                }
                // Unlike `stat`, the mount table cannot hang.
                let mounts = Process::myself().and_then(|process| process.mountinfo());
                let paths = mounts.into_iter().flatten().map(|mount| mount.mount_point);
                for path in paths.chain(["/".into(), "".into()]) {
                    self.update_state(|state| _ = state.mounts.entry(path).or_default());
                }
            }
            tokio::time::sleep(MIN_TIMEOUT / 4).await;
        }
    }

    fn update_state<R>(&self, update: impl FnOnce(&mut State) -> R) -> R {
        let state = &mut *self.state.lock();
        let output = update(state);
        state.grant_workers();
        output
    }

    /// Waits until the workers that were killed in `path` have exited, so that it holds no more.
    pub async fn wait_for_exits(&self, path: &Path) {
        let sender = self.state.lock().slow_paths.get(path).map(|slow| slow.killed_workers.clone());
        sender.unwrap_or_default().closed().await;
    }

    pub async fn acquire_worker(self: &Arc<Self>, path: &Arc<Path>, demand: Demand) -> Lease {
        let (Demand { lane, deadline_round }, (sender, receiver)) = (demand, oneshot::channel());
        let rank = self.update_state(|state| {
            let duration = state.slow_paths.get(path).map_or(Duration::ZERO, |slow| slow.duration);
            let rank = Rank { deadline_round, duration, sequence: state.next_sequence };
            state.next_sequence += 1;
            state.waiters.insert(rank.sequence, sender);
            state.queues[lane].push_task(path, rank);
            rank
        });
        let (scheduler, path) = (self.clone(), path.clone());
        let mut lease = Lease { scheduler, path, lane, rank, receiver, worker: None };
        lease.worker = (&mut lease.receiver).await.ok();
        lease
    }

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

    /// Returns for how long the calls on `path` have timed out, if the last one did.
    pub fn get_hung_duration(&self, path: &Path) -> Option<Duration> {
        Some(self.state.lock().slow_paths.get(path)?.hung_since?.elapsed())
    }

    /// Forgets the paths that had no call since the previous time.
    pub fn remove_unused_paths(&self) {
        let slow_paths = &mut self.state.lock().slow_paths;
        slow_paths.retain(|_, slow| take(&mut slow.is_used) || !slow.killed_workers.is_closed());
    }

    /// Updates the gauges. Returns for how long the calls on one path have timed out, at most.
    pub fn update_metrics(&self, metrics: &Metrics) -> Option<(Duration, Arc<Path>)> {
        let state = self.state.lock();
        let active_count: usize = FIRST_LANES.map(|lane| state.running_counts[lane]).iter().sum();
        let stalled_count = state.worker_count - state.idle_workers.len() - active_count;
        let hung =
            state.slow_paths.iter().filter_map(|(path, slow)| Some((slow.hung_since?, path)));
        metrics.queued_disk_tasks.set(state.waiters.len() as u64);
        metrics.stalled_disk_tasks.set(stalled_count as u64);
        metrics.failed_probes.set(hung.clone().count() as u64);
        hung.min().map(|(time, path)| (time.elapsed(), path.clone()))
    }
}

/// The use of one worker. Dropping it before a call has returned kills the worker.
pub struct Lease {
    scheduler: Arc<Scheduler>,
    path: Arc<Path>,
    lane: usize,
    rank: Rank,
    receiver: oneshot::Receiver<Worker>,
    worker: Option<Worker>,
}

impl Lease {
    pub async fn call<J: Job>(&mut self, path: &Arc<Path>, job: &J) -> Result<J::Output, JobError> {
        let limit = self.scheduler.state.lock().compute_timeout() * LANES[self.lane].1;
        self.call_with_timeout(path, job, limit).await
    }

    /// `limit` applies to each system call. After a timeout, every further job fails too.
    pub async fn call_with_timeout<J: Job>(
        &mut self,
        path: &Arc<Path>,
        job: &J,
        limit: Duration,
    ) -> Result<J::Output, JobError> {
        let worker = self.worker.as_mut().filter(|worker| worker.call_path.is_none());
        let (worker, started_at) = (worker.ok_or(JobError::TimedOut)?, Instant::now());
        let (mut progress_at, mut longest_call) = (started_at, Duration::ZERO);
        let record_progress = || {
            (longest_call, progress_at) = (longest_call.max(progress_at.elapsed()), Instant::now());
            self.scheduler.progress.notify_one();
        };
        let result = worker.run_job(path, job, limit, record_progress).await;
        let result = result.context("the disk worker has exited")?;
        let state = &mut self.scheduler.state.lock();
        if let Err(JobError::TimedOut) = result {
            state.record_call(path, Duration::MAX, Some(progress_at));
        } else {
            // One call that returns after a long hang must not hide the next hang.
            let sample = longest_call.min(2 * state.compute_timeout());
            state.latency = (state.latency * 15 + sample) / 16;
            state.record_call(path, started_at.elapsed(), None);
        }
        result
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let (scheduler, path, lane) = (self.scheduler.clone(), self.path.clone(), self.lane);
        self.scheduler.update_state(|state| {
            let Some(mut worker) = self.worker.take().or(self.receiver.try_recv().ok()) else {
                state.waiters.remove(&self.rank.sequence);
                return state.queues[lane].remove_task(&path, self.rank);
            };
            state.running_counts[lane] -= 1;
            let Some(call_path) = worker.call_path.take() else {
                worker.mount_token = None;
                state.queues[lane].release_worker(&path);
                return state.idle_workers.push(worker);
            };
            let receiver =
                state.slow_paths.entry(call_path).or_default().killed_workers.subscribe();
            tokio::spawn(async move {
                drop((worker.kill().await, receiver));
                scheduler.state.lock().worker_count -= 1;
                scheduler.update_state(|state| state.queues[lane].release_worker(&path));
            });
        });
    }
}

#[cfg(test)]
mod tests;
