//! `proofledger market schedule-upgrade` and `cancel-upgrade`.

use anyhow::{Context, Result};
use clap::Args;
use proofledger_types::api::ProtocolStatus;
use proofledger_types::{MarketOperation, Period, ProtocolVersion, ScheduledUpgrade};
use serde_json::json;

use super::MarketArguments;
use crate::output::print_json;

#[derive(Args)]
pub struct ScheduleUpgrade {
    /// The successor of the active version, which `proofledger status` shows
    #[arg(long, value_name = "VERSION")]
    protocol_version: ProtocolVersion,
    /// The first period of that version. It is raised to at least two after the open period
    #[arg(long, value_name = "PERIOD")]
    first_period: Period,
}

impl ScheduleUpgrade {
    pub fn to_operation(&self) -> MarketOperation {
        let Self { protocol_version, first_period } = *self;
        MarketOperation::ScheduleUpgrade { protocol_version, first_period }
    }
}

impl MarketArguments {
    pub(super) async fn change_schedule(&self, operation: MarketOperation) -> Result<()> {
        let client = self.network.create_checked_client().await?;
        let sequence = client.apply_market_operation(&self.read_key(&client)?, operation).await?;
        let scheduled_upgrade = client.get_scheduled_upgrade().await.context(
            "the operation was applied, but its schedule is unknown; see `proofledger status`",
        )?;
        if self.json {
            let result = json!({ "sequence": sequence, "scheduled_upgrade": scheduled_upgrade });
            return print_json(&result);
        }
        let Some(ScheduledUpgrade { protocol_version, first_period }) = scheduled_upgrade else {
            return Ok(print_line!("No upgrade is scheduled any more.")?);
        };
        Ok(print_line!(
            "Scheduled protocol version {protocol_version} for period {first_period}, or for the \
             first later period at which more than 2/3 of stake supports it. Every provider needs \
             a release with that version by then."
        )?)
    }
}

pub fn describe_protocol(status: &ProtocolStatus) -> String {
    let ProtocolStatus { epoch, version, supporting_stake, total_stake, .. } = status;
    let active = format!("version {version} (epoch {epoch})");
    let schedule = match status.scheduled_upgrade {
        Some(upgrade) => format!("is scheduled for period {}", upgrade.first_period),
        None if status.supporting_validators.is_empty() => return active,
        None => "is not scheduled".into(),
    };
    format!(
        "{active}; version {} {schedule}, and stake {supporting_stake} of {total_stake} supports it",
        version + 1
    )
}
