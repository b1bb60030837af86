//! Rations the batches that consist mostly of invalid, counted or already queued items.
//!
//! A signature covers a whole submission, so one new proof brings all other items into a block.

use std::collections::HashSet;

use proofledger_types::{Limits, Obligation};

use super::{Batch, Priority};

/// The own blocks over which one largest request is paid off.
const BLOCKS_PER_REQUEST: usize = 32;

#[derive(Default)]
pub(super) struct RedundancyFilter {
    /// The `obligations` of the admitted batches that are not committed yet.
    pending: HashSet<Obligation>,
    /// The bytes of the redundant batches that were admitted recently.
    debt_bytes: usize,
}

impl RedundancyFilter {
    /// Returns whether `batch` may be queued. It then keeps only its new obligations.
    pub fn admit_batch(&mut self, batch: &mut Batch, limits: &Limits) -> bool {
        batch.obligations.retain(|&(obligation, _)| self.pending.insert(obligation));
        let new_bytes: usize = batch.obligations.iter().map(|(_, byte_count)| byte_count).sum();
        if batch.priority == Priority::Obligation && 2 * new_bytes < batch.bytes.len() {
            if self.debt_bytes >= limits.submit_bytes {
                self.release_batch(batch);
                return false;
            }
            self.debt_bytes += batch.bytes.len();
        }
        true
    }

    pub fn release_batch(&mut self, batch: &Batch) {
        for (obligation, _) in &batch.obligations {
            self.pending.remove(obligation);
        }
    }

    pub fn record_block(&mut self, limits: &Limits) {
        self.debt_bytes = self.debt_bytes.saturating_sub(limits.submit_bytes / BLOCKS_PER_REQUEST);
    }
}
