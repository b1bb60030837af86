//! Signs and sends one batch, and brings it to a final result.
//!
//! A batch is one request, which a validator orders as a whole. Unless validators confirm all of it,
//! deposits of 0 use up its remaining sequence numbers, and the event log then has its results.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use proofledger_types::api::{DepositState, ItemResult, Rejection};
use proofledger_types::{MarketOperation, SubmissionBody};

use super::customers::mark_overwritten_values;
use super::journal::{PlannedOperation, RowRecord};
use super::operation_log::{LoggedRange, Settlement, get_generation, open_log};
use super::payments::{fetch_states, get_deposit};
use super::session::{Session, StalePlan};
use crate::error::ErrorCode;
use crate::output::format_count;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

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
        "at {}, the result is unknown ({cause:#}); run the same command again, which applies nothing \
         twice",
        format_position(planned)
    ))
}

fn get_rejection(result: &ItemResult) -> Option<Rejection> {
    match *result {
        ItemResult::Rejected { reason } => Some(reason),
        _ => None,
    }
}

fn get_sequences(batch: &[PlannedOperation]) -> Range<u64> {
    batch[0].sequence..batch[batch.len() - 1].sequence + 1
}

impl Session {
    /// Signs `operations` with the sequence numbers from `first_sequence`, and sends them in one request.
    async fn submit_operations(
        &self,
        first_sequence: u64,
        operations: impl Iterator<Item = MarketOperation>,
    ) -> Result<Vec<ItemResult>> {
        let client = &self.connection.client;
        let submissions = operations.zip(first_sequence..).map(|(operation, sequence)| {
            SubmissionBody::Market { sequence, operation }.sign(client.chain(), &self.key)
        });
        let (submissions, sent_at) = (Vec::from_iter(submissions), Instant::now());
        let outcomes = client.submit(submissions).await?;
        let window = self.send_window.get();
        if outcomes.len() * 2 > window.operation_count {
            self.send_window.set(window.adjust_to_latency(sent_at.elapsed()));
        }
        Ok(outcomes.into_iter().map(|outcome| outcome.result).collect())
    }

