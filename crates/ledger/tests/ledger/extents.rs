//! Extent challenges: who may file one, what answers it, and the limits on their rate.

use std::io::{Cursor, Read};
use std::ops::Range;
use std::sync::LazyLock;

use proofledger_ledger::{ItemCheck, may_take_effect};
use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::compact::{IndexHeader, index_file};
use proofledger_types::*;

use crate::harness::*;

const SIZE_BYTES: usize = 2 * 65_536 + 5;
/// The customers with an even identifier have an `extent_quota`.
const CUSTOMER_COUNT: u32 = 4;

static FILE: LazyLock<Vec<u8>> =
    LazyLock::new(|| b"plaintext".repeat(SIZE_BYTES)[..SIZE_BYTES].into());
static INDEX: LazyLock<(IndexHeader, Vec<u8>)> = LazyLock::new(|| {
    let mut index = Vec::new();
    (index_file(Cursor::new(&*FILE), Cursor::new(&mut index)).unwrap().1, index)
});

fn build_extent_parameters(provider_extent_limit: u32) -> Parameters {
    let provider_extent_limit = Some(provider_extent_limit);
    Parameters { provider_extent_limit, snapshot_interval_checkpoints: 1, ..build_parameters() }
        .with_scheme(ProofScheme::Compact)
}

/// Returns a chain at round 110, in period 1. Provider `p` owes the slots `4p` to `4p + 3`, which have
/// the customers 0 to 3. The odd providers have keyed commitments.
fn start_market(parameters: Parameters, provider_count: u32, extent_quota: u32) -> Harness {
    let owners = (0..provider_count * CUSTOMER_COUNT).map(|slot| ProviderId(slot / CUSTOMER_COUNT));
    let mut registry = SEED.build_registry(provider_count, CUSTOMER_COUNT, owners);
    let contents = [INDEX.0.get_content(), INDEX.0.compute_keyed_content()];
    registry.slots.iter_mut().for_each(|it| it.content = contents[it.provider.to_usize() % 2]);
    registry.providers.iter_mut().for_each(|record| record.collateral = Amount(1 << 20));
    let mut harness = Harness::new(parameters, registry);
    let operations = (0..CUSTOMER_COUNT).flat_map(|index| {
        let slots = (0..provider_count).map(|provider| SlotId(provider * CUSTOMER_COUNT + index));
        let (customer, extent_quota) = (CustomerId(index), extent_quota * (1 - index % 2));
        [
            MarketOperation::SetSlotCustomer { customer: Some(customer), slots: slots.collect() },
            MarketOperation::SetQuota { customer, challenge_quota: 1000, extent_quota },
        ]
    });
    let mut bodies = harness.build_operations(&Vec::from_iter(operations));
    bodies.extend(harness.build_file_proofs());
    harness.settle_period(&bodies);
    harness
}

fn build_request(slot: u32, extent_index: u64, nonce: u64, expiry_round: u64) -> SubmissionBody {
    let (customer, slot) = (CustomerId(slot % CUSTOMER_COUNT), SlotId(slot));
    let expiry_round = Round(expiry_round);
    SubmissionBody::ExtentChallenge { customer, slot, extent_index, nonce, expiry_round }
}

impl Harness {
    fn open_file(&self, statement: Statement) -> Evidence {
        let evidence = statement.open_leaves(
            self.chain.latest_epoch().parameters(),
            &INDEX.0,
            |offset, buffer| (&FILE[offset as usize..]).read_exact(buffer),
            |offset, buffer| (&INDEX.1[offset as usize..]).read_exact(buffer),
        );
        evidence.unwrap()
    }

    fn build_file_proofs(&self) -> Vec<SubmissionBody> {
        let api::LedgerStatus { period, period_seed, slot_count, .. } = self.get_status();
        let build_proof = |slot| {
            let info = self.read_ledger().get_slot(slot)?;
            let obligation = Obligation::Proof { slot, period };
            let statement =
                Statement::new(obligation, period_seed, info.content, info.proof_scheme?);
            let evidence =
                (statement.scheme == ProofScheme::Compact).then(|| self.open_file(statement))?;
            let proofs = vec![SlotProof { slot, evidence }];
            Some(SubmissionBody::Proofs { provider: info.provider?, period, proofs })
        };
        (0..slot_count).map(SlotId).filter_map(build_proof).collect()
    }

