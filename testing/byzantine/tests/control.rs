//! An integration test also makes `cargo test --workspace` build the binary, which the workload
//! tests of the `proofledger` package run.

use std::fs::{self, File};
use std::process::Command;

use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{Parameters, Registry, Stake, ValidatorId, files};

#[test]
fn unknown_behavior_stops_the_validator() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name| directory.path().join(name);
    let (seed, registry) = (TestnetSeed(1), Registry::default());
    let genesis = seed.build_genesis(Parameters::default(), &[Stake(1)], &registry);
    files::write_json(&get_path("genesis.json"), &genesis).unwrap();
    files::write_registry(&get_path("registry.bin"), &registry).unwrap();
    let validator_seed = seed.derive_validator_seed(ValidatorId(0));
    files::write_key_file(&get_path("validator.key"), &validator_seed).unwrap();
    let config = "peer_listen_address = '127.0.0.1:0'\napi_listen_address = '127.0.0.1:0'";
    fs::write(get_path("node.toml"), config).unwrap();
    fs::write(get_path("control"), r#"{"behaviors": ["censor", "censer"]}"#).unwrap();

    let output = Command::new(env!("CARGO_BIN_EXE_proofledger-byzantine"))
        .args(["node", "--control-stdin"])
        .current_dir(&directory)
        .stdin(File::open(get_path("control")).unwrap())
        .output()
        .unwrap();
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && log.contains(r#"unknown behavior "censer""#), "{log}");
}
