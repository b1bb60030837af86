//! The rows that earlier releases have credited. Those before 0.5.0 identified a row by its position, in
//! the journal and, from protocol version 4 on, in its reference.

use std::collections::HashSet;

use anyhow::Result;
use proofledger_types::Digest;
use proofledger_types::api::{DepositQuery, DepositState};
use sha2::{Digest as _, Sha256};

use super::{REFERENCE_COLUMN, build_query, fetch_states, get_deposit};
use crate::market::journal::{OperationKind, Run};
use crate::market::request::{Request, RequestRow};
use crate::market::session::Session;

/// The lookups for rows that have moved, unless more distinct rows are unused. Those beyond the first
/// index find the rows that deletions have moved up.
const ORDER_LOOKUP_COUNT: usize = 1024;

impl Session {
    /// Sets the `states` of the rows that an earlier release has credited under the request's name.
    /// Fails if it has credited others without a name, because it paid an equal file again under each
    /// new name.
    pub(super) async fn mark_earlier_credits(
        &mut self,
        request: &Request,
        states: &mut [DepositState],
    ) -> Result<()> {
        self.mark_python_credits(request, states).await?;
        let name = &request.source.idempotency_key;
        if name.is_some() {
            let mut matched_indexes = HashSet::new();
            let is_named = |run: &Run| is_deposit_run(run) && &run.source.idempotency_key == name;
            if let Some(run) = self.journal.state.runs.iter().find(|run| is_named(run)).cloned() {
                let rows = self.load_positions(&run).await?;
                ensure_coded!(
                    rows.is_empty() || request.has_applied_rows_of(&run),
                    IdempotencyKeyReused,
                    "--idempotency-key has been used for other operations, or for rows in another \
                     order, by a release before 0.5.0. Restore those rows and their order, and use \
                     a new name for other payments"
                );
                matched_indexes.extend(rows.iter().map(|row| row.index));
            }
            let credits = self.find_version_4_credits(request, states, name.as_ref(), None).await?;
            matched_indexes.extend(credits);
            matched_indexes.iter().for_each(|&index| states[index] = DepositState::Credited);
            self.check_version_4_order(request, states, &matched_indexes).await?;
        }
        let Some(file_digest) = request.source.file_digest else { return Ok(()) };
        let mut indexes =
            self.find_version_4_credits(request, states, None, Some(file_digest)).await?;
        let runs = self.journal.state.runs.iter().filter(|run| may_be_same_file(request, run));
        for run in Vec::from_iter(runs.cloned()) {
            indexes.extend(self.load_positions(&run).await?.iter().map(|row| row.index));
        }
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

    /// Sets the `states` of the rows that a program has credited as the Python guide of release 0.5.0
    /// showed, with the SHA-256 hash of the text as the reference.
    async fn mark_python_credits(
        &self,
        request: &Request,
        states: &mut [DepositState],
    ) -> Result<()> {
        let rows = request.rows.iter().zip(states).filter(|it| *it.1 == DepositState::Unused);
        let (deposits, states): (Vec<_>, Vec<_>) = rows
            .filter_map(|(row, state)| {
                let digest = Sha256::digest(row.reference.as_ref()?.text.as_bytes());
                Some((build_query(row, Digest(digest.into())), state))
            })
            .unzip();
        let earlier_states = fetch_states(&self.connection, &deposits).await?;
        states.into_iter().zip(earlier_states).for_each(|(state, earlier)| *state = earlier);
        Ok(())
    }

    /// Returns whether `request` has the rows that release 0.5.0 has credited in `run`. That recorded
    /// only their count, which rows with a reference can make up, and the positions of the last ones.
    pub(super) async fn has_rows_of_release_5(
        &mut self,
        request: &Request,
        run: &Run,
        states: &[DepositState],
    ) -> Result<bool> {
        let credited = request.rows.iter().zip(states).filter(|it| *it.1 == DepositState::Credited);
        let row_count = run.positions.count_rows();
        let has_rows = credited.clone().count() >= run.positions.credited_count + row_count
            && (credited.clone().all(|(row, _)| row.reference.is_none())
                || request.has_applied_rows_of(run));
        // `recover` discards the latest operations, which must then be applied again.
        let last_deposit = run.last_applied.as_ref().and_then(get_deposit);
        Ok(has_rows
            || fetch_states(&self.connection, last_deposit.as_slice()).await?
                == [DepositState::Unused])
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
        if !self.may_have_version_4_credits() {
            return Ok(Vec::new());
        }
        let rows = request.rows.iter().enumerate();
        let (indexes, deposits): (Vec<_>, Vec<_>) = rows
            .filter(|&(index, _)| states[index] == DepositState::Unused)
            .map(|(index, row)| (index, build_version_4_query(row, index, name, file_digest)))
            .unzip();
        let rows = indexes.into_iter().zip(fetch_states(&self.connection, &deposits).await?);
        Ok(rows.filter(|&(_, state)| state != DepositState::Unused).map(|row| row.0).collect())
    }

    /// Fails if release 0.4.0 has credited an unused row at another index under the request's name.
    /// It credited consecutive rows, so any reordering shows at the first index that is not among the
    /// `matched_indexes`, which hold the row that was credited there.
    async fn check_version_4_order(
        &self,
        request: &Request,
        states: &[DepositState],
        matched_indexes: &HashSet<usize>,
    ) -> Result<()> {
        if !self.may_have_version_4_credits() {
            return Ok(());
        }
        let (name, mut digests) = (request.source.idempotency_key.as_ref(), HashSet::new());
        let rows = request.rows.iter().zip(states).filter(|&(row, &state)| {
            state == DepositState::Unused && request.is_selected(row) && digests.insert(row.digest)
        });
        let rows = Vec::from_iter(rows.map(|(row, _)| row));
        let first_index = request.rows.iter().take_while(|row| !request.is_selected(row)).count();
        let indexes = (first_index..).filter(|index| !matched_indexes.contains(index));
        let index_count = (ORDER_LOOKUP_COUNT / rows.len().max(1)).max(1);
        let deposits = Vec::from_iter(indexes.take(index_count).flat_map(|index| {
            rows.iter().map(move |row| build_version_4_query(row, index, name, None))
        }));
        for (row, state) in
            rows.iter().cycle().zip(fetch_states(&self.connection, &deposits).await?)
        {
            ensure_coded!(
                state == DepositState::Unused,
                IdempotencyKeyReused,
                "{}release 0.4.0 has credited this provider and amount under the same \
                 --idempotency-key, but in another row. Restore the credited rows and their order, \
                 and use a new name for other payments",
                request.format_position(row)
            );
        }
        Ok(())
    }

    fn may_have_version_4_credits(&self) -> bool {
        self.connection.client.chain().genesis().version <= 4
    }
}

fn build_version_4_query(
    row: &RequestRow,
    index: usize,
    name: Option<&String>,
    file_digest: Option<Digest>,
) -> DepositQuery {
    let identity = (name, file_digest, index as u64, row.digest);
    build_query(row, Digest::hash_value("proofledger/v1/market-deposit", &identity))
}

/// Since 0.5.0, a run of this kind has neither a name nor a file.
fn is_deposit_run(run: &Run) -> bool {
    run.source.kind == OperationKind::Deposit && run.record_file.is_none() && run.has_results()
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
