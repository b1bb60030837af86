//! Unsigned `compact` evidence, batches of challenges, and the adoption of the scheme.

use std::io::{Cursor, Read};
use std::sync::Arc;

use proofledger_ledger::{ItemCheck, OrderedCommit};
use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::compact::{FileKeys, IndexHeader, write_index};
use proofledger_types::*;

use crate::harness::*;
use crate::upgrades::QUORUM;

static FILE: [u8; 40_000] = [7; _];

fn compute_header(file: &[u8]) -> IndexHeader {
    ProofScheme::Compact
        .compute_content_and_header(Default::default(), Cursor::new(file))
        .unwrap()
        .1
        .unwrap()
}

/// Returns the unkeyed content, which every version with `compact` can open.
fn compute_content() -> SlotContent {
    compute_header(&FILE).get_content()
}

fn build_evidence(harness: &Harness, statement: Statement) -> Evidence {
    let (keys, mut index) = (FileKeys::derive(&FILE[..]).unwrap().0, Vec::new());
    let header = write_index(keys, &FILE[..], Cursor::new(&mut index)).unwrap();
    let evidence = statement.open_leaves(
        harness.chain.latest_epoch().parameters(),
        &header,
        |offset, buffer| (&FILE[offset as usize..]).read_exact(buffer),
        |offset, buffer| (&index[offset as usize..]).read_exact(buffer),
    );
    evidence.unwrap()
}

fn build_proof(harness: &Harness, provider: u32, slot: u32) -> SubmissionBody {
    let (status, slot) = (harness.get_status(), SlotId(slot));
    let obligation = Obligation::Proof { slot, period: status.period };
    let statement =
        Statement::new(obligation, status.period_seed, compute_content(), ProofScheme::Compact);
    let proofs = vec![SlotProof { slot, evidence: build_evidence(harness, statement) }];
    SubmissionBody::Proofs { provider: ProviderId(provider), period: status.period, proofs }
}

fn corrupt_proof(mut body: SubmissionBody) -> SubmissionBody {
    if let SubmissionBody::Proofs { proofs, .. } = &mut body
        && let Evidence::Compact(openings) = &mut proofs[0].evidence
    {
        openings.0[0] ^= 1;
    }
    body
}

fn start_compact() -> Harness {
    let mut registry = build_registry();
    registry.slots.iter_mut().for_each(|record| record.content = compute_content());
    let parameters = build_parameters().with_scheme(ProofScheme::Compact);
    let mut harness = Harness::start_version(3, parameters, registry);
    harness.announce_first_period();
    harness
}

/// Commits a fragment with `bodies` and no signature. Returns whether it is ignored.
fn commit_unsigned(harness: &mut Harness, bodies: &[SubmissionBody]) -> bool {
    let submissions = bodies.iter().cloned().map(OrderedSubmission::without_signature);
    let submissions = submissions.map(|submission| encode(&submission).into()).collect();
    let fragment = Fragment::new(FragmentBody { submissions, ..FragmentBody::default() });
    let status = harness.get_status();
    let commit = OrderedCommit {
        index: status.commit_index + 1,
        leader_round: status.commit_round + 1,
        fragments: &[Arc::new(fragment)],
        ..OrderedCommit::default()
    };
    !harness.executor.execute_commit(&commit, None, Vec::new).unwrap().ignored_blocks.is_empty()
}

#[test]
fn unsigned_invalid_evidence_neither_counts_nor_blocks_a_later_proof() {
    let mut harness = start_compact();
    let valid = build_proof(&harness, 0, 0);
    let mut of_other_slot = valid.clone();
    if let SubmissionBody::Proofs { proofs, .. } = &mut of_other_slot {
        proofs[0].slot = SlotId(2);
    }
    let invalid = [
        corrupt_proof(valid.clone()),
        of_other_slot,
        replace_provider(valid.clone(), 1),
        build_proof(&harness, 9, 1),
    ];
    assert!(!commit_unsigned(&mut harness, &invalid));
    assert_eq!(harness.get_status().proved_count, 0);
    assert!(!commit_unsigned(&mut harness, &[&invalid[..], &[valid]].concat()));
    harness.certify_each_round(Round(120));
    assert_eq!(harness.list_missing_slots(0), [1, 2]);
}

