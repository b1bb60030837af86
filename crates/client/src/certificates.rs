//! Verifies each certificate once, and asks the validators for the newest one.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, UNIX_EPOCH};

use futures::stream::{FuturesUnordered, StreamExt};
use proofledger_types::{CertifiedCheckpoint, Checkpoint, Digest, Roster, ValidatorId};
use tokio::time::sleep;

use crate::ClientError;
use crate::client::Shared;
use crate::connection::DialPriority;
use crate::endpoint::Endpoint;
use crate::policy::{CheckpointPosition, add_jitter};

const CACHE_CAPACITY: usize = 256;

/// Recently verified keys. The lock is held during a verification, so that none runs twice.
pub(crate) type VerifiedCache = tokio::sync::Mutex<VecDeque<Digest>>;

impl Shared {
    async fn verify_once(
        self: &Arc<Self>,
        source: &Endpoint,
        key: Digest,
        certified: &CertifiedCheckpoint,
    ) -> Result<(), ClientError> {
        source.fetch_checkpoint_epoch(&self.chain, &certified.checkpoint).await?;
        self.apply_committee();
        let mut keys = self.verified.lock().await;
        if !keys.contains(&key) {
            certified
                .authenticate(&self.chain)
                .map_err(|error| source.to_invalid_response(error))?;
            keys.push_front(key);
            keys.truncate(CACHE_CAPACITY);
        }
        // A restart can abandon a checkpoint that is in the cache.
        let result = self.chain.check_history(&certified.checkpoint);
        result.map_err(|error| source.to_invalid_response(error))
    }

    /// Verifies all of `certified`, so that the caller can pass it on as evidence.
    pub async fn verify_certificate(
        self: &Arc<Self>,
        source: &Endpoint,
        certified: &CertifiedCheckpoint,
    ) -> Result<(), ClientError> {
        self.verify_once(source, Digest::hash_value("certified", certified), certified).await
    }

    /// Records the checkpoint that `source` serves as its newest. It verifies only that the checkpoint
    /// is authentic: each validator aggregates its own certificate, so that saves one BLS verification
    /// per validator and checkpoint.
    pub async fn accept_newest_checkpoint(
        self: &Arc<Self>,
        source: &Endpoint,
        certified: &CertifiedCheckpoint,
    ) -> Result<(), ClientError> {
        let checkpoint = &certified.checkpoint;
        self.verify_once(source, checkpoint.compute_digest(), certified).await?;
        self.check_generation(source, checkpoint.get_incarnation().generation)?;
        if let Err(error) = self.chain.check_current_committee(checkpoint) {
            // An honest validator serves such a checkpoint until it has crossed the boundary.
            let (code, message) = ("not_ready".into(), error.to_string());
            return Err(ClientError::Api {
                validator: source.validator,
                status: 503,
                code,
                message,
            });
        }
        self.observe_checkpoint(checkpoint);
        Ok(())
    }

    fn observe_checkpoint(self: &Arc<Self>, checkpoint: &Checkpoint) {
        let (previous, clock) = self.update_view(|view| {
            let previous = view.clock;
            view.session_count = self.session_count.load(Relaxed);
            view.observe_checkpoint(self.get_time(), checkpoint);
            (previous, view.clock)
        });
        let position = CheckpointPosition::from(checkpoint);
        if position.contradicts(&previous.head) {
            tracing::error!(
                index = %position.index,
                known_index = %previous.head.index,
                "FORK: the validators have certified two histories in one generation; tell their operators"
            );
        }
        // The first head can be that of a halted chain.
        if previous.is_synced() && clock.head.commit_time_ms > previous.head.commit_time_ms {
            self.network_time.record_advance(clock.head.commit_time_ms);
        } else if clock.doubted_at > previous.doubted_at {
            self.network_time.remove_sample();
        }
        if clock.head.generation > previous.head.generation {
            self.verdict_chunks.lock().clear();
            if !previous.head_received_at.is_zero() {
                let CheckpointPosition { generation, index, .. } = clock.head;
                tracing::warn!(generation, %index, "the validators have restarted the chain");
                // The restart can have abandoned this client's market operations.
                let shared = self.clone();
                self.spawn_task(async move { *shared.next_market_sequence.lock().await = 0 });
            }
        }
        let (mut clock_sync, view) = (self.clock_sync.lock(), self.view.load());
        let wall_time = UNIX_EPOCH.elapsed().unwrap_or_default();
        clock_sync.check_suspension(&view, self.get_time(), wall_time);
        if clock_sync.needs_round(&view) {
            self.sync_request.notify_one();
        }
    }

