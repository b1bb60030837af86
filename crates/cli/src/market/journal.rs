//! The record of what the market key has signed, from which a repeated command resumes.
//!
//! A batch is synced to disk before it is signed, and stays there until the fate of each of its
//! operations is known. So a row never has two sequence numbers that could both still apply.

mod location;
mod positions;
mod records;

use std::collections::HashSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use proofledger_directory::{LockedDirectory, create_directory, replace_file};
use proofledger_types::{Digest, MarketOperation, files};
use serde::{Deserialize, Serialize};

pub use self::location::{
    find_directory, get_default_directory, has_journal, link_directory, register_directory,
};
use self::positions::RowPositions;
use self::records::RecordFile;
pub use self::records::{RowKey, RowRecord, RowRecords, RowState, index_records};
use super::created::CreatedIdentifiers;

/// Releases before 0.6.0 wrote version 1, which has no record files.
const FORMAT_VERSION: u32 = 2;
/// The oldest runs beyond this count, or beyond this size of their records, are forgotten.
const MAX_RUN_COUNT: usize = 4096;
const MAX_RECORD_BYTES: u64 = 1 << 30;
const MAX_IDEMPOTENCY_KEY_BYTES: usize = 256;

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
    /// It does not depend on the order of the rows. Releases before 0.6.0 omit it.
    pub keys_digest: Option<Digest>,
    /// It is an `assign` file with rows that an existing slot can fulfill.
    #[serde(default)]
    pub has_orders: bool,
}

impl Source {
    pub fn has_same_rows(&self, other: &Self) -> bool {
        match (self.keys_digest, other.keys_digest) {
            (Some(own), Some(other)) => own == other,
            _ => self.rows_digest == other.rows_digest,
        }
    }
}

/// The progress of one input, over all the commands that were given it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Run {
    pub source: Source,
    /// A run of a release before 0.6.0 has `positions` instead.
    pub record_file: Option<RecordFile>,
    #[serde(flatten)]
    pub positions: RowPositions,
    /// The first signed operation whose result the event log does not have.
    pub unsettled_position: Option<String>,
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
    /// The index among the rows of the input.
    pub row_index: usize,
    /// Only releases before 0.6.0 have set it, in place of `records`.
    pub row_digest: Option<Digest>,
    /// What the run records if the operation is applied.
    #[serde(default)]
    pub records: Vec<RowRecord>,
    /// It is the operation that its row states, and not the customer of that row's slot.
    #[serde(default)]
    pub is_row: bool,
    /// It writes a customer or a quota that was chosen by the one in the plan's state.
    #[serde(default)]
    pub is_conditional: bool,
}

