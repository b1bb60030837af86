//! What `recover` of a release before 0.5.0 can have left in a data directory.

use std::fs;
use std::path::PathBuf;

use crate::directory::{Directory, IDENTITY_FILE, list_entries};
use crate::error::{Result, access_path};

const PLAN_FILE: &str = "recovery-plan";
/// The names of an imported copy while the old files are removed, and then while its own are moved.
const ACCEPTED_DIRECTORY: &str = "import.accepted";
const MOVING_DIRECTORY: &str = "import.moving";

/// Completes an interrupted import, if there is one. Meanwhile there is no identity file.
pub fn finish_import(directory: &Directory) -> Result<()> {
    let [accepted_path, moving_path] =
        [ACCEPTED_DIRECTORY, MOVING_DIRECTORY].map(|name| directory.path().join(name));
    if directory.contains_file(ACCEPTED_DIRECTORY)? {
        remove_named_file(directory, IDENTITY_FILE)?;
        remove_plan(directory)?;
        for path in directory.list_data_paths()? {
            access_path(&path, || fs::remove_file(&path))?;
        }
        directory.sync_entries()?;
        access_path(&accepted_path, || fs::rename(&accepted_path, &moving_path))?;
        directory.sync_entries()?;
    }
    if directory.contains_file(MOVING_DIRECTORY)? {
        let mut paths: Vec<PathBuf> = list_entries(&moving_path)?;
        paths.sort_by_key(|path| path.ends_with(IDENTITY_FILE));
        for path in paths {
            let name = path.file_name().expect("an entry has a name");
            access_path(&path, || fs::rename(&path, directory.path().join(name)))?;
            directory.sync_entries()?;
        }
        access_path(&moving_path, || fs::remove_dir(&moving_path))?;
        directory.sync_entries()?;
    }
    Ok(())
}

/// Returns whether the log is an imported one, under which its validator has not signed yet.
pub fn has_plan(directory: &Directory) -> Result<bool> {
    directory.contains_file(PLAN_FILE)
}

pub fn remove_plan(directory: &Directory) -> Result<()> {
    remove_named_file(directory, PLAN_FILE)
}

fn remove_named_file(directory: &Directory, name: &str) -> Result<()> {
    if directory.contains_file(name)? {
        let path = directory.path().join(name);
        access_path(&path, || fs::remove_file(&path))?;
        directory.sync_entries()?;
    }
    Ok(())
}
