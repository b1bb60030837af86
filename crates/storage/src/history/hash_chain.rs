//! Keeps the stored records on one hash chain.
//!
//! After `recover`, a backup or a survivor can hold certified records that the chain has abandoned.

use proofledger_types::{Certificate, CheckpointIndex, Slash};
use redb::{Database, ReadTransaction, ReadableDatabase, TableDefinition, TableHandle};

use super::logs::get_last_sequence;
use super::schema::*;
use super::{HistoryWriter, Result};
use crate::HistoryError;

/// An empty table whose presence shows that [`check_links`] has passed.
const LINKS_CHECKED: TableDefinition<(), ()> = TableDefinition::new("links_checked");

impl Header {
    /// Across a gap only the counters can be compared. That keeps the keys of their rows apart.
    pub(super) fn can_precede(&self, later: &Self) -> bool {
        let (earlier, Self { checkpoint: later, slashes }) = (&self.checkpoint, later);
        if earlier.index + 1 == later.index {
            return earlier.compute_digest() == later.previous_digest;
        }
        earlier.slash_count <= slashes.start
            && earlier.get_event_range().end <= later.get_event_range().start
            && earlier.closed_challenge_end <= later.closed_challenge_start
            && earlier.period <= later.closed_period.map_or(later.period, |closed| closed.period)
    }
}

impl HistoryWriter<'_> {
    /// Fails if a stored record contradicts `header`. After the latest snapshot, `header` is from the
    /// own ledger, so it replaces the contradicting records from its index on.
    pub(super) fn resolve_conflicts(&mut self, header: &Header) -> Result<()> {
        let index = header.checkpoint.index;
        let headers = HEADERS.open_mut(&self.transaction)?;
        let previous = headers.iter_rows(..index)?.next_back().transpose()?;
        let next = headers.iter_rows(index..)?.next().transpose()?;
        drop(headers);
        if let Some((index, _)) = previous.filter(|(_, previous)| !previous.can_precede(header)) {
            return Err(self.history.report_fork(index));
        }
        match next {
            Some((_, next)) if next.checkpoint == header.checkpoint => Ok(()),
            Some((next_index, next)) if next_index > index && header.can_precede(&next) => Ok(()),
            Some((next_index, _)) if index <= self.history.get_snapshot_index() => {
                Err(self.history.report_fork(next_index))
            }
            Some((next_index, _)) => {
                tracing::warn!(%next_index, "removing the records that the chain has abandoned");
                self.remove_records_from(next_index)
            }
            None => Ok(()),
        }
    }

    /// Returns whether the record that `certificate` signs is stored.
    pub fn has_signed_record(&self, certificate: &Certificate) -> Result<bool> {
        let header = HEADERS.open_mut(&self.transaction)?.find_value(certificate.index)?;
        Ok(header.is_some_and(|header| header.checkpoint.compute_digest() == certificate.digest))
    }

    /// Removes the records and certificates from `index` on.
    pub fn remove_records_from(&mut self, index: CheckpointIndex) -> Result<()> {
        let transaction = &self.transaction;
        // A challenge that the remaining records do not cover can get other terms.
        let last = HEADERS.open_mut(transaction)?.iter_rows(..index)?.next_back().transpose()?;
        let challenge_count = last.map_or(0, |(_, header)| header.checkpoint.challenge_count);
        EXTENTS.open_mut(transaction)?.remove_rows_from((challenge_count, 0))?;
        let first = HEADERS.open_mut(transaction)?.iter_rows(index..)?.next().transpose()?;
        let Some((_, Header { checkpoint, slashes })) = first else { return Ok(()) };

        let mut runs = RUNS.open_mut(transaction)?;
        runs.remove_rows_from(index)?;
        let last_run = runs.iter_rows(..)?.next_back().transpose()?;
        if let Some((first, last)) = last_run {
            runs.insert_row(first, &last.min(index - 1))?;
        }
        HEADERS.open_mut(transaction)?.remove_rows_from(index)?;
        CERTIFICATES.open_mut(transaction)?.remove_rows_from(index)?;
        TIMINGS.open_mut(transaction)?.remove_rows_from(index)?;
        VERDICTS.open_mut(transaction)?.remove_rows_from((index, 0))?;
        DETAILS.open_mut(transaction)?.remove_rows_from((index, 0))?;
        let period = checkpoint.closed_period.map_or(checkpoint.period, |closed| closed.period);
        CLOSED_PERIODS.open_mut(transaction)?.remove_rows_from(period)?;
        let challenge = checkpoint.closed_challenge_start.0;
        CLOSED_CHALLENGES.open_mut(transaction)?.remove_rows_from(challenge)?;
        MISSED_CHALLENGES.open_mut(transaction)?.remove_rows_from(challenge)?;
        CHALLENGED_SLOTS.open_mut(transaction)?.remove_rows_from(challenge)?;
        CHALLENGE_CUSTOMERS.open_mut(transaction)?.remove_rows_from(challenge)?;

        self.remove_events(checkpoint.get_event_range().start)?;

        let mut slashed_slots = SLASHED_SLOTS.open_mut(transaction)?;
        let mut provider_slashes = PROVIDER_SLASHES.open_mut(transaction)?;
        self.remove_entries(slashes.start, |row: &[Slash]| {
            for slash in row {
                let bucket = slash.slot.0 / SLOTS_PER_BUCKET;
                slashed_slots.remove_row((slash.period, bucket, get_last_sequence(row)))?;
                provider_slashes.remove_row((slash.provider.0, slash.sequence))?;
            }
            Ok(())
        })
    }
}

/// Checks that the stored checkpoints can be of one hash chain. The error names the newest that is not.
pub(super) fn check_links(transaction: &ReadTransaction) -> Result<()> {
    if transaction.list_tables()?.next().is_none() {
        return Ok(());
    }
    let mut next: Option<Header> = None;
    for row in HEADERS.open(transaction)?.iter_rows(..)?.rev() {
        let (index, header) = row?;
        if next.is_some_and(|next| !header.can_precede(&next)) {
            return Err(HistoryError::Fork(index));
        }
        next = Some(header);
    }
    Ok(())
}

/// Runs [`check_links`] once for each database, because earlier releases checked no insert.
pub(super) fn check_inherited_links(database: &Database) -> Result<()> {
    let transaction = database.begin_read()?;
    let tables = Vec::from_iter(transaction.list_tables()?);
    // A new database gets all its tables in one later transaction.
    if !tables.is_empty() && tables.iter().all(|table| table.name() != LINKS_CHECKED.name()) {
        check_links(&transaction)?;
        let mut transaction = database.begin_write()?;
        transaction.set_quick_repair(true);
        transaction.open_table(LINKS_CHECKED)?;
        transaction.commit()?;
    }
    Ok(())
}

#[cfg(test)]
impl super::History {
    /// Leaves what an earlier release could: `checkpoint` among the records of another history.
    pub(crate) fn overwrite_checkpoint(&self, checkpoint: proofledger_types::Checkpoint) {
        let writer = self.begin_write().unwrap();
        let (index, mut headers) =
            (checkpoint.index, HEADERS.open_mut(&writer.transaction).unwrap());
        let header = Header { checkpoint, ..headers.get_value(index).unwrap() };
        headers.insert_row(index, &header).unwrap();
        drop(headers);
        writer.transaction.delete_table(LINKS_CHECKED).unwrap();
        writer.commit_durably().unwrap();
    }
}
