//! Verifies each certificate once, and asks all validators for the newest one.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use proofledger_types::{
    CertifiedCheckpoint, Checkpoint, Committee, Digest, StakeTally, ValidatorIndex,
};
use tokio::time::sleep;

use crate::ClientError;
use crate::backoff::{Backoff, add_jitter};
use crate::client::Shared;
use crate::endpoint::Endpoint;
use crate::policy::CheckpointPosition;
use crate::recovery::contradicts_handovers;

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
        self.fetch_epoch(source, certified.checkpoint.get_epoch()).await?;
        let mut keys = self.verified.lock().await;
        if !keys.contains(&key) {
            certified.verify(&self.chain).map_err(|error| source.to_invalid_response(error))?;
            keys.push_front(key);
            keys.truncate(CACHE_CAPACITY);
        }
        if contradicts_handovers(&self.chain, &certified.checkpoint) {
            self.request_history_check();
        }
        Ok(())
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
        self.check_head_source(source, checkpoint, self.view.load().clock.head)?;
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
        // The first head can be that of a halted chain.
        if previous.is_synced() && clock.head.commit_time_ms > previous.head.commit_time_ms {
            self.network_time.record_advance(clock.head.commit_time_ms);
        }
        // In a gap, a recovery can have replaced the last handover with another. The commit times show
        // the gap even if a faulty validator has filled it with checkpoints of the abandoned history.
        let gap_ms = match previous.head.commit_time_ms {
            0 => 0,
            previous_ms => clock.head.commit_time_ms.saturating_sub(previous_ms),
        };
        let gap = clock.head_received_at.saturating_sub(previous.head_received_at);
        let gap = gap.max(std::time::Duration::from_millis(gap_ms));
        let is_rolled_back = clock.head.index < previous.head.index;
        if (is_rolled_back || gap > self.timing.poll_interval * 3 / 2)
            && self.chain.iter_handovers().next().is_some()
        {
            self.request_history_check();
        }
        if is_rolled_back {
            tracing::warn!(index = %checkpoint.index, "the chain continues from a lower checkpoint");
            self.clear_history_caches();
        }
        if clock.needs_sync {
            self.sync_request.notify_one();
        }
    }

    /// Forgets what a recovery can have changed.
    pub fn clear_history_caches(self: &Arc<Self>) {
        self.verdict_chunks.lock().clear();
        let shared = self.clone();
        self.spawn_task(async move { *shared.next_market_sequence.lock().await = 0 });
    }

    pub fn request_sync(self: &Arc<Self>) {
        self.start_pings();
        if !self.view.load().clock.needs_sync {
            self.update_view(|view| view.clock.needs_sync = true);
            self.sync_request.notify_one();
        }
    }

    /// The pause after a synchronization doubles while the chain has no newer checkpoint, but not before
    /// the first has completed: sessions wait for that one.
    pub async fn run_syncs(self: Arc<Self>) {
        let mut backoff = Backoff::new(self.timing.max_lag / 2, self.timing.poll_interval / 2);
        let mut previous_head = self.view.load().clock.head;
        loop {
            self.sync_request.notified().await;
            while self.view.load().clock.needs_sync {
                self.sync_clock().await;
                let clock = self.view.load().clock;
                if std::mem::replace(&mut previous_head, clock.head) != clock.head
                    || !clock.is_synced()
                {
                    backoff.reset_delay();
                }
                sleep(backoff.take_delay()).await;
            }
        }
    }

    /// The requests are tasks, so that answers after the first 1/3 of stake still count.
    async fn sync_clock(self: &Arc<Self>) {
        let (started_at, committee) = (self.get_time(), self.chain.latest_epoch().committee());
        let (head, behind) = (self.view.load().clock.head, StakeTally::new(committee));
        let behind = Arc::new(Mutex::new(behind));
        let spawn_request = |validator| {
            let (shared, behind) = (self.clone(), behind.clone());
            self.runtime.spawn(async move {
                let result = shared.observe_validator(validator).await;
                if result.inspect_err(|error| shared.record_error(validator, error)).ok()? < head {
                    let (committee, mut behind) =
                        (shared.chain.latest_epoch().committee(), behind.lock());
                    behind.insert(committee, validator);
                    if committee.is_quorum(behind.stake()) {
                        shared.request_history_check();
                    }
                }
                Some(validator)
            })
        };
        let mut requests: FuturesUnordered<_> =
            committee.iter_validators().map(spawn_request).collect();
        let mut tally = StakeTally::new(committee);
        while let Some(result) = requests.next().await {
            let Ok(Some(validator)) = result else { continue };
            tally.insert(committee, validator);
            if committee.exceeds_one_third(tally.stake()) {
                return self.update_view(|view| view.clock.complete_sync(started_at));
            }
        }
    }

    /// While certificates are late, keeps the sessions that are sending from taking a slow chain for a
    /// near deadline. The later they are, the less often it asks.
    pub async fn watch_rounds(self: Arc<Self>) {
        let min_pause = self.timing.max_lag / 4;
        loop {
            sleep(min_pause).await;
            if self.view.load().is_certificate_late()
                && self.sending_session_count.load(Relaxed) > 0
            {
                self.bound_round().await;
                let lateness = self.get_time().saturating_sub(self.view.load().clock.head_date);
                let pause = add_jitter((lateness / 2).min(self.timing.poll_interval));
                sleep(pause.saturating_sub(min_pause)).await;
            }
        }
    }

    /// Asks every validator for its round, until a quorum has answered.
    async fn bound_round(&self) {
        let (started_at, committee) = (self.get_time(), self.chain.latest_epoch().committee());
        let fetch_round = async |validator| {
            let endpoint = &self.get_link(validator).endpoint;
            // A load table is smaller, but validators of earlier releases have none.
            let round = match self.chain.latest_epoch().config().uses_streams {
                true => endpoint.fetch_load_table().await.ok()?.round,
                false => endpoint.fetch_consensus_status().await.ok()?.round,
            };
            Some((round, validator))
        };
        let mut requests: FuturesUnordered<_> =
            committee.iter_validators().map(fetch_round).collect();
        let mut rounds = Vec::new();
        while let Some(answer) = requests.next().await {
            rounds.extend(answer);
            if let Some(round) = committee.find_threshold(&mut rounds, Committee::is_quorum) {
                return self.update_view(|view| view.clock.record_quorum_round(started_at, round));
            }
        }
    }

    async fn observe_validator(
        self: &Arc<Self>,
        validator: ValidatorIndex,
    ) -> Result<CheckpointPosition, ClientError> {
        let endpoint = &self.get_link(validator).endpoint;
        let certified = endpoint.fetch_binary("/v1/certificates/latest").await?;
        self.accept_newest_checkpoint(endpoint, &certified).await?;
        Ok((&certified.checkpoint).into())
    }
}
