//! No item with an honest validator's final rejection takes effect.

use proofledger_types::Rejection::{
    InvalidSignature, MissingApproval, SequenceUsed, UnauthorizedKey, UnknownSigner,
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

impl Checker<'_> {
    /// Records the final rejections of the items in `request`.
    pub fn record_rejections(
        &mut self,
        validator: ValidatorId,
        request: &SubmitRequest,
        results: &[ItemResult],
    ) {
        let items = request.submissions.iter().flat_map(|Submission { body, .. }| {
            (0..body.count_items()).map(move |index| (body, index))
        });
        for ((body, index), &result) in items.zip(results) {
            if let ItemResult::Rejected { reason } = result
                && !reason.is_retryable()
                && !self.depends_on_signatures(reason)
                && self.schedule.is_honest(validator)
                && let Some(key) = self.find_retained_key(body, index)
            {
                let last_index = self.commits.keys().next_back().copied().unwrap_or_default();
                self.rejected_items.entry(key).or_insert((reason, last_index));
            }
        }
    }

    /// Returns whether an item that is rejected for `reason` can count with other signatures, or at a
    /// validator that knows its key. Only lifecycle operations rotate keys.
    fn depends_on_signatures(&self, reason: Rejection) -> bool {
        reason == MissingApproval
            || self.schedule.load.has_lifecycle_operations
                && [UnauthorizedKey, InvalidSignature, UnknownSigner].contains(&reason)
    }

    /// Returns `None` for evidence, and for an item whose earlier result the ledger may have forgotten.
    fn find_retained_key(&self, body: &SubmissionBody, index: usize) -> Option<ItemKey> {
        match *body {
            SubmissionBody::Market { sequence, ref operation } => {
                Some(ItemKey::from_operation(sequence, operation))
            }
            SubmissionBody::Authority(ref signed) => {
                Some(ItemKey::SignedOperation(signed.compute_digest()))
            }
            SubmissionBody::Provider(ref signed) => {
                Some(ItemKey::SignedOperation(signed.compute_digest()))
            }
            SubmissionBody::Acceptances { period, ref acceptances, .. } => (self.ledger.period
                <= period + 1)
                .then(|| ItemKey::from_acceptance(period, &acceptances[index])),
            _ => {
                let ChallengeRequest { customer, nonce, expiry_round, .. } =
                    body.get_challenge(index)?;
                let retention_rounds = self.ledger.epoch.config().challenge_retention_rounds;
                (self.leader_round < expiry_round + retention_rounds)
                    .then_some(ItemKey::Challenge { customer, nonce })
            }
        }
    }

    pub(super) fn check_finality(&self) -> Checked {
        let has_effect = |(key, (reason, _)): &(&ItemKey, &(_, _))| match **key {
            ItemKey::Challenge { customer, nonce } => {
                self.ledger.filed_nonces.contains(&(customer, nonce))
            }
            // The ledger gives this answer to an applied operation whose result it has forgotten.
            ItemKey::SignedOperation(digest)
                if *reason == SequenceUsed && !self.ledger.lifecycle.is_result_retained(digest) =>
            {
                false
            }
            _ => self.ledger.effective_items.contains(key),
        };
        let item = self.rejected_items.iter().find(has_effect);
        ensure!(Finality, item.is_none(), "the rejected item {item:?} has taken effect");
        Ok(())
    }
}
