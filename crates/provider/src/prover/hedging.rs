//! Tries other copies for the requests whose files hang. The first attempt that succeeds wins.

use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use proofledger_client::{EvidenceError, EvidenceRequest};
use proofledger_types::{Evidence, Round, SlotId, Statement};

use super::{Prover, SampleTask};
use crate::scheduler::TaskClass;

const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the share of time that checks take while many requests are open.
const CHECK_INTERVAL_PER_REQUEST: Duration = Duration::from_micros(50);

/// A request that several attempts may serve.
pub(super) struct SharedRequest {
    pub slot: SlotId,
    pub statement: Statement,
    pub deadline_round: Round,
    pub is_acceptance: bool,
    /// `None` once it is complete.
    request: Mutex<Option<EvidenceRequest>>,
    /// The current file of each attempt.
    paths: Mutex<Vec<Arc<Path>>>,
}

impl SharedRequest {
    pub fn is_cancelled(&self) -> bool {
        self.request.lock().as_ref().is_none_or(EvidenceRequest::is_cancelled)
    }

    /// Records that an attempt starts, moves to its next file, or ends. Returns the attempt count.
    pub fn replace_path(&self, old: Option<&Arc<Path>>, new: Option<&Arc<Path>>) -> usize {
        let mut paths = self.paths.lock();
        if let Some(index) = paths.iter().position(|path| Some(path) == old) {
            paths.swap_remove(index);
        }
        paths.extend(new.cloned());
        paths.len()
    }

    pub fn complete(&self, result: Result<Evidence, EvidenceError>) {
        let request = self.request.lock().take();
        if let Some(request) = request {
            request.complete(result);
        }
    }
}

/// The requests that have a task, and those that ended since the last check.
#[derive(Default)]
pub(super) struct OpenRequests {
    requests: Vec<Weak<SharedRequest>>,
    next_check_at: Option<Instant>,
}

impl OpenRequests {
    pub fn share_request(&mut self, request: EvidenceRequest) -> Arc<SharedRequest> {
        let shared = Arc::new(SharedRequest {
            slot: request.slot(),
            statement: *request.statement(),
            deadline_round: request.deadline_round(),
            is_acceptance: request.is_acceptance(),
            request: Mutex::new(Some(request)),
            paths: Mutex::new(Vec::with_capacity(1)),
        });
        self.requests.push(Arc::downgrade(&shared));
        shared
    }

    fn list_due_requests(&mut self, now: Instant) -> Vec<Weak<SharedRequest>> {
        if Some(now) < self.next_check_at {
            return Vec::new();
        }
        self.requests.retain(|request| request.strong_count() > 0);
        let interval = MIN_CHECK_INTERVAL + CHECK_INTERVAL_PER_REQUEST * self.requests.len() as u32;
        self.next_check_at = Some(now + interval);
        self.requests.clone()
    }
}

impl Prover {
    /// For each request whose attempts all hang, starts another and has the search look for a copy.
    pub(super) fn hedge_requests(self: &Arc<Self>) {
        let requests = self.open_requests.lock().list_due_requests(Instant::now());
        if requests.is_empty() {
            return;
        }
        let (hung_paths, mut tasks) = (self.scheduler.collect_hung_paths(), Vec::new());
        for request in requests.iter().filter_map(Weak::upgrade) {
            let paths = request.paths.lock().clone();
            if paths.is_empty()
                || !paths.iter().all(|path| hung_paths.contains(path))
                || request.is_cancelled()
            {
                continue;
            }
            let content = request.statement.content;
            self.search.lock().record_failure(content, request.is_acceptance);
            let mut candidates =
                self.files.index.lock().list_candidates(request.slot, content.commitment);
            candidates.retain(|path| !hung_paths.contains(path));
            if !candidates.is_empty() {
                tasks.push(SampleTask::new(self.clone(), request, candidates).into_entry());
            }
        }
        self.scheduler.push_tasks(TaskClass::Short, tasks);
    }
}
