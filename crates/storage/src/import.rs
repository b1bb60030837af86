//! Prepares a data directory to continue from a surviving state.

use std::path::Path;
use std::sync::Arc;

use proofledger_consensus::Commit;
use proofledger_directory::resolve_display_path;
use proofledger_types::{
    Chain, CheckpointIndex, CommitIndex, Epoch, EpochIndex, Round, ValidatorId, decode,
};
use proofledger_validator::{
    ArchiveCommand, LoggedFragment, RecoveryPlan, Store, StoreError, StoreResult,
};

use crate::directory::{Directory, HISTORY_FILE, SNAPSHOT_EXTENSION};
use crate::error::{Result, access_history, access_path, report_corruption};
use crate::log::{Appender, Log};
use crate::record_file::{RecordFile, RecordWriter};
use crate::storage::RETENTION_MARGIN_ROUNDS;
use crate::{History, Storage, StorageError};

const PLAN_FILE: &str = "recovery-plan";

impl Storage {
    /// Copies the data directory of any validator of `chain` into a temporary subdirectory, verifies
    /// the copy, and returns it with that validator. Nothing in `source` changes.
    pub fn stage_source(&self, source: &Path, chain: &Chain) -> Result<(Self, ValidatorId)> {
        let (staged, owner) = self.directory.stage_copy(source, chain.id())?;
        let staged_path = resolve_display_path(staged.path());
        let restore_path =
            |path: &Path| source.join(path.strip_prefix(&staged_path).unwrap_or(path));
        let (path, cause) = match Self::open_verified(staged, chain) {
            Err(StorageError::Corrupt { path, cause }) => (path, cause),
            Err(StorageError::History { path, cause }) if cause.is_damage() => {
                (path, cause.to_string())
            }
            result => return Ok((result?, owner)),
        };
        Err(StorageError::DamagedSource { path: restore_path(&path), cause })
    }

    /// Like [`Self::open`], but every file is verified, a damaged history is an error, and nothing is
    /// appended to the log or pruned from it.
    pub fn open_unshared(directory: &Path, chain: &Chain, validator: ValidatorId) -> Result<Self> {
        Self::open_verified(Directory::open(directory, chain.id(), validator)?.0, chain)
    }

    fn open_verified(directory: Directory, chain: &Chain) -> Result<Self> {
        let history_path = directory.path().join(HISTORY_FILE);
        if directory.contains_file(HISTORY_FILE)? {
            access_history(&history_path, || History::check_file(&history_path))?;
        } else if !directory.list_files(SNAPSHOT_EXTENSION)?.is_empty() {
            return Err(report_corruption(&history_path, "the file is missing"));
        }
        let storage = Self::open_directory(directory, chain, u64::MAX)?.0;
        storage.log.check_segments()?;
        storage.snapshots.check_files()?;
        Ok(Arc::into_inner(storage).expect("the writer has been dropped"))
    }

    /// Returns the index of the last commit in the log, or 0.
    pub fn get_last_commit_index(&self) -> CommitIndex {
        self.log.get_last_commit_index()
    }

    /// Returns the highest index that a stored certificate signs, even if no log or snapshot reaches it.
    pub fn find_last_certified_index(&self) -> StoreResult<CheckpointIndex> {
        let handover = self.read_handovers()?.pop().map(|handover| handover.certified);
        let certified = handover.into_iter().chain(self.snapshots.get_latest_checkpoint());
        let indexes = certified.map(|certified| certified.certificate.index);
        Ok(indexes.fold(self.history().find_last_certificate_index()?, Ord::max))
    }

    /// Removes the records after `last_index`, and fills gaps with the records that `other` holds.
    pub fn merge_history(&self, last_index: CheckpointIndex, other: &Self) -> StoreResult<()> {
        let mut writer = self.history().begin_write()?;
        writer.remove_records_from(last_index + 1)?;
        writer.commit()?;
        for gap in self.read_history_gaps()? {
            for index in (gap.first_index.0..=gap.last_index.0).rev().map(CheckpointIndex) {
                let Some((checkpoint, certificate)) = other.read_checkpoint(index)? else {
                    continue;
                };
                let add_record = |record| ArchiveCommand::AddRecord(Box::new(record));
                let add_certificate =
                    |certificate| ArchiveCommand::AddCertificate { certificate, timing: None };
                let record = other.read_record(index)?.map(add_record);
                let first = checkpoint.closed_challenge_start;
                let customers = other.read_customers(first.0..checkpoint.closed_challenge_end.0)?;
                let customers = customers
                    .map(|customers| ArchiveCommand::AddChallengeCustomers { first, customers });
                let commands = [record, certificate.map(add_certificate), customers];
                self.archive(commands.into_iter().flatten().collect())?;
            }
        }
        Ok(self.archive(vec![ArchiveCommand::Sync])?)
    }

