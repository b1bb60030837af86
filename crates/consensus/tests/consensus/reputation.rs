//! Leader reputation.

use std::time::Duration;

use proofledger_consensus::{CommitState, Consensus};
use proofledger_expected_failure::expect_failure;
use proofledger_protocol::{LATEST_PROTOCOL_VERSION, Round, Stake};

use crate::builder::DagBuilder;
use crate::cluster::start_local_network;
use crate::fixture::Fixture;
use crate::network::{Network, build_wide_area_links, build_zipf_stakes};
use crate::observer::Observer;

fn list_demoted(consensus: &Consensus) -> Vec<usize> {
    consensus.commit_state().demoted().iter().map(|validator| validator.to_usize()).collect()
}

#[test]
fn farthest_region_ranks_last_from_the_first_update_and_at_most_half_is_demoted() {
    let stakes = build_zipf_stakes(25);
    let mut network = Network::start(Fixture::new(&stakes), build_wide_area_links(1));
    while network.get_consensus(0).commit_state().index() < 20 {
        assert!(list_demoted(network.get_consensus(0)).is_empty());
        network.run_for_ms(10);
    }
    for _ in 0..30 {
        let demoted = list_demoted(network.get_consensus(0));
        assert!(demoted[demoted.len() - 5..].iter().all(|index| index % 5 == 4), "{demoted:?}");
        assert!(
            demoted.iter().map(|&index| stakes[index]).sum::<Stake>() * 2
                <= stakes.iter().sum::<Stake>()
        );
        network.run_for_ms(500);
    }
}

#[test]
fn dead_and_slow_validators_are_demoted_until_they_recover() {
    let mut network = start_local_network(&[Stake(1); 7]);
    network.run_for_ms(2000);
    assert!(list_demoted(network.get_consensus(0)).is_empty());
    network.stop_validator(2, false);
    let healthy_links = std::mem::replace(
        &mut network.links,
        Box::new(|from, _, _| Some(Duration::from_millis(if from == 5 { 200 } else { 5 }))),
    );
    network.run_for_ms(4000);
    assert_eq!(list_demoted(network.get_consensus(0)), [5, 2]);
    network.links = healthy_links;
    network.start_validator(2);
    network.run_for_ms(55_000);
    assert!(list_demoted(network.get_consensus(2)).is_empty());
}

#[test]
fn validator_that_splits_the_vote_only_when_it_leads_is_demoted() {
    let mut dag = DagBuilder::with_rounds(4, 5);
    let splitter = dag.get_ranking(Round(5))[0];
    dag.add_round(|author, parent| parent != splitter || author % 2 == splitter % 2);
    dag.add_full_rounds(100);
    assert_eq!(list_demoted(&Observer::observe(&dag).consensus), [splitter]);
}

#[test]
fn restarts_before_on_and_after_each_boundary_change_no_commit() {
    let mut dag = DagBuilder::with_rounds(4, 0);
    for round in 0..70 {
        dag.add_round(|author, parent| parent != round / 20 || author == parent);
    }
    let (expected, mut restarted) = (Observer::observe(&dag), Observer::new(&dag, 0));
    for &reference in dag.blocks.keys() {
        restarted.deliver_history(&dag, reference);
        restarted.restart();
    }
    assert!(restarted.commits == expected.commits);
    assert!(restarted.consensus.commit_state() == expected.consensus.commit_state());
    assert_eq!(list_demoted(&restarted.consensus).last(), Some(&2));
}

#[test]
fn version_3_fixes_the_ranking_of_the_next_seven_rounds() {
    for (version, expected_distance) in [(2, 1), (3, 8)] {
        let mut dag = DagBuilder::new(Fixture::with_version(version, &[Stake(1); 4], |edited| {
            edited.reputation_interval_commits = 1;
        }));
        for round in 0..200 {
            dag.add_round(|author, parent| parent != round / 5 % 4 || author == parent);
        }
        let epoch = &dag.fixture.epoch;
        let (mut state, mut min_distance) = (CommitState::new(epoch), u64::MAX);
        for commit in &Observer::observe(&dag).commits {
            let previous = CommitState::decode(epoch, &state.encode(epoch)).unwrap();
            assert_eq!(previous, state);
            state.apply_commit(epoch, commit);
            let is_changed = |distance: &u64| {
                let round = state.leader_round() + *distance;
                state.iter_ranking(epoch, round).ne(previous.iter_ranking(epoch, round))
            };
            min_distance = (1..20).filter(is_changed).fold(min_distance, u64::min);
        }
        assert_eq!(min_distance, expected_distance, "in version {version}");
    }
}

