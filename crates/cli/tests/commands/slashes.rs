//! `slashes` and `explain` against a validator whose answers are altered.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use proofledger_types::{Genesis, LogProof, ProofScheme, ProviderId, Slash, encode, files};
use serde_json::json;

use crate::harness::{WorkingDirectory, wait_until};
use crate::network::Network;

/// Writes a genesis file whose URLs all lead to validator 0, through a proxy that alters `pattern`.
pub fn start_altering_proxy(directory: &WorkingDirectory, genesis_name: &str, pattern: Vec<u8>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut genesis: Genesis = files::read_json(&directory.get_path("genesis.json")).unwrap();
    let proxy_url = format!("http://{}", listener.local_addr().unwrap());
    let api_url = genesis.validators[0].api_url.clone();
    genesis.validators.iter_mut().for_each(|entry| entry.api_url.clone_from(&proxy_url));
    files::write_json(&directory.get_path(genesis_name), &genesis).unwrap();
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(api_url.trim_start_matches("http://")) else {
                return;
            };
            let [mut input, mut output] =
                [&client, &server].map(|stream| stream.try_clone().unwrap());
            let pattern = pattern.clone();
            std::thread::spawn(move || std::io::copy(&mut input, &mut output));
            std::thread::spawn(move || copy_altered(server, client, &pattern));
        }
    });
}

fn copy_altered(
    mut input: TcpStream,
    mut output: TcpStream,
    pattern: &[u8],
) -> std::io::Result<()> {
    let mut buffer = vec![0; 1 << 20];
    while let length @ 1.. = input.read(&mut buffer)? {
        if let Some(start) =
            buffer[..length].windows(pattern.len()).position(|bytes| bytes == pattern)
        {
            buffer[start + pattern.len() - 1] ^= 1;
        }
        output.write_all(&buffer[..length])?;
    }
    Ok(())
}

#[test]
fn follower_reports_that_printed_slashes_were_discarded() {
    let mut network =
        Network::start_with(ProofScheme::Token, |config| config.parameters.period_rounds = 80);
    network.restart_all(|validator| validator.back_up_data("early"));
    let period = network.directory.query_json("status")["ledger"]["period"].as_u64().unwrap();
    let mut follower = network.directory.spawn_command("slashes --follow --json");
    follower.wait_for_output(&format!("\"period\":{period}"));
    // Like `recover` from an outdated copy, this continues the chain from an earlier checkpoint.
    network.fork_from_backup("early");
    follower.wait_for_output(
        r#"{"code":"fork","message":"FORK: the chain no longer contains checkpoint"#,
    );
}

#[test]
fn history_warns_while_a_challenge_of_its_last_period_can_still_be_slashed() {
    let network = Network::start(ProofScheme::Token);
    wait_until(|| {
        let command = "challenge --customer 0 --key customer.key --slot 0 --no-wait";
        _ = network.directory.try_command(command);
        let output = network.directory.build_command("history --slot 0").output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8_lossy(&output.stderr)
            .contains("are still open, so more slashes may follow")
    });
}

#[test]
fn status_says_how_many_open_challenges_it_omits() {
    let files = (0..21).map(|slot| (ProviderId(0), "file".to_owned(), vec![slot]));
    let network = Network::start_with_files(ProofScheme::Token, files, |config| {
        (config.parameters.period_rounds, config.parameters.response_window_rounds) =
            (72_000, 3000);
    });
    std::thread::scope(|scope| {
        for slot in 0..21 {
            let command =
                format!("challenge --customer 0 --key customer.key --slot {slot} --no-wait");
            let directory = &network.directory;
            scope.spawn(move || wait_until(|| directory.try_command(&command).is_ok()));
        }
    });
    let get_status = || network.directory.run_command("provider status --provider 0");
    wait_until(|| get_status().contains("more, which --json lists"));
    assert_eq!(get_status().matches(" for slot ").count(), 20);
}

