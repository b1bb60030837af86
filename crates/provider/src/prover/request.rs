//! Builds the evidence of one request, from whichever copy of the file gives it first.
//!
//! The next copy starts as soon as one fails, hangs or needs a hash, and the earlier ones continue. A new
//! copy, or a finished hash, restarts the request. So no request waits for one file only.

use std::collections::HashSet;
use std::io;
use std::path::{Component, Path};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use proofledger_client::EvidenceRequest;
use proofledger_types::compact::CommitmentKind;
use proofledger_types::{
    Digest, Evidence, Obligation, ProofScheme, Round, SlotContent, SlotId, Statement,
};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::Prover;
use super::admission::WindowPermit;
use crate::catalog::{FileRecord, FileVersion};
use crate::content_key::ContentKey;
use crate::directory::is_skipped_name;
use crate::disk::{Class, Demand, Lease};
use crate::jobs::{AppendRecord, FindTree, HashFile, PathKind, ReadPath, SampleFile, TreeSource};
use crate::summary::Summary;
use crate::trees::{MAX_SMALL_FILE_BYTES, TREE_DIRECTORY};

/// How long a request waits for the search before its failure is reported. The session then
/// repeats it.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);
/// The same, if no file is known yet and a scan is in progress.
const SCAN_TIMEOUT: Duration = Duration::from_secs(10);
/// A timeout marks the path as hung for evidence too, so a long read of a download must not cause one.
const MIN_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub(super) struct Request {
    pub slot: SlotId,
    pub statement: Statement,
    pub key: ContentKey,
    pub deadline_round: Round,
    /// Then the whole file must have been hashed since its last change, because a tree also opens
    /// the intact parts of a damaged file. It must also be in the slot directories.
    pub is_acceptance: bool,
    /// The evidence goes to a customer, and not to the validators.
    pub is_download: bool,
}

impl From<&EvidenceRequest> for Request {
    fn from(request: &EvidenceRequest) -> Self {
        let statement = *request.statement();
        Self {
            slot: request.slot(),
            statement,
            key: ContentKey::from_commitment(statement.scheme, statement.content.commitment),
            deadline_round: request.deadline_round(),
            is_acceptance: request.is_acceptance(),
            is_download: false,
        }
    }
}

impl Request {
    pub fn is_large(&self) -> bool {
        self.statement.content.size_bytes > MAX_SMALL_FILE_BYTES
    }

    pub fn is_proof(&self) -> bool {
        !self.is_acceptance && matches!(self.statement.obligation, Obligation::Proof { .. })
    }

    pub fn build_demand(&self) -> Demand {
        if self.is_download {
            return Demand::new(Class::Download, Round::MAX).with_min_timeout(MIN_DOWNLOAD_TIMEOUT);
        }
        let is_response = matches!(self.statement.obligation, Obligation::Response { .. });
        let class = match self.deadline_round {
            Round::MAX if !self.is_acceptance => Class::Background,
            _ if is_response => Class::Response,
            _ => Class::Proof,
        };
        Demand::new(class, self.deadline_round)
    }

    pub fn get_content_id(&self) -> (ContentKey, Digest) {
        (self.key, self.statement.content.commitment)
    }

    pub fn matches_summary(&self, summary: &Summary) -> bool {
        summary.has_commitment(self.statement.content.commitment)
    }

    /// Returns whether a file that satisfies one of the requests satisfies the other.
    pub fn has_same_need(&self, other: &Self) -> bool {
        (self.statement.content, self.is_acceptance)
            == (other.statement.content, other.is_acceptance)
    }

    /// Fails if the file of `record` has other content.
    fn check_record(&self, record: &FileRecord) -> Result<(), Failure> {
        let (actual, expected) = (record.commitment, self.statement.content.commitment);
        match self.statement.scheme {
            scheme if ContentKey::from_file(scheme, record.get_content()) == self.key => Ok(()),
            ProofScheme::Compact => Err(Failure::Wrong(format!(
                "the file has digest {actual}, which does not yield commitment {expected}"
            ))),
            _ => Err(Failure::Wrong(format!("the file has digest {actual}, expected {expected}"))),
        }
    }

    /// The file has the salt of the commitment, but not the rest.
    fn describe_commitment(&self, actual: Digest) -> Failure {
        let expected = self.statement.content.commitment;
        Failure::Wrong(format!("the file has commitment {actual}, expected {expected}"))
    }
}

/// Why one file gave no evidence.
pub(super) enum Failure {
    TimedOut,
    /// Only hashing this version of the file can give evidence, or show why it gives none.
    NeedsHash(FileVersion),
    /// The summary shows damage in this version of a large file. A hash only names the cause.
    Damaged(FileVersion),
    Wrong(String),
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::TimedOut => Self::TimedOut,
            _ => Self::Wrong(error.to_string()),
        }
    }
}

