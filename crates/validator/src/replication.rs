//! What remains of the direct acknowledgements of releases before protocol version 3.
//!
//! Such a release promised, for a prefix labelled r, that its block of round r + `promise_rounds`
//! would contain the submissions that had not counted by then. This one makes no such promise, but
//! keeps those in its log, and decodes the messages of those releases.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use proofledger_consensus::Consensus;
use proofledger_types::{Digest, Epoch, Round, Submission, ValidatorIndex};

use crate::{Admission, Store, StoreResult};

/// A witness refused a prefix that was labelled more than this far above its DAG.
const MAX_ROUNDS_AHEAD: u64 = 4;

/// Returns how far above its DAG a witness can have promised a prefix.
pub(crate) fn get_promise_horizon(epoch: &Epoch) -> u64 {
    MAX_ROUNDS_AHEAD + epoch.config().promise_rounds
}

/// A position in the submissions of the author's first block from `round` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PayloadPosition {
    pub round: Round,
    pub offset: u32,
}

/// Encoded proofs and responses. They replace the prefix from `start` on, so an empty one at
/// offset 0 ends the promise for its label.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PrefixFragment {
    pub start: PayloadPosition,
    pub provider_count: u32,
    pub bytes: Bytes,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Acknowledgement {
    pub end: PayloadPosition,
    pub digest: Digest,
}

/// It is ignored, so its sender gets its receipts from the DAG.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ReplicationMessage {
    Ping,
    Pong,
    Fragment { fragment: PrefixFragment, sync_delay_ms: u8 },
    Acknowledgement(Acknowledgement),
}

/// The logged prefixes, by the round of the own block that must forward them and by author.
#[derive(Default)]
pub(crate) struct PromisedPrefixes(BTreeMap<(Round, ValidatorIndex), Vec<u8>>);

impl PromisedPrefixes {
    pub fn restore(epoch: &Epoch, consensus: &Consensus, store: &impl Store) -> StoreResult<Self> {
        let promise_rounds = epoch.config().promise_rounds;
        let next_round = consensus.own_round().max(consensus.commit_state().leader_round()) + 1;
        let mut prefixes = Self::default();
        for (author, fragment) in store.read_fragments(next_round.saturating_sub(promise_rounds))? {
            let PayloadPosition { round, offset } = fragment.start;
            let prefix = prefixes.0.entry((round + promise_rounds, author)).or_default();
            prefix.truncate(offset as usize);
            prefix.extend_from_slice(&fragment.bytes);
        }
        Ok(prefixes)
    }

    /// Returns the submissions that the own block at `round` has been promised to contain. Promises
    /// for rounds that this validator passed over have lapsed.
    pub fn take_due_submissions(&mut self, round: Round, admission: &Admission) -> Vec<Submission> {
        let mut submissions = Vec::new();
        for ((due_round, _), prefix) in self.0.extract_if(.., |key, _| key.0 <= round) {
            let mut unread = if due_round == round { &prefix[..] } else { &[] };
            submissions.extend(std::iter::from_fn(|| Submission::deserialize(&mut unread).ok()));
        }
        if !submissions.is_empty() {
            admission.retain_unsettled(&mut submissions);
        }
        submissions
    }
}