/// A file of one leaf, which every sample publishes.
const SMALL_FILE: [u8; 32] = [7; 32];

/// Returns a chain in `version` whose slot 0 has `content`, and the slot's proof for period 0, built
/// from `file`.
fn start_small_slot(
    version: ProtocolVersion,
    content: SlotContent,
    file: &[u8],
) -> (Harness, Evidence) {
    let mut registry = build_registry();
    registry.slots[0].content = content;
    registry.providers[0].collateral = Amount(1 << 40);
    let parameters = build_parameters().with_scheme(ProofScheme::Compact);
    let harness = Harness::start_version(version, parameters.clone(), registry);
    let obligation = Obligation::Proof { slot: SlotId(0), period: 0 };
    let statement =
        Statement::new(obligation, harness.get_status().period_seed, content, ProofScheme::Compact);
    let read_file = |_, buffer: &mut [u8]| (&file[..]).read_exact(buffer);
    let evidence =
        statement.open_leaves(&parameters, &compute_header(file), read_file, |_, _| Ok(()));
    (harness, evidence.unwrap())
}

fn build_small_proof(period: Period, evidence: &Evidence) -> SubmissionBody {
    let proofs = vec![SlotProof { slot: SlotId(0), evidence: evidence.clone() }];
    SubmissionBody::Proofs { provider: ProviderId(0), period, proofs }
}

/// The provider proves period 0 and loses the file. Returns whether the published evidence, or its
/// openings alone, prove period 1.
fn is_proved_from_published_evidence(content: SlotContent) -> bool {
    let (mut harness, evidence) = start_small_slot(LATEST_PROTOCOL_VERSION, content, &SMALL_FILE);
    harness.settle_period(&[build_small_proof(0, &evidence)]);
    assert_eq!(harness.list_missing_slots(0), [1, 2]);
    let Evidence::Compact(LeafOpenings(bytes)) = &evidence else { unreachable!() };
    let openings = Evidence::Compact(LeafOpenings(bytes[..8 * 32].into()));
    let bodies = [&evidence, &openings].map(|evidence| build_small_proof(1, evidence));
    for body in bodies {
        commit_unsigned(&mut harness, &[body]);
    }
    harness.certify_each_round(Round(220));
    !harness.list_missing_slots(1).contains(&0)
}

#[test]
fn published_samples_prove_no_keyed_commitment() {
    let content = ProofScheme::Compact.compute_content(Cursor::new(SMALL_FILE)).unwrap();
    assert!(!is_proved_from_published_evidence(content));
}

/// The bound that docs/reference/guarantees.md assumes: an unkeyed commitment shows possession of the masked
/// leaves, though not of their key.
#[test]
fn unkeyed_commitment_needs_the_masked_leaves_but_not_their_key() {
    let content = compute_header(&SMALL_FILE).get_content();
    assert!(is_proved_from_published_evidence(content));
    let (mut harness, evidence) = start_small_slot(LATEST_PROTOCOL_VERSION, content, &SMALL_FILE);
    let Evidence::Compact(LeafOpenings(bytes)) = &evidence else { unreachable!() };
    let damaged_proofs = (0..bytes.len()).map(|index| {
        let mut bytes = bytes.to_vec();
        bytes[index] ^= 1;
        build_small_proof(0, &Evidence::Compact(LeafOpenings(bytes)))
    });
    let damaged_proofs = Vec::from_iter(damaged_proofs);
    damaged_proofs
        .iter()
        .for_each(|body| harness.assert_rejected(body, Rejection::InvalidEvidence));
    harness.settle_period(&damaged_proofs);
    assert!(harness.list_missing_slots(0).contains(&0));
}

