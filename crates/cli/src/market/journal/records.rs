//! The result of each row, under the identity of that row.
//!
//! A run appends its records to a file of its own. The journal holds the length of that file, so
//! replacing the journal commits the appended records together with the removal of their batch.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{CustomerId, Digest, encode};
use serde::{Deserialize, Serialize};

use super::{Journal, Run};

/// The identity of a row, which does not depend on its position in the file.
#[derive(
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct RowKey([u8; 16]);

impl From<Digest> for RowKey {
    fn from(digest: Digest) -> Self {
        Self(digest.0.as_chunks().0[0])
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "snake_case")]
pub enum RowState {
    Complete,
    /// The slot exists, and the operation that sets its customer is not applied.
    Unlabeled,
    /// The row's operation has overwritten this customer, which a concurrent command had set.
    OverwroteCustomer(CustomerId),
    /// The slot has got its customer after a concurrent command has set that of another slot.
    Contested,
    /// The row's operation has overwritten this `extent_quota`, which a concurrent command had set.
    OverwroteQuota(u32),
    /// The row has no result, because a concurrent command has taken its slot or may have fulfilled it.
    Pending,
}

/// It replaces the earlier records with its key.
#[derive(Clone, Copy, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct RowRecord {
    pub key: RowKey,
    pub state: RowState,
    /// The identifier or the `extent_quota` that the row got. Releases before 0.5.0 recorded none.
    pub value: Option<u32>,
    /// The slot existed before the run.
    pub is_matched: bool,
    /// The record holds in each history that has the market operation before this sequence number.
    pub end_sequence: u64,
}

impl RowRecord {
    pub fn new(key: RowKey, value: Option<u32>) -> Self {
        Self { key, state: RowState::Complete, value, is_matched: false, end_sequence: 0 }
    }
}

/// The newest record of each row that has a result.
pub type RowRecords = HashMap<RowKey, RowRecord>;

pub fn index_records(records: &[RowRecord]) -> RowRecords {
    let mut newest = RowRecords::from_iter(records.iter().map(|record| (record.key, *record)));
    newest.retain(|_, record| record.state != RowState::Pending);
    newest
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RecordFile {
    id: u64,
    /// Any further bytes are from an append that was not committed.
    pub byte_count: u64,
}

impl RecordFile {
    /// The file exists from its first record on.
    pub fn new() -> Self {
        Self { id: rand::random(), byte_count: 0 }
    }
}

impl Journal {
    fn get_record_path(&self, file: RecordFile) -> PathBuf {
        self.locked_path.with_extension(format!("{:016x}.rows", file.id))
    }

    /// Returns the records of `run`, from the oldest to the newest.
    pub fn read_records(&self, run: &Run) -> Result<Vec<RowRecord>> {
        let Some(file) = run.record_file.filter(|file| file.byte_count > 0) else {
            return Ok(Vec::new());
        };
        let read_file = || {
            let bytes = fs::read(self.get_record_path(file))?;
            let mut unread =
                bytes.get(..file.byte_count as usize).ok_or(io::ErrorKind::UnexpectedEof)?;
            let mut records = Vec::new();
            while !unread.is_empty() {
                records.push(BorshDeserialize::deserialize(&mut unread)?);
            }
            io::Result::Ok(records)
        };
        read_file().with_context(|| {
            format!("cannot read the file {:016x}.rows of {}", file.id, self.path.display())
        })
    }

    pub fn read_newest_records(&self) -> Result<RowRecords> {
        let run = self.state.runs.last().expect("a run has started");
        Ok(index_records(&self.read_records(run)?))
    }

    /// Adds `records` to the newest run. The next [`Self::write_state`] commits them.
    pub fn append_records(&mut self, records: &[RowRecord]) -> Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        let mut record_file = self.get_newest_run().record_file.unwrap_or_else(RecordFile::new);
        let bytes = Vec::from_iter(records.iter().flat_map(encode));
        let write_file = || {
            self.directory.verify_location()?;
            let path = self.get_record_path(record_file);
            let file = File::options().write(true).create(true).truncate(false).open(path)?;
            file.write_all_at(&bytes, record_file.byte_count)?;
            file.sync_all()?;
            self.directory.sync_entries()
        };
        write_file().with_context(|| format!("cannot write {}", self.path.display()))?;
        record_file.byte_count += bytes.len() as u64;
        self.get_newest_run().record_file = Some(record_file);
        Ok(())
    }

    /// Deletes this chain's record files that no run names. The journal must be on disk.
    pub(super) fn remove_unused_files(&self) -> io::Result<()> {
        let files = self.state.runs.iter().filter_map(|run| run.record_file);
        let used_paths = HashSet::<_>::from_iter(files.map(|file| self.get_record_path(file)));
        for entry in fs::read_dir(self.directory.path())? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "rows")
                && path.file_prefix() == self.locked_path.file_prefix()
                && !used_paths.contains(&path)
            {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }
}
