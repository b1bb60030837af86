//! Keeps forged evidence, which would void an own fragment, from harming the items beside it.

use std::iter::zip;

use proofledger_ledger::ItemCheck;
use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::{OrderedSubmission, SubmissionBody, encode};

use super::Inspection;
use crate::mempool::Batch;

impl Inspection<'_> {
    /// Handles a body that must hold no forged evidence. An item that this ledger cannot judge yet may
    /// turn out to be forged. Acceptances are signed as a whole, so such an item takes the others with it.
    pub(super) fn exclude_forged_evidence(&mut self, is_forged: bool) {
        let retryable = self.checks.iter().find_map(|check| match *check {
            ItemCheck::Decided(ItemResult::Rejected { reason }) => {
                reason.is_retryable().then_some(reason)
            }
            _ => None,
        });
        let Some(reason) = is_forged.then_some(Rejection::InvalidSignature).or(retryable) else {
            return;
        };
        if let SubmissionBody::Proofs { .. } = self.body {
            self.omits_items = true;
        } else {
            let admissible = self.checks.iter_mut().filter(|check| check.is_admissible());
            admissible.for_each(|check| *check = ItemCheck::from_rejection(reason));
        }
    }
}

impl Batch {
    /// Adds the admissible proofs of `body` as a new submission, which needs no signature. Its client
    /// could not verify a certified receipt for it, so the request waits for the commit.
    pub(super) fn add_admissible_proofs(&mut self, body: &SubmissionBody, checks: &[ItemCheck]) {
        let &SubmissionBody::Proofs { provider, period, ref proofs } = body else {
            unreachable!("only proofs omit items")
        };
        let admissible = zip(proofs, checks).filter(|(_, check)| check.is_admissible());
        let (proofs, checks): (_, Vec<_>) =
            admissible.map(|(proof, check)| (proof.clone(), *check)).unzip();
        let ordered = OrderedSubmission::without_signature(SubmissionBody::Proofs {
            provider,
            period,
            proofs,
        });
        self.add_submission(&ordered.body, encode(&ordered).into(), &checks, None);
        self.waits_for_commit = true;
    }
}
