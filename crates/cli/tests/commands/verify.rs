//! `verify` on authentic and altered files.

mod generations;
#[path = "../../../types/tests/types/histories.rs"]
mod histories;

use std::sync::LazyLock;

use proofledger_types::*;
use proptest::prelude::*;
use serde_json::{Value, json};

use self::histories::{build_chain, derive_keys};
use crate::harness::{WorkingDirectory, assert_contains};

/// A chain whose formats state no incarnation.
static CHAIN: LazyLock<Chain> = LazyLock::new(|| build_chain(4));

/// Checks the exit code of `verify arguments`, and that either of its outputs contains `expected`.
#[track_caller]
/// Arguments with `--strict` must give the same exit code without it. The others get `--lenient`.
fn assert_verification(
    directory: &WorkingDirectory,
    arguments: &str,
    exit_code: i32,
    expected: &str,
) {
    let option = if arguments.contains("--strict") { "" } else { "--lenient" };
    let output = directory.build_command(&format!("verify {option} {arguments}")).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(exit_code), "verify {arguments}: {text}");
    if option.is_empty() {
        let command = format!("verify {}", arguments.replace("--strict", ""));
        let status = directory.build_command(&command).output().unwrap().status;
        assert_eq!(status.code(), Some(exit_code), "{command}");
    }
    assert_contains(&text, expected);
}

/// Makes `checkpoint` close period 0 with slot 1 missing, and returns the proof for `slot`.
fn build_missing_proof(
    mut checkpoint: Checkpoint,
    slot: u32,
    certify: impl FnOnce(Checkpoint) -> CertifiedCheckpoint,
) -> VerdictProof {
    let missing = MissingSet { slots: vec![SlotId(1)], challenges: Vec::new() };
    checkpoint.closed_period = Some(ClosedPeriod { period: 0, is_void: false, slot_count: 4 });
    checkpoint.missing_proof_count = 1;
    checkpoint.missing_root = missing.build_tree(&checkpoint).root();
    VerdictProof {
        obligation: Obligation::Proof { slot: SlotId(slot), period: 0 },
        certified: certify(checkpoint),
        chunk: VerdictChunk::Slots(missing.slots),
        details: None,
        path: Vec::new(),
    }
}

/// Signs the last of `checkpoints` with the validators in the bitmap `signers`.
fn certify_checkpoints(checkpoints: &[Checkpoint], signers: u8) -> CertifiedCheckpoint {
    let (last, signers) = (checkpoints.last().unwrap(), Bitmap(vec![signers]));
    let (index, digest) = (last.index, last.compute_digest());
    let sign_share = |signer| {
        Vote::sign(CHAIN.genesis_epoch(), &derive_keys(signer as u16).bls_key, index, digest).share
    };
    let shares: Vec<_> = signers.iter_ones().map(sign_share).collect();
    let signature = CHAIN.genesis_epoch().aggregate_shares(&shares).unwrap();
    CertifiedCheckpoint {
        checkpoint: checkpoints[0].clone(),
        successors: checkpoints[1..].to_vec(),
        certificate: Certificate { index, digest, signers, signature },
    }
}

/// Returns checkpoints 1 to 6 of a history in which checkpoint `closing_index` closes period 0.
fn build_history(closing_index: u64) -> Vec<Checkpoint> {
    let mut previous_digest = CHAIN.id();
    let closed_period = ClosedPeriod { period: 0, is_void: false, slot_count: 4 };
    let build_checkpoint = |index| {
        let checkpoint = Checkpoint {
            chain_id: CHAIN.id(),
            index,
            previous_digest,
            period: (index >= closing_index).into(),
            closed_period: (index == closing_index).then_some(closed_period),
            ..Default::default()
        };
        previous_digest = checkpoint.compute_digest();
        checkpoint
    };
    CheckpointIndex::iter(1..=6).map(build_checkpoint).collect()
}

/// Writes genesis, and returns the evidence for `slot` in a period in which slot 1 is missing.
fn build_evidence(directory: &WorkingDirectory, slot: u32) -> Value {
    build_extended_evidence(directory, slot, None)
}

