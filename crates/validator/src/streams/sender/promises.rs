//! Collects the promises for one own fragment until a quorum of them is verified.

use proofledger_types::merkle::MerkleTree;
use proofledger_types::{
    Bitmap, CertifiedReceipt, Digest, Epoch, FragmentBody, FragmentHeader, Signature, Stake,
    StakeTally, SubmissionPath, ValidatorIndex,
};

type Promise = (ValidatorIndex, Signature);

/// An own fragment with a quorum's promises. Any thread can derive receipts from it.
#[derive(Debug)]
pub struct CertifiedFragment {
    header: FragmentHeader,
    tree: MerkleTree,
    signers: Bitmap,
    signatures: Vec<Signature>,
}

impl CertifiedFragment {
    /// `tree` is that of the fragment with `header`, which validators of `epoch` have promised.
    pub fn new(
        epoch: &Epoch,
        header: FragmentHeader,
        tree: MerkleTree,
        mut promises: Vec<Promise>,
    ) -> Self {
        promises.sort_unstable_by_key(|&(signer, _)| signer);
        let (signers, signatures): (Vec<_>, _) = promises.into_iter().unzip();
        let signers = StakeTally::from_validators(epoch.committee(), signers).into_bitmap();
        Self { header, tree, signers, signatures }
    }

    /// Returns a receipt without paths.
    pub(crate) fn build_receipt(&self) -> CertifiedReceipt {
        CertifiedReceipt {
            header: self.header,
            submission_paths: Vec::new(),
            signers: self.signers.clone(),
            signatures: self.signatures.clone(),
        }
    }

    pub(crate) fn build_path(&self, request_index: u32, leaf_index: u32) -> SubmissionPath {
        let siblings = self.tree.get_path(leaf_index as usize);
        SubmissionPath { request_index, leaf_index, siblings }
    }
}

/// An empty fragment without promises, from which no receipt verifies.
impl Default for CertifiedFragment {
    fn default() -> Self {
        let tree = MerkleTree::default();
        let header = FragmentBody::default().build_header(&tree);
        Self { header, tree, signers: Bitmap::default(), signatures: Vec::new() }
    }
}

impl PartialEq for CertifiedFragment {
    fn eq(&self, other: &Self) -> bool {
        self.header == other.header
    }
}

impl Eq for CertifiedFragment {}

pub(super) struct PromiseTally {
    header: FragmentHeader,
    digest: Digest,
    tree: MerkleTree,
    /// Only the first promise of each validator is considered.
    answered: StakeTally,
    verified: Vec<Promise>,
    unverified: Vec<Promise>,
    /// The stake of `verified` and `unverified`.
    stake: Stake,
}

impl PromiseTally {
    pub fn new(epoch: &Epoch, header: FragmentHeader, tree: MerkleTree) -> Self {
        Self {
            header,
            digest: header.compute_digest(),
            tree,
            answered: StakeTally::new(epoch.committee()),
            verified: Vec::new(),
            unverified: Vec::new(),
            stake: Stake(0),
        }
    }

    /// Adds a promise, and returns whether a quorum's are verified.
    ///
    /// Promises are verified in one batch when they reach a quorum. A signer that spoils the batch
    /// enters `offenders`, whose promises are verified singly, so it can do that only once.
    pub fn add_promise(&mut self, epoch: &Epoch, promise: Promise, offenders: &mut Bitmap) -> bool {
        let (committee, (signer, _)) = (epoch.committee(), promise);
        if !self.answered.insert(committee, signer) {
            return false;
        }
        if !offenders.contains(signer.to_usize()) {
            self.unverified.push(promise);
        } else if epoch.verify_promises(&self.digest, [promise]) {
            self.verified.push(promise);
        } else {
            return false;
        }
        self.stake += committee.get_stake(signer);
        if committee.is_quorum(self.stake) {
            self.verify_promises(epoch, offenders);
        }
        committee.is_quorum(self.stake)
    }

    fn verify_promises(&mut self, epoch: &Epoch, offenders: &mut Bitmap) {
        let are_all_valid = epoch.verify_promises(&self.digest, self.unverified.iter().copied());
        for promise @ (signer, _) in self.unverified.drain(..) {
            if are_all_valid || epoch.verify_promises(&self.digest, [promise]) {
                self.verified.push(promise);
            } else {
                tracing::warn!(%signer, "a validator sent an invalid promise");
                offenders.insert(signer.to_usize());
                self.stake -= epoch.committee().get_stake(signer);
            }
        }
    }

    pub fn into_certified(self, epoch: &Epoch) -> CertifiedFragment {
        CertifiedFragment::new(epoch, self.header, self.tree, self.verified)
    }
}
