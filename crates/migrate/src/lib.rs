//! Restarts a stopped network from a manifest that every validator derives offline. `migrate` does so
//! to reach the latest protocol version, and `recover` after the loss of too many disks.
//! `docs/design/restarts.md` has the rules and their argument.
//!
//! The derivation has no I/O, clock or randomness:
//!
//! 1. [`ReplayedLog::new`] replays one data directory, and yields its [`Export`].
//! 2. [`BundleBuilder`] joins one replayed directory and any number of exports into a [`Bundle`].
//! 3. [`Base::new`] replays a bundle without trusting it, [`Base::check_log`] decides whether a
//!    validator may vote for the result, and [`Base::close_epoch`] returns the closing checkpoint.
//!
//! [`commands`] runs these steps on files.

mod base;
mod bundle;
pub mod commands;
mod error;
mod history;
mod knowledge;
mod log_position;
mod lost_period;
mod record_stream;
mod refusals;
mod replayed_log;
mod replayer;
mod unordered;
mod voted_period;

pub use base::{Base, BaseSummary, Manifest};
pub use bundle::{Bundle, BundleBuilder, PeriodEvidence, RestartRequest};
pub use error::RestartError;
pub use knowledge::{ChainKnowledge, HeldEvidence};
pub use log_position::SyncedPosition;
pub use refusals::Confirmation;
pub use replayed_log::{Export, ReplayedLog};
pub use replayer::Network;
pub use unordered::hash_operation;
pub use voted_period::{
    PeriodPosition, VotedPeriod, VotedPeriodWriter, read_signed_position, read_voted_period,
};
