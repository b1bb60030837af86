//! What the ledger does under overload, from protocol version 3 on: it moves deadlines and limits
//! new openings. Validators and providers can claim overload falsely, so each effect has a limit.
//!
//! Clients answer saturation by sending less, so validators look idle while the backlog waits at the
//! clients. A commit therefore also counts as saturated while that backlog drains.

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{
    ChallengeId, ChallengeRequest, CustomerId, Epoch, MAX_POSTPONED_WINDOWS, ProtocolConfig,
    ProviderId, Round,
};

use crate::challenges::Target;
use crate::response_backlog::ResponseBacklog;
use crate::{Ledger, OrderedCommit};

/// A period's proofs pay for this many periods of postponement in saturated commits, and for one in
/// other commits.
const SATURATED_CREDIT: u64 = 32;
/// Delayed evidence shows a backlog for this many rounds after its commit.
const DELAY_MARGIN_ROUNDS: u64 = 10;
/// The delayed evidence that extends a saturation doubles in this many rounds after the last report.
/// The clients' windows double with each round trip, so a backlog that waited for them is faster.
const DRAIN_DOUBLING_ROUNDS: u64 = 5;
/// It doubles this many times, to about 100 items a round.
const MAX_DRAIN_DOUBLINGS: u64 = 10;
/// Each round of an outage adds up to this many to a period's deadline. The excess restores the margin
/// that was lost while no quorum reported the outage, as after a validator's restart.
const OUTAGE_CREDIT: u64 = 2;
/// The fraction of the limit on openings, as a divisor, that is reserved in equal shares.
const RESERVE_DIVISOR: u64 = 4;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Overload {
    /// The rounds since genesis that ended in a saturated commit, plus those that
    /// `response_backlog` has added.
    pub saturated_rounds: u64,
    /// The rounds since the last unsaturated commit.
    current_saturated_rounds: u64,
    /// The number of unanswered openings after the items of that commit.
    pub unsaturated_opening_count: u64,
    /// The last round to which a backlog can extend the saturation that validators last reported.
    drain_end_round: Round,
    /// The first round in which the delayed evidence that last counted shows no backlog.
    backlog_end_round: Round,
    pub balance: Balance,
    /// Snapshot format 4 appends it.
    #[borsh(skip)]
    pub delayed_counts: DelayedCounts,
    /// Snapshot format 4 appends it.
    #[borsh(skip)]
    pub response_backlog: ResponseBacklog,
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

/// The evidence that one commit counted. It is delayed if its fragment `is_delayed`.
#[derive(Default)]
pub struct CountedEvidence {
    pub proof_count: u64,
    pub delayed_proof_count: u64,
    pub delayed_response_count: u64,
    /// The delayed responses that had at most half a response window left.
    pub urgent_response_count: u64,
}

impl Overload {
    /// Starts `commit`, whose leader is `round_count` rounds above the previous one.
    pub fn start_commit(&mut self, epoch: &Epoch, commit: &OrderedCommit, round_count: u64) {
        let (config, committee) = (epoch.config(), epoch.committee());
        let leader_round = commit.leader_round;
        let is_reported = committee.exceeds_one_third(commit.saturated_stake);
        if config.weighs_saturation {
            self.response_backlog.record_report(leader_round, commit.saturated_stake);
        }
        if is_reported {
            self.drain_end_round = leader_round + config.postponement_rounds;
        }
        let shift = round_count.min(DELAY_MARGIN_ROUNDS) as usize;
        self.delayed_counts.rotate_right(shift);
        self.delayed_counts[..shift].fill(0);
        if is_reported || self.is_draining(config, leader_round) {
            self.saturated_rounds += round_count;
            self.current_saturated_rounds += round_count;
        } else {
            self.current_saturated_rounds = 0;
            self.saturated_rounds += self.response_backlog.take_postponed_rounds(
                leader_round,
                round_count,
                committee.total_stake(),
            );
        }
    }

    /// Returns whether the backlog drains fast enough to extend the reported saturation.
    fn is_draining(&self, config: &ProtocolConfig, leader_round: Round) -> bool {
        let has_drain_rate = || {
            let elapsed_rounds = config.postponement_rounds - (self.drain_end_round - leader_round);
            let min_count = 1 << (elapsed_rounds / DRAIN_DOUBLING_ROUNDS).min(MAX_DRAIN_DOUBLINGS);
            self.delayed_counts.iter().sum::<u64>() >= min_count
        };
        leader_round <= self.drain_end_round
            && leader_round < self.backlog_end_round
            && (!config.requires_drain_rate || has_drain_rate())
    }

    fn is_saturated(&self) -> bool {
        self.current_saturated_rounds > 0
    }
}

impl Ledger {
    /// Returns whether the last commit counts as saturated.
    pub fn is_saturated(&self) -> bool {
        self.state.overload.is_saturated()
    }

    /// Returns false if saturation rules out the new opening that `request` needs from `provider`.
    pub(crate) fn accepts_opening(&self, request: ChallengeRequest, provider: ProviderId) -> bool {
        let (overload, challenges) = (&self.state.overload, &self.state.challenges);
        if !overload.is_saturated() {
            return true;
        }
        let (limit, share) = self.get_opening_limits();
        let target = Target { slot: request.slot, period: self.state.open_period.period, provider };
        challenges.count_open_openings() < limit
            || challenges.count_created_openings(request.customer) < share.max(1)
            || challenges.has_joinable_opening(self.epoch.config(), &self.state.seeds, target)
    }

    /// Returns whether `customer` is less than halfway to a rejection by the limit on new openings.
    pub fn has_spare_openings(&self, customer: CustomerId) -> bool {
        let ((limit, share), challenges) = (self.get_opening_limits(), &self.state.challenges);
        !self.is_saturated()
            || 2 * challenges.count_open_openings() < limit
            || 2 * challenges.count_created_openings(customer) < share
    }

    /// Returns the limit on unanswered openings in a saturated commit, and a customer's exempt share.
    fn get_opening_limits(&self) -> (u64, u64) {
        let overload = &self.state.overload;
        let limit = 2 * overload.unsaturated_opening_count + overload.current_saturated_rounds;
        (limit, limit / RESERVE_DIVISOR / u64::from(self.state.market.count_customers().max(1)))
    }

    /// Returns whether challenge `id` is announced, and has at most half a response window left.
    pub(crate) fn is_challenge_urgent(&self, id: ChallengeId) -> bool {
        let (parameters, clock) = (self.epoch.parameters(), self.get_challenge_clock());
        let challenge = self.state.challenges.get_challenge(id);
        challenge.and_then(|challenge| challenge.get_deadline(parameters, &clock)).is_some_and(
            |deadline| {
                deadline.saturating_sub(clock.leader_round) <= parameters.response_window_rounds / 2
            },
        )
    }

    /// Ends the items of `commit`, whose leader is `round_count` rounds above the previous one.
    pub(crate) fn apply_overload(
        &mut self,
        commit: &OrderedCommit,
        round_count: u64,
        evidence: &CountedEvidence,
    ) {
        if !self.epoch.config().uses_streams {
            return;
        }
        if !self.state.overload.is_saturated() {
            self.state.overload.unsaturated_opening_count =
                self.state.challenges.count_open_openings();
        }
        let delayed_count = evidence.delayed_proof_count + evidence.delayed_response_count;
        if delayed_count > 0 {
            self.state.overload.backlog_end_round =
                self.state.commit.leader_round + DELAY_MARGIN_ROUNDS;
        }
        // Snapshot format 3 lacks the counts.
        if self.epoch.config().requires_drain_rate {
            self.state.overload.delayed_counts[0] = delayed_count;
        }
        if self.epoch.config().weighs_saturation {
            let backlog = &mut self.state.overload.response_backlog;
            backlog.record_responses(commit.leader_round, evidence.urgent_response_count);
        }
        let outage_rounds = if self.is_outage(commit) { OUTAGE_CREDIT * round_count } else { 0 };
        self.postpone_overloaded_period(evidence, outage_rounds);
    }

    /// Returns whether a quorum reports saturation, while proofs are owed and less evidence arrives
    /// than would pay for the rounds that pass.
    fn is_outage(&self, commit: &OrderedCommit) -> bool {
        let delayed_count: u64 = self.state.overload.delayed_counts.iter().sum();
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
                && leader_round <= overload.drain_end_round;
        let round_cost = self.compute_proofs_per_round() * SATURATED_CREDIT;

        let balance = &mut self.state.overload.balance;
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
