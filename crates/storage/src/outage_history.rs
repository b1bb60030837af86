//! The file with what the validator's outage detection keeps across a restart.

use proofledger_types::Round;
use proofledger_validator::{Coverage, OutageHistory};

use crate::directory::Directory;
use crate::error::Result;
use crate::record_file::{RecordFile, RecordWriter};

const FILE_NAME: &str = "outage-history";

pub fn save_outage_history(directory: &Directory, history: &OutageHistory) -> Result<()> {
    directory.create_file(&directory.path().join(FILE_NAME), |path| {
        let mut writer = RecordWriter::open(path, 0, 0)?;
        writer.append_record(history)?;
        writer.append_record(&history.coverage)?;
        writer.sync_records()
    })
}

/// A damaged file does not prevent a start. It counts as absent, as on a new disk.
pub fn read_outage_history(directory: &Directory) -> Result<OutageHistory> {
    if !directory.contains_file(FILE_NAME)? {
        return Ok(OutageHistory::default());
    }
    let file = RecordFile::open(directory.path().join(FILE_NAME), 0)?;
    let Ok((history, offset)) = file.read_record::<OutageHistory>(0) else {
        return Ok(OutageHistory::default());
    };
    // Release 0.5.0 wrote no second record, and took every history for complete and current.
    let coverage = match file.read_record(offset) {
        Ok((coverage, _)) => coverage,
        Err(_) if file.read_contents()?.len() as u64 == offset => Coverage::Complete(Round::MAX),
        Err(_) => Coverage::Partial,
    };
    Ok(OutageHistory { coverage, ..history })
}
