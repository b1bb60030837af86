//! Finds certified checkpoints that cannot be part of one history.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use proofledger_types::{Checkpoint, CheckpointIndex, Digest, Incarnation, Restart, ValidatorId};

use super::Finding;

/// A verified certificate, and the checkpoints of its hash chain that the same file holds.
#[derive(Clone)]
pub struct CertifiedSegment {
    pub file: String,
    /// The newest checkpoint that the segment authenticates.
    pub last_index: CheckpointIndex,
    pub last_digest: Digest,
    pub signers: Vec<ValidatorId>,
    pub checkpoints: Vec<Checkpoint>,
}

impl CertifiedSegment {
    /// Returns the generation of the signed checkpoint, if the file has that.
    pub fn get_generation(&self) -> Option<u32> {
        Some(self.checkpoints.last()?.get_incarnation().generation)
    }
}

fn iter_checkpoints(
    segments: &[CertifiedSegment],
) -> impl Iterator<Item = (&Checkpoint, &CertifiedSegment)> + Clone {
    segments
        .iter()
        .flat_map(|segment| segment.checkpoints.iter().map(move |checkpoint| (checkpoint, segment)))
}

/// The closing checkpoint of a restart.
struct Manifest<'a> {
    restart: Restart,
    index: CheckpointIndex,
    closed_generation: u32,
    segment: &'a CertifiedSegment,
}

impl Manifest<'_> {
    /// Returns whether `checkpoint` follows the base, or is of a generation that the restart skips.
    fn abandons_checkpoint(&self, checkpoint: &Checkpoint) -> bool {
        let generation = checkpoint.get_incarnation().generation;
        generation < self.restart.incarnation.generation
            && (generation, checkpoint.index) >= (self.closed_generation, self.index)
    }
}

/// Returns each manifest in `segments` once, in the order of their generations.
fn list_manifests(segments: &[CertifiedSegment]) -> Vec<Manifest<'_>> {
    let manifests = iter_checkpoints(segments).filter_map(|(closing, segment)| {
        let restart = closing.get_restart()?;
        let closed_generation = closing.get_stated_identity()?.generation;
        let manifest = Manifest { restart, index: closing.index, closed_generation, segment };
        Some((restart.incarnation, manifest))
    });
    BTreeMap::from_iter(manifests).into_values().collect()
}

/// Returns `segments` without the successors that a restart has abandoned, or may have.
///
/// A file is about its first checkpoint. The others only link that with a certificate, which stays
/// authentic when a restart replaces them.
pub fn truncate_successors(segments: &[CertifiedSegment]) -> Vec<CertifiedSegment> {
    let manifests = list_manifests(segments);
    let latest_generation = segments.iter().filter_map(CertifiedSegment::get_generation).max();
    let is_kept = |checkpoint: &&Checkpoint| {
        let generation = checkpoint.get_incarnation().generation;
        let is_decided = Some(generation) == latest_generation
            || checkpoint.get_restart().is_some()
            || manifests.iter().any(|manifest| manifest.closed_generation == generation);
        is_decided && !manifests.iter().any(|manifest| manifest.abandons_checkpoint(checkpoint))
    };
    let mut segments = segments.to_vec();
    for segment in &mut segments {
        let kept_count = 1 + segment.checkpoints.iter().skip(1).take_while(is_kept).count();
        if let Some(next) = segment.checkpoints.get(kept_count) {
            (segment.last_index, segment.last_digest) = (next.index - 1, next.previous_digest);
            segment.checkpoints.truncate(kept_count);
        }
    }
    segments
}

/// Returns one conflict among `segments`, if they have any. A successor that [`truncate_successors`]
/// removes is compared only with the segments of its own generation.
pub fn find_fork(segments: &[CertifiedSegment]) -> Option<Finding> {
    let generations = BTreeSet::from_iter(segments.iter().map(CertifiedSegment::get_generation));
    find_conflict(&truncate_successors(segments)).or_else(|| {
        generations.into_iter().find_map(|generation| {
            let own = segments.iter().filter(|segment| segment.get_generation() == generation);
            find_conflict(&Vec::from_iter(own.cloned()))
        })
    })
}

fn find_conflict(segments: &[CertifiedSegment]) -> Option<Finding> {
    find_incarnation_conflict(segments)
        .or_else(|| find_restart_conflict(segments))
        .or_else(|| find_digest_conflict(segments))
        .or_else(|| find_order_conflict(segments))
        .or_else(|| find_recovery_conflict(segments))
}

/// Finds two incarnations with one generation.
fn find_incarnation_conflict(segments: &[CertifiedSegment]) -> Option<Finding> {
    let mut known = HashMap::new();
    iter_checkpoints(segments).find_map(|(checkpoint, segment)| {
        let stated = checkpoint.get_stated_identity().map(|identity| identity.get_incarnation());
        stated.into_iter().chain([checkpoint.get_incarnation()]).find_map(|incarnation| {
            let Incarnation { generation, incarnation_id } = incarnation;
            let (known_id, other) = *known.entry(generation).or_insert((incarnation_id, segment));
            (known_id != incarnation_id).then(|| {
                let cause = format!(
                    "generation {generation} has the incarnations {known_id} and {incarnation_id}"
                );
                build_fork([other, segment], cause)
            })
        })
    })
}

