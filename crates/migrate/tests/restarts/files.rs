//! Damaged inputs, and an `apply` that is interrupted.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use proofledger_migrate::Confirmation;
use proofledger_storage::{StoppedDirectory, Storage};
use proofledger_types::RestartKind::Recovery;
use proofledger_types::*;
use proofledger_validator::Store;

use crate::harness::*;

/// Returns a stopped cluster whose only disk, that of validator 0, has three snapshots behind it.
fn lose_disks_of_running_cluster() -> (Cluster, Checkpoint) {
    let mut cluster = start_cluster();
    cluster.run_until(|cluster| cluster.get_ledger_status(0).settled_checkpoint_index > 16);
    let stored = cluster.get_validator(0).storage.read_checkpoint(CheckpointIndex(2));
    cluster.lose_other_disks();
    (cluster, stored.unwrap().unwrap().0)
}

fn flip_digests(bytes: &[u8], digest: Digest) -> Vec<u8> {
    let mut damaged = bytes.to_vec();
    let matches = bytes.windows(32).enumerate().filter(|(_, window)| *window == digest.0);
    matches.for_each(|(offset, _)| damaged[offset] ^= 1);
    damaged
}

#[test]
fn damaged_file_is_named_and_left_unchanged() {
    let (cluster, checkpoint) = lose_disks_of_running_cluster();
    let directory = cluster.get_directory(0);
    let intact_base = cluster.prepare(Recovery, &[0]).unwrap().get_base();
    for (path, bytes) in read_files(directory) {
        let (name, mut damaged) = (path.file_name().unwrap().to_str().unwrap(), bytes.clone());
        match name {
            // A restart needs none of these.
            "history.checksums" | "0000000000.synced" | "creation.stamp" => continue,
            "0000000010.snapshot" | "0000000001.state" | "outage-history" => continue,
            "history.redb" => damaged = flip_digests(&bytes, checkpoint.previous_digest),
            _ if name.ends_with(".segment") => damaged[20] ^= 1,
            _ => *damaged.last_mut().unwrap() ^= 1,
        }
        fs::write(&path, damaged).unwrap();
        let files = read_files(directory);
        let result = cluster.prepare(Recovery, &[0]);
        let report = if matches!(name, "history.redb" | "identity") {
            format!("{:#}", result.err().expect(name))
        } else {
            let bundle = result.expect(name);
            assert_eq!(bundle.get_base(), intact_base, "{name}");
            bundle.prepared.damage.concat()
        };
        assert!(report.contains(name) && report.contains("damaged"), "{name}: {report}");
        assert!(read_files(directory) == files, "{name} has changed");
        fs::write(&path, bytes).unwrap();
    }
    fs::remove_file(directory.join("history.redb")).unwrap();
    assert_refusal(cluster.prepare(Recovery, &[0]), "the file is missing");
}

fn list_files(directory: &Path, extension: &str) -> Vec<(PathBuf, Vec<u8>)> {
    let files = read_files(directory).into_iter();
    files.filter(|(path, _)| path.extension() == Some(extension.as_ref())).collect()
}

