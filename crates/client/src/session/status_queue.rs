//! Merges the certified-status queries of many sessions into requests to one validator.

use std::sync::{Arc, Weak};

use proofledger_types::api::{CertifiedStatus, MAX_PROVIDERS_PER_REQUEST};
use proofledger_types::{ProviderId, ValidatorIndex};

use super::Driver;
use crate::ClientError;
use crate::batch_queue::BatchEntry;
use crate::client::Shared;

pub(super) struct StatusQuery(pub ProviderId, pub Weak<Driver>);

impl BatchEntry for StatusQuery {
    const QUEUE_WEIGHT: usize = 1 << 18;

    fn get_weight(&self) -> usize {
        1
    }

    fn get_batch_weight(&self) -> usize {
        MAX_PROVIDERS_PER_REQUEST
    }
}

impl Shared {
    pub(super) fn enqueue_status_query(
        self: &Arc<Self>,
        validator: ValidatorIndex,
        query: StatusQuery,
    ) {
        // A session treats a query that found no room like one that got no answer.
        if let Ok(true) = self.get_link(validator).sessions.status_queue.push_entry(query) {
            self.runtime.spawn(self.clone().drain_status_queries(validator));
        }
    }

    async fn drain_status_queries(self: Arc<Self>, validator: ValidatorIndex) {
        let interval = self.timing.status_batch_interval;
        let send = |batch| self.clone().send_status_queries(validator, batch);
        self.get_link(validator).sessions.status_queue.drain_entries(|_| interval, send).await;
    }

    async fn send_status_queries(
        self: Arc<Self>,
        validator: ValidatorIndex,
        batch: Vec<StatusQuery>,
    ) {
        let mut providers: Vec<_> = batch.iter().map(|query| query.0).collect();
        providers.sort_unstable();
        providers.dedup();
        let result = self.fetch_certified_status(validator, &providers).await;
        let answer = result.inspect_err(|error| self.record_error(validator, error)).ok();
        for StatusQuery(provider, driver) in batch {
            let Some(driver) = driver.upgrade() else { continue };
            let status = answer.as_ref().map(|CertifiedStatus { certified, statuses }| {
                let index = statuses.binary_search_by_key(&provider, |proof| proof.status.provider);
                (&certified.checkpoint, index.ok().map(|index| &statuses[index].status))
            });
            driver.update_session(|session, context| {
                session.handle_status(context, validator, status)
            });
            if let Some((checkpoint, Some(status))) = status {
                driver.review_offers(checkpoint, status);
            }
        }
    }

    async fn fetch_certified_status(
        self: &Arc<Self>,
        validator: ValidatorIndex,
        providers: &[ProviderId],
    ) -> Result<CertifiedStatus, ClientError> {
        {
            let mut statistics = self.statistics.lock();
            statistics.status_query_count += providers.len() as u64;
            statistics.status_request_count += 1;
        }
        let endpoint = &self.get_link(validator).endpoint;
        let answer = endpoint.fetch_statuses(providers).await?;
        self.verify_checkpoint(endpoint, &answer.certified).await?;
        self.observe_checkpoint(&answer.certified.checkpoint);
        Ok(answer)
    }
}
