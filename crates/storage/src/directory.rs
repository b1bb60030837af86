//! The data directory: its lock, its identity and its numbered files.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_directory::{LockedDirectory, create_directory, resolve_display_path};
use proofledger_types::{Digest, ValidatorId};

use crate::StorageError;
use crate::abandoned::{PENDING_DIRECTORY, is_kept_directory, move_abandoned_data};
use crate::error::{Result, access_path, report_corruption};
use crate::import::finish_import;
use crate::pacing::Pacing;
use crate::page_cache::sync_and_evict;
use crate::record_file::{RecordFile, RecordWriter};
use crate::replacement::{STAGING_DIRECTORY, finish_replacement};
use crate::stamp::STAMP_FILE;

/// The format version of every directory that this release runs on. `migrate` and `recover` read the
/// earlier ones.
const FORMAT_VERSION: u32 = 5;
pub const IDENTITY_FILE: &str = "identity";
pub const HISTORY_FILE: &str = "history.redb";
pub const CHECKSUM_EXTENSION: &str = "checksums";
/// That of the checksums of a history that awaits its repair.
pub const SUSPECT_EXTENSION: &str = "suspect";
pub const CUTOFFS_EXTENSION: &str = "cutoffs";
pub const HANDOVER_EXTENSION: &str = "handover";
pub const RESTART_EXTENSION: &str = "restart";
pub const SEGMENT_EXTENSION: &str = "segment";
pub const SYNCED_END_EXTENSION: &str = "synced";
pub const SNAPSHOT_EXTENSION: &str = "snapshot";
/// That of a snapshot's segment.
pub const STATE_EXTENSION: &str = "state";
/// Added to the name of a file while it is being written or removed, or awaits reuse.
pub const PARTIAL_EXTENSION: &str = "partial";
/// Freeing blocks occupies the disk if the file system discards them, so it is done in steps.
const REMOVAL_UNIT_BYTES: u64 = 1 << 20;

pub fn list_entries(directory: &Path) -> Result<Vec<PathBuf>> {
    access_path(directory, || fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect())
}

/// Returns the number in the name of a file of records.
fn parse_number(path: &Path) -> Option<u64> {
    path.file_stem()?.to_str()?.parse().ok()
}

pub fn remove_in_steps(path: &Path) -> Result<()> {
    truncate_in_steps(path, REMOVAL_UNIT_BYTES)?;
    access_path(path, || fs::remove_file(path))
}

/// Shortens the file at `path` to at most `max_bytes`.
pub fn truncate_in_steps(path: &Path, max_bytes: u64) -> Result<()> {
    access_path(path, || {
        let file = File::options().write(true).open(path)?;
        let Some(excess_bytes @ 1..) = file.metadata()?.len().checked_sub(max_bytes) else {
            return Ok(());
        };
        let pacing = Pacing::new(excess_bytes, REMOVAL_UNIT_BYTES);
        for step_count in (1..pacing.step_count).rev() {
            pacing.run_step(|| file.set_len(max_bytes + step_count * pacing.step_bytes))?;
        }
        file.set_len(max_bytes)
    })
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Identity {
    /// It has a record of its own, which every release can read.
    #[borsh(skip)]
    format_version: u32,
    chain_id: Digest,
    validator: ValidatorId,
    checksum_seed: u64,
}

impl Identity {
    fn read_file(directory: &Path) -> Result<Self> {
        let file = RecordFile::open(directory.join(IDENTITY_FILE), 0)?;
        let (actual, offset) = file.read_record(0)?;
        if !(1..=FORMAT_VERSION).contains(&actual) {
            return Err(StorageError::UnsupportedVersion {
                path: resolve_display_path(directory),
                expected: FORMAT_VERSION,
                actual,
            });
        }
        Ok(Self { format_version: actual, ..file.read_record(offset)?.0 })
    }

    fn read_expected(directory: &Path, chain_id: Digest, validator: ValidatorId) -> Result<Self> {
        let path = resolve_display_path(directory);
        match Self::read_file(directory)? {
            Self { chain_id: actual, .. } if actual != chain_id => {
                Err(StorageError::WrongChain { path, expected: chain_id, actual })
            }
            Self { validator: actual, .. } if actual != validator => {
                Err(StorageError::WrongValidator { path, expected: validator, actual })
            }
            identity => Ok(identity),
        }
    }

    /// Also refuses the format of an earlier release.
    fn read_current(directory: &Path, chain_id: Digest, validator: ValidatorId) -> Result<Self> {
        let identity = Self::read_expected(directory, chain_id, validator)?;
        if identity.format_version < FORMAT_VERSION {
            return Err(StorageError::EarlierRelease(resolve_display_path(directory)));
        }
        Ok(identity)
    }
}

fn lock_directory(location: &Path) -> Result<LockedDirectory> {
    match LockedDirectory::try_lock(location) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => {
            Err(StorageError::InUse(location.to_owned()))
        }
        outcome => access_path(location, || outcome),
    }
}

