//! How a backlog extends a pause, and how requests for a pause move the open period's deadline, from
//! protocol version 5 on.

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::Round;

use super::{CountedEvidence, DELAY_MARGIN_ROUNDS};
use crate::Ledger;

/// What overload has added to the open period's deadline.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct PeriodExtension {
    /// The rounds that count toward `max_pause_rounds`. It is at least 1 once the deadline has moved.
    added_rounds: u64,
    /// The last round of a request or its hold that the deadline accounts for.
    credited_round: Round,
    /// The proofs that have counted since the deadline first moved, and that have yet to add a round.
    unspent_proof_count: u64,
    /// A delayed proof has counted close to the deadline, outside a hold.
    has_late_backlog: bool,
}

impl Ledger {
    /// Returns the number of items that pay for one round: the open period's mean rate of proofs.
    /// So a provider's own proofs buy at most its share of a period.
    fn count_items_per_round(&self) -> u64 {
        let period_rounds = self.epoch.parameters().period_rounds;
        u64::from(self.accounts.owed_count()).div_ceil(period_rounds).max(1)
    }

    /// Extends the pause while the backlog that clients kept during a saturation drains.
    pub(super) fn extend_pause_for_backlog(&mut self, evidence: &CountedEvidence) {
        let item_count = evidence.delayed_proof_count + evidence.delayed_response_count;
        let paid_count = item_count / self.count_items_per_round();
        let leader_round = self.state.commit.leader_round;
        let latest_round =
            self.state.overload.hold_end_round.min(leader_round + DELAY_MARGIN_ROUNDS);
        let end_round = &mut self.state.version5.pause_end_round;
        let paid_round = (*end_round).max(leader_round) + paid_count;
        *end_round = (*end_round).max(paid_round.min(latest_round));
    }

    /// Ends the items of a commit whose predecessor's leader is in `previous_round`.
    pub(super) fn apply_pause_to_period(
        &mut self,
        previous_round: Round,
        evidence: &CountedEvidence,
    ) {
        let hold_rounds = self.epoch.config().postponement_rounds;
        let period_rounds = self.epoch.parameters().period_rounds;
        let (leader_round, end_round) =
            (self.state.commit.leader_round, self.state.overload.hold_end_round);

        let is_limited = !self.is_in_witnessed_outage(previous_round);

        // The whole hold is added at once, because clients send copies while a deadline is near.
        // Only pauses in the last quarter count, so that earlier ones do not use up the limit.
        if self.state.open_period.is_announced() {
            let extension = &mut self.state.version5.period_extension;
            let start_round = std::mem::replace(&mut extension.credited_round, end_round);
            let round_count = end_round.saturating_sub(start_round.max(previous_round));
            self.extend_period(round_count, end_round + period_rounds.div_ceil(4), is_limited);
        }

        // Delayed proofs keep the deadline a whole hold away during one. They do so once outside of
        // one, because a backlog at a minority of stake, or at one provider, causes none.
        let is_near = leader_round + DELAY_MARGIN_ROUNDS > self.get_period_deadline();
        let extension = &mut self.state.version5.period_extension;
        if evidence.delayed_proof_count > 0
            && (leader_round <= end_round
                || is_near && !std::mem::replace(&mut extension.has_late_backlog, true))
        {
            self.extend_period(hold_rounds, leader_round + hold_rounds, is_limited);
        }

        // The period stays open while a backlog drains at the period's mean rate.
        let proofs_per_round = self.count_items_per_round();
        let extension = &mut self.state.version5.period_extension;
        if extension.added_rounds > 0 {
            let proof_count = extension.unspent_proof_count + evidence.proof_count;
            extension.unspent_proof_count = proof_count % proofs_per_round;
            self.extend_period(
                proof_count / proofs_per_round,
                leader_round + hold_rounds,
                is_limited,
            );
        }
    }

    /// Moves the deadline by up to `round_count`, to at most `latest_round`.
    fn extend_period(&mut self, round_count: u64, latest_round: Round, is_limited: bool) {
        if self.accounts.proved_count() == self.accounts.owed_count() {
            return;
        }
        let round_count = round_count.min(latest_round.saturating_sub(self.get_period_deadline()));
        let extension = &mut self.state.version5.period_extension;
        if is_limited {
            let max_rounds = self.epoch.config().max_pause_rounds;
            let round_count = round_count.min(max_rounds.saturating_sub(extension.added_rounds));
            extension.added_rounds += round_count;
            self.state.postponed_rounds += round_count;
        } else if round_count > 0 {
            // The backlog after the outage gets the whole limit.
            extension.added_rounds = 1;
            self.state.postponed_rounds += round_count;
        }
    }
}
