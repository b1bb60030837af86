//! `proofledger provider status`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use proofledger_client::{Client, ClientError};
use proofledger_provider::{
    Funds, ProviderNeeds, SlashHistory, describe_collateral_risk, describe_unsupported_version,
    format_slots, is_challenge_at_risk,
};
use proofledger_types::api::{CertifiedStatus, ProviderAccount};
use proofledger_types::{
    Checkpoint, OpenChallenge, Parameters, ProviderId, ProviderStatus, Round, Slash,
};
use serde_json::{Value, json};

use super::maintenance::describe_maintenance;
use super::offers::{ExplainedOffer, fetch_offers, list_offer_fields};
use super::operations::list_exit_fields;
use crate::connection::{Connection, check_checkpoint_index};
use crate::output::{format_duration, print_fields, print_json};
use crate::query::QueryOptions;
use crate::refunds::fetch_matching_refunds;
use proofledger_types::Amount;
use proofledger_types::api::Refund;

const MAX_LISTED_CHALLENGES: usize = 20;

/// Show a provider's proofs, open challenges, offers, collateral, slashes and evicted slots
///
/// The status is verified against a current certificate.
/// More than 1/3 of stake confirms the slashes, the debt and the pending deposit.
#[derive(Args)]
#[command(after_help = "Example:\n  proofledger provider status --provider 2")]
pub struct StatusArguments {
    /// The provider's identifier
    #[arg(long)]
    provider: ProviderId,
    /// The daemon's state directory, which has its reason for each pending offer
    #[arg(long, value_name = "DIRECTORY")]
    state_directory: Option<PathBuf>,
    #[command(flatten)]
    options: QueryOptions,
}

struct Account {
    checkpoint: Checkpoint,
    status: ProviderStatus,
}

struct StatusReport<'a> {
    parameters: &'a Parameters,
    account: Account,
    /// No certificate covers its debt and its pending deposit.
    balances: ProviderAccount,
    /// Absent if the validators lack a part of the history.
    history: Option<SlashHistory>,
    /// The refunds that match a slash of the provider.
    refunds: Vec<Refund>,
    offers: Vec<ExplainedOffer>,
    collateral_risk: Option<String>,
    /// Rounds advance ahead of certificates, so the certified round would overstate the time left.
    round: Round,
    stale_reason: Option<String>,
}

impl StatusArguments {
    pub async fn run(self) -> Result<()> {
        let mut connection = self.options.network.connect().await?;
        let (provider, min_index) = (self.provider, connection.wait_for_certificate().await?);
        let fetch_account = async |client: Client| {
            let CertifiedStatus { certified, mut statuses } =
                client.get_certified_status(&[provider]).await?;
            check_checkpoint_index(&certified.checkpoint, min_index)?;
            Ok((certified.checkpoint, statuses.pop()))
        };
        let (checkpoint, proof) = connection.fetch_verified(fetch_account).await?;
        let proof = proof.with_context(|| {
            let count = checkpoint.provider_count;
            format!("provider {provider} is not registered; the network has {count} providers")
        })?;
        let account = Account { checkpoint, status: proof.status };
        connection.require_checkpoint(account.checkpoint.index);
        let is_equal = |first: &ProviderAccount, second: &ProviderAccount| {
            (first.pending_deposit, first.debt, first.collateral, first.period)
                == (second.pending_deposit, second.debt, second.collateral, second.period)
        };
        let fetch_balances = async |client: Client| Ok(client.get_provider(provider).await?);
        let balances = connection.fetch_confirmed_by(is_equal, fetch_balances).await?;
        let summarize = |history: &Option<SlashHistory>| {
            let history = history.as_ref()?;
            let evicted_slots = history.evicted_slots.clone();
            Some((history.slash_count, history.slashed_amount, history.last_slash, evicted_slots))
        };
        let is_equal = |first: &_, second: &_| summarize(first) == summarize(second);
        let fetch_slashes = async |client: Client| match fetch_history(&client, &account).await {
            Err(error) if is_history_incomplete(&error) => Ok(None),
            result => result.map(Some),
        };
        let history = connection.fetch_confirmed_by(is_equal, fetch_slashes).await?;
        let refunds = match history.as_ref().map_or(0, |history| history.slash_count) {
            0 => Vec::new(),
            _ => fetch_matching_refunds(&connection, provider).await?,
        };
        let Connection { client, stale_reason, .. } = &connection;
        let (config, provider_status) = (client.chain().latest_epoch().config(), &account.status);
        let funds = Funds::new(provider_status.collateral, &balances);
        let report = StatusReport {
            balances,
            offers: fetch_offers(
                &connection,
                provider_status,
                min_index,
                funds,
                self.state_directory.as_deref(),
            )
            .await?,
            collateral_risk: describe_collateral_risk(config, funds, provider_status.owed_count),
            parameters: client.chain().latest_epoch().parameters(),
            history,
            refunds,
            round: connection
                .fetch_status()
                .await?
                .ledger
                .commit_round
                .max(account.checkpoint.commit_round),
            stale_reason: stale_reason.clone(),
            account,
        };
        if self.options.json {
            print_json(&report.to_json())
        } else {
            print_fields(&report.list_fields())
        }
    }
}

