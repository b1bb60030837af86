//! Moves the data of a history that a restart has abandoned into a subdirectory.

use std::fs::{self, File};
use std::path::Path;

use proofledger_directory::resolve_display_path;
use proofledger_types::{Handover, Round};
use tracing::warn;

use crate::Storage;
use crate::directory::{Directory, IDENTITY_FILE};
use crate::error::{Result, access_path};
use crate::handovers::save_handover;
use crate::log::Appender;
use crate::record_file::{RecordFile, RecordWriter};

/// The subdirectory while it awaits the files, so that an interrupted move resumes.
pub const PENDING_DIRECTORY: &str = "abandoned.pending";
/// The handovers with which the directory continues after the move.
const HANDOVERS_FILE: &str = "abandoned.successors";
/// While it exists, the log after the move gets a signing floor.
const UNSIGNED_FILE: &str = "abandoned.unsigned";
/// Its name afterwards is this prefix and a number.
const KEPT_PREFIX: &str = "abandoned-";

/// Returns whether `path` has the name of a subdirectory with moved data.
pub fn is_kept_directory(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(KEPT_PREFIX.as_bytes()))
}

/// Does nothing unless [`Storage::keep_signing_floor`] has marked `directory`, whose log `appender` writes.
pub fn restore_signing_floor(directory: &Directory, appender: &mut Appender) -> Result<()> {
    if directory.contains_file(UNSIGNED_FILE)? {
        // The file can also be left beside data that was never moved.
        if appender.get_signing_floor().is_none() {
            appender.set_signing_floor(Some(Round(0)))?;
            appender.sync_records()?;
        }
        let path = directory.path().join(UNSIGNED_FILE);
        access_path(&path, || fs::remove_file(&path))?;
        directory.sync_entries()?;
    }
    Ok(())
}

impl Storage {
    /// Makes the directory count as intact after [`Self::mark_abandoned`], if it does now. Its key must be
    /// no member in the continued history, so that it can have signed nothing there.
    pub fn keep_signing_floor(&self) -> Result<()> {
        if self.get_log_position().is_none() || self.is_copy() {
            return Ok(());
        }
        self.directory.create_file(&self.directory.path().join(UNSIGNED_FILE), |_| Ok(()))
    }

    /// Makes the next start move all data to `abandoned-N/`, and continue as with a lost disk that
    /// knows `handovers`. Without them, old messages could lead it into the abandoned history again.
    pub fn mark_abandoned(&self, handovers: &[Handover]) -> Result<()> {
        self.directory.create_file(&self.directory.path().join(HANDOVERS_FILE), |path| {
            let mut writer = RecordWriter::open(path, 0, 0)?;
            writer.append_record(&handovers)?;
            writer.sync_records()
        })?;
        let path = self.directory.path().join(PENDING_DIRECTORY);
        access_path(&path, || fs::create_dir_all(&path))?;
        self.directory.sync_entries()
    }
}

/// Does nothing unless [`Storage::mark_abandoned`] has marked `directory`.
pub fn move_abandoned_data(directory: &Directory) -> Result<()> {
    if directory.contains_file(PENDING_DIRECTORY)? {
        move_data_files(directory)?;
    }
    if directory.contains_file(HANDOVERS_FILE)? {
        let path = directory.path().join(HANDOVERS_FILE);
        // Data is left if the process ended before it had marked the directory.
        if directory.list_data_paths()?.is_empty() {
            let handovers: Vec<Handover> = RecordFile::open(path.clone(), 0)?.read_record(0)?.0;
            handovers.iter().try_for_each(|handover| save_handover(directory, handover))?;
        }
        access_path(&path, || fs::remove_file(&path))?;
    }
    Ok(())
}

fn move_data_files(directory: &Directory) -> Result<()> {
    let pending_path = directory.path().join(PENDING_DIRECTORY);
    for path in directory.list_data_paths()? {
        let name = path.file_name().expect("a data file has a name");
        access_path(&path, || fs::rename(&path, pending_path.join(name)))?;
    }
    let mut candidates =
        (1..).map(|number| directory.path().join(format!("{KEPT_PREFIX}{number}")));
    let kept_path = candidates.find(|path| !path.exists()).expect("the range is unbounded");
    access_path(&pending_path, || {
        fs::copy(directory.path().join(IDENTITY_FILE), pending_path.join(IDENTITY_FILE))?;
        File::open(pending_path.join(IDENTITY_FILE))?.sync_all()?;
        File::open(&pending_path)?.sync_all()
    })?;
    directory.sync_entries()?;
    access_path(&pending_path, || fs::rename(&pending_path, &kept_path))?;
    warn!(kept_path = %resolve_display_path(&kept_path).display(), "moved the data of an abandoned history");
    directory.sync_entries()
}
