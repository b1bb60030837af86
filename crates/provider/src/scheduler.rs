//! Runs disk tasks on threads, in the order that `queue` decides.
//!
//! A blocked system call cannot be interrupted. A task whose call takes much longer than recent
//! ones is *stalled*: it keeps its thread and its file, and another thread takes over the queue.
//! `quarantine` bounds the threads that many hung files take.

mod io_timer;
mod quarantine;
mod queue;

use std::collections::{HashMap, HashSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use proofledger_types::Round;

pub use self::io_timer::IoTimer;
use self::quarantine::Quarantine;
pub use self::queue::TaskCounts;
use self::queue::TaskQueue;

pub const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// A call is stalled after this multiple of the recent latency, so a slow disk gets no more threads.
const STALL_LATENCY_FACTOR: u32 = 4;
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(5);
const IDLE_THREAD_TIMEOUT: Duration = Duration::from_secs(10);
/// These never exit, because the system may refuse new threads while a disk hangs.
const MIN_IDLE_THREADS: usize = 8;

/// Each class has its own threads, because a running task cannot be preempted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum TaskClass {
    /// Reads a few chunks, a small file or a directory.
    Short,
    /// Reads all of a large file.
    Long,
}

pub trait Task: Send {
    /// A cancelled task is dropped without running. This must not call the scheduler.
    fn is_cancelled(&self) -> bool;

    /// Returns the offsets of the chunks that it reads from a large file.
    fn list_read_offsets(&self) -> Vec<u64> {
        vec![0]
    }

    fn run(self: Box<Self>, timer: &IoTimer);
}

impl<F: FnOnce(&IoTimer) + Send> Task for F {
    fn is_cancelled(&self) -> bool {
        false
    }

    fn run(self: Box<Self>, timer: &IoTimer) {
        self(timer);
    }
}

#[derive(Default)]
pub struct SchedulerStatistics {
    pub queued_count: usize,
    pub stalled_count: usize,
    /// The files whose last probe timed out.
    pub failed_probe_count: usize,
    /// The duration so far, and the path, of the longest call in progress.
    pub longest_call: Option<(Duration, Arc<Path>)>,
    /// For how long every running task has been in its current call. `None` if none runs.
    pub blocked_duration: Option<Duration>,
}

/// Identifies a running task.
type TaskKey = (TaskClass, Arc<Path>);

struct QueuedTask {
    key: TaskKey,
    deadline_round: Round,
    task: Box<dyn Task>,
}

#[derive(Default)]
struct RunningTask {
    timer: Arc<IoTimer>,
    is_stalled: bool,
}

struct State {
    queues: [TaskQueue<QueuedTask>; 2],
    quarantine: Quarantine,
    running: HashMap<TaskKey, RunningTask>,
    /// Running tasks that no thread has taken yet.
    dispatched: VecDeque<QueuedTask>,
    thread_count: usize,
    /// A moving average of the longest call of each task.
    latency: Duration,
}

impl State {
    fn enqueue_task(&mut self, task: QueuedTask) {
        let (class, path) = task.key.clone();
        self.queues[class as usize].push_task(&path, task.deadline_round, task);
    }
}

fn add_latency_sample(latency: &mut Duration, sample: Option<Duration>) {
    if let Some(sample) = sample {
        // One call that returns after a long hang must not hide the next hang.
        *latency = (*latency * 15 + sample.min(2 * compute_stall_timeout(*latency))) / 16;
    }
}

fn compute_stall_timeout(latency: Duration) -> Duration {
    (latency * STALL_LATENCY_FACTOR).clamp(MIN_STALL_TIMEOUT, MAX_STALL_TIMEOUT)
}

pub struct DiskScheduler {
    state: Mutex<State>,
    task_dispatched: Condvar,
    probe_queued: Condvar,
}

impl DiskScheduler {
    pub fn new(short_limits: TaskCounts, long_limits: TaskCounts) -> Arc<Self> {
        let state = State {
            queues: [short_limits, long_limits].map(TaskQueue::new),
            quarantine: Quarantine::default(),
            running: HashMap::new(),
            dispatched: VecDeque::new(),
            thread_count: 0,
            latency: Duration::ZERO,
        };
        let (task_dispatched, probe_queued) = Default::default();
        Arc::new(Self { state: Mutex::new(state), task_dispatched, probe_queued })
    }

