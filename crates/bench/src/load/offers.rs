//! The market's offers of new slots, which the sessions accept beside the load.

use std::ops::Range;
use std::sync::Arc;

use proofledger_types::api::ItemResult;
use proofledger_types::{MarketOperation, SlotId, SlotRecord, SubmissionBody};

use super::worker::Worker;
use crate::monitor::wait_until;

/// This many operations fit one request, which a validator orders as a whole.
const OPERATIONS_PER_REQUEST: usize = 2048;

impl Worker {
    /// The offers are made in the last period, so that no verdict of the run depends on them.
    pub(super) async fn offer_slots(self: Arc<Self>) {
        let period_count = self.scenario().workload.get_end_period();
        let section = &self.scenario().workload.market;
        self.context.load_start.wait().await;
        wait_until(|| self.have_sessions_opened(period_count - 1)).await;
        if self.shard.is_primary(self.scenario()) {
            tokio::select! {
                () = wait_until(|| self.context.has_last_deadline_passed()) => {}
                () = self.assign_slots(section.slots..section.slots + section.offers) => {}
            }
        }
        // The sessions count the new slots among those that they owe in the next period.
        wait_until(|| self.have_sessions_opened(period_count)).await;
    }

    /// Offers `slots`, which follow those that exist.
    pub(super) async fn assign_slots(&self, slots: Range<u32>) {
        let scenario = self.scenario();
        // The operations for extent challenges precede the offers that follow the added slots.
        let extent_operations = scenario.workload.list_extent_operations();
        let skipped_count =
            if slots.start < scenario.workload.market.slots { 0 } else { extent_operations.len() };
        let first_index = u64::from(slots.start - scenario.workload.count_slots_at(0));
        let assignments = slots.map(SlotId).map(|slot| {
            let provider = scenario.market.get_provider(slot);
            let record = SlotRecord { provider, content: scenario.get_files().get_content(slot) };
            MarketOperation::AssignSlot { slot, record }
        });
        self.apply_operations(first_index + skipped_count as u64, assignments.collect()).await;
    }

    /// Applies `operations`, which follow `first_index` others of the generator.
    pub(super) async fn apply_operations(
        &self,
        first_index: u64,
        operations: Vec<MarketOperation>,
    ) {
        let (scenario, chain) = (self.scenario(), self.client.chain());
        let key = scenario.seed.derive_market_seed().to_signing_key();
        let mut sequences = scenario.workload.list_upgrades().len() as u64 + first_index..;
        for operations in operations.chunks(OPERATIONS_PER_REQUEST) {
            let numbered = operations.iter().cloned().zip(&mut sequences);
            let submissions = Vec::from_iter(numbered.map(|(operation, sequence)| {
                SubmissionBody::Market { sequence, operation }.sign(chain, &key)
            }));
            loop {
                let outcomes = self.client.submit(submissions.clone()).await.unwrap_or_default();
                if outcomes.last().is_some_and(|last| last.result == ItemResult::Applied) {
                    break;
                }
                tokio::time::sleep(chain.latest_epoch().parameters().min_round_interval()).await;
            }
        }
    }
}
