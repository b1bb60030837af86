//! The reference ledger's rules for overload.

use std::collections::BTreeSet;

use proofledger_types::*;

use super::ReferenceLedger;

const POSTPONEMENT_ROUNDS: u64 = 96;

#[derive(Default)]
pub struct Overload {
    pub saturated_rounds: u64,
    is_saturated: bool,
    /// The leader round of the last unsaturated commit, and the unanswered openings after it.
    unsaturated: (Round, usize),
    /// The open period's balance in 32nds of a saturated proof, once it has been touched.
    pub balance: Option<u64>,
    /// The rounds added to the open period's deadline, and those that its balance did not pay for.
    pub added_rounds: u64,
    pub unpaid_rounds: u64,
    /// For each proof that the current commit has counted, whether its fragment was delayed.
    pub counted_proofs: Vec<bool>,
    /// The leader round of the last commit in which validators reported saturation.
    reported_round: Option<Round>,
    /// The leader round of the last commit that counted evidence of a delayed fragment.
    delayed_round: Option<Round>,
    /// The responses of delayed fragments that the current commit has counted.
    pub delayed_response_count: u64,
    /// The leader round and the counted delayed evidence of each commit from protocol version 4 on.
    delayed_counts: Vec<(Round, u64)>,
    /// Those of `delayed_response_count` with at most half a window left.
    pub urgent_response_count: u64,
    /// The rounds after the last leader that such responses have paid for.
    paid_rounds: u64,
    /// The leader round and the stake of the greatest recent report of saturation.
    peak_report: (Round, Stake),
    /// The sum of the fractions of a round that those responses added, in 65,536ths.
    fraction_sum: u64,
    /// From protocol version 5 on: the paused rounds that the open period has accounted for.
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
        stake: Stake,
        previous_round: Round,
        leader_round: Round,
    ) {
        let version = epoch.config().version;
        let is_reported = epoch.committee().exceeds_one_third(stake);
        if is_reported {
            self.reported_round = Some(leader_round);
        }
        if version >= 4 && (stake >= self.peak_report.1 || leader_round - self.peak_report.0 > 32) {
            self.peak_report = (leader_round, stake);
        }
        if version >= 5 {
            return self.count_paused_rounds(epoch, previous_round, leader_round);
        }
        let has_backlog = is_reported
            || self.reported_round.is_some_and(|round| leader_round - round <= POSTPONEMENT_ROUNDS)
                && self.delayed_round.is_some_and(|round| leader_round - round < 10);
        let recent =
            self.delayed_counts.iter().rev().take_while(|&&(round, _)| leader_round - round < 10);
        let recent_count: u64 = recent.map(|&(_, count)| count).sum();
        let is_fast = |round: Round| recent_count >= 1024.min(1 << ((leader_round - round) / 5));
        let is_saturated =
            is_reported || has_backlog && (version < 4 || self.reported_round.is_some_and(is_fast));
        self.is_saturated = is_saturated;
        self.saturated_rounds += if is_saturated { leader_round - previous_round } else { 0 };
        if version < 4 {
            return;
        }
        let paid_rounds = self.paid_rounds.min(leader_round - previous_round);
        self.paid_rounds -= paid_rounds;
        if !is_saturated {
            self.add_backlog_rounds(epoch, paid_rounds);
        }
    }

    fn count_paused_rounds(&mut self, epoch: &Epoch, previous_round: Round, leader_round: Round) {
        for round in Round::iter(previous_round + 1..=leader_round) {
            self.is_saturated =
                self.reported_round.is_some_and(|reported| round <= reported + POSTPONEMENT_ROUNDS);
            if self.is_saturated {
                self.saturated_rounds += 1;
            } else if self.paid_rounds > 0 {
                self.add_backlog_rounds(epoch, 1);
            }
            self.paid_rounds = self.paid_rounds.saturating_sub(1);
        }
    }

    fn add_backlog_rounds(&mut self, epoch: &Epoch, paid_rounds: u64) {
        let (weight, total) = (32 * self.peak_report.1.0, epoch.committee().total_stake().0);
        let previous_sum = self.fraction_sum;
        self.fraction_sum += paid_rounds * (65_536 * weight / (weight + total));
        self.saturated_rounds += self.fraction_sum / 65_536 - previous_sum / 65_536;
    }
}

