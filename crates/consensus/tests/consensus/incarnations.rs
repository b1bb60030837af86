//! Two restarts from one base start epochs with the same index, rounds and committee.

use proofledger_consensus::{Block, BlockError};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;

#[test]
fn block_of_one_incarnation_is_invalid_in_another() {
    let (seed, author) = (TestnetSeed(0), ValidatorIndex(0));
    let genesis = seed.build_genesis(Parameters::default(), &[Stake(1)], &Registry::default());
    let chain = Chain::new(genesis).unwrap();
    let [first, second] = [1, 2].map(|byte| {
        let descriptor = EpochDescriptor {
            index: EpochIndex(1),
            incarnation: Some(Incarnation { generation: 1, incarnation_id: Digest([byte; 32]) }),
            ..chain.genesis_epoch().descriptor().clone()
        };
        chain.genesis_epoch().build_successor(descriptor).unwrap()
    });
    let key = ValidatorKeys::from_seed(&seed.derive_validator_seed(author)).signing_key;
    let block = Block::sign(&first, &key, author, Round(1), 0, &[], Default::default());
    assert_eq!(block.verify(&first), Ok(()));
    assert_eq!(block.verify(&second), Err(BlockError::InvalidSignature(author)));
}
