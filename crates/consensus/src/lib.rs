//! Mysticeti-style DAG consensus over opaque payloads. `docs/design/consensus.md` states the rules.
//!
//! [`Consensus`] is synchronous and does no I/O. Its host repeats these steps:
//!
//! 1. Pass a burst of inputs to the `handle_*` methods, then call [`Consensus::advance`].
//! 2. Carry out each [`Event`] from [`Consensus::poll_event`], in order.
//! 3. If [`Consensus::get_proposal_round`] allows a block, call [`Consensus::propose`], append the
//!    block to the log, sync the log and call [`Consensus::handle_proposal_synced`].
//! 4. After any sync of the log, call [`Consensus::handle_commits_synced`].
//! 5. Wait for an input or for [`Consensus::get_next_timeout`].

mod block;
mod commit;
mod commit_state;
mod committer;
mod consensus;
mod credit;
mod cutoff;
mod dag;
mod equivocation;
mod equivocation_budget;
mod evidence;
mod fetch_server;
mod fetcher;
mod history_fetcher;
mod intake;
mod leader_support;
mod message;
mod pacemaker;
mod ranking;
mod replay;
mod reputation;
mod request_tracker;
mod restore;
mod shared_floor;
mod verification_queue;
mod verified_block;
mod view;
mod waiting;

pub use block::{Block, BlockEnvelope, BlockError, BlockHeader, BlockRef};
pub use commit::Commit;
pub use commit_state::CommitState;
pub use consensus::{Config, Consensus, DEFAULT_LEADER_TIMEOUT};
pub use cutoff::Cutoff;
pub use equivocation::EquivocationProof;
pub use evidence::verify_evidence;
pub use message::{BlockQuery, Event, Message, build_repetition_filter};
pub use pacemaker::{MAX_SECURING_ROUNDS, get_securing_distance};
pub use proofledger_protocol::MAX_PAYLOAD_BYTES;
pub use replay::{DecidedCommits, add_parent_digests};
