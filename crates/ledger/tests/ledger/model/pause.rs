//! The model's pauses and heartbeat samples. It goes round by round, and proof by proof.

use std::collections::BTreeSet;

use proofledger_types::*;

use super::Model;
use crate::harness::StreamState;

const HOLD_ROUNDS: u64 = 96;
/// That of the harness's committee.
const TOTAL_STAKE: u64 = 10;

#[derive(Default)]
pub struct ModelPause {
    pub saturated_rounds: u64,
    /// The leader round of the last commit in which more than 1/3 of stake requested a pause.
    reported_round: Option<Round>,
    /// The rounds that requests and delayed evidence have paused, with the future ones.
    paused_rounds: BTreeSet<Round>,
    /// The leader round of the last commit outside a pause, and the unanswered openings after it.
    unpaused: (Round, usize),
    /// The challenges that the limit on new openings has rejected.
    pub limited_count: usize,

    /// These five describe the current commit.
    is_delayed: bool,
    previous_round: Round,
    pub new_proof_count: u64,
    pub new_response_count: u64,
    pub urgent_response_count: u64,

    /// These four describe the open period.
    credited_rounds: BTreeSet<Round>,
    added_rounds: u64,
    draining_proof_count: u64,
    has_late_proof: bool,

    /// The leader round and the stake of the greatest recent request.
    peak_request: (Round, u64),
    /// The rounds after the last leader that urgent responses have paid for.
    paid_rounds: u64,
    /// What those rounds have added, in 65,536ths.
    pub backlog_fraction: u64,
}

impl ModelPause {
    fn is_paused(&self, round: Round) -> bool {
        self.paused_rounds.contains(&round)
    }

    fn is_in_hold(&self, round: Round) -> bool {
        self.reported_round.is_some_and(|reported| round <= reported + HOLD_ROUNDS)
    }

    /// Pauses the first `count` unpaused rounds among the `max_count` after `round`, within the hold.
    fn add_paused_rounds(&mut self, round: Round, count: u64, max_count: u64) {
        let rounds = Round::iter(round + 1..=round + max_count);
        let added = rounds.filter(|&round| self.is_in_hold(round) && !self.is_paused(round));
        self.paused_rounds.extend(Vec::from_iter(added.take(count as usize)));
    }
}

impl Model {
    pub(super) fn get_max_pause_rounds(&self) -> u64 {
        self.parameters.max_pause_rounds.unwrap_or(32 * self.parameters.response_window_rounds)
    }

    pub(super) fn start_pause_commit(&mut self, previous_round: Round, streams: StreamState) {
        let (pause, stake) = (&mut self.pause, streams.saturated_stake.0);
        if 3 * stake > TOTAL_STAKE {
            pause.reported_round = Some(self.round);
            let round_count = self.round - previous_round;
            let hold_count = if streams.is_outage { HOLD_ROUNDS } else { round_count };
            let max_count = round_count + HOLD_ROUNDS;
            pause.add_paused_rounds(previous_round, round_count + hold_count, max_count);
        }
        if stake >= pause.peak_request.1 || self.round > pause.peak_request.0 + 32 {
            pause.peak_request = (self.round, stake);
        }
        (pause.is_delayed, pause.previous_round) = (streams.is_delayed, previous_round);
        (pause.new_proof_count, pause.new_response_count, pause.urgent_response_count) = (0, 0, 0);
        let (weight, previous_fraction) = (32 * pause.peak_request.1, pause.backlog_fraction);
        for round in Round::iter(previous_round + 1..=self.round) {
            if pause.is_paused(round) {
                pause.saturated_rounds += 1;
            } else if pause.paid_rounds > 0 {
                pause.backlog_fraction += 65_536 * weight / (weight + TOTAL_STAKE);
            }
            pause.paid_rounds = pause.paid_rounds.saturating_sub(1);
        }
        pause.saturated_rounds += pause.backlog_fraction / 65_536 - previous_fraction / 65_536;
    }

