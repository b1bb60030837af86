//! The `token` and `merkle` schemes.

use std::io::Cursor;

use proofledger_types::*;

use crate::fixtures::*;

fn list_other_statements(statement: Statement) -> [Statement; 4] {
    let content = SlotContent { commitment: Digest([9; 32]), ..statement.content };
    [
        Statement { seed: Digest([9; 32]), ..statement },
        Statement { obligation: Obligation::Proof { slot: SlotId(3), period: 3 }, ..statement },
        Statement { obligation: Obligation::Response { challenge: ChallengeId(3) }, ..statement },
        Statement { content, ..statement },
    ]
}

#[test]
fn evidence_is_bound_to_its_statement_and_scheme() {
    let parameters = build_merkle_parameters(8);
    let file = build_file(100_000);
    let statement = build_statement(&file);
    let token = Evidence::Token(statement.compute_token());
    let openings = open_file(&statement, &parameters, &file);
    let token_statement = Statement { scheme: ProofScheme::Token, ..statement };
    assert!(!statement.verify_evidence(&parameters, &token));
    assert!(!token_statement.verify_evidence(&parameters, &openings));
    for (statement, evidence) in [(token_statement, token), (statement, openings)] {
        assert!(statement.verify_evidence(&parameters, &evidence));
        for other in list_other_statements(statement) {
            assert!(!other.verify_evidence(&parameters, &evidence), "{other:?}");
        }
    }
}

#[test]
fn merkle_evidence_is_exact_at_every_file_size() {
    let parameters = build_merkle_parameters(8);
    let edits: [fn(&mut Vec<ChunkOpening>); 7] = [
        |openings| *openings[7].0.last_mut().unwrap() ^= 1,
        |openings| openings[3].0[0] ^= 1,
        |openings| openings[0].0.push(0),
        |openings| _ = openings[0].0.pop(),
        |openings| openings[0].0.clear(),
        |openings| openings.truncate(7),
        |openings| openings.push(openings[0].clone()),
    ];
    for size_bytes in [0, 1, 1023, 1024, 1025, 2048, 3073, 65_536, 1_000_003, 5 << 20] {
        let file = build_file(size_bytes);
        let statement = build_statement(&file);
        let evidence = open_file(&statement, &parameters, &file);
        assert!(statement.verify_evidence(&parameters, &evidence), "size {size_bytes}");
        let Evidence::Merkle(openings) = evidence else { panic!("expected merkle evidence") };
        for (edit_index, edit) in edits.iter().enumerate() {
            let mut edited = openings.clone();
            edit(&mut edited);
            let is_valid = statement.verify_evidence(&parameters, &Evidence::Merkle(edited));
            assert!(!is_valid, "size {size_bytes}, edit {edit_index}");
        }
    }
}

#[test]
fn loss_of_a_tenth_is_detected_at_the_documented_rate() {
    let (parameters, mut file) = (build_merkle_parameters(8), build_file(100 * 1024));
    let (statement, (outboard, _)) = (build_statement(&file), bao::encode::outboard(&file));
    file[90 * 1024..].fill(0);
    let detections = (0..1000_u32).filter(|seed| {
        let statement = Statement { seed: Digest::hash_value("seed", seed), ..statement };
        let evidence =
            statement.open_chunks(&parameters, Cursor::new(&file), Cursor::new(&outboard));
        !statement.verify_evidence(&parameters, &evidence.unwrap())
    });
    // 1 - 0.9^8 is 57%, with a standard deviation of 1.6% over 1,000 seeds.
    assert!((520..620).contains(&detections.count()));
}

proptest::proptest! {
    #[test]
    fn arbitrary_opening_with_the_right_size_header_is_rejected(
        size_bytes in proptest::prop_oneof![0..5000_u64, u64::MAX - 2000.., 0..u64::MAX],
        bytes in proptest::collection::vec(0..=u8::MAX, 0..2000),
    ) {
        let content = SlotContent { commitment: Digest([1; 32]), size_bytes };
        let statement = Statement { content, ..build_statement(&[]) };
        let opening = ChunkOpening([&size_bytes.to_le_bytes()[..], &bytes].concat());
        let evidence = Evidence::Merkle(vec![opening]);
        assert!(!statement.verify_evidence(&build_merkle_parameters(1), &evidence));
    }
}
