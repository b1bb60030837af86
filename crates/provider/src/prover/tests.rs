mod downloads;
mod protection;
mod tuples;

use std::fs;
use std::io::Cursor;
use std::os::unix::fs::PermissionsExt;

use proofledger_expected_failure::expect_failure;
use proofledger_types::compact::CommitmentKind;
use proofledger_types::*;
use proptest::prelude::*;
use tempfile::TempDir;

use super::*;
use crate::catalog::{Catalog, CatalogCursor, FileRecord, FileVersion};
use crate::cleanup::Cleanup;
use crate::disk::{Class, Lease, WirePath};
use crate::test_support::{start_scheduler, wait_until};
use crate::trees::{MAX_SMALL_FILE_BYTES, SECRET_FILE_MODE, TreeName, TreeStore};

const SLOT: SlotId = SlotId(7);
const TUPLES: Scheme = Scheme(ProofScheme::Compact, CommitmentKind::Tuple);
const SCHEMES: [Scheme; 4] = [
    Scheme(ProofScheme::Merkle, CommitmentKind::Keyed),
    Scheme(ProofScheme::Token, CommitmentKind::Keyed),
    Scheme(ProofScheme::Compact, CommitmentKind::Keyed),
    TUPLES,
];
const LARGE_BYTES: usize = 3_000_000;
/// Two passes show that a commitment is neither unkeyed nor keyed, and 23 more build both trees.
const TUPLE_PASSES: u64 = 25;

#[derive(Clone, Copy, Debug)]
struct Scheme(ProofScheme, CommitmentKind);

impl From<ProofScheme> for Scheme {
    fn from(scheme: ProofScheme) -> Self {
        Self(scheme, CommitmentKind::default())
    }
}

/// The slot's file is `slots/7`, and the state directory is `state`. If `other-slots` exists, it is a
/// second slot directory.
struct Fixture {
    directory: TempDir,
    parameters: Parameters,
    prover: Arc<Prover>,
    contents: Vec<u8>,
    content: SlotContent,
}

fn start_prover(directory: &TempDir, parameters: &Parameters) -> Arc<Prover> {
    let get_path = |name| directory.path().join(name);
    let mut roots = vec![get_path("slots")];
    roots.extend(Some(get_path("other-slots")).filter(|path| path.exists()));
    let (state, parameters) = (get_path("state"), parameters.clone());
    let get_parameters = Box::new(move || parameters.clone());
    let scheduler = start_scheduler(&roots);
    let state = StateDirectory::new_unlocked(&scheduler, &state);
    Prover::start(scheduler, roots, state, get_parameters, Metrics::default()).unwrap()
}

impl Fixture {
    fn new(scheme: impl Into<Scheme>, size_bytes: usize) -> Self {
        let Scheme(scheme, kind) = scheme.into();
        Self::with_kind(scheme, kind, size_bytes)
    }

    fn with_kind(scheme: ProofScheme, kind: CommitmentKind, size_bytes: usize) -> Self {
        let (directory, parameters) =
            (TempDir::new().unwrap(), Parameters::default().with_scheme(scheme));
        let contents: Vec<_> = (0..size_bytes).map(|index| (index % 251) as u8).collect();
        let content = scheme.compute_content_and_header(kind, Cursor::new(&contents)).unwrap().0;
        for name in ["slots", "state/trees-v1"] {
            fs::create_dir_all(directory.path().join(name)).unwrap();
        }
        fs::write(directory.path().join("slots/7"), &contents).unwrap();
        Self {
            prover: start_prover(&directory, &parameters),
            directory,
            parameters,
            contents,
            content,
        }
    }

    /// Returns a fixture whose state directory is complete, and whose prover has just started.
    async fn restart_after_proof(scheme: impl Into<Scheme>, size_bytes: usize) -> Self {
        Self::new(scheme, size_bytes).prove_and_restart().await
    }

    async fn prove_and_restart(mut self) -> Self {
        self.prove_period(0).await.unwrap();
        self.wait_for_stored_state().await;
        self.prover = start_prover(&self.directory, &self.parameters);
        self
    }

    async fn wait_for_writes(&self) {
        wait_until(|| self.prover.write_permits.available_permits() == MAX_QUEUED_WRITE_BYTES)
            .await;
    }

