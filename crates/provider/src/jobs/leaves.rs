//! Reads the masked leaves of a download.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::SlotContent;
use proofledger_types::compact::{FileKeys, LEAF_BYTES, RunPart};

use super::open_file;
use crate::disk::{Job, ProgressReader};
use crate::trees::MAX_SMALL_FILE_BYTES;

/// The path may name another customer's file by now, so only leaves that match the slot's commitment
/// leave the worker. Zeros replace the others, and the customer then requests their extents again.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ReadLeaves {
    /// Only a small file needs none.
    pub keys: Option<FileKeys>,
    pub content: SlotContent,
    pub part: RunPart,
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
        let (Self { content, part, .. }, size_bytes) = (self, keys.size_bytes());
        ensure!(size_bytes == content.size_bytes, "the file has {size_bytes} bytes now");
        let first_leaf = part.run.get_byte_range(size_bytes).start / LEAF_BYTES as u64;
        let leaf_count = part.run.count_masked_bytes(size_bytes) / LEAF_BYTES;
        let read_file = |offset, buffer: &mut _| file.read_exact_at(buffer, offset);
        let mut leaves = keys.read_leaves(first_leaf, leaf_count, read_file)?.into_flattened();
        if !part.verify_leaves(content, &leaves) {
            leaves.fill(0);
        }
        Ok(leaves)
    }
}
