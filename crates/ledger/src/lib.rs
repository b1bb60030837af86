//! Deterministic evaluation of the agreed order: verdicts, checkpoints and slashes.
//!
//! The [`Executor`] applies commits to the [`Ledger`], whose state is a pure function of genesis
//! and those commits. The [`Certifier`] aggregates votes on the resulting checkpoints; it is local
//! to one validator. `docs/reference/protocol.md` states the rules.

mod acceptance;
mod accounts;
mod authority;
mod boundary;
mod certifier;
mod challenges;
mod checkpoint_log;
mod checks;
mod collateral;
mod credited_deposits;
mod deadlines;
mod deposit_references;
mod events;
mod executor;
mod finality;
mod gating;
mod grace;
mod heartbeat_samples;
mod key_index;
mod key_proofs;
mod ledger;
mod market;
mod offers;
mod operation_log;
mod overload;
mod packing;
mod parallel;
mod payload;
mod payload_header;
mod period;
mod prefetch;
mod proposals;
mod provider_operations;
mod queries;
mod quotas;
mod recovery_points;
mod refunds;
mod releases;
mod restart;
mod seed_chain;
mod segment_writer;
mod segments;
mod signatures;
mod signing_keys;
mod slashing;
mod slot_customers;
mod slot_states;
mod snapshot;
mod snapshot_extension;
mod status_view;
mod unordered;
mod upgrade_guard;
mod upgrades;
mod verdict_details;
mod waivers;
mod withdrawals;

pub use certifier::Certifier;
pub use checkpoint_log::Divergence;
pub use checks::{ItemCheck, PendingChecks};
pub use executor::{CommitOutput, Executor, OrderedCommit};
pub use finality::may_take_effect;
pub use heartbeat_samples::HeartbeatSamples;
pub use key_proofs::forbids_forged_evidence;
pub use ledger::{Ledger, SharedLedger};
pub use payload::{decode_inline_submissions, is_well_formed};
pub use payload_header::{PauseRequest, PayloadHeader, split_payload};
pub use restart::{RestartTerms, Shortfall};
pub use segments::{Segment, SegmentRef, SnapshotBytes, summarize_segments};
pub use signatures::verify_fragment_signatures;
pub use snapshot::{SnapshotError, read_consensus_state};
pub use status_view::StatusView;
pub use upgrade_guard::UpgradeObstacle;
