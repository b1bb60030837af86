//! A node whose disk hangs, whose settings are wrong or that gets a signal.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::Command;

use proofledger_types::{Amount, ProofScheme, ValidatorId, files};
use rustix::fs::{CWD, Mode, mkfifoat};
use rustix::process::Signal;

use crate::harness::{WorkingDirectory, assert_contains, wait_until};
use crate::network::Network;

impl Network {
    /// Returns the response with its headers, or nothing if the validator does not listen.
    pub fn fetch_response(&self, validator: usize, path: &str) -> String {
        let url = &self.devnet.chain().genesis().validators[validator].api_url;
        let mut response = String::new();
        let _ = TcpStream::connect(url.trim_start_matches("http://")).and_then(|mut stream| {
            stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
            stream.read_to_string(&mut response)
        });
        response
    }

    #[track_caller]
    pub fn wait_for_readiness(&self, validator: usize, expected: &str) {
        wait_until(|| self.fetch_response(validator, "/health/ready").contains(expected));
    }

    /// Compiles the C file `name` of this directory for `LD_PRELOAD`.
    pub fn compile_library(&self, name: &str) -> PathBuf {
        let library = self.directory.get_path(&format!("{name}.so"));
        let source = format!("{}/tests/commands/{name}.c", env!("CARGO_MANIFEST_DIR"));
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", &source, "-o"]).arg(&library);
        assert!(compiler.status().unwrap().success());
        library
    }

    /// Stops validator 3, and returns the command that starts it.
    fn detach_validator(&mut self) -> String {
        let validator = self.devnet.get_validator(ValidatorId(3));
        validator.kill().unwrap();
        format!("node --config {}", validator.get_config_file().display())
    }
}

#[test]
fn validator_with_a_hung_archive_or_log_is_not_ready() {
    let mut network = Network::start_with(ProofScheme::Token, |config| {
        config.parameters.snapshot_interval_checkpoints = 4;
        config.node_settings.insert("max_log_bytes".into(), (256 << 10).into());
    });
    let data_directory = network.devnet.get_validator(ValidatorId(3)).get_data_directory();
    network.wait_for_readiness(3, "200 OK");
    for (extension, thread) in [("snapshot.partial", "archive"), ("segment", "log")] {
        // Opening a FIFO blocks. The call fails for the files that exist already.
        for number in 1..1000 {
            let path = data_directory.join(format!("{number:010}.{extension}"));
            let _ = mkfifoat(CWD, path, Mode::RWXU);
        }
        network.wait_for_readiness(3, &format!("its {thread} thread made no progress"));
        assert_contains(&network.fetch_response(3, "/health/ready"), "503 Service Unavailable");
        assert_contains(&network.fetch_response(3, "/metrics"), "proofledger_ready 0");
    }
    let validator = network.devnet.get_validator(ValidatorId(3));
    wait_until(|| validator.read_log_tail().contains("its log thread made no progress"));
}

#[test]
fn validator_with_a_blocked_sequencer_is_not_ready_until_it_resumes() {
    let mut network = Network::start(ProofScheme::Token);
    let arguments = network.detach_validator();
    let library = network.compile_library("blocked_sequencer");
    let _node = network.directory.spawn_configured(&arguments, |command| {
        command.env("LD_PRELOAD", &library);
    });
    network.wait_for_readiness(3, "200 OK");
    network.directory.write_file("block-sequencer", "");
    network.wait_for_readiness(3, "its sequencer thread made no progress");
    std::fs::remove_file(network.directory.get_path("block-sequencer")).unwrap();
    network.wait_for_readiness(3, "200 OK");
}

#[test]
fn log_that_is_unreadable_after_the_synced_end_costs_only_a_new_mount() {
    let mut network = Network::start_with(ProofScheme::Token, |config| {
        config.node_settings.insert("max_log_bytes".into(), (256 << 20).into());
    });
    network.wait_for_readiness(3, "200 OK");
    let arguments = network.detach_validator();
    let data_directory = network.devnet.get_validator(ValidatorId(3)).get_data_directory();
    // The record's header and the segment's number precede the synced length.
    let record = std::fs::read(data_directory.join("0000000000.synced")).unwrap();
    let synced_end = u64::from_le_bytes(record[12..20].try_into().unwrap());
    let segment_path = data_directory.join("0000000001.segment");
    let segment = std::fs::read(&segment_path).unwrap();
    let library = network.compile_library("unreadable_tail");
    let mut node = network.directory.spawn_configured(&arguments, |command| {
        command.env("LD_PRELOAD", &library);
        command.env("UNREADABLE_FILE", &segment_path);
        command.env("UNREADABLE_OFFSET", synced_end.next_multiple_of(4096).to_string());
    });
    assert_contains(
        &node.wait_for_output("0000000001.segment: Input/output error"),
        "mount it again",
    );
    drop(node);
    assert!(std::fs::read(&segment_path).unwrap() == segment, "the start has changed the log");
    // A new mount ends the errors.
    let _node = network.directory.spawn_command(&arguments);
    network.wait_for_readiness(3, "200 OK");
}

