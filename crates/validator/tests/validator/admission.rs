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
        ItemResult::Rejected { reason: Rejection::InvalidSignature },
        ItemResult::Rejected { reason: Rejection::InvalidSignature },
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
    cluster.validators[0].sequencer.handle_disconnected(cluster.now, ValidatorIndex(2));
    cluster.run_step();
    for body in [cluster.build_proofs([1]), build_deposit(0)] {
        assert_eq!(cluster.queue_body(body), Err(Rejection::NotReady));
    }
    cluster.validators[0].sequencer.handle_connected(cluster.now, ValidatorIndex(2));
    cluster.validators[2].sequencer.handle_connected(cluster.now, FIRST);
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
    let (pending, _) = admission.admit_request(request, NodePhase::Isolated, false);
    let expected = ItemResult::Rejected { reason: Rejection::NotReady };
    assert_eq!(admission.finish_request(pending, &[]).results, [expected; 2]);

    cluster.packets = withheld;
    cluster.run_until(|cluster| cluster.validators[0].outcomes[0].is_some());
    cluster.run_until(|cluster| cluster.get_ledger_status().proved_count == 1);
}
