//! A genesis file that lists the handovers to later committees.

use proofledger_types::*;

use crate::addresses::sign_record;
use crate::histories::*;

#[test]
fn updated_genesis_refuses_a_retired_committee() {
    let original = build_chain(5);
    let (handover, next) = close_epoch(original.genesis_epoch(), 10, None, replace_committee);
    let chain = original.clone_at_genesis();
    chain.add_handover(&handover).unwrap();
    assert!(chain.add_address_record(&sign_record(&chain, 4, 1, "joined.example")));
    let text = serde_json::to_string(&chain.export_genesis()).unwrap();
    let updated = Chain::new(serde_json::from_str(&text).unwrap()).unwrap();
    assert_eq!(updated.id(), original.id());
    assert_eq!(updated.get_addresses(ValidatorId(4)).api_url, "https://joined.example");

    // The retired keys go on in their epoch, or in a successor of their own choice.
    let (fork, forked_epoch) = close_epoch(original.genesis_epoch(), 10, None, |_| {});
    for forged in [certify_index(original.genesis_epoch(), 11), certify_index(&forked_epoch, 11)] {
        assert_eq!(forged.verify(&original), Ok(()));
        assert!(forged.verify(&updated).is_err());
    }
    assert!(updated.add_handover(&fork).is_err());
    assert_eq!(certify_index(&next, 11).verify(&updated), Ok(()));

    // Their earlier checkpoints stay evidence, but only the last one shows a current state.
    let earlier = certify_index(original.genesis_epoch(), 9);
    assert_eq!(earlier.verify(&updated), Ok(()));
    let forged_closing = fork.certified.checkpoint;
    for (checkpoint, is_current) in [
        (earlier.checkpoint, false),
        (forged_closing, false),
        (handover.certified.checkpoint, true),
        (build_checkpoint(&next, 11), true),
    ] {
        assert_eq!(updated.check_current_committee(&checkpoint).is_ok(), is_current);
    }
}

#[test]
fn genesis_with_a_forged_handover_is_refused() {
    let chain = build_chain(5);
    let (mut handover, _) = close_epoch(chain.genesis_epoch(), 10, None, replace_committee);
    handover.next_epoch.validators.pop();
    let result = Chain::new(Genesis { handovers: vec![handover], ..chain.genesis().clone() });
    assert!(matches!(result, Err(GenesisError::InvalidHandovers(_))));
}
