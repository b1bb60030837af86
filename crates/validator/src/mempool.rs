//! Admitted submissions, from their arrival until their block is committed.

mod redundancy;

use std::collections::{BTreeMap, btree_map};

use proofledger_types::api::{LedgerStatus, Rejection};
use proofledger_types::{Committee, Epoch, Limits, Obligation, Round, SubmissionBody};

use self::redundancy::RedundancyFilter;
use crate::{DeadlineClock, PayloadPosition};

/// The oldest market batch precedes the queued obligations of a block if it has at most this size.
/// Otherwise a saturated network could neither release a slot nor schedule an upgrade.
const RESERVED_MARKET_BYTES: usize = 512;

/// The order in which batches enter blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    Obligation,
    Market,
    ReservedChallenge,
    Challenge,
}

impl Priority {
    pub(crate) fn from_body(body: &SubmissionBody) -> Self {
        match body {
            SubmissionBody::Proofs { .. } | SubmissionBody::Response { .. } => Self::Obligation,
            SubmissionBody::Market { .. } => Self::Market,
            // Both create obligations, and neither can cause a slash by being late.
            SubmissionBody::Challenge { .. }
            | SubmissionBody::Challenges { .. }
            | SubmissionBody::Acceptances { .. } => Self::Challenge,
        }
    }
}

/// Checked submissions of one request. They go into one block and share one outcome.
#[derive(Clone, Debug)]
pub struct Batch {
    pub(crate) priority: Priority,
    pub(crate) bytes: Vec<u8>,
    /// The number of providers in the ledger that checked the batch.
    pub(crate) provider_count: u32,
    /// What its admissible items fulfill, each with the bytes that a submission of its own would take.
    pub(crate) obligations: Vec<(Obligation, usize)>,
    item_count: usize,
    /// The earliest deadline of an item.
    deadline_round: Round,
    /// The postponement that `deadline_round` includes.
    postponed_rounds: u64,
    /// The earliest end of the epoch whose ledger checked the batch.
    epoch_end_round: Round,
    waits_for_commit: bool,
}

impl Batch {
    pub(crate) fn new(
        priority: Priority,
        wait_for_commit: bool,
        status: &LedgerStatus,
        epoch_end_round: Round,
    ) -> Self {
        // Only the validity of a proof or response is independent of what else is ordered.
        let waits_for_commit = wait_for_commit || priority != Priority::Obligation;
        Self {
            priority,
            bytes: Vec::new(),
            provider_count: status.provider_count,
            obligations: Vec::new(),
            item_count: 0,
            deadline_round: Round::MAX,
            postponed_rounds: status.postponed_rounds,
            epoch_end_round,
            waits_for_commit,
        }
    }

    pub(crate) fn add_submission(&mut self, encoding: &[u8], item_count: usize, deadline: Round) {
        self.bytes.extend_from_slice(encoding);
        self.item_count += item_count;
        self.deadline_round = self.deadline_round.min(deadline);
    }

