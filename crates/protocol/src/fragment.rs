//! Fragments, in which submissions travel outside blocks, and what a block says about them.

use std::ops::Deref;
use std::sync::OnceLock;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use macro_rules_attribute::apply;

use crate::merkle::{MerkleTree, hash_leaves};
use crate::{
    Bitmap, Digest, Epoch, EpochIdentity, EpochIndex, FormatVersion, Limits, QueueDelay, Round,
    ValidatorIndex,
};

/// The format of a fragment, with the epoch as that format names it.
#[apply(wire_type)]
#[derive(Copy)]
#[borsh(use_discriminant = true)]
#[serde(tag = "version", rename_all = "snake_case")]
#[repr(u8)]
pub enum FragmentEpoch {
    /// The format of protocol versions 3 and 4.
    V3 {
        epoch: EpochIndex,
    } = 3,
    V5 {
        identity: EpochIdentity,
    } = 5,
}

impl FragmentEpoch {
    pub fn new(epoch: &Epoch) -> Self {
        let earlier = Self::V3 { epoch: epoch.index() };
        epoch.get_stated_identity().map_or(earlier, |identity| Self::V5 { identity })
    }

    pub fn index(&self) -> EpochIndex {
        match *self {
            Self::V3 { epoch } | Self::V5 { identity: EpochIdentity { epoch, .. } } => epoch,
        }
    }

    /// Returns the stated or implied identity. `known` is any epoch of the chain.
    pub fn get_identity(&self, known: &Epoch) -> EpochIdentity {
        match *self {
            Self::V3 { epoch } => known.get_implied_identity(epoch),
            Self::V5 { identity } => identity,
        }
    }
}

impl Default for FragmentEpoch {
    fn default() -> Self {
        Self::V3 { epoch: EpochIndex(0) }
    }
}

/// Everything in a fragment except its submissions, to which it commits. Promises sign its digest.
#[apply(wire_type)]
#[derive(Copy)]
pub struct FragmentHeader {
    #[serde(flatten)]
    pub epoch: FragmentEpoch,
    pub author: ValidatorIndex,
    pub round: Round,
    pub due_round: Round,
    pub is_delayed: bool,
    pub submission_count: u32,
    /// The root of the Merkle tree over the encoded submissions.
    pub submissions_root: Digest,
}

impl FragmentHeader {
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value("proofledger/v3/fragment", self)
    }
}

/// The fields of a [`Fragment`].
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FragmentBody {
    pub epoch: FragmentEpoch,
    pub author: ValidatorIndex,
    /// The lowest round of a block that may list the fragment.
    pub round: Round,
    /// The round that a witness promises not to clear before the evidence has counted. With 0, the
    /// author asks for no promise.
    pub due_round: Round,
    /// Some of the evidence waited at its client or in the mempool.
    pub is_delayed: bool,
    /// Each is the encoding of an [`OrderedSubmission`](crate::OrderedSubmission).
    pub submissions: Vec<Bytes>,
}

impl FragmentBody {
    /// The length of the encoding without any submission. That of [`FragmentEpoch::V3`] is shorter.
    pub const EMPTY_BYTES: usize = 96;
    /// The length that the encoding adds to each submission.
    pub const BYTES_PER_SUBMISSION: usize = 4;
    /// Less than any valid submission adds to the encoding.
    const MIN_SUBMISSION_BYTES: usize = 48;

    /// Returns the length of the encoding.
    pub fn count_bytes(&self) -> usize {
        let lengths = self.submissions.iter().map(|bytes| Self::BYTES_PER_SUBMISSION + bytes.len());
        let empty_bytes = match self.epoch {
            FragmentEpoch::V3 { .. } => 28,
            FragmentEpoch::V5 { .. } => Self::EMPTY_BYTES,
        };
        empty_bytes + lengths.sum::<usize>()
    }

    /// Returns whether the size and the number of submissions are allowed. Windows count encoded
    /// bytes, and very short submissions would take eight times that in memory.
    pub fn is_within_limits(&self, limits: &Limits) -> bool {
        let byte_count = self.count_bytes();
        let max_count = limits.block_items.min(byte_count.div_ceil(Self::MIN_SUBMISSION_BYTES));
        self.submissions.len() <= max_count && byte_count <= limits.get_max_fragment_bytes()
    }

    pub fn build_tree(&self) -> MerkleTree {
        MerkleTree::new(hash_leaves(&self.submissions))
    }

