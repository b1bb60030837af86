//! Lists one directory without touching its files, any of which may hang.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use proofledger_types::SlotId;

use crate::scheduler::IoTimer;

/// The contents of a state directory, which may be inside a slot directory.
const STATE_NAMES: [&str; 5] =
    ["trees-v1", "receipts-v1", "files-v1.jsonl", "files-v1.lock", "account-v1.json"];

/// Returns the path at which the daemon finds `slot` without hashing any file.
pub fn get_slot_path(directory: &Path, slot: SlotId) -> PathBuf {
    directory.join(slot.to_string())
}

pub struct DirectoryEntry {
    pub name: PathBuf,
    /// For a symbolic link, its target, so that the scheduler sees which disk holds it.
    pub path: Arc<Path>,
    /// The slot whose identifier is the entry's name.
    pub slot: Option<SlotId>,
    pub file_type: fs::FileType,
}

/// `directory` is canonical. Names that start with a dot are skipped.
pub fn list_directory(directory: &Path, timer: &IoTimer) -> io::Result<Vec<DirectoryEntry>> {
    let (mut reader, mut entries) = (timer.time_call(|| fs::read_dir(directory))?, Vec::new());
    while let Some(entry) = timer.time_call(|| reader.next()).transpose()? {
        let (name, mut path) = (entry.file_name(), entry.path());
        let text = name.to_string_lossy();
        if text.starts_with('.') || text == "lost+found" || STATE_NAMES.contains(&&*text) {
            continue;
        }
        // These calls fail if the entry has just been removed.
        let Ok(file_type) = timer.time_call(|| entry.file_type()) else { continue };
        if file_type.is_symlink()
            && let Ok(target) = timer.time_call(|| fs::read_link(&path))
        {
            path = directory.join(target);
        }
        let slot = text.parse().ok().filter(|slot: &SlotId| slot.to_string() == text);
        entries.push(DirectoryEntry { name: name.into(), path: path.into(), slot, file_type });
    }
    Ok(entries)
}
