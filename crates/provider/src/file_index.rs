//! Where the content of a slot may be. Every entry is a hint, which a proof verifies.

use std::collections::{HashMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;
use std::sync::Arc;

use proofledger_types::{Digest, SlotContent, SlotId};

use crate::catalog::{FileRecord, FileVersion};
use crate::content_key::ContentKey;
use crate::disk::WirePath;

/// The most paths that are kept for one content, and for one slot name.
const MAX_PATH_COUNT: usize = 4;

/// Its size is proportional to that of the catalog and the slot directories.
#[derive(Default)]
pub struct FileIndex {
    latest_records: HashMap<Arc<Path>, FileRecord>,
    /// A damaged file stays under its old keys, whose trees still open the intact parts.
    paths_by_key: HashMap<ContentKey, Vec<Arc<Path>>>,
    /// Every path that has had a record of a hash with the content.
    hashed_paths: HashMap<ContentKey, HashSet<Arc<Path>>>,
    /// The first digest with each `compact` key, and the keys that a second digest has too.
    digests_by_key: HashMap<ContentKey, Digest>,
    shared_keys: HashSet<ContentKey>,
    /// The last file whose hash or evidence showed the content. No hint displaces it.
    verified_paths: HashMap<ContentKey, Arc<Path>>,
    /// The last digest and the first path of each version without its ctime.
    files_by_version: HashMap<FileVersion, (Digest, Arc<Path>)>,
    paths_by_name: HashMap<SlotId, Vec<Arc<Path>>>,
    /// The digest for each result of `hash_suffixes`, or `None` if files of several contents have it.
    digests_by_suffix: HashMap<u64, Option<Digest>>,
    /// The unread files that have the inode or the name of a cataloged file of the content.
    moved_paths: HashMap<ContentKey, Vec<Arc<Path>>>,
    /// The paths of location records. They are candidates only, and displace no other record or hint.
    located_paths: HashMap<ContentKey, Vec<Arc<Path>>>,
    /// The newest location record of each path.
    locations: HashMap<Arc<Path>, FileRecord>,
}

/// Identifies a file of `size_bytes` by the last component of `path`, and by the last two and three.
pub fn hash_suffixes(path: &Path, size_bytes: u64) -> impl Iterator<Item = u64> {
    let mut hasher = DefaultHasher::new();
    size_bytes.hash(&mut hasher);
    path.iter().rev().take(3).map(move |name| {
        name.hash(&mut hasher);
        hasher.finish()
    })
}

/// Makes `path` the first of `paths`. Returns whether it is new and has displaced no other.
fn insert_hint(paths: &mut Vec<Arc<Path>>, path: &Arc<Path>) -> bool {
    let is_new = !paths.contains(path) && paths.len() < MAX_PATH_COUNT;
    move_to_front(paths, path);
    is_new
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
        for mut record in records {
            let (commitment, path) = (record.commitment, record.path.0.clone());
            if record.is_location() {
                for key in record.list_keys() {
                    move_to_front(self.located_paths.entry(key).or_default(), &path);
                }
                // No version of a file equals that of a location record, so this replaces no hash.
                self.files_by_version
                    .insert(record.version.without_ctime(), (commitment, path.clone()));
                self.locations.insert(path, record);
                continue;
            }
            for key in record.list_keys() {
                self.insert_verified_path(key, &path);
                self.hashed_paths.entry(key).or_default().insert(path.clone());
            }
            let compact_key = record.list_keys()[1];
            if *self.digests_by_key.entry(compact_key).or_insert(commitment) != commitment {
                self.shared_keys.insert(compact_key);
            }
            let entry = self.files_by_version.entry(record.version.without_ctime());
            let (last_commitment, first_path) = entry.or_insert((commitment, path.clone()));
            *last_commitment = commitment;
            for suffix in hash_suffixes(&path, record.version.size_bytes) {
                let digest = self.digests_by_suffix.entry(suffix).or_insert(Some(commitment));
                digest.take_if(|digest| *digest != commitment);
            }
            // An earlier release cannot have copied the commitment unless another file had the inode.
            record.is_hashed |= *first_path == path;
            self.latest_records.insert(path, record);
        }
    }
}

impl FileIndex {
    /// Makes `path` the first candidate for `key`.
    pub fn insert_path(&mut self, key: ContentKey, path: &Arc<Path>) {
        move_to_front(self.paths_by_key.entry(key).or_default(), path);
    }

    /// Like [`Self::insert_path`], for a file that has been read and has the content of `key`.
    pub fn insert_verified_path(&mut self, key: ContentKey, path: &Arc<Path>) {
        self.insert_path(key, path);
        self.verified_paths.insert(key, path.clone());
        self.moved_paths.remove(&key);
    }

    pub fn list_hashed_paths(&self, key: ContentKey) -> Vec<Arc<Path>> {
        self.hashed_paths.get(&key).into_iter().flatten().cloned().collect()
    }

    /// Returns whether a file with another digest has the `compact` key of `record`.
    pub fn shares_salt(&self, record: &FileRecord) -> bool {
        self.shared_keys.contains(&record.list_keys()[1])
    }

