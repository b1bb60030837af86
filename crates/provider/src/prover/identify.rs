//! Decides whether a file that a scan has listed holds missing content.
//!
//! A large file is first recognized by its fingerprint, which makes it a candidate that a request
//! then samples. Every other file of a missing size is hashed: an unknown one at once, and one with a
//! hint to other content later, because the hint may be wrong. Only a hash writes a catalog record
//! that is trusted without a read.

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use proofledger_types::compact::CommitmentKind;
use proofledger_types::{Digest, ProofScheme, Round};

use super::Prover;
use super::missing::{Deadlines, HINTED_SEARCH_DURATION, MissingSet};
use super::search::{ListedPath, SearchState};
use super::steps::{Action, Rank, Step, StepPermit};
use crate::catalog::{FileRecord, FileVersion};
use crate::content_key::ContentKey;
use crate::disk::{Class, Demand};
use crate::file_index::{FileIndex, hash_suffixes};
use crate::jobs::{HashFile, PathKind, ReadFingerprint, ReadPath};

/// A file is tried for at most this many contents with its fingerprint, and is hashed otherwise.
const MAX_MATCHES_PER_FILE: usize = 4;

pub(super) struct ExaminedFile {
    pub version: FileVersion,
    /// See [`ListedPath::name`].
    pub name: Arc<Path>,
    fingerprint: Option<Digest>,
    /// The content of which this version has become a candidate.
    pub matched_keys: Vec<ContentKey>,
}

/// What the hints say about one version of a file.
#[derive(Clone, Copy, PartialEq)]
enum FileHint {
    Unknown,
    /// Its hash yielded content that is not needed.
    Unneeded,
    Needed,
}

/// How to hash the files of one size.
#[derive(Clone, Copy)]
struct HashPlan {
    scheme: ProofScheme,
    is_owed: bool,
    /// Then the files that are presumed to hold other needed content are hashed too.
    is_overdue: bool,
}

/// What the newest scan looks for.
#[derive(Default)]
pub(super) struct SearchPlan {
    /// Each key is listed without a file name, and with the name of each file that it had.
    keys_by_fingerprint: HashMap<(Digest, Option<OsString>), Vec<ContentKey>>,
    hashed_sizes: HashMap<u64, HashPlan>,
    challenged_sizes: HashSet<u64>,
    /// The sizes of the contents that may have a tuple commitment, and whose summary was not found.
    unsummarized_sizes: HashSet<u64>,
    /// The inodes of the missing files and the results of `hash_suffixes` for their paths, each with
    /// whether such a file is challenged.
    inodes: HashMap<u64, bool>,
    suffixes: HashMap<u64, bool>,
}

impl SearchPlan {
    pub fn new(missing: &MissingSet, index: &FileIndex, deadlines: Deadlines) -> Self {
        let mut plan = Self::default();
        for entry in missing.iter_entries() {
            let (key, content) = (entry.request.key, entry.request.statement.content);
            plan.challenged_sizes.extend(entry.is_challenged.then_some(content.size_bytes));
            for path in index.get_paths(key).iter().chain(index.get_located_paths(key)) {
                for record in
                    [index.get_record(path), index.get_location(path)].into_iter().flatten()
                {
                    *plan.inodes.entry(record.version.inode).or_default() |= entry.is_challenged;
                }
                for suffix in hash_suffixes(path, 0) {
                    *plan.suffixes.entry(suffix).or_default() |= entry.is_challenged;
                }
            }
            let (request, Some(fingerprint)) = (entry.request, entry.fingerprint) else { continue };
            if fingerprint.is_none() && request.may_have_tuples() && !request.is_acceptance {
                plan.unsummarized_sizes.insert(content.size_bytes);
            }
            if let Some(fingerprint) = fingerprint {
                let names = index.get_paths(request.key).iter().map(|path| path.file_name());
                for name in names.chain([None]) {
                    let entry = plan.keys_by_fingerprint.entry((fingerprint, name.map(Into::into)));
                    entry.or_default().push(request.key);
                }
            }
            let (statement, duration) = (request.statement, entry.since.elapsed());
            if fingerprint.is_none() || duration > HINTED_SEARCH_DURATION {
                let new =
                    HashPlan { scheme: ProofScheme::Compact, is_owed: false, is_overdue: false };
                let hash = plan.hashed_sizes.entry(statement.content.size_bytes).or_insert(new);
                if statement.scheme != ProofScheme::Compact {
                    hash.scheme = ProofScheme::Merkle;
                }
                hash.is_owed |= !request.is_acceptance;
                hash.is_overdue |=
                    !request.is_acceptance && duration > deadlines.shortest_window / 8;
            }
        }
        plan
    }

