//! Handover files: one for each epoch after the first. They are never removed.

use proofledger_types::Handover;

use crate::StorageError;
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

fn read_handover(directory: &Directory, number: u64) -> Result<Handover> {
    Ok(directory.open_file(number, HANDOVER_EXTENSION)?.read_record(0)?.0)
}

pub fn read_handovers(directory: &Directory) -> Result<Vec<Handover>> {
    let numbers = directory.list_files(HANDOVER_EXTENSION)?.into_iter();
    numbers.map(|number| read_handover(directory, number)).collect()
}

/// Like [`read_handovers`], but takes a damaged or missing one from `listed`, which are those of a genesis
/// file, and adds the cause to `damage`.
pub fn read_intact_handovers(
    directory: &Directory,
    listed: &[Handover],
    damage: &mut Vec<String>,
) -> Result<Vec<Handover>> {
    let last_number = directory.list_files(HANDOVER_EXTENSION)?.pop().unwrap_or(0);
    let replace_damaged = |number: u64| {
        read_handover(directory, number).or_else(|error| {
            let cause = error.into_damage()?;
            let handover = listed.get(number as usize - 1).cloned();
            damage.push(cause.clone());
            handover.ok_or(StorageError::DamagedHandover { cause, epoch: number })
        })
    };
    (1..=last_number).map(replace_damaged).collect()
}
