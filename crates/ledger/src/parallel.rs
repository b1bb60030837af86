//! The only use of threads in this crate. No result depends on their number.

use proofledger_types::Digest;
use rayon::prelude::*;

/// Fewer parts are encoded on the calling thread.
const MIN_PARALLEL_PARTS: usize = 16;
/// The encodings of this many parts are still in the cache when they are joined.
const MAX_BUFFERED_PARTS: usize = 64;
/// Fewer bytes are hashed on the calling thread.
const MIN_PARALLEL_HASH_BYTES: usize = 4 << 20;

/// Maps `items` in order. A small workload stays on the calling thread, because waking the current
/// rayon pool would cost more than it saves.
pub fn map_items<'a, T: Sync, R: Send>(
    items: &'a [T],
    is_large: bool,
    map: impl Fn(&'a T) -> R + Send + Sync,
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

/// Appends what `append_part` appends for each of `parts`, in order.
pub fn append_parts<T: Sync>(
    bytes: &mut Vec<u8>,
    parts: &[T],
    append_part: impl Fn(&T, &mut Vec<u8>) + Sync,
) {
    if parts.len() < MIN_PARALLEL_PARTS {
        return parts.iter().for_each(|part| append_part(part, bytes));
    }
    let encode_part = |part| {
        let mut encoding = Vec::new();
        append_part(part, &mut encoding);
        encoding
    };
    for group in parts.chunks(MAX_BUFFERED_PARTS) {
        let encodings: Vec<_> = group.par_iter().map(encode_part).collect();
        encodings.iter().for_each(|encoding| bytes.extend_from_slice(encoding));
    }
}

#[test]
fn parallel_digest_equals_the_sequential_one() {
    let bytes = Vec::from_iter((0..MIN_PARALLEL_HASH_BYTES + 77).map(|index| (index % 251) as u8));
    assert_eq!(hash_bytes(&bytes), Digest::hash_bytes(&bytes));
}
