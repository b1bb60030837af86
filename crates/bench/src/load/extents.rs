//! The customers' extent challenges, and the market operations that allow them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use proofledger_client::ClientError;
use proofledger_types::compact::count_extents;
use proofledger_types::{CustomerId, MAX_SLOTS_PER_OPERATION, MarketOperation, SlotId};
use rand::RngExt;
use rand_distr::Exp1;

use super::wait_for_arrival;
use super::worker::{ClientRole, Worker, apply_first_choice};
use crate::monitor::wait_until;
use crate::workload::Workload;

/// The most slots and customers that get extent challenges. Their operations fit three requests.
const MAX_SLOT_COUNT: u32 = 1 << 16;
const MAX_CUSTOMER_COUNT: u32 = 2048;

impl Workload {
    /// Returns how many of the first slots and of the first customers get extent challenges.
    fn count_extent_targets(&self) -> (u32, u32) {
        let slot_count = self.market.slots.min(MAX_SLOT_COUNT) * u32::from(self.has_extents());
        (slot_count, self.market.customers.min(MAX_CUSTOMER_COUNT).min(slot_count))
    }

    /// Gives slot `i` the customer `i` modulo their number, and each an unlimited quota.
    pub(super) fn list_extent_operations(&self) -> Vec<MarketOperation> {
        let (slot_count, customer_count) = self.count_extent_targets();
        let mut operations = Vec::new();
        for customer in (0..customer_count).map(CustomerId) {
            let (challenge_quota, extent_quota) = (u32::MAX, u32::MAX);
            operations.push(MarketOperation::SetQuota { customer, challenge_quota, extent_quota });
            let slots = (customer.0..slot_count).step_by(customer_count as usize).map(SlotId);
            operations.extend(Vec::from_iter(slots).chunks(MAX_SLOTS_PER_OPERATION).map(|slots| {
                MarketOperation::SetSlotCustomer { customer: Some(customer), slots: slots.into() }
            }));
        }
        operations
    }
}

impl Worker {
    pub(super) async fn offer_extent_challenges(self: Arc<Self>) {
        let load_start = *self.context.load_start.wait().await;
        tokio::select! {
            () = wait_until(|| self.context.has_last_deadline_passed()) => {}
            () = self.draw_extent_challenges(load_start) => {}
        }
    }

    /// Every worker draws the same Poisson process, and keeps the challenges to its own slots.
    async fn draw_extent_challenges(self: &Arc<Self>, mut due: Instant) {
        let (scenario, Workload { load, market, .. }) =
            (self.scenario(), &self.scenario().workload);
        let (slot_count, customer_count) = scenario.workload.count_extent_targets();
        let slot_sampler = load.challenge_distribution.build_sampler(slot_count as usize);
        let mut rng = scenario.get_random_source("extent challenges").create_rng(0);
        let rate = load.extent_challenges_per_second;
        while let Ok(gap) = Duration::try_from_secs_f64(rng.sample::<f64, _>(Exp1) / rate) {
            due += gap;
            let slot = SlotId(slot_sampler.draw_index(&mut rng) as u32);
            let extent_index = rng.random_range(0..count_extents(market.slot_bytes));
            wait_for_arrival(due).await;
            if self.contains_provider(scenario.market.get_provider(slot)) {
                let customer = CustomerId(slot.0 % customer_count);
                self.tasks.spawn(self.clone().retrieve_extent(customer, slot, extent_index, due));
            }
        }
    }

    /// Files the challenge unless a limit refuses it, and waits for the verified extent or the miss.
    async fn retrieve_extent(
        self: Arc<Self>,
        customer: CustomerId,
        slot: SlotId,
        extent_index: u64,
        due: Instant,
    ) {
        let first_choice = self.get_first_choice(ClientRole::Customer, customer.0);
        let client = apply_first_choice(&self.client, first_choice);
        let key = &self.context.customer_keys[customer.to_usize()];
        self.recorder.lock().measurements.counts.offered_extents += 1;
        let filing = client.try_file_extent_challenge(customer, key, slot, extent_index);
        let Ok(challenge) = filing.await else { return };
        self.recorder.lock().measurements.counts.filed_extents += 1;
        let content = self.scenario().get_files().get_content(slot);
        let proof = loop {
            match client.wait_for_extent(challenge, content, extent_index).await {
                Ok(proof) => break proof,
                Err(ClientError::InvalidArgument(_)) => return,
                Err(error) if error.is_not_found() => return,
                // A fault keeps the validators from answering.
                Err(_) => {}
            }
        };
        let measurements = &mut self.recorder.lock().measurements;
        match proof {
            Some(_) => measurements.extent.record_latency(Some(due.elapsed())),
            None => measurements.counts.missed_extents += 1,
        }
    }
}
