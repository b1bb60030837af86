//! What a recovery still costs if the lost history may have closed a period.

use proofledger_expected_failure::expect_failure;
use proofledger_migrate::RestartRequest;
use proofledger_types::RestartKind::Recovery;
use proofledger_types::*;

use crate::harness::*;

const ALL: &[usize] = &[0, 1, 2, 3];

/// Provider 0 never proves its slot, and nothing that concerns it is lost.
#[test]
fn known_issue_recovery_without_records_certifies_no_miss_until_the_market_acts() {
    let mut cluster = start_cluster();
    cluster.lose_other_disks();
    let request = RestartRequest { grace_rounds: None, ..build_request(Recovery) };
    let bundle = cluster.prepare_from(&[cluster.get_directory(0)], request).unwrap();
    cluster.restart_with(&bundle, ALL);
    cluster.run_until(|cluster| cluster.get_ledger_status(0).commit_round > 300);
    expect_failure("no period has closed", || {
        assert_ne!(
            cluster.get_ledger_status(0).period,
            0,
            "no period has closed in three lengths of one"
        );
    });
}

#[test]
fn known_issue_recovery_without_records_waives_a_slot_that_was_never_proved() {
    let mut cluster = Cluster::stop_after_release();
    let bundle = cluster.prepare(Recovery, &[0]).unwrap();
    cluster.restart_with(&bundle, ALL);
    expect_failure("is waived", || assert!(cluster.is_proof_missing(0, 1), "the slot is waived"));
}

/// The deposit is meant for the provider that the lost history has registered.
#[test]
fn known_issue_operation_reaches_another_provider_with_a_reused_identifier() {
    let mut cluster = start_cluster();
    cluster.stop_all();
    let backup = cluster.take_backup(0);
    let provider = ProviderId(2);
    let build_registration = |index| {
        let public_key = SEED.derive_provider_seed(ProviderId(index)).to_signing_key().public_key();
        let record = ProviderRecord { public_key, collateral: Amount(1) };
        MarketOperation::RegisterProvider { provider, record }
    };
    let apply_operation = |cluster: &mut Cluster, operation| {
        let sequence = cluster.get_ledger_status(1).market_sequence;
        cluster.submit_and_wait(1, cluster.sign_operation(sequence, operation));
        cluster
            .run_with_timeout(5, |cluster| cluster.get_ledger_status(1).market_sequence > sequence)
    };
    ALL.iter().for_each(|&index| cluster.start_validator(index));
    cluster.run_until(|cluster| cluster.get_phase(1) == api::NodePhase::Ready);
    assert!(apply_operation(&mut cluster, build_registration(2)));
    cluster.lose_other_disks();
    cluster.restore_backup(0, backup);
    let bundle = cluster.prepare(Recovery, &[0]).unwrap();
    cluster.restart_with(&bundle, ALL);
    apply_operation(&mut cluster, build_registration(3));
    let deposit =
        MarketOperation::Deposit { provider, amount: Amount(5), reference: Digest([1; 32]) };
    expect_failure("another provider", || {
        assert!(!apply_operation(&mut cluster, deposit), "the deposit reaches another provider");
    });
}
