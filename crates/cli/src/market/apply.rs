//! The operations that come from options or from a CSV file.

use std::collections::{BTreeSet, HashSet};

use anyhow::{Context, Result};
use proofledger_client::Client;
use proofledger_types::{MarketOperation, ProviderId, SlotId};
use serde::{Serialize, Serializer};

use super::assigned::fetch_offers;
use super::customers::CUSTOMER_COLUMN;
use super::request::Request;
use super::results::{Outcome, RowResult, format_table};
use super::{Input, MarketArguments, OperationOptions};
use crate::connection::Connection;
use crate::error::ErrorCode;
use crate::output::format_count;
use crate::rows::{COPY_NUMBER_COLUMN, list_commitment_columns, list_required_columns};
use crate::table::Table;

#[derive(Serialize)]
struct Summary<'a> {
    applied_count: usize,
    first_sequence: Option<u64>,
    last_operation: Option<&'a MarketOperation>,
    needs_acceptance: bool,
    #[serde(serialize_with = "serialize_rows")]
    rows: &'a [RowResult],
}

fn serialize_rows<S: Serializer>(rows: &&[RowResult], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(rows.iter().map(RowResult::to_document))
}

impl MarketArguments {
    pub(super) async fn apply_input<T: OperationOptions>(&self, input: &Input<T>) -> Result<()> {
        let mut session = self.open_session().await?;
        let state = session.fetch_state().await?;
        let columns = list_commitment_columns(state.proof_scheme);
        let request =
            input.read_request(&session.connection, columns, self.idempotency_key.clone()).await;
        let request = request.map_err(|error| ErrorCode::InvalidInput.attach_to(error));
        let request = request.context("nothing was applied")?;
        let mut results = session.apply_request(&request, Some(state.proof_scheme)).await?;
        drop(request);
        report_existing_slots(&results);
        mark_offers(&session.connection, &mut results).await?;

        let applied = results.iter().filter(|result| result.outcome != Outcome::ExistingSlot);
        let summary = Summary {
            applied_count: applied.clone().count(),
            first_sequence: session.journal.get_newest_run().first_sequence,
            last_operation: applied.clone().next_back().map(|result| &result.operation),
            needs_acceptance: results.iter().any(|result| result.needs_acceptance == Some(true)),
            rows: &results,
        };
        let format_rows = |is_csv| format_table(T::RESULT_COLUMNS, &results, is_csv);
        let text = if self.json {
            serde_json::to_string_pretty(&summary)?
        } else if input.csv {
            format_rows(true)
        } else {
            let table = input.from_csv.as_ref().map(|_| format_rows(false) + "\n");
            table.unwrap_or_default() + &summary.describe_results(&session.connection).await
        };
        session.report_success(&text)
    }
}

