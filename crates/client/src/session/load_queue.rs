//! Merges the load queries of many sessions into requests to one validator.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use proofledger_types::{Round, ValidatorId};

use super::Driver;
use crate::batch_queue::{BatchEntry, BatchQueue};
use crate::client::Shared;

const REQUEST_INTERVAL: Duration = Duration::from_millis(20);
/// The longest pause between requests. The fallback polls at this interval.
const MAX_PAUSE_ROUNDS: u64 = 8;

/// Slows the requests to a validator whose answers are late, or show no new round.
#[derive(Default)]
struct Pacer {
    sent_at: Duration,
    /// When the first request since the last answer was sent.
    unanswered_since: Option<Duration>,
    /// The round in the last answer, and when it was first reported.
    progress: Option<(Round, Duration)>,
    stall_duration: Duration,
}

impl Pacer {
    fn get_remaining_pause(&self, now: Duration, max_pause: Duration) -> Duration {
        let silence = self.sent_at - self.unanswered_since.unwrap_or(self.sent_at);
        let pause = (silence.max(self.stall_duration) / 2).min(max_pause);
        (self.sent_at + pause).saturating_sub(now)
    }

    fn record_request(&mut self, now: Duration) {
        self.sent_at = now;
        self.unanswered_since.get_or_insert(now);
    }

    fn record_answer(&mut self, now: Duration, round: Round) {
        let unchanged = self.progress.filter(|progress| progress.0 == round);
        let (_, reported_at) = *self.progress.insert(unchanged.unwrap_or((round, now)));
        (self.unanswered_since, self.stall_duration) = (None, now.saturating_sub(reported_at));
    }
}

#[derive(Default)]
pub(super) struct LoadQueue {
    queries: BatchQueue<LoadQuery>,
    pacer: Mutex<Pacer>,
}

pub(super) struct LoadQuery(pub Weak<Driver>);

impl BatchEntry for LoadQuery {
    const QUEUE_WEIGHT: usize = 1 << 18;
    /// Covers a round trip of 160 ms. Without this limit, the polls alone can saturate a validator
    /// that lacks CPU, and each that times out causes more.
    const MAX_BATCHES_IN_FLIGHT: usize = 8;

    fn get_weight(&self) -> usize {
        1
    }

    fn get_batch_weight(&self) -> usize {
        Self::QUEUE_WEIGHT
    }
}

impl Shared {
    pub(super) fn enqueue_load_query(self: &Arc<Self>, validator: ValidatorId, query: LoadQuery) {
        // A session treats a query that found no room like one that got no answer.
        if let Ok(true) = self.get_link(validator).sessions.load_queue.queries.push_entry(query) {
            self.runtime.spawn(self.clone().drain_load_queries(validator));
        }
    }

    async fn drain_load_queries(self: Arc<Self>, validator: ValidatorId) {
        let LoadQueue { queries, pacer } = &self.get_link(validator).sessions.load_queue;
        let max_pause = self.timing.get_min_duration(MAX_PAUSE_ROUNDS);
        let wait_for_pause = async || {
            let pause = pacer.lock().get_remaining_pause(self.get_time(), max_pause);
            if !pause.is_zero() {
                tokio::time::sleep(pause).await;
            }
        };
        let send = |batch| {
            pacer.lock().record_request(self.get_time());
            self.clone().send_load_queries(validator, batch)
        };
        queries.drain_when_ready(wait_for_pause, |_| REQUEST_INTERVAL, send).await;
    }

    async fn send_load_queries(self: Arc<Self>, validator: ValidatorId, mut batch: Vec<LoadQuery>) {
        batch.sort_unstable_by_key(|query| query.0.as_ptr());
        batch.dedup_by_key(|query| query.0.as_ptr());
        let endpoint = self.get_query_endpoint(validator);
        let table = match self.measure_request(validator, endpoint.fetch_load_table()).await {
            Ok(table) => Arc::new(table),
            Err(error) => return self.record_error(validator, &error),
        };
        let pacer = &self.get_link(validator).sessions.load_queue.pacer;
        pacer.lock().record_answer(self.get_time(), table.round);
        self.record_success(validator);
        for driver in batch.iter().filter_map(|query| query.0.upgrade()) {
            driver.update_session(|session, context| {
                session.handle_load_table(context, validator, table.clone());
            });
        }
    }
}
