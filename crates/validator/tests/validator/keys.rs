//! The admission of submissions under rotated keys, and of authority operations.

use proofledger_types::api::*;
use proofledger_types::*;

use crate::cluster::*;
use crate::submissions::*;

fn derive_key(owner: KeyOwner, key_index: KeyIndex) -> SigningKey {
    SEED.derive_key_seed(owner, key_index).to_signing_key()
}

fn reject(reason: Rejection) -> ItemResult {
    ItemResult::Rejected { reason }
}

/// Returns the market operation `sequence`, which gives the signer of `body` its second key.
fn build_rotation(chain: &Chain, sequence: u64, body: &SubmissionBody) -> SubmissionBody {
    let Some(owner @ KeyOwner::Account(account)) = body.get_key_owner() else { unreachable!() };
    let rotation = KeyRotation::sign(
        chain.identity(),
        account,
        1,
        &derive_key(owner, 0),
        &derive_key(owner, 1),
    );
    SubmissionBody::Market { sequence, operation: MarketOperation::RotateKey(Box::new(rotation)) }
}

#[test]
fn only_the_current_key_is_admitted_but_an_earlier_result_stays() {
    let network = Network::new(&[Stake(1); 4]);
    let (mut cluster, chain) = (Cluster::start(&network, 4), &network.chain);
    let bodies =
        [cluster.build_proofs([0]), build_challenge(Round(90)), build_challenge(Round(91))];
    let sign_bodies = |key_index| {
        let sign_body = |body: &SubmissionBody| {
            body.clone().sign(chain, &derive_key(body.get_key_owner().unwrap(), key_index))
        };
        Vec::from_iter(bodies.iter().map(sign_body))
    };
    let filed = |challenge| ItemResult::Filed { challenge: ChallengeId(challenge) };
    assert_eq!(cluster.submit_request(vec![sign_bodies(0).remove(1)]).results, [filed(0)]);
    let unknown = reject(Rejection::UnknownKey);
    assert_eq!(cluster.submit_request(sign_bodies(1)).results, [unknown; 3]);

    let rotations = [0, 1].map(|index| build_rotation(chain, index as u64, &bodies[index]));
    let rotations = rotations.map(|body| cluster.sign_body(body));
    assert_eq!(cluster.submit_request(rotations.into()).results, [ItemResult::Applied; 2]);
    let unauthorized = reject(Rejection::UnauthorizedKey);
    let results = cluster.submit_request(sign_bodies(0)).results;
    assert_eq!(results, [unknown, filed(0), unauthorized]);
    assert_eq!(cluster.submit_request(sign_bodies(2)).results, [unknown; 3]);
    let results = cluster.submit_request(sign_bodies(1)).results;
    assert_eq!(results, [ItemResult::Receipted, filed(0), filed(1)]);
    assert_eq!(cluster.get_ledger_status().proved_count, 1);
}

/// The provider accepts its own slot again after a release, so the slot shows no change of owner.
#[test]
fn acceptance_that_took_effect_gets_no_final_rejection_after_a_rotation() {
    let network = Network::new(&[Stake(1); 4]);
    let (mut cluster, chain) = (Cluster::start(&network, 4), &network.chain);
    let (provider, slot) = (ProviderId(0), SlotId(0));
    let operations =
        [MarketOperation::ReleaseSlot { slot }, MarketOperation::MoveSlot { slot, provider }];
    for (sequence, operation) in (0..).zip(operations) {
        let submission = cluster.sign_body(SubmissionBody::Market { sequence, operation });
        assert_eq!(cluster.submit_request(vec![submission]).results, [ItemResult::Applied]);
    }
    let ledger = cluster.validators[0].evaluator.ledger().clone();
    let offer = ledger.read().get_offer(slot).unwrap();
    let evidence = Evidence::Token(offer.to_statement(chain.latest_epoch(), 0).compute_token());
    let acceptances = vec![SlotAcceptance { slot, sequence: offer.sequence, evidence }];
    let acceptance =
        cluster.sign_body(SubmissionBody::Acceptances { provider, period: 0, acceptances });
    assert_eq!(cluster.submit_request(vec![acceptance.clone()]).results, [ItemResult::Applied]);
    let rotation = cluster.sign_body(build_rotation(chain, 2, &acceptance.body));
    assert_eq!(cluster.submit_request(vec![rotation]).results, [ItemResult::Applied]);

    cluster.run_until(|cluster| cluster.get_ledger_status().period == 1);
    assert_eq!(ledger.read().get_slot(slot).unwrap().provider, Some(provider));
    assert_eq!(cluster.submit_request(vec![acceptance]).results, [reject(Rejection::Undecided)]);
}

