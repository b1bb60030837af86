//! The checks of planned operations that need queries.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream};
use proofledger_client::Client;
use proofledger_types::api::KeyRegistration;
use proofledger_types::{MarketOperation, ProviderId, PublicKey};

use super::apply::{PlannedOperation, get_assigned_slot};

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
pub(super) async fn check_new_keys(client: &Client, plan: &[PlannedOperation]) -> Result<()> {
    let queries = plan.iter().filter_map(|planned| {
        let registration = get_registration(&planned.operation)?;
        Some(async move { (planned, registration, client.find_key(registration.2).await) })
    });
    let mut answers = stream::iter(queries).buffered(CONCURRENT_QUERIES);
    let mut planned_keys = HashMap::new();
    while let Some((planned, (role, identifier, public_key), answer)) = answers.next().await {
        let answer = match answer {
            // Validators of release 0.1 lack the endpoint.
            Err(error) if error.is_not_found() => KeyRegistration::default(),
            answer => answer.with_context(|| format!("cannot look up public key {public_key}"))?,
        };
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

/// Fails if the offers of `plan` exceed a provider's limit, and warns if they exceed its collateral.
pub(super) async fn check_offers(client: &Client, plan: &[PlannedOperation]) -> Result<()> {
    let mut new_counts = BTreeMap::<ProviderId, u64>::new();
    for (_, provider) in plan.iter().filter_map(get_assigned_slot) {
        *new_counts.entry(provider).or_default() += 1;
    }
    let config = client.chain().latest_epoch().config();
    let queries = new_counts.keys().map(|&provider| client.get_provider(provider));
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
