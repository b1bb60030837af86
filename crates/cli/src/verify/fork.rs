//! Finds certified checkpoints that cannot be part of one history.

use std::collections::{BTreeMap, HashMap};

use proofledger_types::{Certificate, Checkpoint, ValidatorIndex};

use super::Finding;

/// A verified certificate, and the checkpoints of its hash chain that the same file holds.
pub struct CertifiedSegment {
    pub file: String,
    pub certificate: Certificate,
    pub checkpoints: Vec<Checkpoint>,
}

/// Returns one conflict among `segments`, if they have any.
pub fn find_fork(segments: &[CertifiedSegment]) -> Option<Finding> {
    find_digest_conflict(segments)
        .or_else(|| find_order_conflict(segments))
        .or_else(|| find_recovery_conflict(segments))
}

/// Finds a checkpoint that a recovery abandoned, by the recovery points of another.
fn find_recovery_conflict(segments: &[CertifiedSegment]) -> Option<Finding> {
    let entries = segments.iter().flat_map(|segment| {
        segment.checkpoints.iter().map(move |checkpoint| (checkpoint, segment))
    });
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
        let mut digests = links.chain([(segment.certificate.index, segment.certificate.digest)]);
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
    let mut entries = Vec::new();
    for segment in segments {
        entries.extend(segment.checkpoints.iter().map(|checkpoint| (checkpoint, segment)));
    }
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
    let preceding_period = later.closed_period.map_or(later.period, |closed| closed.period);
    let counters = [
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

fn build_finding(segments: [&CertifiedSegment; 2], cause: String) -> Finding {
    let [first, second] = segments.map(|segment| &segment.certificate.signers);
    let common = first.iter_ones().filter(|&index| second.contains(index));
    Finding::Fork {
        files: segments.map(|segment| segment.file.clone()),
        cause,
        common_signers: common.map(|index| ValidatorIndex(index as u16)).collect(),
    }
}
