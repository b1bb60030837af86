//! Lends workers to jobs, and kills those whose calls time out.

mod overtaking;

use std::collections::HashMap;
use std::io::{Error, ErrorKind, Result};
use std::mem::take;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use proofledger_types::Round;
use tokio::sync::{Notify, OwnedSemaphorePermit, oneshot, watch};

use self::overtaking::OvertakingPermits;
use super::latency::{MIN_TIMEOUT, MountLatency};
use super::mounts::MountTable;
use super::queue::{FairQueue, Rank};
use super::worker::{Job, Worker, start_launcher};
use crate::metrics::Metrics;

/// The workers of each lane and its factor for the mount's timeout, for short and then for long jobs. A
/// job moves to the next lane after a timeout. Lanes share no workers, so retries delay no first attempt.
const LANES: [(usize, u32); 9] =
    [(64, 1), (16, 4), (8, 16), (4, 64), (4, 256), (4, 1024), (8, 64), (2, 256), (2, 1024)];
const FIRST_LANES: [usize; 2] = [0, 6];
/// Has one worker for each [`ParkedLease`], for the short jobs that are not proofs.
const SPARE_LANE: usize = LANES.len();
/// Includes the killed workers that cannot exit.
const MAX_WORKERS: usize = 4096;
/// The idle workers that a retry leaves to first attempts.
const RETRY_RESERVE: usize = 6;
/// A mount with this many workers that cannot exit may get no further one once forks fail.
const MIN_STARVED_WORKERS: usize = 4;
/// A job is repeated if its worker dies, unless that happens this often.
const MAX_WORKER_DEATHS: u32 = 4;
/// For this long a timeout counts against its directory as a worker does.
const TIMEOUT_MEMORY: Duration = Duration::from_secs(10);
/// For this long a timeout counts even if its directory has many.
const TIMEOUT_COOLDOWN: Duration = Duration::from_secs(1);
/// The workers that recent timeouts leave to another lane while first attempts wait.
const MIN_LANE_WORKERS: usize = 2;
/// One more fork runs concurrently for this many queued jobs. When the CPU is short, each takes
/// several time slices.
const JOBS_PER_FORK: usize = 16;
const MAX_CONCURRENT_FORKS: usize = 8;
/// How often a path with a worker that cannot exit is checked for a new mount or a due probe.
const PROBE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The least time between two probes of a mount. It grows to a quarter of the outage, so that a mount
/// that stays dead for a day keeps about 50 further workers.
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub struct Demand {
    lane: usize,
    deadline_round: Round,
    min_timeout: Duration,
    /// Then it waits while parked leases fill its lane.
    pub is_proof: bool,
    /// Then it can overtake the backlogs of other directories.
    pub is_response: bool,
}

impl Demand {
    /// The job reads a few chunks, a small file or a directory.
    pub const fn new_short(deadline_round: Round) -> Self {
        Self {
            lane: FIRST_LANES[0],
            deadline_round,
            min_timeout: Duration::ZERO,
            is_proof: false,
            is_response: false,
        }
    }

    /// The job reads all of a large file.
    pub fn new_long(deadline_round: Round) -> Self {
        Self { lane: FIRST_LANES[1], ..Self::new_short(deadline_round) }
    }

