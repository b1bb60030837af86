//! Finds the results that earlier commands have recorded for the rows of a request, and that the chain
//! still contains.

use std::collections::{BTreeSet, HashSet};

use anyhow::Result;
use proofledger_types::MarketOperation;

use super::batch::format_position;
use super::journal::{RowRecord, RowRecords, RowState, Run, get_new_identifier, index_records};
use super::operation_log::{Settlement, get_generation, open_log};
use super::request::Request;
use super::session::Session;

/// Why a run may be of a request, from the weakest reason to the strongest.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Match {
    Path,
    Rows,
    FileContents,
    IdempotencyKey,
}

/// A row that a release before 0.6.0 has applied, by its index, and its record without the key.
pub struct PositionedRow {
    pub index: usize,
    identifier: Option<u32>,
    end_sequence: u64,
}

pub struct ResumedRun {
    pub records: RowRecords,
    /// The slots that the run has created, and whose customers it has not set at once.
    pub created_slots: HashSet<u32>,
    /// A release before 0.6.0 has completed the run, so a row without a record had an existing slot.
    pub lacks_matches: bool,
}

impl Request {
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
        } else if own.has_same_rows(other) {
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

    /// Returns whether every row that a release before 0.6.0 has applied in `run` is unchanged and at
    /// its position.
    pub fn has_applied_rows_of(&self, run: &Run) -> bool {
        run.positions.matches_rows(|position| self.get_position_digest(position))
    }
}

impl Session {
    /// Removes those `items` whose operation the chain does not contain, as after `recover`.
    async fn remove_discarded<T>(
        &mut self,
        items: &mut Vec<T>,
        get_end_sequence: impl Fn(&T) -> u64,
    ) -> Result<()> {
        let current_generation = get_generation(self.next_sequence);
        items.retain(|item| get_end_sequence(item) <= self.next_sequence);
        let generations = items.iter().map(|item| get_generation(get_end_sequence(item)));
        let generations = BTreeSet::from_iter(generations.filter(|&it| it < current_generation));
        if generations.is_empty() {
            return Ok(());
        }
        let log = open_log(&mut self.connection, self.next_sequence).await?;
        for generation in generations {
            let kept_end = log.find_generation_end(generation).await?;
            items.retain(|item| {
                let end_sequence = get_end_sequence(item);
                get_generation(end_sequence) != generation || end_sequence <= kept_end
            });
        }
        Ok(())
    }

    /// Returns whether another operation has the sequence number of the last one of `run`. That takes a
    /// chain that was continued from a backup without `recover`. Fails if the log cannot decide `run`.
    async fn is_forked(&mut self, run: &Run) -> Result<bool> {
        ensure_coded!(
            run.unsettled_position.is_none(),
            UnknownResult,
            "an interrupted command has signed these operations from {}, and the event log begins \
             after them, with a migration. Compare the ledger with them, and apply what is missing \
             with a new --idempotency-key",
            run.unsettled_position.as_deref().unwrap_or_default()
        );
        let Some(last) = run.last_applied.as_ref().filter(|it| it.sequence < self.next_sequence)
        else {
            return Ok(false);
        };
        let log = open_log(&mut self.connection, self.next_sequence).await?;
        let logged = log.read_range(last.sequence..last.sequence + 1).await?;
        Ok(logged.settle_operation(last.sequence, &last.operation) == Settlement::Replaced)
    }

    fn report_lost_rows(&self, run: &Run) -> Result<()> {
        ensure_coded!(
            run.last_applied.as_ref().map(|last| last.sequence) == run.first_sequence,
            AmbiguousRepetition,
            "an earlier command has applied this file up to {}, which the chain no longer contains, \
             as after `recover`; find the missing rows, and save them under another name. {} has \
             the record",
            run.last_applied.as_ref().map(format_position).unwrap_or_default(),
            self.journal.path.display()
        );
        Ok(())
    }

    /// Returns the records of `run` that hold in the chain, from the oldest to the newest.
    pub async fn load_records(&mut self, run: &Run) -> Result<Vec<RowRecord>> {
        if self.is_forked(run).await? {
            return self.report_lost_rows(run).map(|()| Vec::new());
        }
        let mut records = self.journal.read_records(run)?;
        self.remove_discarded(&mut records, |record| record.end_sequence).await?;
        Ok(records)
    }

    /// Returns the rows that a release before 0.6.0 has applied in `run`, and that the chain contains.
    pub async fn load_positions(&mut self, run: &Run) -> Result<Vec<PositionedRow>> {
        if self.is_forked(run).await? {
            return self.report_lost_rows(run).map(|()| Vec::new());
        }
        let Some(last) = &run.last_applied else { return Ok(Vec::new()) };
        let (first_sequence, row_count) =
            (run.first_sequence.unwrap_or(last.sequence), run.positions.count_rows());
        // Such a run has only its first and last sequence number. The rows between count as the last.
        let is_consecutive = last.sequence + 1 == first_sequence + row_count as u64;
        let rows =
            run.positions.iter_rows().zip(first_sequence..).map(|((index, id), sequence)| {
                let is_known = is_consecutive || sequence == first_sequence;
                let mut operation =
                    Some(last.operation.clone()).filter(|_| index == last.row_index);
                let identifier = id.or(operation.as_mut().and_then(get_new_identifier).copied());
                let end_sequence = 1 + if is_known { sequence } else { last.sequence };
                PositionedRow { index, identifier, end_sequence }
            });
        let mut rows = Vec::from_iter(rows);
        self.remove_discarded(&mut rows, |row| row.end_sequence).await?;
        if !is_consecutive && (1..row_count).contains(&rows.len()) {
            self.report_lost_rows(run)?;
        }
        Ok(rows)
    }

