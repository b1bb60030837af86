//! Blocks, their compact parent lists and the validity rules.

use std::io::{self, Read};
use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use proofledger_protocol::{
    Digest, Domain, Epoch, EpochIndex, Round, Signature, SignedMessage, SigningKey, Stake,
    ValidatorIndex,
};

use crate::BlockQuery;

/// The highest valid round. It leaves room for round arithmetic without overflow.
const MAX_ROUND: Round = Round(u64::MAX / 2);

/// The identity of a block. The derived order is the order within a commit.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct BlockRef {
    pub round: Round,
    pub author: ValidatorIndex,
    pub digest: Digest,
}

/// The signed fields of a block, apart from the payload.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockHeader {
    pub round: Round,
    pub author: ValidatorIndex,
    pub timestamp_ms: u64,
    /// For each validator, `round` minus the round of the parent by that validator, or 0 for none.
    pub parent_ages: Vec<u8>,
    /// BLAKE3 of the concatenated digests of the parents, in author order.
    pub parents_hash: Digest,
}

/// A signed block. Decoding does not validate it; [`Block::verify`] does.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Block {
    header: BlockHeader,
    payload: Bytes,
    signature: Signature,
    /// Covers the header and the payload.
    #[borsh(skip)]
    content_digest: Digest,
    /// Covers the signature, so a copy with a bad signature is a different block.
    #[borsh(skip)]
    digest: Digest,
}

/// A violated validity rule.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    #[error("author {0} is not in the committee")]
    UnknownAuthor(ValidatorIndex),
    #[error("round is {0}, but must be from the epoch's first_round to {MAX_ROUND}")]
    RoundOutOfRange(Round),
    #[error("the payload has {0} bytes, which exceeds max_payload_bytes")]
    PayloadTooLarge(usize),
    #[error("parent_ages has {actual} entries, but the committee has {expected} validators")]
    WrongAgeCount { expected: usize, actual: usize },
    #[error("a parent has age {age}, but the limit is {max_age}")]
    ParentTooOld { age: u8, max_age: u64 },
    #[error("the parents of the previous round have stake {0}, which is not a quorum")]
    NoParentQuorum(Stake),
    #[error("the signature is not by author {0}")]
    InvalidSignature(ValidatorIndex),
}

impl Block {
    /// Signs a block. `parents` may be in any order, and is empty in the epoch's first round.
    ///
    /// # Panics
    /// Unless `parents` are by distinct committee members and 1 to 255 rounds below `round`.
    pub fn sign(
        epoch: &Epoch,
        key: &SigningKey,
        author: ValidatorIndex,
        round: Round,
        timestamp_ms: u64,
        parents: &[BlockRef],
        payload: Bytes,
    ) -> Self {
        let mut parents = parents.to_vec();
        parents.sort_by_key(|parent| parent.author);
        let mut parent_ages = vec![0; epoch.committee().size()];
        for parent in &parents {
            let age = &mut parent_ages[parent.author.to_usize()];
            assert_eq!(*age, 0, "two parents have author {}", parent.author);
            *age = round.saturating_sub(parent.round).try_into().unwrap_or(0);
            assert_ne!(*age, 0, "a block of round {round} cannot cite round {}", parent.round);
        }
        let parents_hash =
            hash_parents(&Vec::from_iter(parents.iter().map(|parent| parent.digest.0)));
        let header = BlockHeader { round, author, timestamp_ms, parent_ages, parents_hash };
        Self::sign_header(epoch, key, header, payload)
    }

    /// Signs `header` and `payload` without validating them.
    pub fn sign_header(
        epoch: &Epoch,
        key: &SigningKey,
        header: BlockHeader,
        payload: Bytes,
    ) -> Self {
        Self::assemble(header, payload, |digest| {
            epoch.identity().sign_message(Domain::Block, key, &bind_to_epoch(epoch, digest).0)
        })
    }

    fn assemble(
        header: BlockHeader,
        payload: Bytes,
        get_signature: impl FnOnce(Digest) -> Signature,
    ) -> Self {
        let content_digest = hash_content(&header, Digest::hash_bytes(&payload));
        let signature = get_signature(content_digest);
        let digest = Digest::hash_value("proofledger/v1/block", &(content_digest, signature));
        Self { header, payload, signature, content_digest, digest }
    }

