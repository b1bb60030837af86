//! `verify` on the files of histories that restart, or that change their committee.

use proofledger_types::*;
use serde_json::{Value, json};

use super::histories::*;
use super::{assert_verification, build_missing_proof};
use crate::harness::{WorkingDirectory, wait_until};
use crate::network::Network;
use crate::upgrade::stored_network::StoredNetwork;

fn create_directory(chain: &Chain, documents: &[(&str, Value)]) -> WorkingDirectory {
    let directory = WorkingDirectory::new();
    files::write_json(&directory.get_path("genesis.json"), chain.genesis()).unwrap();
    documents.iter().for_each(|(name, value)| directory.write_file(name, value.to_string()));
    directory
}

fn sign_receipt(epoch: &Epoch) -> Receipt {
    let key = derive_keys(epoch.get_member(ValidatorIndex(2)).id.0).signing_key;
    let obligations = vec![Obligation::Proof { slot: SlotId(1), period: 0 }];
    Receipt::sign(epoch, ValidatorIndex(2), &key, obligations)
}

/// Returns the proof that checkpoint `index` of `epoch` lists the obligation of [`sign_receipt`].
fn prove_miss(epoch: &Epoch, index: u64) -> VerdictProof {
    build_missing_proof(build_checkpoint(epoch, index), 1, |checkpoint| {
        certify_in_epoch(epoch, checkpoint)
    })
}

