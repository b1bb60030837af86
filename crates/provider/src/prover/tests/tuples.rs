//! One file with slots of several kinds of commitment.

use super::*;

/// Returns a fixture for the keyed commitment of a file, and the file's tuple content.
fn create_keyed_fixture() -> (Fixture, SlotContent) {
    let fixture = Fixture::with_kind(ProofScheme::Compact, CommitmentKind::Keyed, LARGE_BYTES);
    let tuple = ProofScheme::Compact
        .compute_content_and_header(CommitmentKind::Tuple, Cursor::new(&fixture.contents))
        .unwrap()
        .0;
    assert_ne!(tuple, fixture.content);
    (fixture, tuple)
}

fn count_passes(fixture: &Fixture) -> u64 {
    fixture.prover.metrics.hashed_bytes.get() / LARGE_BYTES as u64
}

#[tokio::test]
async fn offer_adds_the_tuple_tree_to_that_of_a_keyed_slot() {
    let (mut fixture, tuple) = create_keyed_fixture();
    let keyed = fixture.content;
    fixture.prove_period(0).await.unwrap();
    fixture.wait_for_stored_state().await;
    assert_eq!(count_passes(&fixture), 2);
    fixture.content = tuple;
    fixture.build_evidence(0, true).await.unwrap();
    fixture.wait_for_stored_state().await;
    assert_eq!(count_passes(&fixture), TUPLE_PASSES);

    // The copy in the slot directory has the tuple tree too.
    fs::remove_dir_all(fixture.get_path("state")).unwrap();
    restart_prover(&mut fixture, true).await;
    for content in [keyed, tuple] {
        fixture.content = content;
        fixture.prove_period(1).await.unwrap();
    }
    assert_eq!(count_passes(&fixture), 0);
}

/// An acceptance hashes a file again after any change of its metadata, and needs no tuple tree for that.
#[tokio::test]
async fn later_hash_keeps_the_tuple_tree() {
    for has_tree in [true, false] {
        let mut fixture = Fixture::restart_after_proof(TUPLES, LARGE_BYTES).await;
        fixture.block_rebuilds();
        if !has_tree {
            fs::remove_file(fixture.get_tree_path()).unwrap();
        }
        fs::write(fixture.get_path("copy"), &fixture.contents).unwrap();
        fs::rename(fixture.get_path("copy"), fixture.get_path("slots/7")).unwrap();
        fixture.build_evidence(1, true).await.unwrap();
        fixture.wait_for_stored_state().await;
        assert_eq!(count_passes(&fixture), 2);

        let store = fixture.get_store();
        assert!(store.read_summary(fixture.get_key()).unwrap().matches_content(fixture.content));
        assert!(store.read_header(fixture.get_key()).unwrap().has_tuple_tree());
        restart_prover(&mut fixture, true).await;
        fixture.prove_period(2).await.unwrap();
        assert_eq!(count_passes(&fixture), 0);
    }
}

#[tokio::test]
async fn wrong_commitment_with_the_salt_of_a_file_builds_its_tuple_tree_once() {
    let (mut fixture, tuple) = create_keyed_fixture();
    fixture.content.commitment.0[31] ^= 1;
    for period in 0..3 {
        let message = fixture.build_evidence(period, true).await.unwrap_err();
        assert!(message.contains(&format!("has commitment {}", tuple.commitment)), "{message}");
    }
    assert!((TUPLE_PASSES..2 * TUPLE_PASSES - 2).contains(&count_passes(&fixture)));
}