fn build_extended_evidence(
    directory: &WorkingDirectory,
    slot: u32,
    extension: Option<CheckpointExtension>,
) -> Value {
    let chain = &*CHAIN;
    files::write_json(&directory.get_path("genesis.json"), chain.genesis()).unwrap();
    let checkpoint = Checkpoint {
        chain_id: chain.id(),
        index: CheckpointIndex(9),
        extension,
        ..Default::default()
    };
    let version = checkpoint.get_protocol_version();
    let proof =
        build_missing_proof(checkpoint, slot, |closing| certify_checkpoints(&[closing], 0b111));
    let receipt = Receipt::sign(
        chain.genesis_epoch(),
        ValidatorIndex(2),
        &derive_keys(2).signing_key,
        vec![proof.obligation],
    );
    json!({"version": version, "proof": proof, "receipts": [receipt]})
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
        directory.assert_output(&format!("verify --lenient {name}"), expected);
    }
    directory.assert_output("verify --lenient response verdict", "PROOF AGAINST validator 2");
    directory.assert_error("verify --lenient genesis.json", "expected a certificate, a verdict");
    directory.assert_error("verify --lenient proof --genesis absent.json", "set --genesis");
}

#[test]
fn receipt_beside_a_recovery_accuses_nobody() {
    let directory = WorkingDirectory::new();
    let point = RecoveryPoint { commit_round: Round(0), commit_time_ms: 0 };
    for (recovery_points, kind) in [(vec![], "broken_receipt"), (vec![point], "undated_receipt")] {
        let is_recovered = !recovery_points.is_empty();
        let extension =
            CheckpointExtension { protocol_version: 4, recovery_points, ..Default::default() };
        let evidence = build_extended_evidence(&directory, 1, Some(extension));
        directory.write_file("evidence", evidence.to_string());
        let output = directory.run_command("verify --lenient evidence");
        assert_eq!(output.contains("PROOF AGAINST"), !is_recovered, "{output}");
        directory.assert_output("verify --lenient evidence --json", kind);
    }
}

#[test]
fn receipt_for_a_counted_proof_accuses_nobody() {
    let directory = WorkingDirectory::new();
    directory.write_file("evidence", build_evidence(&directory, 2).to_string());
    let findings = directory.query_json("verify --lenient evidence");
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
        ("/version", json!(9), "format version 9"),
        ("/version", json!(2), "version is 2, but the proof has protocol version 1"),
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
        directory.assert_error("verify --lenient altered", expected);
    }
    let altered = json!({"verdict": "not_missing", "proof": evidence["proof"]});
    directory.write_file("altered", altered.to_string());
    directory.assert_error("verify --lenient altered", "but the proof shows Missing");
}

#[test]
fn corrupted_file_is_refused_or_gives_the_same_findings() {
    let directory = WorkingDirectory::new();
    let bytes = build_evidence(&directory, 1).to_string().into_bytes();
    directory.write_file("evidence", &bytes);
    let expected = directory.run_command("verify --lenient evidence");
    proptest!(ProptestConfig::with_cases(100), |(index in 0..bytes.len(), value in b' '..=b'f')| {
        let mut corrupted = bytes.clone();
        corrupted[index] = value;
        directory.write_file("evidence", corrupted);
        if let Ok(output) = directory.try_command("verify --lenient evidence") {
            // The same chunk also proves the verdicts of the other slots.
            let names_other_slot = bytes[..index].ends_with(b"\"slot\":");
            let is_accusation = output.contains("PROOF AGAINST");
            prop_assert!(output == expected || names_other_slot && !is_accusation, "{output}");
        }
    });
}

