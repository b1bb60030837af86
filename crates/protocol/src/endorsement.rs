//! The terms of new openings, signed by enough stake that a provider need not wait for a checkpoint.

use macro_rules_attribute::apply;

use crate::merkle::{compute_root, hash_leaf};
use crate::{
    Bitmap, Digest, Domain, Epoch, EpochIdentity, OpenChallenge, ProviderId, Signature,
    SignedMessage, SigningKey, SlotContent, ValidatorIndex, VerificationError,
};

/// The most endorsements in one block.
pub const MAX_BLOCK_ENDORSEMENTS: usize = 8;

/// All that a response depends on. None of it changes once the opening is seeded.
#[apply(wire_type)]
#[derive(Copy)]
pub struct SeededOpening {
    pub provider: ProviderId,
    pub content: SlotContent,
    /// Those of its first challenge, without an `announcement`.
    pub terms: OpenChallenge,
}

impl SeededOpening {
    pub fn new(provider: ProviderId, content: SlotContent, mut terms: OpenChallenge) -> Self {
        if let Some(timing) = &mut terms.timing {
            timing.announcement = None;
        }
        Self { provider, content, terms }
    }

    pub fn get_sequence(&self) -> u64 {
        self.terms.get_opening().sequence.unwrap_or_default()
    }
}

/// The openings that one commit has seeded.
#[apply(wire_type)]
#[derive(Copy)]
pub struct OpeningBatch {
    pub identity: EpochIdentity,
    pub first_sequence: u64,
    /// The Merkle root over each `SeededOpening`, by `sequence`.
    pub openings_root: Digest,
}

impl OpeningBatch {
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value("proofledger/v5/opening-batch", self)
    }

    /// Returns whether `path` leads from `opening` to `openings_root`.
    #[must_use]
    pub fn contains_opening(&self, opening: &SeededOpening, path: &[Digest]) -> bool {
        let index = opening.get_sequence().checked_sub(self.first_sequence);
        index.and_then(|index| compute_root(hash_leaf(opening), index.try_into().ok()?, path))
            == Some(self.openings_root)
    }
}

/// A validator's statement, in its block, that it has evaluated the commit of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Endorsement {
    pub first_sequence: u64,
    pub signature: Signature,
}

/// A batch with the endorsements of more than 1/3 of stake, which include an honest validator's.
#[apply(wire_type)]
pub struct EndorsedBatch {
    pub batch: OpeningBatch,
    pub signers: Bitmap,
    /// One per signer, in ascending order of their indexes.
    pub signatures: Vec<Signature>,
}

impl EndorsedBatch {
    /// Checks that more than 1/3 of the stake of `epoch` has endorsed a batch of its incarnation.
    pub fn verify(&self, epoch: &Epoch) -> Result<(), VerificationError> {
        epoch.check_identity(&self.batch.identity)?;
        let (signers, signed_stake) = epoch.list_signers(&self.signers)?;
        let endorsements = signers.iter().copied().zip(self.signatures.iter().copied());
        let is_valid = epoch.committee().exceeds_one_third(signed_stake)
            && signers.len() == self.signatures.len()
            && epoch.verify_endorsements(&self.batch, endorsements);
        let error = VerificationError::InvalidEndorsements(self.batch.first_sequence);
        is_valid.then_some(()).ok_or(error)
    }
}

impl Epoch {
    pub fn sign_endorsement(&self, key: &SigningKey, batch: &OpeningBatch) -> Endorsement {
        let digest = batch.compute_digest();
        let signature = self.identity().sign_message(Domain::Endorsement, key, &digest.0);
        Endorsement { first_sequence: batch.first_sequence, signature }
    }

    /// Returns whether every endorsement of `batch` is valid. Each signer must be in the committee.
    #[must_use]
    pub fn verify_endorsements(
        &self,
        batch: &OpeningBatch,
        endorsements: impl IntoIterator<Item = (ValidatorIndex, Signature)>,
    ) -> bool {
        self.verify_member_signatures(Domain::Endorsement, &batch.compute_digest(), endorsements)
    }

    /// Returns whether every signature of `digest` is valid under its signer's `public_key`.
    pub(crate) fn verify_member_signatures(
        &self,
        domain: Domain,
        digest: &Digest,
        signatures: impl IntoIterator<Item = (ValidatorIndex, Signature)>,
    ) -> bool {
        let build_message = |(signer, signature)| SignedMessage {
            public_key: self.get_member(signer).entry.public_key,
            message: &digest.0,
            signature,
        };
        let messages: Vec<_> = signatures.into_iter().map(build_message).collect();
        self.identity().verify_signatures(domain, &messages)
    }
}
