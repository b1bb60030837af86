//! The end of one epoch and the start of the next.

use std::sync::Arc;

use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::{
    CheckpointExtension, CheckpointRecord, Epoch, EpochDescriptor, EpochIndex, ProtocolConfig,
    ProviderId, Round,
};

use crate::upgrades::Upgrades;
use crate::{ItemCheck, Ledger};

impl Ledger {
    pub fn epoch(&self) -> &Arc<Epoch> {
        &self.epoch
    }

    /// Returns whether the epoch's last checkpoint has been emitted.
    pub(crate) fn is_closed(&self) -> bool {
        self.state.upgrades.next_version.is_some()
    }

    /// Returns the successor of an epoch that has closed. The result does not depend on the rules of
    /// the next version, so a validator that lacks them still votes for the closing checkpoint.
    pub fn get_next_epoch(&self) -> Option<EpochDescriptor> {
        Some(EpochDescriptor {
            protocol_version: self.state.upgrades.next_version?,
            index: EpochIndex(self.epoch.index().0 + 1),
            first_round: self.state.commit.leader_round + 1,
            first_checkpoint: self.state.checkpoint_index + 1,
            ..self.epoch.descriptor().clone()
        })
    }

    /// Returns a lower bound on the leader round of the epoch's last commit, whatever is ordered
    /// later. It never decreases.
    pub fn get_earliest_epoch_end(&self) -> Round {
        if self.is_closed() {
            self.state.commit.leader_round
        } else if self.get_imminent_version().is_some() {
            self.get_period_deadline()
        } else {
            self.get_period_deadline() + self.epoch.parameters().period_rounds
        }
    }

    /// A closed epoch passes no further deadline, so only its successor can tell whether an item is late.
    pub(crate) fn limit_to_epoch(&self, check: ItemCheck) -> ItemCheck {
        let reject = |reason| ItemCheck::Decided(ItemResult::Rejected { reason });
        match self.is_closed() && check == reject(Rejection::TooLate) {
            true => reject(Rejection::NotReady),
            false => check,
        }
    }

    /// Closes the next checkpoint round, and the epoch if that opens a period of a new version.
    pub(crate) fn close_checkpoint_or_epoch(&mut self) -> CheckpointRecord {
        let due_version = self.get_due_version();
        let mut record = self.close_checkpoint();
        if due_version.is_some() && record.checkpoint.closed_period.is_some() {
            self.state.upgrades.next_version = due_version;
            self.close_epoch(&mut record);
        }
        record.checkpoint.extension = self.build_extension();
        record
    }

    fn build_extension(&self) -> Option<CheckpointExtension> {
        let config = self.epoch.config();
        (!config.predates_upgrades || self.is_closed()).then(|| CheckpointExtension {
            epoch: self.epoch.index(),
            protocol_version: config.version,
            details_root: None,
            next_epoch: self.get_next_epoch().map(|descriptor| descriptor.compute_digest()),
            opening_count: self.state.challenges.count_seeded_openings(),
            postponed_rounds: self.state.postponed_rounds,
            scheduled_upgrade: self.get_scheduled_upgrade(),
        })
    }

    /// Prepares the state that `record` hands over, under the rules of the closing epoch.
    fn close_epoch(&mut self, record: &mut CheckpointRecord) {
        self.state.challenges.suspend_deadlines(record.checkpoint.round, record.checkpoint.index);
        self.state
            .slasher
            .close_epoch(record.checkpoint.index, self.epoch.parameters().slash_amount);
        self.close_market_epoch();
    }

    /// Continues a closed ledger in `epoch`, whose version may encode every status differently.
    pub(crate) fn start_epoch(&mut self, epoch: Arc<Epoch>) {
        let expected = self.get_next_epoch().map(|descriptor| descriptor.compute_digest());
        let actual = Some(epoch.descriptor().compute_digest());
        assert_eq!(actual, expected, "the closing checkpoint must name epoch {}", epoch.index());
        let previous = std::mem::replace(&mut self.epoch, epoch);
        self.migrate_state(previous.config());
        for provider in (0..self.state.market.count_providers()).map(ProviderId) {
            self.accounts.edit_account(provider).owed_digest.take();
        }
    }

    /// Converts the state from the `_previous` rules to those of the current epoch.
    fn migrate_state(&mut self, _previous: &ProtocolConfig) {
        self.state.upgrades = Upgrades::default();
        self.postpone_unannounced_period();
    }
}
