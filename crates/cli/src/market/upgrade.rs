//! `proofledger market schedule-upgrade` and `cancel-upgrade`.

use anyhow::{Context, Result};
use clap::Args;
use proofledger_types::api::ProtocolStatus;
use proofledger_types::{MarketOperation, Period, ProtocolVersion, ScheduledUpgrade};
use serde_json::json;

use super::MarketArguments;
use super::session::MarketState;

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
        let mut session = self.open_session().await?;
        let requested_version = match operation {
            MarketOperation::ScheduleUpgrade { protocol_version, .. } => Some(protocol_version),
            _ => None,
        };
        session.apply_operation(operation).await?;
        let MarketState { scheduled_upgrade, version, .. } = session.fetch_state().await.context(
            "the operation was applied, but its schedule is unknown; see `proofledger status`",
        )?;
        if self.json {
            let result = json!({
                "sequence": session.journal.get_newest_run().first_sequence,
                "scheduled_upgrade": scheduled_upgrade,
            });
            return session.report_success(&format!("{result:#}"));
        }
        if let Some(started) = requested_version.filter(|&requested| requested <= version) {
            return session.report_success(&format!("Protocol version {started} has started."));
        }
        let Some(ScheduledUpgrade { protocol_version, first_period }) = scheduled_upgrade else {
            return session.report_success("No upgrade is scheduled any more.");
        };
        session.report_success(&format!(
            "Scheduled protocol version {protocol_version} for period {first_period}, or for the \
             first later period at which more than 2/3 of stake supports it. Every provider needs \
             a release with that version by then."
        ))
    }
}

pub fn describe_protocol(status: &ProtocolStatus) -> String {
    let ProtocolStatus { epoch, version, supporting_stake, total_stake, .. } = status;
    let mut active = format!("version {version} (epoch {epoch})");
    if let Some(scheme) = status.proof_scheme {
        active += &format!(", new slots are {}", json!(scheme).as_str().unwrap_or_default());
    }
    if let Some(adoption) = status.compact_adoption {
        active += &format!(", and compact from period {}", adoption.first_period);
    }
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