    pub(crate) fn to_signed_header(&self) -> SignedHeader {
        let payload_digest = Digest::hash_bytes(&self.payload);
        SignedHeader { header: self.header.clone(), payload_digest, signature: self.signature }
    }

    pub fn header(&self) -> &BlockHeader {
        &self.header
    }

    pub fn reference(&self) -> BlockRef {
        BlockRef { round: self.round(), author: self.author(), digest: self.digest }
    }

    pub fn round(&self) -> Round {
        self.header.round
    }

    pub fn author(&self) -> ValidatorIndex {
        self.header.author
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn timestamp_ms(&self) -> u64 {
        self.header.timestamp_ms
    }

    pub fn payload(&self) -> &Bytes {
        &self.payload
    }

    pub fn encoded_len(&self) -> usize {
        borsh::object_length(self).expect("collection lengths fit in 32 bits")
    }

    /// Iterates over the round and author of each parent, in author order.
    pub fn iter_parent_positions(&self) -> impl Iterator<Item = (Round, ValidatorIndex)> + '_ {
        let ages = self.header.parent_ages.iter().enumerate().filter(|(_, age)| **age != 0);
        ages.map(|(index, &age)| {
            (self.round().saturating_sub(u64::from(age)), ValidatorIndex(index as u16))
        })
    }

    /// Checks every validity rule, including the signature.
    pub fn verify(&self, epoch: &Epoch) -> Result<(), BlockError> {
        self.check_structure(epoch)?;
        if Self::verify_signatures(epoch, [self].into_iter()) {
            Ok(())
        } else {
            Err(BlockError::InvalidSignature(self.author()))
        }
    }

    /// Checks every validity rule except the signature.
    pub(crate) fn check_structure(&self, epoch: &Epoch) -> Result<(), BlockError> {
        let committee = epoch.committee();
        let BlockHeader { round, author, ref parent_ages, .. } = self.header;
        if !committee.contains(author) {
            return Err(BlockError::UnknownAuthor(author));
        }
        let first_round = epoch.descriptor().first_round;
        if !(first_round..=MAX_ROUND).contains(&round) {
            return Err(BlockError::RoundOutOfRange(round));
        }
        if self.payload.len() > epoch.config().max_payload_bytes {
            return Err(BlockError::PayloadTooLarge(self.payload.len()));
        }
        let (expected, actual) = (committee.size(), parent_ages.len());
        if expected != actual {
            return Err(BlockError::WrongAgeCount { expected, actual });
        }
        let max_age = epoch.parameters().gc_depth.min(round - first_round);
        let age = parent_ages.iter().copied().fold(0, u8::max);
        if u64::from(age) > max_age {
            return Err(BlockError::ParentTooOld { age, max_age });
        }
        let ages = committee.iter_validators().zip(parent_ages);
        let stake =
            ages.map(|(parent, &age)| committee.get_stake(parent) * u64::from(age == 1)).sum();
        if round > first_round && !committee.is_quorum(stake) {
            return Err(BlockError::NoParentQuorum(stake));
        }
        Ok(())
    }

    /// Returns whether all signatures are valid. Each author must be a committee member.
    pub(crate) fn verify_signatures<'a>(
        epoch: &Epoch,
        blocks: impl Iterator<Item = &'a Self> + Clone,
    ) -> bool {
        let digests: Vec<_> =
            blocks.clone().map(|block| bind_to_epoch(epoch, block.content_digest)).collect();
        let messages = blocks.zip(&digests).map(|(block, digest)| SignedMessage {
            public_key: epoch.get_member(block.author()).entry.public_key,
            message: &digest.0,
            signature: block.signature,
        });
        epoch.identity().verify_signatures(Domain::Block, &Vec::from_iter(messages))
    }

    /// Returns whether `digests` is the parent list that the header commits to.
    pub fn has_parent_digests(&self, digests: &[Digest]) -> bool {
        self.has_parent_bytes(&Vec::from_iter(digests.iter().map(|digest| digest.0)))
    }

    /// Like [`Self::has_parent_digests`], for arrays, which can be hashed without a copy.
    pub(crate) fn has_parent_bytes(&self, digests: &[[u8; 32]]) -> bool {
        digests.len() == count_parents(&self.header.parent_ages)
            && hash_parents(digests) == self.header.parents_hash
    }
}

