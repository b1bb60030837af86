//! The market operator's requests for new protocol versions.

use proofledger_types::{MarketOperation, SubmissionBody};

use super::Clients;
use crate::checker::ReferenceLedger;

impl Clients {
    /// Requests the next version in every round until it is scheduled.
    pub(super) fn plan_upgrade(&mut self, ledger: &ReferenceLedger) {
        let upgrade_count = ledger.count_period_upgrades();
        if upgrade_count >= self.load.last_epoch.0 {
            return;
        }
        let is_due = |lead_rounds: &mut u64| {
            ledger.predict_epoch_end().is_some_and(|end| self.round + *lead_rounds >= end)
        };
        let operation =
            if ledger.upgrades.schedule.is_none() || upgrade_count > ledger.count_upgrades() {
                let protocol_version = self.chain.genesis().version + upgrade_count + 1;
                MarketOperation::ScheduleUpgrade { protocol_version, first_period: 0 }
            } else if self.load.cancellation_lead_rounds.take_if(is_due).is_some() {
                MarketOperation::CancelUpgrade
            } else {
                return;
            };
        let body = SubmissionBody::Market { sequence: ledger.market_sequence, operation };
        self.add_task(self.round, body, 1, Vec::new());
    }

    /// Extends the proofs to the period that `ledger` has just opened, up to the first period of
    /// the last epoch.
    pub(super) fn extend_load(&mut self, ledger: &ReferenceLedger) {
        if ledger.count_upgrades() < self.load.last_epoch.0 {
            self.load.period_count = self.load.period_count.max(ledger.period + 1);
        }
    }
}
