//! An archive of the verdict history outside any validator, and its import into a data directory.
//!
//! It is a directory with a history database, and the handovers that its certificates need. Its reader
//! trusts neither: each record must be on the hash chain below a trusted digest.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use proofledger_directory::{create_directory, replace_file};
use proofledger_storage::{History, Storage};
use proofledger_types::{
    Certificate, Chain, Checkpoint, CheckpointIndex, CheckpointRecord, Handover, files,
};
use proofledger_validator::{ArchiveCommand, HistoryGap, Store};

use crate::NodeConfig;

/// It differs from a data directory's file, so that neither is taken for the other.
const DATABASE_FILE: &str = "archive.redb";
const HANDOVERS_FILE: &str = "handovers.json";
/// An import syncs after this much.
const IMPORT_BATCH_BYTES: usize = 32 << 20;

pub struct HistoryArchive {
    directory: PathBuf,
    history: History,
}

impl HistoryArchive {
    /// Opens the archive in `directory`, or creates an empty one.
    pub fn create(directory: &Path) -> Result<Self> {
        create_directory(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let path = directory.join(DATABASE_FILE);
        let history =
            History::open(&path).with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { directory: directory.to_owned(), history })
    }

    pub fn open(directory: &Path) -> Result<Self> {
        ensure!(
            directory.join(DATABASE_FILE).exists(),
            "{} has no {DATABASE_FILE}, expected the output of `proofledger history export`",
            directory.display()
        );
        Self::create(directory)
    }

    pub fn read_checkpoint(&self, index: CheckpointIndex) -> Result<Option<Checkpoint>> {
        Ok(self.history.read_checkpoint(index)?.map(|(checkpoint, _)| checkpoint))
    }

    /// Returns the end of the first unbroken range of certified checkpoints, or `None` if it is empty.
    /// The repair of a damaged page leaves a gap, which an export then fills.
    pub fn find_last_checkpoint(&self) -> Result<Option<Checkpoint>> {
        let Some(latest) = self.history.get_latest_checkpoint()? else { return Ok(None) };
        let gaps = self.history.read_gaps_through(latest.checkpoint.clone())?;
        match gaps.iter().map(|gap| gap.first_index).min() {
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
        let (path, text) = (self.directory.join(HANDOVERS_FILE), serde_json::to_vec(&handovers)?);
        if std::fs::read(&path).ok().as_ref() != Some(&text) {
            replace_file(&path, &text)
                .with_context(|| format!("cannot write {}", path.display()))?;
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
        let path = self.directory.join(HANDOVERS_FILE);
        let handovers: Vec<Handover> = files::read_json(&path)?;
        chain
            .add_handovers(&handovers)
            .with_context(|| format!("{} is invalid", path.display()))?;
        let checkpoint = &latest.checkpoint;
        (chain.find_certifying_epoch(checkpoint.index).verify_checkpoint(&latest)).with_context(
            || format!("the certificate of checkpoint {} is invalid", checkpoint.index),
        )?;
        let (last_index, last_digest) = (checkpoint.index, checkpoint.compute_digest());
        let range = HistoryGap { first_index: CheckpointIndex(1), last_index, last_digest };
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
