//! Epochs, fragments and commits for the tests of ordering and fetching.

use std::sync::Arc;

use proofledger_consensus::{Block, BlockRef, Commit};
use proofledger_ledger::PayloadHeader;
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;

const SEED: TestnetSeed = TestnetSeed(0);

pub fn build_epoch(stakes: &[u64]) -> Arc<Epoch> {
    build_epoch_of_version(proofledger_types::LATEST_PROTOCOL_VERSION, stakes)
}

pub fn build_epoch_of_version(version: ProtocolVersion, stakes: &[u64]) -> Arc<Epoch> {
    let parameters = Parameters { signatures: SignatureMode::Simulated, ..Parameters::default() };
    let stakes: Vec<_> = stakes.iter().copied().map(Stake).collect();
    let genesis = SEED.build_genesis(parameters, &stakes, &Registry::default());
    Chain::new(Genesis { version, ..genesis }).unwrap().genesis_epoch().clone()
}

/// Builds a fragment with one submission of `byte_count` bytes. `label` makes it unique.
pub fn build_fragment(label: u64, byte_count: usize) -> Arc<Fragment> {
    let submissions = vec![vec![0; byte_count].into()];
    Arc::new(Fragment::new(FragmentBody { round: Round(label), submissions, ..Default::default() }))
}

pub fn build_bitmap(indexes: impl IntoIterator<Item = u16>) -> Bitmap {
    let mut bitmap = Bitmap::new(8);
    indexes.into_iter().for_each(|index| _ = bitmap.insert(index.into()));
    bitmap
}

/// Builds a block whose payload continues with `rest` after an empty [`PayloadHeader`].
pub fn build_block(
    epoch: &Epoch,
    position: (u64, u16),
    parents: &[BlockRef],
    rest: &[u8],
) -> Arc<Block> {
    build_block_with_header(epoch, position, parents, (PayloadHeader::default(), rest))
}

pub fn build_block_with_header(
    epoch: &Epoch,
    (round, author): (u64, u16),
    parents: &[BlockRef],
    (header, rest): (PayloadHeader, &[u8]),
) -> Arc<Block> {
    let (round, author) = (Round(round), ValidatorIndex(author));
    let key = ValidatorKeys::from_seed(&SEED.derive_validator_seed(author)).signing_key;
    let payload = [&header.encode(epoch.config()), rest].concat().into();
    Arc::new(Block::sign(epoch, &key, author, round, 0, parents, payload))
}

/// The last of `blocks` is the leader.
pub fn build_commit(index: u64, blocks: Vec<Arc<Block>>) -> Arc<Commit> {
    Arc::new(Commit { index: CommitIndex(index), previous_digest: Digest::default(), blocks })
}
