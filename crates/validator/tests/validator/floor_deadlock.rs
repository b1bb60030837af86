//! One Byzantine validator, which never equivocates, must not halt a synchronous honest quorum.

use crate::durable_cluster::*;
use proofledger_consensus::BlockRef;
use proofledger_types::*;

fn assert_commits_resume(
    validator_count: usize,
    signatures: SignatureMode,
    has_false_parent: bool,
) {
    let parameters = Parameters { signatures, ..Parameters::default() };
    let gc_depth = parameters.gc_depth;
    let (attacker, quorum_size) = (validator_count - 1, 2 * validator_count / 3 + 1);
    // With the attacker, `voters` are exactly a quorum. `targets` hold at most 1/3 of stake.
    let (voters, targets) = (0..quorum_size - 1, 0..validator_count - quorum_size);
    let mut cluster = Cluster::start(parameters, &vec![Stake(1); validator_count], validator_count);
    let state = cluster.get_consensus(0).commit_state();
    let is_leader = |&round: &Round| {
        state.get_first_leader(cluster.chain.genesis_epoch(), round)
            == ValidatorIndex(to_validator(attacker).0)
            && state.get_first_leader(cluster.chain.genesis_epoch(), round - 1)
                != ValidatorIndex(to_validator(attacker).0)
    };
    let leader_round = Round::iter(gc_depth + 5..).find(is_leader).unwrap();

    // The attacker follows the protocol up to `leader_round` - 2. Then this test acts for it.
    let mut parents = cluster.run_until_round(Round((leader_round - 2).0));
    cluster.run_step();
    cluster.validators[attacker] = None;
    for index in voters.end..attacker {
        let now = cluster.now;
        cluster.get_validator(index).sequencer.handle_disconnected(now, to_validator(attacker));
    }
    parents.pop();
    parents.extend(has_false_parent.then_some(BlockRef {
        round: Round((leader_round - gc_depth).0),
        author: ValidatorIndex(to_validator(attacker).0),
        digest: Digest([7; 32]),
    }));
    let withheld = cluster.sign_block(attacker, Round((leader_round - 1).0), 0, &parents, &[]);

    // Its leader block and its vote reach only `voters`, whose precommits are one short of a quorum.
    let parents = cluster.run_until_round(Round((leader_round - 1).0));
    let leader = cluster.sign_block(attacker, Round(leader_round.0), 0, &parents, &[]);
    let mut parents = cluster.run_until_round(Round(leader_round.0));
    cluster.send_block(&leader, voters.clone());
    parents.push(leader.block.reference());
    let vote = cluster.sign_block(attacker, Round((leader_round + 1).0), 0, &parents, &[]);
    let mut parents = cluster.run_until_round(Round((leader_round + 1).0));
    cluster.send_block(&vote, voters.clone());
    parents.push(vote.block.reference());
    let precommit = cluster.sign_block(attacker, Round((leader_round + 2).0), 0, &parents, &[]);

    // Only `targets` get the last precommit, which no block will cite. They commit, their floor
    // covers the false parent, and their next blocks descend from `withheld`.
    let mut parents = cluster.run_until_round(Round((leader_round + 2).0));
    parents.push(withheld.block.reference());
    let descendant = cluster.sign_block(attacker, Round((leader_round + 3).0), 0, &parents, &[]);
    let parents = cluster.run_until_round(Round((leader_round + 3).0));
    for envelope in [&precommit, &withheld, &descendant] {
        cluster.send_block(envelope, targets.clone());
    }
    // A newer block keeps `precommit` out of every answer to a `HistoryRequest`.
    let newest = cluster.sign_block(attacker, Round((leader_round + 4).0), 0, &parents, &[]);
    cluster.run_until_round(Round((leader_round + 4).0));
    cluster.send_block(&newest, voters);
    cluster.run_step();
    cluster.stop_validator(attacker);

    let has_resumed = cluster.run_with_timeout(10, |cluster| {
        (0..attacker).all(|index| {
            cluster.get_consensus(index).commit_state().leader_round() > leader_round + 20
        })
    });
    assert!(has_resumed, "the 20 rounds above {leader_round} are not committed everywhere in 10 s");
    assert!(!cluster.get_consensus(0).has_equivocated(ValidatorIndex(to_validator(attacker).0)));
}

#[test]
fn control_without_the_false_parent_resumes() {
    assert_commits_resume(4, SignatureMode::Real, false);
}

#[test]
fn one_of_four_validators_cannot_halt_the_chain() {
    assert_commits_resume(4, SignatureMode::Real, true);
}

#[test]
fn one_of_a_hundred_validators_cannot_halt_the_chain() {
    assert_commits_resume(100, SignatureMode::Simulated, true);
}