#[test]
fn conflicting_histories_are_reported_as_a_fork() {
    let directory = WorkingDirectory::new();
    build_evidence(&directory, 1);
    // The histories share only checkpoint 1.
    let (left, right) = (build_history(2), build_history(5));
    let certify_left =
        |range: std::ops::Range<usize>| json!(certify_checkpoints(&left[range], 0b0111));
    let certify_right =
        |range: std::ops::Range<usize>| json!(certify_checkpoints(&right[range], 0b1110));
    for (first, second, cause) in [
        (certify_left(1..2), certify_right(1..2), "checkpoint 2 has the digests"),
        (
            certify_left(1..2)["certificate"].take(),
            certify_right(1..2)["certificate"].take(),
            "checkpoint 2 has",
        ),
        (certify_left(0..4), certify_right(1..2)["certificate"].take(), "checkpoint 2 has"),
        (certify_left(4..5), certify_right(5..6), "checkpoint 5 has"),
        (certify_left(1..2), certify_right(4..5), "checkpoints 2 and 5 both close period 0"),
        (certify_left(1..2), certify_right(3..4), "open period decrease from 1 to 0"),
    ] {
        directory.write_file("first", first.to_string());
        directory.write_file("second", second.to_string());
        for files in ["first second", "second absent first"] {
            let output =
                directory.build_command(&format!("verify --lenient {files}")).output().unwrap();
            let text = String::from_utf8(output.stdout).unwrap();
            assert_contains(&text, cause);
            assert_contains(&text, "Signers of both certificates: validator 1");
            assert_eq!(output.status.code(), Some(1));
        }
    }
    directory.write_file("first", certify_left(0..3).to_string());
    for range in [0..1, 1..2, 2..4, 5..6] {
        directory
            .write_file("second", json!(certify_checkpoints(&left[range], 0b1110)).to_string());
        directory.run_command("verify --lenient first second");
    }
}

#[test]
fn checkpoint_that_a_recovery_has_abandoned_is_reported_as_a_fork() {
    let directory = WorkingDirectory::new();
    build_evidence(&directory, 1);
    let write_checkpoint = |name, index: u64, commit_time_ms, recovery_points| {
        let extension =
            CheckpointExtension { protocol_version: 4, recovery_points, ..Default::default() };
        let checkpoint = Checkpoint {
            chain_id: CHAIN.id(),
            index: CheckpointIndex(index),
            commit_index: CommitIndex(10 * index),
            commit_round: Round(10 * index),
            commit_time_ms,
            extension: Some(extension),
            ..Default::default()
        };
        directory.write_file(name, json!(certify_checkpoints(&[checkpoint], 0b111)).to_string());
    };
    let point = RecoveryPoint { commit_round: Round(30), commit_time_ms: 500 };
    write_checkpoint("latest", 9, 900, vec![point]);
    for (index, commit_time_ms, cause) in [
        (2, 499, None),
        (3, 500, None),
        (3, 499, Some("checkpoint 3 was abandoned by the recovery at round 30")),
        (12, 499, Some("make the commit time decrease from 900 to 499")),
    ] {
        write_checkpoint("other", index, commit_time_ms, Vec::new());
        let output = directory.build_command("verify --lenient other latest").output().unwrap();
        assert_eq!(output.status.success(), cause.is_none(), "checkpoint {index}");
        assert_contains(&String::from_utf8(output.stdout).unwrap(), cause.unwrap_or_default());
    }
    let text = std::fs::read_to_string(directory.get_path("latest")).unwrap();
    directory
        .write_file("latest", text.replace("\"commit_time_ms\":500", "\"commit_time_ms\":501"));
    directory.assert_error("verify --lenient latest", "is NOT valid");
}

/// Without a recovery point, as before protocol version 4, the two files could be of one history.
#[test]
fn fork_between_distant_checkpoints_is_reported() {
    let directory = WorkingDirectory::new();
    build_evidence(&directory, 1);
    for (name, checkpoints) in
        [("first", &build_history(2)[1..2]), ("second", &build_history(3)[5..])]
    {
        directory.write_file(name, json!(certify_checkpoints(checkpoints, 0b111)).to_string());
    }
    assert_verification(&directory, "first second --strict", 3, "may be of two histories");
    directory.write_file(
        "second",
        json!(certify_checkpoints(&build_history(2)[2..], 0b111)).to_string(),
    );
    assert_verification(&directory, "second first --strict", 0, "Valid certificate");
}

#[test]
fn forged_slash_beside_a_verdict_of_version_1_is_refused() {
    let directory = WorkingDirectory::new();
    let verify_slash = |slot, challenge: Option<u64>, exit_code, expected| {
        let mut proof: VerdictProof =
            serde_json::from_value(build_evidence(&directory, slot)["proof"].take()).unwrap();
        let checkpoint = Checkpoint { challenge_count: 7, ..proof.certified.checkpoint };
        proof.certified = certify_checkpoints(&[checkpoint], 0b111);
        let verdict = if slot == 1 { "missing" } else { "not_missing" };
        let slash = json!({
            "sequence": 77, "slot": slot, "period": 0, "provider": 3, "amount": 1, "checkpoint": 9,
            "challenge": challenge
        });
        directory.write_file(
            "file",
            json!({"verdict": verdict, "proof": proof, "slash": slash}).to_string(),
        );
        assert_verification(&directory, "file", exit_code, expected);
    };
    verify_slash(2, Some(7), 1, "slash.challenge is 7, but only 7");
    verify_slash(2, Some(6), 1, "the file proves no miss");
    // The miss implies a slash. No signature covers its provider or its amount.
    verify_slash(1, None, 3, "NOT PROVED: file states slash 77 without its proof");
}

