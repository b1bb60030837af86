//! The end of the last synced batch, in a file of its own. The `Synced` record after that batch
//! becomes durable only with the next one, so it cannot show that damage to it is no torn tail.

use super::format::LogState;
use crate::directory::{Directory, SEGMENT_EXTENSION, SYNCED_END_EXTENSION};
use crate::error::{Result, report_corruption};
use crate::record_file::RecordWriter;

pub(super) fn open_writer(directory: &Directory) -> Result<RecordWriter> {
    let path = directory.get_file_path(0, SYNCED_END_EXTENSION);
    RecordWriter::open(path, directory.get_file_seed(0), 0)
}

/// Durably records that the log is synced through `state`.
pub(super) fn write_synced_end(writer: &mut RecordWriter, state: &LogState) -> Result<()> {
    writer.reset_offset();
    writer.append_record(&(state.segment, state.end_offset))?;
    writer.sync_records()
}

/// Fails if the valid records, which end at `state`, end before the last synced batch does. An
/// invalid file was torn before that batch was acknowledged, and an earlier release writes none.
pub(super) fn check_synced_end(directory: &Directory, state: &LogState) -> Result<()> {
    if directory.list_files(SYNCED_END_EXTENSION)?.is_empty() {
        return Ok(());
    }
    let file = directory.open_file(0, SYNCED_END_EXTENSION)?;
    let bytes = file.read_contents()?;
    let Some(body) = file.find_body(0, &bytes) else { return Ok(()) };
    let (segment, end_offset): (u32, u64) = file.decode_body(0, body)?;
    if (state.segment, state.end_offset) >= (segment, end_offset) {
        return Ok(());
    }
    let valid_offset = if state.segment == segment { state.end_offset } else { 0 };
    let cause = format!(
        "the record at offset {valid_offset} is damaged or missing, but the segment was synced up \
         to offset {end_offset}"
    );
    Err(report_corruption(&directory.get_file_path(segment.into(), SEGMENT_EXTENSION), cause))
}
