//! No single loss leaves the file of a tuple slot without its summary.

use std::os::unix::fs::{MetadataExt, symlink};

use super::*;

/// Returns a directory on another file system than `fixture`.
fn create_other_volume(fixture: &Fixture) -> TempDir {
    let device = fixture.directory.path().metadata().unwrap().dev();
    let is_other = |path: &&str| fs::metadata(path).is_ok_and(|it| it.dev() != device);
    let parent = ["/dev/shm", "/tmp", "/var/tmp"].into_iter().find(is_other);
    TempDir::new_in(parent.expect("/dev/shm and /tmp are on one file system")).unwrap()
}

/// Returns the bytes that a new prover hashes for a proof after `lost_names` were deleted.
async fn prove_after_loss(fixture: &mut Fixture, lost_names: &[&str]) -> u64 {
    fixture.wait_for_stored_state().await;
    for name in lost_names {
        fs::remove_dir_all(fixture.get_path(name)).unwrap();
    }
    restart_prover(fixture, true).await;
    fixture.prove_period(9).await.unwrap();
    fixture.prover.metrics.hashed_bytes.get()
}

const FIRST_VOLUME_NAMES: [&str; 2] = ["state", "slots/.proofledger"];

/// The file's volume is below the slot directory, as a mount is, or a link leads to the file.
#[tokio::test]
async fn loss_of_the_volume_of_the_state_and_slot_directories_costs_no_hash() {
    for (link_name, target_name) in [("slots/disk", ""), ("slots/7", "data"), ("slots/x", "data")] {
        let mut fixture = Fixture::new(TUPLES, LARGE_BYTES);
        let volume = create_other_volume(&fixture);
        fs::remove_file(fixture.get_path("slots/7")).unwrap();
        fs::write(volume.path().join("data"), &fixture.contents).unwrap();
        symlink(volume.path().join(target_name), fixture.get_path(link_name)).unwrap();
        fixture.prove_period(0).await.unwrap();
        assert_eq!(prove_after_loss(&mut fixture, &FIRST_VOLUME_NAMES).await, 0, "{link_name}");
    }
}

#[tokio::test]
async fn summary_follows_a_move_to_another_volume_within_the_period() {
    let mut fixture = Fixture::new(TUPLES, LARGE_BYTES);
    fixture.prove_period(0).await.unwrap();
    fixture.wait_for_stored_state().await;
    let volume = create_other_volume(&fixture);
    fs::write(volume.path().join("data"), &fixture.contents).unwrap();
    symlink(volume.path(), fixture.get_path("slots/disk")).unwrap();
    fs::remove_file(fixture.get_path("slots/7")).unwrap();
    fixture.prove_period(0).await.unwrap();
    assert_eq!(prove_after_loss(&mut fixture, &FIRST_VOLUME_NAMES).await, 0);
}

/// The bound of the guarantee: with every summary lost, the daemon builds the tree again, once.
#[tokio::test]
async fn only_the_loss_of_both_summaries_costs_a_tuple_tree() {
    for (lost_names, pass_count) in [
        (&FIRST_VOLUME_NAMES[..1], 0),
        (&FIRST_VOLUME_NAMES[1..], 0),
        (&FIRST_VOLUME_NAMES[..], TUPLE_PASSES),
    ] {
        let mut fixture = Fixture::new(TUPLES, LARGE_BYTES);
        fixture.prove_period(0).await.unwrap();
        let hashed_bytes = prove_after_loss(&mut fixture, lost_names).await;
        assert_eq!(hashed_bytes, pass_count * LARGE_BYTES as u64, "{lost_names:?}");
        // The proof has restored what was lost.
        fixture.wait_for_writes().await;
        wait_until(|| fixture.prover.summary_copies[0].is_idle()).await;
        for name in FIRST_VOLUME_NAMES {
            let store = TreeStore::new(&fixture.get_path(name));
            assert!(store.read_summary(fixture.get_key()).is_ok(), "{name} after {lost_names:?}");
        }
    }
}

/// Returns a fixture whose prover, after its next restart, waits 2 s for a summary.
fn create_fixture_with_short_timeout(scheme: Scheme) -> Fixture {
    let mut fixture = Fixture::new(scheme, LARGE_BYTES);
    fixture.parameters.response_window_rounds = 160;
    fixture
}

