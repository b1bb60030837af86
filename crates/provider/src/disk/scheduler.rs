//! Lends workers to jobs, and kills those whose calls time out.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use parking_lot::Mutex;
use proofledger_types::Round;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::sleep;

use super::queue::{FairQueue, Rank};
use super::worker::{Job, JobError, Launcher, Worker};
use crate::metrics::Metrics;

/// The workers and the timeout factor of each lane, for short and then for long jobs. A job moves to
/// the next lane after a timeout. Lanes share no workers, so retries delay no first attempt.
const LANES: [(usize, u32); 9] =
    [(64, 1), (16, 4), (8, 16), (4, 64), (4, 256), (4, 1024), (8, 64), (2, 256), (2, 1024)];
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

fn is_first_lane(lane: usize) -> bool {
    [JobClass::Short, JobClass::Long].iter().any(|&class| class as usize == lane % LANES.len())
}

impl Demand {
    pub fn new(class: JobClass, deadline_round: Round) -> Self {
        Self { lane: class as usize, deadline_round }
    }

    pub fn record_timeout(&mut self) {
        self.lane += usize::from(!is_first_lane(self.lane + 1));
    }
}

/// A worker, with its mount's token if it was reserved.
type Grant = (Worker, Option<Arc<()>>);

/// A path on which a call was slow or timed out.
#[derive(Default)]
struct SlowPath {
    duration_class: u32,
    hung_since: Option<Instant>,
    is_used: bool,
    /// Each killed worker that has not left its call on this path holds a receiver.
    killed_workers: watch::Sender<()>,
}

#[derive(Default)]
struct State {
    queues: [FairQueue<oneshot::Sender<Grant>>; LANES.len()],
    running_counts: [usize; LANES.len()],
    queued_count: usize,
    next_sequence: u64,
    idle_workers: Vec<Worker>,
    worker_count: usize,
    /// Empty until a fork fails. Each reserved worker in use holds the token of its mount point.
    mounts: HashMap<PathBuf, Arc<()>>,
    slow_paths: HashMap<Arc<Path>, SlowPath>,
    /// A moving average of the longest call of each job.
    latency: Duration,
    progress_at: Option<Instant>,
}

impl State {
    fn grant_workers(&mut self) {
        for (lane, queue) in self.queues.iter_mut().enumerate().rev() {
            let mut capacity = LANES[lane].0;
            if !self.mounts.is_empty() && !is_first_lane(lane) {
                // Workers are scarce. Retries go first, but leave two thirds to first attempts.
                capacity = (capacity * self.worker_count / 128).clamp(1, capacity);
            }
            while self.running_counts[lane] < capacity
                && let Some(path) = queue.get_next_path().cloned()
            {
                let mut token = None;
                if self.idle_workers.len() <= RESERVED_WORKERS {
                    token = path.ancestors().find_map(|ancestor| self.mounts.get(ancestor));
                    let share = token.filter(|_| is_first_lane(lane)).map(Arc::strong_count);
                    if share.is_none_or(|count| count > RESERVED_WORKERS / 3) {
                        break;
                    }
                }
                let Some(worker) = self.idle_workers.pop() else { return };
                // A lease leaves the queue before it drops its receiver.
                queue.start_task(&path).map(|sender| sender.send((worker, token.cloned())));
                self.running_counts[lane] += 1;
                self.queued_count -= 1;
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
            let duration_class = (duration.div_duration_f32(MIN_TIMEOUT) as u32 + 1).ilog2();
            slow.duration_class = hung_since.map_or(duration_class, |_| u32::MAX);
            (slow.hung_since, slow.is_used) =
                (hung_since.and(slow.hung_since).or(hung_since), true);
        }
    }
}

#[derive(Default)]
pub struct Scheduler {
    state: Mutex<State>,
    worker_taken: Notify,
}

impl Scheduler {
    /// The process of `build_command` calls [`super::serve_workers`].
    pub fn start(build_command: fn() -> Command) -> anyhow::Result<Arc<Self>> {
        let launcher = Launcher::start(build_command()).context("cannot start the disk workers")?;
        let scheduler = Arc::new(Self::default());
        tokio::spawn(scheduler.clone().fork_workers(launcher, build_command));
        Ok(scheduler)
    }

    /// Keeps one idle worker beyond the reserve.
    async fn fork_workers(self: Arc<Self>, mut launcher: Launcher, build_command: fn() -> Command) {
        // Each worker takes a descriptor, and sockets need the other half.
        let max_count = MAX_WORKERS.min(crate::raise_descriptor_limit() / 2);
        loop {
            while self.state.lock().idle_workers.len() > RESERVED_WORKERS {
                self.worker_taken.notified().await;
            }
            if self.state.lock().worker_count < max_count {
                match launcher.fork_worker().await {
                    Ok(worker) => {
                        self.update_state(|state| {
                            (state.worker_count += 1, state.idle_workers.push(worker))
                        });
                        continue;
                    }
                    Err(error) if error.kind() != ErrorKind::BrokenPipe => {}
                    Err(_) => launcher = Launcher::start(build_command()).unwrap_or(launcher),
                }
            }
            // Unlike `stat`, the mount table cannot hang.
            let mounts = procfs::process::Process::myself().and_then(|process| process.mountinfo());
            let paths = mounts.into_iter().flatten().map(|mount| mount.mount_point);
            let paths = paths.chain(["/".into(), "".into()]);
            self.update_state(|state| {
                paths.for_each(|path| _ = state.mounts.entry(path).or_default())
            });
            sleep(MIN_TIMEOUT / 4).await;
        }
    }

