//! The operations that a command was given, and the earlier run that it continues.

use std::path::Path;

use anyhow::{Result, ensure};
use proofledger_types::{Digest, MarketOperation};

use super::journal::{Journal, OperationKind, PlannedOperation, Run, Source, extend_hash_chain};
use crate::rows::OtherRecords;

pub struct RequestRow {
    pub operation: MarketOperation,
    /// The CSV row, if any.
    pub number: Option<u64>,
    /// If false, the plan replaces the identifier that `operation` creates, which is 0.
    pub has_identifier: bool,
    /// The slots that an `assign` row gives under other schemes and protocol versions.
    pub other_records: OtherRecords,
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

/// Why a run may be of a request, from the weakest reason to the strongest.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Match {
    Path,
    Rows,
    FileContents,
    IdempotencyKey,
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
        let (path, file_digest) = file.unzip();
        let path = path
            .map(|path| path.canonicalize().unwrap_or_else(|_| path.into()).display().to_string());
        let source = Source { kind, idempotency_key: None, file_digest, path, rows_digest };
        Self { rows, source, first_row: None }
    }

    pub fn from_operation(operation: MarketOperation) -> Self {
        Self::new(
            vec![RequestRow {
                operation,
                number: None,
                has_identifier: false,
                other_records: OtherRecords::default(),
            }],
            None,
        )
    }

    fn match_run(&self, run: &Run) -> Option<Match> {
        let (own, other) = (&self.source, &run.source);
        if own.idempotency_key.is_some() {
            return (own.idempotency_key == other.idempotency_key).then_some(Match::IdempotencyKey);
        }
        let is_open = !run.is_reported && other.idempotency_key.is_none() && own.kind == other.kind;
        if self.has_same_file(run) && (is_open || own.kind == OperationKind::Deposit) {
            Some(Match::FileContents)
        } else if !is_open || own.file_digest.is_some() != other.file_digest.is_some() {
            None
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
        self.rows.get(index).map(RequestRow::compute_digest)
    }

    /// Returns whether every row that `run` has applied is unchanged and at its position.
    fn has_applied_rows_of(&self, run: &Run) -> bool {
        let digest = run.iter_applied_indexes().try_fold(Digest::default(), |chain, index| {
            Some(extend_hash_chain(chain, self.get_row_digest(index)?))
        });
        digest == Some(run.applied_digest)
    }

    /// Returns whether the journal's batch consists of rows that this request applies. It may skip
    /// those below `next_sequence`, which a resubmission cannot apply.
    pub fn owns_batch(&self, journal: &Journal, next_sequence: u64) -> bool {
        let has_row = |planned: &PlannedOperation| {
            self.get_row_digest(planned.row_index) == Some(planned.row_digest)
                && (planned.sequence < next_sequence
                    || self.is_selected(&self.rows[planned.row_index]))
        };
        let runs = &journal.state.runs;
        let is_own =
            |index: usize| index + 1 == runs.len() && self.has_applied_rows_of(&runs[index]);
        self.find_run(runs).is_some_and(is_own) && journal.state.batch.iter().all(has_row)
    }

    /// Returns the reference of a deposit. It is the same on every machine if the command has a name or
    /// a file, so that the ledger credits the row once.
    pub fn derive_reference(&self, planned: &PlannedOperation) -> Digest {
        let Source { idempotency_key, file_digest, .. } = &self.source;
        let file_digest = match idempotency_key {
            Some(_) => None,
            None => Some(file_digest.unwrap_or_else(|| Digest(rand::random()))),
        };
        let identity = (idempotency_key, file_digest, planned.row_index as u64, planned.row_digest);
        Digest::hash_value("proofledger/v1/market-deposit", &identity)
    }

    pub fn is_selected(&self, row: &RequestRow) -> bool {
        row.number.is_none() || row.number >= self.first_row
    }

    /// Makes the run of this request the newest one. The journal must have no batch.
    pub fn start_run(&self, journal: &mut Journal) -> Result<()> {
        let runs = &mut journal.state.runs;
        runs.retain(|run| run.last_applied.is_some());
        let mut run = match self.find_run(runs) {
            Some(index) if self.has_applied_rows_of(&runs[index]) => runs.remove(index),
            Some(index) => {
                self.check_replacement(&runs[index])?;
                runs[index].source.path = None;
                Run::new(self.source.clone())
            }
            None => {
                let is_unfinished = |run: &Run| {
                    !run.is_reported
                        && run.source.idempotency_key.is_none()
                        && self.has_same_file(run)
                };
                ensure!(
                    !runs.iter().any(is_unfinished),
                    "an unfinished command without --idempotency-key has applied rows of this file; \
                     run that one again first"
                );
                self.check_named_runs(runs)?;
                Run::new(self.source.clone())
            }
        };
        ensure!(
            !run.is_reported || run.source.rows_digest == self.source.rows_digest,
            "--idempotency-key has been used for other operations"
        );
        run.source = Source { idempotency_key: run.source.idempotency_key, ..self.source.clone() };
        journal.push_run(run);
        Ok(())
    }

    /// Fails if this is a deposit file without a name, which an unfinished command with one was applying.
    fn check_named_runs(&self, runs: &[Run]) -> Result<()> {
        let own = &self.source;
        if own.kind != OperationKind::Deposit || own.path.is_none() || own.idempotency_key.is_some()
        {
            return Ok(());
        }
        for Run { source: other, .. } in runs.iter().filter(|run| !run.is_reported) {
            if let Some(name) = &other.idempotency_key {
                ensure!(
                    own.path != other.path && own.rows_digest != other.rows_digest,
                    "an unfinished command with --idempotency-key {name:?} has applied rows of this \
                     file; repeat that option, or give a new name to deposit every row"
                );
            }
        }
        Ok(())
    }

    /// Fails if the rows that `run` has applied could be among those that this request applies.
    fn check_replacement(&self, run: &Run) -> Result<()> {
        ensure!(
            self.source.idempotency_key.is_none(),
            "--idempotency-key has been used for other operations"
        );
        let last_number = run.last_applied.as_ref().and_then(|last| last.row_number);
        ensure!(
            self.source.kind != OperationKind::Deposit || self.first_row > last_number,
            "an unfinished command has applied {} rows of this file, up to row {}, and the file \
             has changed above or in those rows; restore it, or save the rows to apply under \
             another name. If it is an unrelated file, add a new --idempotency-key",
            run.count_applied_rows(),
            last_number.unwrap_or_default()
        );
        Ok(())
    }
}
