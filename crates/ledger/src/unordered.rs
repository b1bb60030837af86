//! Applies, before a restart, the submissions that validators hold but no commit has ordered.

use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::{Domain, OrderedSubmission, SignedMessage, SubmissionBody, encode};

use crate::payload::build_item;
use crate::{ItemCheck, Ledger};

impl Ledger {
    /// Returns whether `submission` has a kind of the active version, and the signature that it needs.
    pub fn is_authentic(&self, submission: &OrderedSubmission) -> bool {
        let (body, identity) = (&submission.body, self.epoch.identity());
        self.find_required_key(body, submission.get_signing_index()).is_ok_and(|key| {
            key.zip(submission.signature).is_none_or(|(public_key, signature)| {
                let signed = SignedMessage { public_key, message: &encode(body), signature };
                identity.verify_signature(Domain::Submission, &signed)
            }) && body.verify_approvals(identity)
        })
    }

    /// Returns false if `submission` needs the current key of its signer, and has another.
    fn is_authorized(&self, OrderedSubmission { body, key_index, .. }: &OrderedSubmission) -> bool {
        body.get_obligation(0).is_some()
            || body.get_key_owner().is_none_or(|owner| self.is_current_key(owner, *key_index))
    }

    /// Returns whether each item of `body` has counted or is too late, apart from its evidence.
    pub fn is_settled(&self, body: &SubmissionBody) -> bool {
        (0..body.count_items()).all(|index| match self.recheck_item(body, index) {
            ItemCheck::Admissible { .. } => false,
            ItemCheck::Decided(ItemResult::Rejected { reason }) => reason == Rejection::TooLate,
            ItemCheck::Decided(_) => true,
        })
    }

    /// Returns whether [`Self::apply_unordered`] would change the state.
    pub fn is_applicable(&self, submission: &OrderedSubmission) -> bool {
        !self.list_applicable_items(submission).is_empty()
    }

    /// Applies the items of `submission` that are authentic and can count, as the last commit would
    /// have before its checkpoints. Returns whether there was one.
    ///
    /// A challenge never counts, because only a commit can file and seed it.
    pub fn apply_unordered(&mut self, submission: &OrderedSubmission) -> bool {
        let indexes = self.list_applicable_items(submission);
        for &index in &indexes {
            if let Some((item, _)) = build_item(self, submission, index) {
                self.apply_item(&item);
            }
        }
        !indexes.is_empty()
    }

    fn list_applicable_items(&self, submission: &OrderedSubmission) -> Vec<usize> {
        let body = &submission.body;
        // Most submissions have counted already, and their signatures and evidence cost the most.
        let is_admissible = |index| self.recheck_item(body, index).is_admissible();
        if body.get_customer().is_some()
            || !(0..body.count_items()).any(is_admissible)
            || !self.is_authorized(submission)
            || !self.is_authentic(submission)
        {
            return Vec::new();
        }
        let checks = self.prepare_checks([body]).verify_evidence();
        (0..checks.len()).filter(|&index| checks[index].is_admissible()).collect()
    }
}
