//! Messages between validators, and events for the host.

use std::collections::BTreeSet;
use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_protocol::{Digest, Round, ValidatorIndex};

use crate::{BlockEnvelope, BlockRef, Commit, EquivocationProof};

/// The blocks of one response. It bounds the hashes and signatures that one message can cost.
pub(crate) const MAX_FETCHED_BLOCKS: usize = 2048;
/// The blocks of one response that repeat the position of an earlier one. It covers a whole request.
const MAX_REPEATED_BLOCKS: usize = 256;

/// A consensus message. An honest validator's encoding is never above 8 MiB.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// The sender's latest block.
    Block(BlockEnvelope),
    /// Requests specific blocks.
    FetchRequest(Vec<BlockQuery>),
    /// Requests the blocks of each author `i` above `known_rounds[i]`, lowest rounds first.
    HistoryRequest {
        known_rounds: Vec<Round>,
    },
    /// Answers either request, possibly in part.
    FetchResponse(#[borsh(deserialize_with = "read_fetched_blocks")] Vec<BlockEnvelope>),
    /// The sender has synced commits that raise its floor to at least this round.
    Floor(Round),
    Equivocation(Box<EquivocationProof>),
    /// Requests a `ProbeResponse` with this number, after the answers to all earlier requests.
    ProbeRequest(u64),
    ProbeResponse(u64),
}

/// Returns a filter for the blocks of one response, in their order. Copies and conflicting blocks past
/// its limit are neither sent nor verified.
pub fn build_repetition_filter() -> impl FnMut(&BlockEnvelope) -> bool {
    let (mut positions, mut repeated_count) = (BTreeSet::new(), 0);
    move |BlockEnvelope { block, .. }| {
        let is_new = positions.insert((block.round(), block.author()));
        repeated_count += usize::from(!is_new);
        is_new || repeated_count <= MAX_REPEATED_BLOCKS
    }
}

fn read_fetched_blocks(reader: &mut impl Read) -> io::Result<Vec<BlockEnvelope>> {
    let count = u32::deserialize_reader(reader)? as usize;
    if count > MAX_FETCHED_BLOCKS {
        let cause = format!("a response has {count} blocks, the limit is {MAX_FETCHED_BLOCKS}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
    }
    (0..count).map(|_| BlockEnvelope::deserialize_reader(reader)).collect()
}

/// Selects one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct BlockQuery {
    pub round: Round,
    pub author: ValidatorIndex,
    /// `None` selects the first block that was accepted at the position.
    pub digest: Option<Digest>,
}

impl BlockQuery {
    pub(crate) fn for_position(BlockRef { round, author, .. }: BlockRef) -> Self {
        Self { round, author, digest: None }
    }
}

impl From<BlockRef> for BlockQuery {
    fn from(BlockRef { round, author, digest }: BlockRef) -> Self {
        Self { round, author, digest: Some(digest) }
    }
}

/// An effect that the host carries out, in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A received block entered the DAG and must be appended to the log. `parent_digests` is
    /// present only if a restore could not derive it from the preceding log entries.
    Accepted(BlockEnvelope),
    /// The next commit. It must be logged before the blocks of later `Accepted` events.
    Committed(Arc<Commit>),
    Send {
        to: ValidatorIndex,
        message: Message,
    },
    /// A message for every other validator.
    Broadcast(Message),
    /// `author` signed two blocks for `round`.
    Equivocation {
        author: ValidatorIndex,
        round: Round,
    },
}
