//! An archive of the verdict history outside any validator, and its import into a data directory.
//!
//! It is a directory with a history database, and the handovers that its certificates need. Its reader
//! trusts neither: each record must be on the hash chain below a trusted digest.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use proofledger_directory::{
    LockedDirectory, create_directory, replace_file, resolve_display_path,
};
use proofledger_storage::{History, Storage};
use proofledger_types::{
    Certificate, Chain, Checkpoint, CheckpointIndex, CheckpointRecord, Handover, files,
};
use proofledger_validator::{ArchiveCommand, HistoryGap, Store};
use tempfile::TempDir;

use crate::NodeConfig;

/// It differs from a data directory's file, so that neither is taken for the other.
const DATABASE_FILE: &str = "archive.redb";
const HANDOVERS_FILE: &str = "handovers.json";
/// The index of the first checkpoint, if that is not 1.
const FIRST_INDEX_FILE: &str = "first-checkpoint.json";
/// An import syncs after this much.
const IMPORT_BATCH_BYTES: usize = 32 << 20;

pub struct HistoryArchive {
    /// It is dropped first, because closing the database writes to it.
    history: History,
    _repaired_copy: Option<TempDir>,
    directory: LockedDirectory,
}

fn lock_archive(
    path: &Path,
    lock_directory: fn(&Path) -> io::Result<LockedDirectory>,
) -> Result<LockedDirectory> {
    match lock_directory(path) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => bail!(
            "the archive {} is in use by another process, such as `history export --follow`",
            path.display()
        ),
        result => result.with_context(|| format!("cannot open {}", path.display())),
    }
}

fn lock_existing_archive(path: &Path) -> Result<LockedDirectory> {
    ensure!(
        path.join(DATABASE_FILE).exists(),
        "{} has no {DATABASE_FILE}, expected the output of `proofledger history export`",
        path.display()
    );
    lock_archive(path, LockedDirectory::try_lock_shared)
}

impl HistoryArchive {
    /// Opens the archive at `path` for writing, or creates an empty one. If the database was damaged, it
    /// is replaced with one that has its intact records, and the path of the damaged file is returned.
    pub fn create(path: &Path) -> Result<(Self, Option<PathBuf>)> {
        create_directory(path).with_context(|| format!("cannot create {}", path.display()))?;
        let directory = lock_archive(path, LockedDirectory::try_lock)?;
        let database_path = directory.path().join(DATABASE_FILE);
        let damaged_count = History::list_damaged_paths(&database_path).len();
        let history = History::open(&database_path)
            .with_context(|| format!("cannot open {}", path.join(DATABASE_FILE).display()))?;
        let damaged_paths = History::list_damaged_paths(&database_path);
        let damaged_path = damaged_paths.get(damaged_count).map(|path| resolve_display_path(path));
        Ok((Self { history, _repaired_copy: None, directory }, damaged_path))
    }

    /// Opens the archive at `path` without changing it, and fails if any of it is damaged.
    pub fn open(path: &Path) -> Result<Self> {
        let directory = lock_existing_archive(path)?;
        let history = History::open_read_only(&directory.path().join(DATABASE_FILE));
        let history = history.with_context(|| {
            format!(
                "{} or its checksum file is damaged or incomplete; `proofledger history export` keeps \
                 the intact records and fetches the others",
                path.join(DATABASE_FILE).display()
            )
        })?;
        Ok(Self { history, _repaired_copy: None, directory })
    }

    /// Like [`Self::open`], but reads the intact records of a damaged archive from a temporary copy below
    /// `scratch_directory`. Also returns whether it does.
    pub fn open_intact_records(path: &Path, scratch_directory: &Path) -> Result<(Self, bool)> {
        let directory = lock_existing_archive(path)?;
        if let Ok(history) = History::open_read_only(&directory.path().join(DATABASE_FILE)) {
            return Ok((Self { history, _repaired_copy: None, directory }, false));
        }
        let repair_copy = || {
            let copy = tempfile::tempdir_in(scratch_directory)?;
            for name in ["archive.checksums", "archive.checksums.suspect", DATABASE_FILE] {
                match fs::File::open(directory.path().join(name)) {
                    Err(error) if error.kind() == ErrorKind::NotFound => continue,
                    source => {
                        io::copy(&mut source?, &mut fs::File::create(copy.path().join(name))?)?
                    }
                };
            }
            anyhow::Ok((History::open(&copy.path().join(DATABASE_FILE))?, copy))
        };
        let (history, copy) = repair_copy().with_context(|| {
            format!("cannot repair a copy of {} in {}", path.display(), scratch_directory.display())
        })?;
        Ok((Self { history, _repaired_copy: Some(copy), directory }, true))
    }

    pub fn read_checkpoint(&self, index: CheckpointIndex) -> Result<Option<Checkpoint>> {
        Ok(self.history.read_checkpoint(index)?.map(|(checkpoint, _)| checkpoint))
    }

    pub fn read_first_index(&self) -> Result<CheckpointIndex> {
        let path = self.directory.location().join(FIRST_INDEX_FILE);
        Ok(if path.try_exists()? { files::read_json(&path)? } else { CheckpointIndex(1) })
    }

    /// Makes an empty archive start at `index`. Fails for one that starts elsewhere.
    pub fn set_first_index(&self, index: CheckpointIndex) -> Result<()> {
        let stored_index = self.read_first_index()?;
        if stored_index != index {
            ensure!(
                self.history.get_latest_checkpoint()?.is_none(),
                "the archive starts at checkpoint {stored_index}, not {index}; export to a new directory"
            );
            replace_file(
                &self.directory.path().join(FIRST_INDEX_FILE),
                &serde_json::to_vec(&index)?,
            )?;
        }
        Ok(())
    }

