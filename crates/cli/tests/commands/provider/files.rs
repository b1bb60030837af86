//! `provider index`, `provider scrub`, and how the daemon finds files.

use std::collections::BTreeMap;
use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;

use proofledger_types::*;

use super::fetch_metric;
use crate::harness::{WorkingDirectory, assert_contains, wait_until};
use crate::network::{Network, generate_contents};

/// Returns `slot:file` for each row.
pub fn summarize_rows(table: &str) -> Vec<String> {
    let rows = csv::Reader::from_reader(table.as_bytes()).into_records().map(Result::unwrap);
    rows.map(|row| format!("{}:{}", &row[0], &row[4])).collect()
}

/// `genesis` of release 0.3.0 takes `compact_commitment` for protocol version 3, which has no keys.
#[test]
fn index_before_founding_gives_each_release_a_commitment_that_it_can_prove() {
    let directory = WorkingDirectory::new();
    directory.write_file("data/a", generate_contents(0));
    let read_row = |command: &str| -> HashMap<String, String> {
        let table = directory.run_command(command);
        csv::Reader::from_reader(table.as_bytes()).deserialize().next().unwrap().unwrap()
    };
    let expected = read_row("commitment data/a");
    for option in ["", "--proof-scheme compact"] {
        let row = read_row(&format!("provider index data --provider 0 {option}"));
        assert_eq!(row["compact_commitment"], expected["unkeyed_commitment"]);
        assert_eq!(row["keyed_commitment"], expected["commitment"]);
    }
}

#[test]
fn index_is_recursive_and_repeatable_and_survives_bad_entries() {
    let directory = WorkingDirectory::new();
    for name in ["b, \"quoted\"", "a/deep/file", ".hidden", "empty"] {
        directory.write_file(&format!("data/{name}"), name.trim_start_matches("empty"));
    }
    fs::write(directory.get_path("data").join(OsStr::from_bytes(b"z\xff")), "binary name").unwrap();
    symlink("empty", directory.get_path("data/link")).unwrap();
    symlink("..", directory.get_path("data/a/cycle")).unwrap();
    let _socket =
        std::os::unix::net::UnixListener::bind(directory.get_path("data/socket")).unwrap();
    let command = "provider index data --provider 0 --state-directory data/state";
    let table = directory.run_command(command);
    let expected = [":data/a/deep/file", ":data/b, \"quoted\"", ":data/empty", ":data/z\u{fffd}"];
    assert_eq!(summarize_rows(&table), expected);

    let catalog = directory.read_file("data/state/files-v1.jsonl");
    assert_eq!(directory.run_command(command), table);
    assert_eq!(
        directory.read_file("data/state/files-v1.jsonl"),
        catalog,
        "no file is hashed again"
    );
    directory.write_file("data/empty", "changed");
    directory.assert_output(command, &format!("{},7,data/empty", Digest::hash_bytes(b"changed")));

    symlink("absent", directory.get_path("data/broken")).unwrap();
    directory.assert_error(command, "skipped data/broken: No such file");
    let output = directory.build_command(command).output().unwrap();
    assert_eq!(summarize_rows(str::from_utf8(&output.stdout).unwrap()), expected);
}

#[test]
fn file_names_are_not_spreadsheet_formulas() {
    let directory = WorkingDirectory::new();
    for name in ["=1+1", "+x", "-x", "@x"] {
        directory.write_file(&format!("{name}/file"), name);
        for command in ["provider index --provider 0 -- NAME", "commitment -- NAME/file"] {
            directory.assert_output(&command.replace("NAME", name), &format!(",./{name}/file"));
        }
    }
}

#[test]
fn commitment_keeps_the_order_of_its_files_and_stops_at_an_unreadable_one() {
    let directory = WorkingDirectory::new();
    let names: Vec<_> = (0..1000).map(|index| format!("file-{index}")).collect();
    let mut expected = String::from("commitment,size_bytes,file,mask_key,unkeyed_commitment\n");
    for name in &names {
        directory.write_file(name, name);
        expected += &format!("{},{},{name},,\n", Digest::hash_bytes(name.as_bytes()), name.len());
    }
    let command = format!("commitment --proof-scheme merkle {} absent file-0", names.join(" "));
    let output = directory.build_command(&command).output().unwrap();
    assert_eq!(str::from_utf8(&output.stdout).unwrap(), expected);
    directory.assert_error(&command, "cannot read absent");
}

