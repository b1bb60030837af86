//! A canonical frame-of-reference encoding of long sequences of integer records.
//!
//! A sequence is its `u32` length and its chunks. For each field, a chunk has the lowest value as a
//! `u64`, a width of 0 to 8 bytes as a `u8`, and each record's excess over that value in that width.

use std::collections::VecDeque;
use std::io::{self, Read};

use borsh::BorshDeserialize;

use crate::parallel::append_parts;
use crate::segment_writer::{PartCache, SegmentWriter, split_range};

const RECORDS_PER_CHUNK: usize = 2048;
const WORD_BYTES: usize = size_of::<u64>();

/// Appends `record_count` records. `get_record` returns the fields of the one at an index.
pub fn append_records<const FIELD_COUNT: usize>(
    bytes: &mut Vec<u8>,
    record_count: usize,
    get_record: impl Fn(usize) -> [u64; FIELD_COUNT] + Sync,
) {
    bytes.extend((record_count as u32).to_le_bytes());
    let starts = Vec::from_iter((0..record_count).step_by(RECORDS_PER_CHUNK));
    append_parts(bytes, &starts, |&start, bytes| {
        let indexes = start..record_count.min(start + RECORDS_PER_CHUNK);
        let records = Vec::from_iter(indexes.map(&get_record));
        for field in 0..FIELD_COUNT {
            append_column(bytes, records.iter().map(|record| record[field]));
        }
    });
}

fn append_column(bytes: &mut Vec<u8>, values: impl ExactSizeIterator<Item = u64> + Clone) {
    let (min, max) =
        values.clone().fold((u64::MAX, 0), |(min, max), value| (value.min(min), value.max(max)));
    let width = WORD_BYTES - (max - min).leading_zeros() as usize / 8;
    bytes.extend(min.to_le_bytes());
    bytes.push(width as u8);
    let (start, end) = (bytes.len(), bytes.len() + width * values.len());
    // Whole words are faster to write. Each overwrites the zeros at the end of its predecessor.
    bytes.resize(end + WORD_BYTES, 0);
    for (index, value) in values.enumerate().filter(|_| width > 0) {
        bytes[start + index * width..][..WORD_BYTES].copy_from_slice(&(value - min).to_le_bytes());
    }
    bytes.truncate(end);
}

/// Reads what [`append_records`] has written, and passes each record's fields to `build_record`.
pub fn read_records<T, const FIELD_COUNT: usize>(
    reader: &mut impl Read,
    build_record: impl Fn([u64; FIELD_COUNT]) -> T,
) -> io::Result<Vec<T>> {
    let record_count = u32::deserialize_reader(reader)? as usize;
    let (mut records, mut column) = (Vec::new(), vec![0; RECORDS_PER_CHUNK * WORD_BYTES]);
    while records.len() < record_count {
        let mut chunk = vec![[0; FIELD_COUNT]; RECORDS_PER_CHUNK.min(record_count - records.len())];
        for field in 0..FIELD_COUNT {
            let (min, width) = <(u64, u8)>::deserialize_reader(reader)?;
            if usize::from(width) > WORD_BYTES {
                let message = format!("a packed field has width {width}, above {WORD_BYTES}");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            let mask = !u64::MAX.unbounded_shl(8 * u32::from(width));
            reader.read_exact(&mut column[..usize::from(width) * chunk.len()])?;
            for (index, fields) in chunk.iter_mut().enumerate() {
                let word = column[index * usize::from(width)..].first_chunk();
                let word = u64::from_le_bytes(*word.expect("column has a word for each record"));
                fields[field] = min.wrapping_add(word & mask);
            }
        }
        records.extend(chunk.into_iter().map(&build_record));
    }
    Ok(records)
}

/// Appends the `record_count` records with the keys from `first_key` on. Format 5 has the number of its
/// parts and a sequence for each, because one sequence would shift its chunks with its first key.
pub fn append_queue<const FIELD_COUNT: usize>(
    writer: &mut SegmentWriter,
    cache: &PartCache,
    (first_key, record_count): (u64, usize),
    get_record: impl Fn(usize) -> [u64; FIELD_COUNT] + Sync,
) {
    if !writer.is_segmented() {
        return append_records(&mut writer.pending, record_count, get_record);
    }
    let ranges =
        Vec::from_iter(split_range(first_key..first_key + record_count as u64, writer.get_span(1)));
    writer.pending.extend((ranges.len() as u32).to_le_bytes());
    writer.append_parts(cache, ranges.into_iter(), |keys, bytes| {
        let start = (keys.start - first_key) as usize;
        append_records(bytes, (keys.end - keys.start) as usize, |index| get_record(start + index));
    });
}

/// Reads what [`append_queue`] has written.
pub fn read_queue<T, const FIELD_COUNT: usize>(
    reader: &mut impl Read,
    is_segmented: bool,
    build_record: impl Fn([u64; FIELD_COUNT]) -> T,
) -> io::Result<VecDeque<T>> {
    let (part_count, mut records) =
        (if is_segmented { u32::deserialize_reader(reader)? } else { 1 }, VecDeque::new());
    for _ in 0..part_count {
        records.extend(read_records(reader, &build_record)?);
    }
    Ok(records)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_of_every_width_and_count_are_read_back() {
        let get_record = |index: usize| -> [u64; 10] {
            let value = (index as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            std::array::from_fn(|field| !value.unbounded_shr(8 * field as u32))
        };
        for count in [0, 1, RECORDS_PER_CHUNK, RECORDS_PER_CHUNK + 1, 300 * RECORDS_PER_CHUNK] {
            let mut bytes = Vec::new();
            append_records(&mut bytes, count, get_record);
            let mut unread = &bytes[..];
            let records = read_records(&mut unread, |fields| fields).unwrap();
            assert!(records.into_iter().eq((0..count).map(get_record)), "count {count}");
            assert!(unread.is_empty(), "count {count}");
        }
    }

    #[test]
    fn field_takes_the_width_of_its_range() {
        let mut bytes = Vec::new();
        append_records(&mut bytes, 2, |index| [[300, 7], [44, 7]][index]);
        let expected =
            proofledger_types::encode(&(2_u32, (44_u64, 2_u8, [256_u16, 0]), (7_u64, 0_u8)));
        assert_eq!(bytes, expected);

        assert!(read_records(&mut &bytes[..bytes.len() - 1], |[_, _]| ()).is_err());
        bytes[12] = 9;
        assert!(read_records(&mut &bytes[..], |[_, _]| ()).is_err());
    }
}
