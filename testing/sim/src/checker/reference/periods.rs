//! The reference ledger's rules for proofs and periods.

use proofledger_types::*;

use super::market::Slot;
use super::{ItemKey, ReferenceLedger};
use crate::violation::Checked;

impl ReferenceLedger {
    pub(super) fn apply_proofs(
        &mut self,
        period: Period,
        proofs: Vec<SlotProof>,
        is_delayed: bool,
    ) {
        for SlotProof { slot, evidence } in proofs {
            let valid =
                self.build_evidence(Obligation::Proof { slot, period }, slot, self.period_seed);
            let state = &mut self.slots[slot.to_usize()];
            if evidence == valid && state.owner.is_some() && !state.is_proved {
                state.is_proved = true;
                self.overload.counted_proofs.push(is_delayed);
            }
        }
    }

    pub(super) fn postpone_unannounced_period(&mut self) {
        let config = self.epoch.config();
        if self.announcement_round.is_none() {
            let window_end = self.last_commit.2 + config.min_proof_window_rounds;
            self.deadline_round = window_end.max(self.deadline_round);
        }
    }

    pub(super) fn announce_period(&mut self) {
        if self.announcement_round.is_some() || self.announcements.index < self.opening_index {
            return;
        }
        self.announcement_round = Some(self.last_commit.2);
        let step = self.epoch.parameters().period_rounds.div_ceil(4).min(1024);
        let seed_round = Round(self.deadline_round.0 / step * step);
        self.seeds.next_period_terms = Some((seed_round, self.seeds.reveal_count + 1));
    }

    pub(super) fn close_period(
        &mut self,
        checkpoint: &Checkpoint,
        closed_round: Round,
    ) -> Checked<Vec<(SlotId, Period, ProviderId)>> {
        let (parameters, period) = (self.epoch.parameters(), self.period);
        let is_due = self.deadline_round <= closed_round;
        let actual = checkpoint.closed_period.map(|closed| (closed.period, closed.is_void));
        let expected = is_due.then_some((period, false));
        ensure!(
            Verdict,
            actual == expected,
            "checkpoint {} closes the (period, is_void) {actual:?}, expected {expected:?}",
            checkpoint.index
        );
        if !is_due {
            return Ok(Vec::new());
        }

        let owed = self.iter_owed_slots().map(|(slot, _)| slot);
        let proved = owed.filter(|slot| self.slots[slot.to_usize()].is_proved).collect();
        // A waiver prevents a miss, but gives no priority for the collateral.
        for slot in self.waived_slots.take().unwrap_or_default() {
            self.slots[slot.to_usize()].is_proved = true;
            for challenge in &mut self.challenges[self.closed_challenge_count..] {
                challenge.is_waived |= challenge.miss.slot == slot;
            }
        }
        let unproved =
            self.iter_owed_slots().filter(|(slot, _)| !self.slots[slot.to_usize()].is_proved);
        let unproved: Vec<_> = unproved.map(|(slot, provider)| (slot, period, provider)).collect();
        unproved.iter().for_each(|&miss| self.market.add_miss(miss));
        let eviction_miss_count = parameters.eviction_miss_count;
        let proposed = self.find_due_parameters(period + 1).and_then(|it| it.slash_amount);
        self.market.proposed_amount = proposed.unwrap_or_default();
        let mut moves = self.schedule_accepted_offers();
        for slot in self.list_due_releases() {
            self.slots[slot.to_usize()].next_owner.get_or_insert(None);
        }
        for slot in &mut self.slots {
            let is_proved = std::mem::take(&mut slot.is_proved);
            slot.consecutive_miss_count = if is_proved || eviction_miss_count == 0 {
                0
            } else {
                slot.consecutive_miss_count + 1
            };
        }
        let is_evicted =
            |slot: &Slot| (1..=slot.consecutive_miss_count).contains(&eviction_miss_count);
        for slot in &mut self.slots {
            let owner = slot.next_owner.take().unwrap_or(slot.owner.filter(|_| !is_evicted(slot)));
            if owner != slot.owner {
                *slot = slot.transfer(owner);
            }
        }
        self.raise_withdrawn_totals();
        self.release_uncovered_slots(&proved);
        // A raised total can leave an accepted slot uncovered, so that its provider never owes it.
        moves.retain(|acceptance| self.slots[acceptance.slot.to_usize()].owner.is_some());
        self.effective_items.extend(moves.iter().map(|it| ItemKey::from_acceptance(period, it)));
        let seed =
            self.seeds.next_period_seed.expect("no period closes without its successor's seed");
        let (index, actual) = (checkpoint.index, checkpoint.period_seed);
        self.seeds.open_period(actual)?;
        ensure!(Verdict, actual == seed, "checkpoint {index} has seed {actual}, expected {seed}");
        (self.period, self.period_seed, self.opening_index) = (period + 1, seed, index);
        (self.opening_round, self.announcement_round) = (self.last_commit.2, None);
        self.settle_exits();
        self.market.proposed_amount = Amount(0);
        self.apply_customer_schedule();
        self.overload.reset_period();
        self.deadline_round = self.checkpoint_round + self.epoch.parameters().period_rounds;
        self.postpone_unannounced_period();
        Ok(unproved)
    }
}
