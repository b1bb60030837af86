//! A queue that shares workers between directories, at every depth.
//!
//! Tasks are kept in a tree of path components. The earliest deadline goes first, among the
//! directories that hold the fewest workers. A mount point is a node of that tree, so this also
//! isolates devices, without a `stat` that could hang.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::path::{Iter, Path};
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::Round;

/// Deadlines decide between directories whose worker counts have the same quotient by this.
const FAIR_SHARE_WORKERS: usize = 4;

/// The lowest goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    pub deadline_round: Round,
    /// If not every task can meet its deadline, the fastest files should.
    pub duration: Duration,
    pub sequence: u64,
}

/// The share of the workers, the deadline, the exact worker count, and the rest of the rank.
type Priority = (usize, Round, usize, Rank);

/// A node of the tree.
#[derive(Default)]
pub struct FairQueue {
    tasks: BTreeMap<Rank, Arc<Path>>,
    children: BTreeMap<Arc<OsStr>, Box<Self>>,
    /// The children that have a task.
    ready_children: BTreeSet<(Priority, Arc<OsStr>)>,
    /// The tasks below this node that have started and are not released.
    worker_count: usize,
}

impl FairQueue {
    fn get_priority(&self) -> Option<Priority> {
        let child_rank = self.ready_children.first().map(|((.., rank), _)| rank);
        let rank = *self.tasks.keys().next().or(child_rank)?;
        Some((self.worker_count / FAIR_SHARE_WORKERS, rank.deadline_round, self.worker_count, rank))
    }

    /// Calls `update` for the node at `path`, and adds `worker_change` to each count on the way.
    fn update_node(&mut self, mut path: Iter, worker_change: isize, update: &dyn Fn(&mut Self)) {
        self.worker_count = self.worker_count.strict_add_signed(worker_change);
        let Some(name) = path.next() else { return update(self) };
        let entry = self.children.remove_entry(name);
        let (name, mut child) = entry.unwrap_or_else(|| (name.into(), Box::default()));
        if let Some(priority) = child.get_priority() {
            self.ready_children.remove(&(priority, name.clone()));
        }
        child.update_node(path, worker_change, update);
        let priority = child.get_priority();
        self.ready_children.extend(priority.map(|priority| (priority, name.clone())));
        if priority.is_some() || child.worker_count > 0 {
            self.children.insert(name, child);
        }
    }

    pub fn push_task(&mut self, path: &Arc<Path>, rank: Rank) {
        self.update_node(path.iter(), 0, &|node| _ = node.tasks.insert(rank, path.clone()));
    }

    pub fn remove_task(&mut self, path: &Path, rank: Rank) {
        self.update_node(path.iter(), 0, &|node| _ = node.tasks.remove(&rank));
    }

    pub fn get_next_task(&self) -> Option<(Rank, Arc<Path>)> {
        let task = self.tasks.first_key_value().map(|(&rank, path)| (rank, path.clone()));
        task.or_else(|| self.children[&self.ready_children.first()?.1].get_next_task())
    }

    /// Removes the task, which counts as holding a worker until `release_worker`.
    pub fn start_task(&mut self, path: &Path, rank: Rank) {
        self.update_node(path.iter(), 1, &|node| _ = node.tasks.remove(&rank));
    }

    pub fn release_worker(&mut self, path: &Path) {
        self.update_node(path.iter(), -1, &|_| ());
    }
}

#[cfg(test)]
mod tests;
