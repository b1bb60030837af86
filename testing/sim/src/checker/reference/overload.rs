//! The reference ledger's rules for overload.

use std::collections::BTreeSet;

use proofledger_types::*;

use super::{ReferenceLedger, ReferencePayload};

const POSTPONEMENT_ROUNDS: u64 = 96;

#[derive(Clone, Default)]
pub struct Overload {
    pub saturated_rounds: u64,
    is_saturated: bool,
    /// The leader round of the last unsaturated commit, and the unanswered openings after it.
    unsaturated: (Round, usize),
    /// The rounds added to the open period's deadline.
    pub added_rounds: u64,
    /// For each proof that the current commit has counted, whether its fragment was delayed.
    pub counted_proofs: Vec<bool>,
    /// The leader round of the last commit in which validators reported saturation.
    reported_round: Option<Round>,
    /// The same for a witnessed outage.
    witnessed_round: Option<Round>,
    /// The current commit has a round of a witnessed outage or of its hold.
    pub is_witnessed: bool,
    /// The rounds after the last leader that are paused unless a report adds more.
    earned_rounds: u64,
    /// The responses of delayed fragments that the current commit has counted.
    pub delayed_response_count: u64,
    /// The responses of delayed fragments that the current commit has counted with at most half a
    /// window left.
    pub urgent_response_count: u64,
    /// The rounds after the last leader that such responses have paid for.
    paid_rounds: u64,
    /// The leader round and the stake of the greatest recent report of saturation.
    peak_report: (Round, Stake),
    /// The sum of the fractions of a round that those responses added, in 65,536ths.
    fraction_sum: u64,
    /// The paused rounds that the open period has accounted for.
    pub credited_rounds: BTreeSet<Round>,
    /// The proofs that have counted since overload first moved the open period's deadline.
    pub draining_proof_count: u64,
    /// A delayed proof has counted in the last 10 rounds of the open period, outside a pause.
    pub has_late_proof: bool,
}

impl Overload {
    pub fn start_commit(
        &mut self,
        epoch: &Epoch,
        payload: &ReferencePayload,
        previous_round: Round,
        leader_round: Round,
    ) {
        let (stake, outage_stake) = (payload.saturated_stake, payload.outage_stake);
        if epoch.roster().exceeds_one_third(payload.witnessing_stake) {
            self.witnessed_round = Some(leader_round);
        }
        self.is_witnessed =
            self.witnessed_round.is_some_and(|round| previous_round < round + POSTPONEMENT_ROUNDS);
        if epoch.roster().exceeds_one_third(stake) {
            self.reported_round = Some(leader_round);
        }
        if stake >= self.peak_report.1 || leader_round - self.peak_report.0 > 32 {
            self.peak_report = (leader_round, stake);
        }
        for _ in Round::iter(previous_round + 1..=leader_round) {
            let is_reported = self.reported_round == Some(leader_round);
            self.is_saturated = is_reported || self.earned_rounds > 0;
            self.earned_rounds = match is_reported {
                true if epoch.roster().exceeds_one_third(outage_stake) => POSTPONEMENT_ROUNDS,
                true => POSTPONEMENT_ROUNDS.min(self.earned_rounds + 1),
                false => self.earned_rounds.saturating_sub(1),
            };
            if self.is_saturated {
                self.saturated_rounds += 1;
            } else if self.paid_rounds > 0 {
                self.add_backlog_round(epoch);
            }
            self.paid_rounds = self.paid_rounds.saturating_sub(1);
        }
    }

    fn is_in_hold(&self, round: Round) -> bool {
        self.reported_round.is_some_and(|reported| round <= reported + POSTPONEMENT_ROUNDS)
    }

    /// Gives the open period its whole limit.
    pub fn reset_period(&mut self) {
        (self.added_rounds, self.draining_proof_count, self.has_late_proof) = (0, 0, false);
        self.credited_rounds.clear();
    }

    fn add_backlog_round(&mut self, epoch: &Epoch) {
        let (weight, total) = (32 * self.peak_report.1.0, epoch.roster().total_stake().0);
        let previous_sum = self.fraction_sum;
        self.fraction_sum += 65_536 * weight / (weight + total);
        self.saturated_rounds += self.fraction_sum / 65_536 - previous_sum / 65_536;
    }
}

