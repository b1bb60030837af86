//! Decides whether a file that a scan has listed holds missing content.
//!
//! A large file is first recognized by its fingerprint, which makes it a candidate that a request
//! then samples. Every other file of a missing size is hashed: an unknown one at once, and one with a
//! hint to other content later, because the hint may be wrong. Only a hash writes a catalog record
//! that is trusted without a read.

use std::collections::HashMap;
use std::ffi::OsString;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use proofledger_types::{Digest, ProofScheme, Round};

use super::Prover;
use super::missing::{Deadlines, HINTED_SEARCH_DURATION, MissingSet};
use super::search::{ListedPath, Scan, SearchState, Step};
use crate::catalog::{FileRecord, FileVersion};
use crate::content_key::ContentKey;
use crate::disk::Demand;
use crate::file_index::FileIndex;
use crate::jobs::{PathKind, ReadFingerprint, ReadPath};
use crate::trees::MAX_SMALL_FILE_BYTES;

/// A file is tried for at most this many contents with its fingerprint, and is hashed otherwise.
const MAX_MATCHES_PER_FILE: usize = 4;
/// The rank of the files that are new or have a missing size: after proofs, and before other files.
const LIKELY_FILE_ROUND: Round = Round(u64::MAX - 1);
/// Their metadata goes before their contents, because it can make those reads unnecessary.
const METADATA_ROUND: Round = Round(u64::MAX - 2);
/// The fingerprints and hashes that one scan reads ahead of the proofs.
const MAX_URGENT_READS: usize = 64;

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
enum Presumption {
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
}