    /// Returns whether [`BatchOutcome::Secured`] is ruled out.
    pub fn waits_for_commit(&self) -> bool {
        self.waits_for_commit
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchOutcome {
    /// The batch is certain to be ordered by its deadline.
    Secured,
    /// Only the ledger can tell what counted: the batch was evaluated, or its deadline passed. A
    /// host that stops waiting also uses this outcome.
    Unsecured,
    Refused(Rejection),
}

struct Entry<Ticket> {
    batch: Batch,
    /// `None` once the client has its outcome.
    ticket: Option<Ticket>,
    /// The end of the batch among the submissions that witnesses receive.
    replicated_end: Option<PayloadPosition>,
}

impl<Ticket> Entry<Ticket> {
    /// Returns the ticket if the batch gets a receipt, given that every block above `by_round`
    /// descends from a block that contains it. The leaders that close its period and its epoch
    /// must be such blocks.
    fn take_secured(&mut self, by_round: Round) -> Option<Ticket> {
        let end_round = self.batch.deadline_round.min(self.batch.epoch_end_round);
        self.ticket.take_if(|_| !self.batch.waits_for_commit && by_round < end_round)
    }
}

/// Priority, deadline and arrival number.
type QueueKey = (Priority, Round, u64);

pub(crate) struct Mempool<Ticket> {
    queue: BTreeMap<QueueKey, Entry<Ticket>>,
    arrival_count: u64,
    /// The batches that witnesses receive. The next block starts with them, in this order.
    replicated: Vec<Entry<Ticket>>,
    queued_bytes: usize,
    /// The batches of each uncommitted own block.
    proposed: BTreeMap<Round, Vec<Entry<Ticket>>>,
    proposed_bytes: usize,
    redundancy: RedundancyFilter,
    block_target_bytes: usize,
    limits: Limits,
}

impl<Ticket> Mempool<Ticket> {
    pub fn new(committee: &Committee, limits: Limits) -> Self {
        Self {
            queue: BTreeMap::new(),
            arrival_count: 0,
            replicated: Vec::new(),
            queued_bytes: 0,
            proposed: BTreeMap::new(),
            proposed_bytes: 0,
            redundancy: RedundancyFilter::default(),
            // The last batch, forwarded submissions and the header may exceed the target.
            block_target_bytes: (limits.round_target_bytes / committee.size())
                .min(limits.block_target_bytes),
            limits,
        }
    }

    /// Returns whether a batch with `priority` fits. Challenges create new work, so they are shed
    /// first: as soon as a full block is queued or the validator `is_congested`.
    pub fn has_capacity(&self, priority: Priority, is_congested: bool) -> bool {
        let queue_limit =
            self.limits.queued_blocks * self.block_target_bytes.max(self.limits.submit_bytes);
        let is_shed = priority == Priority::Challenge
            && (is_congested || self.queued_bytes >= self.block_target_bytes);
        !is_shed
            && self.queued_bytes < queue_limit
            && self.proposed_bytes < self.limits.uncommitted_queues * queue_limit
    }

    /// Returns whether `batch` is admitted, in which case [`Self::add_batch`] must follow.
    pub fn admit_batch(&mut self, batch: &mut Batch, is_congested: bool) -> bool {
        self.has_capacity(batch.priority, is_congested)
            && self.redundancy.admit_batch(batch, &self.limits)
    }

    pub fn add_batch(
        &mut self,
        batch: Batch,
        ticket: Ticket,
        replicated_end: Option<PayloadPosition>,
    ) {
        let entry = Entry { batch, ticket: Some(ticket), replicated_end };
        let Some(end) = replicated_end else { return self.enqueue_entry(entry) };
        // An own block from before a disk loss advances the label without a proposal. A block has
        // room for only one prefix, so the earlier one loses its exemption from the limits.
        let last_end = self.replicated.last().and_then(|last| last.replicated_end);
        if last_end.is_some_and(|last_end| last_end.round != end.round) {
            for earlier in std::mem::take(&mut self.replicated) {
                self.enqueue_entry(earlier);
            }
        }
        self.replicated.push(entry);
    }

    fn enqueue_entry(&mut self, entry: Entry<Ticket>) {
        self.arrival_count += 1;
        self.queued_bytes += entry.batch.bytes.len();
        self.queue
            .insert((entry.batch.priority, entry.batch.deadline_round, self.arrival_count), entry);
    }

    fn find_reserved_market_key(&self) -> Option<QueueKey> {
        let keys = (Priority::Market, Round(0), 0)..=(Priority::Market, Round::MAX, u64::MAX);
        let (&key, entry) = self.queue.range(keys).next()?;
        (entry.batch.bytes.len() <= RESERVED_MARKET_BYTES).then_some(key)
    }

    /// Appends the most urgent batches to the `payload` of the own block at `round`, which also
    /// gets `item_count` other items.
    pub fn fill_payload(&mut self, round: Round, payload: &mut Vec<u8>, mut item_count: usize) {
        let mut entries = std::mem::take(&mut self.replicated);
        item_count += entries.iter().map(|entry| entry.batch.item_count).sum::<usize>();
        let mut byte_count = count_bytes(&entries);
        let mut reserved_key = self.find_reserved_market_key();
        while byte_count < self.block_target_bytes
            && let Some(key) = reserved_key.take().or_else(|| self.queue.keys().next().copied())
            && let btree_map::Entry::Occupied(first) = self.queue.entry(key)
            && item_count + first.get().batch.item_count <= self.limits.block_items
        {
            let entry = first.remove();
            item_count += entry.batch.item_count;
            byte_count += entry.batch.bytes.len();
            self.queued_bytes -= entry.batch.bytes.len();
            entries.push(entry);
        }
        payload.reserve_exact(byte_count);
        entries.iter().for_each(|entry| payload.extend_from_slice(&entry.batch.bytes));
        self.redundancy.record_block(&self.limits);
        self.proposed_bytes += byte_count;
        self.proposed.insert(round, entries);
    }

    /// Returns the tickets that get a receipt because every block above `by_round` descends from the
    /// own block at `round`.
    pub fn take_secured(&mut self, round: Round, by_round: Round) -> Vec<Ticket> {
        let entries = self.proposed.get_mut(&round).into_iter().flatten();
        entries.filter_map(|entry| entry.take_secured(by_round)).collect()
    }

    /// Returns the tickets that get a receipt because a quorum has promised to forward, at
    /// `by_round`, everything before `end`.
    pub fn take_acknowledged(&mut self, end: PayloadPosition, by_round: Round) -> Vec<Ticket> {
        let is_covered = |own: PayloadPosition| own.round == end.round && own.offset <= end.offset;
        let block = self.proposed.range_mut(end.round..).next().map(|(_, entries)| entries);
        block
            .unwrap_or(&mut self.replicated)
            .iter_mut()
            .take_while(|entry| entry.replicated_end.is_some_and(is_covered))
            .filter_map(|entry| entry.take_secured(by_round))
            .collect()
    }

    /// Forgets the committed own block at `round`, and returns the tickets that still wait.
    pub fn take_committed(&mut self, round: Round) -> Vec<Ticket> {
        self.remove_block(round).into_iter().filter_map(|entry| entry.ticket).collect()
    }

    /// Queues again the batches of own blocks at or below `floor`, which can never be committed.
    /// Returns the tickets of those whose deadline has passed at `clock`.
    pub fn requeue_collected(&mut self, floor: Round, clock: DeadlineClock) -> Vec<Ticket> {
        let mut expired = Vec::new();
        while let Some((&round, _)) = self.proposed.range(..=floor).next() {
            for entry in self.remove_block(round) {
                if clock.has_passed(entry.batch.deadline_round, entry.batch.postponed_rounds) {
                    expired.extend(entry.ticket);
                } else {
                    self.enqueue_entry(entry);
                }
            }
        }
        expired
    }

    /// Empties the mempool, and returns the batches whose clients still wait.
    pub fn take_waiting(&mut self) -> Vec<(Batch, Ticket)> {
        (self.queued_bytes, self.proposed_bytes) = (0, 0);
        let proposed = std::mem::take(&mut self.proposed).into_values().flatten();
        let queued = std::mem::take(&mut self.queue).into_values();
        let entries = proposed.chain(self.replicated.drain(..)).chain(queued);
        entries.filter_map(|entry| Some((entry.batch, entry.ticket?))).collect()
    }

    /// Queues the waiting batches for the first blocks of `epoch`. Every receipted one has counted.
    /// Their `epoch_end_round` is below every round of `epoch`, so only its ledger can decide them.
    pub fn start_epoch(&mut self, epoch: &Epoch) {
        let waiting = self.take_waiting();
        *self = Self::new(epoch.committee(), *epoch.limits());
        waiting.into_iter().for_each(|(batch, ticket)| self.add_batch(batch, ticket, None));
    }

    fn remove_block(&mut self, round: Round) -> Vec<Entry<Ticket>> {
        let entries = self.proposed.remove(&round).unwrap_or_default();
        entries.iter().for_each(|entry| self.redundancy.release_batch(&entry.batch));
        self.proposed_bytes -= count_bytes(&entries);
        entries
    }
}

fn count_bytes<Ticket>(entries: &[Entry<Ticket>]) -> usize {
    entries.iter().map(|entry| entry.batch.bytes.len()).sum()
}

#[cfg(test)]
mod tests;
