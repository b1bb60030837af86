//! Puts the concurrent challenges of one customer under one signature.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::{
    CustomerId, PublicKey, Round, SigningKey, SlotId, SubmissionBody, ValidatorId,
};
use tokio::sync::oneshot;

use crate::batch_queue::{BatchEntry, BatchQueue};
use crate::{Client, ClientError};

/// The result of one challenge, and the `expiry_round` with which it was signed.
pub(crate) type Filing = (Result<ItemResult, ClientError>, Round);

/// Only calls with the same signer and the same route share a batch.
type BatchKey = (CustomerId, PublicKey, Option<ValidatorId>, bool);

/// Holds a queue only while its task drains it.
pub(crate) type ChallengeQueues = Mutex<HashMap<BatchKey, Arc<BatchQueue<QueuedChallenge>>>>;

pub(crate) struct QueuedChallenge {
    slot: SlotId,
    expiry_round: Round,
    reply: oneshot::Sender<Filing>,
}

impl BatchEntry for QueuedChallenge {
    const QUEUE_WEIGHT: usize = 1 << 20;

    /// A validator that sheds challenges still takes a submission of this size from the customer's allowance.
    fn get_batch_weight(&self) -> usize {
        16
    }

    fn get_weight(&self) -> usize {
        1
    }
}

impl Client {
    /// Delivers a new challenge to `slot` that expires at `expiry_round` or, in a batch, later.
    pub(crate) async fn deliver_challenge(
        &self,
        customer: CustomerId,
        key: &SigningKey,
        slot: SlotId,
        expiry_round: Round,
    ) -> Filing {
        let (reply, receiver) = oneshot::channel();
        let challenge = QueuedChallenge { slot, expiry_round, reply };
        if self.chain().latest_epoch().config().has_challenge_batches {
            self.enqueue_challenge(customer, key, challenge);
        } else {
            self.deliver_batch(customer, key, vec![challenge]).await;
        }
        // A full queue drops the challenge.
        receiver.await.unwrap_or((Err(ClientError::Rejected(Rejection::Overloaded)), expiry_round))
    }

    fn enqueue_challenge(&self, customer: CustomerId, key: &SigningKey, entry: QueuedChallenge) {
        let batch_key = (customer, key.public_key(), self.first_choice, self.is_pinned);
        let queue = self.shared.challenge_queues.lock().entry(batch_key).or_default().clone();
        let Ok(true) = queue.push_entry(entry) else { return };
        let (client, key) = (self.clone(), key.clone());
        self.shared.runtime.spawn(async move {
            // A single challenge suggests a low rate, at which a pause saves few signatures.
            let interval = client.shared.config.challenge_batch_interval;
            let get_interval = |length| if length == 1 { interval / 2 } else { interval };
            let send = |batch| {
                let (client, key) = (client.clone(), key.clone());
                // The queue's limit on unanswered batches would slow down a burst.
                tokio::spawn(async move { client.deliver_batch(customer, &key, batch).await });
                std::future::ready(())
            };
            queue.drain_entries(get_interval, send).await;
            client.shared.challenge_queues.lock().remove(&batch_key);
        });
    }

    async fn deliver_batch(
        &self,
        customer: CustomerId,
        key: &SigningKey,
        mut batch: Vec<QueuedChallenge>,
    ) {
        batch.retain(|challenge| !challenge.reply.is_closed());
        let expiry_rounds = batch.iter().map(|challenge| challenge.expiry_round);
        let Some(expiry_round) = expiry_rounds.max() else { return };
        let (slots, nonce): (Vec<_>, _) =
            (batch.iter().map(|challenge| challenge.slot).collect(), rand::random());
        let body = match slots[..] {
            [slot] => SubmissionBody::Challenge { customer, slot, nonce, expiry_round },
            _ => SubmissionBody::Challenges { customer, slots, first_nonce: nonce, expiry_round },
        };
        let outcomes = self.deliver_agreed(body, key).await;
        for (index, challenge) in batch.into_iter().enumerate() {
            let result = outcomes.as_ref().map(|outcomes| outcomes[index].result);
            _ = challenge.reply.send((result.map_err(Clone::clone), expiry_round));
        }
    }
}
