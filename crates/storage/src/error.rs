//! The errors of the disk layer.

use proofledger_types::CheckpointIndex;

/// A history query or write failed.
#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    /// The answer depends on records that a snapshot install skipped and backfill will fetch.
    #[error("this validator has not yet fetched the history of checkpoints {first} to {last}")]
    Gap { first: CheckpointIndex, last: CheckpointIndex },
    #[error("the history database is corrupt: row {key} of table {table} is missing or damaged")]
    Corrupt { table: &'static str, key: String },
    #[error("the history database failed: {0}")]
    Database(Box<redb::Error>),
}

impl<E: Into<redb::Error>> From<E> for HistoryError {
    fn from(error: E) -> Self {
        Self::Database(Box::new(error.into()))
    }
}
