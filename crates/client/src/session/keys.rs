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
use crate::SessionEvent;
use crate::policy::{Answer, Attempt, Batch, CheckpointPosition};
use crate::submit_queue::Outgoing;

pub(super) struct SessionKeys {
    key: SigningKey,
    next_key: Option<SigningKey>,
    /// The current key of the newest certified status.
    certified: Mutex<(CheckpointPosition, Option<ListedKey>)>,
}

impl SessionKeys {
    pub fn new(SessionConfig { key, next_key, .. }: &SessionConfig) -> Self {
        Self { key: key.clone(), next_key: next_key.clone(), certified: Mutex::default() }
    }

    fn iter_keys(&self) -> impl Iterator<Item = &SigningKey> {
        std::iter::once(&self.key).chain(&self.next_key)
    }

    fn find_key(&self, listed: ListedKey) -> Option<&SigningKey> {
        self.iter_keys().find(|key| key.public_key() == listed.public_key)
    }

    pub fn get_signing_key(&self) -> &SigningKey {
        self.certified.lock().1.and_then(|listed| self.find_key(listed)).unwrap_or(&self.key)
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
        let current_key = self.certified.lock().1;
        current_key.is_some_and(|key| {
            // A session with one key has signed with that one.
            let has_signed = match self.next_key {
                None => self.key.public_key() == key.public_key,
                Some(_) => is_signed_by(key.public_key),
            };
            key_index == key.key_index
                && key.activated_round < certified.certified_receipt.header.round
                && has_signed
        })
    }

    /// Returns `batch` under the key that has not signed it, if there are two.
    fn resign_batch(&self, chain: &Chain, batch: &Batch) -> Option<Arc<Batch>> {
        self.next_key.as_ref()?;
        let mut submissions =
            self.iter_keys().map(|key| batch.submission.body.clone().sign(chain, key));
        let submission = submissions.find(|other| other.signature != batch.submission.signature)?;
        Some(Arc::new(Batch { submission, jobs: batch.jobs.clone(), is_resigned: true, ..*batch }))
    }
}

impl Driver {
    /// Handles a verified status.
    pub(super) fn review_key(&self, checkpoint: &Checkpoint, status: &ProviderStatus) {
        let (position, current_key) = (checkpoint.into(), status.get_current_key());
        let mut certified = self.keys.certified.lock();
        if position <= certified.0 {
            return;
        }
        let (_, previous_key) = std::mem::replace(&mut *certified, (position, current_key));
        drop(certified);
        let Some(current_key) = current_key else { return };
        match self.keys.find_key(current_key) {
            None => self.report_event(SessionEvent::KeyMismatch { current_key }),
            Some(key) if self.keys.next_key.is_some() && previous_key != Some(current_key) => {
                self.client.shared.add_account(Account::Provider(self.config.provider), key);
            }
            Some(_) => {}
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
        if answer.results.contains(&ItemResult::Rejected { reason: Rejection::UnknownKey })
            && !attempt.batch.is_resigned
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
        answer.certified.take_if(|certified| !keys.is_key_covered(&shared.chain, certified));
        Some(answer)
    }
}
