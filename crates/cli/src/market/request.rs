//! The operations that a command was given, and the earlier run that it continues.

use std::path::Path;

use anyhow::Result;
use proofledger_types::{CustomerId, Digest, MarketOperation};

use super::journal::{Journal, OperationKind, PlannedOperation, Run, Source, extend_hash_chain};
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
    /// What the journal recognizes the row by.
    pub digest: Digest,
    pub reference: Option<DepositReference>,
    /// Set for the rows of an `assign` file.
    pub slot_details: Option<Box<SlotDetails>>,
    /// The customer of the slot that an `assign` row creates.
    pub customer: Option<CustomerId>,
    /// If a `set-customer` file has several rows in this one, the number of each slot's row.
    pub merged_numbers: Vec<u64>,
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
        let (reference, slot_details, customer, merged_numbers, stated_miss) = Default::default();
        Self {
            operation,
            number,
            has_identifier,
            digest,
            reference,
            slot_details,
            customer,
            merged_numbers,
            stated_miss,
        }
    }

    /// A row without a customer keeps the digest that earlier releases gave it.
    pub fn with_customer(self, customer: Option<CustomerId>) -> Self {
        let extend_digest =
            |customer| Digest::hash_value("proofledger/v5/market-row", &(self.digest, customer));
        Self { digest: customer.map_or(self.digest, extend_digest), customer, ..self }
    }
}

pub struct Request {
    pub rows: Vec<RequestRow>,
    pub source: Source,
    pub first_row: Option<u64>,
}

/// Why a run may be of a request, from the weakest reason to the strongest.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Match {
    Path,
    Rows,
    FileContents,
    IdempotencyKey,
}

impl Request {
    pub fn new(
        rows: Vec<RequestRow>,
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
        let rows_digest =
            rows.iter().map(|row| row.digest).fold(Digest::default(), extend_hash_chain);
        let (path, file_digest) = file.unzip();
        let path = path
            .map(|path| path.canonicalize().unwrap_or_else(|_| path.into()).display().to_string());
        let source = Source { kind, idempotency_key, file_digest, path, rows_digest };
        Self { rows, source, first_row: None }
    }

    /// Returns the prefix of a message about `row`.
    pub fn format_position(&self, row: &RequestRow) -> String {
        let position = self.source.path.as_ref().zip(row.number);
        position.map(|(path, number)| format!("{path}: row {number}: ")).unwrap_or_default()
    }

    fn match_run(&self, run: &Run) -> Option<Match> {
        let (own, other) = (&self.source, &run.source);
        if own.idempotency_key.is_some() {
            return (own.idempotency_key == other.idempotency_key).then_some(Match::IdempotencyKey);
        }
        let is_open = !run.is_reported && other.idempotency_key.is_none() && own.kind == other.kind;
        if !is_open || own.file_digest.is_some() != other.file_digest.is_some() {
            None
        } else if self.has_same_file(run) {
            Some(Match::FileContents)
        } else if own.rows_digest == other.rows_digest {
            Some(Match::Rows)
        } else {
            (own.path.is_some() && own.path == other.path).then_some(Match::Path)
        }
    }

    fn has_same_file(&self, run: &Run) -> bool {
        let (own, other) = (&self.source, &run.source);
        own.file_digest.is_some()
            && (own.file_digest, own.rows_digest) == (other.file_digest, other.rows_digest)
    }

    /// Returns the index of the run that was started for this request, which may have been edited.
    fn find_run(&self, runs: &[Run]) -> Option<usize> {
        let matches =
            runs.iter().enumerate().filter_map(|(index, run)| Some((self.match_run(run)?, index)));
        matches.max().map(|(_, index)| index)
    }

    fn get_row_digest(&self, index: usize) -> Option<Digest> {
        self.rows.get(index).map(|row| row.digest)
    }

    /// Returns whether every row that `run` has applied is unchanged and at its position.
    pub fn has_applied_rows_of(&self, run: &Run) -> bool {
        let digest = run.iter_applied_indexes().try_fold(Digest::default(), |chain, index| {
            Some(extend_hash_chain(chain, self.get_row_digest(index)?))
        });
        digest == Some(run.applied_digest)
    }

    /// Returns whether the journal's batch consists of rows that this request applies. It may skip
    /// those below `next_sequence`, which a resubmission cannot apply.
    pub fn owns_batch(&self, journal: &Journal, next_sequence: u64) -> bool {
        use MarketOperation::AssignSlot;
        let has_row = |planned: &PlannedOperation| {
            let Some(row) = self.rows.get(planned.row_index) else { return false };
            // The adoption of `compact` selects another commitment of the same row.
            let has_same_content = match (&planned.operation, &row.operation) {
                (AssignSlot { record: signed, .. }, AssignSlot { record, .. }) => signed == record,
                _ => true,
            };
            row.digest == planned.row_digest
                && (planned.sequence < next_sequence || self.is_selected(row) && has_same_content)
        };
        let runs = &journal.state.runs;
        let is_own =
            |index: usize| index + 1 == runs.len() && self.has_applied_rows_of(&runs[index]);
        self.find_run(runs).is_some_and(is_own) && journal.state.batch.iter().all(has_row)
    }

    pub fn is_selected(&self, row: &RequestRow) -> bool {
        row.number.is_none() || row.number >= self.first_row
    }

    /// Makes the run of this request the newest one. The journal must have no batch.
    pub fn start_run(&self, journal: &mut Journal) -> Result<()> {
        let runs = &mut journal.state.runs;
        runs.retain(|run| run.last_applied.is_some());
        let run_index = self.find_run(runs);
        let is_continued = run_index.is_some_and(|index| {
            let run = &runs[index];
            self.has_applied_rows_of(run)
                && (!run.is_reported || run.source.rows_digest == self.source.rows_digest)
        });
        let mut run = match run_index {
            Some(index) if is_continued => runs.remove(index),
            Some(index) => {
                ensure_coded!(
                    self.source.idempotency_key.is_none(),
                    IdempotencyKeyReused,
                    "--idempotency-key has been used for other operations"
                );
                runs[index].source.path = None;
                Run::new(self.source.clone())
            }
            None => {
                let is_unfinished = |run: &Run| {
                    !run.is_reported
                        && run.source.idempotency_key.is_none()
                        && self.has_same_file(run)
                };
                ensure_coded!(
                    !runs.iter().any(is_unfinished),
                    AmbiguousRepetition,
                    "an unfinished command without --idempotency-key has applied rows of this file; \
                     run that one again first"
                );
                Run::new(self.source.clone())
            }
        };
        run.source = self.source.clone();
        journal.push_run(run);
        Ok(())
    }
}
