//! The relations between limits.

use proofledger_types::*;

use crate::fixtures::build_chain;

#[test]
fn lowest_and_default_limits_are_valid_and_keep_the_chain_id() {
    for limits in [Limits::from_fn(|_, range| *range.start()), Limits::default()] {
        let chain = build_chain(SignatureMode::Simulated, &[Stake(1)]);
        let id = chain.id();
        let chain = chain.with_limits(limits).unwrap();
        assert_eq!((chain.id(), *chain.genesis_epoch().limits()), (id, limits));
    }
}

#[test]
fn block_must_hold_every_promised_item() {
    let error = Limits { block_items: 45_510, ..Limits::default() }.validate().unwrap_err();
    assert_eq!(error, LimitError { name: "block_items", value: 45_510, range: 45_511..=49_152 });
}
