//! Lends workers to jobs, kills those whose calls time out, and remembers the paths of such calls.

use std::collections::HashMap;
use std::io::{Error, ErrorKind, Result};
use std::mem::take;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use proofledger_types::Round;
use tokio::sync::{Notify, OwnedMutexGuard, oneshot, watch};
use tokio::time::{Instant, sleep};

use super::latency::MIN_TIMEOUT;
use super::mounts::MountTable;
use super::volumes::{Area, Class, Lane, MAX_TIMEOUT_COUNT, Rank, VolumeId, Volumes};
use super::worker::{Job, Launcher, Worker};
use crate::metrics::Metrics;

/// Includes the killed workers that cannot exit.
const MAX_WORKERS: usize = 4096;
/// A job is repeated if its worker dies, unless that happens this often.
const MAX_WORKER_DEATHS: u32 = 4;
/// When the CPU is short, each fork takes several time slices.
const MAX_CONCURRENT_FORKS: usize = 8;
/// Each timeout of a path multiplies the next one by this. A hash starts as if after three.
const TIMEOUT_FACTOR: u32 = 4;
/// How often waiting jobs notice a new mount, a due probe or a volume without workers.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The least time before a probe. It grows to a quarter of the outage, so that a volume that stays
/// dead for a day loses about 50 further workers.
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// A file of which only some ranges hang costs downloads at most this many workers.
const MAX_KILLED_EXCLUSIVE_WORKERS: usize = 3;

/// The lock of a path's exclusive jobs. Each of their killed workers holds a clone of its value.
type PathGate = tokio::sync::Mutex<Arc<()>>;
type PathPermit = OwnedMutexGuard<Arc<()>>;

#[derive(Clone, Copy)]
pub struct Demand {
    pub class: Class,
    deadline_round: Round,
    /// The timeouts of this job so far. A shorter job can clear those of its path.
    timeout_count: u32,
    pub min_timeout: Duration,
    /// Whether the job uses the state directory, which may be inside a slot directory.
    pub is_state: bool,
    /// Whether at most one such job may run in its path.
    pub is_exclusive: bool,
}

impl Demand {
    pub const fn new(class: Class, deadline_round: Round) -> Self {
        let (min_timeout, is_exclusive) = (Duration::ZERO, matches!(class, Class::Download));
        Self { class, deadline_round, timeout_count: 0, min_timeout, is_state: false, is_exclusive }
    }

    pub const fn with_min_timeout(self, min_timeout: Duration) -> Self {
        Self { min_timeout, ..self }
    }

    pub fn record_timeout(&mut self) {
        self.timeout_count = MAX_TIMEOUT_COUNT.min(self.timeout_count + 1);
    }
}

/// A path on which a call was slow or timed out.
#[derive(Default)]
struct SlowPath {
    /// That of the last call, or the maximum if it timed out.
    duration: Duration,
    /// The timeouts since the last call that returned, and the time of the first.
    timeout_count: u32,
    hung_since: Option<Instant>,
    is_used: bool,
    /// Present until the worker that was killed in this path has exited.
    killed_worker: Option<watch::Sender<()>>,
}

#[derive(Default)]
struct State {
    slot_directories: Vec<PathBuf>,
    mounts: MountTable,
    volumes: Volumes,
    slow_paths: HashMap<Arc<Path>, SlowPath>,
    /// See [`Scheduler::acquire_path_permit`].
    path_gates: HashMap<(VolumeId, Arc<Path>), Weak<PathGate>>,
    next_sequence: u64,
    idle_workers: Vec<Worker>,
    worker_count: usize,
    /// The further idle workers that some job needs.
    missing_count: usize,
    /// Whether the last attempt to add a worker has failed.
    is_at_limit: bool,
    last_frame_at: Option<Instant>,
    unreported_timeout_count: u64,
}

