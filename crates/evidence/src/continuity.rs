//! Finds what keeps checkpoints without any conflict from being provably of one history.

use std::collections::BTreeSet;

use proofledger_types::{Checkpoint, CheckpointIndex};

use super::fork::CertifiedSegment;

/// Returns each pair of consecutive generations, among `known` and those of `segments`, that no manifest
/// in `segments` joins.
pub fn list_generation_gaps(segments: &[CertifiedSegment], known: Option<u32>) -> Vec<(u32, u32)> {
    let checkpoints = segments.iter().flat_map(|segment| &segment.checkpoints);
    let (mut generations, mut restarted) = (BTreeSet::from_iter(known), BTreeSet::new());
    for checkpoint in checkpoints {
        generations.insert(checkpoint.get_incarnation().generation);
        generations.extend(checkpoint.get_stated_identity().map(|identity| identity.generation));
        restarted.extend(checkpoint.get_restart().map(|restart| restart.incarnation.generation));
    }
    let pairs = generations.iter().copied().zip(generations.iter().copied().skip(1));
    pairs.filter(|(_, later)| !restarted.contains(later)).collect()
}

/// Returns a cause for each generation that no manifest in `segments` joins with the one before it.
pub fn find_missing_manifests(segments: &[CertifiedSegment]) -> Vec<String> {
    let describe_cause = |(earlier, later)| {
        format!(
            "the files have checkpoints of generations {earlier} and {later}, but no restart \
             manifest that joins them, so the earlier ones may be abandoned; add the answer of \
             GET /v1/handovers"
        )
    };
    list_generation_gaps(segments, None).into_iter().map(describe_cause).collect()
}

/// Consecutive checkpoint digests that the files state.
struct LinkedRange<'a> {
    first: CheckpointIndex,
    last: CheckpointIndex,
    /// An incarnation has one history only from protocol version 5 on.
    has_identity: bool,
    file: &'a str,
}

/// Returns a cause for each gap that neither a hash link nor stated incarnations close.
pub fn find_unlinked_checkpoints(segments: &[CertifiedSegment]) -> Vec<String> {
    let has_identity = |checkpoint: &Checkpoint| checkpoint.get_stated_identity().is_some();
    let mut ranges = Vec::from_iter(segments.iter().map(|segment| {
        let (first, last) = (segment.checkpoints.first(), segment.last_index);
        LinkedRange {
            first: first.map_or(last, |first| first.index.saturating_sub(1)),
            last,
            has_identity: segment.checkpoints.iter().any(has_identity),
            file: &segment.file,
        }
    }));
    ranges.sort_by_key(|range| range.first);
    ranges.dedup_by(|next, merged| {
        let is_linked = next.first <= merged.last;
        if is_linked {
            merged.last = merged.last.max(next.last);
            merged.has_identity |= next.has_identity;
        }
        is_linked
    });
    let gaps = ranges
        .array_windows()
        .filter(|[first, second]| !(first.has_identity && second.has_identity));
    let describe_cause = |[first, second]: &[LinkedRange; 2]| {
        format!(
            "no hash link joins checkpoint {} with checkpoint {}, so {} and {} may be of two \
             histories; add the certificates between them",
            first.last, second.first, first.file, second.file
        )
    };
    gaps.map(describe_cause).collect()
}
