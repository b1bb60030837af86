//! Moves the network to later protocol versions during the load.

use std::sync::Arc;

use anyhow::{Result, ensure};
use proofledger_client::Client;
use proofledger_types::api::ItemResult;
use proofledger_types::{MarketOperation, ScheduledUpgrade, SubmissionBody};

use crate::monitor::{Monitor, wait_until};
use crate::scenario::Scenario;

/// Schedules the workload's first upgrade, if it has one. A task schedules each later one once its
/// predecessor has taken effect.
pub(crate) async fn schedule_upgrades(
    scenario: Arc<Scenario>,
    monitor: Arc<Monitor>,
) -> Result<()> {
    let key = scenario.seed.derive_market_seed().to_signing_key();
    let mut upgrades = scenario.workload.list_upgrades().into_iter().zip(0..);
    let client = monitor.client.clone();
    let submit_schedule = async move |(upgrade, sequence)| {
        let ScheduledUpgrade { protocol_version, first_period } = upgrade;
        let operation = MarketOperation::ScheduleUpgrade { protocol_version, first_period };
        let submission = SubmissionBody::Market { sequence, operation }.sign(client.chain(), &key);
        let result = client.submit(vec![submission]).await?[0].result;
        ensure!(result == ItemResult::Applied, "cannot schedule the upgrade: {result:?}");
        Ok(())
    };
    let Some(first) = upgrades.next() else { return Ok(()) };
    submit_schedule(first).await?;
    tokio::spawn(async move {
        let mut previous_period = first.0.first_period;
        for next in upgrades {
            wait_until(|| monitor.has_period_opened(previous_period)).await;
            while submit_schedule(next).await.is_err() {
                tokio::time::sleep(scenario.workload.get_min_duration(1)).await;
            }
            previous_period = next.0.first_period;
        }
    });
    Ok(())
}

/// Fails if the workload's first upgrade has not happened at `client`'s validator. A fault can delay
/// the schedule of a later one past the end of the load.
pub(crate) async fn check_upgrade(scenario: Arc<Scenario>, client: Client) -> Result<()> {
    if let Some(first) = scenario.workload.list_upgrades().first() {
        let version = client.get_latest_certificate().await?.checkpoint.get_protocol_version();
        ensure!(version >= first.protocol_version, "the run ended in protocol version {version}");
    }
    Ok(())
}