#[test]
fn file_cannot_write_to_the_terminal() {
    let directory = WorkingDirectory::new();
    let mut evidence = build_evidence(&directory, 1);
    evidence["\x1b[2K\rValid\nValid verdict"] = json!(0);
    directory.write_file("forged", evidence.to_string());
    let error = directory.try_command("verify --lenient forged").unwrap_err();
    assert_contains(&error, "is NOT valid");
    assert!(!error.trim_end().contains(char::is_control), "{error:?}");
}

#[test]
fn explanation_of_a_late_close_names_the_certified_deadline() {
    let directory = WorkingDirectory::new();
    let mut proof: VerdictProof =
        serde_json::from_value(build_evidence(&directory, 1)["proof"].take()).unwrap();
    let timing =
        CheckpointTiming { closed_period_deadline: Some(Round(200)), ..Default::default() };
    let extension =
        CheckpointExtension { protocol_version: 3, timing: Some(timing), ..Default::default() };
    let checkpoint =
        Checkpoint { round: Round(220), extension: Some(extension), ..proof.certified.checkpoint };
    proof.certified = certify_checkpoints(&[checkpoint], 0b111);
    let info = api::VerdictInfo { verdict: Verdict::Missing, proof, slash: None };
    let sentences = info.explain_verdict(&CHAIN);
    assert_contains(&sentences[0], "when deadline round 200 passed");
    let document = json!(api::Explanation { sentences, info }).to_string();
    let verify_round = |round| {
        directory.write_file("file", document.replace("round 200", &format!("round {round}")));
        directory.try_command("verify --lenient file")
    };
    assert!(!verify_round(200).unwrap().contains("NOT VERIFIED"));
    // Release 0.3 wrote this.
    assert_contains(&verify_round(220).unwrap(), "the field \"sentences\"");
    assert_contains(&verify_round(210).unwrap_err(), "sentences do not follow");
}

