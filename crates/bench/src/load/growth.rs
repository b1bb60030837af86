//! The periods before the load, in which operations add the slots that genesis lacks, and
//! the customers and quotas for extent challenges.
//!
//! The sessions accept the offers, and prove the slots that they already owe. Nothing of this is measured.

use std::sync::Arc;
use std::time::Instant;

use proofledger_client::ProviderSession;
use proofledger_types::MAX_PROOFS_PER_SUBMISSION;

use super::wait_for_arrival;
use super::worker::Worker;
use crate::monitor::wait_until;

impl Worker {
    /// Each period gets at most its share, so that no limit on offers is reached.
    pub(super) async fn add_slots(self: Arc<Self>) {
        let workload = &self.scenario().workload;
        for period in 0..workload.first_period {
            wait_until(|| self.context.monitor.has_period_opened(period)).await;
            self.assign_slots(workload.count_slots_at(period)..workload.count_slots_at(period + 1))
                .await;
        }
        let first_index = workload.count_added_slots().into();
        self.apply_operations(first_index, workload.list_extent_operations()).await;
    }

    /// Spreads the proofs over the first half of each period.
    pub(super) async fn prove_before_load(self: Arc<Self>, sessions: Arc<[ProviderSession]>) {
        let workload = &self.scenario().workload;
        let duration = workload.get_min_duration(workload.get_opening_round(1).0 / 2);
        for period in 0..workload.first_period {
            wait_until(|| self.have_sessions_opened(period)).await;
            let owed_slots = std::mem::take(&mut *self.unproved_slots.lock());
            let slot_count: usize = owed_slots.iter().map(|(.., slots)| slots.len()).sum();
            let (start, mut started_count) = (Instant::now(), 0);
            for (provider, period, slots) in owed_slots {
                for slots in slots.chunks(MAX_PROOFS_PER_SUBMISSION) {
                    let delay = duration.mul_f64(started_count as f64 / slot_count as f64);
                    wait_for_arrival(start + delay).await;
                    sessions[self.get_local_index(provider)].submit_proofs(period, slots);
                    started_count += slots.len();
                }
            }
            wait_until(|| self.context.monitor.has_period_opened(period + 1)).await;
            *self.earlier_sends.lock() = self.count_sends();
        }
    }
}