impl BorshDeserialize for Block {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (header, payload, signature) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::assemble(header, payload, |_| signature))
    }
}

/// Shows that an author signed a block, without the payload.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SignedHeader {
    pub header: BlockHeader,
    payload_digest: Digest,
    signature: Signature,
}

impl SignedHeader {
    pub fn is_valid(&self, epoch: &Epoch) -> bool {
        let Some(author) = epoch.get_validator(self.header.author) else { return false };
        let message = &bind_to_epoch(epoch, hash_content(&self.header, self.payload_digest)).0;
        let signed =
            SignedMessage { public_key: author.public_key, message, signature: self.signature };
        self.header.parent_ages.len() == epoch.committee().size()
            && epoch.identity().verify_signature(Domain::Block, &signed)
    }
}

fn hash_content(header: &BlockHeader, payload_digest: Digest) -> Digest {
    Digest::hash_value("proofledger/v1/block-content", &(header, payload_digest))
}

/// Returns the message that an author signs. Consecutive epochs share some round numbers, so a block
/// of one must be neither valid nor evidence of equivocation in the other.
fn bind_to_epoch(epoch: &Epoch, content_digest: Digest) -> Digest {
    match (epoch.get_stated_identity(), epoch.index()) {
        (Some(identity), _) => {
            Digest::hash_value("proofledger/v5/epoch-block", &(identity, content_digest))
        }
        (None, EpochIndex(0)) => content_digest,
        (None, index) => Digest::hash_value("proofledger/v2/epoch-block", &(index, content_digest)),
    }
}

fn count_parents(ages: &[u8]) -> usize {
    ages.iter().filter(|&&age| age != 0).count()
}

fn hash_parents(digests: &[[u8; 32]]) -> Digest {
    Digest::hash_bytes(digests.as_flattened())
}

/// A block as it is sent and logged.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockEnvelope<B = Arc<Block>> {
    pub block: B,
    /// The digests of the parents in author order. If absent, the reader takes them from its DAG.
    pub parent_digests: Option<Vec<Digest>>,
}

impl<B: Deref<Target = Block>> BlockEnvelope<B> {
    pub(crate) fn map_block<T>(self, convert: impl FnOnce(B) -> T) -> BlockEnvelope<T> {
        BlockEnvelope { block: convert(self.block), parent_digests: self.parent_digests }
    }

    /// Iterates over the parents. Any `parent_digests` must match the block's header.
    pub(crate) fn iter_parents(&self) -> impl Iterator<Item = BlockQuery> + '_ {
        self.block.iter_parent_positions().enumerate().map(|(index, (round, author))| {
            let digest = self.parent_digests.as_ref().map(|digests| digests[index]);
            BlockQuery { round, author, digest }
        })
    }

    /// Returns the parent at the position (`round`, `author`), which must be below the block.
    pub(crate) fn find_parent(&self, round: Round, author: ValidatorIndex) -> Option<BlockQuery> {
        let (earlier_ages, ages) = self.block.header.parent_ages.split_at(author.to_usize());
        (round + u64::from(ages[0]) == self.block.round()).then(|| {
            let digest =
                self.parent_digests.as_ref().map(|digests| digests[count_parents(earlier_ages)]);
            BlockQuery { round, author, digest }
        })
    }

    /// Fills in absent `parent_digests` from `get_digest`, if the result matches the header.
    pub(crate) fn expand_parents(
        mut self,
        get_digest: impl Fn(Round, ValidatorIndex) -> Option<Digest>,
    ) -> Self {
        if self.parent_digests.is_none() {
            let positions = self.block.iter_parent_positions();
            let digests: Option<Vec<_>> =
                positions.map(|(round, author)| get_digest(round, author)).collect();
            self.parent_digests = digests.filter(|digests| self.block.has_parent_digests(digests));
        }
        self
    }

    /// Returns the size of the block and its digests in bytes.
    pub(crate) fn compute_size(&self) -> usize {
        self.block.encoded_len() + self.parent_digests.as_deref().map_or(0, size_of_val)
    }
}

impl From<Arc<Block>> for BlockEnvelope {
    fn from(block: Arc<Block>) -> Self {
        Self { block, parent_digests: None }
    }
}
