//! The operations that a command was given, and the earlier run that it continues.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use proofledger_types::{Digest, MarketOperation};

use super::journal::{Journal, OperationKind, PlannedOperation, Run, Source, extend_hash_chain};

pub struct RequestRow {
    pub operation: MarketOperation,
    /// The CSV row, if any.
    pub number: Option<u64>,
    /// If false, the plan replaces the identifier that `operation` creates, which is 0.
    pub has_identifier: bool,
}

impl RequestRow {
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value("proofledger/v1/market-row", &(&self.operation, self.has_identifier))
    }
}

pub struct Request {
    pub rows: Vec<RequestRow>,
    pub source: Source,
    pub first_row: Option<u64>,
}

impl Request {
    pub fn new(rows: Vec<RequestRow>, file: Option<(&Path, Digest)>) -> Self {
        use MarketOperation::*;
        let kind = match rows.first().map(|row| &row.operation) {
            Some(AddCollateral { .. }) => OperationKind::Deposit,
            Some(RegisterProvider { .. } | RegisterCustomer { .. } | AssignSlot { .. }) => {
                OperationKind::Creation
            }
            _ => OperationKind::Update,
        };
        let rows_digest =
            rows.iter().map(RequestRow::compute_digest).fold(Digest::default(), extend_hash_chain);
        let file = file.map(|(path, digest)| {
            (path.canonicalize().unwrap_or_else(|_| path.into()).display().to_string(), digest)
        });
        let source = Source { kind, idempotency_key: None, file, rows_digest };
        Self { rows, source, first_row: None }
    }

    pub fn from_operation(operation: MarketOperation) -> Self {
        Self::new(vec![RequestRow { operation, number: None, has_identifier: false }], None)
    }

    /// Returns whether `run` was started for this request, which may have been edited since.
    fn is_continuation_of(&self, run: &Run) -> bool {
        let (own, other) = (&self.source, &run.source);
        let (has_same_path, has_same_text) = match (&own.file, &other.file) {
            (Some(own), Some(other)) => (own.0 == other.0, own.1 == other.1),
            (None, None) => (false, false),
            _ => {
                return own.idempotency_key.is_some()
                    && own.idempotency_key == other.idempotency_key;
            }
        };
        let has_same_rows = own.rows_digest == other.rows_digest;
        match own.idempotency_key {
            Some(_) => own.idempotency_key == other.idempotency_key,
            None if run.is_reported => {
                own.kind == OperationKind::Deposit && has_same_rows && has_same_text
            }
            None => has_same_rows || has_same_path && own.kind == other.kind,
        }
    }

    fn get_row_digest(&self, index: usize) -> Option<Digest> {
        self.rows.get(index).map(RequestRow::compute_digest)
    }

    /// Returns whether every row that `run` has applied is unchanged and at its position.
    fn has_applied_rows_of(&self, run: &Run) -> bool {
        let digest = run.iter_applied_indexes().try_fold(Digest::default(), |chain, index| {
            Some(extend_hash_chain(chain, self.get_row_digest(index)?))
        });
        digest == Some(run.applied_digest)
    }

    /// Returns whether the journal's batch consists of rows of this request.
    pub fn owns_batch(&self, journal: &Journal) -> bool {
        let has_row = |planned: &PlannedOperation| {
            self.get_row_digest(planned.row_index) == Some(planned.row_digest)
        };
        let is_own = |run: &Run| self.is_continuation_of(run) && self.has_applied_rows_of(run);
        journal.state.runs.last().is_some_and(is_own) && journal.state.batch.iter().all(has_row)
    }

    /// Makes the run of this request the newest one. The journal must have no batch.
    pub fn start_run(&self, journal: &mut Journal) -> Result<()> {
        let runs = &mut journal.state.runs;
        let earlier = runs.iter().rposition(|run| self.is_continuation_of(run));
        let mut run = match earlier {
            Some(index) if self.has_applied_rows_of(&runs[index]) => runs.remove(index),
            Some(index) => {
                self.check_replacement(&runs[index])?;
                runs.remove(index);
                Run::new(self.source.clone())
            }
            None => Run::new(self.source.clone()),
        };
        ensure!(
            !run.is_reported || run.source.rows_digest == self.source.rows_digest,
            "--idempotency-key has been used for other operations"
        );
        let idempotency_key = self.source.idempotency_key.clone().or(run.source.idempotency_key);
        run.source = Source { idempotency_key, ..self.source.clone() };
        journal.push_run(run);
        Ok(())
    }

    /// Fails if the rows that `run` has applied could be among those of this request.
    fn check_replacement(&self, run: &Run) -> Result<()> {
        ensure!(
            self.source.idempotency_key.is_none(),
            "--idempotency-key has been used for other operations"
        );
        if self.source.kind == OperationKind::Deposit && self.first_row.is_none() {
            bail!(
                "an unfinished command has applied {} rows of this file, up to row {}, and those \
                 rows have changed since; restore them, or give the first row to apply with \
                 --first-row",
                run.count_applied_rows(),
                run.last_applied.as_ref().and_then(|last| last.row_number).unwrap_or_default()
            );
        }
        Ok(())
    }
}
