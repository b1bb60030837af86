//! The protocol logic of a validator. It has no clock, socket or thread, so the node and the
//! simulator run the same code.
//!
//! A host calls [`restore`], then drives three parts, which may run on different threads:
//!
//! - [`Admission`] checks a client's request, turns it into batches, and builds the response from
//!   their outcomes.
//! - The [`Sequencer`] orders. After one or more `handle_*` calls, and at `get_next_timeout`, the
//!   host calls `advance` and carries out every [`Effect`].
//! - The [`Evaluator`] applies commits to the ledger, votes and builds certificates. The host
//!   passes it each [`Effect::Evaluate`] and carries out the [`EvaluatorEffect`]s that it returns.
//!
//! A node without keys calls [`restore_follower`] instead, and has no [`Admission`].
//!
//! Each queue between two parts may be slow, but must keep its order and lose nothing. Messages
//! between validators may be lost when a connection ends, and never outlive their connection.

mod admission;
mod backlog;
mod catch_up;
mod deadline_clock;
mod endorsements;
mod error;
mod evaluator;
mod follower;
mod log_backlog;
mod mempool;
mod message;
mod outage_detector;
mod peer_budget;
mod proposer;
mod recovery;
mod sequence_state;
mod sequencer;
mod startup;
mod store;
mod streams;

pub use admission::{Admission, Congestion, PendingEvidence, PendingRequest};
pub use catch_up::{SnapshotPins, serve_request};
pub use deadline_clock::DeadlineClock;
pub use endorsements::{EndorsedOpenings, EndorsementCollector};
pub use error::FatalError;
pub use evaluator::{
    BlockVote, CertifiedView, CommitSource, Evaluator, EvaluatorEffect, EvaluatorInput,
    EvaluatorReport,
};
pub use follower::extract_votes;
pub use mempool::{Batch, BatchOutcome};
pub use message::*;
pub use outage_detector::{ApiObservation, Coverage, OutageHistory, ProbeScope};
pub use peer_budget::PeerUsage;
pub use peer_budget::cost::estimate_answer_bytes;
pub use proofledger_ledger::{Segment, SegmentRef, SnapshotBytes};
pub use sequence_state::SequenceState;
pub use sequencer::{Effect, Sequencer};
pub use startup::{Config, FollowerConfig, restore, restore_follower};
pub use store::*;
pub use streams::{
    Batching, CertifiedFragment, CheckedLists, CheckedPromises, OrderedList, OrderedPayload,
    PayloadOrder, PromiseCheck, SignatureCheck, decode_stream_header,
};
