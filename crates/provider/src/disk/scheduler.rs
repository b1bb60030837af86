//! Lends workers to jobs, and kills those whose calls time out.

use std::collections::HashMap;
use std::io::{Error, ErrorKind, Result};
use std::mem::take;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use proofledger_types::Round;
use tokio::sync::{Notify, oneshot, watch};

use super::queue::{FairQueue, Rank};
use super::worker::{Job, Worker, start_launcher};
use crate::metrics::Metrics;

/// The workers and the timeout factor of each lane, for short and then for long jobs. A job moves to
/// the next lane after a timeout. Lanes share no workers, so retries delay no first attempt.
const LANES: [(usize, u32); 9] =
    [(64, 1), (16, 4), (8, 16), (4, 64), (4, 256), (4, 1024), (8, 64), (2, 256), (2, 1024)];
const FIRST_LANES: [usize; 2] = [0, 6];
/// The factor multiplies four times the recent latency, within these limits, so that a disk that is
/// only slow loses no work.
const MIN_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_TIMEOUT: Duration = Duration::from_secs(5);
/// Includes the killed workers that cannot exit.
const MAX_WORKERS: usize = 4096;
/// The idle workers that a retry leaves to first attempts.
const RETRY_RESERVE: usize = 6;

#[derive(Clone, Copy)]
pub struct Demand {
    lane: usize,
    deadline_round: Round,
}

impl Demand {
    /// The job reads a few chunks, a small file or a directory.
    pub fn new_short(deadline_round: Round) -> Self {
        Self { lane: FIRST_LANES[0], deadline_round }
    }

    /// The job reads all of a large file.
    pub fn new_long(deadline_round: Round) -> Self {
        Self { lane: FIRST_LANES[1], deadline_round }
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
    /// The queued jobs, with their keys, by sequence number.
    waiters: HashMap<u64, (Arc<Path>, oneshot::Sender<Worker>)>,
    next_sequence: u64,
    idle_workers: Vec<Worker>,
    worker_count: usize,
    mount_ids: HashMap<PathBuf, i32>,
    slow_paths: HashMap<Arc<Path>, SlowPath>,
    /// Four times a moving average of the time between two frames of a worker.
    timeout: Duration,
    last_frame_at: Option<Instant>,
}

#[derive(Default)]
pub struct Scheduler {
    state: Mutex<State>,
    /// Notified while a job waits for a further worker.
    shortage: Notify,
}

impl Scheduler {
    /// The process of `build_command` calls [`super::serve_workers`]. Workers start on demand.
    pub fn start(build_command: fn() -> Command) -> Result<Arc<Self>> {
        let mut launcher = start_launcher(build_command())?;
        // Each worker takes a descriptor, and sockets need the other half.
        let max_count = MAX_WORKERS.min(crate::raise_descriptor_limit() / 2);
        let scheduler = Arc::new(Self::default());
        scheduler.refresh_paths();
        let output = scheduler.clone();
        tokio::spawn(async move {
            loop {
                scheduler.shortage.notified().await;
                if scheduler.state.lock().worker_count < max_count {
                    let result = Worker::fork(&launcher).await;
                    if result.as_ref().is_err_and(|error| error.kind() == ErrorKind::BrokenPipe) {
                        launcher = start_launcher(build_command()).unwrap_or(launcher);
                    } else if result.is_err() {
                        tokio::time::sleep(MIN_TIMEOUT / 4).await;
                    }
                    scheduler.state.lock().worker_count += usize::from(result.is_ok());
                    scheduler.update_state(|state| state.idle_workers.extend(result));
                }
            }
        });
        Ok(output)
    }

