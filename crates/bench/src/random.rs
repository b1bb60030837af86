//! Every random choice of a run, as a function of the workload's seed.

use std::time::Duration;

use proofledger_types::Digest;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

/// A family of generators for one purpose. They give the same values on every machine.
#[derive(Clone, Copy)]
pub(crate) struct RandomSource(u64);

pub(crate) type SeededRng = Xoshiro256PlusPlus;

impl RandomSource {
    pub fn new(seed: u64, purpose: &str) -> Self {
        Self(SeededRng::from_seed(Digest::hash_value(purpose, &seed).0).random())
    }

    pub fn create_rng(self, index: u64) -> SeededRng {
        SeededRng::seed_from_u64(self.0 ^ index)
    }

    /// Returns a value that is uniform in `[0, 1)` and fixed by `index`.
    pub fn draw_fraction(self, index: u64) -> f64 {
        self.create_rng(index).random()
    }
}

/// Iterates in order over the arrival times of a Poisson process that has exactly `count`
/// arrivals within `duration`. They are the order statistics of `count` uniform times.
pub(crate) fn iter_arrival_times(
    count: usize,
    duration: Duration,
    mut rng: SeededRng,
) -> impl Iterator<Item = Duration> {
    let mut remaining_fraction = 1.0;
    (1..=count).rev().map(move |remaining_count| {
        remaining_fraction *= rng.random::<f64>().powf(1.0 / remaining_count as f64);
        duration.mul_f64(1.0 - remaining_fraction)
    })
}