    pub fn get_located_paths(&self, key: ContentKey) -> &[Arc<Path>] {
        self.located_paths.get(&key).map_or(&[], Vec::as_slice)
    }

    pub fn get_location(&self, path: &Path) -> Option<&FileRecord> {
        self.locations.get(path)
    }

    /// Adds and returns a location record for `version` of `path`, which has given evidence for `key`,
    /// unless the path has a record of a hash, or such a record for `key`.
    pub fn insert_location(
        &mut self,
        key: ContentKey,
        path: &Arc<Path>,
        version: FileVersion,
    ) -> Option<FileRecord> {
        let has_key = |record: &&FileRecord| record.list_keys().contains(&key);
        let is_located = self.located_paths.get(&key).is_some_and(|paths| paths.contains(path));
        if is_located || self.get_record(path).is_some() {
            return None;
        }
        let others = self.get_paths(key).iter().chain(self.verified_paths.get(&key));
        let known = others.filter_map(|other| self.get_record(other)).find(has_key);
        // A `compact` key does not yield the digest.
        let commitment = known.map_or(key.0, |record| record.commitment);
        let record = FileRecord::new_location(WirePath(path.clone()), commitment, version);
        self.extend([record.clone()]);
        Some(record)
    }

    /// Records that `path`, or a link to it, is named by the identifier of `slot`. Returns whether
    /// that is new.
    pub fn insert_name(&mut self, slot: SlotId, path: &Arc<Path>) -> bool {
        insert_hint(self.paths_by_name.entry(slot).or_default(), path)
    }

    /// Makes a file without a record a last candidate for the contents that its inode and its name
    /// suggest, so that no request waits until every file of its size is read. Returns the new ones.
    pub fn insert_moved_path(&mut self, path: &Arc<Path>, version: FileVersion) -> Vec<ContentKey> {
        if self.get_record(path).is_some_and(|record| record.version == version) {
            return Vec::new();
        }
        let size_bytes = version.size_bytes;
        let digest =
            hash_suffixes(path, size_bytes).find_map(|it| *self.digests_by_suffix.get(&it)?);
        let named = digest
            .map(|commitment| ContentKey::list_for_file(SlotContent { commitment, size_bytes }));
        let mut keys =
            Vec::from_iter(self.list_renamed_keys(version).chain(named.into_iter().flatten()));
        keys.retain(|&key| {
            !self.get_paths(key).contains(path)
                && insert_hint(self.moved_paths.entry(key).or_default(), path)
        });
        keys
    }

    pub fn get_record(&self, path: &Path) -> Option<&FileRecord> {
        self.latest_records.get(path)
    }

    pub fn get_paths(&self, key: ContentKey) -> &[Arc<Path>] {
        self.paths_by_key.get(&key).map_or(&[], Vec::as_slice)
    }

    /// Returns the record of `path` if it results from hashing `version` of that file.
    pub fn find_hash(&self, path: &Path, version: FileVersion) -> Option<&FileRecord> {
        self.get_record(path).filter(|record| record.version == version && record.is_hashed)
    }

    /// Returns the keys of a file that had the inode, size and mtime of `version`. Inodes are reused,
    /// and differ only within a disk, so it may be another file.
    pub fn list_renamed_keys(&self, version: FileVersion) -> impl Iterator<Item = ContentKey> {
        let size_bytes = version.size_bytes;
        let find_file = |version: FileVersion| self.files_by_version.get(&version.without_ctime());
        find_file(version).or_else(|| find_file(version.to_location())).into_iter().flat_map(
            move |&(commitment, _)| {
                ContentKey::list_for_file(SlotContent { commitment, size_bytes })
            },
        )
    }

    /// Returns the files to try for `slot`, the most likely first.
    pub fn list_candidates(&self, slot: SlotId, key: ContentKey) -> Vec<Arc<Path>> {
        let mut paths = self.get_paths(key).to_vec();
        let named = self.paths_by_name.get(&slot).into_iter().flatten();
        let moved = self.moved_paths.get(&key).into_iter().flatten();
        let located = self.get_located_paths(key);
        for path in
            self.verified_paths.get(&key).into_iter().chain(located).chain(named).chain(moved)
        {
            if !paths.contains(path) {
                paths.push(path.clone());
            }
        }
        paths
    }

    /// `obsolete` has every key of the content to remove.
    pub fn remove_keys(&mut self, obsolete: &HashSet<ContentKey>) {
        let is_kept = |digest: Digest| !obsolete.contains(&ContentKey(digest));
        self.latest_records.retain(|_, record| is_kept(record.commitment));
        self.paths_by_key.retain(|key, _| is_kept(key.0));
        self.hashed_paths.retain(|key, _| is_kept(key.0));
        self.digests_by_key.retain(|key, _| is_kept(key.0));
        self.shared_keys.retain(|key| is_kept(key.0));
        self.verified_paths.retain(|key, _| is_kept(key.0));
        self.located_paths.retain(|key, _| is_kept(key.0));
        self.locations.retain(|_, record| is_kept(record.commitment));
        self.moved_paths.retain(|key, _| is_kept(key.0));
        self.digests_by_suffix.retain(|_, digest| digest.is_some_and(is_kept));
        self.files_by_version.retain(|_, (commitment, _)| is_kept(*commitment));
    }
}
