//! The receipts that wait for the disk.
//!
//! A receipt is evidence only if one of its obligations does not count. So a full backlog evicts the
//! *settled* receipts, whose obligations a certificate has all confirmed, or which another disk has.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::BorshSerialize;
use proofledger_types::Obligation;

/// By the size of the receipts' binary encoding, plus the overheads.
const MAX_BACKLOG_BYTES: usize = 64 << 20;
const RECEIPT_OVERHEAD_BYTES: usize = 256;
const OBLIGATION_OVERHEAD_BYTES: usize = 64;
pub const MAX_RECEIPTS_PER_SYNC: usize = 256;
/// A batch cannot be evicted, so it must leave most of the backlog to the others.
const MAX_BATCH_BYTES: usize = 8 << 20;

struct Entry<T> {
    receipt: Arc<T>,
    obligations: Vec<Obligation>,
    unconfirmed_count: usize,
    /// Whether another disk has it.
    is_stored: bool,
    byte_count: usize,
}

pub struct Backlog<T> {
    /// By sequence number.
    entries: BTreeMap<u64, Entry<T>>,
    next_sequence: u64,
    /// The entries below this sequence number are being written.
    batch_end: u64,
    /// When the oldest of them was first given to the writer.
    batch_started_at: Option<Instant>,
    byte_count: usize,
    settled_byte_count: usize,
    unconfirmed: BTreeSet<(Obligation, u64)>,
    settled_sequences: BTreeSet<u64>,
}

impl<T: BorshSerialize> Backlog<T> {
    pub fn new() -> Self {
        let (entries, unconfirmed, settled_sequences) = Default::default();
        Self {
            entries,
            next_sequence: 0,
            batch_end: 0,
            batch_started_at: None,
            byte_count: 0,
            settled_byte_count: 0,
            unconfirmed,
            settled_sequences,
        }
    }

    pub fn count_receipts(&self) -> usize {
        self.entries.len()
    }

    /// Returns the number of dropped receipts: the evicted ones, and `receipt` if it still has no room.
    pub fn push_receipt(&mut self, receipt: Arc<T>, obligations: Vec<Obligation>) -> usize {
        let byte_count = borsh::object_length(&*receipt).expect("lengths fit in 32 bits")
            + RECEIPT_OVERHEAD_BYTES
            + OBLIGATION_OVERHEAD_BYTES * obligations.len();
        let mut evicted_count = 0;
        while self.byte_count + byte_count > MAX_BACKLOG_BYTES {
            let Some(&sequence) = self.settled_sequences.range(self.batch_end..).next() else {
                return evicted_count + 1;
            };
            evicted_count += usize::from(!self.entries[&sequence].is_stored);
            self.remove_entry(sequence);
        }
        let sequence = self.next_sequence;
        let unconfirmed_count =
            obligations.iter().filter(|&&it| self.unconfirmed.insert((it, sequence))).count();
        self.entries.insert(
            sequence,
            Entry { receipt, obligations, unconfirmed_count, is_stored: false, byte_count },
        );
        self.next_sequence += 1;
        self.byte_count += byte_count;
        evicted_count
    }

    /// Records that a certificate shows `obligation` as counted.
    pub fn confirm_obligation(&mut self, obligation: Obligation) {
        let range = (obligation, 0)..=(obligation, u64::MAX);
        for (_, sequence) in self.unconfirmed.extract_if(range, |_| true) {
            let entry = self.entries.get_mut(&sequence).expect("`unconfirmed` names only entries");
            entry.unconfirmed_count -= 1;
            if entry.unconfirmed_count == 0 && self.settled_sequences.insert(sequence) {
                self.settled_byte_count += entry.byte_count;
            }
        }
    }

    /// Returns the oldest receipts. They stay in the backlog until [`Self::remove_batch`].
    pub fn start_batch(&mut self) -> Vec<Arc<T>> {
        let batch = take_batch(self.entries.iter());
        self.batch_end = batch.last().map_or(self.batch_end, |(sequence, _)| sequence + 1);
        self.batch_started_at.get_or_insert_with(Instant::now);
        batch.into_iter().map(|(_, receipt)| receipt).collect()
    }

    /// Returns whether the receipts that cannot be evicted take half of the backlog.
    pub fn is_overflowing(&self) -> bool {
        self.byte_count - self.settled_byte_count > MAX_BACKLOG_BYTES / 2
    }

    /// Returns the receipts to store on another disk, by sequence number. There are some only if the
    /// backlog overflows, and its batch has waited for `min_stall`.
    pub fn list_overflow(&self, min_stall: Duration) -> Vec<(u64, Arc<T>)> {
        let is_stalled = self.batch_started_at.is_some_and(|time| time.elapsed() >= min_stall);
        if !is_stalled || !self.is_overflowing() {
            return Vec::new();
        }
        let entries = self.entries.range(self.batch_end..);
        take_batch(entries.filter(|(_, entry)| entry.unconfirmed_count > 0 && !entry.is_stored))
    }

