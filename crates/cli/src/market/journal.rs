//! The record of what the market key has signed, from which a repeated command resumes.
//!
//! A batch is synced to disk before it is signed, and stays there until the fate of each of its
//! operations is known. So a row never has two sequence numbers that could both still apply.

use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use proofledger_types::{Digest, MarketOperation, files};
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u32 = 1;
/// The oldest runs beyond this count are forgotten.
const MAX_RUN_COUNT: usize = 4096;
const MAX_IDEMPOTENCY_KEY_BYTES: usize = 256;

/// What a second application of an operation does.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperationKind {
    /// It pays again, unless the ledger still has its reference.
    Deposit,
    /// It needs a new identifier.
    Creation,
    /// It sets the same state, or undoes what another command has set since.
    Update,
}

/// What identifies the input of a command.
#[derive(Clone, Serialize, Deserialize)]
pub struct Source {
    pub kind: OperationKind,
    pub idempotency_key: Option<String>,
    /// The digest of the CSV file.
    pub file_digest: Option<Digest>,
    /// Its absolute path, until another file takes that.
    pub path: Option<String>,
    pub rows_digest: Digest,
}

/// The progress of one input, over all the commands that were given it.
#[derive(Serialize, Deserialize)]
pub struct Run {
    pub source: Source,
    /// The indexes of the applied rows, in the order of their application.
    pub applied_ranges: Vec<Range<usize>>,
    /// The hash chain over the digests of those rows.
    pub applied_digest: Digest,
    /// Those of them that the ledger had credited for a command with another journal.
    #[serde(default)]
    pub duplicate_count: usize,
    pub first_sequence: Option<u64>,
    pub last_applied: Option<PlannedOperation>,
    /// A command has printed its success.
    pub is_reported: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct PlannedOperation {
    pub operation: MarketOperation,
    pub sequence: u64,
    /// The CSV row, if any.
    pub row_number: Option<u64>,
    /// The position among the rows of the input, and the digest of that row.
    pub row_index: usize,
    pub row_digest: Digest,
}

#[derive(Default, Serialize, Deserialize)]
pub struct JournalState {
    version: u32,
    /// From the oldest to the newest.
    pub runs: Vec<Run>,
    /// The operations of the newest run that may be signed, and whose results are not recorded.
    pub batch: Vec<PlannedOperation>,
}

/// Holds the lock that serializes the market commands of one key.
pub struct Journal {
    pub path: PathBuf,
    pub state: JournalState,
    directory: File,
}

/// An empty name is refused, because an unset shell variable would give it to every command.
pub fn parse_idempotency_key(text: &str) -> Result<String> {
    ensure!(
        (1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&text.len()),
        "it has {} bytes, expected 1 to {MAX_IDEMPOTENCY_KEY_BYTES}",
        text.len()
    );
    Ok(text.into())
}

pub fn extend_hash_chain(chain: Digest, row_digest: Digest) -> Digest {
    Digest::hash_value("proofledger/v1/market-journal", &(chain, row_digest))
}

impl Run {
    pub fn new(source: Source) -> Self {
        Self {
            source,
            applied_ranges: Vec::new(),
            applied_digest: Digest::default(),
            duplicate_count: 0,
            first_sequence: None,
            last_applied: None,
            is_reported: false,
        }
    }

    pub fn iter_applied_indexes(&self) -> impl Iterator<Item = usize> {
        self.applied_ranges.iter().cloned().flatten()
    }

    pub fn count_applied_rows(&self) -> usize {
        self.applied_ranges.iter().map(Range::len).sum()
    }

    pub fn record_applied(&mut self, planned: &PlannedOperation) {
        match self.applied_ranges.last_mut() {
            Some(range) if range.end == planned.row_index => range.end += 1,
            _ => self.applied_ranges.push(planned.row_index..planned.row_index + 1),
        }
        self.applied_digest = extend_hash_chain(self.applied_digest, planned.row_digest);
        self.first_sequence.get_or_insert(planned.sequence);
        self.last_applied = Some(planned.clone());
    }

