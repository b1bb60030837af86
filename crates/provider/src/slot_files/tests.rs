use std::path::PathBuf;

use proofledger_types::{Obligation, OwedSlot, Period, SlotContent};
use proptest::prelude::*;
use tempfile::TempDir;

use super::*;
use crate::catalog::CatalogCursor;
use crate::cleanup::remove_obsolete_state;

const SLOT: SlotId = SlotId(7);

struct Fixture {
    directory: TempDir,
    parameters: Parameters,
    files: SlotFiles,
    contents: Vec<u8>,
}

impl Fixture {
    fn new(proof_scheme: ProofScheme, size_bytes: usize) -> Self {
        let directory = TempDir::new().unwrap();
        let parameters = Parameters { proof_scheme, ..Default::default() };
        let files = SlotFiles::new(&parameters, directory.path(), Metrics::default());
        fs::create_dir(directory.path().join("trees-v1")).unwrap();
        let contents: Vec<_> = (0..size_bytes).map(|index| (index % 251) as u8).collect();
        fs::write(directory.path().join("7"), &contents).unwrap();
        Self { directory, parameters, files, contents }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn get_content(&self) -> SlotContent {
        let commitment = Digest::hash_bytes(&self.contents);
        SlotContent { commitment, size_bytes: self.contents.len() as u64 }
    }

    fn get_tree_path(&self) -> PathBuf {
        self.files.trees.get_path(TreeName::Commitment(self.get_content().commitment))
    }

    /// Returns whether there is evidence, or the failure message. Panics if it would not count.
    fn sample_file(&self, period: Period, class: TaskClass) -> Result<bool, String> {
        let obligation = Obligation::Proof { slot: SLOT, period };
        let statement = Statement::new(
            obligation,
            Digest([1; 32]),
            self.get_content(),
            self.parameters.proof_scheme,
        );
        let path = self.get_path("7").into();
        let result = self.files.sample_file(&path, SLOT, &statement, class, &IoTimer::default());
        let evidence = result.map_err(|error| error.to_string())?;
        assert!(
            evidence.iter().all(|evidence| statement.verify_evidence(&self.parameters, evidence))
        );
        Ok(evidence.is_some())
    }

    fn prove_period(&self, period: Period) -> Result<(), String> {
        self.sample_file(period, TaskClass::Long).map(|has_evidence| assert!(has_evidence))
    }
}

#[test]
fn files_of_every_size_are_proved_under_both_schemes() {
    for proof_scheme in [ProofScheme::Merkle, ProofScheme::Token] {
        for size_bytes in [0, 1, 1024, 1025, 300_000] {
            let fixture = Fixture::new(proof_scheme, size_bytes);
            assert_eq!((0..3).try_for_each(|period| fixture.prove_period(period)), Ok(()));
        }
    }
}

#[test]
fn cached_tree_does_not_hide_a_lost_file() {
    for proof_scheme in [ProofScheme::Merkle, ProofScheme::Token] {
        let fixture = Fixture::new(proof_scheme, 50_000);
        let path = fixture.get_path("7");
        fixture.prove_period(0).unwrap();

        fs::write(&path, vec![0; 50_000]).unwrap();
        assert!(fixture.prove_period(0).unwrap_err().contains("the file has digest"));
        fs::write(&path, "short").unwrap();
        assert!(fixture.prove_period(0).unwrap_err().contains("5 bytes, expected 50000"));
        fs::remove_file(&path).unwrap();
        assert!(fixture.prove_period(0).unwrap_err().contains("No such file"));

        fs::write(&path, &fixture.contents).unwrap();
        assert_eq!(fixture.prove_period(0), Ok(()));
    }
}

#[test]
fn partial_loss_is_detected_at_the_documented_rate() {
    let fixture = Fixture::new(ProofScheme::Merkle, 100 * 1024);
    fixture.prove_period(0).unwrap();
    let mut damaged = fixture.contents.clone();
    damaged[..10 * 1024].fill(0);
    fs::write(fixture.get_path("7"), damaged).unwrap();

    let failure_count = (0..1000).filter(|&period| fixture.prove_period(period).is_err()).count();
    // 1 - 0.9^8 is 57%, and three standard deviations are 47.
    assert!((523..=617).contains(&failure_count), "{failure_count} failures");
}

#[test]
fn tree_is_removed_only_when_its_content_is_neither_owed_nor_stored() {
    let fixture = Fixture::new(ProofScheme::Merkle, 5000);
    fixture.prove_period(0).unwrap();
    let tree_paths = [fixture.get_tree_path(), fixture.get_path("trees-v1/7")];
    fs::copy(&tree_paths[0], &tree_paths[1]).unwrap();
    let count_after_cleanup = |owed_slots: &[OwedSlot]| {
        remove_obsolete_state(&fixture.files, &[fixture.get_path("")], owed_slots).unwrap();
        let records = fixture.files.catalog.read_records(&mut CatalogCursor::default()).unwrap();
        (tree_paths.iter().filter(|path| path.exists()).count(), records.len())
    };
    assert_eq!(count_after_cleanup(&[]), (2, 1));
    fs::remove_file(fixture.get_path("7")).unwrap();
    assert_eq!(
        count_after_cleanup(&[OwedSlot { slot: SLOT, content: fixture.get_content() }]),
        (2, 1)
    );
    assert_eq!(count_after_cleanup(&[]), (0, 0));
}

#[test]
fn tree_that_is_named_by_slot_is_still_used() {
    let fixture = Fixture::new(ProofScheme::Merkle, 50_000);
    fs::write(fixture.get_path("trees-v1/7"), bao::encode::outboard(&fixture.contents).0).unwrap();
    fixture.prove_period(0).unwrap();
    assert_eq!(fixture.files.metrics.hashed_bytes.get(), 0);
}

#[test]
fn deleted_tree_cache_is_rebuilt_and_an_unwritable_one_costs_no_proof() {
    let fixture = Fixture::new(ProofScheme::Merkle, 50_000);
    fs::remove_dir_all(fixture.get_path("trees-v1")).unwrap();
    fixture.prove_period(0).unwrap();
    assert!(fixture.get_tree_path().exists());

    fs::remove_dir_all(fixture.get_path("trees-v1")).unwrap();
    fs::write(fixture.get_path("trees-v1"), "not a directory").unwrap();
    fixture.prove_period(1).unwrap();
    assert_eq!(fixture.files.metrics.state_errors.get(), 1);
}

#[test]
fn only_a_long_task_hashes_a_large_file() {
    let fixture = Fixture::new(ProofScheme::Merkle, MAX_SHORT_READ_BYTES as usize + 1);
    let classes = [TaskClass::Short, TaskClass::Long, TaskClass::Short];
    assert_eq!(classes.map(|class| fixture.sample_file(0, class).unwrap()), [false, true, true]);
}

#[test]
fn large_file_is_hashed_once_without_a_state_directory_and_gets_its_tree_later() {
    let fixture = Fixture::new(ProofScheme::Merkle, 3_000_000);
    fs::remove_dir_all(fixture.get_path("trees-v1")).unwrap();
    fs::write(fixture.get_path("trees-v1"), "not a directory").unwrap();
    (0..5).for_each(|period| fixture.prove_period(period).unwrap());
    assert_eq!(fixture.files.metrics.hashed_bytes.get(), 3_000_000);

    fs::remove_file(fixture.get_path("trees-v1")).unwrap();
    assert!((0..6000).any(|period| {
        fixture
            .files
            .summaries
            .open_period(&[OwedSlot { slot: SLOT, content: fixture.get_content() }]);
        fixture.prove_period(period).unwrap();
        std::thread::sleep(Duration::from_millis(10));
        fixture.get_tree_path().exists()
    }));
}

proptest! {
    #[test]
    fn damaged_tree_is_rebuilt(tree in prop::collection::vec(any::<u8>(), 0..5000)) {
        let fixture = Fixture::new(ProofScheme::Merkle, 10_000);
        fs::write(fixture.get_tree_path(), tree).unwrap();
        prop_assert_eq!(fixture.prove_period(0), Ok(()));
    }
}
