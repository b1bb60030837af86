//! Validation of genesis, and the chain id.

use proofledger_types::*;

use crate::fixtures::*;

fn build_edited_chain(edit: impl FnOnce(&mut Genesis)) -> Result<Chain, GenesisError> {
    let mut genesis = build_genesis(SignatureMode::Real, &[Stake(1); 3]);
    edit(&mut genesis);
    Chain::new(genesis)
}

#[track_caller]
fn assert_rejected(expected_text: &str, edit: impl FnOnce(&mut Genesis)) {
    let message = build_edited_chain(edit).unwrap_err().to_string();
    assert!(message.contains(expected_text), "{message}");
}

/// With `attacker - victim` as its key, the attacker alone could sign for both.
#[test]
fn rogue_bls_key_has_no_proof_of_possession() {
    use blst::min_sig::{AggregatePublicKey, PublicKey};
    const SIGN_FLAG: u8 = 0x20;
    let attacker = derive_keys(2).bls_key;
    let mut negated_victim = derive_keys(0).bls_key.public_key();
    negated_victim.0[0] ^= SIGN_FLAG;
    let keys =
        [attacker.public_key(), negated_victim].map(|key| PublicKey::uncompress(&key.0).unwrap());
    let rogue_key = AggregatePublicKey::aggregate(&keys.each_ref(), true).unwrap().to_public_key();
    assert_rejected("proof of possession", |genesis| {
        genesis.validators[2].bls_public_key = BlsPublicKey(rogue_key.compress());
    });
}

#[test]
fn proof_of_possession_is_bound_to_its_key() {
    assert_rejected("validator 1", |genesis| {
        genesis.validators[1].bls_proof_of_possession = derive_keys(0).bls_key.prove_possession();
    });
    // The pairing equation holds for the identity key with the identity proof.
    let (mut key, mut proof) = (BlsPublicKey([0; 96]), BlsSignature([0; 48]));
    (key.0[0], proof.0[0]) = (0xc0, 0xc0);
    assert!(!key.verify_possession(&proof));
}

#[test]
fn invalid_genesis_is_rejected_with_its_cause() {
    let small_order_key = PublicKey([0; 32]);
    assert_rejected("format version 7", |genesis| genesis.version = 7);
    assert_rejected("need protocol version 5", |genesis| {
        genesis.parameters.max_pause_rounds = Some(1)
    });
    assert_rejected("unbonding_periods is 336, but must be from 337", |genesis| {
        genesis.parameters.exit_notice_periods = Some(336)
    });
    assert_rejected("heartbeat_sample_size is 1025", |genesis| {
        genesis.parameters.heartbeat_sample_size = Some(1025)
    });
    assert_rejected("validator count is 0", |genesis| genesis.validators.clear());
    assert_rejected("period_rounds is 0", |genesis| genesis.parameters.period_rounds = 0);
    assert_rejected("stake", |genesis| genesis.validators[0].stake = Stake(0));
    assert_rejected("stake", |genesis| genesis.validators[0].stake = Stake::MAX);
    assert_rejected("repeats", |genesis| genesis.validators[2] = genesis.validators[0].clone());
    assert_rejected("Ed25519", |genesis| genesis.validators[0].public_key = small_order_key);
    assert_rejected("market_public_key", |genesis| genesis.market_public_key = small_order_key);
}

#[test]
fn chain_id_covers_everything_but_addresses() {
    let compute_id = |edit: fn(&mut Genesis)| build_edited_chain(edit).unwrap().id();
    let id = compute_id(|_| {});
    assert_eq!(id, compute_id(|genesis| genesis.validators[0].api_url = "http://a.test".into()));
    assert_eq!(id, compute_id(|genesis| genesis.validators[0].peer_address = "a.test:1".into()));
    assert_ne!(id, compute_id(|genesis| genesis.validators[0].stake = Stake(2)));
    assert_ne!(id, compute_id(|genesis| genesis.parameters.slash_amount = Amount(1)));
    assert_ne!(id, compute_id(|genesis| genesis.registry_digest = Digest::default()));
}
