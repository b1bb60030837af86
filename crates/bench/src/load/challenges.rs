//! The customers' challenges.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use proofledger_client::{ClientError, ItemOutcome};
use proofledger_types::api::ItemResult;
use proofledger_types::{ChallengeId, CustomerId, SlotId, SubmissionBody};
use rand::RngExt;
use rand_distr::Exp1;

use super::wait_for_arrival;
use super::worker::{ClientRole, Worker, apply_first_choice};
use crate::monitor::wait_until;
use crate::random::SeededRng;

/// How far a worker draws other workers' challenges before it waits for the clock.
const MAX_LOOKAHEAD: Duration = Duration::from_millis(10);

impl Worker {
    pub(super) async fn offer_challenges(self: Arc<Self>) {
        let load_start = *self.context.load_start.wait().await;
        tokio::select! {
            () = wait_until(|| self.context.has_last_deadline_passed()) => {}
            () = self.draw_challenges(load_start) => {}
        }
    }

    /// If the fault is a `challenge_burst` against a provider of this worker, files its challenges
    /// when it fires, evenly over that provider's slots.
    pub(super) async fn offer_burst(self: Arc<Self>, fault_index: usize) {
        let (scenario, faults) = (self.scenario(), &self.context.monitor.faults);
        let fault = &scenario.workload.faults[fault_index];
        let provider = fault.provider.filter(|&provider| self.contains_provider(provider));
        let Some((provider, challenge_count)) = provider.zip(fault.challenges) else { return };
        let get_fire_time = || faults.get_fire_time(fault_index);
        wait_until(|| get_fire_time().is_some() || self.context.has_last_deadline_passed()).await;
        let Some(due) = get_fire_time() else { return };
        let mut rng = scenario.get_random_source("bursts").create_rng(fault_index as u64);
        let customer = self.draw_customer(&mut rng);
        let slots = scenario.market.get_slots(provider).iter().cycle();
        for &slot in slots.take(challenge_count as usize) {
            wait_for_arrival(due).await;
            self.tasks.spawn(self.clone().file_challenge(customer, slot, false, due));
        }
    }

    /// Draws a customer of this worker's region. Every worker takes the same values from `rng`.
    fn draw_customer(&self, rng: &mut SeededRng) -> CustomerId {
        let total_count = self.scenario().workload.market.customers;
        let index = rng.random_range(0..total_count) as usize;
        self.customers[index * self.customers.len() / total_count as usize]
    }

    /// Every worker draws the same Poisson process, and keeps the challenges to its own slots.
    async fn draw_challenges(self: &Arc<Self>, mut due: Instant) {
        let scenario = self.scenario();
        let (load, market) = (&scenario.workload.load, &scenario.workload.market);
        let slot_sampler = load.challenge_distribution.build_sampler(market.slots as usize);
        let mut rng = scenario.get_random_source("challenges").create_rng(0);
        let mut last_awaited = due;
        // At a rate of zero the gap is infinite, and the conversion fails.
        while let Ok(gap) =
            Duration::try_from_secs_f64(rng.sample::<f64, _>(Exp1) / load.challenges_per_second)
        {
            due += gap;
            let slot = SlotId(slot_sampler.draw_index(&mut rng) as u32);
            let customer = self.draw_customer(&mut rng);
            let is_duplicated = rng.random_bool(load.duplicate_fraction);
            let is_own = self.contains_provider(scenario.market.get_provider(slot));
            if is_own || due > last_awaited + MAX_LOOKAHEAD {
                wait_for_arrival(due).await;
                last_awaited = due;
            }
            if is_own {
                self.tasks.spawn(self.clone().file_challenge(customer, slot, is_duplicated, due));
            }
        }
    }

    async fn file_challenge(
        self: Arc<Self>,
        customer: CustomerId,
        slot: SlotId,
        is_duplicated: bool,
        due: Instant,
    ) {
        // The generator does not see when a daemon learns a challenge.
        let is_recorded = !self.scenario().has_daemon(self.scenario().market.get_provider(slot));
        if is_recorded {
            self.recorder.lock().record_filing(due);
        }
        let called_at = Instant::now();
        let result = if is_duplicated {
            Box::pin(self.file_duplicated_challenge(customer, slot)).await
        } else {
            apply_first_choice(
                &self.client,
                self.get_first_choice(ClientRole::Customer, customer.0),
            )
            .file_challenge(customer, &self.context.customer_keys[customer.to_usize()], slot)
            .await
        };
        if is_recorded {
            self.recorder.lock().record_filing_result(slot, (due, called_at), result);
        }
    }

    /// Sends one signed challenge to three validators. It must get one identifier.
    async fn file_duplicated_challenge(
        &self,
        customer: CustomerId,
        slot: SlotId,
    ) -> Result<ChallengeId, ClientError> {
        let (chain, monitor) = (self.client.chain(), &self.context.monitor);
        let expiry_round =
            monitor.get_round() + chain.latest_epoch().parameters().challenge_lifetime_rounds / 2;
        let submission =
            SubmissionBody::Challenge { customer, slot, nonce: rand::random(), expiry_round }
                .sign(chain, &self.context.customer_keys[customer.to_usize()]);
        let first_choice = self.get_first_choice(ClientRole::Customer, customer.0);
        let client = apply_first_choice(&self.client, first_choice);
        let (original, copies) = tokio::join!(
            client.submit(vec![submission.clone()]),
            self.send_duplicates(first_choice, submission)
        );
        let original = original?;
        let honest_outcomes = original
            .iter()
            .chain(&copies)
            .filter(|outcome| monitor.faults.is_honest(outcome.validator));
        let identifiers: BTreeSet<_> = honest_outcomes.flat_map(get_identifier).collect();
        self.recorder.lock().measurements.counts.replayed_challenges +=
            u64::from(identifiers.len() > 1);
        identifiers.first().copied().map_or_else(|| get_identifier(&original[0]), Ok)
    }
}

fn get_identifier(outcome: &ItemOutcome) -> Result<ChallengeId, ClientError> {
    match outcome.result {
        ItemResult::Filed { challenge } => Ok(challenge),
        ItemResult::Rejected { reason } => Err(ClientError::Rejected(reason)),
        other => unreachable!("the SDK passed {other:?} as the result of a challenge"),
    }
}
