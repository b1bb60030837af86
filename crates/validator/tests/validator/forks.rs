//! A second history, which a quorum certifies after its machines were restored from images.

use proofledger_validator::*;

use crate::restarts::start_cluster;

const INTACT: usize = 3;

#[test]
fn validator_with_the_first_history_keeps_it_and_stops() {
    let mut cluster = start_cluster(4);
    cluster.stop_all_validators();
    let images = [0, 1, 2].map(|index| cluster.take_backup(index));
    (0..4).for_each(|index| cluster.start_validator(index));
    cluster.run_until(|cluster| cluster.get_consensus(INTACT).own_round() >= 100);
    let history = cluster.get_validator(INTACT).storage.history().clone();
    let certified = history.get_latest_checkpoint().unwrap().unwrap();
    drop(history);
    cluster.stop_all_validators();
    for (index, image) in images.into_iter().enumerate() {
        cluster.restart_with_disk(index, image);
    }
    cluster.run_until(|cluster| cluster.get_consensus(0).own_round() >= 300);

    cluster.snapshot_threshold_commits = 1;
    cluster.start_validator(INTACT);
    let snapshot = cluster.get_validator(INTACT).storage.read_snapshot_checkpoint().unwrap();
    cluster.run_until(|cluster| cluster.get_validator(INTACT).error.is_some());
    let intact = cluster.get_validator(INTACT);
    assert!(matches!(intact.error, Some(FatalError::ForkedCheckpoint(_))), "{:?}", intact.error);
    assert_eq!(intact.storage.read_snapshot_checkpoint().unwrap(), snapshot);

    let bundle = cluster.lose_disks_except(&[INTACT], 1);
    cluster.apply_bundle(&bundle, 0..4);
    cluster.run_until_resumed(&bundle, 0..4);
    let stored = cluster.get_validator(0).storage.read_checkpoint(certified.checkpoint.index);
    assert_eq!(stored.unwrap().unwrap().0, certified.checkpoint);
}
