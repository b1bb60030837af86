//! Decides which disk task starts next. It reads no clock and starts no thread.
//!
//! Tasks are kept in a tree of path components. A mount point is a node of that tree, so the rules
//! that isolate directories also isolate devices, without a `stat` that could hang.
//!
//! - A file runs one task at a time.
//! - The earliest deadline starts first, among the directories that hold the fewest threads.
//! - A running task is charged once at the root, and once at each ancestor that had a sibling when
//!   the task started. A task starts only while the charges along its path are below the limit. So
//!   a directory takes at most half of what its siblings leave.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::ops::Bound::{Excluded, Unbounded};
use std::path::{Iter, Path};
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::Round;

/// Deadlines decide between directories whose thread counts have the same quotient by this.
const FAIR_SHARE_THREADS: usize = 4;
/// Files whose last tasks took less than this are equally fast.
const FAST_TASK_DURATION: Duration = Duration::from_millis(10);

/// Running tasks, or limits on them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TaskCounts {
    pub running: usize,
    /// The running tasks that are not stalled.
    pub active: usize,
}

/// The lowest starts first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Priority {
    share_count: usize,
    deadline_round: Round,
    running_count: usize,
    /// If not every task can meet its deadline, the fastest files should.
    duration_class: u8,
    sequence: u64,
}

struct Node<T> {
    children: BTreeMap<Arc<OsStr>, Box<Node<T>>>,
    /// The children that have a task to start.
    ready_children: BTreeSet<(Priority, Arc<OsStr>)>,
    tasks: BTreeMap<(Round, u64), T>,
    is_running: bool,
    /// Includes the descendants.
    running_count: usize,
    /// The running tasks that are charged at this node.
    charges: TaskCounts,
    /// The start number of the first task that was charged here. Charging earlier ones too would let
    /// a new sibling block the intact directories below this node.
    charged_since: Option<u64>,
    /// The start number of its own running task.
    start_number: u64,
    /// The logarithm of the duration of its last task.
    duration_class: u8,
    /// Whether it had a task since the last `remove_unused_paths`.
    is_used: bool,
}

impl<T> Default for Node<T> {
    fn default() -> Self {
        Self {
            children: BTreeMap::new(),
            ready_children: BTreeSet::new(),
            tasks: BTreeMap::new(),
            is_running: false,
            running_count: 0,
            charges: TaskCounts::default(),
            charged_since: None,
            start_number: 0,
            duration_class: 0,
            is_used: false,
        }
    }
}

impl<T> Node<T> {
    fn get_priority(&self) -> Option<Priority> {
        let (deadline_round, duration_class, sequence) = match self.tasks.keys().next() {
            Some(&(round, sequence)) if !self.is_running => (round, self.duration_class, sequence),
            _ => {
                let (first, _) = self.ready_children.first()?;
                (first.deadline_round, first.duration_class, first.sequence)
            }
        };
        let running_count = self.running_count;
        let share_count = running_count / FAIR_SHARE_THREADS;
        Some(Priority { share_count, deadline_round, running_count, duration_class, sequence })
    }

    fn update_child<R>(&mut self, name: &OsStr, update: impl FnOnce(&mut Self) -> R) -> R {
        let name =
            self.children.get_key_value(name).map_or_else(|| name.into(), |entry| entry.0.clone());
        let child = self.children.entry(name.clone()).or_default();
        let old_priority = child.get_priority();
        let output = update(child);
        let new_priority = child.get_priority();
        if old_priority != new_priority {
            if let Some(priority) = old_priority {
                self.ready_children.remove(&(priority, name.clone()));
            }
            self.ready_children.extend(new_priority.map(|priority| (priority, name)));
        }
        output
    }

    /// Calls `update` for each node on the path, with true for the last.
    fn update_path(&mut self, mut components: Iter, update: &mut impl FnMut(&mut Self, bool)) {
        let name = components.next();
        update(self, name.is_none());
        if let Some(name) = name {
            self.update_child(name, |child| child.update_path(components, update));
        }
    }

    /// `available` is what the charges of this node and its ancestors leave of the limits.
    fn start_task(&mut self, available: TaskCounts, start_number: u64) -> Option<T> {
        let task = if self.is_running || self.tasks.is_empty() {
            self.start_child_task(available, start_number)?
        } else {
            (self.is_running, self.start_number) = (true, start_number);
            let (_, task) = self.tasks.pop_first()?;
            if self.tasks.is_empty() {
                // An emptied map keeps its allocation.
                self.tasks = BTreeMap::new();
            }
            task
        };
        self.running_count += 1;
        if self.charged_since.is_some() {
            self.charges.running += 1;
            self.charges.active += 1;
        }
        Some(task)
    }