    async fn wait_for_stored_state(&self) {
        self.wait_for_writes().await;
        wait_until(|| self.get_tree_path().exists() && self.prover.summary_copies[0].is_idle())
            .await;
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn get_store(&self) -> TreeStore {
        TreeStore::new(&self.get_path("state"))
    }

    fn get_key(&self) -> ContentKey {
        ContentKey::from_commitment(self.parameters.proof_scheme, self.content.commitment)
    }

    fn get_tree_path(&self) -> Arc<Path> {
        self.get_store().get_tree_path(TreeName::Content(self.get_key()))
    }

    /// Returns the failure message. Panics if the evidence would not count.
    async fn build_evidence(&self, period: Period, is_acceptance: bool) -> Result<(), String> {
        let (obligation, scheme) =
            (Obligation::Proof { slot: SLOT, period }, self.parameters.proof_scheme);
        let statement = Statement::new(obligation, Digest([1; 32]), self.content, scheme);
        let request = Request {
            slot: SLOT,
            statement,
            key: self.get_key(),
            deadline_round: Round(1),
            is_acceptance,
            is_download: false,
        };
        let (evidence, _) = self.prover.build_evidence(request, &Mutex::default()).await?;
        assert!(statement.verify_evidence(&self.parameters, &evidence));
        Ok(())
    }

    async fn prove_period(&self, period: Period) -> Result<(), String> {
        self.build_evidence(period, false).await
    }

    /// No large file is hashed until the result is dropped.
    async fn take_long_workers(&self) -> Vec<Lease> {
        let (path, demand) = (self.get_path("slots").into(), Demand::new(Class::Hash, Round(0)));
        let leases = (0..8).map(|_| self.prover.scheduler.acquire_worker(&path, demand));
        futures::future::join_all(leases).await
    }

    /// Keeps the job that rebuilds trees from hashing anything.
    fn block_rebuilds(&self) {
        self.prover.rebuild_permits.forget_permits(usize::MAX);
    }
}

#[tokio::test]
async fn files_of_every_size_are_proved_and_accepted_under_every_scheme() {
    let small_limit = MAX_SMALL_FILE_BYTES as usize;
    for scheme in SCHEMES {
        for size_bytes in [0, 1, 1024, 1025, small_limit, small_limit + 1, 40 << 20] {
            let fixture = Fixture::new(scheme, size_bytes);
            for period in 0..3 {
                assert_eq!(fixture.build_evidence(period, period == 1).await, Ok(()));
                fixture.wait_for_stored_state().await;
            }
        }
    }
}

#[tokio::test]
async fn cached_tree_does_not_hide_a_lost_file() {
    for (scheme, size_bytes) in
        SCHEMES.into_iter().flat_map(|scheme| [(scheme, 50_000), (scheme, LARGE_BYTES)])
    {
        let fixture = Fixture::restart_after_proof(scheme, size_bytes).await;
        let path = fixture.get_path("slots/7");
        fs::write(&path, vec![0; size_bytes]).unwrap();
        assert!(fixture.prove_period(0).await.unwrap_err().contains("the file has digest"));
        fs::write(&path, "short").unwrap();
        assert!(
            fixture
                .prove_period(0)
                .await
                .unwrap_err()
                .contains(&format!("5 bytes, expected {size_bytes}"))
        );
        fs::remove_file(&path).unwrap();
        assert!(fixture.prove_period(0).await.unwrap_err().contains("No such file"));

        fs::write(&path, &fixture.contents).unwrap();
        assert_eq!(fixture.prove_period(0).await, Ok(()));
    }
}

#[tokio::test]
async fn partial_loss_is_detected_at_the_documented_rate() {
    let fixture = Fixture::restart_after_proof(ProofScheme::Merkle, 100 * 1024).await;
    let mut damaged = fixture.contents.clone();
    damaged[..10 * 1024].fill(0);
    fs::write(fixture.get_path("slots/7"), damaged).unwrap();

    let results =
        futures::future::join_all((0..1000).map(|period| fixture.prove_period(period))).await;
    let failure_count = results.iter().filter(|result| result.is_err()).count();
    // 1 - 0.9^8 is 57%, and three standard deviations are 47.
    assert!((523..=617).contains(&failure_count), "{failure_count} failures");
}

#[tokio::test]
async fn tree_is_removed_only_when_its_content_is_neither_needed_nor_stored() {
    for scheme in [ProofScheme::Merkle, ProofScheme::Compact] {
        let fixture = Fixture::restart_after_proof(scheme, LARGE_BYTES).await;
        let Prover { state_directory, slot_directories, scheduler, .. } = &*fixture.prover;
        let cleanup = Cleanup { scheduler, state_directory, slot_directories };
        let store = fixture.get_store();
        let catalog = Catalog::new(&store.state_directory);
        let paths = [
            fixture.get_tree_path(),
            store.get_tree_path(TreeName::Slot(SLOT)),
            store.get_summary_path(fixture.get_key()),
        ];
        fs::copy(&paths[0], &paths[1]).unwrap();
        let count_after_cleanup = async |owed_slots: &[_], kept_slots: Option<&[OwedSlot]>| {
            let fetch_kept_slots = async || kept_slots.map(<[_]>::to_vec);
            cleanup.remove_obsolete_state(owed_slots, fetch_kept_slots, |_| false).await.unwrap();
            let records = catalog.read_records(&mut CatalogCursor::default()).unwrap();
            (paths.iter().filter(|path| path.exists()).count(), records.len())
        };
        assert_eq!(count_after_cleanup(&[], Some(&[])).await, (3, 1));
        fs::remove_file(fixture.get_path("slots/7")).unwrap();
        let slots = [OwedSlot { slot: SLOT, content: fixture.content }];
        assert_eq!(count_after_cleanup(&slots, Some(&[])).await, (3, 1));
        assert_eq!(count_after_cleanup(&[], Some(&slots)).await, (3, 1));
        assert_eq!(count_after_cleanup(&[], None).await, (3, 1));
        assert_eq!(count_after_cleanup(&[], Some(&[])).await, (0, 0));
    }
}

#[tokio::test]
async fn tree_that_is_named_by_slot_is_still_used() {
    for size_bytes in [50_000, LARGE_BYTES] {
        let fixture = Fixture::new(ProofScheme::Merkle, size_bytes);
        let outboard = bao::encode::outboard(&fixture.contents).0;
        fs::write(fixture.get_path("state/trees-v1/7"), outboard).unwrap();
        fixture
            .prover
            .search
            .lock()
            .open_period([OwedSlot { slot: SLOT, content: fixture.content }].into());
        fixture.prove_period(0).await.unwrap();
        assert_eq!(fixture.prover.metrics.hashed_bytes.get(), 0);
    }
}

#[tokio::test]
async fn deleted_tree_cache_is_rebuilt_and_an_unwritable_one_costs_no_proof() {
    let fixture = Fixture::new(ProofScheme::Merkle, 50_000);
    // The first search creates the directory too.
    for _ in 0..2 {
        fs::remove_dir_all(fixture.get_path("state/trees-v1")).unwrap();
        fixture.prove_period(0).await.unwrap();
        fixture.wait_for_stored_state().await;
    }

    fs::remove_dir_all(fixture.get_path("state/trees-v1")).unwrap();
    fs::write(fixture.get_path("state/trees-v1"), "not a directory").unwrap();
    fixture.prove_period(1).await.unwrap();
    fixture.wait_for_writes().await;
    assert_eq!(fixture.prover.metrics.state_errors.get(), 1);
}

#[tokio::test]
async fn large_file_is_hashed_once_without_a_state_directory_and_gets_its_tree_later() {
    use {CommitmentKind::*, ProofScheme::*};
    for (scheme, kind, pass_count) in
        [(Merkle, Keyed, 1), (Compact, Keyed, 2), (Compact, Tuple, TUPLE_PASSES)]
    {
        let fixture = Fixture::with_kind(scheme, kind, LARGE_BYTES);
        fs::remove_dir_all(fixture.get_path("state")).unwrap();
        fs::write(fixture.get_path("state"), "not a directory").unwrap();
        for period in 0..5 {
            fixture.prove_period(period).await.unwrap();
        }
        assert_eq!(fixture.prover.metrics.hashed_bytes.get(), pass_count * LARGE_BYTES as u64);

        fixture.wait_for_writes().await;
        fs::remove_file(fixture.get_path("state")).unwrap();
        fixture.prover.open_period([OwedSlot { slot: SLOT, content: fixture.content }].into());
        fixture.prove_period(5).await.unwrap();
        fixture.wait_for_stored_state().await;
    }
}

#[tokio::test]
async fn only_a_long_job_hashes_a_large_file() {
    let fixture = Fixture::new(ProofScheme::Merkle, MAX_SMALL_FILE_BYTES as usize + 1);
    let leases = fixture.take_long_workers().await;
    let wait_for_hash =
        wait_until(|| fixture.prover.hashes.lock().is_running(&fixture.get_path("slots/7")));
    let mut proof = Box::pin(fixture.prove_period(0));
    tokio::select! {
        result = &mut proof => panic!("the request ended without a long job: {result:?}"),
        () = wait_for_hash => {}
    }
    assert!(tokio::time::timeout(Duration::from_secs(1), &mut proof).await.is_err());
    assert_eq!(fixture.prover.metrics.hashed_bytes.get(), 0);
    drop(leases);
    assert_eq!(proof.await, Ok(()));
}

#[tokio::test]
async fn copied_file_is_proved_without_hashing() {
    for scheme in SCHEMES {
        // Release 0.1 stored no summaries, and the catalog may be lost.
        for lost_name in ["", "summaries-v1", "files-v1.jsonl"] {
            let fixture = Fixture::restart_after_proof(scheme, LARGE_BYTES).await;
            if !lost_name.is_empty() {
                fs::rename(fixture.get_path("state").join(lost_name), fixture.get_path("lost"))
                    .unwrap();
            }
            fs::create_dir(fixture.get_path("slots/other-disk")).unwrap();
            fs::write(fixture.get_path("slots/other-disk/new-name"), &fixture.contents).unwrap();
            fs::remove_file(fixture.get_path("slots/7")).unwrap();
            assert_eq!(fixture.prove_period(1).await, Ok(()));
            assert_eq!(fixture.prover.metrics.hashed_bytes.get(), 0);
        }
    }
}

#[tokio::test]
async fn copy_that_has_given_evidence_needs_no_search_after_a_restart() {
    for (scheme, is_catalog_lost) in SCHEMES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let fixture = Fixture::restart_after_proof(scheme, LARGE_BYTES).await;
        if is_catalog_lost {
            fs::remove_file(fixture.get_path("state/files-v1.jsonl")).unwrap();
        }
        let path: Arc<Path> = fixture.get_path("slots/new-name").into();
        fs::write(&path, &fixture.contents).unwrap();
        fs::remove_file(fixture.get_path("slots/7")).unwrap();
        for period in 1..4 {
            fixture.prove_period(period).await.unwrap();
        }
        fixture.wait_for_stored_state().await;
        let catalog = fs::read_to_string(fixture.get_path("state/files-v1.jsonl"));
        assert_eq!(catalog.unwrap_or_default().matches("new-name").count(), 1);

        let prover = start_prover(&fixture.directory, &fixture.parameters);
        prover.read_catalog().await;
        let index = prover.index.lock();
        assert!(index.list_candidates(SLOT, fixture.get_key()).contains(&path));
        // Neither `index`, an acceptance nor the search may take the record for a hash.
        assert_eq!(index.get_record(&path), None);
    }
}

