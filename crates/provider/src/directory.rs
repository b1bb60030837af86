//! Lists one directory without touching its files, any of which may hang.

use std::ffi::OsStr;
use std::fs;
use std::io;
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::SlotId;

use crate::account::ACCOUNT_FILE_NAME;
use crate::catalog::CATALOG_NAME;
use crate::committee_file::COMMITTEE_FILE_NAME;
use crate::disk::{WirePath, report_progress};
use crate::offers::OFFERS_FILE_NAME;
use crate::receipts::{CERTIFIED_RECEIPT_DIRECTORY, RECEIPT_DIRECTORY};
use crate::trees::{SUMMARY_DIRECTORY, TREE_DIRECTORY};

/// The contents of a state directory, which may be inside a slot directory.
const STATE_NAMES: [&str; 10] = [
    TREE_DIRECTORY,
    SUMMARY_DIRECTORY,
    RECEIPT_DIRECTORY,
    CERTIFIED_RECEIPT_DIRECTORY,
    CATALOG_NAME,
    "files-v1.lock",
    "files-v1.partial",
    ACCOUNT_FILE_NAME,
    OFFERS_FILE_NAME,
    COMMITTEE_FILE_NAME,
];
/// A slot's file may have this name too, except beside one of `STATE_NAMES`.
pub const STATE_LOCK_NAME: &str = "lock";

/// Returns the path at which the daemon finds `slot` without hashing any file.
pub fn get_slot_path(directory: &Path, slot: SlotId) -> PathBuf {
    directory.join(slot.to_string())
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct DirectoryEntry {
    pub name: WirePath,
    /// For a symbolic link, its target, so that the scheduler sees which disk holds it.
    pub path: WirePath,
    /// The slot whose identifier is the last component of `name`.
    pub slot: Option<SlotId>,
    /// False for a link to a directory.
    pub is_directory: bool,
    /// As the listing reports it, or 0. It is that of a link itself.
    pub inode: u64,
}

impl DirectoryEntry {
    /// Returns an entry that is not known to be a directory.
    pub fn new(name: &Path, path: &Path) -> Self {
        let text = name.file_name().unwrap_or_default().to_string_lossy();
        let slot = text.parse().ok().filter(|slot: &SlotId| slot.to_string() == text);
        Self {
            name: WirePath(name.into()),
            path: WirePath(path.into()),
            slot,
            is_directory: false,
            inode: 0,
        }
    }
}

/// Names that start with a dot, and the daemon's own files, are skipped.
pub fn is_skipped_name(name: &OsStr) -> bool {
    name.as_encoded_bytes().starts_with(b".") || name == "lost+found" || is_state_name(name)
}

fn is_state_name(name: &OsStr) -> bool {
    STATE_NAMES.iter().any(|&state_name| name == state_name)
}

/// `directory` is canonical.
pub fn list_directory(directory: &Path) -> io::Result<Vec<DirectoryEntry>> {
    let (mut entries, mut is_state_directory) = (Vec::new(), false);
    for entry in fs::read_dir(directory)? {
        report_progress();
        let entry = entry?;
        let (name, mut path) = (entry.file_name(), entry.path());
        is_state_directory |= is_state_name(&name);
        if is_skipped_name(&name) {
            continue;
        }
        // These calls fail if the entry has just been removed.
        let Ok(file_type) = entry.file_type() else { continue };
        if file_type.is_symlink()
            && let Ok(target) = fs::read_link(&path)
        {
            path = directory.join(target);
        }
        let is_directory = file_type.is_dir();
        entries.push(DirectoryEntry {
            is_directory,
            inode: entry.ino(),
            ..DirectoryEntry::new(name.as_ref(), &path)
        });
    }
    entries.retain(|entry| !is_state_directory || entry.name.as_os_str() != STATE_LOCK_NAME);
    Ok(entries)
}
