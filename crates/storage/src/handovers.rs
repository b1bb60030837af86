//! Handover files: one for each epoch after the first. They are never removed.

use proofledger_types::Handover;

use crate::directory::{Directory, HANDOVER_EXTENSION};
use crate::error::Result;
use crate::record_file::RecordWriter;

pub fn save_handover(directory: &Directory, handover: &Handover) -> Result<()> {
    let number = handover.next_epoch.index.0.into();
    directory.create_file(&directory.get_file_path(number, HANDOVER_EXTENSION), |path| {
        let mut writer = RecordWriter::open(path, directory.get_file_seed(number), 0)?;
        writer.append_record(handover)?;
        writer.sync_records()
    })
}

pub fn read_handovers(directory: &Directory) -> Result<Vec<Handover>> {
    let read_file = |number| Ok(directory.open_file(number, HANDOVER_EXTENSION)?.read_record(0)?.0);
    directory.list_files(HANDOVER_EXTENSION)?.into_iter().map(read_file).collect()
}