    /// Calls `update`, and starts the jobs that then may. The more workers a mount holds, the more
    /// idle ones it must leave. So when forks fail, a dead device cannot take the last ones, and it
    /// blocks no lane, because the mount that holds the fewest is first in each queue.
    fn update_state<R>(&self, update: impl FnOnce(&mut State) -> R) -> R {
        let state = &mut *self.state.lock();
        let output = update(state);
        for (lane, queue) in state.queues.iter_mut().enumerate() {
            let reserve = if FIRST_LANES.contains(&lane) { 0 } else { RETRY_RESERVE };
            while state.running_counts[lane] < LANES[lane].0
                && let Some((rank, share)) = queue.get_next_task()
            {
                if state.idle_workers.len() <= reserve + 4 * (share + 1).ilog2() as usize {
                    self.shortage.notify_one();
                    break;
                }
                let (key, sender) = state.waiters.remove(&rank.sequence).expect("it is queued");
                queue.update_task(&key, rank, false, 1);
                // A lease leaves the queue before it drops its receiver.
                let _ = sender.send(state.idle_workers.pop().expect("a worker is idle"));
                state.running_counts[lane] += 1;
            }
        }
        output
    }

    /// Waits until the workers that were killed in `path` have exited, so that it holds no more.
    pub async fn wait_for_exits(&self, path: &Path) {
        let sender = self.state.lock().slow_paths.get(path).map(|slow| slow.killed_workers.clone());
        sender.unwrap_or_default().closed().await;
    }

    pub async fn acquire_worker(self: &Arc<Self>, path: &Path, demand: Demand) -> Lease {
        let (Demand { lane, deadline_round }, (sender, receiver)) = (demand, oneshot::channel());
        let (key, rank) = self.update_state(|state| {
            let mount_id = path.ancestors().find_map(|ancestor| state.mount_ids.get(ancestor));
            let key = format!("{}/{}", mount_id.unwrap_or(&0), path.display());
            let key = Arc::<Path>::from(key.as_ref());
            let duration = state.slow_paths.get(path).map_or(Duration::ZERO, |slow| slow.duration);
            let rank = Rank { deadline_round, duration, sequence: state.next_sequence };
            state.next_sequence += 1;
            state.waiters.insert(rank.sequence, (key.clone(), sender));
            state.queues[lane].update_task(&key, rank, true, 0);
            (key, rank)
        });
        let (scheduler, min_timeout) = (self.clone(), Duration::ZERO);
        let mut lease = Lease { scheduler, key, lane, rank, receiver, worker: None, min_timeout };
        lease.worker = (&mut lease.receiver).await.ok();
        lease
    }

    /// Repeats `job` until it does not time out.
    pub async fn run_job<J: Job>(
        self: &Arc<Self>,
        path: &Arc<Path>,
        mut demand: Demand,
        job: &J,
    ) -> Result<J::Output> {
        loop {
            self.wait_for_exits(path).await;
            match self.acquire_worker(path, demand).await.call(path, job).await {
                Err(error) if error.kind() == ErrorKind::TimedOut => demand.record_timeout(),
                result => return result,
            }
        }
    }

    /// Runs `job`, and fails once no call of any job has returned for `limit`.
    pub async fn run_until_stall<F: Future>(&self, limit: Duration, job: F) -> Result<F::Output> {
        let (mut job, mut silence) = (std::pin::pin!(job), Duration::ZERO);
        while silence < limit {
            if let Ok(output) = tokio::time::timeout(limit - silence, &mut job).await {
                return Ok(output);
            }
            silence = self.state.lock().last_frame_at.map_or(limit, |time| time.elapsed());
        }
        Err(Error::other(format!("the file or its disk hangs: no answer within {limit:?}")))
    }

    /// Returns for how long the calls on `path` have timed out, if the last one did.
    pub fn get_hung_duration(&self, path: &Path) -> Option<Duration> {
        Some(self.state.lock().slow_paths.get(path)?.hung_since?.elapsed())
    }

    /// Forgets the paths that had no call since the previous time, and reads the mount table, which
    /// unlike `stat` cannot hang.
    pub fn refresh_paths(&self) {
        let mounts = procfs::process::Process::myself().and_then(|process| process.mountinfo());
        let State { mount_ids, slow_paths, .. } = &mut *self.state.lock();
        *mount_ids = mounts.into_iter().flatten().map(|it| (it.mount_point, it.mnt_id)).collect();
        slow_paths.retain(|_, slow| take(&mut slow.is_used) || !slow.killed_workers.is_closed());
    }

