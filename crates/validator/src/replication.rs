//! Receipts from direct acknowledgements, in one quorum round trip.
//!
//! A receipt from the DAG waits for the author's next block and then for its peers' next blocks. A
//! validator for which that is too slow also sends the submissions of its next block ahead, as
//! fragments, to witnesses. A witness syncs a fragment labelled r and acknowledges it, which
//! promises: if it proposes round r + [`get_forward_distance`], and the submissions are not
//! committed yet, that block contains them.
//!
//! Once a quorum has promised, every block of a higher round descends from a block that contains
//! the submissions, as for a secured block. `journal/direct-acknowledgements.md` has the figures.

mod plan;
mod replicator;
mod witness;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use proofledger_types::{Digest, Epoch, Round};

pub(crate) use plan::Planner;
pub(crate) use replicator::Replicator;
pub(crate) use witness::Witness;

/// A witness refuses a fragment that is labelled more than this far above its DAG.
const MAX_ROUNDS_AHEAD: u64 = 4;

/// Returns how far above its DAG a witness can have made promises.
pub(crate) fn get_promise_horizon(epoch: &Epoch) -> u64 {
    MAX_ROUNDS_AHEAD + epoch.config().promise_rounds
}

/// A position in the submissions of the author's first block from `round` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PayloadPosition {
    pub round: Round,
    pub offset: u32,
}

/// Encoded proofs and responses that the sender's next block will contain.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PrefixFragment {
    pub start: PayloadPosition,
    /// Every signer is below this. A witness can forward only submissions whose key it knows.
    pub provider_count: u32,
    pub bytes: Bytes,
}

impl PrefixFragment {
    /// Returns the log record that ends the promise for `label`: it truncates the prefix to nothing.
    pub(crate) fn new_release(label: Round) -> Self {
        let start = PayloadPosition { round: label, offset: 0 };
        Self { start, provider_count: 0, bytes: Bytes::new() }
    }
}

/// The witness has synced, and promises to forward, everything before `end`.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Acknowledgement {
    pub end: PayloadPosition,
    /// The digest of those bytes. An author that lost power can reuse a label for other bytes.
    pub digest: Digest,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ReplicationMessage {
    Ping,
    Pong,
    /// The witness may wait `sync_delay_ms` for a sync that it needs anyway.
    Fragment {
        fragment: PrefixFragment,
        sync_delay_ms: u8,
    },
    Acknowledgement(Acknowledgement),
}
