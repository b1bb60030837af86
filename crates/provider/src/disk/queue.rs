//! A queue that shares workers between directories, at every depth.
//!
//! Tasks are kept in a tree of path components. The earliest deadline goes first, among the
//! directories that hold the fewest workers. A worker that was killed still counts for a while,
//! because its replacement takes a fork.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::Round;

/// Deadlines decide between directories whose worker counts have the same quotient by this.
const FAIR_SHARE_WORKERS: usize = 4;
/// The most timeouts that count against a directory. It keeps a few of 64 workers, for its intact files.
const MAX_COUNTED_TIMEOUTS: usize = 56;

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
    tasks: BTreeSet<Rank>,
    children: BTreeMap<Arc<OsStr>, Box<Self>>,
    /// The children that have a task.
    ready_children: BTreeSet<(Priority, Arc<OsStr>)>,
    /// The tasks below this node that have started and are not released.
    worker_count: usize,
    /// The recent timeouts below this node.
    timeout_count: usize,
    /// The newest of them, which count without a limit. That bounds the rate of a directory's
    /// timeouts while another one has a backlog.
    cooldown_count: usize,
}

impl FairQueue {
    /// Returns the next task, and the share of workers that its topmost directory holds.
    pub fn get_next_task(&self) -> Option<(Rank, usize)> {
        let &((.., worker_count, rank), _) = self.ready_children.first()?;
        Some((rank, worker_count / FAIR_SHARE_WORKERS))
    }

    fn get_priority(&self) -> Option<Priority> {
        // A directory can have a task of its own, which must not hide the earlier ones below it.
        let child_rank = self.get_next_task().map(|(rank, _)| rank);
        let rank = self.tasks.first().copied().into_iter().chain(child_rank).min()?;
        let used_count =
            self.worker_count + self.timeout_count.min(MAX_COUNTED_TIMEOUTS) + self.cooldown_count;
        Some((used_count / FAIR_SHARE_WORKERS, rank.deadline_round, self.worker_count, rank))
    }

    /// Adds the task `rank` to `path`, or removes it. `path` then holds `worker_delta` more workers.
    pub fn update_task(&mut self, path: &Path, rank: Rank, is_queued: bool, worker_delta: isize) {
        self.update_nodes(path, &mut |node, is_leaf| {
            node.worker_count = node.worker_count.strict_add_signed(worker_delta);
            if is_leaf {
                _ = if is_queued { node.tasks.insert(rank) } else { node.tasks.remove(&rank) };
            }
        });
    }

    /// `path` then has `delta` more recent timeouts.
    pub fn update_timeouts(&mut self, path: &Path, delta: isize) {
        self.update_nodes(path, &mut |node, _| {
            node.timeout_count = node.timeout_count.strict_add_signed(delta);
        });
    }

    /// `delta` more of the recent timeouts of `path` are then in their cooldown.
    pub fn update_cooldowns(&mut self, path: &Path, delta: isize) {
        self.update_nodes(path, &mut |node, _| {
            node.cooldown_count = node.cooldown_count.strict_add_signed(delta);
        });
    }

    pub fn has_tasks_below(&self, path: &Path) -> bool {
        let node = path.iter().try_fold(self, |node, name| Some(&**node.children.get(name)?));
        node.is_some_and(|node| !node.ready_children.is_empty())
    }

    pub fn count_timeouts(&self) -> usize {
        self.timeout_count
    }

    /// Calls `update` with each node from this one to that of `path`, and whether it is the last.
    fn update_nodes(&mut self, path: &Path, update: &mut impl FnMut(&mut Self, bool)) {
        let mut names = path.iter();
        let name = names.next();
        update(self, name.is_none());
        let Some(name) = name else { return };
        let entry = self.children.remove_entry(name);
        let (name, mut child) = entry.unwrap_or_else(|| (name.into(), Box::default()));
        if let Some(priority) = child.get_priority() {
            self.ready_children.remove(&(priority, name.clone()));
        }
        child.update_nodes(names.as_path(), update);
        let priority = child.get_priority();
        self.ready_children.extend(priority.map(|priority| (priority, name.clone())));
        if priority.is_some() || child.worker_count + child.timeout_count > 0 {
            self.children.insert(name, child);
        }
    }
}

#[cfg(test)]
mod tests;
