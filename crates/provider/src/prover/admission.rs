//! Starts requests. A running request has a task and a timer, so the requests of each volume wait in plain
//! lists, and only a *window* of them runs. Proofs and responses have separate windows.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::ffi::OsStr;
use std::path::{Iter, Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use proofledger_client::EvidenceRequest;
use tokio::sync::{Notify, mpsc};

use super::Prover;
use super::request::Request;
use crate::disk::VolumeId;

/// As many as a volume has workers for each, because the scheduler's queues ignore directories.
const PROOF_WINDOW_COUNT: usize = 64;
const RESPONSE_WINDOW_COUNT: usize = 32;
/// The requests that are grouped before the other tasks of the runtime get their turn.
const GROUPING_BATCH_COUNT: usize = 256;
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// All requests together check for their cancellation at most 1,000 times a second.
const CHECK_INTERVAL_PER_REQUEST: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct WindowId {
    /// `None` if no file is known.
    volume_id: Option<VolumeId>,
    is_proof: bool,
}

/// The window of a request, and the directory of its file.
type Location = (WindowId, Arc<Path>);

pub(super) enum Event {
    /// Each request has the duration of the last call on its file.
    Requests(Location, Vec<(Duration, EvidenceRequest)>),
    /// A request has held its permit for this long.
    Released(Location, Duration),
    PeriodOpened,
}

/// Held by a request until the session has its evidence, or its file hangs or is missing.
pub(super) struct WindowPermit(Location, Instant, mpsc::UnboundedSender<Event>);

impl Drop for WindowPermit {
    fn drop(&mut self) {
        drop(self.2.send(Event::Released(self.0.clone(), self.1.elapsed())));
    }
}

/// The requests of one window, in a tree of path components. At each depth the directory with the fewest
/// running ones goes first, and then the one whose last request was fastest. So slow files
/// take no more than their part of the window, however many directories they have.
struct Backlog<R> {
    /// The files of this directory are in the child with the empty name.
    children: HashMap<Arc<OsStr>, Self>,
    /// The children that have a waiting request, by `running_count` and `last_duration`.
    ready_children: BTreeSet<(usize, Duration, Arc<OsStr>)>,
    requests: VecDeque<R>,
    /// This and `last_duration` include the children.
    running_count: usize,
    last_duration: Duration,
}

impl<R> Default for Backlog<R> {
    fn default() -> Self {
        let (children, ready_children, requests, running_count, last_duration) = Default::default();
        Self { children, ready_children, requests, running_count, last_duration }
    }
}

impl<R> Backlog<R> {
    fn update_child<T>(&mut self, name: Arc<OsStr>, update: impl FnOnce(&mut Self) -> T) -> T {
        let child = self.children.entry(name.clone()).or_default();
        self.ready_children.remove(&(child.running_count, child.last_duration, name.clone()));
        self.running_count -= child.running_count;
        let output = update(child);
        self.running_count += child.running_count;
        self.last_duration = child.last_duration;
        if !child.requests.is_empty() || !child.ready_children.is_empty() {
            self.ready_children.insert((child.running_count, child.last_duration, name));
        } else if child.running_count == 0 {
            self.children.remove(&name);
        }
        output
    }

    /// Passes the node of the files in the directory with the components `names` to `update`.
    fn update_files<T>(&mut self, mut names: Iter, update: impl FnOnce(&mut Self) -> T) -> T {
        match names.next() {
            Some(name) => self.update_child(name.into(), |child| child.update_files(names, update)),
            None => self.update_child(OsStr::new("").into(), update),
        }
    }

    /// A directory whose fastest file was slow in an earlier period starts after the others.
    fn add_requests(&mut self, path: &Path, requests: Vec<(Duration, R)>) {
        self.update_files(path.iter(), |files| {
            let duration = requests.first().map_or(Duration::ZERO, |first| first.0);
            files.last_duration = files.last_duration.max(duration);
            files.requests.extend(requests.into_iter().map(|(_, request)| request));
        });
    }

    fn start_request(&mut self, window_count: usize) -> Option<(Arc<Path>, R)> {
        if self.running_count >= window_count || self.ready_children.is_empty() {
            return None;
        }
        let (mut path, mut node) = (PathBuf::new(), &*self);
        while let Some((.., name)) = node.ready_children.first().filter(|it| !it.2.is_empty()) {
            path.push(&**name);
            node = &node.children[name];
        }
        let request = self.update_files(path.iter(), |files| {
            files.running_count += 1;
            files.requests.pop_front()
        });
        Some((path.into(), request?))
    }

    fn finish_request(&mut self, path: &Path, duration: Duration) {
        self.update_files(path.iter(), |files| {
            files.running_count -= 1;
            files.last_duration = duration;
        });
    }

    /// Removes the waiting requests for which `is_cancelled` returns true, and counts them.
    fn remove_requests(&mut self, is_cancelled: fn(&R) -> bool) -> usize {
        let previous_count = self.requests.len();
        self.requests.retain(|request| !is_cancelled(request));
        let mut count = previous_count - self.requests.len();
        for name in Vec::from_iter(self.children.keys().cloned()) {
            count += self.update_child(name, |child| child.remove_requests(is_cancelled));
        }
        count
    }
}

pub(super) struct Admission {
    /// It holds at most two events for each request.
    events: mpsc::UnboundedSender<Event>,
    running_count: AtomicU32,
    withheld_count: AtomicUsize,
    period_opened: Notify,
}

impl Admission {
    /// Pass the receiver to [`Prover::admit_requests`].
    pub fn new() -> (Self, mpsc::UnboundedReceiver<Event>) {
        let (events, receiver) = mpsc::unbounded_channel();
        let (running_count, withheld_count, period_opened) = Default::default();
        (Self { events, running_count, withheld_count, period_opened }, receiver)
    }

    pub fn count_withheld(&self) -> usize {
        self.withheld_count.load(Relaxed)
    }

    /// Makes every request check at once, because the proofs of the last period are cancelled.
    pub fn open_period(&self) {
        drop(self.events.send(Event::PeriodOpened));
        self.period_opened.notify_waiters();
    }

    /// Returns `None` if `is_cancelled` returns true before `build` completes.
    pub async fn run_until_cancelled<F: Future>(
        &self,
        build: F,
        is_cancelled: impl Fn() -> bool,
    ) -> Option<F::Output> {
        let wait_for_cancellation = async {
            loop {
                let period_opened = pin!(self.period_opened.notified());
                if is_cancelled() {
                    return;
                }
                let interval = CHECK_INTERVAL_PER_REQUEST * self.running_count.load(Relaxed);
                _ = tokio::time::timeout(interval.max(MIN_CHECK_INTERVAL), period_opened).await;
            }
        };
        self.running_count.fetch_add(1, Relaxed);
        let output = tokio::select! {
            biased;
            () = wait_for_cancellation => None,
            output = build => Some(output),
        };
        self.running_count.fetch_sub(1, Relaxed);
        output
    }
}

/// Groups the requests by location, the fastest first: if not every one can meet its deadline, those
/// should. `locate_request` returns the window, the file and the duration of that file's last call.
async fn group_requests<R>(
    requests: Vec<R>,
    mut locate_request: impl FnMut(&R) -> (WindowId, Arc<Path>, Duration),
) -> HashMap<Location, Vec<(Duration, R)>> {
    let mut groups = HashMap::<Location, Vec<_>>::new();
    for (index, request) in requests.into_iter().enumerate() {
        if (index + 1) % GROUPING_BATCH_COUNT == 0 {
            tokio::task::yield_now().await;
        }
        let (window_id, path, duration) = locate_request(&request);
        let group = groups.entry((window_id, path.parent().unwrap_or(&path).into())).or_default();
        group.push((duration, request));
    }
    // A directory with one file counts as a file of its parent. Only proofs come in one batch.
    let single_files = groups.extract_if(|(id, _), group| id.is_proof && group.len() == 1);
    for ((window_id, path), items) in Vec::from_iter(single_files) {
        let parent = path.parent().unwrap_or(&path).into();
        groups.entry((window_id, parent)).or_default().extend(items);
    }
    groups.values_mut().for_each(|group| group.sort_by_key(|&(duration, _)| duration));
    groups
}

impl Prover {
    pub(super) async fn queue_requests(self: &Arc<Self>, requests: Vec<EvidenceRequest>) {
        let locate_request = |request: &EvidenceRequest| {
            let parsed = Request::from(request);
            let path = self.list_candidates(&parsed).into_iter().next();
            let volume_id = path.as_ref().map(|path| self.scheduler.find_volume(path));
            let path = path.unwrap_or_else(|| Path::new("").into());
            self.scheduler.record_request(&path);
            let duration = self.scheduler.get_job_duration(&path);
            (WindowId { volume_id, is_proof: parsed.is_proof() }, path, duration)
        };
        for (location, requests) in group_requests(requests, locate_request).await {
            drop(self.admission.events.send(Event::Requests(location, requests)));
        }
    }

    pub(super) async fn admit_requests(
        self: Arc<Self>,
        mut receiver: mpsc::UnboundedReceiver<Event>,
    ) {
        let Admission { events, withheld_count, .. } = &self.admission;
        let mut backlogs = HashMap::<_, Backlog<EvidenceRequest>>::new();
        let mut batch = Vec::new();
        while receiver.recv_many(&mut batch, GROUPING_BATCH_COUNT).await > 0 {
            for event in batch.drain(..) {
                match event {
                    Event::Requests((window_id, path), requests) => {
                        withheld_count.fetch_add(requests.len(), Relaxed);
                        backlogs.entry(window_id).or_default().add_requests(&path, requests);
                    }
                    Event::Released((window_id, path), duration) => {
                        backlogs.entry(window_id).or_default().finish_request(&path, duration);
                    }
                    Event::PeriodOpened => backlogs.values_mut().for_each(|backlog| {
                        let count = backlog.remove_requests(EvidenceRequest::is_cancelled);
                        withheld_count.fetch_sub(count, Relaxed);
                    }),
                }
            }
            for (&window_id, backlog) in &mut backlogs {
                let window_count =
                    if window_id.is_proof { PROOF_WINDOW_COUNT } else { RESPONSE_WINDOW_COUNT };
                while let Some((path, request)) = backlog.start_request(window_count) {
                    withheld_count.fetch_sub(1, Relaxed);
                    let permit = WindowPermit((window_id, path), Instant::now(), events.clone());
                    tokio::spawn(self.clone().serve_request(request, permit));
                }
            }
            backlogs.retain(|_, backlog| !backlog.children.is_empty());
        }
    }
}

#[cfg(test)]
mod tests;
