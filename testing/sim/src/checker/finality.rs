//! No item with an honest validator's final rejection takes effect.

use proofledger_types::Rejection::{
    InvalidSignature, MissingApproval, SequenceUsed, UnauthorizedKey,
};
use proofledger_types::api::{ItemResult, SubmitRequest};
use proofledger_types::*;

use super::Checker;
use crate::violation::Checked;

/// What identifies a challenge, an operation or an acceptance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ItemKey {
    Challenge {
        customer: CustomerId,
        nonce: u64,
    },
    Operation {
        sequence: u64,
        digest: Digest,
    },
    Acceptance {
        period: Period,
        digest: Digest,
    },
    /// An operation of the authority or of a provider.
    SignedOperation(Digest),
}

impl ItemKey {
    pub fn from_acceptance(period: Period, acceptance: &SlotAcceptance) -> Self {
        Self::Acceptance { period, digest: Digest::hash_value("acceptance", acceptance) }
    }

    pub fn from_operation(sequence: u64, operation: &MarketOperation) -> Self {
        Self::Operation { sequence, digest: Digest::hash_value("operation", operation) }
    }
}

impl ItemKey {
    /// Returns `None` for evidence.
    pub fn from_item(body: &SubmissionBody, index: usize) -> Option<Self> {
        Some(match *body {
            SubmissionBody::Market { sequence, ref operation } => {
                Self::from_operation(sequence, operation)
            }
            SubmissionBody::Authority(ref signed) => Self::SignedOperation(signed.compute_digest()),
            SubmissionBody::Provider(ref signed) => Self::SignedOperation(signed.compute_digest()),
            SubmissionBody::Acceptances { period, ref acceptances, .. } => {
                Self::from_acceptance(period, acceptances.get(index)?)
            }
            _ => {
                let ChallengeRequest { customer, nonce, .. } = body.get_challenge(index)?;
                Self::Challenge { customer, nonce }
            }
        })
    }
}

/// Returns what tells the copies of an item apart that differ in their signatures.
pub fn hash_signed_copy(body: &SubmissionBody, signature: Option<Signature>) -> Digest {
    Digest::hash_value("signed copy", &(body, signature.filter(|_| body.get_key_owner().is_some())))
}

impl Checker<'_> {
    /// Records the final rejections of the items in `request`.
    pub fn record_rejections(
        &mut self,
        validator: ValidatorId,
        request: &SubmitRequest,
        results: &[ItemResult],
    ) {
        let items = request.submissions.iter().flat_map(|submission| {
            (0..submission.body.count_items()).map(move |index| (submission, index))
        });
        for ((Submission { body, signature }, index), &result) in items.zip(results) {
            if let ItemResult::Rejected { reason } = result
                && !reason.is_retryable()
                && self.schedule.is_honest(validator)
                && self.is_retained(body, index)
                && let Some(key) = ItemKey::from_item(body, index)
            {
                // These reasons judge the signatures, so they say nothing about a copy with others.
                let copy = matches!(reason, InvalidSignature | MissingApproval | UnauthorizedKey)
                    .then(|| hash_signed_copy(body, Some(*signature)));
                let last_index = self.commits.keys().next_back().copied().unwrap_or_default();
                self.rejected_items.entry((key, copy)).or_insert((reason, last_index));
            }
        }
    }

    /// Returns false for an item whose earlier result the ledger may have forgotten.
    fn is_retained(&self, body: &SubmissionBody, index: usize) -> bool {
        if let SubmissionBody::Acceptances { period, .. } = *body {
            return self.ledger.period <= period + 1;
        }
        let retention_rounds = self.ledger.epoch.config().challenge_retention_rounds;
        body.get_challenge(index)
            .is_none_or(|request| self.leader_round < request.expiry_round + retention_rounds)
    }

    pub(super) fn check_finality(&self) -> Checked {
        let has_effect = |&(&(key, copy), &(reason, _)): &(&(ItemKey, _), &(_, _))| {
            // The ledger gives this answer to an applied operation whose result it has forgotten.
            let is_forgotten = matches!(key, ItemKey::SignedOperation(digest)
                if reason == SequenceUsed && !self.ledger.lifecycle.is_result_retained(digest));
            !is_forgotten
                && self.ledger.has_effect(key)
                && Option::is_none_or(copy, |copy| {
                    self.ledger.effective_copies.contains(&(key, copy))
                })
        };
        let item = self.rejected_items.iter().find(has_effect);
        ensure!(Finality, item.is_none(), "the rejected item {item:?} has taken effect");
        Ok(())
    }
}
