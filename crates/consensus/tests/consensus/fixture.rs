//! A test chain with the keys of all its validators.

use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::{
    Block, BlockEnvelope, BlockRef, CommitState, Config, Consensus, DEFAULT_LEADER_TIMEOUT, Event,
};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{
    Chain, Epoch, LATEST_PROTOCOL_VERSION, Parameters, Round, SignatureMode, SigningKey, Stake,
    ValidatorIndex,
};

pub const ROUND_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct Fixture {
    pub epoch: Arc<Epoch>,
    pub keys: Vec<SigningKey>,
    pub leader_timeout: Duration,
}

impl Fixture {
    pub fn new(stakes: &[Stake]) -> Self {
        Self::with_parameters(stakes, |_| {})
    }

    /// Has the limits of protocol version 2: blocks of 2 MiB and a `gc_depth` of 60. A few such blocks
    /// reach each limit on bytes, and the code that enforces those is the same in every version.
    pub fn with_large_blocks(stakes: &[Stake]) -> Self {
        Self::with_version(2, stakes, |_| {})
    }

    pub fn with_parameters(stakes: &[Stake], edit: impl FnOnce(&mut Parameters)) -> Self {
        Self::with_version(LATEST_PROTOCOL_VERSION, stakes, edit)
    }

    pub fn with_version(
        version: u32,
        stakes: &[Stake],
        edit: impl FnOnce(&mut Parameters),
    ) -> Self {
        let seed = TestnetSeed(1);
        let mut parameters = Parameters {
            signatures: SignatureMode::Simulated,
            min_round_interval_ms: ROUND_INTERVAL.as_millis() as u64,
            gc_depth: 60,
            reputation_interval_commits: 20,
            ..Parameters::default()
        };
        edit(&mut parameters);
        let mut genesis = seed.build_genesis(parameters, stakes, &seed.build_registry(0, 0, []));
        genesis.version = version;
        let epoch = Chain::new(genesis).unwrap().genesis_epoch().clone();
        let validators = epoch.committee().iter_validators();
        let keys = validators.map(|index| seed.derive_validator_seed(index).to_signing_key());
        Self { keys: keys.collect(), epoch, leader_timeout: DEFAULT_LEADER_TIMEOUT }
    }

    /// Signs a block whose `timestamp_ms` is `variant`, which tells conflicting blocks apart.
    pub fn sign_block(
        &self,
        author: usize,
        round: Round,
        variant: u64,
        parents: &[BlockRef],
    ) -> BlockEnvelope {
        let (key, author) = (&self.keys[author], to_validator(author));
        let block = Block::sign(&self.epoch, key, author, round, variant, parents, "".into());
        let mut parents = parents.to_vec();
        parents.sort_by_key(|parent| parent.author);
        let parent_digests = Some(parents.iter().map(|parent| parent.digest).collect());
        BlockEnvelope { block: Arc::new(block), parent_digests }
    }

    /// Starts validator `index` from the `Accepted` and `Committed` events in `log`.
    pub fn restore_consensus(&self, index: usize, log: &[Event], now: Duration) -> Consensus {
        let (mut state, mut blocks) = (CommitState::new(&self.epoch), Vec::new());
        for event in log {
            match event {
                Event::Committed(commit) => state.apply_commit(&self.epoch, commit),
                Event::Accepted(envelope) => blocks.push(envelope.clone()),
                _ => {}
            }
        }
        let restore_round = Consensus::get_restore_round(&self.epoch, &state, Round(0));
        blocks.retain(|envelope| envelope.block.round() >= restore_round);
        Consensus::new(self.build_config(index), state, blocks, now)
    }

    pub fn build_config(&self, index: usize) -> Config {
        Config {
            epoch: self.epoch.clone(),
            own_index: Some(to_validator(index)),
            leader_timeout: self.leader_timeout,
        }
    }
}

pub fn to_validator(index: usize) -> ValidatorIndex {
    ValidatorIndex(index as u16)
}
