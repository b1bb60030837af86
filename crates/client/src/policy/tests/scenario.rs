//! Draws a committee, its faults and a chain from a seed.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;
use rand::RngExt;
use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;

use super::chain_model::ChainModel;
use crate::policy::START_TIME;

pub const PERIOD_COUNT: Period = 3;
const ROUND_INTERVAL_MS: u64 = 50;
const HOUR_MS: u64 = 3_600_000;

/// How a faulty validator treats one kind of request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    None,
    Hang,
    Refuse,
    /// Receipts and drops submissions, hides challenges, and serves statuses with a steady delay.
    Censor,
    /// Gives certified receipts that cover nothing, and reports an overload of the whole network.
    Mislead,
    /// Rejects submissions, falsifies and invents challenges, and serves statuses ever later.
    Lie,
    /// Draws another fault for each request.
    Random,
    /// Reads the client's state and follows the run's `Adversary`.
    Adaptive,
}

pub const BYZANTINE_FAULTS: &[Fault] = &[
    Fault::None,
    Fault::Hang,
    Fault::Refuse,
    Fault::Censor,
    Fault::Mislead,
    Fault::Lie,
    Fault::Random,
];

#[derive(Clone, Debug)]
pub struct Scenario {
    pub response_window_rounds: u64,
    pub checkpoint_interval_rounds: u64,
    pub postponed_rounds: u64,
    /// How far saturation moves each period's deadline.
    pub overload_rounds: u64,
    /// How many rounds before the deadline each proof starts, not counting `overload_rounds`.
    pub proof_margins: RangeInclusive<i64>,
    pub faults: &'static [Fault],
    /// The faulty validators hold less than this many thirds of the stake.
    pub faulty_thirds: u64,
    /// Includes stalls, and commit times that jump or stand still.
    pub is_irregular: bool,
    /// Added to each of the first 8 in every 50 rounds.
    pub slow_round_ms: u64,
    /// From 10 rounds before each deadline to 30 after it, the answers to submissions are lost.
    pub loses_answers: bool,
    /// In every other 15 s, evaluation and therefore certificates fall up to this far behind.
    pub evaluation_backlog: Duration,
    /// Requests time out, and the client avoids a validator after an error, as `Client` does.
    pub avoids_failing: bool,
    /// The time that evidence waits at each honest validator, which reports it.
    pub queue_delay: Duration,
    /// The longest time that an answer or a streamed challenge waits in the client's own queue.
    pub local_delay: Duration,
    /// Until this round, honest validators reject every submission as `unknown_signer`.
    pub registration_round: Round,
    /// Only the last validator in the provider's order that has at most 1/3 of stake is not faulty.
    pub has_one_reachable_validator: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct ValidatorModel {
    /// One way, between it and the provider.
    pub latency: Duration,
    /// How much later than the fastest validator it sees each round.
    pub lag: Duration,
    pub submit_fault: Fault,
    pub status_fault: Fault,
    pub stream_fault: Fault,
}

impl Scenario {
    pub fn build_chain(&self, rng: &mut ChaCha8Rng) -> Arc<Chain> {
        let parameters = Parameters {
            signatures: SignatureMode::Simulated,
            min_round_interval_ms: ROUND_INTERVAL_MS,
            period_rounds: 4 * self.response_window_rounds,
            response_window_rounds: self.response_window_rounds,
            checkpoint_interval_rounds: self.checkpoint_interval_rounds,
            ..Parameters::default()
        };
        let max_exponent = rng.random_range(0..6);
        let stakes: Vec<_> = (0..rng.random_range(4..=25))
            .map(|_| Stake(1 << rng.random_range(0..=max_exponent)))
            .collect();
        let genesis = TestnetSeed(0).build_genesis(parameters, &stakes, &Registry::default());
        Arc::new(Chain::new(genesis).unwrap())
    }

    /// The adversary knows `order`, in which the provider tries the validators, and takes the first.
    pub fn build_validators(
        &self,
        committee: &Roster,
        order: &[ValidatorId],
        rng: &mut ChaCha8Rng,
    ) -> Vec<ValidatorModel> {
        let mut faulty = StakeTally::new(committee);
        for &validator in order {
            let stake = faulty.stake() + committee.get_stake(validator);
            if stake * 3 < committee.total_stake() * self.faulty_thirds {
                faulty.insert(committee, validator);
            }
        }
        let reachable =
            order.iter().rfind(|&&other| !committee.exceeds_one_third(committee.get_stake(other)));
        let is_faulty = |validator| match self.has_one_reachable_validator {
            true => Some(&validator) != reachable,
            false => faulty.contains(validator),
        };
        let faults: [_; 3] = std::array::from_fn(|_| *self.faults.choose(rng).unwrap());
        let build = |validator| {
            let [submit_fault, status_fault, stream_fault] =
                if is_faulty(validator) { faults } else { [Fault::None; 3] };
            let [latency, lag] =
                std::array::from_fn(|_| Duration::from_millis(rng.random_range(0..=60)));
            ValidatorModel { latency, lag, submit_fault, status_fault, stream_fault }
        };
        committee.iter_validators().map(build).collect()
    }

    pub fn build_model(&self, config: &ProtocolConfig, rng: &mut ChaCha8Rng) -> ChainModel {
        let parameters = &config.parameters;
        let postponed_rounds = self.postponed_rounds;
        let overload_rounds = self.overload_rounds;
        let last_round = parameters.get_deadline_round(PERIOD_COUNT - 1)
            + postponed_rounds
            + overload_rounds * u64::from(PERIOD_COUNT);
        let max_round_ms = *[1, 2].choose(rng).unwrap() * ROUND_INTERVAL_MS;
        let (mut elapsed_ms, mut clock_offset_ms) = (0, 1000 * HOUR_MS);
        let (mut round_times, mut commit_times_ms) = (Vec::new(), Vec::<u64>::new());
        for round in Round::iter(Round(0)..last_round + parameters.period_rounds + overload_rounds)
        {
            round_times.push(START_TIME + Duration::from_millis(elapsed_ms));
            let previous = commit_times_ms.last().copied().unwrap_or(0);
            commit_times_ms.push(previous.max(clock_offset_ms + elapsed_ms));
            elapsed_ms += rng.random_range(ROUND_INTERVAL_MS..=max_round_ms);
            elapsed_ms += if round % 50 < 8 { self.slow_round_ms } else { 0 };
            match rng.random_range(0..600) {
                _ if !self.is_irregular => {}
                0 | 1 => elapsed_ms += rng.random_range(0..5000),
                2 => clock_offset_ms += 3 * HOUR_MS,
                3 => clock_offset_ms -= 3 * HOUR_MS,
                _ => {}
            }
        }
        let mut challenge_rounds: Vec<_> = (0..rng.random_range(1..60))
            .map(|_| Round(rng.random_range(30..last_round.0)))
            .collect();
        challenge_rounds.sort_unstable();
        let (parameters, counted_rounds) = (parameters.clone(), Default::default());
        ChainModel {
            parameters,
            postponed_rounds,
            overload_rounds,
            round_times,
            commit_times_ms,
            challenge_rounds,
            counted_rounds,
        }
    }
}