/// Replaces the summary below `parent` with a FIFO, whose opening blocks. Returns its bytes.
fn hang_summary(fixture: &Fixture, parent: &Path) -> Vec<u8> {
    let path = TreeStore::new(&parent.join(COPY_DIRECTORY)).get_summary_path(fixture.get_key());
    let bytes = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &*path, rustix::fs::Mode::RWXU).unwrap();
    bytes
}

async fn prove_beside_hung_summary(fixture: &mut Fixture, lost_names: &[&str]) -> u64 {
    let proof = prove_after_loss(fixture, lost_names);
    tokio::time::timeout(Duration::from_secs(60), proof).await.expect("the proof hangs")
}

#[tokio::test]
async fn file_whose_only_summary_hangs_is_hashed() {
    for (scheme, file_name) in [(SCHEMES[2], "7"), (SCHEMES[2], "renamed"), (TUPLES, "7")] {
        let mut fixture = create_fixture_with_short_timeout(scheme);
        fixture.prove_period(0).await.unwrap();
        fixture.wait_for_stored_state().await;
        fs::rename(fixture.get_path("slots/7"), fixture.get_path("slots").join(file_name)).unwrap();
        hang_summary(&fixture, &fixture.get_path("slots"));
        assert!(prove_beside_hung_summary(&mut fixture, &["state"]).await > 0);
        // The check of its copies must end too, because all files of the slot directory wait for it.
        wait_until(|| fixture.prover.summary_copies[0].is_idle()).await;
    }
}

#[tokio::test]
async fn hung_summary_beside_a_file_hides_no_intact_one_above_it() {
    // The search may hash a file that it has not identified in time, but that builds no tuple tree.
    for (link_name, max_pass_count) in [("slots/7", 0), ("slots/renamed", 2)] {
        let mut fixture = create_fixture_with_short_timeout(TUPLES);
        let volume = create_other_volume(&fixture);
        let inner_directory = volume.path().join("inner");
        fs::create_dir(&inner_directory).unwrap();
        fs::remove_file(fixture.get_path("slots/7")).unwrap();
        fs::write(inner_directory.join("data"), &fixture.contents).unwrap();
        symlink(inner_directory.join("data"), fixture.get_path(link_name)).unwrap();
        fixture.prove_period(0).await.unwrap();
        fixture.wait_for_stored_state().await;

        let outer_store = TreeStore::new(&volume.path().join(COPY_DIRECTORY));
        let outer_path = outer_store.get_summary_path(fixture.get_key());
        fs::create_dir_all(outer_path.parent().unwrap()).unwrap();
        fs::write(outer_path, hang_summary(&fixture, &inner_directory)).unwrap();
        let hashed_bytes = prove_beside_hung_summary(&mut fixture, &FIRST_VOLUME_NAMES).await;
        assert!(hashed_bytes <= max_pass_count * LARGE_BYTES as u64, "{link_name}: {hashed_bytes}");
    }
}

#[tokio::test]
async fn blocked_writes_in_many_directories_of_a_volume_take_one_worker() {
    let (fixture, outage) =
        (Fixture::new(TUPLES, LARGE_BYTES), tempfile::NamedTempFile::new().unwrap());
    let (prover, control_file) = (&fixture.prover, outage.path().display().to_string());
    let attempt_write = async |index| {
        let file = fixture.get_path(&format!("slots/{index}/file")).into();
        prover.attempt_write(&file, crate::test_support::WaitForRemoval(control_file.clone())).await
    };
    let queued_count = prover.scheduler.count_queued_jobs();
    let mut writes = std::pin::pin!(futures::future::join_all((0..8).map(attempt_write)));
    assert!(futures::poll!(&mut writes).is_pending());
    assert_eq!(prover.scheduler.count_queued_jobs(), queued_count + 1);
    drop(outage);
    assert!(writes.await.iter().all(Result::is_ok));
}

/// A keyed commitment needs two passes.
#[tokio::test]
async fn known_issue_proof_waits_for_the_tuple_tree_after_the_loss_of_every_summary() {
    let mut fixture = Fixture::new(TUPLES, LARGE_BYTES);
    fixture.prove_period(0).await.unwrap();
    let pass_count = prove_after_loss(&mut fixture, &FIRST_VOLUME_NAMES).await / LARGE_BYTES as u64;
    expect_failure("passes before the proof", || {
        assert!(pass_count <= 2, "{pass_count} passes before the proof")
    });
}