    /// Records that another disk has the receipts `sequences`. They stay until they must be evicted.
    pub fn record_overflow(&mut self, sequences: Vec<u64>) {
        for sequence in sequences {
            let Some(entry) = self.entries.get_mut(&sequence) else { continue };
            entry.is_stored = true;
            if self.settled_sequences.insert(sequence) {
                self.settled_byte_count += entry.byte_count;
            }
        }
    }

    pub fn remove_batch(&mut self) {
        self.batch_started_at = None;
        while let Some((&sequence, _)) = self.entries.range(..self.batch_end).next() {
            self.remove_entry(sequence);
        }
    }

    fn remove_entry(&mut self, sequence: u64) {
        let entry = self.entries.remove(&sequence).expect("`sequence` names an entry");
        for obligation in entry.obligations {
            self.unconfirmed.remove(&(obligation, sequence));
        }
        if self.settled_sequences.remove(&sequence) {
            self.settled_byte_count -= entry.byte_count;
        }
        self.byte_count -= entry.byte_count;
    }
}

/// Returns the first receipts of `entries` that one write may hold, with their sequence numbers.
fn take_batch<'a, T: 'a>(
    entries: impl Iterator<Item = (&'a u64, &'a Entry<T>)>,
) -> Vec<(u64, Arc<T>)> {
    let (mut receipts, mut byte_count) = (Vec::new(), 0);
    for (&sequence, entry) in entries.take(MAX_RECEIPTS_PER_SYNC) {
        if byte_count >= MAX_BATCH_BYTES {
            break;
        }
        receipts.push((sequence, entry.receipt.clone()));
        byte_count += entry.byte_count;
    }
    receipts
}

#[cfg(test)]
mod tests {
    use proofledger_types::ChallengeId;

    use super::*;

    fn build_obligation(challenge: u8) -> Obligation {
        Obligation::Response { challenge: ChallengeId(challenge.into()) }
    }

    /// The receipt has 1 MiB, and each of its bytes is the first of `challenges`.
    fn push_receipt(backlog: &mut Backlog<Vec<u8>>, challenges: &[u8]) -> usize {
        let obligations = challenges.iter().copied().map(build_obligation).collect();
        backlog.push_receipt(vec![challenges[0]; 1 << 20].into(), obligations)
    }

    #[test]
    fn backlog_is_limited_in_bytes_until_a_batch_is_written() {
        let mut backlog = Backlog::new();
        assert_eq!((0..100).filter(|&index| push_receipt(&mut backlog, &[index]) == 0).count(), 63);
        assert_eq!(backlog.start_batch().len(), 8);
        assert_eq!(push_receipt(&mut backlog, &[100]), 1);
        backlog.remove_batch();
        assert_eq!((0..100).filter(|&index| push_receipt(&mut backlog, &[index]) == 0).count(), 8);
    }

    /// Each tenth receipt also lists an obligation that a censor has suppressed.
    #[test]
    fn evidence_against_a_censor_outlasts_a_hung_disk() {
        let mut backlog = Backlog::new();
        for index in 0..250 {
            push_receipt(&mut backlog, &[index, if index % 10 == 9 { 255 } else { index }]);
            backlog.confirm_obligation(build_obligation(index));
            if index == 0 {
                assert_eq!(backlog.start_batch().len(), 1);
            }
        }
        backlog.remove_batch();
        let mut stored = Vec::new();
        while backlog.count_receipts() > 0 {
            stored.extend(backlog.start_batch().iter().map(|receipt| receipt[0]));
            backlog.remove_batch();
        }
        assert!((9..250).step_by(10).all(|index| stored.contains(&index)), "{stored:?}");
        assert_eq!(stored.len(), 62);
        assert!(backlog.unconfirmed.is_empty() && backlog.settled_sequences.is_empty());
        assert_eq!((backlog.byte_count, backlog.settled_byte_count), (0, 0));
    }

    /// No certificate confirms these obligations, and no disk accepts a write. Signatures cannot be
    /// recomputed and memory is finite, so the guarantee ends at `MAX_BACKLOG_BYTES`.
    #[test]
    fn without_any_disk_64_mib_of_unconfirmed_receipts_are_kept_and_the_rest_are_counted() {
        let mut backlog = Backlog::new();
        let dropped_counts = Vec::from_iter((0..100).map(|it| push_receipt(&mut backlog, &[it])));
        assert_eq!(dropped_counts, [vec![0; 63], vec![1; 37]].concat());
        let mut stored = Vec::new();
        while backlog.count_receipts() > 0 {
            stored.extend(backlog.start_batch().iter().map(|receipt| receipt[0]));
            backlog.remove_batch();
        }
        assert_eq!(stored, Vec::from_iter(0..63));
    }
}