#[test]
fn oversized_operation_is_refused_although_it_follows_an_admitted_one() {
    let network = Network::new(&[Stake(1); 4]);
    let cluster = Cluster::start(&network, 4);
    let (provider, amount, reason) = (ProviderId(0), Amount::MAX, "x".repeat(100_000));
    let operations = [
        MarketOperation::CANCELLATION,
        MarketOperation::RefundSlash { slash_sequence: 0, provider, amount, reason },
    ];
    let bodies = (0..).zip(operations);
    let bodies = bodies.map(|(sequence, operation)| SubmissionBody::Market { sequence, operation });
    let submissions = bodies.map(|body| cluster.sign_body(body)).collect();
    let request = SubmitRequest { submissions, wait_for_commit: false };
    let admission = &cluster.validators[0].admission;
    let (_, batches) = admission.admit_request(request, NodePhase::Ready, Default::default());
    assert!(matches!(&batches[..], [batch] if batch.count_bytes() < 1000));
}

#[test]
fn forged_approval_is_refused_and_voids_nothing() {
    let network = Network::new(&[Stake(1); 4]);
    let (mut cluster, chain) = (Cluster::start(&network, 4), &network.chain);
    let keys = [0, 1].map(|key_index| derive_key(KeyOwner::Market, key_index));
    let operation = AuthorityAction::RotateMarketKey { public_key: keys[1].public_key() };
    let mut genuine =
        AuthorityOperation { sequence: 0, expiry_period: 9, operation, signatures: Vec::new() };
    genuine.add_signature(chain.identity(), &keys[0]);
    let incomplete = genuine.clone();
    genuine.add_signature(chain.identity(), &keys[1]);
    let mut forged = genuine.clone();
    forged.signatures[1].signature.0[0] ^= 1;
    // The rotation follows an admitted operation, so only its signatures can stop it.
    let mut rotation = build_rotation(chain, 1, &cluster.build_proofs([0]));
    if let SubmissionBody::Market { operation: MarketOperation::RotateKey(inner), .. } =
        &mut rotation
    {
        inner.signature.0[0] ^= 1;
    }
    let [deposit, rotation] = [build_deposit(0), rotation].map(|body| cluster.sign_body(body));

    let request = vec![incomplete.into(), forged.into(), deposit, rotation];
    let (missing, invalid) =
        (reject(Rejection::MissingApproval), reject(Rejection::InvalidSignature));
    assert_eq!(
        cluster.submit_request(request).results,
        [missing, invalid, ItemResult::Applied, invalid]
    );
    assert_eq!(cluster.submit_request(vec![genuine.into()]).results, [ItemResult::Applied]);
    let request = keys.map(|key| build_deposit(1).sign(chain, &key));
    let results = cluster.submit_request(request.into()).results;
    assert_eq!(results, [reject(Rejection::UnauthorizedKey), ItemResult::Applied]);
}

/// A validator that lags answers as all do here before the operations that it lacks.
#[test]
fn submission_that_precedes_its_key_gets_no_final_rejection_and_then_takes_effect() {
    let network = Network::new(&[Stake(1); 4]);
    let (mut cluster, chain) = (Cluster::start(&network, 4), &network.chain);
    let build_operation = |provider| {
        let operation = ProviderAction::RequestWithdrawal { amount: Amount(1) };
        let signed = ProviderOperation { provider, sequence: 0, expiry_period: 9, operation };
        SubmissionBody::Provider(signed)
    };
    let (proof, challenge) = (cluster.build_proofs([0]), build_challenge(Round(90)));
    let provider = ProviderId(cluster.get_ledger_status().provider_count);
    let public_key = SEED.derive_provider_seed(provider).to_signing_key().public_key();
    let record = ProviderRecord { public_key, collateral: Amount(1 << 40) };
    let operation = MarketOperation::RegisterProvider { provider, record };
    let market_operations = [
        build_rotation(chain, 0, &proof),
        build_rotation(chain, 1, &challenge),
        SubmissionBody::Market { sequence: 2, operation },
    ];
    let bodies = [proof, challenge, build_operation(ProviderId(0)), build_deposit(3)];
    let mut submissions = Vec::from(bodies.map(|body| {
        let key = derive_key(body.get_key_owner().unwrap(), 1);
        body.sign(chain, &key)
    }));
    submissions.push(cluster.sign_body(build_operation(provider)));

    for result in cluster.submit_request(submissions.clone()).results {
        let is_retryable =
            matches!(result, ItemResult::Rejected { reason } if reason.is_retryable());
        assert!(is_retryable, "{result:?}");
    }
    let request = market_operations.map(|body| cluster.sign_body(body));
    assert_eq!(cluster.submit_request(request.into()).results, [ItemResult::Applied; 3]);
    let keys = [0, 1].map(|key_index| derive_key(KeyOwner::Market, key_index));
    let operation = AuthorityAction::RotateMarketKey { public_key: keys[1].public_key() };
    let mut rotation =
        AuthorityOperation { sequence: 0, expiry_period: 9, operation, signatures: Vec::new() };
    keys.iter().for_each(|key| rotation.add_signature(chain.identity(), key));
    assert_eq!(cluster.submit_request(vec![rotation.into()]).results, [ItemResult::Applied]);

    let results = cluster.submit_request(submissions).results;
    let filed = ItemResult::Filed { challenge: ChallengeId(0) };
    assert_eq!(results[..2], [ItemResult::Receipted, filed]);
    assert_eq!(results[2..], [ItemResult::Applied; 3]);
}
