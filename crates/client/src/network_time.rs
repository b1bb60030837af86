//! The time according to certified checkpoints, for a client whose wall clock is wrong.
//!
//! TLS certificates and credentials need the date. A commit time is the validators' median clock, and a
//! certificate makes it authentic over any connection.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use proofledger_types::api::CREDENTIAL_LIFETIME;
use proofledger_types::{CertifiedCheckpoint, StakeTally};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::client::Shared;
use crate::connection::ConnectionPool;
use crate::credentials::Credentials;
use crate::endpoint::Endpoint;

/// No query is needed for this long after the head has advanced.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(crate) struct NetworkTime {
    /// A commit time, and when it was the newest.
    sample: Mutex<Option<(SystemTime, Instant)>>,
    /// When the chain was last seen to advance. The commit time of a halted chain is behind.
    advanced_at: Mutex<Option<Instant>>,
    query_request: Notify,
}

impl NetworkTime {
    /// `commit_time_ms` must be that of the network's newest checkpoint.
    pub fn record_commit_time(&self, commit_time_ms: u64) {
        let time = SystemTime::UNIX_EPOCH + Duration::from_millis(commit_time_ms);
        *self.sample.lock() = Some((time, Instant::now()));
    }

    /// Records the commit time of a head that has just advanced.
    pub fn record_advance(&self, commit_time_ms: u64) {
        self.record_commit_time(commit_time_ms);
        *self.advanced_at.lock() = Some(Instant::now());
    }

    /// Records that the head has advanced while the commit time stood still. It never decreases, so it is
    /// then ahead of the validators' clocks, by a step that they have since undone.
    pub fn remove_sample(&self) {
        *self.sample.lock() = None;
    }

    pub fn estimate_time(&self) -> Option<SystemTime> {
        self.sample.lock().map(|(time, sampled_at)| time + sampled_at.elapsed())
    }

    /// Returns the wall clock, unless validators would be close to refusing a credential with it.
    pub fn get_credential_time(&self) -> SystemTime {
        let local_time = SystemTime::now();
        let is_far = |time: &SystemTime| {
            let offset = time.duration_since(local_time).unwrap_or_else(|error| error.duration());
            offset > CREDENTIAL_LIFETIME / 2
        };
        self.estimate_time().filter(is_far).unwrap_or(local_time)
    }

    /// Asks for a sample, because a TLS certificate is valid by neither clock.
    pub fn request_sample(&self) {
        if self.advanced_at.lock().is_none_or(|time| time.elapsed() > MAX_SAMPLE_AGE) {
            self.query_request.notify_one();
        }
    }
}

impl Shared {
    pub async fn run_time_queries(self: Arc<Self>) {
        let mut backoff = self.timing.get_query_backoff();
        loop {
            self.network_time.query_request.notified().await;
            if let Some(commit_time_ms) = self.fetch_commit_time().await {
                self.network_time.record_commit_time(commit_time_ms);
            }
            sleep(backoff.take_delay()).await;
        }
    }

    /// Returns the latest commit time that more than 1/3 of stake serves, so a leaked key of an expired
    /// certificate cannot turn the time back. The connections check no validity period, and carry no
    /// credential.
    async fn fetch_commit_time(&self) -> Option<u64> {
        let settings = &self.connection_settings.ignore_validity_periods(&self.config).ok()?;
        let credentials = &Arc::new(Credentials::new(self.chain.clone(), Arc::default()));
        let committee = self.chain.latest_epoch().roster();
        let fetch_checkpoint = async |validator| {
            let Endpoint { pool, downloads, .. } = &self.get_link(validator).endpoint;
            let addresses = pool.get_addresses();
            let pool =
                ConnectionPool::new(validator, &addresses, settings.clone(), credentials.clone());
            let endpoint = Endpoint::new(pool, downloads.clone(), Arc::default(), &self.config);
            let certified: CertifiedCheckpoint =
                endpoint.fetch_binary("/v1/certificates/latest").await.ok()?;
            certified.verify(&self.chain).ok()?;
            Some((validator, certified.checkpoint.commit_time_ms))
        };
        let view = self.view.load_full();
        let order = view.get_stake_order(rand::random()).to_vec();
        let mut requests =
            stream::iter(order).map(fetch_checkpoint).buffer_unordered(view.get_sample_size());
        let (mut tally, mut latest_time_ms) = (StakeTally::new(committee), 0);
        while let Some(answer) = requests.next().await {
            let Some((validator, commit_time_ms)) = answer else { continue };
            tally.insert(committee, validator);
            latest_time_ms = latest_time_ms.max(commit_time_ms);
            if committee.exceeds_one_third(tally.stake()) {
                return Some(latest_time_ms);
            }
        }
        None
    }
}
