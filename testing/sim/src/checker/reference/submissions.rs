//! The reference ledger's rules for reading and applying submissions.

use proofledger_types::*;

use super::ReferenceLedger;
use crate::slots::is_forged;

impl ReferenceLedger {
    /// Returns the bodies in `fragment`, unless it is ignored.
    pub(super) fn authenticate_fragment(&self, fragment: &Fragment) -> Option<Vec<SubmissionBody>> {
        let submissions = fragment.submissions.iter().map(|bytes| decode(bytes).ok());
        let bodies = self.authenticate_submissions(submissions.collect::<Option<_>>()?)?;
        (!bodies.iter().any(|body| self.has_forged_evidence(body))).then_some(bodies)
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

    pub(super) fn authenticate_submissions(
        &self,
        submissions: Vec<OrderedSubmission>,
    ) -> Option<Vec<SubmissionBody>> {
        let item_count: usize = submissions.iter().map(|each| each.body.count_items()).sum();
        let is_authentic = |OrderedSubmission { body, signature, .. }: &OrderedSubmission| {
            let Some(signature) = *signature else { return body.is_self_authenticating() };
            self.find_signer_key(body).is_some_and(|&public_key| {
                let signed = SignedMessage { public_key, message: &encode(body), signature };
                self.chain.identity().verify_signature(Domain::Submission, &signed)
            })
        };
        (item_count <= self.epoch.limits().block_items && submissions.iter().all(is_authentic))
            .then(|| submissions.into_iter().map(|each| each.body).collect())
    }

    fn find_signer_key(&self, body: &SubmissionBody) -> Option<&PublicKey> {
        match *body {
            SubmissionBody::Proofs { provider, .. }
            | SubmissionBody::Acceptances { provider, .. }
            | SubmissionBody::Response { provider, .. } => {
                self.provider_keys.get(provider.to_usize())
            }
            SubmissionBody::Challenge { customer, .. }
            | SubmissionBody::Challenges { customer, .. } => {
                self.customer_keys.get(customer.to_usize())
            }
            SubmissionBody::Market { .. } => Some(&self.chain.genesis().market_public_key),
            SubmissionBody::Provider(_) | SubmissionBody::Authority(_) => None,
        }
    }

    /// The clients sign only for their own obligations, so ownership needs no check.
    pub(super) fn apply_submission(&mut self, body: SubmissionBody, is_delayed: bool) {
        match body {
            SubmissionBody::Proofs { period, proofs, .. } if period == self.period => {
                self.apply_proofs(period, proofs, is_delayed)
            }
            SubmissionBody::Response { challenge, evidence, .. } => {
                self.apply_response(challenge, evidence, is_delayed)
            }
            SubmissionBody::Challenge { customer, slot, nonce, expiry_round } => {
                self.file_challenge(customer, slot, nonce, expiry_round)
            }
            SubmissionBody::Challenges { customer, slots, first_nonce, expiry_round } => {
                for (slot, index) in slots.into_iter().zip(0..) {
                    let nonce = first_nonce.wrapping_add(index);
                    self.file_challenge(customer, slot, nonce, expiry_round);
                }
            }
            SubmissionBody::Market { sequence, operation } if sequence == self.market_sequence => {
                self.judge_operation(operation);
            }
            SubmissionBody::Acceptances { period, acceptances, .. } if period == self.period => {
                acceptances.iter().for_each(|acceptance| self.apply_acceptance(acceptance));
            }
            _ => {}
        }
    }
}
