//! The end of an entry: its clients are answered from the ledger, and its signer pays for the bytes
//! that changed nothing.

use proofledger_ledger::Ledger;
use proofledger_types::api::Rejection;

use super::intake::Client;
use super::{
    Batch, BatchId, BatchOutcome, ChangeState, Entry, MAX_CHECKED_CHANGES, Mempool, Priority,
    Signer,
};

/// A healthy network orders a batch within this many rounds. A younger entry is not searched for
/// obsolescence, and stays even if its client has left.
pub(super) const ORDERING_ROUNDS: u64 = 12;

impl<Ticket> Entry<Ticket> {
    /// Evidence stays even if its client has left or has a receipt.
    fn is_obsolete(&self, ledger: &Ledger) -> bool {
        let is_abandoned = !self.batch.is_evidence
            && !self.clients.iter().any(Client::is_waiting)
            && self.admitted_round + ORDERING_ROUNDS <= ledger.get_status().commit_round;
        is_abandoned || !self.batch.is_pending(ledger)
    }

    /// Returns how many of `useful_bytes` had an effect, or `None` if the entry neither adds to a debt
    /// nor repays one.
    fn count_effective_bytes(&self, ledger: Option<&Ledger>) -> Option<usize> {
        let Batch { priority, signer, is_evidence, .. } = self.batch;
        let is_sent = !(self.is_queued || self.is_held_back) || self.expiry_count > 0;
        match (is_evidence, is_sent) {
            _ if priority == Priority::Forwarded
                || matches!(signer, Signer::Market | Signer::Authority) =>
            {
                None
            }
            // Unsent evidence has counted through another validator, but has taken a share here.
            (true, _) => Some(if is_sent { self.useful_bytes } else { 0 }),
            (false, true) => ledger.map(|ledger| {
                self.batch
                    .count_change_bytes(|change| change.get_state(ledger) == ChangeState::Applied)
            }),
            (false, false) => None,
        }
    }
}

impl<Ticket> Mempool<Ticket> {
    /// Removes the batches that an evaluated commit has ordered.
    pub fn remove_ordered(&mut self, ids: impl IntoIterator<Item = BatchId>) {
        let shared_ledger = self.ledger.clone();
        let ledger = shared_ledger.try_read();
        ids.into_iter().for_each(|id| self.remove_entry(id, ledger.as_deref()));
    }

    /// Continues the search for entries that can no longer change the ledger.
    pub fn remove_obsolete(&mut self) {
        let shared_ledger = self.ledger.clone();
        let Some(ledger) = shared_ledger.try_read() else { return };
        let (commit_round, mut checked_count) = (ledger.get_status().commit_round, 0);
        while checked_count < MAX_CHECKED_CHANGES {
            let next = self.entries.range(self.next_checked_id..).next();
            let Some((&id, entry)) =
                next.filter(|(_, entry)| entry.admitted_round + ORDERING_ROUNDS <= commit_round)
            else {
                self.next_checked_id = 0;
                return;
            };
            checked_count += entry.batch.changes.len();
            self.next_checked_id = id + 1;
            self.remove_if_obsolete(id, &ledger);
        }
    }

    /// Removes those of `batches` that can no longer change the ledger.
    pub fn retain_pending(&self, batches: &mut Vec<Batch>) {
        if let Some(ledger) = self.ledger.try_read() {
            batches.retain(|batch| batch.is_pending(&ledger));
        }
    }

    /// Answers every client from the ledger, because this validator orders nothing more.
    pub fn release_clients(&mut self) {
        let clients = self.entries.values_mut().flat_map(|entry| entry.clients.drain(..));
        self.outcomes.extend(clients.map(|client| (client.ticket, BatchOutcome::Uncertified)));
    }

    /// Sends the clients of evidence to other validators. The evidence stays. Any other submission
    /// can still be ordered, which a refusal would deny.
    pub fn refuse_evidence_clients(&mut self) {
        let entries = self.entries.values_mut().filter(|entry| entry.batch.is_evidence);
        let outcome = BatchOutcome::Refused(Rejection::NotReady);
        let clients = entries.flat_map(|entry| entry.clients.drain(..));
        self.outcomes.extend(clients.map(|client| (client.ticket, outcome.clone())));
    }

    /// Returns whether the entry was obsolete.
    pub(super) fn remove_if_obsolete(&mut self, id: BatchId, ledger: &Ledger) -> bool {
        let is_obsolete = self.entries[&id].is_obsolete(ledger);
        if is_obsolete {
            self.remove_entry(id, Some(ledger));
        }
        is_obsolete
    }

    fn remove_entry(&mut self, id: BatchId, ledger: Option<&Ledger>) {
        let Some(entry) = self.entries.get(&id) else { return };
        if let Some(effective_bytes) = entry.count_effective_bytes(ledger) {
            let useless_bytes = entry.useful_bytes - effective_bytes;
            self.rations.record_bytes(entry.batch.signer, effective_bytes, useless_bytes);
        }
        if entry.is_queued {
            self.dequeue_entry(id, false);
        }
        let Entry {
            batch, clients, clearing_limit, replacement, admitted_at, admitted_round, ..
        } = self.entries.remove(&id).expect("the entry exists");
        self.sent_bytes -= batch.count_bytes();
        self.clearing_limits.remove_limit(id, clearing_limit);
        if batch.priority != Priority::Forwarded {
            batch.changes.iter().for_each(|(change, _)| _ = self.holders.remove(change));
        }
        let replacement_id = replacement
            .filter(|replacement| ledger.is_none_or(|ledger| replacement.batch.is_pending(ledger)))
            .map(|replacement| {
                self.insert_replacement((admitted_at, admitted_round), *replacement)
            });
        for mut client in clients {
            client.shares_receipt = false;
            client.awaited_ids.extend(replacement_id);
            client.awaited_ids.retain(|id| self.entries.contains_key(id));
            match client.awaited_ids.pop().and_then(|id| self.entries.get_mut(&id)) {
                Some(entry) if client.is_waiting() => entry.clients.push(client),
                _ => self.outcomes.push_back((client.ticket, BatchOutcome::Uncertified)),
            }
        }
    }
}