/// Finds a checkpoint that a restart has abandoned. The latest restart is asked first, because it can
/// continue from what an earlier one has abandoned.
fn find_restart_conflict(segments: &[CertifiedSegment]) -> Option<Finding> {
    list_manifests(segments).into_iter().rev().find_map(|manifest| {
        let (abandoned, first) = iter_checkpoints(segments)
            .find(|(checkpoint, _)| manifest.abandons_checkpoint(checkpoint))?;
        let Manifest { restart, index, closed_generation, segment } = manifest;
        let cause = format!(
            "the {} to generation {} replaced checkpoint {index} of generation {closed_generation} \
             and all later ones, which include checkpoint {}",
            restart.kind, restart.incarnation.generation, abandoned.index
        );
        let files = [first, segment].map(|segment| segment.file.clone());
        Some(Finding::Abandoned { files, cause })
    })
}

/// Finds a checkpoint that a recovery of protocol version 4 abandoned, by the recovery points of another.
fn find_recovery_conflict(segments: &[CertifiedSegment]) -> Option<Finding> {
    let entries = iter_checkpoints(segments);
    let mut points = BTreeMap::new();
    for (checkpoint, segment) in entries.clone() {
        for point in checkpoint.get_recovery_points() {
            points.entry((point.commit_round, point.commit_time_ms)).or_insert((
                point,
                checkpoint.index,
                segment,
            ));
        }
    }
    points.into_values().find_map(|(point, index, second)| {
        let (abandoned, first) = entries.clone().find(|(checkpoint, _)| point.contradicts(checkpoint))?;
        let cause = format!(
            "checkpoint {} was abandoned by the recovery at round {} that checkpoint {index} follows",
            abandoned.index, point.commit_round
        );
        Some(build_finding([first, second], cause))
    })
}

/// Compares the digests that certificates sign and that checkpoints name as their predecessor.
fn find_digest_conflict(segments: &[CertifiedSegment]) -> Option<Finding> {
    let mut known = HashMap::new();
    segments.iter().find_map(|segment| {
        let links = segment
            .checkpoints
            .iter()
            .map(|next| (next.index.saturating_sub(1), next.previous_digest));
        let mut digests = links.chain([(segment.last_index, segment.last_digest)]);
        digests.find_map(|(index, digest)| {
            let (known_digest, other) = *known.entry(index).or_insert((digest, segment));
            let describe_cause =
                || format!("checkpoint {index} has the digests {known_digest} and {digest}");
            (known_digest != digest).then(|| build_finding([other, segment], describe_cause()))
        })
    })
}

/// Compares checkpoints that no hash chain in the files connects.
fn find_order_conflict(segments: &[CertifiedSegment]) -> Option<Finding> {
    let mut entries = Vec::from_iter(iter_checkpoints(segments));
    entries.sort_by_key(|(checkpoint, _)| checkpoint.index);
    entries.dedup_by_key(|(checkpoint, _)| checkpoint.index);
    entries.iter().zip(entries.iter().skip(1)).find_map(|(&(earlier, first), &(later, second))| {
        let conflict = describe_conflict(earlier, later)?;
        let cause = format!("checkpoints {} and {} {conflict}", earlier.index, later.index);
        Some(build_finding([first, second], cause))
    })
}

fn describe_conflict(earlier: &Checkpoint, later: &Checkpoint) -> Option<String> {
    if later.previous_digest == earlier.compute_digest() {
        return None;
    }
    if let Some((first, second)) = earlier.closed_period.zip(later.closed_period)
        && first.period == second.period
    {
        return Some(format!("both close period {}", first.period));
    }
    if earlier.commit_index == later.commit_index && earlier.commit_digest != later.commit_digest {
        return Some(format!("have different digests for commit {}", later.commit_index));
    }
    if earlier.get_next_epoch_digest().is_some() && later.get_epoch() == earlier.get_epoch() {
        return Some(format!("are both of epoch {}, which the first closes", later.get_epoch()));
    }
    let [earlier_generation, later_generation] =
        [earlier, later].map(|checkpoint| checkpoint.get_incarnation().generation.into());
    let preceding_period = later.closed_period.map_or(later.period, |closed| closed.period);
    let counters = [
        ("generation", earlier_generation, later_generation),
        ("epoch", earlier.get_epoch().0.into(), later.get_epoch().0.into()),
        ("open period", earlier.period.into(), preceding_period.into()),
        ("closed challenge count", earlier.closed_challenge_end.0, later.closed_challenge_start.0),
        ("challenge count", earlier.challenge_count, later.challenge_count),
        ("slash count", earlier.slash_count, later.slash_count),
        ("provider count", earlier.provider_count.into(), later.provider_count.into()),
        ("commit index", earlier.commit_index.0, later.commit_index.0),
        ("commit round", earlier.commit_round.0, later.commit_round.0),
        ("commit time", earlier.commit_time_ms, later.commit_time_ms),
    ];
    let (name, before, after) = counters.into_iter().find(|(_, before, after)| after < before)?;
    Some(format!("make the {name} decrease from {before} to {after}"))
}

/// A conflict between two generations is no fork: the restart has abandoned the earlier one.
fn build_finding(mut segments: [&CertifiedSegment; 2], cause: String) -> Finding {
    match segments.map(CertifiedSegment::get_generation) {
        [Some(first), Some(second)] if first != second => {
            segments.sort_by_key(|segment| segment.get_generation());
            Finding::Abandoned { files: segments.map(|segment| segment.file.clone()), cause }
        }
        _ => build_fork(segments, cause),
    }
}

fn build_fork(segments @ [first, second]: [&CertifiedSegment; 2], cause: String) -> Finding {
    let common_signers = first.signers.iter().filter(|signer| second.signers.contains(signer));
    Finding::Fork {
        files: segments.map(|segment| segment.file.clone()),
        cause,
        common_signers: common_signers.copied().collect(),
    }
}
