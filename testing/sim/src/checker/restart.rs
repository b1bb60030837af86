//! Checks a restart manifest against the history that it closes, and derives the checker of the
//! incarnation that it starts.

use std::rc::Rc;
use std::sync::Arc;

use proofledger_consensus::{BlockEnvelope, DecidedCommits};
use proofledger_migrate::Manifest;
use proofledger_types::api::LedgerStatus;
use proofledger_types::*;
use proofledger_validator::ArchiveCommand;

use super::penalties::PenaltyChecker;
use super::{Checker, ItemKey, ReferenceLedger, RestartInputs};
use crate::Counter;
use crate::disk::Disk;
use crate::violation::Checked;

/// The state after one checkpoint, to which a restart can return.
#[derive(Clone)]
pub struct Savepoint {
    ledger: ReferenceLedger,
    penalties: PenaltyChecker,
}

impl<'a> Checker<'a> {
    /// Saves the state after the last record, if the schedule has a restart.
    pub(super) fn save_state(&mut self) {
        if self.schedule.has_restart() {
            let (ledger, penalties) = (self.ledger.clone(), self.penalties.clone());
            self.savepoints.truncate(self.report.records.len());
            self.savepoints.push(Rc::new(Savepoint { ledger, penalties }));
        }
    }

    /// Checks that the base of `manifest` lies in this history, and adds the commits that only the
    /// exported `blocks` decide.
    pub fn check_base(&mut self, manifest: &Manifest, blocks: &[BlockEnvelope]) -> Checked {
        let (closing, epoch) = (&manifest.pending.record.checkpoint, self.ledger.epoch.clone());
        let decided = DecidedCommits::new(&epoch, self.ledger.compute_commit_state(), blocks);
        for commit in decided.take_while(|commit| commit.index <= closing.commit_index) {
            self.record_commit(&Arc::new(commit), epoch.index())?;
            self.report.counters.add(Counter::OfflineCommits, 1);
        }
        let (index, actual) = (closing.commit_index, closing.commit_digest);
        let expected = self.commits.get(&index).map(|commit| commit.compute_digest());
        ensure!(
            OneHistoryPerIncarnation,
            index == 0 || expected == Some(actual),
            "a manifest continues commit {index} with digest {actual}, expected {expected:?}"
        );
        let is_record = |command: &_| matches!(command, ArchiveCommand::AddRecord(_));
        let last_record_index = manifest.archive_commands.iter().rposition(is_record);
        for (index, command) in manifest.archive_commands.iter().enumerate() {
            let is_of_this_history = match command {
                ArchiveCommand::AddRecord(_) | ArchiveCommand::AddCertificate { .. } => true,
                // A later one can be of an unordered submission, which counts only in the manifest.
                ArchiveCommand::AddExtent(_) => Some(index) < last_record_index,
                _ => false,
            };
            if is_of_this_history {
                self.check_archive_command(command.clone())?;
            }
        }
        Ok(())
    }

    /// Returns the checker of the incarnation that `manifest` starts. It has passed [`Self::check_base`].
    pub fn fork_history(&self, manifest: &Manifest, inputs: &RestartInputs) -> Checked<Self> {
        let record = &manifest.pending.record;
        let (index, commit_index) = (record.checkpoint.index, record.checkpoint.commit_index);
        let (chain, epoch) =
            (Arc::new(self.chain.clone_at_genesis()), record.checkpoint.get_epoch());
        let handovers = Vec::from_iter(manifest.chain.iter_handovers().cloned());
        chain.add_handovers(&handovers).expect("the derivation has verified the handovers");
        let kept_count = index.0 as usize - 1;
        let Savepoint { mut ledger, mut penalties } =
            Savepoint::clone(&self.savepoints[kept_count]);
        let unapplied = self.commits.range(ledger.get_commit_index() + 1..);
        ledger.unapplied_commits = (unapplied.take_while(|&(&each, _)| each <= commit_index))
            .map(|(each, commit)| (commit.clone(), self.payloads[each].clone()))
            .collect();
        ledger.check_restart_record(chain.clone(), record, inputs)?;
        // Only a commit of the epoch slashes.
        let has_commit = record.checkpoint.commit_round >= ledger.epoch.descriptor().first_round;
        let certified_index =
            if has_commit { ledger.announcements.index } else { CheckpointIndex(0) };
        penalties.check_slashes(
            record,
            certified_index,
            self.schedule.limits.slashes_per_checkpoint,
        )?;
        penalties.receipt_signers.clear();

        let mut fork = Self { chain: chain.clone(), ledger, penalties, ..self.clone() };
        (fork.incarnation, fork.last_certifiable_index) = (inputs.restart.incarnation, None);
        fork.leader_round = record.checkpoint.commit_round;
        fork.commits.split_off(&(commit_index + 1));
        fork.commit_digests.split_off(&(commit_index + 1));
        fork.summaries.split_off(&(commit_index + 1));
        fork.last_commit_indexes.split_off(&epoch);
        fork.last_commit_indexes.insert(epoch, commit_index);
        fork.rejected_items.retain(|_, &mut (_, rejected_at)| rejected_at <= commit_index);
        fork.valid_certificates.clear();
        fork.certified_index = fork.certified_index.min(index - 1);
        fork.order.forget_epoch();
        fork.evidence.restart_history(chain, &fork.ledger, &fork.penalties);
        fork.lag.restart_history(&record.checkpoint, self.blocks.get_epoch_round(epoch));
        fork.blocks.forget_later_epochs(epoch);
        fork.check_amounts(record)?;
        fork.report.records.truncate(kept_count);
        fork.report.counted_proofs.truncate(kept_count);
        fork.report.records.push(Arc::new(record.clone()));
        fork.save_state();
        Ok(fork)
    }