    /// Returns once only a part of `sequences` is used. A request that has stopped there would wait for
    /// the rest until its timeout.
    async fn wait_for_partial_use(&self, sequences: Range<u64>) {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            if let Ok(state) = self.fetch_state().await
                && (sequences.start + 1..sequences.end).contains(&state.status.market_sequence)
            {
                return;
            }
        }
    }

    /// Numbers, records, signs and applies `batch`. Fails with [`StalePlan`] if it has not followed the
    /// state that it was planned for, or if the ledger has one of its rows already.
    pub async fn apply_batch(&mut self, mut batch: Vec<PlannedOperation>) -> Result<()> {
        batch.iter_mut().zip(self.next_sequence..).for_each(|(it, number)| it.sequence = number);
        self.journal.state.batch = batch.clone();
        self.journal.write_state().context("the next operations were not signed")?;
        report_batch(&batch);
        let (sequences, operations) =
            (get_sequences(&batch), batch.iter().map(|planned| planned.operation.clone()));
        let answers = tokio::select! {
            answers = self.submit_operations(sequences.start, operations) => Some(answers),
            () = self.wait_for_partial_use(sequences.clone()), if batch.len() > 1 => None,
        };
        let answers =
            answers.transpose().map_err(|error| report_unknown_result(&batch[0], error))?;
        let first_rejection = answers.as_ref().map(|answers| {
            batch.iter().zip(answers).find_map(|(it, answer)| Some((it, get_rejection(answer)?)))
        });
        let settlements = match first_rejection {
            Some(None) => {
                let settlements = vec![Settlement::Applied; batch.len()];
                let result = self.record_results(batch.clone(), &settlements);
                result.map_err(|error| report_unknown_result(&batch[0], error))?;
                self.next_sequence = sequences.end;
                self.connection.require_market_sequence(sequences.end);
                settlements
            }
            Some(Some((planned, reason))) if reason.is_retryable() => {
                return Err(report_unknown_result(planned, reason));
            }
            _ => self.settle_batch().await?,
        };
        let applied = batch.iter().zip(&settlements).filter(|it| *it.1 == Settlement::Applied);
        let rows = applied.filter(|(planned, _)| planned.is_row);
        self.applied_keys.extend(rows.flat_map(|(it, _)| &it.records).map(|record| record.key));
        if let Some(None) = first_rejection {
            return Ok(());
        }
        let index = settlements.iter().position(|&settlement| settlement != Settlement::Applied);
        let rejection = index.and_then(|index| match settlements[index] {
            Settlement::Rejected(reason) => Some((index, reason)),
            Settlement::Replaced => Some((index, get_rejection(&answers?[index])?)),
            _ => None,
        });
        use Rejection::{ConflictingDeposit, DuplicateDeposit, DuplicateRefund, SequenceUsed};
        match rejection.filter(|(_, reason)| !reason.is_retryable()) {
            None
            | Some((_, SequenceUsed | DuplicateDeposit | ConflictingDeposit | DuplicateRefund)) => {
                Err(StalePlan.into())
            }
            Some((index, reason)) => Err(self.report_rejection(&batch[index], reason)?),
        }
    }

    fn report_rejection(
        &self,
        planned: &PlannedOperation,
        reason: Rejection,
    ) -> Result<anyhow::Error> {
        let mut text =
            format!("the operation at {} was rejected: {reason}", format_position(planned));
        if planned.row_number.is_some() {
            text += &format!(
                ". {} rows of the file are applied; correct or delete that row, and run the same \
                 command again for the others",
                self.journal.read_newest_records()?.len()
            );
        }
        Ok(ErrorCode::Rejected { reason }.attach_to(anyhow!(text)))
    }

    /// Settles the batch that an interrupted command has left, if any.
    pub async fn settle_interrupted_batch(&mut self) -> Result<()> {
        let Some(first) = self.journal.state.batch.first().cloned() else { return Ok(()) };
        let settlements = self.settle_batch().await;
        let settlements = settlements.context("an interrupted command is not settled")?;
        let count = |expected| settlements.iter().filter(|&&it| it == expected).count();
        let (applied_count, unknown_count) =
            (count(Settlement::Applied), count(Settlement::Unlogged));
        print_diagnostic!(
            "An interrupted command had signed {} from {}: {applied_count} applied, {} cancelled \
             and {unknown_count} unknown",
            format_count(settlements.len(), "operation", "operations"),
            format_position(&first),
            settlements.len() - applied_count - unknown_count
        );
        Ok(())
    }

    /// Makes each operation of the journal's batch that is not applied inapplicable for good.
    /// Records and returns the results.
    async fn settle_batch(&mut self) -> Result<Vec<Settlement>> {
        let mut batch = self.journal.state.batch.clone();
        let first = batch[0].clone();
        let settle = async {
            let logged = self.cancel_sequences(get_sequences(&batch)).await?;
            let mut settlements = Vec::from_iter(
                batch.iter().map(|it| logged.settle_operation(it.sequence, &it.operation)),
            );
            self.settle_unlogged_deposits(&batch, &mut settlements).await?;
            mark_overwritten_values(&mut batch, &logged);
            self.record_results(batch, &settlements)?;
            self.journal.write_state().map(|()| settlements)
        };
        settle.await.map_err(|error| report_unknown_result(&first, error))
    }

    /// Uses up those of `sequences` that are unused, and returns the operations that have used them.
    async fn cancel_sequences(&mut self, sequences: Range<u64>) -> Result<LoggedRange> {
        let status = self.fetch_state().await?.status;
        // A deposit needs a provider. Without one, the end of a grace changes nothing either.
        let cancellation = match status.provider_count {
            0 => MarketOperation::EndGrace,
            _ => MarketOperation::CANCELLATION,
        };
        let mut next_sequence = status.market_sequence;
        while next_sequence < sequences.end
            && get_generation(next_sequence) == get_generation(sequences.start)
        {
            let window = self.send_window.get().operation_count;
            let count = window.min((sequences.end - next_sequence) as usize);
            let operations = std::iter::repeat_n(cancellation.clone(), count);
            let answers = self.submit_operations(next_sequence, operations).await?;
            let mut rejections = answers.iter().filter_map(get_rejection);
            if let Some(reason) = rejections.find(|&reason| reason != Rejection::SequenceUsed) {
                anyhow::bail!("{reason}");
            }
            next_sequence += count as u64;
        }
        open_log(&mut self.connection, next_sequence).await?.read_range(sequences).await
    }

    /// The ledger knows a deposit by its reference, also if the log does not.
    async fn settle_unlogged_deposits(
        &self,
        batch: &[PlannedOperation],
        settlements: &mut [Settlement],
    ) -> Result<()> {
        let unlogged = batch.iter().zip(settlements).filter(|it| *it.1 == Settlement::Unlogged);
        let (deposits, settlements): (Vec<_>, Vec<_>) =
            unlogged.filter_map(|(planned, result)| Some((get_deposit(planned)?, result))).unzip();
        for (state, settlement) in
            fetch_states(&self.connection, &deposits).await?.into_iter().zip(settlements)
        {
            *settlement = match state {
                DepositState::Credited => Settlement::Applied,
                _ => Settlement::Replaced,
            };
        }
        Ok(())
    }

    /// Moves `batch`, which is the journal's, into the newest run.
    fn record_results(
        &mut self,
        batch: Vec<PlannedOperation>,
        settlements: &[Settlement],
    ) -> Result<()> {
        let select_operations = |expected| {
            let results = batch.iter().zip(settlements);
            results.filter(move |(_, result)| **result == expected).map(|(planned, _)| planned)
        };
        let records = select_operations(Settlement::Applied).flat_map(|planned| {
            let end_sequence = planned.sequence + 1;
            planned.records.iter().map(move |&record| RowRecord { end_sequence, ..record })
        });
        self.journal.append_records(&Vec::from_iter(records))?;
        self.journal.state.batch.clear();
        self.journal.state.created.record_batch(select_operations(Settlement::Applied));
        let run = self.journal.get_newest_run();
        for planned in select_operations(Settlement::Applied) {
            match planned.row_digest {
                Some(row_digest) => run.record_position(planned, row_digest),
                None if planned.records.is_empty() => {}
                None => run.record_operation(planned),
            }
        }
        if let Some(planned) = select_operations(Settlement::Unlogged).next() {
            run.unsettled_position = Some(format_position(planned));
        }
        Ok(())
    }
}

fn report_batch(batch: &[PlannedOperation]) {
    if batch[0].row_number.is_some() {
        let count = batch.iter().filter(|planned| !planned.records.is_empty()).count();
        print_diagnostic!(
            "Applying {} from {}",
            format_count(count, "operation", "operations"),
            format_position(&batch[0])
        );
    }
}
