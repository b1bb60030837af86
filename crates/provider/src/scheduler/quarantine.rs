//! Keeps the hung files of a directory from taking the threads of its intact ones.
//!
//! A directory with many stalled tasks is *quarantined*: each of its tasks enters the queue only
//! after a probe, which costs no thread, has read its file.

use std::collections::{BTreeMap, HashSet};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use proofledger_types::Round;

use super::{DiskScheduler, MIN_STALL_TIMEOUT, QueuedTask, State, TaskClass};
use crate::probe::ProbeTarget;

/// The stalled tasks that quarantine a directory.
const MIN_STALLED_TASKS: usize = 32;
/// A probe's timeout doubles with each failure of its task, up to 12.8 s.
const MAX_FAILURE_COUNT: u32 = 7;
/// The failure counts that each probing thread serves, so that retries delay no first attempt.
const FAILURE_COUNTS_BY_THREAD: [RangeInclusive<u32>; 6] =
    [0..=0, 0..=1, 0..=1, 0..=1, 2..=3, 4..=MAX_FAILURE_COUNT];
const MIN_BATCH_SIZE: usize = 8;
const MAX_BATCH_SIZE: usize = 256;
/// Batches shrink while their reads take longer, so that an earlier deadline can overtake them.
const MAX_BATCH_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Quarantine {
    is_enabled: bool,
    directories: Vec<PathBuf>,
    /// The tasks that wait for a probe, by failure count, deadline and arrival.
    tasks: BTreeMap<(u32, Round, u64), QueuedTask>,
    next_sequence: u64,
    /// The paths in `directories` whose last probe timed out.
    pub hung_paths: HashSet<Arc<Path>>,
}

fn is_below(path: &Path, directories: &[PathBuf]) -> bool {
    directories.iter().any(|directory| path.starts_with(directory))
}

/// Returns the deepest directories with `MIN_STALLED_TASKS` of `stalled_paths` each. A path counts
/// for only one of them.
pub(super) fn find_hung_directories<'a>(
    stalled_paths: impl Iterator<Item = &'a Path>,
) -> Vec<PathBuf> {
    let mut counts: BTreeMap<_, _> = stalled_paths.map(|path| (path, 1)).collect();
    let mut directories = Vec::new();
    // A path sorts after its ancestors.
    while let Some((path, count)) = counts.pop_last() {
        if count >= MIN_STALLED_TASKS {
            directories.push(path.to_owned());
        } else if let Some(parent) = path.parent() {
            *counts.entry(parent).or_default() += count;
        }
    }
    directories
}

impl Quarantine {
    pub fn queued_count(&self) -> usize {
        self.tasks.len()
    }

    pub fn extract_tasks(&mut self, predicate: impl Fn(&QueuedTask) -> bool) -> Vec<QueuedTask> {
        self.tasks.extract_if(.., |_, task| predicate(task)).map(|(_, task)| task).collect()
    }
}

impl State {
    /// Queues `task` for a thread, or for a probe if it is quarantined.
    pub(super) fn admit_task(&mut self, task: QueuedTask, failure_count: u32) {
        let (quarantine, (class, path)) = (&mut self.quarantine, &task.key);
        // A long task follows a short one that has just read its file.
        if *class == TaskClass::Long || !is_below(path, &quarantine.directories) {
            return self.enqueue_task(task);
        }
        let min_count = quarantine.hung_paths.contains(path).into();
        let failure_count = failure_count.clamp(min_count, MAX_FAILURE_COUNT);
        quarantine.next_sequence += 1;
        let key = (failure_count, task.deadline_round, quarantine.next_sequence);
        quarantine.tasks.insert(key, task);
    }