    fn update_state<R>(&self, update: impl FnOnce(&mut State) -> R) -> R {
        let state = &mut *self.state.lock();
        let output = update(state);
        state.grant_workers();
        if state.idle_workers.len() <= RESERVED_WORKERS {
            self.worker_taken.notify_one();
        }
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
            let duration_class = state.slow_paths.get(path).map_or(0, |slow| slow.duration_class);
            let rank = Rank { deadline_round, duration_class, sequence: state.next_sequence };
            state.next_sequence += 1;
            state.queued_count += 1;
            state.queues[lane].push_task(path, rank, sender);
            rank
        });
        let (scheduler, path) = (self.clone(), path.clone());
        let mut lease =
            Lease { scheduler, path, lane, rank, receiver, grant: None, call_path: None };
        lease.grant = (&mut lease.receiver).await.ok();
        lease
    }

    pub fn is_hung(&self, path: &Path) -> bool {
        self.get_hung_duration(path).is_some()
    }

    /// Returns for how long the calls on `path` have timed out, if the last one did.
    pub fn get_hung_duration(&self, path: &Path) -> Option<Duration> {
        Some(self.state.lock().slow_paths.get(path)?.hung_since?.elapsed())
    }

    /// Forgets the paths that had no call since the previous time.
    pub fn remove_unused_paths(&self) {
        let slow_paths = &mut self.state.lock().slow_paths;
        slow_paths.retain(|_, slow| {
            std::mem::take(&mut slow.is_used) || !slow.killed_workers.is_closed()
        });
    }

    /// Returns the time since a call last returned.
    pub fn get_idle_duration(&self) -> Duration {
        self.state.lock().progress_at.map_or(Duration::MAX, |time| time.elapsed())
    }

    /// Updates the gauges. Returns for how long the calls on one path have timed out, at most.
    pub fn update_metrics(&self, metrics: &Metrics) -> Option<(Duration, Arc<Path>)> {
        let state = self.state.lock();
        let first_lanes = (0..LANES.len()).filter(|&lane| is_first_lane(lane));
        let active_count: usize = first_lanes.map(|lane| state.running_counts[lane]).sum();
        let stalled_count = state.worker_count - state.idle_workers.len() - active_count;
        let hung =
            state.slow_paths.iter().filter_map(|(path, slow)| Some((slow.hung_since?, path)));
        metrics.queued_disk_tasks.set(state.queued_count as u64);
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
    receiver: oneshot::Receiver<Grant>,
    grant: Option<Grant>,
    /// The path of the call that has not returned.
    call_path: Option<Arc<Path>>,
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
        let (Some((worker, _)), None) = (&mut self.grant, &self.call_path) else {
            return Err(JobError::TimedOut);
        };
        self.call_path = Some(path.clone());
        let message = "the disk worker has exited";
        worker.send_job(path, job).await.context(message)?;
        let (state, started_at) = (&self.scheduler.state, Instant::now());
        let (mut progress_at, mut longest_call) = (started_at, Duration::ZERO);
        while let Some(frame) = worker.receive_frame(limit).await.context(message)? {
            let mut state = state.lock();
            (longest_call, progress_at) = (longest_call.max(progress_at.elapsed()), Instant::now());
            state.progress_at = Some(progress_at);
            if !frame.is_empty() {
                // One call that returns after a long hang must not hide the next hang.
                let sample = longest_call.min(2 * state.compute_timeout());
                (state.latency, self.call_path) = ((state.latency * 15 + sample) / 16, None);
                state.record_call(path, started_at.elapsed(), None);
                drop(state);
                return borsh::from_slice(&frame).context(message)?;
            }
        }
        state.lock().record_call(path, MIN_TIMEOUT, Some(progress_at));
        Err(JobError::TimedOut)
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let (scheduler, path, lane) = (self.scheduler.clone(), self.path.clone(), self.lane);
        self.scheduler.update_state(|state| {
            let Some((worker, token)) = self.grant.take().or(self.receiver.try_recv().ok()) else {
                return state.queued_count -=
                    state.queues[lane].remove_task(&path, self.rank) as usize;
            };
            state.running_counts[lane] -= 1;
            let Some(call_path) = self.call_path.take() else {
                state.queues[lane].release_worker(&path);
                return state.idle_workers.push(worker);
            };
            let receiver =
                state.slow_paths.entry(call_path).or_default().killed_workers.subscribe();
            tokio::spawn(async move {
                drop((worker.kill().await, token, receiver));
                scheduler.state.lock().worker_count -= 1;
                scheduler.update_state(|state| state.queues[lane].release_worker(&path));
            });
        });
    }
}

#[cfg(test)]
mod tests;
