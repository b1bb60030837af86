//! Builds the answer to a request from the outcomes of its batches.

use std::sync::Arc;

use proofledger_ledger::{ItemCheck, Ledger};
use proofledger_types::api::{ItemResult, Rejection, SubmitResponse};
use proofledger_types::{CertifiedReceipt, Obligation, Receipt, Submission, SubmissionBody};

use super::{Admission, reject, withhold_rejection};
use crate::mempool::{Batch, Priority};
use crate::{BatchOutcome, CertifiedFragment};

/// A request that awaits the outcomes of its batches. Dropping it tells the mempool that the client
/// has left.
#[derive(Default)]
pub struct PendingRequest {
    pub(super) submissions: Vec<CheckedSubmission>,
    pub(super) wait_for_commit: bool,
    pub(super) batch_count: usize,
    pub(super) liveness: Arc<()>,
}

pub(super) struct CheckedSubmission {
    pub submission: Submission,
    /// One per item.
    pub checks: Vec<ItemCheck>,
    /// The batch whose outcome decides the admissible items, if there are any.
    pub batch_index: Option<usize>,
    /// Its signature has been verified.
    pub is_authentic: bool,
}

impl CheckedSubmission {
    /// Returns a submission that is refused unless it is checked.
    pub fn new(submission: Submission) -> Self {
        let checks = vec![reject(Rejection::NotReady); submission.body.count_items()];
        Self { submission, checks, batch_index: None, is_authentic: false }
    }

    pub fn is_early(&self) -> bool {
        self.is_authentic && self.checks[0] == reject(Rejection::UnknownChallenge)
    }
}

impl PendingRequest {
    /// Returns whether an authentic response names a challenge that this validator has not seeded.
    /// Its provider may have learned the challenge from a validator that is a commit ahead.
    pub fn has_early_responses(&self) -> bool {
        self.submissions.iter().any(CheckedSubmission::is_early)
    }

    /// Counts the items that were rejected for a reason that no overload can cause.
    pub fn count_invalid_items(&self) -> usize {
        use Rejection::*;
        let invalid =
            [UnknownKey, InvalidSignature, InvalidEvidence, InvalidProofCount, WrongProvider]
                .map(reject);
        let checks = self.submissions.iter().flat_map(|checked| &checked.checks);
        checks.filter(|check| invalid.contains(check)).count()
    }

    pub(super) fn create_batch(&self, body: &SubmissionBody, priority: Priority) -> Batch {
        let mut batch = Batch::new(body, priority);
        // Only the validity of a proof or response is independent of what else is ordered.
        batch.waits_for_commit = self.wait_for_commit || !batch.is_evidence;
        batch.request = Arc::downgrade(&self.liveness);
        batch
    }

    /// Returns one receipt for each certified fragment with a submission of the request.
    pub fn build_certified_receipts(&self, outcomes: &[BatchOutcome]) -> Vec<CertifiedReceipt> {
        let mut receipts: Vec<(&Arc<CertifiedFragment>, CertifiedReceipt)> = Vec::new();
        for (request_index, checked) in (0..).zip(&self.submissions) {
            let outcome = checked.batch_index.map(|index| &outcomes[index]);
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
        let mut results = Vec::with_capacity(pending.submissions.len());
        for CheckedSubmission { submission, checks, batch_index, .. } in &pending.submissions {
            let body = &submission.body;
            for (item_index, check) in checks.iter().enumerate() {
                // The commit judges every item of a submission again, also one that was not admissible.
                let is_judged_again =
                    batch_index.is_some() && *check == reject(Rejection::Undecided);
                let result = match *check {
                    ItemCheck::Decided(result) if !is_judged_again => result,
                    _ => {
                        let outcome =
                            &outcomes[batch_index.expect("an admissible item has a batch")];
                        resolve_item(ledger.as_deref(), body, item_index, outcome)
                    }
                };
                if result == ItemResult::Receipted {
                    obligations.extend(body.get_obligation(item_index));
                }
                results.push(result);
            }
        }
        drop(ledger);
        let needs_receipt = !obligations.is_empty();
        let receipt = needs_receipt.then(|| self.sign_receipt(obligations)).flatten();
        if needs_receipt && receipt.is_none() {
            let unsigned = results.iter_mut().filter(|result| **result == ItemResult::Receipted);
            unsigned
                .for_each(|result| *result = ItemResult::Rejected { reason: Rejection::NotReady });
        }
        SubmitResponse { results, receipt }
    }

    /// Returns `None` if the validator is no member of the epoch that the receipt would name.
    fn sign_receipt(&self, obligations: Vec<Obligation>) -> Option<Receipt> {
        // `self.epoch` is only the one in which the process started.
        let epoch = self.ledger.read().epoch().clone();
        let own_index = epoch.find_validator(&self.signing_key.public_key())?;
        Some(Receipt::sign(&epoch, own_index, &self.signing_key, obligations))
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
            let recheck = |ledger: &Ledger| {
                let check = ledger.recheck_item(body, item_index);
                withhold_rejection(check, body, ledger.get_period_deadline(), false)
            };
            match ledger.map(recheck) {
                Some(ItemCheck::Decided(result)) => result,
                _ => ItemResult::Rejected { reason: Rejection::Undecided },
            }
        }
    }
}