    /// Updates the gauges. Returns for how long the calls on one path have timed out, at most.
    pub fn update_metrics(&self, metrics: &Metrics) -> Option<(Duration, Arc<Path>)> {
        let state = self.state.lock();
        let active_count: usize = FIRST_LANES.map(|lane| state.running_counts[lane]).iter().sum();
        let stalled_count = state.worker_count - state.idle_workers.len() - active_count;
        let hung =
            state.slow_paths.iter().filter_map(|(path, slow)| Some((slow.hung_since?, path)));
        metrics.disk_workers.set(state.worker_count as u64);
        metrics.queued_disk_tasks.set(state.waiters.len() as u64);
        metrics.stalled_disk_tasks.set(stalled_count as u64);
        metrics.failed_probes.set(hung.clone().count() as u64);
        hung.min().map(|(time, path)| (time.elapsed(), path.clone()))
    }
}

/// The use of one worker. Dropping it before a call has returned kills the worker.
pub struct Lease {
    scheduler: Arc<Scheduler>,
    /// Its path in the queue, which starts with the identifier of the mount.
    key: Arc<Path>,
    lane: usize,
    rank: Rank,
    receiver: oneshot::Receiver<Worker>,
    worker: Option<Worker>,
    /// Applies to the next call only.
    pub min_timeout: Duration,
}

impl Lease {
    /// Fails with `TimedOut` if a system call hangs, and then for every further job too.
    pub async fn call<J: Job>(&mut self, path: &Arc<Path>, job: &J) -> Result<J::Output> {
        let worker = self.worker.as_mut().filter(|worker| worker.call_path.is_none());
        let (worker, started_at) = (worker.ok_or(ErrorKind::TimedOut)?, Instant::now());
        let timeout = self.scheduler.state.lock().timeout.clamp(MIN_TIMEOUT, MAX_TIMEOUT);
        let record_latency = |latency: Duration| {
            let state = &mut self.scheduler.state.lock();
            // One call that returns after a long hang must not hide the next hang.
            state.timeout = (state.timeout * 15 + latency.min(2 * timeout) * 4) / 16;
            state.last_frame_at = Some(Instant::now());
        };
        let limit = take(&mut self.min_timeout).max(timeout * LANES[self.lane].1);
        let result = worker.run_job(path, job, limit, record_latency).await;
        let is_hung = result.as_ref().is_err_and(|error| error.kind() == ErrorKind::TimedOut);
        let duration = if is_hung { Duration::MAX } else { started_at.elapsed() };
        let slow_paths = &mut self.scheduler.state.lock().slow_paths;
        if duration >= MIN_TIMEOUT || slow_paths.contains_key(path) {
            let slow = slow_paths.entry(path.clone()).or_default();
            slow.hung_since = is_hung.then(|| slow.hung_since.unwrap_or_else(Instant::now));
            (slow.duration, slow.is_used) = (duration, true);
        }
        result
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let Self { lane, rank, .. } = *self;
        let (scheduler, key) = (self.scheduler.clone(), self.key.clone());
        self.scheduler.update_state(|state| {
            let Some(mut worker) = self.worker.take().or(self.receiver.try_recv().ok()) else {
                state.waiters.remove(&rank.sequence);
                return state.queues[lane].update_task(&key, rank, false, 0);
            };
            state.running_counts[lane] -= 1;
            let release = move |it: &mut State| it.queues[lane].update_task(&key, rank, false, -1);
            let Some(path) = worker.call_path.take() else {
                state.idle_workers.push(worker);
                return release(state);
            };
            let receiver = state.slow_paths.entry(path).or_default().killed_workers.subscribe();
            tokio::spawn(async move {
                drop((worker.kill().await, receiver));
                scheduler.state.lock().worker_count -= 1;
                scheduler.update_state(release);
            });
        });
    }
}

#[cfg(test)]
mod tests;
