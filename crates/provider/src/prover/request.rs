//! Builds the evidence of one request, from whichever copy of the file gives it first.
//!
//! Every copy is tried with the stored tree and with the summary before any is hashed. No request
//! waits for one file only: a new copy, or a finished hash, restarts it.

use std::collections::{HashSet, VecDeque};
use std::io;
use std::path::{Component, Path};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use proofledger_client::EvidenceRequest;
use proofledger_types::{Evidence, Obligation, ProofScheme, Round, SlotContent, SlotId, Statement};
use tokio::time::{Instant, timeout};

use super::Prover;
use super::admission::WindowPermit;
use crate::catalog::{FileRecord, FileVersion};
use crate::content_key::ContentKey;
use crate::directory::is_skipped_name;
use crate::disk::{Demand, Job, Lease};
use crate::jobs::{
    AppendRecord, FindTree, HashFile, LoadSummary, PathKind, ReadPath, SampleFile, TreeSource,
};
use crate::summary::Summary;
use crate::trees::MAX_SMALL_FILE_BYTES;

/// How long a request waits for the search before its failure is reported. The session then
/// repeats it.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);
/// The same, if no file is known yet and a scan is in progress.
const SCAN_TIMEOUT: Duration = Duration::from_secs(10);
/// How often a request that waits for a worker checks whether its mount can still get one.
const STARVATION_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The tree, the summary and its copy may each time out before they are skipped.
const MAX_STATE_ATTEMPTS: usize = 4;

#[derive(Clone, Copy)]
pub(super) struct Request {
    pub slot: SlotId,
    pub statement: Statement,
    pub key: ContentKey,
    pub deadline_round: Round,
    /// Then the whole file must have been hashed since its last change, because a tree also opens
    /// the intact parts of a damaged file. It must also be in the slot directories.
    pub is_acceptance: bool,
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

    /// Fails if the summary of the right file shows that the commitment is not of that file.
    pub(super) fn check_summary(&self, summary: &Summary) -> Result<(), Failure> {
        let (actual, expected) = (summary.content.commitment, self.statement.content.commitment);
        let fail =
            || Failure::Wrong(format!("the file has commitment {actual}, expected {expected}"));
        // `read_version` compares the sizes.
        let content = SlotContent { commitment: expected, ..summary.content };
        summary.matches_content(content).then_some(()).ok_or_else(fail)
    }
}

/// Why one file gave no evidence.
pub(super) enum Failure {
    TimedOut,
    /// The state directory has cost the worker, which says nothing about the file.
    WorkerLost,
    /// Only hashing this version of the file can give evidence, or show why it gives none.
    NeedsHash(FileVersion),
    /// The summary shows damage in this version of a large file. A hash only names the cause.
    Damaged(FileVersion),
    Wrong(String),
}

impl Failure {
    fn is_timeout(&self) -> bool {
        matches!(self, Self::TimedOut | Self::WorkerLost)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::TimedOut => Self::TimedOut,
            _ => Self::Wrong(error.to_string()),
        }
    }
}

type Failures = Vec<(Arc<Path>, Failure)>;

