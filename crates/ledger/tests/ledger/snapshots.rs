//! When snapshots are taken, and which are refused. `randomized` checks their contents.

use proofledger_ledger::{SnapshotError, read_consensus_state};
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
    let mut install = |checkpoint, bytes: &[u8]| replica.install_snapshot(checkpoint, bytes);

    for index in 0..bytes.len() {
        let mut corrupted = bytes.clone();
        corrupted[index] ^= 1;
        assert!(matches!(
            install(checkpoint, &corrupted),
            Err(SnapshotError::DigestMismatch(CheckpointIndex(3)))
        ));
        assert!(matches!(
            install(checkpoint, &bytes[..index]),
            Err(SnapshotError::DigestMismatch(CheckpointIndex(3)))
        ));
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
    let byte_count = harness.commit_bodies(Round(30), &[]).snapshot.unwrap().len();
    let sample_bytes = 2 * 128 * size_of::<ProviderId>();
    assert!(
        byte_count < 80_000 / 8 + sample_bytes + 1000,
        "{byte_count} bytes exceed one bit per slot"
    );
}
