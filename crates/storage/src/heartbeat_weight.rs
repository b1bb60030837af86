//! The file with the weight of the providers whose heartbeats the validator expects after a start.

use crate::directory::Directory;
use crate::error::Result;
use crate::record_file::{RecordFile, RecordWriter};

const FILE_NAME: &str = "heartbeat-weight";

pub fn save_heartbeat_weight(directory: &Directory, weight: u32) -> Result<()> {
    directory.create_file(&directory.path().join(FILE_NAME), |path| {
        let mut writer = RecordWriter::open(path, 0, 0)?;
        writer.append_record(&weight)?;
        writer.sync_records()
    })
}

/// A damaged file does not prevent a start. It counts as the greatest weight, which protects providers.
pub fn read_heartbeat_weight(directory: &Directory) -> Result<u32> {
    if !directory.contains_file(FILE_NAME)? {
        return Ok(0);
    }
    let record = RecordFile::open(directory.path().join(FILE_NAME), 0)?.read_record(0);
    Ok(record.map_or(u32::MAX, |(weight, _)| weight))
}