    /// Returns the records of `run` that hold, or `None` if `request` lacks one of their rows.
    async fn load_own_records(
        &mut self,
        request: &Request,
        run: &Run,
    ) -> Result<Option<Vec<RowRecord>>> {
        if run.record_file.is_some() {
            let (records, keys) = (self.load_records(run).await?, request.list_keys());
            let has_rows = index_records(&records).keys().all(|key| keys.contains(key));
            return Ok(has_rows.then_some(records));
        }
        let rows = self.load_positions(run).await?;
        if !rows.is_empty() && !request.has_applied_rows_of(run) {
            return Ok(None);
        }
        let mut records = Vec::new();
        for PositionedRow { index, identifier, end_sequence } in rows {
            if let Some(merged) = request.merged_rows.get(index) {
                let keys = merged.row_indexes.iter().map(|&index| request.rows[index].key);
                records.extend(
                    keys.map(|key| RowRecord { end_sequence, ..RowRecord::new(key, None) }),
                );
                continue;
            }
            let row = &request.rows[index];
            let value =
                match run.last_applied.as_ref().map(|last| (last.row_index, &last.operation)) {
                    Some((last, MarketOperation::SetQuota { extent_quota, .. }))
                        if last == index =>
                    {
                        Some(*extent_quota)
                    }
                    _ => identifier,
                };
            // A recovery can have discarded the customer, whose sequence number is not recorded.
            let is_labeled = row.customer.zip(value).is_none()
                || run.is_reported
                    && get_generation(end_sequence) == get_generation(self.next_sequence);
            let state = if is_labeled { RowState::Complete } else { RowState::Unlabeled };
            records.push(RowRecord { state, end_sequence, ..RowRecord::new(row.key, value) });
        }
        Ok(Some(records))
    }

    /// Adds the slots that other runs have recorded for the rows of an `assign` file without a name:
    /// the runs with the same rows, and the newest one with the same path.
    async fn inherit_records(
        &mut self,
        request: &Request,
        records: &mut Vec<RowRecord>,
    ) -> Result<()> {
        let own = &request.source;
        let runs = self.journal.state.runs.iter().rev().filter(|run| run.source.has_orders);
        let path_index = runs.clone().position(|run| run.source.path == own.path);
        let runs = runs
            .enumerate()
            .filter(|&(index, run)| Some(index) == path_index || run.source.has_same_rows(own));
        let mut missing_keys = request.list_keys();
        records.iter().for_each(|record| _ = missing_keys.remove(&record.key));
        for run in Vec::from_iter(runs.map(|(_, run)| run.clone())) {
            let has_missing_row = |record: &RowRecord| missing_keys.contains(&record.key);
            if missing_keys.is_empty()
                || !self.journal.read_records(&run)?.iter().any(has_missing_row)
            {
                continue;
            }
            let mut inherited = self.load_records(&run).await?;
            inherited.retain(has_missing_row);
            for record in &mut inherited {
                record.is_matched |= run.is_reported || run.source.idempotency_key.is_some();
                missing_keys.remove(&record.key);
            }
            records.append(&mut inherited);
        }
        Ok(())
    }

    /// Makes the run of `request` the newest one. The journal must have no batch.
    pub async fn start_run(&mut self, request: &Request) -> Result<ResumedRun> {
        let source = &request.source;
        self.journal.state.runs.retain(Run::has_results);
        let (mut run, mut records) = (Run::new(source.clone()), Vec::new());
        let mut lacks_matches = false;
        if let Some(index) = request.find_run(&self.journal.state.runs) {
            let earlier = self.journal.state.runs[index].clone();
            let has_same_rows = earlier.source.has_same_rows(source);
            let own_records = self.load_own_records(request, &earlier).await?;
            match own_records.filter(|it| !earlier.is_reported || has_same_rows || it.is_empty()) {
                Some(own_records) => {
                    records = own_records;
                    lacks_matches = earlier.is_reported
                        && earlier.record_file.is_none()
                        && records.len() == earlier.positions.count_rows();
                    self.journal.state.runs.remove(index);
                    run = earlier.continue_with(source.clone(), &records);
                }
                None => ensure_coded!(
                    source.idempotency_key.is_none(),
                    IdempotencyKeyReused,
                    "--idempotency-key has been used for other operations"
                ),
            }
        } else {
            let is_unfinished = |run: &Run| {
                !run.is_reported
                    && run.source.idempotency_key.is_none()
                    && run.unsettled_position.is_none()
                    && request.has_same_file(run)
            };
            ensure_coded!(
                !self.journal.state.runs.iter().any(is_unfinished),
                AmbiguousRepetition,
                "an unfinished command without --idempotency-key has applied rows of this file; \
                 run that one again first"
            );
        }
        if source.has_orders && source.idempotency_key.is_none() {
            self.inherit_records(request, &mut records).await?;
        }
        self.journal.supersede_runs(source);
        self.journal.push_run(run);
        self.journal.append_records(&records)?;
        let created = records.iter().filter(|it| !it.is_matched && it.state == RowState::Unlabeled);
        let created_slots = created.filter_map(|record| record.value).collect();
        Ok(ResumedRun { records: index_records(&records), created_slots, lacks_matches })
    }
}