#[test]
fn location_record_displaces_no_inode_and_no_name() {
    let version: FileVersion = (&fs::metadata("/").unwrap()).into();
    let [path, copy]: [Arc<Path>; 2] = ["/old/data", "/new/data"].map(|it| Path::new(it).into());
    let record = FileRecord::new(WirePath(path.clone()), Digest([1; 32]), version);
    let mut index = FileIndex::default();
    // Without a catalog, the record has the `compact` key instead of the digest.
    assert!(index.insert_location(record.list_keys()[1], &path, version).is_some());
    index.extend([record.clone()]);
    // After a rotation of names, the path gives evidence for other content.
    assert_eq!(index.insert_location(ContentKey(Digest([2; 32])), &path, version), None);
    assert_eq!(index.get_record(&path), Some(&record));
    let mut copied_version = version;
    copied_version.inode += 1;
    assert_eq!(index.insert_moved_path(&copy, copied_version), record.list_keys());
}

/// Otherwise every search after a restart would read all such copies.
#[tokio::test]
async fn copy_that_serves_from_its_location_record_is_skipped_by_a_scan() {
    for scheme in SCHEMES {
        let mut fixture = Fixture::restart_after_proof(scheme, LARGE_BYTES).await;
        let path = fixture.get_path("slots/new-name");
        fs::write(&path, &fixture.contents).unwrap();
        fs::remove_file(fixture.get_path("slots/7")).unwrap();
        fixture.prove_period(1).await.unwrap();
        fixture.wait_for_stored_state().await;

        fixture.prover = start_prover(&fixture.directory, &fixture.parameters);
        fixture.prover.read_catalog().await;
        let is_skipped = || {
            let search = fixture.prover.search.lock();
            search.is_presumed_serving(&fixture.prover.index.lock(), &path, None)
        };
        assert!(!is_skipped(), "its content is not owed");
        fixture.prover.open_period([OwedSlot { slot: SLOT, content: fixture.content }].into());
        assert!(is_skipped());
        let renamed_path = fixture.get_path("slots/newer-name");
        fs::rename(&path, &renamed_path).unwrap();
        let version = (&fs::metadata(&renamed_path).unwrap()).into();
        let keys = fixture.prover.index.lock().insert_moved_path(&renamed_path.into(), version);
        assert!(keys.contains(&fixture.get_key()));
    }
}

