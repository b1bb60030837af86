//! How much of a provider's link extents can take.

use std::time::Duration;

use proofledger_types::*;

use super::scripted::*;

fn serve_challenge(script: &mut Script, extent_index: Option<u64>) {
    script.status.open_challenges = vec![OpenChallenge {
        challenge: ChallengeId(0),
        slot: SlotId(0),
        seed: Digest([1; 32]),
        earliest_deadline_round: FIRST_ROUND + 300,
        opening: None,
        timing: Some(ChallengeTiming { seeded_round: Some(FIRST_ROUND - 1), announcement: None }),
        extent_index,
    }];
    script.advance_time(Duration::from_secs(1));
    script.serve_status(&Checkpoint { challenge_count: 1, ..build_checkpoint(script.get_round()) });
}

/// Every validator serves its load table, but none answers the submission.
#[test]
fn extent_goes_to_three_validators_at_once_until_half_of_its_window_has_passed() {
    let count_targets = |extent_index: Option<u64>, seconds| {
        let mut script = Script::new(0, 1);
        script.batch_bytes = if extent_index.is_some() { 65 << 10 } else { 4000 };
        serve_challenge(&mut script, extent_index);
        script.serve_tables_for(Duration::from_secs(seconds), |_| Some(0));
        collect_validators(&script.attempts).len()
    };
    assert_eq!(count_targets(None, 12), VALIDATOR_COUNT);
    assert_eq!(count_targets(Some(0), 12), 3);
    assert_eq!(count_targets(Some(0), 27), VALIDATOR_COUNT);
}