/// A damaged record costs at most the commits after the snapshot, and only if one of them needs it.
#[test]
fn sole_survivor_with_a_damaged_log_continues_the_chain() {
    let (mut cluster, _) = lose_disks_of_running_cluster();
    let intact_index = cluster.prepare(Recovery, &[0]).unwrap().get_base().commit_index;
    let (path, bytes) = list_files(cluster.get_directory(0), "segment").pop().unwrap();
    let snapshot_index = {
        let directory = StoppedDirectory::open(cluster.get_directory(0), &cluster.chain).unwrap();
        let snapshot = directory.read_contents(&cluster.chain).unwrap().snapshot.unwrap();
        snapshot.certified.checkpoint.commit_index
    };
    // Each synced batch starts a sector. The last sixth of them includes those after the snapshot.
    let sector_count = bytes.iter().rposition(|&byte| byte != 0).unwrap() / 4096;
    let sectors = (sector_count * 5 / 6..sector_count).step_by(3);
    let prepare_damaged = |offset: usize, byte_count: usize| {
        let mut damaged = bytes.clone();
        damaged.iter_mut().skip(offset).take(byte_count).for_each(|byte| *byte ^= 0x55);
        fs::write(&path, damaged).unwrap();
        cluster.prepare(Recovery, &[0]).unwrap()
    };
    let mut base_indexes = BTreeMap::new();
    for damage in sectors.flat_map(|sector| [(sector * 4096 + 40, 1), (sector * 4096, 4096)]) {
        base_indexes.insert(prepare_damaged(damage.0, damage.1).get_base().commit_index, damage);
    }
    let (&lowest_index, &(offset, byte_count)) = base_indexes.first_key_value().unwrap();
    assert!((snapshot_index..intact_index).contains(&lowest_index), "{base_indexes:?}");
    assert_eq!(base_indexes.last_key_value().unwrap().0, &intact_index);

    let bundle = prepare_damaged(offset, byte_count);
    assert_refusal(cluster.apply(&bundle, 0), "--abandon-checkpoint");
    let abandoned_checkpoint = Some(CheckpointIndex::MAX);
    let confirmation = Confirmation { abandoned_checkpoint, ..bundle.confirm_base() };
    (0..4).for_each(|index| _ = cluster.apply_with(&bundle, index, &confirmation).unwrap());
    cluster.assert_chain_continues(&bundle, &[0, 1, 2, 3]);
}

#[test]
fn log_replaces_damaged_snapshots_unless_it_is_lost_too() {
    let (mut cluster, _) = lose_disks_of_running_cluster();
    let intact_base = cluster.prepare(Recovery, &[0]).unwrap().get_base();
    let directory = cluster.get_directory(0);
    list_files(directory, "state").iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
    let without_log = cluster.take_backup(0);
    for (path, _) in list_files(without_log.path(), "segment") {
        fs::write(path, [0; 100]).unwrap();
    }
    let result = cluster.prepare_from(&[without_log.path()], build_request(Recovery));
    assert_refusal(result, "no snapshot and no first commit is intact");

    let migration = cluster.prepare(RestartKind::Migration, &[0]).unwrap();
    assert_refusal(cluster.apply(&migration, 0), "the data directory is damaged");
    let bundle = cluster.prepare(Recovery, &[0]).unwrap();
    assert_eq!(bundle.get_base(), intact_base);
    cluster.restart_with(&bundle, &[0, 1, 2, 3]);
}

#[test]
fn directory_whose_node_has_moved_its_data_names_it_instead_of_genesis() {
    let (cluster, _) = lose_disks_of_running_cluster();
    let open_storage = || Storage::open(cluster.get_directory(0), &cluster.chain, to_id(0), 0);
    open_storage().unwrap().0.mark_abandoned(&[]).unwrap();
    drop(open_storage().unwrap());
    assert_refusal(cluster.prepare(Recovery, &[0]), "/abandoned-1");
}

/// Applies `edit` to each record of the bundle at `path`, and repairs the checksums.
fn edit_records(path: &Path, edit: impl Fn(&[u8]) -> Vec<u8>) {
    let bytes = fs::read(path).unwrap();
    let (header, mut unread) = bytes.split_at(22);
    let mut edited = header.to_vec();
    while let Some((prefix, rest)) = unread.split_at_checked(40) {
        let (body, rest) = rest.split_at(decode::<(u64, Digest)>(prefix).unwrap().0 as usize);
        let body = edit(body);
        edited.extend([encode(&(body.len() as u64, Digest::hash_bytes(&body))), body].concat());
        unread = rest;
    }
    fs::write(path, edited).unwrap();
}

