//! The registry and key files.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use proofledger_types::files::*;
use proofledger_types::{Amount, SignatureMode, Stake};

use crate::fixtures::*;

#[test]
fn registry_file_must_match_genesis() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("registry.bin");
    let (chain, mut registry) =
        (build_chain(SignatureMode::Simulated, &[Stake(1)]), build_registry());
    write_registry(&path, &registry).unwrap();
    assert_eq!(read_registry(&path, &chain).unwrap(), registry);

    let bytes = fs::read(&path).unwrap();
    for damaged in [&bytes[..bytes.len() - 1], &[&bytes[..], &[0]].concat()] {
        fs::write(&path, damaged).unwrap();
        assert!(read_registry(&path, &chain).is_err());
    }

    registry.providers[0].collateral += Amount(1);
    write_registry(&path, &registry).unwrap();
    assert!(read_registry(&path, &chain).unwrap_err().to_string().contains("genesis names"));
}

#[test]
fn key_file_is_private_and_never_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let (path, seed) = (directory.path().join("key.json"), SEED.derive_market_seed());
    write_key_file(&path, &seed).unwrap();
    assert!(write_key_file(&path, &derive_keys(0).transport_seed).is_err());
    assert_eq!(read_key_file(&path).unwrap().0, seed.0);

    for mode in [0o400, 0o440, 0o640] {
        fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
        assert_eq!(read_key_file(&path).unwrap().0, seed.0);
    }
    for mode in [0o444, 0o604, 0o602, 0o601, 0o620, 0o660, 0o650] {
        fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
        assert!(read_key_file(&path).err().unwrap().to_string().contains("chmod 600"));
    }
}
