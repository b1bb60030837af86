//! Builds the answer to a request from the outcomes of its batches.

use std::sync::Arc;

use proofledger_ledger::{ItemCheck, Ledger};
use proofledger_types::api::{ItemResult, Rejection, SubmitResponse};
use proofledger_types::{CertifiedReceipt, Receipt, Submission, SubmissionBody};

use super::Admission;
use crate::{BatchOutcome, CertifiedFragment};

/// A request that awaits the outcomes of its batches. Dropping it tells the mempool that the client
/// has left.
#[derive(Default)]
pub struct PendingRequest {
    pub(super) submissions: Vec<Submission>,
    pub(super) items: Vec<ItemState>,
    pub(super) liveness: Arc<()>,
}

#[derive(Clone, Copy)]
pub(super) enum ItemState {
    Decided(ItemResult),
    InBatch(usize),
}

impl PendingRequest {
    /// Iterates over the submissions with the states of their items.
    fn iter_submissions(&self) -> impl Iterator<Item = (&SubmissionBody, &[ItemState])> {
        let mut unread = &self.items[..];
        self.submissions.iter().map(move |Submission { body, .. }| {
            (body, unread.split_off(..body.count_items()).expect("each item has a state"))
        })
    }

    /// Returns one receipt for each certified fragment with a submission of the request.
    pub fn build_certified_receipts(&self, outcomes: &[BatchOutcome]) -> Vec<CertifiedReceipt> {
        let mut receipts: Vec<(&Arc<CertifiedFragment>, CertifiedReceipt)> = Vec::new();
        for (request_index, (_, states)) in (0..).zip(self.iter_submissions()) {
            let outcome = states.iter().find_map(|state| match *state {
                ItemState::InBatch(batch_index) => Some(&outcomes[batch_index]),
                ItemState::Decided(_) => None,
            });
            let Some(BatchOutcome::Certified { fragment, leaf_index }) = outcome else { continue };
            let known_index = receipts.iter().rposition(|(known, _)| Arc::ptr_eq(known, fragment));
            let index = known_index.unwrap_or_else(|| {
                receipts.push((fragment, fragment.build_receipt()));
                receipts.len() - 1
            });
            receipts[index]
                .1
                .submission_paths
                .push(fragment.build_path(request_index, *leaf_index));
        }
        receipts.into_iter().map(|(_, receipt)| receipt).collect()
    }
}

impl Admission {
    /// Builds the response. `outcomes` has one entry per batch of the request, in the same order.
    pub fn finish_request(
        &self,
        pending: PendingRequest,
        outcomes: &[BatchOutcome],
    ) -> SubmitResponse {
        let needs_ledger = outcomes.contains(&BatchOutcome::Uncertified);
        let ledger = needs_ledger.then(|| self.ledger.read());
        let mut obligations = Vec::new();
        let mut results = Vec::with_capacity(pending.items.len());
        for (body, states) in pending.iter_submissions() {
            for (item_index, state) in states.iter().enumerate() {
                let result = match *state {
                    ItemState::Decided(result) => result,
                    ItemState::InBatch(batch_index) => {
                        resolve_item(ledger.as_deref(), body, item_index, &outcomes[batch_index])
                    }
                };
                if result == ItemResult::Receipted {
                    obligations.extend(body.get_obligation(item_index));
                }
                results.push(result);
            }
        }
        drop(ledger);
        let receipt = (!obligations.is_empty())
            .then(|| Receipt::sign(&self.epoch, self.own_index, &self.signing_key, obligations));
        SubmitResponse { results, receipt }
    }
}

fn resolve_item(
    ledger: Option<&Ledger>,
    body: &SubmissionBody,
    item_index: usize,
    outcome: &BatchOutcome,
) -> ItemResult {
    match *outcome {
        BatchOutcome::Certified { .. } => ItemResult::Receipted,
        BatchOutcome::Refused(reason) => ItemResult::Rejected { reason },
        BatchOutcome::Uncertified => {
            match ledger.map(|ledger| ledger.recheck_item(body, item_index)) {
                Some(ItemCheck::Decided(result)) => result,
                _ => ItemResult::Rejected { reason: Rejection::Undecided },
            }
        }
    }
}
