//! Shares the time of the server's threads. It meters every poll of a connection's tasks, so TLS,
//! HTTP parsing, encoding and signature checks all count without a cost model.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::client::ClientId;
use super::fair_queue::{FairQueue, Ticket};
use super::{Client, Connection};

/// Tasks run in arrival order until they have used this much time. Then the fair queue orders them.
const TIME_SLICE: Duration = Duration::from_millis(2);
const MAX_WAKEUPS_PER_SLICE: usize = 64;

tokio::task_local! {
    /// The connection for which the current poll runs.
    pub static CURRENT_CONNECTION: Arc<Connection>;
}

struct State {
    queue: FairQueue<Waker>,
    used_time: Duration,
    /// The current slice belongs to the tasks that the dispatcher has woken.
    is_contended: bool,
}

pub struct CpuScheduler {
    state: Mutex<State>,
    has_waiters: Notify,
}

impl CpuScheduler {
    pub fn new() -> Self {
        let queue = FairQueue::new("server threads");
        let state = State { queue, used_time: Duration::ZERO, is_contended: false };
        Self { state: state.into(), has_waiters: Notify::new() }
    }

    /// Starts one time slice per turn of the event loop while tasks wait.
    pub async fn run_dispatcher(self: Arc<Self>) {
        loop {
            tokio::task::yield_now().await;
            if !self.start_slice() {
                self.has_waiters.notified().await;
            }
        }
    }

    /// Returns whether it woke a task.
    fn start_slice(&self) -> bool {
        let mut state = self.state.lock();
        let wakers = std::iter::from_fn(|| state.queue.pop_waiter());
        let mut wakers: Vec<_> = wakers.take(MAX_WAKEUPS_PER_SLICE).collect();
        (state.used_time, state.is_contended) = (Duration::ZERO, !wakers.is_empty());
        drop(state);
        let is_contended = !wakers.is_empty();
        // The multi-threaded runtime first runs the task that was woken last.
        if is_contended && tokio::runtime::Handle::current().metrics().num_workers() > 1 {
            wakers.rotate_left(1);
        }
        wakers.into_iter().for_each(Waker::wake);
        is_contended
    }

    /// Runs `task` within the share of the client of `connection`, until that is closed.
    pub async fn run_task<F: Future>(
        &self,
        connection: &Arc<Connection>,
        task: F,
    ) -> Option<F::Output> {
        let (mut task, mut waiter) = (pin!(task), Waiter { scheduler: self, position: None });
        let metered_task = poll_fn(|context| {
            // An address's oldest handshake runs first, because it is the next to time out.
            let (client, ticket) = match connection.get_handshake_client() {
                Some(client) => (client, Some(connection.id)),
                None => (connection.get_client(), None),
            };
            ready!(waiter.poll_turn(context, &client, ticket, connection.has_preferred_polls()));
            let started_at = Instant::now();
            let result =
                CURRENT_CONNECTION.sync_scope(connection.clone(), || task.as_mut().poll(context));
            connection.count_preferred_poll();
            let (duration, mut state) = (started_at.elapsed(), self.state.lock());
            state.used_time += duration;
            // The poll that shows a credential is charged to that account, and not to the address.
            let owner = connection.get_client();
            let is_account = matches!(owner.id, ClientId::Account(_));
            state.queue.charge_time(if is_account { &owner } else { &client }, duration);
            result
        });
        tokio::select! {
            biased;
            () = connection.closed.cancelled() => None,
            output = metered_task => Some(output),
        }
    }
}

struct Waiter<'a> {
    scheduler: &'a CpuScheduler,
    /// Kept until the task runs, so that a task that was woken too late stays first.
    position: Option<(Arc<Client>, Ticket)>,
}

impl Waiter<'_> {
    fn poll_turn(
        &mut self,
        context: &Context,
        client: &Arc<Client>,
        fixed_ticket: Option<Ticket>,
        is_preferred: bool,
    ) -> Poll<()> {
        let (mut state, position) = (self.scheduler.state.lock(), self.position.take());
        let has_turn = match &position {
            Some((client, ticket)) => state.queue.remove_waiter(client, *ticket).is_none(),
            None => !state.is_contended,
        };
        if has_turn && state.used_time < TIME_SLICE {
            return Poll::Ready(());
        }
        let ticket = fixed_ticket.or(position.map(|(_, ticket)| ticket));
        let ticket = ticket.unwrap_or_else(|| state.queue.create_ticket());
        match is_preferred {
            true => state.queue.insert_preferred_waiter(client, ticket, context.waker().clone()),
            false => state.queue.insert_waiter(client, ticket, context.waker().clone()),
        }
        self.position = Some((client.clone(), ticket));
        self.scheduler.has_waiters.notify_one();
        Poll::Pending
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        if let Some((client, ticket)) = &self.position {
            self.scheduler.state.lock().queue.remove_waiter(client, *ticket);
        }
    }
}

