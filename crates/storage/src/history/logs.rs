//! The rows, paths, pages and proofs of a log. Slashes and events differ only in their indexes.

use std::ops::Range;

use proofledger_types::api::{MAX_PAGE_ITEMS, Page};
use proofledger_types::{
    Checkpoint, CheckpointIndex, Digest, ENTRIES_PER_LEAF, Event, LogEntry, LogProof, LogSegment,
    Slash, build_log_tree,
};

use super::schema::*;
use super::view::{Sequence, View, flatten_rows};
use super::{History, HistoryWriter, Result};

const ENTRIES_PER_GROUP: usize = ENTRIES_PER_LEAF * CHUNKS_PER_GROUP;
/// A page or a proof ends with the entry or the segment that takes it to this size.
const MAX_PAGE_BYTES: usize = 2 << 20;

/// The tables of one log.
pub trait StoredEntry: LogEntry {
    /// Consecutive entries of one record, keyed by the sequence number of the last.
    const ROWS: Schema<u64, Vec<Self>>;
    /// The checkpoint and the path of one group of leaves, keyed in the same way.
    const PATHS: Schema<u64, (CheckpointIndex, Vec<Digest>)>;
    const SEQUENCE: Sequence;
}

impl StoredEntry for Slash {
    const ROWS: Schema<u64, Vec<Self>> = SLASHES;
    const PATHS: Schema<u64, (CheckpointIndex, Vec<Digest>)> = SLASH_PATHS;
    const SEQUENCE: Sequence = Sequence::Slashes;
}

impl StoredEntry for Event {
    const ROWS: Schema<u64, Vec<Self>> = EVENTS;
    const PATHS: Schema<u64, (CheckpointIndex, Vec<Digest>)> = EVENT_PATHS;
    const SEQUENCE: Sequence = Sequence::Events;
}

/// Returns the key of the row or the group that holds `entries`, which is not empty.
pub fn get_last_sequence(entries: &[impl LogEntry]) -> u64 {
    entries[entries.len() - 1].get_sequence()
}

fn measure_bytes(value: &impl borsh::BorshSerialize) -> usize {
    borsh::object_length(value).expect("an entry has an encoding")
}

impl HistoryWriter<'_> {
    /// Stores all `entries` that `checkpoint` lists.
    pub(super) fn insert_entries<T: StoredEntry>(
        &self,
        checkpoint: &Checkpoint,
        entries: &[T],
    ) -> Result<()> {
        if entries.is_empty() {
            return Ok(());
        }
        let mut rows = T::ROWS.open_mut(&self.transaction)?;
        for row in entries.chunks(ENTRIES_PER_ROW) {
            rows.insert_row(get_last_sequence(row), &row.to_vec())?;
        }
        if T::get_root(checkpoint).is_some() {
            let (mut paths, tree) =
                (T::PATHS.open_mut(&self.transaction)?, build_log_tree(entries));
            for (group_index, group) in entries.chunks(ENTRIES_PER_GROUP).enumerate() {
                let row = (checkpoint.index, get_group_path(&tree, group_index));
                paths.insert_row(get_last_sequence(group), &row)?;
            }
        }
        Ok(())
    }

    /// Removes the entries from `start`, the first of a record, on. `unindex_row` sees each row first.
    pub(super) fn remove_entries<T: StoredEntry>(
        &self,
        start: u64,
        mut unindex_row: impl FnMut(&[T]) -> Result<()>,
    ) -> Result<()> {
        let mut rows = T::ROWS.open_mut(&self.transaction)?;
        rows.iter_rows(start..)?.try_for_each(|row| unindex_row(&row?.1))?;
        rows.remove_rows_from(start)?;
        T::PATHS.open_mut(&self.transaction)?.remove_rows_from(start)
    }
}

/// The entries that a list can reach from its cursor.
pub struct ListBounds {
    /// They are certified, and stored without a gap.
    sequences: Range<u64>,
    /// If a gap follows them, the cursor that yields its error.
    end_cursor: Option<u64>,
}

