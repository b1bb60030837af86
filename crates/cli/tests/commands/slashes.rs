//! `slashes --verify` against a validator whose answers are altered.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use proofledger_types::{ProofScheme, Slash, encode, files};

use crate::network::Network;

/// Writes a genesis file whose URLs all lead to validator 0, through a proxy that alters `pattern`.
fn start_altering_proxy(network: &Network, genesis_name: &str, pattern: Vec<u8>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut genesis = network.devnet.chain().genesis().clone();
    let proxy_url = format!("http://{}", listener.local_addr().unwrap());
    let api_url = genesis.validators[0].api_url.clone();
    genesis.validators.iter_mut().for_each(|entry| entry.api_url.clone_from(&proxy_url));
    files::write_json(&network.directory.get_path(genesis_name), &genesis).unwrap();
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
    start_altering_proxy(&network, "altered-slash.json", encode(&slash));
    let command = "slashes --json --genesis altered-slash.json";
    assert!(!directory.run_command(command).starts_with(&export));
    directory.assert_error(&format!("{command} --verify"), "do not match certified checkpoint");

    let certified = directory.query_json("certificate --period 0 --validator 0");
    let missing_root = hex::decode(certified["checkpoint"]["missing_root"].as_str().unwrap());
    start_altering_proxy(&network, "altered-checkpoint.json", missing_root.unwrap());
    directory
        .assert_error("slashes --verify --genesis altered-checkpoint.json", "false checkpoints");
}
