//! The reference ledger's rules for version announcements, upgrade schedules and the end of an epoch.

use std::collections::BTreeMap;
use std::sync::Arc;

use proofledger_types::*;

use super::ReferenceLedger;
use crate::violation::Checked;

#[derive(Default)]
pub struct Upgrades {
    pub schedule: Option<ScheduledUpgrade>,
    /// Differs from `schedule` if the period's deadline was only bounded, until the next checkpoint.
    latest_schedule: Option<ScheduledUpgrade>,
    /// The leader round of each honest validator's last ordered block, if it announced support.
    support_rounds: BTreeMap<ValidatorIndex, Round>,
    /// The successor of an epoch that has closed.
    pub next_epoch: Option<EpochDescriptor>,
    pub previous_closing_round: Round,
}

impl ReferenceLedger {
    pub(super) fn record_support(&mut self, author: ValidatorIndex, votes: &[Vote]) {
        let max_version = votes.iter().find_map(Vote::get_announced_version);
        match max_version > Some(self.epoch.config().version) {
            true => self.upgrades.support_rounds.insert(author, self.last_commit.2),
            false => self.upgrades.support_rounds.remove(&author),
        };
    }

    /// The ledger may ignore a Byzantine block for its certificate, so Byzantine validators are
    /// counted either all or not at all.
    fn has_quorum_support(&self, counts_byzantine: bool) -> bool {
        let (committee, config) = (self.epoch.committee(), self.epoch.config());
        let is_recent = |round: &Round| self.last_commit.2 < round + config.support_lifetime_rounds;
        let supporters = committee.iter_validators().filter(|&validator| {
            match self.announcements.is_honest(validator) {
                true => self.upgrades.support_rounds.get(&validator).is_some_and(is_recent),
                false => counts_byzantine,
            }
        });
        committee.is_quorum(StakeTally::from_validators(committee, supporters).stake())
    }

    /// Replaces the schedule, or returns `false` if `request` is invalid.
    pub(super) fn apply_schedule(&mut self, request: Option<ScheduledUpgrade>) -> bool {
        let config = self.epoch.config();
        let is_valid = request.map_or(self.upgrades.schedule.is_some(), |request| {
            request.protocol_version == config.version + 1
        });
        if !is_valid {
            return false;
        }
        let [latest, earliest] = self.deadline_bounds.map(|deadline| {
            let has_notice = |&period: &Period| {
                deadline + u64::from(period - self.period - 1) * config.parameters.period_rounds
                    >= self.last_commit.2 + config.upgrade_notice_rounds
            };
            let first_period = (request?.first_period.max(self.period + 2)..).find(has_notice)?;
            Some(ScheduledUpgrade { first_period, ..request? })
        });
        (self.upgrades.schedule, self.upgrades.latest_schedule) = (earliest, latest);
        true
    }

    /// Returns the last deadline of the epoch, once the period that is likely to end it has opened.
    pub fn predict_epoch_end(&self) -> Option<Round> {
        if self.upgrades.next_epoch.is_some() {
            return Some(self.checkpoint_round);
        }
        let is_due = self.upgrades.schedule?.first_period <= self.period + 1;
        (is_due && self.has_quorum_support(true)).then_some(self.deadline_bounds[0])
    }

    /// Returns the index of the epoch to which the open period belongs.
    pub fn get_period_epoch(&self) -> EpochIndex {
        self.upgrades.next_epoch.as_ref().map_or(self.epoch.index(), |next| next.index)
    }

    fn check_schedule(&mut self, checkpoint: &Checkpoint) -> Checked {
        let Some(extension) = &checkpoint.extension else { return Ok(()) };
        let (index, actual, upgrades) =
            (checkpoint.index, extension.scheduled_upgrade, &mut self.upgrades);
        let schedules = [upgrades.schedule, actual, upgrades.latest_schedule];
        let to_key = |each: ScheduledUpgrade| (each.protocol_version, each.first_period);
        ensure!(
            Epoch,
            schedules.is_sorted_by_key(|schedule| schedule.map(to_key)),
            "checkpoint {index} schedules {actual:?}, expected {:?}",
            upgrades.schedule
        );
        (upgrades.schedule, upgrades.latest_schedule) = (actual, actual);
        Ok(())
    }

    /// Checks that `checkpoint` closes the epoch if and only if an upgrade is due.
    pub(super) fn close_epoch(&mut self, checkpoint: &Checkpoint) -> Checked {
        let (index, epoch) = (checkpoint.index, self.epoch.index());
        ensure!(
            Epoch,
            self.upgrades.next_epoch.is_none() && checkpoint.get_epoch() == epoch,
            "checkpoint {index} has epoch {}, expected {}",
            checkpoint.get_epoch(),
            self.get_period_epoch()
        );
        self.check_schedule(checkpoint)?;
        let is_due = checkpoint.closed_period.is_some()
            && self.upgrades.schedule.is_some_and(|schedule| schedule.first_period <= self.period);
        let actual = checkpoint.get_next_epoch_digest();
        if !is_due && actual.is_none() {
            return Ok(());
        }
        let next_epoch = EpochDescriptor {
            index: EpochIndex(epoch.0 + 1),
            protocol_version: self.epoch.config().version + 1,
            first_round: checkpoint.commit_round + 1,
            first_checkpoint: index + 1,
            ..self.epoch.descriptor().clone()
        };
        let expected = [false, true].map(|counts_byzantine| {
            (is_due && self.has_quorum_support(counts_byzantine))
                .then(|| next_epoch.compute_digest())
        });
        ensure!(
            Epoch,
            expected.contains(&actual),
            "checkpoint {index} names the next epoch {actual:?}, expected one of {expected:?}"
        );
        self.upgrades.next_epoch = actual.and(Some(next_epoch));
        Ok(())
    }

    pub fn start_epoch(&mut self, epoch: Arc<Epoch>) {
        self.seeds.start_epoch(&epoch);
        self.epoch = epoch;
        self.upgrades =
            Upgrades { previous_closing_round: self.checkpoint_round, ..Upgrades::default() };
    }
}
