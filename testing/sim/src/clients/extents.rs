//! Extent challenges, and the market operations that give slots their customers and those a quota.

use proofledger_types::api::SubmitRequest;
use proofledger_types::*;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::Clients;
use crate::checker::ReferenceLedger;

impl Clients {
    /// A few challenges are by another customer than the slot's, or beyond its file.
    pub(super) fn plan_extent_challenges(&mut self, ledger: &ReferenceLedger) {
        let lifetime_rounds = self.chain.genesis_epoch().parameters().challenge_lifetime_rounds;
        let slots = (0..ledger.count_slots()).map(SlotId);
        let slots = slots.filter_map(|slot| Some((slot, ledger.get_slot_customer(slot)?)));
        for (slot, customer) in slots.sample(&mut self.random, self.load.extents_per_round as usize)
        {
            let other = CustomerId(self.random.random_range(0..self.load.customer_count));
            let body = SubmissionBody::ExtentChallenge {
                customer: if self.random.random_bool(0.1) { other } else { customer },
                slot,
                extent_index: self.random.random_bool(0.05).into(),
                nonce: self.random.random(),
                expiry_round: self.round + self.random.random_range(0..lifetime_rounds),
            };
            self.add_task(self.round, body, 2, Vec::new());
        }
    }

    /// Sets quotas and customers in one request, often until a quota is scheduled, and then rarely.
    pub(super) fn draw_customer_request(
        &mut self,
        ledger: &ReferenceLedger,
    ) -> Option<(ValidatorId, SubmitRequest)> {
        let probability = if ledger.has_scheduled_quota() { 0.03 } else { 0.5 };
        if self.load.extents_per_round == 0 || !self.random.random_bool(probability) {
            return None;
        }
        let mut operations = Vec::new();
        for customer in (0..self.load.customer_count).map(CustomerId) {
            let extent_quota = *[0, 5, 1000, 1000, 1000].choose(&mut self.random)?;
            let slots = (0..ledger.count_slots()).map(SlotId).sample(&mut self.random, 16);
            operations.extend([
                MarketOperation::SetQuota { customer, challenge_quota: u32::MAX, extent_quota },
                MarketOperation::SetSlotCustomer { customer: Some(customer), slots },
            ]);
        }
        let numbered = (ledger.market_sequence..).zip(operations);
        let submissions = numbered.map(|(sequence, operation)| {
            let body = SubmissionBody::Market { sequence, operation };
            let mut submission = body.sign(&self.chain, &self.market_key);
            self.renew_signature(&mut submission, ledger);
            submission
        });
        let submissions =
            Vec::from_iter(submissions.take(self.chain.genesis_epoch().limits().submit_items));
        let target = self.draw_validator(&submissions[0]);
        Some((target, SubmitRequest { submissions, wait_for_commit: false }))
    }
}
