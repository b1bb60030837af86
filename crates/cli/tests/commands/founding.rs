//! `keygen`, `genesis`, `init` and `node`.

use std::os::unix::fs::PermissionsExt;

use proofledger_types::{ValidatorEntry, files};
use rustix::process::Signal;
use serde_json::{Map, Value};
use tokio::net::TcpSocket;

use crate::harness::{WorkingDirectory, assert_contains};
use crate::network::generate_contents;

/// Returns a directory with the example CSV files, and a `genesis` command that reads them.
fn prepare_examples() -> (WorkingDirectory, String) {
    let directory = WorkingDirectory::new();
    for name in ["providers.csv", "slots.csv", "customers.csv"] {
        directory.write_file(name, std::fs::read(format!("../../examples/{name}")).unwrap());
    }
    directory.run_command(
        "keygen a.key --validator a --peer-address a.example:7100 --api-url http://a.example:7200",
    );
    let command = format!(
        "genesis --name archive --proof-scheme merkle --validators a.public.json \
         --providers providers.csv --slots slots.csv --customers customers.csv \
         --market-public-key {}",
        directory.run_command("keygen market.key")
    );
    (directory, command)
}

#[test]
fn genesis_holds_the_given_rows_and_parameters() {
    let (directory, command) = prepare_examples();
    let slots = String::from_utf8(directory.read_file("slots.csv")).unwrap();
    let mut lines: Vec<_> = slots.lines().collect();
    lines[1..].reverse();
    directory.write_file("slots.csv", lines.join("\r\n"));
    directory.assert_output(&format!("{command} --set slash_amount=7"), "3 providers, 6 slots");

    let chain = files::read_chain(&directory.get_path("genesis.json")).unwrap();
    let registry = files::read_registry(&directory.get_path("registry.bin"), &chain).unwrap();
    assert_eq!(chain.genesis_epoch().parameters().slash_amount, 7);
    assert_eq!(registry.providers[1].collateral, 1_250_000);
    assert_eq!(registry.customers[1].challenge_quota, 5000);
    let content = registry.slots[5].content;
    assert_eq!(lines[1], format!("5,2,{},{}", content.commitment, content.size_bytes));
    directory.assert_error(&command, "genesis.json exists already");
}

#[test]
fn genesis_defaults_to_compact_and_takes_the_commitment_that_the_owner_computes() {
    let (directory, command) = prepare_examples();
    directory.write_file("files/a", generate_contents(0));
    let [compact, digest] = ["", "--proof-scheme merkle"].map(|option| {
        let table = directory.run_command(&format!("commitment files/a {option}"));
        table.lines().nth(1).unwrap().split_once(",20000,files/a,").unwrap().0.to_owned()
    });
    assert_eq!(digest, proofledger_types::Digest::hash_bytes(&generate_contents(0)).to_string());
    directory.assert_error("commitment absent", "cannot read absent");
    let command = command.replace("--proof-scheme merkle", "--set proof_sample_count=2");
    directory.assert_error(&command, "6 slots have no compact_commitment");

    directory.write_file("slots.csv", directory.run_command("provider index files --provider 0"));
    directory.run_command(&command);
    let chain = files::read_chain(&directory.get_path("genesis.json")).unwrap();
    let registry = files::read_registry(&directory.get_path("registry.bin"), &chain).unwrap();
    assert_eq!(registry.slots[0].content.commitment.to_string(), compact);
    assert_eq!(chain.genesis().parameters.proof_sample_count, Some(2));
}

#[test]
fn keyed_commitment_replaces_the_commitment_column_only_under_compact() {
    let (directory, command) = prepare_examples();
    let keyed = proofledger_types::Digest([7; 32]);
    directory.write_file("slots.csv", format!("provider,keyed_commitment,size_bytes\n0,{keyed},9"));
    directory.assert_error(&command, "found no column named commitment");
    directory.run_command(&command.replace("--proof-scheme merkle", ""));
    let chain = files::read_chain(&directory.get_path("genesis.json")).unwrap();
    let registry = files::read_registry(&directory.get_path("registry.bin"), &chain).unwrap();
    assert_eq!(registry.slots[0].content.commitment, keyed);
}

