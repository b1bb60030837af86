//! A bounded queue that turns concurrent entries into paced batches.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::sleep;

pub(crate) trait BatchEntry {
    /// The largest total weight of the queue.
    const QUEUE_WEIGHT: usize;
    /// Beyond this many unanswered batches, entries wait and the next batches grow.
    const MAX_BATCHES_IN_FLIGHT: usize = 256;

    fn get_weight(&self) -> usize;

    /// Returns the largest total weight of a batch that adds this entry to others.
    fn get_batch_weight(&self) -> usize;
}

struct QueueState<T> {
    entries: VecDeque<T>,
    weight: usize,
    is_draining: bool,
}

pub(crate) struct BatchQueue<T> {
    state: Mutex<QueueState<T>>,
    permits: Arc<Semaphore>,
}

impl<T: BatchEntry> Default for BatchQueue<T> {
    fn default() -> Self {
        let state = QueueState { entries: VecDeque::new(), weight: 0, is_draining: false };
        Self { state: Mutex::new(state), permits: Semaphore::new(T::MAX_BATCHES_IN_FLIGHT).into() }
    }
}

impl<T: BatchEntry> BatchQueue<T> {
    /// Returns whether the caller must start [`Self::drain_entries`], or `entry` if it has no room.
    pub fn push_entry(&self, entry: T) -> Result<bool, T> {
        let mut state = self.state.lock();
        if state.weight >= T::QUEUE_WEIGHT {
            return Err(entry);
        }
        state.weight += entry.get_weight();
        state.entries.push_back(entry);
        Ok(!std::mem::replace(&mut state.is_draining, true))
    }

    /// Calls `inspect` with the oldest entry, while the queue cannot change.
    pub fn inspect_front(&self, inspect: impl FnOnce(Option<&T>)) {
        inspect(self.state.lock().entries.front());
    }

    /// Spawns `send` for each batch until the queue is empty. After a batch that is not full, it
    /// pauses for `get_interval` of the batch's length.
    pub async fn drain_entries<F: Future<Output = ()> + Send + 'static>(
        &self,
        get_interval: impl Fn(usize) -> Duration,
        send: impl Fn(Vec<T>) -> F,
    ) {
        self.drain_when_ready(|| std::future::ready(()), get_interval, send).await;
    }

    /// Like [`Self::drain_entries`], but each batch also waits for `wait_until_ready`.
    pub async fn drain_when_ready<R: Future, F: Future<Output = ()> + Send + 'static>(
        &self,
        wait_until_ready: impl Fn() -> R,
        get_interval: impl Fn(usize) -> Duration,
        send: impl Fn(Vec<T>) -> F,
    ) {
        loop {
            let permit = self.permits.clone().acquire_owned().await;
            wait_until_ready().await;
            let Some((batch, is_full)) = self.pop_batch() else { return };
            let interval = get_interval(batch.len());
            let request = send(batch);
            tokio::spawn(async move {
                request.await;
                drop(permit);
            });
            if !is_full && !interval.is_zero() {
                sleep(interval).await;
            }
        }
    }

    fn pop_batch(&self) -> Option<(Vec<T>, bool)> {
        let mut state = self.state.lock();
        state.is_draining = !state.entries.is_empty();
        let (mut count, mut weight) = (1, state.entries.front()?.get_weight());
        while let Some(entry) = state.entries.get(count)
            && weight + entry.get_weight() <= entry.get_batch_weight()
        {
            (count, weight) = (count + 1, weight + entry.get_weight());
        }
        state.weight -= weight;
        Some((state.entries.drain(..count).collect(), !state.entries.is_empty()))
    }
}