    /// Checks that the migration which leads to `successor` loses nothing that this history has confirmed.
    pub fn check_migration(&mut self, successor: &Self) -> Checked {
        let (ledger, records) = (&successor.ledger, &successor.report.records);
        let (index, base_count) = (self.certified_index, records.len() - 1);
        let certified = self.report.records.get(..index.0 as usize);
        ensure!(
            OneHistoryPerIncarnation,
            certified.is_some_and(|certified| records[..base_count].starts_with(certified)),
            "a migration from checkpoint {base_count} abandons the certified checkpoint {index}"
        );
        let mut operations = self.ledger.used_operations.iter();
        let lost = operations.find(|&(key, used)| ledger.used_operations.get(key) != Some(used));
        ensure!(
            ReceiptBeforeMigrationPreventsSlash,
            lost.is_none(),
            "a migration loses the committed (sequence, operation) {lost:?}"
        );
        let is_signed = |key: &&ItemKey| matches!(key, ItemKey::SignedOperation(_));
        let lost = self.ledger.effective_items.difference(&ledger.effective_items).find(is_signed);
        ensure!(
            ReceiptBeforeMigrationPreventsSlash,
            lost.is_none(),
            "a migration loses the committed {lost:?}"
        );
        let receipted = self.penalties.receipt_signers.keys().copied();
        let mut receipted = Vec::from_iter(receipted.chain(self.evidence.iter_covered()));
        receipted.retain(|&obligation| ledger.is_seeded(obligation));
        let lost = receipted.iter().filter(|&&obligation| ledger.is_outstanding(obligation)).min();
        ensure!(
            ReceiptBeforeMigrationPreventsSlash,
            lost.is_none(),
            "{lost:?} has a receipt, but has not counted after the migration"
        );
        let savepoint = &successor.savepoints[base_count].ledger;
        receipted.retain(|&obligation| savepoint.is_outstanding(obligation));
        self.report.counters.add(Counter::MigratedReceipts, receipted.len() as u64);
        Ok(())
    }

    /// Compares the `status` of a ledger that has the state of the manifest `index` with the reference.
    /// A checkpoint shows neither of these values.
    pub fn check_restart_status(&self, index: CheckpointIndex, status: &LedgerStatus) -> Checked {
        let ledger = &self.savepoints[index.0 as usize].ledger;
        let is_proved = |&(slot, _): &(SlotId, _)| {
            !ledger.is_outstanding(Obligation::Proof { slot, period: ledger.period })
        };
        let actual = (status.market_sequence, status.proved_count as usize);
        let expected = (ledger.market_sequence, ledger.iter_owed_slots().filter(is_proved).count());
        ensure!(
            Verdict,
            actual == expected,
            "a manifest has the (market_sequence, proved_count) {actual:?}, expected {expected:?}"
        );
        Ok(())
    }

    /// Records that a quorum has certified `manifest`, which ends this history.
    pub fn end_history(&mut self, manifest: &Checkpoint) {
        let is_migration =
            manifest.get_restart().is_some_and(|it| it.kind == RestartKind::Migration);
        self.last_certifiable_index = is_migration.then(|| manifest.index - 1);
    }

    /// Checks that a validator which follows this history signs and commits only in its epochs.
    pub fn check_incarnation(&self, validator: ValidatorId, epoch: &Epoch) -> Checked {
        let (actual, expected) = (epoch.epoch_identity().get_incarnation(), self.incarnation);
        ensure!(
            OneHistoryPerIncarnation,
            actual == expected,
            "validator {validator} takes part in {actual:?}, but has followed {expected:?}"
        );
        Ok(())
    }

    /// Checks that a validator which enters this history keeps no commit or record of another one.
    pub fn check_kept_data(&self, validator: ValidatorId, disk: &Disk) -> Checked {
        let commit = disk.iter_commits().find(|commit| {
            self.commit_digests.get(&commit.index) != Some(&commit.compute_digest())
        });
        let record = disk.iter_records().find(|&record| {
            self.report.records.get(record.checkpoint.index.0 as usize - 1) != Some(record)
        });
        let foreign = (commit.map(|it| it.index), record.map(|it| it.checkpoint.index));
        ensure!(
            OneHistoryPerIncarnation,
            foreign == (None, None),
            "validator {validator} enters {:?} with the abandoned (commit, record) {foreign:?}",
            self.incarnation
        );
        Ok(())
    }
}
