//! Key rotations, exits and refunds.

use proofledger_sim::*;
use proofledger_types::{EpochIndex, Round};

use crate::{run_variants, sum_counter};

/// The slow validator admits submissions under keys that the others have already replaced.
#[test]
fn rotation_voids_no_fragment() {
    let reports = run_variants(6, |schedule| {
        schedule.add_lifecycle_operations();
        schedule.load.challenges_per_round = 2;
        let delay = 2 * schedule.parameters.min_round_interval();
        let fault = Fault::new(FaultKind::SlowEvaluator(delay), [3], Round(10));
        schedule.faults = vec![fault.with_duration_ms(4000)];
    });
    assert_eq!(sum_counter(&reports, Counter::IgnoredBlocks), 0);
    for counter in [Counter::Rotations, Counter::MarketRotations, Counter::ReceiptedObligations] {
        assert!(sum_counter(&reports, counter) > 0, "no run had any {counter:?}");
    }
}

#[test]
fn amounts_are_conserved() {
    let reports = run_variants(8, |schedule| {
        schedule.add_lifecycle_operations();
        schedule.load.has_market_operations = true;
        schedule.load.period_count = 5;
        schedule.load.last_epoch = EpochIndex(schedule.seed as u32 % 2);
    });
    use Counter::*;
    for counter in [Slashes, Refunds, Withdrawals, WithdrawalsWithDebt, EndedNotices, Handovers] {
        assert!(sum_counter(&reports, counter) > 0, "no run had any {counter:?}");
    }
}
