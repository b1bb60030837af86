//! Keeps two sources of openings for each large file: its stored tree and a summary in memory.
//! Background tasks restore whichever is lost, and no proof waits for them.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use proofledger_types::{Digest, OwedSlot, Round, SlotContent};

use crate::metrics::Metrics;
use crate::scheduler::{DiskScheduler, IoTimer, TaskClass, TaskCounts};
use crate::slot_files::open_file;
use crate::tree_summary::TreeSummary;
use crate::trees::{TreeCache, TreeName};

/// Groups grow until the summaries of all owed files fit in this. Those of other files, which are
/// dropped when a period opens, are refused above twice as much.
const MAX_OWED_SUMMARY_BYTES: u64 = 256 << 20;
/// Loading a summary takes one seek per group, and opening a chunk reads one group.
const TARGET_GROUP_COUNT: u64 = 1024;
const MIN_GROUP_BYTES: u64 = 64 << 10;
const MAX_TARGET_GROUP_BYTES: u64 = 4 << 20;
const LOAD_LIMITS: TaskCounts = TaskCounts { running: 16, active: 1 };
/// Each holds a tree of up to 128 MiB in memory.
const REBUILD_LIMITS: TaskCounts = TaskCounts { running: 8, active: 2 };

#[derive(Default)]
struct State {
    summaries: HashMap<Digest, Arc<TreeSummary>>,
    memory_bytes: u64,
    owed_bytes: u64,
    /// The tasks of this period, and unfinished earlier ones, with whether each has finished.
    tasks: HashMap<(Digest, TaskClass), bool>,
}

pub struct SummaryCache {
    pub scheduler: Arc<DiskScheduler>,
    trees: TreeCache,
    metrics: Metrics,
    state: Mutex<State>,
}

impl SummaryCache {
    pub fn new(trees: TreeCache, metrics: Metrics) -> Arc<Self> {
        let scheduler = DiskScheduler::new(LOAD_LIMITS, REBUILD_LIMITS);
        Arc::new(Self { scheduler, trees, metrics, state: Mutex::default() })
    }

    pub fn open_period(&self, owed_slots: &[OwedSlot]) {
        self.scheduler.remove_unused_paths(&[]);
        let contents = owed_slots.iter().map(|owed| owed.content);
        let owed: HashSet<_> = contents.clone().map(|content| content.commitment).collect();
        let state = &mut *self.state.lock();
        state.owed_bytes = contents.map(|content| content.size_bytes).fold(0, u64::saturating_add);
        state.summaries.retain(|commitment, _| owed.contains(commitment));
        state.memory_bytes = state.summaries.values().map(|entry| entry.get_memory_bytes()).sum();
        state.tasks.retain(|_, is_finished| !*is_finished);
        self.metrics.tree_summaries.set(state.summaries.len() as u64);
    }

    pub fn choose_group_bytes(&self, size_bytes: u64) -> u64 {
        let max_group_count = MAX_OWED_SUMMARY_BYTES / size_of::<Digest>() as u64;
        (size_bytes / TARGET_GROUP_COUNT)
            .clamp(MIN_GROUP_BYTES, MAX_TARGET_GROUP_BYTES)
            .max(self.state.lock().owed_bytes / max_group_count)
            .next_power_of_two()
    }

    pub fn get_summary(&self, commitment: Digest) -> Option<Arc<TreeSummary>> {
        self.state.lock().summaries.get(&commitment).cloned()
    }

    pub fn insert_summary(&self, commitment: Digest, summary: Arc<TreeSummary>) {
        let mut state = self.state.lock();
        let memory_bytes = state.memory_bytes + summary.get_memory_bytes();
        if memory_bytes <= 2 * MAX_OWED_SUMMARY_BYTES && !state.summaries.contains_key(&commitment)
        {
            state.summaries.insert(commitment, summary);
            state.memory_bytes = memory_bytes;
            self.metrics.tree_summaries.set(state.summaries.len() as u64);
        }
    }

    /// Reads the summary of `content` from the stored tree `name`, in the background.
    pub fn load_summary(self: &Arc<Self>, content: SlotContent, name: TreeName) {
        let path = self.trees.get_path(name).into();
        self.start_task(TaskClass::Short, content, path, move |cache, path, timer| {
            let read_summary = || {
                let outboard = timer.wrap_reader(timer.time_call(|| File::open(path))?);
                let group_bytes = cache.choose_group_bytes(content.size_bytes);
                TreeSummary::read_outboard(outboard, content.size_bytes, group_bytes)
            };
            let summary = read_summary().context("cannot read a tree")?;
            if summary.compute_content().commitment == content.commitment {
                cache.insert_summary(content.commitment, summary.into());
            }
            Ok(())
        });
    }

    /// Builds and stores the tree of the file at `path`, in the background.
    pub fn rebuild_tree(self: &Arc<Self>, content: SlotContent, path: Arc<Path>) {
        self.start_task(TaskClass::Long, content, path, move |cache, path, timer| {
            cache.trees.check_free_space(content.size_bytes)?;
            // The proofs of this file report why it cannot be opened.
            let Ok((file, _)) = open_file(path, timer) else { return Ok(()) };
            let tree = cache.trees.build_tree(timer.wrap_reader(file));
            let mut tree = tree.context("cannot build a tree")?;
            cache.metrics.hashed_bytes.inc_by(tree.content.size_bytes);
            cache.trees.store_tree(&mut tree)
        });
    }

    /// Starts at most one task per class, content and period.
    fn start_task(
        self: &Arc<Self>,
        class: TaskClass,
        content: SlotContent,
        path: Arc<Path>,
        task: impl FnOnce(&Self, &Path, &IoTimer) -> Result<()> + Send + 'static,
    ) {
        let (key, mut state) = ((content.commitment, class), self.state.lock());
        if state.tasks.contains_key(&key) {
            return;
        }
        state.tasks.insert(key, false);
        drop(state);
        let (cache, task_path) = (self.clone(), path.clone());
        let run = move |timer: &IoTimer| {
            cache.metrics.report_state_result(task(&cache, &task_path, timer));
            cache.state.lock().tasks.insert(key, true);
        };
        self.scheduler.push_tasks(class, vec![(path, Round::default(), run)]);
    }
}
