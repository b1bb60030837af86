//! Combines the answers of several validators to one group, item by item.

use std::collections::BTreeMap;
use std::sync::Arc;

use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::{ChallengeId, Digest, Receipt, Roster, ValidatorId, encode};

use crate::policy::{Answer, is_conclusive};

/// One validator's result for one item.
#[derive(Clone, Debug)]
pub struct ItemOutcome {
    pub validator: ValidatorId,
    pub result: ItemResult,
    /// The verified receipt, if the result is `Receipted`. It may list other obligations too.
    pub receipt: Option<Arc<Receipt>>,
}

/// Whose acceptance of an item is believed. A rejection always has to be conclusive.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Trust {
    AnyValidator,
    /// More than 1/3 of stake, or for a filed challenge one recently audited validator.
    OneThirdOfStake,
}

pub(crate) fn is_final(result: ItemResult) -> bool {
    !matches!(result, ItemResult::Rejected { reason } if reason.is_retryable())
}

/// Returns whether a call ends once enough stake has given `result`. A wrong key must be reported
/// at once, although a rotation can still make it the right one.
pub(crate) fn is_decisive(result: ItemResult) -> bool {
    is_final(result) || result == ItemResult::Rejected { reason: Rejection::UnknownKey }
}

pub(crate) fn is_accepted(result: ItemResult) -> bool {
    !matches!(result, ItemResult::Rejected { .. })
}

/// Returns whether the validator that gave `result` may still commit the item.
pub(crate) fn is_undecided(result: ItemResult) -> bool {
    matches!(result, ItemResult::Rejected { reason: Rejection::Undecided | Rejection::Unknown })
}

fn digest_results(results: &[ItemResult]) -> ItemResult {
    let digest = Digest::hash_bytes(&encode(results));
    ItemResult::Filed { challenge: ChallengeId(u64::from_le_bytes(digest.0.as_chunks().0[0])) }
}

#[derive(Default)]
pub(crate) struct GroupOutcomes {
    /// The last answer of each validator.
    answers: BTreeMap<ValidatorId, Answer>,
    /// Per item, the last outcome, and whether it is settled, so that no answer replaces it.
    items: Vec<(ItemOutcome, bool)>,
}

impl GroupOutcomes {
    /// Returns the result that stands for the group: the worst for any item that was not settled.
    /// If that is a filed challenge, its identifier is a digest of all results, so that two
    /// validators support each other only if they agree on every identifier.
    pub fn add_answer(
        &mut self,
        committee: &Roster,
        trust: Trust,
        validator: ValidatorId,
        answer: Answer,
    ) -> ItemResult {
        let is_settled = |index: usize| self.items.get(index).is_some_and(|item| item.1);
        let ranked = answer.results.iter().copied().enumerate();
        let (_, worst) = ranked
            .min_by_key(|&(index, result)| {
                (is_settled(index), is_final(result), is_accepted(result))
            })
            .expect("a group has an item");
        self.answers.insert(validator, answer);
        let answer = &self.answers[&validator];
        for (index, &result) in answer.results.iter().enumerate() {
            let supporters =
                self.answers.iter().filter(|(_, other)| other.results[index] == result);
            let stake = supporters.map(|(&supporter, _)| committee.get_stake(supporter)).sum();
            let is_settled = (trust == Trust::AnyValidator && is_accepted(result))
                || (is_decisive(result) && is_conclusive(committee, result, stake));
            let receipt = answer.receipt.clone().filter(|_| result == ItemResult::Receipted);
            let item = (ItemOutcome { validator, result, receipt }, is_settled);
            match self.items.get_mut(index) {
                Some((_, true)) => {}
                Some(previous) => *previous = item,
                None => self.items.push(item),
            }
        }
        match worst {
            ItemResult::Filed { .. } => digest_results(&answer.results),
            _ => worst,
        }
    }

    pub fn is_settled(&self) -> bool {
        !self.items.is_empty() && self.items.iter().all(|item| item.1)
    }

    /// Returns whether a validator has accepted an item that is not settled.
    pub fn has_unsettled_acceptance(&self) -> bool {
        let mut results =
            self.answers.values().flat_map(|answer| answer.results.iter().zip(&self.items));
        results.any(|(&result, &(_, is_settled))| !is_settled && is_accepted(result))
    }

    /// Returns `None` if no validator answered. Unless `is_pinned`, a rejection that is not
    /// conclusive becomes `undecided` if its reason is final, or if another send is still open.
    pub fn into_outcomes(self, is_pinned: bool, has_open_send: bool) -> Option<Vec<ItemOutcome>> {
        let outcomes = self.items.into_iter().map(|(mut outcome, is_settled)| {
            let is_misleading = has_open_send || is_final(outcome.result);
            if !is_settled && !is_pinned && is_misleading && !is_accepted(outcome.result) {
                outcome.result = ItemResult::Rejected { reason: Rejection::Undecided };
            }
            outcome
        });
        (!self.answers.is_empty()).then(|| outcomes.collect())
    }
}
