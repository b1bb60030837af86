//! Receipts that a quorum signs, so that the client need not trust the validator that it asked.

use macro_rules_attribute::apply;

use crate::merkle::{compute_root, hash_leaf};
use crate::{
    Bitmap, ChainIdentity, Digest, Domain, Epoch, FragmentHeader, OrderedSubmission, Signature,
    SignedMessage, SigningKey, ValidatorIndex, VerificationError,
};

/// Shows that a submission of the request is in the fragment.
#[apply(wire_type)]
pub struct SubmissionPath {
    /// The index of the submission in the request.
    pub request_index: u32,
    /// The index of the submission in the fragment.
    pub leaf_index: u32,
    /// Lowest first.
    pub siblings: Vec<Digest>,
}

/// A quorum's promises not to clear `header.due_round` until the valid evidence of one fragment has
/// counted.
#[apply(wire_type)]
pub struct CertifiedReceipt {
    pub header: FragmentHeader,
    pub submission_paths: Vec<SubmissionPath>,
    pub signers: Bitmap,
    /// One promise per signer, in ascending order of their indexes.
    pub signatures: Vec<Signature>,
}

impl CertifiedReceipt {
    /// Checks that a quorum of `epoch` has promised the fragment.
    pub fn verify_promises(&self, epoch: &Epoch) -> Result<(), VerificationError> {
        let (expected, actual) = (epoch.index(), self.header.epoch);
        if expected != actual {
            return Err(VerificationError::WrongReceiptEpoch { expected, actual });
        }
        let (signers, digest) = (epoch.check_quorum(&self.signers)?, self.header.compute_digest());
        let promises = signers.iter().copied().zip(self.signatures.iter().copied());
        if signers.len() != self.signatures.len() || !epoch.verify_promises(&digest, promises) {
            return Err(VerificationError::InvalidPromises(digest));
        }
        Ok(())
    }

    /// Returns whether `path` leads from `submission` to the fragment's root.
    #[must_use]
    pub fn contains_submission(
        &self,
        path: &SubmissionPath,
        submission: &OrderedSubmission,
    ) -> bool {
        path.leaf_index < self.header.submission_count
            && compute_root(hash_leaf(submission), path.leaf_index as usize, &path.siblings)
                == Some(self.header.submissions_root)
    }
}

impl ChainIdentity {
    /// Signs the promise for the fragment with `digest`.
    pub fn sign_promise(&self, key: &SigningKey, digest: &Digest) -> Signature {
        self.sign_message(Domain::Promise, key, &digest.0)
    }
}

impl Epoch {
    /// Returns whether every promise for the fragment with `digest` is valid. Each signer must be
    /// in the committee.
    #[must_use]
    pub fn verify_promises(
        &self,
        digest: &Digest,
        promises: impl IntoIterator<Item = (ValidatorIndex, Signature)>,
    ) -> bool {
        let build_message = |(signer, signature)| SignedMessage {
            public_key: self.get_member(signer).entry.public_key,
            message: &digest.0,
            signature,
        };
        let batch: Vec<_> = promises.into_iter().map(build_message).collect();
        self.identity().verify_signatures(Domain::Promise, &batch)
    }
}
