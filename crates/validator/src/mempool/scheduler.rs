//! Decides which queued batch leaves the mempool next.
//!
//! Forwarded evidence goes first, since promises bound it.
//! Clients can keep the other two classes full, so those divide the rest and neither can starve.

use std::collections::BTreeMap;

use proofledger_types::{Round, ValidatorIndex};

use super::fair_queue::{FairQueue, QueuedSize};
use super::{Batch, BatchId, Priority};

/// While both classes wait, this many bytes of `Regular` leave for each byte of `Sheddable`.
const REGULAR_BYTES_PER_SHEDDABLE_BYTE: i64 = 7;

fn get_queue_key(id: BatchId, batch: &Batch) -> (Round, BatchId) {
    (batch.queue_round.unwrap_or(batch.deadline_round), id)
}

#[derive(Default)]
pub(super) struct Scheduler {
    queues: BTreeMap<Priority, FairQueue>,
    /// The bytes by which `Regular` is ahead of its share.
    regular_lead_bytes: i64,
    /// A batch whose turn has come, but which did not fit.
    deferred_id: Option<BatchId>,
}

impl Scheduler {
    pub fn get_queue(&self, priority: Priority) -> Option<&FairQueue> {
        self.queues.get(&priority)
    }

    pub fn count_bytes(&self) -> usize {
        self.queues.values().map(FairQueue::byte_count).sum()
    }

    pub fn find_next_batch(&self) -> Option<BatchId> {
        let get_id = |priority| self.get_first(priority).map(|(id, _)| id);
        (get_id(Priority::Forwarded).or(self.deferred_id))
            .or_else(|| get_id(self.choose_shared_class()))
    }

    /// Keeps the turn of the next batch. Otherwise one small batch per fragment would keep a large
    /// one out, and leave the rest of each fragment empty.
    pub fn defer_batch(&mut self, id: BatchId) {
        self.deferred_id.get_or_insert(id);
    }

    /// Queues a batch that takes `cost` from its signer's share.
    pub fn insert_batch(
        &mut self,
        own_index: ValidatorIndex,
        id: BatchId,
        batch: &Batch,
        cost: u64,
    ) {
        let queue = self.queues.entry(batch.priority).or_insert_with(|| FairQueue::new(own_index));
        let size = QueuedSize { byte_count: batch.count_bytes(), cost };
        queue.insert_batch(batch.signer, get_queue_key(id, batch), size);
    }

    /// Removes a queued batch. If `is_served`, it uses the turn of its class and of its signer.
    pub fn remove_batch(&mut self, id: BatchId, batch: &Batch, is_served: bool) {
        let queue = self.queues.get_mut(&batch.priority).expect("the batch is queued");
        queue.remove_batch(batch.signer, get_queue_key(id, batch), is_served);
        self.deferred_id.take_if(|deferred_id| *deferred_id == id);
        let byte_count = batch.count_bytes() as i64;
        let (other_class, lead_bytes) = match batch.priority {
            Priority::Regular if is_served => (Priority::Sheddable, byte_count),
            Priority::Sheddable if is_served => {
                (Priority::Regular, -REGULAR_BYTES_PER_SHEDDABLE_BYTE * byte_count)
            }
            _ => return,
        };
        // An empty class saves no turns.
        self.regular_lead_bytes =
            self.get_first(other_class).map_or(0, |_| self.regular_lead_bytes + lead_bytes);
    }

    /// Returns the first batch of a class, and its size.
    fn get_first(&self, priority: Priority) -> Option<(BatchId, i64)> {
        let (id, size) = self.queues.get(&priority)?.get_first()?;
        Some((id, size.byte_count as i64))
    }

    /// Returns the class whose first batch would finish first if both were sent at their rates.
    fn choose_shared_class(&self) -> Priority {
        match (self.get_first(Priority::Regular), self.get_first(Priority::Sheddable)) {
            (None, _) => Priority::Sheddable,
            (Some((_, regular_bytes)), Some((_, sheddable_bytes)))
                if REGULAR_BYTES_PER_SHEDDABLE_BYTE * sheddable_bytes
                    < self.regular_lead_bytes + regular_bytes =>
            {
                Priority::Sheddable
            }
            _ => Priority::Regular,
        }
    }
}
