//! Accepts connections and reads their first credential, on threads of its own.
//!
//! That work cannot wait in a fair queue, because it is what tells the clients apart. So it stays off
//! the server's threads, as does closing a displaced connection.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::Poll;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;

use crate::connection::Socket;
use crate::isolation::{Connection, CpuScheduler};

const SERVER_THREADS_PER_THREAD: usize = 2;
/// Low, so that new connections do not displace each other unread.
const ACCEPTS_PER_BATCH: u64 = 32;
/// The batches by which the acceptor may be ahead of the server's run queue, and of the wakeups
/// that the server's threads send back.
const MAX_UNSTARTED_BATCHES: usize = 4;

pub struct Acceptor {
    server_runtime: Handle,
    scheduler: Arc<CpuScheduler>,
    batch_permits: Arc<Semaphore>,
}

impl Acceptor {
    /// The current runtime is the server's.
    pub fn new(scheduler: Arc<CpuScheduler>) -> Self {
        let batch_permits = Semaphore::new(MAX_UNSTARTED_BATCHES).into();
        Self { server_runtime: Handle::current(), scheduler, batch_permits }
    }

    /// Runs `task` in a new runtime. The tasks that it spawns end with it.
    pub fn spawn_runtime(
        &self,
        task: impl Future<Output = io::Result<()>> + Send + 'static,
    ) -> JoinHandle<io::Result<()>> {
        let server_thread_count = self.server_runtime.metrics().num_workers();
        let thread_count = server_thread_count.div_ceil(SERVER_THREADS_PER_THREAD);
        let mut builder = match thread_count {
            1 => Builder::new_current_thread(),
            _ => Builder::new_multi_thread(),
        };
        // Each connection that ends on a server thread wakes its owner through the global queue.
        builder.global_queue_interval(2);
        builder.worker_threads(thread_count).thread_name("api-acceptor").enable_all();
        self.server_runtime.spawn_blocking(move || builder.build()?.block_on(task))
    }

    /// Lets the tasks of new connections start, after every [`ACCEPTS_PER_BATCH`] connections.
    pub async fn pace_accepts(&self, accepted_count: u64) -> io::Result<()> {
        if accepted_count.is_multiple_of(ACCEPTS_PER_BATCH) {
            // An empty task waits behind all runnable ones. After `yield_now`, the runtime would
            // poll its main future, which is the caller, ahead of them.
            tokio::spawn(async {}).await?;
            let permit = self.batch_permits.clone().acquire_owned().await;
            // The permit returns behind the wakeups of the connections that have ended meanwhile,
            // so those are freed before many more are accepted.
            let own_runtime = Handle::current();
            self.server_runtime.spawn(async move {
                own_runtime.spawn(async move { drop(permit) });
            });
        }
        Ok(())
    }