#[test]
fn validator_whose_standard_error_is_blocked_keeps_committing_and_stops_at_a_signal() {
    let mut network = Network::start(ProofScheme::Token);
    let arguments = network.detach_validator();
    let (_reader, mut writer) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&writer, true).unwrap();
    while writer.write(&[0]).is_ok() {}
    rustix::io::ioctl_fionbio(&writer, false).unwrap();
    let mut node = network.directory.spawn_configured(&arguments, |command| {
        // The sequencer then logs each commit.
        command.env("RUST_LOG", "proofledger_validator=debug,info").stderr(writer);
    });
    network.wait_for_readiness(3, "200 OK");
    network.devnet.get_validator(ValidatorId(0)).kill().unwrap();
    let get_round = || {
        let response = network.fetch_response(3, "/v1/status");
        let status: serde_json::Value =
            serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
        status["ledger"]["commit_round"].as_u64().unwrap()
    };
    let first_round = get_round();
    wait_until(|| get_round() > first_round + 20);
    assert_eq!(node.stop_with_signal(Signal::TERM).code(), Some(0));
}

#[test]
fn sighup_requests_a_certificate_reload() {
    let mut network = Network::start(ProofScheme::Token);
    let arguments = network.detach_validator();
    let mut node = network.directory.spawn_command(&arguments);
    node.wait_for_output("restoring the state");
    node.send_signal(Signal::HUP);
    node.wait_for_output("there is no TLS certificate to reload");
    assert_eq!(node.stop_with_signal(Signal::TERM).code(), Some(0));
}

#[test]
fn signal_during_the_restore_stops_the_node_with_exit_code_0() {
    let mut network = Network::start(ProofScheme::Token);
    let arguments = network.detach_validator();
    let data_directory = network.devnet.get_validator(ValidatorId(3)).get_data_directory();
    let path = data_directory.ancestors().nth(2).unwrap().join("registry.bin");
    std::fs::remove_file(&path).unwrap();
    mkfifoat(CWD, &path, Mode::RWXU).unwrap();
    for signal in [Signal::TERM, Signal::INT] {
        let mut node = network.directory.spawn_command(&arguments);
        // Opening completes once the node reads its registry, which then never arrives.
        let _writer = std::fs::File::create(&path).unwrap();
        assert_eq!(node.stop_with_signal(signal).code(), Some(0), "{signal:?}");
    }
}

#[test]
fn empty_path_is_reported_with_its_key() {
    let directory = WorkingDirectory::new();
    for (key, other_setting) in [
        ("genesis_file", ""),
        ("registry_file", ""),
        ("key_file", ""),
        ("data_directory", ""),
        ("api.tls.certificate_file", "api.tls.key_file = 'key.pem'"),
        ("api.tls.key_file", "api.tls.certificate_file = 'chain.pem'"),
    ] {
        directory.write_file("node.toml", format!("{key} = ''\n{other_setting}"));
        for command in ["init", "node"] {
            directory.assert_error(command, &format!("node.toml: {key} is empty"));
        }
    }
}

#[test]
fn damaged_history_is_kept_and_rebuilt_from_the_other_validators() {
    let mut network = Network::start_with(ProofScheme::Token, |config| {
        config.parameters.snapshot_interval_checkpoints = 4;
    });
    network.collect_slashes(0);
    let expected = network.fetch_response(0, "/v1/slashes?limit=5");
    let validator = network.devnet.get_validator(ValidatorId(3));
    validator.kill().unwrap();
    let path = validator.get_data_directory().join("history.redb");
    let mut bytes = std::fs::read(&path).unwrap();
    bytes.chunks_mut(4096).skip(1).for_each(|page| page[2] ^= 0x40);
    std::fs::write(&path, &bytes).unwrap();
    validator.start().unwrap();

    let expected_body = expected.split_once("\r\n\r\n").unwrap().1;
    wait_until(|| network.fetch_response(3, "/v1/slashes?limit=5").ends_with(expected_body));
    network.wait_for_readiness(3, "200 OK");
    assert!(
        std::fs::read(path.with_added_extension("damaged-1")).unwrap()[4096..] == bytes[4096..]
    );
}

/// Another chain fails the handshake exactly as another peer protocol version does.
#[test]
fn both_ends_of_a_connection_name_another_release_or_chain() {
    let mut network = Network::start(ProofScheme::Token);
    let (command, mut genesis) =
        (network.detach_validator(), network.devnet.chain().genesis().clone());
    genesis.parameters.slash_amount += Amount(1);
    files::write_json(&network.devnet.get_genesis_file(), &genesis).unwrap();
    let data_directory = network.devnet.get_validator(ValidatorId(3)).get_data_directory();
    std::fs::remove_dir_all(data_directory).unwrap();
    network.directory.run_command(&command.replacen("node", "init", 1));

    let expected = "the peer has another chain id, or runs an incompatible release";
    let mut listener = network.directory.spawn_command(&command);
    assert_contains(&listener.wait_for_output(expected), "refused an inbound connection");
    let dialer_log = network.devnet.get_validator(ValidatorId(0)).get_log_file();
    wait_until(|| std::fs::read_to_string(&dialer_log).unwrap().contains(expected));
}