impl SearchPlan {
    pub fn new(missing: &MissingSet, index: &FileIndex, deadlines: Deadlines) -> Self {
        let mut plan = Self::default();
        for entry in missing.iter_entries() {
            let (request, Some(fingerprint)) = (entry.request, entry.fingerprint) else { continue };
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
}

impl SearchState {
    fn classify_file(
        &self,
        index: &FileIndex,
        listed: &ListedPath,
        version: FileVersion,
    ) -> Presumption {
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
            || (version.size_bytes > MAX_SMALL_FILE_BYTES
                && self.is_serving_by_name(index, path, listed.slot))
        {
            Presumption::Needed
        } else if record.is_some() {
            Presumption::Unneeded
        } else {
            Presumption::Unknown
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

    /// Makes the file a candidate of the missing content that its hints suggest, once per version.
    /// Returns whether there is such content.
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
        let mut new_keys = Vec::new();
        for key in keys {
            if self.missing.contains_key(key) && !file.matched_keys.contains(&key) {
                file.matched_keys.push(key);
                new_keys.push(key);
            }
        }
        for &key in &new_keys {
            index.insert_path(key, path);
            self.announce_content(key, None);
        }
        !new_keys.is_empty()
    }
}

impl Prover {
    pub(super) async fn identify_file(
        self: &Arc<Self>,
        listed: &ListedPath,
        scan: &Arc<Scan>,
        urgent_round: Option<Round>,
    ) -> io::Result<()> {
        let path = &listed.path;
        let is_likely = !self.search.lock().unlikely_paths.contains(path);
        let round = if is_likely { METADATA_ROUND } else { Round::MAX };
        // A link to a directory ranks as a listing does, and not after the proofs of that directory.
        let is_directory = listed.name != *path && self.scheduler.has_jobs_below(path);
        let round = if is_directory { Round(0) } else { urgent_round.unwrap_or(round) };
        let demand = Demand::new_short(round);
        let version = match self.scheduler.run_job(path, demand, &ReadPath).await? {
            PathKind::File(version) => version,
            PathKind::Directory(..) => {
                self.start_step(listed.clone(), Step::List, scan);
                return Ok(());
            }
            PathKind::Other => return Ok(()),
        };
        let is_hinted =
            self.search.lock().suggest_moved_file(&mut self.index.lock(), path, version);
        let choose_read_round = || {
            let has_room = || scan.urgent_read_count.fetch_add(1, Relaxed) < MAX_URGENT_READS;
            urgent_round.filter(|_| !is_hinted && has_room()).unwrap_or(LIKELY_FILE_ROUND)
        };
        let Some(has_fingerprint) = self.search.lock().record_version(listed, version) else {
            return Ok(());
        };
        // A full scan reads it again, because a disk can return wrong bytes once.
        if version.size_bytes > MAX_SMALL_FILE_BYTES && (scan.is_full || !has_fingerprint) {
            let round = if has_fingerprint { LIKELY_FILE_ROUND } else { choose_read_round() };
            let demand = Demand::new_short(round);
            let fingerprint = self.scheduler.run_job(path, demand, &ReadFingerprint).await?;
            if let Some(file) = self.search.lock().examined_files.get_mut(path) {
                file.fingerprint = Some(fingerprint);
            }
        }
        if self.search.lock().match_hints(&mut self.index.lock(), path) {
            return Ok(());
        }
        // Later scans still compare the fingerprint while a hash waits.
        match self.plan_hash(listed, version) {
            Some((Presumption::Unknown, plan)) => {
                self.start_first_hash(listed, version, plan, choose_read_round())
            }
            Some((presumption, plan)) => self.start_rehash(listed, version, presumption, plan),
            None => {}
        }
        Ok(())
    }

    /// Returns `None` unless the search needs a hash of the file.
    fn plan_hash(
        &self,
        listed: &ListedPath,
        version: FileVersion,
    ) -> Option<(Presumption, HashPlan)> {
        let search = self.search.lock();
        let plan = *search.plan.hashed_sizes.get(&version.size_bytes)?;
        let presumption = search.classify_file(&self.index.lock(), listed, version);
        let is_due = plan.is_overdue || presumption != Presumption::Needed;
        (is_due && search.missing.contains_size(version.size_bytes)).then_some((presumption, plan))
    }

    fn start_first_hash(
        self: &Arc<Self>,
        listed: &ListedPath,
        version: FileVersion,
        plan: HashPlan,
        deadline_round: Round,
    ) {
        if !self.hashes.lock().try_start(&listed.path, version, Instant::now()) {
            return;
        }
        let (prover, listed) = (self.clone(), listed.clone());
        self.search.lock().pending_hash_count += 1;
        tokio::spawn(async move {
            let demand = build_hash_demand(version, deadline_round);
            let is_needed = || {
                let planned = prover.plan_hash(&listed, version);
                planned.is_some_and(|(presumption, _)| presumption == Presumption::Unknown)
            };
            prover.hash_file(&listed.path, plan.scheme, demand, None, is_needed).await;
            prover.search.lock().pending_hash_count -= 1;
        });
    }

    /// One file of each `presumption` is hashed at a time, so that proofs keep their disks.
    fn start_rehash(
        self: &Arc<Self>,
        listed: &ListedPath,
        version: FileVersion,
        presumption: Presumption,
        plan: HashPlan,
    ) {
        let is_urgent = plan.is_owed && presumption == Presumption::Unneeded;
        let is_due = self.hashes.lock().is_rehash_due(&listed.path, is_urgent, Instant::now());
        if !is_due || !self.search.lock().pending_rehashes.insert(listed.path.clone()) {
            return;
        }
        let (prover, listed) = (self.clone(), listed.clone());
        tokio::spawn(async move {
            let permits = &prover.rehash_permits[usize::from(presumption == Presumption::Needed)];
            let (permit, path) = (permits.acquire().await.ok(), &listed.path);
            let is_needed = || prover.plan_hash(&listed, version).is_some();
            if is_needed() && prover.hashes.lock().try_start(path, version, Instant::now()) {
                let demand = build_hash_demand(version, Round::MAX);
                prover.hash_file(path, plan.scheme, demand, permit, is_needed).await;
            }
            prover.search.lock().pending_rehashes.remove(path);
        });
    }
}

fn build_hash_demand(version: FileVersion, deadline_round: Round) -> Demand {
    match version.size_bytes {
        ..=MAX_SMALL_FILE_BYTES => Demand::new_short(deadline_round),
        _ => Demand::new_long(deadline_round),
    }
}
