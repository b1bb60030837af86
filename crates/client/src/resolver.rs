//! Resolves the validators' host names on the runtime's blocking threads, which a host can limit.
//!
//! A lookup cannot be interrupted, and a faulty validator can make that of its own name slow. So each
//! name has one lookup at a time, slow names share one thread, and the last addresses stay in use.
//! Nothing is known about a name before its first lookup, so that one does not wait for a busy pool.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt, Shared};
use hyper_util::client::legacy::connect::dns::Name;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, sleep, timeout};
use tower_service::Service;

/// A name is slow if its last lookup took longer. A connection waits as long for new addresses.
const MAX_FAST_DURATION: Duration = Duration::from_secs(1);
/// Lookups queue for a limited pool in a random order, so that no validator can choose to be first.
const MAX_SHUFFLE_DELAY: Duration = Duration::from_millis(10);
/// A name's first lookup gets a thread of its own after it has waited this long for the pool.
const MAX_FIRST_QUEUE_DELAY: Duration = Duration::from_millis(500);

type LookupResult = Result<Vec<SocketAddr>, Arc<io::Error>>;
type LookupFunction = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

#[derive(Default)]
struct Host {
    addresses: Option<Vec<SocketAddr>>,
    is_slow: bool,
    lookup: Option<Shared<BoxFuture<'static, LookupResult>>>,
}

struct State {
    hosts: Mutex<HashMap<String, Host>>,
    slow_permit: Semaphore,
    look_up: Box<LookupFunction>,
}

#[derive(Clone)]
pub(crate) struct Resolver(Arc<State>);

impl Default for Resolver {
    fn default() -> Self {
        Self::new(Box::new(|name| Ok((name, 0).to_socket_addrs()?.collect())))
    }
}

impl Resolver {
    fn new(look_up: Box<LookupFunction>) -> Self {
        let slow_permit = Semaphore::new(1);
        Self(Arc::new(State { hosts: Mutex::default(), slow_permit, look_up }))
    }

    async fn resolve_name(self, name: String) -> LookupResult {
        let (lookup, previous) = {
            let mut hosts = self.0.hosts.lock();
            let is_first = !hosts.contains_key(&name);
            let Host { addresses, is_slow, lookup } = hosts.entry(name.clone()).or_default();
            // It is a task, so that it stays the only one when the connection attempt times out.
            let start_lookup = || {
                let task = tokio::spawn(self.clone().run_lookup(name, *is_slow, is_first));
                task.map(|result| result.map_err(io::Error::from)?).boxed().shared()
            };
            (lookup.get_or_insert_with(start_lookup).clone(), addresses.clone())
        };
        let Some(previous) = previous else { return lookup.await };
        Ok(timeout(MAX_FAST_DURATION, lookup).await.ok().and_then(Result::ok).unwrap_or(previous))
    }

    async fn run_lookup(self, name: String, is_slow: bool, is_first: bool) -> LookupResult {
        let _slow_permit = if is_slow { self.0.slow_permit.acquire().await.ok() } else { None };
        sleep(MAX_SHUFFLE_DELAY.mul_f64(rand::random())).await;
        let (state, thread_name) = (self.0.clone(), name.clone());
        let time_lookup = move || {
            let started_at = Instant::now();
            ((state.look_up)(&thread_name), started_at.elapsed())
        };
        let timed = run_blocking(time_lookup, is_first.then_some(MAX_FIRST_QUEUE_DELAY)).await;
        let (result, duration) = timed.unwrap_or_else(|error| (Err(error), Duration::ZERO));
        let result = result.map_err(Arc::new);
        let mut hosts = self.0.hosts.lock();
        let host = hosts.entry(name).or_default();
        (host.is_slow, host.lookup) = (duration > MAX_FAST_DURATION, None);
        host.addresses = result.clone().ok().or(host.addresses.take());
        result
    }
}

/// Runs `job` in the blocking pool. If it has not started after `max_queue_delay`, it runs on a new
/// thread that ends with it, unless the process has reached its task limit.
async fn run_blocking<T: Send + 'static>(
    job: impl FnOnce() -> T + Send + 'static,
    max_queue_delay: Option<Duration>,
) -> io::Result<T> {
    let (sender, mut receiver) = oneshot::channel();
    let queued_job = Arc::new(Mutex::new(Some(move || drop(sender.send(job())))));
    let shared_job = queued_job.clone();
    let run_job = move || {
        let job = shared_job.lock().take();
        job.into_iter().for_each(|job| job());
    };
    tokio::task::spawn_blocking(run_job.clone());
    if let Some(delay) = max_queue_delay {
        if let Ok(result) = timeout(delay, &mut receiver).await {
            return result.map_err(io::Error::other);
        }
        if queued_job.lock().is_some() {
            _ = std::thread::Builder::new().name("lookup".into()).spawn(run_job);
        }
    }
    receiver.await.map_err(io::Error::other)
}

impl Service<Name> for Resolver {
    type Response = std::vec::IntoIter<SocketAddr>;
    type Error = Arc<io::Error>;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<(), Self::Error>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        let addresses = self.clone().resolve_name(name.as_str().into());
        addresses.map(|result| result.map(Vec::into_iter)).boxed()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use futures::future::join_all;

    use super::*;

    const ADDRESS: SocketAddr =
        SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 0);

    #[tokio::test]
    async fn each_name_has_one_lookup_at_a_time_and_outlasts_a_failing_name_server() {
        let lookup_count = Arc::new(AtomicUsize::new(0));
        let thread_count = lookup_count.clone();
        let resolver = Resolver::new(Box::new(move |_| {
            let is_answered = thread_count.fetch_add(1, SeqCst) < 10;
            is_answered.then_some(vec![ADDRESS]).ok_or(io::ErrorKind::TimedOut.into())
        }));
        for _ in 0..2 {
            let names = (0..20).map(|index| format!("validator-{}", index / 2));
            let results = join_all(names.map(|name| resolver.clone().resolve_name(name))).await;
            assert!(results.into_iter().all(|result| result.unwrap() == [ADDRESS]));
        }
        assert!(lookup_count.load(SeqCst) <= 20);
    }

    /// Resolves a name while the lookups of ten others hang.
    fn resolve_beside_hung_names(max_thread_count: usize, are_known_as_slow: bool) {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_all().max_blocking_threads(max_thread_count).build().unwrap();
        let (sender, receiver) = std::sync::mpsc::channel::<()>();
        let receiver = Mutex::new(receiver);
        let resolver = Resolver::new(Box::new(move |name| {
            if name != "fast" {
                _ = receiver.lock().recv();
            }
            Ok(vec![ADDRESS])
        }));
        for name in (0..10).map(|index| index.to_string()) {
            if are_known_as_slow {
                resolver.0.hosts.lock().entry(name.clone()).or_default().is_slow = true;
            }
            runtime.spawn(resolver.clone().resolve_name(name));
        }
        let result = runtime.block_on(async {
            sleep(10 * MAX_SHUFFLE_DELAY).await;
            timeout(Duration::from_secs(60), resolver.resolve_name("fast".into())).await
        });
        drop(sender);
        assert_eq!(result.expect("the lookup waits for others").unwrap(), [ADDRESS]);
    }

    #[test]
    fn slow_names_leave_a_limited_pool_to_the_others() {
        resolve_beside_hung_names(3, true);
    }

    #[test]
    fn first_lookups_that_hang_delay_no_other_name() {
        resolve_beside_hung_names(512, false);
    }

    #[test]
    fn first_lookups_that_hang_delay_no_other_name_in_a_limited_pool() {
        resolve_beside_hung_names(3, false);
    }
}
