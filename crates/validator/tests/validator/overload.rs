//! The limits of the mempool, and the order in which it fills blocks.

use proofledger_types::api::Rejection;
use proofledger_types::*;
use proofledger_validator::BatchOutcome;

use crate::cluster::*;
use crate::submissions::*;

const LARGE_SLOT_COUNT: usize = 32 * 4096;

fn build_large_body(cluster: &Cluster, index: u32) -> SubmissionBody {
    cluster.build_proofs(index * 4096..(index + 1) * 4096)
}

/// Queues large batches until one is refused, and returns the bytes that were admitted.
fn fill_queue(cluster: &mut Cluster) -> usize {
    let body = cluster.build_proofs(0..4096);
    let results = (0..).map(|index| cluster.queue_body(build_large_body(cluster, index)));
    let batch_count = results.take(32).position(|result| result == Err(Rejection::Overloaded));
    batch_count.expect("the queue is unbounded") * encode(&body).len()
}

#[test]
fn full_queue_refuses_immediately_and_receipts_every_admitted_batch() {
    let network = Network::with_slot_count(&[Stake(1); 4], LARGE_SLOT_COUNT);
    let mut cluster = Cluster::start(&network, 4);
    assert_eq!(fill_queue(&mut cluster) >> 20, 3);
    for body in [cluster.build_proofs([0]), build_deposit(0), build_challenge(Round(90))] {
        assert_eq!(cluster.queue_body(body), Err(Rejection::Overloaded));
    }
    let admitted_count = cluster.validators[0].outcomes.partition_point(Option::is_none);
    cluster.run_until_round(Round(15));
    let outcomes = &cluster.validators[0].outcomes[..admitted_count];
    assert_eq!(outcomes, vec![Some(BatchOutcome::Uncertified); admitted_count]);
    assert_eq!(cluster.queue_body(build_challenge(Round(90))), Ok(()));
}

#[test]
fn only_challenges_are_shed_once_a_full_block_is_queued() {
    let network = Network::with_slot_count(&[Stake(1); 4], LARGE_SLOT_COUNT);
    let mut cluster = Cluster::start(&network, 4);
    let body = cluster.build_proofs(0..4096);
    for index in 1..=(1_u32 << 20).div_ceil(encode(&body).len() as u32) {
        assert_eq!(cluster.queue_body(build_challenge(Round(90))), Ok(()));
        assert_eq!(cluster.queue_body(build_large_body(&cluster, index)), Ok(()));
    }
    let results =
        [build_challenge(Round(90)), build_deposit(0), body].map(|body| cluster.queue_body(body));
    assert_eq!(results, [Err(Rejection::Overloaded), Ok(()), Ok(())]);
}

#[test]
fn only_challenges_are_shed_while_evaluation_is_late() {
    let network = Network::new(&[Stake(1); 4]);
    let mut cluster = Cluster::start(&network, 4);
    cluster.validators[0].is_evaluator_paused = true;
    cluster.run_until(|cluster| cluster.queue_body(build_challenge(Round(90))).is_err());
    assert_eq!(cluster.queue_body(build_challenge(Round(91))), Err(Rejection::Overloaded));
    assert_eq!(cluster.queue_body(cluster.build_proofs([0])), Ok(()));
    cluster.validators[0].is_evaluator_paused = false;
    cluster.run_until_round(cluster.get_round() + 20);
    assert_eq!(cluster.queue_body(build_challenge(Round(91))), Ok(()));
}

#[test]
fn block_is_filled_by_priority_and_then_by_deadline() {
    let network = Network::new(&[Stake(1)]);
    let mut cluster = Cluster::start(&network, 1);
    let expected = [
        // A block reserves room for the oldest market operation.
        build_deposit(0),
        cluster.build_proofs(0..1000),
        build_deposit(0),
        build_challenge(Round(30)),
        build_challenge(Round(60)),
        build_challenge(Round(90)),
    ];
    for index in [4, 5, 3, 0, 2, 1] {
        cluster.queue_body(expected[index].clone()).unwrap();
    }
    cluster.run_until_round(cluster.get_round() + 1);
    assert_eq!(cluster.list_proposed_bodies(), expected);
}

#[test]
fn padding_and_copies_do_not_displace_other_proofs() {
    let build_bodies: [fn(&Cluster, u32) -> SubmissionBody; 4] = [
        |cluster, index| {
            let mut body = cluster.build_proofs([index, 1]);
            replace_evidence(
                &mut body,
                1,
                &Evidence::Merkle(vec![ChunkOpening(vec![0; 511 << 10])]),
            );
            body
        },
        |cluster, index| {
            let mut body = cluster.build_proofs(index..4000);
            replace_evidence(&mut body, 1, &Evidence::Token(Digest::default()));
            body
        },
        |cluster, index| cluster.build_proofs([index; 4096]),
        |cluster, _| cluster.build_proofs(0..4000),
    ];
    let network = Network::new(&[Stake(1); 4]);
    for build_body in build_bodies {
        let mut cluster = Cluster::start(&network, 4);
        for index in 0..30 {
            let _ = cluster.queue_body(build_body(&cluster, index));
        }
        assert_eq!(cluster.queue_body(cluster.build_proofs([4000])), Ok(()));
        let copies = cluster.build_proofs([4001; 10]);
        assert_eq!(cluster.queue_body(copies.clone()), Err(Rejection::Overloaded));
        cluster.run_until_round(cluster.get_round() + 40);
        assert_eq!(cluster.queue_body(copies), Ok(()));
    }
}
