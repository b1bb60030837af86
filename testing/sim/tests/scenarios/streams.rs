//! Listing, voting and fetching.

use std::time::Duration;

use proofledger_sim::*;
use proofledger_types::{Round, Stake, ValidatorId};

use crate::*;

/// The members list their fragments early, late and repeatedly, and each conflicting block has
/// another list. The checker requires every honest voter to hold what is ordered.
#[test]
fn conflicting_premature_and_repeated_lists_order_nothing_that_is_unavailable() {
    let reports = run_variants(24, |schedule| {
        let index = schedule.seed as usize;
        (schedule.parameters.gc_depth, schedule.max_heap_bytes) = ([3, 10][index % 2], 8 << 20);
        (schedule.load.period_count, schedule.load.challenges_per_round) = (3, 0);
        let streams = StreamStrategy {
            audiences: vec![Audience::Everyone, Audience::BareQuorum, Audience::Minority],
            defects: vec![FragmentDefect::UnknownObligation],
            round_offsets: vec![1, 1, 4, -31],
            listings: vec![Listing::Once, Listing::Newest, Listing::Random],
            votings: vec![Voting::Everything],
            clearings: vec![Clearing::OnTime],
            ..Default::default()
        };
        let moves = [Move::BypassVictim, Move::DecideLeader];
        let audience = [Audience::Everyone, Audience::Random, Audience::Minority][index % 3];
        let strategy = Strategy {
            audiences: [(); 4].map(|()| vec![audience]),
            move_percent: [0, 10, 50, 100][index / 6],
            answer_percent: 100,
            may_equivocate: true,
            streams,
            ..build_strategy(&[Occasion::Broadcast], &moves)
        };
        schedule.faults =
            vec![Fault::new(FaultKind::Byzantine(Attack::Coalition(strategy)), [0], Round(1))];
    });
    assert!(sum_counter(&reports, Counter::FragmentRequests) > 0);
}

#[test]
fn ordered_conflicting_blocks_with_different_lists_order_nothing_that_is_unavailable() {
    let reports = run_variants(12, |schedule| {
        let index = schedule.seed as usize;
        (schedule.parameters.gc_depth, schedule.load.challenges_per_round) =
            ([3, 10][index % 2], 8);
        schedule.max_heap_bytes = 4 << 20;
        let fork = Attack::Fork { audience: vec![ValidatorId(2)], is_isolated: false };
        let attack = [Attack::Equivocate, fork][index / 6].clone();
        schedule.faults = vec![Fault::new(FaultKind::Byzantine(attack), [0], Round(10))];
    });
    assert!(sum_counter(&reports, Counter::OrderedEquivocations) > 0);
}

/// The members list each other's fragments, and their own with a false size.
#[test]
fn forged_lists_get_no_vote_and_their_promised_evidence_is_forwarded() {
    for report in run_variants(2, |schedule| {
        // The members pass on a forged proof in any round. 16 rounds later they get no more promises.
        use_long_deadlines(schedule, 74, 70);
        (schedule.stakes, schedule.max_heap_bytes) = (vec![Stake(1); 7], 4 << 20);
        schedule.load = Load { slot_count: 12, target_count: Some(2), ..schedule.load };
        let streams = StreamStrategy {
            audiences: vec![Audience::Everyone],
            due_offsets: vec![50],
            listings: vec![Listing::Forged],
            votings: vec![Voting::Everything],
            clearings: vec![Clearing::Everything],
            ..Default::default()
        };
        schedule.faults = vec![build_stream_attack([0, 1], streams)];
    }) {
        assert!(report.counters.get(Counter::HostilePromises) > 0);
        assert_only_cheaters_missed_until(&report, 1);
    }
}

/// Validator 1 sends its fragments to only half of the others.
fn withhold_from_some(schedule: &mut Schedule) {
    (schedule.load.slot_count, schedule.load.challenges_per_round) = (200, 12);
    schedule.max_heap_bytes = 4 << 20;
    (schedule.load.late_probability, schedule.load.late_rounds) = (1.0, 35);
    schedule.faults = vec![Fault::new(FaultKind::Byzantine(Attack::Withhold), [1], Round(1))];
}

