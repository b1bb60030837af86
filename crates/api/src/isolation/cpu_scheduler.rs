//! Shares the time of the server's threads. It meters every poll of a connection's tasks, so TLS,
//! HTTP parsing, encoding and signature checks all count without a cost model.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::fair_queue::{FairQueue, Ticket};
use super::{Client, Connection};

/// Tasks run in arrival order until they have used this much time. Then the fair queue orders them.
const TIME_SLICE: Duration = Duration::from_millis(2);
/// The task of a connection precedes its client's other tasks until it has used this much time. So
/// the load on an address does not delay a handshake and a credential from the same address.
const PRIORITY_TIME: Duration = Duration::from_millis(2);
/// The lowest ticket of a task without that priority.
const FIRST_ORDINARY_TICKET: Ticket = 1 << 63;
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
        is_connection_task: bool,
        task: F,
    ) -> Option<F::Output> {
        let mut priority_time = if is_connection_task { PRIORITY_TIME } else { Duration::ZERO };
        let (mut task, mut waiter) = (pin!(task), Waiter { scheduler: self, position: None });
        let metered_task = poll_fn(|context| {
            let client = connection.get_client();
            ready!(waiter.poll_turn(context, &client, !priority_time.is_zero()));
            let started_at = Instant::now();
            let result =
                CURRENT_CONNECTION.sync_scope(connection.clone(), || task.as_mut().poll(context));
            let (duration, mut state) = (started_at.elapsed(), self.state.lock());
            priority_time = priority_time.saturating_sub(duration);
            state.used_time += duration;
            // The poll that shows a credential is charged to that account, and not to the address.
            state.queue.charge_time(&connection.get_client(), duration);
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
        has_priority: bool,
    ) -> Poll<()> {
        let (mut state, position) = (self.scheduler.state.lock(), self.position.take());
        let has_turn = match &position {
            Some((client, ticket)) => state.queue.remove_waiter(client, *ticket).is_none(),
            None => !state.is_contended,
        };
        if has_turn && state.used_time < TIME_SLICE {
            return Poll::Ready(());
        }
        let offset = if has_priority { 0 } else { FIRST_ORDINARY_TICKET };
        let ticket =
            position.map_or_else(|| offset + state.queue.create_ticket(), |(_, ticket)| ticket);
        state.queue.insert_waiter(client, ticket, context.waker().clone());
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
