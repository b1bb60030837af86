use proofledger_types::Stake;
use proofledger_types::api::MAX_SUBMIT_BYTES;

use super::*;

fn build_batch(byte_count: usize, item_count: usize, deadline_round: Round) -> Batch {
    let mut batch = Batch::new(Priority::Obligation, false, &LedgerStatus::default(), Round::MAX);
    batch.add_submission(&vec![0; byte_count], item_count, deadline_round);
    batch
}

fn build_clock(commit_round: u64, postponed_rounds: u64) -> DeadlineClock {
    DeadlineClock { commit_round: Round(commit_round), postponed_rounds, ..Default::default() }
}

#[test]
fn uncommitted_payload_is_limited_until_a_block_commits() {
    let mut mempool = Mempool::new(&Committee::new(vec![Stake(1); 4]), Limits::default());
    let batch = build_batch(MAX_SUBMIT_BYTES, 1, Round(1000));
    let last_index = (1..1000).position(|round| {
        mempool.add_batch(batch.clone(), round, None);
        mempool.fill_payload(Round(round), &mut Vec::new(), 0);
        !mempool.has_capacity(batch.priority, false)
    });
    assert_eq!(last_index.map(|index| (index + 1) * MAX_SUBMIT_BYTES), Some(48 << 20));
    assert_eq!(mempool.take_committed(Round(1)), [1]);
    assert!(mempool.has_capacity(batch.priority, false));
}

#[test]
fn item_limit_defers_the_latest_deadline_to_the_next_block() {
    let mut mempool = Mempool::new(&Committee::new(vec![Stake(1); 4]), Limits::default());
    for deadline_round in [30, 10, 20] {
        let batch = build_batch(1, mempool.limits.block_items / 4, Round(deadline_round));
        mempool.add_batch(batch, deadline_round, None);
    }
    for round in [1, 2] {
        mempool.fill_payload(Round(round), &mut Vec::new(), mempool.limits.block_items / 2);
    }
    assert_eq!([1, 2].map(|round| mempool.take_committed(Round(round))), [vec![10, 20], vec![30]]);
}

#[test]
fn only_the_latest_prefix_is_exempt_from_the_item_limit() {
    let mut mempool = Mempool::new(&Committee::new(vec![Stake(1); 4]), Limits::default());
    for round in Round::iter(1..=3) {
        mempool.add_batch(
            build_batch(1, 10, Round(100)),
            round,
            Some(PayloadPosition { round, offset: 1 }),
        );
    }
    for round in [3, 4] {
        mempool.fill_payload(Round(round), &mut Vec::new(), mempool.limits.block_items - 20);
    }
    assert_eq!([3, 4].map(|round| mempool.take_committed(Round(round))), [vec![3, 1], vec![2]]);
}

#[test]
fn batch_of_an_earlier_epoch_is_never_secured_and_expires_only_at_its_deadline() {
    let mut mempool = Mempool::new(&Committee::new(vec![Stake(1); 4]), Limits::default());
    mempool.add_batch(
        Batch { epoch_end_round: Round(10), ..build_batch(1, 1, Round(100)) },
        (),
        None,
    );
    mempool.fill_payload(Round(11), &mut Vec::new(), 0);
    assert_eq!(mempool.take_secured(Round(11), Round(12)), []);
    assert_eq!(mempool.requeue_collected(Round(11), build_clock(71, 0)), []);
    mempool.fill_payload(Round(74), &mut Vec::new(), 0);
    assert_eq!(mempool.requeue_collected(Round(74), build_clock(134, 0)), [()]);
}

#[test]
fn batch_of_a_collected_block_is_queued_again_until_its_postponed_deadline() {
    let mut mempool = Mempool::new(&Committee::new(vec![Stake(1); 4]), Limits::default());
    let batch = Batch { postponed_rounds: 5, ..build_batch(1, 1, Round(105)) };
    mempool.add_batch(batch, (), None);
    let expired_counts = [129, 130].map(Round).map(|commit_round| {
        let clock = build_clock(commit_round.0, 30);
        mempool.fill_payload(commit_round - 60, &mut Vec::new(), 0);
        mempool.requeue_collected(commit_round - 60, clock).len()
    });
    assert_eq!(expired_counts, [0, 1]);
}

#[test]
fn full_block_has_room_for_one_small_market_batch() {
    let mut mempool = Mempool::new(&Committee::new(vec![Stake(1); 4]), Limits::default());
    for (ticket, byte_count) in [("first", 100), ("second", 100), ("large", 1000)] {
        let batch = Batch { priority: Priority::Market, ..build_batch(byte_count, 1, Round::MAX) };
        mempool.add_batch(batch, ticket, None);
        mempool.add_batch(build_batch(mempool.block_target_bytes, 1, Round(9)), "proofs", None);
    }
    let blocks = [1, 2, 3].map(Round).map(|round| {
        mempool.fill_payload(round, &mut Vec::new(), 0);
        mempool.take_committed(round)
    });
    assert_eq!(blocks, [vec!["first", "proofs"], vec!["second", "proofs"], vec!["proofs"]]);
}
