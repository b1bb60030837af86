//! The blocks that a coalition has seen, and those that it signs.

use std::collections::BTreeMap;
use std::sync::Arc;

use proofledger_consensus::{Block, BlockEnvelope, BlockRef};
use proofledger_ledger::PayloadHeader;
use proofledger_types::{Chain, Digest, Round, SigningKey, Stake, ValidatorIndex, encode};
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::{ParentSelection, Random};

pub struct BlockFactory {
    chain: Arc<Chain>,
    keys: BTreeMap<ValidatorIndex, SigningKey>,
    payload: Vec<u8>,
    /// The blocks with a complete history, which new blocks cite by default.
    citable: BTreeMap<Round, BTreeMap<ValidatorIndex, BlockRef>>,
    signed: BTreeMap<BlockRef, BlockEnvelope>,
}

impl BlockFactory {
    /// Every block will carry the encoded `submissions`.
    pub fn new(
        chain: Arc<Chain>,
        keys: BTreeMap<ValidatorIndex, SigningKey>,
        submissions: &[u8],
    ) -> Self {
        let payload = [&encode(&PayloadHeader::default()), submissions].concat();
        Self { chain, keys, payload, citable: BTreeMap::new(), signed: BTreeMap::new() }
    }

    pub fn add_citable(&mut self, reference: BlockRef) {
        self.citable.entry(reference.round).or_default().insert(reference.author, reference);
    }

    pub fn find_signed(&self, reference: BlockRef) -> Option<&BlockEnvelope> {
        self.signed.get(&reference)
    }

    pub fn is_position_used(&self, round: Round, author: ValidatorIndex) -> bool {
        let next =
            self.signed.range(BlockRef { round, author, digest: Digest::default() }..).next();
        next.is_some_and(|(next, _)| (next.round, next.author) == (round, author))
            || self.citable.get(&round).is_some_and(|blocks| blocks.contains_key(&author))
    }

    /// Signs a new block that cites `required`, which have distinct authors, and citable blocks of
    /// the other authors. Returns `None` if the previous round lacks a quorum.
    pub fn sign_block(
        &mut self,
        (round, author): (Round, ValidatorIndex),
        required: &[BlockRef],
        selection: ParentSelection,
        random: &mut Random,
    ) -> Option<BlockEnvelope> {
        let committee = self.chain.committee();
        let mut candidates = Vec::from_iter(self.citable.get(&round.checked_sub(1)?)?.values());
        candidates.retain(|block| required.iter().all(|parent| parent.author != block.author));
        candidates.shuffle(random);
        let mut parents = required.to_vec();
        let previous = required.iter().filter(|parent| parent.round + 1 == round);
        let mut stake: Stake = previous.map(|parent| committee.get_stake(parent.author)).sum();
        for &candidate in candidates {
            if selection == ParentSelection::All || !committee.is_quorum(stake) {
                stake += committee.get_stake(candidate.author);
                parents.push(candidate);
            }
        }
        let key = self.keys.get(&author).filter(|_| committee.is_quorum(stake))?;
        parents.sort_by_key(|parent| parent.author);
        let (timestamp_ms, payload) = (random.random(), self.payload.clone().into());
        let block = Block::sign(&self.chain, key, author, round, timestamp_ms, &parents, payload);
        let parent_digests = Some(parents.iter().map(|parent| parent.digest).collect());
        let envelope = BlockEnvelope { block: Arc::new(block), parent_digests };
        self.signed.insert(envelope.block.reference(), envelope.clone());
        Some(envelope)
    }
}
