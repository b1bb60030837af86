//! Writes what the real `provider run` daemons of a workload need.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use proofledger_devnet::{CERTIFICATE_FILE_NAME, GENESIS_FILE_NAME, HostLayout};
use proofledger_types::files::{write_json, write_key_file};

use crate::scenario::Scenario;
use crate::slot_files::write_slot_files;

/// Writes genesis, any TLS certificate, the slot files below `slots`, and `keys/N.key` for each daemon's provider `N`.
pub(crate) fn write_daemon_files(
    scenario: &Scenario,
    layout: &HostLayout,
    directory: &Path,
) -> Result<()> {
    ensure!(scenario.workload.market.daemons > 0, "market.daemons is 0");
    let [keys, slots] = ["keys", "slots"].map(|name| directory.join(name));
    fs::create_dir_all(&keys).and_then(|()| fs::create_dir_all(&slots))?;
    for provider in scenario.market.iter_providers().filter(|&id| scenario.has_daemon(id)) {
        let seed = scenario.seed.derive_provider_seed(provider);
        write_key_file(&keys.join(format!("{provider}.key")), &seed)?;
    }
    write_slot_files(&slots, scenario.workload.market.slot_bytes)?;
    if let Some(identity) = scenario.get_tls_identity() {
        fs::write(directory.join(CERTIFICATE_FILE_NAME), &identity.certificate_pem)?;
    }
    let genesis = scenario.build_addressed_genesis(layout)?;
    Ok(write_json(&directory.join(GENESIS_FILE_NAME), &genesis)?)
}

#[test]
fn files_and_keys_are_those_of_the_last_providers_in_genesis() {
    use proofledger_types::{ProofScheme, files};

    let text = "protocol.proof_scheme = 'compact'
        market = { providers = 5, slots = 9, slot_bytes = 5000, daemons = 2 }";
    let scenario = Scenario::new(crate::workload::Workload::parse(text).unwrap());
    let layout = HostLayout { hosts: vec!["127.0.0.1".into()], base_port: 7100 };
    let directory = tempfile::TempDir::new().unwrap();
    let (directory, registry) = (directory.path(), scenario.build_registry());
    write_daemon_files(&scenario, &layout, directory).unwrap();

    let chain = files::read_chain(&directory.join(GENESIS_FILE_NAME)).unwrap();
    assert_eq!(chain.genesis().registry_digest, registry.compute_digest());
    for (provider, record) in registry.providers.iter().enumerate() {
        let seed = files::read_key_file(&directory.join(format!("keys/{provider}.key"))).ok();
        let public_key = seed.map(|seed| seed.to_signing_key().public_key());
        assert_eq!(public_key, (provider >= 3).then_some(record.public_key));
    }
    let paths = fs::read_dir(directory.join("slots")).unwrap().map(|entry| entry.unwrap().path());
    let compute_content =
        |path| ProofScheme::Compact.compute_content(fs::File::open(path).unwrap()).unwrap();
    let contents: Vec<_> = paths.map(compute_content).collect();
    assert!(registry.slots.iter().all(|record| contents.contains(&record.content)));
}
