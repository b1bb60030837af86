//! Clients get the time to resubmit the evidence that a recovery has abandoned.

use proofledger_types::api::NodePhase;
use proofledger_types::{Parameters, Round, SignatureMode, Stake};

use crate::durable_cluster::Cluster;

/// The SDK's poll interval is an eighth of the period, and it asks wide after 1.5 of them.
#[test]
fn deadline_waits_for_the_next_status_poll_after_a_recovery() {
    let parameters = Parameters {
        period_rounds: 640,
        signatures: SignatureMode::Simulated,
        ..Parameters::default()
    };
    let mut cluster = Cluster::start(parameters, &[Stake(1); 4], 4);
    cluster.run_until_round(Round(630));
    let source = cluster.take_backup(3);
    (0..3).for_each(|index| cluster.stop_validator(index));
    (0..3).for_each(|index| cluster.recover_from(index, &source, &[]));
    cluster.run_until(|cluster| (0..4).all(|index| cluster.get_phase(index) == NodePhase::Ready));
    let is_closed = |cluster: &mut Cluster| {
        cluster.get_validator(3).evaluator.ledger().read().get_status().period > 0
    };
    assert!(!cluster.run_with_timeout(12, is_closed), "the period has closed before the poll");
    cluster.obtain_receipt(0);
    assert!(cluster.run_with_timeout(20, is_closed), "the period stays open");
    cluster.run_with_timeout(2, |_| false);
    assert_eq!(cluster.get_validator(3).slashes, []);
}
