//! The checks of planned operations that need queries.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use proofledger_client::Client;
use proofledger_types::api::ProviderAccount;
use proofledger_types::{MarketOperation, ProviderId, PublicKey};

use super::apply::get_assigned_slot;
use super::journal::PlannedOperation;
use super::session::MarketState;
use crate::connection::Connection;

const CONCURRENT_QUERIES: usize = 32;

/// Returns the role, the new identifier and the key of a registration.
fn get_registration(operation: &MarketOperation) -> Option<(&'static str, u32, PublicKey)> {
    match *operation {
        MarketOperation::RegisterProvider { provider, record } => {
            Some(("provider", provider.0, record.public_key))
        }
        MarketOperation::RegisterCustomer { customer, record } => {
            Some(("customer", customer.0, record.public_key))
        }
        _ => None,
    }
}

/// Fails if `plan` registers a key that the ledger or an earlier operation has for the same role.
pub(super) async fn check_new_keys(
    connection: &Connection,
    plan: &[PlannedOperation],
) -> Result<()> {
    let queries = plan.iter().filter_map(|planned| {
        let registration = get_registration(&planned.operation)?;
        let fetch = async move |client: Client| Ok(client.find_key(registration.2).await?);
        Some(async move { (planned, registration, connection.fetch_agreed(fetch).await) })
    });
    let mut answers = stream::iter(queries).buffered(CONCURRENT_QUERIES);
    let mut planned_keys = HashMap::new();
    while let Some((planned, (role, identifier, public_key), answer)) = answers.next().await {
        let answer = answer.with_context(|| format!("cannot look up public key {public_key}"))?;
        let existing = match planned.operation {
            MarketOperation::RegisterProvider { .. } => answer.provider.map(|provider| provider.0),
            _ => answer.customer.map(|customer| customer.0),
        };
        let row = planned.row_number.map(|number| format!("row {number}: ")).unwrap_or_default();
        if let Some(existing) = existing {
            bail!("{row}public key {public_key} is already registered as {role} {existing}");
        }
        if let Some(earlier) = planned_keys.insert(public_key, identifier) {
            bail!("{row}public key {public_key} is already in the row of {role} {earlier}");
        }
    }
    Ok(())
}

/// Fails if the deposits of `plan` would overflow a provider's collateral.
pub(super) async fn check_deposits(
    connection: &Connection,
    plan: &[PlannedOperation],
) -> Result<()> {
    let mut totals = BTreeMap::<ProviderId, u128>::new();
    for planned in plan {
        if let MarketOperation::AddCollateral { provider, amount } = planned.operation {
            *totals.entry(provider).or_default() += u128::from(amount.0);
        }
    }
    let check_total = async |(provider, total): (ProviderId, u128)| {
        let is_within_limit = async |client: Client| {
            let account = client.get_provider(provider).await?;
            let collateral = account.collateral.saturating_add(account.pending_deposit);
            Ok(total <= u128::from(u64::MAX - collateral.0))
        };
        ensure!(
            connection.fetch_agreed(is_within_limit).await?,
            "deposits of {total} would raise the collateral of provider {provider} above {}",
            u64::MAX
        );
        Ok(())
    };
    stream::iter(totals).map(check_total).buffered(CONCURRENT_QUERIES).try_collect().await
}

/// Fails if the offers of `plan` exceed a provider's limit, and warns if they exceed its collateral.
pub(super) async fn check_offers(
    connection: &Connection,
    plan: &[PlannedOperation],
    state: &MarketState,
) -> Result<()> {
    let mut new_counts = BTreeMap::<ProviderId, u64>::new();
    for (_, provider) in plan.iter().filter_map(|planned| get_assigned_slot(&planned.operation)) {
        *new_counts.entry(provider).or_default() += 1;
    }
    if new_counts.is_empty() {
        return Ok(());
    }
    // Verifying a certificate follows the handovers up to the active protocol version.
    connection.fetch_head().await?;
    let config = connection.client.chain().latest_epoch().config();
    if !config.requires_acceptance {
        if let Some(upgrade) = state.scheduled_upgrade {
            print_diagnostic!(
                "warning: protocol version {} is scheduled for period {}; an assignment or move in \
                 the period before it starts becomes an offer, which the provider must accept",
                upgrade.protocol_version,
                upgrade.first_period
            );
        }
        return Ok(());
    }
    let queries = new_counts.keys().map(|&provider| {
        connection.fetch_agreed_by(
            |first: &ProviderAccount, second| first.offer_count == second.offer_count,
            async move |client: Client| Ok(client.get_provider(provider).await?),
        )
    });
    let mut accounts = stream::iter(queries).buffered(CONCURRENT_QUERIES);
    for (provider, new_count) in &new_counts {
        let account = accounts.next().await.expect("each provider has a query")?;
        let offer_count = u64::from(account.offer_count) + new_count;
        let limit = config.limits.offers_per_provider as u64;
        ensure!(
            offer_count <= limit,
            "provider {provider} would have {offer_count} offers, but the limit is {limit}; an \
             offer counts until the period after its acceptance"
        );
        let required = config
            .compute_required_collateral(u64::from(account.owed_count) + offer_count)
            .saturating_add(account.debt);
        let collateral = account.collateral.saturating_add(account.pending_deposit);
        if collateral < required {
            print_diagnostic!(
                "warning: provider {provider} has collateral {collateral}, and needs {required} to \
                 accept all its offers; see `proofledger market add-collateral`"
            );
        }
    }
    Ok(())
}
