//! A validator returns to its previous binary shortly before an upgrade.

use proofledger_sim::*;
use proofledger_types::{EpochIndex, Round};

use crate::{POWER_CUT, run_variants};

/// The last deadline of epoch 0, if nothing delays the upgrade.
const CLOSE: Round = Round(80);

/// Validator 3 lacks the version, so the quorum needs validator 2. That one is down at the close,
/// while the ledger still counts its support.
#[test]
fn upgrade_waits_for_a_supporter_that_stopped_shortly_before_it() {
    let reports = run_variants(12, |schedule| {
        schedule.genesis_version = 1 + schedule.seed as u32 % 3;
        schedule.load.last_epoch = EpochIndex(1);
        let stop_round = CLOSE - [50, 20, 5, 4][schedule.seed as usize / 3];
        let old_binary = FaultKind::OldBinary(schedule.genesis_version);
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
        (schedule.genesis_version, schedule.load.last_epoch) = (3, EpochIndex(1));
        let stop_round = CLOSE - [6, 8, 10][schedule.seed as usize];
        schedule.faults = vec![
            Fault::new(FaultKind::OldBinary(3), [3], Round(1)).with_duration_ms(40_000),
            Fault::new(FaultKind::Crash(DiskFault::Wipe), [2], stop_round).with_duration_ms(10),
        ];
    });
    for report in &reports {
        let mut checkpoints = report.records.iter().map(|record| &record.checkpoint);
        let close = checkpoints.find(|checkpoint| checkpoint.get_next_epoch_digest().is_some());
        assert!(close.unwrap().round > CLOSE, "the version started without its supporter");
    }
}
