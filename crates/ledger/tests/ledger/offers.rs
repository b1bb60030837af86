//! Offers, their acceptance, and unique keys.

use proofledger_ledger::{Executor, ItemCheck};
use proofledger_types::MarketOperation::*;
use proofledger_types::api::{ItemResult, KeyRegistration, Rejection};
use proofledger_types::*;

use crate::harness::*;
use crate::market::{build_assignment, build_move, list_owners};

impl Harness {
    pub fn from_version(version: u32, parameters: Parameters, registry: Registry) -> Self {
        let Self { chain, registry, .. } = Self::new(parameters, registry);
        let chain = Chain::new(Genesis { version, ..chain.genesis().clone() });
        Self::from_genesis(chain.unwrap().into(), registry)
    }

    fn with_limits(self, limits: Limits) -> Self {
        let Self { chain, registry, .. } = self;
        Self::from_genesis(chain.clone_at_genesis().with_limits(limits).unwrap().into(), registry)
    }

    /// Returns a valid acceptance of the offer of `slot`.
    pub fn build_acceptance(&self, slot: u32) -> SubmissionBody {
        let offer @ Offer { slot, provider, sequence, .. } = self.get_offer(slot).unwrap();
        let period = self.get_status().period;
        let token = offer.to_statement(self.chain.latest_epoch(), period).compute_token();
        let acceptances = vec![SlotAcceptance { slot, sequence, evidence: Evidence::Token(token) }];
        SubmissionBody::Acceptances { provider, period, acceptances }
    }

    pub fn get_offer(&self, slot: u32) -> Option<Offer> {
        self.read_ledger().get_offer(SlotId(slot))
    }

    pub fn commit_in_next_round(&mut self, bodies: &[SubmissionBody]) {
        self.commit_bodies(self.get_status().commit_round + 1, bodies);
    }

    pub fn apply_operations(&mut self, operations: &[MarketOperation]) {
        self.commit_in_next_round(&self.build_operations(operations));
    }

    pub fn accept_offers(&mut self, slots: &[u32]) {
        let bodies: Vec<_> = slots.iter().map(|&slot| self.build_acceptance(slot)).collect();
        self.commit_in_next_round(&bodies);
    }

    /// Closes the open period with proofs for `slots`, and orders its certificate.
    pub fn prove_and_settle(&mut self, slots: &[u32]) {
        let bodies: Vec<_> = slots.iter().map(|&slot| self.build_proofs(&[slot])).collect();
        self.settle_period(&bodies);
    }

    #[track_caller]
    fn assert_operation_rejected(&self, operation: MarketOperation, reason: Rejection) {
        self.assert_rejected(&self.build_operations(&[operation])[0], reason);
    }

    /// Asserts that `operation` has no result before its commit, which rejects it for `reason` and
    /// uses its sequence number. Before version 4, it stays undecided and uses none. Returns its body.
    pub fn commit_rejected_operation(
        &mut self,
        operation: MarketOperation,
        reason: Rejection,
    ) -> SubmissionBody {
        let (sequence, bodies) =
            (self.get_status().market_sequence, self.build_operations(&[operation]));
        let is_recorded = self.read_ledger().get_protocol_status().version >= 4;
        assert_eq!(self.check_item(&bodies[0]).is_admissible(), is_recorded);
        self.commit_in_next_round(&bodies);
        self.assert_rejected(&bodies[0], if is_recorded { reason } else { Rejection::Undecided });
        assert_eq!(self.get_status().market_sequence, sequence + u64::from(is_recorded));
        bodies[0].clone()
    }
}

#[test]
fn nobody_pays_for_a_slot_that_it_never_accepted() {
    let mut harness = Harness::default();
    harness.apply_operations(&[build_assignment(3, 1), build_move(0, 1)]);
    harness.prove_and_settle(&[0, 1, 2]);
    harness.prove_and_settle(&[1, 2]);
    assert_eq!(list_owners(&harness), [Some(0), Some(1), Some(0), None]);
    assert_eq!(harness.list_slashes(), [(0, 1, 0)], "the old provider owes a moved slot");

    let acceptance = harness.build_acceptance(0);
    harness.accept_offers(&[0, 3]);
    assert_eq!(harness.check_item(&acceptance), ItemCheck::Decided(ItemResult::Applied));
    assert_eq!(list_owners(&harness), [Some(0), Some(1), Some(0), None]);
    harness.prove_and_settle(&[0, 1, 2]);
    assert_eq!(list_owners(&harness), [Some(1), Some(1), Some(0), Some(1)]);
    assert_eq!([harness.get_offer(0), harness.get_offer(3)], [None; 2]);
}

