//! Admitted batches, from their arrival until an evaluated commit orders them or they can no longer
//! change the ledger.

mod batch;
mod change;
mod clearing;
mod delay_meter;
mod fair_queue;
mod intake;
mod peer_copies;
mod rations;
mod removal;
mod scheduler;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use proofledger_ledger::SharedLedger;
use proofledger_types::{Epoch, QueueDelay, Round, ValidatorIndex};

pub use self::batch::{Batch, BatchOutcome};
pub(crate) use self::batch::{Priority, Signer};
pub(crate) use self::change::{Change, ChangeState};
use self::clearing::ClearingLimits;
use self::delay_meter::DelayMeter;
use self::intake::Client;
use self::peer_copies::PeerCopies;
use self::rations::Rations;
use self::scheduler::Scheduler;

/// A signer that is over its ration gets this fraction, as a divisor, of its share.
const DEBTOR_SHARE_DIVISOR: u64 = 16;
/// The most changes that one call looks up in order to drop obsolete batches.
const MAX_CHECKED_CHANGES: usize = 4096;

/// The number of batches that were admitted earlier.
pub(crate) type BatchId = u64;

/// The room in a fragment. The first batch may exceed a `byte_count` above 0.
#[derive(Clone, Copy)]
pub(crate) struct Capacity {
    pub byte_count: usize,
    pub item_count: usize,
}

pub(crate) struct Entry<Ticket> {
    /// Its `changes` are those that no earlier entry had.
    pub batch: Batch,
    /// The number of fragments with the batch that expired unordered.
    pub expiry_count: u32,
    clients: Vec<Client<Ticket>>,
    /// The outcome, once the batch is certified.
    outcome: Option<BatchOutcome>,
    /// The size of the batch without padding and copies.
    useful_bytes: usize,
    pub admitted_at: Duration,
    admitted_round: Round,
    clearing_limit: Round,
    is_queued: bool,
    /// It has left the queue unsent, because another author has sent a copy.
    is_held_back: bool,
    replacement: Option<Box<Replacement>>,
}

/// The copy of a response that names the latest challenge of its opening. It is queued if the entry
/// ends without counting, as it does if the challenge that the entry names has closed.
struct Replacement {
    batch: Batch,
    /// The lowest of all copies that name a later challenge than the entry.
    clearing_limit: Round,
}

impl<Ticket> Entry<Ticket> {
    /// Returns whether the batch is evidence that waited at its client or at this validator.
    pub fn is_delayed(&self, now: Duration) -> bool {
        let wait = self.batch.verification_wait + now.saturating_sub(self.admitted_at);
        self.batch.is_evidence
            && (self.batch.is_delayed || wait >= QueueDelay::SATURATED.to_duration())
    }

    fn count_evidence_bytes(&self) -> usize {
        if self.batch.is_evidence { self.useful_bytes } else { 0 }
    }
}

/// It outlives epochs. It never waits for the ledger's lock: what it cannot look up stays pending.
pub(crate) struct Mempool<Ticket> {
    epoch: Arc<Epoch>,
    own_index: ValidatorIndex,
    ledger: SharedLedger,
    entries: BTreeMap<BatchId, Entry<Ticket>>,
    next_id: BatchId,
    /// The entry that has each change. Forwarded entries are left out.
    holders: HashMap<Change, BatchId>,
    scheduler: Scheduler,
    /// The `useful_bytes` of the queued evidence.
    queued_evidence_bytes: usize,
    /// The size of the entries that are in a fragment.
    sent_bytes: usize,
    /// Where the search for obsolete entries continues.
    next_checked_id: BatchId,
    peer_copies: PeerCopies,
    rations: Rations,
    clearing_limits: ClearingLimits,
    delay_meter: DelayMeter,
    outcomes: VecDeque<(Ticket, BatchOutcome)>,
}

impl<Ticket> Mempool<Ticket> {
    pub fn new(epoch: Arc<Epoch>, own_index: ValidatorIndex, ledger: SharedLedger) -> Self {
        Self {
            epoch,
            own_index,
            ledger,
            entries: BTreeMap::new(),
            next_id: 0,
            holders: HashMap::new(),
            scheduler: Scheduler::default(),
            queued_evidence_bytes: 0,
            sent_bytes: 0,
            next_checked_id: 0,
            peer_copies: PeerCopies::default(),
            rations: Rations::default(),
            clearing_limits: ClearingLimits::default(),
            delay_meter: DelayMeter::default(),
            outcomes: VecDeque::new(),
        }
    }

    pub fn poll_outcome(&mut self) -> Option<(Ticket, BatchOutcome)> {
        self.outcomes.pop_front()
    }

    /// Returns the estimate at the last call of [`Self::take_batches`].
    pub fn queue_delay(&self) -> QueueDelay {
        QueueDelay::from_duration(self.delay_meter.delay())
    }

    /// Returns the size of the queued evidence, or `None` if no batch of any kind is queued.
    pub fn count_queued_evidence_bytes(&self) -> Option<usize> {
        self.scheduler.find_next_batch().map(|_| self.queued_evidence_bytes)
    }

