//! The network whose history is generated. The defaults are an hour of the production market.

use std::num::NonZeroU32;
use std::ops::Range;

use clap::value_parser;
use proofledger_bench::SlotFiles;
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{
    Parameters, ProofScheme, ProviderId, Registry, Round, SlotId, ValidatorIndex, ValidatorKeys,
};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand_distr::{Distribution, Zipf};

pub const SEED: TestnetSeed = TestnetSeed(1);
/// The validator that was down for the whole history, and then catches up.
pub const ABSENT_VALIDATOR: ValidatorIndex = ValidatorIndex(0);
pub const CUSTOMER_COUNT: u32 = 2000;

#[derive(Clone, Copy, clap::Args)]
pub struct Scenario {
    /// Validators of equal stake, of which one is absent
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u16).range(4..))]
    pub validators: u16,
    /// Providers, of which every 33rd is offline
    #[arg(long, default_value = "40000")]
    pub providers: NonZeroU32,
    /// Slots, each of which owes one proof
    #[arg(long, default_value = "2000000")]
    pub slots: NonZeroU32,
    /// The size of each slot's file, which determines the size of its `compact` proofs
    #[arg(long, default_value_t = 1_500_000_000, value_parser = value_parser!(u64).range(1..))]
    pub slot_bytes: u64,
    /// Rounds in a period; the history continues into the second one, until just before a snapshot
    #[arg(long, default_value_t = 36_000, value_parser = value_parser!(u64).range(120..))]
    pub period_rounds: u64,
    /// New challenges in each round
    #[arg(long, default_value_t = 500)]
    pub challenges_per_round: usize,
    /// Checkpoints between snapshots
    #[arg(long, default_value_t = Parameters::default().snapshot_interval_checkpoints)]
    pub snapshot_interval_checkpoints: u64,
}

impl Scenario {
    pub fn build_parameters(&self) -> Parameters {
        let Self { period_rounds, snapshot_interval_checkpoints, .. } = *self;
        Parameters { period_rounds, snapshot_interval_checkpoints, ..Parameters::default() }
            .with_scheme(ProofScheme::Compact)
    }

    pub fn build_files(&self) -> SlotFiles {
        // The unkeyed commitments of version 3 are valid in every later version.
        SlotFiles::new(SEED, (3, Default::default()), self.build_parameters(), self.slot_bytes)
    }

    pub fn build_registry(&self, files: &SlotFiles) -> Registry {
        let owners = iter_zipf(self.providers, 0.9).take(self.slots.get() as usize);
        let mut registry =
            SEED.build_registry(self.providers.get(), CUSTOMER_COUNT, owners.map(ProviderId));
        for (record, slot) in registry.slots.iter_mut().zip(0..) {
            record.content = files.get_content(SlotId(slot));
        }
        registry
    }

    /// Returns the last round with blocks. Its snapshot is not committed, so a snapshot install and
    /// a restart replay a whole snapshot interval at the peak rate.
    pub fn get_last_round(&self) -> Round {
        /// Enough to certify the period and to slash its misses.
        const SETTLEMENT_ROUNDS: u64 = 100;
        let snapshot_rounds =
            self.snapshot_interval_checkpoints * self.build_parameters().checkpoint_interval_rounds;
        Round(self.period_rounds + SETTLEMENT_ROUNDS + snapshot_rounds)
            .next_multiple_of(snapshot_rounds)
    }

    pub fn get_authors(&self) -> Range<u16> {
        ABSENT_VALIDATOR.0 + 1..self.validators
    }

    /// Returns the fewest validators that form a quorum with the absent one. They have the highest
    /// indexes, because a validator keeps dialing those above it.
    pub fn get_servers(&self) -> Range<u16> {
        self.validators - 2 * self.validators / 3..self.validators
    }
}

pub fn derive_keys(validator: ValidatorIndex) -> ValidatorKeys {
    ValidatorKeys::from_seed(&SEED.derive_validator_seed(validator))
}

/// Iterates over reproducible samples below `count`, of which 0 is the most frequent.
pub fn iter_zipf(count: NonZeroU32, exponent: f64) -> impl Iterator<Item = u32> {
    let distribution = Zipf::new(count.get().into(), exponent).expect("the exponent is positive");
    distribution.sample_iter(StdRng::seed_from_u64(SEED.0)).map(|rank: f64| rank as u32 - 1)
}
