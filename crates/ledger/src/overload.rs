//! What the ledger does under overload, from protocol version 3 on: it moves deadlines and limits
//! new openings. Validators and providers can claim overload falsely, so each effect has a limit,
//! apart from the pause of an outage that an honest validator witnesses itself.

mod drain;
mod pause;
mod response_backlog;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{ChallengeId, ChallengeRequest, CustomerId, ProviderId, Round};

use self::drain::Drain;
pub use self::drain::{AddedRounds, DelayedCounts};
pub use self::pause::PeriodExtension;
pub use self::response_backlog::ResponseBacklog;
use crate::challenges::Target;
use crate::{Ledger, OrderedCommit};

/// A delayed proof moves a period's deadline if it counts in this many last rounds. Delayed evidence
/// pays for at most as many paused rounds after its commit.
const DELAY_MARGIN_ROUNDS: u64 = 10;
/// The fraction of the limit on openings, as a divisor, that is reserved in equal shares.
const RESERVE_DIVISOR: u64 = 4;

/// From protocol version 5 on, a commit is saturated if and only if it is paused.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Overload {
    /// The saturated rounds since genesis, plus those that `response_backlog` has added.
    pub saturated_rounds: u64,
    /// The rounds since the last unsaturated commit.
    current_saturated_rounds: u64,
    /// The number of unanswered openings after the items of that commit.
    pub unsaturated_opening_count: u64,
    /// `postponement_rounds` after the last commit in which more than 1/3 of stake reported.
    hold_end_round: Round,
    pub drain: Drain,
    /// Snapshot format 4 appends it.
    #[borsh(skip)]
    pub response_backlog: ResponseBacklog,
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
    fn is_saturated(&self) -> bool {
        self.current_saturated_rounds > 0
    }
}

impl Ledger {
    /// Starts `commit`, whose leader is `round_count` rounds above the previous one.
    pub(crate) fn start_overload_commit(&mut self, commit: &OrderedCommit, round_count: u64) {
        let (config, committee) = (self.epoch.config(), self.epoch.committee());
        let (leader_round, overload) = (commit.leader_round, &mut self.state.overload);
        let is_reported = committee.exceeds_one_third(commit.saturated_stake);
        if config.weighs_saturation {
            overload.response_backlog.record_report(leader_round, commit.saturated_stake);
        }
        if is_reported {
            overload.hold_end_round = leader_round + config.postponement_rounds;
        }
        let (is_saturated, saturated_count) = if config.pauses_deadlines {
            let end_round = &mut self.state.version5.pause_end_round;
            // An outage is detected late, and its clients must reconnect. A saturation is reported at
            // once, and one provider's burst can cause it, so it earns a hold only of its own length.
            if committee.exceeds_one_third(commit.outage_stake) {
                *end_round = overload.hold_end_round;
            } else if is_reported {
                let earned_round = (*end_round).max(leader_round - round_count) + 2 * round_count;
                *end_round = earned_round.min(overload.hold_end_round);
            }
            let unpaused_count = leader_round.saturating_sub(*end_round);
            (unpaused_count == 0, round_count.saturating_sub(unpaused_count))
        } else {
            overload.drain.start_commit(round_count);
            let is_saturated = is_reported
                || overload.drain.is_draining(config, leader_round, overload.hold_end_round);
            (is_saturated, if is_saturated { round_count } else { 0 })
        };
        let previous_saturated_rounds = overload.saturated_rounds;
        overload.saturated_rounds += saturated_count;
        if is_saturated {
            overload.current_saturated_rounds += round_count;
        } else {
            overload.current_saturated_rounds = 0;
            overload.saturated_rounds += overload.response_backlog.take_postponed_rounds(
                leader_round - round_count + saturated_count,
                leader_round,
                committee.total_stake(),
            );
        }
        if committee.exceeds_one_third(commit.witnessing_stake) {
            self.state.version6.witnessed_end_round = overload.hold_end_round;
        }
        let paused_rounds = overload.saturated_rounds - previous_saturated_rounds;
        if self.is_in_witnessed_outage(leader_round - round_count) {
            let (clock, accounts) = (self.get_challenge_clock(), &mut self.accounts);
            self.state.challenges.renew_pause_limit(config, accounts, &clock, paused_rounds);
        }
    }

    /// Returns whether the commit whose predecessor's leader is in `previous_round` has a round of a
    /// witnessed outage or of its hold. `max_pause_rounds` does not limit such a commit.
    fn is_in_witnessed_outage(&self, previous_round: Round) -> bool {
        previous_round < self.state.version6.witnessed_end_round
    }

    /// Returns whether the last commit counts as saturated.
    pub fn is_saturated(&self) -> bool {
        self.state.overload.is_saturated()
    }

    /// Returns whether more than 1/3 of stake has requested a pause in the last commit.
    pub fn is_pause_requested(&self) -> bool {
        let hold_rounds = self.epoch.config().postponement_rounds;
        self.state.overload.hold_end_round == self.state.commit.leader_round + hold_rounds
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
            || request.extent_index.is_none()
                && challenges.has_joinable_opening(self.epoch.config(), &self.state.seeds, target)
    }

    /// Returns whether the limit on new openings leaves `customer` room for the challenges in flight.
    /// The customer with the most openings runs out first, which leaves the rest to the others.
    pub fn has_spare_openings(&self, customer: CustomerId) -> bool {
        let ((limit, share), challenges) = (self.get_opening_limits(), &self.state.challenges);
        let own_count = challenges.count_created_openings(customer);
        let free_count = limit.saturating_sub(challenges.count_open_openings());
        !self.is_saturated() || own_count < 2 * free_count || 2 * own_count < share.max(1)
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
        if self.epoch.config().weighs_saturation {
            let backlog = &mut self.state.overload.response_backlog;
            backlog.record_responses(commit.leader_round, evidence.urgent_response_count);
        }
        if self.epoch.config().pauses_deadlines {
            self.extend_pause_for_backlog(evidence);
            self.apply_pause_to_period(commit.leader_round - round_count, evidence);
        } else {
            self.apply_drain_rules(commit, round_count, evidence);
        }
    }

    /// Gives the period that has just opened its whole limit.
    pub(crate) fn reset_period_extension(&mut self) {
        self.state.overload.drain.balance = Default::default();
        self.state.version5.period_extension = PeriodExtension::default();
    }
}
