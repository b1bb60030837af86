//! Follows each validator through the steps of a handover.

use proofledger_consensus::verify_evidence;
use proofledger_types::Round;
use proofledger_validator::FatalError;
use tracing::info;

use super::process::Process;
use super::{Event, Simulation};
use crate::network::HostId;
use crate::violation::Checked;
use crate::{Anchor, Counter};

impl Simulation<'_> {
    /// Sets the round of each anchored fault as soon as the end of its epoch can be predicted.
    pub(super) fn resolve_anchors(&mut self, round: Round) {
        let ledger = &self.checker.ledger;
        for (fault, fault_round) in self.schedule.faults.iter().zip(&mut self.fault_rounds) {
            let Some(Anchor { epoch, lead_rounds }) = fault.anchor else { continue };
            let end_round = match epoch.0 < ledger.count_period_changes() {
                true => Some(round),
                false => ledger.predict_epoch_end().filter(|_| epoch.0 == ledger.count_changes()),
            };
            if let Some(end_round) = end_round.filter(|_| *fault_round == Round::MAX) {
                *fault_round = end_round.saturating_sub(lead_rounds).max(round);
            }
        }
    }

    /// Returns whether the binary of `id` lacks the version of the network's latest epoch.
    pub(super) fn is_outdated(&self, id: HostId) -> bool {
        self.hosts[id.to_usize()].config.max_protocol_version
            < self.chain.latest_epoch().config().version
    }

    /// Checks the epoch in which `process` has started or that it has just entered.
    pub(super) fn observe_epoch(&mut self, process: &Process) -> Checked {
        let (id, epoch) = (process.id, process.sequencer.epoch());
        let host = self.get_host(id);
        host.attacker.start_epoch(epoch);
        ensure!(
            Epoch,
            epoch.config().version <= host.config.max_protocol_version,
            "{id:?} entered version {}, which its binary lacks",
            epoch.config().version
        );
        Ok(())
    }

    /// Keeps `id` down until its binary changes. Only an outdated validator may stop, and
    /// one that has missed a manifest.
    pub(super) fn handle_fatal_error(&mut self, id: HostId, error: FatalError) -> Checked {
        if let FatalError::MissedRestart { generation, handovers } = error {
            let own = self.checker.incarnation;
            ensure!(
                Crash,
                own != self.incarnations.current || generation > own.generation,
                "{id:?} abandons the data of the current {own:?}"
            );
            info!(generation, "missed a restart");
            let host = self.get_host(id);
            (host.has_stopped, host.is_abandoning) = (true, true);
            self.close_connections(id);
            self.events
                .push(self.now + self.schedule.delays.disk_sync, Event::Abandon(id, handovers));
            return Ok(());
        }
        let is_expected = matches!(error, FatalError::UnsupportedVersion { .. });
        ensure!(Crash, is_expected && self.is_outdated(id), "{id:?} stopped: {error}");
        info!(%error, "stopped");
        self.increment_counter(Counter::OutdatedStops);
        self.get_host(id).has_stopped = true;
        self.close_connections(id);
        Ok(())
    }

    /// Checks the equivocators that `process` reports.
    pub(super) fn check_accusations(&self, process: &Process) -> Checked {
        let accused = process.sequencer.equivocations();
        for evidence in accused.values() {
            let epoch = self.chain.find_epoch(&evidence.identity);
            let is_valid = epoch.is_none_or(|epoch| verify_evidence(epoch, evidence));
            ensure!(Equivocation, is_valid, "a validator holds the invalid {evidence:?}");
        }
        let epoch = process.sequencer.epoch();
        let validators = epoch.committee().iter_validators();
        validators
            .filter(|&author| process.sequencer.consensus().has_equivocated(author))
            .map(|author| epoch.get_id(author))
            .chain(accused.keys().copied())
            .try_for_each(|author| self.checker.check_accusation(author))
    }
}
