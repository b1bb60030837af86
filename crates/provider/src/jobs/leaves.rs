//! Reads the masked leaves of a download.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::compact::{FileKeys, LEAF_BYTES};

use super::open_file;
use crate::disk::{Job, ProgressReader};
use crate::trees::MAX_SMALL_FILE_BYTES;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct ReadLeaves {
    /// Only a small file needs none.
    pub keys: Option<FileKeys>,
    pub offset: u64,
    pub byte_count: u32,
}

impl Job for ReadLeaves {
    type Output = Vec<u8>;

    fn run(self, path: &Arc<Path>) -> Result<Vec<u8>> {
        let (file, version) = open_file(path)?;
        let keys = match self.keys {
            Some(keys) => keys,
            None => {
                ensure!(version.size_bytes <= MAX_SMALL_FILE_BYTES, "the file has no summary");
                FileKeys::derive(ProgressReader(&file))?.0
            }
        };
        ensure!(self.offset < keys.size_bytes(), "the file has been truncated");
        let (first_leaf, leaf_count) =
            (self.offset / LEAF_BYTES as u64, self.byte_count as usize / LEAF_BYTES);
        let read_file = |offset, buffer: &mut _| file.read_exact_at(buffer, offset);
        Ok(keys.read_leaves(first_leaf, leaf_count, read_file)?.into_flattened())
    }
}
