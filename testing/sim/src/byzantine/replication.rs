//! Attacks on receipts from direct acknowledgements.

use std::collections::BTreeMap;

use proofledger_types::{Digest, Round, Submission, ValidatorIndex, encode};
use proofledger_validator::{Acknowledgement, PayloadPosition, PrefixFragment, ReplicationMessage};
use rand::RngExt;

use crate::Random;

/// A witness that acknowledges every fragment at once and forwards none.
#[derive(Default)]
pub struct FalseWitness {
    prefixes: BTreeMap<(ValidatorIndex, Round), Vec<u8>>,
}

impl FalseWitness {
    pub fn acknowledge_fragment(
        &mut self,
        author: ValidatorIndex,
        fragment: &PrefixFragment,
    ) -> Acknowledgement {
        let PayloadPosition { round, offset } = fragment.start;
        let prefix = self.prefixes.entry((author, round)).or_default();
        prefix.truncate(offset as usize);
        prefix.extend(&fragment.bytes);
        let end = PayloadPosition { round, offset: prefix.len() as u32 };
        Acknowledgement { end, digest: Digest::hash_bytes(prefix) }
    }
}

/// Returns a fragment that would void the block of a witness that forwarded it unchecked, and
/// messages with extreme positions.
pub fn build_hostile_messages(
    round: Round,
    unauthorized_proof: Option<&Submission>,
    random: &mut Random,
) -> Vec<ReplicationMessage> {
    let mut bytes = unauthorized_proof.map(encode).unwrap_or_default();
    if random.random() {
        bytes.extend(random.random::<[u8; 5]>());
    }
    let starts = [(round + 2, 0), (round, u32::MAX), (Round::MAX, 0)];
    let messages = starts.map(|(round, offset)| {
        let start = PayloadPosition { round, offset };
        let fragment = PrefixFragment { start, provider_count: 0, bytes: bytes.clone().into() };
        [
            ReplicationMessage::Fragment { fragment, sync_delay_ms: random.random() },
            ReplicationMessage::Acknowledgement(Acknowledgement {
                end: start,
                digest: Digest::default(),
            }),
        ]
    });
    messages.concat()
}
