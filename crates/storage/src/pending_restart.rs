//! The file with the last manifest that `migrate` or `recover` has applied to the directory.

use proofledger_validator::PendingRestart;

use crate::directory::{Directory, RESTART_EXTENSION};
use crate::error::Result;
use crate::record_file::RecordWriter;

pub fn save_pending_restart(directory: &Directory, restart: &PendingRestart) -> Result<()> {
    directory.create_file(&directory.get_file_path(0, RESTART_EXTENSION), |path| {
        let mut writer = RecordWriter::open(path, directory.get_file_seed(0), 0)?;
        writer.append_record(restart)?;
        writer.sync_records()
    })
}

pub fn read_pending_restart(directory: &Directory) -> Result<Option<PendingRestart>> {
    if directory.list_files(RESTART_EXTENSION)?.is_empty() {
        return Ok(None);
    }
    Ok(Some(directory.open_file(0, RESTART_EXTENSION)?.read_record(0)?.0))
}
