//! Searches a gap of the history for a checkpoint below a range that no peer holds.
//!
//! The checkpoint is trusted once peers with more than 1/3 of stake have sent it, because one of them is
//! honest, or if it [`is_provable`].

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use proofledger_types::{
    Certificate, CertifiedCheckpoint, Chain, Checkpoint, CheckpointIndex, Committee, Digest,
    ValidatorIndex,
};

use crate::HistoryGap;

#[derive(Default)]
pub(super) struct Probe {
    /// The checkpoint that is being asked for, and how many more may follow in this turn of its gap.
    target: Option<(CheckpointIndex, usize)>,
    digests: BTreeMap<ValidatorIndex, Digest>,
    /// The number of probes in the current pass over each gap, by the gap's `first_index`.
    probe_counts: BTreeMap<CheckpointIndex, u64>,
    /// The checkpoints that the operator states to be lost. The ranges are disjoint.
    pub lost_ranges: Vec<RangeInclusive<CheckpointIndex>>,
}

impl Probe {
    pub fn get_index(&self) -> Option<CheckpointIndex> {
        self.target.map(|(index, _)| index)
    }

    /// Moves to the next checkpoint of `gap`. Returns false to end the gap's turn, which is after
    /// `max_count` checkpoints or at the end of a pass, after which the next turn starts a new one.
    pub fn advance(&mut self, gap: &HistoryGap, max_count: usize) -> bool {
        // A gap that is all lost must not delay the others.
        let is_lost = |range: &RangeInclusive<_>| {
            range.contains(&gap.first_index) && range.contains(&gap.last_index)
        };
        let max_count = if self.lost_ranges.iter().any(is_lost) { 1 } else { max_count };
        let remaining_count = self.target.map_or(max_count, |(_, count)| count);
        self.cancel();
        let probe_count = self.probe_counts.entry(gap.first_index).or_default();
        // A pass starts directly below each lost range, from the highest down.
        let ends = self.lost_ranges.iter().map(|range| range.start().saturating_sub(1));
        let mut ends =
            Vec::from_iter(ends.filter(|end| (gap.first_index..gap.last_index).contains(end)));
        ends.sort_unstable_by(|left, right| right.cmp(left));
        let stated_index = ends.get(*probe_count as usize).copied();
        match stated_index.or_else(|| compute_probe_index(gap, *probe_count - ends.len() as u64)) {
            None => self.forget_gap(gap),
            Some(index) if remaining_count > 0 => {
                *probe_count += 1;
                self.target = Some((index, remaining_count - 1));
            }
            Some(_) => {}
        }
        self.target.is_some()
    }

    /// Returns whether more than 1/3 of stake has now sent the checkpoint with `digest`.
    pub fn add_answer(
        &mut self,
        committee: &Committee,
        peer: ValidatorIndex,
        digest: Digest,
    ) -> bool {
        self.digests.insert(peer, digest);
        let supporters = self.digests.iter().filter(|(_, other)| **other == digest);
        committee.exceeds_one_third(supporters.map(|(&peer, _)| committee.get_stake(peer)).sum())
    }

    pub fn forget_gap(&mut self, gap: &HistoryGap) {
        self.probe_counts.remove(&gap.first_index);
    }

    pub fn cancel(&mut self) {
        self.target = None;
        self.digests.clear();
    }
}

/// Returns whether `certificate` shows that `checkpoint` is of the history of `chain`. One of an abandoned
/// history is valid too, and before protocol version 5 a checkpoint does not name its history.
pub(super) fn is_provable(
    chain: &Chain,
    checkpoint: &Checkpoint,
    certificate: &Certificate,
) -> bool {
    let (checkpoint, certificate) = (checkpoint.clone(), certificate.clone());
    let is_known = |identity| chain.find_epoch(&identity).is_some();
    checkpoint.get_stated_identity().is_some_and(is_known)
        && CertifiedCheckpoint { checkpoint, successors: Vec::new(), certificate }
            .verify(chain)
            .is_ok()
}

/// Returns the checkpoint that a pass over `gap` requests after `probe_count` others.
///
/// The first ones end the prefixes of `gap` whose lengths are powers of two, longest first. Each hit
/// starts a pass over the rest, so this is a binary search for the end of the oldest held range.
/// A downward scan then finds the ranges between two lost ones.
fn compute_probe_index(gap: &HistoryGap, probe_count: u64) -> Option<CheckpointIndex> {
    let candidate_count = gap.last_index - gap.first_index;
    let max_exponent = u64::from(candidate_count.checked_ilog2()?);
    let offset = match max_exponent.checked_sub(probe_count) {
        Some(exponent) => (1 << exponent) - 1,
        None => candidate_count.checked_sub(probe_count - max_exponent)?,
    };
    Some(gap.first_index + offset)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of probes until one has hit the last checkpoint of `held`, in the gap `1..=last`.
    fn count_probes(held: std::ops::RangeInclusive<u64>, last: u64) -> usize {
        let (first_index, last_index) = (CheckpointIndex(1), CheckpointIndex(last));
        let mut gap = HistoryGap { first_index, last_index, last_digest: Digest::default() };
        let (mut probe, mut probe_count) = (Probe::default(), 0);
        while gap.first_index.0 <= *held.end() {
            if probe.advance(&gap, 32) {
                let index = probe.get_index().unwrap();
                assert!((gap.first_index..gap.last_index).contains(&index), "index is {index}");
                probe_count += 1;
                if held.contains(&index.0) {
                    gap.first_index = index + 1;
                    probe.cancel();
                }
            }
        }
        probe_count
    }

    #[test]
    fn search_below_a_long_lost_range_takes_a_logarithmic_number_of_probes() {
        for held_count in [1, 2, 1000, 65_535, 999_999] {
            let probe_count = count_probes(1..=held_count, 1_000_000);
            assert!(probe_count <= 200, "{probe_count} probes for {held_count} held checkpoints");
        }
    }

    #[test]
    fn search_starts_below_a_stated_range_and_leaves_a_lost_gap_after_one_probe() {
        let build_gap = |first, last| HistoryGap {
            first_index: CheckpointIndex(first),
            last_index: CheckpointIndex(last),
            last_digest: Digest::default(),
        };
        let lost_ranges = [(1, 300), (319, 900_000)];
        let lost_ranges =
            lost_ranges.map(|(first, last)| CheckpointIndex(first)..=CheckpointIndex(last));
        let mut probe = Probe { lost_ranges: lost_ranges.into(), ..Probe::default() };
        assert!(probe.advance(&build_gap(1, 900_000), 32));
        assert_eq!(probe.get_index(), Some(CheckpointIndex(318)));
        probe.cancel();
        assert_eq!([(); 2].map(|()| probe.advance(&build_gap(319, 900_000), 32)), [true, false]);
    }

    #[test]
    fn search_finds_a_single_checkpoint_between_two_lost_ranges() {
        for index in 1..100 {
            assert!(count_probes(index..=index, 100) <= 107, "index is {index}");
        }
    }
}
