//! Finds the end of the log after a restart. It scans only the last segment.

use super::Catalog;
use super::format::{Record, SegmentContents, scan_segment};
use super::synced_end::check_synced_end;
use crate::directory::{Directory, SEGMENT_EXTENSION};
use crate::error::{Result, report_corruption};

/// Returns the catalog of the log. Its active segment is 0 if the log has no segment. Also
/// returns the number of a last segment whose creation was interrupted, which the catalog omits.
pub(super) fn read_catalog(directory: &Directory) -> Result<(Catalog, Option<u64>)> {
    let mut numbers = directory.list_files(SEGMENT_EXTENSION)?;
    if let Some(pair) = numbers.windows(2).find(|pair| pair[0] + 1 != pair[1]) {
        let cause = format!("log segment {} is missing", pair[0] + 1);
        return Err(report_corruption(directory.path(), cause));
    }
    let Some(&last) = numbers.last() else { return Ok((Catalog::default(), None)) };
    let mut torn_segment = None;
    let active = match scan_contents(directory, last)? {
        Some(contents) => {
            check_synced_end(directory, &contents.state)?;
            contents
        }
        // A crash interrupted the creation of this segment, so the previous one is the last.
        None => {
            torn_segment = numbers.pop();
            let previous = match numbers.last() {
                Some(&previous) => scan_contents(directory, previous)?,
                None => (last == 1).then(SegmentContents::default),
            };
            let cause = format!("neither log segment {last} nor its predecessor has a valid start");
            let previous = previous.ok_or_else(|| report_corruption(directory.path(), cause))?;
            check_synced_end(directory, &previous.state)?;
            previous
        }
    };
    let sealed = numbers.iter().skip(1).map(|&number| {
        let file = directory.open_file(number, SEGMENT_EXTENSION)?;
        file.read_record::<Record>(0)?.0.into_state().ok_or_else(|| file.report_corruption(0))
    });
    let sealed = sealed.collect::<Result<_>>()?;
    Ok((Catalog { sealed, active, ..Catalog::default() }, torn_segment))
}

/// Returns the contents of a segment, unless one of its first two records is torn.
fn scan_contents(directory: &Directory, number: u64) -> Result<Option<SegmentContents>> {
    let (mut contents, mut has_index) = (SegmentContents::default(), false);
    let file = directory.open_file(number, SEGMENT_EXTENSION)?;
    scan_segment(&file, number as u32, None, |location, record| {
        has_index |= matches!(record, Record::Index(_) | Record::StreamIndex(..));
        contents.add_record(location, record);
    })?;
    Ok(has_index.then_some(contents))
}