#[test]
fn forged_key_proof_voids_its_fragment_from_version_5_and_a_damaged_opening_never() {
    let content = compute_header(&SMALL_FILE).compute_keyed_content();
    for (version, has_damaged_opening) in [(4, false), (5, false), (5, true)] {
        let (mut harness, valid) = start_small_slot(version, content, &SMALL_FILE);
        let Evidence::Compact(mut forged) = valid.clone() else { unreachable!() };
        forged.0.last_chunk_mut::<32>().unwrap()[0] ^= 1;
        forged.0[0] ^= u8::from(has_damaged_opening);
        let bodies = [Evidence::Compact(forged), valid].map(|each| build_small_proof(0, &each));
        harness.assert_rejected(&bodies[0], Rejection::InvalidEvidence);
        let is_voided = version == 5 && !has_damaged_opening;
        assert_eq!(commit_unsigned(&mut harness, &bodies[..1]), is_voided);
        assert!(harness.check_item(&bodies[1]).is_admissible());
        assert_eq!(commit_unsigned(&mut harness, &bodies), is_voided);
        assert_eq!(harness.check_item(&bodies[1]).is_admissible(), is_voided);
    }
}

/// Validators of release 0.3.0 evaluate version 3 too.
#[test]
fn key_proof_is_invalid_in_version_3() {
    let content = compute_header(&SMALL_FILE).compute_keyed_content();
    let (mut harness, evidence) = start_small_slot(3, content, &SMALL_FILE);
    let body = build_small_proof(0, &evidence);
    harness.assert_rejected(&body, Rejection::InvalidEvidence);
    harness.settle_period(&[body]);
    assert_eq!(harness.list_missing_slots(0), [0, 1, 2]);
}

#[test]
fn key_proof_for_the_first_period_of_version_4_gets_no_final_rejection() {
    let header = compute_header(&SMALL_FILE);
    let (content, scheme) = (header.compute_keyed_content(), ProofScheme::Compact);
    let (mut harness, _) = start_small_slot(3, content, &SMALL_FILE);
    let schedule = MarketOperation::ScheduleUpgrade { protocol_version: 4, first_period: 2 };
    harness.commit_support(1, QUORUM, &harness.build_operations(&[schedule]));
    harness.announce_first_period();
    harness.close_period(QUORUM);
    assert!(harness.close_period(QUORUM).next_epoch.is_some());
    let obligation = Obligation::Proof { slot: SlotId(0), period: 2 };
    let statement = Statement::new(obligation, harness.get_status().period_seed, content, scheme);
    let read_file = |_, buffer: &mut [u8]| (&SMALL_FILE[..]).read_exact(buffer);
    let parameters = harness.chain.latest_epoch().parameters();
    let evidence = statement.open_leaves(parameters, &header, read_file, |_, _| Ok(())).unwrap();
    let body = build_small_proof(2, &evidence);
    harness.assert_rejected(&body, Rejection::NotReady);
    harness.start_next_epoch();
    assert!(harness.check_item(&body).is_admissible());
}

#[test]
fn unsigned_response_counts_for_the_challenges_of_one_batch() {
    let mut harness = start_compact();
    let slots = [0, 1, 0].map(SlotId).into();
    let batch = SubmissionBody::Challenges {
        customer: CustomerId(0),
        slots,
        first_nonce: u64::MAX,
        expiry_round: Round(40),
    };
    assert_eq!(harness.file_challenges(Round(12), &[batch.clone(), batch]), 3);
    let second = build_challenge(1, 0, Round(40));
    let filed = ItemResult::Filed { challenge: ChallengeId(1) };
    assert_eq!(harness.check_item(&second), ItemCheck::Decided(filed));

    harness.certify_each_round(Round(25));
    let challenge = ChallengeId(0);
    let info = harness.read_ledger().get_challenge(challenge).unwrap();
    let evidence =
        build_evidence(&harness, info.terms.to_statement(info.content, ProofScheme::Compact));
    let response = SubmissionBody::Response { provider: info.provider, challenge, evidence };
    assert!(!commit_unsigned(&mut harness, &[response]));
    harness.certify_each_round(Round(80));
    assert_eq!(Vec::from_iter(harness.list_missed_challenges().iter().map(|miss| miss.0)), [1]);
}

