//! The disk layer of a validator: a block log, state snapshots and the permanent verdict history.
//!
//! [`Storage::open`] returns a shared reader and the one [`LogWriter`]. Give the writer a thread of
//! its own, since each own block waits for its sync, and call [`Storage::archive`] from another.
//! `docs/design/storage.md` describes the formats and recovery.

mod abandoned;
mod cutoffs;
mod directory;
mod emulated_delay;
mod error;
mod handovers;
mod history;
mod import;
mod kept_history;
mod log;
mod outage_history;
mod pacing;
mod page_cache;
mod pending_restart;
mod progress;
mod record_file;
mod replacement;
mod side_files;
mod snapshots;
mod stamp;
mod stopped;
mod storage;
#[cfg(test)]
mod tests;

pub use emulated_delay::set_emulated_sync_delay;
pub use error::{HistoryError, StorageError};
pub use history::{ChallengeFilter, History, HistoryWriter, LogCursor, RecentStates, StoredEntry};
pub use log::{LogPosition, PayloadPosition, PrefixFragment};
pub use progress::count_archive_steps;
pub use replacement::Replacement;
pub use side_files::SideFile;
pub use stamp::STAMP_FILE;
pub use stopped::{DirectoryContents, StoppedDirectory};
pub use storage::{LogWriter, Storage};
