//! Verdict details. The detail tree is permanent, but only recent challenges keep their slots.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::api::PeriodSummary;
use proofledger_types::{
    ChallengeId, Checkpoint, CheckpointRecord, DetailChunk, DetailProof, Obligation, Period,
    SlotId, VERDICT_CHUNK_SPAN, VerdictDetails,
};
use proofledger_validator::RETAINED_CHALLENGE_COUNT;

use super::schema::*;
use super::view::View;
use super::{History, HistoryWriter, Result};

/// A row of this many slots or customers fits in 4 KiB.
const CHALLENGES_PER_ROW: usize = 1000;

impl HistoryWriter<'_> {
    pub(super) fn insert_details(&self, record: &CheckpointRecord) -> Result<()> {
        let CheckpointRecord { checkpoint, details, .. } = record;
        let (mut groups, tree) = (DETAILS.open_mut(&self.transaction)?, details.build_tree());
        for (group_index, chunks) in details.chunks.chunks(CHUNKS_PER_GROUP).enumerate() {
            let group =
                ChunkGroup { chunks: chunks.to_vec(), path: get_group_path(&tree, group_index) };
            groups.insert_row((checkpoint.index, group_index as u64), &group)?;
        }
        let (first, slots) = (checkpoint.closed_challenge_start, &details.challenged_slots);
        self.insert_recent_values(CHALLENGED_SLOTS, first, slots)
    }

    /// Stores one value for each challenge from `first` on, and removes the expired rows.
    pub(super) fn insert_recent_values<T: BorshSerialize + BorshDeserialize + Clone>(
        &self,
        schema: Schema<u64, Vec<T>>,
        first: ChallengeId,
        values: &[T],
    ) -> Result<()> {
        let mut rows = schema.open_mut(&self.transaction)?;
        for (row, key) in
            values.chunks(CHALLENGES_PER_ROW).zip((first.0..).step_by(CHALLENGES_PER_ROW))
        {
            rows.insert_row(key, &row.to_vec())?;
        }
        let last_key = rows.iter_rows(..)?.next_back().transpose()?.map_or(0, |(key, _)| key);
        let expired_keys =
            ..last_key.saturating_sub(RETAINED_CHALLENGE_COUNT + CHALLENGES_PER_ROW as u64);
        let expired_keys: Vec<_> =
            rows.iter_rows(expired_keys)?.map(|row| Ok(row?.0)).collect::<Result<_>>()?;
        expired_keys.into_iter().try_for_each(|key| rows.remove_row(key))
    }
}

impl History {
    /// Returns `None` if `period` is not certified yet.
    pub fn get_period_summary(&self, period: Period) -> Result<Option<PeriodSummary>> {
        let view = self.begin_read()?;
        let Some(index) = view.find_closing_index(period)? else { return Ok(None) };
        let checkpoint = HEADERS.open(&view.transaction)?.get_value(index)?.checkpoint;
        let slot_count = checkpoint.closed_period.map_or(0, |closed| closed.slot_count);
        let count_unowed = |chunk: &DetailChunk| {
            chunk.get_unowed_slots().map_or(0, |slots| slots.iter_ones().count() as u32)
        };
        let unowed_count: u32 =
            view.read_details(&checkpoint)?.chunks.iter().map(count_unowed).sum();
        let owed_count = checkpoint.get_details_root().map(|_| slot_count - unowed_count);
        let missing_count = checkpoint.missing_proof_count;
        Ok(Some(PeriodSummary { period, slot_count, owed_count, missing_count }))
    }
}

impl View {
    pub fn read_details(&self, checkpoint: &Checkpoint) -> Result<VerdictDetails> {
        let (index, mut chunks) = (checkpoint.index, Vec::new());
        for row in DETAILS.open(&self.transaction)?.iter_rows((index, 0)..=(index, u64::MAX))? {
            chunks.extend(row?.1.chunks);
        }
        let challenged_slots = self.read_challenged_slots(checkpoint, 0..u64::MAX)?;
        Ok(VerdictDetails { chunks, challenged_slots })
    }

    /// Chunk `chunk_index` of `checkpoint` decides `obligation`.
    pub fn prove_details(
        &self,
        checkpoint: &Checkpoint,
        obligation: Obligation,
        chunk_index: usize,
    ) -> Result<DetailProof> {
        let key = (checkpoint.index, (chunk_index / CHUNKS_PER_GROUP) as u64);
        let (chunk, path) =
            DETAILS.open(&self.transaction)?.get_value(key)?.open_chunk(chunk_index);
        let mut challenged_slots = Vec::new();
        if let Obligation::Response { challenge } = obligation {
            let offset = challenge.0 - checkpoint.closed_challenge_start.0;
            let start = offset - offset % VERDICT_CHUNK_SPAN;
            challenged_slots =
                self.read_challenged_slots(checkpoint, start..start + VERDICT_CHUNK_SPAN)?;
        }
        Ok(DetailProof { chunk, path, challenged_slots, slot_state: None })
    }

    /// Returns the slots at `offsets` among the closed challenges, or nothing if any has expired.
    pub fn read_challenged_slots(
        &self,
        checkpoint: &Checkpoint,
        offsets: Range<u64>,
    ) -> Result<Vec<SlotId>> {
        let first = checkpoint.closed_challenge_start.0;
        let end = first.saturating_add(offsets.end).min(checkpoint.closed_challenge_end.0);
        let skipped_count = offsets.start % CHALLENGES_PER_ROW as u64;
        let (first_key, mut slots) = (first + offsets.start - skipped_count, Vec::new());
        for row in CHALLENGED_SLOTS.open(&self.transaction)?.iter_rows(first_key..end)? {
            slots.extend(row?.1);
        }
        Ok(slots
            .get(skipped_count as usize..(end - first_key) as usize)
            .unwrap_or_default()
            .to_vec())
    }
}
