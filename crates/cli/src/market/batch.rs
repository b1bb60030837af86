//! Brings the journal's batch to a final result.
//!
//! The operations after a rejected one stay valid until their sequence numbers are used. So they count
//! as not applied only after deposits of 0 have used those numbers.

use std::ops::Range;
use std::time::Instant;

use anyhow::{Result, anyhow};
use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::{MarketOperation, SubmissionBody};

use super::journal::{PlannedOperation, Run};
use super::session::{OPERATIONS_PER_BATCH, Session};
use crate::connection::open_current_connection;
use crate::error::ErrorCode;

const SEQUENCE_USED: ItemResult = ItemResult::Rejected { reason: Rejection::SequenceUsed };
/// Another command has credited this row, so it counts as applied. It uses its sequence number too.
const DUPLICATE_DEPOSIT: ItemResult = ItemResult::Rejected { reason: Rejection::DuplicateDeposit };

fn has_taken_effect(result: ItemResult) -> bool {
    matches!(result, ItemResult::Applied | DUPLICATE_DEPOSIT)
}

pub fn format_position(
    &PlannedOperation { sequence, row_number, .. }: &PlannedOperation,
) -> String {
    match row_number {
        Some(row_number) => format!("row {row_number} (sequence {sequence})"),
        None => format!("sequence {sequence}"),
    }
}

fn report_unknown_result(
    planned: &PlannedOperation,
    cause: impl std::fmt::Display,
) -> anyhow::Error {
    ErrorCode::UnknownResult.attach_to(anyhow!(
        "at {}, the result is unknown ({cause}); run the same command again, which applies nothing \
         twice",
        format_position(planned)
    ))
}

/// Returns the index and the reason of the first rejection that is not `expected`.
fn find_rejection(results: &[ItemResult], expected: ItemResult) -> Option<(usize, Rejection)> {
    results.iter().enumerate().find_map(|(index, &result)| match result {
        ItemResult::Rejected { reason } if result != expected && !has_taken_effect(result) => {
            Some((index, reason))
        }
        _ => None,
    })
}

/// Returns the index and the reason of the first retryable rejection. Any other is final once the
/// operation's sequence number is used.
fn find_retryable(results: &[ItemResult]) -> Option<(usize, Rejection)> {
    results.iter().enumerate().find_map(|(index, &result)| match result {
        ItemResult::Rejected { reason } if reason.is_retryable() => Some((index, reason)),
        _ => None,
    })
}

impl Session {
    /// Signs each of `batch`, or `replacement` with its sequence number, and returns the results.
    async fn submit_operations(
        &self,
        batch: &[PlannedOperation],
        replacement: Option<&MarketOperation>,
    ) -> Result<Vec<ItemResult>> {
        let client = &self.connection.client;
        let mut results = Vec::with_capacity(batch.len());
        while results.len() < batch.len() {
            let (window, unsent) = (self.send_window.get(), &batch[results.len()..]);
            let operations = &unsent[..window.operation_count.min(unsent.len())];
            let submissions =
                operations.iter().map(|&PlannedOperation { ref operation, sequence, .. }| {
                    let operation = replacement.unwrap_or(operation).clone();
                    SubmissionBody::Market { sequence, operation }.sign(client.chain(), &self.key)
                });
            let (submissions, sent_at) = (submissions.collect(), Instant::now());
            let outcomes = client.submit(submissions).await;
            let outcomes = outcomes.map_err(|error| report_unknown_result(&unsent[0], error))?;
            results.extend(outcomes.into_iter().map(|outcome| outcome.result));
            if matches!(results.last(), Some(ItemResult::Rejected { reason }) if reason.is_retryable())
            {
                // The others would wait for that sequence number until their own timeouts.
                let reason = Rejection::FutureSequence;
                results.resize(batch.len(), ItemResult::Rejected { reason });
            } else if operations.len() == window.operation_count {
                self.send_window.set(window.adjust_to_latency(sent_at.elapsed()));
            }
        }
        Ok(results)
    }

    /// Returns whether the chain contains `planned`, whose sequence number must be used and retained.
    pub async fn is_applied(&self, planned: &PlannedOperation) -> Result<bool> {
        let results = self.submit_operations(std::slice::from_ref(planned), None).await?;
        match find_retryable(&results) {
            Some((_, reason)) => Err(report_unknown_result(planned, reason)),
            None => Ok(has_taken_effect(results[0])),
        }
    }

