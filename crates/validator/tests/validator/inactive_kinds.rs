//! Submissions that the ledger would take for an offense of the validator that orders them.

use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::*;

use crate::durable_cluster::*;

#[test]
fn schedule_is_refused_until_announcements_unlock_it() {
    let parameters = Parameters { signatures: SignatureMode::Simulated, ..Parameters::default() };
    let registry = Registry::default();
    let genesis = SEED.build_genesis(parameters, &[Stake(1); 4], &registry);
    let mut cluster = Cluster::new(Genesis { version: 1, ..genesis }, registry);
    cluster.max_protocol_version = 1;
    cluster.initialize_validators(4);
    cluster.run_until(|cluster| cluster.get_consensus(0).commit_state().index() > 5);

    let operation = MarketOperation::ScheduleUpgrade { protocol_version: 2, first_period: 2 };
    let body = SubmissionBody::Market { sequence: 0, operation };
    let submission = body.sign(&cluster.chain, &SEED.derive_market_seed().to_signing_key());
    let expected = ItemResult::Rejected { reason: Rejection::NotReady };
    assert_eq!(cluster.submit_and_wait(0, submission).results, [expected]);
}

#[test]
fn operation_of_a_later_version_is_undecided_until_its_sequence_is_used() {
    let parameters = Parameters { signatures: SignatureMode::Simulated, ..Parameters::default() };
    let registry = SEED.build_registry(1, 0, []);
    let genesis = SEED.build_genesis(parameters, &[Stake(1); 4], &registry);
    let mut cluster = Cluster::new(Genesis { version: 3, ..genesis }, registry);
    cluster.initialize_validators(4);
    cluster.run_until(|cluster| cluster.get_consensus(0).commit_state().index() > 5);

    let (provider, amount, reference) = (ProviderId(0), Amount(1), Digest::default());
    let deposit = MarketOperation::Deposit { provider, amount, reference };
    for (operation, expected) in [
        (deposit.clone(), ItemResult::Rejected { reason: Rejection::Undecided }),
        (MarketOperation::CANCELLATION, ItemResult::Applied),
        (deposit, ItemResult::Rejected { reason: Rejection::SequenceUsed }),
    ] {
        let body = SubmissionBody::Market { sequence: 0, operation };
        let submission = body.sign(&cluster.chain, &SEED.derive_market_seed().to_signing_key());
        assert_eq!(cluster.submit_and_wait(0, submission).results, [expected]);
    }
}

/// This validator may be behind others that have started version 2, and count the acceptance.
#[test]
fn acceptance_is_undecided_in_version_1() {
    let parameters = Parameters { signatures: SignatureMode::Simulated, ..Parameters::default() };
    let registry = SEED.build_registry(1, 0, []);
    let genesis = SEED.build_genesis(parameters, &[Stake(1); 4], &registry);
    let mut cluster = Cluster::new(Genesis { version: 1, ..genesis }, registry);
    cluster.initialize_validators(4);
    cluster.run_until(|cluster| cluster.get_consensus(0).commit_state().index() > 5);

    let (provider, evidence) = (ProviderId(0), Evidence::Token(Digest::default()));
    let acceptances = vec![SlotAcceptance { slot: SlotId(0), sequence: 0, evidence }];
    let body = SubmissionBody::Acceptances { provider, period: 1, acceptances };
    let submission =
        body.sign(&cluster.chain, &SEED.derive_provider_seed(provider).to_signing_key());
    let expected = ItemResult::Rejected { reason: Rejection::Undecided };
    assert_eq!(cluster.submit_and_wait(0, submission).results, [expected]);
}
