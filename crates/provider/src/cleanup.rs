//! Removes the trees and catalog records of content that is neither owed nor stored.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

use anyhow::Result;
use proofledger_types::OwedSlot;

use crate::catalog::{Catalog, CatalogCursor, FileRecord};
use crate::content_key::ContentKey;
use crate::get_slot_path;
use crate::trees::{TreeName, TreeStore};

/// A file that cannot be examined may return.
fn may_exist(path: &Path) -> bool {
    path.try_exists().unwrap_or(true)
}

/// Returns the keys of the removed records. It blocks for as long as a file that is not owed hangs.
/// `owed_slots` is in ascending order.
pub fn remove_obsolete_state(
    store: &TreeStore,
    slot_directories: &[PathBuf],
    owed_slots: &[OwedSlot],
) -> Result<HashSet<ContentKey>> {
    // A record is written before its tree, so every tree in this list has its record below.
    let (stored_files, catalog) = (store.list_files()?, Catalog::new(&store.state_directory));
    let records = catalog.read_records(&mut CatalogCursor::default())?;
    let commitments = owed_slots.iter().map(|owed| owed.content.commitment);
    let mut needed: HashSet<_> = commitments.flat_map(ContentKey::list_for_commitment).collect();
    let latest: HashMap<_, _> = records.iter().map(|record| (&record.path.0, record)).collect();
    for (path, record) in &latest {
        let keys = record.list_keys();
        if keys.iter().any(|key| needed.contains(key)) || may_exist(path) {
            needed.extend(keys);
        }
    }
    for (name, path) in stored_files {
        let is_needed = match name {
            TreeName::Content(key) => needed.contains(&key),
            TreeName::Slot(slot) => {
                owed_slots.binary_search_by_key(&slot, |owed| owed.slot).is_ok()
                    || slot_directories.iter().any(|root| may_exist(&get_slot_path(root, slot)))
            }
        };
        if !is_needed {
            std::fs::remove_file(path)?;
        }
    }
    let keys = records.iter().map(FileRecord::list_keys);
    let obsolete: HashSet<_> =
        keys.filter(|keys| !keys.iter().any(|key| needed.contains(key))).flatten().collect();
    if !obsolete.is_empty() || records.len() > 2 * latest.len() {
        catalog.compact_records(&obsolete)?;
    }
    Ok(obsolete)
}
