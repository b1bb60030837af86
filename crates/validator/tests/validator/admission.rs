//! The result of each item of a request.

use proofledger_types::api::*;
use proofledger_types::*;

use crate::cluster::*;
use crate::submissions::*;

#[test]
fn invalid_item_does_not_affect_the_others_in_its_request() {
    let network = Network::new(&[Stake(1); 4]);
    let mut cluster = Cluster::start(&network, 4);
    let mut invalid_token = cluster.build_proofs([0, 1]);
    replace_evidence(&mut invalid_token, 1, &Evidence::Token(Digest::default()));
    let unknown = SubmissionBody::Proofs { provider: ProviderId(9), period: 0, proofs: Vec::new() };
    let bodies = [invalid_token, cluster.build_proofs([2, 3]), unknown, cluster.build_proofs([4])];
    let mut submissions = bodies.map(|body| cluster.sign_body(body));
    submissions[1].signature.0[0] ^= 1;

    let SubmitResponse { results, receipt } = cluster.submit_request(submissions.into());
    let expected = [
        ItemResult::Receipted,
        ItemResult::Rejected { reason: Rejection::InvalidEvidence },
        ItemResult::Rejected { reason: Rejection::UnknownKey },
        ItemResult::Rejected { reason: Rejection::UnknownKey },
        ItemResult::Rejected { reason: Rejection::UnknownSigner },
        ItemResult::Receipted,
    ];
    assert_eq!(results, expected);
    let receipt = receipt.unwrap();
    receipt.verify(&network.chain).unwrap();
    assert_eq!(
        receipt.obligations,
        [0, 4].map(|slot| Obligation::Proof { slot: SlotId(slot), period: 0 })
    );
    cluster.run_until_round(Round(40));
    assert_eq!(cluster.get_ledger_status().proved_count, 2);
}

#[test]
fn resubmission_gets_the_same_response_and_counts_once() {
    let network = Network::new(&[Stake(1); 4]);
    let mut cluster = Cluster::start(&network, 4);
    let bodies = [cluster.build_proofs([7]), build_challenge(Round(90)), build_deposit(0)];
    let submissions = Vec::from(bodies.map(|body| cluster.sign_body(body)));
    for validator in &mut cluster.validators {
        validator.start_request(cluster.now, submissions.clone());
    }
    let response = cluster.submit_request(submissions.clone());
    let filed = ItemResult::Filed { challenge: ChallengeId(0) };
    assert_eq!(response.results, [ItemResult::Receipted, filed, ItemResult::Applied]);

    cluster.run_until_round(Round(40));
    let batch_count = cluster.validators[0].outcomes.len();
    assert_eq!(cluster.submit_request(submissions), response);
    assert_eq!(cluster.validators[0].outcomes.len(), batch_count, "a counted item was queued");
    let status = cluster.get_ledger_status();
    assert_eq!((status.proved_count, status.challenge_count, status.market_sequence), (1, 1, 1));
}

#[test]
fn validator_without_a_connected_quorum_refuses_immediately_but_keeps_the_evidence() {
    let network = Network::new(&[Stake(1); 4]);
    let mut cluster = Cluster::start(&network, 3);
    assert_eq!(cluster.queue_body(cluster.build_proofs([0])), Ok(()));
    cluster.validators[0].sequencer.handle_disconnected(cluster.now, ValidatorId(2));
    cluster.run_step();
    for body in [cluster.build_proofs([1]), build_deposit(0)] {
        assert_eq!(cluster.queue_body(body), Err(Rejection::NotReady));
    }
    cluster.validators[0].sequencer.handle_connected(cluster.now, ValidatorId(2));
    cluster.validators[2].sequencer.handle_connected(cluster.now, ValidatorId(FIRST.0));
    cluster.run_until_round(Round(40));
    let status = cluster.get_ledger_status();
    assert_eq!((status.proved_count, status.market_sequence), (2, 0));
}

