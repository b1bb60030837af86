//! The daemon and its commands under the `compact` scheme.

use std::fs;

use proofledger_types::*;
use rustix::process::Signal;

use super::disks::{assert_challenge_is_answered, start_network_of_files};
use super::fetch_metric;
use super::files::summarize_rows;
use crate::harness::{assert_contains, wait_until};
use crate::network::{Network, generate_contents};
use crate::rewriting_proxy::RewritingProxy;

const SCRUB_COMMAND: &str = "provider scrub --provider 0 --slot-directory slots-0";

fn read_certified_receipts(network: &Network) -> Vec<CertifiedSubmission> {
    let entries =
        fs::read_dir(network.directory.get_path("state-0/certified-receipts-v1")).unwrap();
    let text: String =
        entries.map(|entry| fs::read_to_string(entry.unwrap().path()).unwrap()).collect();
    text.lines().filter_map(|line| serde_json::from_str(line).ok()).collect()
}

#[test]
fn daemon_proves_real_files_under_compact_with_certified_receipts_by_default() {
    let network = Network::start_with(ProofScheme::Compact, |config| {
        config.parameters.response_window_rounds = 160
    });
    let directory = &network.directory;
    let _other_agent = network.start_agent(1, "");
    let mut agent = network.start_agent(0, "--metrics-address 127.0.0.1:0");
    agent.wait_for_output("proved_count=3");

    directory.write_file("slots-0/new/large.tar", generate_contents(6).repeat(400));
    let table = directory.run_command("provider index slots-0 --provider 0");
    assert_eq!(summarize_rows(&table), [":slots-0/new/large.tar"]);
    let owner_table =
        directory.run_command("commitment slots-0/new/large.tar --proof-scheme compact");
    assert_contains(&table, owner_table.lines().nth(1).unwrap().rsplitn(3, ',').last().unwrap());
    directory.write_file("new.csv", table);
    directory.run_command("market assign --from-csv new.csv");
    agent.wait_for_output("proved_count=4");
    assert_challenge_is_answered(&network, 6);

    let has_kind = |is_response: bool| {
        read_certified_receipts(&network).iter().any(|certified| {
            certified.verify(network.devnet.chain()).unwrap();
            let text = serde_json::to_string(&certified.submission).unwrap();
            text.contains("\"compact\"") && text.contains("\"challenge\"") == is_response
        })
    };
    wait_until(|| has_kind(false) && has_kind(true));
    assert!(fetch_metric(&agent, "certified_receipts_total") >= 2);
    assert_eq!(fetch_metric(&agent, "lost_receipts_total"), 0);
    let period = fetch_metric(&agent, "period") as Period;
    assert_eq!(network.collect_slashes(period), []);

    directory.assert_output(SCRUB_COMMAND, "4 of 4 slots are intact");
    let mut contents = directory.read_file("slots-0/new/large.tar");
    contents[5_000_000] ^= 1;
    directory.write_file("slots-0/new/large.tar", contents);
    let output = directory
        .build_command(&format!("{SCRUB_COMMAND} --state-directory state-0"))
        .output()
        .unwrap();
    assert_contains(str::from_utf8(&output.stdout).unwrap(), "slot 6 is damaged");
    directory.write_file("slots-0/1", vec![0; generate_contents(1).len()]);
    agent.wait_for_output("slots-0/1: the file has digest");
    agent.wait_for_output("is certified as missing");
}

/// Each period yields about 3 MB of certified receipts.
#[test]
fn certified_receipts_stay_within_their_size_limit() {
    let files = (0..200u32)
        .map(|slot| (ProviderId(0), format!("slots-0/{slot}"), slot.to_le_bytes().repeat(1024)));
    let network = Network::start_with_files(ProofScheme::Merkle, files, |config| {
        config.parameters.period_rounds = 80
    });
    let mut agent = network.start_agent(0, "--max-certified-receipt-mib 1");
    let directory = network.directory.get_path("state-0/certified-receipts-v1");
    let list_segments = || fs::read_dir(&directory).into_iter().flatten().flatten();
    wait_until(|| list_segments().any(|entry| entry.file_name() > *"0000000040.jsonl"));
    assert!(agent.stop_with_signal(Signal::TERM).success());
    let total_bytes: u64 = list_segments().map(|entry| entry.metadata().unwrap().len()).sum();
    assert!((1 << 19..=1 << 20).contains(&total_bytes), "{total_bytes} bytes");
    let receipts = read_certified_receipts(&network);
    assert!(receipts.len() >= 8);
    receipts.iter().for_each(|certified| certified.verify(network.devnet.chain()).unwrap());
}