    /// Returns the end of the first unbroken range of certified checkpoints, or `None` if it is empty.
    /// The repair of a damaged page leaves a gap, which an export then fills.
    pub fn find_last_checkpoint(&self) -> Result<Option<Checkpoint>> {
        let Some(latest) = self.history.get_latest_checkpoint()? else { return Ok(None) };
        let gaps = self.history.read_gaps_through(latest.checkpoint.clone())?;
        let first_index = self.read_first_index()?;
        let gaps = gaps.iter().filter(|gap| gap.last_index >= first_index);
        match gaps.map(|gap| gap.first_index).min() {
            Some(index) => self.read_checkpoint(index - 1),
            None => Ok(Some(latest.checkpoint)),
        }
    }

    /// Durably adds verified `entries`, whose certificates are of epochs that `chain` knows.
    pub fn append_records(
        &self,
        chain: &Chain,
        entries: &[(CheckpointRecord, Option<Certificate>)],
    ) -> Result<()> {
        let handovers = Vec::from_iter(chain.iter_handovers());
        self.directory.verify_location()?;
        let path = self.directory.path().join(HANDOVERS_FILE);
        let text = serde_json::to_vec(&handovers)?;
        if fs::read(&path).ok().as_ref() != Some(&text) {
            replace_file(&path, &text).with_context(|| {
                format!("cannot write {}", resolve_display_path(&path).display())
            })?;
        }
        let mut writer = self.history.begin_write()?;
        for (record, certificate) in entries {
            writer.insert_record(record)?;
            certificate
                .iter()
                .try_for_each(|certificate| writer.insert_certificate(certificate))?;
        }
        Ok(writer.commit_durably()?)
    }

    /// Verifies every record from the genesis of `chain`, and returns the last checkpoint.
    pub fn verify_records(&self, chain: &Chain) -> Result<Checkpoint> {
        let latest = self.history.get_latest_checkpoint()?.context("the archive is empty")?;
        let path = self.directory.location().join(HANDOVERS_FILE);
        let handovers: Vec<Handover> = files::read_json(&path)?;
        chain
            .add_handovers(&handovers)
            .with_context(|| format!("{} is invalid", path.display()))?;
        let checkpoint = &latest.checkpoint;
        (chain.find_certifying_epoch(checkpoint.index).verify_checkpoint(&latest)).with_context(
            || format!("the certificate of checkpoint {} is invalid", checkpoint.index),
        )?;
        let (last_index, last_digest) = (checkpoint.index, checkpoint.compute_digest());
        let range = HistoryGap { first_index: self.read_first_index()?, last_index, last_digest };
        self.iter_verified(chain, range).try_for_each(|entry| entry.map(drop))?;
        Ok(latest.checkpoint)
    }

    /// Iterates over the records of `range`, newest first. The caller must stop at an error.
    fn iter_verified(
        &self,
        chain: &Chain,
        range: HistoryGap,
    ) -> impl Iterator<Item = Result<(CheckpointRecord, Option<Certificate>)>> {
        let mut digest = range.last_digest;
        (range.first_index.0..=range.last_index.0).rev().map(CheckpointIndex).map(move |index| {
            let stored = self.history.read_record(index)?.zip(self.history.read_checkpoint(index)?);
            let (record, (_, certificate)) = stored.with_context(|| {
                format!(
                    "the archive lacks checkpoint {index}; run `proofledger history export` again"
                )
            })?;
            ensure!(
                record.checkpoint.compute_digest() == digest,
                "checkpoint {index} of the archive is of another chain, or of an abandoned history"
            );
            record.verify_contents().with_context(|| format!("record {index} is altered"))?;
            if let Some(certificate) = &certificate {
                let is_valid = (certificate.index, certificate.digest) == (index, digest)
                    && chain.find_certifying_epoch(index).verify_certificate(certificate).is_ok();
                ensure!(is_valid, "the certificate of checkpoint {index} is invalid");
            }
            digest = record.checkpoint.previous_digest;
            Ok((record, certificate))
        })
    }

    /// Fills the gaps in the history of the stopped node of `config`. Returns the number of added
    /// records, and an error for each gap that remains. It keeps what it has added before an error.
    pub fn import_records(&self, config: &NodeConfig) -> Result<(u64, Vec<anyhow::Error>)> {
        let chain = files::read_chain(&config.genesis_file).context("cannot use genesis_file")?;
        let (chain, directory) = (chain.clone_at_genesis(), &config.data_directory);
        ensure!(
            Storage::exists(directory),
            "{} holds no data. Start the node until it has installed a snapshot, and stop it again",
            directory.display()
        );
        let owner = Storage::read_owner(directory)?;
        let (storage, _) = Storage::open(directory, &chain, owner, config.max_log_bytes)?;
        chain.add_handovers(&storage.read_handovers()?)?;
        let (mut record_count, mut errors) = (0, Vec::new());
        for gap in storage.read_history_gaps()? {
            let (mut commands, mut byte_count) = (Vec::new(), 0);
            for entry in self.iter_verified(&chain, gap) {
                let Ok((record, certificate)) = entry.map_err(|error| errors.push(error)) else {
                    break;
                };
                byte_count += commands
                    .push_mut(ArchiveCommand::AddRecord(record.into()))
                    .count_history_bytes();
                let add =
                    |certificate| ArchiveCommand::AddCertificate { certificate, timing: None };
                commands.extend(certificate.map(add));
                record_count += 1;
                if byte_count >= IMPORT_BATCH_BYTES {
                    commands.push(ArchiveCommand::Sync);
                    storage.archive(std::mem::take(&mut commands))?;
                    byte_count = 0;
                }
            }
            commands.push(ArchiveCommand::Sync);
            storage.archive(commands)?;
        }
        Ok((record_count, errors))
    }
}