    /// Returns `None` unless the entry has the inode or the name of a missing file.
    pub fn rank_entry(&self, path: &Path, inode: u64) -> Option<Rank> {
        let suffixes = hash_suffixes(path, 0).map_while(|suffix| self.suffixes.get(&suffix));
        let matches = self.inodes.get(&inode).map(|it| (it, 0)).into_iter();
        let ranks = matches.chain(suffixes.zip([3, 2, 1]));
        ranks
            .map(|(is_challenged, distance)| Rank::Hinted {
                is_unchallenged: !is_challenged,
                distance,
            })
            .min()
    }
}

impl SearchState {
    fn classify_file(
        &self,
        index: &FileIndex,
        listed: &ListedPath,
        version: FileVersion,
    ) -> FileHint {
        let path = &listed.path;
        let record = index.get_record(path).filter(|record| record.version == version);
        let examined = self.examined_files.get(path).filter(|file| file.version == version);
        let matched_keys = examined.into_iter().flat_map(|file| file.matched_keys.iter().copied());
        // After a restart, a location record takes the place of the fingerprint's match.
        let location = index.get_location(path).filter(|it| it.version == version.to_location());
        let mut matched_keys =
            matched_keys.chain(location.into_iter().flat_map(FileRecord::list_keys));
        if record.into_iter().flat_map(FileRecord::list_keys).any(|key| self.is_needed(key))
            || matched_keys.any(|key| self.is_serving(index, path, key))
            || (version.is_large() && self.is_serving_by_name(index, path, listed.slot))
        {
            FileHint::Needed
        } else if record.is_some() {
            FileHint::Unneeded
        } else {
            FileHint::Unknown
        }
    }

    /// Records that the file has the size of missing content. Returns whether its fingerprint is
    /// known, or `None` if it has no such size.
    fn record_version(&mut self, listed: &ListedPath, version: FileVersion) -> Option<bool> {
        if !self.missing.contains_size(version.size_bytes) {
            self.unlikely_paths.insert(listed.path.clone());
            return None;
        }
        self.unlikely_paths.remove(&listed.path);
        let name = listed.name.clone();
        let new = ExaminedFile { version, name, fingerprint: None, matched_keys: Vec::new() };
        match self.examined_files.get_mut(&listed.path).filter(|file| file.version == version) {
            Some(file) => {
                file.name = new.name;
                Some(file.fingerprint.is_some())
            }
            None => {
                self.examined_files.insert(listed.path.clone(), new);
                Some(false)
            }
        }
    }

    /// Also covers content that is not missing yet, because its challenge may come before the next scan.
    /// Returns whether the hint is new.
    fn suggest_moved_file(
        &mut self,
        index: &mut FileIndex,
        path: &Arc<Path>,
        version: FileVersion,
    ) -> bool {
        let keys = index.insert_moved_path(path, version);
        for &key in &keys {
            if self.is_missing(key) {
                self.announce_content(key, None);
            }
        }
        !keys.is_empty()
    }

    /// Makes the file a candidate of the missing content that its hints suggest, also if other paths have
    /// displaced it since. Returns whether such content is new for this version of the file.
    fn match_hints(&mut self, index: &mut FileIndex, path: &Arc<Path>) -> bool {
        let Some(file) = self.examined_files.get_mut(path) else { return false };
        let record = index.get_record(path).filter(|record| record.version == file.version);
        let mut keys: Vec<_> = record.into_iter().flat_map(FileRecord::list_keys).collect();
        if let Some(fingerprint) = file.fingerprint {
            // The inode and the name of a file choose among the contents with its fingerprint.
            let mut lookups = [path.file_name().map(Into::into), None].into_iter();
            let listed_keys =
                lookups.find_map(|name| self.plan.keys_by_fingerprint.get(&(fingerprint, name)));
            let renamed_keys = index.list_renamed_keys(file.version);
            keys.extend(renamed_keys.filter(|&key| self.missing.has_fingerprint(key, fingerprint)));
            keys.extend(listed_keys.into_iter().flatten().take(MAX_MATCHES_PER_FILE));
        }
        let matched_count = file.matched_keys.len();
        keys.retain(|&key| {
            if !self.missing.contains_key(key) {
                return false;
            }
            let is_new = !file.matched_keys.contains(&key);
            file.matched_keys.extend(is_new.then_some(key));
            is_new || !index.get_paths(key).contains(path)
        });
        let has_new_key = file.matched_keys.len() > matched_count;
        for key in keys {
            index.insert_path(key, path);
            self.announce_content(key, None);
        }
        has_new_key
    }
}

