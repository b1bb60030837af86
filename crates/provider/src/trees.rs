//! The cache of Bao outboard trees. A tree is 1/16 of the size of its file.

use std::fs::{self, Permissions};
use std::io::{self, BufReader, Read, Seek, Write};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use proofledger_types::{Digest, SlotContent, SlotId};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;
use tempfile::SpooledTempFile;

/// The encoder makes five system calls per KiB of content when it writes to a file, so trees up to
/// this size (files up to 2 GiB) are built in memory.
const MAX_IN_MEMORY_TREE_BYTES: usize = 128 << 20;
/// A partial tree of this age was left by a process that was killed.
const MAX_PARTIAL_TREE_AGE: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, derive_more::Display)]
pub enum TreeName {
    Commitment(Digest),
    /// Version 0.1 named trees by slot. `provider index` still creates these names, as links.
    Slot(SlotId),
}

pub struct Tree {
    pub content: SlotContent,
    pub outboard: SpooledTempFile,
}

/// Nothing is synced, and the directory may be deleted at any time: the reader verifies what it
/// gets from a tree.
#[derive(Clone)]
pub struct TreeCache {
    pub directory: PathBuf,
}

impl TreeCache {
    pub fn new(state_directory: &Path) -> Self {
        Self { directory: state_directory.join("trees-v1") }
    }

    pub fn get_path(&self, name: TreeName) -> PathBuf {
        self.directory.join(name.to_string())
    }

    /// A failure shows when a tree is written.
    pub fn create_directory(&self) {
        let _ = fs::create_dir_all(&self.directory);
    }

    /// Fails if the tree of a file of `size_bytes` cannot be stored, which saves reading the file.
    pub fn check_free_space(&self, size_bytes: u64) -> Result<()> {
        self.create_directory();
        let allocate_file = || -> io::Result<()> {
            let mut file = tempfile::tempfile_in(&self.directory)?;
            file.write_all(&[0])?;
            match fallocate(&file, FallocateFlags::empty(), 0, size_bytes / 16) {
                Err(error @ (Errno::NOSPC | Errno::DQUOT)) => Err(error.into()),
                _ => Ok(()),
            }
        };
        allocate_file().with_context(|| format!("cannot write to {}", self.directory.display()))
    }

    /// Reads all of `file`. Above 2 GiB, the directory must exist.
    pub fn build_tree(&self, file: impl Read) -> io::Result<Tree> {
        let mut outboard = tempfile::spooled_tempfile_in(MAX_IN_MEMORY_TREE_BYTES, &self.directory);
        let mut encoder = bao::encode::Encoder::new_outboard(&mut outboard);
        let size_bytes = io::copy(&mut BufReader::with_capacity(1 << 18, file), &mut encoder)?;
        let content = SlotContent { commitment: encoder.finalize()?.into(), size_bytes };
        Ok(Tree { content, outboard })
    }

    pub fn store_tree(&self, tree: &mut Tree) -> Result<()> {
        self.create_directory();
        let mut write_file = || -> io::Result<()> {
            let mut file = tempfile::Builder::new()
                .suffix(".partial")
                .permissions(Permissions::from_mode(0o666))
                .tempfile_in(&self.directory)?;
            tree.outboard.rewind()?;
            io::copy(&mut tree.outboard, file.as_file_mut())?;
            file.persist(self.get_path(TreeName::Commitment(tree.content.commitment)))?;
            Ok(())
        };
        write_file().with_context(|| format!("cannot write to {}", self.directory.display()))
    }

    /// Replaces an earlier link, but no stored tree, which an owed slot may need.
    pub fn link_tree(&self, slot: SlotId, commitment: Digest) -> io::Result<()> {
        let path = self.get_path(TreeName::Slot(slot));
        if path.is_symlink() {
            fs::remove_file(&path)?;
        } else if path.exists() {
            return Ok(());
        }
        symlink(TreeName::Commitment(commitment).to_string(), path)
    }

    /// Also deletes abandoned partial trees.
    pub fn list_trees(&self) -> io::Result<Vec<TreeName>> {
        fs::create_dir_all(&self.directory)?;
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            let entry = entry?;
            let name = entry.file_name().into_string().unwrap_or_default();
            names.extend(name.parse().map(TreeName::Commitment));
            names.extend(name.parse().map(TreeName::Slot));
            if name.ends_with(".partial")
                && let Ok(modified_at) = entry.metadata().and_then(|metadata| metadata.modified())
                && modified_at.elapsed().is_ok_and(|age| age > MAX_PARTIAL_TREE_AGE)
            {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(names)
    }
}
