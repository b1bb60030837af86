//! The reference ledger's rules for proofs and periods.

use proofledger_types::*;

use super::ReferenceLedger;
use super::market::Slot;
use crate::violation::Checked;

impl ReferenceLedger {
    pub(super) fn apply_proofs(&mut self, period: Period, proofs: Vec<SlotProof>) {
        for SlotProof { slot, evidence } in proofs {
            let valid =
                self.build_evidence(Obligation::Proof { slot, period }, slot, self.period_seed);
            self.slots[slot.to_usize()].is_proved |= evidence == valid;
        }
    }

    /// Postpones the deadline for a commit at `leader_round`, unless an earlier one has announced it.
    pub(super) fn postpone_deadline(&mut self, leader_round: Round) {
        let config = self.epoch.config();
        let [lower, upper] = self.announcements.bound_announced_index(leader_round - 1);
        for (deadline, announced) in self.deadline_bounds.iter_mut().zip([upper, lower]) {
            if config.postpones_deadlines && announced < self.opening_index {
                *deadline = (leader_round + config.min_proof_window_rounds).max(*deadline);
            }
        }
    }

    /// Returns the deadline of `self.period` according to `checkpoint`.
    pub(super) fn get_claimed_deadline(&self, checkpoint: &Checkpoint) -> Round {
        match checkpoint.closed_period {
            Some(_) => checkpoint.round,
            None => checkpoint.get_deadline_round(self.epoch.parameters()),
        }
    }

    fn check_deadline(&self, checkpoint: &Checkpoint, deadline: Round) -> Checked {
        let (index, period, [lower, upper]) = (checkpoint.index, self.period, self.deadline_bounds);
        ensure!(
            Verdict,
            (lower..=upper).contains(&deadline),
            "checkpoint {index} gives period {period} the deadline {deadline}, expected from \
             {lower} to {upper}"
        );
        Ok(())
    }

    pub(super) fn close_period(
        &mut self,
        checkpoint: &Checkpoint,
    ) -> Checked<Vec<(SlotId, Period, ProviderId)>> {
        let (parameters, period) = (self.epoch.parameters(), self.period);
        let deadline = self.get_claimed_deadline(checkpoint);
        self.check_deadline(checkpoint, deadline)?;
        if checkpoint.round != deadline {
            return Ok(Vec::new());
        }
        let announcement_round = checkpoint.round - parameters.period_rounds.div_ceil(4);
        let announced_bounds = self.announcements.bound_announced_index(announcement_round);
        let expected = announced_bounds.map(|announced| Some(announced < self.opening_index));
        let is_void = checkpoint.closed_period.map(|closed| closed.is_void);
        ensure!(
            Verdict,
            expected.contains(&is_void),
            "period {period} has is_void {is_void:?}, expected one of {expected:?}"
        );

        let unproved =
            self.iter_owed_slots().filter(|(slot, _)| !self.slots[slot.to_usize()].is_proved);
        let unproved: Vec<_> = unproved.map(|(slot, provider)| (slot, period, provider)).collect();
        if is_void == Some(false) {
            unproved.iter().for_each(|&miss| self.market.add_miss(miss));
        }
        let eviction_miss_count = parameters.eviction_miss_count;
        self.schedule_accepted_offers();
        for slot in &mut self.slots {
            let is_proved = std::mem::take(&mut slot.is_proved);
            if is_void == Some(false) {
                slot.consecutive_miss_count =
                    if is_proved { 0 } else { slot.consecutive_miss_count + 1 };
            }
            let is_evicted = is_void == Some(false)
                && (1..=slot.consecutive_miss_count).contains(&eviction_miss_count);
            let owner = slot.next_owner.take().unwrap_or(slot.owner.filter(|_| !is_evicted));
            if owner != slot.owner {
                *slot = Slot::new(slot.content, owner);
            }
        }
        self.enforce_collateral(&unproved);
        if checkpoint.get_next_epoch_digest().is_some() {
            self.close_market_epoch(&unproved);
        }
        let uses_seed_chain =
            self.epoch.config().uses_seed_chain || checkpoint.get_next_epoch_digest().is_some();
        let seed = if uses_seed_chain { self.seeds.seed } else { self.last_commit.1 };
        let (index, actual) = (checkpoint.index, checkpoint.period_seed);
        ensure!(Verdict, actual == seed, "checkpoint {index} has seed {actual}, expected {seed}");
        (self.period, self.period_seed, self.opening_index) = (period + 1, seed, index);
        self.deadline_bounds = [deadline + self.epoch.parameters().period_rounds; 2];
        self.postpone_deadline(checkpoint.commit_round);
        self.check_deadline(checkpoint, checkpoint.get_deadline_round(self.epoch.parameters()))?;
        Ok(unproved)
    }
}
