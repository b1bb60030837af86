//! Attacks that rewrite what an otherwise correct validator sends.

mod answers;
mod blocks;

use std::sync::Arc;
use std::time::Duration;

use proofledger_adversary::{Adversary, Behaviors};
use proofledger_consensus::Message;
use proofledger_types::{Chain, Submission, ValidatorIndex, ValidatorKeys};
use proofledger_validator::PeerMessage;

use crate::disk::Disk;
use crate::{Attack, Random};
use answers::falsify_answer;
use blocks::BlockForger;

pub struct Attacker {
    attacks: Vec<Attack>,
    forger: BlockForger,
    /// Applies the attacks that treat each peer differently.
    pub adversary: Adversary,
}

impl Attacker {
    pub fn new(chain: Arc<Chain>, validator: ValidatorIndex, keys: ValidatorKeys) -> Self {
        Self {
            attacks: Vec::new(),
            forger: BlockForger::new(chain.clone(), keys.clone()),
            adversary: Adversary::new(chain, validator, keys),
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

    /// Returns the messages that replace `message`, and their additional delay.
    pub fn rewrite_message(
        &mut self,
        mut message: PeerMessage,
        disk: &Disk,
        unauthorized_proof: Option<&Submission>,
        random: &mut Random,
    ) -> (Vec<PeerMessage>, Duration) {
        let (mut flood_blocks, mut delay) = (Vec::new(), Duration::ZERO);
        for attack in &self.attacks {
            match (attack, &mut message) {
                (
                    &Attack::InvalidPayload(defect),
                    PeerMessage::Consensus(Message::Block(envelope)),
                ) => {
                    self.forger.corrupt_payload(envelope, defect, unauthorized_proof);
                }
                (
                    &Attack::Flood { payload_bytes },
                    PeerMessage::Consensus(Message::Block(envelope)),
                ) => {
                    flood_blocks.extend(self.forger.sign_flood_blocks(
                        envelope,
                        payload_bytes,
                        random,
                    ));
                }
                (&Attack::FalseAnswers(defect), answer) => {
                    delay += falsify_answer(answer, defect, disk, random)
                }
                _ => {}
            }
        }
        let flood = flood_blocks.into_iter().map(Message::Block).map(PeerMessage::Consensus);
        ([message].into_iter().chain(flood).collect(), delay)
    }
}
