//! Signed blocks that no honest validator would build.

use std::collections::BTreeMap;
use std::sync::Arc;

use proofledger_consensus::{Block, BlockEnvelope, BlockHeader, BlockRef};
use proofledger_ledger::split_payload;
use proofledger_types::{
    Certificate, Digest, Epoch, Round, StakeTally, Submission, ValidatorIndex, ValidatorKeys, Vote,
    encode, hash_reveal, sign_reveal,
};
use rand::RngExt;

use crate::{PayloadDefect, Random};

pub struct BlockForger {
    pub epoch: Arc<Epoch>,
    pub keys: ValidatorKeys,
    /// The digest of the block that was sent in place of each own block.
    replacements: BTreeMap<Digest, Digest>,
}

impl BlockForger {
    pub fn start_epoch(&mut self, epoch: Arc<Epoch>) {
        self.epoch = epoch;
    }

    pub fn new(epoch: Arc<Epoch>, keys: ValidatorKeys) -> Self {
        Self { epoch, keys, replacements: BTreeMap::new() }
    }

    /// Replaces an own block. It cites the earlier replacements, so that peers see no conflicting
    /// block and keep ordering this author's blocks.
    pub fn corrupt_payload(
        &mut self,
        envelope: &mut BlockEnvelope,
        defect: PayloadDefect,
        unauthorized_proof: Option<&Submission>,
    ) {
        let BlockEnvelope { block, parent_digests: Some(digests) } = envelope else { return };
        // The author's latest block can be one that a coalition signed, with any payload.
        if split_payload(block.payload(), self.epoch.config()).is_none() {
            return;
        }
        let mut payload = block.payload().to_vec();
        match defect {
            PayloadDefect::BadClientSignature => {
                payload.extend(unauthorized_proof.into_iter().flat_map(encode))
            }
            PayloadDefect::Malformed { byte_count } => {
                payload.resize(payload.len() + byte_count, 0xff)
            }
            PayloadDefect::ForgedCertificate => {
                let (mut header, _) = split_payload(&payload, self.epoch.config())
                    .expect("an own payload has a header");
                // The reference ledger does not know whether this block is ignored.
                let reveal_message = hash_reveal(&self.epoch, block.round());
                header.votes.retain(|vote| vote.digest != reveal_message);
                header.reveal = None;
                header.certificate =
                    header.votes.last().map(|vote| self.forge_certificate(vote, block.round()));
                payload = header.encode(self.epoch.config());
            }
            PayloadDefect::InvalidReveal => {
                let epoch = &self.epoch;
                let (mut header, submissions) =
                    split_payload(&payload, epoch.config()).expect("an own payload has a header");
                let next_reveal = sign_reveal(epoch, &self.keys.bls_key, block.round() + 1);
                let digest = hash_reveal(epoch, block.round());
                header.votes.retain(|vote| vote.digest != digest);
                header.set_reveal(Vote { digest, ..next_reveal }, epoch.config());
                payload = [&header.encode(epoch.config()), submissions].concat();
            }
        }
        let digests = digests.iter().map(|digest| *self.replacements.get(digest).unwrap_or(digest));
        let replacement = self.sign_block(block, block.round(), digests.collect(), payload);
        self.replacements.insert(block.digest(), replacement.block.digest());
        *envelope = replacement;
    }

    /// Passes one share off as everyone's aggregate, for the true or for a future checkpoint.
    fn forge_certificate(&self, vote: &Vote, round: Round) -> Certificate {
        let committee = self.epoch.roster();
        let signers =
            StakeTally::from_validators(committee, committee.iter_validators()).into_bitmap();
        Certificate {
            index: vote.index + round % 2 * 1000,
            digest: vote.digest,
            signers,
            signature: vote.share,
        }
    }

    /// Returns blocks that a peer can never accept: a conflicting block and future blocks with
    /// invented parents, and a block in the name of another, possibly unknown, author.
    pub fn sign_flood_blocks(
        &self,
        BlockEnvelope { block, parent_digests }: &BlockEnvelope,
        payload_bytes: usize,
        random: &mut Random,
    ) -> Vec<BlockEnvelope> {
        let round_offsets = [
            0,
            random.random_range(1..super::FLOOD_LEAD_ROUNDS),
            random.random_range(super::FLOOD_LEAD_ROUNDS..1 << 40),
        ];
        let mut envelopes = Vec::from(round_offsets.map(|offset| {
            let digests = block.iter_parent_positions().map(|_| Digest(random.random())).collect();
            self.sign_block(block, block.round() + offset, digests, vec![0; payload_bytes])
        }));
        let header =
            BlockHeader { author: ValidatorIndex(block.author().0 + 1), ..block.header().clone() };
        let forged = Block::sign_header(
            &self.epoch,
            &self.keys.signing_key,
            header,
            block.payload().clone(),
        );
        envelopes.push(BlockEnvelope {
            block: Arc::new(forged),
            parent_digests: parent_digests.clone(),
        });
        envelopes
    }

    /// Signs a block at `round` whose parents have the same authors and ages as those of `template`.
    fn sign_block(
        &self,
        template: &Block,
        round: Round,
        digests: Vec<Digest>,
        payload: Vec<u8>,
    ) -> BlockEnvelope {
        let offset = round - template.round();
        let parents: Vec<_> = std::iter::zip(template.iter_parent_positions(), &digests)
            .map(|((round, author), &digest)| BlockRef { round: round + offset, author, digest })
            .collect();
        let (key, author, timestamp_ms) =
            (&self.keys.signing_key, template.author(), template.timestamp_ms());
        let block =
            Block::sign(&self.epoch, key, author, round, timestamp_ms, &parents, payload.into());
        BlockEnvelope { block: Arc::new(block), parent_digests: Some(digests) }
    }
}