#[test]
fn genesis_errors_name_the_file_row_and_cause() {
    let (directory, command) = prepare_examples();
    let [zero, identity, non_point] = [0, 1, 2].map(|byte| format!("0{byte}{}", "0".repeat(62)));
    for (name, row, expected) in [
        ("providers.csv", format!("3,x,{identity},1"), "row 5: public_key is \"0100"),
        ("providers.csv", format!("3,x,{non_point},1"), "row 5: public_key is \"0200"),
        ("customers.csv", format!("2,x,{zero},1"), "row 4: public_key is \"0000"),
        ("slots.csv", format!("6,3,{zero},1"), "row 8: provider 3 is not in"),
        ("slots.csv", format!("2,0,{zero},1"), "row 8: slot 2 is already in row 4"),
        ("slots.csv", format!("9,0,{zero},1"), "row 8: found slot 9, but no row has slot 6"),
        ("slots.csv", "6,0,abc,1".into(), "row 8: commitment is \"abc\": expected 64"),
    ] {
        let original = directory.read_file(name);
        directory.write_file(name, [&original, row.as_bytes()].concat());
        directory.assert_error(&command, &format!("{name}: {expected}"));
        directory.write_file(name, original);
    }
    directory.assert_error(&format!("{command} --set gc_depth=1"), "gc_depth is 1, but must be");
    directory.assert_error(&format!("{command} --set period=1"), "unknown field `period`");

    let mut entry: ValidatorEntry = files::read_json(&directory.get_path("a.public.json")).unwrap();
    entry.bls_proof_of_possession.0[47] ^= 1;
    files::write_json(&directory.get_path("a.public.json"), &entry).unwrap();
    directory.assert_error(&command, "invalid BLS key or proof of possession");
    assert!(!directory.get_path("genesis.json").exists());
}

#[test]
fn genesis_refuses_two_validators_with_one_address() {
    let (directory, command) = prepare_examples();
    directory.run_command(
        "keygen b.key --validator b --peer-address b.example:7100 --api-url http://a.example:7200",
    );
    let command = command.replace("a.public.json", "a.public.json b.public.json");
    directory.assert_error(&command, "both have the address http://a.example:7200");
}

#[test]
fn genesis_warns_about_a_provider_that_can_pause_deadlines_alone() {
    let (directory, command) = prepare_examples();
    let slots = String::from_utf8(directory.read_file("slots.csv")).unwrap();
    directory.write_file("slots.csv", Vec::from_iter(slots.lines().take(4)).join("\n"));
    directory.spawn_command(&command).wait_for_output("provider 0 has more than half of the slots");
}

#[test]
fn genesis_refuses_a_repeated_key_and_warns_about_uncovered_slots() {
    let (directory, command) = prepare_examples();
    for (role, identifier) in [("provider", 3), ("customer", 2)] {
        let name = &format!("{role}s.csv");
        let original = String::from_utf8(directory.read_file(name)).unwrap();
        let row = &original.lines().nth(2).unwrap()[1..];
        directory.write_file(name, format!("{original}{identifier}{row}"));
        let expected = format!("of {role} {identifier} is already registered as {role} 1");
        directory.assert_error(&command, &expected);
        directory.write_file(name, original);
    }
    let mut process = directory.spawn_command(&format!("{command} --set slash_amount=600000"));
    process.wait_for_output("collateral 1000000 covers 1 of the 2 slots of provider 0");
}

#[test]
fn genesis_reads_concatenated_files_and_numbers_their_slots() {
    let (directory, command) = prepare_examples();
    directory.run_command(
        "keygen b.key --validator b --peer-address b.example:1 --api-url http://b.example:2",
    );
    let [first, second, third] = ["1", "2", "3"].map(|digit| digit.repeat(64));
    let header = "provider,commitment,size_bytes,file";
    directory.write_file("a.csv", format!("{header}\n2,{first},10,\"a,b\"\n2,{third},30,c\n"));
    directory
        .write_file("b.csv", format!("slot,size_bytes,commitment,provider\n1,20,{second},0\n"));
    directory.write_file("c.csv", format!("slot,{header}\r\n,1,{first},10,d\r\n"));
    for (name, parts) in
        [("all.csv", "a.csv b.csv c.csv"), ("all.json", "a.public.json b.public.json")]
    {
        let contents: Vec<_> = parts.split(' ').map(|part| directory.read_file(part)).collect();
        directory.write_file(name, contents.join("\u{feff}".as_bytes()));
    }
    let build_command = |validators, slots, output_directory| {
        let command = command.replace("a.public.json", validators).replace("slots.csv", slots);
        format!("{command} --output-directory {output_directory}")
    };

    assert_eq!(
        directory.run_command(&build_command("all.json", "all.csv", ".")),
        directory.run_command(&build_command(
            "a.public.json b.public.json",
            "a.csv b.csv c.csv",
            "separate"
        )),
    );
    let chain = files::read_chain(&directory.get_path("genesis.json")).unwrap();
    let registry = files::read_registry(&directory.get_path("registry.bin"), &chain).unwrap();
    let slots: Vec<_> =
        registry.slots.iter().map(|slot| (slot.provider.0, slot.content.size_bytes)).collect();
    assert_eq!(slots, [(2, 10), (0, 20), (2, 30), (1, 10)]);

    directory.assert_error(
        &build_command("all.json", "b.csv all.csv", "conflict"),
        "all.csv: row 5: slot 1 is already in row 2 of b.csv",
    );
    let output =
        directory.build_command(&build_command("all.json", "a.csv a.csv", "repeated")).output();
    assert_contains(
        &String::from_utf8(output.unwrap().stderr).unwrap(),
        "slot 2 and 1 later slots repeat",
    );
}

