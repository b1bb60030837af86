use proofledger_types::{Digest, Obligation, Period, SlotContent};
use proptest::prelude::*;
use tempfile::TempDir;

use super::*;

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
        let trees = TreeCache::open(directory.path()).unwrap();
        let files = SlotFiles::new(&parameters, directory.path().to_owned(), trees);
        let contents: Vec<_> = (0..size_bytes).map(|index| (index % 251) as u8).collect();
        fs::write(directory.path().join("7"), &contents).unwrap();
        Self { directory, parameters, files, contents }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Returns the failure message, or panics if the evidence would not count.
    fn prove_period(&self, period: Period) -> Result<(), String> {
        let content = SlotContent {
            commitment: Digest::hash_bytes(&self.contents),
            size_bytes: self.contents.len() as u64,
        };
        let obligation = Obligation::Proof { slot: SLOT, period };
        let statement = Statement { obligation, seed: Digest([1; 32]), content };
        match self.files.build_evidence(ProviderId(0), SLOT, &statement) {
            Ok(evidence) => assert!(statement.verify_evidence(&self.parameters, &evidence)),
            Err(EvidenceError::Failed(message)) => return Err(message),
            Err(EvidenceError::Declined) => panic!("a declined obligation is never retried"),
        }
        Ok(())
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
fn tree_is_removed_only_when_its_slot_is_neither_owed_nor_stored() {
    let fixture = Fixture::new(ProofScheme::Merkle, 5000);
    let tree_path = fixture.get_path("trees-v1/7");
    fixture.prove_period(0).unwrap();
    fixture.files.remove_obsolete_trees(&[]).unwrap();
    fs::remove_file(fixture.get_path("7")).unwrap();
    let content = SlotContent { commitment: Digest::default(), size_bytes: 5000 };
    fixture.files.remove_obsolete_trees(&[OwedSlot { slot: SLOT, content }]).unwrap();
    assert!(tree_path.exists());
    fixture.files.remove_obsolete_trees(&[]).unwrap();
    assert!(!tree_path.exists());
}

proptest! {
    #[test]
    fn damaged_tree_is_rebuilt(tree in prop::collection::vec(any::<u8>(), 0..5000)) {
        let fixture = Fixture::new(ProofScheme::Merkle, 10_000);
        fs::write(fixture.get_path("trees-v1/7"), tree).unwrap();
        prop_assert_eq!(fixture.prove_period(0), Ok(()));
    }
}
