//! The reference ledger's rules for version announcements, upgrade schedules and the end of an epoch.

use std::collections::BTreeMap;
use std::sync::Arc;

use proofledger_types::*;

use super::ReferenceLedger;
use crate::checker::announcements::Announcements;
use crate::violation::Checked;

#[derive(Clone, Default)]
pub struct Upgrades {
    pub schedule: Option<ScheduledUpgrade>,
    /// The leader round of each validator's last counted block, if it announced support.
    support_rounds: BTreeMap<ValidatorId, Round>,
    /// The successor of an epoch that has closed.
    pub next_epoch: Option<EpochDescriptor>,
    /// A closing commit emits no further checkpoint, so the next one waits for a commit.
    pub awaits_first_commit: bool,
}

impl ReferenceLedger {
    pub(super) fn record_support(
        &mut self,
        author: ValidatorId,
        max_version: Option<ProtocolVersion>,
    ) {
        match max_version > Some(self.epoch.config().version) {
            true => self.upgrades.support_rounds.insert(author, self.last_commit.2),
            false => self.upgrades.support_rounds.remove(&author),
        };
    }

    fn has_quorum_support(&self) -> bool {
        let (committee, config) = (self.epoch.roster(), self.epoch.config());
        let is_recent = |round: &Round| self.last_commit.2 < round + config.support_lifetime_rounds;
        let supporters = committee
            .iter_validators()
            .filter(|validator| self.upgrades.support_rounds.get(validator).is_some_and(is_recent));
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
        self.upgrades.schedule = request.map(|request| ScheduledUpgrade {
            first_period: self.find_first_period(request.first_period),
            ..request
        });
        true
    }

    /// Returns the first period from `min_period` on of which a change that is ordered now gives notice.
    pub(super) fn find_first_period(&self, min_period: Period) -> Period {
        let config = self.epoch.config();
        let has_notice = |&period: &Period| {
            self.deadline_round
                + u64::from(period - self.period - 1) * config.parameters.period_rounds
                >= self.last_commit.2 + config.upgrade_notice_rounds
        };
        (min_period.max(self.period + 2)..).find(has_notice).expect("deadlines grow without bound")
    }

    /// Returns the last deadline of the epoch, once the period that is likely to end it has opened.
    pub fn predict_epoch_end(&self) -> Option<Round> {
        if self.upgrades.next_epoch.is_some() {
            return Some(self.checkpoint_round);
        }
        let is_due = self.upgrades.schedule.is_some_and(|it| it.first_period <= self.period + 1);
        (is_due && self.has_quorum_support()
            || self.find_due_committee(self.period + 1).is_some()
            || self.find_due_parameters(self.period + 1).is_some())
        .then_some(self.deadline_round)
    }

    /// Returns the index of the epoch to which the open period belongs.
    fn get_period_epoch(&self) -> EpochIndex {
        self.upgrades.next_epoch.as_ref().map_or(self.epoch.index(), |next| next.index)
    }

    /// Returns the number of upgrades before the open period.
    pub fn count_period_upgrades(&self) -> u32 {
        let descriptor = self.upgrades.next_epoch.as_ref().unwrap_or(self.epoch.descriptor());
        descriptor.protocol_version - LATEST_PROTOCOL_VERSION
    }

    /// Returns the number of upgrades before `epoch`.
    pub fn count_upgrades(&self) -> u32 {
        self.epoch.config().version - LATEST_PROTOCOL_VERSION
    }

    /// Returns the number of upgrades and committee changes before the open period.
    pub fn count_period_changes(&self) -> u32 {
        self.count_period_upgrades() + self.committees.change_count
    }

    /// Returns the number of upgrades and committee changes before `epoch`.
    pub fn count_changes(&self) -> u32 {
        self.count_period_changes()
            - u32::from(self.upgrades.next_epoch.as_ref().is_some_and(|next| {
                next.protocol_version != self.epoch.config().version
                    || next.validators != self.epoch.members()
            }))
    }

    pub(super) fn check_schedule(&self, checkpoint: &Checkpoint) -> Checked {
        let Some(extension) = &checkpoint.extension else { return Ok(()) };
        let (index, actual, expected) =
            (checkpoint.index, extension.scheduled_upgrade, self.upgrades.schedule);
        ensure!(
            Epoch,
            actual == expected,
            "checkpoint {index} schedules {actual:?}, expected {expected:?}"
        );
        Ok(())
    }

    /// Checks that `checkpoint` closes the epoch if and only if an upgrade or a proposal is due.
    pub(super) fn close_epoch(&mut self, checkpoint: &Checkpoint, closed_round: Round) -> Checked {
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
        let is_upgrade = is_due && self.has_quorum_support();
        let members = self.find_due_committee(self.period).cloned();
        let members = members.filter(|_| checkpoint.closed_period.is_some() && !is_upgrade);
        let changes_committee = members.is_some();
        let proposal = checkpoint.closed_period.and(self.find_due_parameters(self.period));
        let has_change = is_upgrade || changes_committee || proposal.is_some();
        if !has_change && actual.is_none() {
            return Ok(());
        }
        let next_epoch = EpochDescriptor {
            index: EpochIndex(epoch.0 + 1),
            protocol_version: self.epoch.config().version + u32::from(is_upgrade),
            validators: members.unwrap_or_else(|| self.epoch.members().to_vec()),
            first_round: checkpoint.commit_round + 1,
            first_checkpoint: index + 1,
            parameters: proposal.unwrap_or_default().apply_to(&self.epoch.descriptor().parameters),
            ..self.epoch.descriptor().clone()
        };
        let expected = has_change.then(|| next_epoch.compute_digest());
        ensure!(
            Epoch,
            actual == expected,
            "checkpoint {index} names the next epoch {actual:?}, expected {expected:?}"
        );
        if actual.is_some() {
            self.upgrades.next_epoch = Some(next_epoch);
            self.suspend_challenges(index, closed_round);
        }
        if proposal.is_some() {
            self.committees.parameters = None;
        }
        if changes_committee {
            self.committees.proposal = None;
            self.committees.change_count += 1;
            self.upgrades.support_rounds.clear();
            self.restore_challenge_windows();
        }
        Ok(())
    }

    pub fn start_epoch(&mut self, epoch: Arc<Epoch>) {
        self.seeds.start_epoch(&epoch);
        self.announcements = Announcements::new(&epoch);
        let is_restart = epoch.config().version == self.epoch.config().version;
        let kept = if is_restart { self.upgrades.clone() } else { Upgrades::default() };
        self.epoch = epoch;
        self.committees.reports.clear();
        self.upgrades = Upgrades { awaits_first_commit: true, next_epoch: None, ..kept };
    }
}