impl Prover {
    /// The lease bounds the evidence that waits for the session.
    pub(super) async fn build_evidence(
        self: &Arc<Self>,
        request: Request,
        mut permit: Option<WindowPermit>,
    ) -> Result<(Evidence, Lease), String> {
        let mut changes = self.search.lock().watch_content(request.key);
        let mut first_demand = Demand::new_short(request.deadline_round);
        first_demand.is_proof = request.is_proof();
        first_demand.is_response = !request.is_proof() && !request.is_acceptance;
        let (mut demand, mut has_waited, mut has_searched) = (first_demand, false, false);
        // The outer value is `None` until the last sources before a hash were tried.
        let mut summary_copy = None;
        loop {
            let summary = changes.borrow_and_update().clone().or(summary_copy.clone().flatten());
            let failures = tokio::select! {
                result = self.try_candidates(&request, demand, summary, &mut permit) => match result {
                    Ok(output) => return Ok(output),
                    Err(failures) => failures,
                },
                _ = changes.changed() => {
                    (demand, permit) = (first_demand, None);
                    continue;
                }
            };
            permit = None;
            let unopened = failures.iter().find(|(_, it)| matches!(it, Failure::NeedsHash(_)));
            if let Some((path, _)) = unopened.filter(|_| summary_copy.is_none()) {
                // Boxing keeps the many requests that wait for a worker small.
                if summary_copy.insert(Box::pin(self.load_summary_copy(&request)).await).is_some() {
                    continue;
                }
                tokio::select! {
                    biased;
                    output = Box::pin(self.sample_coarsely(&request, path)) => {
                        if let Some(output) = output {
                            return Ok(output);
                        }
                    }
                    _ = changes.changed() => {
                        summary_copy = None;
                        continue;
                    }
                }
            }
            let is_hung = failures.iter().any(|(_, failure)| failure.is_timeout());
            self.record_missing(&request, is_hung);
            let (mut messages, mut hashed_paths, mut needs_search) =
                (Vec::new(), Vec::new(), false);
            for (path, failure) in failures {
                match failure {
                    Failure::TimedOut | Failure::WorkerLost => {}
                    // Its hash would take the disk from the search for an intact copy.
                    Failure::Damaged(_) if !has_searched => needs_search = true,
                    Failure::NeedsHash(version) | Failure::Damaged(version) => {
                        let cause = self.explain_mismatch(&request, &path, version);
                        if (cause.is_none() || !has_waited)
                            && self.start_hash(&path, version, &request)
                        {
                            hashed_paths.push(path);
                        } else {
                            let cause =
                                cause.unwrap_or("the file is damaged or being modified".into());
                            messages.push(format!("{}: {cause}", path.display()));
                        }
                    }
                    Failure::Wrong(cause) => messages.push(format!("{}: {cause}", path.display())),
                }
            }
            if is_hung {
                demand.record_timeout();
                continue;
            }
            (demand, has_waited) = (first_demand, has_waited || !hashed_paths.is_empty());
            let started_at = Instant::now();
            while timeout(SEARCH_TIMEOUT, changes.changed()).await.is_err() {
                let is_scanning = self.is_searching();
                if needs_search {
                    has_searched = true;
                    break;
                } else if !hashed_paths.is_empty() {
                    if !hashed_paths.iter().all(|path| self.hashes.lock().is_running(path)) {
                        break;
                    }
                } else if !messages.is_empty() {
                    return Err(messages.join("; "));
                } else if !is_scanning || started_at.elapsed() > SCAN_TIMEOUT {
                    return Err(self.describe_absence(&request, is_scanning));
                }
            }
        }
    }

