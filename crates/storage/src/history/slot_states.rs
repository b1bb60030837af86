//! The states of slots in past periods.
//!
//! Only their changes are stored. A query starts from the ledger's recent states and reverts the changes
//! since its period. So a recent period is cheap, and needs no record that backfill reaches late.

use proofledger_types::api::{ChunkEvidence, PeriodEvidence, PeriodGroups, SlotGroup, UnownedSlot};
use proofledger_types::merkle::{MerkleTree, hash_leaf};
use proofledger_types::{
    ClosedPeriod, DetailChunk, Digest, Obligation, Period, SLOTS_PER_CHUNK, SlotId, SlotState,
    SlotStateProof, VerdictProof, build_state_tree,
};

use super::schema::*;
use super::view::{Sequence, View};
use super::{History, Result};
use crate::HistoryError;

/// A page of groups ends with the group that takes it to this size.
const MAX_PAGE_BYTES: usize = 2 << 20;

/// Returns the ledger's last closed period, and the states in it of the existing slots of a chunk.
pub type RecentStates<'a> = &'a dyn Fn(usize) -> (Period, Vec<SlotState>);

/// The states of one chunk of slots in `period`.
struct ChunkStates {
    index: usize,
    period: Period,
    states: Vec<SlotState>,
    /// The tree of `states`, once a query has needed it.
    tree: Option<MerkleTree>,
}

impl ChunkStates {
    fn new(index: usize, get_recent_states: RecentStates) -> Self {
        let (period, states) = get_recent_states(index);
        Self { index, period, states, tree: None }
    }

    /// Goes back to `closed`. Returns the tree unless a missing change keeps it from having `root`.
    fn revert_to(
        &mut self,
        view: &View,
        closed: ClosedPeriod,
        root: Digest,
    ) -> Result<Option<&MerkleTree>> {
        if closed.period < self.period {
            let (table, chunk) = (SLOT_CHANGES.open(&view.transaction)?, self.index as u32);
            for row in table.iter_rows((chunk, closed.period + 1)..=(chunk, self.period))?.rev() {
                for (_, change) in row?.1 {
                    let offset = change.slot.to_usize() % SLOTS_PER_CHUNK;
                    let Some(state) = self.states.get_mut(offset) else { continue };
                    (state.provider, state.customer) =
                        (change.previous_provider, change.previous_customer);
                    self.tree.iter_mut().for_each(|tree| tree.set_leaf(offset, hash_leaf(state)));
                }
            }
            self.period = closed.period;
        }
        let slot_count = closed.slot_count as usize - self.index * SLOTS_PER_CHUNK;
        if slot_count < self.states.len() {
            self.states.truncate(slot_count);
            self.tree = None;
        }
        let tree = self.tree.get_or_insert_with(|| build_state_tree(&self.states));
        Ok((tree.root() == root).then_some(tree))
    }

    /// Returns the state of each of `slots`, which `proof` decides, or none.
    fn prove_states(
        &mut self,
        view: &View,
        proof: &VerdictProof,
        slots: &[SlotId],
    ) -> Result<Vec<SlotStateProof>> {
        let root = proof.details.as_ref().and_then(|details| details.chunk.get_states_root());
        let Some((closed, root)) = proof.certified.checkpoint.closed_period.zip(root) else {
            return Ok(Vec::new());
        };
        let offsets = slots.iter().map(|slot| slot.to_usize() % SLOTS_PER_CHUNK);
        let Some(tree) = self.revert_to(view, closed, root)? else { return Ok(Vec::new()) };
        let paths = Vec::from_iter(offsets.clone().map(|offset| tree.get_path(offset)));
        Ok(offsets
            .zip(paths)
            .map(|(offset, path)| SlotStateProof { state: self.states[offset], path })
            .collect())
    }
}