#[test]
fn renumbering_leaves_no_wrong_link_and_replaces_no_other_file() {
    let directory = WorkingDirectory::new();
    for name in ["data/a", "data/b", "slots/9"] {
        directory.write_file(name, name);
    }
    let command = "provider index data --provider 0 --link-directory slots --first-slot";
    directory.run_command(&format!("{command} 5"));
    assert_eq!(
        summarize_rows(&directory.run_command(&format!("{command} 6"))),
        ["6:data/a", "7:data/b"]
    );
    directory.assert_error(&format!("{command} 8"), "9 exists already");
    assert_eq!(fs::read_dir(directory.get_path("slots")).unwrap().count(), 3);
    for (slot, expected) in [(6, "data/a"), (7, "data/b"), (9, "slots/9")] {
        assert_eq!(directory.read_file(&format!("slots/{slot}")), expected.as_bytes());
    }
}

#[test]
fn trees_of_numbered_files_are_also_named_by_slot() {
    let directory = WorkingDirectory::new();
    for name in ["data/0", "data/10", "state/trees-v1/11"] {
        directory.write_file(name, name);
    }
    let read_tree = |name: String| directory.read_file(&format!("state/trees-v1/{name}"));
    for (options, contents) in [("", "data/10"), ("--first-slot 10", "data/0")] {
        directory.run_command(&format!(
            "provider index data --provider 0 --state-directory state {options}"
        ));
        let commitment = Digest::hash_bytes(contents.as_bytes());
        assert_eq!(read_tree("10".into()), read_tree(commitment.to_string()));
    }
    assert_eq!(read_tree("11".into()), b"state/trees-v1/11");
}

#[test]
fn index_skips_the_files_of_a_state_directory() {
    let network = Network::start(ProofScheme::Merkle);
    let directory = &network.directory;
    for state_directory in ["slots-0", "slots-0/state"] {
        let mut agent = directory.spawn_command(&format!(
            "provider run --provider 0 --key provider-0.key --slot-directory slots-0 \
             --state-directory {state_directory}"
        ));
        agent.wait_for_output("confirms every proof");
        wait_until(|| directory.get_path(state_directory).join("offers-v1.json").exists());
    }
    directory.write_file("slots-0/data/lock", "a slot's file");
    let rows = summarize_rows(&directory.run_command("provider index slots-0 --provider 0 --all"));
    assert_eq!(rows, [":slots-0/0", ":slots-0/1", ":slots-0/2", ":slots-0/data/lock"]);
}

#[test]
fn index_repairs_trees_and_summaries() {
    for scheme in ["merkle", "compact"] {
        let directory = WorkingDirectory::new();
        directory.write_file("data/small", generate_contents(0));
        directory.write_file("data/large", generate_contents(1).repeat(100));
        let command = format!(
            "provider index data --provider 0 --state-directory state --proof-scheme {scheme}"
        );
        let table = directory.run_command(&command);
        let read_state = || -> BTreeMap<_, _> {
            let list = |name| {
                fs::read_dir(directory.get_path(name)).unwrap().map(|entry| entry.unwrap().path())
            };
            let paths = list("state/trees-v1").chain(list("state/summaries-v1"));
            paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
        };
        let (expected, catalog) = (read_state(), directory.read_file("state/files-v1.jsonl"));
        assert_eq!(expected.len(), 3);
        for (path, bytes) in &expected {
            let mut flipped = bytes.clone();
            flipped[bytes.len() - 1] ^= 1;
            for damaged in [&flipped[..], &bytes[..bytes.len() / 2], &[]] {
                fs::write(path, damaged).unwrap();
                let output = directory.build_command(&command).output().unwrap();
                assert_contains(str::from_utf8(&output.stderr).unwrap(), "trees of 1 file.");
                assert_eq!(output.stdout, table.as_bytes());
                assert!(read_state() == expected);
            }
        }
        assert_eq!(directory.read_file("state/files-v1.jsonl"), catalog);
    }
}

