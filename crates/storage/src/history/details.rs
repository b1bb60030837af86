//! Verdict details. The detail tree is permanent, but only recent challenges keep their slots.

use std::ops::Range;

use proofledger_types::{
    Checkpoint, CheckpointRecord, DetailProof, Obligation, SlotId, VERDICT_CHUNK_SPAN,
    VerdictDetails,
};

use super::schema::*;
use super::view::View;
use super::{HistoryWriter, Result};

/// Their slots take 256 MiB. At 5,000 challenges a second, they last 3.7 hours.
const RETAINED_CHALLENGE_COUNT: u64 = 1 << 26;
/// A row of this many slots fits in 4 KiB.
const SLOTS_PER_ROW: usize = 1000;

impl HistoryWriter {
    pub(super) fn insert_details(&self, record: &CheckpointRecord) -> Result<()> {
        let CheckpointRecord { checkpoint, details, .. } = record;
        let (mut groups, tree) = (DETAILS.open_mut(&self.0)?, details.build_tree());
        for (group_index, chunks) in details.chunks.chunks(CHUNKS_PER_GROUP).enumerate() {
            let group =
                ChunkGroup { chunks: chunks.to_vec(), path: get_group_path(&tree, group_index) };
            groups.insert_row((checkpoint.index, group_index as u64), &group)?;
        }
        let mut rows = CHALLENGED_SLOTS.open_mut(&self.0)?;
        let keys = (checkpoint.closed_challenge_start.0..).step_by(SLOTS_PER_ROW);
        for (slots, key) in details.challenged_slots.chunks(SLOTS_PER_ROW).zip(keys) {
            rows.insert_row(key, &slots.to_vec())?;
        }
        let last_key = rows.iter_rows(..)?.next_back().transpose()?.map_or(0, |(key, _)| key);
        let expired_keys =
            ..last_key.saturating_sub(RETAINED_CHALLENGE_COUNT + SLOTS_PER_ROW as u64);
        let expired_keys: Vec<_> =
            rows.iter_rows(expired_keys)?.map(|row| Ok(row?.0)).collect::<Result<_>>()?;
        expired_keys.into_iter().try_for_each(|key| rows.remove_row(key))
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
        Ok(DetailProof { chunk, path, challenged_slots })
    }

    /// Returns the slots at `offsets` among the closed challenges, or nothing if any has expired.
    fn read_challenged_slots(
        &self,
        checkpoint: &Checkpoint,
        offsets: Range<u64>,
    ) -> Result<Vec<SlotId>> {
        let first = checkpoint.closed_challenge_start.0;
        let end = first.saturating_add(offsets.end).min(checkpoint.closed_challenge_end.0);
        let skipped_count = offsets.start % SLOTS_PER_ROW as u64;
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
