//! Gives the remaining rows of a request their identifiers, and checks all of
//! them before the first is signed.

use anyhow::{Result, anyhow, ensure};
use proofledger_client::MarketStatus;
use proofledger_types::{Digest, MarketOperation};

use super::journal::{PlannedOperation, RowRecord, RowState, get_new_identifier};
use super::preconditions::{check_deposits, check_new_keys, check_offers};
use super::request::{Request, RequestRow};
use super::session::MarketState;
use crate::connection::Connection;
use crate::error::ErrorCode;

/// Plans the rows at `row_indexes`. `choose_reference` gets the index of each deposit among them.
pub async fn plan_operations(
    connection: &Connection,
    request: &Request,
    row_indexes: &[usize],
    state: &MarketState,
    choose_reference: impl Fn(usize) -> Digest,
) -> Result<Vec<PlannedOperation>> {
    let plan = build_checked_plan(connection, request, row_indexes, state).await;
    let mut plan = plan.map_err(|error| ErrorCode::InvalidInput.attach_to(error))?;
    for planned in &mut plan {
        if let MarketOperation::AddCollateral { provider, amount } = planned.operation {
            let reference = choose_reference(planned.row_index);
            planned.operation = MarketOperation::Deposit { provider, amount, reference };
        }
    }
    Ok(plan)
}

async fn build_checked_plan(
    connection: &Connection,
    request: &Request,
    row_indexes: &[usize],
    state: &MarketState,
) -> Result<Vec<PlannedOperation>> {
    let mut status = state.status;
    // A row whose slot exists sets its customer too.
    for row in request.rows.iter().filter(|row| request.is_selected(row)) {
        let check = row
            .customer
            .map(|customer| check_identifier("customer", customer.0, status.customer_count));
        check.transpose().map_err(|error| anyhow!("{}{error}", request.format_position(row)))?;
    }
    let plan = row_indexes.iter().map(|&row_index| {
        let row = &request.rows[row_index];
        let mut operation = plan_operation(row, &mut status)
            .map_err(|error| anyhow!("{}{error}", request.format_position(row)))?;
        let state = if row.customer.is_some() { RowState::Unlabeled } else { RowState::Complete };
        let record = RowRecord::new(row.key, get_new_identifier(&mut operation).copied());
        let (row_number, records) = (row.number, vec![RowRecord { state, ..record }]);
        let planned = PlannedOperation::new(operation);
        Ok(PlannedOperation { row_number, row_index, records, is_row: true, ..planned })
    });
    let plan = plan.collect::<Result<Vec<_>>>()?;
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
    check_offers(connection, &plan).await?;
    Ok(plan)
}

/// Checks the identifiers in `row` against `status`, then advances `status` past it.
fn plan_operation(row: &RequestRow, status: &mut MarketStatus) -> Result<MarketOperation> {
    let MarketStatus { provider_count, customer_count, slot_count, .. } = status;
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
            // `provider index` takes the identifier from the file's name, which is that of its old slot.
            if row.slot_details.as_ref().is_some_and(|details| details.is_replacement) {
                slot.0 = slot.0.max(*slot_count);
            }
            allocate_identifier("slot", &mut slot.0, slot_count)?;
            check_identifier("provider", record.provider.0, *provider_count)
        }
        MarketOperation::MoveSlot { slot, provider } => {
            check_identifier("slot", slot.0, *slot_count)?;
            check_identifier("provider", provider.0, *provider_count)
        }
        MarketOperation::ReleaseSlot { slot } => check_identifier("slot", slot.0, *slot_count),
        MarketOperation::SetSlotCustomer { customer, slots } => {
            slots.iter().try_for_each(|slot| check_identifier("slot", slot.0, *slot_count))?;
            customer.map_or(Ok(()), |customer| {
                check_identifier("customer", customer.0, *customer_count)
            })
        }
        MarketOperation::SetQuota { customer, .. } => {
            check_identifier("customer", customer.0, *customer_count)
        }
        MarketOperation::RefundSlash { provider, .. } => {
            check_identifier("provider", provider.0, *provider_count)
        }
        MarketOperation::ScheduleUpgrade { .. }
        | MarketOperation::CancelUpgrade
        | MarketOperation::EndGrace
        | MarketOperation::RotateKey(_)
        | MarketOperation::AdoptCompactScheme(_) => Ok(()),
    }?;
    Ok(operation)
}

fn check_identifier(kind: &str, identifier: u32, count: u32) -> Result<()> {
    ensure!(identifier < count, "{kind} {identifier} does not exist; the {kind} count is {count}");
    Ok(())
}
