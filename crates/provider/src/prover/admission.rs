//! Starts the proofs of a large batch as their directories make progress.
//!
//! A started request has a task, a timer and an entry in the scheduler's queue. So only a *window* of
//! each directory's proofs waits for a first worker, and the rest of a hung directory costs none of these.

use std::collections::HashMap;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use proofledger_client::EvidenceRequest;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

use super::Prover;
use super::dispatch::Dispatcher;
use super::request::Request;
use crate::summary::Summary;

/// It outlasts a delay of the task that refills it, so that an intact directory keeps its backlog.
const WINDOW_REQUEST_COUNT: usize = 512;
/// How often the withheld proofs are checked for a new copy of their file.
const COPY_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The requests that are grouped before the other tasks of the runtime get their turn.
const GROUPING_BATCH_COUNT: usize = 256;

/// A request that has not started, and the announcements of its content since it was grouped.
struct Withheld<R> {
    request: R,
    changes: watch::Receiver<Option<Arc<Summary>>>,
}

/// Held by a request until it has a worker, or waits for something else than a worker.
pub(super) struct WindowPermit {
    /// The index of the window to refill, and where to send it.
    window: Option<(usize, mpsc::UnboundedSender<usize>)>,
    /// Keeps the last announced summary until the request has subscribed too.
    _changes: watch::Receiver<Option<Arc<Summary>>>,
}

impl Drop for WindowPermit {
    fn drop(&mut self) {
        self.window.take().map(|(index, sender)| sender.send(index));
    }
}

impl Prover {
    /// Completes when every one of `requests` has started or is cancelled.
    pub(super) async fn admit_requests(self: &Arc<Self>, requests: Vec<EvidenceRequest>) {
        // Otherwise the workers outrun the spawning, and only the jobs of hung files accumulate.
        // Those would get every worker, and their forks would take the CPU from the rest.
        let pause = self.scheduler.pause_proofs();
        let (mut directories, mut others) = (HashMap::<_, Vec<_>>::new(), Vec::new());
        for (index, request) in requests.into_iter().enumerate() {
            if index % GROUPING_BATCH_COUNT == 0 {
                tokio::task::yield_now().await;
            }
            let parsed = Request::from(&request);
            let changes = self.search.lock().watch_content(parsed.key);
            match self.locate_proof(&parsed) {
                Some((directory, duration)) => directories
                    .entry(directory)
                    .or_default()
                    .push((duration, Withheld { request, changes })),
                None => others.push((request, None)),
            }
        }
        let serve = |(request, permit)| self.clone().serve_request(request, permit);
        self.dispatcher.spawn_requests(others, serve).await;
        let groups = group_requests(directories);
        let is_cancelled = EvidenceRequest::is_cancelled;
        self.dispatcher.spawn_in_windows(groups, pause, is_cancelled, serve).await;
    }

    /// Returns the directory of the file that a proof tries first, and the duration of its last job.
    fn locate_proof(&self, request: &Request) -> Option<(Box<Path>, Duration)> {
        let path =
            self.list_candidates(request).into_iter().next().filter(|_| request.is_proof())?;
        let duration = self.scheduler.get_job_duration(&path);
        if duration == Duration::MAX {
            self.record_missing(request, true);
        }
        Some((path.parent()?.into(), duration))
    }
}

/// Returns one list for each window, in the order in which the scheduler would serve it, reversed.
/// A directory with one request counts as a file of its parent.
fn group_requests<T>(mut directories: HashMap<Box<Path>, Vec<(Duration, T)>>) -> Vec<Vec<T>> {
    for (path, items) in Vec::from_iter(directories.extract_if(|_, items| items.len() == 1)) {
        directories.entry(path.parent().unwrap_or(&path).into()).or_default().extend(items);
    }
    let sort_items = |mut items: Vec<(Duration, T)>| {
        items.sort_by_key(|&(duration, _)| duration);
        items.into_iter().rev().map(|(_, item)| item).collect()
    };
    directories.into_values().map(sort_items).collect()
}

impl Dispatcher {
    /// Starts the requests of each of `groups` from its end. `pause` is dropped once every window is
    /// full. A request whose content is announced starts at once, because it may use another directory.
    async fn spawn_in_windows<R, F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        mut groups: Vec<Vec<Withheld<R>>>,
        pause: impl Sized,
        is_cancelled: impl Fn(&R) -> bool,
        serve: impl Fn((R, Option<WindowPermit>)) -> F,
    ) {
        // It holds at most one message for each request.
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let admit = |Withheld { request, changes }, index: Option<usize>| {
            let window = index.map(|index| (index, sender.clone()));
            (request, Some(WindowPermit { window, _changes: changes }))
        };
        let mut period_opened = pin!(self.period_opened.notified());
        let mut admitted = Vec::new();
        for (index, group) in groups.iter_mut().enumerate() {
            let window = group.split_off(group.len().saturating_sub(WINDOW_REQUEST_COUNT));
            admitted.extend(window.into_iter().rev().map(|item| admit(item, Some(index))));
        }
        let mut withheld_count: usize = groups.iter().map(Vec::len).sum();
        self.withheld_count.fetch_add(withheld_count, Relaxed);
        self.spawn_requests(admitted, &serve).await;
        drop(pause);

        let (mut check_at, mut indexes) = (Instant::now(), Vec::new());
        while withheld_count > 0 {
            let mut removed_count = 0;
            tokio::select! {
                biased;
                () = &mut period_opened => {
                    period_opened.set(self.period_opened.notified());
                    for group in &mut groups {
                        removed_count += group.extract_if(.., |it| is_cancelled(&it.request)).count();
                    }
                }
                () = sleep_until(check_at) => {
                    let is_announced = |it: &mut Withheld<R>| it.changes.has_changed().unwrap_or(true);
                    let items = groups.iter_mut().flat_map(|it| it.extract_if(.., is_announced));
                    let admitted = Vec::from_iter(items.map(|item| admit(item, None)));
                    removed_count = admitted.len();
                    self.spawn_requests(admitted, &serve).await;
                    check_at = Instant::now() + COPY_CHECK_INTERVAL;
                }
                // A yield between these would let the workers outrun the refill on a busy runtime.
                _ = receiver.recv_many(&mut indexes, WINDOW_REQUEST_COUNT) => {
                    for index in indexes.drain(..) {
                        let Some(item) = groups[index].pop() else { continue };
                        self.spawn_request(serve(admit(item, Some(index))));
                        removed_count += 1;
                    }
                }
            }
            withheld_count -= removed_count;
            self.withheld_count.fetch_sub(removed_count, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests;
