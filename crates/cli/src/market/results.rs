//! The result of each row of a command, as text, CSV or JSON.

use std::collections::HashSet;
use std::fmt::Write;

use proofledger_types::{Amount, CustomerId, MarketOperation, ProviderId, SlotId};
use serde::Serialize;

use super::journal::{RowKey, RowRecords, get_new_identifier};
use super::request::{Request, RequestRow};
use crate::listing::format_cell;

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Applied,
    /// An earlier command, or an earlier row with the same reference, has applied the row.
    AppliedEarlier,
    /// An `assign` row got no new slot, because it has one already.
    ExistingSlot,
}

pub struct RowResult {
    pub row_number: Option<u64>,
    pub outcome: Outcome,
    /// With the identifier or the `extent_quota` that the row got, unless `is_identified` is false.
    pub operation: MarketOperation,
    /// The journals of earlier releases lack the identifiers of applied rows.
    pub is_identified: bool,
    /// For `assign` and `move`: whether the row has made an offer.
    pub needs_acceptance: Option<bool>,
}

/// The rows of one command have the same fields.
#[derive(Default, Serialize)]
pub struct RowDocument {
    row: Option<u64>,
    result: Option<Outcome>,
    #[serde(skip_serializing_if = "Option::is_none")]
    slot: Option<Option<SlotId>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    provider: Option<ProviderId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    customer: Option<Option<CustomerId>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    slash: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    challenge_quota: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    extent_quota: Option<Option<u32>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    amount: Option<Amount>,
    #[serde(skip_serializing_if = "Option::is_none")]
    needs_acceptance: Option<bool>,
}

impl RowResult {
    pub fn new(row: &RequestRow, outcome: Outcome) -> Self {
        let (row_number, operation) = (row.number, row.operation.clone());
        Self { row_number, outcome, operation, is_identified: true, needs_acceptance: None }
    }

    pub fn to_document(&self) -> RowDocument {
        let mut document = RowDocument {
            row: self.row_number,
            result: Some(self.outcome),
            needs_acceptance: self.needs_acceptance,
            ..Default::default()
        };
        match self.operation {
            MarketOperation::RegisterProvider { provider, .. } => {
                document.provider = Some(provider)
            }
            MarketOperation::RegisterCustomer { customer, .. } => {
                document.customer = Some(Some(customer))
            }
            MarketOperation::AddCollateral { provider, amount } => {
                (document.provider, document.amount) = (Some(provider), Some(amount));
            }
            MarketOperation::AssignSlot { slot, record } => {
                document.slot = Some(self.is_identified.then_some(slot));
                document.provider = Some(record.provider);
            }
            MarketOperation::MoveSlot { slot, provider } => {
                (document.slot, document.provider) = (Some(Some(slot)), Some(provider));
            }
            MarketOperation::ReleaseSlot { slot } => document.slot = Some(Some(slot)),
            MarketOperation::SetSlotCustomer { customer, ref slots } => {
                (document.slot, document.customer) = (Some(slots.first().copied()), Some(customer));
            }
            MarketOperation::SetQuota { customer, challenge_quota, extent_quota } => {
                document.customer = Some(Some(customer));
                document.challenge_quota = Some(challenge_quota);
                document.extent_quota = Some(self.is_identified.then_some(extent_quota));
            }
            MarketOperation::RefundSlash { slash_sequence, provider, amount, .. } => {
                (document.slash, document.provider, document.amount) =
                    (Some(slash_sequence), Some(provider), Some(amount));
            }
            _ => {}
        }
        document
    }
}

/// Returns the results of the selected rows, and of the skipped ones that have a record, in row order.
/// This command has applied the rows with `applied_keys`.
pub fn collect_results(
    request: &Request,
    records: &RowRecords,
    applied_keys: &HashSet<RowKey>,
) -> Vec<RowResult> {
    let has_result = |row: &&RequestRow| {
        request.is_selected(row) || records.get(&row.key).is_some_and(|record| !record.is_matched)
    };
    let results = request.rows.iter().filter(has_result).map(|row| {
        // A refund has no record if another command has applied it.
        let record = records.get(&row.key);
        let outcome = match record {
            Some(record) if record.is_matched => Outcome::ExistingSlot,
            _ if applied_keys.contains(&row.key) => Outcome::Applied,
            _ => Outcome::AppliedEarlier,
        };
        let mut result = RowResult::new(row, outcome);
        let field = match &mut result.operation {
            MarketOperation::SetQuota { extent_quota, .. } => Some(extent_quota),
            operation => get_new_identifier(operation),
        };
        match (field, record.and_then(|record| record.value)) {
            (None, _) => {}
            (Some(field), Some(value)) => *field = value,
            (Some(_), None) => result.is_identified = row.has_identifier,
        }
        result
    });
    results.collect()
}

impl RowDocument {
    fn list_cells(&self, columns: &[&str]) -> Vec<String> {
        let fields = serde_json::json!(self);
        columns.iter().map(|&column| format_cell(&fields[column])).collect()
    }
}

/// Returns a header and one line per result. No cell needs quotes.
pub fn format_table(columns: &[&str], results: &[RowResult], is_csv: bool) -> String {
    let columns = [&["row", "result"], columns].concat();
    let get_width = |column: &str| if column == "result" { "applied_earlier".len() } else { 8 };
    let header = columns.iter().map(ToString::to_string).collect();
    let rows = results.iter().map(|result| result.to_document().list_cells(&columns));
    let mut table = String::new();
    for cells in [header].into_iter().chain(rows) {
        if is_csv {
            table += &cells.join(",");
        } else {
            for (cell, column) in cells.iter().zip(&columns) {
                let width = get_width(column).max(column.len());
                write!(table, "{cell:width$}  ").expect("a String accepts every write");
            }
            table.truncate(table.trim_end().len());
        }
        table.push('\n');
    }
    table.pop();
    table
}
