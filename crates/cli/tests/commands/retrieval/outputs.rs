//! What commands do to the files at their outputs.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};

use super::*;
use crate::harness::assert_contains;

/// The page cache then has bytes that the disk lacks.
#[test]
fn no_byte_is_resumed_after_a_failed_sync() {
    let market = Market::start(&[200_000], 0, |_| {});
    let (directory, _server) = (market.get_directory(), market.start_server(FAST_SERVER));
    let library = market.network.compile_library("failed_sync");
    let command = format!("{RETRIEVE} --slot 0 --mask-key-file commitments.csv --output file");
    let output = directory.build_command(&command).env("LD_PRELOAD", library).output().unwrap();
    assert!(!output.status.success() && !directory.get_path("file").exists());
    assert_contains(&String::from_utf8_lossy(&[output.stdout, output.stderr].concat()), "No space");
    assert_eq!(market.retrieve_slot(0, "file", "")["downloaded_bytes"], 200_000);
}

#[test]
fn link_is_no_stored_file_and_a_replaced_file_keeps_its_mode() {
    let market = Market::start(&[200_000], 0, |_| {});
    let (directory, _server) = (market.get_directory(), market.start_server(FAST_SERVER));
    let path = directory.get_path("file");
    symlink("slots-0/0", &path).unwrap();
    let options = "--slot 0 --mask-key-file commitments.csv --output file";
    let (is_success, rows, _) = market.retrieve_files(options);
    assert!(!is_success && rows[0]["result"] != "present", "{rows:?}");

    fs::remove_file(&path).unwrap();
    directory.write_file("file", "private");
    fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    assert_eq!(market.retrieve_slot(0, "file", "--overwrite")["result"], "retrieved");
    assert_eq!(fs::metadata(&path).unwrap().mode() & 0o777, 0o640);
}

/// The slot has the salt of the file, and another root.
#[test]
fn present_file_does_not_hide_a_forged_commitment() {
    let forge_content = |_, bytes: &[u8]| {
        let mut content =
            ProofScheme::Compact.compute_content(std::io::Cursor::new(bytes)).unwrap();
        content.commitment.0[16..].fill(0xab);
        content
    };
    let market = Market::start_with_contents(&[200_000], forge_content, 0, |_| {});
    market.wait_for_customer();
    let (is_success, rows, _) =
        market.retrieve_files("--slot 0 --mask-key-file commitments.csv --output slots-0/0");
    assert!(!is_success, "{rows:?}");
    assert_contains(&rows[0].to_string(), "commitment");
}

#[test]
fn no_output_option_replaces_a_key() {
    let market = Market::start(&[1], 0, |_| {});
    let (directory, key) =
        (market.get_directory(), market.get_directory().read_file("customer.key"));
    market.wait_for_customer();
    directory.write_file("slots.csv", "slot\n0\n");
    for command in [
        "challenge --customer 0 --key customer.key --slot 0 --output",
        "explain --slot 0 --period 0 --wait --output",
        "report --manifest slots.csv --period 0 --output",
        "provider scrub --provider 0 --slot-directory slots-0 --metrics-file",
    ] {
        directory.assert_error(&format!("{command} customer.key"), "the file exists and");
        assert!(directory.read_file("customer.key") == key, "{command}");
        // A command replaces its own earlier output.
        for _ in 0..2 {
            directory.run_command(&format!("{command} output"));
        }
        fs::remove_file(directory.get_path("output")).unwrap();
    }
}
