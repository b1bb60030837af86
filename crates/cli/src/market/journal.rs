//! The record of what the market key has signed, from which a repeated command resumes.
//!
//! A batch is synced to disk before it is signed, and stays there until the fate of each of its
//! operations is known. So a row never has two sequence numbers that could both still apply.

use std::collections::HashSet;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use proofledger_directory::{LockedDirectory, create_directory, replace_file};
use proofledger_types::{Digest, MarketOperation, files};
use serde::{Deserialize, Serialize};

use super::created::CreatedIdentifiers;

const FORMAT_VERSION: u32 = 1;
/// The oldest runs beyond this count are forgotten.
const MAX_RUN_COUNT: usize = 4096;
const MAX_IDEMPOTENCY_KEY_BYTES: usize = 256;

/// Returns the directory of the journal for the key file at `key_path`.
pub fn get_default_directory(key_path: &Path) -> PathBuf {
    key_path.canonicalize().unwrap_or_else(|_| key_path.into()).with_added_extension("journal")
}

/// What a second application of an operation does.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperationKind {
    /// It pays again. Releases before 0.5.0 gave this kind to files and named deposits too.
    Deposit,
    /// Nothing, because the ledger has its reference.
    Payment,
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
    /// The identifiers that those rows created, in the same order. Releases before 0.5.0 omit them.
    #[serde(default)]
    pub identifier_ranges: Vec<Range<usize>>,
    /// The payments of the input that were credited before this run.
    #[serde(default)]
    pub credited_count: usize,
    /// Every row is a payment with a reference, so the name identifies none of them.
    #[serde(default)]
    pub has_only_references: bool,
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
    /// Releases before 0.5.0 omit it.
    #[serde(default)]
    pub created: CreatedIdentifiers,
}

/// Holds the lock that serializes the market commands of one key.
pub struct Journal {
    /// For messages. Another file can take this path.
    pub path: PathBuf,
    pub state: JournalState,
    directory: LockedDirectory,
    /// The file in `directory`, wherever that moves.
    locked_path: PathBuf,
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

fn push_value(ranges: &mut Vec<Range<usize>>, value: usize) {
    match ranges.last_mut() {
        Some(range) if range.end == value => range.end += 1,
        _ => ranges.push(value..value + 1),
    }
}

/// Returns the identifier of the provider, customer or slot that `operation` creates.
pub fn get_new_identifier(operation: &mut MarketOperation) -> Option<&mut u32> {
    match operation {
        MarketOperation::RegisterProvider { provider, .. } => Some(&mut provider.0),
        MarketOperation::RegisterCustomer { customer, .. } => Some(&mut customer.0),
        MarketOperation::AssignSlot { slot, .. } => Some(&mut slot.0),
        _ => None,
    }
}

impl Run {
    pub fn new(source: Source) -> Self {
        Self {
            source,
            applied_ranges: Vec::new(),
            applied_digest: Digest::default(),
            identifier_ranges: Vec::new(),
            credited_count: 0,
            has_only_references: false,
            first_sequence: None,
            last_applied: None,
            is_reported: false,
        }
    }

    pub fn iter_applied_indexes(&self) -> impl Iterator<Item = usize> {
        self.applied_ranges.iter().cloned().flatten()
    }

    /// Iterates over the index of each applied row, with the identifier that it created if that is recorded.
    pub fn iter_applied_rows(&self) -> impl Iterator<Item = (usize, Option<u32>)> {
        let identifiers = self.identifier_ranges.iter().cloned().flatten();
        let unrecorded_count = self.count_applied_rows() - identifiers.clone().count();
        let identifiers = identifiers.map(|identifier| Some(identifier as u32));
        self.iter_applied_indexes()
            .zip(std::iter::repeat_n(None, unrecorded_count).chain(identifiers))
    }

    pub fn count_applied_rows(&self) -> usize {
        self.applied_ranges.iter().map(Range::len).sum()
    }

