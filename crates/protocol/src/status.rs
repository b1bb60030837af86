//! The certified status of a provider, which one untrusted validator can serve but not forge.

use macro_rules_attribute::apply;

use crate::merkle::{compute_root, hash_leaf};
use crate::{
    Amount, Bitmap, ChallengeId, Checkpoint, Digest, ProviderId, Round, SlotContent, SlotId,
    VerificationError,
};

/// A slot for which a provider owes a proof in the open period.
#[apply(wire_type)]
#[derive(Copy)]
pub struct OwedSlot {
    pub slot: SlotId,
    pub content: SlotContent,
}

/// Returns the value of `ProviderStatus::owed_digest` for `slots`, which are in ascending order.
pub fn hash_owed_slots(slots: &[OwedSlot]) -> Digest {
    Digest::hash_value("proofledger/v1/owed-slots", slots)
}

/// A challenge that has neither a counted response nor a verdict.
#[apply(wire_type)]
#[derive(Copy)]
pub struct OpenChallenge {
    pub challenge: ChallengeId,
    pub slot: SlotId,
    /// The digest of the commit that ordered the challenge.
    pub seed: Digest,
    /// A lower bound on the deadline, fixed when the challenge is committed.
    pub earliest_deadline_round: Round,
}

/// Leaf number `provider` of the provider tree.
#[apply(wire_type)]
pub struct ProviderStatus {
    pub provider: ProviderId,
    pub collateral: Amount,
    /// The number of slots owed in the open period.
    pub owed_count: u32,
    pub owed_digest: Digest,
    /// Bit `i` is set if the proof for the `i`-th owed slot, in ascending order, was counted.
    pub proved: Bitmap,
    /// In ascending order.
    pub open_challenges: Vec<OpenChallenge>,
}

/// A status with its Merkle path to `Checkpoint::provider_root`.
#[apply(wire_type)]
pub struct StatusProof {
    pub status: ProviderStatus,
    pub path: Vec<Digest>,
}

impl StatusProof {
    /// Checks the status against `checkpoint`, which the caller has authenticated.
    pub fn verify(&self, checkpoint: &Checkpoint) -> Result<(), VerificationError> {
        let root =
            compute_root(hash_leaf(&self.status), self.status.provider.to_usize(), &self.path);
        (root == Some(checkpoint.provider_root))
            .then_some(())
            .ok_or(VerificationError::InvalidMerklePath(checkpoint.index))
    }
}
