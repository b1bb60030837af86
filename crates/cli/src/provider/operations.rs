//! `proofledger provider release`, `withdraw` and `exit`.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{ArgGroup, Args};
use proofledger_client::Client;
use proofledger_types::api::ProviderAccount;
use proofledger_types::{
    Amount, MAX_RELEASED_SLOTS, Parameters, Period, ProviderAction, ProviderId, ProviderLifecycle,
    ReleaseSummary, SigningKey, SlotId, files,
};
use serde_json::json;

use crate::connection::{Connection, open_current_connection};
use crate::error::ErrorCode;
use crate::output::{format_count, print_fields, print_json};
use crate::query::QueryOptions;
use crate::table::Table;

/// The provider that signs an operation.
#[derive(Args)]
pub struct SignerOptions {
    /// The provider's identifier
    #[arg(long)]
    provider: ProviderId,
    /// The provider's current key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    pub options: QueryOptions,
}

/// Give notice for slots, which are released after exit_notice_periods
///
/// Until then they owe every proof and response, so keep their files and the daemon. Repeating the
/// command keeps the earlier notice.
#[derive(Args)]
#[command(group = ArgGroup::new("selection").required(true))]
#[command(
    after_help = "Example:\n  proofledger provider release --provider 2 --key provider.key --slot 7 --slot 8"
)]
pub struct ReleaseArguments {
    /// A slot that the provider owes; may be repeated
    #[arg(long = "slot", value_name = "SLOT", group = "selection")]
    slots: Vec<SlotId>,
    /// The slots of this file (CSV column: slot)
    #[arg(long, value_name = "FILE", group = "selection")]
    from_csv: Option<PathBuf>,
    /// Every slot that the provider owes
    #[arg(long, group = "selection")]
    all: bool,
    /// Keep these slots, by ending their notices
    #[arg(long)]
    cancel: bool,
    #[command(flatten)]
    signer: SignerOptions,
}

/// Request collateral back, which the market owes after unbonding_periods
///
/// Until then slashes still reach it, and it covers no new slot. The ledger keeps back one slash for
/// each slot that is then owed, and for each miss or challenge that can still be slashed. Another
/// amount replaces the request and starts its delay again; the same amount changes nothing.
#[derive(Args)]
#[command(group = ArgGroup::new("request").required(true))]
#[command(
    after_help = "Example:\n  proofledger provider withdraw --provider 2 --key provider.key --amount 5000"
)]
pub struct WithdrawArguments {
    /// The most to withdraw
    #[arg(long, group = "request", value_parser = clap::value_parser!(u64).range(1..))]
    amount: Option<u64>,
    /// Withdraw all that the ledger does not keep back
    #[arg(long, group = "request")]
    all: bool,
    /// Cancel the pending request
    #[arg(long, group = "request")]
    cancel: bool,
    #[command(flatten)]
    signer: SignerOptions,
}

/// Leave the market: give notice for every slot, and request all collateral
///
/// Keep the daemon running until `provider status` shows no owed slot and no open challenge. It accepts
/// no further offer. `provider release --all --cancel` and `provider withdraw --cancel` undo the exit.
#[derive(Args)]
#[command(after_help = "Example:\n  proofledger provider exit --provider 2 --key provider.key")]
pub struct ExitArguments {
    #[command(flatten)]
    signer: SignerOptions,
}

/// A provider with its current key, and its account after the last operation.
pub struct Signer {
    pub connection: Connection,
    pub account: ProviderAccount,
    key: SigningKey,
}

async fn fetch_account(
    client: &Client,
    provider: ProviderId,
) -> Result<(Connection, ProviderAccount)> {
    let connection = open_current_connection(client, None).await?;
    let get_facts = |it: &ProviderAccount| {
        (it.public_key, it.lifecycle, it.next_sequence, it.period, it.owed_count)
    };
    let fetch = async |client: Client| Ok(client.get_provider(provider).await?);
    let account = connection
        .fetch_agreed_by(|left, right| get_facts(left) == get_facts(right), fetch)
        .await?;
    Ok((connection, account))
}

impl SignerOptions {
    pub async fn connect(&self) -> Result<Signer> {
        let (provider, key) = (self.provider, files::read_key_file(&self.key)?.to_signing_key());
        let (connection, account) =
            fetch_account(&self.options.network.create_client()?, provider).await?;
        ensure_coded!(
            account.public_key == key.public_key(),
            InvalidInput,
            "{} has public key {}, but the current key of provider {provider} is {}",
            self.key.display(),
            key.public_key(),
            account.public_key
        );
        Ok(Signer { connection, account, key })
    }

    fn print_result(&self, signer: &Signer) -> Result<()> {
        let ProviderAccount { provider, period, lifecycle, .. } = signer.account;
        if self.options.json {
            return print_json(
                &json!({ "provider": provider, "period": period, "lifecycle": lifecycle }),
            );
        }
        let fields = list_exit_fields(signer.get_parameters(), period, &lifecycle);
        match fields.is_empty() {
            true => Ok(print_line!(
                "Provider {provider} has no scheduled release and no pending withdrawal."
            )?),
            false => print_fields(&fields),
        }
    }
}

impl Signer {
    pub fn get_parameters(&self) -> &Parameters {
        self.connection.client.chain().latest_epoch().parameters()
    }

