//! Verified verdicts, and what their evidence files need.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use proofledger_client::{Client, ClientError};
use proofledger_types::api::VerdictInfo;
use proofledger_types::{Obligation, VerdictProof};

use crate::Connection;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, thiserror::Error)]
#[error("{0} has no verdict: the slot did not exist in that period")]
pub struct AbsentSlot(Obligation);

/// Is [`Client::wait_for_verdict`], but fails once a certificate shows that no verdict will come.
pub async fn wait_for_verdict(client: &Client, obligation: Obligation) -> Result<VerdictInfo> {
    tokio::select! {
        result = client.wait_for_verdict(obligation) => Ok(result?),
        () = wait_for_absent_slot(client, obligation) => bail!(AbsentSlot(obligation)),
    }
}

impl Connection {
    /// Returns the verdict on `obligation`. All but its `slash` field is verified.
    pub async fn fetch_verdict(&self, obligation: Obligation) -> Result<VerdictInfo> {
        let result =
            self.fetch_verified(async |client| Ok(client.get_verdict(obligation).await?)).await;
        let proof = result.as_ref().ok().map(|info| &info.proof);
        self.client.check_filed_challenge(obligation, proof)?;
        if result
            .as_ref()
            .is_err_and(|error| error.downcast_ref().is_some_and(ClientError::is_not_found))
        {
            ensure!(!is_slot_absent(&self.client, obligation).await, AbsentSlot(obligation));
        }
        result
    }

    /// Returns the state of the slot of `proof` in the last closed period, if `proof` does not show the
    /// slot's file and that period does.
    pub async fn fetch_content_proof(&self, proof: &VerdictProof) -> Option<VerdictProof> {
        let slot = match proof.obligation {
            Obligation::Proof { slot, .. } => proof.find_slot_state().is_none().then_some(slot),
            Obligation::Response { .. } => proof.find_challenged_slot(),
        }?;
        let period = self.fetch_head().await.ok()?.period.checked_sub(1)?;
        let info = self.client.get_verdict(Obligation::Proof { slot, period }).await.ok()?;
        Some(info.proof).filter(|proof| proof.find_slot_state().is_some())
    }
}

/// Returns whether a current certificate closes the period of `obligation` without deciding it.
async fn is_slot_absent(client: &Client, obligation: Obligation) -> bool {
    let Obligation::Proof { period, .. } = obligation else { return false };
    let Ok(certified) = client.get_period_certificate(period).await else { return false };
    certified.checkpoint.find_chunk_index(obligation).is_none()
        && client.confirm_generation().await.is_ok()
        && client.chain().check_history(&certified.checkpoint).is_ok()
}

async fn wait_for_absent_slot(client: &Client, obligation: Obligation) {
    while !is_slot_absent(client, obligation).await {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
