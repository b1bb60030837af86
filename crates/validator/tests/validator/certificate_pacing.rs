//! Rounds wait for a signer that the certificate needs.

use std::time::Duration;

use proofledger_expected_failure::expect_failure;
use proofledger_types::*;

use crate::durable_cluster::*;

/// Validator 3 proposes blocks but never votes. What validator 2 sends is late by `delay` from
/// the deadline on, as if it were waiting for fragments or for its evaluator.
fn assert_certificate_is_timely(delay: Duration) {
    let signatures = SignatureMode::Simulated;
    let parameters = Parameters { signatures, period_rounds: 50, ..Parameters::default() };
    let mut cluster = Cluster::start(parameters, &[Stake(1); 4], 4);
    cluster.get_validator(3).withholds_votes = true;
    cluster.run_until_round(Round(49));
    let (release_at, mut delayed) = (cluster.now + delay, Vec::new());
    let mut closed_round = None;
    let obligation = Obligation::Proof { slot: SlotId(0), period: 0 };
    cluster.run_until(|cluster| {
        match cluster.now < release_at {
            true => delayed.extend(cluster.packets.extract_if(.., |packet| packet.from == 2)),
            false => _ = cluster.packets.splice(..0, delayed.drain(..)),
        }
        let round = cluster.get_consensus(0).highest_round();
        let validator = cluster.get_validator(0);
        if validator.evaluator.ledger().read().get_status().period > 0 {
            closed_round.get_or_insert(round);
        }
        validator.storage.history().get_verdict(obligation).is_ok_and(|info| info.is_some())
    });
    assert!(cluster.now >= release_at, "the certificate did not need validator 2");
    let round_count = cluster.get_consensus(0).highest_round() - closed_round.unwrap();
    assert!(round_count <= 10, "the certificate came {round_count} rounds after the close");
}

#[test]
fn certificate_that_needs_a_late_signer_is_within_ten_rounds_of_the_close() {
    [3, 8, 60].map(Duration::from_secs).into_iter().for_each(assert_certificate_is_timely);
}

#[test]
fn known_issue_signer_that_is_70_seconds_late_delays_the_certificate() {
    expect_failure("rounds after the close", || {
        assert_certificate_is_timely(Duration::from_secs(70))
    });
}
