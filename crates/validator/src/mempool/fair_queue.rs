//! Serves signers in equal shares of bytes, and each signer's batches in deadline order.
//!
//! This is self-clocked fair queueing. A signer's turn is the virtual time at which its previous
//! batch was served, or at which it arrived, plus the cost of its first batch.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use proofledger_types::{Round, ValidatorIndex};

use super::{BatchId, Signer};

/// The deadline of a batch and its identifier, which counts arrivals.
pub(super) type QueueKey = (Round, BatchId);

#[derive(Clone, Copy)]
pub(super) struct QueuedSize {
    pub byte_count: usize,
    /// What the batch takes from its signer's share.
    pub cost: u64,
}

#[derive(Default)]
struct SignerQueue {
    batches: BTreeMap<QueueKey, QueuedSize>,
    byte_count: usize,
    start_time: u64,
    /// Orders equal turns differently at each validator, so that validators with copies of the same
    /// evidence do not all send the same first.
    rank: u64,
}

impl SignerQueue {
    fn get_turn(&self, signer: Signer) -> Option<(u64, u64, Signer)> {
        let (_, first) = self.batches.first_key_value()?;
        Some((self.start_time + first.cost, self.rank, signer))
    }
}

#[derive(Default)]
pub(super) struct FairQueue {
    signers: HashMap<Signer, SignerQueue>,
    turns: BTreeSet<(u64, u64, Signer)>,
    virtual_time: u64,
    byte_count: usize,
    own_index: u16,
}

impl FairQueue {
    pub fn new(own_index: ValidatorIndex) -> Self {
        Self { own_index: own_index.0, ..Self::default() }
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn count_signer_bytes(&self, signer: Signer) -> usize {
        self.signers.get(&signer).map_or(0, |queue| queue.byte_count)
    }

    pub fn get_first(&self) -> Option<(BatchId, QueuedSize)> {
        let (_, _, signer) = self.turns.first()?;
        self.signers[signer].batches.first_key_value().map(|(&(_, id), &size)| (id, size))
    }

    pub fn insert_batch(&mut self, signer: Signer, key: QueueKey, size: QueuedSize) {
        self.byte_count += size.byte_count;
        self.edit_queue(signer, |queue| {
            queue.byte_count += size.byte_count;
            queue.batches.insert(key, size);
        });
    }

    /// Removes a queued batch. If `is_served`, it uses its signer's turn.
    pub fn remove_batch(&mut self, signer: Signer, key: QueueKey, is_served: bool) {
        if is_served && let Some(queue) = self.signers.get(&signer) {
            self.virtual_time = self.virtual_time.max(queue.start_time + queue.batches[&key].cost);
        }
        let virtual_time = self.virtual_time;
        self.byte_count -= self.edit_queue(signer, |queue| {
            let size = queue.batches.remove(&key).expect("the batch is queued");
            queue.byte_count -= size.byte_count;
            if is_served {
                queue.start_time = virtual_time;
            }
            size.byte_count
        });
    }

    fn edit_queue<T>(&mut self, signer: Signer, edit: impl FnOnce(&mut SignerQueue) -> T) -> T {
        let queue = self.signers.entry(signer).or_insert_with(|| SignerQueue {
            start_time: self.virtual_time,
            rank: BuildHasherDefault::<DefaultHasher>::new().hash_one((self.own_index, signer)),
            ..SignerQueue::default()
        });
        if let Some(turn) = queue.get_turn(signer) {
            self.turns.remove(&turn);
        }
        let result = edit(queue);
        match queue.get_turn(signer) {
            Some(turn) => _ = self.turns.insert(turn),
            None => _ = self.signers.remove(&signer),
        }
        result
    }
}