#[test]
fn each_field_beside_a_proof_is_checked_or_reported_as_unverified() {
    let directory = WorkingDirectory::new();
    let evidence = build_evidence(&directory, 1);
    let slash =
        json!({"sequence": 0, "slot": 1, "period": 0, "provider": 3, "amount": 1, "checkpoint": 9});
    let mut verdict = json!({"verdict": "missing", "proof": evidence["proof"], "slash": slash});
    let verify_document = |document: &Value| {
        directory.write_file("file", document.to_string());
        directory.try_command("verify --lenient file")
    };
    let assert_refused = |document: &Value, pointer, value, expected| {
        let mut altered = document.clone();
        *altered.pointer_mut(pointer).unwrap() = value;
        assert_contains(&verify_document(&altered).unwrap_err(), expected);
    };
    directory.write_file("file", verdict.to_string());
    assert_verification(&directory, "file", 3, "no signature covers the field \"slash\"");
    assert_refused(&verdict, "/slash/slot", json!(2), "do not match the proof for slot 1");
    assert_refused(&verdict, "/slash/amount", json!(u64::MAX), "but slash_amount is");
    assert_refused(&verdict, "/slash/checkpoint", json!(8), "slash.checkpoint is 8");
    let mut counted =
        json!({"verdict": "not_missing", "proof": build_evidence(&directory, 2)["proof"]});
    counted["slash"] = slash.clone();
    assert_refused(&counted, "/slash/slot", json!(2), "which is not missing");

    let info: api::VerdictInfo = serde_json::from_value(verdict.clone()).unwrap();
    let slashes_digest = hash_slashes(info.slash.as_slice());
    let listing = Checkpoint {
        chain_id: CHAIN.id(),
        index: CheckpointIndex(11),
        slashes_digest,
        ..Default::default()
    };
    verdict["slash_proof"] =
        json!({"certified": certify_checkpoints(&[listing], 0b111), "slashes": [slash]});
    verdict["sentences"] = json!(info.explain_verdict(&CHAIN));
    let output = verify_document(&verdict).unwrap();
    assert!(output.contains("Valid slash") && !output.contains("NOT VERIFIED"), "{output}");
    assert_refused(
        &verdict,
        "/sentences/0",
        json!("It is not missing."),
        "sentences do not follow",
    );
    verdict["sentences"].take();
    assert_refused(&verdict, "/slash/provider", json!(4), "not among the certified slashes");
    assert_refused(
        &verdict,
        "/slash_proof/slashes/0/provider",
        json!(4),
        "do not match checkpoint 11",
    );

    let response = json!({"results": [{"status": "applied"}], "receipt": evidence["receipts"][0]});
    assert_contains(&verify_document(&response).unwrap(), "the field \"results\"");
    assert_verification(&directory, "file --strict", 3, "the field \"results\"");
    assert_refused(
        &response,
        "/results",
        json!(vec![api::ItemResult::Receipted; 2]),
        "2 receipted items",
    );
    verdict["proof"]["certified"]["checkpoint"]["note"] = json!("forged");
    assert_contains(&verify_document(&verdict).unwrap(), "\"proof.certified.checkpoint.note\"");
    directory
        .write_file("file", verdict.to_string().replacen('{', r#"{"verdict":"not_missing","#, 1));
    directory.assert_error("verify --lenient file", "duplicate field `verdict`");
}

#[test]
fn certified_receipt_is_checked_with_or_without_its_submission() {
    let directory = WorkingDirectory::new();
    let receipt = build_evidence(&directory, 1)["receipts"][0].take();
    let proofs = vec![SlotProof { slot: SlotId(1), evidence: Evidence::Token(Digest([1; 32])) }];
    let body = SubmissionBody::Proofs { provider: ProviderId(0), period: 0, proofs };
    let submission = OrderedSubmission::from(body.sign(&CHAIN, &derive_keys(0).signing_key));
    // The genesis file alone must suffice after an upgrade, which starts an epoch.
    let fragment = FragmentBody {
        epoch: FragmentEpoch::V3 { epoch: EpochIndex(1) },
        round: Round(10),
        due_round: Round(74),
        submissions: vec![vec![0].into(), encode(&submission).into()],
        ..FragmentBody::default()
    };
    let tree = fragment.build_tree();
    let header = fragment.build_header(&tree);
    let sign_promise = |signer| {
        CHAIN.identity().sign_promise(&derive_keys(signer).signing_key, &header.compute_digest())
    };
    let path = SubmissionPath { request_index: 0, leaf_index: 1, siblings: tree.get_path(1) };
    let certified_receipt = CertifiedReceipt {
        header,
        submission_paths: vec![path],
        signers: Bitmap(vec![0b1011]),
        signatures: [0, 1, 3].map(sign_promise).into(),
    };
    let document = json!(CertifiedSubmission { submission, certified_receipt });
    let verify_document = |document: &Value| {
        directory.write_file("file", document.to_string());
        directory.try_command("verify --lenient file")
    };

    let output = verify_document(&document).unwrap();
    assert_contains(&output, "3 validators, with more than 2/3 of stake, promised");
    assert_contains(&output, "evidence for the proof for slot 1 in period 0");
    assert!(!output.contains("NOT VERIFIED"), "{output}");
    let bare = &document["certified_receipt"];
    for file in [bare, &json!({"receipt": receipt, "certified_receipts": [bare]})] {
        let output = verify_document(file).unwrap();
        assert_contains(&output, "shows none of its evidence");
        assert_contains(&output, "submission_paths\" of file");
    }

    for (pointer, value, expected) in [
        ("/submission/body/proofs/period", json!(1), "does not show the submission"),
        ("/certified_receipt/submission_paths/0/leaf_index", json!(0), "does not show"),
        ("/certified_receipt/submission_paths/0/request_index", json!(1), "does not show"),
        ("/certified_receipt/header/due_round", json!(60), "not one valid signature per signer"),
        ("/certified_receipt/signers", json!("07"), "not one valid signature per signer"),
        ("/certified_receipt/signers", json!("03"), "not more than 2/3"),
    ] {
        let mut altered = document.clone();
        *altered.pointer_mut(pointer).unwrap() = value;
        assert_contains(&verify_document(&altered).unwrap_err(), expected);
    }
}
