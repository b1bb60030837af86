//! Reads whole files, and limits how often a file that yields nothing of use is read.
//!
//! A commitment does not show its kind. So a file gets its tuple tree only after a hash without one has
//! yielded the salt of a request's commitment, and neither the unkeyed nor the keyed commitment.

use std::collections::HashMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use proofledger_types::compact::{CommitmentKind, TUPLE_FILE_BYTES, TUPLE_PASS_COUNT};
use proofledger_types::{Digest, ProofScheme};

use super::Prover;
use super::request::Request;
use super::steps::StepPermit;
use crate::catalog::{FileRecord, FileVersion};
use crate::content_key::ContentKey;
use crate::disk::{Class, Demand};
use crate::jobs::{AppendRecord, HashFile, HashedFile};

/// After a hash, a file must stay unchanged for this long, or for `DELAY_FACTOR` times the duration
/// of the hash, before the next one. Each further hash that yields no needed content multiplies
/// that by `DELAY_FACTOR`. So neither a download nor challenges to a damaged file keep a disk busy.
const MIN_REHASH_DELAY: Duration = Duration::from_secs(1);
const DELAY_FACTOR: u32 = 4;
/// A disk can return wrong bytes once, so every period allows this many attempts.
const MIN_HASHES_PER_PERIOD: u32 = 8;

struct HashEntry {
    is_running: bool,
    /// The version that the last successful hash read.
    hashed_version: Option<FileVersion>,
    /// The `version` at the end of the last hash, even if that failed.
    attempted_version: Option<FileVersion>,
    /// The commitments that the hashes of that version yielded.
    commitments: Vec<Digest>,
    /// Whether the file has a tuple commitment too, which none of those hashes computed.
    lacks_tuple_commitment: bool,
    version: FileVersion,
    /// When the last hash ended or `version` was first seen, whichever is later.
    unchanged_since: Instant,
    delay: Duration,
    /// The `delay` of the next version. For a small file only the first hash of a version raises it, so one
    /// that was wrong for long is hashed soon after its correction. A large one has its fingerprint.
    next_version_delay: Duration,
    /// The delay before the search doubts the last hash. It grows without a limit.
    rehash_delay: Duration,
    error: Option<String>,
}

/// The files that this process has hashed or is hashing.
#[derive(Default)]
pub(super) struct HashHistory(HashMap<Arc<Path>, HashEntry>);

impl HashHistory {
    pub fn is_running(&self, path: &Path) -> bool {
        self.0.get(path).is_some_and(|entry| entry.is_running)
    }

    /// Returns the entry of this `version` of `path`, if it has the key of `request` and not its commitment.
    fn find_mismatch(
        &self,
        path: &Path,
        version: FileVersion,
        request: &Request,
    ) -> Option<&HashEntry> {
        let entry = self.0.get(path).filter(|entry| entry.hashed_version == Some(version))?;
        let (&actual, statement) = (entry.commitments.last()?, request.statement);
        let has_key = ContentKey::from_commitment(statement.scheme, actual) == request.key;
        (has_key && !entry.commitments.contains(&statement.content.commitment)).then_some(entry)
    }

    /// Returns the newest commitment of this `version` of `path`, if it has the key of `request` and no
    /// kind of its commitment. No wrong read explains that.
    pub fn find_other_commitment(
        &self,
        path: &Path,
        version: FileVersion,
        request: &Request,
    ) -> Option<Digest> {
        let entry = self.find_mismatch(path, version, request)?;
        entry.commitments.last().copied().filter(|_| !entry.lacks_tuple_commitment)
    }

    /// Returns whether only the tuple tree of this `version` of `path` can satisfy `request`, and may be
    /// built now, and then records that.
    fn try_start_tuple_tree(
        &mut self,
        path: &Path,
        version: FileVersion,
        request: &Request,
    ) -> bool {
        self.find_mismatch(path, version, request).is_some_and(|it| it.lacks_tuple_commitment)
            && self.0.get_mut(path).is_some_and(|it| !std::mem::replace(&mut it.is_running, true))
    }