    /// Returns the highest `cleared_round` that the admitted evidence allows.
    pub fn get_clearing_limit(&self) -> Round {
        self.clearing_limits.get_lowest(self.epoch.config())
    }

    /// Records an own block. `is_accepting` says whether the validator accepts submissions.
    pub fn record_block(&mut self, is_accepting: bool) {
        self.clearing_limits.record_block(is_accepting);
        self.rations.repay_debts(&self.epoch);
    }

    /// Returns the own round at the admission of the oldest entry.
    pub fn get_oldest_admitted_round(&self) -> Option<Round> {
        self.entries.values().next().map(|entry| entry.admitted_round)
    }

    /// Returns an entry until it is ordered or obsolete.
    pub fn get_entry(&self, id: BatchId) -> Option<&Entry<Ticket>> {
        self.entries.get(&id)
    }

    /// Takes the next batches out of the queue. Each stays in the mempool until it is passed to
    /// [`Self::remove_ordered`] or [`Self::retry_batches`], or becomes obsolete.
    pub fn take_batches(&mut self, now: Duration, capacity: Capacity) -> Vec<BatchId> {
        let shared_ledger = self.ledger.clone();
        let ledger = shared_ledger.try_read();
        let (mut ids, mut byte_count, mut item_count, mut dropped_count) = (Vec::new(), 0, 0, 0);
        while capacity.byte_count > 0
            && dropped_count < MAX_CHECKED_CHANGES
            && let Some(id) = self.scheduler.find_next_batch()
        {
            let batch = &self.entries[&id].batch;
            let (batch_bytes, batch_items) = (batch.count_bytes(), batch.item_count);
            if ledger.as_deref().is_some_and(|ledger| self.remove_if_obsolete(id, ledger)) {
                dropped_count += batch_items;
                continue;
            }
            if item_count + batch_items > capacity.item_count
                || byte_count + batch_bytes > capacity.byte_count && !ids.is_empty()
            {
                if byte_count < capacity.byte_count {
                    self.scheduler.defer_batch(id);
                }
                break;
            }
            (byte_count, item_count) = (byte_count + batch_bytes, item_count + batch_items);
            self.dequeue_entry(id, true);
            ids.push(id);
        }
        let has_backlog = self.scheduler.find_next_batch().is_some();
        self.delay_meter.record_service(now, byte_count, has_backlog, self.queued_evidence_bytes);
        ids
    }

    /// Gives a certified `outcome` to the clients of a batch.
    pub fn certify_batch(&mut self, id: BatchId, outcome: BatchOutcome) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let clients = entry.clients.extract_if(.., |client| client.shares_receipt);
        self.outcomes.extend(clients.map(|client| (client.ticket, outcome.clone())));
        entry.outcome = Some(outcome);
    }

    /// Queues again the batches of a fragment that can no longer be ordered.
    pub fn retry_batches(&mut self, ids: impl IntoIterator<Item = BatchId>) {
        for id in ids {
            if let Some(entry) = self.entries.get_mut(&id) {
                entry.expiry_count += 1;
                self.enqueue_entry(id);
            }
        }
    }

    /// Queues every batch for `epoch`. Each keeps its clearing limit, but no receipt of an earlier
    /// epoch is given out again.
    pub fn start_epoch(&mut self, epoch: Arc<Epoch>, own_index: ValidatorIndex) {
        (self.epoch, self.own_index) = (epoch, own_index);
        let mut sent_ids = Vec::new();
        for (&id, entry) in &mut self.entries {
            (entry.expiry_count, entry.outcome) = (0, None);
            sent_ids.extend((!entry.is_queued).then_some(id));
        }
        sent_ids.into_iter().for_each(|id| self.enqueue_entry(id));
    }

    /// Queues an entry that counts as sent.
    fn enqueue_entry(&mut self, id: BatchId) {
        let entry = self.entries.get_mut(&id).expect("the entry exists");
        let (batch, byte_count) = (&entry.batch, entry.batch.count_bytes());
        let is_debtor = self.rations.is_exceeded(batch.signer, &self.epoch);
        let cost = byte_count as u64 * if is_debtor { DEBTOR_SHARE_DIVISOR } else { 1 };
        self.scheduler.insert_batch(self.own_index, id, batch, cost);
        self.queued_evidence_bytes += entry.count_evidence_bytes();
        self.sent_bytes -= byte_count;
        (entry.is_queued, entry.is_held_back) = (true, false);
    }

    /// Makes a queued entry count as sent. If `is_served`, it uses its signer's turn.
    fn dequeue_entry(&mut self, id: BatchId, is_served: bool) {
        let entry = self.entries.get_mut(&id).expect("the entry exists");
        let batch = &entry.batch;
        self.scheduler.remove_batch(id, batch, is_served);
        self.peer_copies.remove_batch(batch);
        self.queued_evidence_bytes -= entry.count_evidence_bytes();
        self.sent_bytes += batch.count_bytes();
        entry.is_queued = false;
    }
}

#[cfg(test)]
pub(crate) mod fixture;
#[cfg(test)]
mod tests;
