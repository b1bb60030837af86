//! The candidates for short proofs. journal/short-proofs.md has the comparison.

pub mod banded_tuples;
pub mod disk;
pub mod flat_tuples;
pub mod schedules;
pub mod tree;

use disk::MeteredFile;

/// A commitment to one file, with what its provider stores beside the file.
pub trait Prover {
    /// Returns the size of what the provider stores beside the file.
    fn count_index_bytes(&self) -> usize;

    /// Returns the opening for `period`, without the bytes that link it to the slot's commitment.
    fn build_opening(&self, file: &mut MeteredFile, period: usize) -> Vec<u8>;

    /// Returns how many of `openings` are valid. Each is paired with its period.
    fn count_valid_openings(&self, openings: &[(usize, Vec<u8>)]) -> usize;
}

/// Returns a pseudorandom index below `bound` for sample `sample` of `period`.
pub fn draw_sample(period: usize, sample: usize, bound: usize) -> usize {
    let digest = blake3::hash([period.to_le_bytes(), sample.to_le_bytes()].as_flattened());
    usize::from_le_bytes(digest.as_bytes().as_chunks().0[0]) % bound
}
