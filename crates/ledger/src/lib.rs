//! Deterministic evaluation of the agreed order: verdicts, checkpoints and slashes.
//!
//! The [`Executor`] applies commits to the [`Ledger`], whose state is a pure function of genesis
//! and those commits. The [`Certifier`] aggregates votes on the resulting checkpoints; it is local
//! to one validator. `docs/protocol.md` states the rules.

mod accounts;
mod certifier;
mod challenges;
mod checkpoint_log;
mod checks;
mod executor;
mod ledger;
mod market;
mod parallel;
mod payload;
mod period;
mod queries;
mod signatures;
mod slashing;
mod snapshot;
mod status_view;

pub use certifier::Certifier;
pub use challenges::{
    CHALLENGE_RETENTION_ROUNDS, MAX_OPEN_CHALLENGES, MAX_OPEN_CHALLENGES_PER_PROVIDER,
    MAX_RETAINED_CHALLENGES,
};
pub use checkpoint_log::{Divergence, OFFENDER_ROUNDS};
pub use checks::ItemCheck;
pub use executor::{CommitOutput, Executor, OrderedCommit};
pub use ledger::{Ledger, SharedLedger};
pub use payload::{MAX_ITEMS_PER_BLOCK, MAX_VOTES_PER_BLOCK, PayloadHeader, split_payload};
pub use slashing::MAX_SLASHES_PER_CHECKPOINT;
pub use snapshot::{SnapshotError, read_consensus_state};
pub use status_view::StatusView;
