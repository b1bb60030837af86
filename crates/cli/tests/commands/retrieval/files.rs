//! Files, ranges and manifests from an honest provider.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};

use proofledger_types::ProofScheme;
use rustix::process::Signal;
use serde_json::json;

use super::*;
use crate::harness::assert_contains;
use crate::rewriting_proxy::{RewritingProxy, omit_items};

const SIZES: [usize; 6] = [0, 1, EXTENT, EXTENT + 1, 200_000, 5_000_001];

fn get_column(market: &Market, slot: usize, index: usize) -> String {
    let table = String::from_utf8(market.get_directory().read_file("commitments.csv")).unwrap();
    table.lines().nth(slot + 1).unwrap().split(',').nth(index).unwrap().into()
}

fn list_outcomes(rows: &[Value]) -> Vec<&str> {
    rows.iter()
        .map(|row| row["error"]["code"].as_str().or(row["result"].as_str()).unwrap())
        .collect()
}

#[test]
fn files_ranges_and_manifests_arrive_verified() {
    let market = Market::start(&SIZES, 0, |_| {});
    let directory = market.get_directory();
    let unkeyed = add_unkeyed_slot(&market, 5);
    let _server = market.start_server(&format!("{FAST_SERVER} --max-slots-per-file 2"));

    let (is_success, rows, errors) =
        market.retrieve_files("--manifest commitments.csv --output-directory all");
    assert!(is_success && list_outcomes(&rows) == ["retrieved"; 6], "{rows:?} {errors}");
    for (slot, expected) in market.contents.iter().enumerate() {
        assert!(directory.read_file(&format!("all/slots-0/{slot}")) == *expected, "slot {slot}");
    }
    assert_eq!(fs::read_dir(directory.get_path("all/slots-0")).unwrap().count(), SIZES.len());

    directory.write_file("all/slots-0/4", vec![0; SIZES[4]]);
    let (is_success, rows, _) =
        market.retrieve_files("--manifest commitments.csv --output-directory all");
    assert_eq!(
        list_outcomes(&rows),
        ["present", "present", "present", "present", "output_exists", "present"]
    );
    assert!(!is_success && directory.read_file("all/slots-0/4") == vec![0; SIZES[4]]);
    assert_eq!(market.retrieve_slot(4, "all/slots-0/4", "--overwrite")["result"], "retrieved");

    check_ranges(&market, 5);
    check_wrong_inputs(&market);
    check_saved_manifest(&market);
    check_names_with_spaces(&market);
    wait_until(|| directory.query_json(&format!("slot {unkeyed}"))["provider"] == 0);
    check_ranges(&market, unkeyed);
    check_unkeyed_slot(&market, unkeyed);
    assert_eq!(market.list_partial_files(), [""; 0].map(std::path::PathBuf::from));
}

/// Returns a further slot, with the unkeyed commitment of `slot`.
fn add_unkeyed_slot(market: &Market, slot: usize) -> usize {
    let (commitment, size_bytes) = (get_column(market, slot, 4), SIZES[slot]);
    let command = format!(
        "market assign --provider 0 --customer 0 --commitment {commitment} --size-bytes {size_bytes}"
    );
    market.get_directory().run_command(&command);
    SIZES.len()
}

fn check_ranges(market: &Market, slot: usize) {
    let (directory, file) = (market.get_directory(), &market.contents[5]);
    let command = format!(
        "{RETRIEVE} --slot {slot} --mask-key-file commitments.csv --output part --overwrite"
    );
    for (offset, length) in
        [(0, 1), (EXTENT - 1, 2), (100_001, 3_000_000), (5_000_000, 1), (77, 0), (5_000_001, 0)]
    {
        directory.run_command(&format!("{command} --offset {offset} --length {length}"));
        assert!(directory.read_file("part") == file[offset..offset + length], "{offset} {length}");
    }
    directory.run_command(&format!("{command} --offset 4900000"));
    for range in [
        "--offset 5000002",
        "--offset 1 --length 5000001",
        "--offset 2 --length 18446744073709551615",
    ] {
        directory.assert_error(&format!("{command} {range}"), "which has 5000001 bytes");
    }
    assert!(directory.read_file("part") == file[4_900_000..]);
}