/// What the attempts of one request on its files share.
struct Attempts<'a> {
    request: Request,
    permit: &'a Mutex<Option<WindowPermit>>,
    /// Notified when the next copy should start.
    stalled: Notify,
    has_hashed: AtomicBool,
}

/// The lease bounds the evidence that waits for the session.
type Output = (Evidence, Lease);

impl Prover {
    /// Drops the `permit` once the request waits for anything but a disk that works.
    pub(super) async fn build_evidence(
        self: &Arc<Self>,
        request: Request,
        permit: &Mutex<Option<WindowPermit>>,
    ) -> Result<Output, String> {
        let mut changes = self.search.lock().watch_content(request.key);
        let attempts =
            Attempts { request, permit, stalled: Notify::new(), has_hashed: false.into() };
        loop {
            let summary = changes.borrow_and_update().clone();
            let summary = summary.filter(|summary| request.matches_summary(summary));
            let messages = tokio::select! {
                result = self.try_candidates(&attempts, summary) => match result {
                    Ok(output) => return Ok(output),
                    Err(messages) => messages,
                },
                _ = changes.changed() => continue,
            };
            self.report_stall(&attempts, false);
            let started_at = Instant::now();
            while timeout(SEARCH_TIMEOUT, changes.changed()).await.is_err() {
                let is_scanning = self.is_searching();
                if !messages.is_empty() {
                    return Err(messages.join("; "));
                } else if !is_scanning || started_at.elapsed() > SCAN_TIMEOUT {
                    return Err(self.describe_absence(&request, is_scanning));
                }
            }
        }
    }

    /// Starts the next copy, the next request of the volume, and the search.
    fn report_stall(&self, attempts: &Attempts, is_hung: bool) {
        self.record_missing(&attempts.request, is_hung);
        attempts.permit.lock().take();
        attempts.stalled.notify_waiters();
    }

    /// Returns why each file has failed.
    async fn try_candidates(
        self: &Arc<Self>,
        attempts: &Attempts<'_>,
        summary: Option<Arc<Summary>>,
    ) -> Result<Output, Vec<String>> {
        let mut candidates = self.list_candidates(&attempts.request).into_iter();
        let (mut running, mut messages) = (FuturesUnordered::new(), Vec::new());
        loop {
            running.extend(candidates.next().map(|path| self.try_file(attempts, path, &summary)));
            let stalled = attempts.stalled.notified();
            tokio::select! {
                result = running.next() => match result {
                    Some(Ok(output)) => return Ok(output),
                    Some(Err(message)) => messages.push(message),
                    None => return Err(messages),
                },
                () = stalled => {}
            }
        }
    }

    /// Tries `path` for as long as it hangs or is being hashed.
    async fn try_file(
        self: &Arc<Self>,
        attempts: &Attempts<'_>,
        path: Arc<Path>,
        summary: &Option<Arc<Summary>>,
    ) -> Result<Output, String> {
        let (request, path) = (&attempts.request, &path);
        let (mut demand, mut has_searched) = (request.build_demand(), false);
        let cause = loop {
            let sample = async {
                let lease = self.scheduler.acquire_worker(path, demand).await;
                // Boxing keeps the many requests that wait for a worker small.
                Box::pin(self.sample_file(lease, demand, request, path, summary.clone())).await
            };
            let report_block = async {
                self.scheduler.wait_until_blocked(path).await;
                self.report_stall(attempts, true);
                std::future::pending().await
            };
            let (version, has_summary) = match tokio::select! { biased; it = report_block => it, it = sample => it }
            {
                Ok(output) => {
                    self.scheduler.add_volume(path, false);
                    self.record_success(request, path);
                    return Ok(output);
                }
                Err(Failure::TimedOut) => {
                    demand.record_timeout();
                    continue;
                }
                Err(Failure::Wrong(cause)) => break cause,
                // Its hash would take the disk from the search for an intact copy.
                Err(Failure::Damaged(_)) if !std::mem::replace(&mut has_searched, true) => {
                    self.report_stall(attempts, false);
                    sleep(SEARCH_TIMEOUT).await;
                    continue;
                }
                Err(Failure::NeedsHash(version)) => (version, false),
                Err(Failure::Damaged(version)) => (version, true),
            };
            self.report_stall(attempts, false);
            let cause = self.explain_mismatch(request, path, version);
            let is_explained = cause.is_some() && attempts.has_hashed.load(Relaxed);
            if is_explained || !self.start_hash(path, version, request, has_summary) {
                break cause.unwrap_or("the file is damaged or being modified".into());
            }
            attempts.has_hashed.store(true, Relaxed);
            while self.hashes.lock().is_running(path) {
                sleep(SEARCH_TIMEOUT).await;
            }
        };
        Err(format!("{}: {cause}", path.display()))
    }