    pub fn record_applied(&mut self, planned: &PlannedOperation) {
        // The customers that `assign` sets are no rows of their own, and setting one again is harmless.
        if self.source.kind == OperationKind::Creation
            && matches!(planned.operation, MarketOperation::SetSlotCustomer { .. })
        {
            return;
        }
        push_value(&mut self.applied_ranges, planned.row_index);
        if let Some(identifier) = get_new_identifier(&mut planned.operation.clone()) {
            push_value(&mut self.identifier_ranges, *identifier as usize);
        }
        self.applied_digest = extend_hash_chain(self.applied_digest, planned.row_digest);
        self.first_sequence.get_or_insert(planned.sequence);
        self.last_applied = Some(planned.clone());
    }

    /// Returns whether the record must outlast other commands, to prevent a second application.
    fn is_needed(&self) -> bool {
        let Source { kind, idempotency_key, file_digest, .. } = &self.source;
        let is_guarded = match kind {
            OperationKind::Payment => false,
            // Only the journal may know which rows of a file an earlier release has credited.
            OperationKind::Deposit => !self.is_reported || file_digest.is_some(),
            OperationKind::Creation => !self.is_reported,
            // After another command, the same options are a deliberate update.
            OperationKind::Update => !self.is_reported && file_digest.is_some(),
        };
        self.last_applied.is_some() && (is_guarded || idempotency_key.is_some())
    }
}

impl Journal {
    /// Creates `directory` if needed, and waits until no other command uses it.
    pub fn open(directory: &Path, chain_id: Digest) -> Result<Self> {
        let lock_directory = || {
            create_directory(directory)?;
            LockedDirectory::try_lock(directory).or_else(|error| {
                if error.kind() != ErrorKind::WouldBlock {
                    return Err(error);
                }
                print_diagnostic!("Waiting for another market command to end");
                LockedDirectory::lock(directory)
            })
        };
        let locked_directory = lock_directory()
            .with_context(|| format!("cannot use {} (--journal-directory)", directory.display()))?;
        let file_name = format!("{chain_id}.json");
        let (path, locked_path) =
            (directory.join(&file_name), locked_directory.path().join(file_name));
        let state: JournalState = match files::read_json(&locked_path) {
            Err(error) if error.cause.kind() == ErrorKind::NotFound => {
                JournalState { version: FORMAT_VERSION, ..Default::default() }
            }
            result => (result.map_err(|error| error.cause))
                .with_context(|| format!("cannot read the journal {}", path.display()))?,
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
        Ok(Self { path, state, directory: locked_directory, locked_path })
    }

    /// Returns the run that the command is working on.
    pub fn get_newest_run(&mut self) -> &mut Run {
        self.state.runs.last_mut().expect("a run has started")
    }

    /// Keeps only the newest run of payments with each name, which counts those of the older ones.
    fn remove_unneeded_runs(&mut self) {
        let (runs, mut names) = (&mut self.state.runs, HashSet::new());
        runs.reverse();
        runs.retain(|run| {
            run.is_needed()
                && (run.source.kind != OperationKind::Payment
                    || names.insert(run.source.idempotency_key.clone()))
        });
        runs.reverse();
    }

    /// Makes `run` the newest one.
    pub fn push_run(&mut self, run: Run) {
        self.remove_unneeded_runs();
        let runs = &mut self.state.runs;
        runs.drain(..(runs.len() + 1).saturating_sub(MAX_RUN_COUNT));
        runs.push(run);
    }

    pub fn record_report(&mut self) -> Result<()> {
        self.get_newest_run().is_reported = true;
        self.remove_unneeded_runs();
        self.write_state()
    }

    /// Replaces the file atomically and durably. Fails unless the next command will find it.
    pub fn write_state(&self) -> Result<()> {
        let write_file = || {
            self.directory.verify_location()?;
            replace_file(&self.locked_path, &serde_json::to_vec(&self.state)?)?;
            self.directory.verify_location()
        };
        write_file().with_context(|| format!("cannot write {}", self.path.display()))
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
                kind: OperationKind::Payment,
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
