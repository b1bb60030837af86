//! The reference ledger's rules for reading and applying submissions.

use proofledger_types::*;

use super::ReferenceLedger;
use crate::checker::finality::{ItemKey, hash_signed_copy};
use crate::slots::is_forged;

impl ReferenceLedger {
    /// Returns the submissions in `fragment`, unless it is ignored.
    pub(super) fn authenticate_fragment(
        &self,
        fragment: &Fragment,
    ) -> Option<Vec<OrderedSubmission>> {
        let submissions = fragment.submissions.iter().map(|bytes| decode(bytes).ok());
        let submissions: Vec<OrderedSubmission> = submissions.collect::<Option<_>>()?;
        let item_count: usize = submissions.iter().map(|each| each.body.count_items()).sum();
        let is_valid = item_count <= self.epoch.limits().block_items
            && submissions
                .iter()
                .all(|each| self.is_authentic(each) && !self.has_forged_evidence(&each.body));
        is_valid.then_some(submissions)
    }

    /// Returns whether an item of `body` could count but for the signature of its key proof.
    fn has_forged_evidence(&self, body: &SubmissionBody) -> bool {
        match *body {
            SubmissionBody::Proofs { period, ref proofs, .. } if period == self.period => {
                proofs.iter().any(|&SlotProof { slot, ref evidence }| {
                    let (state, obligation) =
                        (&self.slots[slot.to_usize()], Obligation::Proof { slot, period });
                    let valid = self.build_evidence(obligation, slot, self.period_seed);
                    state.owner.is_some()
                        && !state.is_proved
                        && is_forged(evidence, &valid, state.content)
                })
            }
            SubmissionBody::Response { challenge, ref evidence, .. } => {
                self.find_open_statement(challenge).is_some_and(|statement| {
                    let valid = crate::slots::build_evidence(self.epoch.parameters(), &statement);
                    !self.challenges[challenge.to_usize()].is_answered
                        && is_forged(evidence, &valid, statement.content)
                })
            }
            SubmissionBody::Acceptances { period, ref acceptances, .. }
                if period == self.period =>
            {
                acceptances.iter().any(|SlotAcceptance { slot, sequence, evidence }| {
                    let offer = self.iter_offers().find(|offer| offer.slot == *slot);
                    offer.filter(|offer| offer.sequence == *sequence).is_some_and(|offer| {
                        is_forged(evidence, &self.build_acceptance(offer).evidence, offer.content)
                    })
                })
            }
            _ => false,
        }
    }

    /// No simulated participant forges an approval.
    pub(super) fn is_authentic(&self, submission: &OrderedSubmission) -> bool {
        let &OrderedSubmission { ref body, signature, key_index } = submission;
        let Some(signature) = signature else { return body.is_self_authenticating() };
        let key = body.get_key_owner().and_then(|owner| self.find_key(owner, key_index));
        key.is_some_and(|public_key| {
            let signed = SignedMessage { public_key, message: &encode(body), signature };
            self.chain.identity().verify_signature(Domain::Submission, &signed)
        })
    }

    /// Only evidence counts under a replaced key.
    pub(super) fn is_authorized(&self, submission: &OrderedSubmission) -> bool {
        let OrderedSubmission { body, key_index, .. } = submission;
        let is_current = |owner| self.lifecycle.get_key_index(owner) == *key_index;
        matches!(body, SubmissionBody::Proofs { .. } | SubmissionBody::Response { .. })
            || body.get_key_owner().is_none_or(is_current)
    }

    /// The clients sign only for their own obligations, so ownership needs no check.
    pub(super) fn apply_submission(&mut self, submission: &OrderedSubmission, is_delayed: bool) {
        if !self.is_authorized(submission) {
            return;
        }
        let body = &submission.body;
        let keys = (0..body.count_items()).filter_map(|index| ItemKey::from_item(body, index));
        let mut keys = Vec::from_iter(keys.filter(|&key| !self.has_effect(key)));
        self.apply_body(body.clone(), is_delayed);
        // An acceptance takes effect only when its period closes.
        keys.retain(|&key| self.has_effect(key) || self.is_accepted(key));
        let copies =
            keys.into_iter().map(|key| (key, hash_signed_copy(body, submission.signature)));
        self.effective_copies.extend(copies);
    }

    pub fn has_effect(&self, key: ItemKey) -> bool {
        match key {
            ItemKey::Challenge { customer, nonce } => {
                self.filed_nonces.contains(&(customer, nonce))
            }
            _ => self.effective_items.contains(&key),
        }
    }

    /// Returns whether `key` is the acceptance of an offer that is accepted in the open period.
    fn is_accepted(&self, key: ItemKey) -> bool {
        let mut accepted = self.iter_offers().filter(|offer| offer.is_accepted);
        matches!(key, ItemKey::Acceptance { .. })
            && accepted.any(|offer| {
                key == ItemKey::from_acceptance(self.period, &self.build_acceptance(offer))
            })
    }

    fn apply_body(&mut self, body: SubmissionBody, is_delayed: bool) {
        match body {
            SubmissionBody::Proofs { period, proofs, .. } if period == self.period => {
                self.apply_proofs(period, proofs, is_delayed)
            }
            SubmissionBody::Response { challenge, evidence, .. } => {
                self.apply_response(challenge, evidence, is_delayed)
            }
            SubmissionBody::Challenge { .. }
            | SubmissionBody::Challenges { .. }
            | SubmissionBody::ExtentChallenge { .. } => {
                let requests =
                    (0..body.count_items()).filter_map(|index| body.get_challenge(index));
                requests.for_each(|request| self.file_challenge(request));
            }
            SubmissionBody::Market { sequence, operation } if sequence == self.market_sequence => {
                self.judge_operation(operation);
            }
            SubmissionBody::Acceptances { period, acceptances, .. } if period == self.period => {
                acceptances.iter().for_each(|acceptance| self.apply_acceptance(acceptance));
            }
            SubmissionBody::Provider(signed) => self.apply_provider_operation(&signed),
            SubmissionBody::Authority(signed) => self.apply_authority_operation(&signed),
            _ => {}
        }
    }
}