/// The attacker's leader block and vote miss one validator, and its next block omits a vote. Two
/// precommits remain, so each round that it leads is committed only through an anchor.
#[test]
fn leader_that_is_always_committed_indirectly_is_demoted() {
    let (mut dag, attacker) = (DagBuilder::with_rounds(4, 3), 3);
    let mut observer = Observer::observe(&dag);
    let (mut max_close_delay, mut late_count, mut demoted_count) = (0, 0, 0);
    for round in 4..2004 {
        let [omits_leader, omits_vote] =
            [1, 2].map(|age| dag.get_ranking(Round(round - age))[0] == attacker);
        let blocks = dag.add_round(|author, parent| match (author, parent) {
            (2, 3) => !omits_leader && !omits_vote,
            (3, 1) => !omits_vote,
            _ => true,
        });
        observer.receive_blocks(&dag, &blocks);
        let demoted = list_demoted(&observer.consensus);
        assert!(demoted.iter().all(|&index| index == attacker), "{demoted:?} are demoted");
        demoted_count += demoted.len();
        let close_delay = Round(round) - observer.consensus.commit_state().leader_round();
        max_close_delay = close_delay.max(max_close_delay);
        // A deadline that is not closed in round D + 9 cannot be certified by round D + 10.
        late_count += usize::from(close_delay > 9 && !demoted.is_empty());
    }
    assert!(
        demoted_count >= 1900 && late_count == 0,
        "the attacker is demoted in {demoted_count} of 2000 rounds, of which {late_count} rounds D \
         would be certified after D + 10; max_close_delay is {max_close_delay} rounds"
    );
}

/// Validators 7 to 9 withhold their precommits from an honest leader, and as leaders four rounds
/// later omit that of the distant validator 6. From round 300 they also split their own votes.
#[test]
fn coalition_gains_no_rounds_by_getting_honest_leaders_penalized() {
    let mut dag = DagBuilder::with_rounds(10, 4);
    let (mut observer, epoch) = (Observer::observe(&dag), dag.fixture.epoch.clone());
    let mut led_count = 0;
    for round in 5..1000 {
        let state = observer.consensus.commit_state();
        let get_leader = |round| state.get_first_leader(&epoch, round).to_usize();
        // For each age, whether the leader of `round - age` is deprived of its precommits.
        let is_target: [bool; 5] = std::array::from_fn(|age| {
            let leaders =
                [0, 1, 2, 3, 4, 5].map(|offset| get_leader(Round(round - age as u64 + offset)));
            age > 0 && matches!(leaders, [0..7, 0..7, 0..6, 0..6, 7..10, 0..7])
        });
        let (previous_leader, leader) = (get_leader(Round(round - 1)), get_leader(Round(round)));
        let is_omitted = |author, parent| match (author, parent) {
            (_, 6) if is_target[3] || (is_target[4] && author == leader) => true,
            (3..7, 7..) => round > 300 && parent == previous_leader,
            (7.., _) if is_target[1] => parent == previous_leader,
            (7.., _) if is_target[2] => parent == usize::from(previous_leader == 0),
            (7.., 0..7) => !is_target.contains(&true) && (parent + round as usize) % 7 < 3,
            _ => false,
        };
        let blocks =
            dag.add_round(|author, parent| author == parent || !is_omitted(author, parent));
        observer.receive_blocks(&dag, &blocks);
        if round == 300 {
            assert!(
                list_demoted(&observer.consensus).iter().filter(|&&index| index < 7).count() == 5
            );
        }
        led_count += usize::from(round >= 400 && leader >= 7);
    }
    assert!(led_count < 30, "the coalition leads {led_count} of 600 rounds");
}

#[test]
fn coalition_delays_the_close_by_three_rounds_for_each_anchor_that_it_leads() {
    for anchor_count in 0..=4 {
        assert_eq!(measure_close_delay(anchor_count), 2 + 3 * anchor_count);
    }
}

#[test]
fn known_issue_series_of_faulty_anchors_delays_the_close_beyond_ten_rounds() {
    let round_count = measure_close_delay(4);
    expect_failure("rounds late", || {
        assert!(round_count <= 10, "the close is {round_count} rounds late");
    });
}

/// Each of `anchor_count` faulty first ranks is the anchor of the one before, and reaches half of the
/// others.
fn measure_close_delay(anchor_count: u64) -> u64 {
    let fixture = Fixture::with_version(LATEST_PROTOCOL_VERSION, &[Stake(1); 13], |edited| {
        edited.reputation_interval_commits = 1000;
    });
    let (mut dag, deadline) = (DagBuilder::new(fixture), Round(10));
    dag.add_full_rounds(deadline.0);
    let mut observer = Observer::observe(&dag);
    while observer.consensus.commit_state().leader_round() < deadline {
        let round = dag.get_highest_round();
        let is_anchor = (0..anchor_count).any(|index| round == deadline + 3 * index);
        let splitter = is_anchor.then(|| dag.get_ranking(round)[0]);
        let blocks =
            dag.add_round(|author, parent| Some(parent) != splitter || author % 2 == parent % 2);
        observer.receive_blocks(&dag, &blocks);
    }
    dag.get_highest_round() - deadline
}