#[test]
fn any_other_unsigned_submission_voids_its_fragment() {
    let mut harness = Harness::with_version(3);
    harness.announce_first_period();
    let SubmissionBody::Proofs { provider, period, mut proofs } = build_proof(&harness, 0, 0)
    else {
        unreachable!()
    };
    let (slot, evidence) = (SlotId(0), proofs[0].evidence.clone());
    let acceptances = vec![SlotAcceptance { slot, sequence: 0, evidence }];
    let token = harness.build_proofs(&[2]);
    proofs.push(SlotProof { slot: SlotId(2), evidence: token.get_evidence(0).unwrap().clone() });
    let merkle = vec![SlotProof { slot, evidence: Evidence::Merkle(Vec::new()) }];
    for body in [
        token,
        SubmissionBody::Proofs { provider, period, proofs },
        SubmissionBody::Proofs { provider, period, proofs: merkle },
        SubmissionBody::Proofs { provider, period, proofs: Vec::new() },
        SubmissionBody::Acceptances { provider, period, acceptances },
        build_challenge(0, 0, Round(40)),
        harness.build_operations(&[MarketOperation::ReleaseSlot { slot }]).remove(0),
    ] {
        assert!(commit_unsigned(&mut harness, std::slice::from_ref(&body)), "{body:?}");
    }
    assert_eq!(harness.get_status().proved_count, 0);
}

#[test]
fn batched_checks_equal_single_checks() {
    let harness = start_compact();
    let valid = build_proof(&harness, 0, 0);
    let bodies = [
        build_challenge(0, 0, Round(40)),
        corrupt_proof(valid.clone()),
        valid,
        build_proof(&harness, 0, 1),
    ];
    let pending = harness.read_ledger().prepare_checks(&bodies);
    let checks = pending.verify_evidence();
    assert_eq!(checks, bodies.each_ref().map(|body| harness.check_item(body)));
    assert_eq!(
        Vec::from_iter(checks.iter().map(|check| check.is_admissible())),
        [true, false, true, false]
    );
}

fn build_adoption(harness: &Harness, proof_sample_count: u32) -> Vec<SubmissionBody> {
    let adoption =
        CompactAdoption { first_period: 0, proof_sample_count, response_sample_count: 1 };
    harness.build_operations(&[MarketOperation::AdoptCompactScheme(adoption)])
}

#[test]
fn version_2_ignores_a_block_with_what_its_release_cannot_decode() {
    let mut harness = Harness::with_version(2);
    harness.announce_first_period();
    let (customer, slots) = (CustomerId(0), vec![SlotId(0)]);
    let batch =
        SubmissionBody::Challenges { customer, slots, first_nonce: 0, expiry_round: Round(40) };
    let bodies =
        [build_proof(&start_compact(), 0, 0), batch, build_adoption(&harness, 8).remove(0)];
    let payloads = bodies.map(|body| harness.build_payload(None, &[body]));
    assert_eq!(harness.commit_payloads(Round(12), &payloads).ignored_blocks, [0, 1, 2]);
}

#[test]
fn adoption_starts_an_epoch_in_which_only_new_slots_are_compact() {
    let parameters = Parameters { snapshot_interval_checkpoints: 2, ..build_parameters() };
    let mut original = Harness::start_version(3, parameters, build_registry());
    original.announce_first_period();
    original.assert_rejected(&build_adoption(&original, 0)[0], Rejection::InvalidAdoption);
    original.commit_bodies(Round(12), &build_adoption(&original, 2));
    let snapshot = original.commit_bodies(Round(20), &[]).snapshot.unwrap();
    let mut harness = original.start_replica();
    harness.install_snapshot(&original.records[1].checkpoint, &snapshot).unwrap();
    harness.records = original.records;

    let assign_slot = |harness: &mut Harness, slot| {
        let record = SlotRecord { provider: ProviderId(0), content: compute_content() };
        let bodies = harness.build_operations(&[MarketOperation::AssignSlot { slot, record }]);
        harness.commit_bodies(harness.get_status().commit_round + 1, &bodies);
    };
    harness.certify_each_round(Round(198));
    assert_eq!(harness.read_ledger().get_earliest_epoch_end(), 200);
    assign_slot(&mut harness, SlotId(3));
    harness.certify_each_round(Round(200));
    harness.start_next_epoch();
    assign_slot(&mut harness, SlotId(4));

    let epoch = harness.chain.latest_epoch().clone();
    assert_eq!((epoch.config().version, epoch.parameters().proof_sample_count), (3, Some(2)));
    let schemes = [0, 3, 4].map(|slot| epoch.get_slot_scheme(SlotId(slot)));
    assert_eq!(schemes, [ProofScheme::Token, ProofScheme::Token, ProofScheme::Compact]);
    assert!(harness.check_item(&harness.build_proofs(&[0])).is_admissible());
    let offer = harness.read_ledger().get_offer(SlotId(4)).unwrap();
    let evidence = build_evidence(&harness, offer.to_statement(&epoch, 2));
    let acceptances = vec![SlotAcceptance { slot: offer.slot, sequence: offer.sequence, evidence }];
    let acceptance =
        SubmissionBody::Acceptances { provider: offer.provider, period: 2, acceptances };
    assert!(harness.check_item(&acceptance).is_admissible());
    harness.assert_rejected(&build_adoption(&harness, 8)[0], Rejection::InvalidAdoption);
    assert_eq!(harness.read_ledger().get_earliest_epoch_end(), 400);
}

