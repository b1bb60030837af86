//! A validator returns to its previous binary shortly before an upgrade.

use proofledger_expected_failure::expect_failure;
use proofledger_sim::*;
use proofledger_types::{EpochIndex, LATEST_PROTOCOL_VERSION, Round};

use crate::{POWER_CUT, run_variants};

/// The last deadline of epoch 0, if nothing delays the upgrade.
const CLOSE: Round = Round(80);

/// Validator 3 lacks the version, so the quorum needs validator 2. That one is down at the close,
/// while the ledger still counts its support.
#[test]
fn upgrade_waits_for_a_supporter_that_stopped_shortly_before_it() {
    let reports = run_variants(12, |schedule| {
        schedule.load.last_epoch = EpochIndex(1);
        let stop_round = CLOSE - [50, 20, 5, 4][schedule.seed as usize / 3];
        let old_binary = FaultKind::OldBinary(LATEST_PROTOCOL_VERSION);
        schedule.faults = vec![
            Fault::new(old_binary.clone(), [3], Round(1)).with_duration_ms(40_000),
            Fault::new(POWER_CUT, [2], stop_round).with_duration_ms(20_000),
            Fault::new(old_binary, [2], stop_round).with_duration_ms(40_000),
        ];
    });
    for report in &reports {
        let mut checkpoints = report.records.iter().map(|record| &record.checkpoint);
        let close = checkpoints.find(|checkpoint| checkpoint.get_next_epoch_digest().is_some());
        // Validator 3 gets the new binary after 40 s, and completes the quorum before validator 2.
        assert!(
            close.unwrap().commit_time_ms > report.records[0].checkpoint.commit_time_ms + 39_000
        );
    }
}

/// Validator 2 is needed as above. It restarts at once without its disk, so it sends messages but
/// signs no block.
#[test]
fn upgrade_waits_for_a_supporter_that_has_just_lost_its_disk() {
    let reports = run_variants(3, |schedule| {
        schedule.load.last_epoch = EpochIndex(1);
        let stop_round = CLOSE - [6, 8, 10][schedule.seed as usize];
        schedule.faults = vec![
            Fault::new(FaultKind::OldBinary(LATEST_PROTOCOL_VERSION), [3], Round(1))
                .with_duration_ms(40_000),
            Fault::new(FaultKind::Crash(DiskFault::Wipe), [2], stop_round).with_duration_ms(10),
        ];
    });
    for report in &reports {
        let mut checkpoints = report.records.iter().map(|record| &record.checkpoint);
        let close = checkpoints.find(|checkpoint| checkpoint.get_next_epoch_digest().is_some());
        assert!(close.unwrap().round > CLOSE, "the version started without its supporter");
    }
}

/// Returns whether the version starts at `CLOSE`, although the needed validator 2 has stopped 6
/// rounds earlier. If `has_lagged`, that validator has also paused briefly before.
fn is_stop_unnoticed(has_lagged: bool) -> bool {
    let reports = run_variants(1, |schedule| {
        schedule.load.last_epoch = EpochIndex(1);
        schedule.faults = vec![
            Fault::new(FaultKind::OldBinary(LATEST_PROTOCOL_VERSION), [3], Round(1))
                .with_duration_ms(40_000),
            Fault::new(POWER_CUT, [2], CLOSE - 6).with_duration_ms(20_000),
        ];
        let pause = Fault::new(FaultKind::Pause, [2], CLOSE - 30).with_duration_ms(1_000);
        schedule.faults.extend(has_lagged.then_some(pause));
    });
    let mut checkpoints = reports[0].records.iter().map(|record| &record.checkpoint);
    let close = checkpoints.find(|checkpoint| checkpoint.get_next_epoch_digest().is_some());
    close.unwrap().round == CLOSE
}

/// The lag makes the other validators raise their timeout for a supporter's stop.
#[test]
fn known_issue_upgrade_starts_without_a_supporter_that_lagged_and_then_stopped() {
    assert!(!is_stop_unnoticed(false));
    let is_unnoticed = is_stop_unnoticed(true);
    expect_failure("the version started without its supporter", || {
        assert!(!is_unnoticed, "the version started without its supporter");
    });
}

/// Validator 2 is needed as above, and pauses for 1 s. Until it returns, that equals a stop.
#[test]
fn known_issue_supporter_that_lags_at_the_deadline_delays_the_upgrade_by_a_period() {
    let reports = run_variants(1, |schedule| {
        schedule.load.last_epoch = EpochIndex(1);
        schedule.faults = vec![
            Fault::new(FaultKind::OldBinary(LATEST_PROTOCOL_VERSION), [3], Round(1))
                .with_duration_ms(40_000),
            Fault::new(FaultKind::Pause, [2], CLOSE - 4).with_duration_ms(1_000),
        ];
    });
    let mut checkpoints = reports[0].records.iter().map(|record| &record.checkpoint);
    let close = checkpoints.find(|checkpoint| checkpoint.get_next_epoch_digest().is_some());
    let close_round = close.unwrap().round;
    expect_failure("the upgrade is late", || assert_eq!(close_round, CLOSE, "the upgrade is late"));
}