/// Removes a subdirectory when it is dropped. The next start removes one that is left.
struct StagingGuard {
    /// It keeps the subdirectory's path valid.
    parent: Arc<LockedDirectory>,
    name: &'static str,
    is_kept: bool,
}

impl StagingGuard {
    fn new(parent: &Arc<LockedDirectory>, name: &'static str) -> Self {
        Self { parent: parent.clone(), name, is_kept: false }
    }

    fn get_path(&self) -> PathBuf {
        self.parent.path().join(self.name)
    }
}

impl Drop for StagingGuard {
    fn drop(&mut self) {
        if !self.is_kept {
            let _ = fs::remove_dir_all(self.get_path());
        }
    }
}

/// A data directory that this process has locked.
pub struct Directory {
    lock: Arc<LockedDirectory>,
    checksum_seed: u64,
    written_bytes: AtomicU64,
    staging_guard: Option<StagingGuard>,
}

impl Directory {
    /// Locks the directory, creating it if necessary. Also returns whether it held no data.
    pub fn open(path: &Path, chain_id: Digest, validator: ValidatorId) -> Result<(Self, bool)> {
        access_path(path, || create_directory(path))?;
        let mut directory = Self::lock(path)?;
        finish_import(&directory)?;
        finish_replacement(&directory)?;
        let is_new = !directory.contains_file(IDENTITY_FILE)?;
        if is_new {
            let checksum_seed = rand::random();
            directory.initialize_identity(&Identity {
                format_version: FORMAT_VERSION,
                chain_id,
                validator,
                checksum_seed,
            })?;
        }
        let identity = Identity::read_current(directory.path(), chain_id, validator)?;
        directory.checksum_seed = identity.checksum_seed;
        for path in directory.list_paths(PARTIAL_EXTENSION)? {
            access_path(&path, || fs::remove_file(&path))?;
        }
        drop(StagingGuard::new(&directory.lock, STAGING_DIRECTORY));
        move_abandoned_data(&directory)?;
        directory.sync_entries()?;
        directory.discard_cached_pages()?;
        Ok((directory, is_new))
    }

    /// Locks a directory of any format version, and returns it with its validator unless it is empty.
    pub fn open_unchanged(path: &Path, chain_id: Digest) -> Result<(Self, Option<ValidatorId>)> {
        let mut directory = Self::lock(path)?;
        finish_import(&directory)?;
        finish_replacement(&directory)?;
        if directory.contains_file(PENDING_DIRECTORY)? {
            return Err(StorageError::AbandonedSource(resolve_display_path(directory.path())));
        }
        if !directory.contains_file(IDENTITY_FILE)? {
            return directory.check_emptiness().map(|()| (directory, None));
        }
        let identity = directory.read_identity(chain_id, Self::read_owner(directory.path())?)?;
        directory.checksum_seed = identity.checksum_seed;
        directory.discard_cached_pages()?;
        Ok((directory, Some(identity.validator)))
    }

    /// Returns an empty temporary subdirectory with the latest format version and a new checksum seed.
    pub fn create_staging_directory(
        &self,
        chain_id: Digest,
        validator: ValidatorId,
    ) -> Result<Self> {
        if self.contains_file(IDENTITY_FILE)? {
            self.read_identity(chain_id, validator)?;
        }
        drop(StagingGuard::new(&self.lock, STAGING_DIRECTORY));
        let (format_version, checksum_seed) = (FORMAT_VERSION, rand::random());
        let identity = Identity { format_version, chain_id, validator, checksum_seed };
        Self::create_staging(&self.lock, STAGING_DIRECTORY, &identity)
    }

