//! Decides which job gets the next worker. It does no I/O and reads no clock.
//!
//! A *volume* is the part of a slot directory, or of the state directory, that is on one mount. Any
//! worker that a volume takes may never come back, and the task limit shows only when a fork fails.
//! So one rule admits every job: **a volume may hold n workers only while enough idle ones exist for
//! each other volume to hold n too, or its guaranteed share if that is less.** Those workers are
//! processes already, so no later hang or failed fork can take a share away. The volume of a slot
//! directory has no share while all of the directory's known files are on mounts below it.
//!
//! Within a volume, n also includes one worker for each of responses, proofs and the remaining jobs
//! that has none. Each *lane* has its own queue, in deadline order.

use std::collections::BTreeMap;
use std::sync::Arc;

use proofledger_types::Round;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::latency::MountLatency;
use super::worker::Worker;

/// The shares of the slot volumes add up to this, within the following bounds on each.
const TOTAL_SHARE: usize = 64;
const MIN_SHARE: usize = 3;
const MAX_SHARE: usize = 16;
/// Proofs can do without the state directory.
const STATE_SHARE: usize = 4;
/// The further workers that a probe leaves to its volume, because it probably hangs too.
const PROBE_MARGIN: usize = 6;
/// Lets the retries of a volume that has recovered use as many workers as first attempts do.
const MAX_RETRY_CREDIT: usize = 48;
/// A volume counts as hung once this many first attempts in a row have timed out.
const HUNG_TIMEOUT_COUNT: u64 = 16;
/// A path that has timed out more often stays in the same lane, with the same timeout.
pub const MAX_TIMEOUT_COUNT: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Area {
    State,
    /// The index of a slot directory.
    Slots(usize),
    /// The targets of links, and cataloged files elsewhere.
    Outside,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct VolumeId {
    pub area: Area,
    pub mount_id: i32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Response,
    /// Also acceptances, and the short reads of commands.
    Proof,
    /// The search for files, and the upkeep of the state directory.
    Background,
    /// Reads all of a large file.
    Hash,
    /// Reads for a customer. None starts beside a response, and only one runs beside proofs.
    Download,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    Response,
    Proof,
    /// The jobs on paths with this many timeouts in a row. A long timeout delays no shorter one.
    Retry(u32),
    Background,
    Hash,
    HashRetry,
    /// The jobs on paths that hold a worker that cannot exit. The disk may have lost only that call.
    Probe,
    Download,
}

impl Lane {
    pub fn new(class: Class, timeout_count: u32) -> Self {
        match (class, timeout_count) {
            (Class::Response, 0) => Self::Response,
            (Class::Proof, 0) => Self::Proof,
            (Class::Background, 0) => Self::Background,
            (Class::Hash, 0) => Self::Hash,
            (Class::Hash, _) => Self::HashRetry,
            (Class::Download, _) => Self::Download,
            _ => Self::Retry(timeout_count),
        }
    }

    pub fn is_retry(self) -> bool {
        matches!(self, Self::Retry(_) | Self::HashRetry | Self::Probe)
    }

    /// The most workers of this lane, with one or two slot volumes.
    fn get_max_workers(self) -> usize {
        match self {
            Self::Proof => 64,
            Self::Response => 32,
            Self::Background | Self::Retry(1) => 16,
            Self::Hash | Self::Retry(2) => 8,
            Self::Retry(_) | Self::HashRetry | Self::Download => 4,
            Self::Probe => 1,
        }
    }

    fn get_group_index(self) -> usize {
        match self {
            Self::Response => 0,
            Self::Proof => 1,
            _ => 2,
        }
    }
}

/// The deadline, and then the order of arrival.
pub type Rank = (Round, u64);

#[derive(Default)]
pub struct LaneState {
    pub queue: BTreeMap<Rank, oneshot::Sender<Worker>>,
    pub running_count: usize,
}

#[derive(Default)]
pub struct Volume {
    pub lanes: BTreeMap<Lane, LaneState>,
    /// The workers that were killed and have not exited.
    pub killed_count: usize,
    pub next_probe_at: Option<Instant>,
    pub latency: Arc<MountLatency>,
    /// Whether it has had a job since the last [`Volumes::remove_unused`].
    pub is_used: bool,
    /// Whether the catalog lists a file on it, or one has given evidence.
    pub has_files: bool,
    /// Whether the slot directory itself is on it.
    pub is_root: bool,
    /// The further workers of each lane of retries.
    retry_credit: usize,
    /// The first attempts that have timed out since a call last returned.
    timeout_count: u64,
}

impl Volume {
    pub fn get_lane(&mut self, lane: Lane) -> &mut LaneState {
        self.lanes.entry(lane).or_default()
    }

    /// One stall of a remote mount times out every path, and their retries then succeed.
    pub fn record_return(&mut self, lane: Lane) {
        self.timeout_count = 0;
        self.retry_credit =
            MAX_RETRY_CREDIT.min(self.retry_credit + 2 * usize::from(lane.is_retry()));
    }

    pub fn record_timeout(&mut self, lane: Lane) {
        self.timeout_count += u64::from(!lane.is_retry());
        self.retry_credit = self.retry_credit.saturating_sub(1);
    }

    fn is_hung(&self) -> bool {
        self.timeout_count >= HUNG_TIMEOUT_COUNT
    }

    pub fn has_running_proofs(&self) -> bool {
        self.lanes.get(&Lane::Proof).is_some_and(|lane| lane.running_count > 0)
    }

    fn has_jobs(&self, lane: Lane) -> bool {
        self.lanes.get(&lane).is_some_and(|lane| lane.running_count > 0 || !lane.queue.is_empty())
    }

    fn count_workers(&self) -> usize {
        self.killed_count + self.lanes.values().map(|lane| lane.running_count).sum::<usize>()
    }

    /// Counts the workers that a job of `lane` must leave to the other groups of lanes. Once hung calls
    /// have used up the share, the last worker goes to responses, and the one before it to first retries.
    fn count_reserved_workers(&self, lane: Lane) -> usize {
        let mut is_idle = [true; 3];
        for (lane, _) in self.lanes.iter().filter(|(_, state)| state.running_count > 0) {
            is_idle[lane.get_group_index()] = false;
        }
        let is_first = std::mem::take(&mut is_idle[lane.get_group_index()]);
        let idle_count = is_idle.into_iter().filter(|&is_idle| is_idle).count();
        match lane {
            Lane::Response if is_first => 0,
            Lane::Retry(1) if is_first => usize::from(is_idle[0]),
            Lane::Probe => idle_count + PROBE_MARGIN,
            _ => idle_count,
        }
    }
}

/// It has one entry for each directory and mount that had a job in this period or the previous one.
#[derive(Default)]
pub struct Volumes(pub BTreeMap<VolumeId, Volume>);

impl Volumes {
    pub fn get_volume(&mut self, id: VolumeId) -> &mut Volume {
        self.0.entry(id).or_default()
    }

    pub fn remove_unused(&mut self) {
        self.0.retain(|id, volume| {
            std::mem::take(&mut volume.is_used)
                || id.area == Area::State
                || volume.count_workers() > 0
                || volume.lanes.values().any(|lane| !lane.queue.is_empty())
        });
    }

    fn count_slot_volumes(&self) -> usize {
        self.0.keys().filter(|id| id.area != Area::State).count().max(1)
    }

    /// Returns whether `volume` only holds the mount points of its slot directory's files.
    fn has_only_mounts(&self, id: VolumeId, volume: &Volume) -> bool {
        volume.is_root
            && !volume.has_files
            && self.0.iter().any(|(other_id, other)| other_id.area == id.area && other.has_files)
    }

    /// Returns the idle workers that must exist for a job to start, including its own.
    pub fn count_needed_workers(&self, id: VolumeId, lane: Lane) -> usize {
        let Some(volume) = self.0.get(&id).filter(|volume| volume.count_workers() > 0) else {
            // Below three workers per volume there are no shares, and each still gets one.
            return 1;
        };
        let own_count = 1 + volume.count_reserved_workers(lane);
        let claimed_count = volume.count_workers() + own_count;
        let slot_share = (TOTAL_SHARE / self.count_slot_volumes()).clamp(MIN_SHARE, MAX_SHARE);
        let count_unused = |(id, other): (&VolumeId, &Volume)| {
            let share = match id.area {
                Area::State => STATE_SHARE,
                _ if self.has_only_mounts(*id, other) => 0,
                _ => slot_share,
            };
            share.min(claimed_count).saturating_sub(other.count_workers())
        };
        own_count
            + self.0.iter().filter(|(other, _)| **other != id).map(count_unused).sum::<usize>()
    }

    /// Returns the lanes that have a job and room for it, those with the fewest workers first.
    pub fn list_ready_lanes(&self, now: Instant) -> Vec<(VolumeId, Lane)> {
        let (mut lanes, slot_divisor) = (Vec::new(), self.count_slot_volumes().div_ceil(2).min(8));
        // Each timeout costs a fork, whose CPU time the proofs of intact files need more.
        let is_proving = self.0.iter().any(|(id, volume)| {
            id.area != Area::State && volume.has_running_proofs() && !volume.is_hung()
        });
        for (&id, volume) in &self.0 {
            let divisor = if id.area == Area::State { 2 } else { slot_divisor };
            for (&lane, state) in volume.lanes.iter().filter(|(_, state)| !state.queue.is_empty()) {
                let max_count = match lane {
                    Lane::Probe if volume.next_probe_at.is_some_and(|time| now < time) => 0,
                    Lane::Retry(_) if is_proving => {
                        lane.get_max_workers() / 4 + volume.retry_credit
                    }
                    Lane::Retry(_) => lane.get_max_workers() + volume.retry_credit,
                    Lane::Proof | Lane::Background if is_proving && volume.is_hung() => 1,
                    Lane::Download if volume.has_jobs(Lane::Response) => 0,
                    Lane::Download if volume.has_jobs(Lane::Proof) => 1,
                    _ => lane.get_max_workers(),
                };
                if state.running_count < max_count.div_ceil(divisor) {
                    lanes.push((state.running_count, lane, id));
                }
            }
        }
        lanes.sort_unstable();
        lanes.into_iter().map(|(_, lane, id)| (id, lane)).collect()
    }
}

#[test]
fn downloads_wait_for_responses_and_keep_one_worker_beside_proofs() {
    let id = VolumeId { area: Area::Slots(0), mount_id: 0 };
    for (other_lane, expected) in [(Lane::Response, 0), (Lane::Proof, 1), (Lane::Background, 4)] {
        let mut volumes = Volumes::default();
        volumes.get_volume(id).get_lane(other_lane).running_count = 1;
        volumes
            .get_volume(id)
            .get_lane(Lane::Download)
            .queue
            .insert((Round::MAX, 0), oneshot::channel().0);
        while volumes.list_ready_lanes(Instant::now()).contains(&(id, Lane::Download)) {
            volumes.get_volume(id).get_lane(Lane::Download).running_count += 1;
        }
        assert_eq!(volumes.get_volume(id).get_lane(Lane::Download).running_count, expected);
    }
}