    /// Returns whether to hash a file that has a hint to other content. If that `is_urgent`, only
    /// [`Self::try_start`] delays it.
    pub fn is_rehash_due(&self, path: &Path, is_urgent: bool, now: Instant) -> bool {
        self.0.get(path).is_none_or(|entry| {
            let delay = if is_urgent { entry.delay } else { entry.rehash_delay };
            now.duration_since(entry.unchanged_since) >= delay
        })
    }

    pub fn get_error(&self, path: &Path) -> Option<String> {
        self.0.get(path)?.error.clone()
    }

    /// Returns whether a hash of `path`, which now has `version`, may start, and then records that.
    pub fn try_start(&mut self, path: &Arc<Path>, version: FileVersion, now: Instant) -> bool {
        let (unchanged_since, delay) = (now, Duration::ZERO);
        let new = HashEntry {
            is_running: false,
            hashed_version: None,
            attempted_version: None,
            commitments: Vec::new(),
            lacks_tuple_commitment: false,
            version,
            unchanged_since,
            delay,
            next_version_delay: delay,
            rehash_delay: delay,
            error: None,
        };
        let entry = self.0.entry(path.clone()).or_insert(new);
        if std::mem::replace(&mut entry.version, version) != version {
            (entry.unchanged_since, entry.delay) = (now, entry.next_version_delay);
        }
        now >= entry.unchanged_since + entry.delay
            && !std::mem::replace(&mut entry.is_running, true)
    }
}

impl Prover {
    /// Returns whether the large file at `path` is now being hashed. Unless `request` already `has_summary`,
    /// that may be for its tuple tree.
    pub(super) fn start_hash(
        self: &Arc<Self>,
        path: &Arc<Path>,
        version: FileVersion,
        request: &Request,
        has_summary: bool,
    ) -> bool {
        let mut hashes = self.hashes.lock();
        let needs_tuples = !has_summary && hashes.try_start_tuple_tree(path, version, request);
        if needs_tuples || hashes.try_start(path, version, Instant::now()) {
            let kind = if needs_tuples { CommitmentKind::Tuple } else { CommitmentKind::Keyed };
            let job = (HashFile(request.statement.scheme, kind), version.size_bytes);
            let (prover, path, request) = (self.clone(), path.clone(), *request);
            let demand = Demand::new(Class::Hash, request.deadline_round);
            // It runs to its end, because later periods need the tree.
            tokio::spawn(async move {
                let is_needed = || prover.search.lock().is_missing(request.key);
                prover.hash_file(&path, job, demand, None, is_needed).await;
            });
        }
        hashes.is_running(path)
    }

