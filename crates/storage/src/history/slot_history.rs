//! The verdicts of one slot, period by period. They need no table of their own.

use proofledger_types::api::{MAX_PAGE_ITEMS, Page, VerdictInfo};
use proofledger_types::{Obligation, Period, Slash, SlotId};

use super::view::{Sequence, View};
use super::{History, Result};

/// An entry takes several lookups, so a page is shorter than that of other lists.
const MAX_PAGE_ENTRIES: usize = 256;

impl History {
    /// Lists the certified periods in which `slot` existed, from period `cursor` on.
    pub fn list_slot_verdicts(
        &self,
        slot: SlotId,
        cursor: u64,
        limit: usize,
    ) -> Result<Page<VerdictInfo>> {
        let view = self.begin_read()?;
        let coverage = view.get_coverage(Sequence::Periods, cursor)?;
        // A binary search for its first period: a slot never ceases to exist.
        let (mut start, mut end) = (cursor, coverage.end);
        while start < end {
            let middle = start.midpoint(end);
            match view.find_entry(slot, middle)? {
                Some(_) => end = middle,
                None => start = middle + 1,
            }
        }
        let coverage = view.get_coverage(Sequence::Periods, start)?;
        let entries =
            (start..coverage.end).map_while(|period| view.find_entry(slot, period).transpose());
        let get_period = |info: &VerdictInfo| u64::from(info.proof.certified.checkpoint.period) - 1;
        coverage.collect_page(entries, limit.min(MAX_PAGE_ENTRIES), get_period)
    }

    /// Like [`Self::list_slot_verdicts`], but from period `cursor` downward.
    pub fn list_slot_verdicts_descending(
        &self,
        slot: SlotId,
        cursor: u64,
        limit: usize,
    ) -> Result<Page<VerdictInfo>> {
        let view = self.begin_read()?;
        let periods = view.get_coverage_until(Sequence::Periods, cursor)?;
        let mut items = Vec::new();
        for period in periods.clone().rev() {
            match view.find_entry(slot, period)? {
                Some(entry) if items.len() < limit.min(MAX_PAGE_ENTRIES) => items.push(entry),
                entry => return Ok(Page { items, next_cursor: entry.map(|_| period) }),
            }
        }
        Ok(Page { items, next_cursor: periods.start.checked_sub(1) })
    }

    /// Lists the certified slashes of `slot` in up to `period_count` certified periods from `cursor` on.
    pub fn list_slot_slashes(
        &self,
        slot: SlotId,
        cursor: u64,
        period_count: usize,
    ) -> Result<Page<Slash>> {
        let view = self.begin_read()?;
        let coverage = view.get_coverage(Sequence::Periods, cursor)?;
        let end = coverage.end.min(cursor.saturating_add(period_count.min(MAX_PAGE_ITEMS) as u64));
        let mut items = Vec::new();
        if cursor < end {
            view.check_slashes_since(cursor as Period)?;
        }
        for period in cursor..end {
            items.extend(view.find_stored_slash(slot, period as Period)?);
        }
        Ok(Page {
            items,
            next_cursor: (end < coverage.end || coverage.gap.is_some()).then_some(end),
        })
    }
}

impl View {
    /// Returns `None` if `slot` did not exist in the certified `period`.
    fn find_entry(&self, slot: SlotId, period: u64) -> Result<Option<VerdictInfo>> {
        let period = period as Period;
        let obligation = Obligation::Proof { slot, period };
        let Some(proof) = self.prove_verdict(obligation)? else { return Ok(None) };
        let (verdict, slash) = (proof.get_verdict(obligation), self.find_slash(slot, period)?);
        Ok(Some(VerdictInfo { verdict, proof, slash }))
    }
}
