//! What an operator runs before a node starts.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use rcgen::{CertificateParams, KeyPair, date_time_ymd};

use crate::harness::{WorkingDirectory, assert_contains};

const LISTENERS: &str = "peer_listen_address = '127.0.0.1:0'\napi_listen_address = '127.0.0.1:0'";
const TLS: &str = "api.tls = { certificate_file = 'tls.crt', key_file = 'tls.key' }";

/// Returns a directory with the files of a network whose only validator is at `host`.
fn create_validator(host: &str) -> WorkingDirectory {
    let directory = WorkingDirectory::new();
    let market_key = directory.run_command("keygen market.key");
    directory.run_command(&format!(
        "keygen validator.key --validator north --peer-address {host}:1 --api-url https://{host}:2"
    ));
    for name in ["main", "other"] {
        directory.run_command(&format!(
            "genesis --name {name} --validators validator.public.json --output-directory {name} \
             --market-public-key {}",
            market_key.trim()
        ));
    }
    for name in ["genesis.json", "registry.bin"] {
        directory.write_file(name, directory.read_file(&format!("main/{name}")));
    }
    write_certificate(&directory, "localhost", 3000);
    write_config(&directory, TLS);
    directory
}

fn write_config(directory: &WorkingDirectory, settings: &str) {
    directory.write_file("node.toml", format!("{LISTENERS}\n{settings}"));
}

fn write_certificate(directory: &WorkingDirectory, host: &str, last_year: i32) {
    let mut parameters = CertificateParams::new([host.into()]).unwrap();
    parameters.not_after = date_time_ymd(last_year, 1, 1);
    let key = KeyPair::generate().unwrap();
    directory.write_file("tls.crt", parameters.self_signed(&key).unwrap().pem());
    directory.write_file("tls.key", key.serialize_pem());
}

fn read_check_warnings(directory: &WorkingDirectory) -> String {
    let output = directory.build_command("node --check").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

fn find_marker_name(directory: &WorkingDirectory, subdirectory: &str) -> Option<String> {
    let entries = fs::read_dir(directory.get_path(subdirectory)).unwrap();
    let mut names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    names.find(|name| name.ends_with(".initialized"))
}

#[test]
fn check_changes_nothing_and_runs_beside_the_node() {
    let directory = create_validator("localhost");
    assert_contains(&read_check_warnings(&directory), "run `proofledger init`");
    assert!(!directory.get_path("data").exists() && find_marker_name(&directory, ".").is_none());
    directory.run_command("init");
    fs::set_permissions(directory.get_path("validator.key"), Permissions::from_mode(0o440))
        .unwrap();
    let mut node = directory.spawn_command("node");
    node.wait_for_output("serving the client API");
    assert_eq!(read_check_warnings(&directory), "");
    let output = directory.run_command("node --check");
    for expected in ["validator 0, \"north\"", "data, initialized", "expires at 3000-01-01T"] {
        assert_contains(&output, expected);
    }
}

#[test]
fn check_names_the_cause_of_each_error() {
    let directory = create_validator("localhost");
    directory.run_command("init");
    directory.write_file("damaged/identity", "damaged");
    for (settings, expected) in [
        ("max_log_byte = 1", "unknown field `max_log_byte`"),
        ("key_file = 'absent.key'", "cannot use key_file"),
        ("registry_file = 'genesis.json'", "cannot use registry_file"),
        ("address_file = 'genesis.json'", "cannot use address_file"),
        ("genesis_file = 'other/genesis.json'", "chain"),
        ("data_directory = 'genesis.json/data'", "cannot write data_directory"),
        ("data_directory = 'damaged'", "identity"),
        ("api.tls = { certificate_file = 'tls.key', key_file = 'tls.key' }", "no PEM certificate"),
    ] {
        write_config(&directory, settings);
        directory.assert_error("node --check", expected);
    }
    write_config(&directory, TLS);
    directory.assert_error("node --check --observer", "no validator's");
    write_certificate(&directory, "localhost", 2001);
    directory.assert_error("node --check", "expired");
    // 192.0.2.0/24 is reserved for documentation, so no interface has it.
    directory.write_file("node.toml", "peer_listen_address = '192.0.2.1:0'");
    directory.assert_error("node --check", "cannot listen on peer_listen_address");
}

#[test]
fn check_warns_about_settings_that_others_cannot_reach() {
    let directory = create_validator("north.example");
    let warnings = read_check_warnings(&directory);
    assert_contains(&warnings, "peer_listen_address 127.0.0.1:0 accepts only this machine");
    assert_contains(&warnings, "api_listen_address 127.0.0.1:0 accepts only this machine");
    assert_contains(&warnings, "the TLS certificate is not for north.example");
    write_config(&directory, "");
    assert_contains(&read_check_warnings(&directory), "but api.tls is not set");
    write_config(&directory, "key_file = 'market.key'");
    assert_contains(&read_check_warnings(&directory), "waits as a candidate");
}

#[test]
fn key_record_directory_guards_against_a_second_init() {
    let directory = create_validator("localhost");
    write_config(&directory, "key_record_directory = 'records'");
    for command in ["init", "node", "node --check"] {
        directory.assert_error(command, "cannot write the records of key_file");
    }
    assert!(!directory.get_path("data").exists());
    fs::create_dir(directory.get_path("records")).unwrap();
    directory.run_command("init");
    assert!(find_marker_name(&directory, ".").is_none());
    assert!(find_marker_name(&directory, "records").is_some());
    fs::remove_dir_all(directory.get_path("data")).unwrap();
    directory.run_command("init");
    assert!(!directory.get_path("data").exists());
}

#[test]
fn key_record_directory_hides_no_earlier_record_and_is_outside_the_data() {
    let directory = create_validator("localhost");
    directory.run_command("init");
    write_config(&directory, "key_record_directory = 'data/records'");
    directory.assert_error("node", "is inside data_directory");
    fs::create_dir(directory.get_path("records")).unwrap();
    write_config(&directory, "key_record_directory = 'records'");
    let name = find_marker_name(&directory, ".").unwrap();
    directory.assert_error("node --check", &format!("{name} is beside key_file"));
    fs::rename(directory.get_path(&name), directory.get_path(&format!("records/{name}"))).unwrap();
    directory.assert_output("node --check", "is usable");
}

#[test]
fn bash_completes_an_option_of_a_nested_command() {
    let script = WorkingDirectory::new().run_command("completions bash");
    let directory = WorkingDirectory::new();
    directory.write_file(
        "complete.sh",
        script
            + "COMP_WORDS=(proofledger provider scrub --slot-d) COMP_CWORD=3
               _proofledger proofledger --slot-d scrub; echo ${COMPREPLY[@]}",
    );
    let output = Command::new("bash").arg(directory.get_path("complete.sh")).output().unwrap();
    assert_eq!(String::from_utf8(output.stdout).unwrap(), "--slot-directory\n");
}
