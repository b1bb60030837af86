//! The challenges that a validator admits while the network is congested (journal/challenge-budget.md).
//!
//! A challenge is cheap, but its response follows seconds later and cannot be refused. The network has
//! carried what it admitted in the past, so a congested validator continues at that mean rate, and
//! refuses only the excess.

use proofledger_types::{CustomerId, Round};

use super::challenge_allowance::ChallengeAllowance;

/// The weight of an admitted item in the mean rate falls to 1/e in this many rounds. That spans several
/// pauses, so the mean includes the rounds in which their backlogs drained.
const MEMORY_ROUNDS: f64 = 600.0;
/// The budget holds the mean rate of this many rounds, so a shorter saturation refuses nothing.
const BUDGET_ROUNDS: f64 = 30.0;

/// How much room the network has for new obligations.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Congestion {
    /// Nothing is refused.
    #[default]
    None,
    /// The hold of a pause, in which clients send their backlogs. The budget refills at the mean rate.
    Paused,
    /// Evidence waits here or at more than 1/3 of stake. The budget does not refill, so the mean falls.
    Saturated,
}

/// A token bucket of sheddable items, and the allowance that each customer has when it is empty.
pub(super) struct ChallengeBudget {
    /// That of the last update, or `None` before the first.
    round: Option<Round>,
    /// The decayed sums of the admitted items and of the rounds.
    admitted_count: f64,
    round_count: f64,
    token_count: f64,
    allowance: ChallengeAllowance,
}

/// What one request may still take from a budget, before its signatures are verified.
pub(super) struct BudgetQuote<'a> {
    budget: &'a ChallengeBudget,
    token_count: f64,
    /// An unverified customer must not cost more than one signature check.
    has_allowance: bool,
}

impl BudgetQuote<'_> {
    /// Returns whether [`ChallengeBudget::take_items`] would admit these items after the earlier ones.
    pub fn add_items(&mut self, customer: Option<CustomerId>, item_count: usize) -> bool {
        if self.token_count >= item_count as f64 {
            self.token_count -= item_count as f64;
            return true;
        }
        let ChallengeBudget { round, allowance, .. } = self.budget;
        let is_allowed = |id| allowance.is_available(round.unwrap_or_default(), id, item_count);
        customer.is_some_and(is_allowed) && std::mem::take(&mut self.has_allowance)
    }
}

impl ChallengeBudget {
    pub fn new(validator_count: usize) -> Self {
        let allowance = ChallengeAllowance::new(validator_count);
        Self { round: None, admitted_count: 0.0, round_count: 0.0, token_count: 0.0, allowance }
    }

    pub fn set_validator_count(&mut self, validator_count: usize) {
        self.allowance.set_validator_count(validator_count);
    }

    /// Accounts for the rounds up to `round`, as if they had all had `congestion`.
    pub fn advance_round(&mut self, round: Round, congestion: Congestion) {
        let last_round = self.round.unwrap_or(round);
        let elapsed_rounds = round.saturating_sub(last_round) as f64;
        self.round = Some(round.max(last_round));
        let decay = (-elapsed_rounds / MEMORY_ROUNDS).exp();
        self.admitted_count *= decay;
        self.round_count = decay * self.round_count + (1.0 - decay) * MEMORY_ROUNDS;
        // The first few rounds are no evidence of a rate.
        let mean_rate = self.admitted_count / self.round_count.max(BUDGET_ROUNDS);
        if congestion != Congestion::Saturated {
            self.token_count += mean_rate * elapsed_rounds;
        }
        self.token_count = self.token_count.min(BUDGET_ROUNDS * mean_rate);
    }

