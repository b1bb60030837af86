//! Gives the remaining rows of a request their identifiers and sequence numbers, and checks all of
//! them before the first is signed.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use proofledger_client::MarketStatus;
use proofledger_types::{Limits, MarketOperation, ProtocolConfig};

use super::assigned::AssignedContents;
use super::journal::{PlannedOperation, Run};
use super::preconditions::{check_deposits, check_new_keys, check_offers};
use super::request::{Request, RequestRow};
use super::session::MarketState;
use crate::connection::Connection;
use crate::rows::OtherRecords;

pub async fn plan_operations(
    connection: &Connection,
    request: &Request,
    run: &Run,
    state: MarketState,
) -> Result<Vec<PlannedOperation>> {
    let mut status = state.status;
    let mut is_pending: Vec<_> = request.rows.iter().map(|row| request.is_selected(row)).collect();
    run.iter_applied_indexes().for_each(|index| is_pending[index] = false);
    skip_assigned_rows(connection, &request.rows, &mut is_pending, status.slot_count).await?;
    let rows = request.rows.iter().enumerate().filter(|&(index, _)| is_pending[index]);
    let plan = rows.map(|(row_index, row)| {
        let sequence = status.market_sequence;
        let operation = plan_operation(row, &mut status);
        let operation = match request.source.path.as_ref().zip(row.number) {
            Some((path, number)) => operation.with_context(|| format!("{path}: row {number}")),
            None => operation,
        }?;
        let (row_number, row_digest) = (row.number, row.compute_digest());
        Ok(PlannedOperation { operation, sequence, row_number, row_index, row_digest })
    });
    let mut plan = plan.collect::<Result<Vec<_>>>()?;
    for planned in &plan {
        if let MarketOperation::ScheduleUpgrade { protocol_version, .. } = planned.operation {
            ensure!(
                protocol_version == state.version + 1,
                "--protocol-version {protocol_version} is not the successor of the active version {}",
                state.version
            );
        }
    }
    check_new_keys(connection, &plan).await?;
    check_deposits(connection, &plan).await?;
    check_offers(connection, &plan, &state).await?;
    let parameters = connection.client.chain().genesis().parameters.clone();
    if ProtocolConfig::new(state.version, parameters, Limits::default()).has_deposit_references {
        for planned in &mut plan {
            if let MarketOperation::AddCollateral { provider, amount } = planned.operation {
                let reference = request.derive_reference(planned);
                planned.operation = MarketOperation::Deposit { provider, amount, reference };
            }
        }
    }
    Ok(plan)
}

/// Skips each CSV row without an identifier whose provider has a slot for that content. So a file
/// can be applied again.
async fn skip_assigned_rows(
    connection: &Connection,
    rows: &[RequestRow],
    is_pending: &mut [bool],
    slot_count: u32,
) -> Result<()> {
    let records = rows.iter().enumerate().filter_map(|(index, row)| match &row.operation {
        MarketOperation::AssignSlot { record, .. }
            if !row.has_identifier && row.number.is_some() =>
        {
            Some((index, record))
        }
        _ => None,
    });
    let pending = records.clone().filter(|&(index, _)| is_pending[index]);
    let providers: BTreeSet<_> = pending.map(|(_, record)| record.provider).collect();
    if providers.is_empty() {
        return Ok(());
    }
    let find_assigned_rows = async |client| {
        let (mut assigned, mut indexes) = (AssignedContents::new(&client, slot_count), Vec::new());
        assigned.fetch_providers(providers.clone()).await?;
        // An applied row takes its slot first, so that a second row with that content gets its own.
        for (index, record) in records.clone() {
            if !providers.contains(&record.provider) {
                continue;
            }
            let OtherRecords { compact, earlier_scheme } = &rows[index].other_records;
            let mut is_assigned = assigned.match_slot(record).await?;
            if let Some(record) = compact {
                is_assigned = is_assigned || assigned.match_slot(record).await?;
            }
            if let Some(record) = earlier_scheme {
                is_assigned = is_assigned || assigned.match_earlier_slot(record).await?;
            }
            indexes.extend(is_assigned.then_some(index));
        }
        Ok(indexes)
    };
    let indexes = connection.fetch_agreed(find_assigned_rows).await;
    let indexes = indexes.context("cannot list the providers' slots")?.into_iter();
    let skipped_count = indexes.filter(|&index| std::mem::take(&mut is_pending[index])).count();
    if skipped_count > 0 {
        print_diagnostic!(
            "Skipping {skipped_count} rows whose provider has a slot for that content"
        );
    }
    Ok(())
}

/// Checks the identifiers in `row` against `status`, then advances `status` past it.
fn plan_operation(row: &RequestRow, status: &mut MarketStatus) -> Result<MarketOperation> {
    let MarketStatus { provider_count, customer_count, slot_count, market_sequence } = status;
    let allocate_identifier = |kind: &str, identifier: &mut u32, count: &mut u32| {
        ensure!(
            !row.has_identifier || identifier == count,
            "{kind} is {identifier}, but the next unused one is {count}"
        );
        (*identifier, *count) = (*count, *count + 1);
        Ok(())
    };
    let mut operation = row.operation.clone();
    match &mut operation {
        MarketOperation::RegisterProvider { provider, .. } => {
            allocate_identifier("provider", &mut provider.0, provider_count)
        }
        MarketOperation::RegisterCustomer { customer, .. } => {
            allocate_identifier("customer", &mut customer.0, customer_count)
        }
        MarketOperation::AddCollateral { provider, .. }
        | MarketOperation::Deposit { provider, .. } => {
            check_identifier("provider", provider.0, *provider_count)
        }
        MarketOperation::AssignSlot { slot, record } => {
            allocate_identifier("slot", &mut slot.0, slot_count)?;
            check_identifier("provider", record.provider.0, *provider_count)
        }
        MarketOperation::MoveSlot { slot, provider } => {
            check_identifier("slot", slot.0, *slot_count)?;
            check_identifier("provider", provider.0, *provider_count)
        }
        MarketOperation::ReleaseSlot { slot } => check_identifier("slot", slot.0, *slot_count),
        MarketOperation::ScheduleUpgrade { .. }
        | MarketOperation::CancelUpgrade
        | MarketOperation::EndGrace
        | MarketOperation::AdoptCompactScheme(_) => Ok(()),
    }?;
    *market_sequence += 1;
    Ok(operation)
}

fn check_identifier(kind: &str, identifier: u32, count: u32) -> Result<()> {
    ensure!(identifier < count, "{kind} {identifier} does not exist; the {kind} count is {count}");
    Ok(())
}
