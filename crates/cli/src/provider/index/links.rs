//! The links of `provider index --link-directory`.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use proofledger_provider::get_slot_path;
use proofledger_types::SlotId;

/// Links each target under its slot, and removes the links that an earlier numbering gave it.
/// Changes nothing if a name is taken by something else.
pub fn update_links(directory: &Path, links: &BTreeMap<SlotId, &Path>) -> Result<()> {
    fs::create_dir_all(directory)?;
    let targets: HashSet<_> = links.values().copied().collect();
    let mut outdated_links = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let Ok(slot) = entry.file_name().to_string_lossy().parse() else { continue };
        let is_listed = fs::read_link(entry.path()).is_ok_and(|target| targets.contains(&*target));
        if links.contains_key(&slot) {
            ensure!(is_listed, "{slot} exists already; choose another --first-slot");
        } else if is_listed {
            outdated_links.push(entry.path());
        }
    }
    // Each link is replaced atomically, because a daemon may be using the directory.
    let staging_directory = tempfile::tempdir_in(directory)?;
    let staged_link = staging_directory.path().join("link");
    for (&slot, target) in links {
        std::os::unix::fs::symlink(target, &staged_link)?;
        fs::rename(&staged_link, get_slot_path(directory, slot))?;
    }
    Ok(outdated_links.iter().try_for_each(fs::remove_file)?)
}