#[test]
fn public_key_prints_what_keygen_published() {
    let directory = WorkingDirectory::new();
    for (name, options) in [
        ("a.key", ""),
        ("b.key", "--validator b --peer-address b.example:1 --api-url http://b.example:2"),
    ] {
        let expected = directory.run_command(&format!("keygen {name} {options}"));
        assert_eq!(directory.run_command(&format!("public-key {name}")), expected);
    }
    let mut expected: Map<String, Value> =
        files::read_json(&directory.get_path("b.public.json")).unwrap();
    expected
        .retain(|name, _| !["name", "stake", "peer_address", "api_url"].contains(&name.as_str()));
    assert_eq!(directory.query_json("public-key b.key"), Value::Object(expected));
    directory.assert_error("public-key b.public.json", "as a secret key file");
    directory.assert_error("public-key absent.key", "absent.key");
}

#[test]
fn key_file_is_private_and_never_overwritten() {
    let directory = WorkingDirectory::new();
    directory.run_command("keygen a.key");
    let contents = directory.read_file("a.key");
    assert_eq!(directory.get_path("a.key").metadata().unwrap().permissions().mode() & 0o777, 0o600);
    directory.assert_error("keygen a.key", "a.key exists already");
    assert_eq!(directory.read_file("a.key"), contents);
}

#[test]
fn closed_pipe_ends_a_command_without_a_message() {
    let directory = WorkingDirectory::new();
    directory.write_file("slots/0", "data");
    let (reader, writer) = std::os::unix::net::UnixStream::pair().unwrap();
    reader.shutdown(std::net::Shutdown::Both).unwrap();
    let mut command = directory.build_command("provider index slots --provider 0");
    let output = command.stdout(std::os::fd::OwnedFd::from(writer)).output().unwrap();
    assert_eq!((output.status.code(), output.stderr), (Some(141), Vec::new()));
}

#[test]
fn node_locks_its_data_directory_until_sigterm_stops_it_with_code_0() {
    let (directory, genesis_command) = prepare_examples();
    directory.run_command(&genesis_command);
    directory.write_file(
        "node.toml",
        "key_file = 'a.key'\npeer_listen_address = '127.0.0.1:0'\napi_listen_address = '127.0.0.1:0'",
    );
    directory.run_command("init --config node.toml");
    for _ in 0..2 {
        let mut node = directory.spawn_command("node --config node.toml");
        node.wait_for_output("serving the client API");
        directory.assert_error("node --config node.toml", "is in use by another process");
        assert_eq!(node.stop_with_signal(Signal::TERM).code(), Some(0));
    }
}

/// Holds a port against other tests, while a node can still listen on it.
pub fn reserve_port() -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    socket
}

#[test]
fn independent_operators_found_a_network_without_sharing_a_secret() {
    let [founder, provider] = [(); 2].map(|()| WorkingDirectory::new());
    let operators = ["a", "b", "c", "d"].map(|name| {
        let (operator, sockets) = (WorkingDirectory::new(), [reserve_port(), reserve_port()]);
        let [peer, api] = sockets.each_ref().map(|socket| socket.local_addr().unwrap());
        operator.run_command(&format!(
            "keygen validator.key --validator {name} --peer-address {peer} --api-url http://{api}"
        ));
        let settings = format!("peer_listen_address = '{peer}'\napi_listen_address = '{api}'\n");
        operator.write_file("node.toml", settings);
        founder.write_file(name, operator.read_file("validator.public.json"));
        (operator, sockets)
    });

    provider.write_file("slots/0", generate_contents(0));
    provider.write_file("slots/1", generate_contents(1));
    let index_command = "provider index slots --provider 0 --state-directory state";
    founder.write_file("slots.csv", provider.run_command(index_command));
    let public_key = provider.run_command("keygen provider.key");
    founder
        .write_file("providers.csv", format!("provider,collateral,public_key\n0,900,{public_key}"));
    founder.run_command(&format!(
        "genesis --name test --proof-scheme merkle --validators a b c d --providers providers.csv \
         --slots slots.csv --set min_round_interval_ms=50 --set period_rounds=200 \
         --market-public-key {}",
        founder.run_command("keygen market.key")
    ));

    let _nodes = operators.each_ref().map(|(operator, _)| {
        for name in ["genesis.json", "registry.bin"] {
            operator.write_file(name, founder.read_file(name));
        }
        operator.run_command("init --config node.toml");
        operator.spawn_command("node --config node.toml")
    });
    provider.write_file("genesis.json", founder.read_file("genesis.json"));
    std::fs::remove_file(provider.get_path("slots/1")).unwrap();
    let _agent = provider.spawn_command(
        "provider run --provider 0 --key provider.key --slot-directory slots --state-directory state",
    );
    for (slot, expected) in [(0, "proved"), (1, "missing")] {
        let explanation = provider.query_json(&format!("explain --slot {slot} --period 0 --wait"));
        assert_eq!(explanation["verdict"], expected);
    }
}

#[test]
fn the_release_number_names_the_latest_protocol_version() {
    let expected = format!("proofledger 0.{}.", proofledger_types::LATEST_PROTOCOL_VERSION);
    WorkingDirectory::new().assert_output("--version", &expected);
}