#[tokio::test]
async fn intact_copy_is_used_while_the_hash_of_a_damaged_one_waits() {
    for scheme in SCHEMES {
        let fixture = Fixture::restart_after_proof(scheme, LARGE_BYTES).await;
        let _leases = fixture.take_long_workers().await;
        for (name, contents) in [("7", &vec![0; LARGE_BYTES]), ("copy", &fixture.contents)] {
            fs::write(fixture.get_path("slots").join(name), contents).unwrap();
        }
        assert_eq!(fixture.prove_period(1).await, Ok(()));
    }
}

/// A slot of another size has started the scan, which therefore reads no part of the moved file.
#[tokio::test]
async fn moved_file_is_tried_before_any_file_of_its_size_is_read() {
    for is_copied in [false, true] {
        let fixture = Fixture::new(ProofScheme::Compact, LARGE_BYTES);
        let [old, new] = ["slots/data", "slots/archive/data"].map(|name| fixture.get_path(name));
        fs::rename(fixture.get_path("slots/7"), &old).unwrap();
        fixture.prove_period(0).await.unwrap();
        fs::create_dir(new.parent().unwrap()).unwrap();
        let new = if is_copied { new } else { new.with_extension("renamed") };
        let moved =
            if is_copied { fs::copy(&old, &new).map(drop) } else { fs::hard_link(&old, &new) };
        moved.and_then(|()| fs::remove_file(&old)).unwrap();

        let content = SlotContent { commitment: Digest([1; 32]), size_bytes: 1 };
        let obligation = Obligation::Proof { slot: SlotId(0), period: 0 };
        let statement = Statement::new(obligation, Digest::default(), content, ProofScheme::Merkle);
        let (key, deadline_round) = (ContentKey(content.commitment), Round(1));
        let request = Request {
            slot: SlotId(0),
            statement,
            key,
            deadline_round,
            is_acceptance: false,
            is_download: false,
        };
        fixture.prover.record_missing(&request, false);
        let list_candidates =
            || fixture.prover.index.lock().list_candidates(SLOT, fixture.get_key());
        wait_until(|| list_candidates().contains(&new.as_path().into())).await;
        assert_eq!(fixture.prove_period(1).await, Ok(()));
    }
}

/// Only its contents tell such a copy from the other files of its size, so each of them may be read.
#[tokio::test]
async fn copy_with_a_new_name_costs_one_fingerprint_of_each_file_of_its_size_and_no_hash() {
    const OTHER_COUNT: u64 = 300;
    let fixture = Fixture::restart_after_proof(ProofScheme::Compact, LARGE_BYTES).await;
    for name in 0..OTHER_COUNT {
        let file = fs::File::create(fixture.get_path(&format!("slots/other-{name}"))).unwrap();
        file.set_len(LARGE_BYTES as u64).unwrap();
    }
    fs::copy(fixture.get_path("slots/7"), fixture.get_path("slots/copy")).unwrap();
    fs::remove_file(fixture.get_path("slots/7")).unwrap();
    let _leases = fixture.take_long_workers().await;
    while fixture.prove_period(1).await.is_err() {}
    assert_eq!(fixture.prover.metrics.hashed_bytes.get(), 0);
    let examined_files = &fixture.prover.search.lock().examined_files;
    assert!(examined_files.len() as u64 <= OTHER_COUNT + 1);
}

#[tokio::test]
async fn known_issue_copy_with_a_new_name_is_unknown_until_the_original_is_lost() {
    let fixture = Fixture::restart_after_proof(ProofScheme::Compact, LARGE_BYTES).await;
    let copy = Arc::<Path>::from(fixture.get_path("slots/copy"));
    fs::copy(fixture.get_path("slots/7"), &copy).unwrap();
    for period in 1..3 {
        fixture.prove_period(period).await.unwrap();
    }
    let candidates = fixture.prover.index.lock().list_candidates(SLOT, fixture.get_key());
    expect_failure("the copy is unknown", || {
        assert!(candidates.contains(&copy), "the copy is unknown")
    });
}

