//! Rounds wait for a signer that the certificate needs.

use std::time::Duration;

use proofledger_types::*;

use crate::durable_cluster::*;

/// Validator 3 proposes blocks but never votes. What validator 2 sends is late by `delay` from
/// the deadline on, as if it were waiting for fragments or for its evaluator.
/// Returns the rounds from the close to the certificate.
fn measure_certificate_lag(delay: Duration) -> u64 {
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
    cluster.get_consensus(0).highest_round() - closed_round.unwrap()
}

#[test]
fn certificate_that_needs_a_late_signer_is_within_ten_rounds_of_the_close() {
    for delay in [3, 8, 60].map(Duration::from_secs) {
        let round_count = measure_certificate_lag(delay);
        assert!(round_count <= 10, "the certificate came {round_count} rounds after the close");
    }
}

/// Validator 3 is connected but silent. Validator 0 gets its vote only after it has proposed the round
/// that the others hold back for that vote, so no block can carry it.
#[test]
fn wait_for_a_late_signer_does_not_delay_its_vote() {
    let signatures = SignatureMode::Simulated;
    let parameters = Parameters { signatures, period_rounds: 50, ..Parameters::default() };
    let mut cluster = Cluster::start(parameters, &[Stake(1); 4], 4);
    cluster.run_until_round(Round(45));
    cluster.get_validator(0).withholds_votes = true;
    let run_until_round = |cluster: &mut Cluster, timeout_seconds, round: Round| {
        cluster.run_with_timeout(timeout_seconds, |cluster| {
            cluster.packets.retain(|packet| packet.from != 3);
            cluster.get_consensus(1).own_round() >= round
        })
    };
    assert!(!run_until_round(&mut cluster, 15, Round(70)));
    let [held_round, round] = [0, 1].map(|index| cluster.get_consensus(index).own_round());
    assert_eq!(held_round, round + 1);

    let (now, validator) = (cluster.now, cluster.get_validator(0));
    validator.withholds_votes = false;
    for report in std::mem::take(&mut validator.withheld_votes) {
        validator.sequencer.handle_report(now, report);
    }
    assert!(run_until_round(&mut cluster, 3, held_round), "the round is still held back");
}

#[test]
fn signer_that_is_over_64_seconds_late_costs_at_most_four_rounds_per_further_second() {
    for extra_seconds in [6, 20] {
        let round_count = measure_certificate_lag(Duration::from_secs(64 + extra_seconds));
        assert!(round_count <= 10 + 4 * extra_seconds, "{round_count} rounds");
    }
}

#[test]
fn known_issue_signer_that_is_70_seconds_late_delays_the_certificate() {
    let round_count = measure_certificate_lag(Duration::from_secs(70));
    proofledger_expected_failure::expect_failure("rounds after the close", || {
        assert!(round_count <= 10, "the certificate came {round_count} rounds after the close");
    });
}
