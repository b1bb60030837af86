//! Each attack, sustained by a coalition with just under 1/3 of stake.

use std::time::Duration;

use proofledger_sim::{Attack, Counter, Fault, FaultKind, PayloadDefect, Report, Schedule};
use proofledger_types::{Round, SignatureMode, Stake, ValidatorId};

use crate::{assert_only_cheaters_missed, run_variants, sum_counter};

/// Runs `attack` at two of six validators, with stake 33 of 100, and asserts correct verdicts.
fn run_attack(attack: Attack) -> Vec<Report> {
    let reports = run_variants(4, |schedule| {
        schedule.stakes = vec![Stake(16), Stake(17), Stake(16), Stake(17), Stake(17), Stake(17)];
        schedule.faults = vec![Fault::new(FaultKind::Byzantine(attack.clone()), [0, 1], Round(1))];
    });
    reports.iter().for_each(assert_only_cheaters_missed);
    reports
}

#[test]
fn censors_cause_no_slash() {
    assert!(sum_counter(&run_attack(Attack::Censor), Counter::CensoredRequests) > 100);
}

#[test]
fn equivocators_change_no_verdict() {
    assert!(sum_counter(&run_attack(Attack::Equivocate), Counter::OrderedEquivocations) > 0);
}

#[test]
fn conflicting_blocks_that_cite_each_other_change_no_verdict() {
    let fork = Attack::Fork { audience: [2, 3].map(ValidatorId).into(), is_isolated: false };
    assert!(sum_counter(&run_attack(fork), Counter::OrderedEquivocations) > 0);
}

/// The honest validators are exactly a quorum. They drop many messages, so a block that cites an
/// equivocator takes them longer than the leader timeout to accept.
#[test]
fn forks_with_slow_fetches_delay_commits_only_briefly() {
    let reports = run_variants(2, |schedule| {
        *schedule = Schedule::new(schedule.seed, 13);
        schedule.parameters.gc_depth = 3;
        schedule.delays.latency = Duration::from_micros(500);
        schedule.delays.jitter = Duration::from_millis(60);
        schedule.delays.disk_sync = Duration::from_millis(20);
        schedule.delays.wake_up = Duration::from_millis(10);
        schedule.leader_timeout = schedule.delays.compute_block_delay();
        let limits = &mut schedule.limits;
        (limits.fetch_queries, limits.unverified_bytes) = (4, 1);
        let audience = [2, 3, 4, 5, 6].map(ValidatorId).into();
        let fork = FaultKind::Byzantine(Attack::Fork { audience, is_isolated: false });
        schedule.faults = vec![Fault::new(fork, 0..4, Round(5))];
    });
    let round_count = reports.iter().map(|report| report.max_uncommitted_rounds).max().unwrap();
    assert!(round_count <= 6, "{round_count} rounds were uncommitted");
}

#[test]
fn withheld_blocks_and_bad_votes_delay_no_certificate() {
    for attack in [Attack::Withhold, Attack::BadVotes] {
        assert_eq!(sum_counter(&run_attack(attack), Counter::LagExemptions), 0);
    }
}

#[test]
fn hostile_fragments_void_no_block() {
    assert_eq!(sum_counter(&run_attack(Attack::HostileFragments), Counter::IgnoredBlocks), 0);
}

#[test]
fn bad_votes_are_evicted_under_real_signatures() {
    let reports = run_variants(1, |schedule| {
        schedule.parameters.signatures = SignatureMode::Real;
        schedule.faults = vec![Fault::new(FaultKind::Byzantine(Attack::BadVotes), [0], Round(1))];
    });
    assert_only_cheaters_missed(&reports[0]);
}

#[test]
fn coalition_with_fast_clocks_cannot_hurry_a_deadline() {
    assert_eq!(sum_counter(&run_attack(Attack::FastClock), Counter::LagExemptions), 0);
}

#[test]
fn blocks_with_invalid_payloads_are_ordered_and_ignored() {
    use PayloadDefect::*;
    for defect in
        [BadClientSignature, Malformed { byte_count: 7 }, ForgedCertificate, InvalidReveal]
    {
        let ignored_count =
            sum_counter(&run_attack(Attack::InvalidPayload(defect)), Counter::IgnoredBlocks);
        // Trailing bytes only make the stream header count as empty.
        assert_eq!(ignored_count > 0, matches!(defect, ForgedCertificate | InvalidReveal));
    }
}

/// Each honest validator is sent 75 MiB of blocks that it can never accept.
#[test]
fn far_future_blocks_and_conflicting_blocks_with_invented_parents_use_bounded_memory() {
    let reports = run_variants(1, |schedule| {
        schedule.load.period_count = 10;
        schedule.max_heap_bytes = 12 << 20;
        let flood = Attack::Flood { payload_bytes: 64 << 10 };
        schedule.faults = vec![Fault::new(FaultKind::Byzantine(flood), [0], Round(1))];
    });
    assert_only_cheaters_missed(&reports[0]);
}
