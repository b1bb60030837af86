//! Downloads of slots with a tuple commitment, whose tuple root no extent can show to be right.

use std::io::Cursor;

use proofledger_types::compact::{CommitmentKind, compute_tuple_content};

use super::*;

const FILE_BYTES: usize = 1_100_000;
/// Where a stored tree has its tuple root.
const TUPLE_ROOT_OFFSET: usize = 88;
const FORGED_ROOT: [u8; 16] = [7; 16];

/// Slot 0 has the tuple commitment of its file, slot 1 the keyed one, and slot 2 a tuple commitment with
/// a root that the provider has made up. The returned daemon serves all three.
fn start_market() -> (Market, Process) {
    let compute_content = |slot, bytes: &[u8]| {
        let kind = if slot == 0 { CommitmentKind::Tuple } else { CommitmentKind::Keyed };
        let content = ProofScheme::Compact.compute_content_and_header(kind, Cursor::new(bytes));
        let content = content.unwrap().0;
        if slot == 2 { compute_tuple_content(content, FORGED_ROOT).unwrap() } else { content }
    };
    let market = Market::start_with_contents(&[FILE_BYTES; 3], compute_content, 100, |_| {});
    let directory = market.get_directory();
    for kind in ["keyed", "tuple"] {
        let command = format!("commitment slots-0/0 slots-0/1 slots-0/2 --commitment-kind {kind}");
        directory.write_file(&format!("{kind}.csv"), directory.run_command(&command));
    }
    directory.run_command(
        "provider index slots-0 --provider 0 --all --commitment-kind tuple --state-directory state-0",
    );
    let commitment = compute_content(2, &market.contents[2]).commitment.to_string();
    let name = format!("{}{}", &commitment[..32], "0".repeat(32));
    let mut tree = directory.read_file(&format!("state-0/trees-v1/{name}"));
    tree.truncate(tree.len() - size_of::<Digest>());
    tree[TUPLE_ROOT_OFFSET..][..16].copy_from_slice(&FORGED_ROOT);
    tree.extend(Digest::hash_bytes(&tree).0);
    directory.write_file(&format!("state-0/trees-v1/{name}"), tree);
    let (daemon, _) = market.start_server(FAST_SERVER);
    (market, daemon)
}

#[test]
fn only_a_tuple_commitment_that_the_customer_has_computed_counts_as_retrieved() {
    let (market, _daemon) = start_market();
    let directory = market.get_directory();
    let build_command = |slot: usize, kind: &str, output: &str| {
        format!("{RETRIEVE} --slot {slot} --mask-key-file {kind}.csv --output {output}")
    };
    // The customer's own tuple commitment differs from the slot's.
    directory.assert_error(&build_command(2, "tuple", "forged"), "slot 2 has commitment");
    assert!(!directory.get_path("forged").exists());
    // Without it, the customer gets the file and an error, also when the file is present.
    for kind in ["keyed", "keyed", "tuple"] {
        directory.assert_error(&build_command(2, kind, "forged"), "its proofs show nothing");
        assert!(directory.read_file("forged") == market.contents[2]);
    }
    for slot in [0, 2] {
        let command = format!("{} --length 5", build_command(slot, "keyed", "part"));
        directory.assert_error(&command, "needs the tuple commitment that you have computed");
    }

    for (slot, kind) in [(0, "tuple"), (0, "keyed"), (1, "tuple"), (1, "keyed")] {
        let output = format!("{slot}-{kind}");
        for expected in ["retrieved", "present"] {
            directory.assert_output(&build_command(slot, kind, &output), expected);
        }
        assert!(directory.read_file(&output) == market.contents[slot]);
    }
    for slot in [0, 1] {
        let output = format!("part-{slot}");
        let command = build_command(slot, "tuple", &output);
        directory.run_command(&format!("{command} --offset 1000000 --length 5"));
        assert_eq!(directory.read_file(&output), market.contents[slot][1_000_000..][..5]);
    }
    let (is_success, rows, _) =
        market.retrieve_files("--manifest tuple.csv --output-directory all");
    let results = Vec::from_iter(rows.iter().map(|row| row["result"] == "retrieved"));
    assert_eq!((is_success, results), (false, vec![true, true, false]));

    // A server that never answers leaves only extent challenges.
    let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let options = format!(
        "--length 5 --escalate --timeout 1s --url http://{}",
        address.local_addr().unwrap()
    );
    directory.run_command(&format!("{} {options}", build_command(0, "tuple", "escalated")));
    assert_eq!(directory.read_file("escalated"), market.contents[0][..5]);
}
