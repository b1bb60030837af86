//! Runs slow work outside the thread that serves submissions.

use std::sync::Arc;

use tokio::sync::Semaphore;

use crate::error::{ApiResult, ErrorCode};

const MAX_QUEUED_JOBS: usize = 4096;

/// A bounded queue in front of Tokio's blocking pool. Each kind of work has its own, so that a
/// point query never waits for a long list.
pub struct WorkQueue {
    name: &'static str,
    queued: Semaphore,
    running: Arc<Semaphore>,
}

impl WorkQueue {
    pub fn new(name: &'static str, thread_count: usize) -> Self {
        let running = Arc::new(Semaphore::new(thread_count));
        Self { name, queued: Semaphore::new(MAX_QUEUED_JOBS), running }
    }

    pub async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let _queued = self.queued.try_acquire().map_err(|_| {
            ErrorCode::Overloaded
                .with_message(format_args!("{MAX_QUEUED_JOBS} {} are queued already", self.name))
        })?;
        let running = self.running.clone().acquire_owned().await;
        // The job owns the permit, because it keeps running if the client cancels the request.
        let task = tokio::task::spawn_blocking(move || {
            let _running = running;
            job()
        });
        task.await.map_err(|error| ErrorCode::NotReady.with_message(error))?
    }
}

#[cfg(test)]
mod tests {
    use futures::future::select_all;

    use super::*;

    #[tokio::test]
    async fn a_full_queue_refuses_the_next_job() {
        let queue = WorkQueue::new("test jobs", 0);
        let jobs = (0..=MAX_QUEUED_JOBS).map(|_| Box::pin(queue.run_job(|| Ok(()))));
        let (result, job_index, _) = select_all(jobs).await;
        assert_eq!((result.unwrap_err().code, job_index), (ErrorCode::Overloaded, MAX_QUEUED_JOBS));
    }
}
