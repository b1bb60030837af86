//! Draws upgrades, and aims faults at their boundaries.

use proofledger_types::{EpochIndex, LATEST_PROTOCOL_VERSION, Round, ValidatorId};
use rand::RngExt;

use super::Generator;
use crate::time::draw_delay;
use crate::*;

/// The longest time for which an old binary runs. It can outlast the first boundary.
const MAX_OLD_BINARY_ROUNDS: u32 = 200;

impl Generator {
    pub(super) fn add_upgrades(&mut self, Schedule { load, .. }: &mut Schedule) {
        load.last_epoch = EpochIndex(self.choose_value([1, 1, 2, 3]));
        load.cancellation_lead_rounds = self.0.random_bool(0.1).then(|| self.0.random_range(0..8));
    }

    /// Moves `fault` to the last rounds of an epoch, or to a step of its handover.
    pub(super) fn aim_at_boundary(&mut self, schedule: &Schedule, fault: Fault) -> Fault {
        let epoch = self.0.random_range(0..schedule.count_changes());
        if self.0.random() {
            return fault.before_close(epoch, 0).with_trigger(self.choose_value(HANDOVER_STEPS));
        }
        let max_lead_rounds = self.choose_value([2, 8, schedule.parameters.period_rounds]);
        fault.before_close(epoch, self.0.random_range(0..=max_lead_rounds))
    }

    /// Draws a rolling upgrade that can be late, or a downgrade after the announcement of support.
    pub(super) fn draw_old_binaries(
        &mut self,
        schedule: &Schedule,
        everyone: &[ValidatorId],
    ) -> Vec<Fault> {
        let version = LATEST_PROTOCOL_VERSION + self.0.random_range(0..schedule.load.last_epoch.0);
        let (kind, validators) = (FaultKind::OldBinary(version), self.draw_subset(everyone));
        if self.0.random() {
            return vec![self.draw_timing(schedule, kind, validators)];
        }
        let max_duration = schedule.parameters.min_round_interval() * MAX_OLD_BINARY_ROUNDS;
        let draw_fault = |validator: ValidatorId| Fault {
            duration: Some(draw_delay(&mut self.0, max_duration)),
            ..Fault::new(kind.clone(), [validator.0], Round(1))
        };
        validators.into_iter().map(draw_fault).collect()
    }
}
