//! The reads that backfill needs. A peer verifies what it gets, so these need no certificate.

use proofledger_types::{Certificate, Checkpoint, CheckpointIndex, CheckpointRecord};
use proofledger_validator::HistoryGap;

use super::schema::*;
use super::view::join_chunks;
use super::{History, Result};

impl History {
    /// Declares that the records through `checkpoint` are certified, whether or not they are stored.
    pub fn set_snapshot_checkpoint(&self, checkpoint: Checkpoint) {
        let current = &mut self.bounds.lock().snapshot_checkpoint;
        current.take_if(|current| current.index < checkpoint.index);
        current.get_or_insert(checkpoint);
    }

    pub fn read_checkpoint(
        &self,
        index: CheckpointIndex,
    ) -> Result<Option<(Checkpoint, Option<Certificate>)>> {
        let transaction = self.begin_read()?.transaction;
        let certificate = CERTIFICATES.open(&transaction)?.find_value(index)?;
        let header = HEADERS.open(&transaction)?.find_value(index)?;
        Ok(header.map(|header| (header.checkpoint, certificate)))
    }

    /// Returns the newest stored certificates, of which a log that is behind may reach only some.
    pub fn list_last_certificates(&self) -> Result<Vec<Certificate>> {
        const MAX_COUNT: usize = 1024;
        let transaction = self.begin_read()?.transaction;
        let table = CERTIFICATES.open(&transaction)?;
        table.iter_rows(..)?.rev().take(MAX_COUNT).map(|row| Ok(row?.1)).collect()
    }

    /// Returns 0 if no certificate is stored.
    pub(crate) fn find_last_certificate_index(&self) -> Result<CheckpointIndex> {
        let transaction = self.begin_read()?.transaction;
        let last_row = CERTIFICATES.open(&transaction)?.iter_rows(..)?.next_back();
        Ok(last_row.transpose()?.map_or(CheckpointIndex(0), |(index, _)| index))
    }

    pub fn read_record(&self, index: CheckpointIndex) -> Result<Option<CheckpointRecord>> {
        let view = self.begin_read()?;
        let Some(header) = HEADERS.open(&view.transaction)?.find_value(index)? else {
            return Ok(None);
        };
        let mut chunks = Vec::new();
        for row in VERDICTS.open(&view.transaction)?.iter_rows((index, 0)..=(index, u64::MAX))? {
            chunks.extend(row?.1.chunks);
        }
        Ok(Some(CheckpointRecord {
            details: view.read_details(&header.checkpoint)?,
            slashes: view.read_entries(header.slashes)?,
            events: view.read_entries(header.checkpoint.get_event_range())?,
            checkpoint: header.checkpoint,
            missing: join_chunks(chunks),
        }))
    }

    /// Returns the gaps among the records from 1 through the snapshot checkpoint.
    pub fn read_gaps(&self) -> Result<Vec<HistoryGap>> {
        let snapshot = self.bounds.lock().snapshot_checkpoint.clone();
        snapshot.map_or(Ok(Vec::new()), |snapshot| self.read_gaps_through(snapshot))
    }

    /// Like [`Self::read_gaps`], for a `snapshot` checkpoint that need not be certified yet.
    pub fn read_gaps_through(&self, snapshot: Checkpoint) -> Result<Vec<HistoryGap>> {
        let view = self.begin_read()?;
        let headers = HEADERS.open(&view.transaction)?;
        let (mut gaps, mut first_index) = (Vec::new(), CheckpointIndex(1));
        for run in RUNS.open(&view.transaction)?.iter_rows(..=snapshot.index)? {
            let (run_start, run_end) = run?;
            if first_index < run_start {
                let last_digest = headers.get_value(run_start)?.checkpoint.previous_digest;
                gaps.push(HistoryGap { first_index, last_index: run_start - 1, last_digest });
            }
            first_index = run_end + 1;
        }
        // The backfill of a record that contradicts the snapshot reveals the fork.
        let stored = headers.find_value(snapshot.index)?;
        if stored.is_none_or(|header| header.checkpoint != snapshot) {
            let first_index = first_index.min(snapshot.index);
            let (last_index, last_digest) = (snapshot.index, snapshot.compute_digest());
            gaps.push(HistoryGap { first_index, last_index, last_digest });
        }
        Ok(gaps)
    }
}
