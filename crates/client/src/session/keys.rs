//! The signing keys of a session, across a rotation.
//!
//! The session signs with the key that its certified status shows. Validators can be ahead of that
//! status or behind it, so each refusal of a signature is repeated at once with the other key.

use std::sync::Arc;

use parking_lot::Mutex;
use proofledger_types::api::{Account, ItemResult, Rejection};
use proofledger_types::{
    CertifiedSubmission, Chain, Checkpoint, Domain, ListedKey, OrderedSubmission, ProviderStatus,
    SignedMessage, SigningKey, encode,
};

use super::{Driver, SessionConfig};
use crate::policy::{Answer, Attempt, Batch, CheckpointPosition};
use crate::submit_queue::Outgoing;

pub(super) struct SessionKeys {
    key: SigningKey,
    next_key: Option<SigningKey>,
    /// The `rotated_key` of the newest certified status.
    certified: Mutex<(CheckpointPosition, Option<ListedKey>)>,
}

fn is_key_refusal(result: &ItemResult) -> bool {
    use Rejection::{InvalidSignature, UnauthorizedKey};
    matches!(result, ItemResult::Rejected { reason: InvalidSignature | UnauthorizedKey })
}

impl SessionKeys {
    pub fn new(SessionConfig { key, next_key, .. }: &SessionConfig) -> Self {
        Self { key: key.clone(), next_key: next_key.clone(), certified: Mutex::default() }
    }

    fn iter_keys(&self) -> impl Iterator<Item = &SigningKey> {
        std::iter::once(&self.key).chain(&self.next_key)
    }

    /// Returns the session's key that a certificate shows as the result of a rotation.
    fn find_rotated_key(&self) -> Option<&SigningKey> {
        let rotated = self.certified.lock().1?;
        self.iter_keys().find(|key| key.public_key() == rotated.public_key)
    }

    pub fn get_signing_key(&self) -> &SigningKey {
        self.find_rotated_key().unwrap_or(&self.key)
    }

    /// Returns whether the ledger and every witness accept the signature of `certified`. Its author
    /// chose the `key_index` and the round, and a witness that lacks the key would end its promise.
    fn is_key_covered(&self, chain: &Chain, certified: &CertifiedSubmission) -> bool {
        let OrderedSubmission { ref body, signature: Some(signature), key_index } =
            certified.submission
        else {
            return true;
        };
        let is_signed_by = |public_key| {
            let signed = SignedMessage { public_key, message: &encode(body), signature };
            chain.identity().verify_signature(Domain::Submission, &signed)
        };
        let rotated = self.certified.lock().1;
        match rotated {
            Some(key) => {
                key_index == key.key_index
                    && key.activated_round < certified.certified_receipt.header.round
                    && is_signed_by(key.public_key)
            }
            None => {
                key_index == 0 && (self.next_key.is_none() || is_signed_by(self.key.public_key()))
            }
        }
    }

    /// Returns `batch` under the key that has not signed it, if there are two.
    fn resign_batch(&self, chain: &Chain, batch: &Batch) -> Option<Arc<Batch>> {
        self.next_key.as_ref()?;
        let mut submissions =
            self.iter_keys().map(|key| batch.submission.body.clone().sign(chain, key));
        let submission = submissions.find(|other| other.signature != batch.submission.signature)?;
        Some(Arc::new(Batch { submission, jobs: batch.jobs.clone(), is_resigned: true, ..*batch }))
    }

    /// Returns whether a validator that gives `result` for the session's signatures can accept one later.
    fn is_refusal_temporary(&self, result: ItemResult, batch: &Batch) -> bool {
        // It has evaluated the rotation between the two attempts.
        let has_just_rotated = batch.is_resigned
            && result == ItemResult::Rejected { reason: Rejection::UnauthorizedKey };
        let rotated = self.certified.lock().1;
        // If a certificate shows the key, the validator is behind.
        self.find_rotated_key().is_some()
            && result == (ItemResult::Rejected { reason: Rejection::InvalidSignature })
            || has_just_rotated && (rotated.is_none() || self.find_rotated_key().is_some())
    }
}

impl Driver {
    /// Handles a verified status.
    pub(super) fn review_key(&self, checkpoint: &Checkpoint, status: &ProviderStatus) {
        let (position, rotated) = (checkpoint.into(), status.lifecycle.rotated_key);
        let mut certified = self.keys.certified.lock();
        if certified.0 < position
            && std::mem::replace(&mut *certified, (position, rotated)).1 != rotated
        {
            drop(certified);
            let account = Account::Provider(self.config.provider);
            self.client.shared.add_account(account, self.keys.get_signing_key());
        }
    }

    /// Returns what the session may conclude from `answer`, or `None` if `attempt` is sent again
    /// under the other key, and gets another answer.
    pub(super) fn review_answer(
        self: &Arc<Self>,
        attempt: &Attempt,
        mut answer: Answer,
    ) -> Option<Answer> {
        let (shared, keys) = (&self.client.shared, &self.keys);
        if answer.results.iter().any(is_key_refusal) {
            if !attempt.batch.is_resigned
                && let Some(batch) = keys.resign_batch(&shared.chain, &attempt.batch)
            {
                let mut attempt = attempt.clone();
                attempt.batch = batch;
                shared.enqueue_submission(
                    attempt.validator,
                    Outgoing::Evidence(Arc::downgrade(self), attempt),
                );
                return None;
            }
            for result in &mut answer.results {
                if keys.is_refusal_temporary(*result, &attempt.batch) {
                    *result = ItemResult::Rejected { reason: Rejection::NotReady };
                }
            }
        }
        answer.certified.take_if(|certified| !keys.is_key_covered(&shared.chain, certified));
        Some(answer)
    }
}
