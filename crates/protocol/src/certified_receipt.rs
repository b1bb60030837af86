//! Receipts that a quorum signs, so that the client need not trust the validator that it asked.

use macro_rules_attribute::apply;

use crate::merkle::{compute_root, hash_leaf};
use crate::{
    Bitmap, Chain, ChainIdentity, Digest, Domain, Epoch, FragmentHeader, KeyIndex, MAX_VALIDATORS,
    OrderedSubmission, Signature, SigningKey, Submission, ValidatorIndex, VerificationError,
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
        let (expected, actual) = (epoch.index(), self.header.epoch.index());
        if expected != actual {
            return Err(VerificationError::WrongReceiptEpoch { expected, actual });
        }
        epoch.check_identity(&self.header.epoch.get_identity(epoch))?;
        self.verify_quorum(epoch)
    }

    /// Like [`Self::verify_promises`], for [`Chain::find_signing_epoch`]. A receipt of an earlier
    /// incarnation passes too, although a recovery may have voided it.
    pub fn verify(&self, chain: &Chain) -> Result<(), VerificationError> {
        let identity = self.header.epoch.get_identity(chain.genesis_epoch());
        self.verify_quorum(chain.find_signing_epoch(&identity)?)
    }

    fn verify_quorum(&self, epoch: &Epoch) -> Result<(), VerificationError> {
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

/// One submission with its certified receipt, which anyone with the genesis can verify.
#[apply(wire_type)]
pub struct CertifiedSubmission {
    pub submission: OrderedSubmission,
    /// It has one path, which is that of `submission` and has `request_index` 0.
    pub certified_receipt: CertifiedReceipt,
}

impl CertifiedSubmission {
    /// Returns the certified receipt of each submission of a request, if `receipts` has one. It checks
    /// the paths, but not the promises.
    pub fn split_receipts(
        receipts: &[CertifiedReceipt],
        submissions: &[&Submission],
    ) -> Result<Vec<Option<Self>>, VerificationError> {
        let mut split = vec![None; submissions.len()];
        for CertifiedReceipt { header, submission_paths, signers, signatures } in receipts {
            let create_error = || VerificationError::InvalidSubmissionPath(header.compute_digest());
            if submission_paths.is_empty()
                || signatures.len() > MAX_VALIDATORS
                || signers.0.len() > MAX_VALIDATORS
            {
                return Err(create_error());
            }
            for path in submission_paths {
                let index = path.request_index as usize;
                let entry = split.get_mut(index).filter(|entry| entry.is_none());
                let entry = entry.ok_or_else(create_error)?;
                let certified_receipt = CertifiedReceipt {
                    header: *header,
                    submission_paths: vec![SubmissionPath { request_index: 0, ..path.clone() }],
                    signers: signers.clone(),
                    signatures: signatures.clone(),
                };
                let submission = OrderedSubmission::new(submissions[index].clone(), 0);
                entry.insert(Self { submission, certified_receipt }).find_key_index()?;
            }
        }
        Ok(split)
    }

    /// Sets the `key_index` with which the path is valid. The validator chose it, not the client.
    fn find_key_index(&mut self) -> Result<(), VerificationError> {
        loop {
            let (result, submission) = (self.verify_path(), &mut self.submission);
            if result.is_ok()
                || submission.signature.is_none()
                || submission.key_index == KeyIndex::MAX
            {
                return result;
            }
            submission.key_index += 1;
        }
    }

    fn verify_path(&self) -> Result<(), VerificationError> {
        let receipt = &self.certified_receipt;
        match &receipt.submission_paths[..] {
            [path @ SubmissionPath { request_index: 0, .. }]
                if receipt.contains_submission(path, &self.submission) =>
            {
                Ok(())
            }
            _ => Err(VerificationError::InvalidSubmissionPath(receipt.header.compute_digest())),
        }
    }

    /// Checks that a quorum has promised a fragment with the submission. Witnesses do not read the
    /// evidence, so this does not show that it is valid.
    pub fn verify(&self, chain: &Chain) -> Result<(), VerificationError> {
        self.verify_path()?;
        self.certified_receipt.verify(chain)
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
        self.verify_member_signatures(Domain::Promise, digest, promises)
    }
}
