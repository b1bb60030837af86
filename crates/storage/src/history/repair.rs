//! Opens the history database, and replaces a damaged one with one that has its intact records.
//!
//! The replay of the log restores the records after the latest snapshot, and backfill the others.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use proofledger_directory::resolve_display_path;
use proofledger_types::CheckpointIndex;
use redb::{Database, ReadableDatabase};
use tracing::{error, info};

use super::checksummed_file::{
    ChecksummedFile, distrust_checksums, get_checksum_path, get_suspect_path, is_damage,
    retry_read, write_checksums,
};
use super::hash_chain::{check_inherited_links, check_links};
use super::read_only_file::ReadOnlyFile;
use super::salvage::salvage_records;
use super::schema::check_tables;
use super::{History, Result};
use crate::HistoryError;

/// The operating system caches the file too, so a miss costs only two system calls.
pub const CACHE_BYTES: usize = 8 << 20;
/// Every start reads a file up to this size. In a larger one, the first read of a page finds damage.
const MAX_SCANNED_BYTES: u64 = 256 << 20;

pub fn open_database(path: &Path) -> Result<Database> {
    if has_usable_checksums(path).unwrap_or(false) {
        match open_checksummed(path) {
            Err(error) if error.is_damage() => {}
            result => return result,
        }
    }
    match check_database(path) {
        Err(cause) if cause.is_damage() => replace_database(path, &cause),
        result => result,
    }?;
    let checksum_path = get_checksum_path(path);
    let partial_path = checksum_path.with_added_extension("partial");
    let file = File::create(&partial_path)?;
    write_checksums(path, &file)?;
    file.sync_data()?;
    fs::rename(partial_path, checksum_path)?;
    // The file exists only after a crash or damage, and a later repair replaces it.
    let _ = fs::remove_file(get_suspect_path(path));
    File::open(path.with_file_name("."))?.sync_all()?;
    open_checksummed(path)
}

/// The damaged file stays at `path` until its copy is complete, so the next start repeats an
/// interrupted copy.
fn replace_database(path: &Path, cause: &HistoryError) -> Result<()> {
    let first_index = match *cause {
        // Every page has passed the check, which may have rewritten some.
        HistoryError::Fork(index) => {
            write_checksums(path, File::create(get_suspect_path(path))?)?;
            index + 1
        }
        _ => CheckpointIndex(1),
    };
    let partial_path = path.with_added_extension("partial");
    File::create(&partial_path)?;
    let history =
        History::from_database(create_database(&partial_path)?, &partial_path).create_tables()?;
    let record_count = salvage_records(path, &get_suspect_path(path), first_index, &history)?;
    history.database.close()?;
    keep_database(path, cause, |kept_path| fs::hard_link(path, kept_path))?;
    fs::rename(partial_path, path)?;
    // The checksums of the copy must not become durable beside the damaged file.
    File::open(path.with_file_name("."))?.sync_all()?;
    info!(record_count, "copied the intact records of the damaged history");
    Ok(())
}

fn create_database(path: &Path) -> Result<Database> {
    Ok(Database::builder().set_cache_size(CACHE_BYTES).create(path)?)
}

fn open_checksummed(path: &Path) -> Result<Database> {
    let file = ChecksummedFile::open(path)?;
    let database = Database::builder().set_cache_size(CACHE_BYTES).create_with_backend(file)?;
    check_inherited_links(&database)?;
    Ok(database)
}

fn has_usable_checksums(path: &Path) -> io::Result<bool> {
    if path.metadata()?.len() > MAX_SCANNED_BYTES {
        return get_checksum_path(path).try_exists();
    }
    let (expected, mut actual) = (fs::read(get_checksum_path(path))?, Vec::new());
    write_checksums(path, &mut actual)?;
    Ok(actual == expected)
}

/// Checks every page against redb's own hash tree, every row against its checksum, and the hash
/// chain. It creates the database if there is none.
pub fn check_database(path: &Path) -> Result<()> {
    // The check rewrites pages without their checksums.
    distrust_checksums(path)?;
    if let Ok(mut file) = File::open(path) {
        let byte_count = file.metadata()?.len();
        info!(path = %resolve_display_path(path).display(), byte_count, "checking the whole history database");
        // A read error of redb cannot be told from a write error, which is no reason to replace it.
        let mut buffer = vec![0; 1 << 20];
        while retry_read(|| file.read(&mut buffer))? > 0 {}
    }
    let mut builder = Database::builder();
    let database =
        builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true).create(path)?;
    check_rows(&database)?;
    Ok(database.close()?)
}

pub fn open_read_only(path: &Path) -> Result<Database> {
    let file = ReadOnlyFile::open(path, &get_checksum_path(path))?;
    file.check_header()?;
    let mut builder = Database::builder();
    builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
    let database = builder.create_with_backend(file)?;
    check_rows(&database).map(|()| database)
}

fn check_rows(database: &Database) -> Result<()> {
    check_tables(&database.begin_read()?)?;
    check_links(&database.begin_read()?)
}

pub fn iter_damaged_paths(path: &Path) -> impl Iterator<Item = PathBuf> {
    (1..).map(|number| path.with_added_extension(format!("damaged-{number}")))
}

/// Renames the file and keeps it, because no other validator may have its records.
pub fn quarantine_database(path: &Path, cause: &HistoryError) -> io::Result<()> {
    keep_database(path, cause, |kept_path| fs::rename(path, kept_path))
}

/// Calls `create_entry` with the next free name for a damaged file, and syncs the directory.
fn keep_database(
    path: &Path,
    cause: &HistoryError,
    create_entry: impl FnOnce(&Path) -> io::Result<()>,
) -> io::Result<()> {
    let kept_path = iter_damaged_paths(path).find(|path| !path.exists());
    let kept_path = kept_path.expect("the range is unbounded");
    create_entry(&kept_path)?;
    File::open(path.with_file_name("."))?.sync_all()?;
    error!(
        %cause,
        kept_path = %resolve_display_path(&kept_path).display(),
        "the history database is damaged; rebuilding it from the log and the other validators"
    );
    Ok(())
}

impl HistoryError {
    pub(crate) fn is_damage(&self) -> bool {
        let Self::Database(error) = self else {
            return matches!(self, Self::Corrupt { .. } | Self::Fork(_));
        };
        match &**error {
            redb::Error::Io(cause) => is_damage(cause),
            error => matches!(error, redb::Error::Corrupted(_) | redb::Error::UpgradeRequired(_)),
        }
    }
}
