//! Moves the network from protocol version 1 to version 2 during the load.

use std::sync::Arc;

use anyhow::{Result, ensure};
use proofledger_client::Client;
use proofledger_types::api::ItemResult;
use proofledger_types::{MarketOperation, SubmissionBody};

use crate::monitor::Monitor;
use crate::scenario::Scenario;

/// Schedules the workload's upgrade, if it has one.
pub(crate) async fn schedule_upgrade(scenario: Arc<Scenario>, monitor: Arc<Monitor>) -> Result<()> {
    let Some(first_period) = scenario.workload.get_upgrade_period() else { return Ok(()) };
    let protocol_version = scenario.get_genesis_version() + 1;
    let operation = MarketOperation::ScheduleUpgrade { protocol_version, first_period };
    let key = scenario.seed.derive_market_seed().to_signing_key();
    let submission =
        SubmissionBody::Market { sequence: 0, operation }.sign(monitor.client.chain(), &key);
    let result = monitor.client.submit(vec![submission]).await?[0].result;
    ensure!(result == ItemResult::Applied, "cannot schedule the upgrade: {result:?}");
    Ok(())
}

/// Fails if the workload's upgrade has not happened at `client`'s validator.
pub(crate) async fn check_upgrade(scenario: Arc<Scenario>, client: Client) -> Result<()> {
    if scenario.workload.get_upgrade_period().is_some() {
        let version = client.get_latest_certificate().await?.checkpoint.get_protocol_version();
        ensure!(
            version > scenario.get_genesis_version(),
            "the run ended in protocol version {version}"
        );
    }
    Ok(())
}
