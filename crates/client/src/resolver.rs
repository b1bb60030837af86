//! Resolves the validators' host names on a fixed number of threads.
//!
//! A lookup cannot be interrupted, and a faulty validator can make that of its own name slow. So each
//! name has one lookup at a time, slow names share one thread, and the last addresses stay in use.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt, Shared};
use hyper_util::client::legacy::connect::dns::Name;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};
use tower_service::Service;

const MAX_LOOKUPS: usize = 3;
/// A name is slow if its last lookup took longer. A connection waits as long for new addresses.
const MAX_FAST_DURATION: Duration = Duration::from_secs(1);
/// Lookups that must wait queue in a random order, so that no validator can choose to be first.
const MAX_SHUFFLE_DELAY: Duration = Duration::from_millis(10);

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
    permits: Semaphore,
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
        let [permits, slow_permit] = [MAX_LOOKUPS, 1].map(Semaphore::new);
        Self(Arc::new(State { hosts: Mutex::default(), permits, slow_permit, look_up }))
    }

    async fn resolve_name(self, name: String) -> LookupResult {
        let (lookup, previous) = {
            let mut hosts = self.0.hosts.lock();
            let Host { addresses, is_slow, lookup } = hosts.entry(name.clone()).or_default();
            // It is a task, so that it keeps its permit when the connection attempt times out.
            let start_lookup = || {
                let task = tokio::spawn(self.clone().run_lookup(name, *is_slow));
                task.map(|result| result.map_err(io::Error::from)?).boxed().shared()
            };
            (lookup.get_or_insert_with(start_lookup).clone(), addresses.clone())
        };
        let Some(previous) = previous else { return lookup.await };
        Ok(timeout(MAX_FAST_DURATION, lookup).await.ok().and_then(Result::ok).unwrap_or(previous))
    }

    async fn run_lookup(self, name: String, is_slow: bool) -> LookupResult {
        let _slow_permit = if is_slow { self.0.slow_permit.acquire().await.ok() } else { None };
        if self.0.hosts.lock().len() > MAX_LOOKUPS {
            sleep(MAX_SHUFFLE_DELAY.mul_f64(rand::random())).await;
        }
        let _permit = self.0.permits.acquire().await;
        let (state, thread_name, started_at) = (self.0.clone(), name.clone(), Instant::now());
        let result = tokio::task::spawn_blocking(move || (state.look_up)(&thread_name)).await;
        let result = result.map_err(io::Error::from).flatten().map_err(Arc::new);
        let mut hosts = self.0.hosts.lock();
        let host = hosts.entry(name).or_default();
        (host.is_slow, host.lookup) = (started_at.elapsed() > MAX_FAST_DURATION, None);
        host.addresses = result.clone().ok().or(host.addresses.take());
        result
    }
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
    async fn many_names_share_three_threads_and_outlast_a_failing_name_server() {
        let counts = Arc::new([0; 2].map(AtomicUsize::new));
        let thread_counts = counts.clone();
        let resolver = Resolver::new(Box::new(move |_| {
            let [running_count, total_count] = &*thread_counts;
            let is_within_limit = running_count.fetch_add(1, SeqCst) < MAX_LOOKUPS;
            std::thread::sleep(Duration::from_millis(20));
            running_count.fetch_sub(1, SeqCst);
            let is_answered = total_count.fetch_add(1, SeqCst) < 20 && is_within_limit;
            is_answered.then_some(vec![ADDRESS]).ok_or(io::ErrorKind::TimedOut.into())
        }));
        for _ in 0..2 {
            let names = (0..40).map(|index| format!("validator-{}", index / 2));
            let results = join_all(names.map(|name| resolver.clone().resolve_name(name))).await;
            assert!(results.into_iter().all(|result| result.unwrap() == [ADDRESS]));
        }
        assert!(counts[1].load(SeqCst) <= 40);
    }

    #[tokio::test]
    async fn slow_names_leave_threads_for_the_others() {
        let (sender, receiver) = std::sync::mpsc::channel::<()>();
        let receiver = Mutex::new(receiver);
        let resolver = Resolver::new(Box::new(move |name| {
            if name != "fast" {
                _ = receiver.lock().recv();
            }
            Ok(vec![ADDRESS])
        }));
        for name in (0..10).map(|index| index.to_string()) {
            resolver.0.hosts.lock().entry(name.clone()).or_default().is_slow = true;
            tokio::spawn(resolver.clone().resolve_name(name));
        }
        sleep(10 * MAX_SHUFFLE_DELAY).await;
        let result = timeout(Duration::from_secs(60), resolver.resolve_name("fast".into())).await;
        drop(sender);
        assert_eq!(result.unwrap().unwrap(), [ADDRESS]);
    }
}