    /// Applies to the first call of each lease.
    pub const fn with_min_timeout(self, min_timeout: Duration) -> Self {
        Self { min_timeout, ..self }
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
    /// The limit of the last call, if that timed out.
    failed_timeout: Option<Duration>,
    is_used: bool,
    /// Each killed worker that has not left its call on this path holds a receiver.
    killed_workers: watch::Sender<()>,
}

/// Limits the *probes* of one mount: the calls on a path whose earlier worker cannot exit. The path
/// may lead to another file by now, or the disk may have lost only that request.
struct ProbeBudget {
    next_probe_at: Instant,
    /// The probes that may start earlier. Each successful one adds two.
    credit_count: usize,
}

#[derive(Default)]
struct State {
    queues: [FairQueue; SPARE_LANE + 1],
    running_counts: [usize; SPARE_LANE + 1],
    parked_counts: [usize; LANES.len()],
    /// The queued jobs, with their keys, by sequence number.
    waiters: HashMap<u64, (Arc<Path>, oneshot::Sender<Worker>)>,
    next_sequence: u64,
    idle_workers: Vec<Worker>,
    worker_count: usize,
    /// Whether the last attempt to add a worker has failed.
    is_at_limit: bool,
    mounts: MountTable,
    mounts_read_at: Option<Instant>,
    probe_budgets: HashMap<i32, ProbeBudget>,
    /// The killed workers of each mount that have not exited. No count is 0.
    killed_counts: HashMap<i32, usize>,
    slow_paths: HashMap<Arc<Path>, SlowPath>,
    latencies: HashMap<i32, Arc<MountLatency>>,
    last_frame_at: Option<Instant>,
}

impl State {
    /// Forgets the hangs of the paths that another mount now serves.
    fn replace_mounts(&mut self, mounts: MountTable) {
        if mounts != self.mounts {
            self.slow_paths
                .retain(|path, _| mounts.list_mounts(path) == self.mounts.list_mounts(path));
            self.probe_budgets.retain(|id, _| mounts.0.values().any(|other| other == id));
            self.latencies.retain(|id, _| mounts.0.values().any(|other| other == id));
            self.mounts = mounts;
        }
    }

    /// Each timeout costs the CPU time of a fork. So while first attempts wait, a recent timeout keeps
    /// its place in a lane for retries, or in the spare one.
    fn get_lane_capacity(&self, lane: usize) -> usize {
        let count_parked = |lane: usize| self.parked_counts[lane].min(LANES[lane].0);
        let capacity = match LANES.get(lane) {
            Some((max_count, _)) => max_count - count_parked(lane),
            None => (0..LANES.len()).map(count_parked).sum(),
        };
        if FIRST_LANES.contains(&lane) || self.queues[FIRST_LANES[0]].get_next_task().is_none() {
            return capacity;
        }
        let free_count = capacity.saturating_sub(self.queues[lane].count_timeouts());
        free_count.max(MIN_LANE_WORKERS).min(capacity)
    }

    fn record_exit(&mut self, mount_id: i32) {
        self.worker_count -= 1;
        self.killed_counts.entry(mount_id).and_modify(|count| *count -= 1);
        self.killed_counts.retain(|_, count| *count > 0);
    }

    fn is_starved(&self, path: &Path) -> bool {
        let get_count = || self.killed_counts.get(&self.mounts.find_mount(path));
        self.is_at_limit && get_count().is_some_and(|&count| count >= MIN_STARVED_WORKERS)
    }

    fn get_job_duration(&self, path: &Path) -> Duration {
        self.slow_paths.get(path).map_or(Duration::ZERO, |slow| slow.duration)
    }

    fn find_latency(&mut self, path: &Path) -> Arc<MountLatency> {
        self.latencies.entry(self.mounts.find_mount(path)).or_default().clone()
    }

    /// Returns the name of `path` in a queue.
    fn build_key(&self, path: &Path) -> Arc<Path> {
        Path::new(&format!("{}/{}", self.mounts.find_mount(path), path.display())).into()
    }

    fn refresh_mounts(&mut self) {
        self.mounts_read_at = Some(Instant::now());
        if let Some(mounts) = MountTable::read_table() {
            self.replace_mounts(mounts);
        }
    }

    /// Returns the sender that the killed workers of `path` keep open, unless all have exited.
    fn find_killed_workers(&self, path: &Path) -> Option<watch::Sender<()>> {
        let sender = &self.slow_paths.get(path)?.killed_workers;
        (!sender.is_closed()).then(|| sender.clone())
    }

    /// Returns whether a probe of `path` may start, and then records that.
    fn try_start_probe(&mut self, path: &Path, now: Instant) -> bool {
        let hung_since = self.slow_paths.get(path).and_then(|slow| slow.hung_since).unwrap_or(now);
        let next_probe_at = now + MIN_PROBE_INTERVAL.max((now - hung_since) / 4);
        let budget = self.probe_budgets.entry(self.mounts.find_mount(path));
        let budget = budget.or_insert(ProbeBudget { next_probe_at, credit_count: 0 });
        if budget.credit_count > 0 {
            budget.credit_count -= 1;
        } else if now >= budget.next_probe_at {
            budget.next_probe_at = next_probe_at;
        } else {
            return false;
        }
        true
    }

