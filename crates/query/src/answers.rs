//! The rules by which the answers of several validators confirm one of them.
//!
//! Validators are seen at different commits if their round trips differ. So answers that change with
//! every commit may never be equal.

use std::collections::{BTreeMap, VecDeque};

use proofledger_types::api::Page;
use proofledger_types::{Roster, StakeTally, ValidatorId};
use serde_json::Value;

/// An answer may match an earlier one of another validator.
const RETAINED_ANSWER_COUNT: usize = 3;

/// The last answers of each validator, newest first.
pub struct Answers<'a, T> {
    committee: &'a Roster,
    by_validator: BTreeMap<ValidatorId, VecDeque<T>>,
}

impl<'a, T> Answers<'a, T> {
    pub fn new(committee: &'a Roster) -> Self {
        Self { committee, by_validator: BTreeMap::new() }
    }

    pub fn add_answer(&mut self, validator: ValidatorId, answer: T) {
        let retained = self.by_validator.entry(validator).or_default();
        retained.push_front(answer);
        retained.truncate(RETAINED_ANSWER_COUNT);
    }

    pub fn take_newest(&mut self, validator: ValidatorId) -> Option<T> {
        self.by_validator.get_mut(&validator)?.pop_front()
    }

    /// Returns whether `is_supporter` holds for the answers of more than 1/3 of stake.
    fn has_support(&self, is_supporter: impl Fn(&VecDeque<T>) -> bool) -> bool {
        let mut tally = StakeTally::new(self.committee);
        self.by_validator.iter().filter(|entry| is_supporter(entry.1)).any(|(&validator, _)| {
            tally.insert(self.committee, validator);
            self.committee.exceeds_one_third(tally.stake())
        })
    }

    /// Takes the newest answer of `validator`, if enough stake has given an equal one.
    pub fn take_equal(
        &mut self,
        validator: ValidatorId,
        is_equal: impl Fn(&T, &T) -> bool,
    ) -> Option<T> {
        let newest = &self.by_validator[&validator][0];
        let is_confirmed = self.has_support(|all| all.iter().any(|other| is_equal(other, newest)));
        is_confirmed.then(|| self.take_newest(validator))?
    }
}

impl<T> Answers<'_, (Value, T)> {
    /// Takes an answer whose document lies between two documents of each supporter. An honest validator
    /// has then passed each of its counts since the read barrier.
    pub fn take_bracketed(&mut self) -> Option<(Value, T)> {
        let is_confirmed = |(document, _): &(Value, T)| {
            self.has_support(|all| {
                let (newest, oldest) = (&all[0].0, &all[all.len() - 1].0);
                all.iter().any(|other| other.0 == *document) || is_between(document, oldest, newest)
            })
        };
        let (&validator, index) = (self.by_validator.iter())
            .find_map(|(validator, all)| Some((validator, all.iter().position(is_confirmed)?)))?;
        self.by_validator.get_mut(&validator)?.remove(index)
    }
}

impl<T: Clone + PartialEq> Answers<'_, Page<T>> {
    /// Returns a page like the newest of `validator`, of which enough stake has given each row. The index
    /// of a row must determine its subject.
    pub fn merge_rows(&self, validator: ValidatorId) -> Option<Page<T>> {
        let newest = &self.by_validator[&validator][0];
        let is_similar = |page: &&Page<T>| {
            (page.items.len(), page.next_cursor) == (newest.items.len(), newest.next_cursor)
        };
        self.has_support(|all| all.iter().any(|page| is_similar(&page))).then_some(())?;
        let find_row = |index: usize| {
            let pages = std::iter::once(newest).chain(self.by_validator.values().flatten());
            pages.filter(is_similar).map(|page| &page.items[index]).find(|&row| {
                self.has_support(|all| {
                    all.iter().filter(is_similar).any(|it| it.items[index] == *row)
                })
            })
        };
        let rows: Vec<_> = (0..newest.items.len()).map(find_row).collect::<Option<_>>()?;
        Some(Page { items: rows.into_iter().cloned().collect(), next_cursor: newest.next_cursor })
    }
}

/// Returns whether each field of `value` equals that of `first` or `second`, or is a number between them.
fn is_between(value: &Value, first: &Value, second: &Value) -> bool {
    match (value, first, second) {
        _ if value == first || value == second => true,
        (Value::Object(fields), Value::Object(first), Value::Object(second)) => {
            fields.keys().eq(first.keys())
                && fields.keys().eq(second.keys())
                && fields.iter().all(|(name, field)| is_between(field, &first[name], &second[name]))
        }
        _ => matches!(
            [value, first, second].map(Value::as_u64),
            [Some(value), Some(first), Some(second)]
                if (first.min(second)..=first.max(second)).contains(&value)
        ),
    }
}

#[cfg(test)]
mod tests {
    use proofledger_types::testnet::TestnetSeed;
    use proofledger_types::{Chain, Stake};
    use serde_json::json;

    use super::*;

    fn build_chain() -> Chain {
        let stakes = [Stake(1); 4];
        Chain::new(TestnetSeed(1).build_genesis(Default::default(), &stakes, &Default::default()))
            .unwrap()
    }

    #[test]
    fn document_is_confirmed_only_between_two_of_another_validator() {
        let chain = build_chain();
        for (document, is_confirmed) in [
            (json!({"round": 15, "key": "a"}), true),
            (json!({"round": 9, "key": "a"}), false),
            (json!({"round": 21, "key": "a"}), false),
            (json!({"round": 15, "key": "b"}), false),
            (json!({"round": 15}), false),
        ] {
            let mut answers = Answers::new(chain.latest_epoch().roster());
            answers.add_answer(ValidatorId(0), (document.clone(), ()));
            for round in [10, 20] {
                assert_eq!(answers.take_bracketed(), None);
                answers.add_answer(ValidatorId(1), (json!({"round": round, "key": "a"}), ()));
            }
            assert_eq!(answers.take_bracketed(), is_confirmed.then_some((document, ())));
        }
    }

    #[test]
    fn each_row_of_a_merged_page_is_confirmed() {
        let chain = build_chain();
        let mut answers = Answers::new(chain.latest_epoch().roster());
        let mut merge_page = |index, items: [u32; 2]| {
            answers.add_answer(ValidatorId(index), Page { items: items.into(), next_cursor: None });
            answers.merge_rows(ValidatorId(index)).map(|page| page.items)
        };
        assert_eq!(merge_page(0, [1, 10]), None);
        assert_eq!(merge_page(1, [1, 11]), None);
        assert_eq!(merge_page(2, [99, 11]), Some(vec![1, 11]));
    }
}