/// The holder's checkpoint votes are invalid, so each certificate needs the validator that fetches.
#[test]
fn holder_that_trickles_or_lies_delays_no_certificate() {
    use AnswerDefect::*;
    let reports = run_variants(24, |schedule| {
        withhold_from_some(schedule);
        let defect = [Slow, Slow, Empty, FlippedBit][schedule.seed as usize % 4];
        for attack in [Attack::FalseAnswers(defect), Attack::BadVotes] {
            schedule.faults.push(Fault::new(FaultKind::Byzantine(attack), [1], Round(1)));
        }
    });
    assert!(sum_counter(&reports, Counter::FragmentRequests) > 20);
    assert_eq!(sum_counter(&reports, Counter::LagExemptions), 0);
}

/// The certificate needs all three honest validators. One of them lacks the coalition's fragments,
/// and can draw silent members, while the others continue with rounds of 50 ms.
#[test]
fn silent_voters_delay_no_certificate_even_with_a_short_leader_timeout() {
    let reports = run_variants(6, |schedule| {
        schedule.stakes = [vec![Stake(4); 3], vec![Stake(1); 5]].concat();
        (schedule.parameters.min_round_interval_ms, schedule.max_heap_bytes) = (50, 8 << 20);
        schedule.leader_timeout = Duration::from_millis(15);
        let streams = StreamStrategy {
            audiences: vec![Audience::BareQuorum],
            defects: vec![FragmentDefect::UnknownObligation],
            listings: vec![Listing::Once],
            votings: vec![Voting::Everything],
            clearings: vec![Clearing::OnTime],
            ..Default::default()
        };
        schedule.faults = vec![build_stream_attack(3..8, streams)];
    });
    assert!(sum_counter(&reports, Counter::FragmentRequests) > 100);
    assert!(sum_counter(&reports, Counter::LagChecksFromClose) > 50);
}

#[test]
fn evaluation_resumes_after_everyone_restarts_with_an_incomplete_commit() {
    let reports = run_variants(8, |schedule| {
        withhold_from_some(schedule);
        let crash = Fault::new(POWER_CUT, 0..4, Round(15)).with_trigger(Trigger::CatchUp);
        let delay = Duration::from_millis(4 * schedule.seed);
        schedule.faults.push(Fault { delay, ..crash.with_duration_ms(100) });
    });
    assert!(sum_counter(&reports, Counter::TriggerTimeouts) <= 2);
}

#[test]
fn snapshot_replaces_a_waiting_commit_whose_fragments_the_peers_have_pruned() {
    let reports = run_variants(4, |schedule| {
        withhold_from_some(schedule);
        schedule.retained_rounds = 0;
        let cut = FaultKind::Partition { direction: Direction::Inbound, is_detected: true };
        let cut = Fault::new(cut, [0], Round(10)).with_trigger(Trigger::CatchUp);
        schedule.faults.push(cut.with_duration_ms(25_000));
    });
    assert!(sum_counter(&reports, Counter::TriggerTimeouts) < 4);
    assert!(reports.iter().all(|report| report.counters.get(Counter::InstalledSnapshots) > 0));
}

#[test]
fn market_operations_of_the_largest_request_are_applied_in_order() {
    let reports = run_variants(1, |schedule| {
        (schedule.load.deposit_count, schedule.max_heap_bytes) = (2048, 4 << 20);
    });
    assert_eq!(sum_counter(&reports, Counter::AppliedOperations), 2048);
}

/// The checker verifies each certified receipt as a client does.
#[test]
fn forged_promises_reach_no_receipt() {
    for report in run_variants(2, |schedule| {
        use_long_deadlines(schedule, 70, 55);
        schedule.load.target_count = Some(3);
        let (audiences, promisings) = (vec![Audience::Everyone], vec![Promising::Forged]);
        let streams = StreamStrategy { audiences, promisings, ..Default::default() };
        schedule.faults = vec![build_stream_attack([3], streams)];
    }) {
        assert!(report.counters.get(Counter::CertifiedBatches) > 40);
        assert_only_cheaters_missed_until(&report, 1);
    }
}

