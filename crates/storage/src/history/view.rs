//! A consistent read of the history that knows what is certified and where the gaps are.

use std::ops::Range;

use proofledger_types::api::{MAX_PAGE_ITEMS, Page};
use proofledger_types::{
    CertifiedCheckpoint, Checkpoint, CheckpointIndex, MissingSet, Obligation, Period, ProviderId,
    Slash, SlotId, VerdictChunk, VerdictProof,
};
use redb::ReadTransaction;

use super::Result;
use super::logs::{LogCursor, collect_entries};
use super::schema::*;
use crate::HistoryError;

/// An identifier space of which each record decides one consecutive range.
#[derive(Clone, Copy)]
pub enum Sequence {
    Checkpoints,
    Periods,
    Challenges,
    Slashes,
    Events,
}

impl Sequence {
    pub(super) fn get_range(self, Header { checkpoint, slashes }: Header) -> Range<u64> {
        match self {
            Self::Checkpoints => checkpoint.index.0..checkpoint.index.0 + 1,
            Self::Periods => {
                let start =
                    checkpoint.closed_period.map_or(checkpoint.period, |closed| closed.period);
                start.into()..checkpoint.period.into()
            }
            Self::Challenges => {
                checkpoint.closed_challenge_start.0..checkpoint.closed_challenge_end.0
            }
            Self::Slashes => slashes,
            Self::Events => checkpoint.get_event_range(),
        }
    }
}

/// Identifiers that await a backfill, with the error for a query that needs them.
type Gap = (Range<u64>, HistoryError);

/// How far a sequence is stored and certified, from some identifier on.
pub struct Coverage {
    pub end: u64,
    /// The error for identifier `end`, if a gap follows.
    pub gap: Option<HistoryError>,
}

impl Coverage {
    /// Collects a page of `items`. A page that ends at a gap has a cursor, which yields the error.
    pub fn collect_page<T>(
        self,
        items: impl Iterator<Item = Result<T>>,
        limit: usize,
        get_cursor: impl Fn(&T) -> u64,
    ) -> Result<Page<T>> {
        let mut page = Page { items: Vec::new(), next_cursor: self.gap.map(|_| self.end) };
        for item in items {
            let item = item?;
            let cursor = get_cursor(&item);
            if cursor >= self.end {
                break;
            }
            if page.items.len() >= limit.min(MAX_PAGE_ITEMS) {
                page.next_cursor = Some(cursor);
                break;
            }
            page.items.push(item);
        }
        Ok(page)
    }
}

pub struct View {
    pub transaction: ReadTransaction,
    /// It is certified, whether or not its record is stored.
    declared_checkpoint: Option<Checkpoint>,
    /// The first and last index of each run of stored records that a certificate covers.
    certified_runs: Vec<(CheckpointIndex, CheckpointIndex)>,
}

impl View {
    /// No record after `last_index` counts as certified.
    pub fn new(
        transaction: ReadTransaction,
        declared_checkpoint: Option<Checkpoint>,
        last_index: CheckpointIndex,
    ) -> Result<Self> {
        let certificates = CERTIFICATES.open(&transaction)?;
        let mut certified_runs = Vec::new();
        for run in RUNS.open(&transaction)?.iter_rows(..=last_index)? {
            let (first, last) = run?;
            if let Some(row) = certificates.iter_rows(first..=last.min(last_index))?.next_back() {
                certified_runs.push((first, row?.0));
            }
        }
        Ok(Self { transaction, declared_checkpoint, certified_runs })
    }

    pub fn get_certified_index(&self) -> Option<CheckpointIndex> {
        self.certified_runs.last().map(|&(_, last)| last)
    }

    /// Returns the non-empty gaps in ascending order, and the end of the last certified run.
    fn find_gaps(&self, sequence: Sequence) -> Result<(Vec<Gap>, u64)> {
        let headers = HEADERS.open(&self.transaction)?;
        let (mut gaps, mut end, mut next_index) = (Vec::new(), 0, CheckpointIndex(1));
        for &(first, last) in &self.certified_runs {
            if first > next_index {
                let gap_end = sequence.get_range(headers.get_value(first)?).start;
                gaps.push((end..gap_end, HistoryError::Gap { first: next_index, last: first - 1 }));
            }
            (end, next_index) = (sequence.get_range(headers.get_value(last)?).end, last + 1);
        }
        if let Some(checkpoint) = self.declared_checkpoint.clone()
            && checkpoint.index >= next_index
        {
            let gap = HistoryError::Gap { first: next_index, last: checkpoint.index };
            let header = Header { slashes: 0..checkpoint.slash_count, checkpoint };
            gaps.push((end..sequence.get_range(header).end, gap));
        }
        gaps.retain(|(range, _)| !range.is_empty());
        Ok((gaps, end))
    }

    /// Returns the coverage from `start` on, or the gap that holds `start`.
    pub fn get_coverage(&self, sequence: Sequence, start: u64) -> Result<Coverage> {
        let (gaps, end) = self.find_gaps(sequence)?;
        match gaps.into_iter().find(|(range, _)| start < range.end) {
            Some((range, gap)) if range.contains(&start) => Err(gap),
            Some((range, gap)) => Ok(Coverage { end: range.start, gap: Some(gap) }),
            None => Ok(Coverage { end, gap: None }),
        }
    }

    /// Returns the certified identifiers up to `last` that follow the last gap before it.
    pub fn get_coverage_until(&self, sequence: Sequence, last: u64) -> Result<Range<u64>> {
        let (gaps, end) = self.find_gaps(sequence)?;
        let start = match gaps.into_iter().rfind(|(range, _)| range.start <= last) {
            Some((range, gap)) if last < range.end || end <= range.end => return Err(gap),
            Some((range, _)) => range.end,
            None => 0,
        };
        Ok(start..end.min(last.saturating_add(1)))
    }

