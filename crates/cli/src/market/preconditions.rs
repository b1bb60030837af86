//! The checks of planned operations that need queries.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use proofledger_client::Client;
use proofledger_types::api::ProviderAccount;
use proofledger_types::{MarketOperation, ProviderId, PublicKey, SlotId};

use super::apply::get_assigned_slot;
use super::assigned::AssignedContents;
use super::journal::PlannedOperation;
use crate::connection::Connection;

const CONCURRENT_QUERIES: usize = 32;
const CONCURRENT_PAGES: usize = 4;
const ACCOUNTS_PER_PAGE: u32 = 256;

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
    let is_within_limit = |account: &ProviderAccount| {
        let collateral = account.collateral.saturating_add(account.pending_deposit);
        totals[&account.provider] <= u128::from(u64::MAX - collateral.0)
    };
    for account in fetch_accounts(connection, totals.keys(), is_within_limit).await? {
        let provider = account.provider;
        ensure!(
            is_within_limit(&account),
            "deposits of {} would raise the collateral of provider {provider} above {}",
            totals[&provider],
            u64::MAX
        );
    }
    Ok(())
}

/// Returns the accounts of the ascending `providers`. More than 1/3 of stake confirms what `get_fact`
/// returns for each. Providers with close identifiers share a request.
async fn fetch_accounts<T: PartialEq>(
    connection: &Connection,
    providers: impl Iterator<Item = &ProviderId>,
    get_fact: impl Fn(&ProviderAccount) -> T,
) -> Result<Vec<ProviderAccount>> {
    let providers = Vec::from_iter(providers.copied());
    let is_equal = |first: &Vec<_>, second: &Vec<_>| {
        first.iter().map(&get_fact).eq(second.iter().map(&get_fact))
    };
    let groups =
        providers.chunk_by(|left, right| left.0 / ACCOUNTS_PER_PAGE == right.0 / ACCOUNTS_PER_PAGE);
    let queries = groups.map(|group| {
        connection.fetch_agreed_by(is_equal, async move |client: Client| {
            let (first, last) = (group[0], group[group.len() - 1]);
            if first == last {
                return Ok(vec![client.get_provider(first).await?]);
            }
            let pager = client.list_providers().with_cursor(first.0.into());
            let mut accounts =
                pager.with_limit((last.0 - first.0) as usize + 1).fetch_page().await?.items;
            accounts.retain(|account| group.binary_search(&account.provider).is_ok());
            let is_complete = accounts.iter().map(|account| &account.provider).eq(group);
            ensure!(is_complete, "a validator omits providers between {first} and {last}");
            Ok(accounts)
        })
    });
    stream::iter(queries).buffered(CONCURRENT_PAGES).try_concat().await
}

/// Returns how many of `moved_slots` `provider` has already, as a slot or an offer.
async fn count_redundant_moves(
    connection: &Connection,
    moved_slots: &HashSet<SlotId>,
    provider: ProviderId,
) -> Result<usize> {
    let fetch_count = async |client| {
        let is_moved = |slot, _: &_| moved_slots.contains(&slot);
        let assigned = AssignedContents::fetch_slots(&client, &[provider].into(), is_moved).await?;
        Ok(assigned.iter_records().map(|record| assigned.iter_slots(record).count()).sum())
    };
    connection.fetch_confirmed(fetch_count).await
}

/// Fails if the offers of `plan` exceed a provider's limit, and warns if they exceed its collateral.
pub(super) async fn check_offers(connection: &Connection, plan: &[PlannedOperation]) -> Result<()> {
    let mut slots_by_provider = BTreeMap::<ProviderId, HashSet<SlotId>>::new();
    for (slot, provider) in plan.iter().filter_map(|planned| get_assigned_slot(&planned.operation))
    {
        slots_by_provider.entry(provider).or_default().insert(slot);
    }
    if slots_by_provider.is_empty() {
        return Ok(());
    }
    // Verifying a certificate follows the handovers up to the active protocol version.
    connection.fetch_head().await?;
    let config = connection.client.chain().latest_epoch().config();
    let get_offer_count = |account: &ProviderAccount| account.offer_count;
    for account in fetch_accounts(connection, slots_by_provider.keys(), get_offer_count).await? {
        let (provider, slots) = (account.provider, &slots_by_provider[&account.provider]);
        let limit = config.limits.offers_per_provider as u64;
        let collateral = account.collateral.saturating_add(account.pending_deposit);
        let compute_required = |offer_count: u64| {
            let slot_count = u64::from(account.owed_count) + offer_count;
            config.compute_required_collateral(slot_count).saturating_add(account.debt)
        };
        let mut offer_count = u64::from(account.offer_count) + slots.len() as u64;
        if matches!(plan[0].operation, MarketOperation::MoveSlot { .. })
            && (offer_count > limit || collateral < compute_required(offer_count))
        {
            offer_count -= count_redundant_moves(connection, slots, provider).await? as u64;
        }
        ensure!(
            offer_count <= limit,
            "provider {provider} would have {offer_count} offers, but the limit is {limit}; an \
             offer counts until the period after its acceptance"
        );
        let required = compute_required(offer_count);
        if collateral < required {
            print_diagnostic!(
                "warning: provider {provider} has collateral {collateral}, and needs {required} to \
                 accept all its offers; see `proofledger market add-collateral`"
            );
        }
    }
    Ok(())
}