impl State {
    fn find_volume(&self, path: &Path, is_state: bool) -> VolumeId {
        let roots = self.slot_directories.iter().enumerate();
        let roots = roots.filter(|(_, root)| path.starts_with(root));
        let area = match roots.max_by_key(|(_, root)| root.as_os_str().len()) {
            _ if is_state => Area::State,
            Some((index, _)) => Area::Slots(index),
            None => Area::Outside,
        };
        VolumeId { area, mount_id: self.mounts.find_mount(path) }
    }

    fn is_root_volume(&self, id: VolumeId) -> bool {
        let Area::Slots(index) = id.area else { return false };
        self.mounts.find_mount(&self.slot_directories[index]) == id.mount_id
    }

    /// Forgets the hangs of the paths that another mount now serves, and makes every queued job look
    /// its volume up again.
    fn replace_mounts(&mut self, mounts: MountTable) {
        if mounts != self.mounts {
            self.slow_paths
                .retain(|path, _| mounts.list_mounts(path) == self.mounts.list_mounts(path));
            let lanes = self.volumes.0.values_mut().flat_map(|volume| volume.lanes.values_mut());
            lanes.for_each(|lane| lane.queue.clear());
            self.mounts = mounts;
        }
    }

    /// A job that is cancelled can leave a worker in a path before its call has timed out.
    fn is_hung(&self, path: &Path) -> bool {
        let slow = self.slow_paths.get(path);
        slow.is_some_and(|slow| slow.hung_since.is_some() || slow.killed_worker.is_some())
    }

    fn watch_killed_worker(&self, path: &Path) -> Option<watch::Receiver<()>> {
        Some(self.slow_paths.get(path)?.killed_worker.as_ref()?.subscribe())
    }

    fn start_jobs(&mut self) {
        loop {
            let lanes = self.volumes.list_ready_lanes(Instant::now());
            let idle_count = self.idle_workers.len();
            let count_needed = |&(id, lane): &_| self.volumes.count_needed_workers(id, lane);
            let Some(&(id, lane)) = lanes.iter().find(|it| count_needed(it) <= idle_count) else {
                let needed_count = lanes.iter().map(count_needed).sum::<usize>();
                self.missing_count = needed_count.saturating_sub(idle_count);
                return;
            };
            let worker = self.idle_workers.pop().expect("a job needs at least one");
            if !worker.is_alive() {
                self.worker_count -= 1;
                continue;
            }
            let lane = self.volumes.get_volume(id).get_lane(lane);
            lane.running_count += 1;
            // A lease leaves the queue before it drops its receiver.
            let _ = lane.queue.pop_first().expect("the lane is ready").1.send(worker);
        }
    }
}

#[derive(Default)]
pub struct Scheduler {
    state: Mutex<State>,
    /// Notified while `missing_count` is positive.
    shortage: Notify,
    worker_killed: Notify,
}

impl Scheduler {
    /// The process of `build_command` calls [`super::serve_workers`]. Workers start on demand.
    /// `slot_directories` are absolute.
    pub fn start(
        build_command: fn() -> Command,
        slot_directories: &[PathBuf],
    ) -> Result<Arc<Self>> {
        let launcher = Arc::new(Launcher::start(build_command)?);
        // Each worker takes a descriptor, and sockets need the other half.
        let max_count = MAX_WORKERS.min(crate::raise_descriptor_limit() / 2);
        Ok(Self::start_with(slot_directories, max_count, move || launcher.clone().fork_worker()))
    }

