//! Replaces the data of a stopped validator with the state of a restart, and keeps the old files.
//!
//! The new data is built in a subdirectory, under a new identity. Writing that identity over the old
//! one is the atomic step: before it the directory is unchanged, and after it every earlier release
//! refuses the directory and the next opening completes the replacement.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use proofledger_directory::resolve_display_path;
use proofledger_types::{Chain, CheckpointIndex, Handover, Round, ValidatorId};
use proofledger_validator::{ArchiveCommand, LogCommand, PendingRestart};

use crate::directory::{Directory, IDENTITY_FILE, list_entries};
use crate::error::{Result, access_history, access_path};
use crate::import::remove_plan;
use crate::pending_restart::save_pending_restart;
use crate::{LogWriter, StoppedDirectory, Storage, StorageError};

/// The subdirectory with the new data, until the old files have been moved aside.
pub const STAGING_DIRECTORY: &str = "restart.staging";
/// Its name while its own files are moved.
const MOVING_DIRECTORY: &str = "restart.moving";
const KEPT_PREFIX: &str = "before-restart-";

/// Returns the name of the subdirectory with the files from before the restart of `generation`.
pub fn get_kept_name(generation: u32) -> String {
    format!("{KEPT_PREFIX}{generation}")
}

/// Returns whether `path` has a name from [`get_kept_name`].
pub fn is_replaced_directory(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(KEPT_PREFIX))
}

/// The new data of a directory. Dropping it leaves the directory unchanged.
pub struct Replacement {
    storage: Arc<Storage>,
    writer: LogWriter,
    parent: Arc<Directory>,
    last_certificate_index: CheckpointIndex,
}

impl StoppedDirectory {
    /// Starts new data for `validator`, with an empty log and a copy of the history through `last_index`.
    pub fn stage_replacement(
        &self,
        chain: &Chain,
        validator: ValidatorId,
        last_index: CheckpointIndex,
    ) -> Result<Replacement> {
        let staged = self.directory.create_staging_directory(chain.id(), validator)?;
        let path = self.copy_history(staged.path())?;
        let (storage, writer) = Storage::open_directory(staged, chain, 0)?;
        let last_certificate_index = access_history(&path, || {
            let last_certificate_index = storage.history().find_last_certificate_index()?;
            let mut history_writer = storage.history().begin_write()?;
            history_writer.remove_records_from(last_index + 1)?;
            history_writer.commit().map(|()| last_certificate_index)
        })?;
        Ok(Replacement { storage, writer, parent: self.directory.clone(), last_certificate_index })
    }
}

impl Replacement {
    /// The caller completes its history.
    pub fn storage(&self) -> &Storage {
        &self.storage
    }

    /// The highest index of a certificate in the old history.
    pub fn last_certificate_index(&self) -> CheckpointIndex {
        self.last_certificate_index
    }

    /// Stores `restart` and the `handovers` before it, and replaces the directory's data. With
    /// `is_disk_lost`, the validator may have signed after this restart, so it recovers from its peers.
    pub fn install(
        self,
        handovers: impl Iterator<Item = Handover>,
        restart: &PendingRestart,
        is_disk_lost: bool,
    ) -> Result<()> {
        let Self { storage, mut writer, parent, .. } = self;
        let kept_name = get_kept_name(restart.record.checkpoint.get_incarnation().generation);
        if parent.contains_file(&kept_name)? {
            let path = resolve_display_path(&parent.path().join(kept_name));
            return Err(StorageError::KeptFilesExist(path));
        }
        let floor = LogCommand::SetSigningFloor((!is_disk_lost).then_some(Round(0)));
        let handovers = handovers.map(|handover| LogCommand::SaveHandover(handover.into()));
        writer.execute(handovers.chain([floor, LogCommand::Sync]))?;
        storage.archive(vec![ArchiveCommand::Sync])?;
        save_pending_restart(&storage.directory, restart)?;
        storage.write_stamp()?;
        drop(writer);
        let staged =
            Arc::into_inner(storage).expect("the writer has been dropped").into_directory();
        let staged = Arc::into_inner(staged).expect("the storage has been dropped");

        let kept_path = staged.path().join(kept_name);
        access_path(&kept_path, || fs::create_dir(&kept_path))?;
        if parent.contains_file(IDENTITY_FILE)? {
            let path = kept_path.join(IDENTITY_FILE);
            access_path(&path, || fs::copy(parent.path().join(IDENTITY_FILE), &path))?;
        }
        let mut paths = [list_entries(&kept_path)?, list_entries(staged.path())?].concat();
        paths.extend([staged.path(), parent.path()].map(Path::to_owned));
        paths.iter().try_for_each(|path| sync_path(path))?;
        parent.adopt_identity(staged)?;
        finish_replacement(&parent)
    }
}

/// Completes a replacement whose identity `directory` has adopted, if there is one.
pub fn finish_replacement(directory: &Directory) -> Result<()> {
    let [staging_path, moving_path] =
        [STAGING_DIRECTORY, MOVING_DIRECTORY].map(|name| directory.path().join(name));
    if directory.has_identity_of(&staging_path)? {
        let entries = list_entries(&staging_path)?;
        let kept_path = entries.into_iter().find(|path| is_replaced_directory(path));
        let kept_path =
            kept_path.expect("the identity is adopted after the subdirectory's creation");
        remove_plan(directory)?;
        move_entries(directory.list_data_paths()?, directory.path(), &kept_path)?;
        access_path(&staging_path, || fs::rename(&staging_path, &moving_path))?;
        directory.sync_entries()?;
    }
    if directory.contains_file(MOVING_DIRECTORY)? {
        move_entries(list_entries(&moving_path)?, &moving_path, directory.path())?;
        access_path(&moving_path, || fs::remove_dir(&moving_path))?;
        directory.sync_entries()?;
    }
    Ok(())
}

/// Durably moves `paths`, which are in the directory `source`, to the directory `target`.
fn move_entries(paths: Vec<PathBuf>, source: &Path, target: &Path) -> Result<()> {
    for path in paths {
        let name = path.file_name().expect("an entry has a name");
        access_path(&path, || fs::rename(&path, target.join(name)))?;
    }
    sync_path(target).and_then(|()| sync_path(source))
}

fn sync_path(path: &Path) -> Result<()> {
    access_path(path, || File::open(path)?.sync_all())
}