/// Renaming a directory changes no file's version, and the index keeps four paths of one content.
#[tokio::test]
async fn file_is_found_without_a_hash_whenever_its_directory_returns_to_a_former_name() {
    let mut fixture = Fixture::new(ProofScheme::Compact, LARGE_BYTES);
    fs::create_dir(fixture.get_path("slots/name-0")).unwrap();
    fs::rename(fixture.get_path("slots/7"), fixture.get_path("slots/name-0/file")).unwrap();
    fixture = fixture.prove_and_restart().await;
    for period in 1..=16 {
        let get_directory = |period| fixture.get_path(&format!("slots/name-{}", period % 5));
        fs::rename(get_directory(period - 1), get_directory(period)).unwrap();
        let prove = async { while fixture.prove_period(period).await.is_err() {} };
        tokio::time::timeout(std::time::Duration::from_secs(120), prove).await.unwrap();
        assert_eq!(fixture.prover.metrics.hashed_bytes.get(), 0, "period {period}");
    }
}

/// The test stores the tree and the summary of another file under this file's salt, as a customer's
/// collision would.
#[tokio::test]
async fn files_with_one_salt_keep_their_own_trees() {
    let other = Fixture::restart_after_proof(ProofScheme::Compact, LARGE_BYTES + 1).await;
    let mut fixture = Fixture::new(ProofScheme::Compact, LARGE_BYTES);
    let list_paths =
        |it: &Fixture| [it.get_tree_path(), it.get_store().get_summary_path(it.get_key())];
    fs::create_dir(fixture.get_path("state/summaries-v1")).unwrap();
    for (from, to) in list_paths(&other).iter().zip(list_paths(&fixture)) {
        fs::copy(from, to).unwrap();
    }
    fixture.prove_period(0).await.unwrap();
    fixture.wait_for_stored_state().await;
    let Prover { state_directory, slot_directories, scheduler, .. } = &*fixture.prover;
    let cleanup = Cleanup { scheduler, state_directory, slot_directories };
    cleanup.remove_obsolete_state(&[], async || Some(Vec::new()), |_| false).await.unwrap();
    let read_files = |it| list_paths(it).map(|path| fs::read(path).unwrap());
    assert!(read_files(&fixture) == read_files(&other), "the first file has lost its tree");

    fs::remove_dir_all(fixture.get_path("slots").join(COPY_DIRECTORY)).unwrap();
    for lost_name in ["summaries-v1", "trees-v1"] {
        let [path, lost_path] =
            [&format!("state/{lost_name}"), "lost"].map(|it| fixture.get_path(it));
        fs::rename(&path, &lost_path).unwrap();
        restart_prover(&mut fixture, true).await;
        fixture.prove_period(1).await.unwrap();
        assert_eq!(fixture.prover.metrics.hashed_bytes.get(), 0, "without {lost_name}");
        fs::rename(lost_path, path.with_extension("restored")).unwrap();
        while fs::rename(path.with_extension("restored"), &path).is_err() {
            drop(fs::remove_dir_all(&path));
        }
    }
}

/// The other files have the fingerprint of the slot's file, as disk images can.
#[tokio::test]
async fn files_with_an_equal_fingerprint_do_not_displace_the_proved_one() {
    let fixture = Fixture::restart_after_proof(ProofScheme::Compact, LARGE_BYTES).await;
    let path = fixture.get_path("slots/image");
    fs::rename(fixture.get_path("slots/7"), &path).unwrap();
    fixture.prove_period(1).await.unwrap();
    let mut index = fixture.prover.index.lock();
    for name in 0..60 {
        index
            .insert_path(fixture.get_key(), &fixture.get_path(&format!("slots/{name}.img")).into());
    }
    assert!(index.list_candidates(SLOT, fixture.get_key()).contains(&path.into()));
}

#[tokio::test]
async fn damaged_file_is_hashed_only_after_the_search_for_a_copy() {
    let fixture = Fixture::restart_after_proof(ProofScheme::Merkle, LARGE_BYTES).await;
    fs::write(fixture.get_path("slots/7"), vec![0; LARGE_BYTES]).unwrap();
    let started_at = std::time::Instant::now();
    let wait_for_hash = async {
        wait_until(|| fixture.prover.metrics.hashed_bytes.get() > 0).await;
        assert!(started_at.elapsed() >= Duration::from_secs(1));
    };
    let (result, ()) = tokio::join!(fixture.prove_period(1), wait_for_hash);
    assert!(result.unwrap_err().contains("the file has digest"));
}

#[tokio::test]
async fn repeated_hashes_of_a_wrong_file_do_not_delay_the_hash_of_its_correction() {
    for is_readable in [true, false] {
        check_hash_of_correction(is_readable).await;
    }
}

async fn check_hash_of_correction(is_readable: bool) {
    let fixture = Fixture::new(ProofScheme::Compact, 50_000);
    let (prover, path) = (&fixture.prover, Arc::<Path>::from(fixture.get_path("slots/copy")));
    let write_version = |contents: &[u8]| {
        fs::write(fixture.get_path("new"), contents).unwrap();
        fs::rename(fixture.get_path("new"), &path).unwrap();
        FileVersion::from(&path.metadata().unwrap())
    };
    let (version, mut now) = (write_version(&[0; 50_000]), std::time::Instant::now());
    if !is_readable {
        fs::remove_file(&path).unwrap();
    }
    for _ in 0..6 {
        now += std::time::Duration::from_secs(3600);
        assert!(prover.hashes.lock().try_start(&path, version, now));
        let job = (crate::jobs::HashFile(ProofScheme::Compact, CommitmentKind::Keyed), 50_000);
        prover
            .hash_file(&path, job, Demand::new(Class::Background, Round::MAX), None, || true)
            .await;
    }
    let version = write_version(&fixture.contents);
    assert!(!prover.hashes.lock().try_start(&path, version, now));
    assert!(prover.hashes.lock().try_start(
        &path,
        version,
        now + std::time::Duration::from_secs(60)
    ));
}

