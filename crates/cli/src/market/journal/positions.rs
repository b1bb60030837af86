//! The rows of a run of a release before 0.6.0, which identified them by their position in the file.

use std::ops::Range;

use proofledger_types::{Digest, MarketOperation};
use serde::{Deserialize, Serialize};

use super::{OperationKind, PlannedOperation, Run, extend_hash_chain, get_new_identifier};

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RowPositions {
    /// The indexes of the applied rows, in the order of their application.
    applied_ranges: Vec<Range<usize>>,
    /// The hash chain over the digests of those rows.
    applied_digest: Digest,
    /// The identifiers that those rows created, in the same order. Releases before 0.5.0 omit them.
    identifier_ranges: Vec<Range<usize>>,
    /// The payments of the input that were credited before the run.
    pub credited_count: usize,
}

fn push_value(ranges: &mut Vec<Range<usize>>, value: usize) {
    match ranges.last_mut() {
        Some(range) if range.end == value => range.end += 1,
        _ => ranges.push(value..value + 1),
    }
}

impl RowPositions {
    pub fn count_rows(&self) -> usize {
        self.applied_ranges.iter().map(Range::len).sum()
    }

    /// Iterates over the index of each applied row, with the identifier that it created if that is recorded.
    pub fn iter_rows(&self) -> impl Iterator<Item = (usize, Option<u32>)> {
        let identifiers = self.identifier_ranges.iter().cloned().flatten();
        let unrecorded_count = self.count_rows().saturating_sub(identifiers.clone().count());
        let identifiers = identifiers.map(|identifier| Some(identifier as u32));
        let indexes = self.applied_ranges.iter().cloned().flatten();
        indexes.zip(std::iter::repeat_n(None, unrecorded_count).chain(identifiers))
    }

    /// Returns whether `get_digest` gives the index of each applied row the digest of that row.
    pub fn matches_rows(&self, get_digest: impl Fn(usize) -> Option<Digest>) -> bool {
        let digest = self.iter_rows().try_fold(Digest::default(), |chain, (index, _)| {
            Some(extend_hash_chain(chain, get_digest(index)?))
        });
        digest == Some(self.applied_digest)
    }
}

impl Run {
    /// Records an operation of the batch that such a release has left.
    pub fn record_position(&mut self, planned: &PlannedOperation, row_digest: Digest) {
        // The customers that `assign` sets are no rows of their own.
        if self.source.kind == OperationKind::Creation
            && matches!(planned.operation, MarketOperation::SetSlotCustomer { .. })
        {
            return;
        }
        let positions = &mut self.positions;
        push_value(&mut positions.applied_ranges, planned.row_index);
        if let Some(identifier) = get_new_identifier(&mut planned.operation.clone()) {
            push_value(&mut positions.identifier_ranges, *identifier as usize);
        }
        positions.applied_digest = extend_hash_chain(positions.applied_digest, row_digest);
        self.record_operation(planned);
    }
}
