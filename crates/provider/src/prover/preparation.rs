//! After a start, restores the lost trees of the slots for which no proof is due: those that are
//! proved already, and accepted offers. A challenge would leave too little time for their hash.

use std::sync::Arc;

use futures::{StreamExt, stream};
use proofledger_types::{Digest, Epoch, Obligation, OwedSlot, Round, Statement};

use super::Prover;
use super::request::Request;
use crate::content_key::ContentKey;

/// The other workers for long jobs stay free for requests with a deadline.
const MAX_CONCURRENT_SLOTS: usize = 2;

impl Prover {
    /// Builds and discards evidence for each large slot that has neither a summary nor a tree.
    pub async fn prepare_slots(self: &Arc<Self>, epoch: &Epoch, slots: Vec<OwedSlot>) {
        let prepare_slot = |OwedSlot { slot, content }| async move {
            let (obligation, scheme) =
                (Obligation::Proof { slot, period: 0 }, epoch.get_slot_scheme(slot));
            let request = Request {
                slot,
                statement: Statement::new(obligation, Digest::default(), content, scheme),
                key: ContentKey::from_commitment(scheme, content.commitment),
                deadline_round: Round::MAX,
                is_acceptance: false,
                is_download: false,
            };
            if request.is_large() && self.load_summary(&request).await.is_none() {
                // The next period's proof takes over, and reports a failure.
                let period = self.get_deadlines().period;
                drop(
                    tokio::time::timeout(period, self.build_evidence(request, &Default::default()))
                        .await,
                );
            }
        };
        stream::iter(slots).for_each_concurrent(MAX_CONCURRENT_SLOTS, prepare_slot).await;
    }
}
