//! The rows that releases before 0.5.0 have credited. Those identified a row by its position, in the
//! journal and, from protocol version 4 on, in its reference.

use anyhow::Result;
use proofledger_types::Digest;
use proofledger_types::api::DepositState;

use super::{REFERENCE_COLUMN, build_query, fetch_states};
use crate::market::journal::{OperationKind, Run};
use crate::market::request::Request;
use crate::market::session::Session;

impl Session {
    /// Sets the `states` of the rows that an earlier release has credited under the request's name.
    /// Fails if it has credited others without a name, because it paid an equal file again under each
    /// new name.
    pub(super) async fn mark_earlier_credits(
        &mut self,
        request: &Request,
        states: &mut [DepositState],
        next_sequence: u64,
    ) -> Result<()> {
        let name = &request.source.idempotency_key;
        if name.is_some() {
            let is_named = |run: &Run| is_deposit_run(run) && &run.source.idempotency_key == name;
            if let Some(run_index) = self.journal.state.runs.iter().position(is_named) {
                self.check_run(run_index, next_sequence).await?;
                let run = &self.journal.state.runs[run_index];
                ensure_coded!(
                    request.has_applied_rows_of(run),
                    IdempotencyKeyReused,
                    "--idempotency-key has been used for other operations, or for rows in another \
                     order, by a release before 0.5.0. Restore those rows and their order, and use \
                     a new name for other payments"
                );
                run.iter_applied_indexes().for_each(|index| states[index] = DepositState::Credited);
            }
            for index in self.find_version_4_credits(request, states, name.as_ref(), None).await? {
                states[index] = DepositState::Credited;
            }
        }
        let Some(file_digest) = request.source.file_digest else { return Ok(()) };
        let mut indexes =
            self.find_version_4_credits(request, states, None, Some(file_digest)).await?;
        let runs = self.journal.state.runs.iter().filter(|run| may_be_same_file(request, run));
        indexes.extend(runs.flat_map(Run::iter_applied_indexes));
        indexes.retain(|&index| {
            states[index] == DepositState::Unused && request.is_selected(&request.rows[index])
        });
        let last_number = indexes.iter().max().and_then(|&index| request.rows[index].number);
        let last_number = last_number.unwrap_or_default();
        ensure_coded!(
            indexes.is_empty(),
            AmbiguousRepetition,
            "a release before 0.5.0 has credited rows of this file, up to row {last_number}. If \
             they are the same payments, add --first-row {}. If they are new ones, give each a \
             {REFERENCE_COLUMN}, and save them under another file name",
            last_number + 1
        );
        Ok(())
    }

    /// Returns the indexes of the unused rows whose reference in release 0.4.0 is credited. That
    /// release derived it from the command's `name`, or else from `file_digest`.
    async fn find_version_4_credits(
        &self,
        request: &Request,
        states: &[DepositState],
        name: Option<&String>,
        file_digest: Option<Digest>,
    ) -> Result<Vec<usize>> {
        if self.connection.client.chain().genesis().version > 4 {
            return Ok(Vec::new());
        }
        let rows = request.rows.iter().enumerate();
        let (indexes, deposits): (Vec<_>, Vec<_>) = rows
            .filter(|&(index, _)| states[index] == DepositState::Unused)
            .map(|(index, row)| {
                let identity = (name, file_digest, index as u64, row.digest);
                let reference = Digest::hash_value("proofledger/v1/market-deposit", &identity);
                (index, build_query(row, reference))
            })
            .unzip();
        let rows = indexes.into_iter().zip(fetch_states(&self.connection, &deposits).await?);
        Ok(rows.filter(|&(_, state)| state != DepositState::Unused).map(|row| row.0).collect())
    }
}

/// Since 0.5.0, a run of this kind has neither a name nor a file.
fn is_deposit_run(run: &Run) -> bool {
    run.source.kind == OperationKind::Deposit && run.last_applied.is_some()
}

/// The file may have got further rows, or the column of references.
fn may_be_same_file(request: &Request, run: &Run) -> bool {
    let (own, other) = (&request.source, &run.source);
    let is_unfinished_copy = !run.is_reported && own.rows_digest == other.rows_digest;
    is_deposit_run(run)
        && other.idempotency_key.is_none()
        && (own.path == other.path || own.file_digest == other.file_digest || is_unfinished_copy)
        && request.has_applied_rows_of(run)
}
