//! Recognizes a copy of a large file from four chunks, without hashing all of it.
//!
//! Different files can have the same fingerprint. It only selects the tree to try.

use std::io::{self, Read, Seek, SeekFrom};

use blake3::hazmat::ChainingValue;
use proofledger_types::{CHUNK_BYTES, Digest};

use crate::outboard::{Subtree, hash_subtree};

pub struct FingerprintBuilder {
    size_bytes: u64,
    /// The offset and the hash of each chunk, from the first to the last of the file.
    chunks: [(u64, ChainingValue); 4],
}

impl FingerprintBuilder {
    pub fn new(size_bytes: u64) -> Self {
        let last_chunk = size_bytes.saturating_sub(1) / CHUNK_BYTES;
        let offsets = [0, 1, 2, 3].map(|third| last_chunk * third / 3 * CHUNK_BYTES);
        Self { size_bytes, chunks: offsets.map(|offset| (offset, ChainingValue::default())) }
    }

    /// Takes the hashes from a Bao tree. Returns whether `subtree` has one of the chunks.
    pub fn visit_subtree(&mut self, subtree: &Subtree, hash: ChainingValue) -> bool {
        let chunks = self.chunks.iter_mut().filter(|(offset, _)| subtree.range.contains(offset));
        chunks.map(|chunk| chunk.1 = hash).count() > 0
    }

    pub fn read_file(mut self, mut file: impl Read + Seek) -> io::Result<Digest> {
        for (offset, hash) in &mut self.chunks {
            let mut chunk = vec![0; CHUNK_BYTES.min(self.size_bytes - *offset) as usize];
            file.seek(SeekFrom::Start(*offset))?;
            file.read_exact(&mut chunk)?;
            *hash = if chunk.is_empty() { *hash } else { hash_subtree(*offset, &chunk) };
        }
        Ok(self.finish())
    }

    pub fn finish(self) -> Digest {
        Digest::hash_bytes(&proofledger_types::encode(&(self.size_bytes, self.chunks)))
    }
}
