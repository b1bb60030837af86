//! The file with the cutoffs of the latest recoveries. A chain without a recovery has none.

use proofledger_consensus::Cutoff;

use crate::directory::{CUTOFFS_EXTENSION, Directory};
use crate::error::Result;
use crate::record_file::RecordWriter;

pub fn save_cutoffs(directory: &Directory, cutoffs: &Vec<Cutoff>) -> Result<()> {
    directory.create_file(&directory.get_file_path(0, CUTOFFS_EXTENSION), |path| {
        let mut writer = RecordWriter::open(path, directory.get_file_seed(0), 0)?;
        writer.append_record(cutoffs)?;
        writer.sync_records()
    })
}

pub fn read_cutoffs(directory: &Directory) -> Result<Vec<Cutoff>> {
    match directory.list_files(CUTOFFS_EXTENSION)?.is_empty() {
        true => Ok(Vec::new()),
        false => Ok(directory.open_file(0, CUTOFFS_EXTENSION)?.read_record(0)?.0),
    }
}