    /// Runs the hash that [`HashHistory::try_start`] allowed, if it `is_needed` when a worker is free.
    /// The file has `size_bytes`. The search passes the `permit` of its step.
    pub(super) async fn hash_file(
        self: &Arc<Self>,
        path: &Arc<Path>,
        (job @ HashFile(scheme, kind), size_bytes): (HashFile, u64),
        mut demand: Demand,
        mut permit: Option<&mut StepPermit>,
        is_needed: impl Fn() -> bool,
    ) {
        let (result, duration) = loop {
            let _tuple_permit = match kind {
                CommitmentKind::Tuple => {
                    self.tuple_budget.acquire_permit(&self.scheduler, path, size_bytes).await
                }
                CommitmentKind::Keyed => None,
            };
            let lease = match &mut permit {
                Some(permit) => self.acquire_for_step(path, demand, permit).await.ok(),
                None => Some(self.scheduler.acquire_worker(path, demand).await),
            };
            let Some(mut lease) = lease.filter(|_| is_needed()) else {
                self.hashes.lock().0.entry(path.clone()).and_modify(|it| it.is_running = false);
                return;
            };
            let started_at = Instant::now();
            match lease.call(path, &job).await {
                Err(error) if error.kind() == io::ErrorKind::TimedOut => demand.record_timeout(),
                result => break (result, started_at.elapsed()),
            }
        };
        if let Err(error) = &result {
            self.search.lock().report_failure(path, error);
        }
        let is_confirmed = result
            .as_ref()
            .is_ok_and(|hashed| self.index.lock().get_record(path) == Some(&hashed.record));
        let is_useful = result.as_ref().is_ok_and(|hashed| self.record_hash(scheme, hashed));
        let period = self.get_deadlines().period;
        let max_delay = period / MIN_HASHES_PER_PERIOD;
        let keys = result.iter().flat_map(|hashed| hashed.record.list_keys());
        let needs_other_tree =
            !is_useful && keys.into_iter().any(|key| self.search.lock().is_missing(key));
        let max_delay = if needs_other_tree { Duration::ZERO } else { max_delay };
        let commitments = result.as_ref().map(|hashed| hashed.summary.list_commitments(scheme));
        let commitments = commitments.unwrap_or_default();
        if let Some(entry) = self.hashes.lock().0.get_mut(path) {
            let previous = if is_useful { Duration::ZERO } else { entry.delay };
            entry.delay =
                (previous.max(duration) * DELAY_FACTOR).max(MIN_REHASH_DELAY).min(max_delay);
            let version = result.as_ref().ok().map(|hashed| hashed.record.version);
            let is_repeated = std::mem::replace(&mut entry.hashed_version, version) == version;
            let is_first_attempt =
                entry.attempted_version.replace(entry.version) != Some(entry.version);
            if is_useful {
                entry.next_version_delay = Duration::ZERO;
            } else if is_first_attempt || entry.version.is_large() {
                entry.next_version_delay = entry.delay;
            }
            // A hash without the tuple tree must not cause that to be built again.
            if !(is_repeated && entry.commitments.starts_with(&commitments)) {
                entry.commitments = commitments;
                entry.lacks_tuple_commitment = (scheme, kind)
                    == (ProofScheme::Compact, CommitmentKind::Keyed)
                    && TUPLE_FILE_BYTES.contains(&size_bytes);
            }
            let previous = if is_repeated { entry.rehash_delay } else { Duration::ZERO };
            // A wrong read yields neither needed content nor the previous digest.
            let min_delay = if is_useful || is_confirmed { period } else { entry.delay };
            entry.rehash_delay = previous.saturating_mul(DELAY_FACTOR).max(min_delay);
            entry.is_running = false;
            entry.unchanged_since = Instant::now();
            entry.error = result.as_ref().err().map(io::Error::to_string);
        }
        if let Ok(HashedFile { record, summary }) = result {
            for key in record.list_keys() {
                let has_summary = key == ContentKey::from_file(scheme, record.get_content());
                self.search.lock().announce_content(key, has_summary.then(|| summary.clone()));
            }
        }
    }

    /// Records a hashed file, and has its tree stored if its content is needed. Returns whether it is.
    pub(super) fn record_hash(self: &Arc<Self>, scheme: ProofScheme, hashed: &HashedFile) -> bool {
        let HashedFile { record, summary } = hashed;
        let kind = summary.get_commitment_kind();
        self.count_hashed_bytes((scheme, kind), record.version.size_bytes);
        self.store_record(record.clone());
        let is_needed =
            self.search.lock().is_needed(ContentKey::from_file(scheme, record.get_content()));
        // A request has asked for the tuple tree, but an offer has none between two periods.
        if is_needed || kind == CommitmentKind::Tuple {
            self.store_tree(scheme, &record.path, summary.clone());
        }
        is_needed
    }

    pub(super) fn count_hashed_bytes(
        &self,
        (scheme, kind): (ProofScheme, CommitmentKind),
        size_bytes: u64,
    ) {
        let pass_count = match (scheme, kind) {
            (ProofScheme::Compact, CommitmentKind::Tuple) => 2 + TUPLE_PASS_COUNT,
            (ProofScheme::Compact, CommitmentKind::Keyed) => 2,
            _ => 1,
        };
        self.metrics.hashed_bytes.inc_by(pass_count * size_bytes);
    }

    fn store_record(self: &Arc<Self>, record: FileRecord) {
        let mut index = self.index.lock();
        let is_new = index.get_record(&record.path) != Some(&record);
        index.extend([record.clone()]);
        if is_new {
            self.start_write(0, AppendRecord(record));
        }
    }
}