impl Prover {
    pub(super) async fn run_step(
        self: &Arc<Self>,
        step: Step,
        permit: &mut StepPermit,
    ) -> io::Result<()> {
        let (listed, path) = (&step.listed, &step.listed.path);
        let (version, is_hinted) = match step.action {
            Action::Inspect => match self.run_step_job(path, &ReadPath, permit).await? {
                PathKind::File(version) => {
                    let mut search = self.search.lock();
                    (version, search.suggest_moved_file(&mut self.index.lock(), path, version))
                }
                PathKind::Directory(directory, entries) => {
                    self.queue_entries((listed, directory.0), entries, &step.scan);
                    return Ok(());
                }
                PathKind::Other => return Ok(()),
            },
            Action::Fingerprint(version) => {
                if !self.search.lock().missing.contains_size(version.size_bytes) {
                    return Ok(());
                }
                let fingerprint = self.run_step_job(path, &ReadFingerprint, permit).await?;
                if let Some(file) = self.search.lock().examined_files.get_mut(path) {
                    file.fingerprint = Some(fingerprint);
                }
                if self.search.lock().plan.unsummarized_sizes.contains(&version.size_bytes) {
                    self.load_nearby_fingerprints(path, &step.scan, permit).await?;
                }
                (version, false)
            }
            Action::Hash(version) | Action::Rehash(version) => {
                self.run_hash_step(&step, version, permit).await;
                return Ok(());
            }
        };
        if let Some((action, rank)) = self.plan_step(&step, version, is_hinted) {
            self.queue_step(Step { action, ..step }, rank);
        }
        Ok(())
    }

    /// Returns what to read of a file after `step` has shown its `version` or its fingerprint. A file
    /// that `is_hinted` has just become a candidate, so a request will read it if that is urgent.
    fn plan_step(
        &self,
        step: &Step,
        version: FileVersion,
        is_hinted: bool,
    ) -> Option<(Action, Rank)> {
        let (listed, mut search) = (&step.listed, self.search.lock());
        let has_fingerprint = search.record_version(listed, version)?;
        let is_challenged = search.plan.challenged_sizes.contains(&version.size_bytes);
        let rank = match search.classify_file(&self.index.lock(), listed, version) {
            FileHint::Unknown if is_challenged && !is_hinted => Rank::ChallengedRead,
            FileHint::Needed => Rank::Unlikely,
            _ => Rank::Read,
        };
        if version.is_large() && !has_fingerprint {
            return Some((Action::Fingerprint(version), rank));
        }
        // A full scan reads it again, because a disk can return wrong bytes once.
        if version.is_large() && step.scan.is_full && matches!(step.action, Action::Inspect) {
            return Some((Action::Fingerprint(version), Rank::Unlikely));
        }
        if search.match_hints(&mut self.index.lock(), &listed.path) {
            return None;
        }
        drop(search);
        match self.plan_hash(listed, version)? {
            (FileHint::Unknown, _) => Some((Action::Hash(version), rank)),
            (hint, plan) => {
                let is_urgent = plan.is_owed && hint == FileHint::Unneeded;
                let is_due =
                    self.hashes.lock().is_rehash_due(&listed.path, is_urgent, Instant::now());
                is_due.then_some((Action::Rehash(version), rank))
            }
        }
    }

    /// Returns `None` unless the search needs a hash of the file.
    fn plan_hash(&self, listed: &ListedPath, version: FileVersion) -> Option<(FileHint, HashPlan)> {
        let search = self.search.lock();
        let plan = *search.plan.hashed_sizes.get(&version.size_bytes)?;
        let hint = search.classify_file(&self.index.lock(), listed, version);
        let is_due = plan.is_overdue || hint != FileHint::Needed;
        (is_due && search.missing.contains_size(version.size_bytes)).then_some((hint, plan))
    }

    async fn run_hash_step(
        self: &Arc<Self>,
        step: &Step,
        version: FileVersion,
        permit: &mut StepPermit,
    ) {
        let (path, is_rehash) = (&step.listed.path, matches!(step.action, Action::Rehash(_)));
        let plan_hash = || {
            let planned = self.plan_hash(&step.listed, version);
            planned.filter(|&(hint, _)| is_rehash || hint == FileHint::Unknown)
        };
        if let Some((_, plan)) = plan_hash()
            && self.hashes.lock().try_start(path, version, Instant::now())
        {
            let class = if version.is_large() { Class::Hash } else { Class::Background };
            let (demand, is_needed) = (Demand::new(class, Round::MAX), || plan_hash().is_some());
            let job = (HashFile(plan.scheme, CommitmentKind::Keyed), version.size_bytes);
            self.hash_file(path, job, demand, Some(permit), is_needed).await;
        }
    }
}
