//! Sends the messages of an earlier epoch again, as messages of the current one.

use std::collections::{BTreeMap, VecDeque};

use proofledger_consensus::{Block, EquivocationProof, Message};
use proofledger_types::EpochIndex;
use proofledger_validator::PeerMessage;
use rand::seq::IteratorRandom;

use crate::Random;

/// Covers the rounds above the close, which exist in both epochs.
const MAX_MESSAGES_PER_EPOCH: usize = 128;
const MESSAGES_PER_REPLAY: usize = 24;
/// Later rounds are above every recorded one.
const MAX_REPLAYS_PER_EPOCH: usize = 12;

#[derive(Default)]
pub struct Replayer {
    /// The last messages that the validator sent or received, and the number of their replays.
    recordings: BTreeMap<EpochIndex, (VecDeque<PeerMessage>, usize)>,
}

impl Replayer {
    pub fn record_message(&mut self, epoch: EpochIndex, message: &PeerMessage) {
        let (messages, _) = self.recordings.entry(epoch).or_default();
        messages.push_front(message.clone());
        messages.truncate(MAX_MESSAGES_PER_EPOCH);
    }

    /// Returns messages of the epoch before `epoch`, and a false equivocation proof for each author
    /// that has signed a round in both.
    pub fn draw_messages(&mut self, epoch: EpochIndex, random: &mut Random) -> Vec<PeerMessage> {
        let mut recordings = self.recordings.range_mut(..=epoch).rev().map(|(_, each)| each);
        let (Some((current, _)), Some((earlier, replay_count @ ..MAX_REPLAYS_PER_EPOCH))) =
            (recordings.next(), recordings.next())
        else {
            return Vec::new();
        };
        *replay_count += 1;
        let proofs = BTreeMap::from_iter(iter_blocks(current).filter_map(|block| {
            let position = (block.round(), block.author());
            let other =
                iter_blocks(earlier).find(|each| (each.round(), each.author()) == position)?;
            let proof = Box::new(EquivocationProof::new(block, other));
            Some((block.author(), PeerMessage::Consensus(Message::Equivocation(proof))))
        }));
        let replayed = earlier.iter().sample(random, MESSAGES_PER_REPLAY);
        proofs.into_values().chain(replayed.into_iter().cloned()).collect()
    }
}

fn iter_blocks(messages: &VecDeque<PeerMessage>) -> impl Iterator<Item = &Block> {
    messages.iter().filter_map(|message| match message {
        PeerMessage::Consensus(Message::Block(envelope)) => Some(&*envelope.block),
        _ => None,
    })
}