#[tokio::test]
async fn a_handshake_does_not_wait_for_the_requests_of_its_address_or_of_new_ones() {
    use std::net::Ipv4Addr;

    let table = super::ResourceTable::new(Default::default(), Default::default());
    let (scheduler, order) = (Arc::new(CpuScheduler::new()), Arc::new(Mutex::new(Vec::new())));
    // Every task waits until the dispatcher starts.
    scheduler.state.lock().is_contended = true;
    let mut tasks = tokio::task::JoinSet::new();
    for (bits, is_handshake) in (0..40).map(|bits| (bits / 2, false)).chain([(0, true)]) {
        let connection = table.add_connection(Ipv4Addr::from_bits(bits).into());
        connection.end_client_hello(None, Instant::now()).unwrap();
        if !is_handshake {
            connection.end_handshake();
        }
        let (scheduler, order) = (scheduler.clone(), order.clone());
        let task = async move {
            order.lock().push(is_handshake);
            std::thread::sleep(TIME_SLICE);
        };
        tasks.spawn(async move { scheduler.run_task(&connection, task).await });
    }
    tokio::spawn(scheduler.run_dispatcher());
    tasks.join_all().await;
    assert!(order.lock()[..2].contains(&true), "{order:?}");
}

#[tokio::test]
async fn a_begun_handshake_precedes_queued_ones_for_a_limited_number_of_polls() {
    use std::net::Ipv4Addr;

    let table = super::ResourceTable::new(Default::default(), Default::default());
    let (scheduler, order) = (Arc::new(CpuScheduler::new()), Arc::new(Mutex::new(Vec::new())));
    // Every task waits until the dispatcher starts.
    scheduler.state.lock().is_contended = true;
    let (mut tasks, now) = (tokio::task::JoinSet::new(), Instant::now());
    for bits in 0..=100 {
        let (connection, is_begun) =
            (table.add_connection(Ipv4Addr::from_bits(bits).into()), bits == 100);
        connection.end_client_hello(None, now).unwrap();
        if is_begun {
            connection.begin_key_exchange(now).unwrap();
        }
        let (scheduler, order) = (scheduler.clone(), order.clone());
        let task = async move {
            for _ in 0..if is_begun { 30 } else { 1 } {
                order.lock().push(is_begun);
                std::thread::sleep(TIME_SLICE);
                tokio::task::yield_now().await;
            }
        };
        tasks.spawn(async move { scheduler.run_task(&connection, task).await });
    }
    tokio::spawn(scheduler.run_dispatcher());
    tasks.join_all().await;
    let begun_count = order.lock()[..80].iter().filter(|&&is_begun| is_begun).count();
    assert_eq!(begun_count, 12, "{order:?}");
}

/// Otherwise operators could not read the metrics while providers reconnect, or the reverse.
#[tokio::test]
async fn handshakes_with_and_without_a_credential_do_not_wait_for_each_other() {
    use proofledger_types::api::{Account, Credential};
    use proofledger_types::{ProviderId, Signature};

    for has_last_credential in [false, true] {
        let table = super::ResourceTable::new(Default::default(), Default::default());
        let (scheduler, order) = (Arc::new(CpuScheduler::new()), Arc::new(Mutex::new(Vec::new())));
        // Every task waits until the dispatcher starts.
        scheduler.state.lock().is_contended = true;
        let (mut tasks, now) = (tokio::task::JoinSet::new(), Instant::now());
        for index in 0..=40 {
            let connection = table.add_connection(std::net::Ipv4Addr::from_bits(index).into());
            let account = Account::Provider(ProviderId(index));
            let credential =
                Credential { account, unix_time_seconds: 1, signature: Signature([0; 64]) };
            let has_credential = (index == 40) == has_last_credential;
            connection.end_client_hello(has_credential.then_some(credential), now).unwrap();
            let (scheduler, order) = (scheduler.clone(), order.clone());
            let task = async move {
                order.lock().push(index);
                std::thread::sleep(TIME_SLICE);
            };
            tasks.spawn(async move { scheduler.run_task(&connection, task).await });
        }
        tokio::spawn(scheduler.run_dispatcher());
        tasks.join_all().await;
        assert!(order.lock()[..2].contains(&40), "{order:?}");
    }
}

/// A flood of new connections so takes CPU time on top of its share.
#[tokio::test]
async fn known_issue_polls_before_a_credential_are_charged_to_no_share() {
    use tokio::net::{TcpListener, TcpStream};

    let table = super::ResourceTable::new(Default::default(), Default::default());
    let (listener, connection) = (
        TcpListener::bind("127.0.0.1:0").await.unwrap(),
        table.add_connection([127, 0, 0, 1].into()),
    );
    let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let acceptor = crate::acceptor::Acceptor::new(CpuScheduler::new().into());
    let (socket, task) =
        (crate::connection::Socket::new(stream), async { std::thread::sleep(TIME_SLICE) });
    acceptor.run_connection(&connection, socket, Box::pin(task)).await.unwrap();
    let client = connection.get_handshake_client().unwrap();
    proofledger_expected_failure::expect_failure("no share is charged", || {
        assert!(!client.virtual_times.lock().is_empty(), "no share is charged");
    });
}