fn check_wrong_inputs(market: &Market) {
    let (directory, mask_key) = (market.get_directory(), get_column(market, 4, 3));
    directory.write_file("4.mask", format!("\u{feff}{mask_key}\r\n"));
    let command = format!("{RETRIEVE} --mask-key-file 4.mask --output wrong");
    directory.assert_error(&format!("{command} --slot 5"), "mask_key is not that of slot 5");
    directory.assert_error(
        &format!("{command} --slot 5 --length 9 --commitment {}", get_column(market, 5, 0)),
        "mask_key is not that of slot 5",
    );
    directory.assert_error(&format!("{command} --slot 0"), "mask_key is not that of slot 0");
    directory.assert_error(&format!("{command} --slot 99"), "slot 99");
    let commitment = get_column(market, 4, 0);
    for other in [get_column(market, 5, 0), format!("{}{}", &commitment[..32], "0".repeat(32))] {
        directory
            .assert_error(&format!("{command} --slot 4 --commitment {other}"), "has commitment");
    }
    let other_key = command.replace("customer.key", "provider-1.key");
    directory.assert_error(&format!("{other_key} --slot 4"), "provider-1.key: customer 0 has key");
    assert!(!directory.get_path("wrong").exists());
    directory.assert_output(&format!("{command} --slot 4 --commitment {commitment}"), "retrieved");
}

fn check_saved_manifest(market: &Market) {
    let directory = market.get_directory();
    let [key_1, key_2] = [1, 2].map(|slot| get_column(market, slot, 3));
    let text = format!(
        "\u{feff}My files;;\r\n\r\nFile;Mask key;Slot\r\n\"a; b/é.bin\";{key_1};1\r\n../escaped;{key_1};1\r\n\
         /absolute;{key_2};2\r\nabsolute;{key_1};1\r\nabsolute;{key_2};2\r\n;{key_2};2\r\nshort;abc;2\r\nunknown;{key_2};99\r\n"
    );
    directory.write_file("saved.csv", text);
    let (is_success, rows, errors) =
        market.retrieve_files("--manifest saved.csv --output-directory saved");
    let expected = [
        "retrieved",
        "invalid_input",
        "retrieved",
        "invalid_input",
        "present",
        "retrieved",
        "invalid_input",
        "not_found",
    ];
    assert_eq!((is_success, list_outcomes(&rows)), (false, expected.into()), "{errors}");
    assert_eq!(
        Value::from_iter(rows.iter().map(|row| row["row"].clone())),
        json!([4, 5, 6, 7, 8, 9, 10, 11])
    );
    for (name, slot) in [("a; b/é.bin", 1), ("absolute", 2), ("2", 2)] {
        assert!(directory.read_file(&format!("saved/{name}")) == market.contents[slot], "{name}");
    }
    assert!(!directory.get_path("escaped").exists());
    let (_, rows, _) =
        market.retrieve_files("--manifest commitments.csv --file slots-0/3 --output-directory one");
    assert_eq!((rows.len(), &rows[0]["slot"]), (1, &json!(3)));
}

fn check_names_with_spaces(market: &Market) {
    let (directory, names) = (market.get_directory(), ["name", "name ", " name", "name\u{a0}"]);
    names
        .iter()
        .zip(&market.contents[1..])
        .for_each(|(name, bytes)| directory.write_file(name, bytes));
    let table = directory.build_command("commitment").args(names).output().unwrap().stdout;
    directory.write_file("spaces.csv", table);
    directory.run_command(&format!("{RETRIEVE} --manifest spaces.csv --output-directory spaces"));
    for name in names {
        assert!(
            directory.read_file(&format!("spaces/{name}")) == directory.read_file(name),
            "{name:?}"
        );
    }
    directory.write_file("a\tb", "");
    let errors = directory.build_command("commitment").arg("a\tb").output().unwrap().stderr;
    assert_contains(&String::from_utf8(errors).unwrap(), "cannot restore the name");
}

fn check_unkeyed_slot(market: &Market, slot: usize) {
    let (directory, mask_key) = (market.get_directory(), get_column(market, 5, 3));
    let command = format!("{RETRIEVE} --slot {slot} --output unkeyed");
    let wrong = format!("{command} --mask-key {}", get_column(market, 4, 3));
    directory.assert_error(&wrong, "mask_key is not that of slot");
    directory.assert_error(&format!("{wrong} --length 5"), "needs the file's keyed commitment");
    let keyed = get_column(market, 5, 0);
    directory.assert_error(
        &format!("{wrong} --length 5 --commitment {keyed}"),
        "mask_key is not that of slot",
    );
    assert!(!directory.get_path("unkeyed").exists());
    directory.run_command(&format!("{command} --mask-key {mask_key}"));
    assert!(directory.read_file("unkeyed") == market.contents[5]);
}

