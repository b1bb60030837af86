//! Resolves the validators' host names on the runtime's blocking threads, which a host can limit.
//!
//! A lookup cannot be interrupted, and a faulty validator can make that of its own name slow. So each
//! name has one lookup at a time, slow names share one thread, and the last addresses stay in use.
//! Nothing is known about a name before its first lookup, so that one does not wait for a busy pool.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt, Shared};
use parking_lot::Mutex;
use proofledger_resolver::{Host, NameService, build_private_address_error};
use proofledger_types::is_public_ip;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, sleep, timeout};

/// A name is slow if its last lookup took longer. A connection waits as long for new addresses.
const MAX_FAST_DURATION: Duration = Duration::from_secs(1);
/// Lookups queue for a limited pool in a random order, so that no validator can choose to be first.
const MAX_SHUFFLE_DELAY: Duration = Duration::from_millis(10);
/// A name's first lookup gets a thread of its own after it has waited this long for the pool.
const MAX_FIRST_QUEUE_DELAY: Duration = Duration::from_millis(500);

type LookupResult = Result<(), Arc<io::Error>>;

/// What the names of one client share.
#[derive(Clone)]
pub(crate) struct Resolver {
    name_service: NameService,
    slow_permit: Arc<Semaphore>,
}

impl Resolver {
    pub fn new(name_service: NameService) -> Self {
        Self { name_service, slow_permit: Semaphore::new(1).into() }
    }

    /// `name` is `host:port`.
    pub fn create_name(&self, name: String, must_be_public: bool) -> Arc<HostName> {
        let is_allowed = if must_be_public { is_public_ip } else { |_| true };
        let (host, lookups) = (Host::with_filter(name, is_allowed).into(), Mutex::default());
        Arc::new(HostName { resolver: self.clone(), host, lookups })
    }
}

#[derive(Default)]
struct Lookups {
    last_duration: Option<Duration>,
    running: Option<Shared<BoxFuture<'static, LookupResult>>>,
}

pub(crate) struct HostName {
    resolver: Resolver,
    pub host: Mutex<Host>,
    lookups: Mutex<Lookups>,
}

impl HostName {
    /// Looks the name up again, and returns its addresses in dial order.
    pub async fn resolve_addresses(self: &Arc<Self>) -> Result<Vec<SocketAddr>, Arc<io::Error>> {
        if !self.host.lock().is_literal() {
            // It is a task, so that it stays the only one when the connection attempt times out.
            let start_lookup = || {
                let task = tokio::spawn(self.clone().run_lookup());
                task.map(|result| result.map_err(io::Error::from)?).boxed().shared()
            };
            let lookup = self.lookups.lock().running.get_or_insert_with(start_lookup).clone();
            if self.host.lock().addresses().is_empty() {
                lookup.await?;
            } else {
                _ = timeout(MAX_FAST_DURATION, lookup).await;
            }
        }
        let host = self.host.lock();
        match host.addresses() {
            [] => Err(build_private_address_error(host.name()).into()),
            addresses => Ok(addresses.to_vec()),
        }
    }

    async fn run_lookup(self: Arc<Self>) -> LookupResult {
        let Resolver { name_service, slow_permit } = self.resolver.clone();
        let last_duration = self.lookups.lock().last_duration;
        let is_slow = last_duration > Some(MAX_FAST_DURATION);
        let _slow_permit = if is_slow { slow_permit.acquire().await.ok() } else { None };
        sleep(MAX_SHUFFLE_DELAY.mul_f64(rand::random())).await;
        let name = self.host.lock().name().to_owned();
        let time_lookup = move || {
            let started_at = Instant::now();
            (name_service.look_up(&name), started_at.elapsed())
        };
        let max_queue_delay = last_duration.is_none().then_some(MAX_FIRST_QUEUE_DELAY);
        let timed = run_blocking(time_lookup, max_queue_delay).await;
        let (result, duration) = timed.unwrap_or_else(|error| (Err(error), Duration::ZERO));
        let result = result.map(|resolved| self.host.lock().update_addresses(&resolved));
        *self.lookups.lock() = Lookups { last_duration: Some(duration), running: None };
        result.map_err(Arc::new)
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
        let resolver = Resolver::new(NameService::new(move |_| {
            let is_answered = thread_count.fetch_add(1, SeqCst) < 10;
            is_answered.then_some(vec![ADDRESS]).ok_or(io::ErrorKind::TimedOut.into())
        }));
        let names =
            Vec::from_iter((0..10).map(|index| resolver.create_name(index.to_string(), false)));
        for _ in 0..2 {
            let results = join_all((0..20).map(|index| names[index / 2].resolve_addresses())).await;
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
        let resolver = Resolver::new(NameService::new(move |name| {
            if name != "fast" {
                _ = receiver.lock().recv();
            }
            Ok(vec![ADDRESS])
        }));
        for name in (0..10).map(|index| resolver.create_name(index.to_string(), false)) {
            name.lookups.lock().last_duration = are_known_as_slow.then_some(2 * MAX_FAST_DURATION);
            runtime.spawn(async move { name.resolve_addresses().await });
        }
        let result = runtime.block_on(async {
            sleep(10 * MAX_SHUFFLE_DELAY).await;
            timeout(
                Duration::from_secs(60),
                resolver.create_name("fast".into(), false).resolve_addresses(),
            )
            .await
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
