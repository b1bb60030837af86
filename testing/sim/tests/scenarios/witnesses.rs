//! Receipts from direct acknowledgements, where only the witnesses can get the proofs ordered.

use std::time::Duration;

use proofledger_sim::{Attack, Counter, Fault, FaultKind, Load, Schedule, Trigger};
use proofledger_types::Round;

use crate::{DEADLINE, POWER_CUT, run_variants};

/// The round from which no block of validator 0 arrives.
const LOSS_ROUND: u64 = 15;

/// Runs schedules in which validator 0 loses its blocks until after the deadline, while it gets
/// proofs that are sent only once.
fn run_with_lost_blocks(seed_count: u64, edit_schedule: impl Fn(&mut Schedule)) {
    let reports = run_variants(seed_count, |schedule| {
        let (period_count, slot_count, late_rounds) = (1, 600, DEADLINE - 10);
        schedule.load = Load {
            period_count,
            slot_count,
            late_rounds: late_rounds.0,
            late_probability: 1.0,
            ..schedule.load
        };
        schedule.faults = vec![
            Fault::new(FaultKind::LostBlocks, [0], Round(LOSS_ROUND)).with_duration_ms(10_000),
        ];
        edit_schedule(schedule);
    });
    assert!(reports.iter().any(|report| report.counters.get(Counter::CertifiedWithoutBlock) > 0));
}

#[test]
fn witnesses_order_the_proofs_of_lost_blocks_by_the_deadline() {
    run_with_lost_blocks(24, |schedule| {
        schedule.parameters.gc_depth = [3, 10, 60][schedule.seed as usize % 3];
        schedule.faults[0].round = Round(LOSS_ROUND + schedule.seed);
    });
}

#[test]
fn promises_survive_a_power_cut_of_every_witness() {
    run_with_lost_blocks(12, |schedule| {
        schedule.delays.disk_sync *= 10;
        let crash =
            Fault::new(POWER_CUT, 0..4, Round(LOSS_ROUND + 2)).with_trigger(Trigger::Receipt);
        schedule.faults.push(crash.with_duration_ms(100));
    });
}

/// The slow validator's fragments reach the honest witnesses after the round of the promise.
#[test]
fn false_witness_and_late_witnesses_secure_no_receipt() {
    run_with_lost_blocks(16, |schedule| {
        // The faults precede the load, because witnesses refuse an author after one forwarding.
        (schedule.faults[0].round, schedule.load.challenges_per_round) = (Round(9), 0);
        let slow_links = FaultKind::SlowLinks(Duration::from_millis(800 + 50 * schedule.seed));
        schedule.faults.push(Fault::new(slow_links, [0], Round(9)).with_duration_ms(2000));
        schedule.faults.push(Fault::new(FaultKind::Byzantine(Attack::FalseWitness), [1], Round(1)));
    });
}

/// The author loses an unsynced block, and so labels other proofs with the round after it again.
#[test]
fn promise_for_the_lost_fragments_of_a_label_secures_no_others() {
    run_with_lost_blocks(24, |schedule| {
        (schedule.load.challenges_per_round, schedule.load.slot_count) = (0, 2000);
        schedule.delays.disk_sync *= 20;
        let crash = Fault::new(POWER_CUT, 0..4, Round(LOSS_ROUND)).with_duration_ms(10);
        schedule
            .faults
            .push(Fault { delay: Duration::from_millis(30 + 3 * schedule.seed), ..crash });
    });
}