#[test]
fn lagging_ledger_asks_to_retry_the_acceptance_of_a_later_offer() {
    let (mut current, mut lagging) = (Harness::default(), Harness::default());
    current.apply_operations(&[build_assignment(3, 1)]);
    let acceptance = current.build_acceptance(3);
    lagging.assert_rejected(&acceptance, Rejection::FutureSequence);
    lagging.apply_operations(&[build_assignment(3, 1)]);
    assert!(matches!(lagging.check_item(&acceptance), ItemCheck::Admissible { .. }));
}

#[test]
fn acceptance_needs_the_evidence_of_its_provider_offer_and_period() {
    let mut harness = Harness::default();
    harness.apply_operations(&[build_assignment(3, 1)]);
    let (offer, first) = (harness.get_offer(3).unwrap(), harness.build_acceptance(3));
    let compute_token =
        |offer: Offer| offer.to_statement(harness.chain.latest_epoch(), 0).compute_token();
    assert_ne!(compute_token(offer), compute_token(Offer { provider: ProviderId(0), ..offer }));
    harness.assert_rejected(&forge_evidence(first.clone()), Rejection::InvalidEvidence);
    harness.assert_rejected(&replace_provider(first.clone(), 0), Rejection::UnknownOffer);
    harness
        .commit_in_next_round(&[forge_evidence(first.clone()), replace_provider(first.clone(), 0)]);
    assert_eq!(harness.get_offer(3), Some(offer));

    let renewal = harness.build_operations(&[ReleaseSlot { slot: SlotId(3) }, build_move(3, 1)]);
    harness.commit_in_next_round(&[renewal, vec![first.clone()]].concat());
    harness.assert_rejected(&first, Rejection::UnknownOffer);
    let second = harness.build_acceptance(3);
    harness.prove_and_settle(&[0, 1, 2]);
    harness.assert_rejected(&second, Rejection::TooLate);
    harness.settle_period(&[first, second]);
    assert_eq!(list_owners(&harness)[3], None);
}

#[test]
fn acceptance_that_counts_in_the_closing_commit_is_not_too_late() {
    let mut harness = Harness::start_announced();
    let release = ReleaseSlot { slot: SlotId(0) };
    harness.apply_operations(&[build_assignment(3, 1), build_assignment(4, 1), release]);
    harness.apply_operations(&[build_move(0, 0)]);
    let [counted, late, renewed] = [3, 4, 0].map(|slot| harness.build_acceptance(slot));
    harness.settle_period(&[counted.clone(), renewed.clone()]);
    assert_eq!(harness.check_item(&counted), ItemCheck::Decided(ItemResult::Applied));
    harness.assert_rejected(&forge_evidence(counted.clone()), Rejection::InvalidEvidence);
    harness.assert_rejected(&replace_provider(counted, 0), Rejection::TooLate);
    harness.assert_rejected(&late, Rejection::TooLate);
    harness.assert_rejected(&renewed, Rejection::Undecided);
}

#[test]
fn later_operation_replaces_or_withdraws_an_offer_unless_it_repeats_it() {
    let mut harness = Harness::default();
    let offers = [build_move(0, 1), build_move(1, 0), build_move(2, 1), build_assignment(3, 0)];
    harness.apply_operations(&offers);
    harness.accept_offers(&[0, 1, 2, 3]);
    let release = ReleaseSlot { slot: SlotId(2) };
    harness.apply_operations(&[build_move(0, 1), build_move(1, 1), release, build_move(3, 1)]);
    harness.prove_and_settle(&[0, 1, 2]);
    assert_eq!(list_owners(&harness), [Some(1), Some(1), None, None]);
    assert_eq!([harness.get_offer(1), harness.get_offer(2)], [None; 2]);
}

#[test]
fn move_undoes_neither_a_release_nor_an_eviction_without_acceptance() {
    let parameters = Parameters { eviction_miss_count: 1, ..build_parameters() };
    let mut harness = Harness::new(parameters, build_registry());
    let release = ReleaseSlot { slot: SlotId(0) };
    harness.apply_operations(&[release, build_move(0, 0), build_move(1, 1), build_move(2, 1)]);
    harness.accept_offers(&[2]);
    harness.prove_and_settle(&[0]);
    assert_eq!(list_owners(&harness), [None, None, Some(1)]);
    assert_eq!(harness.get_offer(0).unwrap().provider, ProviderId(0));
}

