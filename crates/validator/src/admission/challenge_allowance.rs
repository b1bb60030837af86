//! The rate of challenges that each customer keeps while a validator sheds the others.
//!
//! Providers can keep a network saturated, with real evidence or in pretense. Without this rate they
//! would stop nearly all challenges meanwhile.

use std::collections::HashMap;

use proofledger_types::{CustomerId, Round};

/// A customer's challenges per round, summed over all validators.
const NETWORK_CHALLENGES_PER_ROUND: usize = 4;
/// The challenges that a customer may send at once.
const BURST_CHALLENGE_COUNT: u64 = 16;
/// Up to this many customers get that rate each. More of them share the sum of those rates equally.
const CUSTOMER_COUNT: u64 = 16;
/// The total is limited to the rate of this many customers. It exceeds [`CUSTOMER_COUNT`], so that
/// customers that use their whole share leave room for one that has used nothing.
const TOTAL_CUSTOMER_COUNT: u64 = 20;

/// Two token buckets, each kept as the time at which it is full (the generic cell rate algorithm).
/// A customer's time is in rounds multiplied by [`CUSTOMER_COUNT`], and the total's in rounds
/// multiplied by [`TOTAL_CUSTOMER_COUNT`].
pub(super) struct ChallengeAllowance {
    rounds_per_challenge: u64,
    /// The registered customers whose bucket was not full at the last use.
    customer_times: HashMap<CustomerId, u64>,
    total_time: u64,
}

impl ChallengeAllowance {
    pub fn new(validator_count: usize) -> Self {
        let rounds_per_challenge = validator_count.div_ceil(NETWORK_CHALLENGES_PER_ROUND) as u64;
        Self { rounds_per_challenge, customer_times: HashMap::new(), total_time: 0 }
    }

    /// Divides the network's rate among a committee of `validator_count`.
    pub fn set_validator_count(&mut self, validator_count: usize) {
        self.rounds_per_challenge = Self::new(validator_count).rounds_per_challenge;
    }

    pub fn is_available(&self, round: Round, customer: CustomerId, challenge_count: usize) -> bool {
        let cost = challenge_count as u64 * self.rounds_per_challenge;
        let burst = BURST_CHALLENGE_COUNT * self.rounds_per_challenge * CUSTOMER_COUNT;
        let customer_time = self.customer_times.get(&customer).copied().unwrap_or(0);
        customer_time.saturating_sub(round.0 * CUSTOMER_COUNT) + cost * CUSTOMER_COUNT <= burst
            && self.total_time.saturating_sub(round.0 * TOTAL_CUSTOMER_COUNT) + cost <= burst
    }

    pub fn try_use(&mut self, round: Round, customer: CustomerId, challenge_count: usize) -> bool {
        if !self.is_available(round, customer, challenge_count) {
            return false;
        }
        let (now, cost) =
            (round.0 * CUSTOMER_COUNT, challenge_count as u64 * self.rounds_per_challenge);
        self.customer_times.retain(|_, time| *time > now);
        let customer_time = self.customer_times.remove(&customer).unwrap_or(now);
        let active_count = CUSTOMER_COUNT.max(self.customer_times.len() as u64 + 1);
        self.customer_times.insert(customer, customer_time + cost * active_count);
        self.total_time = self.total_time.max(round.0 * TOTAL_CUSTOMER_COUNT) + cost;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the challenges that pass in 1,000 rounds: those of `flooder_count` customers, and those
    /// of one that follows them in every `interval_rounds`.
    fn count_passed(
        validator_count: usize,
        flooder_count: u32,
        interval_rounds: u64,
    ) -> [usize; 2] {
        let (mut allowance, mut counts) = (ChallengeAllowance::new(validator_count), [0; 2]);
        for round in Round::iter(0..1000) {
            for flooder in (1..=flooder_count).map(CustomerId) {
                counts[0] += (0..99).take_while(|_| allowance.try_use(round, flooder, 1)).count();
            }
            if round.0 % interval_rounds == 0 {
                counts[1] += usize::from(allowance.try_use(round, CustomerId(0), 1));
            }
        }
        // There is at most one entry for each customer with an admitted challenge, until its bucket is full.
        assert!(allowance.customer_times.len() <= counts.iter().sum::<usize>());
        assert!(allowance.try_use(Round(10_000), CustomerId(0), 1));
        assert_eq!(allowance.customer_times.len(), 1);
        counts
    }

    #[test]
    fn customer_within_its_rate_is_never_refused_beside_fifteen_flooders() {
        assert_eq!(count_passed(4, 15, 1), [15 * (16 + 999), 1000]);
        assert_eq!(count_passed(100, 15, 25), [15 * (16 + 39), 40]);
    }

    #[test]
    fn more_flooders_get_no_more_challenges_through_and_leave_a_share() {
        for flooder_count in [16, 17, 100, 1000] {
            let [flood_count, other_count] = count_passed(4, flooder_count, 1);
            assert!(flood_count + other_count <= 16 * 16 + 20 * 999, "{flood_count}");
            let share = 16 * 1000 / (flooder_count as usize + 1);
            assert!(other_count >= share / 2, "{other_count} beside {flooder_count} flooders");
        }
    }

    #[test]
    fn rate_follows_the_size_of_the_committee() {
        let mut allowance = ChallengeAllowance::new(4);
        allowance.set_validator_count(100);
        assert_eq!(allowance.rounds_per_challenge, 100 / NETWORK_CHALLENGES_PER_ROUND as u64);
    }

    #[test]
    fn refused_customers_take_no_memory() {
        assert!(count_passed(100, 10_000, 1).iter().sum::<usize>() <= 16 * 16 + 20 * 40);
    }
}