    /// Replaces the identity with that of `staged`, which from then on outlasts a failure.
    pub fn adopt_identity(&self, mut staged: Self) -> Result<()> {
        let identity = Identity::read_file(staged.path())?;
        self.verify_location()?;
        if let Some(guard) = &mut staged.staging_guard {
            guard.is_kept = true;
        }
        self.write_identity(&identity)
    }

    /// Returns whether the directory at `path` exists and has this one's identity.
    pub fn has_identity_of(&self, path: &Path) -> Result<bool> {
        let read_file = |directory: &Path| {
            let path = directory.join(IDENTITY_FILE);
            access_path(&path, || path.try_exists()?.then(|| fs::read(&path)).transpose())
        };
        let other = read_file(path)?;
        Ok(other.is_some() && other == read_file(self.path())?)
    }

    fn lock(location: &Path) -> Result<Self> {
        Ok(Self {
            lock: Arc::new(lock_directory(location)?),
            checksum_seed: 0,
            written_bytes: AtomicU64::new(0),
            staging_guard: None,
        })
    }

    /// Fails if the next start would not find this directory. Every batch of writes begins with it.
    pub fn verify_location(&self) -> Result<()> {
        access_path(self.lock.location(), || self.lock.verify_location())
    }

    /// The files of a recent copy, or of a process whose sync has failed, may not be durable.
    fn discard_cached_pages(&self) -> Result<()> {
        let mut paths = self.list_data_paths()?;
        paths.push(self.path().join(IDENTITY_FILE));
        paths.iter().try_for_each(|path| access_path(path, || sync_and_evict(path)))
    }

    fn create_staging(
        parent: &Arc<LockedDirectory>,
        name: &'static str,
        identity: &Identity,
    ) -> Result<Self> {
        let guard = StagingGuard::new(parent, name);
        let mut directory = Self::open(&guard.get_path(), identity.chain_id, identity.validator)?.0;
        directory.write_identity(identity)?;
        (directory.checksum_seed, directory.staging_guard) = (identity.checksum_seed, Some(guard));
        Ok(directory)
    }

    /// Returns the validator that the directory at `path` belongs to.
    pub fn read_owner(path: &Path) -> Result<ValidatorId> {
        Ok(Identity::read_file(path)?.validator)
    }

    pub fn check_identity(path: &Path, chain_id: Digest, validator: ValidatorId) -> Result<bool> {
        if !access_path(path, || path.join(IDENTITY_FILE).try_exists())? {
            return Ok(false);
        }
        Identity::read_current(path, chain_id, validator).map(|_| true)
    }

    /// Names the owner of a directory that was created before its validator had an identifier.
    pub fn assign_owner(&self, validator: ValidatorId) -> Result<()> {
        self.write_identity(&Identity { validator, ..Identity::read_file(self.path())? })
    }

    /// Returns the paths of the history and its checksums, if they exist.
    pub fn list_history_paths(&self) -> Result<Vec<PathBuf>> {
        let mut paths =
            [self.list_paths(CHECKSUM_EXTENSION)?, self.list_paths(SUSPECT_EXTENSION)?].concat();
        paths.extend(self.contains_file(HISTORY_FILE)?.then(|| self.path().join(HISTORY_FILE)));
        Ok(paths)
    }

    pub fn list_data_paths(&self) -> Result<Vec<PathBuf>> {
        let mut paths = self.list_history_paths()?;
        paths.extend(self.contains_file(STAMP_FILE)?.then(|| self.path().join(STAMP_FILE)));
        for extension in [
            SEGMENT_EXTENSION,
            SYNCED_END_EXTENSION,
            SNAPSHOT_EXTENSION,
            STATE_EXTENSION,
            HANDOVER_EXTENSION,
            CUTOFFS_EXTENSION,
            RESTART_EXTENSION,
        ] {
            paths.extend(self.list_paths(extension)?);
        }
        Ok(paths)
    }

