//! Moves the data of a history that `recover` abandoned into a subdirectory.

use std::fs::{self, File};
use std::path::Path;

use proofledger_directory::resolve_display_path;
use tracing::warn;

use crate::Storage;
use crate::directory::{Directory, IDENTITY_FILE};
use crate::error::{Result, access_path};
use crate::import::remove_plan;

/// The subdirectory while it awaits the files, so that an interrupted move resumes.
pub const PENDING_DIRECTORY: &str = "abandoned.pending";
/// Its name afterwards is this prefix and a number.
const KEPT_PREFIX: &str = "abandoned-";

/// Returns whether `path` has the name of a subdirectory with moved data.
pub fn is_kept_directory(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(KEPT_PREFIX.as_bytes()))
}

impl Storage {
    /// Makes the next start move all data to `abandoned-N/`, and continue as with a lost disk.
    pub fn mark_abandoned(&self) -> Result<()> {
        let path = self.directory.path().join(PENDING_DIRECTORY);
        access_path(&path, || fs::create_dir_all(&path))?;
        self.directory.sync_entries()
    }
}

/// Does nothing unless [`Storage::mark_abandoned`] has marked `directory`.
pub fn move_abandoned_data(directory: &Directory) -> Result<()> {
    if !directory.contains_file(PENDING_DIRECTORY)? {
        return Ok(());
    }
    let pending_path = directory.path().join(PENDING_DIRECTORY);
    remove_plan(directory)?;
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
