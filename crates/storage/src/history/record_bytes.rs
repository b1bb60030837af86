//! Reads a range of a record's encoding in time that is proportional to that range.
//!
//! A record can have hundreds of megabytes, and is served in chunks. So its first read walks it once, piece
//! by piece, and keeps the offset of each piece. Later reads encode only the pieces that they need.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use borsh::BorshSerialize;
use proofledger_types::{Checkpoint, CheckpointIndex, Event, Slash, encode};
use proofledger_validator::BlobRange;

use super::logs::StoredEntry;
use super::schema::*;
use super::view::{View, join_chunks};
use super::{History, Result};

const ENTRIES_PER_PIECE: u64 = 4096;
/// The pieces that end by this offset are kept as bytes, so a small record is read once and is not cached.
const MAX_INLINE_BYTES: u64 = 64 << 10;
/// It holds the layouts of about 400 large records, and is emptied when it is full.
const MAX_CACHE_BYTES: usize = 32 << 20;

#[cfg(test)]
thread_local!(pub static READ_PIECE_COUNT: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });

/// Consecutive items of one list in a record, without the list's length.
enum Piece {
    Bytes(Vec<u8>),
    MissingSlots { group_index: u64 },
    MissedChallenges { group_index: u64 },
    Details { group_index: u64 },
    Slashes(Range<u64>),
    Events(Range<u64>),
}

struct Layout {
    checkpoint: Checkpoint,
    /// Each piece with the offset of its end.
    pieces: Vec<(u64, Piece)>,
}

#[derive(Default)]
pub(super) struct LayoutCache {
    layouts: HashMap<CheckpointIndex, Arc<Layout>>,
    byte_count: usize,
}

impl Layout {
    fn get_length(&self) -> u64 {
        self.pieces.last().map_or(0, |&(end, _)| end)
    }

    fn push_bytes(&mut self, bytes: Vec<u8>) {
        self.pieces.push((self.get_length() + bytes.len() as u64, Piece::Bytes(bytes)));
    }

    /// Appends the length of a list and its `pieces`.
    fn push_list(&mut self, view: &View, pieces: impl Iterator<Item = Piece>) -> Result<()> {
        let (prefix_index, mut item_count) = (self.pieces.len(), 0);
        self.push_bytes(encode(&item_count));
        for piece in pieces {
            let (count, bytes) = view.read_piece(self.checkpoint.index, &piece)?;
            item_count += count;
            match self.get_length() + bytes.len() as u64 {
                _ if count == 0 => {}
                ..=MAX_INLINE_BYTES => self.push_bytes(bytes),
                end => self.pieces.push((end, piece)),
            }
        }
        self.pieces[prefix_index].1 = Piece::Bytes(encode::<u32>(&item_count));
        Ok(())
    }

    /// Returns `None` if it has all bytes of its record.
    fn measure_cached_bytes(&self) -> Option<usize> {
        let count_bytes = |(_, piece): &(u64, Piece)| {
            if let Piece::Bytes(bytes) = piece { bytes.len() } else { 0 }
        };
        let byte_count: usize = self.pieces.iter().map(count_bytes).sum();
        ((byte_count as u64) < self.get_length())
            .then(|| size_of::<Self>() + size_of_val(&self.pieces[..]) + byte_count)
    }
}

fn encode_items<T: BorshSerialize>(items: Vec<T>) -> (u32, Vec<u8>) {
    (items.len() as u32, encode(&items).split_off(size_of::<u32>()))
}

fn split_sequences(sequences: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let end = sequences.end;
    sequences
        .step_by(ENTRIES_PER_PIECE as usize)
        .map(move |start| start..end.min(start + ENTRIES_PER_PIECE))
}

impl View {
    /// Returns the number of items in `piece` of record `index`, and their encodings.
    fn read_piece(&self, index: CheckpointIndex, piece: &Piece) -> Result<(u32, Vec<u8>)> {
        #[cfg(test)]
        READ_PIECE_COUNT.set(READ_PIECE_COUNT.get() + 1);
        let read_misses = |group_index| -> Result<_> {
            Ok(join_chunks(
                VERDICTS.open(&self.transaction)?.get_value((index, group_index))?.chunks,
            ))
        };
        Ok(match *piece {
            Piece::Bytes(ref bytes) => (0, bytes.clone()),
            Piece::MissingSlots { group_index } => encode_items(read_misses(group_index)?.slots),
            Piece::MissedChallenges { group_index } => {
                encode_items(read_misses(group_index)?.challenges)
            }
            Piece::Details { group_index } => encode_items(
                DETAILS.open(&self.transaction)?.get_value((index, group_index))?.chunks,
            ),
            Piece::Slashes(ref sequences) => self.encode_entries::<Slash>(sequences)?,
            Piece::Events(ref sequences) => self.encode_entries::<Event>(sequences)?,
        })
    }

