//! Edits of a valid encoding, which reach fields that random bytes would not.

/// An offset, a length less 1, and the value of a run of bytes. Runs produce extreme integers.
pub type Edit = (u32, u8, u8);

/// Returns a copy of `bytes`, which must not be empty, with up to 8 bytes overwritten per edit.
pub fn apply_edits(bytes: &[u8], edits: &[Edit]) -> Vec<u8> {
    let mut edited = bytes.to_vec();
    for &(offset, length, value) in edits {
        let start = offset as usize % bytes.len();
        edited[start..bytes.len().min(start + 1 + usize::from(length % 8))].fill(value);
    }
    edited
}
