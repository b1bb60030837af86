use futures::FutureExt;
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{Chain, Parameters, Registry, Stake};
use tokio::time::advance;

use super::DialPriority::{Background, Foreground, Paced};
use super::*;

const INTERVAL: Duration = Duration::from_millis(1600);

fn build_chain(stakes: &[Stake]) -> Chain {
    let genesis = TestnetSeed(0).build_genesis(Parameters::default(), stakes, &Registry::default());
    Chain::new(genesis).unwrap()
}

/// Returns a budget that has used the last validator, and has then failed to dial `failed_count` others.
fn build_budget(committee: &Roster, failed_count: usize) -> DialBudget {
    let budget = DialBudget::new(INTERVAL);
    budget.record_dial(committee, ValidatorId(committee.size() as u16 - 1), Foreground, true);
    for validator in committee.iter_validators().take(failed_count) {
        budget.record_dial(committee, validator, Foreground, false);
    }
    budget
}

/// Asks for every validator in index order, twice per interval. Returns the admitted dials.
async fn list_dials(
    budget: &DialBudget,
    committee: &Roster,
    priority: DialPriority,
    interval_count: usize,
) -> Vec<ValidatorId> {
    let mut dials = Vec::new();
    for _ in 0..2 * interval_count {
        let validators = committee.iter_validators();
        dials.extend(validators.filter(|&it| budget.admit_dial(committee, it, priority)));
        advance(INTERVAL / 2).await;
    }
    dials
}

#[tokio::test(start_paused = true)]
async fn only_redials_beyond_a_third_of_stake_are_limited() {
    let chain = build_chain(&[Stake(1); 100]);
    let committee = chain.latest_epoch().roster();
    for (failed_count, priority, expected_count) in [
        (33, Foreground, 20 * 100),
        (34, Foreground, 20 * 66 + 10),
        (99, Foreground, 20 + 10),
        (100, Background, 10),
        (100, Paced, 20 * 100),
    ] {
        let budget = build_budget(committee, failed_count);
        let dial_count = list_dials(&budget, committee, priority, 10).await.len();
        assert_eq!(dial_count, expected_count, "{failed_count} failures, {priority:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn many_small_validators_that_are_asked_first_get_only_their_share_of_the_tokens() {
    let chain = build_chain(&[&[Stake(1); 90][..], &[Stake(30); 10]].concat());
    let committee = chain.latest_epoch().roster();
    let dials = list_dials(&build_budget(committee, 99), committee, Foreground, 1000).await;
    // The mean is 250, and the standard deviation 14.
    let small_count = dials.iter().filter(|validator| validator.0 < 90).count();
    assert!((150..350).contains(&small_count), "{small_count} of 1000 tokens");
}

#[tokio::test(start_paused = true)]
async fn walk_uses_the_tokens_up_for_a_bounded_time() {
    let chain = build_chain(&[Stake(1); 100]);
    let committee = chain.latest_epoch().roster();
    let budget = build_budget(committee, 100);
    assert!(committee.iter_validators().all(|it| budget.admit_dial(committee, it, Paced)));
    assert_eq!(list_dials(&budget, committee, Background, 3).await.len(), 0);
    assert_eq!(list_dials(&budget, committee, Background, 1).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn first_successful_redial_ends_the_fault_for_all_validators() {
    let chain = build_chain(&[Stake(1); 100]);
    let committee = chain.latest_epoch().roster();
    let budget = build_budget(committee, 50);
    let mut waits = [7, 70].map(|id| Box::pin(budget.wait_for_recovery(ValidatorId(id))));
    for (connected, expected) in [(60, false), (60, false), (8, true)] {
        budget.record_dial(committee, ValidatorId(connected), Paced, true);
        assert_eq!(waits.each_mut().map(|it| it.now_or_never().is_some()), [expected, false]);
        assert_eq!(budget.has_common_fault(committee), !expected);
    }
}

#[tokio::test(start_paused = true)]
async fn overdue_evidence_may_dial_every_validator() {
    let chain = build_chain(&[Stake(1); 100]);
    let committee = chain.latest_epoch().roster();
    let budget = build_budget(committee, 99);
    budget.exempt_foreground();
    assert_eq!(list_dials(&budget, committee, Foreground, 2).await.len(), 4 * 100);
    assert_eq!(list_dials(&budget, committee, Foreground, 10).await.len(), 20 + 10);
}

#[tokio::test(start_paused = true)]
async fn known_issue_overdue_evidence_redials_the_whole_committee_throughout_an_outage() {
    let chain = build_chain(&[Stake(1); 100]);
    let committee = chain.latest_epoch().roster();
    let (budget, mut dial_count) = (build_budget(committee, 100), 0);
    for _ in 0..100 {
        budget.exempt_foreground();
        dial_count = list_dials(&budget, committee, Foreground, 1).await.len();
    }
    proofledger_expected_failure::expect_failure("dials are admitted", || {
        assert!(dial_count <= 3, "{dial_count} dials are admitted per interval after 160 s");
    });
}