#[test]
fn index_and_scrub_handle_slots_of_both_schemes() {
    let network =
        Network::start_with(ProofScheme::Merkle, |config| config.parameters.period_rounds = 80);
    let directory = &network.directory;
    let mut agent = network.start_agent(0, "");
    directory.run_command("market adopt-compact");
    wait_until(|| directory.run_command("status").contains("new slots are compact"));

    directory.write_file("slots-0/new.tar", generate_contents(6).repeat(50));
    let command = "provider index slots-0 --provider 0 --state-directory other-state";
    let table = directory.run_command(command);
    assert_eq!(summarize_rows(&table), [":slots-0/new.tar"]);
    directory.write_file("new.csv", table);
    directory.run_command("market assign --from-csv new.csv");
    agent.wait_for_output("proved_count=4");
    assert_eq!(directory.query_json("slot 6")["proof_scheme"], "compact");
    assert_eq!(directory.run_command(command).lines().count(), 1);
    directory.assert_output(SCRUB_COMMAND, "4 of 4 slots are intact");

    drop(agent);
    let mut agent = directory.spawn_command(
        "provider run --provider 0 --key provider-0.key --slot-directory slots-0 \
         --state-directory other-state --metrics-address 127.0.0.1:0",
    );
    agent.wait_for_output("serving metrics");
    wait_until(|| fetch_metric(&agent, "confirmed_proofs_total") >= 8);
    assert_eq!(fetch_metric(&agent, "hashed_bytes_total"), 0);
}

/// Slot 6 has an unkeyed commitment, like every `compact` slot from before protocol version 4.
#[test]
fn index_without_an_answer_gives_no_file_a_second_slot() {
    let network = Network::start(ProofScheme::Compact);
    let directory = &network.directory;
    directory.write_file("slots-0/earlier", "old");
    let owner_table = directory.run_command("commitment slots-0/earlier");
    let unkeyed = owner_table.trim().rsplit(',').next().unwrap();
    directory
        .run_command(&format!("market assign --provider 0 --commitment {unkeyed} --size-bytes 3"));
    let proxy = RewritingProxy::start(&network, &[0, 1, 2, 3]);
    proxy.set_rewrite(|_| (400, Vec::new()));
    for (options, expected) in [
        ("--all", "Applied 0 operations"),
        ("--genesis proxied.json", "Applied 0 operations"),
        ("--genesis proxied.json --proof-scheme compact", "Applied 0 operations"),
        // The documented way to replace an unkeyed slot.
        ("--all --proof-scheme compact", "Assigned slot 7"),
    ] {
        let rows = directory.run_command(&format!("provider index slots-0 --provider 0 {options}"));
        directory.write_file("rows.csv", rows);
        directory.assert_output("market assign --from-csv rows.csv", expected);
    }
    directory.write_file("slots-0/other", "old too");
    let owner_table = directory.run_command("commitment slots-0/other");
    let unkeyed = owner_table.trim().rsplit(',').next().unwrap();
    directory
        .run_command(&format!("market assign --provider 0 --commitment {unkeyed} --size-bytes 7"));
    let options = "--all --proof-scheme compact --genesis absent.json";
    let rows = directory.run_command(&format!("provider index slots-0 --provider 0 {options}"));
    assert_contains(&rows, unkeyed);
    directory.write_file("rows.csv", rows);
    directory.assert_output("market assign --from-csv rows.csv", "Assigned slot 9");
}

/// A row with the `compact` commitment of a file that has a `merkle` slot would give it a second one.
#[test]
fn index_fails_if_it_cannot_tell_which_files_have_a_slot_of_the_earlier_scheme() {
    let network =
        Network::start_with(ProofScheme::Merkle, |config| config.parameters.period_rounds = 40);
    let directory = &network.directory;
    directory.run_command("market adopt-compact");
    wait_until(|| directory.run_command("status").contains("new slots are compact"));
    let proxy = RewritingProxy::start(&network, &[0, 1, 2, 3]);
    proxy.set_rewrite(|request| match request.path.contains("/slots?") {
        true => (400, Vec::new()),
        false => request.forward(),
    });
    let command = "provider index slots-0 --provider 0 --genesis proxied.json";
    directory.assert_error(command, "cannot list the slots of provider 0");
}