#[test]
fn damaged_or_forged_bundle_is_refused() {
    let (cluster, checkpoint) = lose_disks_of_running_cluster();
    let bundle = cluster.prepare(Recovery, &[0]).unwrap();
    let (path, bytes) = (bundle.get_path(), fs::read(bundle.get_path()).unwrap());
    for length in [0, 21, 30, 100, bytes.len() / 2, bytes.len() - 100] {
        fs::write(&path, &bytes[..length]).unwrap();
        let expected = if length < 22 { "is not a bundle" } else { "damaged or incomplete" };
        assert_refusal(cluster.apply(&bundle, 1), expected);
    }
    fs::write(&path, flip_digests(&bytes, checkpoint.previous_digest)).unwrap();
    assert_refusal(cluster.apply(&bundle, 1), "damaged or incomplete");
    for (digest, expected) in [
        (bundle.prepared.manifest_digest, "but its contents give"),
        (checkpoint.previous_digest, "record of checkpoint"),
        (checkpoint.provider_root, "checkpoint"),
        (cluster.chain.id(), "belongs to chain"),
    ] {
        fs::write(&path, &bytes).unwrap();
        edit_records(&path, |body| flip_digests(body, digest));
        assert_refusal(cluster.apply(&bundle, 1), expected);
    }
    fs::write(&path, &bytes).unwrap();
    cluster.apply(&bundle, 1).unwrap();
}

/// The tree of such a record would take petabytes.
#[test]
fn bundle_with_a_record_that_closes_endless_challenges_is_refused() {
    let (cluster, checkpoint) = lose_disks_of_running_cluster();
    let bundle = cluster.prepare(Recovery, &[0]).unwrap();
    let forged = Checkpoint { closed_challenge_end: ChallengeId(1 << 60), ..checkpoint.clone() };
    let (original, forged) = (encode(&checkpoint), encode(&forged));
    edit_records(&bundle.get_path(), |body| {
        let offset = body.windows(original.len()).position(|window| window == original);
        let replace = |offset| [&body[..offset], &forged, &body[offset + forged.len()..]].concat();
        offset.map_or_else(|| body.to_vec(), replace)
    });
    assert_refusal(cluster.apply(&bundle, 1), "record of checkpoint 2");
}

fn list_names(directory: &Path) -> Vec<PathBuf> {
    directory.read_dir().unwrap().map(|entry| entry.unwrap().file_name().into()).collect()
}

/// Builds the state after each rename of the replacement, by undoing the later ones.
#[test]
fn interrupted_apply_leaves_the_old_data_or_all_of_the_new() {
    let (cluster, _) = lose_disks_of_running_cluster();
    let (directory, old_files) = (cluster.get_directory(0), read_files(cluster.get_directory(0)));
    let bundle = cluster.prepare(Recovery, &[0]).unwrap();
    cluster.apply(&bundle, 0).unwrap();
    let new_files = read_files(directory);
    let identity_path = directory.join("identity");
    assert_ne!(new_files[&identity_path], old_files[&identity_path], "the seed must be new");

    let [kept, moving, staging] =
        ["before-restart-1", "restart.moving", "restart.staging"].map(Path::new);
    let mut renames = Vec::new();
    for name in list_names(&directory.join(kept)).into_iter().filter(|name| name != "identity") {
        renames.push((name.clone(), staging.join(kept).join(name)));
    }
    renames.push((staging.to_owned(), moving.to_owned()));
    renames.extend(list_names(directory).into_iter().map(|name| (moving.join(&name), name)));
    let undo_renames = |done_count: usize| {
        fs::create_dir(directory.join(moving)).unwrap();
        for (source, target) in renames[done_count..].iter().rev() {
            fs::rename(directory.join(target), directory.join(source)).unwrap();
        }
        fs::write(&identity_path, &new_files[&identity_path]).unwrap();
    };
    for done_count in 0..=renames.len() {
        undo_renames(done_count);
        drop(StoppedDirectory::open(directory, &cluster.chain).unwrap());
        assert!(read_files(directory) == new_files, "after {done_count} renames");
    }
    undo_renames(1);
    let storage = Storage::open(directory, &cluster.chain, to_id(0), 0).unwrap().0;
    assert!(storage.read_pending_restart().unwrap().is_some());
    drop(storage);

    // Before the identity is replaced, the staged data counts for nothing.
    undo_renames(0);
    fs::write(&identity_path, &old_files[&identity_path]).unwrap();
    let storage = Storage::open(directory, &cluster.chain, to_id(0), 0).unwrap().0;
    assert!(storage.read_pending_restart().unwrap().is_none());
    assert!(
        storage.read_snapshot_checkpoint().unwrap().is_some() && !directory.join(staging).exists()
    );
}
