//! When snapshots are taken, and which are refused. `randomized` checks their contents.

use proofledger_ledger::{Segment, SnapshotBytes, SnapshotError, read_consensus_state};
use proofledger_types::*;

use crate::harness::*;

fn start_harness(registry: Registry) -> Harness {
    Harness::new(Parameters { snapshot_interval_checkpoints: 3, ..build_parameters() }, registry)
}

#[test]
fn due_snapshot_belongs_to_the_last_checkpoint_of_its_commit() {
    let mut harness = start_harness(build_registry());
    let consensus_states = [20, 30, 50, 80]
        .map(|round| read_consensus_state(&harness.commit_bodies(Round(round), &[]).snapshot?));
    assert_eq!(consensus_states, [None, Some(encode(&30_u64)), None, Some(encode(&80_u64))]);
    let checkpoints = harness.records.iter().map(|record| &record.checkpoint);
    let indexes =
        checkpoints.filter_map(|checkpoint| checkpoint.snapshot.and(Some(checkpoint.index)));
    assert_eq!(indexes.collect::<Vec<_>>(), [3, 8]);
}

#[test]
fn mismatched_snapshot_is_refused_and_changes_nothing() {
    let mut harness = start_harness(build_registry());
    let bytes = harness.commit_bodies(Round(30), &[harness.build_proofs(&[0])]).snapshot.unwrap();
    let (earlier, checkpoint) = (&harness.records[1].checkpoint, &harness.records[2].checkpoint);
    let mut replica = harness.start_replica();
    let shared_ledger = replica.executor.ledger().clone();
    let mut install =
        |checkpoint, bytes: &SnapshotBytes| replica.install_snapshot(checkpoint, bytes);

    assert!(bytes.0.len() > 1);
    let mut mismatches =
        vec![SnapshotBytes::from(bytes.to_vec()), SnapshotBytes(bytes.0[1..].into())];
    for (position, segment) in bytes.0.iter().enumerate() {
        for index in 0..segment.bytes().len() {
            let mut corrupted = segment.bytes().to_vec();
            corrupted[index] ^= 1;
            for replacement in
                [Segment::new(corrupted), Segment::new(segment.bytes().slice(..index))]
            {
                mismatches.push(bytes.clone());
                mismatches.last_mut().unwrap().0[position] = replacement;
            }
        }
    }
    for mismatch in mismatches {
        let result = install(checkpoint, &mismatch);
        assert!(matches!(result, Err(SnapshotError::DigestMismatch(CheckpointIndex(3)))));
    }
    assert!(matches!(
        install(earlier, &bytes),
        Err(SnapshotError::DigestMismatch(CheckpointIndex(2)))
    ));
    let foreign = Checkpoint { chain_id: Digest::default(), ..checkpoint.clone() };
    assert!(matches!(install(&foreign, &bytes), Err(SnapshotError::WrongChain { .. })));
    assert_eq!(shared_ledger.read().get_status().commit_index, 0);

    assert_eq!(install(checkpoint, &bytes).unwrap().0, encode(&30_u64));
    assert_eq!(shared_ledger.read().get_status(), harness.get_status());
}

#[test]
fn snapshot_omits_the_registry() {
    let owners = (0..80_000).map(|slot| ProviderId(slot % 1000));
    let mut harness = start_harness(SEED.build_registry(1000, 1, owners));
    let byte_count = harness.commit_bodies(Round(30), &[]).snapshot.unwrap().count_bytes();
    let sample_bytes = 2 * 128 * size_of::<ProviderId>();
    assert!(
        byte_count < 80_000 / 8 + sample_bytes + 1000,
        "{byte_count} bytes exceed one bit per slot"
    );
}

#[test]
fn snapshot_of_a_grown_market_differs_from_its_predecessor_in_few_bytes() {
    let mut harness = start_harness(SEED.build_registry(100, 1, (0..1000).map(|_| ProviderId(0))));
    let assignments = (1000..200_000).map(|slot| crate::market::build_assignment(slot, slot % 100));
    harness.commit_bodies(Round(1), &harness.build_operations(&Vec::from_iter(assignments)));
    let first = harness.commit_bodies(Round(30), &[]).snapshot.unwrap();
    let second = harness.commit_bodies(Round(60), &[]).snapshot.unwrap();
    let changed = second.0.iter().filter(|segment| !first.0.contains(segment));
    let changed_bytes: usize = changed.map(|segment| segment.bytes().len()).sum();
    assert!(second.count_bytes() > 199_000 * 40);
    assert!(changed_bytes < second.count_bytes() / 5, "{changed_bytes} bytes have changed");

    let mut replica = harness.start_replica();
    replica.install_snapshot(&harness.records.last().unwrap().checkpoint, &second).unwrap();
    let [actual, expected] = [replica, harness].map(|mut each| each.commit_bodies(Round(90), &[]));
    assert_eq!(actual.records, expected.records);
}
