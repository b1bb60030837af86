//! Cuts a snapshot's encoding into segments, and reuses the parts of the previous one.
//!
//! A large collection is encoded in *parts*, each for one range of its keys. A large part starts a segment
//! and ends one, and everything between such parts is cut by length. So the cuts depend only on the state.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::ops::Range;

use bytes::Bytes;
use parking_lot::Mutex;
use proofledger_types::Limits;

use crate::parallel::{append_parts, map_items};
use crate::segments::{Segment, SnapshotBytes};

/// A segment has at most this many bytes for each of `Limits::segment_items`. By default it then fits one
/// catch-up message.
const MAX_BYTES_PER_ITEM: usize = 48;
/// Builds with debug assertions encode a cached part of up to this size again, and compare the two.
const MAX_VERIFIED_BYTES: usize = 16 << 10;

/// The parts of one collection in the last snapshot, by their first key. Its owner must invalidate the
/// key of every change, unless that changes the range of its part.
#[derive(Default)]
pub struct PartCache(Mutex<BTreeMap<u64, (u64, Vec<Segment>)>>);

impl PartCache {
    pub fn invalidate(&mut self, key: impl Into<u64>) {
        let (parts, key) = (self.0.get_mut(), key.into());
        if let Some((&start, &(end, _))) = parts.range(..=key).next_back()
            && key < end
        {
            parts.remove(&start);
        }
    }

    pub fn clear(&mut self) {
        self.0.get_mut().clear();
    }
}

/// Splits `keys` at the multiples of `span`.
pub fn split_range(keys: Range<u64>, span: u64) -> impl Iterator<Item = Range<u64>> {
    let indexes = keys.start / span..keys.end.div_ceil(span);
    let ranges =
        indexes.map(move |index| keys.start.max(index * span)..keys.end.min((index + 1) * span));
    ranges.filter(|range| !range.is_empty())
}

pub struct SegmentWriter {
    /// `None` in the formats before 5, which have one segment.
    segment_items: Option<usize>,
    segments: Vec<Segment>,
    /// What follows `segments`.
    pub pending: Vec<u8>,
}

impl SegmentWriter {
    pub fn new(limits: &Limits, is_segmented: bool) -> Self {
        let segment_items = is_segmented.then_some(limits.segment_items);
        Self { segment_items, segments: Vec::new(), pending: Vec::new() }
    }

    pub fn is_segmented(&self) -> bool {
        self.segment_items.is_some()
    }

    /// Returns the keys of one part, if each stands for about `items_per_key` items.
    pub fn get_span(&self, items_per_key: usize) -> u64 {
        (self.segment_items.unwrap_or(Limits::default().segment_items) / items_per_key).max(1)
            as u64
    }

    /// Appends what `encode_part` appends for each of the ascending `ranges`.
    pub fn append_parts(
        &mut self,
        cache: &PartCache,
        ranges: impl Iterator<Item = Range<u64>>,
        encode_part: impl Fn(Range<u64>, &mut Vec<u8>) + Sync,
    ) {
        let ranges = Vec::from_iter(ranges);
        if !self.is_segmented() {
            return append_parts(&mut self.pending, &ranges, |range, bytes| {
                encode_part(range.clone(), bytes)
            });
        }
        let encode_segments = |range: &Range<u64>| {
            let mut bytes = Vec::new();
            encode_part(range.clone(), &mut bytes);
            self.cut_segments(bytes)
        };
        let previous = std::mem::take(&mut *cache.0.lock());
        let find_part =
            |range: &Range<u64>| previous.get(&range.start).filter(|part| part.0 == range.end);
        let missing_count = ranges.iter().filter(|range| find_part(range).is_none()).count();
        let parts = map_items(&ranges, missing_count > 2, |range| {
            let Some((_, cached)) = find_part(range) else { return encode_segments(range) };
            debug_assert!(
                count_bytes(cached) > MAX_VERIFIED_BYTES || *cached == encode_segments(range),
                "the cached part of the keys {range:?} is stale"
            );
            cached.clone()
        });
        parts.iter().for_each(|part| self.append_segments(part));
        let entries = ranges.into_iter().zip(parts);
        *cache.0.lock() = entries.map(|(range, part)| (range.start, (range.end, part))).collect();
    }

    /// Appends one part that is never encoded again.
    pub fn append_constant(&mut self, part: &Segment) {
        match part.bytes().len() <= self.get_max_bytes() {
            true => self.append_segments(std::slice::from_ref(part)),
            false => self.pending.extend_from_slice(part.bytes()),
        }
    }

