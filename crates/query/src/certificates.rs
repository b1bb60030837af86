//! Waits until certificates cover what is committed.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Result, ensure};
use proofledger_client::Client;
use proofledger_types::api::LedgerStatus;
use proofledger_types::{Checkpoint, CheckpointIndex};
use tokio::time::Instant;

use super::{Connection, Unavailable, compute_poll_delay};

/// After this long plus four checkpoint intervals without a current certificate, the status is stale.
const CERTIFICATE_TIMEOUT: Duration = Duration::from_secs(5);

/// An old certificate is authentic too, so a validator can replay one.
pub fn check_checkpoint_index(checkpoint: &Checkpoint, min_index: CheckpointIndex) -> Result<()> {
    let index = checkpoint.index;
    ensure!(
        index >= min_index,
        "the answer is of checkpoint {index}, but {min_index} is certified"
    );
    Ok(())
}

impl Connection {
    /// Returns the index of a certified checkpoint that includes all that is committed now. Without one, it
    /// fails, or marks a connection that allows it as stale and returns 0.
    pub async fn wait_for_certificate(&mut self) -> Result<CheckpointIndex> {
        if self.stale_reason.is_some() {
            return Ok(CheckpointIndex(0));
        }
        let LedgerStatus { period, commit_round, .. } = self.fetch_status().await?.ledger;
        let parameters = self.client.chain().latest_epoch().parameters();
        let interval = parameters.compute_min_duration(parameters.checkpoint_interval_rounds);
        let (started_at, min_index) = (Instant::now(), Cell::new(CheckpointIndex(u64::MAX)));
        let wait_for_validator = async |client: Client| loop {
            let result =
                client.get_latest_certificate().await.map(|certified| certified.checkpoint);
            match result {
                Ok(head) if head.period >= period && head.commit_round >= commit_round => {
                    min_index.set(min_index.get().min(head.index));
                    return Ok(true);
                }
                Err(error) if !error.is_not_found() => return Err(error.into()),
                _ if started_at.elapsed() > CERTIFICATE_TIMEOUT + 4 * interval => return Ok(false),
                _ => tokio::time::sleep(compute_poll_delay(&client, started_at)).await,
            }
        };
        if self.fetch_confirmed(wait_for_validator).await? {
            return Ok(min_index.get());
        }
        let reason = format!("round {commit_round} of period {period} has no certificate yet");
        ensure!(self.report_warning.is_some(), Unavailable(reason));
        self.stale_reason = Some(reason);
        Ok(CheckpointIndex(0))
    }
}
