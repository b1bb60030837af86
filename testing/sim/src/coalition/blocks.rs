//! The blocks that a coalition has seen, and those that it signs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use proofledger_consensus::{Block, BlockEnvelope, BlockRef};
use proofledger_ledger::{PauseRequest, PayloadHeader};
use proofledger_types::{
    Digest, Epoch, Round, SigningKey, Stake, ValidatorId, ValidatorIndex, Vote, encode,
};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::streams::HeaderFactory;
use crate::{ParentSelection, Random};

const SUPPORT_INTERVAL_ROUNDS: u64 = 7;

pub struct BlockFactory {
    epoch: Arc<Epoch>,
    keys: BTreeMap<ValidatorId, SigningKey>,
    pub headers: HeaderFactory,
    /// The next block carries these checkpoint votes and reveals.
    pub next_votes: Vec<Vote>,
    /// If set, it replaces the payload of new blocks.
    pub payload_override: Option<Vec<u8>>,
    /// The blocks with a complete history, which new blocks cite by default.
    citable: BTreeMap<Round, BTreeMap<ValidatorId, BlockRef>>,
    signed: BTreeMap<BlockRef, BlockEnvelope>,
    /// The signed blocks that no other signed block cites.
    uncited: BTreeSet<BlockRef>,
}

impl BlockFactory {
    pub fn new(
        epoch: Arc<Epoch>,
        keys: BTreeMap<ValidatorId, SigningKey>,
        headers: HeaderFactory,
    ) -> Self {
        Self {
            epoch,
            keys,
            headers,
            next_votes: Vec::new(),
            payload_override: None,
            citable: BTreeMap::new(),
            signed: BTreeMap::new(),
            uncited: BTreeSet::new(),
        }
    }

    /// Returns a factory with the same keys and no blocks.
    pub fn clone_for_epoch(&self, epoch: Arc<Epoch>) -> Self {
        Self::new(epoch, self.keys.clone(), self.headers.clone_empty())
    }

    pub fn get_key(&self, member: ValidatorId) -> &SigningKey {
        &self.keys[&member]
    }

    pub fn add_citable(&mut self, reference: BlockRef) {
        self.citable
            .entry(reference.round)
            .or_default()
            .insert(ValidatorId(reference.author.0), reference);
    }

    pub fn remove_citable(&mut self, round: Round, author: ValidatorId) {
        self.citable.entry(round).or_default().remove(&author);
    }

    /// Returns the members' regular blocks of `round`.
    pub fn list_citable_blocks(&self, round: Round) -> Vec<BlockEnvelope> {
        let citable = self.citable.get(&round).into_iter().flat_map(BTreeMap::values);
        citable.filter_map(|reference| self.signed.get(reference)).cloned().collect()
    }

    pub fn find_signed(&self, reference: BlockRef) -> Option<&BlockEnvelope> {
        self.signed.get(&reference)
    }

    pub fn is_uncited(&self, reference: BlockRef) -> bool {
        self.uncited.contains(&reference)
    }

    pub fn is_position_used(&self, round: Round, author: ValidatorId) -> bool {
        let next = self
            .signed
            .range(
                BlockRef { round, author: ValidatorIndex(author.0), digest: Digest::default() }..,
            )
            .next();
        next.is_some_and(|(next, _)| (next.round, next.author) == (round, ValidatorIndex(author.0)))
            || self.citable.get(&round).is_some_and(|blocks| blocks.contains_key(&author))
    }

    /// Signs a new block that cites `required`, which have distinct authors, and citable blocks of
    /// the other authors. Returns `None` if the previous round lacks a quorum.
    pub fn sign_block(
        &mut self,
        (round, author): (Round, ValidatorId),
        required: &[BlockRef],
        selection: ParentSelection,
        random: &mut Random,
    ) -> Option<BlockEnvelope> {
        let committee = self.epoch.roster();
        let mut candidates = Vec::from_iter(self.citable.get(&round.checked_sub(1)?)?.values());
        candidates.retain(|block| required.iter().all(|parent| parent.author != block.author));
        candidates.shuffle(random);
        let mut parents = required.to_vec();
        let previous = required.iter().filter(|parent| parent.round + 1 == round);
        let mut stake: Stake =
            previous.map(|parent| committee.get_stake(ValidatorId(parent.author.0))).sum();
        for &candidate in candidates {
            if selection != ParentSelection::BareQuorum || !committee.is_quorum(stake) {
                stake += committee.get_stake(ValidatorId(candidate.author.0));
                parents.push(candidate);
            }
        }
        let key = self.keys.get(&author).filter(|_| committee.is_quorum(stake))?;
        parents.sort_by_key(|parent| parent.author);
        // Support for the next version comes and goes, so that the end of the epoch is uncertain.
        let (config, mut header) = (self.epoch.config(), PayloadHeader::default());
        if (round / SUPPORT_INTERVAL_ROUNDS).is_multiple_of(2) {
            header.announce_version(config.version + 1, config);
            header.is_support_withheld = round.is_multiple_of(5);
        }
        for vote in self.next_votes.drain(..) {
            if vote.index == 0 {
                header.set_reveal(vote, config);
            } else {
                header.votes.push(vote);
            }
        }
        if self.headers.claims_overload() {
            header.pause_request = PauseRequest::Outage;
        }
        let mut payload = header.encode(config);
        let (position, members) = ((round, author), self.keys.keys().copied());
        payload.extend(encode(
            &self.headers.draw_header(
                &self.epoch,
                position,
                members,
                parents
                    .iter()
                    .copied()
                    .filter(|parent| self.keys.contains_key(&ValidatorId(parent.author.0))),
                random,
            ),
        ));
        let payload = self.payload_override.clone().unwrap_or(payload).into();
        let block = Block::sign(
            &self.epoch,
            key,
            ValidatorIndex(author.0),
            round,
            random.random(),
            &parents,
            payload,
        );
        let parent_digests = Some(parents.iter().map(|parent| parent.digest).collect());
        let envelope = BlockEnvelope { block: Arc::new(block), parent_digests };
        parents.iter().for_each(|parent| _ = self.uncited.remove(parent));
        self.uncited.insert(envelope.block.reference());
        self.signed.insert(envelope.block.reference(), envelope.clone());
        Some(envelope)
    }
}