    /// Counts the distinct files in the slot directories whose hash has shown the content of
    /// `request`, and has the search look for further ones.
    pub async fn count_copies(&self, request: &EvidenceRequest) -> u32 {
        let request = Request::from(request);
        self.first_catalog_read.get_or_init(|| self.read_catalog()).await;
        self.record_missing(&request, false);
        let paths = self.index.lock().list_hashed_paths(request.key);
        let check_copy = async |path: &Arc<Path>| {
            let mut demand = Demand::new_short(request.deadline_round);
            self.scheduler.wait_for_exits(path, &mut demand).await;
            let mut lease = self.scheduler.acquire_worker(path, demand).await;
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

    async fn try_candidates(
        self: &Arc<Self>,
        request: &Request,
        demand: Demand,
        summary: Option<Arc<Summary>>,
        permit: &mut Option<WindowPermit>,
    ) -> Result<(Evidence, Lease), Failures> {
        let mut candidates = VecDeque::from(self.list_candidates(request));
        // A worker that cannot be killed in one copy must not keep the request from the others.
        let exit_timeout = if candidates.len() > 1 { SEARCH_TIMEOUT } else { Duration::MAX };
        let mut failures = Failures::new();
        while let Some(path) = candidates.pop_front() {
            if self.scheduler.get_hung_duration(&path).is_some() {
                self.record_missing(request, true);
            }
            permit.take_if(|_| self.scheduler.has_killed_workers(&path));
            let mut demand = demand;
            let wait = self.scheduler.wait_for_exits(&path, &mut demand);
            if timeout(exit_timeout, wait).await.is_err() {
                failures.push((path, Failure::TimedOut));
                continue;
            }
            for attempt in 1.. {
                let timed_out = failures.iter().filter(|(_, failure)| failure.is_timeout());
                let alternatives = candidates.iter().chain(timed_out.map(|(path, _)| path));
                let alternatives = Vec::from_iter(alternatives.cloned());
                let Some(mut lease) =
                    self.wait_for_worker(request, &path, demand, &alternatives).await
                else {
                    if candidates.iter().all(|other| self.scheduler.is_starved(other)) {
                        failures.push((path, Failure::TimedOut));
                    } else {
                        candidates.push_back(path);
                    }
                    break;
                };
                *permit = None;
                // Boxing keeps the many requests that wait for a worker small.
                match Box::pin(self.sample_file(&mut lease, request, &path, summary.clone())).await
                {
                    Ok(evidence) => {
                        self.record_success(request, &path);
                        return Ok((evidence, lease));
                    }
                    // A lane for retries may have no workers while a dead mount holds many.
                    Err(Failure::WorkerLost) if attempt < MAX_STATE_ATTEMPTS => continue,
                    Err(failure) => failures.push((path, failure)),
                }
                break;
            }
        }
        Err(failures)
    }

    /// Returns `None` if a dead mount keeps `path` from a worker, and one of `alternatives` is elsewhere.
    async fn wait_for_worker(
        &self,
        request: &Request,
        path: &Path,
        demand: Demand,
        alternatives: &[Arc<Path>],
    ) -> Option<Lease> {
        let mut acquisition = pin!(self.scheduler.acquire_worker(path, demand));
        loop {
            if self.scheduler.is_starved(path) {
                if alternatives.iter().any(|other| !self.scheduler.is_starved(other)) {
                    return None;
                }
                self.record_missing(request, true);
            }
            if let Ok(lease) = timeout(STARVATION_CHECK_INTERVAL, &mut acquisition).await {
                return Some(lease);
            }
        }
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

    /// `summary` is that of a hash that has just finished.
    async fn sample_file(
        self: &Arc<Self>,
        lease: &mut Lease,
        request: &Request,
        path: &Arc<Path>,
        summary: Option<Arc<Summary>>,
    ) -> Result<Evidence, Failure> {
        let &Request { slot, statement, key, .. } = request;
        if request.is_acceptance {
            let version = self.read_version(lease, request, path).await?;
            self.check_location(lease, path, version).await?;
            // An offer has no deadline, so the search decides when to hash an unchanged file again.
            match self.find_record(path, version) {
                Some(record) => request.check_record(&record)?,
                None => return self.hash_and_sample(lease, request, path, version).await,
            }
        }
        let parameters = (self.get_parameters)();
        let sample = |tree| SampleFile { statement, parameters: parameters.clone(), tree };
        let mut summary = summary.or_else(|| self.get_summary(key));
        let job = FindTree { slot, statement, parameters: parameters.clone() };
        let needs_summary = summary.is_none() && request.is_large();
        if let Some(tree) = self.query_state_disk(lease, &job, false).await?
            && let Some(evidence) = lease.call(path, &sample(tree)).await?
        {
            if needs_summary {
                tokio::spawn(self.clone().preload_summary(*request));
            }
            return Ok(evidence);
        }
        let version = self.read_version(lease, request, path).await?;
        if needs_summary {
            summary = self.query_summary(lease, request, path).await?;
        }
        // A wrong read by an earlier release can have stored a summary with another commitment.
        let is_hashed = self.hashes.lock().has_hashed(path, version);
        if let Some(summary) = summary.filter(|it| is_hashed || request.check_summary(it).is_ok()) {
            request.check_summary(&summary)?;
            if let Some(evidence) =
                lease.call(path, &sample(TreeSource::Summary(summary.clone()))).await?
            {
                self.store_tree(statement.scheme, path, summary);
                return Ok(evidence);
            } else if request.is_large() {
                return Err(Failure::Damaged(version));
            }
        }
        self.hash_and_sample(lease, request, path, version).await
    }

    async fn query_state_disk<T>(
        &self,
        lease: &mut Lease,
        job: &impl Job<Output = Option<T>>,
        is_essential: bool,
    ) -> Result<Option<T>, Failure> {
        let result = self.call_disk(&self.state_disk, lease, job, is_essential).await;
        let output = result.map_err(|error| self.metrics.report_state_result(Err(error))).ok();
        if lease.is_spent() { Err(Failure::WorkerLost) } else { Ok(output.flatten()) }
    }

    /// Reads the stored summary or its copy for the file at `path`. A hung state directory is last.
    async fn query_summary(
        &self,
        lease: &mut Lease,
        request: &Request,
        path: &Path,
    ) -> Result<Option<Arc<Summary>>, Failure> {
        let job = LoadSummary(request.slot, request.statement);
        let is_hung = self.scheduler.get_hung_duration(&self.state_disk.directory).is_some();
        for is_copy in [is_hung, !is_hung] {
            let summary = match self.find_summary_copies(path) {
                _ if !is_copy => self.query_state_disk(lease, &job, true).await?,
                Some(copies) => {
                    self.call_disk(&copies.disk, lease, &job, true).await.ok().flatten()
                }
                None => None,
            };
            if lease.is_spent() {
                return Err(Failure::WorkerLost);
            } else if summary.is_some() {
                return Ok(summary);
            }
        }
        Ok(None)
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
        lease: &mut Lease,
        request: &Request,
        path: &Arc<Path>,
        version: FileVersion,
    ) -> Result<Evidence, Failure> {
        if request.is_large() {
            return Err(Failure::NeedsHash(version));
        }
        let (statement, parameters) = (request.statement, (self.get_parameters)());
        let hashed = lease.call(path, &HashFile(statement.scheme)).await?;
        self.record_hash(statement.scheme, &hashed);
        request.check_record(&hashed.record)?;
        request.check_summary(&hashed.summary)?;
        let job = SampleFile { statement, parameters, tree: TreeSource::Summary(hashed.summary) };
        lease.call(path, &job).await?.ok_or(Failure::Wrong("the file is being modified".into()))
    }
}