/// Returns the most that overload adds to a challenge's deadline, and from version 5 on to a period's.
pub(super) fn get_max_pause_rounds(epoch: &Epoch) -> u64 {
    let parameters = epoch.parameters();
    parameters.max_pause_rounds.unwrap_or(32 * parameters.response_window_rounds)
}

impl ReferenceLedger {
    pub(super) fn may_create_opening(&self, customer: CustomerId) -> bool {
        let (round, opening_count) = self.overload.unsaturated;
        let limit = 2 * opening_count + (self.last_commit.2 - round) as usize;
        let creators = Vec::from_iter(self.iter_opening_creators());
        let own_count = creators.iter().filter(|&&creator| creator == Some(customer)).count();
        !self.overload.is_saturated
            || creators.len() < limit
            || own_count < (limit / 4 / self.customer_keys.len()).max(1)
    }

    /// Ends the submissions of a commit.
    pub(super) fn apply_overload(&mut self, stake: Stake, previous_round: Round) {
        let (leader_round, mut is_saturated) = (self.last_commit.2, self.overload.is_saturated);
        if !is_saturated {
            self.overload.unsaturated = (leader_round, self.iter_opening_creators().count());
        }
        let owed_count = self.iter_owed_slots().count() as u64;
        let round_cost =
            32 * owed_count.div_ceil(32 * self.epoch.parameters().period_rounds).max(1);
        let has_unproved_slot =
            self.slots.iter().any(|slot| slot.owner.is_some() && !slot.is_proved);
        let (overload, max_balance) = (&mut self.overload, POSTPONEMENT_ROUNDS * round_cost);
        let proofs = std::mem::take(&mut overload.counted_proofs);
        self.counted_proof_count += proofs.len() as u64;
        let delayed_count = std::mem::take(&mut overload.delayed_response_count)
            + proofs.iter().filter(|&&is_delayed| is_delayed).count() as u64;
        if delayed_count > 0 {
            overload.delayed_round = Some(leader_round);
        }
        let urgent_count = std::mem::take(&mut overload.urgent_response_count);
        if self.epoch.config().version >= 4 {
            overload.paid_rounds = (overload.paid_rounds + urgent_count).min(32);
        }
        if self.epoch.config().version >= 5 {
            if has_unproved_slot {
                self.extend_paused_period(&proofs, owed_count, previous_round);
            }
            return;
        }
        let (mut outage_rounds, mut max_added_rounds) = (0, u64::MAX);
        if self.epoch.config().version >= 4 {
            overload.delayed_counts.push((leader_round, delayed_count));
            let is_recent = |round| leader_round - round <= POSTPONEMENT_ROUNDS;
            is_saturated |=
                proofs.contains(&true) && overload.reported_round.is_some_and(is_recent);
            let counts = overload.delayed_counts.iter().rev();
            let recent = counts.take_while(|&&(round, _)| leader_round - round < 10);
            if self.epoch.committee().is_quorum(stake)
                && has_unproved_slot
                && 32 * recent.map(|&(_, count)| count).sum::<u64>() < 10 * round_cost
            {
                outage_rounds = 2 * (leader_round - previous_round);
            }
            max_added_rounds = 32 * self.epoch.parameters().period_rounds + POSTPONEMENT_ROUNDS;
        }
        let credit = proofs.len() as u64 * if is_saturated { 32 } else { 1 };
        let balance = overload.balance.get_or_insert(max_balance);
        *balance = max_balance.min(*balance + credit);
        let is_due = is_saturated
            || proofs.contains(&true)
                && (overload.added_rounds > 0 || leader_round + 10 > self.deadline_round);
        while is_due
            && self.deadline_round < leader_round + POSTPONEMENT_ROUNDS
            && overload.added_rounds < max_added_rounds
        {
            if *balance >= round_cost {
                *balance -= round_cost;
            } else if outage_rounds > 0
                && overload.unpaid_rounds < 32 * self.epoch.parameters().response_window_rounds
            {
                outage_rounds -= 1;
                overload.unpaid_rounds += 1;
            } else {
                break;
            }
            self.deadline_round += 1;
            self.overload_rounds += 1;
            overload.added_rounds += 1;
        }
    }

    /// Applies the rules of protocol version 5 to a period with an unproved slot. `proofs` has one entry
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
            && (self.overload.is_saturated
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
            && self.overload.added_rounds < get_max_pause_rounds(&self.epoch)
        {
            self.deadline_round += 1;
            self.overload_rounds += 1;
            self.overload.added_rounds += 1;
        }
    }
}