    /// `duration` is `None` if the call timed out.
    fn record_call(&mut self, path: &Arc<Path>, duration: Option<Duration>) {
        if duration.is_some_and(|it| it < MIN_TIMEOUT) && !self.slow_paths.contains_key(path) {
            return;
        }
        let slow = self.slow_paths.entry(path.clone()).or_default();
        slow.hung_since = duration.is_none().then(|| slow.hung_since.unwrap_or_else(Instant::now));
        slow.failed_timeout.take_if(|_| duration.is_some());
        (slow.duration, slow.is_used) = (duration.unwrap_or(Duration::MAX), true);
        if duration.is_some()
            && !take(&mut slow.killed_workers).is_closed()
            && let Some(budget) = self.probe_budgets.get_mut(&self.mounts.find_mount(path))
        {
            budget.credit_count += 2;
            budget.next_probe_at = Instant::now();
        }
    }
}

#[derive(Default)]
pub struct Scheduler {
    state: Mutex<State>,
    /// Notified while a job waits for a further worker.
    shortage: Notify,
    lease_parked: Notify,
    overtaking_permits: OvertakingPermits,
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
                let fork_count = {
                    let mut state = scheduler.state.lock();
                    state.is_at_limit |= state.worker_count >= max_count;
                    let count = MAX_CONCURRENT_FORKS.min(1 + state.waiters.len() / JOBS_PER_FORK);
                    count.min(max_count.saturating_sub(state.worker_count))
                };
                let forks = (0..fork_count).map(|_| scheduler.add_worker(&launcher));
                let errors =
                    Vec::from_iter(join_all(forks).await.into_iter().filter_map(Result::err));
                if errors.iter().any(|error| error.kind() == ErrorKind::BrokenPipe) {
                    launcher = start_launcher(build_command()).unwrap_or(launcher);
                } else if !errors.is_empty() {
                    tokio::time::sleep(MIN_TIMEOUT / 4).await;
                }
            }
        });
        Ok(output)
    }

    /// After a failure too, it renews the notice of a shortage.
    async fn add_worker(&self, launcher: &UnixStream) -> Result<()> {
        let result = Worker::fork(launcher).await;
        self.update_state(|state| {
            state.worker_count += usize::from(result.is_ok());
            state.is_at_limit = result.is_err();
            result.map(|worker| state.idle_workers.push(worker))
        })
    }

    /// Calls `update`, and starts the jobs that then may. The more workers a mount holds, the more
    /// idle ones it must leave. So when forks fail, a dead device cannot take the last ones, and it
    /// blocks no lane, because the mount that holds the fewest is first in each queue.
    fn update_state<R>(&self, update: impl FnOnce(&mut State) -> R) -> R {
        let state = &mut *self.state.lock();
        let output = update(state);
        for lane in 0..state.queues.len() {
            let is_retry = lane != SPARE_LANE && !FIRST_LANES.contains(&lane);
            let reserve = if is_retry { RETRY_RESERVE } else { 0 };
            let (max_count, queue) = (state.get_lane_capacity(lane), &mut state.queues[lane]);
            while state.running_counts[lane] < max_count
                && let Some((rank, share)) = queue.get_next_task()
            {
                if state.idle_workers.len() <= reserve + 4 * (share + 1).ilog2() as usize {
                    self.shortage.notify_one();
                    break;
                }
                if state.idle_workers.pop_if(|worker| !worker.is_alive()).is_some() {
                    state.worker_count -= 1;
                    continue;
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

    /// Waits until the workers that were killed in `path` have exited, so that it holds no more. If
    /// they cannot, it waits for another mount at `path`, or until `demand` may be a probe.
    pub async fn wait_for_exits(&self, path: &Path, demand: &mut Demand) {
        loop {
            let Some(sender) = self.state.lock().find_killed_workers(path) else { return };
            if tokio::time::timeout(PROBE_CHECK_INTERVAL, sender.closed()).await.is_ok() {
                return;
            }
            let mut state = self.state.lock();
            if state.mounts_read_at.is_none_or(|time| time.elapsed() > PROBE_CHECK_INTERVAL) {
                state.refresh_mounts();
            }
            if state.find_killed_workers(path).is_some()
                && state.try_start_probe(path, Instant::now())
            {
                // As a retry, it leaves the last workers to first attempts.
                if FIRST_LANES.contains(&demand.lane) {
                    demand.record_timeout();
                }
                return;
            }
        }
    }

    /// A retry also competes as a first attempt, once that has a longer timeout than the one that it
    /// exceeded. Otherwise a slow mount would keep the few workers of the retries.
    pub async fn acquire_worker(self: &Arc<Self>, path: &Path, demand: Demand) -> Lease {
        let first_lane = FIRST_LANES[usize::from(demand.lane >= FIRST_LANES[1])];
        let regular = self.acquire_regular_or_spare(path, demand);
        let overtaking =
            async { Box::pin(self.acquire_by_overtaking(path, demand, first_lane)).await };
        if demand.lane == first_lane {
            return tokio::select! {
                biased;
                lease = regular => lease,
                lease = overtaking, if demand.is_response => lease,
            };
        }
        let promoted = async {
            let (latency, failed_timeout) = {
                let mut state = self.state.lock();
                // A probe stays a retry.
                let slow = state.slow_paths.get(path).filter(|it| it.killed_workers.is_closed());
                let failed_timeout = slow.and_then(|slow| slow.failed_timeout);
                (state.find_latency(path), failed_timeout.unwrap_or(Duration::MAX))
            };
            latency.wait_for_longer_timeout(failed_timeout / LANES[first_lane].1).await;
            let demand = Demand { lane: first_lane, ..demand };
            Box::pin(self.acquire_regular_or_spare(path, demand)).await
        };
        tokio::select! {
            biased;
            lease = regular => lease,
            lease = promoted => lease,
            lease = overtaking => lease,
        }
    }

    async fn acquire_regular_or_spare(self: &Arc<Self>, path: &Path, demand: Demand) -> Lease {
        let regular = self.acquire_in_lane(path, demand, demand.lane);
        if demand.is_proof || demand.lane >= FIRST_LANES[1] {
            return regular.await;
        }
        let spare = async {
            let lease_parked = self.lease_parked.notified();
            if !self.has_parked_leases() {
                lease_parked.await;
            }
            Box::pin(self.acquire_in_lane(path, demand, SPARE_LANE)).await
        };
        tokio::select! {
            biased;
            lease = regular => lease,
            lease = spare => lease,
        }
    }

    async fn acquire_in_lane(self: &Arc<Self>, path: &Path, demand: Demand, lane: usize) -> Lease {
        self.acquire_with_key(path, None, demand, lane).await
    }

    /// Without a `key`, the job is queued under that of `path`.
    async fn acquire_with_key(
        self: &Arc<Self>,
        path: &Path,
        key: Option<Arc<Path>>,
        demand: Demand,
        lane: usize,
    ) -> Lease {
        let Demand { deadline_round, min_timeout, .. } = demand;
        let (sender, receiver) = oneshot::channel();
        let (key, rank) = self.update_state(|state| {
            let key = key.unwrap_or_else(|| state.build_key(path));
            let duration = state.get_job_duration(path);
            let rank = Rank { deadline_round, duration, sequence: state.next_sequence };
            state.next_sequence += 1;
            state.waiters.insert(rank.sequence, (key.clone(), sender));
            state.queues[lane].update_task(&key, rank, true, 0);
            (key, rank)
        });
        let (scheduler, timeout_factor) = (self.clone(), LANES[demand.lane].1);
        let mut lease = Lease {
            scheduler,
            key,
            lane,
            timeout_factor,
            rank,
            receiver,
            worker: None,
            min_timeout,
            overtaking_permit: None,
        };
        lease.worker = (&mut lease.receiver).await.ok();
        lease
    }

    /// No first attempt of a proof starts until the result is dropped. Other jobs use the spare lane.
    pub fn pause_proofs(self: &Arc<Self>) -> ParkedLease {
        self.park_leases(FIRST_LANES[0], LANES[FIRST_LANES[0]].0)
    }

    pub fn has_parked_leases(&self) -> bool {
        self.state.lock().parked_counts != [0; LANES.len()]
    }

    fn park_leases(self: &Arc<Self>, lane: usize, count: usize) -> ParkedLease {
        self.state.lock().parked_counts[lane] += count;
        self.lease_parked.notify_waiters();
        ParkedLease { scheduler: self.clone(), lane, count }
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
            self.wait_for_exits(path, &mut demand).await;
            let mut lease = self.acquire_worker(path, demand).await;
            match lease.call(path, job).await {
                Err(error) if error.kind() == ErrorKind::TimedOut => demand.record_timeout(),
                Err(error)
                    if error.kind() == ErrorKind::BrokenPipe && death_count < MAX_WORKER_DEATHS =>
                {
                    // The other workers may be dying too.
                    drop(lease);
                    death_count += 1;
                    tokio::time::sleep(MIN_TIMEOUT * death_count).await;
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

    /// Returns for how long the calls on `path` have timed out, if the last one did.
    pub fn get_hung_duration(&self, path: &Path) -> Option<Duration> {
        Some(self.state.lock().slow_paths.get(path)?.hung_since?.elapsed())
    }

    /// Returns the duration of the last job on `path`: zero if it was fast, and the maximum if it hung.
    pub fn get_job_duration(&self, path: &Path) -> Duration {
        self.state.lock().get_job_duration(path)
    }

    /// Returns whether a job on `path` may wait for as long as its mount is dead.
    pub fn is_starved(&self, path: &Path) -> bool {
        self.state.lock().is_starved(path)
    }

    /// Returns whether the first attempt of a short job waits below `path`, which is then a directory.
    pub fn has_jobs_below(&self, path: &Path) -> bool {
        let state = self.state.lock();
        state.queues[FIRST_LANES[0]].has_tasks_below(&state.build_key(path))
    }

    pub fn has_killed_workers(&self, path: &Path) -> bool {
        self.state.lock().find_killed_workers(path).is_some()
    }

    /// Returns whether `path` holds a worker that cannot exit, and a further one could not be replaced.
    pub fn is_probe_too_costly(&self, path: &Path) -> bool {
        let state = self.state.lock();
        state.is_at_limit && state.find_killed_workers(path).is_some()
    }

    /// Forgets the paths that had no call since the previous time, and reads the mount table.
    pub fn refresh_paths(&self) {
        let mut state = self.state.lock();
        state.refresh_mounts();
        let State { slow_paths, probe_budgets, .. } = &mut *state;
        probe_budgets.values_mut().for_each(|budget| budget.credit_count = 0);
        slow_paths.retain(|_, slow| take(&mut slow.is_used) || !slow.killed_workers.is_closed());
    }

    /// Updates the gauges, in which `withheld_count` further jobs count as queued. Returns for how long
    /// the calls on one path have timed out, at most.
    pub fn update_metrics(
        &self,
        metrics: &Metrics,
        withheld_count: usize,
    ) -> Option<(Duration, Arc<Path>)> {
        let state = self.state.lock();
        let active_lanes = FIRST_LANES.into_iter().chain([SPARE_LANE]);
        let active_count: usize = active_lanes.map(|lane| state.running_counts[lane]).sum();
        let stalled_count = state.worker_count - state.idle_workers.len() - active_count;
        let hung =
            state.slow_paths.iter().filter_map(|(path, slow)| Some((slow.hung_since?, path)));
        metrics.disk_workers.set(state.worker_count as u64);
        metrics.queued_disk_tasks.set((state.waiters.len() + withheld_count) as u64);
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
    timeout_factor: u32,
    rank: Rank,
    receiver: oneshot::Receiver<Worker>,
    worker: Option<Worker>,
    /// Applies to the next call only.
    pub min_timeout: Duration,
    /// Held by a job of [`overtaking`].
    overtaking_permit: Option<OwnedSemaphorePermit>,
}

impl Lease {
    /// Fails with `TimedOut` if a system call hangs, and then for every further job too.
    pub async fn call<J: Job>(&mut self, path: &Arc<Path>, job: &J) -> Result<J::Output> {
        let worker = self.worker.as_mut().filter(|worker| worker.call_path.is_none());
        let (worker, started_at) = (worker.ok_or(ErrorKind::TimedOut)?, Instant::now());
        let mount = self.scheduler.state.lock().find_latency(path);
        let record_latency = |latency: Duration| {
            mount.record_latency(latency);
            self.scheduler.state.lock().last_frame_at = Some(Instant::now());
        };
        let limit = take(&mut self.min_timeout).max(mount.get_timeout() * self.timeout_factor);
        let result = worker.run_job(path, job, limit, &mount, record_latency).await;
        let is_hung = result.as_ref().is_err_and(|error| error.kind() == ErrorKind::TimedOut);
        if is_hung {
            mount.record_timeout(limit);
            self.record_timeout(path, limit);
        }
        self.scheduler.state.lock().record_call(path, (!is_hung).then(|| started_at.elapsed()));
        result
    }

    /// Makes the worker count for `path`.
    fn move_worker(&mut self, state: &mut State, path: &Path) {
        let previous_key = std::mem::replace(&mut self.key, state.build_key(path));
        state.queues[self.lane].update_task(&previous_key, self.rank, false, -1);
        state.queues[self.lane].update_task(&self.key, self.rank, false, 1);
    }

    /// The worker then counts for `path`, which may be on another disk than that of the lease.
    fn record_timeout(&mut self, path: &Arc<Path>, limit: Duration) {
        let (scheduler, lane) = (self.scheduler.clone(), self.lane);
        scheduler.update_state(|state| {
            state.slow_paths.entry(path.clone()).or_default().failed_timeout = Some(limit);
            self.move_worker(state, path);
            state.queues[lane].update_timeouts(&self.key, 1);
            state.queues[lane].update_cooldowns(&self.key, 1);
        });
        let key = self.key.clone();
        tokio::spawn(async move {
            tokio::time::sleep(TIMEOUT_COOLDOWN).await;
            scheduler.update_state(|state| state.queues[lane].update_cooldowns(&key, -1));
            tokio::time::sleep(TIMEOUT_MEMORY - TIMEOUT_COOLDOWN).await;
            scheduler.update_state(|state| state.queues[lane].update_timeouts(&key, -1));
        });
    }

    /// Returns whether the last call has lost the worker.
    pub fn is_spent(&self) -> bool {
        self.worker.as_ref().is_none_or(|worker| worker.call_path.is_some())
    }

    /// Frees the worker of a proof, but keeps further proofs from taking its place in the lane.
    pub fn park_lease(self) -> ParkedLease {
        self.scheduler.park_leases(self.lane, 1)
    }

    /// Removes the worker from the scheduler for good. Its last call has returned.
    pub fn detach_worker(mut self) -> Worker {
        self.scheduler.update_state(|state| {
            state.running_counts[self.lane] -= 1;
            state.worker_count -= 1;
            state.queues[self.lane].update_task(&self.key, self.rank, false, -1);
        });
        self.worker.take().expect("an acquired lease has a worker")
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
            let (mount_id, mount) = (state.mounts.find_mount(&path), state.find_latency(&path));
            *state.killed_counts.entry(mount_id).or_default() += 1;
            let receiver = state.slow_paths.entry(path).or_default().killed_workers.subscribe();
            tokio::spawn(async move {
                let killed_at = Instant::now();
                drop((worker.kill().await, receiver));
                // A late exit shows a call that was only slow. Without this, a disk whose queue has
                // outgrown the timeout would never report a latency again.
                if killed_at.elapsed() > MIN_TIMEOUT {
                    mount.record_latency(killed_at.elapsed());
                }
                scheduler.state.lock().record_exit(mount_id);
                scheduler.update_state(release);
            });
        });
    }
}

/// Stands for evidence that waits for the session, which the size of its lane therefore bounds.
pub struct ParkedLease {
    scheduler: Arc<Scheduler>,
    lane: usize,
    /// The workers of the lane that it withholds from proofs.
    count: usize,
}

impl Drop for ParkedLease {
    fn drop(&mut self) {
        self.scheduler.update_state(|state| state.parked_counts[self.lane] -= self.count);
    }
}

#[cfg(test)]
mod tests;
