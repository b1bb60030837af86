//! Merges the load queries of many sessions into requests to one validator.

use std::sync::{Arc, Weak};
use std::time::Duration;

use proofledger_types::ValidatorIndex;

use super::Driver;
use crate::batch_queue::BatchEntry;
use crate::client::Shared;

const REQUEST_INTERVAL: Duration = Duration::from_millis(20);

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
    pub(super) fn enqueue_load_query(
        self: &Arc<Self>,
        validator: ValidatorIndex,
        query: LoadQuery,
    ) {
        // A session treats a query that found no room like one that got no answer.
        if let Ok(true) = self.get_link(validator).sessions.load_queue.push_entry(query) {
            self.runtime.spawn(self.clone().drain_load_queries(validator));
        }
    }

    async fn drain_load_queries(self: Arc<Self>, validator: ValidatorIndex) {
        let send = |batch| self.clone().send_load_queries(validator, batch);
        let queue = &self.get_link(validator).sessions.load_queue;
        queue.drain_entries(|_| REQUEST_INTERVAL, send).await;
    }

    async fn send_load_queries(
        self: Arc<Self>,
        validator: ValidatorIndex,
        mut batch: Vec<LoadQuery>,
    ) {
        batch.sort_unstable_by_key(|query| query.0.as_ptr());
        batch.dedup_by_key(|query| query.0.as_ptr());
        let table = match self.get_link(validator).endpoint.fetch_load_table().await {
            Ok(table) => Arc::new(table),
            Err(error) => return self.record_error(validator, &error),
        };
        self.record_success(validator);
        for driver in batch.iter().filter_map(|query| query.0.upgrade()) {
            driver.update_session(|session, context| {
                session.handle_load_table(context, validator, table.clone());
            });
        }
    }
}
