//! `proofledger market schedule-upgrade` and `cancel-upgrade`.

use std::collections::HashMap;

use anyhow::{Context, Result};
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use proofledger_client::Client;
use proofledger_types::api::{ProtocolStatus, SlotInfo};
use proofledger_types::{
    Amount, Limits, MarketOperation, Period, ProtocolConfig, ProtocolVersion, ProviderId,
    ScheduledUpgrade,
};
use serde::Serialize;
use serde_json::json;

use super::MarketArguments;
use super::session::MarketState;

const CONCURRENT_QUERIES: usize = 8;
const MAX_PRINTED_SHORTFALLS: usize = 20;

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

/// A provider whose collateral does not cover all its slots.
#[derive(PartialEq, Serialize)]
struct Shortfall {
    provider: ProviderId,
    uncovered_slot_count: u64,
    missing_collateral: Amount,
}

/// Returns at least the slots that protocol version 1 created in the open period. No list endpoint
/// has them.
async fn fetch_new_slots(client: &Client, slot_count: u32) -> Result<Vec<SlotInfo>> {
    let queries =
        (0..slot_count).rev().map(|slot| client.get_slot(proofledger_types::SlotId(slot)));
    let is_new =
        |info: &SlotInfo| std::future::ready(Ok(info.provider.is_none() && info.offer.is_none()));
    Ok(stream::iter(queries)
        .buffered(CONCURRENT_QUERIES)
        .try_take_while(is_new)
        .try_collect()
        .await?)
}

/// Returns the providers that would lose slots if the active version ended with the open period.
async fn list_shortfalls(client: &Client, state: &MarketState) -> Result<Vec<Shortfall>> {
    let parameters = client.chain().genesis().parameters.clone();
    let config = ProtocolConfig::new(state.version, parameters, Limits::default());
    if config.requires_collateral {
        return Ok(Vec::new());
    }
    let accounts = client.list_providers().fetch_all().await?;
    let mut owed_counts = HashMap::<ProviderId, u64>::new();
    let mut count_slots = |slots: Vec<SlotInfo>| {
        for provider in slots.into_iter().filter_map(|info| info.next_provider) {
            *owed_counts.entry(provider).or_default() += 1;
        }
    };
    count_slots(fetch_new_slots(client, state.status.slot_count).await?);
    let mut lists = stream::iter(accounts.iter().filter(|account| account.owed_count > 0))
        .map(async |account| client.list_owed_slots(account.provider, false).fetch_all().await)
        .buffer_unordered(CONCURRENT_QUERIES);
    while let Some(slots) = lists.try_next().await? {
        count_slots(slots);
    }
    let shortfalls = accounts.iter().map(|account| {
        let collateral = account.collateral.saturating_add(account.pending_deposit);
        let owed_count = owed_counts.get(&account.provider).copied().unwrap_or_default();
        Shortfall {
            provider: account.provider,
            uncovered_slot_count: owed_count.saturating_sub(config.count_covered_slots(collateral)),
            missing_collateral: config
                .compute_required_collateral(owed_count)
                .saturating_sub(collateral),
        }
    });
    Ok(shortfalls.filter(|shortfall| shortfall.uncovered_slot_count > 0).collect())
}

fn warn_of_shortfalls(shortfalls: &[Shortfall]) {
    let slot_count: u64 = shortfalls.iter().map(|shortfall| shortfall.uncovered_slot_count).sum();
    print_diagnostic!(
        "warning: the upgrade will release {slot_count} slots, because their providers lack \
         collateral. Use `market add-collateral` before it starts, or `market cancel-upgrade`."
    );
    for Shortfall { provider, uncovered_slot_count, missing_collateral } in
        shortfalls.iter().take(MAX_PRINTED_SHORTFALLS)
    {
        print_diagnostic!(
            "  provider {provider} needs {missing_collateral} more for {uncovered_slot_count} slots"
        );
    }
    if shortfalls.len() > MAX_PRINTED_SHORTFALLS {
        print_diagnostic!("  --json lists all {} providers", shortfalls.len());
    }
}

impl MarketArguments {
    pub(super) async fn change_schedule(&self, operation: MarketOperation) -> Result<()> {
        let mut session = self.open_session().await?;
        let state = session.fetch_state().await?;
        let requested_version = match operation {
            MarketOperation::ScheduleUpgrade { protocol_version, .. } => Some(protocol_version),
            _ => None,
        };
        let shortfalls = match operation {
            MarketOperation::CancelUpgrade => Vec::new(),
            _ => (session.connection)
                .fetch_confirmed(async |client| list_shortfalls(&client, &state).await)
                .await
                .context("cannot check the providers' collateral")?,
        };
        session.apply_operation(operation).await?;
        let MarketState { scheduled_upgrade, version, .. } = session.fetch_state().await.context(
            "the operation was applied, but its schedule is unknown; see `proofledger status`",
        )?;
        if !shortfalls.is_empty() {
            warn_of_shortfalls(&shortfalls);
        }
        if self.json {
            let result = json!({
                "sequence": session.journal.get_newest_run().first_sequence,
                "scheduled_upgrade": scheduled_upgrade,
                "collateral_shortfalls": shortfalls,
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
