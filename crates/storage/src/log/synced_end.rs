//! The end of the last synced batch, in a file of its own. The `Synced` record after that batch
//! becomes durable only with the next one, so it cannot show that damage to it is no torn tail.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};

use rustix::io::Errno;

use super::format::LogState;
use crate::directory::{Directory, SEGMENT_EXTENSION, SYNCED_END_EXTENSION};
use crate::error::{Result, access_path, report_corruption};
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

/// Returns the segment and the offset at which the last synced batch ends. An invalid file was torn
/// before that batch was acknowledged, and an earlier release writes none.
fn read_synced_end(directory: &Directory) -> Result<Option<(u32, u64)>> {
    if directory.list_files(SYNCED_END_EXTENSION)?.is_empty() {
        return Ok(None);
    }
    let file = directory.open_file(0, SYNCED_END_EXTENSION)?;
    let bytes = file.read_contents()?;
    file.find_body(0, &bytes).map(|body| file.decode_body(0, body)).transpose()
}

/// Truncates the `last` segment to its synced end if the rest is unreadable. Until the next mount, ext4
/// reports an I/O error for the blocks of a failed sync.
pub(super) fn discard_unreadable_tail(directory: &Directory, last: u64) -> Result<()> {
    truncate_after_read_error(directory, last, |mut file| file.read_to_end(&mut Vec::new()))
}

fn truncate_after_read_error(
    directory: &Directory,
    last: u64,
    read_tail: impl FnOnce(&File) -> io::Result<usize>,
) -> Result<()> {
    let offset = match read_synced_end(directory)? {
        Some((segment, end_offset)) if u64::from(segment) == last => end_offset,
        Some((segment, _)) if u64::from(segment) + 1 == last => 0,
        _ => return Ok(()),
    };
    let path = directory.get_file_path(last, SEGMENT_EXTENSION);
    access_path(&path, || {
        let mut file = File::options().read(true).write(true).open(&path)?;
        file.seek(SeekFrom::Start(offset))?;
        match read_tail(&file) {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => file.set_len(offset),
            result => result.map(drop),
        }
    })
}

/// Fails if the valid records, which end at `state`, end before the last synced batch does.
pub(super) fn check_synced_end(directory: &Directory, state: &LogState) -> Result<()> {
    let Some((segment, end_offset)) = read_synced_end(directory)? else { return Ok(()) };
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
fn only_an_unreadable_tail_after_a_known_synced_end_is_discarded() {
    let root = tempfile::TempDir::new().unwrap();
    let (chain_id, validator) = Default::default();
    let directory = Directory::open(root.path(), chain_id, validator).unwrap().0;
    let measure_kept_bytes = |segment, error: Option<Errno>| {
        let path = directory.get_file_path(segment, SEGMENT_EXTENSION);
        std::fs::write(&path, [1; 100]).unwrap();
        let read_tail = |_: &File| error.map_or(Ok(0), |error| Err(error.into()));
        let result = truncate_after_read_error(&directory, segment, read_tail);
        (result.is_ok(), path.metadata().unwrap().len())
    };
    assert_eq!(measure_kept_bytes(2, Some(Errno::IO)), (true, 100));
    let state = LogState { segment: 2, end_offset: 40, ..Default::default() };
    write_synced_end(&mut open_writer(&directory).unwrap(), &state).unwrap();
    assert_eq!(measure_kept_bytes(2, None), (true, 100));
    assert_eq!(measure_kept_bytes(2, Some(Errno::NOMEM)), (false, 100));
    let results = [1, 2, 3, 4].map(|segment| measure_kept_bytes(segment, Some(Errno::IO)));
    assert_eq!(results, [100, 40, 0, 100].map(|byte_count| (true, byte_count)));
}
