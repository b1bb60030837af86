//! What an item changes in the ledger. Items with the same change are copies of each other, however
//! they are signed, padded or named.

use proofledger_ledger::{ItemCheck, Ledger};
use proofledger_types::api::ItemResult;
use proofledger_types::{
    ChallengeId, ChallengeRequest, Digest, OpenChallenge, Period, SlotId, SubmissionBody,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Change {
    Proof {
        slot: SlotId,
        period: Period,
    },
    /// One response answers a whole opening, which its last challenge identifies.
    Response {
        last_challenge: ChallengeId,
    },
    Challenge(ChallengeRequest),
    Acceptance {
        slot: SlotId,
        sequence: u64,
        period: Period,
    },
    /// The digest of an operation with its sequence number.
    Operation(Digest),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ChangeState {
    Pending,
    Applied,
    /// The ledger would reject the item.
    Rejected,
}

impl Change {
    /// Returns the change of an admissible item, and the item's size in bytes. `terms` is the
    /// challenge that a response answers.
    pub(super) fn from_item(
        body: &SubmissionBody,
        item_index: usize,
        terms: Option<OpenChallenge>,
    ) -> (Self, usize) {
        let (change, byte_count) = match *body {
            SubmissionBody::Proofs { period, ref proofs, .. } => {
                let proof = &proofs[item_index];
                (Self::Proof { slot: proof.slot, period }, borsh::object_length(proof))
            }
            SubmissionBody::Response { challenge, .. } => {
                let last_challenge =
                    terms.map_or(challenge, |terms| terms.get_opening().last_challenge);
                (Self::Response { last_challenge }, borsh::object_length(body))
            }
            SubmissionBody::Challenge { .. }
            | SubmissionBody::Challenges { .. }
            | SubmissionBody::ExtentChallenge { .. } => {
                let request = body.get_challenge(item_index).expect("an admissible item exists");
                (Self::Challenge(request), borsh::object_length(&request.slot))
            }
            SubmissionBody::Acceptances { period, ref acceptances, .. } => {
                let acceptance = &acceptances[item_index];
                let (slot, sequence) = (acceptance.slot, acceptance.sequence);
                (Self::Acceptance { slot, sequence, period }, borsh::object_length(acceptance))
            }
            SubmissionBody::Authority(ref operation) => {
                (Self::Operation(operation.compute_digest()), borsh::object_length(body))
            }
            SubmissionBody::Market { .. } | SubmissionBody::Provider(_) => {
                let digest = Digest::hash_value("proofledger/mempool/operation", body);
                (Self::Operation(digest), borsh::object_length(body))
            }
        };
        (change, byte_count.expect("a decoded item has an encoding"))
    }

    /// Returns the state in `ledger`, which is no older than the one that admitted the item.
    pub(crate) fn get_state(self, ledger: &Ledger) -> ChangeState {
        let (is_applied, is_open) = match self {
            Self::Proof { slot, period } => {
                let info = ledger.get_slot(slot).filter(|info| info.period == period);
                (info.is_some_and(|info| info.is_proved), info.is_some())
            }
            Self::Response { last_challenge } => (
                ledger.get_challenge(last_challenge).is_some_and(|info| info.is_answered),
                last_challenge.0 >= ledger.get_status().closed_challenge_count,
            ),
            Self::Challenge(request) => {
                let check = ledger.recheck_item(&request.into(), 0);
                (
                    matches!(check, ItemCheck::Decided(ItemResult::Filed { .. })),
                    check.is_admissible(),
                )
            }
            Self::Acceptance { slot, sequence, period } => {
                let offer = ledger.get_offer(slot).filter(|offer| offer.sequence == sequence);
                let is_open = offer.is_some() && ledger.get_status().period == period;
                (offer.is_some_and(|offer| offer.is_accepted), is_open)
            }
            // An operation can be judged only after its predecessors are applied.
            Self::Operation(_) => (false, true),
        };
        match (is_applied, is_open) {
            (true, _) => ChangeState::Applied,
            (false, true) => ChangeState::Pending,
            (false, false) => ChangeState::Rejected,
        }
    }
}