/// Thirteen small members show each validator other blocks of the largest size, in every round.
#[test]
fn coalition_that_reveals_large_payloads_in_every_round_stalls_no_commit() {
    let reports = run_variants(4, |schedule| {
        schedule.stakes = [vec![Stake(9); 3], vec![Stake(1); 13]].concat();
        (schedule.parameters.gc_depth, schedule.max_heap_bytes) = (60, 64 << 20);
        schedule.limits.fetch_response_bytes = 4 << 10;
        let occasions = [Occasion::Broadcast, Occasion::UndecidedLeader];
        let strategy = Strategy {
            audiences: [(); 4].map(|()| vec![Audience::Nobody]),
            move_percent: [10, 50, 80, 100][schedule.seed as usize],
            ..build_strategy(&occasions, &[Move::RevealEveryRound])
        };
        schedule.faults =
            vec![Fault::new(FaultKind::Byzantine(Attack::Coalition(strategy)), 3..16, Round(1))];
    });
    let gaps = Vec::from_iter(reports.iter().map(|report| report.max_commit_gap));
    assert!(gaps.iter().all(|gap| gap.as_secs() < 3), "commits paused for {gaps:?}");
}

/// A third of the validators reveals 20 rounds of the largest blocks to one that the quorum needs.
/// With 31 validators, the link takes about as long to relay them as 1 Gbit/s does with 100.
fn measure_relay_pause(seed: u64, validator_count: u16, link_bytes_per_second: u64) -> Duration {
    let mut schedule = Schedule::new(seed, validator_count.into());
    (schedule.parameters.gc_depth, schedule.max_heap_bytes) = (20, 256 << 20);
    schedule.load = Load { period_count: 1, challenges_per_round: 0, ..schedule.load };
    schedule.capacity.link_bytes_per_second = Some(link_bytes_per_second);
    let strategy = Strategy {
        audiences: [(); 4].map(|()| vec![Audience::Nobody]),
        ..build_strategy(&[Occasion::Broadcast], &[Move::RevealHistory])
    };
    let attack = FaultKind::Byzantine(Attack::Coalition(strategy));
    schedule.faults = vec![Fault::new(attack, 0..(validator_count - 1) / 3, Round(1))];
    run_checked(&schedule).max_commit_gap
}

/// One copy for each honest peer would take 2 s. Seed 51 took 1.6 s while answers repeated earlier ones.
#[test]
fn revealed_history_pauses_commits_for_less_than_a_second() {
    for seed in (0..read_seed_count(3)).chain([51]) {
        let pause = measure_relay_pause(seed, 31, 12_000_000);
        assert!(pause.as_secs() < 1, "seed {seed}: commits paused for {pause:?}");
    }
}

/// One copy for each honest peer would take 3 s.
#[test]
#[ignore = "takes a minute"]
fn revealed_history_pauses_a_hundred_validators_for_less_than_a_second() {
    let pause = measure_relay_pause(0, 100, 125_000_000);
    println!("commits paused for {pause:?}");
    assert!(pause.as_secs() < 1);
}

/// Every sync takes 350 ms however little it writes, so smaller windows would shorten no delay.
#[test]
fn latency_of_the_disks_does_not_close_the_congestion_windows() {
    let reports = run_variants(1, |schedule| {
        use_long_deadlines(schedule, 45, 44);
        schedule.max_heap_bytes = 32 << 20;
        schedule.load = Load {
            provider_count: 40,
            slot_count: 60_000,
            proofs_per_submission: 100,
            cheating_probability: 0.0,
            ..schedule.load
        };
        let slow_disks = FaultKind::SlowDisk(Duration::from_millis(350));
        schedule.faults = vec![Fault::new(slow_disks, 0..4, Round(1))];
    });
    let counted = reports[0].records.iter().zip(&reports[0].counted_proofs);
    let mut complete = counted.filter(|(_, (_, count))| *count >= 59_900);
    let round = complete.next().expect("the proofs count").0.checkpoint.round;
    assert!(round <= Round(60), "the proofs of round 35 have counted by round {round}");
}
