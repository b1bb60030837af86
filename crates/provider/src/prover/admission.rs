//! Starts requests. A running request has a task and a timer, so the proofs of each volume wait in plain
//! lists, and only a *window* of them runs. Responses start at once.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use proofledger_client::EvidenceRequest;
use tokio::sync::{Notify, mpsc};

use super::Prover;
use super::request::Request;
use crate::disk::VolumeId;

/// As many as a volume has workers for proofs.
const WINDOW_REQUEST_COUNT: usize = 64;
/// The requests that are grouped before the other tasks of the runtime get their turn.
const GROUPING_BATCH_COUNT: usize = 256;
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// All requests together check for their cancellation at most 1,000 times a second.
const CHECK_INTERVAL_PER_REQUEST: Duration = Duration::from_millis(1);

/// Where the file of a proof is: its volume, unless no file is known, and its directory.
type Location = (Option<VolumeId>, Arc<Path>);

pub(super) enum Event {
    /// Each proof has the duration of the last call on its file.
    Proofs(Location, Vec<(Duration, EvidenceRequest)>),
    Released(Location),
    PeriodOpened,
}

/// Held by a proof until the session has its evidence, or its file hangs or is missing.
pub(super) struct WindowPermit(Location, mpsc::UnboundedSender<Event>);

impl Drop for WindowPermit {
    fn drop(&mut self) {
        drop(self.1.send(Event::Released(self.0.clone())));
    }
}

/// The proofs of one volume. The directory with the fewest running ones goes first, so that one with
/// slow files takes no more than its part of the window.
struct Backlog<R> {
    /// The number of running proofs of each directory, and the others.
    directories: HashMap<Arc<Path>, (usize, VecDeque<R>)>,
    /// The directories that have a waiting proof, by their number of running ones.
    ready_directories: BTreeSet<(usize, Arc<Path>)>,
    running_count: usize,
}

impl<R> Default for Backlog<R> {
    fn default() -> Self {
        Self { directories: HashMap::new(), ready_directories: BTreeSet::new(), running_count: 0 }
    }
}

impl<R> Backlog<R> {
    fn update_directory<T>(
        &mut self,
        path: &Arc<Path>,
        update: impl FnOnce(&mut usize, &mut VecDeque<R>) -> T,
    ) -> T {
        let (running_count, requests) = self.directories.entry(path.clone()).or_default();
        self.ready_directories.remove(&(*running_count, path.clone()));
        self.running_count -= *running_count;
        let output = update(running_count, requests);
        self.running_count += *running_count;
        if !requests.is_empty() {
            self.ready_directories.insert((*running_count, path.clone()));
        } else if *running_count == 0 {
            self.directories.remove(path);
        }
        output
    }

    fn start_request(&mut self) -> Option<(Arc<Path>, R)> {
        let has_room = self.running_count < WINDOW_REQUEST_COUNT;
        let path = self.ready_directories.first().filter(|_| has_room)?.1.clone();
        let request = self.update_directory(&path, |running_count, requests| {
            *running_count += 1;
            requests.pop_front()
        });
        Some((path, request?))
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
    /// Pass the receiver to [`Prover::admit_proofs`].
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

impl Prover {
    pub(super) async fn queue_requests(self: &Arc<Self>, requests: Vec<EvidenceRequest>) {
        let mut groups = HashMap::<Location, Vec<_>>::new();
        for (index, request) in requests.into_iter().enumerate() {
            if (index + 1) % GROUPING_BATCH_COUNT == 0 {
                tokio::task::yield_now().await;
            }
            let parsed = Request::from(&request);
            if !parsed.is_proof() {
                tokio::spawn(self.clone().serve_request(request, None));
                continue;
            }
            let path = self.list_candidates(&parsed).into_iter().next();
            let volume_id = path.as_ref().map(|path| self.scheduler.find_volume(path));
            let path = path.as_deref().unwrap_or(Path::new(""));
            let group =
                groups.entry((volume_id, path.parent().unwrap_or(path).into())).or_default();
            group.push((self.scheduler.get_job_duration(path), request));
        }
        // A directory with one file counts as a file of its parent.
        for ((volume_id, path), items) in Vec::from_iter(groups.extract_if(|_, it| it.len() == 1)) {
            let parent = path.parent().unwrap_or(&path).into();
            groups.entry((volume_id, parent)).or_default().extend(items);
        }
        for (location, requests) in groups {
            drop(self.admission.events.send(Event::Proofs(location, requests)));
        }
    }

    pub(super) async fn admit_proofs(
        self: Arc<Self>,
        mut receiver: mpsc::UnboundedReceiver<Event>,
    ) {
        let Admission { events, withheld_count, .. } = &self.admission;
        let mut backlogs = HashMap::<_, Backlog<EvidenceRequest>>::new();
        let mut batch = Vec::new();
        while receiver.recv_many(&mut batch, GROUPING_BATCH_COUNT).await > 0 {
            for event in batch.drain(..) {
                match event {
                    Event::Proofs((volume_id, path), mut requests) => {
                        // If not every proof can meet its deadline, the fastest should.
                        requests.sort_by_key(|&(duration, _)| duration);
                        withheld_count.fetch_add(requests.len(), Relaxed);
                        let requests = requests.into_iter().map(|(_, request)| request);
                        let backlog = backlogs.entry(volume_id).or_default();
                        backlog.update_directory(&path, |_, queue| queue.extend(requests));
                    }
                    Event::Released((volume_id, path)) => {
                        let backlog = backlogs.entry(volume_id).or_default();
                        backlog.update_directory(&path, |running_count, _| *running_count -= 1);
                    }
                    Event::PeriodOpened => backlogs.values_mut().for_each(|backlog| {
                        for path in Vec::from_iter(backlog.directories.keys().cloned()) {
                            backlog.update_directory(&path, |_, queue| {
                                let previous_count = queue.len();
                                queue.retain(|request| !request.is_cancelled());
                                withheld_count.fetch_sub(previous_count - queue.len(), Relaxed);
                            });
                        }
                    }),
                }
            }
            for (&volume_id, backlog) in &mut backlogs {
                while let Some((path, request)) = backlog.start_request() {
                    withheld_count.fetch_sub(1, Relaxed);
                    let permit = WindowPermit((volume_id, path), events.clone());
                    tokio::spawn(self.clone().serve_request(request, Some(permit)));
                }
            }
            backlogs.retain(|_, backlog| !backlog.directories.is_empty());
        }
    }
}

#[cfg(test)]
mod tests;