    /// Replaces a staged copy with one that ends at commit `last_index` of `epoch`: it has no later
    /// commit, no uncommitted block and no handover after `last_epoch`. Its promises stay, and those
    /// of `own`, the directory that it will replace, are added.
    pub fn discard_after(
        self,
        own: &Self,
        chain: &Chain,
        (epoch, last_index): (&Epoch, CommitIndex),
        last_epoch: EpochIndex,
    ) -> StoreResult<Self> {
        let directory = Arc::new(self.directory.stage_sibling()?);
        let log = Arc::new(Log::open(directory.clone(), u64::MAX)?);
        let mut appender = Appender::open(log, epoch.parameters().gc_depth)?;
        let leader_round = self.copy_commits(&mut appender, epoch, last_index)?;
        for storage in [&self, own] {
            storage.copy_fragments(&mut appender, epoch, leader_round)?;
        }
        appender.sync_records()?;
        drop(appender);
        directory.take_state_files(&self.into_directory(), last_epoch)?;
        let directory = Arc::into_inner(directory).expect("the log has been dropped");
        Ok(Self::open_verified(directory, chain)?)
    }

    /// Returns the leader round of commit `last_index`.
    fn copy_commits(
        &self,
        appender: &mut Appender,
        epoch: &Epoch,
        last_index: CommitIndex,
    ) -> StoreResult<Round> {
        let snapshot = self.snapshots.get_latest_checkpoint();
        let snapshot = snapshot.map(|certified| certified.checkpoint).unwrap_or_default();
        let (snapshot_index, mut leader_round) = (snapshot.commit_index, snapshot.commit_round);
        let mut pending_epoch = Some(epoch.index()).filter(|&index| index > EpochIndex(0));
        for index in CommitIndex::iter(snapshot_index + 1..=last_index) {
            let bytes = self.log.read_commit(index)?.expect("the replay has read the commit");
            let commit: Commit = decode(&bytes).map_err(|error| StoreError(error.into()))?;
            leader_round = commit.leader().round();
            let is_in_epoch = leader_round >= epoch.descriptor().first_round;
            if let Some(index) = pending_epoch.take_if(|_| is_in_epoch) {
                appender.start_epoch(index)?;
            }
            appender.append_commit(&commit)?;
            if let Some(fragments) = self.log.read_payload(index, |_| true)? {
                appender.append_payload(index, fragments)?;
            }
            if let Some(summary) = self.log.read_summaries(index, 1)?.pop() {
                appender.append_summary(summary)?;
            }
        }
        pending_epoch.map(|index| appender.start_epoch(index)).transpose()?;
        Ok(leader_round)
    }

    /// Copies the promises of `epoch`, and the fragments that a commit after `leader_round` can order.
    fn copy_fragments(
        &self,
        appender: &mut Appender,
        epoch: &Epoch,
        leader_round: Round,
    ) -> StoreResult<()> {
        if self.log.get_epoch() != epoch.index() {
            return Ok(());
        }
        let min_round = leader_round.saturating_sub(RETENTION_MARGIN_ROUNDS);
        for (author, fragment) in self.log.read_fragments(min_round)? {
            appender.append_fragment(author, fragment)?;
        }
        let mut result = Ok(());
        self.log.scan_stream_fragments(min_round, |LoggedFragment { fragment, is_promised }| {
            if result.is_ok() {
                result = appender.append_stream_fragment(fragment, is_promised);
            }
        })?;
        Ok(result?)
    }

    /// Stores `plan` for the next start, and replaces all data with the staged `source`, if given.
    /// After an interruption, the next opening finds either the old data or all of the new.
    pub fn prepare_recovery(self, source: Option<Self>, plan: &RecoveryPlan) -> Result<()> {
        source.as_ref().unwrap_or(&self).archive(vec![ArchiveCommand::Sync])?;
        let directory = self.into_directory();
        match source {
            Some(source) => {
                let staged = source.into_directory();
                write_plan(&staged, plan)?;
                directory.replace_data(&staged)
            }
            None => write_plan(&directory, plan),
        }
    }
}

pub(crate) fn write_plan(directory: &Directory, plan: &RecoveryPlan) -> Result<()> {
    directory.create_file(&directory.path().join(PLAN_FILE), |path| {
        let mut writer = RecordWriter::open(path, 0, 0)?;
        writer.append_record(plan)?;
        plan.check.iter().try_for_each(|check| writer.append_record(check))?;
        writer.sync_records()
    })
}

pub(crate) fn read_plan(directory: &Directory) -> Result<Option<RecoveryPlan>> {
    if !directory.contains_file(PLAN_FILE)? {
        return Ok(None);
    }
    let file = RecordFile::open(directory.path().join(PLAN_FILE), 0)?;
    let (mut plan, offset) = file.read_record::<RecoveryPlan>(0)?;
    if offset < file.access_file(std::fs::File::metadata)?.len() {
        plan.check = Some(file.read_record(offset)?.0);
    }
    Ok(Some(plan))
}

pub(crate) fn remove_plan(directory: &Directory) -> Result<()> {
    if !directory.contains_file(PLAN_FILE)? {
        return Ok(());
    }
    let path = directory.path().join(PLAN_FILE);
    access_path(&path, || std::fs::remove_file(&path))?;
    directory.sync_entries()
}
