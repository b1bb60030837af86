//! Removes the trees and catalog records of content that is neither owed nor stored.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

use anyhow::Result;
use proofledger_types::OwedSlot;

use crate::catalog::CatalogCursor;
use crate::get_slot_path;
use crate::slot_files::SlotFiles;
use crate::trees::TreeName;

/// A file that cannot be examined may return.
fn may_exist(path: &Path) -> bool {
    path.try_exists().unwrap_or(true)
}

/// Blocks for as long as a file that is not owed hangs. `owed_slots` is in ascending order.
pub fn remove_obsolete_state(
    files: &SlotFiles,
    slot_directories: &[PathBuf],
    owed_slots: &[OwedSlot],
) -> Result<()> {
    // A record is written before its tree, so every tree in this list has its record below.
    let tree_names = files.trees.list_trees()?;
    let records = files.catalog.read_records(&mut CatalogCursor::default())?;
    let mut needed: HashSet<_> = owed_slots.iter().map(|owed| owed.content.commitment).collect();
    let latest: HashMap<_, _> =
        records.iter().map(|record| (&record.path, record.commitment)).collect();
    for (path, commitment) in &latest {
        if !needed.contains(commitment) && may_exist(path) {
            needed.insert(*commitment);
        }
    }
    for name in tree_names {
        let is_needed = match name {
            TreeName::Commitment(commitment) => needed.contains(&commitment),
            TreeName::Slot(slot) => {
                owed_slots.binary_search_by_key(&slot, |owed| owed.slot).is_ok()
                    || slot_directories.iter().any(|root| may_exist(&get_slot_path(root, slot)))
            }
        };
        if !is_needed {
            std::fs::remove_file(files.trees.get_path(name))?;
        }
    }
    let commitments = records.iter().map(|record| record.commitment);
    let obsolete: HashSet<_> =
        commitments.filter(|commitment| !needed.contains(commitment)).collect();
    if !obsolete.is_empty() || records.len() > 2 * latest.len() {
        files.index.lock().remove_commitments(&obsolete);
        files.catalog.compact_records(&obsolete)?;
    }
    Ok(())
}
