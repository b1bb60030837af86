//! The challenges that a validator admits while it sheds the others.
//!
//! Otherwise a provider's friendly customer could keep every other challenge out with a flood.

use std::collections::VecDeque;

use proofledger_types::{CustomerId, Round};

use super::Inspection;
use super::challenge_allowance::ChallengeAllowance;
use crate::mempool::Priority;

/// The rounds after which a customer can use the reserve again. It takes as many customers to
/// exhaust the reserve.
const CUSTOMER_INTERVAL_ROUNDS: u64 = 100;
/// The most challenges in a submission that uses the reserve.
const MAX_CHALLENGE_COUNT: usize = 16;

pub(super) struct ChallengeReserve {
    /// The latest uses, at most one per round.
    uses: VecDeque<(Round, CustomerId)>,
    /// Admits more between a customer's uses, but takes fewer customers to exhaust.
    allowance: ChallengeAllowance,
}

impl ChallengeReserve {
    pub fn new(validator_count: usize) -> Self {
        Self { uses: VecDeque::new(), allowance: ChallengeAllowance::new(validator_count) }
    }

    /// Returns whether `inspection` is of a few challenges whose customer can use the reserve or its
    /// allowance at `round`.
    pub fn can_take(&self, round: Round, inspection: &Inspection) -> bool {
        let challenge_count = inspection.body.count_items();
        let has_capacity = |customer| {
            self.is_available(round, customer)
                || inspection.has_spare_openings
                    && self.allowance.is_available(round, customer, challenge_count)
        };
        challenge_count <= MAX_CHALLENGE_COUNT
            && inspection.body.get_customer().is_some_and(has_capacity)
    }

    /// Returns the class of challenges that passed [`Self::can_take`], unless others came first.
    pub fn take_challenges(&mut self, round: Round, inspection: &Inspection) -> Option<Priority> {
        let customer = inspection.body.get_customer()?;
        if self.try_use(round, customer) {
            return Some(Priority::ReservedChallenge);
        }
        let is_allowed = inspection.has_spare_openings
            && self.allowance.try_use(round, customer, inspection.body.count_items());
        is_allowed.then_some(Priority::Sheddable)
    }

    fn is_available(&self, round: Round, customer: CustomerId) -> bool {
        self.uses.iter().rev().all(|&(used_round, user)| {
            round >= used_round + if user == customer { CUSTOMER_INTERVAL_ROUNDS } else { 1 }
        })
    }

    fn try_use(&mut self, round: Round, customer: CustomerId) -> bool {
        let is_available = self.is_available(round, customer);
        if is_available {
            self.uses.retain(|&(used_round, _)| round < used_round + CUSTOMER_INTERVAL_ROUNDS);
            self.uses.push_back((round, customer));
        }
        is_available
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flooding_customers_leave_the_other_rounds() {
        let mut reserve = ChallengeReserve::new(4);
        let free_rounds = Round::iter(0..1000).filter(|&round| {
            let use_count = (0..30).filter(|&id| reserve.try_use(round, CustomerId(id))).count();
            assert_eq!(reserve.is_available(round, CustomerId(30)), use_count == 0);
            use_count == 0
        });
        assert_eq!(free_rounds.count(), 700);
    }
}
