//! A coalition against the seed chain.

use std::collections::BTreeSet;

use proofledger_sim::*;
use proofledger_types::{Checkpoint, Round, Stake};

use crate::*;

const PERIOD_COUNT: u32 = 3;

/// Two of seven validators collude. Their blocks vote for every checkpoint, clear every deadline and
/// cite no honest first rank. Returns the checkpoints that open a period.
fn run_coalition(adds_reveals: bool, crashed_validators: &[u16]) -> Vec<Checkpoint> {
    let reports = run_variants(1, |schedule| {
        schedule.stakes = vec![Stake(1); 7];
        let parameters = &mut schedule.parameters;
        (parameters.period_rounds, parameters.checkpoint_interval_rounds) = (100, 10);
        // A demotion would keep the members from the first rank, and so from revealing.
        parameters.reputation_interval_commits = if adds_reveals { 10_000 } else { 20 };
        (schedule.load.period_count, schedule.max_heap_bytes) = (PERIOD_COUNT, 64 << 20);
        let (votings, clearings) = (vec![Voting::Everything], vec![Clearing::Everything]);
        let strategy = Strategy {
            parent_selections: vec![ParentSelection::WithoutFirstRank { adds_reveals }],
            answer_percent: 100,
            streams: StreamStrategy {
                audiences: vec![Audience::Everyone],
                promisings: vec![Promising::Everything],
                votings,
                clearings,
                ..Default::default()
            },
            ..build_strategy(&[], &[])
        };
        let coalition =
            Fault::new(FaultKind::Byzantine(Attack::Coalition(strategy)), [0, 1], Round(50));
        let crash = Fault::new(POWER_CUT, crashed_validators.to_vec(), Round(70));
        schedule.faults = [coalition, crash].map(|fault| fault.with_duration_ms(100_000)).into();
    });
    let checkpoints = reports[0].records.iter().map(|record| record.checkpoint.clone());
    let openings = Vec::from_iter(checkpoints.filter(|next| next.closed_period.is_some()));
    let seeds = BTreeSet::from_iter(openings.iter().map(|next| next.period_seed));
    assert_eq!(seeds.len(), openings.len(), "two periods have the same seed");
    openings
}

#[test]
fn seed_chain_advances_against_a_coalition() {
    assert_eq!(run_coalition(false, &[])[1].round, 200);
}

#[test]
fn deadline_waits_while_a_coalition_stops_the_seed_chain_during_one_crash() {
    assert!(run_coalition(false, &[2])[1].round > 250);
}

/// The reference ledger checks that every 64th commit mixes the digest of honest blocks into the seed.
#[test]
fn deadlines_pass_while_only_a_coalition_reveals() {
    let round = run_coalition(true, &[2])[1].round;
    assert!(round < 250, "period 1 closed in round {round}");
}