#[test]
fn killed_download_resumes_and_repairs_its_partial_file() {
    let market = Market::start(&[3_000_000], 0, |_| {});
    let (directory, _server) =
        (market.get_directory(), market.start_server("--retrieval-address 127.0.0.1:0"));
    let command = format!("{RETRIEVE} --slot 0 --mask-key-file commitments.csv --output file");
    let mut download = directory.spawn_command(&command);
    // Each record has 48 bytes, and follows the bytes of the file.
    let has_records = |path: &std::path::PathBuf| {
        fs::metadata(path).is_ok_and(|it| it.size() >= 3_000_000 + 8 * 48)
    };
    crate::harness::poll_condition(std::time::Duration::from_millis(5), || {
        market.list_partial_files().iter().any(has_records)
    });
    download.send_signal(Signal::STOP);
    directory.assert_error(&command, "another download is writing it");
    download.stop_with_signal(Signal::KILL);
    assert!(!directory.get_path("file").exists());

    fs::hard_link(&market.list_partial_files()[0], directory.get_path("link")).unwrap();
    directory.assert_error(&command, "has another name too");
    fs::remove_file(directory.get_path("link")).unwrap();

    // As after a power loss, the bytes of some records are not there.
    let partial = fs::File::options().write(true).open(&market.list_partial_files()[0]).unwrap();
    (0..4).for_each(|index| partial.write_all_at(&[0; 100], index * 2 * EXTENT as u64).unwrap());
    let row = market.retrieve_slot(0, "file", "");
    let [resumed, downloaded] =
        ["resumed_bytes", "downloaded_bytes"].map(|name| row[name].as_u64().unwrap());
    assert!(resumed >= 4 * EXTENT as u64 && resumed + downloaded == 3_000_000, "{row}");
    assert!(market.list_partial_files().is_empty());
}

#[test]
fn new_provider_fetches_a_moved_slot_and_accepts_it() {
    let market = Market::start(&[1_000_000, 10], 0, |_| {});
    let (directory, _server) = (market.get_directory(), market.start_server(FAST_SERVER));
    fs::create_dir(directory.get_path("slots-1")).unwrap();
    let mut new_daemon = market.network.start_agent(1, FAST_SERVER);
    let permit = "permit --customer 0 --key customer.key --manifest commitments.csv --provider 1";
    directory.assert_output(&format!("{permit} --output permission.json"), "may download 2 slots");
    assert_eq!(fs::metadata(directory.get_path("permission.json")).unwrap().mode() & 0o077, 0);
    directory.assert_error(&format!("{permit} --output permission.json"), "exists");
    directory.run_command(&format!("{permit} --output expired.json --valid-for 0s"));

    let fetch =
        "provider fetch --provider 1 --key provider-1.key --slot-directory slots-1 --permission";
    directory.assert_error(&format!("{fetch} permission.json"), "wait for `market move`");
    directory.run_command("market move --slot 0 --provider 1");
    directory.assert_error(&format!("{fetch} expired.json --slot 0"), "has expired");
    directory
        .assert_error(&format!("{fetch} commitments.csv"), "not an output of `proofledger permit`");
    let other_provider =
        fetch.replace("provider 1 --key provider-1", "provider 0 --key provider-0");
    directory
        .assert_error(&format!("{other_provider} permission.json"), "is for provider 1, not 0");
    // The first choice denies the offer.
    let proxy = RewritingProxy::start(&market.network, &[0]);
    proxy.set_rewrite(omit_items);
    let command = format!("{fetch} permission.json --validator 0 --genesis proxied.json");
    assert_contains(&directory.run_command(&command), "retrieved");
    assert_eq!(
        fs::read_dir(directory.get_path("slots-1"))
            .unwrap()
            .flatten()
            .filter(|it| it.path().is_file())
            .count(),
        1
    );

    new_daemon.wait_for_output("accepted, and owed from the next period");
    wait_until(|| directory.query_json("slot 0")["provider"] == 1);
    fs::remove_file(directory.get_path("slots-0/0")).unwrap();
    assert_eq!(market.retrieve_slot(0, "file", "")["result"], "retrieved");
}

#[test]
fn slot_of_another_scheme_is_refused_by_name() {
    let network = Network::start(ProofScheme::Merkle);
    let command = format!("{RETRIEVE} --slot 0 --mask-key {} --output file", "0".repeat(64));
    network.directory.assert_error(&command, "only compact slots can be retrieved");
}

#[test]
fn report_finds_the_slots_of_the_output_of_commitment() {
    let market = Market::start(&[10, 20, 10], 0, |config| config.parameters.period_rounds = 80);
    let directory = market.get_directory();
    market.wait_for_customer();
    let command = "report --manifest commitments.csv --period 0";
    directory.assert_error(command, "with --customer");
    let table = directory.run_command(&format!("{command} --customer 0 --csv"));
    let slots = Vec::from_iter(table.lines().map(|line| line.split(',').next().unwrap()));
    assert_eq!(slots, ["slot", "0", "1", "2"]);

    directory.write_file("unassigned", "no slot has this file");
    directory
        .write_file("commitments.csv", directory.run_command("commitment slots-0/0 unassigned"));
    directory.assert_error(&format!("{command} --customer 0"), "row 3: no slot of customer 0");
}
