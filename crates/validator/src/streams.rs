//! The data plane: submissions travel in fragments, outside blocks.

mod assembler;
mod attestations;
mod batching;
mod evaluation_window;
#[cfg(test)]
mod fixtures;
mod forwarding;
mod order;
mod promises;
mod receipt_timer;
mod receive_window;
mod sender;
mod server;
mod standing_delay;
mod timeline;
mod virtual_queue;
mod window;
mod witness;

use std::sync::Arc;

use proofledger_consensus::Block;
use proofledger_ledger::split_payload;
use proofledger_types::{Digest, Fragment, ProtocolConfig, Round, StreamHeader};

pub(crate) use assembler::{Assembler, CompleteCommit};
pub(crate) use attestations::Attestations;
pub use attestations::{CheckedLists, SignatureCheck};
pub use batching::Batching;
pub(crate) use batching::get_tick_interval;
pub(crate) use evaluation_window::EvaluatorLoad;
pub use forwarding::{CheckedPromises, PromiseCheck};
pub use order::{OrderedList, OrderedPayload, PayloadOrder};
pub(crate) use promises::get_max_due_distance;
pub(crate) use receive_window::get_reopening_rate;
pub use sender::CertifiedFragment;
pub(crate) use sender::{Sender, Tick};
pub(crate) use server::RecentPayloads;
pub(crate) use window::get_small_sync_bytes;
pub(crate) use witness::{Arrival, Witness};

/// A witness holds no fragment whose `round` is more than this far above its DAG.
const MAX_FRAGMENT_ROUNDS_AHEAD: u64 = 1024;

/// A validator's position in the DAG.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Progress {
    /// The round of the last own block.
    pub own_round: Round,
    /// The highest round of an accepted block.
    pub highest_round: Round,
    /// The leader round of the last commit, which may not be evaluated yet.
    pub leader_round: Round,
    /// The epoch can end with the first leader at or above this round.
    pub commit_limit: Round,
}

/// What the evaluation of a commit means for authors and witnesses. An installed snapshot has no
/// `fragments`.
#[derive(Clone, Debug, Default)]
pub(crate) struct EvaluatedPayload {
    pub leader_round: Round,
    pub settled_round: Round,
    pub fragments: Vec<EvaluatedFragment>,
    pub load: EvaluatorLoad,
}

#[derive(Clone, Debug)]
pub(crate) struct EvaluatedFragment {
    pub fragment: Arc<Fragment>,
    pub is_ignored: bool,
}

impl EvaluatedFragment {
    pub fn digest(&self) -> Digest {
        self.fragment.digest()
    }
}

/// Returns what `block` says about fragments. A malformed header counts as empty.
pub fn decode_stream_header(block: &Block, config: &ProtocolConfig) -> StreamHeader {
    split_payload(block.payload(), config)
        .map_or_else(StreamHeader::default, |(_, rest)| StreamHeader::decode_or_default(rest))
}