/// The new file hangs until the scheme has changed, as a run of several hours can.
#[test]
fn index_fails_if_the_scheme_of_new_slots_changes_while_it_reads() {
    let files = std::iter::once((ProviderId(0), "slots-0/0".into(), generate_contents(0)));
    let network = start_network_of_files(files, ProofScheme::Merkle, |parameters| {
        parameters.period_rounds = 40;
    });
    let directory = &network.directory;
    for name in ["slots-0/faulty", "hang"] {
        directory.write_file(name, "");
    }
    directory.write_file("trace", "");
    let command = "provider index slots-0 --provider 0 --read-timeout-seconds 600";
    let mut process = directory.spawn_configured(command, |command| {
        command.env("LD_PRELOAD", directory.get_path("faults.so"));
    });
    wait_until(|| {
        let mut entries = fs::read_dir(directory.get_path("")).unwrap().flatten();
        entries.any(|entry| entry.file_name().to_string_lossy().starts_with("traced-"))
    });
    directory.run_command("market adopt-compact");
    wait_until(|| directory.run_command("status").contains("new slots are compact"));
    // This waits until every validator has the new scheme.
    directory.run_command("status");
    fs::remove_file(directory.get_path("hang")).unwrap();
    process.wait_for_output(r#"indexed for "merkle", but new slots are "compact""#);
}

#[test]
fn index_without_the_network_gives_an_acceptable_commitment_after_the_adoption() {
    let network =
        Network::start_with(ProofScheme::Merkle, |config| config.parameters.period_rounds = 40);
    let directory = &network.directory;
    directory.run_command("market adopt-compact");
    wait_until(|| directory.run_command("status").contains("new slots are compact"));
    let proxy = RewritingProxy::start(&network, &[0, 1, 2, 3]);
    proxy.set_rewrite(|_| (400, Vec::new()));
    for (slot, options) in [(6, "--all"), (7, "--genesis proxied.json")] {
        directory.write_file(&format!("slots-0/new-{slot}"), options);
        let rows = directory.run_command(&format!("provider index slots-0 --provider 0 {options}"));
        directory.write_file("rows.csv", rows);
        directory
            .assert_output("market assign --from-csv rows.csv", &format!("Assigned slot {slot}"));
        let commitment =
            directory.query_json(&format!("slot {slot}"))["content"]["commitment"].take();
        directory
            .assert_output(&format!("commitment slots-0/new-{slot}"), commitment.as_str().unwrap());
    }
}

#[test]
fn offer_with_a_commitment_of_the_earlier_scheme_is_not_the_slot_of_its_file() {
    let network =
        Network::start_with(ProofScheme::Merkle, |config| config.parameters.period_rounds = 40);
    let directory = &network.directory;
    directory.write_file("slots-0/new", "new");
    let index_command = "provider index slots-0 --provider 0";
    directory.write_file("rows.csv", directory.run_command(index_command));
    directory.run_command("market adopt-compact");
    wait_until(|| directory.run_command("status").contains("new slots are compact"));
    directory.assert_output("market assign --from-csv rows.csv", "Assigned slot 6");

    assert_eq!(directory.run_command(index_command).matches("slots-0/").count(), 1);
    let rows = directory.run_command(&format!("{index_command} --genesis absent.json"));
    directory.write_file("rows.csv", rows);
    directory.assert_output("market assign --from-csv rows.csv", "Assigned slot 7");
    directory.assert_output("market assign --from-csv rows.csv", "Applied 0 operations");
}

#[test]
fn replacement_rows_of_numbered_files_get_new_identifiers() {
    let network = Network::start(ProofScheme::Compact);
    let directory = &network.directory;
    for (slot, options) in [(6, ""), (7, "--genesis absent.json")] {
        // The file's content has no slot, as if the slot of its name had another commitment.
        directory.write_file("slots-0/0", generate_contents(slot));
        let command =
            format!("provider index slots-0 --provider 0 --all --proof-scheme compact {options}");
        directory.write_file("rows.csv", directory.run_command(&command));
        directory
            .assert_output("market assign --from-csv rows.csv", &format!("Assigned slot {slot}"));
        directory.assert_output("market assign --from-csv rows.csv", "Applied 0 operations");
    }
}

#[test]
fn slots_lists_those_with_an_unkeyed_commitment() {
    let network =
        Network::start_with(ProofScheme::Compact, |config| config.parameters.period_rounds = 40);
    let directory = &network.directory;
    directory.write_file("slots-0/earlier", "old");
    let owner_table = directory.run_command("commitment slots-0/0 slots-0/earlier");
    let unkeyed = owner_table.trim().rsplit(',').next().unwrap();
    directory
        .run_command(&format!("market assign --provider 0 --commitment {unkeyed} --size-bytes 3"));
    let _agent = network.start_agent(0, "");
    wait_until(|| directory.query_json("slot 6")["provider"] == 0);
    for table in
        [owner_table.clone(), directory.run_command("provider index slots-0 --provider 0 --all")]
    {
        directory.write_file("table.csv", table);
        assert_eq!(
            directory.query_json("provider slots --provider 0 --unkeyed table.csv")["slot"],
            6
        );
    }
}