    /// Applies `actions` in order. It sends none unless the open period has room for all.
    pub async fn apply_actions(&mut self, actions: Vec<ProviderAction>) -> Result<()> {
        let ProviderAccount { provider, period, remaining_operation_count, .. } = self.account;
        ensure_coded!(
            actions.len() <= remaining_operation_count as usize,
            InvalidInput,
            "nothing was sent: this takes {} operations, but provider {provider} has {remaining_operation_count} \
             left in period {period}; one holds {MAX_RELEASED_SLOTS} slots",
            actions.len()
        );
        let client = self.connection.client.clone();
        for action in actions {
            let result = client.apply_provider_operation(provider, &self.key, action).await;
            result
                .context("an operation is not confirmed; running the same command again is safe")?;
        }
        (self.connection, self.account) = fetch_account(&client, provider).await?;
        Ok(())
    }

    /// A repeated request would start its delay again.
    async fn request_amount(&mut self, amount: Amount) -> Result<()> {
        if self.account.lifecycle.get_requested_amount() == amount {
            return Ok(());
        }
        self.apply_actions(vec![ProviderAction::RequestWithdrawal { amount }]).await
    }

    /// Fails if the provider does not owe one of `slots`, for which the ledger would refuse them all.
    async fn check_owed(&self, slots: &BTreeSet<SlotId>) -> Result<()> {
        let provider = self.account.provider;
        let find_unowed = async |client: Client| {
            let (mut unowed, owed) =
                (slots.clone(), client.list_owed_slots(provider, false).fetch_all().await?);
            owed.iter().for_each(|info| _ = unowed.remove(&info.slot));
            Ok(unowed)
        };
        let unowed = self.connection.fetch_agreed(find_unowed).await?;
        ensure_coded!(
            unowed.is_empty(),
            InvalidInput,
            "nothing was sent: provider {provider} does not owe slot {} in the open period",
            proofledger_provider::format_slots(unowed.iter())
        );
        Ok(())
    }
}

impl ReleaseArguments {
    pub async fn run(self) -> Result<()> {
        let mut slots = BTreeSet::from_iter(self.slots.iter().copied());
        if let Some(path) = &self.from_csv {
            let rows = Table::read_file(path)?
                .parse_rows(&["slot"], |row| row.parse_integer("slot").map(SlotId));
            slots.extend(rows.map_err(|error| ErrorCode::InvalidInput.attach_to(error))?);
        }
        let mut signer = self.signer.connect().await?;
        if !self.all && !self.cancel {
            signer.check_owed(&slots).await?;
        }
        let slots = Vec::from_iter(slots);
        let lists = slots.chunks(MAX_RELEASED_SLOTS).map(|chunk| Some(chunk.to_vec()));
        let actions = lists.chain(self.all.then_some(None)).map(|slots| match self.cancel {
            true => ProviderAction::CancelRelease { slots },
            false => ProviderAction::ScheduleRelease { slots },
        });
        signer.apply_actions(actions.collect()).await?;
        self.signer.print_result(&signer)
    }
}

impl WithdrawArguments {
    pub async fn run(self) -> Result<()> {
        let mut signer = self.signer.connect().await?;
        let amount = if self.all { Amount::MAX } else { Amount(self.amount.unwrap_or(0)) };
        signer.request_amount(amount).await?;
        self.signer.print_result(&signer)
    }
}

impl ExitArguments {
    pub async fn run(self) -> Result<()> {
        let mut signer = self.signer.connect().await?;
        // The request comes first, so that no accepted offer becomes a slot without a notice.
        signer.request_amount(Amount::MAX).await?;
        let ProviderAccount { owed_count, lifecycle, .. } = signer.account;
        if lifecycle.releases.map_or(0, |summary| summary.slot_count) < owed_count {
            signer.apply_actions(vec![ProviderAction::ScheduleRelease { slots: None }]).await?;
        }
        // An earlier request could mature while collateral is still kept back for those slots.
        let ProviderLifecycle { releases, withdrawal, .. } = signer.account.lifecycle;
        if releases.map(|summary| summary.last_period) >= Some(withdrawal.map_or(0, |it| it.period))
        {
            signer
                .apply_actions(vec![ProviderAction::RequestWithdrawal { amount: Amount::MAX }])
                .await?;
        }
        self.signer.print_result(&signer)
    }
}

/// Describes the releases and withdrawals of a provider, as seen in `open_period`.
pub fn list_exit_fields(
    parameters: &Parameters,
    open_period: Period,
    lifecycle: &ProviderLifecycle,
) -> Vec<(&'static str, String)> {
    let describe_opening = |period: Period| {
        let round_count =
            u64::from(period.saturating_sub(open_period + 1)) * parameters.period_rounds;
        let seconds =
            std::time::Duration::from_secs(parameters.compute_min_duration(round_count).as_secs());
        format!(
            "when period {period} opens (not before {} from now)",
            humantime::format_duration(seconds)
        )
    };
    let mut fields = Vec::new();
    if let Some(ReleaseSummary { slot_count, first_period, last_period }) = lifecycle.releases {
        let mut text = format!(
            "{}, {}",
            format_count(slot_count, "slot", "slots"),
            describe_opening(first_period)
        );
        if last_period > first_period {
            text += &format!(" at the earliest, and all of them with period {last_period}");
        }
        fields.push(("releases", text));
    }
    if let Some(request) = lifecycle.withdrawal {
        let amount = match request.amount {
            Amount::MAX => "all free collateral".into(),
            amount => format!("up to {amount}"),
        };
        fields.push(("withdrawal", format!("{amount}, {}", describe_opening(request.period))));
    }
    if lifecycle.withdrawn_total > 0 {
        fields.push(("withdrawn", format!("{} in total", lifecycle.withdrawn_total)));
    }
    fields
}