    fn start_with<F: Future<Output = Result<Worker>> + Send + 'static>(
        slot_directories: &[PathBuf],
        max_count: usize,
        fork_worker: impl Fn() -> F + Send + Sync + 'static,
    ) -> Arc<Self> {
        let scheduler = Arc::new(Self::default());
        scheduler.state.lock().slot_directories = slot_directories.to_vec();
        scheduler.refresh_mounts();
        tokio::spawn(scheduler.clone().add_workers(max_count, fork_worker));
        tokio::spawn(scheduler.clone().watch_mounts());
        scheduler
    }

    async fn add_workers<F: Future<Output = Result<Worker>>>(
        self: Arc<Self>,
        max_count: usize,
        fork_worker: impl Fn() -> F,
    ) {
        let add_worker = async |fork: F| {
            let result = fork.await;
            self.update_state(|state| {
                state.is_at_limit = result.is_err();
                state.worker_count += usize::from(result.is_ok());
                state.idle_workers.extend(result);
            });
        };
        loop {
            self.shortage.notified().await;
            let fork_count = {
                let mut state = self.state.lock();
                state.is_at_limit |= state.worker_count >= max_count;
                let limit = if state.is_at_limit { 1 } else { MAX_CONCURRENT_FORKS };
                state.missing_count.min(limit).min(max_count.saturating_sub(state.worker_count))
            };
            join_all((0..fork_count).map(|_| add_worker(fork_worker()))).await;
            if fork_count > 0 && self.state.lock().is_at_limit {
                sleep(MIN_TIMEOUT / 4).await;
            }
        }
    }

    /// While a worker cannot exit, notices a replaced mount and starts the probes that are due.
    async fn watch_mounts(self: Arc<Self>) {
        loop {
            self.worker_killed.notified().await;
            while self.state.lock().volumes.0.values().any(|volume| volume.killed_count > 0) {
                sleep(CHECK_INTERVAL).await;
                self.refresh_mounts();
            }
        }
    }

    fn refresh_mounts(&self) {
        let mounts = MountTable::read_table();
        self.update_state(|state| mounts.map(|mounts| state.replace_mounts(mounts)));
    }

    /// Calls `update`, and starts the jobs that then may.
    fn update_state<R>(&self, update: impl FnOnce(&mut State) -> R) -> R {
        let state = &mut *self.state.lock();
        let output = update(state);
        state.start_jobs();
        if state.missing_count > 0 {
            self.shortage.notify_one();
        }
        output
    }

    /// The timeouts of the lease's calls count for `path`. While that holds a worker that cannot exit,
    /// it gets a further one only as a probe.
    pub async fn acquire_worker(self: &Arc<Self>, path: &Arc<Path>, demand: Demand) -> Lease {
        let path_permit = self.acquire_path_permit(path, demand).await;
        loop {
            let killed_worker = self.state.lock().watch_killed_worker(path);
            let mut lease = match killed_worker {
                None => self.wait_in_queue(path, demand, false).await,
                Some(mut killed_worker) => tokio::select! {
                    biased;
                    _ = killed_worker.changed() => continue,
                    lease = async {
                        sleep(MIN_PROBE_INTERVAL).await;
                        self.wait_in_queue(path, demand, true).await
                    } => lease,
                },
            };
            let is_free = || self.state.lock().watch_killed_worker(path).is_none();
            if lease.worker.is_some() && (lease.lane == Lane::Probe || is_free()) {
                lease.path_permit = path_permit;
                return lease;
            }
        }
    }

    /// Exclusive jobs of one path run one at a time. While one of them has left a killed worker, downloads
    /// wait until another call on the path has returned, as after one lost read. So however many requests
    /// customers send, a dead file costs one worker, as its proof would.
    async fn acquire_path_permit(&self, path: &Arc<Path>, demand: Demand) -> Option<PathPermit> {
        if !demand.is_exclusive || demand.is_state {
            return None;
        }
        let gate = {
            let mut state = self.state.lock();
            let key = (state.find_volume(path, false), path.clone());
            let entry = state.path_gates.entry(key).or_default();
            let gate = entry.upgrade().unwrap_or_default();
            *entry = Arc::downgrade(&gate);
            gate
        };
        let permit = gate.lock_owned().await;
        loop {
            let killed_count = Arc::strong_count(&permit) - 1;
            let is_blocked = demand.class == Class::Download && self.is_hung(path);
            if killed_count == 0 || killed_count < MAX_KILLED_EXCLUSIVE_WORKERS && !is_blocked {
                return Some(permit);
            }
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// The result has no worker if the mounts have changed.
    async fn wait_in_queue(
        self: &Arc<Self>,
        path: &Arc<Path>,
        mut demand: Demand,
        is_probe: bool,
    ) -> Lease {
        let (sender, receiver) = oneshot::channel();
        let (volume_id, lane, rank) = self.update_state(|state| {
            if let Some(slow) = state.slow_paths.get_mut(path) {
                slow.is_used = true;
                demand.timeout_count = demand.timeout_count.max(slow.timeout_count);
            }
            let lane =
                if is_probe { Lane::Probe } else { Lane::new(demand.class, demand.timeout_count) };
            let rank = (demand.deadline_round, state.next_sequence);
            let volume_id = state.find_volume(path, demand.is_state);
            let is_root = state.is_root_volume(volume_id);
            let volume = state.volumes.get_volume(volume_id);
            (volume.is_used, volume.is_root) = (true, is_root);
            volume.get_lane(lane).queue.insert(rank, sender);
            state.next_sequence += 1;
            (volume_id, lane, rank)
        });
        let (scheduler, path) = (self.clone(), path.clone());
        let mut lease = Lease {
            scheduler,
            path,
            demand,
            volume_id,
            lane,
            rank,
            receiver,
            worker: None,
            path_permit: None,
        };
        lease.worker = (&mut lease.receiver).await.ok();
        lease
    }

    /// Repeats `job` until it does not time out.
    pub async fn run_job<J: Job>(
        self: &Arc<Self>,
        path: &Arc<Path>,
        demand: Demand,
        job: &J,
    ) -> Result<J::Output> {
        self.run_and_keep_lease(path, demand, job).await.0
    }

    /// Like [`Self::run_job`], and also returns the lease of the last attempt.
    pub async fn run_and_keep_lease<J: Job>(
        self: &Arc<Self>,
        path: &Arc<Path>,
        mut demand: Demand,
        job: &J,
    ) -> (Result<J::Output>, Lease) {
        let mut death_count = 0;
        loop {
            let mut lease = self.acquire_worker(path, demand).await;
            match lease.call(path, job).await {
                Err(error) if error.kind() == ErrorKind::TimedOut => demand.record_timeout(),
                Err(error)
                    if error.kind() == ErrorKind::BrokenPipe && death_count < MAX_WORKER_DEATHS =>
                {
                    // The other workers may be dying too.
                    drop(lease);
                    death_count += 1;
                    sleep(MIN_TIMEOUT * death_count).await;
                }
                result => return (result, lease),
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

    /// Returns the volume of the slot file at `path`.
    pub fn find_volume(&self, path: &Path) -> VolumeId {
        self.state.lock().find_volume(path, false)
    }

    /// Records that the volume of `path` has files, and gives it its share even before its first job.
    pub fn add_volume(&self, path: &Path, is_state: bool) {
        let mut state = self.state.lock();
        let volume_id = state.find_volume(path, is_state);
        let volume = state.volumes.get_volume(volume_id);
        (volume.is_used, volume.has_files) = (true, true);
    }

    /// Returns whether the last call on `path` has timed out, or has not returned since it was killed.
    pub fn is_hung(&self, path: &Path) -> bool {
        self.state.lock().is_hung(path)
    }

    /// Returns for how long the calls on `path` have timed out, if the last one did.
    pub fn get_hung_duration(&self, path: &Path) -> Option<Duration> {
        Some(self.state.lock().slow_paths.get(path)?.hung_since?.elapsed())
    }

    /// Returns the duration of the last call on `path`: zero if it was fast, and the maximum if it hung.
    pub fn get_job_duration(&self, path: &Path) -> Duration {
        self.state.lock().slow_paths.get(path).map_or(Duration::ZERO, |slow| slow.duration)
    }

    /// Keeps what is known of `path` for this period, although its request may never get a job.
    pub fn record_request(&self, path: &Path) {
        if let Some(slow) = self.state.lock().slow_paths.get_mut(path) {
            slow.is_used = true;
        }
    }

    /// Completes once the slot file at `path` hangs, or hung calls have used up its volume's share.
    pub async fn wait_until_blocked(&self, path: &Path) {
        let is_exhausted = |state: &State| {
            let id = state.find_volume(path, false);
            state.volumes.0.get(&id).is_some_and(|volume| {
                volume.killed_count > 0
                    && !volume.has_running_proofs()
                    && state.volumes.count_needed_workers(id, Lane::Proof)
                        > state.idle_workers.len()
            })
        };
        let is_blocked =
            |state: &State| state.is_hung(path) || state.is_at_limit && is_exhausted(state);
        while !is_blocked(&self.state.lock()) {
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Forgets the paths that had no request or job since the previous call, and such volumes, and reads the mounts.
    pub fn refresh_paths(&self) {
        self.refresh_mounts();
        let mut state = self.state.lock();
        state.slow_paths.retain(|_, slow| take(&mut slow.is_used) || slow.killed_worker.is_some());
        state.path_gates.retain(|_, gate| gate.strong_count() > 0);
        state.volumes.remove_unused();
    }

    /// Updates the gauges, in which `withheld_count` further jobs count as queued. Returns for how long
    /// the calls on one path have timed out, at most.
    pub fn update_metrics(
        &self,
        metrics: &Metrics,
        withheld_count: usize,
    ) -> Option<(Duration, Arc<Path>)> {
        let mut state = self.state.lock();
        metrics.disk_timeouts.inc_by(take(&mut state.unreported_timeout_count));
        let (mut queued_count, mut stalled_count) = (withheld_count, 0);
        for volume in state.volumes.0.values() {
            stalled_count += volume.killed_count;
            for (lane, lane_state) in &volume.lanes {
                queued_count += lane_state.queue.len();
                stalled_count += if lane.is_retry() { lane_state.running_count } else { 0 };
            }
        }
        let hung =
            state.slow_paths.iter().filter_map(|(path, slow)| Some((slow.hung_since?, path)));
        metrics.disk_workers.set(state.worker_count as u64);
        metrics.queued_disk_tasks.set(queued_count as u64);
        metrics.stalled_disk_tasks.set(stalled_count as u64);
        metrics.failed_probes.set(hung.clone().count() as u64);
        hung.min().map(|(time, path)| (time.elapsed(), path.clone()))
    }
}

/// The use of one worker for one volume. Dropping it before a call has returned kills the worker.
pub struct Lease {
    scheduler: Arc<Scheduler>,
    path: Arc<Path>,
    demand: Demand,
    volume_id: VolumeId,
    lane: Lane,
    rank: Rank,
    receiver: oneshot::Receiver<Worker>,
    worker: Option<Worker>,
    path_permit: Option<PathPermit>,
}

impl Lease {
    pub fn get_path(&self) -> &Arc<Path> {
        &self.path
    }

    /// Fails with `TimedOut` if a system call hangs, and then for every further job too.
    pub async fn call<J: Job>(&mut self, path: &Arc<Path>, job: &J) -> Result<J::Output> {
        let worker = self.worker.as_mut().filter(|worker| !worker.is_busy);
        let (worker, started_at) = (worker.ok_or(ErrorKind::TimedOut)?, Instant::now());
        let state = &self.scheduler.state;
        let latency = state.lock().volumes.get_volume(self.volume_id).latency.clone();
        let record_latency = |duration: Duration| {
            latency.record_latency(duration);
            state.lock().last_frame_at = Some(Instant::now());
        };
        let Demand { class, timeout_count, min_timeout, .. } = self.demand;
        let exponent = timeout_count + if class == Class::Hash { 3 } else { 0 };
        let factor = TIMEOUT_FACTOR.pow(exponent.min(MAX_TIMEOUT_COUNT));
        let limit = min_timeout.max(latency.get_timeout() * factor);
        let result = worker.run_job(path, job, limit, &latency, record_latency).await;
        if result.as_ref().is_err_and(|error| error.kind() == ErrorKind::TimedOut) {
            latency.record_timeout(limit);
            self.record_timeout();
        } else {
            self.record_return(started_at.elapsed());
        }
        result
    }

    fn record_timeout(&mut self) {
        let (state, now) = (&mut *self.scheduler.state.lock(), Instant::now());
        self.demand.record_timeout();
        let slow = state.slow_paths.entry(self.path.clone()).or_default();
        (slow.duration, slow.is_used) = (Duration::MAX, true);
        slow.timeout_count = self.demand.timeout_count;
        let outage = now - *slow.hung_since.get_or_insert(now);
        let volume = state.volumes.get_volume(self.volume_id);
        volume.record_timeout(self.lane);
        state.unreported_timeout_count += 1;
        if self.lane == Lane::Probe {
            volume.next_probe_at = Some(now + MIN_PROBE_INTERVAL.max(outage / 4));
        }
    }

    fn record_return(&self, duration: Duration) {
        let mut state = self.scheduler.state.lock();
        state.volumes.get_volume(self.volume_id).record_return(self.lane);
        if duration >= MIN_TIMEOUT || state.slow_paths.contains_key(&self.path) {
            let slow = SlowPath { duration, is_used: true, ..SlowPath::default() };
            state.slow_paths.insert(self.path.clone(), slow);
        }
    }

    /// Removes the worker from the scheduler for good. Its last call has returned.
    pub fn detach_worker(mut self) -> Worker {
        self.scheduler.update_state(|state| {
            state.volumes.get_volume(self.volume_id).get_lane(self.lane).running_count -= 1;
            state.worker_count -= 1;
        });
        self.worker.take().expect("an acquired lease has a worker")
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let volume_id = self.volume_id;
        let killed = self.scheduler.update_state(|state| {
            let volume = state.volumes.get_volume(volume_id);
            let Some(worker) = self.worker.take().or(self.receiver.try_recv().ok()) else {
                volume.get_lane(self.lane).queue.remove(&self.rank);
                return None;
            };
            volume.get_lane(self.lane).running_count -= 1;
            if !worker.is_busy {
                state.idle_workers.push(worker);
                return None;
            }
            volume.killed_count += 1;
            let slow = state.slow_paths.entry(self.path.clone()).or_default();
            let is_first = slow.killed_worker.is_none();
            let exit = is_first.then(|| slow.killed_worker.insert(Default::default()).subscribe());
            Some((worker, volume.latency.clone(), exit))
        });
        let Some((worker, latency, exit)) = killed else { return };
        let (scheduler, path) = (self.scheduler.clone(), self.path.clone());
        let path_gate = self
            .path_permit
            .as_ref()
            .map(|permit| (OwnedMutexGuard::mutex(permit).clone(), Arc::clone(permit)));
        scheduler.worker_killed.notify_one();
        tokio::spawn(async move {
            let killed_at = Instant::now();
            worker.kill().await;
            // A late exit shows a call that was only slow. Without this, a disk whose queue has
            // outgrown the timeout would never report a latency again.
            if killed_at.elapsed() > MIN_TIMEOUT {
                latency.record_latency(killed_at.elapsed());
            }
            scheduler.update_state(|state| {
                state.worker_count -= 1;
                state.volumes.get_volume(volume_id).killed_count -= 1;
                // The sender is gone if a probe has returned, or another mount serves the path.
                if exit.is_some_and(|exit| exit.has_changed().is_ok()) {
                    state.slow_paths.entry(path).and_modify(|slow| slow.killed_worker = None);
                }
            });
            drop(path_gate);
        });
    }
}

#[cfg(test)]
mod simulation;
#[cfg(test)]
mod tests;