    pub fn get_quote(&self) -> BudgetQuote<'_> {
        BudgetQuote { budget: self, token_count: self.token_count, has_allowance: true }
    }

    /// Returns whether the items of an authentic submission are admitted.
    pub fn take_items(
        &mut self,
        congestion: Congestion,
        customer: Option<CustomerId>,
        item_count: usize,
    ) -> bool {
        let (cost, round) = (item_count as f64, self.round.unwrap_or_default());
        match congestion {
            Congestion::None => {}
            _ if self.token_count >= cost => self.token_count -= cost,
            // The allowance stays out of the mean, which could otherwise grow in a pause.
            _ => return customer.is_some_and(|id| self.allowance.try_use(round, id, item_count)),
        }
        self.admitted_count += cost;
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    struct Fixture {
        budget: ChallengeBudget,
        round: Round,
    }

    impl Fixture {
        fn new() -> Self {
            Self { budget: ChallengeBudget::new(4), round: Round(0) }
        }

        /// Returns the admitted items of `round_count` rounds, each with `offered_count` without a customer.
        fn run_rounds(
            &mut self,
            congestion: Congestion,
            round_count: u64,
            offered_count: u64,
        ) -> u64 {
            let run_round = |_| {
                self.round += 1;
                self.budget.advance_round(self.round, congestion);
                (0..offered_count).filter(|_| self.budget.take_items(congestion, None, 1)).count()
            };
            (0..round_count).map(run_round).sum::<usize>() as u64
        }
    }

    #[test]
    fn short_saturation_and_its_hold_refuse_nothing_of_a_steady_load() {
        let mut fixture = Fixture::new();
        fixture.run_rounds(Congestion::None, 100, 100);
        assert_eq!(fixture.run_rounds(Congestion::Saturated, 25, 100), 25 * 100);
        assert_eq!(fixture.run_rounds(Congestion::Paused, 96, 100), 96 * 100);
    }

    #[test]
    fn flood_gets_one_budget_in_a_saturation_and_the_mean_rate_in_its_hold() {
        let mut fixture = Fixture::new();
        fixture.run_rounds(Congestion::None, 5000, 100);
        let saturated_count = fixture.run_rounds(Congestion::Saturated, 100, 500);
        assert!((2900..=3000).contains(&saturated_count), "{saturated_count}");
        let paused_count = fixture.run_rounds(Congestion::Paused, 96, 500);
        assert!((80 * 96..95 * 96).contains(&paused_count), "{paused_count}");
    }

    #[test]
    fn customer_keeps_its_allowance_when_a_flood_has_emptied_the_budget() {
        let mut fixture = Fixture::new();
        fixture.run_rounds(Congestion::None, 100, 100);
        for _ in 0..100 {
            fixture.run_rounds(Congestion::Saturated, 1, 5000);
            let mut quote = fixture.budget.get_quote();
            let customers = [None, Some(CustomerId(0)), Some(CustomerId(1))];
            assert_eq!(
                customers.map(|customer| quote.add_items(customer, 1)),
                [false, true, false]
            );
            assert!(fixture.budget.take_items(Congestion::Saturated, customers[1], 1));
        }
    }

    /// Responses follow their challenges after 20 rounds, and the network counts `capacity` in each
    /// round. Returns the counted responses and the unpaused rounds among the last 2,000 of 5,000.
    fn run_closed_loop(fixture: &mut Fixture, capacity: u64, offered_count: u64) -> (u64, u64) {
        let (mut pipeline, mut backlog, mut hold_rounds) = (VecDeque::from([0; 20]), 0, 0u64);
        let (mut counted_count, mut unpaused_count) = (0, 0);
        for index in 0..5000 {
            let is_saturated = backlog >= 3 * capacity;
            hold_rounds = if is_saturated { 96 } else { hold_rounds.saturating_sub(1) };
            let congestion = match hold_rounds {
                96 => Congestion::Saturated,
                0 => Congestion::None,
                _ => Congestion::Paused,
            };
            pipeline.push_back(fixture.run_rounds(congestion, 1, offered_count));
            backlog += pipeline.pop_front().unwrap();
            let served_count = backlog.min(capacity);
            backlog -= served_count;
            if index >= 3000 {
                counted_count += served_count;
                unpaused_count += u64::from(hold_rounds == 0);
            }
        }
        (counted_count, unpaused_count)
    }

    /// Refusing everything in a pause would use 30 to 66% of the capacity.
    #[test]
    fn lasting_overload_keeps_the_network_busy_and_its_pauses_end() {
        let mut fixture = Fixture::new();
        // The capacity falls in the last two.
        for (capacity, offered_count) in [(100, 200), (100, 500), (50, 500), (20, 100)] {
            let (counted_count, unpaused_count) =
                run_closed_loop(&mut fixture, capacity, offered_count);
            let percent = 100 * counted_count / (2000 * capacity);
            assert!(percent >= 75 && unpaused_count >= 60, "{percent}%, {unpaused_count} rounds");
        }
    }
}