/// The tree of this file takes 94 MB.
#[test]
fn index_of_a_large_file_needs_little_memory() {
    let directory = WorkingDirectory::new();
    directory.write_file("data/large", "start");
    let file = fs::File::options().write(true).open(directory.get_path("data/large")).unwrap();
    file.set_len(1_500_000_000).unwrap();
    let mut index =
        directory.spawn_command("provider index data --provider 0 --state-directory state");
    let (pid, mut peak_kib) = (index.get_pid().as_raw_pid(), 0);
    wait_until(|| {
        let processes = procfs::process::all_processes().unwrap().flatten();
        let statuses: Vec<_> = processes.filter_map(|process| process.status().ok()).collect();
        let launcher_pid =
            statuses.iter().find(|status| status.ppid == pid).map(|status| status.pid);
        let own =
            statuses.iter().filter(|status| status.pid == pid || Some(status.ppid) == launcher_pid);
        peak_kib = own.filter_map(|status| status.vmhwm).fold(peak_kib, u64::max);
        index.read_output().contains("data/large")
    });
    index.wait_for_output(",1500000000,");
    assert!((1..64 << 10).contains(&peak_kib), "{peak_kib} KiB");
}

#[test]
fn added_and_renamed_files_are_found_by_commitment_and_scrubbed() {
    let network =
        Network::start_with(ProofScheme::Merkle, |config| config.parameters.period_rounds = 80);
    let directory = &network.directory;
    let rename_file =
        |from, to| fs::rename(directory.get_path(from), directory.get_path(to)).unwrap();
    rename_file("slots-0/1", "slots-0/77");
    rename_file("slots-0/0", "slots-0/1");
    let options = "--slot-directory elsewhere --metrics-address 127.0.0.1:0";
    let mut agent = network.start_agent(0, options);
    agent.wait_for_output("proved_count=3");

    directory.write_file("slots-0/new/large.tar", generate_contents(6).repeat(50));
    directory.write_file("elsewhere/small.tar", generate_contents(7));
    let index_command = "provider index slots-0 elsewhere --provider 0";
    let table = directory.run_command(index_command);
    assert_eq!(summarize_rows(&table), [":elsewhere/small.tar", ":slots-0/new/large.tar"]);
    directory.write_file("new.csv", table);
    directory.run_command("provider index elsewhere --provider 0 --state-directory state-0");
    let commitment = Digest::default();
    directory.run_command(&format!(
        "market assign --provider 1 --commitment {commitment} --size-bytes 1"
    ));
    let assign_command = "market assign --from-csv new.csv --validator 0";
    directory.assert_output(assign_command, "Applied 2 operations");
    directory.assert_output(assign_command, "Applied 0 operations");
    assert_eq!(directory.run_command(&format!("{index_command} --validator 0")).lines().count(), 1);
    agent.wait_for_output("proved_count=5");

    let hashed_bytes = fetch_metric(&agent, "hashed_bytes_total");
    rename_file("slots-0/new", "slots-0/old");
    let period = fetch_metric(&agent, "period") + 1;
    agent.wait_for_output(&format!("period={period} proved_count=5"));
    assert_eq!(fetch_metric(&agent, "hashed_bytes_total"), hashed_bytes);
    drop(agent);
    check_scrub(directory);
}

fn check_scrub(directory: &WorkingDirectory) {
    let command = "provider scrub --provider 0 --slot-directory slots-0";
    directory
        .assert_output(&format!("{command} --slot-directory elsewhere"), "5 of 5 slots are intact");
    let mut contents = directory.read_file("slots-0/old/large.tar");
    contents[1_000_000] ^= 1;
    directory.write_file("slots-0/old/large.tar", contents);
    fs::remove_file(directory.get_path("slots-0/2")).unwrap();
    let command = format!("{command} --slot-directory elsewhere --state-directory state-0");
    let output = directory.build_command(&command).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    for expected in
        ["slot 2 is missing", "slot 8 is damaged", "old/large.tar: it has", "3 of 5 slots"]
    {
        assert_contains(str::from_utf8(&output.stdout).unwrap(), expected);
    }
}