/// The intact copy has timed out too, as it does while its disk spins up.
#[tokio::test]
async fn worker_that_cannot_be_killed_in_one_copy_blocks_no_other_copy() {
    for is_intact_copy_earlier in [false, true] {
        let fixture = Fixture::new(ProofScheme::Merkle, 50_000);
        let [intact, dead] = ["slots/7", "dead-disk/7"].map(|name| fixture.get_path(name).into());
        for path in [&intact, &dead] {
            fixture.prover.index.lock().insert_path(fixture.get_key(), path);
        }
        let scheduler = &fixture.prover.scheduler;
        if is_intact_copy_earlier {
            scheduler.simulate_timeout(&intact);
        }
        let _worker = scheduler.simulate_timeout(&dead);
        scheduler.delay_probes(&dead);
        scheduler.simulate_timeout(&intact);
        let result = tokio::time::timeout(Duration::from_secs(120), fixture.prove_period(0)).await;
        assert_eq!(result, Ok(Ok(())));
    }
}

/// The file on the dead mount has had no call, so nothing marks it as hung.
#[tokio::test]
async fn mount_that_gets_no_worker_keeps_no_request_from_a_copy() {
    for is_copy_known in [true, false] {
        let fixture = Fixture::new(ProofScheme::Merkle, 50_000);
        let names = ["slots/7", "dead-disk/7"].into_iter().skip(usize::from(!is_copy_known));
        for name in names {
            fixture
                .prover
                .index
                .lock()
                .insert_path(fixture.get_key(), &fixture.get_path(name).into());
        }
        fixture.prover.scheduler.simulate_dead_volume(&fixture.get_path("dead-disk"), 16);
        let result = tokio::time::timeout(Duration::from_secs(120), fixture.prove_period(0)).await;
        assert_eq!(result, Ok(Ok(())));
    }
}

/// The copy has a worker that exits only after the request has passed it over once.
#[tokio::test]
async fn copy_that_timed_out_is_retried_beside_a_mount_that_gets_no_worker() {
    // The search skips a cataloged file that hangs, so only the request itself can return to it.
    let fixture = Fixture::restart_after_proof(ProofScheme::Merkle, 50_000).await;
    fixture.prover.read_catalog().await;
    let [copy, dead] = ["slots/7", "dead-disk/7"].map(|name| fixture.get_path(name).into());
    for path in [&copy, &dead] {
        fixture.prover.index.lock().insert_path(fixture.get_key(), path);
    }
    fixture.prover.index.lock().insert_name(SLOT, &copy);
    let scheduler = &fixture.prover.scheduler;
    scheduler.simulate_dead_volume(&fixture.get_path("dead-disk"), 16);
    let worker = scheduler.simulate_timeout(&copy);
    scheduler.delay_probes(&copy);
    let mut proof = Box::pin(fixture.prove_period(0));
    assert!(tokio::time::timeout(Duration::from_secs(5), &mut proof).await.is_err());
    drop(worker);
    assert_eq!(tokio::time::timeout(Duration::from_secs(120), proof).await, Ok(Ok(())));
}

#[tokio::test]
async fn worker_that_cannot_be_killed_does_not_block_its_path() {
    let fixture = Fixture::restart_after_proof(ProofScheme::Compact, 50_000).await;
    let _worker = fixture.prover.scheduler.simulate_timeout(&fixture.get_path("slots/7").into());
    let result = tokio::time::timeout(Duration::from_secs(120), fixture.prove_period(1)).await;
    assert_eq!(result, Ok(Ok(())));
}

#[tokio::test]
async fn compact_index_that_exceeds_the_write_queue_is_stored() {
    let fixture = Fixture::new(ProofScheme::Compact, LARGE_BYTES);
    fixture.prover.write_permits.forget_permits(MAX_QUEUED_WRITE_BYTES);
    fixture.build_evidence(0, true).await.unwrap();
    wait_until(|| fixture.get_tree_path().exists()).await;
}

#[tokio::test]
async fn damaged_tree_or_summary_costs_no_hash_after_a_restart() {
    let damages: [fn(&mut Vec<u8>); 4] =
        [Vec::clear, |bytes| bytes.fill(0), |bytes| bytes[40] ^= 1, |bytes| bytes.truncate(100)];
    for (scheme, damage) in
        SCHEMES.into_iter().flat_map(|scheme| damages.map(|damage| (scheme, damage)))
    {
        for is_tree in [true, false] {
            let fixture = Fixture::restart_after_proof(scheme, LARGE_BYTES).await;
            fixture.block_rebuilds();
            let path = if is_tree {
                fixture.get_tree_path()
            } else {
                fixture.get_store().get_summary_path(fixture.get_key())
            };
            let mut bytes = fs::read(&path).unwrap();
            damage(&mut bytes);
            fs::write(&path, bytes).unwrap();
            assert_eq!(fixture.prove_period(1).await, Ok(()));
            assert_eq!(fixture.prover.metrics.hashed_bytes.get(), 0);
        }
    }
}

#[tokio::test]
async fn large_compact_file_has_a_small_summary_that_replaces_its_index() {
    check_summary_replaces_index(CommitmentKind::Keyed, 70_000_000, 33_000).await;
}

