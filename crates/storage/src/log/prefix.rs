//! The promises in a log of protocol version 1 or 2. Only `migrate` and `recover` read them.

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::Round;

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
    pub bytes: Vec<u8>,
}