    /// `new_stalls` invalidate the earlier probes of their directories.
    pub(super) fn update_quarantine(&mut self, new_stalls: &[Arc<Path>]) {
        if !self.quarantine.is_enabled {
            return;
        }
        let stalled = self.running.iter().filter(|(_, task)| task.is_stalled);
        let mut directories = find_hung_directories(stalled.map(|((_, path), _)| &**path));
        let mut tasks = Vec::new();
        if directories != self.quarantine.directories {
            tasks = self.quarantine.extract_tasks(|task| !is_below(&task.key.1, &directories));
            self.quarantine.hung_paths.retain(|path| is_below(path, &directories));
        }
        let previous = std::mem::replace(&mut self.quarantine.directories, directories.clone());
        directories.retain(|directory| {
            !previous.contains(directory)
                || new_stalls.iter().any(|path| path.starts_with(directory))
        });
        if !directories.is_empty() {
            let queue = &mut self.queues[TaskClass::Short as usize];
            tasks.extend(queue.extract_tasks(|task| is_below(&task.key.1, &directories)));
        }
        tasks.into_iter().for_each(|task| self.admit_task(task, 0));
    }
}

impl DiskScheduler {
    /// `probe_targets` returns for each target whether it was read within the timeout.
    pub fn enable_quarantine(
        self: &Arc<Self>,
        probe_targets: impl Fn(&[ProbeTarget], Duration) -> Vec<bool> + Send + Sync + 'static,
    ) -> std::io::Result<()> {
        let probe_targets = Arc::new(probe_targets);
        for failure_counts in FAILURE_COUNTS_BY_THREAD {
            let (scheduler, probe_targets) = (self.clone(), probe_targets.clone());
            let run = move || scheduler.run_probes(failure_counts, &*probe_targets);
            std::thread::Builder::new().name("probe".into()).spawn(run)?;
        }
        self.state.lock().quarantine.is_enabled = true;
        Ok(())
    }

    fn run_probes(
        self: Arc<Self>,
        failure_counts: RangeInclusive<u32>,
        probe_targets: &impl Fn(&[ProbeTarget], Duration) -> Vec<bool>,
    ) {
        let mut batch_size = MAX_BATCH_SIZE / 4;
        loop {
            let (failure_count, mut tasks) = self.wait_for_batch(&failure_counts, batch_size);
            tasks.retain(|queued| !queued.task.is_cancelled());
            if tasks.is_empty() {
                continue;
            }
            let targets =
                tasks.iter().map(|queued| (queued.key.1.clone(), queued.task.list_read_offsets()));
            let (timeout, started_at) = (MIN_STALL_TIMEOUT * (1 << failure_count), Instant::now());
            let results = probe_targets(&targets.collect::<Vec<_>>(), timeout);
            if started_at.elapsed() > timeout * 2 + MAX_BATCH_DURATION {
                batch_size = (batch_size / 2).max(MIN_BATCH_SIZE);
            } else {
                batch_size = (tasks.len() * 2).clamp(batch_size, MAX_BATCH_SIZE);
            }
            let state = &mut *self.state.lock();
            for (task, has_returned) in tasks.into_iter().zip(results) {
                let (quarantine, path) = (&mut state.quarantine, &task.key.1);
                if has_returned {
                    quarantine.hung_paths.remove(path);
                    state.enqueue_task(task);
                    continue;
                }
                if is_below(path, &quarantine.directories) {
                    quarantine.hung_paths.insert(path.clone());
                }
                state.admit_task(task, failure_count + 1);
            }
            self.dispatch_tasks(state, 0);
        }
    }

    /// Returns the first tasks that have the lowest of `failure_counts`, and that count.
    fn wait_for_batch(
        &self,
        failure_counts: &RangeInclusive<u32>,
        batch_size: usize,
    ) -> (u32, Vec<QueuedTask>) {
        let mut state = self.state.lock();
        loop {
            for count in failure_counts.clone() {
                let keys = (count, Round::default(), 0)..(count + 1, Round::default(), 0);
                let entries = state.quarantine.tasks.extract_if(keys, |_, _| true).take(batch_size);
                let tasks: Vec<_> = entries.map(|(_, task)| task).collect();
                if !tasks.is_empty() {
                    return (count, tasks);
                }
            }
            self.probe_queued.wait(&mut state);
        }
    }
}