    fn append_segments(&mut self, part: &[Segment]) {
        if self.segment_items.is_some_and(|min_bytes| count_bytes(part) >= min_bytes) {
            self.cut_pending();
            self.segments.extend_from_slice(part);
        } else {
            part.iter().for_each(|segment| self.pending.extend_from_slice(segment.bytes()));
        }
    }

    fn get_max_bytes(&self) -> usize {
        self.segment_items.map_or(usize::MAX, |item_count| item_count * MAX_BYTES_PER_ITEM)
    }

    /// Each segment owns its bytes, so one that outlives the others retains none of theirs.
    fn cut_segments(&self, mut bytes: Vec<u8>) -> Vec<Segment> {
        if (1..=self.get_max_bytes()).contains(&bytes.len()) {
            bytes.shrink_to_fit();
            return vec![Segment::new(bytes)];
        }
        let chunks = Vec::from_iter(bytes.chunks(self.get_max_bytes()));
        map_items(&chunks, chunks.len() > 2, |chunk| Segment::new(Bytes::copy_from_slice(chunk)))
    }

    fn cut_pending(&mut self) {
        let pending = std::mem::take(&mut self.pending);
        self.segments.extend(self.cut_segments(pending));
    }

    pub fn finish(mut self) -> SnapshotBytes {
        self.cut_pending();
        SnapshotBytes(self.segments)
    }
}

fn count_bytes(segments: &[Segment]) -> usize {
    segments.iter().map(|segment| segment.bytes().len()).sum()
}

impl Write for SegmentWriter {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.pending.write(bytes)
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.pending.write_all(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Appends the Borsh encoding of each of `items`.
pub fn append_items<T: borsh::BorshSerialize>(
    bytes: &mut Vec<u8>,
    items: impl IntoIterator<Item = T>,
) {
    items.into_iter().for_each(|item| item.serialize(bytes).expect("a Vec accepts every write"));
}

impl SegmentWriter {
    /// Appends the Borsh encoding of `items`, in parts by index.
    pub fn append_list<T: borsh::BorshSerialize + Sync>(
        &mut self,
        cache: &PartCache,
        items: &[T],
        items_per_key: usize,
    ) {
        self.pending.extend((items.len() as u32).to_le_bytes());
        let ranges = split_range(0..items.len() as u64, self.get_span(items_per_key));
        self.append_parts(cache, ranges, |range, bytes| {
            append_items(bytes, &items[range.start as usize..range.end as usize]);
        });
    }

    /// Appends the Borsh encoding of `map`, whose keys are dense, in parts by key.
    pub fn append_map<V: borsh::BorshSerialize + Sync>(
        &mut self,
        cache: &PartCache,
        map: &BTreeMap<u32, V>,
        items_per_key: usize,
    ) {
        self.pending.extend((map.len() as u32).to_le_bytes());
        let end = map.keys().next_back().map_or(0, |&key| u64::from(key) + 1);
        self.append_parts(
            cache,
            split_range(0..end, self.get_span(items_per_key)),
            |range, bytes| {
                append_items(bytes, map.range(range.start as u32..=(range.end - 1) as u32));
            },
        );
    }
}

#[test]
fn only_the_invalidated_and_the_resized_parts_are_encoded_again() {
    let (limits, mut cache) =
        (Limits { segment_items: 20_000, ..Limits::default() }, PartCache::default());
    let encode_list = |cache: &PartCache, items: &[u8]| {
        let mut writer = SegmentWriter::new(&limits, true);
        writer.append_list(cache, items, 1);
        writer.finish()
    };
    let mut items = vec![1; 70_000];
    let first = encode_list(&cache, &items);
    (items[39_999], items[40_000]) = (2, 3);
    items.push(4);
    cache.invalidate(39_999_u32);
    cache.invalidate(40_000_u32);
    let second = encode_list(&cache, &items);
    assert_eq!(second, encode_list(&PartCache::default(), &items));
    assert_eq!(second.to_vec(), proofledger_types::encode(&items));
    let pairs = std::iter::zip(&first.0, &second.0);
    let is_shared = pairs.map(|(first, second)| first.bytes().as_ptr() == second.bytes().as_ptr());
    assert_eq!(Vec::from_iter(is_shared), [false, true, false, false, false]);
}
