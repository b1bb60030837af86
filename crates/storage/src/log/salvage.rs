//! Reads the intact records of a damaged log, which may be the last that any validator has.

use std::sync::Arc;

use proofledger_types::decode;

use super::format::{Location, Record, SegmentContents};
use super::{Catalog, Log};
use crate::directory::{Directory, SEGMENT_EXTENSION};
use crate::error::Result;
use crate::record_file::{HEADER_BYTES, RecordFile, SECTOR_BYTES};

/// The search for the next record skips longer ones. Otherwise the bytes of payloads, which can look
/// like a length, would make it checksum most of the segment at each offset.
const MAX_SEARCHED_RECORD_BYTES: u32 = 16 << 10;

impl Log {
    /// Opens a log that is only read, and whose scans skip damaged records and missing segments. It reads
    /// every segment, because the records that describe a segment may be damaged too.
    pub fn open_intact_records(directory: Arc<Directory>) -> Result<Self> {
        let mut catalog = Catalog::default();
        for number in directory.list_files(SEGMENT_EXTENSION)? {
            let previous = std::mem::take(&mut catalog.active);
            let mut contents = SegmentContents { state: previous.state, ..Default::default() };
            contents.state.segment = number as u32;
            let file = directory.open_file(number, SEGMENT_EXTENSION)?;
            scan_intact_records(&file, number as u32, |location, record| {
                contents.add_record(location, record)
            });
            if previous.state.segment != 0 {
                catalog.sealed.push_back(previous.state);
                catalog.cached_indexes.push_back((previous.state.segment, previous.index));
            }
            catalog.active = contents;
        }
        Ok(Self { skips_damage: true, ..Self::from_catalog(directory, catalog, u64::MAX) })
    }
}

/// Passes each record with a valid checksum to `handle_record`, also those that were never synced.
pub(super) fn scan_intact_records(
    file: &RecordFile,
    segment: u32,
    mut handle_record: impl FnMut(Location, Record),
) {
    let bytes = file.read_contents().unwrap_or_else(|_| read_intact_sectors(file));
    // The offset after the last record, if its length is intact.
    let (mut offset, mut expected_offset) = (0, 0);
    while let Some(header) = bytes.get(offset..).and_then(<[u8]>::first_chunk::<4>) {
        let length = u32::from_le_bytes(*header);
        let is_expected = offset == expected_offset;
        if is_expected {
            expected_offset = offset + HEADER_BYTES + length as usize;
        }
        let is_candidate = is_expected || length <= MAX_SEARCHED_RECORD_BYTES;
        let body = is_candidate.then(|| file.find_body(offset as u64, &bytes[offset..])).flatten();
        let Some(record) = body.and_then(|body| decode(body).ok()) else {
            offset += 1;
            continue;
        };
        expected_offset = offset + HEADER_BYTES + length as usize;
        handle_record(Location::new(segment, offset as u64, expected_offset as u64), record);
        offset = expected_offset;
    }
}

/// Returns the contents of `file`, with zeros for each sector that cannot be read.
fn read_intact_sectors(file: &RecordFile) -> Vec<u8> {
    let byte_count = file.access_file(std::fs::File::metadata).map_or(0, |metadata| metadata.len());
    let sectors = (0..byte_count).step_by(SECTOR_BYTES as usize).map(|offset| {
        let length = SECTOR_BYTES.min(byte_count - offset) as usize;
        file.read_range(offset, length).unwrap_or_else(|_| vec![0; length])
    });
    sectors.flatten().collect()
}
