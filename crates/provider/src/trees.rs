//! The cache of Bao outboard trees. A tree is 1/16 of the size of its file.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use proofledger_types::{Digest, SlotContent, SlotId};

use crate::get_slot_path;

/// The encoder makes five system calls per KiB of content when it writes to a file, so trees up to
/// this size (files up to 2 GiB) are built in memory.
const MAX_IN_MEMORY_TREE_BYTES: usize = 128 << 20;

/// One tree file per slot. Nothing is synced: the reader verifies what it gets from a tree.
pub struct TreeCache {
    directory: PathBuf,
}

impl TreeCache {
    pub fn open(state_directory: &Path) -> Result<Self> {
        let directory = state_directory.join("trees-v1");
        fs::create_dir_all(&directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        Ok(Self { directory })
    }

    pub(crate) fn open_tree(&self, slot: SlotId) -> io::Result<File> {
        File::open(get_slot_path(&self.directory, slot))
    }

    /// Reads all of `file` and stores its tree. If its digest is not `expected_commitment`, the
    /// previous tree stays, because it can still open the undamaged chunks.
    pub fn build_tree(
        &self,
        slot: SlotId,
        file: impl Read,
        expected_commitment: Option<Digest>,
    ) -> Result<SlotContent> {
        let mut tree = tempfile::spooled_tempfile_in(MAX_IN_MEMORY_TREE_BYTES, &self.directory);
        let mut encoder = bao::encode::Encoder::new_outboard(&mut tree);
        let size_bytes = io::copy(&mut BufReader::with_capacity(1 << 18, file), &mut encoder)?;
        let commitment = Digest::from(encoder.finalize()?);
        let expected = expected_commitment.unwrap_or(commitment);
        ensure!(commitment == expected, "the file has digest {commitment}, expected {expected}");
        let mut store_tree = || {
            // The name is fixed, so that the next build replaces what an interrupted one left.
            let partial_path = self.directory.join(format!("{slot}.partial"));
            tree.rewind()?;
            io::copy(&mut tree, &mut File::create(&partial_path)?)?;
            fs::rename(partial_path, get_slot_path(&self.directory, slot))
        };
        store_tree().with_context(|| format!("cannot write to {}", self.directory.display()))?;
        Ok(SlotContent { commitment, size_bytes })
    }

    pub(crate) fn remove_trees(&self, is_obsolete: impl Fn(SlotId) -> bool) -> io::Result<()> {
        for entry in fs::read_dir(&self.directory)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().parse().is_ok_and(&is_obsolete) {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    }
}
