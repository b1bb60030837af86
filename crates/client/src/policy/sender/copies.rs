//! Limits the batches of a session that have copies in flight after a timeout.
//!
//! Load tables lag behind a sudden overload, and say nothing of a slow client. Whether a copy or the
//! original is answered first tells a faulty validator from both. So the limit grows when a copy wins,
//! and halves when the original does. Evidence near its deadline ignores it.

use std::collections::BTreeSet;

use super::BatchId;

const INITIAL_LIMIT: usize = 4;

#[derive(Debug)]
pub(super) struct CopyWindow {
    limit: usize,
    copied: BTreeSet<BatchId>,
    waiting: BTreeSet<BatchId>,
}

impl Default for CopyWindow {
    fn default() -> Self {
        Self { limit: INITIAL_LIMIT, copied: BTreeSet::new(), waiting: BTreeSet::new() }
    }
}

impl CopyWindow {
    /// Returns whether the batch may be copied. If not, [`Self::pop_waiting`] returns it later.
    pub fn try_enter(&mut self, id: BatchId) -> bool {
        let is_allowed = self.copied.contains(&id) || self.copied.len() < self.limit;
        if is_allowed { &mut self.copied } else { &mut self.waiting }.insert(id);
        is_allowed
    }

    pub fn pop_waiting(&mut self) -> Option<BatchId> {
        (self.copied.len() < self.limit).then(|| self.waiting.pop_first()).flatten()
    }

    /// Records a receipt for the batch. Returns whether the batch was copied.
    pub fn record_receipt(&mut self, id: BatchId, is_original: bool) -> bool {
        let was_copied = self.remove_batch(id);
        if was_copied {
            self.limit = if is_original { self.limit.div_ceil(2) } else { self.limit + 1 };
        }
        was_copied
    }

    /// Returns whether the batch was copied.
    pub fn remove_batch(&mut self, id: BatchId) -> bool {
        self.waiting.remove(&id);
        self.copied.remove(&id)
    }
}
