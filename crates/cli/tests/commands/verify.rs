//! `verify` on authentic and altered files.

use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;
use proptest::prelude::*;
use serde_json::{Value, json};

use crate::harness::WorkingDirectory;

const SEED: TestnetSeed = TestnetSeed(1);

/// Writes genesis, and returns the evidence for `slot` in a period in which slot 1 is missing.
fn build_evidence(directory: &WorkingDirectory, slot: u32) -> Value {
    let genesis = SEED.build_genesis(Parameters::default(), &[1; 4], &Registry::default());
    files::write_json(&directory.get_path("genesis.json"), &genesis).unwrap();
    let chain = Chain::new(genesis).unwrap();
    let missing = MissingSet { slots: vec![SlotId(1)], challenges: Vec::new() };
    let mut checkpoint = Checkpoint {
        chain_id: chain.id(),
        index: 9,
        closed_period: Some(ClosedPeriod { period: 0, is_void: false, slot_count: 4 }),
        missing_proof_count: 1,
        ..Default::default()
    };
    checkpoint.missing_root = missing.build_tree(&checkpoint).root();
    let digest = checkpoint.compute_digest();
    let keys = [0, 1, 2]
        .map(|index| ValidatorKeys::from_seed(&SEED.derive_validator_seed(ValidatorIndex(index))));
    let shares = keys.each_ref().map(|keys| Vote::sign(&chain, &keys.bls_key, 9, digest).share);
    let signature = chain.aggregate_shares(&shares).unwrap();
    let certificate = Certificate { index: 9, digest, signers: Bitmap(vec![0b111]), signature };
    let obligation = Obligation::Proof { slot: SlotId(slot), period: 0 };
    let proof = VerdictProof {
        obligation,
        certified: CertifiedCheckpoint { checkpoint, successors: Vec::new(), certificate },
        chunk: VerdictChunk::Slots(missing.slots),
        path: Vec::new(),
    };
    let receipt = Receipt::sign(&chain, ValidatorIndex(2), &keys[2].signing_key, vec![obligation]);
    json!({"version": 1, "proof": proof, "receipts": [receipt]})
}

#[test]
fn every_kind_of_file_is_recognized() {
    let directory = WorkingDirectory::new();
    let evidence = build_evidence(&directory, 1);
    let (proof, receipt) = (&evidence["proof"], &evidence["receipts"][0]);
    for (name, document, expected) in [
        ("evidence", &evidence, "PROOF AGAINST validator 2"),
        ("proof", proof, "slot 1 in period 0 is MISSING"),
        ("verdict", &json!({"verdict": "missing", "proof": proof}), "is MISSING"),
        ("checkpoint", &proof["certified"], "closes period 0. Missing proofs: 1."),
        ("certificate", &proof["certified"]["certificate"], "3 of 4 validators"),
        ("receipt", receipt, "Valid receipt: validator 2"),
        ("response", &json!({"results": [], "receipt": receipt}), "Valid receipt"),
    ] {
        directory.write_file(name, document.to_string());
        directory.assert_output(&format!("verify {name}"), expected);
    }
    directory.assert_output("verify response verdict", "PROOF AGAINST validator 2");
    directory.assert_error("verify genesis.json", "expected a certificate, a verdict");
    directory.assert_error("verify proof --genesis absent.json", "set --genesis");
}

#[test]
fn receipt_for_a_counted_proof_accuses_nobody() {
    let directory = WorkingDirectory::new();
    directory.write_file("evidence", build_evidence(&directory, 2).to_string());
    let findings = directory.query_json("verify evidence");
    let kinds: Vec<_> =
        findings.as_array().unwrap().iter().map(|finding| &finding["kind"]).collect();
    assert_eq!(kinds, ["certificate", "verdict", "receipt"]);
    assert_eq!(findings[1]["verdict"], "not_missing");
}

#[test]
fn altered_files_are_refused() {
    let directory = WorkingDirectory::new();
    let evidence = build_evidence(&directory, 1);
    for (pointer, value, expected) in [
        ("/version", json!(2), "format version 2"),
        ("/proof/chunk/slots", json!([]), "Merkle path"),
        ("/proof/obligation/proof/period", json!(1), "does not decide"),
        ("/proof/certified/checkpoint/round", json!(5), "does not have the digest"),
        ("/proof/certified/certificate/signers", json!("03"), "not more than 2/3"),
        ("/proof/certified/certificate/signers", json!("0e"), "aggregate signature"),
        ("/receipts/0/validator", json!(1), "receipt signature is not valid"),
    ] {
        let mut altered = evidence.clone();
        *altered.pointer_mut(pointer).unwrap() = value;
        directory.write_file("altered", altered.to_string());
        directory.assert_error("verify altered", expected);
    }
    let altered = json!({"verdict": "not_missing", "proof": evidence["proof"]});
    directory.write_file("altered", altered.to_string());
    directory.assert_error("verify altered", "but the proof shows Missing");
}

#[test]
fn corrupted_file_is_refused_or_gives_the_same_findings() {
    let directory = WorkingDirectory::new();
    let bytes = build_evidence(&directory, 1).to_string().into_bytes();
    directory.write_file("evidence", &bytes);
    let expected = directory.run_command("verify evidence");
    proptest!(ProptestConfig::with_cases(100), |(index in 0..bytes.len(), value in b' '..=b'f')| {
        let mut corrupted = bytes.clone();
        corrupted[index] = value;
        directory.write_file("evidence", corrupted);
        if let Ok(output) = directory.try_command("verify evidence") {
            // The same chunk also proves the verdicts of the other slots.
            let names_other_slot = bytes[..index].ends_with(b"\"slot\":");
            let is_accusation = output.contains("PROOF AGAINST");
            prop_assert!(output == expected || names_other_slot && !is_accusation, "{output}");
        }
    });
}