    /// Applies the journal's batch. If an operation is rejected, it cancels the rest and fails.
    /// If `is_resumed`, operations may have been cancelled already, and their rows stay pending.
    pub async fn apply_batch(&mut self, is_resumed: bool) -> Result<()> {
        let batch = self.journal.state.batch.clone();
        let results = self.submit_operations(&batch, None).await?;
        let Some((index, reason)) = find_rejection(&results, ItemResult::Applied) else {
            self.record_results(&results);
            return Ok(());
        };
        if reason.is_retryable() {
            return Err(report_unknown_result(&batch[index], reason));
        }
        let results = self.cancel_batch().await?;
        let unapplied = find_rejection(&results, ItemResult::Applied);
        let is_taken = reason == Rejection::SequenceUsed;
        let Some((first_index, _)) = unapplied.filter(|_| !(is_resumed && is_taken)) else {
            return Ok(());
        };
        let position = format_position(&batch[first_index]);
        let cause = match first_index == index {
            true => format!("was rejected: {reason}"),
            false => "was cancelled, because an earlier one was refused at first".into(),
        };
        let code = ErrorCode::Rejected { reason };
        if batch[0].row_number.is_none() {
            return Err(code.attach_to(anyhow!("the operation at {position} {cause}")));
        }
        let is_faulty = first_index == index && !is_taken;
        // The journal recognizes an applied row by its position.
        let advice = match results[first_index..].iter().copied().any(has_taken_effect) {
            _ if !is_faulty => "",
            true => {
                "correct that row if necessary, but keep it, because later ones are applied, and "
            }
            false => "correct or delete that row, and ",
        };
        let run = self.journal.get_newest_run();
        Err(code.attach_to(anyhow!(
            "the operation at {position} {cause}. {} rows of the file are applied; {advice}run the same \
             command again for the others",
            run.credited_count + run.count_applied_rows(),
        )))
    }

    /// Uses up `sequences`, whose operations `recover` has discarded. The journal's batch follows
    /// them, and can be cancelled only afterwards.
    pub async fn skip_discarded_sequences(&mut self, sequences: Range<u64>) -> Result<()> {
        let runs = self.journal.state.runs.iter_mut();
        for run in runs.filter(|run| run.first_sequence >= Some(sequences.start)) {
            *run = Run::new(run.source.clone());
        }
        self.journal.write_state()?;
        let first = self.journal.state.batch[0].clone();
        for start in sequences.clone().step_by(OPERATIONS_PER_BATCH) {
            let batch =
                Vec::from_iter((start..sequences.end).take(OPERATIONS_PER_BATCH).map(|sequence| {
                    PlannedOperation { sequence, row_number: None, ..first.clone() }
                }));
            let results =
                self.submit_operations(&batch, Some(&MarketOperation::CANCELLATION)).await?;
            if let Some((index, reason)) = find_rejection(&results, ItemResult::Applied) {
                return Err(report_unknown_result(&batch[index], reason));
            }
        }
        Ok(())
    }

    /// Makes each operation of the journal's batch that is not applied inapplicable for good.
    /// Records and returns the results.
    pub async fn cancel_batch(&mut self) -> Result<Vec<ItemResult>> {
        let batch = self.journal.state.batch.clone();
        let cancellations =
            self.submit_operations(&batch, Some(&MarketOperation::CANCELLATION)).await?;
        let is_cancelled = match find_rejection(&cancellations, SEQUENCE_USED) {
            None => true,
            Some((_, Rejection::UnknownProvider)) => false,
            Some((index, reason)) => return Err(report_unknown_result(&batch[index], reason)),
        };
        let results = self.submit_operations(&batch, None).await?;
        if !is_cancelled {
            print_diagnostic!(
                "warning: nothing can be cancelled before a provider is registered, so the \
                 operations up to {} stay valid until others use their sequence numbers",
                format_position(&batch[batch.len() - 1])
            );
        } else if let Some((index, reason)) = find_retryable(&results) {
            return Err(report_unknown_result(&batch[index], reason));
        }
        self.record_results(&results);
        self.journal.write_state()?;
        self.connection = open_current_connection(&self.connection.client, None).await?;
        Ok(results)
    }

    pub fn record_results(&mut self, results: &[ItemResult]) {
        let batch = std::mem::take(&mut self.journal.state.batch);
        let applied = batch.iter().zip(results).filter(|(_, result)| has_taken_effect(**result));
        self.journal.state.created.record_batch(applied.map(|(planned, _)| planned));
        for (planned, result) in batch.iter().zip(results) {
            if has_taken_effect(*result) {
                self.journal.get_newest_run().record_applied(planned);
                if *result == DUPLICATE_DEPOSIT {
                    self.duplicate_indexes.push(planned.row_index);
                }
                self.connection.require_market_sequence(planned.sequence + 1);
            }
        }
    }
}