#[test]
fn offers_are_limited_per_provider_and_in_total() {
    (2..=LATEST_PROTOCOL_VERSION).for_each(check_offer_limits);
}

fn check_offer_limits(version: ProtocolVersion) {
    let mut harness = Harness::with_version(version).with_limits(Limits {
        offers_per_provider: 2,
        offers: 3,
        ..Limits::default()
    });
    harness.apply_operations(&[build_move(0, 1), build_move(2, 1)]);
    harness.commit_rejected_operation(build_assignment(3, 1), Rejection::TooManyOffers);
    harness.apply_operations(&[build_move(0, 1), build_assignment(3, 0)]);
    harness.commit_rejected_operation(build_move(1, 0), Rejection::TooManyOffers);
    harness.apply_operations(&[build_move(0, 0), build_move(1, 0)]);
    assert_eq!(harness.get_status().market_sequence, if version < 4 { 6 } else { 8 });
    assert_eq!(harness.get_offer(1).unwrap().provider, ProviderId(0));
}

#[test]
fn operation_with_too_many_offers_does_not_apply_in_a_later_period() {
    let mut harness = Harness::with_version(4)
        .with_limits(Limits { offers_per_provider: 1, ..Limits::default() });
    harness.apply_operations(&[build_assignment(3, 1)]);
    harness.accept_offers(&[3]);
    let rejected =
        harness.commit_rejected_operation(build_assignment(4, 1), Rejection::TooManyOffers);
    harness.prove_and_settle(&[0, 1, 2]);
    harness.commit_in_next_round(std::slice::from_ref(&rejected));
    assert_eq!(harness.get_offer(4), None);
    harness.assert_rejected(&rejected, Rejection::TooManyOffers);
    harness.apply_operations(&[build_assignment(4, 1)]);
    assert!(harness.get_offer(4).is_some());
}

#[test]
fn operation_with_too_many_offers_is_undecided_in_version_3() {
    let mut harness = Harness::with_version(3)
        .with_limits(Limits { offers_per_provider: 1, ..Limits::default() });
    harness.apply_operations(&[build_assignment(3, 1)]);
    let bodies = harness.build_operations(&[build_assignment(4, 1)]);
    harness.commit_in_next_round(&bodies);
    harness.assert_rejected(&bodies[0], Rejection::Undecided);
    harness.apply_operations(&[MarketOperation::CANCELLATION]);
    harness.assert_rejected(&bodies[0], Rejection::SequenceUsed);
}

#[test]
fn key_is_registered_once_per_role_but_a_registry_may_repeat_it() {
    let mut registry = build_registry();
    registry.providers[1] = registry.providers[0];
    let (record, customer_record) = (registry.providers[0], registry.customers[0]);
    let mut harness = Harness::new(build_parameters(), registry);
    let (provider, customer) = (ProviderId(2), CustomerId(1));
    harness
        .assert_operation_rejected(RegisterProvider { provider, record }, Rejection::DuplicateKey);
    let operation = RegisterCustomer { customer, record: customer_record };
    harness.assert_operation_rejected(operation, Rejection::DuplicateKey);

    let public_key = customer_record.public_key;
    let record = ProviderRecord { public_key, ..record };
    harness
        .apply_operations(&[2, 3].map(|id| RegisterProvider { provider: ProviderId(id), record }));
    assert_eq!(harness.get_status().provider_count, 3);
    let expected = KeyRegistration { provider: Some(provider), customer: Some(CustomerId(0)) };
    assert_eq!(harness.read_ledger().get_key_registration(public_key), expected);
}

#[test]
fn existing_slots_keep_their_scheme_when_the_default_changes() {
    let mut harness = Harness::default();
    let mut descriptor = harness.chain.genesis_epoch().descriptor().clone();
    descriptor.set_parameters(descriptor.parameters.clone().with_scheme(ProofScheme::Merkle), 2);
    let epoch = harness.chain.genesis_epoch().build_successor(descriptor).unwrap();
    harness.executor = Executor::new(epoch.into(), harness.registry.clone());
    harness.apply_operations(&[build_move(1, 0), build_assignment(3, 0)]);
    for token in [harness.build_proofs(&[1]), harness.build_acceptance(1)] {
        assert!(harness.check_item(&token).is_admissible());
    }
    for token in [harness.build_proofs(&[2]), harness.build_acceptance(3)] {
        harness.assert_rejected(&token, Rejection::InvalidEvidence);
    }
}
