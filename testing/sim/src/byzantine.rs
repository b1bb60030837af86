//! Attacks that rewrite what an otherwise correct validator sends.

mod answers;
mod blocks;
mod replay;
mod streams;

use std::sync::Arc;
use std::time::Duration;

use proofledger_adversary::{Adversary, Behaviors};
use proofledger_consensus::Message;
use proofledger_types::{Chain, Epoch, EpochIndex, Submission, ValidatorKeys};
use proofledger_validator::{PeerMessage, StreamMessage};

use crate::disk::Disk;
use crate::{Attack, Random};
use answers::falsify_answer;
use blocks::BlockForger;
use replay::Replayer;
pub use streams::acknowledge_fragment;
use streams::build_hostile_messages;

pub struct Attacker {
    attacks: Vec<Attack>,
    forger: BlockForger,
    replayer: Replayer,
    /// Applies the attacks that treat each peer differently.
    pub adversary: Adversary,
}

impl Attacker {
    pub fn new(chain: Arc<Chain>, keys: ValidatorKeys) -> Self {
        Self {
            attacks: Vec::new(),
            replayer: Replayer::default(),
            forger: BlockForger::new(chain.genesis_epoch().clone(), keys.clone()),
            adversary: Adversary::new(chain.genesis_epoch().clone(), keys),
        }
    }

    pub fn start_epoch(&mut self, epoch: &Arc<Epoch>) {
        self.forger.start_epoch(epoch.clone());
        self.adversary.start_epoch(epoch.clone());
    }

    fn record_message(&mut self, epoch: EpochIndex, message: &PeerMessage) {
        if self.attacks.contains(&Attack::ReplayOldEpoch) {
            self.replayer.record_message(epoch, message);
        }
    }

    pub fn attacks(&self) -> &[Attack] {
        &self.attacks
    }

    pub fn set_attacks(&mut self, attacks: Vec<Attack>) {
        self.adversary.behaviors = Behaviors {
            censor: attacks.contains(&Attack::Censor),
            equivocate: attacks.contains(&Attack::Equivocate),
            withhold: attacks.contains(&Attack::Withhold),
            bad_votes: attacks.contains(&Attack::BadVotes),
        };
        self.attacks = attacks;
    }

    /// Returns the reply to `message` if an attack handles it instead of the validator.
    pub fn intercept_message(
        &mut self,
        epoch: EpochIndex,
        message: &PeerMessage,
    ) -> Option<PeerMessage> {
        self.record_message(epoch, message);
        let PeerMessage::Stream(StreamMessage::Fragment { offset, fragment, .. }) = message else {
            return None;
        };
        self.attacks.contains(&Attack::FalseWitness).then(|| {
            let BlockForger { epoch, keys, .. } = &self.forger;
            let acknowledgement = acknowledge_fragment(epoch, &keys.signing_key, *offset, fragment);
            PeerMessage::Stream(StreamMessage::Acknowledgement(acknowledgement))
        })
    }

    /// Returns the messages that replace `message`, and their additional delay.
    pub fn rewrite_message(
        &mut self,
        epoch: EpochIndex,
        mut message: PeerMessage,
        disk: &Disk,
        unauthorized_proof: Option<&Submission>,
        random: &mut Random,
    ) -> (Vec<PeerMessage>, Duration) {
        self.record_message(epoch, &message);
        let (mut messages, mut delay) = (Vec::new(), Duration::ZERO);
        for attack in &self.attacks {
            if let Attack::FalseAnswers(defect) = *attack {
                delay += falsify_answer(&mut message, defect, disk, random);
            }
            let PeerMessage::Consensus(Message::Block(envelope)) = &mut message else { continue };
            match *attack {
                Attack::InvalidPayload(defect) => {
                    self.forger.corrupt_payload(envelope, defect, unauthorized_proof);
                }
                Attack::Flood { payload_bytes } => {
                    let blocks = self.forger.sign_flood_blocks(envelope, payload_bytes, random);
                    messages
                        .extend(blocks.into_iter().map(Message::Block).map(PeerMessage::Consensus));
                }
                Attack::ReplayOldEpoch => {
                    messages.extend(self.replayer.draw_messages(epoch, random))
                }
                Attack::HostileFragments => {
                    let (epoch, block) = (&self.forger.epoch, &envelope.block);
                    let position = (block.round(), block.author());
                    messages.extend(build_hostile_messages(
                        epoch,
                        position,
                        unauthorized_proof,
                        random,
                    ));
                }
                _ => {}
            }
        }
        messages.insert(0, message);
        (messages, delay)
    }
}

/// `Attack::Flood` signs conflicting blocks for fewer than this many rounds ahead.
pub const FLOOD_LEAD_ROUNDS: u64 = 8;
