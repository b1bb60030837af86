//! The challenges that a validator admits while it sheds the others.
//!
//! Otherwise a provider's friendly customer could keep every other challenge out with a flood.

use std::collections::VecDeque;

use proofledger_types::{CustomerId, Round, SubmissionBody};

/// The rounds after which a customer can use the reserve again. It takes as many customers to
/// exhaust the reserve.
const CUSTOMER_INTERVAL_ROUNDS: u64 = 100;
/// The most challenges in a submission that uses the reserve.
const MAX_CHALLENGE_COUNT: usize = 16;

/// The latest uses, at most one per round.
#[derive(Default)]
pub(super) struct ChallengeReserve(VecDeque<(Round, CustomerId)>);

impl ChallengeReserve {
    /// Returns whether `body` is a few challenges whose customer can use the reserve at `round`.
    pub fn can_take(&self, round: Round, body: &SubmissionBody) -> bool {
        body.count_items() <= MAX_CHALLENGE_COUNT
            && body.get_customer().is_some_and(|customer| self.is_available(round, customer))
    }

    fn is_available(&self, round: Round, customer: CustomerId) -> bool {
        self.0.iter().rev().all(|&(used_round, user)| {
            round >= used_round + if user == customer { CUSTOMER_INTERVAL_ROUNDS } else { 1 }
        })
    }

    pub fn try_use(&mut self, round: Round, customer: CustomerId) -> bool {
        let is_available = self.is_available(round, customer);
        if is_available {
            self.0.retain(|&(used_round, _)| round < used_round + CUSTOMER_INTERVAL_ROUNDS);
            self.0.push_back((round, customer));
        }
        is_available
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flooding_customers_leave_the_other_rounds() {
        let mut reserve = ChallengeReserve::default();
        let free_rounds = Round::iter(0..1000).filter(|&round| {
            let use_count = (0..30).filter(|&id| reserve.try_use(round, CustomerId(id))).count();
            assert_eq!(reserve.is_available(round, CustomerId(30)), use_count == 0);
            use_count == 0
        });
        assert_eq!(free_rounds.count(), 700);
    }
}
