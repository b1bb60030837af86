//! Merges the certified-status queries of many sessions into requests to one validator.

use std::collections::HashSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use proofledger_types::api::{CertifiedStatus, MAX_PROVIDERS_PER_REQUEST};
use proofledger_types::{ProviderId, ValidatorId};

use super::Driver;
use crate::ClientError;
use crate::batch_queue::{BatchEntry, BatchQueue};
use crate::client::Shared;
use crate::connection::DialPriority;
use crate::downloads::{PROGRESS, Progress};

/// A status of up to this size is never cancelled, so no other validator's answer can delay it.
const MAX_SMALL_STATUS_BYTES: usize = 32 << 10;
const SURPLUS_CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct StatusQuery(pub ProviderId, pub Weak<Driver>);

#[derive(Default)]
pub(super) struct StatusQueue {
    queries: BatchQueue<StatusQuery>,
    /// The address of each driver in `queries`. One answer serves all of its queries.
    queued_drivers: Mutex<HashSet<usize>>,
}

impl BatchEntry for StatusQuery {
    const QUEUE_WEIGHT: usize = 1 << 18;
    /// An answer is about 100 times as large as its request. On a full link, more requests would
    /// only make all answers time out, and sessions without a status would then ask even more.
    const MAX_BATCHES_IN_FLIGHT: usize = 2;

    fn get_weight(&self) -> usize {
        1
    }

    fn get_batch_weight(&self) -> usize {
        MAX_PROVIDERS_PER_REQUEST
    }
}

/// Completes once the answer has proved large, and no session of `batch` needs it. A silent validator is
/// left to its timeout, which marks it as failing.
async fn wait_until_surplus(validator: ValidatorId, batch: &[StatusQuery], progress: &Progress) {
    let is_needed = |driver: Arc<Driver>| {
        driver.read_session(|session, context| session.needs_large_status(context, validator))
    };
    while progress.get_byte_count() <= MAX_SMALL_STATUS_BYTES
        || batch.iter().filter_map(|query| query.1.upgrade()).any(is_needed)
    {
        tokio::time::sleep(SURPLUS_CHECK_INTERVAL).await;
    }
}

impl Shared {
    pub(super) fn enqueue_status_query(
        self: &Arc<Self>,
        validator: ValidatorId,
        query: StatusQuery,
    ) {
        let queue = &self.get_link(validator).sessions.status_queue;
        let (mut queued_drivers, address) = (queue.queued_drivers.lock(), query.1.as_ptr().addr());
        // A session treats a query that found no room like one that got no answer.
        if !queued_drivers.contains(&address)
            && let Ok(is_first) = queue.queries.push_entry(query)
        {
            queued_drivers.insert(address);
            if is_first {
                self.runtime.spawn(self.clone().drain_status_queries(validator));
            }
        }
    }

    async fn drain_status_queries(self: Arc<Self>, validator: ValidatorId) {
        let interval = self.timing.status_batch_interval;
        let queue = &self.get_link(validator).sessions.status_queue;
        let send = |batch: Vec<StatusQuery>| {
            let mut queued_drivers = queue.queued_drivers.lock();
            batch.iter().for_each(|query| _ = queued_drivers.remove(&query.1.as_ptr().addr()));
            self.clone().send_status_queries(validator, batch)
        };
        queue.queries.drain_entries(|_| interval, send).await;
    }

    async fn send_status_queries(self: Arc<Self>, validator: ValidatorId, batch: Vec<StatusQuery>) {
        let mut providers: Vec<_> = batch.iter().map(|query| query.0).collect();
        providers.sort_unstable();
        providers.dedup();
        let progress = Arc::<Progress>::default();
        let fetch =
            PROGRESS.scope(progress.clone(), self.fetch_certified_status(validator, &providers));
        let result = tokio::select! {
            result = fetch => result,
            () = wait_until_surplus(validator, &batch, &progress) => {
                for driver in batch.iter().filter_map(|query| query.1.upgrade()) {
                    driver.update_session(|session, _| session.handle_cancelled_status(validator));
                }
                return;
            }
        };
        let answer = result.inspect_err(|error| self.record_error(validator, error)).ok();
        for StatusQuery(provider, driver) in batch {
            // A whole batch would keep the runtime's timers and sockets waiting for tens of milliseconds.
            tokio::task::coop::consume_budget().await;
            let Some(driver) = driver.upgrade() else { continue };
            let status = answer.as_ref().map(|CertifiedStatus { certified, statuses }| {
                let index = statuses.binary_search_by_key(&provider, |proof| proof.status.provider);
                // A session waits on an outdated network, as if its provider were not registered.
                let index = index.ok().filter(|_| self.get_outdated_version().is_none());
                (&certified.checkpoint, index.map(|index| &statuses[index].status))
            });
            if let Some((checkpoint, Some(status))) = status {
                driver.review_key(checkpoint, status);
            }
            driver.update_session(|session, context| {
                session.handle_status(context, validator, status)
            });
            if let Some((checkpoint, Some(status))) = status {
                driver.review_offers(checkpoint, status);
                if status.is_heartbeat_required {
                    driver.start_heartbeats();
                }
            }
        }
    }

    async fn fetch_certified_status(
        self: &Arc<Self>,
        validator: ValidatorId,
        providers: &[ProviderId],
    ) -> Result<CertifiedStatus, ClientError> {
        {
            let mut statistics = self.statistics.lock();
            statistics.status_query_count += providers.len() as u64;
            statistics.status_request_count += 1;
        }
        let endpoint = &self.get_query_endpoint(validator).with_priority(DialPriority::Paced);
        let answer = self.measure_request(validator, endpoint.fetch_statuses(providers)).await?;
        self.accept_newest_checkpoint(endpoint, &answer.certified).await?;
        Ok(answer)
    }
}