    /// Counts the distinct files in the slot directories whose hash has shown the content of
    /// `request`, and has the search look for further ones.
    pub async fn count_copies(&self, request: &EvidenceRequest) -> u32 {
        let request = Request::from(request);
        self.first_catalog_read.get_or_init(|| self.read_catalog()).await;
        self.record_missing(&request, false);
        let paths = self.index.lock().list_hashed_paths(request.key);
        let check_copy = async |path: &Arc<Path>| {
            let mut lease = self.scheduler.acquire_worker(path, request.build_demand()).await;
            let version = self.read_version(&mut lease, &request, path).await.ok()?;
            self.check_location(&mut lease, path, version).await.ok()?;
            request.check_record(&self.find_record(path, version)?).ok().map(|()| version)
        };
        let checks = paths.iter().map(|path| timeout(SCAN_TIMEOUT, check_copy(path)));
        // Links to one file have one version.
        let versions: HashSet<_> = join_all(checks).await.into_iter().flatten().flatten().collect();
        versions.len() as u32
    }

    pub(super) fn record_missing(&self, request: &Request, is_hung: bool) {
        self.search.lock().missing.insert_request(request, is_hung, Instant::now().into_std());
    }

    fn describe_absence(&self, request: &Request, is_scanning: bool) -> String {
        let SlotContent { commitment, size_bytes } = request.statement.content;
        let is_compact = request.statement.scheme == ProofScheme::Compact;
        format!(
            "found no file of {size_bytes} bytes with {} {commitment} in {:?}{}",
            if is_compact { "commitment" } else { "digest" },
            self.slot_directories,
            if is_scanning { " so far; the search continues" } else { "" }
        )
    }

    /// Returns what the last hash of the file has shown to be wrong.
    fn explain_mismatch(
        &self,
        request: &Request,
        path: &Path,
        version: FileVersion,
    ) -> Option<String> {
        let record = self.find_record(path, version);
        match record.map(|record| request.check_record(&record)) {
            Some(Err(Failure::Wrong(cause))) => Some(cause),
            _ => self.hashes.lock().get_error(path),
        }
    }

    fn find_record(&self, path: &Path, version: FileVersion) -> Option<FileRecord> {
        self.index.lock().find_hash(path, version).cloned()
    }

    /// Returns the files to try, those that have hung for longest last.
    pub(super) fn list_candidates(&self, request: &Request) -> Vec<Arc<Path>> {
        let mut candidates = self.index.lock().list_candidates(request.slot, request.key);
        candidates.sort_by_cached_key(|path| self.scheduler.get_hung_duration(path));
        candidates
    }

    pub(super) fn record_success(self: &Arc<Self>, request: &Request, path: &Arc<Path>) {
        let is_satisfied = |other: &Request| other.has_same_need(request);
        let mut search = self.search.lock();
        search.missing.remove_entries(request.key, is_satisfied);
        if request.is_proof() {
            search.last_proof_at = Some(Instant::now().into_std());
        }
        let version = search.examined_files.get(path).map(|file| file.version);
        drop(search);
        let mut index = self.index.lock();
        // Without a record, every restart would search for the file again.
        let record = version.and_then(|version| index.insert_location(request.key, path, version));
        index.insert_verified_path(request.key, path);
        drop(index);
        if let Some(record) = record {
            self.start_write(0, AppendRecord(record));
        }
        if request.is_large() {
            self.ensure_summary_copy(request, path);
        }
        if !self.is_below_slot_directory(path) {
            self.outside_paths.lock()[0].insert(path.clone());
        }
    }

    /// Returns false also for a path to which only a link in a slot directory leads.
    fn is_below_slot_directory(&self, path: &Path) -> bool {
        let is_listed = |component| match component {
            Component::Normal(name) => !is_skipped_name(name),
            _ => false,
        };
        let mut suffixes = self.slot_directories.iter().flat_map(|root| path.strip_prefix(root));
        suffixes.any(|suffix| suffix.components().all(is_listed))
    }

    /// Fails unless a name in the slot directories leads to this `version` of `path` now. The
    /// catalog also has the files whose link was removed, and those of other directories.
    async fn check_location(
        &self,
        lease: &mut Lease,
        path: &Arc<Path>,
        version: FileVersion,
    ) -> Result<(), Failure> {
        if self.is_below_slot_directory(path) {
            return Ok(());
        }
        let name = self.search.lock().examined_files.get(path).map(|file| file.name.clone());
        if let Some(name) = name {
            match lease.call(&name, &ReadPath).await {
                Ok(PathKind::File(current)) if current == version => return Ok(()),
                Err(error) if error.kind() == io::ErrorKind::TimedOut => return Err(error.into()),
                _ => {}
            }
        }
        Err(Failure::Wrong("the search has not found this file in the slot directories".into()))
    }

