//! The file with what the validator's outage detection keeps across a restart.

use proofledger_validator::OutageHistory;

use crate::directory::Directory;
use crate::error::Result;
use crate::record_file::{RecordFile, RecordWriter};

const FILE_NAME: &str = "outage-history";

pub fn save_outage_history(directory: &Directory, history: &OutageHistory) -> Result<()> {
    directory.create_file(&directory.path().join(FILE_NAME), |path| {
        let mut writer = RecordWriter::open(path, 0, 0)?;
        writer.append_record(history)?;
        writer.sync_records()
    })
}

/// A damaged file does not prevent a start. It counts as absent, as on a new disk.
pub fn read_outage_history(directory: &Directory) -> Result<OutageHistory> {
    if !directory.contains_file(FILE_NAME)? {
        return Ok(OutageHistory::default());
    }
    let record = RecordFile::open(directory.path().join(FILE_NAME), 0)?.read_record(0);
    Ok(record.map(|(history, _)| history).unwrap_or_default())
}
