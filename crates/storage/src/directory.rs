//! The data directory: its lock, its identity and its numbered files.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{Digest, ValidatorIndex};

use crate::StorageError;
use crate::error::{Result, access_path, report_corruption};
use crate::record_file::{RecordFile, RecordWriter};

/// The version of every format in the directory.
const FORMAT_VERSION: u32 = 1;
const IDENTITY_FILE: &str = "identity";
pub const HISTORY_FILE: &str = "history.redb";
pub const SEGMENT_EXTENSION: &str = "segment";
pub const SNAPSHOT_EXTENSION: &str = "snapshot";
/// Marks a file that is renamed when it is complete.
const PARTIAL_EXTENSION: &str = "partial";

#[derive(BorshSerialize, BorshDeserialize)]
struct Identity {
    chain_id: Digest,
    validator: ValidatorIndex,
    checksum_seed: u64,
}

/// An exclusive lock on an open directory.
struct DirectoryLock(File);

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        // Closing does not release the lock while a forked child has a copy of the descriptor.
        let _ = self.0.unlock();
    }
}

/// A data directory that this process has locked.
pub struct Directory {
    path: PathBuf,
    lock: DirectoryLock,
    checksum_seed: u64,
    written_bytes: AtomicU64,
}

impl Directory {
    /// Locks the directory, creating it if necessary. Also returns whether it held no data.
    pub fn open(path: &Path, chain_id: Digest, validator: ValidatorIndex) -> Result<(Self, bool)> {
        let file = access_path(path, || fs::create_dir_all(path).and_then(|()| File::open(path)))?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => return Err(StorageError::InUse(path.to_owned())),
            outcome => access_path(path, || Ok(outcome?))?,
        }
        let (path, lock) = (path.to_owned(), DirectoryLock(file));
        let mut directory = Self { path, lock, checksum_seed: 0, written_bytes: AtomicU64::new(0) };
        let is_new = !directory.contains_file(IDENTITY_FILE)?;
        if is_new {
            let checksum_seed = rand::random();
            directory.write_identity(&Identity { chain_id, validator, checksum_seed })?;
        }
        directory.checksum_seed = directory.read_identity(chain_id, validator)?.checksum_seed;
        for number in directory.list_files(PARTIAL_EXTENSION)? {
            directory.remove_file(number, PARTIAL_EXTENSION)?;
        }
        directory.sync_entries()?;
        Ok((directory, is_new))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes.load(Ordering::Relaxed)
    }

    pub fn add_written_bytes(&self, byte_count: u64) {
        self.written_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }

    pub fn measure_used_bytes(&self) -> Result<u64> {
        let entries = access_path(&self.path, || fs::read_dir(&self.path))?;
        // A file can be pruned after it is listed.
        Ok(entries.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len())).sum())
    }

    pub fn contains_file(&self, name: &str) -> Result<bool> {
        access_path(&self.path, || self.path.join(name).try_exists())
    }

    pub fn get_file_path(&self, number: u64, extension: &str) -> PathBuf {
        self.path.join(format!("{number:010}.{extension}"))
    }

    pub fn get_file_seed(&self, number: u64) -> u64 {
        self.checksum_seed ^ number
    }

    pub fn open_file(&self, number: u64, extension: &str) -> Result<RecordFile> {
        RecordFile::open(self.get_file_path(number, extension), self.get_file_seed(number))
    }

    /// Returns the numbers of the files with `extension`, in ascending order.
    pub fn list_files(&self, extension: &str) -> Result<Vec<u64>> {
        let parse_number =
            |name: &str| name.strip_suffix(extension)?.strip_suffix('.')?.parse::<u64>().ok();
        access_path(&self.path, || {
            let mut numbers = Vec::new();
            for entry in fs::read_dir(&self.path)? {
                numbers.extend(entry?.file_name().to_str().and_then(parse_number));
            }
            numbers.sort_unstable();
            Ok(numbers)
        })
    }

    /// Removes a file durably, so that a power loss cannot reorder removals.
    pub fn remove_file(&self, number: u64, extension: &str) -> Result<()> {
        let path = self.get_file_path(number, extension);
        access_path(&path, || fs::remove_file(&path))?;
        self.sync_entries()
    }

    /// Creates the file at `path` atomically. `write` must create and sync the file that it is given.
    pub fn create_file(
        &self,
        path: &Path,
        write: impl FnOnce(PathBuf) -> Result<()>,
    ) -> Result<()> {
        let partial_path = path.with_extension(PARTIAL_EXTENSION);
        access_path(&partial_path, || File::create(&partial_path))?;
        write(partial_path.clone())?;
        access_path(path, || fs::rename(partial_path, path))?;
        self.sync_entries()
    }

    pub fn sync_entries(&self) -> Result<()> {
        access_path(&self.path, || self.lock.0.sync_all())
    }

    fn write_identity(&self, identity: &Identity) -> Result<()> {
        if self.contains_file(HISTORY_FILE)? || !self.list_files(SEGMENT_EXTENSION)?.is_empty() {
            return Err(report_corruption(&self.path, "it holds data but no identity file"));
        }
        let parent = self.path.join("..");
        access_path(&parent, || File::open(&parent)?.sync_all())?;
        self.create_file(&self.path.join(IDENTITY_FILE), |path| {
            let mut writer = RecordWriter::open(path, 0, 0)?;
            writer.append_record(&FORMAT_VERSION)?;
            writer.append_record(identity)?;
            writer.sync_records()
        })
    }

    fn read_identity(&self, chain_id: Digest, validator: ValidatorIndex) -> Result<Identity> {
        let path = self.path.clone();
        let file = RecordFile::open(path.join(IDENTITY_FILE), 0)?;
        let (actual, offset) = file.read_record(0)?;
        if actual != FORMAT_VERSION {
            return Err(StorageError::UnsupportedVersion {
                path,
                expected: FORMAT_VERSION,
                actual,
            });
        }
        match file.read_record(offset)?.0 {
            Identity { chain_id: actual, .. } if actual != chain_id => {
                Err(StorageError::WrongChain { path, expected: chain_id, actual })
            }
            Identity { validator: actual, .. } if actual != validator => {
                Err(StorageError::WrongValidator { path, expected: validator, actual })
            }
            identity => Ok(identity),
        }
    }
}