fn is_history_incomplete(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(ClientError::Api { code, .. }) if code == "history_incomplete")
}

async fn fetch_history(
    client: &Client,
    Account { checkpoint, status }: &Account,
) -> Result<SlashHistory> {
    let mut history = SlashHistory::default();
    history.fetch_slashes(client, status.provider, checkpoint.slash_count, |_| ()).await?;
    if history.slash_count > 0 {
        let owed_slots = ProviderNeeds::fetch(client, status.provider).await?.owed_slots;
        history.update_evictions(client, status.provider, checkpoint, &owed_slots).await?;
    }
    Ok(history)
}

impl StatusReport<'_> {
    /// A stale status cannot show how far ahead the network is.
    fn compute_time_left(&self, deadline_round: Round) -> Option<Duration> {
        let round_count = deadline_round.saturating_sub(self.round);
        self.stale_reason.is_none().then(|| self.parameters.compute_min_duration(round_count))
    }

    fn describe_deadline(&self, round: Round) -> String {
        match self.compute_time_left(round).map(format_duration) {
            Some(time_left) => format!("round {round}, not before {time_left} from now"),
            None => format!("round {round}, which may have passed"),
        }
    }

    fn is_at_risk(&self, open: &OpenChallenge) -> bool {
        is_challenge_at_risk(self.parameters, open, self.round)
    }

    fn count_challenges_at_risk(&self) -> usize {
        self.account.status.open_challenges.iter().filter(|open| self.is_at_risk(open)).count()
    }

    /// Returns the numbers of confirmed and of due proofs.
    fn count_proofs(&self) -> (usize, usize) {
        let confirmed_count = self.account.status.proved.iter_ones().count();
        (confirmed_count, self.account.status.owed_count as usize - confirmed_count)
    }

    fn to_json(&self) -> Value {
        let Self { account: Account { checkpoint, status }, history, .. } = self;
        let deadline_round = checkpoint.get_deadline_round(self.parameters);
        let time_left = self.compute_time_left(deadline_round).unwrap_or_default();
        let (confirmed_count, due_count) = self.count_proofs();
        let history = history.as_ref();
        json!({
            "provider": status.provider,
            "stale_reason": self.stale_reason,
            "collateral": status.collateral,
            "pending_deposit": self.balances.pending_deposit,
            "debt": self.balances.debt,
            "lifecycle": status.lifecycle,
            "is_collateral_low": self.collateral_risk.is_some(),
            "offers": self.offers,
            "unsupported_version": checkpoint.find_unsupported_version().map(|found| found.get_version()),
            "slash_count": history.map(|it| it.slash_count),
            "slashed_amount": history.map(|it| it.slashed_amount),
            "refund_count": history.map(|_| self.refunds.len()),
            "refunded_amount": history.map(|_| self.sum_refunds()),
            "last_slash": history.and_then(|it| it.last_slash),
            "evicted_slots": history.map(|it| &it.evicted_slots),
            "period": checkpoint.period,
            "owed_count": status.owed_count,
            "confirmed_count": confirmed_count,
            "due_count": due_count,
            "deadline_round": deadline_round,
            "deadline_earliest_in_ms": time_left.as_millis(),
            "open_challenges": status.open_challenges,
            "challenges_at_risk": self.count_challenges_at_risk(),
            "checkpoint": checkpoint.index,
            "checkpoint_round": checkpoint.round,
            "round": self.round,
        })
    }

    fn sum_refunds(&self) -> Amount {
        self.refunds.iter().map(|refund| refund.amount).fold(Amount(0), Amount::saturating_add)
    }

    fn describe_slashes(&self) -> String {
        let Some(SlashHistory { slash_count, slashed_amount, last_slash, .. }) = self.history
        else {
            return "unknown, like the evictions, because the validators lack a part of the history".into();
        };
        let Some(Slash { slot, period, .. }) = last_slash else { return "none".into() };
        format!(
            "{slash_count}, which took {slashed_amount} of collateral; \
             the last is for slot {slot} in period {period}"
        )
    }

    fn list_fields(&self) -> Vec<(&'static str, String)> {
        let Self { account: Account { checkpoint, status }, history, round, .. } = self;
        let (confirmed_count, due_count) = self.count_proofs();
        let currency = match &self.stale_reason {
            Some(reason) => format!("STALE: {reason}"),
            None => format!("the current round is {round}"),
        };
        let mut fields = vec![
            ("provider", status.provider.to_string()),
            ("certified at", format!("round {} ({currency})", checkpoint.round)),
            ("collateral", status.collateral.to_string()),
        ];
        let ProviderAccount { pending_deposit, debt, period, .. } = self.balances;
        if pending_deposit.0 > 0 {
            let text = format!(
                "{pending_deposit}, which is added when period {} opens",
                u64::from(period) + 1
            );
            fields.push(("pending deposit", text));
        }
        if debt.0 > 0 {
            let text = format!(
                "{debt}, which slashes could not take; that much collateral covers no slot"
            );
            fields.push(("debt", text));
        }
        fields.extend(self.collateral_risk.clone().map(|risk| ("", risk)));
        fields.extend(list_exit_fields(self.parameters, checkpoint.period, &status.lifecycle));
        fields.extend(
            describe_maintenance(&status.lifecycle, *round).map(|text| ("maintenance", text)),
        );
        let rotated_key = status.lifecycle.rotated_key;
        fields.extend(rotated_key.map(|key| {
            ("key", format!("{}, since round {}", key.public_key, key.activated_round))
        }));
        let unsupported = checkpoint.find_unsupported_version();
        fields.extend(unsupported.map(|found| ("UPGRADE", describe_unsupported_version(found))));
        fields.push(("slashes", self.describe_slashes()));
        if let count @ 1.. = self.refunds.len() {
            fields.push(("refunds", format!("{count}, which gave back {}", self.sum_refunds())));
        }
        if let Some(history) = history.as_ref().filter(|it| !it.evicted_slots.is_empty()) {
            fields.push(("evicted slots", format_slots(history.evicted_slots.iter())));
        }
        fields.extend(list_offer_fields(&self.offers));
        let (open_count, at_risk_count) =
            (status.open_challenges.len(), self.count_challenges_at_risk());
        fields.extend([
            ("period", checkpoint.period.to_string()),
            ("deadline", self.describe_deadline(checkpoint.get_deadline_round(self.parameters))),
            ("proofs", format!("{confirmed_count} confirmed, {due_count} due")),
            ("open challenges", format!("{open_count}, {at_risk_count} at risk")),
        ]);
        fields.extend(status.open_challenges.iter().take(MAX_LISTED_CHALLENGES).map(|open| {
            let deadline = self.describe_deadline(open.earliest_deadline_round);
            let risk = if self.is_at_risk(open) { " is AT RISK" } else { "" };
            let others = match open.get_opening().challenge_count {
                ..=1 => String::new(),
                count => format!(" (one response answers {count} challenges)"),
            };
            let OpenChallenge { challenge, slot, .. } = open;
            ("", format!("challenge {challenge} for slot {slot}{risk}: {deadline}{others}"))
        }));
        if open_count > MAX_LISTED_CHALLENGES {
            let omitted_count = open_count - MAX_LISTED_CHALLENGES;
            fields.push(("", format!("and {omitted_count} more, which --json lists")));
        }
        fields
    }
}