/// Collects a page of `entries`, which start at the cursor and are in either order.
pub fn collect_entries<T: LogEntry>(
    entries: impl Iterator<Item = Result<T>>,
    ListBounds { sequences, end_cursor }: ListBounds,
    limit: usize,
) -> Result<Page<T>> {
    let (mut items, mut byte_count) = (Vec::new(), 0);
    for entry in entries {
        let entry = entry?;
        if !sequences.contains(&entry.get_sequence()) {
            break;
        }
        if items.len() >= limit.min(MAX_PAGE_ITEMS) || byte_count >= MAX_PAGE_BYTES {
            return Ok(Page { items, next_cursor: Some(entry.get_sequence()) });
        }
        byte_count += measure_bytes(&entry);
        items.push(entry);
    }
    Ok(Page { items, next_cursor: end_cursor })
}

/// The direction of a list, and the sequence number at which it starts.
#[derive(Clone, Copy)]
pub enum LogCursor {
    Ascending(u64),
    Descending(u64),
}

impl LogCursor {
    /// Iterates from the cursor over the items of the rows of `table` whose key `get_key` returns for
    /// some sequence number. The key of a row has the highest sequence number in it.
    pub fn iter_items<'a, K: Key + 'a, T: borsh::BorshDeserialize + 'a>(
        self,
        table: &'a ReadOnlyTable<K, Vec<T>>,
        get_key: impl Fn(u64) -> K,
        get_sequence: fn(&T) -> u64,
    ) -> Result<Box<dyn Iterator<Item = Result<T>> + 'a>> {
        Ok(match self {
            Self::Ascending(first) => {
                let rows = table.iter_rows(get_key(first)..=get_key(u64::MAX))?;
                Box::new(flatten_rows(rows, move |item| get_sequence(item) >= first))
            }
            Self::Descending(last) => {
                let last_row = table.iter_rows(get_key(last)..=get_key(u64::MAX))?.take(1);
                let rows = last_row.chain(table.iter_rows(get_key(0)..get_key(last))?.rev());
                let rows = rows
                    .map(|row| row.map(|(key, items)| (key, items.into_iter().rev().collect())));
                Box::new(flatten_rows(rows, move |item| get_sequence(item) <= last))
            }
        })
    }
}

impl View {
    /// Returns `cursor`, which it lowers to the last certified entry if it is descending.
    pub fn locate_cursor(
        &self,
        sequence: Sequence,
        cursor: LogCursor,
    ) -> Result<(LogCursor, ListBounds)> {
        Ok(match cursor {
            LogCursor::Ascending(first) => {
                let coverage = self.get_coverage(sequence, first)?;
                let end_cursor = coverage.gap.map(|_| coverage.end);
                (cursor, ListBounds { sequences: first..coverage.end, end_cursor })
            }
            LogCursor::Descending(last) => {
                let sequences = self.get_coverage_until(sequence, last)?;
                let end_cursor = sequences.start.checked_sub(1);
                (
                    LogCursor::Descending(sequences.end.saturating_sub(1)),
                    ListBounds { sequences, end_cursor },
                )
            }
        })
    }

    pub fn list_entries<T: StoredEntry>(&self, cursor: LogCursor, limit: usize) -> Result<Page<T>> {
        let (cursor, bounds) = self.locate_cursor(T::SEQUENCE, cursor)?;
        let rows = T::ROWS.open(&self.transaction)?;
        collect_entries(cursor.iter_items(&rows, |key| key, T::get_sequence)?, bounds, limit)
    }

    /// Returns the stored entries with `sequences`, whether or not they are certified.
    pub fn read_entries<T: StoredEntry>(&self, sequences: Range<u64>) -> Result<Vec<T>> {
        read_rows(&T::ROWS.open(&self.transaction)?, sequences)
    }

