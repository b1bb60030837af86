//! The reference ledger's rules for verdict details.

use proofledger_types::*;

use super::ReferenceLedger;
use crate::violation::Checked;

impl ReferenceLedger {
    /// Call it before the period of `record` closes.
    pub(super) fn check_details(&self, record: &CheckpointRecord) -> Checked {
        let CheckpointRecord { checkpoint, details, .. } = record;
        let slot_count = checkpoint.closed_period.map_or(0, |closed| closed.slot_count as usize);
        let mut unowed_slots = Bitmap::new(slot_count);
        for (index, slot) in self.slots.iter().enumerate().take(slot_count) {
            if slot.owner.is_none() || (!slot.is_proved && self.is_waived(SlotId(index as u32))) {
                unowed_slots.insert(index);
            }
        }
        let challenges = self
            .challenges
            .iter()
            .take(checkpoint.closed_challenge_end.to_usize())
            .skip(self.closed_challenge_count);
        let mut expected = VerdictDetails::new(
            &unowed_slots,
            challenges.map(|challenge| challenge.miss.slot).collect(),
        );
        let closed = self.closed_challenge_count..checkpoint.closed_challenge_end.to_usize();
        self.add_extents(&mut expected, self.challenges.get(closed).unwrap_or_default());
        let slots = Vec::from_iter((0..).map(SlotId).zip(&self.slots));
        let groups = slots.chunks(VERDICT_CHUNK_SPAN as usize);
        for (chunk, slots) in expected.chunks.iter_mut().zip(groups) {
            if let DetailChunk::UnowedSlots(unowed_slots) = chunk.clone() {
                let missed =
                    slots.iter().filter(|(id, slot)| !slot.is_proved && !self.is_waived(*id));
                let missing_providers = missed.filter_map(|(_, slot)| slot.owner).collect();
                let existing = slots.iter().filter(|(id, _)| id.to_usize() < slot_count);
                let leaves = existing.map(|(_, slot)| merkle::hash_leaf(&slot.get_state()));
                let states_root = Some(merkle::MerkleTree::new(leaves.collect()).root());
                *chunk = DetailChunk::Slots { unowed_slots, missing_providers, states_root };
            }
        }
        let index = checkpoint.index;
        ensure!(
            Verdict,
            *details == expected,
            "checkpoint {index} has {details:?}, expected {expected:?}"
        );
        Ok(())
    }
}
