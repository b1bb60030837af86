//! Stores records and certificates, in any order and any number of times.

use proofledger_types::api::CertificateTiming;
use proofledger_types::{Certificate, CheckpointIndex, CheckpointRecord, Slash, VerdictChunk};
use redb::{Durability, WriteTransaction};

use super::logs::get_last_sequence;
use super::schema::*;
use super::{History, Result};

/// One atomic update of the history. Dropping it discards the update.
pub struct HistoryWriter<'a> {
    pub(super) history: &'a History,
    pub(super) transaction: WriteTransaction,
    /// The highest index of an inserted record.
    pub(super) last_index: CheckpointIndex,
}

impl HistoryWriter<'_> {
    /// Stores an authentic record, unless its checkpoint is already stored.
    pub fn insert_record(&mut self, record: &CheckpointRecord) -> Result<()> {
        let checkpoint = &record.checkpoint;
        let index = checkpoint.index;
        let slashes = checkpoint.slash_count - record.slashes.len() as u64..checkpoint.slash_count;
        let header = Header { checkpoint: checkpoint.clone(), slashes };
        self.resolve_conflicts(&header)?;
        self.last_index = self.last_index.max(index);
        if !self.extend_runs(index)? {
            return Ok(());
        }
        HEADERS.open_mut(&self.transaction)?.insert_row(index, &header)?;
        if let Some(closed) = checkpoint.closed_period {
            CLOSED_PERIODS.open_mut(&self.transaction)?.insert_row(closed.period, &index)?;
        }
        if checkpoint.closed_challenge_start < checkpoint.closed_challenge_end {
            let last_challenge = checkpoint.closed_challenge_end.0 - 1;
            CLOSED_CHALLENGES.open_mut(&self.transaction)?.insert_row(last_challenge, &index)?;
        }
        self.insert_verdicts(record)?;
        self.insert_details(record)?;
        self.insert_events(record)?;
        self.insert_entries(checkpoint, &record.slashes)?;
        self.index_slots(&record.slashes)?;
        self.index_providers(&record.slashes)
    }

    /// Stores the first verified certificate of an index. It takes effect with the record it signs.
    pub fn insert_certificate(&mut self, certificate: &Certificate) -> Result<()> {
        CERTIFICATES.open_mut(&self.transaction)?.insert_new_row(certificate.index, certificate)
    }

    /// Stores the first timing of checkpoint `index`. A replay does not see the original rounds.
    pub fn insert_timing(
        &mut self,
        index: CheckpointIndex,
        timing: CertificateTiming,
    ) -> Result<()> {
        TIMINGS.open_mut(&self.transaction)?.insert_new_row(index, &timing)
    }

    /// Makes the update visible. A crash loses it unless [`Self::commit_durably`] follows.
    pub fn commit(mut self) -> Result<()> {
        self.transaction.set_durability(Durability::None)?;
        self.publish_update()
    }

    /// Makes this update and all earlier ones visible and durable.
    pub fn commit_durably(mut self) -> Result<()> {
        // Without the saved allocator state, opening after a crash reads the whole database.
        self.transaction.set_quick_repair(true);
        self.publish_update()
    }

    fn publish_update(self) -> Result<()> {
        self.transaction.commit()?;
        if let Some(index) = &mut self.history.bounds.lock().evaluated_index {
            *index = self.last_index.max(*index);
        }
        Ok(())
    }

    /// Adds `index` to the runs, and returns whether it is new.
    fn extend_runs(&self, index: CheckpointIndex) -> Result<bool> {
        let mut runs = RUNS.open_mut(&self.transaction)?;
        let first = match runs.iter_rows(..=index)?.next_back().transpose()? {
            Some((_, last)) if last >= index => return Ok(false),
            Some((first, last)) if last + 1 == index => first,
            _ => index,
        };
        let last = runs.find_value(index + 1)?.unwrap_or(index);
        runs.remove_row(index + 1)?;
        runs.insert_row(first, &last)?;
        Ok(true)
    }

    fn insert_verdicts(&self, record: &CheckpointRecord) -> Result<()> {
        let CheckpointRecord { checkpoint, missing, .. } = record;
        let mut verdicts = VERDICTS.open_mut(&self.transaction)?;
        let mut missed_challenges = MISSED_CHALLENGES.open_mut(&self.transaction)?;
        let tree = missing.build_tree(checkpoint);
        let mut remaining_chunks = missing.iter_chunks(checkpoint);
        for group_index in 0.. {
            let chunks: Vec<_> = remaining_chunks.by_ref().take(CHUNKS_PER_GROUP).collect();
            if chunks.is_empty() {
                break;
            }
            let key = (checkpoint.index, group_index as u64);
            let last_miss = chunks.iter().rev().find_map(|chunk| match chunk {
                VerdictChunk::Challenges(misses) => misses.last(),
                VerdictChunk::Slots(_) => None,
            });
            if let Some(miss) = last_miss {
                missed_challenges.insert_row(miss.challenge.0, &key)?;
            }
            verdicts.insert_row(
                key,
                &ChunkGroup { chunks, path: get_group_path(&tree, group_index) },
            )?;
        }
        Ok(())
    }

    fn index_slots(&self, slashes: &[Slash]) -> Result<()> {
        let mut slashed_slots = SLASHED_SLOTS.open_mut(&self.transaction)?;
        let get_bucket = |slash: &Slash| (slash.period, slash.slot.0 / SLOTS_PER_BUCKET);
        for mut row in slashes.chunks(ENTRIES_PER_ROW).map(<[_]>::to_vec) {
            let row_key = get_last_sequence(&row);
            row.sort_unstable_by_key(get_bucket);
            for group in row.chunk_by(|left, right| get_bucket(left) == get_bucket(right)) {
                let (period, bucket) = get_bucket(&group[0]);
                let slots = group.iter().map(|slash| slash.slot).collect();
                slashed_slots.insert_row((period, bucket, row_key), &slots)?;
            }
        }
        Ok(())
    }

    fn index_providers(&self, slashes: &[Slash]) -> Result<()> {
        let mut provider_slashes = PROVIDER_SLASHES.open_mut(&self.transaction)?;
        let get_key = |slash: &Slash| (slash.provider.0, slash.sequence);
        let mut sorted: Vec<_> = slashes.iter().collect();
        sorted.sort_by_cached_key(|slash| slash.provider);
        let groups = sorted.chunk_by(|left, right| left.provider == right.provider);
        for row in groups.flat_map(|group| group.chunks(ENTRIES_PER_ROW)) {
            let row: Vec<_> = row.iter().map(|&&slash| slash).collect();
            provider_slashes.insert_row(get_key(&row[row.len() - 1]), &row)?;
        }
        Ok(())
    }
}
