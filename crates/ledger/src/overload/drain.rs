//! The overload rules of protocol versions 3 and 4, which are frozen for replay.
//!
//! Clients answer saturation by sending less, so validators look idle while the backlog waits at the
//! clients. A commit therefore also counts as saturated while that backlog drains.

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{MAX_POSTPONED_WINDOWS, ProtocolConfig, Round};

use super::{CountedEvidence, DELAY_MARGIN_ROUNDS};
use crate::{Ledger, OrderedCommit};

/// A period's proofs pay for this many periods of postponement in saturated commits, and for one in
/// other commits.
const SATURATED_CREDIT: u64 = 32;
/// The delayed evidence that extends a saturation doubles in this many rounds after the last report.
/// The clients' windows double with each round trip, so a backlog that waited for them is faster.
const DRAIN_DOUBLING_ROUNDS: u64 = 5;
/// It doubles this many times, to about 100 items a round.
const MAX_DRAIN_DOUBLINGS: u64 = 10;
/// Each round of an outage adds up to this many to a period's deadline. The excess restores the margin
/// that was lost while no quorum reported the outage, as after a validator's restart.
const OUTAGE_CREDIT: u64 = 2;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Drain {
    /// The first round in which the delayed evidence that last counted shows no backlog.
    backlog_end_round: Round,
    pub balance: Balance,
    /// Snapshot format 4 appends it.
    #[borsh(skip)]
    pub delayed_counts: DelayedCounts,
}

/// The new delayed evidence that counted in the last leader round, and in each round before it.
pub type DelayedCounts = [u64; DELAY_MARGIN_ROUNDS as usize];

/// What overload has spent of the open period's balance, which starts full.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Balance {
    /// In units of the credit for one proof in an unsaturated commit.
    spent_credit: u64,
    has_moved_deadline: bool,
    /// Snapshot format 4 appends it.
    #[borsh(skip)]
    pub added_rounds: AddedRounds,
}

/// The rounds that overload has added to the open period's deadline, from protocol version 4 on.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct AddedRounds {
    total: u64,
    /// Those that an outage added, and that the balance did not pay for.
    unpaid: u64,
}

impl AddedRounds {
    /// Records and returns as many of `paid_rounds` and `unpaid_rounds` as their limits allow.
    fn add_rounds(&mut self, config: &ProtocolConfig, paid_rounds: u64, unpaid_rounds: u64) -> u64 {
        let parameters = &config.parameters;
        let max_unpaid = parameters.response_window_rounds.saturating_mul(MAX_POSTPONED_WINDOWS);
        let max_total = (parameters.period_rounds.saturating_mul(SATURATED_CREDIT))
            .saturating_add(config.postponement_rounds);
        let unpaid_rounds = unpaid_rounds.min(max_unpaid - self.unpaid);
        let round_count = (paid_rounds + unpaid_rounds).min(max_total - self.total);
        self.unpaid += unpaid_rounds;
        self.total += round_count;
        round_count
    }
}

impl Drain {
    /// Starts a commit whose leader is `round_count` rounds above the previous one.
    pub fn start_commit(&mut self, round_count: u64) {
        let shift = round_count.min(DELAY_MARGIN_ROUNDS) as usize;
        self.delayed_counts.rotate_right(shift);
        self.delayed_counts[..shift].fill(0);
    }

    /// Returns whether the backlog drains fast enough to extend the saturation whose last report
    /// holds until `hold_end_round`.
    pub fn is_draining(
        &self,
        config: &ProtocolConfig,
        leader_round: Round,
        hold_end_round: Round,
    ) -> bool {
        let has_drain_rate = || {
            let elapsed_rounds = config.postponement_rounds - (hold_end_round - leader_round);
            let min_count = 1 << (elapsed_rounds / DRAIN_DOUBLING_ROUNDS).min(MAX_DRAIN_DOUBLINGS);
            self.delayed_counts.iter().sum::<u64>() >= min_count
        };
        leader_round <= hold_end_round
            && leader_round < self.backlog_end_round
            && (!config.requires_drain_rate || has_drain_rate())
    }
}

impl Ledger {
    /// Ends the items of `commit`, whose leader is `round_count` rounds above the previous one.
    pub(super) fn apply_drain_rules(
        &mut self,
        commit: &OrderedCommit,
        round_count: u64,
        evidence: &CountedEvidence,
    ) {
        let drain = &mut self.state.overload.drain;
        let delayed_count = evidence.delayed_proof_count + evidence.delayed_response_count;
        if delayed_count > 0 {
            drain.backlog_end_round = commit.leader_round + DELAY_MARGIN_ROUNDS;
        }
        // Snapshot format 3 lacks the counts.
        if self.epoch.config().requires_drain_rate {
            drain.delayed_counts[0] = delayed_count;
        }
        let outage_rounds = if self.is_outage(commit) { OUTAGE_CREDIT * round_count } else { 0 };
        self.postpone_overloaded_period(evidence, outage_rounds);
    }

    /// Returns whether a quorum reports saturation, while proofs are owed and less evidence arrives
    /// than would pay for the rounds that pass.
    fn is_outage(&self, commit: &OrderedCommit) -> bool {
        let delayed_count: u64 = self.state.overload.drain.delayed_counts.iter().sum();
        self.epoch.committee().is_quorum(commit.saturated_stake)
            && self.accounts.proved_count() < self.accounts.owed_count()
            && delayed_count < DELAY_MARGIN_ROUNDS * self.compute_proofs_per_round()
    }

    /// Returns the number of proofs that pay for one round in a saturated commit.
    fn compute_proofs_per_round(&self) -> u64 {
        let max_rounds = self.epoch.parameters().period_rounds.saturating_mul(SATURATED_CREDIT);
        u64::from(self.accounts.owed_count()).div_ceil(max_rounds).max(1)
    }

    /// Up to `outage_rounds` are added even if the balance is empty.
    fn postpone_overloaded_period(&mut self, evidence: &CountedEvidence, outage_rounds: u64) {
        let (config, deadline_round) = (self.epoch.config(), self.get_period_deadline());
        let (leader_round, overload) = (self.state.commit.leader_round, &self.state.overload);
        let has_delayed_proof = evidence.delayed_proof_count > 0;
        // Proofs pay for each added round, so a backlog of them needs no minimum rate.
        let is_saturated = overload.is_saturated()
            || config.requires_drain_rate
                && has_delayed_proof
                && leader_round <= overload.hold_end_round;
        let round_cost = self.compute_proofs_per_round() * SATURATED_CREDIT;

        let balance = &mut self.state.overload.drain.balance;
        let credit = evidence.proof_count * if is_saturated { SATURATED_CREDIT } else { 1 };
        balance.spent_credit = balance.spent_credit.saturating_sub(credit);
        let is_near = leader_round + DELAY_MARGIN_ROUNDS > deadline_round;
        if is_saturated || has_delayed_proof && (is_near || balance.has_moved_deadline) {
            let available_rounds =
                config.postponement_rounds - balance.spent_credit.div_ceil(round_cost);
            let target_round = leader_round + config.postponement_rounds;
            let needed_rounds = target_round.saturating_sub(deadline_round);
            let mut added_rounds = needed_rounds.min(available_rounds);
            balance.spent_credit += added_rounds * round_cost;
            if config.weighs_saturation {
                let unpaid_rounds = outage_rounds.min(needed_rounds - added_rounds);
                added_rounds = balance.added_rounds.add_rounds(config, added_rounds, unpaid_rounds);
            }
            balance.has_moved_deadline |= added_rounds > 0;
            self.state.postponed_rounds += added_rounds;
        }
    }
}