    /// Proves certified entries from `sequences.start`, which has a tree, up to a size or to the end of
    /// `sequences`. The segments can hold further entries on both sides.
    pub fn prove_entries<T: StoredEntry>(&self, sequences: Range<u64>) -> Result<LogProof<T>> {
        let (rows, paths) = (T::ROWS.open(&self.transaction)?, T::PATHS.open(&self.transaction)?);
        let (_, (first_index, _)) = paths.get_next_row(sequences.start)?;
        let header = HEADERS.open(&self.transaction)?.get_value(first_index)?;
        let earlier_digest = T::get_earlier_digest(&header.checkpoint);
        let (mut last_index, mut record_start) = (first_index, T::SEQUENCE.get_range(header).start);
        let (mut segments, mut byte_count, mut start) = (Vec::new(), 0, sequences.start);
        for row in paths.iter_rows(sequences.start..)? {
            let (last, (index, group_path)) = row?;
            let is_linked = index == last_index || earlier_digest.is_some();
            if start >= sequences.end || byte_count >= MAX_PAGE_BYTES || !is_linked {
                break;
            }
            if index != last_index {
                (last_index, record_start) = (index, start);
            }
            let offset = (start - record_start) as usize;
            let group = read_rows(&rows, start - (offset % ENTRIES_PER_GROUP) as u64..last + 1)?;
            let count = (sequences.end.min(last + 1) - start) as usize;
            let segment = cut_segment(group, group_path, offset..offset + count);
            byte_count += measure_bytes(&segment);
            segments.push(segment);
            start = last + 1;
        }
        Ok(LogProof {
            earlier_digest: earlier_digest.filter(|_| first_index < last_index),
            segments,
            certified: self.prove_checkpoint(last_index)?,
        })
    }
}

fn read_rows<T: StoredEntry>(
    rows: &ReadOnlyTable<u64, Vec<T>>,
    sequences: Range<u64>,
) -> Result<Vec<T>> {
    let count = (sequences.end - sequences.start) as usize;
    let entries =
        LogCursor::Ascending(sequences.start).iter_items(rows, |key| key, T::get_sequence)?;
    let entries: Vec<T> = entries.take(count).collect::<Result<_>>()?;
    let is_complete = entries.iter().map(T::get_sequence).eq(sequences.clone());
    is_complete.then_some(entries).ok_or_else(|| T::ROWS.report_corruption(sequences.start))
}

/// Returns the smallest subtree of `group` that has the entries at `offsets` in their record.
fn cut_segment<T: LogEntry>(
    mut group: Vec<T>,
    group_path: Vec<Digest>,
    offsets: Range<usize>,
) -> LogSegment<T> {
    let (first_leaf, last_leaf) =
        (offsets.start / ENTRIES_PER_LEAF, (offsets.end - 1) / ENTRIES_PER_LEAF);
    let height = (usize::BITS - (first_leaf ^ last_leaf).leading_zeros()) as usize;
    // The right half of that subtree has a leaf, so the tree over its entries has the same height.
    let (index, entry_count) = (first_leaf >> height, ENTRIES_PER_LEAF << height);
    let path = match group.len() <= entry_count && group_path.is_empty() {
        true => Vec::new(),
        false => join_paths(&build_log_tree(&group), first_leaf, group_path).split_off(height),
    };
    let mut entries = group.split_off(index * entry_count % ENTRIES_PER_GROUP);
    entries.truncate(entry_count);
    LogSegment { entries, index: index as u32, path }
}

impl History {
    /// Proves the certified entries from `cursor` on, as many as `limit` or a size allow. It returns
    /// `None` if there is none, or if the first is a slash of protocol version 1.
    pub fn prove_entries<T: StoredEntry>(
        &self,
        cursor: u64,
        limit: u64,
    ) -> Result<Option<LogProof<T>>> {
        let view = self.begin_read()?;
        let end = view.get_coverage(T::SEQUENCE, cursor)?.end.min(cursor.saturating_add(limit));
        let next_group =
            T::PATHS.open(&view.transaction)?.iter_rows(cursor..)?.next().transpose()?;
        let Some((_, (index, _))) = next_group.filter(|_| cursor < end) else { return Ok(None) };
        let header = HEADERS.open(&view.transaction)?.get_value(index)?;
        let has_tree = T::SEQUENCE.get_range(header).contains(&cursor);
        has_tree.then(|| view.prove_entries(cursor..end)).transpose()
    }
}
