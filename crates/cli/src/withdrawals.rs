//! `proofledger withdrawals`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use proofledger_client::Client;
use proofledger_types::api::{CertifiedStatus, MAX_PROVIDERS_PER_REQUEST};
use proofledger_types::{Amount, Period, ProviderId, ProviderLifecycle};

use crate::connection::{Connection, check_checkpoint_index};
use crate::error::ErrorCode;
use crate::listing::{ListItem, ListOptions, format_cell, report_next_cursor};
use crate::network::NetworkOptions;
use crate::table::Table;

const CONCURRENT_REQUEST_COUNT: usize = 4;

/// List the collateral that providers have withdrawn or requested, and what the market owes them
///
/// Certificates prove every row. Pay each provider its due_amount, append that payment to the file of
/// --paid, and run this again: it then shows nothing due. The exit code is 1 if the market has paid a
/// provider more than its total, as can happen after `recover`; see `market set-withdrawn-total`.
#[derive(Args)]
#[command(after_help = "Example:\n  proofledger withdrawals --paid payments.csv --csv > due.csv")]
pub struct WithdrawalsArguments {
    /// All payments so far, one per row (CSV columns: provider, amount). Without it, nothing is shown as due
    #[arg(long, value_name = "FILE")]
    paid: Option<PathBuf>,
    #[command(flatten)]
    list: ListOptions,
    #[command(flatten)]
    network: NetworkOptions,
}

#[derive(PartialEq, serde::Serialize, serde::Deserialize, borsh::BorshDeserialize)]
struct WithdrawalRow {
    provider: ProviderId,
    withdrawn_total: Amount,
    paid_total: Option<Amount>,
    due_amount: Option<Amount>,
    /// The pending request, and the period whose opening pays it.
    requested_amount: Option<Amount>,
    maturity_period: Option<Period>,
}

impl ListItem for WithdrawalRow {
    const COLUMNS: &[&str] = &[
        "provider",
        "withdrawn_total",
        "paid_total",
        "due_amount",
        "requested_amount",
        "maturity_period",
    ];

    fn format_cells(&self) -> Vec<String> {
        let amounts =
            [Some(self.withdrawn_total), self.paid_total, self.due_amount, self.requested_amount];
        let cells = std::iter::once(format_cell(self.provider)).chain(amounts.map(format_cell));
        cells.chain([format_cell(self.maturity_period)]).collect()
    }
}

/// Returns the sum of the payments to each provider.
pub fn read_payments(path: &Path) -> Result<BTreeMap<ProviderId, Amount>> {
    let mut totals = BTreeMap::<_, Amount>::new();
    let result = Table::read_file(path)?.parse_rows(&["provider", "amount"], |row| {
        let provider = ProviderId(row.parse_integer("provider")?);
        let total = totals.entry(provider).or_default();
        let sum = total.checked_add(row.parse_integer("amount")?);
        *total = sum
            .with_context(|| format!("the payments to provider {provider} exceed {}", u64::MAX))?;
        Ok(())
    });
    result.map_err(|error| ErrorCode::InvalidInput.attach_to(error))?;
    Ok(totals)
}

/// Returns the certified lifecycles of `providers`, or of all providers, unless they are empty.
pub async fn fetch_lifecycles(
    connection: &mut Connection,
    providers: Option<&[ProviderId]>,
) -> Result<BTreeMap<ProviderId, ProviderLifecycle>> {
    let min_index = connection.wait_for_certificate().await?;
    let provider_count = connection.fetch_status().await?.ledger.provider_count;
    let providers =
        providers.map_or_else(|| (0..provider_count).map(ProviderId).collect(), <[_]>::to_vec);
    check_providers(providers.iter().copied(), provider_count)?;
    let requests = providers.chunks(MAX_PROVIDERS_PER_REQUEST).map(|chunk| {
        connection.fetch_verified(async move |client: Client| {
            let CertifiedStatus { certified, statuses } =
                client.get_certified_status(chunk).await?;
            check_checkpoint_index(&certified.checkpoint, min_index)?;
            let statuses =
                statuses.into_iter().map(|proof| (proof.status.provider, proof.status.lifecycle));
            Ok(Vec::from_iter(statuses.filter(|(_, lifecycle)| !lifecycle.is_empty())))
        })
    });
    let entries = stream::iter(requests).buffered(CONCURRENT_REQUEST_COUNT).try_concat().await?;
    Ok(entries.into_iter().collect())
}

fn check_providers(providers: impl Iterator<Item = ProviderId>, provider_count: u32) -> Result<()> {
    let Some(last) = providers.max() else { return Ok(()) };
    ensure_coded!(
        last.0 < provider_count,
        InvalidInput,
        "provider {last} does not exist; the provider count is {provider_count}"
    );
    Ok(())
}

impl WithdrawalsArguments {
    pub async fn run(self) -> Result<()> {
        let payments = self.paid.as_deref().map(read_payments).transpose()?;
        let mut connection = self.network.connect().await?;
        let mut lifecycles = fetch_lifecycles(&mut connection, None).await?;
        lifecycles.retain(|_, it| it.withdrawn_total > 0 || it.withdrawal.is_some());
        if let Some(payments) = &payments {
            // An old total could show a correct payment as an excess.
            let reason = connection.stale_reason.as_deref();
            ensure_coded!(
                reason.is_none(),
                Unavailable,
                "the totals may be stale: {}",
                reason.unwrap_or_default()
            );
            let provider_count = connection.fetch_status().await?.ledger.provider_count;
            check_providers(payments.keys().copied(), provider_count).context("--paid")?;
            payments.keys().for_each(|&provider| _ = lifecycles.entry(provider).or_default());
        }
        let rows = Vec::from_iter(lifecycles.into_iter().map(|(provider, lifecycle)| {
            let ProviderLifecycle { withdrawn_total, withdrawal, .. } = lifecycle;
            let paid_total =
                payments.as_ref().map(|all| all.get(&provider).copied().unwrap_or_default());
            WithdrawalRow {
                provider,
                withdrawn_total,
                paid_total,
                due_amount: paid_total.map(|paid_total| withdrawn_total.saturating_sub(paid_total)),
                requested_amount: withdrawal.map(|request| request.amount),
                maturity_period: withdrawal.map(|request| request.period),
            }
        }));
        let listed =
            &rows[rows.partition_point(|row| u64::from(row.provider.0) < self.list.cursor)..];
        let mut writer = self.list.start_list(payments.is_some());
        let (listed, omitted) = listed.split_at(listed.len().min(writer.remaining_count));
        writer.write_items(listed)?;
        omitted.first().into_iter().for_each(|next| report_next_cursor(next.provider.0.into()));

        let mut excesses = rows.iter().filter(|row| row.paid_total > Some(row.withdrawn_total));
        let Some(first) = excesses.next() else { return Ok(()) };
        anyhow::bail!(
            "provider {} was paid {}, above its withdrawn_total of {}, and so were {} other providers; if \
             the payments are right, `proofledger market set-withdrawn-total --paid` takes the excess from \
             their collateral",
            first.provider,
            first.paid_total.unwrap_or_default(),
            first.withdrawn_total,
            excesses.count()
        )
    }
}
