//! Byzantine behaviors that rewrite what an otherwise correct validator sends. The simulator and
//! the `proofledger-byzantine` test binary use them; the product does not.

use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::{Block, BlockEnvelope, Message};
use proofledger_types::{
    BlsSignature, Digest, Epoch, Round, ValidatorId, ValidatorIndex, ValidatorKeys, Vote, encode,
};
use proofledger_validator::{PeerMessage, StreamMessage, decode_stream_header};

/// The behaviors that are switched on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Behaviors {
    /// Sign receipts for submissions and drop them; hide challenges; serve a stale status.
    pub censor: bool,
    /// Send different blocks for one round, with different lists of fragments, to different peers.
    pub equivocate: bool,
    /// Send own blocks and fragments on time to about half of the stake, and late or never to the rest.
    pub withhold: bool,
    /// Send invalid signature shares and promises, and votes for wrong checkpoints.
    pub bad_votes: bool,
}

pub struct Adversary {
    epoch: Arc<Epoch>,
    /// `None` while the validator is no member.
    own_index: Option<ValidatorIndex>,
    keys: ValidatorKeys,
    pub behaviors: Behaviors,
    /// The block that conflicts with the latest own block.
    conflicting: Option<Arc<Block>>,
}

impl Adversary {
    pub fn new(epoch: Arc<Epoch>, keys: ValidatorKeys) -> Self {
        let own_index = epoch.find_validator(&keys.signing_key.public_key());
        Self { epoch, own_index, keys, behaviors: Behaviors::default(), conflicting: None }
    }

    pub fn start_epoch(&mut self, epoch: Arc<Epoch>) {
        *self = Self { behaviors: self.behaviors, ..Self::new(epoch, self.keys.clone()) };
    }

    /// Returns what to send to `peer` instead of `message`, and after what extra delay.
    pub fn rewrite_message(
        &mut self,
        peer: ValidatorId,
        message: &PeerMessage,
    ) -> Option<(PeerMessage, Duration)> {
        let mut message = message.clone();
        let round = match &mut message {
            PeerMessage::Consensus(Message::Block(envelope))
                if Some(envelope.block.author()) == self.own_index =>
            {
                let round = envelope.block.round();
                if self.behaviors.equivocate && self.is_in_second_half(peer, round) {
                    envelope.block = self.sign_conflicting(envelope);
                }
                round
            }
            PeerMessage::Stream(StreamMessage::Fragment { fragment, .. }) => fragment.round,
            PeerMessage::Stream(StreamMessage::Acknowledgement(acknowledgement))
                if self.behaviors.bad_votes =>
            {
                acknowledgement.promises.iter_mut().for_each(|(_, signature)| signature.0[0] ^= 1);
                return Some((message, Duration::ZERO));
            }
            _ => return Some((message, Duration::ZERO)),
        };
        if !self.behaviors.withhold || self.is_in_second_half(peer, round) {
            return Some((message, Duration::ZERO));
        }
        (round % 3 != 0).then(|| (message, 3 * self.epoch.parameters().min_round_interval()))
    }

    /// Under `bad_votes`, replaces `vote` with one of three kinds of bad vote.
    pub fn rewrite_vote(&self, vote: &mut Vote) {
        if self.behaviors.bad_votes {
            let wrong_digest = Digest::hash_bytes(&vote.digest.0);
            let wrong_vote = Vote::sign(&self.epoch, &self.keys.bls_key, vote.index, wrong_digest);
            match (vote.index + u64::from(self.own_index.unwrap_or_default().0)) % 3 {
                0 => *vote = wrong_vote,
                1 => vote.share = wrong_vote.share,
                _ => vote.share = BlsSignature([0xff; 48]),
            }
        }
    }

    /// Splits the committee into halves of about equal stake, differently every four rounds.
    fn is_in_second_half(&self, peer: ValidatorId, round: Round) -> bool {
        let committee = self.epoch.committee();
        let total = u128::from(committee.total_stake().0);
        let earlier =
            committee.iter_validators().take_while(|&index| self.epoch.get_id(index) != peer);
        let start: u128 =
            earlier.map(|validator| u128::from(committee.get_stake(validator).0)).sum();
        let rotation =
            u128::from(round / 4 + u64::from(self.own_index.unwrap_or_default().0)) * total * 3 / 8;
        (start + rotation) % total >= total / 2
    }

    fn sign_conflicting(&mut self, BlockEnvelope { block, .. }: &BlockEnvelope) -> Arc<Block> {
        self.conflicting.take_if(|conflicting| conflicting.round() != block.round());
        let conflicting = self.conflicting.get_or_insert_with(|| {
            let mut header = block.header().clone();
            header.timestamp_ms ^= 1;
            let payload = remove_last_fragment(&self.epoch, block).into();
            Arc::new(Block::sign_header(&self.epoch, &self.keys.signing_key, header, payload))
        });
        conflicting.clone()
    }
}

/// Returns the payload of `block` without the last entry of its list, if it has one.
fn remove_last_fragment(epoch: &Epoch, block: &Block) -> Vec<u8> {
    let mut header = decode_stream_header(block, epoch.config());
    let header_bytes = encode(&header).len();
    match header.fragments.pop() {
        Some(_) => {
            [&block.payload()[..block.payload().len() - header_bytes], &encode(&header)].concat()
        }
        None => block.payload().to_vec(),
    }
}