#[test]
fn only_a_manifest_joins_two_generations() {
    let chain = build_chain(5);
    let (manifest, second) = restart_epoch(chain.genesis_epoch(), 10, 1);
    let (later_manifest, third) = restart_epoch(&second, 20, 5);
    let directory = create_directory(
        &chain,
        &[
            ("first", json!(certify_index(chain.genesis_epoch(), 7))),
            ("second", json!(certify_index(&second, 15))),
            ("third", json!(certify_index(&third, 25))),
            ("manifest", json!(manifest)),
            ("empty", json!({"items": [], "next_cursor": null})),
            ("closing", json!(later_manifest.certified)),
            ("page", json!({"items": [manifest, later_manifest], "next_cursor": null})),
        ],
    );
    for (files, exit_code, expected) in [
        ("third --strict", 0, "signed checkpoint 25 in generation 5"),
        ("first empty --strict", 0, "in generation 0"),
        ("empty", 3, "NOT PROVED: the files contain no signature"),
        ("first second", 3, "NOT PROVED: the files have checkpoints of generations 0 and 1"),
        ("first second manifest --strict", 0, "the recovery to generation 1 starts epoch 1"),
        ("first third closing", 3, "generations 0 and 1"),
        ("first third manifest", 3, "generations 1 and 5"),
        ("second third closing --strict", 0, "in generation 5"),
        ("third page first --strict", 0, "the recovery to generation 5 starts epoch 2"),
        ("first second --json", 3, r#""kind": "unproved""#),
    ] {
        assert_verification(&directory, files, exit_code, expected);
    }
}

#[test]
fn abandoned_checkpoint_and_second_incarnation_are_refused() {
    let chain = build_chain(5);
    let first = chain.genesis_epoch();
    let (manifest, restarted) = restart_epoch(first, 10, 2);
    let directory = create_directory(
        &chain,
        &[
            ("manifest", json!(manifest)),
            ("restarted", json!(certify_index(&restarted, 15))),
            ("replaced", json!(certify_index(first, 10))),
            ("later", json!(certify_index(first, 30))),
            ("skipped", json!(certify_index(&restart_epoch(first, 3, 1).1, 5))),
            // No counter decreases from the skipped generation to this manifest.
            ("distant", json!(restart_epoch(&close_epoch(first, 20, None, |_| {}).1, 30, 2).0)),
            ("sibling", json!(certify_index(&restart_epoch(first, 11, 2).1, 40))),
        ],
    );
    for (files, expected) in [
        ("manifest replaced", "ABANDONED: replaced is of a history"),
        ("later manifest", "ABANDONED: later is of a history"),
        ("skipped manifest", "ABANDONED: skipped is of a history"),
        ("skipped distant", "ABANDONED: skipped is of a history"),
        ("restarted later", "ABANDONED: later is of a history"),
        ("restarted sibling", "generation 2 has the incarnations"),
        ("manifest sibling", "FORK"),
    ] {
        assert_verification(&directory, files, 1, expected);
    }
}

/// Returns `checkpoint` with successors through `last_index`, of which the last is signed and has
/// `last_round`.
fn certify_with_successors(
    epoch: &Epoch,
    checkpoint: Checkpoint,
    last_index: u64,
    last_round: u64,
) -> CertifiedCheckpoint {
    let (mut successors, mut previous_digest) = (Vec::new(), checkpoint.compute_digest());
    for index in checkpoint.index.0 + 1..=last_index {
        let round = Round(if index == last_index { last_round } else { 0 });
        let successor = Checkpoint { previous_digest, round, ..build_checkpoint(epoch, index) };
        previous_digest = successor.compute_digest();
        successors.push(successor);
    }
    let certificate = certify_in_epoch(epoch, successors.last().unwrap().clone()).certificate;
    CertifiedCheckpoint { checkpoint, successors, certificate }
}

#[test]
fn verdict_before_the_base_holds_although_its_certificate_signs_an_abandoned_successor() {
    for version in [4, 5] {
        let chain = build_chain(version);
        let first = chain.genesis_epoch();
        let prove_verdict = |index, last_round| {
            build_missing_proof(build_checkpoint(first, index), 1, |checkpoint| {
                certify_with_successors(first, checkpoint, 12, last_round)
            })
        };
        let verdict = prove_verdict(8, 0);
        let (unlinked, restarted) = restart_epoch(first, 10, 1);
        let previous_digest = verdict.certified.successors[0].compute_digest();
        let closing = Checkpoint { previous_digest, ..unlinked.certified.checkpoint.clone() };
        let manifest = Handover { certified: certify_in_epoch(first, closing), ..unlinked.clone() };
        let directory = create_directory(
            &chain,
            &[
                ("verdict", json!(verdict)),
                ("rival", json!(prove_verdict(8, 1))),
                ("void", json!(prove_verdict(10, 0))),
                ("manifest", json!(manifest)),
                ("unlinked", json!(unlinked)),
                ("restarted", json!(certify_index(&restarted, 12))),
            ],
        );
        for (files, exit_code, expected) in [
            ("verdict manifest --strict", 0, "is MISSING"),
            ("restarted manifest verdict --strict", 0, "is MISSING"),
            (
                "verdict restarted",
                3,
                "NOT PROVED: the files have checkpoints of generations 0 and 1",
            ),
            ("void manifest", 1, "ABANDONED: void is of a history"),
            ("verdict unlinked", 1, "checkpoint 9 has the digests"),
            ("verdict rival manifest", 1, "FORK: verdict and rival"),
        ] {
            assert_verification(&directory, files, exit_code, expected);
        }
    }
}

#[test]
fn latest_restart_decides_which_file_is_abandoned() {
    let chain = build_chain(5);
    let first = chain.genesis_epoch();
    let directory = create_directory(
        &chain,
        &[
            ("restored", json!(certify_index(first, 12))),
            ("skipped", json!(restart_epoch(first, 10, 1).0)),
            ("manifest", json!(restart_epoch(first, 15, 2).0)),
        ],
    );
    assert_verification(&directory, "restored skipped manifest", 1, "ABANDONED: skipped is of");
}

#[test]
fn receipt_accuses_its_signer_only_beside_a_miss_of_its_incarnation() {
    for version in [4, 5] {
        let chain = build_chain(version);
        let restarted = restart_epoch(chain.genesis_epoch(), 10, 1).1;
        let next = close_epoch(&restarted, 20, None, |_| {}).1;
        let directory = create_directory(
            &chain,
            &[
                ("old-receipt", json!(sign_receipt(chain.genesis_epoch()))),
                ("old-miss", json!(prove_miss(chain.genesis_epoch(), 12))),
                ("receipt", json!(sign_receipt(&restarted))),
                ("miss", json!(prove_miss(&next, 25))),
            ],
        );
        for (files, is_accusation) in [
            ("old-receipt old-miss", true),
            ("receipt miss", true),
            ("old-receipt miss", false),
            ("receipt old-miss", false),
        ] {
            let output = directory.run_command(&format!("verify --lenient {files}"));
            assert_eq!(output.contains("PROOF AGAINST validator 2"), is_accusation, "{output}");
            assert_eq!(output.contains("UNDATED RECEIPT: validator 2"), !is_accusation, "{output}");
        }
    }
}

#[test]
fn new_committee_needs_its_handover_and_the_old_one_is_reported_as_replaced() {
    let chain = build_chain(5);
    let first = chain.genesis_epoch();
    let (handover, replaced) = close_epoch(first, 20, None, replace_committee);
    let mut forged = handover.clone();
    forged.certified.checkpoint.round = Round(1);
    let directory = create_directory(
        &chain,
        &[
            ("handover", json!(handover)),
            ("forged", json!(forged)),
            ("old", json!(certify_index(first, 7))),
            ("retired", json!(certify_index(first, 30))),
            ("new", json!(certify_index(&replaced, 25))),
            ("receipt", json!(sign_receipt(&replaced))),
        ],
    );
    for (files, exit_code, expected) in [
        ("new", 3, "NOT PROVED: new names a committee for epoch 1"),
        ("receipt", 3, "NOT PROVED: receipt names a committee for epoch 1"),
        ("new handover", 0, "5 of 5 validators, with stake 10 of 10"),
        ("receipt handover", 0, r#"validator 6 ("validator-6")"#),
        ("old handover", 0, "the validators of epoch 0, who signed old"),
        ("old handover --strict", 3, "REPLACED COMMITTEE"),
        ("retired handover", 1, "retired is NOT valid"),
        ("new forged", 1, "forged is NOT valid"),
        ("handover forged", 1, "forged is NOT valid"),
    ] {
        assert_verification(&directory, files, exit_code, expected);
    }
}

#[test]
fn handover_of_the_genesis_file_proves_a_fork() {
    let chain = build_chain(5);
    let first = chain.genesis_epoch();
    let (handover, _) = close_epoch(first, 20, None, replace_committee);
    let mut genesis = json!(chain.genesis());
    genesis["handovers"] = json!([handover]);
    let directory = create_directory(
        &chain,
        &[
            ("genesis.json", genesis),
            ("old", json!(certify_index(first, 7))),
            ("conflicting", json!(certify_index(first, 20))),
        ],
    );
    assert_verification(&directory, "old", 0, "REPLACED COMMITTEE");
    assert_verification(&directory, "conflicting", 1, "and the genesis file certify conflicting");
}

fn build_updated_genesis(chain: &Chain, handover: &Handover) -> (&'static str, Value) {
    let mut genesis = json!(chain.genesis());
    genesis["handovers"] = json!([handover]);
    ("genesis.json", genesis)
}

#[test]
fn evidence_holds_although_its_restart_abandons_a_handover_of_the_genesis_file() {
    let chain = build_chain(5);
    let first = chain.genesis_epoch();
    let (handover, abandoned) =
        close_epoch(first, 20, None, |next| next.parameters.slash_amount = Amount(150));
    let (manifest, restarted) = restart_epoch(first, 10, 1);
    let evidence = json!({
        "version": 5, "proof": prove_miss(&restarted, 12), "receipts": [], "handovers": [manifest],
    });
    let directory = create_directory(
        &chain,
        &[
            build_updated_genesis(&chain, &handover),
            ("evidence", evidence),
            ("manifest", json!(manifest)),
            ("earlier", json!(certify_index(&restarted, 15))),
            (
                "distant",
                json!(restart_epoch(&close_epoch(&abandoned, 30, None, |_| {}).1, 40, 1).0),
            ),
            ("equal", json!(certify_index(&restarted, 20))),
            ("handover", json!(handover)),
            ("abandoned", json!(certify_index(&abandoned, 25))),
            ("conflicting", json!(certify_index(first, 20))),
        ],
    );
    for (files, exit_code, expected) in [
        ("evidence --strict", 0, "is MISSING"),
        ("manifest equal", 0, "the recovery to generation 1"),
        ("earlier", 0, "in generation 1"),
        ("equal", 0, "in generation 1"),
        ("conflicting distant", 1, "and the genesis file certify conflicting"),
        ("evidence handover", 1, "ABANDONED: handover is of"),
        ("evidence abandoned", 1, "ABANDONED: abandoned is of"),
        ("conflicting", 1, "and the genesis file certify conflicting"),
    ] {
        assert_verification(&directory, files, exit_code, expected);
    }
}

#[test]
fn manifest_of_a_replaced_committee_abandons_nothing() {
    let chain = build_chain(5);
    let first = chain.genesis_epoch();
    let (handover, replaced) = close_epoch(first, 20, None, replace_committee);
    let (manifest, restarted) = restart_epoch(first, 10, 1);
    let evidence = json!({
        "version": 5, "proof": prove_miss(&restarted, 12), "receipts": [], "handovers": [manifest],
    });
    let documents = [
        ("evidence", evidence),
        ("manifest", json!(manifest)),
        ("closing", json!(manifest.certified)),
        ("handover", json!(handover)),
        ("current", json!(certify_index(&replaced, 25))),
    ];
    let original = create_directory(&chain, &documents);
    let updated = [&documents[..], &[build_updated_genesis(&chain, &handover)]].concat();
    let updated = create_directory(&chain, &updated);
    for (directory, files) in [(&updated, "current"), (&original, "current handover")] {
        for forged in ["evidence", "manifest", "closing"] {
            let command = format!("verify --lenient {forged} {files}");
            let output = directory.build_command(&command).output().unwrap();
            let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            assert_eq!(output.status.code(), Some(1), "{command}: {text}");
            assert!(text.contains(&format!("{forged} is NOT valid")), "{command}: {text}");
            assert!(text.contains("not signed by the latest known committee"), "{command}: {text}");
            assert!(!text.contains("ABANDONED"), "{command}: {text}");
        }
    }
}

#[test]
fn strict_verification_needs_hash_links_where_no_incarnation_is_stated() {
    let chain = build_chain(4);
    let (manifest, restarted) = restart_epoch(chain.genesis_epoch(), 10, 1);
    let distant = certify_index(&restarted, 15);
    let directory = create_directory(
        &chain,
        &[
            ("old", json!(certify_index(chain.genesis_epoch(), 7))),
            ("manifest", json!(manifest)),
            ("distant", json!(distant)),
            ("certificate", json!(distant.certificate)),
        ],
    );
    for (files, exit_code, expected) in [
        ("old manifest distant", 0, ""),
        ("old manifest distant --strict", 3, "joins checkpoint 7 with checkpoint 9"),
        ("manifest certificate --strict", 3, "joins checkpoint 10 with checkpoint 15"),
        ("manifest certificate distant --strict", 0, ""),
    ] {
        assert_verification(&directory, files, exit_code, expected);
    }
}

#[test]
fn strict_verification_refuses_simulated_signatures() {
    let parameters = Parameters { signatures: SignatureMode::Simulated, ..Parameters::default() };
    let chain = Chain::new(Genesis { parameters, ..build_chain(5).genesis().clone() }).unwrap();
    let directory =
        create_directory(&chain, &[("file", json!(certify_index(chain.genesis_epoch(), 7)))]);
    assert_verification(&directory, "file", 0, "Valid certificate");
    assert_verification(
        &directory,
        "file --strict",
        3,
        "NOT PROVED: genesis has signatures=simulated",
    );
}

/// Returns the pointer of each field of `value`, with values that differ from its own.
fn list_changes(value: &Value, pointer: String) -> Vec<(String, Value)> {
    let (changed, children) = match value {
        Value::Object(fields) => {
            let mut extended = fields.clone();
            extended.insert("note".into(), json!(1));
            (
                json!(extended),
                Vec::from_iter(fields.iter().map(|(name, field)| (name.clone(), field))),
            )
        }
        Value::Array(items) => {
            let children = items.iter().zip(0..).map(|(item, index)| (format!("{index}"), item));
            (json!([&items[..], &[json!(0)]].concat()), children.collect())
        }
        Value::String(text) => {
            let first = if text.starts_with('0') { '1' } else { '0' };
            (json!(String::from_iter([first].into_iter().chain(text.chars().skip(1)))), Vec::new())
        }
        Value::Bool(flag) => (json!(!flag), Vec::new()),
        _ => (json!(value.as_u64().unwrap_or(0) ^ 4), Vec::new()),
    };
    let nested = children
        .into_iter()
        .flat_map(|(name, child)| list_changes(child, format!("{pointer}/{name}")));
    nested.chain([(pointer.clone(), changed)]).collect()
}

#[test]
fn changing_any_evidence_field_fails_strict_verification() {
    let chain = build_chain(5);
    let (manifest, epoch) = restart_epoch(chain.genesis_epoch(), 10, 1);
    let evidence = json!({
        "version": 5, "proof": prove_miss(&epoch, 12), "receipts": [sign_receipt(&epoch)],
        "handovers": [manifest],
    });
    let directory = create_directory(&chain, &[("evidence", evidence.clone())]);
    assert_verification(&directory, "evidence --strict", 0, "PROOF AGAINST validator 2");
    let changes = list_changes(&evidence, String::new());
    assert!(changes.len() > 150, "{} changes", changes.len());
    for (pointer, value) in changes {
        let mut changed = evidence.clone();
        *changed.pointer_mut(&pointer).unwrap() = value;
        directory.write_file("evidence", changed.to_string());
        let output = directory.build_command("verify evidence --strict").output().unwrap();
        assert!(matches!(output.status.code(), Some(1 | 3)), "{pointer}: {output:?}");
    }
}

#[test]
fn stored_evidence_verifies_against_genesis_alone() {
    for version in 1..=4 {
        let directory = StoredNetwork::extract(version).directory;
        let entries = directory.get_path("evidence").read_dir().unwrap();
        let names =
            entries.map(|entry| format!("evidence/{}", entry.unwrap().file_name().display()));
        let names = Vec::from_iter(names);
        assert_verification(&directory, &names.join(" "), 0, "is MISSING");
        for name in names {
            let document: Value = serde_json::from_slice(&directory.read_file(&name)).unwrap();
            // Release 0.2 wrote the version 1 into every evidence file.
            let exit_code = if version == 2 && document["version"] == 1 { 3 } else { 0 };
            assert_verification(&directory, &format!("{name} --strict"), exit_code, "Valid");
        }
    }
}

#[test]
fn served_handovers_pass_strict_verification() {
    let network =
        Network::start_with(ProofScheme::Merkle, |config| config.parameters.period_rounds = 80);
    let directory = &network.directory;
    directory.run_command("market adopt-compact");
    for validator in 0..4 {
        let fetch_handovers = || network.fetch_response(validator, "/v1/handovers");
        wait_until(|| fetch_handovers().contains("next_epoch"));
        directory.write_file("handovers.json", fetch_handovers().split_once("\r\n\r\n").unwrap().1);
        assert_verification(directory, "handovers.json --strict", 0, "it starts epoch 1");
    }
}
