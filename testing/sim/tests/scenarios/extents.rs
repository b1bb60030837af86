//! Extent challenges.

use proofledger_sim::*;
use proofledger_types::{EpochIndex, Round, ValidatorId};

use crate::{run_variants, sum_counter};

/// The reference ledger checks every limit and verdict.
#[test]
fn extents_follow_moves_rotations_maintenance_and_handovers() {
    let reports = run_variants(6, |schedule| {
        schedule.add_extents(3, [1, 4, 9][schedule.seed as usize % 3]);
        schedule.add_lifecycle_operations();
        schedule.load.has_market_operations = true;
        schedule.load.cheating_probability = 0.1;
        schedule.load.challenges_per_round = 1;
        schedule.load.customer_count = 4;
        schedule.load.period_count = 4;
        schedule.load.last_epoch = EpochIndex(schedule.seed as u32 % 2);
    });
    use Counter::*;
    for counter in [ClosedExtents, MissedExtents, Rotations, Handovers] {
        assert!(sum_counter(&reports, counter) > 0, "no run had any {counter:?}");
    }
}

/// The checker allows no miss of a provider that uses the SDK.
#[test]
fn sdk_answers_extents_at_their_limit_beside_censors() {
    let reports = run_variants(4, |schedule| {
        schedule.add_extents(2, 9);
        schedule.parameters.period_rounds = 120;
        schedule.load.period_count = 4;
        schedule.parameters.response_window_rounds = [40, 150][schedule.seed as usize % 2];
        let provider_count = schedule.load.provider_count;
        schedule.load.sdk =
            Some(SdkLoad { provider_count, first_choice: Some(ValidatorId(0)), lead_rounds: None });
        schedule.faults = vec![Fault::new(FaultKind::Byzantine(Attack::Censor), [0], Round(1))];
    });
    let counts = Vec::from_iter(reports.iter().map(|it| it.counters.get(Counter::ClosedExtents)));
    assert!(counts.iter().sum::<u64>() > 40, "{counts:?}");
    assert!(sum_counter(&reports, Counter::CensoredSdkRequests) > 0);
}