    pub(super) fn may_create_opening(&self, customer: CustomerId) -> bool {
        let ((round, opening_count), creators) =
            (self.pause.unpaused, self.list_opening_creators());
        let limit = 2 * opening_count + (self.round - round) as usize;
        let own_count = creators.iter().filter(|&&creator| creator == customer).count();
        !self.pause.is_paused(self.round)
            || creators.len() < limit
            || own_count < (limit / 4 / self.quotas.len()).max(1)
    }

    pub(super) fn finish_pause_commit(&mut self) {
        if !self.pause.is_paused(self.round) {
            self.pause.unpaused = (self.round, self.list_opening_creators().len());
        }
        let period_rounds = self.parameters.period_rounds;
        let proofs_per_round = (self.list_owners().len() as u64).div_ceil(period_rounds).max(1);
        if self.pause.is_delayed {
            let item_count = self.pause.new_proof_count + self.pause.new_response_count;
            self.pause.add_paused_rounds(self.round, item_count / proofs_per_round, 10);
            self.pause.paid_rounds =
                (self.pause.paid_rounds + self.pause.urgent_response_count).min(32);
        }
        if self.periods.last().unwrap().announcement.is_some()
            && let Some(end_round) = self.pause.reported_round.map(|round| round + HOLD_ROUNDS)
        {
            for round in Round::iter(self.pause.previous_round + 1..=end_round) {
                if self.pause.credited_rounds.insert(round) {
                    self.add_round(end_round + period_rounds.div_ceil(4));
                }
            }
        }
        let has_delayed_proof = self.pause.is_delayed && self.pause.new_proof_count > 0;
        let is_in_hold = self.pause.is_in_hold(self.round);
        let is_late = has_delayed_proof && !is_in_hold && self.deadline_round < self.round + 10;
        if has_delayed_proof && is_in_hold || is_late && !self.pause.has_late_proof {
            self.pause.has_late_proof |= is_late;
            (0..HOLD_ROUNDS).for_each(|_| self.add_round(self.round + HOLD_ROUNDS));
        }
        let draining_count =
            if self.pause.added_rounds > 0 { self.pause.new_proof_count } else { 0 };
        for _ in 0..draining_count {
            self.pause.draining_proof_count += 1;
            if self.pause.draining_proof_count.is_multiple_of(proofs_per_round) {
                self.add_round(self.round + HOLD_ROUNDS);
            }
        }
    }

    fn add_round(&mut self, latest_round: Round) {
        if self.periods.last().unwrap().proved.len() < self.list_owners().len()
            && self.deadline_round < latest_round
            && self.pause.added_rounds < self.get_max_pause_rounds()
        {
            self.deadline_round += 1;
            self.pause.added_rounds += 1;
        }
    }

    /// Returns the owner of each owed slot, in ascending order of provider.
    fn list_owners(&self) -> Vec<ProviderId> {
        let mut owners =
            Vec::from_iter(self.periods.last().unwrap().owners.iter().flatten().copied());
        owners.sort();
        owners
    }

    pub(super) fn open_pause_period(&mut self) {
        let pause = &mut self.pause;
        pause.credited_rounds.clear();
        (pause.added_rounds, pause.draining_proof_count, pause.has_late_proof) = (0, 0, false);
        let (owners, size) =
            (self.list_owners(), self.parameters.heartbeat_sample_size.unwrap_or(128));
        let (open, owed_count) = (self.periods.last_mut().unwrap(), owners.len() as u64);
        for index in (0..size).filter(|_| owed_count > 0) {
            let digest = Digest::hash_value("proofledger/v5/heartbeat-sample", &(open.seed, index));
            let offset = u64::from_le_bytes(digest.0[..8].try_into().unwrap()) % owed_count;
            let position = (u64::from(index) * owed_count + offset) / u64::from(size);
            open.heartbeat_sample.push(owners[position as usize]);
        }
    }

    pub(super) fn is_heartbeat_required(&self, provider: ProviderId) -> bool {
        let mut last_two = self.periods.iter().rev().take(2);
        last_two.any(|period| period.heartbeat_sample.contains(&provider))
    }
}
