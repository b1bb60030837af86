//! `history export`, `verify` and `import`.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use proofledger_storage::History;
use proofledger_types::{Certificate, CheckpointRecord, ProofScheme, ValidatorId, encode};
use rustix::process::Signal;

use crate::harness::{assert_contains, wait_until};
use crate::network::Network;
use crate::rewriting_proxy::RewritingProxy;

type RecordEntry = (CheckpointRecord, Option<Certificate>);

fn start_network() -> Network {
    Network::start_with(ProofScheme::Token, |config| {
        config.parameters.snapshot_interval_checkpoints = 4;
    })
}

fn fetch_first_slashes(network: &Network, validator: usize) -> String {
    let response = network.fetch_response(validator, "/v1/slashes?limit=5");
    response.split_once("\r\n\r\n").unwrap_or_default().1.to_owned()
}

#[test]
fn archive_restores_a_history_that_every_validator_has_lost() {
    let mut network = start_network();
    network.directory.assert_error("history verify archive", "has no archive.redb");
    network.directory.run_command("history export --output archive");
    let mut follower = network.directory.spawn_command("history export --output archive --follow");
    network.collect_slashes(0);
    let expected = fetch_first_slashes(&network, 0);
    assert_contains(&expected, "\"sequence\":0");
    network.wait_for_deadline(1);
    assert_eq!(follower.stop_with_signal(Signal::TERM).code(), Some(0));

    // Validator 3 stops first, so the archive reaches its snapshot.
    let import = "history import archive --config validator-3/node.toml";
    network.directory.assert_error(import, "is in use by another process");
    network.devnet.get_validator(ValidatorId(3)).kill().unwrap();
    network.directory.run_command("history export --output archive");
    for validator in network.devnet.validators_mut() {
        validator.kill().unwrap();
        std::fs::remove_file(validator.get_data_directory().join("history.redb")).unwrap();
    }
    network.directory.run_command("history verify archive");
    network.directory.run_command(import);
    network.devnet.validators_mut().iter_mut().for_each(|validator| validator.start().unwrap());
    network.wait_for_readiness(3, "200 OK");
    for validator in [3, 0] {
        wait_until(|| fetch_first_slashes(&network, validator) == expected);
    }
}

#[test]
fn archive_of_an_abandoned_history_is_neither_extended_nor_imported() {
    let mut network = start_network();
    network.restart_all(|validator| validator.back_up_data("backup"));
    network.wait_for_deadline(1);
    network.directory.run_command("history export --output archive");
    network.recover_from_backup("backup");
    network.directory.assert_error("history export --output archive", "has abandoned it");

    let validator = network.devnet.get_validator(ValidatorId(3));
    validator.kill().unwrap();
    std::fs::remove_file(validator.get_data_directory().join("history.redb")).unwrap();
    let import = "history import archive --config validator-3/node.toml";
    network.directory.assert_error(import, "Imported 0 checkpoints");
}

#[test]
fn archive_starts_after_a_lost_range_and_a_late_validator_returns_that_range() {
    let mut network = start_network();
    network.collect_slashes(0);
    let expected = fetch_first_slashes(&network, 0);
    wait_until(|| fetch_first_slashes(&network, 3) == expected);
    network.devnet.get_validator(ValidatorId(3)).kill().unwrap();
    let index = network.directory.query_json("certificate")["checkpoint"]["index"].as_u64();
    let first_index = index.unwrap() + 12;
    wait_until(|| {
        network.directory.try_command(&format!("certificate --checkpoint {first_index}")).is_ok()
    });
    network.devnet.validators_mut().iter_mut().for_each(|validator| validator.kill().unwrap());
    for validator in &mut network.devnet.validators_mut()[..3] {
        std::fs::remove_file(validator.get_data_directory().join("history.redb")).unwrap();
        // A start creates an empty history.
        validator.start().unwrap();
        wait_until(|| validator.get_data_directory().join("history.checksums").exists());
        wait_until(|| validator.get_data_directory().join("history.redb").exists());
        validator.kill().unwrap();
    }
    let configs = String::from_iter((0..3).map(|index| format!(" validator-{index}/node.toml")));
    let command = format!("recover --abandon-checkpoint 1000000 --config{configs}");
    let report = network.directory.try_command(&command).unwrap_err();
    let (_, base) = report.rsplit_once("confirm with --checkpoint ").expect(&report);
    network.directory.run_command(&format!("{command} --checkpoint {base}"));
    network.devnet.validators_mut()[..3].iter_mut().for_each(|it| it.start().unwrap());

    let export = format!("history export --output archive --first-checkpoint {}", base.trim());
    wait_until(|| network.directory.try_command("market end-grace").is_ok());
    network.directory.assert_error("history export --output archive", "--first-checkpoint");
    network.directory.run_command(&export);
    network.directory.run_command("history export --output archive");
    let report = network.directory.build_command("history verify archive").output().unwrap().stderr;
    assert_contains(
        &String::from_utf8(report).unwrap(),
        &format!("checkpoints {} to", base.trim()),
    );
    network
        .directory
        .assert_error("history export --output archive --first-checkpoint 1", "starts at");

    assert_ne!(fetch_first_slashes(&network, 0), expected);
    let mut late = network.directory.spawn_command("node --config validator-3/node.toml");
    late.wait_for_output("moved the data of an abandoned history");
    for validator in [0, 3] {
        wait_until(|| fetch_first_slashes(&network, validator) == expected);
    }
}