    /// Fails if `source` presents something as current that precedes a known restart.
    pub fn check_generation(&self, source: &Endpoint, generation: u32) -> Result<(), ClientError> {
        let expected = self.chain.latest_epoch().epoch_identity().generation;
        (generation >= expected).then_some(()).ok_or_else(|| {
            source.to_invalid_response(format!(
                "it is in generation {generation}, but a restart has begun generation {expected}"
            ))
        })
    }

    pub fn request_sync(self: &Arc<Self>) {
        self.start_pings();
        if !self.view.load().clock.needs_sync {
            self.update_view(|view| view.clock.needs_sync = true);
            self.sync_request.notify_one();
        }
    }

    pub async fn run_syncs(self: Arc<Self>) {
        loop {
            self.sync_request.notified().await;
            while self.clock_sync.lock().needs_round(&self.view.load()) {
                sleep(self.start_sync_round()).await;
            }
        }
    }

    /// Returns the pause until the next round. The requests are tasks, so that silence delays no round.
    fn start_sync_round(self: &Arc<Self>) -> Duration {
        let (asked_at, view) = (self.get_time(), self.view.load());
        let (targets, pause) = self.clock_sync.lock().start_round(&view);
        for validator in targets {
            let shared = self.clone();
            self.spawn_task(async move {
                if let Err(error) = shared.observe_validator(validator).await {
                    return shared.record_error(validator, &error);
                }
                let view = shared.view.load();
                let started_at = shared.clock_sync.lock().record_answer(&view, validator, asked_at);
                if let Some(started_at) = started_at {
                    shared.update_view(|view| view.clock.complete_sync(started_at));
                }
                shared.sync_request.notify_one();
            });
        }
        pause
    }

    /// While certificates are late, keeps the sessions that are sending from taking a slow chain for a
    /// near deadline. The later they are, the less often it asks.
    pub async fn watch_rounds(self: Arc<Self>) {
        let min_pause = self.timing.max_lag / 4;
        let mut next_request = (Duration::ZERO, CheckpointPosition::default());
        loop {
            sleep(min_pause).await;
            let (view, dial_budget) =
                (self.view.load_full(), &self.connection_settings.dial_budget);
            if view.is_certificate_late()
                && self.round_bound_request_count.load(Relaxed) > 0
                && (self.get_time() >= next_request.0 || view.clock.head > next_request.1)
                && !dial_budget.has_common_fault(view.committee())
            {
                self.bound_round().await;
                let (now, clock) = (self.get_time(), self.view.load().clock);
                let lateness = now.saturating_sub(clock.head_date);
                next_request = (now + add_jitter(lateness / 2), clock.head);
            }
        }
    }

    /// Asks every validator for its round, until a quorum has answered.
    async fn bound_round(&self) {
        let (started_at, committee) = (self.get_time(), self.chain.latest_epoch().roster());
        let fetch_round = async |validator| {
            let endpoint = self.get_link(validator).endpoint.for_background();
            Some((endpoint.fetch_load_table().await.ok()?.round, validator))
        };
        let mut requests: FuturesUnordered<_> =
            committee.iter_validators().map(fetch_round).collect();
        let mut rounds = Vec::new();
        while let Some(answer) = requests.next().await {
            rounds.extend(answer);
            if let Some(round) = committee.find_threshold(&mut rounds, Roster::is_quorum) {
                return self.update_view(|view| view.clock.record_quorum_round(started_at, round));
            }
        }
    }

    async fn observe_validator(
        self: &Arc<Self>,
        validator: ValidatorId,
    ) -> Result<(), ClientError> {
        let endpoint = self.get_link(validator).endpoint.for_single_request();
        let endpoint = &endpoint.with_priority(DialPriority::Paced);
        let certified = endpoint.fetch_binary("/v1/certificates/latest").await?;
        self.accept_newest_checkpoint(endpoint, &certified).await
    }
}