    /// Only a child with a running task can be refused, so the loop is short.
    fn start_child_task(&mut self, available: TaskCounts, start_number: u64) -> Option<T> {
        let has_siblings = self.children.len() > 1;
        let mut entry = self.ready_children.first()?.clone();
        loop {
            let task = self.update_child(&entry.1, |child| {
                child.charged_since = child.charged_since.or(has_siblings.then_some(start_number));
                child.start_task(subtract_charge(available, child.charges)?, start_number)
            });
            if task.is_some() {
                return task;
            }
            entry = self.ready_children.range((Excluded(entry), Unbounded)).next()?.clone();
        }
    }

    fn release_charge(&mut self, start_number: u64, charge: TaskCounts) {
        if self.charged_since.is_some_and(|first| first <= start_number) {
            self.charges.running -= charge.running;
            self.charges.active -= charge.active;
        }
    }

    fn extract_tasks(&mut self, predicate: &impl Fn(&T) -> bool, output: &mut Vec<T>) {
        output.extend(self.tasks.extract_if(.., |_, task| predicate(task)).map(|(_, task)| task));
        self.ready_children.clear();
        for (name, child) in &mut self.children {
            child.extract_tasks(predicate, output);
            self.ready_children
                .extend(child.get_priority().map(|priority| (priority, name.clone())));
        }
    }

    /// Returns whether the node is still needed.
    fn remove_unused_paths(&mut self) -> bool {
        self.children.retain(|_, child| child.remove_unused_paths());
        std::mem::take(&mut self.is_used)
            || self.is_running
            || !self.tasks.is_empty()
            || !self.children.is_empty()
    }
}

/// Returns `None` if nothing is left.
fn subtract_charge(available: TaskCounts, charge: TaskCounts) -> Option<TaskCounts> {
    (available.running > charge.running && available.active > charge.active).then(|| TaskCounts {
        running: available.running - charge.running,
        active: available.active - charge.active,
    })
}

pub struct TaskQueue<T> {
    root: Node<T>,
    limits: TaskCounts,
    next_sequence: u64,
    started_count: u64,
    queued_count: usize,
}

impl<T> TaskQueue<T> {
    pub fn new(limits: TaskCounts) -> Self {
        let root = Node { charged_since: Some(0), ..Node::default() };
        Self { root, limits, next_sequence: 0, started_count: 0, queued_count: 0 }
    }

    pub fn counts(&self) -> TaskCounts {
        self.root.charges
    }

    pub fn queued_count(&self) -> usize {
        self.queued_count
    }

    pub fn insert_path(&mut self, path: &Path) {
        self.root.update_path(path.iter(), &mut |node, _| node.is_used = true);
    }

    pub fn push_task(&mut self, path: &Path, deadline_round: Round, task: T) {
        self.next_sequence += 1;
        self.queued_count += 1;
        let mut entry = Some(((deadline_round, self.next_sequence), task));
        self.root.update_path(path.iter(), &mut |node, is_last| {
            node.is_used = true;
            node.tasks.extend(entry.take_if(|_| is_last));
        });
    }

    pub fn start_task(&mut self) -> Option<T> {
        let available = subtract_charge(self.limits, self.root.charges)?;
        let task = self.root.start_task(available, self.started_count)?;
        self.started_count += 1;
        self.queued_count -= 1;
        Some(task)
    }

    fn get_start_number(&self, path: &Path) -> u64 {
        path.iter().fold(&self.root, |node, name| &node.children[name]).start_number
    }

    /// Stops counting the running task of `path` as active, for the rest of its life.
    pub fn mark_stalled(&mut self, path: &Path) {
        let (start_number, released) =
            (self.get_start_number(path), TaskCounts { running: 0, active: 1 });
        self.root
            .update_path(path.iter(), &mut |node, _| node.release_charge(start_number, released));
    }

    pub fn finish_task(&mut self, path: &Path, is_stalled: bool, duration: Duration) {
        let multiple = duration.as_micros() / FAST_TASK_DURATION.as_micros();
        let start_number = self.get_start_number(path);
        self.root.update_path(path.iter(), &mut |node, is_last| {
            node.running_count -= 1;
            node.release_charge(
                start_number,
                TaskCounts { running: 1, active: (!is_stalled).into() },
            );
            if is_last {
                (node.is_running, node.duration_class) = (false, (multiple + 1).ilog2() as u8);
            }
        });
    }

    /// Removes and returns the queued tasks that satisfy `predicate`.
    pub fn extract_tasks(&mut self, predicate: impl Fn(&T) -> bool) -> Vec<T> {
        let mut tasks = Vec::new();
        if self.queued_count > 0 {
            self.root.extract_tasks(&predicate, &mut tasks);
        }
        self.queued_count -= tasks.len();
        tasks
    }

    /// Forgets the paths that had no task since the previous call.
    pub fn remove_unused_paths(&mut self) {
        self.root.remove_unused_paths();
    }
}

#[cfg(test)]
mod tests;
