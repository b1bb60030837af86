//! The operations that a command was given.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use proofledger_types::{CustomerId, Digest, MarketOperation};

use super::customers::merge_customer_operations;
use super::journal::{OperationKind, RowKey, Source, extend_hash_chain};
use super::reference::DepositReference;
use super::refunds::StatedMiss;
use crate::rows::SlotDetails;
use crate::table::Row;

pub struct RequestRow {
    pub operation: MarketOperation,
    /// The CSV row, if any.
    pub number: Option<u64>,
    /// If false, the plan replaces the identifier that `operation` creates, which is 0.
    pub has_identifier: bool,
    pub digest: Digest,
    /// What the journal recognizes the row by. [`Request::new`] makes it differ between equal rows.
    pub key: RowKey,
    pub reference: Option<DepositReference>,
    /// Set for the rows of an `assign` file.
    pub slot_details: Option<Box<SlotDetails>>,
    /// The customer of the slot that an `assign` row creates.
    pub customer: Option<CustomerId>,
    pub stated_miss: StatedMiss,
}

impl RequestRow {
    pub fn new(operation: MarketOperation) -> Self {
        Self::build_row(operation, None, false)
    }

    pub fn from_csv(row: &Row, operation: MarketOperation, has_identifier: bool) -> Self {
        Self::build_row(operation, Some(row.number), has_identifier)
    }

    pub fn build_row(
        operation: MarketOperation,
        number: Option<u64>,
        has_identifier: bool,
    ) -> Self {
        let digest = Digest::hash_value("proofledger/v1/market-row", &(&operation, has_identifier));
        let (reference, slot_details, customer, stated_miss) = Default::default();
        Self {
            operation,
            number,
            has_identifier,
            digest,
            key: digest.into(),
            reference,
            slot_details,
            customer,
            stated_miss,
        }
    }

    /// A row without a customer keeps the digest that earlier releases gave it.
    pub fn with_customer(self, customer: Option<CustomerId>) -> Self {
        let extend_digest =
            |customer| Digest::hash_value("proofledger/v5/market-row", &(self.digest, customer));
        let digest = customer.map_or(self.digest, extend_digest);
        Self { digest, key: digest.into(), customer, ..self }
    }

    /// Rows that differ in what selects their slot are different rows.
    pub fn with_details(self, details_digest: Digest) -> Self {
        Self { key: extend_hash_chain(self.digest, details_digest).into(), ..self }
    }
}

pub struct Request {
    pub rows: Vec<RequestRow>,
    /// What release 0.5.0 has recorded in place of the rows of a `set-customer` file.
    pub merged_rows: Vec<MergedRow>,
    pub source: Source,
    pub first_row: Option<u64>,
}

pub struct MergedRow {
    digest: Digest,
    pub row_indexes: Vec<usize>,
}

fn merge_rows(rows: &[RequestRow]) -> Vec<MergedRow> {
    let operations = rows.iter().take_while(|row| row.number.is_some()).map(|row| &row.operation);
    let merge_group = |(operation, row_indexes)| MergedRow {
        digest: RequestRow::build_row(operation, None, true).digest,
        row_indexes,
    };
    merge_customer_operations(operations).into_iter().map(merge_group).collect()
}

impl Request {
    pub fn new(
        mut rows: Vec<RequestRow>,
        file: Option<(&Path, Digest)>,
        idempotency_key: Option<String>,
    ) -> Self {
        use MarketOperation::*;
        let kind = match rows.first().map(|row| (&row.operation, &row.reference)) {
            Some((AddCollateral { .. }, None)) if file.is_none() && idempotency_key.is_none() => {
                OperationKind::Deposit
            }
            Some((AddCollateral { .. }, _)) => OperationKind::Payment,
            Some((RegisterProvider { .. } | RegisterCustomer { .. } | AssignSlot { .. }, _)) => {
                OperationKind::Creation
            }
            _ => OperationKind::Update,
        };
        let merged_rows = merge_rows(&rows);
        let digests = merged_rows.iter().map(|merged| merged.digest);
        let digests =
            digests.chain(rows.iter().filter(|_| merged_rows.is_empty()).map(|row| row.digest));
        let rows_digest = digests.fold(Digest::default(), extend_hash_chain);
        let (path, file_digest) = file.unzip();
        let path = path
            .map(|path| path.canonicalize().unwrap_or_else(|_| path.into()).display().to_string());
        let mut equal_row_counts = HashMap::<_, u64>::new();
        for row in &mut rows {
            let count = equal_row_counts.entry(row.key).or_default();
            *count += 1;
            row.key = Digest::hash_value("proofledger/v6/row", &(row.key, *count)).into();
        }
        let has_orders = rows.iter().any(|row| {
            row.slot_details.as_ref().is_some_and(|it| !row.has_identifier || it.is_replacement)
        });
        let mut keys = Vec::from_iter(rows.iter().map(|row| row.key));
        keys.sort_unstable();
        let keys_digest = Some(Digest::hash_value("proofledger/v6/row-keys", &keys));
        let source = Source {
            kind,
            idempotency_key,
            file_digest,
            path,
            rows_digest,
            keys_digest,
            has_orders,
        };
        Self { rows, merged_rows, source, first_row: None }
    }

    /// Returns the digest that a release before 0.6.0 has recorded for the row at `position`.
    pub fn get_position_digest(&self, position: usize) -> Option<Digest> {
        match self.merged_rows.is_empty() {
            true => Some(self.rows.get(position)?.digest),
            false => Some(self.merged_rows.get(position)?.digest),
        }
    }

    /// Returns the prefix of a message about `row`.
    pub fn format_position(&self, row: &RequestRow) -> String {
        let position = self.source.path.as_ref().zip(row.number);
        position.map(|(path, number)| format!("{path}: row {number}: ")).unwrap_or_default()
    }

    pub fn list_keys(&self) -> HashSet<RowKey> {
        self.rows.iter().map(|row| row.key).collect()
    }

    pub fn is_selected(&self, row: &RequestRow) -> bool {
        row.number.is_none() || row.number >= self.first_row
    }
}
