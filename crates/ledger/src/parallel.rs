//! The only use of threads in this crate. No result depends on their number.

use std::io;

use borsh::BorshSerialize;
use proofledger_types::Digest;
use rayon::prelude::*;

/// A sequence is encoded in parts of about this many records.
const RECORDS_PER_PART: usize = 8192;
/// Fewer bytes are hashed on the calling thread.
const MIN_PARALLEL_HASH_BYTES: usize = 4 << 20;

/// Maps `items` in order. A small workload stays on the calling thread, because waking the current
/// rayon pool would cost more than it saves.
pub fn map_items<T: Sync, R: Send>(
    items: &[T],
    is_large: bool,
    map: impl Fn(&T) -> R + Send + Sync,
) -> Vec<R> {
    if is_large { items.par_iter().map(map).collect() } else { items.iter().map(map).collect() }
}

/// Returns `Digest::hash_bytes(bytes)`.
pub fn hash_bytes(bytes: &[u8]) -> Digest {
    match bytes.len() >= MIN_PARALLEL_HASH_BYTES {
        true => blake3::Hasher::new().update_rayon(bytes).finalize().into(),
        false => Digest::hash_bytes(bytes),
    }
}

/// Appends Borsh's encoding of the concatenation of `slices`, whose elements hold `record_count`
/// records in all.
pub fn append_sequence<T: BorshSerialize + Sync>(
    bytes: &mut Vec<u8>,
    slices: &[&[T]],
    record_count: usize,
) -> io::Result<()> {
    let element_count: usize = slices.iter().map(|slice| slice.len()).sum();
    (element_count as u32).serialize(bytes)?;
    let part_count = record_count / RECORDS_PER_PART;
    if part_count < 2 {
        return slices.iter().try_for_each(|slice| Elements(slice).serialize(bytes));
    }
    let chunks = slices.iter().flat_map(|slice| slice.chunks(element_count.div_ceil(part_count)));
    let parts: Vec<_> = chunks.map(Elements).collect();
    let lengths = parts.par_iter().map(borsh::object_length).collect::<io::Result<Vec<_>>>()?;
    let start = bytes.len();
    // Unlike `resize`, this also spreads the page faults over the threads.
    bytes.par_extend(rayon::iter::repeat_n(0, lengths.iter().sum()));
    let mut unassigned = &mut bytes[start..];
    let outputs = lengths.into_iter().map_while(|length| unassigned.split_off_mut(..length));
    let outputs = Vec::from_iter(outputs);
    parts.par_iter().zip_eq(outputs).try_for_each(|(part, mut output)| part.serialize(&mut output))
}

/// Elements that are encoded without their count.
struct Elements<'a, T>(&'a [T]);

impl<T: BorshSerialize> BorshSerialize for Elements<'_, T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.iter().try_for_each(|element| element.serialize(writer))
    }
}

#[test]
fn parallel_encoding_and_digest_equal_the_sequential_ones() {
    for count in [0, 1, 2 * RECORDS_PER_PART - 1, 2 * RECORDS_PER_PART, MIN_PARALLEL_HASH_BYTES / 5]
    {
        let elements: Vec<_> =
            (0..count as u64).map(|value| (value % 3 > 0).then_some(value)).collect();
        let (front, back) = elements.split_at(count / 7);
        let mut bytes = vec![9];
        append_sequence(&mut bytes, &[front, back], count).unwrap();
        assert!(bytes == proofledger_types::encode(&(9_u8, &elements)), "count {count}");
        assert_eq!(hash_bytes(&bytes), Digest::hash_bytes(&bytes), "count {count}");
    }
}