    /// It names the locked directory whatever happens to its location. Messages need
    /// [`resolve_display_path`].
    pub fn path(&self) -> &Path {
        self.lock.path()
    }

    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes.load(Ordering::Relaxed)
    }

    pub fn add_written_bytes(&self, byte_count: u64) {
        self.written_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }

    pub fn measure_used_bytes(&self) -> Result<u64> {
        let paths = list_entries(self.path())?;
        let kept_paths = paths.iter().filter(|path| is_kept_directory(path));
        // A file can be pruned, or a subdirectory deleted, after it is listed.
        let abandoned_paths = kept_paths.flat_map(|path| list_entries(path).unwrap_or_default());
        let all_paths = abandoned_paths.chain(paths.iter().cloned());
        Ok(all_paths.filter_map(|path| Some(path.symlink_metadata().ok()?.len())).sum())
    }

    /// Returns the bytes that the volume has free for an unprivileged user.
    pub fn measure_free_bytes(&self) -> Result<u64> {
        let volume = access_path(self.path(), || Ok(rustix::fs::fstatvfs(self.lock.file())?))?;
        Ok(volume.f_bavail.saturating_mul(volume.f_frsize))
    }

    pub fn contains_file(&self, name: &str) -> Result<bool> {
        access_path(self.path(), || self.path().join(name).try_exists())
    }

    pub fn get_file_path(&self, number: u64, extension: &str) -> PathBuf {
        self.path().join(format!("{number:010}.{extension}"))
    }

    pub fn get_file_seed(&self, number: u64) -> u64 {
        self.checksum_seed ^ number
    }

    pub fn open_file(&self, number: u64, extension: &str) -> Result<RecordFile> {
        RecordFile::open(self.get_file_path(number, extension), self.get_file_seed(number))
    }

    /// Returns the numbers of the files with `extension`, in ascending order.
    pub fn list_files(&self, extension: &str) -> Result<Vec<u64>> {
        let mut numbers: Vec<_> =
            self.list_paths(extension)?.iter().filter_map(|path| parse_number(path)).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// Removes a file slowly and durably. A power loss cannot reorder removals.
    pub fn remove_file(&self, number: u64, extension: &str) -> Result<()> {
        remove_in_steps(&self.retire_file(number, extension)?)
    }

    /// Durably gives a file a name under which the next start removes it, and returns that path.
    pub fn retire_file(&self, number: u64, extension: &str) -> Result<PathBuf> {
        let path = self.get_file_path(number, extension);
        let partial_path = path.with_added_extension(PARTIAL_EXTENSION);
        access_path(&path, || fs::rename(&path, &partial_path))?;
        self.sync_entries()?;
        Ok(partial_path)
    }

    /// Creates the file at `path` atomically. `write` must create and sync the file that it is given.
    pub fn create_file(
        &self,
        path: &Path,
        write: impl FnOnce(PathBuf) -> Result<()>,
    ) -> Result<()> {
        let partial_path = path.with_added_extension(PARTIAL_EXTENSION);
        access_path(&partial_path, || File::create(&partial_path))?;
        write(partial_path.clone())?;
        access_path(path, || fs::rename(partial_path, path))?;
        self.sync_entries()
    }

    pub fn sync_entries(&self) -> Result<()> {
        crate::emulated_delay::delay_sync();
        access_path(self.path(), || self.lock.sync_entries())
    }

    fn list_paths(&self, extension: &str) -> Result<Vec<PathBuf>> {
        let mut paths = list_entries(self.path())?;
        paths.retain(|path| path.extension() == Some(extension.as_ref()));
        Ok(paths)
    }

    fn initialize_identity(&self, identity: &Identity) -> Result<()> {
        self.check_emptiness().and_then(|()| self.write_identity(identity))
    }

    /// Fails if a directory without an identity file holds data.
    fn check_emptiness(&self) -> Result<()> {
        if self.contains_file(HISTORY_FILE)? || !self.list_files(SEGMENT_EXTENSION)?.is_empty() {
            return Err(report_corruption(self.path(), "it holds data but no identity file"));
        }
        Ok(())
    }

    fn write_identity(&self, identity: &Identity) -> Result<()> {
        self.create_file(&self.path().join(IDENTITY_FILE), |path| {
            let mut writer = RecordWriter::open(path, 0, 0)?;
            writer.append_record(&identity.format_version)?;
            writer.append_record(identity)?;
            writer.sync_records()
        })
    }

    fn read_identity(&self, chain_id: Digest, validator: ValidatorId) -> Result<Identity> {
        Identity::read_expected(self.path(), chain_id, validator)
    }
}
