//! What the logs of slashes and of events share.
//!
//! Each checkpoint has the Merkle root of its new entries. From protocol version 5 it also has a running
//! digest of the earlier roots, so that one certificate authenticates the entries of many checkpoints.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use macro_rules_attribute::apply;

use crate::merkle::{MerkleTree, compute_root, hash_leaf};
use crate::{CertifiedCheckpoint, Checkpoint, Digest, Event, VerificationError};

/// The entries in one leaf of a checkpoint's tree.
pub const ENTRIES_PER_LEAF: usize = 32;

/// A slash or an event.
pub trait LogEntry: BorshSerialize + BorshDeserialize + Clone {
    /// Returns the number of earlier entries.
    fn get_sequence(&self) -> u64;

    /// Returns the number of entries from genesis through `checkpoint`.
    fn count_entries(checkpoint: &Checkpoint) -> u64;

    /// Returns the root of the entries of `checkpoint`, if its format has such a tree.
    fn get_root(checkpoint: &Checkpoint) -> Option<Digest>;

    /// Returns the running digest of the checkpoints before `checkpoint`, if its format has one.
    fn get_earlier_digest(checkpoint: &Checkpoint) -> Option<Digest>;
}

pub fn build_log_tree<T: LogEntry>(entries: &[T]) -> MerkleTree {
    MerkleTree::new(entries.chunks(ENTRIES_PER_LEAF).map(|leaf| hash_leaf(&leaf)).collect())
}

/// The fields of a checkpoint that protocol version 5 adds for the logs.
#[apply(wire_type)]
#[derive(Copy, Default)]
pub struct CheckpointLogs {
    /// The `event_count` of the previous checkpoint.
    pub event_start: u64,
    /// The number of events since genesis.
    pub event_count: u64,
    /// The length of the encodings of the events from `event_start` on.
    pub event_bytes: u64,
    /// The Merkle root of those events.
    pub events_digest: Digest,
    pub earlier: RunningDigests,
}

impl CheckpointLogs {
    /// Describes the `events` that end at `event_count`.
    pub fn new(events: &[Event], event_count: u64, earlier: RunningDigests) -> Self {
        let measure_event = |event| borsh::object_length(event).expect("an event has an encoding");
        Self {
            event_start: event_count.saturating_sub(events.len() as u64),
            event_count,
            event_bytes: events.iter().map(measure_event).sum::<usize>() as u64,
            events_digest: build_log_tree(events).root(),
            earlier,
        }
    }
}

/// Hash chains over the earlier checkpoints that have these fields. Each skips the checkpoints that
/// add nothing to it.
#[apply(wire_type)]
#[derive(Copy, Default)]
pub struct RunningDigests {
    /// Over each `events_digest`.
    pub events: Digest,
    /// Over each `slashes_digest`.
    pub slashes: Digest,
    /// Over the digest of each checkpoint that closes a period.
    pub periods: Digest,
}

/// Returns the running digest after `value`. The zero digest, which is the root of no entry, adds nothing.
pub fn extend_running_digest(earlier: Digest, value: Digest) -> Digest {
    match value == Digest::default() {
        true => earlier,
        false => Digest::hash_value("proofledger/v5/running-digest", &(earlier, value)),
    }
}

impl Checkpoint {
    pub fn get_logs(&self) -> Option<&CheckpointLogs> {
        self.extension.as_ref()?.logs.as_ref()
    }

    /// Returns the sequence numbers of the events that this checkpoint lists.
    pub fn get_event_range(&self) -> Range<u64> {
        self.get_logs().map_or(0..0, |logs| logs.event_start..logs.event_count)
    }

    /// Returns `CheckpointLogs::earlier` of the next checkpoint.
    pub fn compute_running_digests(&self) -> RunningDigests {
        let Some(&CheckpointLogs { events_digest, earlier, .. }) = self.get_logs() else {
            return RunningDigests::default();
        };
        let period_digest = self.closed_period.map(|_| self.compute_digest()).unwrap_or_default();
        RunningDigests {
            events: extend_running_digest(earlier.events, events_digest),
            slashes: extend_running_digest(earlier.slashes, self.slashes_digest),
            periods: extend_running_digest(earlier.periods, period_digest),
        }
    }

    /// Returns whether `later` authenticates this checkpoint as the last before it that closed a period.
    pub fn is_period_before(&self, later: &Self) -> bool {
        self.closed_period.is_some()
            && self.is_well_formed()
            && self.get_logs().zip(later.get_logs()).is_some_and(|(_, later)| {
                self.compute_running_digests().periods == later.earlier.periods
            })
    }
}

/// One subtree of a checkpoint's tree.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
    utoipa::ToSchema,
)]
pub struct LogSegment<T> {
    /// The entries of its leaves.
    pub entries: Vec<T>,
    /// Its index among the subtrees of its height.
    pub index: u32,
    /// The siblings from its root upwards.
    pub path: Vec<Digest>,
}

/// Shows offline that consecutive checkpoints, up to `certified`, list the entries of `segments`.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
    utoipa::ToSchema,
)]
pub struct LogProof<T> {
    /// The running digest before the checkpoint of the first segment. It is null, and unneeded, if
    /// that is `certified`.
    pub earlier_digest: Option<Digest>,
    /// In ascending order.
    pub segments: Vec<LogSegment<T>>,
    pub certified: CertifiedCheckpoint,
}

impl<T: LogEntry> LogProof<T> {
    /// Checks the segments against `certified`, which the caller must authenticate.
    pub fn verify_segments(&self) -> Result<(), VerificationError> {
        let checkpoint = &self.certified.checkpoint;
        let is_listed = T::get_root(checkpoint).is_some_and(|root| self.leads_to_root(root));
        is_listed.then_some(()).ok_or(VerificationError::RecordMismatch(checkpoint.index))
    }

    fn leads_to_root(&self, last_root: Digest) -> bool {
        let compute_segment_root = |LogSegment { entries, index, path }: &LogSegment<T>| {
            let root = compute_root(build_log_tree(entries).root(), *index as usize, path);
            // The zero digest is also the padding of a level, and an empty segment would pass as that.
            root.filter(|_| !entries.is_empty())
        };
        let roots: Option<Vec<_>> = self.segments.iter().map(compute_segment_root).collect();
        let mut roots = roots.unwrap_or_default();
        roots.dedup();
        roots.pop() == Some(last_root)
            && match self.earlier_digest {
                None => roots.is_empty(),
                Some(first) => {
                    let digest = roots.into_iter().fold(first, extend_running_digest);
                    T::get_earlier_digest(&self.certified.checkpoint) == Some(digest)
                }
            }
    }

    pub fn into_entries(self) -> impl Iterator<Item = T> {
        self.segments.into_iter().flat_map(|segment| segment.entries)
    }
}