#[tokio::test]
async fn large_file_with_a_tuple_tree_has_a_small_summary_that_replaces_its_index() {
    check_summary_replaces_index(CommitmentKind::Tuple, 42_000_000, 74_000).await;
}

async fn check_summary_replaces_index(kind: CommitmentKind, size_bytes: usize, max_bytes: u64) {
    let fixture =
        Fixture::with_kind(ProofScheme::Compact, kind, size_bytes).prove_and_restart().await;
    let summary_path = fixture.get_store().get_summary_path(fixture.get_key());
    assert!(fs::metadata(summary_path).unwrap().len() < max_bytes);
    let index = fs::read(fixture.get_tree_path()).unwrap();
    fixture.block_rebuilds();
    fs::remove_file(fixture.get_tree_path()).unwrap();
    assert_eq!(fixture.prove_period(1).await, Ok(()));

    fixture.wait_for_writes().await;
    fs::remove_dir_all(fixture.get_path("state")).unwrap();
    assert_eq!(fixture.prove_period(2).await, Ok(()));
    assert_eq!(fixture.prover.metrics.hashed_bytes.get(), 0);
    fs::create_dir_all(fixture.get_path("state")).unwrap();
    fixture.prover.rebuild_permits.add_permits(1);
    wait_until(|| fs::read(fixture.get_tree_path()).is_ok_and(|bytes| bytes == index)).await;
}

#[tokio::test]
async fn acceptance_needs_the_whole_file_and_the_whole_commitment() {
    for (scheme, size_bytes) in
        SCHEMES.into_iter().flat_map(|scheme| [(scheme, 50_000), (scheme, LARGE_BYTES)])
    {
        let mut fixture = Fixture::restart_after_proof(scheme, size_bytes).await;
        if scheme.0 == ProofScheme::Compact {
            fixture.content.commitment.0[31] ^= 1;
            assert!(
                fixture
                    .build_evidence(0, true)
                    .await
                    .unwrap_err()
                    .contains("the file has commitment")
            );
            fixture.content.commitment.0[31] ^= 1;
        }
        fixture.contents[size_bytes / 2] ^= 1;
        fs::write(fixture.get_path("slots/7"), &fixture.contents).unwrap();
        assert!(fixture.build_evidence(0, true).await.unwrap_err().contains("the file has digest"));
    }
}

/// Returns the bytes that are hashed for a proof after the state directory has become unusable.
async fn prove_without_state(mut fixture: Fixture, has_summary_memory: bool) -> u64 {
    restart_prover(&mut fixture, has_summary_memory).await;
    prove_after_state_loss(fixture).await
}

async fn restart_prover(fixture: &mut Fixture, has_summary_memory: bool) {
    fixture.prover = start_prover(&fixture.directory, &fixture.parameters);
    fixture.block_rebuilds();
    if !has_summary_memory {
        // The summaries of 11,000 other files take it, and this file is proved once.
        fixture.prover.summary_permits.forget_permits(MAX_SUMMARY_BYTES);
        fixture.prove_period(1).await.unwrap();
    }
}

async fn prove_after_state_loss(fixture: Fixture) -> u64 {
    fs::rename(fixture.get_path("state"), fixture.get_path("lost")).unwrap();
    fixture.prove_period(2).await.unwrap();
    fixture.prover.metrics.hashed_bytes.get()
}

#[tokio::test]
async fn proof_needs_no_full_hash_without_the_state_directory() {
    for (scheme, has_summary_memory) in SCHEMES.into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let fixture = Fixture::restart_after_proof(scheme, LARGE_BYTES).await;
        // Neither the catalog nor a name leads to the file then.
        if has_summary_memory {
            fs::rename(fixture.get_path("slots/7"), fixture.get_path("slots/renamed")).unwrap();
        }
        assert_eq!(prove_without_state(fixture, has_summary_memory).await, 0);
    }
}

#[tokio::test]
async fn summary_copy_is_private_and_is_restored_until_its_content_is_obsolete() {
    let fixture = Fixture::restart_after_proof(ProofScheme::Compact, LARGE_BYTES).await;
    let store = TreeStore::new(&fixture.get_path("slots").join(COPY_DIRECTORY));
    let (path, key) = (store.get_summary_path(fixture.get_key()), fixture.get_key());
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, SECRET_FILE_MODE);
    for period in 1..3 {
        fs::write(&path, "damaged").unwrap();
        fixture.prover.open_period([OwedSlot { slot: SLOT, content: fixture.content }].into());
        fixture.prove_period(period).await.unwrap();
        fixture.wait_for_stored_state().await;
        assert!(store.read_summary(key).is_ok());
    }
    fixture.prover.remove_keys(&[key].into());
    wait_until(|| !path.exists()).await;
}

#[tokio::test]
async fn summary_of_a_read_only_slot_directory_is_copied_to_another() {
    for has_summary_memory in [true, false] {
        let mut fixture = Fixture::new(ProofScheme::Compact, LARGE_BYTES);
        fs::write(fixture.get_path("slots").join(COPY_DIRECTORY), "not a directory").unwrap();
        fs::create_dir(fixture.get_path("other-slots")).unwrap();
        fixture.prover = start_prover(&fixture.directory, &fixture.parameters);
        fixture.prove_period(0).await.unwrap();
        fixture.wait_for_stored_state().await;
        assert_eq!(prove_without_state(fixture, has_summary_memory).await, 0);
    }
}

