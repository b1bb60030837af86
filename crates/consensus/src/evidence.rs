//! A proof of equivocation that is valid outside its epoch, for anybody who knows the committees.

use proofledger_protocol::{Epoch, EquivocationEvidence, decode, encode};

use crate::EquivocationProof;

impl EquivocationProof {
    pub fn to_evidence(&self, epoch: &Epoch) -> EquivocationEvidence {
        let (identity, validator) = (epoch.epoch_identity(), epoch.get_id(self.author()));
        EquivocationEvidence {
            identity,
            validator,
            round: self.round(),
            signed_headers: encode(self),
        }
    }
}

/// Returns whether `evidence` is valid, and is of `epoch`.
#[must_use]
pub fn verify_evidence(epoch: &Epoch, evidence: &EquivocationEvidence) -> bool {
    decode::<EquivocationProof>(&evidence.signed_headers).is_ok_and(|proof| {
        epoch.config().has_epoch_identity
            && epoch.committee().contains(proof.author())
            && proof.is_valid(epoch)
            && proof.to_evidence(epoch) == *evidence
    })
}