/// A provider can build its proof for the first period of version 6 before it learns of the upgrade.
#[test]
fn proof_of_tuples_needs_a_leaf_from_the_second_period_of_version_6() {
    let (file, mut index) = (vec![7; 1 << 20], Cursor::new(Vec::new()));
    compact::index_file(Cursor::new(&file), &mut index).unwrap();
    let index = compact::add_tuple_tree(Cursor::new(&file), index.get_ref()).unwrap().unwrap();
    let header = IndexHeader::read(&index[..]).unwrap();
    let (mut registry, content) = (build_registry(), header.compute_tuple_content().unwrap());
    registry.slots[0].content = content;
    let parameters = build_parameters().with_scheme(ProofScheme::Compact);
    // Returns whether a proof without a leaf is admissible, and whether one with a leaf is.
    let check_both_forms = |harness: &Harness| {
        let (status, slot) = (harness.get_status(), SlotId(0));
        let obligation = Obligation::Proof { slot, period: status.period };
        let statement =
            Statement::new(obligation, status.period_seed, content, ProofScheme::Compact);
        [true, false].map(|omits_tuple_leaf| {
            let evidence = Statement { omits_tuple_leaf, ..statement }.open_leaves(
                &parameters,
                &header,
                |offset, buffer| (&file[offset as usize..]).read_exact(buffer),
                |offset, buffer| (&index[offset as usize..]).read_exact(buffer),
            );
            let proofs = vec![SlotProof { slot, evidence: evidence.unwrap() }];
            let (provider, period) = (ProviderId(0), status.period);
            match harness.check_item(&SubmissionBody::Proofs { provider, period, proofs }) {
                ItemCheck::Decided(ItemResult::Rejected { reason }) => Err(reason),
                _ => Ok(()),
            }
        })
    };
    let invalid = Err(Rejection::InvalidEvidence);
    let harness = Harness::start_version(6, parameters.clone(), registry.clone());
    assert_eq!(check_both_forms(&harness), [invalid, Ok(())]);

    let mut harness = Harness::start_version(5, parameters.clone(), registry);
    harness.announce_first_period();
    harness.apply_operations(&[MarketOperation::ScheduleUpgrade {
        protocol_version: 6,
        first_period: 0,
    }]);
    harness.certify_each_round(Round(199));
    assert_eq!(check_both_forms(&harness), [Ok(()), invalid]);
    harness.certify_each_round(harness.get_status().deadline_round - 1);
    let support = harness.build_support_payload(6, &[]);
    harness.commit_payloads(harness.get_status().deadline_round, &[support]);
    assert_eq!(check_both_forms(&harness), [Ok(()), Err(Rejection::NotReady)]);
    harness.start_next_epoch();
    assert_eq!(check_both_forms(&harness), [Ok(()), Ok(())]);
    harness.certify_each_round(harness.get_status().deadline_round + 50);
    assert_eq!(check_both_forms(&harness), [invalid, Ok(())]);
}