    /// Runs `task`, which uses `socket`, until it ends or `connection` is closed. Its unqueued polls
    /// run in the current runtime, and the others within its client's share of the server's threads.
    pub async fn run_connection(
        &self,
        connection: &Arc<Connection>,
        socket: Socket,
        mut task: BoxFuture<'static, ()>,
    ) -> io::Result<()> {
        let _end_requests = connection.closed.drop_guard_ref();
        let unqueued_polls = poll_fn(|context| {
            // The task's timers outlast these polls.
            let _runtime = self.server_runtime.enter();
            let result = task.poll_unpin(context);
            connection.count_unqueued_poll();
            match result.is_pending() && connection.has_unqueued_polls() {
                true => Poll::Pending,
                false => Poll::Ready(result),
            }
        });
        if connection.closed.run_until_cancelled(unqueued_polls).await != Some(Poll::Pending) {
            return Ok(());
        }
        socket.move_to_runtime(&self.server_runtime)?;
        // This future remains the owner, so the server's threads do not free a displaced connection.
        let task = Arc::new(Mutex::new(task));
        let weak_task = Arc::downgrade(&task);
        let queued_polls = poll_fn(move |context| {
            weak_task.upgrade().map_or(Poll::Ready(()), |task| task.lock().poll_unpin(context))
        });
        let (scheduler, resources) = (self.scheduler.clone(), connection.clone());
        self.server_runtime.spawn(async move {
            let _close_connection = resources.closed.drop_guard_ref();
            scheduler.run_task(&resources, queued_polls).await
        });
        connection.closed.cancelled().await;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::thread::{self, ThreadId};

    use tokio::net::{TcpListener, TcpStream};
    use tokio::sync::mpsc;

    use super::*;
    use crate::isolation::ResourceTable;

    #[tokio::test]
    async fn accepted_connections_start_before_more_are_accepted() {
        let (acceptor, unstarted) = (Acceptor::new(CpuScheduler::new().into()), Arc::new(()));
        for accepted_count in 1..1000 {
            acceptor.pace_accepts(accepted_count).await.unwrap();
            assert!(Arc::strong_count(&unstarted) as u64 <= 1 + ACCEPTS_PER_BATCH);
            // Other tasks keep the run queue longer than the runtime polls between two main polls.
            (0..10).for_each(|_| drop(tokio::spawn(async {})));
            let guard = unstarted.clone();
            tokio::spawn(async move { drop(guard) });
        }
    }

    #[test]
    fn ended_connections_are_freed_before_many_more_are_accepted() {
        let server_runtime = Builder::new_multi_thread().worker_threads(1).build().unwrap();
        let acceptor = server_runtime.block_on(async { Acceptor::new(CpuScheduler::new().into()) });
        let (runtime, unfreed) = (Builder::new_current_thread().build().unwrap(), Arc::new(()));
        runtime.block_on(async {
            // This task keeps the local run queue from becoming empty.
            tokio::spawn(poll_fn(|context| {
                context.waker().wake_by_ref();
                Poll::<()>::Pending
            }));
            for accepted_count in 1..2000 {
                acceptor.pace_accepts(accepted_count).await.unwrap();
                let max_count = (MAX_UNSTARTED_BATCHES + 1) * ACCEPTS_PER_BATCH as usize;
                assert!(Arc::strong_count(&unfreed) <= 1 + max_count);
                let (guard, handle) = (unfreed.clone(), Handle::current());
                let end_connection = async move { drop(handle.spawn(async move { drop(guard) })) };
                futures::executor::block_on(tokio::task::unconstrained(
                    server_runtime.spawn(end_connection),
                ))
                .unwrap();
            }
        });
    }

    /// Sends the thread that drops it.
    struct ThreadRecorder(mpsc::UnboundedSender<ThreadId>);

    impl Drop for ThreadRecorder {
        fn drop(&mut self) {
            self.0.send(thread::current().id()).unwrap();
        }
    }

    #[tokio::test]
    async fn the_server_thread_runs_no_unqueued_poll_and_frees_no_displaced_connection() {
        for (settings, expected_count) in
            [("", 10), ("tls = { certificate_file = '', key_file = '' }", 4)]
        {
            let table = ResourceTable::new(toml::from_str(settings).unwrap(), Default::default());
            let connection = table.add_connection([127, 0, 0, 1].into());
            let ((sender, mut threads), closed) =
                (mpsc::unbounded_channel(), connection.closed.clone());
            let task = async move {
                for _ in 0..=expected_count {
                    drop(ThreadRecorder(sender.clone()));
                    tokio::task::yield_now().await;
                }
                let _recorder = ThreadRecorder(sender.clone());
                drop(ThreadRecorder(sender));
                std::future::pending().await
            };
            let acceptor = Arc::new(Acceptor::new(CpuScheduler::new().into()));
            tokio::spawn(acceptor.scheduler.clone().run_dispatcher());
            let result = acceptor.clone().spawn_runtime(async move {
                let listener = TcpListener::bind("127.0.0.1:0").await?;
                let socket = Socket::new(TcpStream::connect(listener.local_addr()?).await?);
                acceptor.run_connection(&connection, socket, task.boxed()).await
            });
            let mut actual = Vec::new();
            while let Some(thread) = threads.recv().await {
                actual.push(thread == thread::current().id());
                if actual.len() == expected_count + 2 {
                    closed.cancel();
                }
            }
            assert_eq!(actual, [vec![false; expected_count], vec![true, true, false]].concat());
            result.await.unwrap().unwrap();
        }
    }
}
