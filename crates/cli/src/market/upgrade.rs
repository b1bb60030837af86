//! `proofledger market schedule-upgrade` and `cancel-upgrade`.

use anyhow::{Context, Result};
use clap::Args;
use proofledger_types::api::ProtocolStatus;
use proofledger_types::{
    MarketOperation, Period, ProtocolVersion, Roster, ScheduledUpgrade, Stake, ValidatorId,
};
use serde_json::json;

use super::MarketArguments;
use super::session::MarketState;
use crate::connection::Connection;

#[derive(Args)]
pub struct ScheduleUpgrade {
    /// The successor of the active version, which `proofledger status` shows
    #[arg(long, value_name = "VERSION")]
    protocol_version: ProtocolVersion,
    /// The first period of that version. It is raised to at least two after the open period
    #[arg(long, value_name = "PERIOD")]
    first_period: Period,
    /// Schedule it although the failure of one supporter would then halt the chain
    #[arg(long)]
    allow_bare_quorum: bool,
}

/// Returns whether the validators that leave with the old version cost no tolerance of a single failure:
/// there are none, or the `supporters` are a quorum without any one of them.
fn has_safe_support(committee: &Roster, supporters: &[ValidatorId]) -> bool {
    let supporters = committee.iter_validators().filter(|index| supporters.contains(index));
    let stakes = Vec::from_iter(supporters.map(|index| committee.get_stake(index)));
    let (stake, max_stake) = (stakes.iter().copied().sum::<Stake>(), stakes.iter().copied().max());
    stakes.len() == committee.size() || committee.is_quorum(stake - max_stake.unwrap_or_default())
}

impl ScheduleUpgrade {
    /// Fails if the start of the version could halt the chain. No rule can prevent that later, because
    /// a supporter can fail at any time after its last block.
    async fn check_support(&self, connection: &Connection) -> Result<()> {
        let Some(status) = connection.fetch_status().await?.protocol else { return Ok(()) };
        let ProtocolStatus { version, supporting_stake, total_stake, .. } = status;
        let committee = connection.client.chain().latest_epoch().roster();
        // Another version is rejected later, or is that of a repeated command.
        ensure_coded!(
            self.protocol_version != version + 1
                || has_safe_support(committee, &status.supporting_validators),
            InvalidInput,
            "nothing was applied: stake {supporting_stake} of {total_stake} supports version {}. The \
             other validators stop when it starts, and one more failure would halt the chain. Upgrade \
             them first, or pass --allow-bare-quorum",
            self.protocol_version
        );
        Ok(())
    }
}

impl MarketArguments {
    /// Cancels the schedule if `upgrade` is `None`.
    pub(super) async fn change_schedule(&self, upgrade: Option<&ScheduleUpgrade>) -> Result<()> {
        let mut session = self.open_session().await?;
        if let Some(upgrade) = upgrade.filter(|upgrade| !upgrade.allow_bare_quorum) {
            upgrade.check_support(&session.connection).await?;
        }
        let requested_version = upgrade.map(|upgrade| upgrade.protocol_version);
        let operation = match upgrade {
            Some(&ScheduleUpgrade { protocol_version, first_period, .. }) => {
                MarketOperation::ScheduleUpgrade { protocol_version, first_period }
            }
            None => MarketOperation::CancelUpgrade,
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

#[test]
fn support_is_safe_if_it_is_complete_or_survives_one_failure() {
    for (stakes, supporter_count, expected) in [
        (&[1, 1, 1, 1][..], 0, false),
        (&[1, 1, 1, 1], 3, false),
        (&[1, 1, 1, 1], 4, true),
        (&[5, 1], 2, true),
        (&[1; 7], 5, false),
        (&[1; 7], 6, true),
        (&[3, 1, 1, 1, 1, 1, 1], 6, false),
    ] {
        let committee = Roster::from_stakes(stakes.iter().copied().map(Stake).collect());
        let supporters = Vec::from_iter((0..supporter_count).map(ValidatorId));
        assert_eq!(
            has_safe_support(&committee, &supporters),
            expected,
            "{supporter_count} of {stakes:?}"
        );
    }
}