    /// Returns a response to `challenge` with the evidence that it would need if it had `extent_index`.
    fn build_file_response(&self, challenge: u64, extent_index: Option<u64>) -> SubmissionBody {
        let challenge = ChallengeId(challenge);
        let info = self.read_ledger().get_challenge(challenge).unwrap();
        let statement = info.terms.to_statement(info.content, ProofScheme::Compact);
        let evidence = self.open_file(Statement { extent_index, ..statement });
        SubmissionBody::Response { provider: info.provider, challenge, evidence }
    }

    /// Offers `count` extent challenges of each of `slots` to the next round, and returns how many it files.
    fn file_extents(&mut self, slots: impl IntoIterator<Item = u32>, count: u64) -> u64 {
        let round = self.get_status().commit_round + 1;
        let build_all = |slot| (0..count).map(move |nonce| build_request(slot, 0, nonce, round.0));
        self.file_challenges(round, &Vec::from_iter(slots.into_iter().flat_map(build_all)))
    }

    fn list_certified_extents(&self) -> Vec<(u64, u32, u64)> {
        let chunks = self.records.iter().flat_map(|record| &record.details.chunks);
        let extents = chunks.flat_map(DetailChunk::get_extents);
        extents.map(|it| (it.challenge.0, it.slot.0, it.extent_index)).collect()
    }
}

#[test]
fn ordered_extents_contain_no_plaintext_and_unmask_to_the_file() {
    let mut harness = start_market(build_extent_parameters(8), 2, 100);
    let extents =
        Vec::from_iter([0, 4].into_iter().flat_map(|slot| (0..3).map(move |it| (slot, it))));
    let requests = extents.iter().map(|&(slot, index)| build_request(slot, index, 0, 120));
    let output = harness.commit_bodies(Round(111), &Vec::from_iter(requests));
    let streamed =
        output.new_challenges.iter().map(|it| (it.terms.slot.0, it.terms.extent_index.unwrap()));
    assert_eq!(Vec::from_iter(streamed), extents);

    let responses =
        (0..6).map(|challenge| harness.build_file_response(challenge, Some(challenge % 3)));
    let responses = Vec::from_iter(responses);
    for response in &responses {
        assert!(!encode(response).windows(5).any(|window| window == b"plain"));
    }
    let output = harness.commit_bodies(Round(112), &[&responses[..], &responses].concat());
    let unmask = |extent: &api::PublishedExtent| {
        let verified = extent.proof.verify(extent.content, extent.extent_index).unwrap();
        verified.unmask(INDEX.0.keys().mask_key())
    };
    assert!(Vec::from_iter(output.extents.iter().flat_map(unmask)) == FILE.repeat(2));
    assert!(harness.commit_bodies(Round(113), &responses).extents.is_empty());

    harness.certify_each_round(Round(160));
    assert_eq!((harness.list_missed_challenges(), harness.list_slashes()), (vec![], vec![]));
    let expected = (0..).zip(extents).map(|(challenge, (slot, index))| (challenge, slot, index));
    assert_eq!(harness.list_certified_extents(), Vec::from_iter(expected));
}

#[test]
fn sampled_response_does_not_answer_an_extent_challenge() {
    let mut harness = start_market(build_extent_parameters(8), 1, 100);
    // All four have one slot, nonce and expiry, and two sampled challenges enclose the extent challenges.
    let (expiry_round, mut bodies) = (Round(120), Vec::new());
    bodies.push(build_challenge(0, 0, expiry_round));
    bodies.extend([1, 2].map(|extent_index| build_request(0, extent_index, 0, 120)));
    bodies.push(build_challenge(0, 1, expiry_round));
    assert_eq!(harness.file_challenges(Round(111), &[&bodies[..], &bodies].concat()), 4);
    for (body, challenge) in bodies.iter().zip((0..).map(ChallengeId)) {
        assert_eq!(harness.check_item(body), ItemCheck::Decided(ItemResult::Filed { challenge }));
    }
    harness.certify_each_round(Round(125));

    let invalid = [(0, Some(1)), (1, None), (1, Some(0)), (2, None), (2, Some(1))]
        .map(|(challenge, extent_index)| harness.build_file_response(challenge, extent_index));
    invalid.iter().for_each(|body| harness.assert_rejected(body, Rejection::InvalidEvidence));
    assert!(harness.commit_bodies(Round(126), &invalid).extents.is_empty());
    let valid = [harness.build_file_response(0, None), harness.build_file_response(2, Some(2))];
    harness.commit_bodies(Round(127), &valid);
    harness.certify_each_round(Round(170));
    assert_eq!(harness.list_missed_challenges(), [(1, Round(160))]);
    assert_eq!(harness.list_certified_extents(), [(1, 0, 1), (2, 0, 2)]);
}