/// Returns the most that overload adds to a deadline.
pub(super) fn get_max_pause_rounds(epoch: &Epoch) -> u64 {
    let parameters = epoch.parameters();
    parameters.max_pause_rounds.unwrap_or(32 * parameters.response_window_rounds)
}

impl ReferenceLedger {
    pub(super) fn may_create_opening(&self, customer: CustomerId) -> bool {
        let (round, opening_count) = self.overload.unsaturated;
        let limit = 2 * opening_count + (self.last_commit.2 - round) as usize;
        let creators = Vec::from_iter(self.iter_opening_creators());
        let own_count = creators.iter().filter(|&&creator| creator == customer).count();
        !self.overload.is_saturated
            || creators.len() < limit
            || own_count < (limit / 4 / self.customer_keys.len()).max(1)
    }

    /// Ends the submissions of a commit.
    pub(super) fn apply_overload(&mut self, previous_round: Round) {
        if !self.overload.is_saturated {
            self.overload.unsaturated = (self.last_commit.2, self.iter_opening_creators().count());
        }
        let proofs = std::mem::take(&mut self.overload.counted_proofs);
        self.counted_proof_count += proofs.len() as u64;
        let urgent_count = std::mem::take(&mut self.overload.urgent_response_count);
        self.overload.paid_rounds = (self.overload.paid_rounds + urgent_count).min(32);
        let delayed_count = std::mem::take(&mut self.overload.delayed_response_count)
            + proofs.iter().filter(|&&is_delayed| is_delayed).count() as u64;
        let owed_count = self.iter_owed_slots().count() as u64;
        let items_per_round = owed_count.div_ceil(self.epoch.parameters().period_rounds).max(1);
        for _ in 0..delayed_count / items_per_round {
            let count = self.overload.earned_rounds + 1;
            if count <= 10 && self.overload.is_in_hold(self.last_commit.2 + count) {
                self.overload.earned_rounds = count;
            }
        }
        if self.slots.iter().any(|slot| slot.owner.is_some() && !slot.is_proved) {
            self.extend_paused_period(&proofs, owed_count, previous_round);
        }
    }

    /// Extends a period with an unproved slot. `proofs` has one entry
    /// for each proof that the commit has counted, which says whether it was delayed.
    fn extend_paused_period(&mut self, proofs: &[bool], owed_count: u64, previous_round: Round) {
        let period_rounds = self.epoch.parameters().period_rounds;
        let leader_round = self.last_commit.2;
        if let Some(reported_round) = self.announcement_round.and(self.overload.reported_round) {
            let end_round = reported_round + POSTPONEMENT_ROUNDS;
            for round in Round::iter(previous_round + 1..=end_round) {
                if self.overload.credited_rounds.insert(round) {
                    self.add_period_round(end_round + period_rounds.div_ceil(4));
                }
            }
        }
        if proofs.contains(&true)
            && (self.overload.is_in_hold(leader_round)
                || self.deadline_round < leader_round + 10
                    && !std::mem::replace(&mut self.overload.has_late_proof, true))
        {
            (0..POSTPONEMENT_ROUNDS)
                .for_each(|_| self.add_period_round(leader_round + POSTPONEMENT_ROUNDS));
        }
        for _ in if self.overload.added_rounds > 0 { proofs } else { &[] } {
            self.overload.draining_proof_count += 1;
            if self.overload.draining_proof_count.is_multiple_of(owed_count.div_ceil(period_rounds))
            {
                self.add_period_round(leader_round + POSTPONEMENT_ROUNDS);
            }
        }
    }

    fn add_period_round(&mut self, latest_round: Round) {
        if self.deadline_round < latest_round
            && (self.overload.is_witnessed
                || self.overload.added_rounds < get_max_pause_rounds(&self.epoch))
        {
            self.deadline_round += 1;
            self.overload_rounds += 1;
            self.overload.added_rounds =
                if self.overload.is_witnessed { 1 } else { self.overload.added_rounds + 1 };
        }
    }
}
