//! Records which slots nobody owed, and which slot each closed challenge names.

use proofledger_types::{Bitmap, ChallengeId, ChallengedExtent, CheckpointRecord, VerdictDetails};

use crate::Ledger;
use crate::slot_states::StatesRoots;

impl Ledger {
    /// Sets `details` and `details_root` in the `record` of the checkpoint that has just closed.
    pub(crate) fn add_verdict_details(
        &self,
        record: &mut CheckpointRecord,
        roots: &mut StatesRoots,
    ) {
        if !self.epoch.config().has_verdict_details {
            return;
        }
        let (checkpoint, mut unowed_slots) = (&mut record.checkpoint, Bitmap::default());
        if let Some((closed, period)) =
            checkpoint.closed_period.zip(self.state.previous_period.as_ref())
        {
            unowed_slots = Bitmap::new(closed.slot_count as usize);
            let mut missing_slots = record.missing.slots.iter().peekable();
            for slot in period.iter_unproved_slots() {
                if missing_slots.next_if_eq(&&slot).is_none() {
                    unowed_slots.insert(slot.to_usize());
                }
            }
        }
        let challenges = checkpoint.closed_challenge_start.0..checkpoint.closed_challenge_end.0;
        let challenged_slots = challenges.map(|id| self.state.challenges.get_slot(ChallengeId(id)));
        record.details = VerdictDetails::new(&unowed_slots, challenged_slots.collect());
        let (queue, closed) = (
            &self.state.challenges,
            checkpoint.closed_challenge_start..checkpoint.closed_challenge_end,
        );
        for (challenge, extent_index) in queue.extents.iter_extents(closed) {
            let extent =
                ChallengedExtent { challenge, slot: queue.get_slot(challenge), extent_index };
            record.details.add_extent(checkpoint, extent);
        }
        if self.epoch.config().names_missing_providers {
            let misses = self.state.slasher.iter_missing_proofs(checkpoint.index);
            record.details.add_missing_providers(misses);
        }
        roots.update_record(self, record);
        let extension =
            record.checkpoint.extension.as_mut().expect("only version 1 has no extension");
        extension.details_root = Some(record.details.build_tree().root());
    }
}
