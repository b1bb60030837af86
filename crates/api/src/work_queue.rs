//! Limits the concurrency of slow work.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::{ApiResult, ErrorCode};

const MAX_QUEUED_JOBS: usize = 8192;

/// A bounded queue. Each kind of work has its own, so that a point query never waits for a list.
pub struct WorkQueue {
    name: &'static str,
    queued: Semaphore,
    running: Arc<Semaphore>,
}

impl WorkQueue {
    pub fn new(name: &'static str, max_running: usize) -> Self {
        let running = Arc::new(Semaphore::new(max_running));
        Self { name, queued: Semaphore::new(MAX_QUEUED_JOBS), running }
    }

    /// Waits, in arrival order, until fewer than `max_running` permits are held.
    pub async fn acquire_permit(&self) -> ApiResult<OwnedSemaphorePermit> {
        let _queued = self.queued.try_acquire().map_err(|_| {
            ErrorCode::Overloaded
                .with_message(format_args!("{MAX_QUEUED_JOBS} {} are queued already", self.name))
        })?;
        Ok(self.running.clone().acquire_owned().await.expect("the semaphore is never closed"))
    }

    /// Runs `job` on Tokio's blocking pool, so that it does not delay submissions.
    pub async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let running = self.acquire_permit().await?;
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
