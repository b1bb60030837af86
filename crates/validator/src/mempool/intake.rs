//! Decides whether a batch is queued, waits for the entries that it copies, or is refused.

use std::collections::{BTreeSet, HashSet};
use std::sync::Weak;
use std::time::Duration;

use proofledger_types::Round;
use proofledger_types::api::Rejection;

use super::{Batch, BatchId, BatchOutcome, Change, Entry, Mempool, Priority, Replacement, Signer};

/// A copy is refused if this many clients wait for its entry.
const MAX_CLIENTS: usize = 16;
/// The most entries for which one client waits.
const MAX_AWAITED_ENTRIES: usize = 8;
/// An estimate of the memory that an entry takes beside its submissions.
const ENTRY_OVERHEAD_BYTES: usize = 768;
/// The same for each of its changes.
const CHANGE_OVERHEAD_BYTES: usize = 128;
/// By how much the mempool may exceed `mempool_bytes` before it refuses every batch of a kind. Challenges,
/// acceptances and padding end first, so a refusal of proofs implies a queue of evidence that saturates the
/// validator. Responses and market operations end last, because they cannot wait as long as proofs.
const MAX_SHEDDABLE_EXCESS_BYTES: usize = 64 << 20;
const MAX_PROOF_EXCESS_BYTES: usize = 256 << 20;
const MAX_EXCESS_BYTES: usize = 320 << 20;
/// In a full mempool, a signer may queue this fraction, as a divisor, of `signer_queue_bytes`.
const FULL_QUEUE_DIVISOR: usize = 32;
/// A provider may always queue a client's initial window. Only queued evidence adds to
/// `queue_delay`, so a refusal below that would slow the client without moving a deadline.
const MIN_EVIDENCE_QUEUE_BYTES: usize = 32 << 10;

/// A request that waits for an entry: the one that brought the batch, or one with a copy of it.
pub(super) struct Client<Ticket> {
    pub ticket: Ticket,
    request: Weak<()>,
    /// It sent the entry's bytes and wants no commit, so the entry's certified receipt answers it.
    pub shares_receipt: bool,
    /// The other entries with changes of its batch, for which it waits next.
    pub awaited_ids: Vec<BatchId>,
}

impl<Ticket> Client<Ticket> {
    pub fn is_waiting(&self) -> bool {
        self.request.strong_count() > 0
    }
}

impl<Ticket> Mempool<Ticket> {
    /// Admits or refuses a client's batch. Exactly one outcome will carry `ticket`, if given.
    pub fn add_batch(
        &mut self,
        now: Duration,
        own_round: Round,
        mut batch: Batch,
        ticket: Option<Ticket>,
    ) {
        // Whether a challenge has any effect shows only at its commit. This refusal precedes the work
        // for each item, because a customer can repeat it with thousands of items per signature.
        if matches!(batch.signer, Signer::Customer(_)) && !self.can_queue(&batch, true) {
            return self.refuse_batch(ticket);
        }
        let limit = self.clearing_limits.compute_limit(self.epoch.config(), &batch, own_round);
        self.keep_replacement(&batch, limit);
        let (mut new_changes, mut holder_ids) = (HashSet::new(), BTreeSet::new());
        batch.changes.retain(|(change, _)| {
            let holder_id = self.holders.get(change);
            holder_ids.extend(holder_id);
            holder_id.is_none() && new_changes.insert(*change)
        });
        // Another challenge of the same opening can have an earlier deadline.
        holder_ids.iter().for_each(|&id| self.lower_clearing_limit(id, limit));
        if batch.changes.is_empty() {
            return ticket
                .into_iter()
                .for_each(|ticket| self.add_copy(&batch, ticket, &holder_ids));
        }
        let (byte_count, useful_bytes) = (batch.count_bytes(), batch.count_change_bytes(|_| true));
        let is_padded = 2 * useful_bytes < byte_count;
        if !self.can_queue(&batch, is_padded) {
            return self.refuse_batch(ticket);
        }
        self.rations.record_bytes(batch.signer, 0, byte_count - useful_bytes);
        if batch.is_evidence {
            let wait = batch.counted_wait();
            let useful_fraction = useful_bytes as f64 / byte_count as f64;
            let useful_time = batch.verification_time.map(|time| time.mul_f64(useful_fraction));
            let item_count = new_changes.len();
            self.delay_meter.record_verification(now, batch.signer, wait, item_count, useful_time);
        }
        self.holders.extend(new_changes.into_iter().map(|change| (change, self.next_id)));
        let awaited_ids = list_awaited_ids(&holder_ids);
        let (request, shares_receipt) = (batch.request.clone(), !batch.waits_for_commit);
        let client = ticket.map(|ticket| Client { ticket, request, shares_receipt, awaited_ids });
        self.insert_entry(now, own_round, batch, limit).clients.extend(client);
    }

    /// Keeps `batch` if it is the copy of a response that names a later challenge than that response.
    fn keep_replacement(&mut self, batch: &Batch, clearing_limit: Round) {
        let change = batch.named_challenge.and(batch.changes.first());
        let holder_id = change.and_then(|(change, _)| self.holders.get(change));
        if let Some(entry) = holder_id.and_then(|id| self.entries.get_mut(id))
            && batch.named_challenge > entry.batch.named_challenge
        {
            let create = || Box::new(Replacement { batch: batch.clone(), clearing_limit });
            let replacement = entry.replacement.get_or_insert_with(create);
            replacement.clearing_limit = replacement.clearing_limit.min(clearing_limit);
            if batch.named_challenge > replacement.batch.named_challenge {
                replacement.batch = batch.clone();
            }
        }
    }