#[test]
fn provider_that_proves_but_withholds_is_slashed_once_per_period() {
    let mut harness = start_market(build_extent_parameters(8), 1, 100);
    for period in 1..=2 {
        assert_eq!(harness.file_extents([0], 3), 3);
        harness.certify_each_round(Round(100 * period + 60));
        assert_eq!(harness.file_extents([0], 1), 1);
        harness.certify_each_round(Round(100 * period + 99));
        harness.settle_period(&harness.build_file_proofs());
        assert_eq!(harness.list_missing_slots(period as Period), [0; 0]);
    }
    harness.certify_each_round(Round(330));
    assert_eq!(harness.list_missed_challenges().len(), 8);
    assert_eq!(harness.list_slashes(), [(0, 1, 0), (0, 2, 0)]);
}

#[test]
fn other_customer_cannot_retrieve() {
    let mut harness = start_market(build_extent_parameters(8), 1, 100);
    let build_body = |customer, expiry_round| {
        let (customer, slot, extent_index) = (CustomerId(customer), SlotId(0), Some(0));
        ChallengeRequest { customer, slot, nonce: 0, expiry_round, extent_index }.into()
    };
    let operation =
        MarketOperation::SetSlotCustomer { customer: Some(CustomerId(2)), slots: vec![SlotId(0)] };
    harness.commit_bodies(Round(160), &harness.build_operations(&[operation]));
    let (early, late) = (build_body(2, Round(200)), build_body(2, Round(210)));
    harness.assert_rejected(&early, Rejection::WrongCustomer);
    assert!(!may_take_effect(&early, Rejection::WrongCustomer, Round(200)));
    assert!(may_take_effect(&late, Rejection::WrongCustomer, Round(200)));
    assert_eq!(harness.file_challenges(Round(161), &[early, late.clone()]), 0);

    harness.commit_bodies(Round(200), &harness.build_file_proofs());
    harness.assert_rejected(&build_body(0, Round(210)), Rejection::WrongCustomer);
    assert_eq!(harness.file_challenges(Round(201), &[late]), 1);
}

#[test]
fn extent_that_cannot_be_answered_or_would_publish_plaintext_is_refused() {
    let harness = start_market(build_extent_parameters(8), 1, 100);
    assert!(harness.check_item(&build_request(0, 2, 0, 120)).is_admissible());
    for extent_index in [3, 1 << 53, u64::MAX] {
        harness.assert_rejected(&build_request(0, extent_index, 0, 120), Rejection::InvalidExtent);
    }
    harness.assert_rejected(&build_request(4, 0, 0, 120), Rejection::UnknownSlot);
    for scheme in [ProofScheme::Token, ProofScheme::Merkle] {
        let harness = start_market(build_extent_parameters(8).with_scheme(scheme), 1, 100);
        harness.assert_rejected(&build_request(0, 0, 0, 120), Rejection::InvalidExtent);
    }
    let harness = start_market(build_extent_parameters(0), 1, 100);
    harness.assert_rejected(&build_request(0, 0, 0, 120), Rejection::ExtentsDisabled);
    let ledger = Harness::with_version(4);
    assert_eq!(
        ledger.read_ledger().check_kind(&build_request(0, 0, 0, 20)),
        Err(Rejection::InactiveKind)
    );
}

#[test]
fn extent_quota_is_separate_and_returns_with_the_next_period() {
    let mut harness = start_market(build_extent_parameters(8), 1, 3);
    let get_remaining = |harness: &Harness| {
        let account = harness.read_ledger().get_customer(CustomerId(0)).unwrap();
        (account.remaining_count, account.remaining_extent_count)
    };
    assert_eq!(harness.file_challenges(Round(111), &[build_challenge(0, 0, Round(111))]), 1);
    assert_eq!(get_remaining(&harness), (999, 3));
    assert_eq!(harness.file_extents([0, 1], 5), 3);
    assert_eq!(get_remaining(&harness), (999, 0));
    for slot in [0, 1] {
        harness.assert_rejected(&build_request(slot, 0, 9, 120), Rejection::QuotaExceeded);
    }
    harness.settle_period(&harness.build_file_proofs());
    assert_eq!(get_remaining(&harness), (1000, 3));
}

