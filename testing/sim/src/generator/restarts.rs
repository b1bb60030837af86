//! Draws migrations and recoveries, and aims faults at their steps.

use proofledger_types::{RestartKind, ValidatorId};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Generator;
use crate::*;

impl Generator {
    pub(super) fn add_restarts(&mut self, schedule: &mut Schedule) {
        let everyone = Vec::from_iter((0..schedule.stakes.len() as u16).map(ValidatorId));
        for _ in 0..self.choose_value([1, 1, 1, 2, 3]) {
            let kind = FaultKind::Restart(self.draw_restart_plan(schedule, &everyone));
            let restart = self.draw_timing(schedule, kind, everyone.clone());
            schedule.faults.push(restart);
            for _ in 0..self.choose_value([0, 1, 1, 3]) {
                let power_cut = FaultKind::Crash(DiskFault::PowerCut);
                let other_kind = self.draw_benign_kind(schedule);
                let (kind, validators) =
                    (self.choose_value([power_cut, other_kind]), self.draw_subset(&everyone));
                let fault = self.draw_timing(schedule, kind, validators);
                let trigger = self.choose_value(RESTART_STEPS);
                schedule.faults.push(Fault {
                    anchor: None,
                    follows_restart: true,
                    trigger,
                    ..fault
                });
            }
        }
    }

    fn draw_restart_plan(&mut self, schedule: &Schedule, everyone: &[ValidatorId]) -> RestartPlan {
        let kind = self.choose_value([RestartKind::Migration, RestartKind::Recovery]);
        let mut plan = RestartPlan::new(kind, everyone.iter().map(|validator| validator.0));
        let honest = Vec::from_iter(everyone.iter().copied().filter(|&it| schedule.is_honest(it)));
        let survivor = *honest.choose(&mut self.0).expect("a quorum is honest");
        if kind == RestartKind::Recovery {
            plan.lost_disks = self.draw_subset(everyone);
            plan.lost_disks.retain(|&validator| validator != survivor);
            if self.0.random() {
                plan.restored_backups = self.draw_subset(everyone);
                plan.backup_age_rounds = self.choose_value([3, 10, 30, 100]);
            }
        }
        if self.0.random_bool(0.7) {
            plan.exporters = self.draw_subset(everyone);
            plan.exporters.retain(|&validator| validator != survivor);
            plan.exporters.push(survivor);
        }
        if self.0.random() {
            plan.absent = self.draw_subset(everyone);
        }
        (plan.has_split_votes, plan.has_key_records) =
            (self.0.random_bool(0.2), self.0.random_bool(0.7));
        // The SDK needs the default grace to learn of the restart.
        if schedule.load.sdk.is_none() {
            plan.grace_rounds = self.choose_value([None, Some(0), Some(3), Some(40)]);
        }
        plan
    }
}