    /// Returns whether the record must outlast other commands, to prevent a second application.
    fn is_needed(&self) -> bool {
        let Source { kind, idempotency_key, file_digest, .. } = &self.source;
        let is_guarded = match self.is_reported {
            true => *kind == OperationKind::Deposit && file_digest.is_some(),
            // After another command, the same options are a deliberate update.
            false => *kind != OperationKind::Update || file_digest.is_some(),
        };
        self.last_applied.is_some() && (is_guarded || idempotency_key.is_some())
    }
}

impl Journal {
    /// Creates `directory` if needed, and waits until no other command uses it.
    pub fn open(directory: &Path, chain_id: Digest) -> Result<Self> {
        let lock_directory = || {
            fs::create_dir_all(directory)?;
            File::open(directory.join(".."))?.sync_all()?;
            let handle = File::open(directory)?;
            if let Err(TryLockError::WouldBlock) = handle.try_lock() {
                print_diagnostic!("Waiting for another market command to end");
            }
            handle.lock().map(|()| handle)
        };
        let handle = lock_directory()
            .with_context(|| format!("cannot use {} (--journal-directory)", directory.display()))?;
        let path = directory.join(format!("{chain_id}.json"));
        let state: JournalState = match files::read_json(&path) {
            Err(error) if error.cause.kind() == ErrorKind::NotFound => {
                JournalState { version: FORMAT_VERSION, ..Default::default() }
            }
            result => result.context("cannot read the journal")?,
        };
        let (version, name) = (state.version, path.display());
        ensure!(
            version == FORMAT_VERSION,
            "{name} has format version {version}, expected {FORMAT_VERSION}"
        );
        ensure!(
            state.batch.is_empty() || !state.runs.is_empty(),
            "{name} has a batch without a run"
        );
        Ok(Self { path, state, directory: handle })
    }

    /// Returns the run that the command is working on.
    pub fn get_newest_run(&mut self) -> &mut Run {
        self.state.runs.last_mut().expect("a run has started")
    }

    /// Makes `run` the newest one.
    pub fn push_run(&mut self, run: Run) {
        let runs = &mut self.state.runs;
        runs.retain(Run::is_needed);
        runs.drain(..(runs.len() + 1).saturating_sub(MAX_RUN_COUNT));
        runs.push(run);
    }

    pub fn record_report(&mut self) -> Result<()> {
        self.get_newest_run().is_reported = true;
        self.state.runs.retain(Run::is_needed);
        self.write_state()
    }

    /// Replaces the file atomically and durably.
    pub fn write_state(&self) -> Result<()> {
        let replace_file = || {
            let temporary_path = self.path.with_extension("tmp");
            let mut file = File::create(&temporary_path)?;
            file.write_all(&serde_json::to_vec(&self.state)?)?;
            file.sync_all()?;
            fs::rename(temporary_path, &self.path)?;
            self.directory.sync_all()
        };
        replace_file().with_context(|| format!("cannot write {}", self.path.display()))
    }
}

#[cfg(test)]
mod tests {
    use proofledger_types::{Amount, ProviderId};

    use super::super::session::OPERATIONS_PER_BATCH;
    use super::*;

    fn plan_deposit(sequence: u64) -> PlannedOperation {
        let (provider, amount) = (ProviderId(u32::MAX), Amount(u64::MAX));
        let operation = MarketOperation::AddCollateral { provider, amount };
        let (row_number, row_digest) = (Some(u64::MAX), Digest::default());
        PlannedOperation { operation, sequence, row_number, row_index: 0, row_digest }
    }

    #[test]
    fn idempotency_key_is_limited_in_bytes() {
        let is_valid = |text: &str| parse_idempotency_key(text).is_ok();
        assert_eq!(
            [0, 1, 128, 129].map(|count| is_valid(&"é".repeat(count))),
            [false, true, true, false]
        );
    }

    /// Every run has the longest name and the longest path of Linux.
    #[test]
    fn full_journal_keeps_the_newest_runs_within_24_mib() {
        let directory = tempfile::TempDir::new().unwrap();
        let mut journal = Journal::open(directory.path(), Digest::default()).unwrap();
        for sequence in 0..MAX_RUN_COUNT as u64 + 10 {
            journal.push_run(Run::new(Source {
                kind: OperationKind::Deposit,
                idempotency_key: Some(format!("{sequence:MAX_IDEMPOTENCY_KEY_BYTES$}")),
                file_digest: Some(Digest::default()),
                path: Some("x".repeat(4096)),
                rows_digest: Digest::default(),
            }));
            journal.get_newest_run().record_applied(&plan_deposit(sequence));
        }
        journal.state.batch = vec![plan_deposit(u64::MAX); OPERATIONS_PER_BATCH];
        journal.record_report().unwrap();
        assert!(journal.path.metadata().unwrap().len() <= 24 << 20);
        drop(journal);
        let runs = Journal::open(directory.path(), Digest::default()).unwrap().state.runs;
        assert_eq!((runs.len(), runs[0].first_sequence), (MAX_RUN_COUNT, Some(10)));
    }
}
