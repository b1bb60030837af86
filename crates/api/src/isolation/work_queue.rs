//! Runs slow work on other threads, in fair order.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::cpu_scheduler::CURRENT_CONNECTION;
use super::fair_queue::{FairQueue, Ticket};
use super::{Client, Resource};
use crate::error::{ApiResult, ErrorCode};

type Job = (Arc<Client>, Box<dyn FnOnce() + Send>);

struct State {
    queue: FairQueue<Job>,
    idle_thread_count: usize,
}

/// Each kind of work has its own, so that a point query never waits for a list.
pub struct WorkQueue(Arc<Mutex<State>>);

impl WorkQueue {
    pub fn new(name: &'static str, thread_count: usize) -> Self {
        let state = State { queue: FairQueue::new(name), idle_thread_count: thread_count };
        Self(Arc::new(state.into()))
    }

    /// Runs `job` on Tokio's blocking pool, within the share of the current request's client.
    pub async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let (sender, result) = oneshot::channel();
        let _queued = self.queue_job(
            CURRENT_CONNECTION.get().get_client(),
            Box::new(move || _ = sender.send(job())),
        );
        result
            .await
            .map_err(|_| ErrorCode::NotReady.with_message("the request's job has failed"))?
    }

    /// Like [`Self::run_job`], on one of the verification threads that the client may occupy.
    pub async fn run_verification<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let client = CURRENT_CONNECTION.get().get_client();
        let queue_name = self.0.lock().queue.name;
        let permit = client.acquire_thread_permit(queue_name).await;
        self.run_job(move || {
            let _permit = permit;
            job()
        })
        .await
    }

    /// Like [`Self::run_job`], for a result that can be large. The result may wait for its task's
    /// turn, so the job reserves the bytes that `count_bytes` returns.
    pub async fn run_large_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> ApiResult<T> + Send + 'static,
        count_bytes: fn(&T) -> usize,
    ) -> ApiResult<T> {
        let connection = CURRENT_CONNECTION.get();
        let reserving_job = move || {
            let result = job()?;
            Ok((connection.reserve_resource(Resource::QueryBytes, count_bytes(&result))?, result))
        };
        Ok(self.run_job(reserving_job).await?.1)
    }

    fn queue_job(&self, client: Arc<Client>, job: Box<dyn FnOnce() + Send>) -> QueuedJob<'_> {
        let mut state = self.0.lock();
        let ticket = state.queue.create_ticket();
        state.queue.insert_waiter(&client, ticket, (client.clone(), job));
        if state.idle_thread_count > 0 {
            state.idle_thread_count -= 1;
            let queue = Self(self.0.clone());
            tokio::task::spawn_blocking(move || queue.run_queued_jobs());
        }
        QueuedJob { queue: self, client, ticket }
    }

    fn run_queued_jobs(&self) {
        let mut state = self.0.lock();
        while let Some((client, job)) = state.queue.pop_waiter() {
            let started_at = Instant::now();
            parking_lot::MutexGuard::unlocked(&mut state, job);
            state.queue.charge_time(&client, started_at.elapsed());
        }
        state.idle_thread_count += 1;
    }
}

/// Removes the job of a cancelled request, unless it has started.
struct QueuedJob<'a> {
    queue: &'a WorkQueue,
    client: Arc<Client>,
    ticket: Ticket,
}

impl Drop for QueuedJob<'_> {
    fn drop(&mut self) {
        let _job = self.queue.0.lock().queue.remove_waiter(&self.client, self.ticket);
    }
}