    /// `lease` has `demand`, and `summary` is that of a hash that has just finished.
    async fn sample_file(
        self: &Arc<Self>,
        mut lease: Lease,
        mut demand: Demand,
        request: &Request,
        path: &Arc<Path>,
        mut summary: Option<Arc<Summary>>,
    ) -> Result<Output, Failure> {
        let &Request { slot, statement, .. } = request;
        if request.is_acceptance {
            let version = self.read_version(&mut lease, request, path).await?;
            self.check_location(&mut lease, path, version).await?;
            // An offer has no deadline, so the search decides when to hash an unchanged file again.
            match self.find_record(path, version) {
                Some(record) => request.check_record(&record)?,
                None => return self.hash_and_sample(lease, request, path, version).await,
            }
        }
        let parameters = self.get_parameters();
        let sample = |tree| SampleFile { statement, parameters: parameters.clone(), tree };
        let job = FindTree { slot, statement, parameters: parameters.clone() };
        if let Some(Some(tree)) =
            self.run_state_job(TREE_DIRECTORY, request.build_demand(), job).await
            && let Some(evidence) = lease.call(path, &sample(tree)).await?
        {
            if request.is_large() && self.get_summary(request).is_none() {
                tokio::spawn(self.clone().preload_summary(*request));
            }
            return Ok((evidence, lease));
        }
        let version = self.read_version(&mut lease, request, path).await?;
        if let Some(actual) = self.hashes.lock().find_other_commitment(path, version, request) {
            return Err(request.describe_commitment(actual));
        }
        let mut is_coarse = false;
        summary = summary.or_else(|| self.get_summary(request));
        if summary.is_none() && request.is_large() {
            // A copy of the summary may need this volume's only worker.
            drop(lease);
            summary = self.load_summary(request).await;
            if summary.is_none() {
                summary = self.load_nearby_summary(request, path).await;
            }
            if summary.is_none() {
                // The few workers for hashes or downloads bound the memory of such samples.
                let class = if request.is_download { Class::Download } else { Class::Hash };
                (summary, is_coarse, demand.class) =
                    (self.get_coarse_summary(request), true, class);
                summary.as_ref().ok_or(Failure::NeedsHash(version))?;
            }
            lease = self.scheduler.acquire_worker(path, demand).await;
        }
        let Some(summary) = summary else {
            return self.hash_and_sample(lease, request, path, version).await;
        };
        match lease.call(path, &sample(TreeSource::Summary(summary.clone()))).await? {
            Some(evidence) => {
                if is_coarse {
                    self.rebuild_tree(statement.scheme, path, &summary);
                } else {
                    self.store_tree(statement.scheme, path, summary);
                }
                Ok((evidence, lease))
            }
            None if request.is_large() => Err(Failure::Damaged(version)),
            None => self.hash_and_sample(lease, request, path, version).await,
        }
    }

    /// Fails unless `path` is a file of the slot's size.
    async fn read_version(
        &self,
        lease: &mut Lease,
        request: &Request,
        path: &Arc<Path>,
    ) -> Result<FileVersion, Failure> {
        let expected = request.statement.content.size_bytes;
        let cause = match lease.call(path, &ReadPath).await? {
            PathKind::File(version) if version.size_bytes == expected => return Ok(version),
            PathKind::File(version) => {
                format!("the file has {} bytes, expected {expected}", version.size_bytes)
            }
            _ => "not a regular file".into(),
        };
        Err(Failure::Wrong(cause))
    }

    /// Leaves a large file to a job of its own.
    async fn hash_and_sample(
        self: &Arc<Self>,
        mut lease: Lease,
        request: &Request,
        path: &Arc<Path>,
        version: FileVersion,
    ) -> Result<Output, Failure> {
        if request.is_large() {
            return Err(Failure::NeedsHash(version));
        }
        let (statement, parameters) = (request.statement, self.get_parameters());
        let hashed = lease.call(path, &HashFile(statement.scheme, CommitmentKind::Keyed)).await?;
        self.record_hash(statement.scheme, &hashed);
        request.check_record(&hashed.record)?;
        if !request.matches_summary(&hashed.summary) {
            return Err(request.describe_commitment(hashed.summary.content.commitment));
        }
        let job = SampleFile { statement, parameters, tree: TreeSource::Summary(hashed.summary) };
        let evidence = lease.call(path, &job).await?;
        Ok((evidence.ok_or(Failure::Wrong("the file is being modified".into()))?, lease))
    }
}
