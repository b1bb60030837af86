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
/// All customers together get the allowance of this many.
const CUSTOMER_COUNT: u64 = 16;

/// Two token buckets, each kept as the time at which it is full (the generic cell rate algorithm).
/// Times are in rounds multiplied by [`CUSTOMER_COUNT`].
pub(super) struct ChallengeAllowance {
    rounds_per_challenge: u64,
    /// The total's limit leaves at most 512 entries.
    customer_times: HashMap<CustomerId, u64>,
    total_time: u64,
}

impl ChallengeAllowance {
    pub fn new(validator_count: usize) -> Self {
        let rounds_per_challenge = validator_count.div_ceil(NETWORK_CHALLENGES_PER_ROUND) as u64;
        Self { rounds_per_challenge, customer_times: HashMap::new(), total_time: 0 }
    }

    pub fn is_available(&self, round: Round, customer: CustomerId, challenge_count: usize) -> bool {
        self.compute_times(round, customer, challenge_count).is_some()
    }

    pub fn try_use(&mut self, round: Round, customer: CustomerId, challenge_count: usize) -> bool {
        let Some([customer_time, total_time]) =
            self.compute_times(round, customer, challenge_count)
        else {
            return false;
        };
        self.customer_times.retain(|_, time| *time > round.0 * CUSTOMER_COUNT);
        self.customer_times.insert(customer, customer_time);
        self.total_time = total_time;
        true
    }

    /// Returns the customer's time and the total's after a use, unless it would overdraw either.
    fn compute_times(
        &self,
        round: Round,
        customer: CustomerId,
        challenge_count: usize,
    ) -> Option<[u64; 2]> {
        let now = round.0 * CUSTOMER_COUNT;
        let cost = challenge_count as u64 * self.rounds_per_challenge;
        let customer_time = self.customer_times.get(&customer).map_or(now, |&time| time.max(now));
        let times = [customer_time + cost * CUSTOMER_COUNT, self.total_time.max(now) + cost];
        let max_time = now + BURST_CHALLENGE_COUNT * self.rounds_per_challenge * CUSTOMER_COUNT;
        times.iter().all(|&time| time <= max_time).then_some(times)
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
        assert!(allowance.customer_times.len() <= 512);
        counts
    }

    #[test]
    fn customer_within_its_rate_is_never_refused_beside_fifteen_flooders() {
        assert_eq!(count_passed(4, 15, 1), [15 * (16 + 999), 1000]);
        assert_eq!(count_passed(100, 15, 25), [15 * (16 + 39), 40]);
    }

    #[test]
    fn more_flooders_get_no_more_challenges_through() {
        assert_eq!(count_passed(4, 1000, 1), [16 * (16 + 999), 0]);
    }
}