#[test]
fn validator_with_stalled_rounds_holds_evidence_and_gives_no_final_rejection() {
    let network = Network::new(&[Stake(1); 4]);
    let mut cluster = Cluster::start(&network, 4);
    let mut withheld = Vec::new();
    cluster.run_until(|cluster| {
        withheld.append(&mut cluster.packets);
        cluster.validators[0].sequencer.get_status().phase == NodePhase::Isolated
    });
    assert_eq!(cluster.queue_body(cluster.build_proofs([0])), Ok(()));
    let bodies = [cluster.build_proofs([u32::MAX]), build_challenge(Round(90))];
    let submissions = bodies.map(|body| cluster.sign_body(body)).into();
    let request = SubmitRequest { submissions, wait_for_commit: false };
    let admission = &cluster.validators[0].admission;
    let (pending, _) = admission.admit_request(request, NodePhase::Isolated, Default::default());
    let expected = ItemResult::Rejected { reason: Rejection::NotReady };
    assert_eq!(admission.finish_request(pending, &[]).results, [expected; 2]);

    cluster.packets = withheld;
    cluster.run_until(|cluster| cluster.validators[0].outcomes[0].is_some());
    cluster.run_until(|cluster| cluster.get_ledger_status().proved_count == 1);
}

/// Provider 9 can be registered before the period, offer or challenge that the validator lacks.
#[test]
fn unknown_signer_is_final_only_for_an_item_that_no_registration_makes_valid() {
    let network = Network::new(&[Stake(1); 4]);
    let mut cluster = Cluster::start(&network, 4);
    let (provider, slot, evidence) = (ProviderId(9), SlotId(0), Evidence::Token(Digest::default()));
    let build_proof = |period| {
        let proofs = vec![SlotProof { slot, evidence: evidence.clone() }];
        SubmissionBody::Proofs { provider, period, proofs }
    };
    let build_acceptance = |period| {
        let acceptances = vec![SlotAcceptance { slot, sequence: 0, evidence: evidence.clone() }];
        SubmissionBody::Acceptances { provider, period, acceptances }
    };
    let challenge = ChallengeId(0);
    let response = SubmissionBody::Response { provider, challenge, evidence: evidence.clone() };
    for (body, reason) in [
        (build_proof(0), Rejection::UnknownSigner),
        (build_proof(1), Rejection::FuturePeriod),
        (build_acceptance(0), Rejection::FutureSequence),
        (build_acceptance(1), Rejection::FuturePeriod),
        (response, Rejection::UnknownChallenge),
    ] {
        let submissions = vec![cluster.sign_body(body)];
        let (pending, tickets) = cluster.validators[0].start_request(cluster.now, submissions);
        assert!(tickets.is_empty() && !pending.has_early_responses(), "{reason:?}");
        let results = cluster.validators[0].admission.finish_request(pending, &[]).results;
        assert_eq!(results, [ItemResult::Rejected { reason }]);
    }
}

#[test]
fn acceptance_that_precedes_its_registration_gets_no_final_rejection_and_then_counts() {
    let network = Network::new(&[Stake(1); 4]);
    let mut cluster = Cluster::start(&network, 4);
    let provider = ProviderId(cluster.get_ledger_status().provider_count);
    let public_key = SEED.derive_provider_seed(provider).to_signing_key().public_key();
    let record = ProviderRecord { public_key, collateral: Amount(1 << 40) };
    let slot = SlotId(0);
    let operations = [
        MarketOperation::RegisterProvider { provider, record },
        MarketOperation::MoveSlot { slot, provider },
    ];
    let content = cluster.validators[0].evaluator.ledger().read().get_slot(slot).unwrap().content;
    let origin = OfferOrigin::Market;
    let offer = Offer { slot, content, provider, sequence: 0, origin, is_accepted: false };
    let token = offer.to_statement(network.chain.latest_epoch(), 0).compute_token();
    let acceptances = [0, 1].map(|slot| SlotAcceptance {
        slot: SlotId(slot),
        sequence: 0,
        evidence: Evidence::Token(token),
    });
    let sign_acceptances = |cluster: &Cluster, provider| {
        let acceptances = acceptances.to_vec();
        vec![cluster.sign_body(SubmissionBody::Acceptances { provider, period: 0, acceptances })]
    };
    let reject = |reason| ItemResult::Rejected { reason };
    let request = sign_acceptances(&cluster, provider);
    let results = cluster.submit_request(request.clone()).results;
    assert_eq!(results, [reject(Rejection::FutureSequence); 2]);

    for (sequence, operation) in (0..).zip(operations) {
        let submission = cluster.sign_body(SubmissionBody::Market { sequence, operation });
        assert_eq!(cluster.submit_request(vec![submission]).results, [ItemResult::Applied]);
    }
    let results = cluster.submit_request(request).results;
    assert_eq!(results, [ItemResult::Applied, reject(Rejection::UnknownOffer)]);
    let unregistered = sign_acceptances(&cluster, ProviderId(provider.0 + 1));
    assert_eq!(cluster.submit_request(unregistered).results, [reject(Rejection::UnknownSigner); 2]);
}
