//! What all sessions of one client know about the network.

use std::sync::Arc;
use std::time::Duration;

use proofledger_types::{
    Chain, Checkpoint, Committee, MAX_VALIDATORS, Stake, UnsupportedVersion, ValidatorIndex,
};
use rand::{Rng, RngExt};
use smallvec::SmallVec;

use super::chain_clock::ChainClock;
use super::{Health, START_TIME, Timing};

const FALLBACK_ORDER_COUNT: usize = 256;

/// The validators of one send or query.
pub type Targets = SmallVec<[ValidatorIndex; 4]>;

#[derive(Clone)]
pub struct NetworkView {
    pub chain: Arc<Chain>,
    pub timing: Timing,
    pub clock: ChainClock,
    /// How long a validator may be silent before a second one is asked.
    pub hedge_delay: Duration,
    /// Most of the stake, or this process, is slow or overloaded. Delay is then no sign of a fault,
    /// and every additional send or query draws on the hedge budget.
    pub is_congested: bool,
    /// More than 1/3 of stake, and so an honest validator, has just refused items as overloaded.
    pub is_overloaded: bool,
    /// The client submits so much that it trades latency for CPU, its own and the validators'.
    pub is_bulk_sender: bool,
    pub session_count: u32,
    /// The seeded openings at the newest certified checkpoint.
    pub opening_count: u64,
    /// According to the newest certified checkpoint.
    pub unsupported_version: Option<UnsupportedVersion>,
    /// When any validator last reported its newest checkpoint.
    pub last_status_at: Duration,
    is_failing: [bool; MAX_VALIDATORS],
    fallback_orders: Arc<[Vec<ValidatorIndex>]>,
}

impl NetworkView {
    pub fn new(chain: Arc<Chain>, rng: &mut impl Rng) -> Self {
        let timing = Timing::new(chain.latest_epoch().parameters());
        let orders = (0..FALLBACK_ORDER_COUNT)
            .map(|_| shuffle_by_stake(chain.latest_epoch().committee(), rng));
        let mut view = Self {
            fallback_orders: orders.collect(),
            chain,
            timing,
            clock: ChainClock::new(timing),
            hedge_delay: Duration::ZERO,
            is_congested: false,
            is_overloaded: false,
            is_bulk_sender: false,
            session_count: 0,
            opening_count: 0,
            unsupported_version: None,
            last_status_at: Duration::ZERO,
            is_failing: [false; MAX_VALIDATORS],
        };
        view.update_health(START_TIME, std::iter::empty::<&Health>());
        view
    }

    /// Records the newest certified checkpoint of one validator.
    pub fn observe_checkpoint(&mut self, now: Duration, checkpoint: &Checkpoint) {
        self.last_status_at = now;
        self.opening_count = self.opening_count.max(checkpoint.get_opening_count());
        if checkpoint.index > self.clock.head.index {
            self.unsupported_version = checkpoint.find_unsupported_version();
        }
        self.clock.observe_checkpoint(now, checkpoint.into());
    }

    /// Returns the hedge delay for `request_count` consecutive requests. A validator that serves the
    /// owed slots slowly must not use up the period.
    pub fn get_series_hedge_delay(&self, request_count: u32) -> Duration {
        let period =
            self.timing.get_min_duration(self.chain.latest_epoch().parameters().period_rounds);
        (self.hedge_delay * request_count).min(self.hedge_delay.max(period / 16))
    }

    /// Returns the shortest duration of a response window.
    pub fn get_response_window(&self) -> Duration {
        self.timing.get_min_duration(self.chain.latest_epoch().parameters().response_window_rounds)
    }

    /// Returns when certificates count as stalled unless a newer one arrives. In version 1 a response
    /// window can run meanwhile: validators keep no statuses for a checkpoint that is certified late.
    pub fn get_certificate_stall_time(&self) -> Duration {
        let timeout = (self.get_response_window() / 2).max(4 * self.timing.checkpoint_interval);
        if self.is_congested { Duration::MAX } else { self.clock.head_created_at + timeout }
    }

    pub fn is_failing(&self, validator: ValidatorIndex) -> bool {
        self.is_failing[validator.to_usize()]
    }

    /// Returns whether the flag changed.
    pub fn set_failing(&mut self, validator: ValidatorIndex, is_failing: bool) -> bool {
        std::mem::replace(&mut self.is_failing[validator.to_usize()], is_failing) != is_failing
    }

    /// Returns all validators in a stake-weighted random order that `salt` selects.
    pub fn get_fallback_order(&self, salt: u32) -> &[ValidatorIndex] {
        &self.fallback_orders[salt as usize % FALLBACK_ORDER_COUNT]
    }

    /// Sums the stake of `validators`, which must be distinct.
    pub fn sum_stake(&self, validators: impl IntoIterator<Item = ValidatorIndex>) -> Stake {
        validators
            .into_iter()
            .map(|validator| self.chain.latest_epoch().committee().get_stake(validator))
            .sum()
    }

    /// Returns whether `validators`, which must be distinct, include an honest one.
    pub fn exceeds_one_third(&self, validators: impl IntoIterator<Item = ValidatorIndex>) -> bool {
        self.chain.latest_epoch().committee().exceeds_one_third(self.sum_stake(validators))
    }

    /// Takes at most `limit` of `candidates`, and stops once their stake `is_enough`.
    pub fn select_targets(
        &self,
        candidates: impl Iterator<Item = ValidatorIndex>,
        limit: usize,
        is_enough: impl Fn(&Committee, Stake) -> bool,
    ) -> Targets {
        let committee = self.chain.latest_epoch().committee();
        let (mut targets, mut stake) = (Targets::new(), Stake(0));
        for validator in candidates.take(limit) {
            targets.push(validator);
            stake += committee.get_stake(validator);
            if is_enough(committee, stake) {
                break;
            }
        }
        targets
    }
}

/// Weighted, because Byzantine validators with less than 1/3 of stake can be the most numerous.
fn shuffle_by_stake(committee: &Committee, rng: &mut impl Rng) -> Vec<ValidatorIndex> {
    let mut order: Vec<_> = committee.iter_validators().collect();
    order.sort_by_cached_key(|&validator| {
        let exponential = rng.random::<f64>().ln().abs();
        (exponential / committee.get_stake(validator).0 as f64).to_bits()
    });
    order
}
