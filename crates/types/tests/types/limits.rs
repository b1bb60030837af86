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
fn block_must_hold_the_items_of_a_request() {
    let error = Limits { block_items: 4095, ..Limits::default() }.validate().unwrap_err();
    assert_eq!(error, LimitError { name: "block_items", value: 4095, range: 4096..=49_152 });
}
