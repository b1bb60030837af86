//! Keeps one checker for each incarnation. A validator that has missed a manifest continues the
//! abandoned history, which must stay consistent too.

use std::collections::BTreeMap;
use std::mem::{replace, take};

use proofledger_types::{Checkpoint, Handover, Incarnation, RestartKind};
use tracing::info;

use super::Simulation;
use super::process::Process;
use crate::Counter;
use crate::checker::Checker;
use crate::disk::Disk;
use crate::network::HostId;
use crate::violation::Checked;

pub struct Incarnations<'a> {
    /// That of the highest certified manifest. The clients and the coalition follow it.
    pub current: Incarnation,
    /// The checkers of all but the selected one, including those of uncertified manifests.
    pub unselected: BTreeMap<Incarnation, Checker<'a>>,
}

impl Simulation<'_> {
    /// Makes `checker` and `chain` those of `incarnation`. Between events, that is the current one.
    pub(super) fn select_incarnation(&mut self, incarnation: Incarnation) {
        if let Some(checker) = self.incarnations.unselected.remove(&incarnation) {
            let mut previous = replace(&mut self.checker, checker);
            // These describe the run, not one of its histories.
            let (report, previous_report) = (&mut self.checker.report, &mut previous.report);
            report.counters = take(&mut previous_report.counters);
            report.limit_usage = take(&mut previous_report.limit_usage);
            report.max_heap_bytes = previous_report.max_heap_bytes;
            self.checker.evidence.start_counts = previous.evidence.start_counts.clone();
            self.incarnations.unselected.insert(previous.incarnation, previous);
            self.chain = self.checker.chain.clone();
        }
    }

    pub(super) fn select_current_incarnation(&mut self) {
        self.select_incarnation(self.incarnations.current);
    }

    pub(super) fn is_current_selected(&self) -> bool {
        self.checker.incarnation == self.incarnations.current
    }

    /// Checks a handover that `process` stores, which can lead it into another incarnation.
    pub(super) fn check_handover(&mut self, process: &mut Process, handover: &Handover) -> Checked {
        let Some(restart) = handover.get_restart() else {
            return self.checker.check_handover(handover);
        };
        let (incarnation, current) = (restart.incarnation, self.incarnations.current);
        self.select_incarnation(incarnation);
        ensure!(
            OneHistoryPerIncarnation,
            self.checker.incarnation == incarnation
                && (incarnation.generation != current.generation || incarnation == current),
            "{:?} stores a manifest of {incarnation:?}, but the network is in {current:?}",
            process.id
        );
        process.incarnation = incarnation;
        self.checker.check_handover(handover)?;
        self.checker
            .check_kept_data(process.id.validator, &self.hosts[process.id.to_usize()].disk)?;
        if process.evaluator.is_closed()
            && process.evaluator.epoch().index() == handover.certified.checkpoint.get_epoch()
        {
            let status = process.evaluator.ledger().read().get_status();
            self.checker.check_restart_status(handover.certified.checkpoint.index, &status)?;
        }
        if incarnation.generation > current.generation {
            self.adopt_incarnation(&handover.certified.checkpoint, restart.kind);
        }
        Ok(())
    }

    /// Makes the selected incarnation, whose `manifest` has just been certified, the current one.
    fn adopt_incarnation(&mut self, manifest: &Checkpoint, kind: RestartKind) {
        let previous = replace(&mut self.incarnations.current, self.checker.incarnation);
        let previous = self.incarnations.unselected.get_mut(&previous).expect("it was current");
        previous.end_history(manifest);
        let abandoned_count = previous.certified_index.0.saturating_sub(manifest.index.0 - 1);
        let counters = &mut self.checker.report.counters;
        counters.add(Counter::AbandonedCheckpoints, abandoned_count);
        info!(?kind, %manifest.index, %manifest.round, "a manifest is certified");
        self.increment_counter(match kind {
            RestartKind::Migration => Counter::Migrations,
            RestartKind::Recovery => Counter::Recoveries,
        });
        self.progress.restart_timeouts(self.now);
        self.clients.follow_restart(&self.checker.ledger, manifest);
        if let Some(coalition) = &mut self.coalition {
            coalition.follow_restart(self.chain.clone());
        }
        self.schedule_replay();
    }

    /// Moves the data of `id` aside, unless power fails first, and starts its next process.
    pub(super) fn abandon_data(&mut self, id: HostId, handovers: Vec<Handover>) -> Checked {
        let is_marked = self.restarts.draw_bool(0.8);
        let host = &mut self.hosts[id.to_usize()];
        if take(&mut host.is_abandoning) {
            host.disk.cut_power(&mut self.random)?;
            if is_marked {
                host.disk = Disk::from_handovers(handovers);
            }
            host.has_stopped = false;
            self.increment_counter(Counter::MissedRestarts);
        }
        self.apply_active_faults()
    }
}
