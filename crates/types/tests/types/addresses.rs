//! Which address of a validator applies.

use proofledger_types::*;

use crate::histories::{build_chain, derive_keys};

const VALIDATOR: ValidatorId = ValidatorId(1);

pub fn sign_record(chain: &Chain, validator: u16, sequence: u64, host: &str) -> AddressRecord {
    let key = derive_keys(validator).transport_seed.to_signing_key();
    AddressRecord::sign(
        chain.identity(),
        &key,
        sequence,
        format!("{host}:7100"),
        format!("https://{host}"),
    )
}

fn build_chain_with_url(api_url: &str) -> Chain {
    let mut genesis = build_chain(5).genesis().clone();
    genesis.validators[VALIDATOR.to_usize()].api_url = api_url.into();
    genesis.validators[VALIDATOR.to_usize()].peer_address = "first.example:710".into();
    Chain::new(genesis).unwrap()
}

#[test]
fn only_a_valid_and_newer_record_of_a_member_is_added() {
    let chain = build_chain_with_url("https://first.example");
    let record = sign_record(&chain, 1, 10, "second.example");
    assert!(chain.add_address_record(&record));
    for refused in [
        record.clone(),
        sign_record(&chain, 1, 9, "older.example"),
        sign_record(&chain, 9, 11, "stranger.example"),
        sign_record(&chain, 1, 11, "escape\x1b[2J.example"),
        sign_record(&chain, 1, 11, &"a".repeat(MAX_ADDRESS_BYTES)),
        sign_record(&build_chain(4), 1, 11, "other-chain.example"),
        AddressRecord { sequence: 11, ..record.clone() },
    ] {
        assert!(!chain.add_address_record(&refused), "{refused:?}");
    }
    assert_eq!(chain.list_address_records(), [record]);
    assert_eq!(chain.get_addresses(VALIDATOR).api_url, "https://second.example");
}

#[test]
fn later_change_of_the_file_or_the_record_applies_also_after_a_restart() {
    let get_url = |chain: &Chain| chain.get_addresses(VALIDATOR).api_url;
    let chain = build_chain_with_url("https://first.example");
    chain.add_address_record(&sign_record(&chain, 1, 10, "second.example"));
    let stored = chain.address_book().export_records();
    for (file_url, expected) in [
        ("https://first.example", "https://second.example"),
        ("https://proxy.example", "https://proxy.example"),
    ] {
        let restarted = build_chain_with_url(file_url);
        chain.reload_addresses(&restarted).unwrap();
        restarted.address_book().import_records(chain.identity(), stored.clone());
        assert_eq!([get_url(&chain), get_url(&restarted)], [expected; 2]);
        assert_eq!(chain.get_addresses(VALIDATOR).peer_address, "second.example:7100");
    }
    chain.add_address_record(&sign_record(&chain, 1, 11, "third.example"));
    assert_eq!(get_url(&chain), "https://third.example");
    assert!(chain.reload_addresses(&build_chain(4)).is_err());
}

#[test]
fn known_issue_new_process_ignores_an_edit_that_follows_a_record_in_the_file() {
    let chain = build_chain_with_url("https://first.example");
    chain.add_address_record(&sign_record(&chain, 1, 10, "second.example"));
    let mut genesis = chain.export_genesis();
    genesis.validators[VALIDATOR.to_usize()].api_url = "https://edited.example".into();
    let api_url = Chain::new(genesis).unwrap().get_addresses(VALIDATOR).api_url;
    proofledger_expected_failure::expect_failure("the edit is ignored", || {
        assert_eq!(api_url, "https://edited.example", "the edit is ignored");
    });
}

/// A name of genesis can resolve to a private address.
#[test]
fn record_restricts_only_the_address_that_it_changes() {
    for changes_peer in [false, true] {
        let chain = build_chain_with_url("https://first.example");
        let Addresses { mut peer_address, mut api_url, .. } = chain.get_addresses(VALIDATOR);
        *if changes_peer { &mut peer_address } else { &mut api_url } += "0";
        let key = derive_keys(1).transport_seed.to_signing_key();
        chain.add_address_record(&AddressRecord::sign(
            chain.identity(),
            &key,
            1,
            peer_address,
            api_url,
        ));
        let addresses = chain.get_addresses(VALIDATOR);
        assert_eq!(addresses.peer_must_be_public, changes_peer);
        assert_eq!(addresses.must_be_public, !changes_peer);
    }
}

#[test]
fn published_address_must_be_public_unless_genesis_has_a_private_one() {
    for (file_url, is_allowed, expected) in [
        ("https://first.example", false, true),
        ("http://203.0.113.9:7200", false, true),
        ("https://first.example", true, false),
        ("http://10.1.2.3:7200/api", false, false),
        ("http://[::1]:7200", false, false),
        ("http://localhost", false, false),
    ] {
        let genesis = build_chain_with_url(file_url).genesis().clone();
        let chain = Chain::new(Genesis { allow_private_addresses: is_allowed, ..genesis }).unwrap();
        assert!(!chain.get_addresses(VALIDATOR).must_be_public);
        chain.add_address_record(&sign_record(&chain, 1, 10, "second.example"));
        assert_eq!(chain.get_addresses(VALIDATOR).must_be_public, expected, "{file_url}");
    }
    for ip in [
        "0.0.0.0",
        "127.0.0.2",
        "169.254.1.1",
        "100.64.0.1",
        "192.168.0.1",
        "::",
        "fd00::1",
        "fe80::1",
        "::ffff:10.0.0.1",
    ] {
        assert!(!is_public_ip(ip.parse().unwrap()), "{ip}");
    }
}
