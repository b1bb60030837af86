//! The extents that a download still needs.

use std::ops::Range;

use proofledger_types::compact::ExtentRun;
use rangemap::RangeSet;

#[derive(Clone, Debug, Default, derive_more::Deref, derive_more::DerefMut)]
pub(super) struct ExtentSet(RangeSet<u64>);

impl ExtentSet {
    pub fn new(extents: Range<u64>) -> Self {
        Self(RangeSet::from_iter((!extents.is_empty()).then_some(extents)))
    }

    pub fn into_ranges(self) -> impl Iterator<Item = Range<u64>> {
        self.0.into_iter()
    }

    pub fn count_extents(&self) -> u64 {
        self.iter().map(|range| range.end - range.start).sum()
    }

    /// Removes the longest run that starts at the set's extent with `position`, counted from 0.
    pub fn take_run(
        &mut self,
        mut position: u64,
        size_bytes: u64,
        max_count: u64,
    ) -> Option<ExtentRun> {
        let extents = self.iter().find_map(|range| {
            let start = range.start + position;
            position = start.saturating_sub(range.end);
            (start < range.end).then_some(start..range.end)
        })?;
        let run = ExtentRun::find_longest(size_bytes, extents, max_count);
        self.remove(run.get_extents());
        Some(run)
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn runs_are_valid_and_cover_the_set_once(
        size_bytes in 0..20_000_000u64,
        steps in proptest::collection::vec((0..400u64, 1..40u64), 1..20),
    ) {
        let extents = 0..proofledger_types::compact::count_extents(size_bytes);
        let (mut set, mut taken) = (ExtentSet::new(extents.clone()), Vec::new());
        for (position, max_count) in steps.into_iter().cycle() {
            let position = position % set.count_extents().max(1);
            let Some(run) = set.take_run(position, size_bytes, max_count) else { break };
            assert!(run.is_valid(size_bytes) && run.extent_count <= max_count, "{run:?}");
            taken.extend(run.get_extents());
        }
        taken.sort_unstable();
        assert_eq!(taken, Vec::from_iter(extents));
    }
}
