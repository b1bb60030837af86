//! Admitted submissions, from their arrival until their block is committed.

use std::collections::BTreeMap;

use proofledger_consensus::MAX_PAYLOAD_BYTES;
use proofledger_ledger::MAX_ITEMS_PER_BLOCK;
use proofledger_types::api::{MAX_SUBMIT_BYTES, Rejection};
use proofledger_types::{Committee, Round, SubmissionBody};

/// The payload that all honest blocks of one round aim to stay under.
const ROUND_PAYLOAD_BYTES: usize = 12 << 20;
/// The queue holds this many full blocks, or this many of the largest requests if that is more.
const QUEUE_BLOCK_COUNT: usize = 3;
/// Proposed but uncommitted payload is limited to this multiple of the queue limit.
const UNCOMMITTED_QUEUE_COUNT: usize = 16;

/// The order in which batches enter blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    Obligation,
    Market,
    Challenge,
}

impl Priority {
    pub(crate) fn from_body(body: &SubmissionBody) -> Self {
        match body {
            SubmissionBody::Proofs { .. } | SubmissionBody::Response { .. } => Self::Obligation,
            SubmissionBody::Market { .. } => Self::Market,
            SubmissionBody::Challenge { .. } => Self::Challenge,
        }
    }
}

/// Checked submissions of one request. They go into one block and share one outcome.
#[derive(Clone, Debug)]
pub struct Batch {
    pub(crate) priority: Priority,
    bytes: Vec<u8>,
    item_count: usize,
    /// The earliest deadline of an item.
    deadline_round: Round,
    waits_for_commit: bool,
}

impl Batch {
    pub(crate) fn new(priority: Priority, wait_for_commit: bool) -> Self {
        // Only the validity of a proof or response is independent of what else is ordered.
        let waits_for_commit = wait_for_commit || priority != Priority::Obligation;
        Self {
            priority,
            bytes: Vec::new(),
            item_count: 0,
            deadline_round: Round::MAX,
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
}

pub(crate) struct Mempool<Ticket> {
    /// Keyed by priority, deadline and arrival number.
    queue: BTreeMap<(Priority, Round, u64), Entry<Ticket>>,
    arrival_count: u64,
    queued_bytes: usize,
    /// The batches of each uncommitted own block.
    proposed: BTreeMap<Round, Vec<Entry<Ticket>>>,
    proposed_bytes: usize,
    block_target_bytes: usize,
}

impl<Ticket> Mempool<Ticket> {
    pub fn new(committee: &Committee) -> Self {
        Self {
            queue: BTreeMap::new(),
            arrival_count: 0,
            queued_bytes: 0,
            proposed: BTreeMap::new(),
            proposed_bytes: 0,
            // The last batch and the payload header may exceed the target.
            block_target_bytes: (ROUND_PAYLOAD_BYTES / committee.size())
                .min(MAX_PAYLOAD_BYTES - 2 * MAX_SUBMIT_BYTES),
        }
    }

    /// Returns whether `batch` fits. Challenges create new work, so they are shed first: as soon
    /// as a full block is queued or the validator `is_congested`.
    pub fn has_capacity(&self, batch: &Batch, is_congested: bool) -> bool {
        let queue_limit = QUEUE_BLOCK_COUNT * self.block_target_bytes.max(MAX_SUBMIT_BYTES);
        let is_shed = batch.priority == Priority::Challenge
            && (is_congested || self.queued_bytes >= self.block_target_bytes);
        !is_shed
            && self.queued_bytes < queue_limit
            && self.proposed_bytes < UNCOMMITTED_QUEUE_COUNT * queue_limit
    }

    pub fn add_batch(&mut self, batch: Batch, ticket: Ticket) {
        self.enqueue_entry(Entry { batch, ticket: Some(ticket) });
    }

    fn enqueue_entry(&mut self, entry: Entry<Ticket>) {
        self.arrival_count += 1;
        self.queued_bytes += entry.batch.bytes.len();
        self.queue
            .insert((entry.batch.priority, entry.batch.deadline_round, self.arrival_count), entry);
    }

    /// Appends the most urgent batches to the `payload` of the own block at `round`.
    pub fn fill_payload(&mut self, round: Round, payload: &mut Vec<u8>) {
        let mut item_count = 0;
        payload.reserve_exact(self.queued_bytes.min(self.block_target_bytes));
        while payload.len() < self.block_target_bytes
            && let Some(first) = self.queue.first_entry()
            && item_count + first.get().batch.item_count <= MAX_ITEMS_PER_BLOCK
        {
            let entry = first.remove();
            item_count += entry.batch.item_count;
            self.queued_bytes -= entry.batch.bytes.len();
            self.proposed_bytes += entry.batch.bytes.len();
            payload.extend_from_slice(&entry.batch.bytes);
            self.proposed.entry(round).or_default().push(entry);
        }
    }

    /// Returns the tickets that get a receipt because every block above `by_round` descends from the
    /// own block at `round`. That covers a closing leader only if its round is above `by_round`.
    pub fn take_secured(&mut self, round: Round, by_round: Round) -> Vec<Ticket> {
        let entries = self.proposed.get_mut(&round).into_iter().flatten();
        entries
            .filter(|entry| !entry.batch.waits_for_commit && by_round < entry.batch.deadline_round)
            .filter_map(|entry| entry.ticket.take())
            .collect()
    }

    /// Forgets the committed own block at `round`, and returns the tickets that still wait.
    pub fn take_committed(&mut self, round: Round) -> Vec<Ticket> {
        self.remove_block(round).into_iter().filter_map(|entry| entry.ticket).collect()
    }

    /// Queues again the batches of own blocks at or below `floor`, which can never be committed.
    /// Returns the tickets of those whose deadline has passed at `leader_round`.
    pub fn requeue_collected(&mut self, floor: Round, leader_round: Round) -> Vec<Ticket> {
        let mut expired = Vec::new();
        while let Some((&round, _)) = self.proposed.range(..=floor).next() {
            for entry in self.remove_block(round) {
                if entry.batch.deadline_round <= leader_round {
                    expired.extend(entry.ticket);
                } else {
                    self.enqueue_entry(entry);
                }
            }
        }
        expired
    }

    fn remove_block(&mut self, round: Round) -> Vec<Entry<Ticket>> {
        let entries = self.proposed.remove(&round).unwrap_or_default();
        self.proposed_bytes -= entries.iter().map(|entry| entry.batch.bytes.len()).sum::<usize>();
        entries
    }
}