    /// Returns the header, given the result of [`Self::build_tree`].
    pub fn build_header(&self, tree: &MerkleTree) -> FragmentHeader {
        let &Self { epoch, author, round, due_round, is_delayed, .. } = self;
        let (submission_count, submissions_root) = (self.submissions.len() as u32, tree.root());
        FragmentHeader {
            epoch,
            author,
            round,
            due_round,
            is_delayed,
            submission_count,
            submissions_root,
        }
    }
}

/// Submissions that one validator has admitted. It is unsigned: the block that lists it is signed.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Fragment {
    body: FragmentBody,
    /// Computed at the first use, so that a receiver can check the limits before it hashes.
    #[borsh(skip)]
    reference: OnceLock<FragmentRef>,
}

impl Fragment {
    pub fn new(body: FragmentBody) -> Self {
        Self { body, reference: OnceLock::new() }
    }

    /// Returns the fragment with its tree, and hashes the submissions only once.
    pub fn with_tree(body: FragmentBody) -> (Self, MerkleTree) {
        let tree = body.build_tree();
        let reference = FragmentRef::new(&body, &tree).into();
        (Self { body, reference }, tree)
    }

    pub fn reference(&self) -> FragmentRef {
        *self.reference.get_or_init(|| FragmentRef::new(&self.body, &self.body.build_tree()))
    }

    pub fn digest(&self) -> Digest {
        self.reference().digest
    }
}

impl Deref for Fragment {
    type Target = FragmentBody;

    fn deref(&self) -> &FragmentBody {
        &self.body
    }
}

/// An entry of a block's list of fragments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct FragmentRef {
    pub digest: Digest,
    /// The length of the fragment's encoding.
    pub byte_count: u32,
}

impl FragmentRef {
    fn new(body: &FragmentBody, tree: &MerkleTree) -> Self {
        let digest = body.build_header(tree).compute_digest();
        Self { digest, byte_count: body.count_bytes() as u32 }
    }
}

/// States that the author of a block has found every client signature valid in the fragments that
/// some blocks of one round list.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    pub round: Round,
    pub authors: Bitmap,
    /// The result of [`Self::hash_blocks`], which tells those blocks from conflicting ones.
    pub blocks_digest: Digest,
}

impl Attestation {
    pub const MAX_PER_BLOCK: usize = 4;

    /// Hashes the `digests` of the attested blocks, which are in the order of their authors.
    pub fn hash_blocks(digests: impl Iterator<Item = Digest>) -> Digest {
        Digest::hash_value("proofledger/v3/attestation", &Vec::from_iter(digests))
    }
}

/// The most fragments that one block lists.
pub const MAX_LISTED_FRAGMENTS: usize = 32;

/// The part of a block's payload that follows its votes and its certificate, from version 3 on.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StreamHeader {
    pub version: FormatVersion,
    /// The author's own fragments that it asks to have ordered.
    pub fragments: Vec<FragmentRef>,
    /// The authors of the parents whose listed fragments the block's author holds.
    pub held_parents: Bitmap,
    /// The same vote for the block that each parent cites as its author's in the previous round. Of
    /// two blocks that arrive between two proposals, only the later one becomes a parent.
    pub held_predecessors: Bitmap,
    /// The same vote for committed blocks, by round and author.
    pub held_committed: Vec<(Round, Bitmap)>,
    /// The author knows no reason why a deadline up to this round should not pass.
    pub cleared_round: Round,
    pub queue_delay: QueueDelay,
    pub attestations: Vec<Attestation>,
}

impl StreamHeader {
    /// Decodes the rest of a payload. A malformed header counts as empty.
    pub fn decode_or_default(bytes: &[u8]) -> Self {
        let header = crate::decode::<Self>(bytes).ok();
        let is_within_limits = |header: &Self| {
            header.fragments.len() <= MAX_LISTED_FRAGMENTS
                && header.attestations.len() <= Attestation::MAX_PER_BLOCK
        };
        header.filter(is_within_limits).unwrap_or_default()
    }
}

#[test]
fn count_bytes_is_the_length_of_the_encoding() {
    let identity = crate::decode(&[0; 72]).unwrap();
    for epoch in [FragmentEpoch::default(), FragmentEpoch::V5 { identity }] {
        let submissions = vec![Bytes::from_static(b"abc"), Bytes::new()];
        let body = FragmentBody { epoch, submissions, ..FragmentBody::default() };
        assert_eq!(body.count_bytes(), crate::encode(&Fragment::new(body.clone())).len());
    }
}
