//! The operations that come from options or from a CSV file.

use anyhow::{Context, Result};
use proofledger_client::Client;
use proofledger_types::{MarketOperation, ProviderId, SlotId};
use serde_json::json;

use super::request::{Request, RequestRow};
use super::{Input, MarketArguments, OperationOptions};
use crate::connection::Connection;
use crate::rows::{OtherRecords, list_commitment_columns, parse_other_records};
use crate::table::Table;

impl MarketArguments {
    pub(super) async fn apply_input(&self, input: &Input<impl OperationOptions>) -> Result<()> {
        let mut session = self.open_session().await?;
        let state = session.fetch_state().await?;
        let columns = list_commitment_columns(state.proof_scheme, state.version);
        session.apply_request(input.read_request(columns).context("nothing was applied")?).await?;

        let run = session.journal.get_newest_run();
        let (applied_count, first_sequence) = (run.count_applied_rows(), run.first_sequence);
        let last_operation = run.last_applied.as_ref().map(|planned| match planned.operation {
            // The output is the same in every protocol version.
            MarketOperation::Deposit { provider, amount, .. } => {
                MarketOperation::AddCollateral { provider, amount }
            }
            ref operation => operation.clone(),
        });
        let connection = &session.connection;
        let assignment = last_operation.as_ref().and_then(get_assigned_slot);
        // Verifying a certificate follows the handovers up to the active protocol version.
        let makes_offers = assignment.is_some() && {
            drop(connection.fetch_head().await);
            connection.client.chain().latest_epoch().config().requires_acceptance
        };
        if self.json {
            let result = json!({
                "applied_count": applied_count,
                "needs_acceptance": makes_offers,
                "first_sequence": first_sequence,
                "last_operation": last_operation,
            });
            return session.report_success(&format!("{result:#}"));
        }
        let summary = match &last_operation {
            Some(operation) if applied_count == 1 => describe_operation(operation),
            _ => format!("Applied {applied_count} operations"),
        };
        let effect = match makes_offers {
            true => {
                describe_pending_offers(connection, assignment.filter(|_| applied_count == 1)).await
            }
            false => "with effect from the next period".into(),
        };
        session.report_success(&format!("{summary}, {effect}."))
    }
}

impl<T: OperationOptions> Input<T> {
    fn read_request(&self, commitment_columns: &[&str]) -> Result<Request> {
        let Some(path) = &self.from_csv else {
            let options = self.options.as_ref().expect("clap requires the options or the file");
            return Ok(Request::from_operation(options.build_operation()));
        };
        let table = Table::read_file(path)?;
        let rows = table.parse_rows(T::COLUMNS, |row| {
            let operation = match T::parse_row(row, commitment_columns) {
                Err(_) if Some(row.number) < self.first_row => return Ok(None),
                result => result?,
            };
            let has_identifier =
                !matches!(operation, MarketOperation::AssignSlot { .. }) || row.has_value("slot");
            let other_records = match operation {
                MarketOperation::AssignSlot { .. } => parse_other_records(row, commitment_columns)?,
                _ => OtherRecords::default(),
            };
            let number = Some(row.number);
            Ok(Some(RequestRow { operation, number, has_identifier, other_records }))
        })?;
        let rows = rows.into_iter().flatten().collect();
        let request = Request::new(rows, Some((path, table.compute_digest())));
        Ok(Request { first_row: self.first_row, ..request })
    }
}

/// Returns the slot and the provider of an `assign_slot` or `move_slot`.
pub(super) fn get_assigned_slot(operation: &MarketOperation) -> Option<(SlotId, ProviderId)> {
    match *operation {
        MarketOperation::AssignSlot { slot, record } => Some((slot, record.provider)),
        MarketOperation::MoveSlot { slot, provider } => Some((slot, provider)),
        _ => None,
    }
}

async fn describe_pending_offers(
    connection: &Connection,
    single_assignment: Option<(SlotId, ProviderId)>,
) -> String {
    let mut interim = "its present provider, if any, owes it".to_owned();
    if let Some((slot, provider)) = single_assignment
        && let Ok(info) =
            connection.fetch_agreed(async |client: Client| Ok(client.get_slot(slot).await?)).await
    {
        if [info.provider, info.next_provider] == [Some(provider); 2] {
            return "which owes it already; any offer of it is withdrawn".into();
        }
        interim =
            info.provider.map_or("nobody owes it".into(), |id| format!("provider {id} owes it"));
    }
    format!(
        "pending acceptance. A provider owes a slot from the period after it accepts it; until then \
         {interim}. `proofledger market offers` lists the pending offers"
    )
}

fn describe_operation(operation: &MarketOperation) -> String {
    use MarketOperation::*;
    match operation {
        RegisterProvider { provider, .. } => format!("Registered provider {provider}"),
        RegisterCustomer { customer, .. } => format!("Registered customer {customer}"),
        AddCollateral { provider, amount } | Deposit { provider, amount, .. } => {
            format!("Added {amount} to the collateral of provider {provider}")
        }
        AssignSlot { slot, record } => {
            format!("Assigned slot {slot} to provider {}", record.provider)
        }
        MoveSlot { slot, provider } => format!("Moved slot {slot} to provider {provider}"),
        ReleaseSlot { slot } => format!("Released slot {slot}"),
        ScheduleUpgrade { protocol_version, .. } => format!("Scheduled version {protocol_version}"),
        EndGrace => "Ended the grace".into(),
        CancelUpgrade => "Cancelled the upgrade".into(),
        AdoptCompactScheme(_) => "Scheduled the compact scheme".into(),
    }
}
