//! The errors of the disk layer.

use std::io;
use std::path::{Path, PathBuf};

use proofledger_directory::resolve_display_path;
use proofledger_types::{ChallengeId, CheckpointIndex, Digest, ValidatorId};

/// A history query or write failed.
#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    /// The answer depends on records that a snapshot install skipped and backfill will fetch.
    #[error("this validator has not yet fetched the history of checkpoints {first} to {last}")]
    Gap { first: CheckpointIndex, last: CheckpointIndex },
    #[error(
        "this validator has no record of the slot or customer of challenge {challenge}, which has \
         expired, was closed in protocol version 1 or was closed while it caught up; ask another \
         validator, or start at cursor {next_recorded}"
    )]
    ChallengeNotRecorded { challenge: ChallengeId, next_recorded: ChallengeId },
    #[error(
        "stored checkpoint {0} contradicts the certified hash chain, as after a restored backup \
         from before `proofledger recover`; the next start fetches the history from the peers"
    )]
    Fork(CheckpointIndex),
    #[error("the stored events do not give the slots' states in period {0} yet")]
    SlotStatesUnknown(proofledger_types::Period),
    #[error("the history database is corrupt: row {key} of table {table} is missing or damaged")]
    Corrupt { table: &'static str, key: String },
    #[error(
        "the history database is closed after a damaged page or a failed write, which the log \
         names; restart the node to repair it"
    )]
    PreviousFailure,
    #[error("the history database failed: {0}")]
    Database(Box<redb::Error>),
}

impl<E: Into<redb::Error>> From<E> for HistoryError {
    fn from(error: E) -> Self {
        match error.into() {
            redb::Error::PreviousIo => Self::PreviousFailure,
            error => Self::Database(Box::new(error)),
        }
    }
}

/// The data directory cannot be opened, read or written.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("{}: {cause}{}", path.display(), get_io_advice(cause))]
    Io { path: PathBuf, cause: io::Error },
    #[error(
        "{} is corrupt: {cause}; keep the data directory under another name, and start the node on an \
         empty one without `init`, so that it recovers from the other validators",
        path.display()
    )]
    Corrupt { path: PathBuf, cause: String },
    #[error("{} is damaged: {cause}. Copy the data directory again, or use another survivor's. If there is \
         none, start its node once, which keeps the intact records", path.display())]
    DamagedSource { path: PathBuf, cause: String },
    #[error(
        "{cause}. Use another survivor, or a genesis file that has the handover to epoch {epoch}"
    )]
    DamagedHandover { cause: String, epoch: u64 },
    #[error("{} holds a history that an earlier recovery abandoned; use another survivor", .0.display())]
    AbandonedSource(PathBuf),
    #[error("{} exists, but the replaced files need that name; move it away", .0.display())]
    KeptFilesExist(PathBuf),
    #[error("the data directory {} is in use by another process", .0.display())]
    InUse(PathBuf),
    #[error("{} already holds a validator's data, so it cannot be initialized", .0.display())]
    AlreadyInitialized(PathBuf),
    #[error("an earlier write to the block log failed")]
    PreviousFailure,
    #[error(
        "{} has format version {actual}, but this release reads versions up to {expected}; start the \
         release that wrote it",
        path.display()
    )]
    UnsupportedVersion { path: PathBuf, expected: u32, actual: u32 },
    #[error(
        "{} was written by an earlier release, and is unchanged. Stop every validator, and run \
         `proofledger migrate` as docs/guides/upgrading.md describes. If the others have migrated without \
         this one, keep the directory under another name, and start the node on an empty one",
        .0.display()
    )]
    EarlierRelease(PathBuf),
    #[error("{} belongs to chain {actual}, but genesis describes chain {expected}", path.display())]
    WrongChain { path: PathBuf, expected: Digest, actual: Digest },
    #[error("{} belongs to validator {actual}, but this is validator {expected}", path.display())]
    WrongValidator { path: PathBuf, expected: ValidatorId, actual: ValidatorId },
    #[error("{}: {cause}", path.display())]
    History { path: PathBuf, cause: HistoryError },
}

impl StorageError {
    /// Describes wrong or unreadable contents of a file. Any other error is returned.
    pub(crate) fn into_damage(self) -> Result<String> {
        match self {
            Self::Corrupt { path, cause } => Ok(format!("{} is corrupt: {cause}", path.display())),
            Self::Io { ref cause, .. }
                if cause.kind() == io::ErrorKind::NotFound || !get_io_advice(cause).is_empty() =>
            {
                Ok(self.to_string())
            }
            error => Err(error),
        }
    }
}

/// After a failed writeback, ext4 reports an I/O error for the unwritten blocks until the next mount.
fn get_io_advice(cause: &io::Error) -> &'static str {
    match cause.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error()) {
        true => "; if a sync has failed on this volume, unmount it and mount it again",
        false => "",
    }
}

pub(crate) type Result<T, E = StorageError> = std::result::Result<T, E>;

/// Runs `access` and attributes its error to `path`.
pub(crate) fn access_path<T>(path: &Path, access: impl FnOnce() -> io::Result<T>) -> Result<T> {
    access().map_err(|cause| StorageError::Io { path: resolve_display_path(path), cause })
}

pub(crate) fn report_corruption(path: &Path, cause: impl ToString) -> StorageError {
    StorageError::Corrupt { path: resolve_display_path(path), cause: cause.to_string() }
}

/// Runs `access` and attributes its error to the history database at `path`.
pub(crate) fn access_history<T>(
    path: &Path,
    access: impl FnOnce() -> Result<T, HistoryError>,
) -> Result<T> {
    access().map_err(|cause| StorageError::History { path: resolve_display_path(path), cause })
}
