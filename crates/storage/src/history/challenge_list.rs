//! The recent challenges of a slot or a customer.
//!
//! An index by slot would cost a random write for each challenge. A list instead scans the rows of
//! consecutive challenges, which have 8 bytes for each.

use std::collections::HashSet;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::api::{ClosedChallenge, Page};
use proofledger_types::{ChallengeId, Checkpoint, CustomerId, SlotId, Verdict};
use proofledger_validator::RETAINED_CHALLENGE_COUNT;

use super::schema::*;
use super::view::{Sequence, View, join_chunks};
use super::{History, HistoryWriter, Result};
use crate::HistoryError;

/// The challenges that one page scans.
const MAX_SCANNED_CHALLENGES: u64 = 1 << 21;
/// The challenges that one step of the scan reads.
const SCAN_STEP_CHALLENGES: u64 = 1 << 14;
/// An entry can take several lookups, so a page is shorter than that of other lists.
const MAX_PAGE_ENTRIES: usize = 1000;

/// The default selects every challenge.
#[derive(Clone, Copy, Default)]
pub struct ChallengeFilter {
    pub slot: Option<SlotId>,
    pub customer: Option<CustomerId>,
}

impl HistoryWriter<'_> {
    /// Stores the customers of the closed challenges from `first` on.
    pub fn insert_challenge_customers(
        &mut self,
        first: ChallengeId,
        customers: &[CustomerId],
    ) -> Result<()> {
        self.insert_recent_values(CHALLENGE_CUSTOMERS, first, customers)
    }
}

impl History {
    /// Returns the customer of each of `challenges`, or `None` if one is not stored.
    pub fn read_customers(&self, challenges: Range<u64>) -> Result<Option<Vec<CustomerId>>> {
        let customers =
            self.begin_read()?.read_challenge_values(CHALLENGE_CUSTOMERS, challenges)?;
        Ok(customers.into_iter().collect())
    }

    /// Lists certified challenges from `cursor` on, where 0 stands for the oldest retained one. A
    /// page ends after a bounded scan, so it can be empty and yet have a `next_cursor`.
    pub fn list_challenges(
        &self,
        filter: ChallengeFilter,
        cursor: u64,
        limit: usize,
    ) -> Result<Page<ClosedChallenge>> {
        let view = self.begin_read()?;
        let start = if cursor == 0 { view.find_oldest_challenge()? } else { cursor };
        let coverage = view.get_coverage(Sequence::Challenges, start)?;
        let end = coverage.end.min(start.saturating_add(MAX_SCANNED_CHALLENGES));
        let next_cursor = (end < coverage.end || coverage.gap.is_some()).then_some(end);
        view.scan_challenges(filter, start..end, false, limit, next_cursor)
    }

    /// Like [`Self::list_challenges`], but from `cursor` down to the oldest retained challenge.
    pub fn list_challenges_descending(
        &self,
        filter: ChallengeFilter,
        cursor: u64,
        limit: usize,
    ) -> Result<Page<ClosedChallenge>> {
        let view = self.begin_read()?;
        let Range { start, end } = view.get_coverage_until(Sequence::Challenges, cursor)?;
        let oldest = view.find_oldest_challenge()?;
        let start = start.max(oldest).max(end.saturating_sub(MAX_SCANNED_CHALLENGES));
        view.scan_challenges(filter, start..end, true, limit, (start > oldest).then(|| start - 1))
    }
}

impl View {
    /// Returns the first challenge that has not expired. Its slot need not be stored.
    fn find_oldest_challenge(&self) -> Result<u64> {
        let last_row = CLOSED_CHALLENGES.open(&self.transaction)?.iter_rows(..)?.next_back();
        let end = last_row.transpose()?.map_or(0, |(last_challenge, _)| last_challenge + 1);
        Ok(end.saturating_sub(RETAINED_CHALLENGE_COUNT))
    }

    /// Returns the error for a list that `filter` cannot continue at `challenge`.
    fn report_unrecorded(
        &self,
        filter: ChallengeFilter,
        challenge: ChallengeId,
    ) -> Result<HistoryError> {
        let next_key = match filter.customer {
            Some(_) => self.find_next_key(CHALLENGE_CUSTOMERS, challenge.0 + 1)?,
            None => self.find_next_key(CHALLENGED_SLOTS, challenge.0 + 1)?,
        };
        let end = self.get_coverage(Sequence::Challenges, challenge.0)?.end;
        let next_recorded = ChallengeId(next_key.unwrap_or(end));
        Ok(HistoryError::ChallengeNotRecorded { challenge, next_recorded })
    }

    fn find_next_key<T: BorshDeserialize>(
        &self,
        schema: Schema<u64, T>,
        start: u64,
    ) -> Result<Option<u64>> {
        let row = schema.open(&self.transaction)?.iter_rows(start..)?.next();
        Ok(row.transpose()?.map(|(key, _)| key))
    }