impl<T: OperationOptions> Input<T> {
    async fn read_request(
        &self,
        connection: &Connection,
        commitment_columns: &[&str],
        name: Option<String>,
    ) -> Result<Request> {
        let Some(path) = &self.from_csv else {
            let options = self.options.as_ref().expect("clap requires the options or the file");
            let mut rows = vec![options.build_row()];
            T::complete_rows(connection, &mut rows).await?;
            return Ok(Request::new(rows, None, name));
        };
        let table = Table::read_file(path)?;
        let columns = list_required_columns(T::COLUMNS, commitment_columns);
        let rows =
            table.parse_rows(&columns, |row| match T::parse_row(row, commitment_columns) {
                Err(_) if Some(row.number) < self.first_row => Ok(None),
                result => result.map(Some),
            })?;
        let mut rows = Vec::from_iter(rows.into_iter().flatten());
        let skipped =
            Vec::from_iter(rows.drain(..rows.partition_point(|row| row.number < self.first_row)));
        T::complete_rows(connection, &mut rows)
            .await
            .with_context(|| path.display().to_string())?;
        rows.splice(..0, skipped);
        rows.shrink_to_fit();
        let request = Request::new(rows, Some((path, table.compute_digest())), name);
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

/// The marketplace may have meant such a row for another customer's copy of the file.
fn report_existing_slots(results: &[RowResult]) {
    let count = results.iter().filter(|result| result.outcome == Outcome::ExistingSlot).count();
    if count > 0 {
        print_diagnostic!(
            "Skipping {} whose provider has a slot for that content, or got one from this file \
             (existing_slot). To order a slot again after its move or release, use a new \
             --idempotency-key. A further copy gets its own slot with {COPY_NUMBER_COLUMN} 2, 3 and so \
             on, and so does a copy for another {CUSTOMER_COLUMN}. An existing slot without a customer \
             gets that of its row",
            format_count(count, "row", "rows")
        );
    }
}

/// Sets `needs_acceptance` of each `assign` and `move`. A move to the slot's owner makes no offer.
async fn mark_offers(connection: &Connection, results: &mut [RowResult]) -> Result<()> {
    let Some(first) = results.first().filter(|first| get_assigned_slot(&first.operation).is_some())
    else {
        return Ok(());
    };
    let mut offers = None;
    if matches!(first.operation, MarketOperation::MoveSlot { .. }) {
        let moves = results.iter().filter_map(|result| get_assigned_slot(&result.operation));
        let moves = HashSet::<_>::from_iter(moves);
        let providers = BTreeSet::from_iter(moves.iter().map(|&(_, provider)| provider));
        let fetch_offers = async |client: Client| {
            let offers = fetch_offers(&client, &providers).await?.into_iter();
            let offers = offers.map(|offer| (offer.slot, offer.provider));
            Ok(HashSet::<_>::from_iter(offers.filter(|offer| moves.contains(offer))))
        };
        let answer = connection.fetch_confirmed(fetch_offers).await;
        offers = Some(answer.context(
            "every row is applied, but its offer is unknown; run the same command again",
        )?);
    }
    for result in results {
        let assignment = get_assigned_slot(&result.operation).expect("all rows have one kind");
        let is_offer = match &offers {
            Some(offers) => offers.contains(&assignment),
            None => result.outcome != Outcome::ExistingSlot,
        };
        result.needs_acceptance = Some(is_offer);
    }
    Ok(())
}

impl Summary<'_> {
    async fn describe_results(&self, connection: &Connection) -> String {
        let count_rows = |outcome| self.rows.iter().filter(|row| row.outcome == outcome).count();
        let single_operation = self.last_operation.filter(|_| self.applied_count == 1);
        let mut text = match single_operation {
            Some(operation) => describe_operation(operation),
            None if matches!(
                self.last_operation,
                Some(MarketOperation::SetSlotCustomer { .. })
            ) =>
            {
                format!("Applied {} rows", self.applied_count)
            }
            None => format!("Applied {} operations", self.applied_count),
        };
        let unoffered_move_count = (self.rows.iter())
            .filter(|row| matches!(row.operation, MarketOperation::MoveSlot { .. }))
            .filter(|row| row.needs_acceptance == Some(false))
            .count();
        text += &if let Some(assignment) = single_operation.and_then(get_assigned_slot) {
            describe_assignment(connection, assignment).await
        } else if self.needs_acceptance {
            describe_pending_offers("its present provider, if any, owes it")
        } else if count_rows(Outcome::Applied) == 0 || unoffered_move_count > 0 {
            ".".into()
        } else {
            ", with effect from the next period.".into()
        };
        if unoffered_move_count > 0 && single_operation.is_none() {
            text += &format!(
                " {} no offer that awaits an acceptance.",
                format_count(unoffered_move_count, "row makes", "rows make")
            );
        }
        text += &match count_rows(Outcome::AppliedEarlier) {
            0 => String::new(),
            _ if single_operation.is_some() => " It was applied earlier, and not again.".into(),
            count => format!(
                " {} applied earlier, and not again.",
                format_count(count, "of these rows was", "of these rows were")
            ),
        };
        if let count @ 1.. = count_rows(Outcome::ExistingSlot) {
            text += &format!(" {} got no new slot.", format_count(count, "row", "rows"));
        }
        text
    }
}

/// Describes what has become of the offer of `slot` to `provider`, which may be an old one.
async fn describe_assignment(
    connection: &Connection,
    (slot, provider): (SlotId, ProviderId),
) -> String {
    let fetch = async |client: Client| {
        let info = client.get_slot(slot).await?;
        Ok((info.provider, info.offer.map(|offer| offer.provider)))
    };
    let Ok((owner, offered_provider)) = connection.fetch_agreed(fetch).await else {
        return format!(". `proofledger slot {slot}` shows who owes it.");
    };
    let ownership = owner.map_or("nobody owes it".into(), |id| format!("provider {id} owes it"));
    match offered_provider {
        Some(offered) if offered == provider => describe_pending_offers(&ownership),
        Some(other) => format!(". It is now offered to provider {other}, and {ownership}."),
        None if owner == Some(provider) => ", which owes it already; it has no offer.".into(),
        None => format!(". It has no offer any more, and {ownership}."),
    }
}

fn describe_pending_offers(interim: &str) -> String {
    format!(
        ", pending acceptance. A provider owes a slot from the period after it accepts it; until \
         then {interim}. `proofledger market offers` lists the pending offers."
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
        SetSlotCustomer { customer: Some(customer), slots } => {
            format!("Set the customer of slot {} to {customer}", slots[0])
        }
        SetSlotCustomer { slots, .. } => format!("Removed the customer of slot {}", slots[0]),
        SetQuota { customer, challenge_quota, extent_quota } => format!(
            "Set the quotas of customer {customer} to {challenge_quota} challenges and \
             {extent_quota} extents"
        ),
        RefundSlash { slash_sequence, provider, amount, .. } => {
            format!("Refunded {amount} for slash {slash_sequence} to provider {provider}")
        }
        ScheduleUpgrade { protocol_version, .. } => format!("Scheduled version {protocol_version}"),
        RotateKey(rotation) => format!("Rotated the key of {}", rotation.account),
        EndGrace => "Ended the grace".into(),
        CancelUpgrade => "Cancelled the upgrade".into(),
        AdoptCompactScheme(_) => "Scheduled the compact scheme".into(),
    }
}