impl PlannedOperation {
    /// Returns an operation without a row. Its batch gives it a sequence number.
    pub fn new(operation: MarketOperation) -> Self {
        Self {
            operation,
            sequence: 0,
            row_number: None,
            row_index: 0,
            row_digest: None,
            records: Vec::new(),
            is_row: false,
            is_conditional: false,
        }
    }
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
            record_file: Some(RecordFile::new()),
            positions: RowPositions::default(),
            unsettled_position: None,
            has_only_references: false,
            first_sequence: None,
            last_applied: None,
            is_reported: false,
        }
    }

    /// Returns the successor of this run for an edited `source`. It needs `records`, which are those of
    /// this run that still hold, to be appended.
    pub fn continue_with(self, source: Source, records: &[RowRecord]) -> Self {
        let end_sequences = HashSet::<_>::from_iter(records.iter().map(|it| it.end_sequence));
        Self {
            first_sequence: self.first_sequence.filter(|_| !records.is_empty()),
            last_applied: self.last_applied.filter(|it| end_sequences.contains(&(it.sequence + 1))),
            is_reported: self.is_reported,
            has_only_references: self.has_only_references,
            ..Self::new(source)
        }
    }

    pub fn record_operation(&mut self, planned: &PlannedOperation) {
        self.first_sequence.get_or_insert(planned.sequence);
        self.last_applied = Some(PlannedOperation { records: Vec::new(), ..planned.clone() });
    }

    fn count_record_bytes(&self) -> u64 {
        self.record_file.map_or(0, |file| file.byte_count)
    }

    pub fn has_results(&self) -> bool {
        self.last_applied.is_some()
            || self.unsettled_position.is_some()
            || self.count_record_bytes() > 0
    }

    /// Returns whether the run only remembers the slots of a completed `assign` file without a name.
    fn is_completed_order(&self) -> bool {
        self.source.has_orders && self.is_reported && self.source.idempotency_key.is_none()
    }

    /// Returns whether the record must outlast other commands, to prevent a second application.
    fn is_needed(&self) -> bool {
        let Source { kind, idempotency_key, file_digest, .. } = &self.source;
        let is_guarded = match kind {
            OperationKind::Payment => false,
            // Only the journal may know which rows of a file an earlier release has credited.
            OperationKind::Deposit => !self.is_reported || file_digest.is_some(),
            OperationKind::Creation => !self.is_reported || self.source.has_orders,
            // After another command, the same options are a deliberate update.
            OperationKind::Update => !self.is_reported && file_digest.is_some(),
        };
        self.has_results() && (is_guarded || idempotency_key.is_some())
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
        let file_name = location::get_file_name(chain_id);
        let (path, locked_path) =
            (directory.join(&file_name), locked_directory.path().join(file_name));
        let mut state: JournalState = match files::read_json(&locked_path) {
            Err(error) if error.cause.kind() == ErrorKind::NotFound => {
                JournalState { version: FORMAT_VERSION, ..Default::default() }
            }
            result => (result.map_err(|error| error.cause))
                .with_context(|| format!("cannot read the journal {}", path.display()))?,
        };
        let (version, name) = (state.version, path.display());
        ensure!(
            (1..=FORMAT_VERSION).contains(&version),
            "{name} has format version {version}, expected at most {FORMAT_VERSION}"
        );
        state.version = FORMAT_VERSION;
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

    /// Keeps only the newest run of payments with each name, and the newest completed run of each
    /// `assign` file. Those have the records of the older ones.
    fn remove_unneeded_runs(&mut self) {
        let (runs, mut names, mut files) = (&mut self.state.runs, HashSet::new(), HashSet::new());
        runs.reverse();
        runs.retain(|run| {
            let Source { kind, idempotency_key, file_digest, path, .. } = &run.source;
            run.is_needed()
                && (*kind != OperationKind::Payment || names.insert(idempotency_key.clone()))
                && (!run.is_completed_order() || files.insert((*file_digest, path.clone())))
        });
        runs.reverse();
    }

    /// Detaches the unfinished runs without a name from the path of `source`, which has replaced their
    /// file. An update is forgotten, because only a deliberate one can bring its rows back.
    pub fn supersede_runs(&mut self, source: &Source) {
        self.state.runs.retain_mut(|run| {
            let Source { kind, idempotency_key, path, .. } = &mut run.source;
            let is_superseded = !run.is_reported
                && idempotency_key.is_none()
                && path.is_some()
                && (*kind, &*path) == (source.kind, &source.path);
            path.take_if(|_| is_superseded);
            !is_superseded || *kind != OperationKind::Update
        });
    }

    /// Makes `run` the newest one. Names and unfinished commands are forgotten last.
    pub fn push_run(&mut self, run: Run) {
        self.remove_unneeded_runs();
        let runs = &mut self.state.runs;
        let mut byte_count: u64 = runs.iter().map(Run::count_record_bytes).sum();
        while runs.len() >= MAX_RUN_COUNT || byte_count > MAX_RECORD_BYTES {
            let index = runs.iter().position(Run::is_completed_order).unwrap_or(0);
            byte_count -= runs.remove(index).count_record_bytes();
        }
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
            self.remove_unused_files()?;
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
        let records = vec![RowRecord::new(Digest([255; 32]).into(), None)];
        let row_number = Some(u64::MAX);
        PlannedOperation { sequence, row_number, records, ..PlannedOperation::new(operation) }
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
                keys_digest: Some(Digest::default()),
                has_orders: false,
            }));
            journal.get_newest_run().record_operation(&plan_deposit(sequence));
        }
        journal.state.batch = vec![plan_deposit(u64::MAX); OPERATIONS_PER_BATCH];
        journal.record_report().unwrap();
        assert!(journal.path.metadata().unwrap().len() <= 24 << 20);
        drop(journal);
        let runs = Journal::open(directory.path(), Digest::default()).unwrap().state.runs;
        assert_eq!((runs.len(), runs[0].first_sequence), (MAX_RUN_COUNT, Some(10)));
    }
}