    pub fn is_certified(&self, sequence: Sequence, identifier: u64) -> Result<bool> {
        Ok(identifier < self.get_coverage(sequence, identifier)?.end)
    }

    /// Returns checkpoint `index`, which must be certified, with the nearest certificate.
    pub fn prove_checkpoint(&self, index: CheckpointIndex) -> Result<CertifiedCheckpoint> {
        let (signed_index, certificate) =
            CERTIFICATES.open(&self.transaction)?.get_next_row(index)?;
        let headers = HEADERS.open(&self.transaction)?;
        let get_checkpoint = |index| Ok(headers.get_value(index)?.checkpoint);
        let successors = CheckpointIndex::iter(index + 1..=signed_index)
            .map(get_checkpoint)
            .collect::<Result<_>>()?;
        Ok(CertifiedCheckpoint { checkpoint: get_checkpoint(index)?, successors, certificate })
    }

    pub fn find_closing_index(&self, period: Period) -> Result<Option<CheckpointIndex>> {
        let get_index = || CLOSED_PERIODS.open(&self.transaction)?.get_value(period);
        self.is_certified(Sequence::Periods, period.into())?.then(get_index).transpose()
    }

    pub fn prove_verdict(&self, obligation: Obligation) -> Result<Option<VerdictProof>> {
        let index = match obligation {
            Obligation::Proof { period, .. } => self.find_closing_index(period)?,
            Obligation::Response { challenge } => self
                .is_certified(Sequence::Challenges, challenge.0)?
                .then(|| CLOSED_CHALLENGES.open(&self.transaction)?.get_next_row(challenge.0))
                .transpose()?
                .map(|(_, index)| index),
        };
        let Some(index) = index else { return Ok(None) };
        let certified = self.prove_checkpoint(index)?;
        let Some(chunk_index) = certified.checkpoint.find_chunk_index(obligation) else {
            return Ok(None);
        };
        let key = (index, (chunk_index / CHUNKS_PER_GROUP) as u64);
        let (chunk, path) =
            VERDICTS.open(&self.transaction)?.get_value(key)?.open_chunk(chunk_index);
        let prove_details = |_| self.prove_details(&certified.checkpoint, obligation, chunk_index);
        let details = certified.checkpoint.get_details_root().map(prove_details).transpose()?;
        Ok(Some(VerdictProof { obligation, certified, chunk, path, details }))
    }

    pub fn find_slash(&self, slot: SlotId, period: Period) -> Result<Option<Slash>> {
        match self.find_stored_slash(slot, period)? {
            None => self.check_slashes_since(period).map(|()| None),
            slash => Ok(slash),
        }
    }

    /// Like [`Self::find_slash`], but ignores the gaps.
    pub fn find_stored_slash(&self, slot: SlotId, period: Period) -> Result<Option<Slash>> {
        let bucket = slot.0 / SLOTS_PER_BUCKET;
        let keys = (period, bucket, 0)..=(period, bucket, u64::MAX);
        for row in SLASHED_SLOTS.open(&self.transaction)?.iter_rows(keys)? {
            let ((_, _, row_key), slots) = row?;
            if slots.contains(&slot) && self.is_certified(Sequence::Slashes, row_key)? {
                let mut slashes = SLASHES.open(&self.transaction)?.get_value(row_key)?.into_iter();
                return Ok(slashes.find(|slash| (slash.slot, slash.period) == (slot, period)));
            }
        }
        Ok(None)
    }

    /// Fails if a gap may hold a slash for `period` or a later one.
    pub fn check_slashes_since(&self, period: Period) -> Result<()> {
        let headers = HEADERS.open(&self.transaction)?;
        let mut earliest_sequence = 0;
        for &(first, _) in &self.certified_runs {
            let header = headers.get_value(first)?;
            if header.checkpoint.period < period {
                earliest_sequence = header.slashes.start;
            }
        }
        self.get_coverage(Sequence::Slashes, earliest_sequence)?.gap.map_or(Ok(()), Err)
    }

    pub fn list_slashes(
        &self,
        provider: Option<ProviderId>,
        cursor: LogCursor,
        limit: usize,
    ) -> Result<Page<Slash>> {
        let Some(ProviderId(provider)) = provider else { return self.list_entries(cursor, limit) };
        let (cursor, bounds) = self.locate_cursor(Sequence::Slashes, cursor)?;
        let table = PROVIDER_SLASHES.open(&self.transaction)?;
        let slashes = cursor.iter_items(&table, |last| (provider, last), |slash| slash.sequence)?;
        collect_entries(slashes, bounds, limit)
    }
}

/// Iterates over the included items of rows whose values are lists.
pub fn flatten_rows<K, T>(
    rows: impl Iterator<Item = Result<(K, Vec<T>)>>,
    is_included: impl Fn(&T) -> bool,
) -> impl Iterator<Item = Result<T>> {
    rows.flat_map(move |row| match row {
        Ok((_, items)) => items.into_iter().filter(&is_included).map(Ok).collect(),
        Err(error) => vec![Err(error)],
    })
}

pub fn join_chunks(chunks: impl IntoIterator<Item = VerdictChunk>) -> MissingSet {
    let mut missing = MissingSet::default();
    for chunk in chunks {
        match chunk {
            VerdictChunk::Slots(slots) => missing.slots.extend(slots),
            VerdictChunk::Challenges(misses) => missing.challenges.extend(misses),
        }
    }
    missing
}
