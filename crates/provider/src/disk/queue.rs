//! A queue that shares workers between directories, at every depth.
//!
//! Tasks are kept in a tree of path components. The earliest deadline goes first, among the
//! directories that hold the fewest workers. A mount point is a node of that tree, so this also
//! isolates devices, without a `stat` that could hang.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::path::{Iter, Path};
use std::sync::Arc;

use proofledger_types::Round;

/// Deadlines decide between directories whose worker counts have the same quotient by this.
const FAIR_SHARE_WORKERS: usize = 4;

/// The lowest goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    pub deadline_round: Round,
    /// If not every task can meet its deadline, the fastest files should.
    pub duration_class: u32,
    pub sequence: u64,
}

/// The share of the workers, the deadline, the exact worker count, and the rest of the rank.
type Priority = (usize, Round, usize, Rank);

/// A node of the tree. Each task is its path and a `T`.
pub struct FairQueue<T> {
    tasks: BTreeMap<Rank, (Arc<Path>, T)>,
    children: BTreeMap<Arc<OsStr>, Box<Self>>,
    /// The children that have a task.
    ready_children: BTreeSet<(Priority, Arc<OsStr>)>,
    /// The tasks below this node that have started and are not released.
    worker_count: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (tasks, children, ready_children) = Default::default();
        Self { tasks, children, ready_children, worker_count: 0 }
    }
}

impl<T> FairQueue<T> {
    fn get_priority(&self) -> Option<Priority> {
        let child_rank = self.ready_children.first().map(|((.., rank), _)| rank);
        let rank = *self.tasks.keys().next().or(child_rank)?;
        Some((self.worker_count / FAIR_SHARE_WORKERS, rank.deadline_round, self.worker_count, rank))
    }

    /// Calls `update` for the node at `path`, and adds `worker_change` to each count on the way.
    fn update_node<R>(
        &mut self,
        mut path: Iter,
        worker_change: isize,
        update: impl FnOnce(&mut Self) -> R,
    ) -> R {
        self.worker_count = self.worker_count.strict_add_signed(worker_change);
        let Some(name) = path.next() else { return update(self) };
        let entry = self.children.remove_entry(name);
        let (name, mut child) = entry.unwrap_or_else(|| (name.into(), Box::default()));
        if let Some(priority) = child.get_priority() {
            self.ready_children.remove(&(priority, name.clone()));
        }
        let output = child.update_node(path, worker_change, update);
        let priority = child.get_priority();
        self.ready_children.extend(priority.map(|priority| (priority, name.clone())));
        if priority.is_some() || child.worker_count > 0 {
            self.children.insert(name, child);
        }
        output
    }

    pub fn push_task(&mut self, path: &Arc<Path>, rank: Rank, task: T) {
        self.update_node(path.iter(), 0, |node| node.tasks.insert(rank, (path.clone(), task)));
    }

    /// Returns whether the task was still queued.
    pub fn remove_task(&mut self, path: &Path, rank: Rank) -> bool {
        self.update_node(path.iter(), 0, |node| node.tasks.remove(&rank)).is_some()
    }

    pub fn get_next_path(&self) -> Option<&Arc<Path>> {
        match self.tasks.values().next() {
            Some((path, _)) => Some(path),
            None => self.children[&self.ready_children.first()?.1].get_next_path(),
        }
    }

    /// Takes the first task of `path`, which counts as holding a worker until `release_worker`.
    pub fn start_task(&mut self, path: &Path) -> Option<T> {
        self.update_node(path.iter(), 1, |node| node.tasks.pop_first()).map(|(_, (_, task))| task)
    }

    pub fn release_worker(&mut self, path: &Path) {
        self.update_node(path.iter(), -1, |_| ());
    }
}

#[cfg(test)]
mod tests;
