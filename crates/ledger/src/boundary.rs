//! The end of one epoch and the start of the next.

use std::sync::Arc;

use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::{
    CheckpointExtension, CheckpointRecord, CheckpointTiming, Epoch, EpochDescriptor, EpochIndex,
    Parameters, ProviderId, Round,
};

use crate::deadlines::Closure;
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
        let mut descriptor = EpochDescriptor {
            protocol_version: self.state.upgrades.next_version?,
            index: EpochIndex(self.epoch.index().0 + 1),
            first_round: self.state.commit.leader_round + 1,
            first_checkpoint: self.state.checkpoint_index + 1,
            ..self.epoch.descriptor().clone()
        };
        if let Some(restart) = self.state.version5.restart {
            descriptor.incarnation = Some(restart.incarnation);
        }
        if let Some(adoption) = self.get_adoption(self.state.open_period.period) {
            let parameters = adoption.apply_to(&descriptor.parameters);
            descriptor.set_parameters(parameters, self.state.market.count_slots());
        }
        self.state.version5.proposals.apply_closing(&mut descriptor);
        Some(descriptor)
    }

    /// Returns a lower bound on the leader round of the epoch's last commit, whatever is ordered
    /// later. It never decreases.
    pub fn get_earliest_epoch_end(&self) -> Round {
        if self.is_closed() {
            self.state.commit.leader_round
        } else if self.get_imminent_version().is_some()
            || self.get_adoption(self.state.open_period.period + 1).is_some()
            || self.has_imminent_proposal()
        {
            self.get_period_deadline()
        } else {
            self.get_period_deadline() + self.epoch.parameters().period_rounds
        }
    }

    /// A closed epoch passes no further deadline, so only its successor can tell whether an item is late.
    /// The successor can also have another `provider_extent_limit`.
    pub(crate) fn limit_to_epoch(&self, check: ItemCheck) -> ItemCheck {
        let reject = |reason| ItemCheck::Decided(ItemResult::Rejected { reason });
        match self.is_closed()
            && [Rejection::TooLate, Rejection::ExtentsDisabled].map(reject).contains(&check)
        {
            true => reject(Rejection::NotReady),
            false => check,
        }
    }

    /// Closes the next checkpoint round, and the epoch if that opens the first period of the next.
    pub(crate) fn close_checkpoint_or_epoch(&mut self) -> CheckpointRecord {
        let (due_version, deadline_round) = (self.get_due_version(), self.get_period_deadline());
        // The opening of the next period must already know the parameters that it gets.
        self.state.version5.proposals.closing = self.find_due_proposals();
        let mut record = self.close_checkpoint();
        if due_version.is_some() && record.checkpoint.closed_period.is_some() {
            self.state.upgrades.next_version = due_version;
            self.close_epoch(&mut record);
        } else {
            self.state.version5.proposals.closing = Default::default();
        }
        record.checkpoint.extension =
            self.build_extension(self.build_timing(&record.checkpoint, deadline_round));
        record
    }

    pub(crate) fn build_extension(
        &self,
        timing: Option<CheckpointTiming>,
    ) -> Option<CheckpointExtension> {
        let config = self.epoch.config();
        (!config.predates_upgrades || self.is_closed()).then(|| CheckpointExtension {
            epoch: self.epoch.index(),
            protocol_version: config.version,
            details_root: None,
            next_epoch: self.get_next_epoch().map(|descriptor| descriptor.compute_digest()),
            opening_count: self.state.challenges.count_seeded_openings(),
            postponed_rounds: self.state.postponed_rounds,
            scheduled_upgrade: self.get_scheduled_upgrade(),
            timing,
            recovery_points: Vec::from_iter(
                self.state.recovery_points.iter().copied().filter(|_| config.has_recovery_cutoffs),
            ),
            identity: self.epoch.get_stated_identity(),
            restart: None,
            logs: None,
        })
    }

    /// Prepares the state that `record` hands over, under the rules of the closing epoch.
    fn close_epoch(&mut self, record: &mut CheckpointRecord) {
        let (config, clock) = (self.epoch.config(), self.get_challenge_clock());
        let closed_round =
            if config.uses_streams { self.get_closed_round() } else { record.checkpoint.round };
        let closing = (closed_round, record.checkpoint.index);
        self.state.challenges.suspend_deadlines(config, &mut self.accounts, &clock, closing);
        if self.state.version5.proposals.closing.changes_committee {
            // The responses in the mempool of a leaving validator are lost, so each gets a whole window.
            let window_rounds = config.parameters.response_window_rounds;
            let kept_from = config.keeps_extended_windows.then_some(window_rounds);
            self.state.challenges.revoke_announcements(kept_from);
        }
        self.state.slasher.close_epoch(config, record.checkpoint.index);
        self.close_market_epoch();
    }

    /// Continues a closed ledger in `epoch`, whose version may encode every status differently.
    pub(crate) fn start_epoch(&mut self, epoch: Arc<Epoch>) {
        let expected = self.get_next_epoch().map(|descriptor| descriptor.compute_digest());
        let actual = Some(epoch.descriptor().compute_digest());
        assert_eq!(actual, expected, "the closing checkpoint must name epoch {}", epoch.index());
        let previous = std::mem::replace(&mut self.epoch, epoch);
        self.migrate_state(&previous);
        for provider in (0..self.state.market.count_providers()).map(ProviderId) {
            self.accounts.edit_account(provider).owed_digest.take();
        }
    }

    /// Converts the state from the `previous` rules to those of the current epoch.
    fn migrate_state(&mut self, previous: &Epoch) {
        self.state.upgrades.start_epoch(previous, &self.epoch);
        self.state.version5.proposals.start_epoch(previous);
        if !self.epoch.has_committee_of(previous) {
            self.state.version5.withholding_supporters.clear();
        }
        self.state.version5.restart = None;
        if !previous.config().requires_tuple_leaf && self.epoch.config().requires_tuple_leaf {
            self.state.version6.first_leaf_period = self.state.open_period.period + 1;
        }
        if self.epoch.config().judges_by_period {
            self.retire_parameters(previous.parameters());
        }
        if !previous.config().uses_streams && self.epoch.config().uses_streams {
            self.start_streams();
        }
        self.start_heartbeat_samples();
        self.postpone_unannounced_period();
    }

    /// Keeps the `previous` parameters in force for the periods before the open one. They differ
    /// from the current ones only if the epoch starts together with that period.
    fn retire_parameters(&mut self, previous: &Parameters) {
        if previous.slash_amount != self.epoch.parameters().slash_amount {
            let last_period = self.state.open_period.period - 1;
            self.state.slasher.period_amounts.insert(last_period, previous.slash_amount);
        }
        // No proof has reset a count in those periods.
        if previous.eviction_miss_count == 0 {
            self.state.market.clear_miss_counts();
        }
    }

    /// Initializes the state that protocol version 3 adds.
    pub(crate) fn start_streams(&mut self) {
        let (round, state) = (self.state.commit.leader_round, &mut self.state);
        // The last checkpoint of the previous epoch precedes its next regular checkpoint round.
        let closed_round = round.min(state.next_checkpoint_round - 1);
        state.closure = Closure { period_opened_round: round, closed_round, ..Closure::default() };
        state.overload.unsaturated_opening_count = state.challenges.count_open_openings();
        state.challenges.start_timing(round);
    }
}
