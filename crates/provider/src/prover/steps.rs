//! The queues of the search. Each volume has its own, and runs a few steps at a time in order of rank.
//! A step whose file hangs leaves its queue's limit to the others.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::path::Path;
use std::sync::Arc;

use proofledger_types::Round;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Prover;
use super::search::{ListedPath, Scan};
use crate::catalog::FileVersion;
use crate::disk::{Class, Demand, Job, Lease, VolumeId};

/// The steps that wait for files that hang. A later scan repeats the others.
pub(super) const MAX_HUNG_STEPS: usize = 4096;
/// The same after this many timeouts, so that every file that hangs gets its turn.
const MAX_ATTEMPTS: usize = 5;

/// The lowest goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    Directory,
    /// An entry that resembles a missing file. It has the inode if `distance` is 0, and otherwise the
    /// last 4 - `distance` components of the path.
    Hinted {
        is_unchallenged: bool,
        distance: u8,
    },
    /// The contents of a file with the size of a challenged one.
    ChallengedRead,
    /// Metadata goes before contents, because it can make those reads unnecessary.
    UnknownEntry,
    Read,
    /// A file that had another size or other content.
    Unlikely,
}

#[derive(Clone, Copy)]
pub(super) enum Action {
    /// Reads the metadata of a file, or lists a directory.
    Inspect,
    /// Reads the fingerprint of a large file.
    Fingerprint(FileVersion),
    Hash(FileVersion),
    /// Hashes a file that has a hint to other content.
    Rehash(FileVersion),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum QueueKind {
    Short,
    Long,
    Rehash,
}

pub(super) struct Step {
    pub listed: ListedPath,
    pub action: Action,
    pub scan: Arc<Scan>,
}

type StepKey = (Arc<Path>, std::mem::Discriminant<Action>);

impl Step {
    fn build_key(&self) -> StepKey {
        (self.listed.path.clone(), std::mem::discriminant(&self.action))
    }
}

/// It has at most one step for each action and entry of the slot directories.
#[derive(Default)]
pub(super) struct StepQueues {
    /// Each has a task that starts its steps, and removes it once it is empty.
    queues: HashMap<(VolumeId, QueueKind), BTreeMap<(Rank, u64), Step>>,
    permits: HashMap<(VolumeId, QueueKind), Arc<Semaphore>>,
    /// The position of each queued step, and `None` for a running one.
    positions: HashMap<StepKey, Option<(Rank, u64)>>,
    next_sequence: u64,
}

impl StepQueues {
    pub fn is_empty(&self) -> bool {
        self.positions.is_empty()
    }

    pub fn count_queued(&self) -> usize {
        self.queues.values().map(BTreeMap::len).sum()
    }

    /// Frees the memory of a finished search.
    pub fn shrink_queues(&mut self) {
        self.positions.shrink_to_fit();
        self.permits.retain(|_, permits| Arc::strong_count(permits) > 1);
    }
}

/// A share of a queue's limit, which a step exchanges for one of `MAX_HUNG_STEPS`.
pub(super) struct StepPermit {
    permit: OwnedSemaphorePermit,
    attempt_count: usize,
}

impl Prover {
    /// Does nothing if the step is running, or is queued with at least this rank.
    pub(super) fn queue_step(self: &Arc<Self>, step: Step, rank: Rank) {
        let (kind, max_count) = match step.action {
            Action::Rehash(_) => (QueueKind::Rehash, 1),
            Action::Hash(version) if version.is_large() => (QueueKind::Long, 8),
            _ => (QueueKind::Short, 16),
        };
        let (queue_id, key) =
            ((self.scheduler.find_volume(&step.listed.path), kind), step.build_key());
        let StepQueues { queues, permits, positions, next_sequence } = &mut *self.steps.lock();
        let previous = match positions.get(&key) {
            Some(&Some(position)) if rank < position.0 => Some(position),
            Some(_) => return,
            None => None,
        };
        let queue = queues.entry(queue_id).or_insert_with(|| {
            let permits = permits.entry(queue_id).or_insert(Semaphore::new(max_count).into());
            tokio::spawn(self.clone().start_steps(queue_id, permits.clone()));
            BTreeMap::new()
        });
        previous.map(|position| queue.remove(&position));
        *next_sequence += 1;
        queue.insert((rank, *next_sequence), step);
        positions.insert(key, Some((rank, *next_sequence)));
    }

    async fn start_steps(
        self: Arc<Self>,
        queue_id: (VolumeId, QueueKind),
        permits: Arc<Semaphore>,
    ) {
        while let Ok(permit) = permits.clone().acquire_owned().await {
            let mut steps = self.steps.lock();
            let Some((_, step)) = steps.queues.get_mut(&queue_id).and_then(BTreeMap::pop_first)
            else {
                steps.queues.remove(&queue_id);
                return;
            };
            let (prover, key) = (self.clone(), step.build_key());
            steps.positions.insert(key.clone(), None);
            tokio::spawn(async move {
                let result =
                    prover.run_step(step, &mut StepPermit { permit, attempt_count: 0 }).await;
                if let Err(error) = result
                    && error.kind() != io::ErrorKind::TimedOut
                {
                    prover.search.lock().report_failure(&key.0, &error);
                }
                prover.steps.lock().positions.remove(&key);
            });
        }
    }

    /// Fails with `TimedOut` if the step must give up on its file until a later scan.
    pub(super) async fn acquire_for_step(
        &self,
        path: &Arc<Path>,
        demand: Demand,
        step: &mut StepPermit,
    ) -> io::Result<Lease> {
        step.attempt_count += 1;
        if step.attempt_count > MAX_ATTEMPTS {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let hung_permits = &self.hung_step_permits;
        if self.scheduler.is_hung(path) && !Arc::ptr_eq(step.permit.semaphore(), hung_permits) {
            let permit = hung_permits.clone().try_acquire_owned();
            step.permit = permit.map_err(|_| io::ErrorKind::TimedOut)?;
        }
        Ok(self.scheduler.acquire_worker(path, demand).await)
    }

    /// Repeats the short `job` after a timeout.
    pub(super) async fn run_step_job<J: Job>(
        &self,
        path: &Arc<Path>,
        job: &J,
        permit: &mut StepPermit,
    ) -> io::Result<J::Output> {
        let mut demand = Demand::new(Class::Background, Round::MAX);
        loop {
            match self.acquire_for_step(path, demand, permit).await?.call(path, job).await {
                Err(error) if error.kind() == io::ErrorKind::TimedOut => demand.record_timeout(),
                result => return result,
            }
        }
    }
}
