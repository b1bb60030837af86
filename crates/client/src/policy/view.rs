//! What all sessions of one client know about the network.

use std::sync::Arc;
use std::time::Duration;

use proofledger_types::{Chain, Checkpoint, Committee, MAX_VALIDATORS, Stake, ValidatorIndex};
use rand::{Rng, RngExt};
use smallvec::SmallVec;

use super::Timing;
use super::chain_clock::ChainClock;

const FALLBACK_ORDER_COUNT: usize = 256;
const INITIAL_LATENCY: Duration = Duration::from_millis(250);
const CONGESTED_LATENCY: Duration = Duration::from_secs(1);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(250);

/// The validators of one send or query.
pub type Targets = SmallVec<[ValidatorIndex; 4]>;

#[derive(Clone)]
pub struct NetworkView {
    pub chain: Arc<Chain>,
    pub timing: Timing,
    pub clock: ChainClock,
    /// How long a validator may be silent before a second one is asked.
    pub hedge_delay: Duration,
    /// Most validators, or this process, are slow. Delay is then no sign of a fault, and every
    /// additional send or query draws on the hedge budget.
    pub is_congested: bool,
    /// More than 1/3 of stake, and so an honest validator, has just refused items as overloaded.
    pub is_overloaded: bool,
    /// The client submits so much that it trades latency for CPU, its own and the validators'.
    pub is_bulk_sender: bool,
    pub session_count: u32,
    /// The `challenge_count` of the newest certified checkpoint.
    pub challenge_count: u64,
    /// When any validator last reported its newest checkpoint.
    pub last_status_at: Duration,
    is_failing: [bool; MAX_VALIDATORS],
    fallback_orders: Arc<[Vec<ValidatorIndex>]>,
}

impl NetworkView {
    pub fn new(chain: Arc<Chain>, rng: &mut impl Rng) -> Self {
        let timing = Timing::new(chain.parameters());
        let orders = (0..FALLBACK_ORDER_COUNT).map(|_| shuffle_by_stake(chain.committee(), rng));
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
            challenge_count: 0,
            last_status_at: Duration::ZERO,
            is_failing: [false; MAX_VALIDATORS],
        };
        view.update_latencies(Vec::new());
        view
    }

    /// Derives `hedge_delay` and `is_congested` from the stake-weighted median of the validators'
    /// receipt latencies, which a minority cannot move.
    pub fn update_latencies(&mut self, mut latencies: Vec<(Duration, ValidatorIndex)>) {
        latencies.sort_unstable();
        let total_stake = self.sum_stake(latencies.iter().map(|&(_, validator)| validator));
        let mut stake = 0;
        let median = latencies.iter().find(|&&(_, validator)| {
            stake += self.chain.committee().get_stake(validator);
            stake > total_stake / 2
        });
        let latency = median.map_or(INITIAL_LATENCY, |&(latency, _)| latency);
        self.is_congested = latency > CONGESTED_LATENCY.max(10 * self.timing.round_interval);
        // A bulk sender's hedges would turn a pause of a few rounds into an overload.
        let min_delay = if self.is_bulk_sender { CONGESTED_LATENCY } else { Duration::ZERO };
        self.hedge_delay =
            (3 * latency).max(min_delay).min(self.timing.poll_interval).max(MIN_HEDGE_DELAY);
    }

    /// Records the newest certified checkpoint of one validator.
    pub fn observe_checkpoint(&mut self, now: Duration, checkpoint: &Checkpoint) {
        self.last_status_at = now;
        self.challenge_count = self.challenge_count.max(checkpoint.challenge_count);
        self.clock.observe_checkpoint(now, checkpoint.into());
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
        validators.into_iter().map(|validator| self.chain.committee().get_stake(validator)).sum()
    }

    /// Returns whether `validators`, which must be distinct, include an honest one.
    pub fn exceeds_one_third(&self, validators: impl IntoIterator<Item = ValidatorIndex>) -> bool {
        self.chain.committee().exceeds_one_third(self.sum_stake(validators))
    }

    /// Takes at most `limit` of `candidates`, and stops once they and `stake` exceed 1/3.
    pub fn select_targets(
        &self,
        candidates: impl Iterator<Item = ValidatorIndex>,
        limit: usize,
        mut stake: Stake,
    ) -> Targets {
        let committee = self.chain.committee();
        let mut targets = Targets::new();
        for validator in candidates.take(limit) {
            targets.push(validator);
            stake += committee.get_stake(validator);
            if committee.exceeds_one_third(stake) {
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
        (exponential / committee.get_stake(validator) as f64).to_bits()
    });
    order
}
