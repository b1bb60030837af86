//! Where the content of a slot may be. Every entry is a hint, which a proof verifies.

use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::sync::Arc;

use proofledger_types::{Digest, SlotId};

use crate::catalog::{FileRecord, FileVersion};
use crate::content_key::ContentKey;

/// The most paths that are kept for one content, and for one slot name.
const MAX_PATH_COUNT: usize = 4;

/// Its size is proportional to that of the catalog and the slot directories.
#[derive(Default)]
pub struct FileIndex {
    latest_records: HashMap<Arc<Path>, FileRecord>,
    /// A damaged file stays under its old keys, whose trees still open the intact parts.
    paths_by_key: HashMap<ContentKey, Vec<Arc<Path>>>,
    commitments_by_version: HashMap<FileVersion, Digest>,
    paths_by_name: HashMap<SlotId, Vec<Arc<Path>>>,
}

fn move_to_front(paths: &mut Vec<Arc<Path>>, path: &Arc<Path>) {
    if paths.first() != Some(path) {
        paths.retain(|other| other != path);
        paths.truncate(MAX_PATH_COUNT - 1);
        paths.reserve_exact(1);
        paths.insert(0, path.clone());
    }
}

impl Extend<FileRecord> for FileIndex {
    fn extend<I: IntoIterator<Item = FileRecord>>(&mut self, records: I) {
        for record in records {
            let FileRecord { commitment, version, .. } = record;
            for key in record.list_keys() {
                self.insert_path(key, &record.path);
            }
            self.commitments_by_version.insert(version.without_ctime(), commitment);
            self.latest_records.insert(record.path.0.clone(), record);
        }
    }
}

impl FileIndex {
    /// Makes `path` the first candidate for `key`.
    pub fn insert_path(&mut self, key: ContentKey, path: &Arc<Path>) {
        move_to_front(self.paths_by_key.entry(key).or_default(), path);
    }

    /// Records that `path`, or a link to it, is named by the identifier of `slot`. Returns whether
    /// that is new.
    pub fn insert_name(&mut self, slot: SlotId, path: &Arc<Path>) -> bool {
        let paths = self.paths_by_name.entry(slot).or_default();
        let is_new = !paths.contains(path) && paths.len() < MAX_PATH_COUNT;
        move_to_front(paths, path);
        is_new
    }

    /// Returns whether exactly one known file is named by the identifier of `slot`.
    pub fn is_name_unique(&self, slot: SlotId) -> bool {
        self.paths_by_name.get(&slot).is_some_and(|paths| paths.len() == 1)
    }

    pub fn get_record(&self, path: &Path) -> Option<&FileRecord> {
        self.latest_records.get(path)
    }

    pub fn get_paths(&self, key: ContentKey) -> &[Arc<Path>] {
        self.paths_by_key.get(&key).map_or(&[], Vec::as_slice)
    }

    /// Returns the commitment of a file that is unchanged, or only renamed, since it was hashed.
    pub fn find_commitment(&self, path: &Path, version: FileVersion) -> Option<Digest> {
        match self.get_record(path) {
            Some(record) => (record.version == version).then_some(record.commitment),
            None => self.commitments_by_version.get(&version.without_ctime()).copied(),
        }
    }

    /// Returns the files to try for `slot`, the most likely first.
    pub fn list_candidates(&self, slot: SlotId, key: ContentKey) -> Vec<Arc<Path>> {
        let hashed = self.get_paths(key);
        let named = self.paths_by_name.get(&slot).into_iter().flatten();
        hashed.iter().chain(named.filter(|path| !hashed.contains(path))).cloned().collect()
    }

    /// `obsolete` has every key of the content to remove.
    pub fn remove_keys(&mut self, obsolete: &HashSet<ContentKey>) {
        let is_kept = |digest: Digest| !obsolete.contains(&ContentKey(digest));
        self.latest_records.retain(|_, record| is_kept(record.commitment));
        self.paths_by_key.retain(|key, _| is_kept(key.0));
        self.commitments_by_version.retain(|_, commitment| is_kept(*commitment));
    }
}