    /// Returns the value of each of `challenges`, or `None` where `schema` has no row.
    fn read_challenge_values<T: BorshSerialize + BorshDeserialize + Copy>(
        &self,
        schema: Schema<u64, Vec<T>>,
        challenges: Range<u64>,
    ) -> Result<Vec<Option<T>>> {
        let (table, Range { start, end }) = (schema.open(&self.transaction)?, challenges);
        let mut values = vec![None; (end - start) as usize];
        for row in table.iter_rows(..start)?.rev().take(1).chain(table.iter_rows(start..end)?) {
            let (key, row) = row?;
            let stored = row.into_iter().skip(start.saturating_sub(key) as usize);
            let targets = values[key.saturating_sub(start) as usize..].iter_mut();
            targets.zip(stored).for_each(|(target, value)| *target = Some(value));
        }
        Ok(values)
    }

    /// `next_cursor` applies if the scan reaches the end of `challenges`. A page ends before a
    /// challenge whose slot or customer is needed but unknown, and the next page is an error.
    fn scan_challenges(
        &self,
        filter: ChallengeFilter,
        challenges: Range<u64>,
        is_descending: bool,
        limit: usize,
        next_cursor: Option<u64>,
    ) -> Result<Page<ClosedChallenge>> {
        let mut step_starts: Vec<_> =
            challenges.clone().step_by(SCAN_STEP_CHALLENGES as usize).collect();
        let order_index = |index, length| if is_descending { length - 1 - index } else { index };
        step_starts.sort_by_key(|&start| order_index(start, challenges.end));
        let (mut items, mut verdicts) = (Vec::new(), None::<CheckpointVerdicts>);
        for start in step_starts {
            let step = start..challenges.end.min(start + SCAN_STEP_CHALLENGES);
            let slots = self.read_challenge_values(CHALLENGED_SLOTS, step.clone())?;
            let customers = self.read_challenge_values(CHALLENGE_CUSTOMERS, step.clone())?;
            for offset in (0..step.end - start).map(|index| order_index(index, step.end - start)) {
                let (challenge, slot) = (ChallengeId(start + offset), slots[offset as usize]);
                let customer = customers[offset as usize];
                let Some(slot) = slot.filter(|_| filter.customer.is_none() || customer.is_some())
                else {
                    let first =
                        challenges.start + order_index(0, challenges.end - challenges.start);
                    return match challenge.0 == first {
                        true => Err(self.report_unrecorded(filter, challenge)?),
                        false => Ok(Page { items, next_cursor: Some(challenge.0) }),
                    };
                };
                if filter.slot.is_some_and(|expected| expected != slot)
                    || (filter.customer.is_some() && filter.customer != customer)
                {
                    continue;
                }
                if items.len() >= limit.min(MAX_PAGE_ENTRIES) {
                    return Ok(Page { items, next_cursor: Some(challenge.0) });
                }
                let current = match verdicts.take().filter(|known| known.covers(challenge)) {
                    Some(known) => known,
                    None => self.read_checkpoint_verdicts(challenge)?,
                };
                items.push(verdicts.insert(current).build_entry(challenge, slot, customer));
            }
        }
        Ok(Page { items, next_cursor })
    }

    fn read_checkpoint_verdicts(&self, challenge: ChallengeId) -> Result<CheckpointVerdicts> {
        let (_, index) = CLOSED_CHALLENGES.open(&self.transaction)?.get_next_row(challenge.0)?;
        let checkpoint = HEADERS.open(&self.transaction)?.get_value(index)?.checkpoint;
        let closed = checkpoint.closed_challenge_start.0..checkpoint.closed_challenge_end.0;
        let (groups, mut misses) = (VERDICTS.open(&self.transaction)?, HashSet::new());
        for row in MISSED_CHALLENGES.open(&self.transaction)?.iter_rows(closed)? {
            let missing = join_chunks(groups.get_value(row?.1)?.chunks);
            misses.extend(missing.challenges.iter().map(|miss| miss.challenge));
        }
        Ok(CheckpointVerdicts { checkpoint, misses })
    }
}

struct CheckpointVerdicts {
    checkpoint: Checkpoint,
    misses: HashSet<ChallengeId>,
}

impl CheckpointVerdicts {
    fn covers(&self, challenge: ChallengeId) -> bool {
        (self.checkpoint.closed_challenge_start..self.checkpoint.closed_challenge_end)
            .contains(&challenge)
    }

    fn build_entry(
        &self,
        challenge: ChallengeId,
        slot: SlotId,
        customer: Option<CustomerId>,
    ) -> ClosedChallenge {
        let is_missed = self.misses.contains(&challenge);
        let verdict = if is_missed { Verdict::Missing } else { Verdict::Answered };
        let (checkpoint, time_ms) = (self.checkpoint.index, self.checkpoint.commit_time_ms);
        ClosedChallenge { challenge, slot, customer, verdict, checkpoint, time_ms }
    }
}
