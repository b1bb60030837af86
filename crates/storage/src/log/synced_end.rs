//! The end of the last synced batch, in a file of its own. The `Synced` record after that batch
//! becomes durable only with the next one, so it cannot show that damage to it is no torn tail.

use super::format::LogState;
use crate::directory::{Directory, SEGMENT_EXTENSION, SYNCED_END_EXTENSION};
use crate::error::{Result, report_corruption};
use crate::record_file::RecordWriter;

/// Keeps the file's block, because a full disk may have no other.
pub(super) fn open_writer(directory: &Directory) -> Result<RecordWriter> {
    let path = directory.get_file_path(0, SYNCED_END_EXTENSION);
    let byte_count = path.metadata().map_or(0, |metadata| metadata.len());
    RecordWriter::open(path, directory.get_file_seed(0), byte_count)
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

#[test]
fn start_that_fails_before_its_sync_keeps_the_synced_end() {
    let root = tempfile::TempDir::new().unwrap();
    let (chain_id, validator) = Default::default();
    let directory = Directory::open(root.path(), chain_id, validator).unwrap().0;
    for end_offset in [40, 80] {
        let state = LogState { segment: 1, end_offset, ..Default::default() };
        write_synced_end(&mut open_writer(&directory).unwrap(), &state).unwrap();
        drop(open_writer(&directory).unwrap());
        check_synced_end(&directory, &state).unwrap();
        check_synced_end(&directory, &LogState { end_offset: end_offset - 1, ..state })
            .unwrap_err();
    }
}