#[tokio::test]
async fn file_without_room_for_its_summary_anywhere_is_proved_from_a_coarse_one() {
    let cases = [(SCHEMES[0], LARGE_BYTES), (SCHEMES[2], 40_000_001), (TUPLES, 40_000_001)];
    for (scheme, size_bytes) in cases {
        let mut fixture = Fixture::new(scheme, size_bytes);
        fs::write(fixture.get_path("slots").join(COPY_DIRECTORY), "not a directory").unwrap();
        fixture.prove_period(0).await.unwrap();
        fixture.wait_for_stored_state().await;
        restart_prover(&mut fixture, false).await;
        // The background check of the copies makes the coarse summary.
        fixture.wait_for_stored_state().await;
        assert_eq!(prove_after_state_loss(fixture).await, 0);
    }
}

#[tokio::test]
async fn damaged_summary_copy_hides_no_intact_one() {
    for damaged_name in ["slots", "other-slots"] {
        let fixture = Fixture::restart_after_proof(ProofScheme::Compact, LARGE_BYTES).await;
        let get_copy_path = |name| {
            let store = TreeStore::new(&fixture.get_path(name).join(COPY_DIRECTORY));
            store.get_summary_path(fixture.get_key())
        };
        fs::create_dir_all(get_copy_path("other-slots").parent().unwrap()).unwrap();
        fs::copy(get_copy_path("slots"), get_copy_path("other-slots")).unwrap();
        fs::write(get_copy_path(damaged_name), "damaged").unwrap();
        fs::rename(fixture.get_path("slots/7"), fixture.get_path("slots/renamed")).unwrap();
        assert_eq!(prove_without_state(fixture, true).await, 0);
    }
}

#[tokio::test]
async fn content_without_a_summary_costs_no_job_per_slot_directory() {
    let directory = TempDir::new().unwrap();
    let roots = Vec::from_iter((0..36).map(|name| directory.path().join(format!("disk-{name}"))));
    let scheduler = start_scheduler(&roots);
    let state = StateDirectory::new_unlocked(&scheduler, directory.path());
    let (get_parameters, metrics) = (Box::new(Parameters::default), Metrics::default());
    let prover = Prover::start(scheduler.clone(), roots, state, get_parameters, metrics).unwrap();
    for index in 0..100 {
        let content = SlotContent { commitment: Digest([index; 32]), size_bytes: 1 << 30 };
        let obligation = Obligation::Proof { slot: SLOT, period: 0 };
        let statement = Statement::new(obligation, Digest::default(), content, ProofScheme::Merkle);
        let (key, deadline_round) = (ContentKey(content.commitment), Round(1));
        let request = Request {
            slot: SLOT,
            statement,
            key,
            deadline_round,
            is_acceptance: false,
            is_download: false,
        };
        assert!(prover.load_summary(&request).await.is_none());
    }
    assert!(scheduler.count_queued_jobs() <= 100 + 36, "{} jobs", scheduler.count_queued_jobs());
}

/// No directory is writable, and only a hash of the whole file yields the nodes of an opening. With
/// `has_summary_memory` the state is lost at a restart, and otherwise while the coarse summary is made.
#[tokio::test]
async fn file_without_any_stored_tree_is_hashed_at_most_once() {
    use {CommitmentKind::*, ProofScheme::*};
    let cases = [
        (Compact, Keyed, 2, true),
        (Compact, Tuple, TUPLE_PASSES, true),
        (Merkle, Keyed, 1, false),
    ];
    for (scheme, kind, pass_count, has_summary_memory) in cases {
        let mut fixture = Fixture::with_kind(scheme, kind, LARGE_BYTES);
        fs::write(fixture.get_path("slots").join(COPY_DIRECTORY), "not a directory").unwrap();
        fixture.prove_period(0).await.unwrap();
        fixture.wait_for_stored_state().await;
        restart_prover(&mut fixture, has_summary_memory).await;
        fs::rename(fixture.get_path("state"), fixture.get_path("lost")).unwrap();
        fs::write(fixture.get_path("state"), "not a directory").unwrap();
        for period in 2..6 {
            fixture.prove_period(period).await.unwrap();
            wait_until(|| fixture.prover.summary_copies[0].is_idle()).await;
        }
        let hashed_bytes = fixture.prover.metrics.hashed_bytes.get();
        assert!(hashed_bytes <= pass_count * LARGE_BYTES as u64, "{hashed_bytes} bytes");
    }
}

#[tokio::test]
async fn volume_of_a_cataloged_file_has_its_share_before_its_first_job() {
    let fixture = Fixture::restart_after_proof(ProofScheme::Merkle, 1).await;
    let has_volume = || fixture.prover.scheduler.has_volume(&fixture.get_path("slots/7"));
    assert!(!has_volume());
    fixture.prover.read_catalog().await;
    assert!(has_volume());
}

#[tokio::test]
async fn catalog_lock_is_readable_and_writable() {
    let fixture = Fixture::new(ProofScheme::Merkle, 1);
    let catalog = Catalog::new(&fixture.get_path("state"));
    let flags = rustix::fs::fcntl_getfl(catalog.open_lock_file().unwrap()).unwrap();
    assert!(flags.contains(rustix::fs::OFlags::RDWR));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn damaged_tree_of_a_small_file_is_rebuilt(
        scheme in prop::sample::select(&SCHEMES[..]),
        tree in prop::collection::vec(any::<u8>(), 0..5000),
    ) {
        tokio::runtime::Runtime::new()?.block_on(async {
            let fixture = Fixture::new(scheme, 10_000);
            fs::write(fixture.get_tree_path(), &tree).unwrap();
            assert_eq!(fixture.prove_period(0).await, Ok(()));
            wait_until(|| fs::read(fixture.get_tree_path()).unwrap() != tree).await;
        });
    }
}