#[test]
fn export_stores_no_altered_record() {
    let network = start_network();
    network.collect_slashes(0);
    let proxy = RewritingProxy::start(&network, &[0]);
    for percent in (1..100).step_by(7) {
        proxy.set_rewrite(move |request| {
            let (status, mut body) = request.forward();
            if request.path.starts_with("/v1/records") {
                let index = body.len() * percent / 100;
                body[index] ^= 1;
            }
            (status, body)
        });
        let options = "--genesis proxied.json --validator 0";
        network.directory.run_command(&format!("history export --output {percent} {options}"));
        network.directory.run_command(&format!("history verify {percent}"));
    }
}

#[test]
fn second_process_is_refused_while_an_export_has_the_archive() {
    let network = start_network();
    let mut follower = network.directory.spawn_command("history export --output archive --follow");
    wait_until(|| network.directory.get_path("archive/handovers.json").exists());
    for command in [
        "verify archive",
        "export --output archive",
        "import archive --config validator-0/node.toml",
    ] {
        network.directory.assert_error(&format!("history {command}"), "archive is in use");
    }
    follower.stop_with_signal(Signal::KILL);
    network.directory.run_command("history export --output archive");
    network.directory.run_command("history verify archive");
}

#[test]
fn verify_changes_no_file_and_passes_only_a_whole_archive() {
    let network = start_network();
    let directory = &network.directory;
    directory.run_command("history export --output archive");
    network.collect_slashes(0);
    directory.run_command("history export --output archive");
    let read_files = || {
        let entries = directory.get_path("archive").read_dir().unwrap().map(Result::unwrap);
        BTreeMap::from_iter(entries.map(|it| (it.file_name(), std::fs::read(it.path()).unwrap())))
    };
    let run_command = |command| {
        let output = directory.build_command(command).output().unwrap();
        (output.status.code(), String::from_utf8(output.stderr).unwrap())
    };
    let verify_archive = || {
        let files = read_files();
        let result = run_command("history verify archive");
        assert!(read_files() == files, "the archive has changed");
        result
    };
    let (expected, bytes) = (verify_archive(), directory.read_file("archive/archive.redb"));
    assert_eq!(expected.0, Some(0), "{}", expected.1);
    let mut detected = Vec::new();
    let pages =
        bytes.chunks(4096).enumerate().filter(|(_, page)| page.iter().any(|&byte| byte != 0));
    // Byte 9 selects the last commit.
    for offset in [9].into_iter().chain(pages.map(|(index, _)| index * 4096 + 20)) {
        let mut damaged = bytes.clone();
        damaged[offset] ^= 1;
        directory.write_file("archive/archive.redb", &damaged);
        let result = verify_archive();
        // A free page holds nothing.
        if result != expected {
            assert!(result.0 == Some(1) && result.1.contains("is damaged"), "{offset}: {result:?}");
            detected = damaged;
        }
    }
    directory.write_file("archive/archive.redb", detected);
    let (exit_code, report) = run_command("history export --output archive");
    assert!(exit_code == Some(0) && report.contains("archive.redb.damaged-1"), "{report}");
    assert_eq!(verify_archive().0, Some(0));
}

#[test]
fn export_fetches_the_certificates_that_a_validator_omits() {
    let network = start_network();
    network.wait_for_deadline(0);
    let proxy = RewritingProxy::start(&network, &[0, 1, 2, 3]);
    proxy.set_rewrite(|request| {
        let (status, body) = request.forward();
        if !request.path.starts_with("/v1/records") || status != 200 {
            return (status, body);
        }
        let (mut unread, mut stripped) = (&body[4..], Vec::new());
        while !unread.is_empty() {
            let (record, _) = RecordEntry::deserialize(&mut unread).unwrap();
            stripped.extend(encode::<RecordEntry>(&(record, None)));
        }
        (status, encode(&stripped))
    });
    let read_index = |command: &str| {
        let output = network.directory.build_command(command).output().unwrap();
        let report = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success(), "{report}");
        report.trim_end().trim_end_matches('.').rsplit(' ').next().unwrap().parse::<u64>().unwrap()
    };
    let index = read_index("history export --output archive --genesis proxied.json");
    assert_eq!(read_index("history verify archive"), index);
    let history = History::open_read_only(&network.directory.get_path("archive/archive.redb"));
    let closing = history.unwrap().get_period_checkpoint(0).unwrap().unwrap();
    assert!(closing.successors.len() < 3, "{closing:?}");
}