#[test]
fn provider_owes_a_limited_number_of_extents_and_each_customer_gets_a_share() {
    let mut harness = start_market(build_extent_parameters(16), 2, 1000);
    assert_eq!((harness.file_extents([0], 50), harness.file_extents([0], 50)), (16, 0));
    // Only the two customers with a quota share the reserve of 4.
    assert_eq!((harness.file_extents([2], 50), harness.file_extents([0, 2], 50)), (2, 0));
    harness.assert_rejected(&build_request(2, 0, 0, 150), Rejection::LimitExceeded);
    assert_eq!(harness.file_extents([4], 50), 16);

    // An answer frees nothing, or a provider with a fast link would get no rest. The close does.
    let responses = Vec::from_iter((0..18).map(|id| harness.build_file_response(id, Some(0))));
    let output = harness.commit_bodies(Round(120), &responses);
    let mut replica = harness.start_replica();
    replica.install_snapshot(&output.records[0].checkpoint, &output.snapshot.unwrap()).unwrap();
    replica.records = harness.records.clone();
    for harness in [&mut harness, &mut replica] {
        assert_eq!(harness.file_extents([0], 50), 0);
        harness.certify_each_round(Round(150));
        assert_eq!(harness.file_extents([0], 50), 16);
        harness.certify_each_round(Round(160));
    }
    assert_eq!(harness.records.last(), replica.records.last());
}

#[test]
fn network_has_a_limit_which_it_reaches_no_faster_than_one_provider_limit_at_a_time() {
    let parameters = Parameters { response_window_rounds: 64, ..build_extent_parameters(4) };
    let mut harness = start_market(parameters, 20, 1000);
    let list_slots = |providers: Range<u32>, customer| providers.map(move |it| 4 * it + customer);
    let counts = Vec::from_iter((0..36).map(|_| harness.file_extents(list_slots(0..20, 0), 4)));
    assert_eq!(counts, [[4, 0].repeat(16), vec![0; 4]].concat());
    let counts = Vec::from_iter((0..6).map(|_| harness.file_extents(list_slots(16..20, 2), 4)));
    assert_eq!(counts, [4, 0, 4, 0, 0, 0]);
}

#[test]
fn sampled_challenges_at_their_limit_do_not_exclude_an_extent() {
    let mut harness = start_market(build_extent_parameters(8), 1, 100);
    let limits = Limits { base_provider_openings: 4, ..*harness.chain.latest_epoch().limits() };
    let chain = Chain::new(harness.chain.genesis().clone()).unwrap().with_limits(limits).unwrap();
    let output = harness.commit_bodies(Round(120), &[]);
    let mut harness = Harness::from_genesis(chain.into(), harness.registry.clone());
    harness.install_snapshot(&output.records[0].checkpoint, &output.snapshot.unwrap()).unwrap();
    let challenges = [0, 1, 2, 3].map(|slot| build_challenge(slot, 0, Round(130)));
    assert_eq!(harness.file_challenges(Round(121), &challenges), 4);
    harness.commit_each_round(Round(140));
    harness.assert_rejected(&build_challenge(0, 1, Round(150)), Rejection::LimitExceeded);
    assert_eq!(harness.file_extents([0], 50), 8);
}

#[test]
fn extent_of_a_released_slot_is_owed_by_the_provider_of_its_period() {
    let mut harness = start_market(build_extent_parameters(8), 1, 100);
    let mut bodies = harness.build_operations(&[MarketOperation::ReleaseSlot { slot: SlotId(0) }]);
    bodies.extend([0, 1].map(|extent_index| build_request(0, extent_index, 0, 220)));
    bodies.extend(harness.build_file_proofs());
    assert_eq!(harness.file_challenges(Round(200), &bodies), 2);
    harness.assert_rejected(&build_request(0, 2, 0, 220), Rejection::UnknownSlot);
    let output = harness.commit_bodies(Round(201), &[harness.build_file_response(0, Some(0))]);
    assert_eq!(output.extents.len(), 1);
    harness.certify_each_round(Round(250));
    assert_eq!(harness.list_missed_challenges(), [(1, Round(230))]);
    assert_eq!(harness.list_slashes(), [(0, 1, 0)]);
}

/// The customer's own sampled challenges have used up the new openings that a pause allows.
#[test]
fn known_issue_pause_refuses_the_first_extent_of_a_customer() {
    let mut harness = start_market(build_extent_parameters(8), 4, 100);
    harness.streams.is_saturated = true;
    let challenges = Vec::from_iter((0..16).map(|slot| build_challenge(slot, 0, Round(120))));
    let request = build_request(0, 0, 1, 120);
    harness.file_challenges(Round(111), &[challenges, vec![request.clone()]].concat());
    let check = harness.check_item(&request);
    proofledger_expected_failure::expect_failure("LimitExceeded", || {
        assert!(matches!(check, ItemCheck::Decided(ItemResult::Filed { .. })), "{check:?}");
    });
}