    fn encode_entries<T: StoredEntry>(&self, sequences: &Range<u64>) -> Result<(u32, Vec<u8>)> {
        self.read_entries::<T>(sequences.clone()).map(encode_items)
    }

    /// The pieces follow the encoding of `CheckpointRecord`.
    fn build_layout(&self, Header { checkpoint, slashes }: Header) -> Result<Layout> {
        let keys = (checkpoint.index, 0)..=(checkpoint.index, u64::MAX);
        let verdict_groups: Vec<u64> =
            (VERDICTS.open(&self.transaction)?.iter_rows(keys.clone())?)
                .map(|row| Ok(row?.0.1))
                .collect::<Result<_>>()?;
        let detail_groups: Vec<u64> = (DETAILS.open(&self.transaction)?.iter_rows(keys)?)
            .map(|row| Ok(row?.0.1))
            .collect::<Result<_>>()?;
        let challenged_slots = self.read_challenged_slots(&checkpoint, 0..u64::MAX)?;
        let events = checkpoint.get_logs().map(|_| checkpoint.get_event_range());
        let mut layout = Layout { checkpoint, pieces: Vec::new() };
        layout.push_bytes(encode(&layout.checkpoint));
        let groups = verdict_groups.into_iter();
        layout.push_list(
            self,
            groups.clone().map(|group_index| Piece::MissingSlots { group_index }),
        )?;
        layout
            .push_list(self, groups.map(|group_index| Piece::MissedChallenges { group_index }))?;
        layout.push_list(
            self,
            detail_groups.into_iter().map(|group_index| Piece::Details { group_index }),
        )?;
        layout.push_bytes(encode(&challenged_slots));
        layout.push_list(self, split_sequences(slashes).map(Piece::Slashes))?;
        if let Some(events) = events {
            layout.push_list(self, split_sequences(events).map(Piece::Events))?;
        }
        Ok(layout)
    }
}

impl History {
    /// Returns the bytes at `offsets` of the encoding of [`Self::read_record`].
    pub fn read_record_bytes(
        &self,
        index: CheckpointIndex,
        offsets: Range<u64>,
    ) -> Result<Option<BlobRange>> {
        let view = self.begin_read()?;
        let Some(header) = HEADERS.open(&view.transaction)?.find_value(index)? else {
            return Ok(None);
        };
        let layout = self.load_layout(&view, header)?;
        let first_index = layout.pieces.partition_point(|&(end, _)| end <= offsets.start);
        let (mut bytes, mut position) = (Vec::new(), offsets.start);
        for (end, piece) in &layout.pieces[first_index..] {
            if position >= offsets.end {
                break;
            }
            let (_, piece_bytes) = view.read_piece(index, piece)?;
            let rest = &piece_bytes[piece_bytes.len() - (end - position) as usize..];
            bytes.extend(&rest[..(offsets.end.min(*end) - position) as usize]);
            position = *end;
        }
        Ok(Some(BlobRange { blob_length: layout.get_length(), bytes }))
    }

    fn load_layout(&self, view: &View, header: Header) -> Result<Arc<Layout>> {
        let index = header.checkpoint.index;
        // A restart of the chain can give the index to another record.
        let cached = self.layout_cache.lock().layouts.get(&index).cloned();
        if let Some(layout) = cached.filter(|layout| layout.checkpoint == header.checkpoint) {
            return Ok(layout);
        }
        let layout = Arc::new(view.build_layout(header)?);
        if let Some(byte_count) = layout.measure_cached_bytes() {
            let mut cache = self.layout_cache.lock();
            if cache.byte_count + byte_count > MAX_CACHE_BYTES {
                *cache = LayoutCache::default();
            }
            cache.byte_count += byte_count;
            cache.layouts.insert(index, layout.clone());
        }
        Ok(layout)
    }
}
