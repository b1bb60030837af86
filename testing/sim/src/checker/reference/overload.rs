//! The reference ledger's rules for overload.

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
    pub has_postponed: bool,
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
}

impl Overload {
    pub fn start_commit(
        &mut self,
        version: ProtocolVersion,
        is_reported: bool,
        previous_round: Round,
        leader_round: Round,
    ) {
        if is_reported {
            self.reported_round = Some(leader_round);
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
    }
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
    pub(super) fn apply_overload(&mut self) {
        let (leader_round, mut is_saturated) = (self.last_commit.2, self.overload.is_saturated);
        if !is_saturated {
            self.overload.unsaturated = (leader_round, self.iter_opening_creators().count());
        }
        let owed_count = self.iter_owed_slots().count() as u64;
        let round_cost =
            32 * owed_count.div_ceil(32 * self.epoch.parameters().period_rounds).max(1);
        let (overload, max_balance) = (&mut self.overload, POSTPONEMENT_ROUNDS * round_cost);
        let proofs = std::mem::take(&mut overload.counted_proofs);
        self.counted_proof_count += proofs.len() as u64;
        let delayed_count = std::mem::take(&mut overload.delayed_response_count)
            + proofs.iter().filter(|&&is_delayed| is_delayed).count() as u64;
        if delayed_count > 0 {
            overload.delayed_round = Some(leader_round);
        }
        if self.epoch.config().version >= 4 {
            overload.delayed_counts.push((leader_round, delayed_count));
            let is_recent = |round| leader_round - round <= POSTPONEMENT_ROUNDS;
            is_saturated |=
                proofs.contains(&true) && overload.reported_round.is_some_and(is_recent);
        }
        let credit = proofs.len() as u64 * if is_saturated { 32 } else { 1 };
        let balance = overload.balance.get_or_insert(max_balance);
        *balance = max_balance.min(*balance + credit);
        let is_due = is_saturated
            || proofs.contains(&true)
                && (overload.has_postponed || leader_round + 10 > self.deadline_round);
        while is_due
            && self.deadline_round < leader_round + POSTPONEMENT_ROUNDS
            && *balance >= round_cost
        {
            *balance -= round_cost;
            self.deadline_round += 1;
            self.overload_rounds += 1;
            overload.has_postponed = true;
        }
    }
}
