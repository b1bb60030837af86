//! Notices that `proofledger recover` has abandoned what the client knows, and follows the new history.
//!
//! The certificates of an abandoned history stay authentic, so only what validators serve now tells the
//! histories apart. A later commit time is enough for a session to follow by itself. This module handles
//! the rest: an undone epoch, and a history whose commit time is behind the abandoned one.

use std::sync::Arc;

use proofledger_types::api::{NodePhase, NodeStatus};
use proofledger_types::{
    CertifiedCheckpoint, Chain, Checkpoint, Committee, EpochIndex, Handover, ValidatorIndex,
};
use tokio::time::sleep;

use crate::client::Shared;
use crate::endpoint::Endpoint;
use crate::policy::Backoff;
use crate::policy::CheckpointPosition;
use crate::{Client, ClientError};

/// How the history that a ready validator claims relates to the client's.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Comparison {
    Consistent,
    /// It has not evaluated the client's newest checkpoint.
    Behind,
    OtherEpochs,
}

/// What a client keeps once a recovery has replaced its history. A faulty validator can go on serving
/// the abandoned one, whose commit times may be the later ones.
#[derive(Default)]
pub(crate) struct RecoveryState {
    /// The validator that served the newest checkpoint.
    head_source: Option<ValidatorIndex>,
    /// The validators that have served an abandoned head since, oldest first.
    distrusted: Vec<ValidatorIndex>,
}

/// Returns whether `checkpoint` is on the wrong side of a handover of `chain`.
pub(crate) fn contradicts_handovers(chain: &Chain, checkpoint: &Checkpoint) -> bool {
    chain.iter_handovers().any(|Handover { certified, next_epoch }| {
        let closing = &certified.checkpoint;
        match checkpoint.get_epoch() >= next_epoch.index {
            true => checkpoint.index <= closing.index,
            false => {
                checkpoint.index > closing.index
                    || checkpoint.commit_time_ms > closing.commit_time_ms
            }
        }
    })
}

impl Endpoint {
    /// Verifies nothing, because the callers count stake.
    async fn compare_history(
        &self,
        chain: &Chain,
        head: CheckpointPosition,
    ) -> Result<Comparison, ClientError> {
        let latest: CertifiedCheckpoint = self.fetch_binary("/v1/certificates/latest").await?;
        let latest = &latest.checkpoint;
        if contradicts_handovers(chain, latest) {
            return Ok(Comparison::OtherEpochs);
        }
        let is_passed = |handover: &&Handover| handover.next_epoch.index <= latest.get_epoch();
        if let Some(handover) = chain.iter_handovers().rfind(is_passed) {
            let expected = &handover.certified.checkpoint;
            let path = format!("/v1/certificates/{}", expected.index);
            let actual = self.fetch_binary::<CertifiedCheckpoint>(&path).await?.checkpoint;
            if actual.get_next_epoch_digest() != expected.get_next_epoch_digest() {
                return Ok(Comparison::OtherEpochs);
            }
        }
        if CheckpointPosition::from(latest) >= head {
            return Ok(Comparison::Consistent);
        }
        // Certificates are stored late, but the ledger is ahead of every vote.
        let NodeStatus { consensus, ledger, .. } = self.fetch_binary("/v1/status").await?;
        let is_behind = consensus.phase == NodePhase::Ready
            && (ledger.commit_time_ms, ledger.checkpoint_index) < (head.commit_time_ms, head.index);
        Ok(if is_behind { Comparison::Behind } else { Comparison::Consistent })
    }
}

impl Shared {
    /// Makes the client compare its history with the validators', after a sign of a recovery.
    pub fn request_history_check(&self) {
        self.history_check_request.notify_one();
    }

    /// Fails if `checkpoint` would be the newest, but `source` has served an abandoned head before.
    pub fn check_head_source(
        &self,
        source: &Endpoint,
        checkpoint: &Checkpoint,
        head: CheckpointPosition,
    ) -> Result<(), ClientError> {
        if let Some(state) = &mut *self.recovery_state.lock()
            && CheckpointPosition::from(checkpoint) > head
        {
            if state.distrusted.contains(&source.validator) {
                let message = format!("checkpoint {} may be abandoned", checkpoint.index);
                return Err(source.to_invalid_response(message));
            }
            state.head_source = Some(source.validator);
        }
        Ok(())
    }

    fn record_recovery(&self, comparison: Comparison) {
        let mut state = self.recovery_state.lock();
        let RecoveryState { head_source, distrusted } = state.get_or_insert_default();
        distrusted.extend(head_source.take().filter(|_| comparison == Comparison::Behind));
        // After a further recovery an honest validator has served an abandoned head.
        while self.view.load().exceeds_one_third(distrusted.iter().copied()) {
            distrusted.remove(0);
        }
    }

    /// A faulty validator can cause requests, so the pause grows until a check finds a recovery.
    pub async fn run_history_checks(self: Arc<Self>) {
        let client = Client::from_shared(self.clone()).refuse_stale_answers();
        let mut backoff = Backoff::new(self.timing.max_lag / 8, self.timing.poll_interval / 2);
        loop {
            self.history_check_request.notified().await;
            match client.follow_recovery().await {
                Ok(true) => backoff.reset_delay(),
                Ok(false) => {}
                Err(error) => {
                    tracing::debug!(%error, "cannot compare the history with the validators'");
                    self.request_history_check();
                }
            }
            sleep(backoff.take_delay()).await;
        }
    }
}

impl Client {
    /// Returns whether the validators have abandoned the client's history.
    async fn follow_recovery(&self) -> Result<bool, ClientError> {
        let (chain, head) = (self.chain(), self.shared.view.load().clock.head);
        let compare = |endpoint| Endpoint::compare_history(endpoint, chain, head);
        let comparison = self.fetch_agreed(Committee::exceeds_one_third, compare).await?;
        let is_abandoned = match comparison {
            Comparison::Consistent => false,
            Comparison::OtherEpochs => true,
            // Every quorum has an honest signer of `head`, unless a recovery has abandoned it.
            Comparison::Behind => {
                let differs = |endpoint| async move {
                    Ok(compare(endpoint).await? != Comparison::Consistent)
                };
                self.fetch_agreed(Committee::is_quorum, differs).await?
            }
        };
        if !is_abandoned {
            return Ok(false);
        }
        let shared = &self.shared;
        shared.record_recovery(comparison);
        let current_chain = chain.clone_at_genesis();
        self.fetch_agreed_handovers(&current_chain, EpochIndex(u32::MAX)).await?;
        let current_chain = &current_chain;
        let latest = self.fetch_from_any(|endpoint| async move {
            let latest: CertifiedCheckpoint =
                endpoint.fetch_binary("/v1/certificates/latest").await?;
            latest.verify(current_chain).map_err(|error| endpoint.to_invalid_response(error))?;
            shared.check_head_source(
                endpoint,
                &latest.checkpoint,
                CheckpointPosition::default(),
            )?;
            Ok(latest.checkpoint)
        });
        let latest = latest.await?;
        chain.replace_epochs(current_chain);
        let (index, epoch) = (latest.index, chain.latest_epoch().index());
        tracing::warn!(%index, %epoch, "a recovery has replaced the history of the chain");
        shared.update_view(|view| view.replace_history(shared.get_time(), &latest));
        shared.clear_history_caches();
        shared.request_sync();
        Ok(true)
    }
}
