//! The state of one proof period.

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{
    Bitmap, CheckpointIndex, ClosedPeriod, Digest, Parameters, Period, Round, SlotId,
};

use crate::market::Market;

/// What was frozen when a period opened, and what has been counted in it.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct PeriodState {
    pub period: Period,
    pub seed: Digest,
    /// The checkpoint that opened the period. Its certificate announces the period.
    opening_index: CheckpointIndex,
    /// The leader round of the announcing commit.
    announcement_round: Option<Round>,
    slot_count: u32,
    /// One bit per slot.
    pub proved: Bitmap,
    /// The challenges filed by each customer that was registered when the period opened.
    pub challenge_counts: Vec<u32>,
}

impl PeriodState {
    pub fn new(
        period: Period,
        seed: Digest,
        opening_index: CheckpointIndex,
        market: &Market,
    ) -> Self {
        Self {
            period,
            seed,
            opening_index,
            announcement_round: (opening_index == 0).then_some(Round(0)),
            slot_count: market.count_slots(),
            proved: Bitmap::new(market.count_slots() as usize),
            challenge_counts: vec![0; market.count_customers() as usize],
        }
    }

    pub fn record_announcement(&mut self, certified_index: CheckpointIndex, leader_round: Round) {
        if certified_index >= self.opening_index {
            self.announcement_round.get_or_insert(leader_round);
        }
    }

    /// Lets the next certificate announce the period again.
    pub fn revoke_announcement(&mut self) {
        self.announcement_round = None;
    }

    pub fn slot_count(&self) -> u32 {
        self.slot_count
    }

    pub fn is_announced(&self) -> bool {
        self.announcement_round.is_some()
    }

    /// Postponement leaves at least a quarter of a period, so only version 1 has void periods.
    pub fn summarize_close(&self, parameters: &Parameters, deadline_round: Round) -> ClosedPeriod {
        let rounds_left =
            self.announcement_round.map_or(0, |round| deadline_round.saturating_sub(round));
        let is_void = 4 * rounds_left < parameters.period_rounds;
        ClosedPeriod { period: self.period, is_void, slot_count: self.slot_count }
    }

    /// Iterates over the slots without a counted proof, including those that nobody owed.
    pub fn iter_unproved_slots(&self) -> impl Iterator<Item = SlotId> {
        let slots = self.proved.iter_zeros().map(|index| SlotId(index as u32));
        slots.take_while(|slot| slot.0 < self.slot_count)
    }
}