#[test]
fn slash_for_a_challenge_does_not_count_towards_an_eviction() {
    let network = Network::start_with(ProofScheme::Token, |config| {
        (config.parameters.period_rounds, config.parameters.eviction_miss_count) = (100, 2);
    });
    let (directory, agent) = (&network.directory, network.start_agent(0, ""));
    wait_until(|| directory.query_json("slot 0")["is_proved"] == true);
    drop(agent);
    directory.run_command("challenge --customer 0 --key customer.key --slot 0 --no-wait");
    let period = directory.query_json("slot 0")["period"].as_u64().unwrap() as u32;
    network.wait_for_deadline(period);
    directory.run_command("market release --slot 0");
    wait_until(|| directory.query_json("slot 0")["provider"].is_null());
    // On a busy machine, the release can come after a second missing proof.
    let is_evicted = directory.run_command("history --slot 0").matches("missing").count() >= 2;
    let status = directory.query_json("provider status --provider 0");
    assert_eq!(
        status["evicted_slots"].as_array().unwrap().contains(&json!(0)),
        is_evicted,
        "{status}"
    );
}

#[test]
fn verified_export_equals_the_honest_one_and_refuses_an_altered_one() {
    let network = Network::start(ProofScheme::Token);
    let directory = &network.directory;
    let mut follower = directory.spawn_command("slashes --verify --follow --json");
    directory.run_command("challenge --customer 0 --key customer.key --slot 4 --no-wait");
    assert_eq!(network.collect_slashes(0).len(), 6);
    let export = directory.run_command("slashes --json --limit 6 --validator 0");
    let lines: Vec<_> = export.split_inclusive('\n').collect();
    follower.wait_for_output(&export);
    for cursor in [0, 1, 3] {
        let command = format!("slashes --verify --json --validator 0 --cursor {cursor}");
        assert!(directory.run_command(&command).starts_with(&lines[cursor..].concat()));
    }

    let slash: Slash = serde_json::from_str(lines[2]).unwrap();
    start_altering_proxy(directory, "altered-slash.json", encode(&slash));
    let command = "slashes --json --genesis altered-slash.json";
    assert!(!directory.run_command(&format!("{command} --no-verify")).starts_with(&export));
    for options in ["", "--verify", "--limit 4", "--provider 1"] {
        directory.assert_error(&format!("{command} {options}"), "do not match checkpoint");
    }
    let explain_slash = |genesis_name| {
        let command = format!("explain --slot {} --period 0 --validator 0", slash.slot);
        let command = format!("{command} --genesis {genesis_name}");
        let slash = directory.query_json(&format!("{command} --allow-stale"))["slash"].take();
        assert_eq!(directory.try_command(&command).is_err(), slash.is_null());
        slash
    };
    assert_eq!(explain_slash("altered-slash.json"), json!(null));
    // The last byte of this pattern is part of `provider`, which the verdict does not determine.
    start_altering_proxy(directory, "altered-provider.json", encode(&slash)[..17].to_vec());
    assert_eq!(explain_slash("altered-provider.json"), json!(null));
    // The tag of the option precedes the slash only in a verdict.
    let pattern = encode(&Some(slash))[..18].to_vec();
    start_altering_proxy(directory, "altered-verdict.json", pattern);
    assert_eq!(explain_slash("altered-verdict.json"), json!(null));

    let mut genesis: Genesis =
        files::read_json(&directory.get_path("altered-provider.json")).unwrap();
    genesis.validators[1..].clone_from_slice(&network.devnet.chain().genesis().validators[1..]);
    files::write_json(&directory.get_path("one-altered.json"), &genesis).unwrap();
    for validator in 1..4 {
        wait_until(|| network.fetch_response(validator, "/v1/slashes").contains("\"sequence\":5"));
    }
    assert_eq!(explain_slash("one-altered.json"), json!(slash));
    directory.assert_output("slashes --json --validator 0 --genesis one-altered.json", &export);
    for (path, expected) in [
        ("/v1/periods/0/slots/4/verdict", "Valid slash"),
        ("/v1/periods/0/slots/5/explanation", "Valid slash"),
        ("/v1/challenges/0/verdict", "Valid slash"),
        ("/v1/certified-status?providers=0,1", "Valid status: provider 1"),
    ] {
        let response = network.fetch_response(0, path);
        directory.write_file("body", response.split_once("\r\n\r\n").unwrap().1);
        directory.assert_output("verify body", expected);
    }

    // The pattern ends with the round of the checkpoint that lists the slash.
    let response = network.fetch_response(0, "/v1/slashes/proof?cursor=2&limit=1");
    let proof: LogProof<Slash> =
        serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
    let pattern = encode(&proof.certified.checkpoint)[..80].to_vec();
    start_altering_proxy(directory, "altered-checkpoint.json", pattern);
    assert_eq!(explain_slash("altered-checkpoint.json"), json!(null));
}