    /// Queues the `replacement` of an entry that was admitted at these times, and returns its identifier.
    pub(super) fn insert_replacement(
        &mut self,
        (admitted_at, admitted_round): (Duration, Round),
        Replacement { batch, clearing_limit }: Replacement,
    ) -> BatchId {
        let id = self.next_id;
        self.holders.extend(batch.changes.iter().map(|&(change, _)| (change, id)));
        self.insert_entry(admitted_at, admitted_round, batch, clearing_limit);
        id
    }

    /// Admits evidence that this validator has promised, regardless of every limit and ration.
    pub fn add_forwarded(&mut self, now: Duration, own_round: Round, batches: Vec<Batch>) {
        for batch in batches {
            let batch = Batch { priority: Priority::Forwarded, ..batch };
            let limit = self.clearing_limits.compute_limit(self.epoch.config(), &batch, own_round);
            self.insert_entry(now, own_round, batch, limit);
        }
    }

    fn can_queue(&self, batch: &Batch, is_rationed: bool) -> bool {
        let max_excess_bytes = match batch.changes.first() {
            _ if is_rationed || batch.priority == Priority::Sheddable => MAX_SHEDDABLE_EXCESS_BYTES,
            Some((Change::Proof { .. }, _)) => MAX_PROOF_EXCESS_BYTES,
            _ => MAX_EXCESS_BYTES,
        };
        self.estimate_memory_bytes() < self.epoch.limits().mempool_bytes + max_excess_bytes
            && self.has_capacity(batch)
            && !(is_rationed && self.rations.is_exceeded(batch.signer, &self.epoch))
    }

    fn estimate_memory_bytes(&self) -> usize {
        self.scheduler.count_bytes()
            + self.sent_bytes
            + ENTRY_OVERHEAD_BYTES * self.entries.len()
            + CHANGE_OVERHEAD_BYTES * self.holders.len()
    }

    fn refuse_batch(&mut self, ticket: Option<Ticket>) {
        let outcome = BatchOutcome::Refused(Rejection::Overloaded);
        self.outcomes.extend(ticket.map(|ticket| (ticket, outcome)));
    }

    /// A signer with nothing queued has capacity, so that a few signers cannot fill the mempool for others.
    fn has_capacity(&self, batch: &Batch) -> bool {
        let Some(queue) = self.scheduler.get_queue(batch.priority) else { return true };
        let limits = self.epoch.limits();
        let is_full = match batch.priority {
            Priority::Regular => {
                let overhead_bytes = ENTRY_OVERHEAD_BYTES * self.entries.len();
                queue.byte_count() + self.sent_bytes + overhead_bytes >= limits.mempool_bytes
            }
            _ => queue.byte_count() >= limits.signer_queue_bytes,
        };
        let divisor = if is_full { FULL_QUEUE_DIVISOR } else { 1 };
        let min_bytes = if batch.is_evidence { MIN_EVIDENCE_QUEUE_BYTES } else { 0 };
        queue.count_signer_bytes(batch.signer)
            < limits.signer_queue_bytes.div_ceil(divisor).max(min_bytes)
    }

    fn insert_entry(
        &mut self,
        now: Duration,
        own_round: Round,
        batch: Batch,
        clearing_limit: Round,
    ) -> &mut Entry<Ticket> {
        let id = self.next_id;
        self.next_id += 1;
        self.clearing_limits.insert_limit(id, clearing_limit);
        self.sent_bytes += batch.count_bytes();
        self.peer_copies.insert_batch(id, &batch);
        let entry = Entry {
            useful_bytes: batch.count_change_bytes(|_| true),
            batch,
            expiry_count: 0,
            clients: Vec::new(),
            outcome: None,
            admitted_at: now,
            admitted_round: own_round,
            clearing_limit,
            is_queued: false,
            is_held_back: false,
            replacement: None,
        };
        self.entries.insert(id, entry);
        self.enqueue_entry(id);
        self.entries.get_mut(&id).expect("the entry exists")
    }

    /// Answers `batch`, whose changes are all in the entries `holder_ids`, without sending it.
    fn add_copy(&mut self, batch: &Batch, ticket: Ticket, holder_ids: &BTreeSet<BatchId>) {
        let mut awaited_ids = list_awaited_ids(holder_ids);
        let Some(entry) = awaited_ids.pop().and_then(|id| self.entries.get_mut(&id)) else {
            return self.outcomes.push_back((ticket, BatchOutcome::Uncertified));
        };
        let shares_receipt =
            !batch.waits_for_commit && batch.submissions == entry.batch.submissions;
        match &entry.outcome {
            Some(outcome) if shares_receipt => self.outcomes.push_back((ticket, outcome.clone())),
            _ if entry.clients.len() >= MAX_CLIENTS => {
                self.outcomes.push_back((ticket, BatchOutcome::Refused(Rejection::Overloaded)));
            }
            _ => {
                let request = batch.request.clone();
                entry.clients.push(Client { ticket, request, shares_receipt, awaited_ids });
            }
        }
    }

    fn lower_clearing_limit(&mut self, id: BatchId, limit: Round) {
        let entry = self.entries.get_mut(&id).expect("a holder exists");
        if limit < entry.clearing_limit {
            self.clearing_limits.remove_limit(id, entry.clearing_limit);
            self.clearing_limits.insert_limit(id, limit);
            entry.clearing_limit = limit;
        }
    }
}

/// Returns the newest of `holder_ids` in ascending order. Older entries are usually ordered earlier.
fn list_awaited_ids(holder_ids: &BTreeSet<BatchId>) -> Vec<BatchId> {
    let skipped_count = holder_ids.len().saturating_sub(MAX_AWAITED_ENTRIES);
    holder_ids.iter().copied().skip(skipped_count).collect()
}