    /// Queues all of `tasks` before any starts, so that the first cannot take every thread.
    pub fn push_tasks(
        self: &Arc<Self>,
        class: TaskClass,
        tasks: Vec<(Arc<Path>, Round, impl Task + 'static)>,
    ) {
        let mut state = self.state.lock();
        for (path, deadline_round, task) in tasks {
            state.admit_task(
                QueuedTask { key: (class, path), deadline_round, task: Box::new(task) },
                0,
            );
        }
        self.dispatch_tasks(&mut state, 0);
    }

    /// The calling thread takes `own_count` of the dispatched tasks itself.
    fn dispatch_tasks(self: &Arc<Self>, state: &mut State, own_count: usize) {
        if state.quarantine.queued_count() > 0 {
            self.probe_queued.notify_all();
        }
        let mut task_count = 0;
        while let Some(task) = state.queues.iter_mut().find_map(TaskQueue::start_task) {
            state.running.insert(task.key.clone(), RunningTask::default());
            state.dispatched.push_back(task);
            task_count += 1;
            if task_count > own_count {
                self.task_dispatched.notify_one();
            }
        }
        while state.thread_count < state.running.len() {
            let (scheduler, builder) = (self.clone(), std::thread::Builder::new());
            // After a failure, the task waits for a free thread or for the next attempt.
            if builder.name("disk".into()).spawn(move || scheduler.run_tasks()).is_err() {
                break;
            }
            state.thread_count += 1;
        }
    }

    fn run_tasks(self: Arc<Self>) {
        let mut state = self.state.lock();
        loop {
            let Some(QueuedTask { key, task, .. }) = state.dispatched.pop_front() else {
                let result = self.task_dispatched.wait_for(&mut state, IDLE_THREAD_TIMEOUT);
                let is_reserved = state.thread_count <= state.running.len() + MIN_IDLE_THREADS
                    && Arc::strong_count(&self) > state.thread_count;
                if result.timed_out() && state.dispatched.is_empty() && !is_reserved {
                    state.thread_count -= 1;
                    return;
                }
                continue;
            };
            let timer = state.running[&key].timer.clone();
            MutexGuard::unlocked(&mut state, || {
                if !task.is_cancelled() {
                    task.run(&timer);
                }
            });
            let is_stalled = state.running.remove(&key).is_some_and(|task| task.is_stalled);
            let times = timer.take_times();
            add_latency_sample(&mut state.latency, times.longest_call);
            state.queues[key.0 as usize].finish_task(&key.1, is_stalled, times.total);
            self.dispatch_tasks(&mut state, 1);
        }
    }

    /// Starts other tasks instead of those that have stalled. Call it every `STALL_CHECK_INTERVAL`.
    pub fn detect_stalls(self: &Arc<Self>) -> SchedulerStatistics {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let stall_timeout = compute_stall_timeout(state.latency);
        let mut statistics = SchedulerStatistics::default();
        let mut new_stalls = Vec::new();
        for ((class, path), task) in &mut state.running {
            let times = task.timer.take_times();
            add_latency_sample(&mut state.latency, times.longest_call);
            let duration = now - times.call_started_at.unwrap_or(now);
            statistics.blocked_duration =
                statistics.blocked_duration.into_iter().chain([duration]).min();
            if duration > stall_timeout && !std::mem::replace(&mut task.is_stalled, true) {
                state.queues[*class as usize].mark_stalled(path);
                new_stalls.push(path.clone());
            }
            statistics.longest_call = statistics.longest_call.max(Some((duration, path.clone())));
        }
        state.update_quarantine(&new_stalls);
        self.dispatch_tasks(state, 0);
        statistics.queued_count = state.quarantine.queued_count();
        statistics.failed_probe_count = state.quarantine.hung_paths.len();
        for queue in &state.queues {
            statistics.queued_count += queue.queued_count();
            statistics.stalled_count += queue.counts().running - queue.counts().active;
        }
        statistics
    }

    /// Returns whether the short task or the last probe of `path` has stalled.
    pub fn is_hung(&self, path: &Arc<Path>) -> bool {
        let (key, state) = ((TaskClass::Short, path.clone()), self.state.lock());
        state.running.get(&key).is_some_and(|task| task.is_stalled)
            || state.quarantine.hung_paths.contains(path)
    }

    /// Returns the paths of all stalled tasks and probes.
    pub fn collect_hung_paths(&self) -> HashSet<Arc<Path>> {
        let state = self.state.lock();
        let mut paths = state.quarantine.hung_paths.clone();
        let stalled = state.running.iter().filter(|(_, task)| task.is_stalled);
        paths.extend(stalled.map(|((_, path), _)| path.clone()));
        paths
    }

    /// Bounds the queues of hung files, whose cancelled tasks no thread reaches.
    pub fn remove_cancelled_tasks(&self) {
        let mut state = self.state.lock();
        let is_cancelled = |queued: &QueuedTask| queued.task.is_cancelled();
        let mut cancelled = state.quarantine.extract_tasks(is_cancelled);
        cancelled
            .extend(state.queues.iter_mut().flat_map(|queue| queue.extract_tasks(is_cancelled)));
        // A task's destructor may call the scheduler.
        drop(state);
        drop(cancelled);
    }

    /// Forgets the paths that had no task since the previous call. Threads stay reserved for
    /// `kept_paths`, which may get their first files while another directory hangs.
    pub fn remove_unused_paths(&self, kept_paths: &[PathBuf]) {
        for queue in &mut self.state.lock().queues {
            queue.remove_unused_paths();
            kept_paths.iter().for_each(|path| queue.insert_path(path));
        }
    }
}

#[cfg(test)]
mod tests;