impl History {
    /// Adds `slot_state` to the `proofs` of `slot`, which are in descending order of period, as far as
    /// the stored events allow.
    pub fn add_slot_states<'a>(
        &self,
        slot: SlotId,
        proofs: impl Iterator<Item = &'a mut VerdictProof>,
        get_recent_states: RecentStates,
    ) -> Result<()> {
        let view = self.begin_read()?;
        let mut chunk = ChunkStates::new(slot.to_usize() / SLOTS_PER_CHUNK, get_recent_states);
        for proof in proofs {
            let slot_state = chunk.prove_states(&view, proof, &[slot])?.pop();
            if let Some(details) = &mut proof.details {
                details.slot_state = slot_state;
            }
        }
        Ok(())
    }

    /// Proves the verdicts on the ascending `slots`, or returns `None` if `period` is not yet certified.
    pub fn prove_slots(
        &self,
        period: Period,
        slots: &[SlotId],
        get_recent_states: RecentStates,
    ) -> Result<Option<PeriodEvidence>> {
        let view = self.begin_read()?;
        let Some(index) = view.find_closing_index(period)? else { return Ok(None) };
        let (certified, mut chunks) = (view.prove_checkpoint(index)?, Vec::new());
        let slot_count = certified.checkpoint.closed_period.map_or(0, |closed| closed.slot_count);
        let get_index = |slot: &SlotId| slot.to_usize() / SLOTS_PER_CHUNK;
        let existing = &slots[..slots.partition_point(|slot| slot.0 < slot_count)];
        for slots in existing.chunk_by(|left, right| get_index(left) == get_index(right)) {
            let proof = view.prove_verdict(Obligation::Proof { slot: slots[0], period })?;
            let proof = proof.ok_or_else(|| CLOSED_PERIODS.report_corruption(period))?;
            let mut chunk = ChunkStates::new(get_index(&slots[0]), get_recent_states);
            let states = chunk.prove_states(&view, &proof, slots)?;
            let VerdictProof { chunk, path, details, .. } = proof;
            chunks.push(ChunkEvidence { slots: slots.to_vec(), chunk, path, details, states });
        }
        Ok(Some(PeriodEvidence { certified, chunks }))
    }

    /// Returns the groups of `period` from index `cursor` up to a size, with their states if
    /// `get_recent_states` is given. Returns `None` if the period is not yet certified.
    pub fn list_slot_groups(
        &self,
        period: Period,
        cursor: u32,
        get_recent_states: Option<RecentStates>,
    ) -> Result<Option<PeriodGroups>> {
        let view = self.begin_read()?;
        let Some(index) = view.find_closing_index(period)? else { return Ok(None) };
        let certified = view.prove_checkpoint(index)?;
        let checkpoint = &certified.checkpoint;
        let (verdicts, details) =
            (VERDICTS.open(&view.transaction)?, DETAILS.open(&view.transaction)?);
        let group_count =
            checkpoint.get_details_root().map_or(0, |_| SlotGroup::count_groups(checkpoint));
        let (mut groups, mut byte_count) = (Vec::new(), 0);
        for group_index in cursor..group_count {
            let key = (index, group_index.into());
            let (chunks, path) = verdicts.get_value(key)?.into_subtree();
            let (detail_chunks, detail_path) = details.get_value(key)?.into_subtree();
            let mut group = SlotGroup {
                index: group_index,
                chunks,
                path,
                detail_chunks,
                detail_path,
                states: Vec::new(),
            };
            if let Some((get_recent_states, closed)) =
                get_recent_states.zip(checkpoint.closed_period)
            {
                let roots = group.detail_chunks.iter().map_while(DetailChunk::get_states_root);
                for (root, chunk_index) in roots.zip(group_index as usize * CHUNKS_PER_GROUP..) {
                    let mut chunk = ChunkStates::new(chunk_index, get_recent_states);
                    chunk
                        .revert_to(&view, closed, root)?
                        .ok_or(HistoryError::SlotStatesUnknown(period))?;
                    group.states.extend(chunk.states);
                }
            }
            byte_count += borsh::object_length(&group).expect("a group has an encoding");
            groups.push(group);
            if byte_count >= MAX_PAGE_BYTES {
                break;
            }
        }
        Ok(Some(PeriodGroups { certified, groups }))
    }

    /// Says who last lost each of the ascending `slots`, which have no provider in the open `period`.
    /// It fails if a gap can hold the answer.
    pub fn add_last_providers(&self, period: Period, slots: &mut [UnownedSlot]) -> Result<()> {
        let view = self.begin_read()?;
        let is_opening_stored = match period.checked_sub(1) {
            Some(closed) => CLOSED_PERIODS.open(&view.transaction)?.find_value(closed)?.is_some(),
            None => HEADERS.open(&view.transaction)?.iter_rows(..)?.next().is_some(),
        };
        if !is_opening_stored {
            return Err(HistoryError::SlotStatesUnknown(period));
        }
        // An event before a gap may not be the last of its slot.
        let first_sequence = view.get_coverage_until(Sequence::Events, u64::MAX)?.start;
        let table = SLOT_CHANGES.open(&view.transaction)?;
        let get_chunk = |unowned: &UnownedSlot| unowned.slot.0 / SLOTS_PER_CHUNK as u32;
        for slots in slots.chunk_by_mut(|left, right| get_chunk(left) == get_chunk(right)) {
            let (chunk, mut unknown_count) = (get_chunk(&slots[0]), slots.len());
            let mut rows = table.iter_rows((chunk, 0)..=(chunk, period))?.rev();
            while unknown_count > 0
                && let Some(row) = rows.next()
            {
                let ((_, since_period), changes) = row?;
                for (sequence, change) in changes {
                    if let Ok(index) =
                        slots.binary_search_by_key(&change.slot, |unowned| unowned.slot)
                        && slots[index].last_provider.is_none()
                        && change.previous_provider.is_some()
                        && sequence >= first_sequence
                    {
                        let unowned = &mut slots[index];
                        unowned.last_provider = change.previous_provider;
                        (unowned.since_period, unowned.reason) =
                            (Some(since_period), Some(change.reason));
                        unknown_count -= 1;
                    }
                }
            }
            if unknown_count > 0 && first_sequence > 0 {
                return Err(HistoryError::SlotStatesUnknown(period));
            }
        }
        Ok(())
    }
}
