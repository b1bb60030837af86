//! The response windows of challenges: their start, their suspension and their close.

use proofledger_types::{
    Announcement, ChallengeId, CheckpointIndex, MissedChallenge, Parameters, ProtocolConfig, Round,
};

use super::{Challenge, ChallengeBatch, ChallengeQueue, Target};
use crate::accounts::Accounts;

/// What deadlines depend on, after the last commit.
pub struct ChallengeClock {
    pub leader_round: Round,
    pub saturated_rounds: u64,
}

impl ChallengeClock {
    /// Returns the deadline of a challenge that the last commit announces.
    fn compute_window_end(&self, parameters: &Parameters, remaining_rounds: Option<u64>) -> Round {
        let window_rounds = remaining_rounds.unwrap_or(parameters.response_window_rounds);
        parameters.round_up_to_checkpoint(self.leader_round + window_rounds)
    }
}

impl Challenge {
    /// Returns the current deadline of an announced challenge, or the round at which it closed.
    pub fn get_deadline(&self, parameters: &Parameters, clock: &ChallengeClock) -> Option<Round> {
        let saturated_rounds = if self.is_closed { 0 } else { clock.saturated_rounds };
        Some(self.announcement?.compute_deadline(parameters, saturated_rounds))
    }

    /// Returns [`Self::get_deadline`], or a lower bound if a later commit will announce it.
    pub fn get_min_deadline(&self, parameters: &Parameters, clock: &ChallengeClock) -> Round {
        self.get_deadline(parameters, clock)
            .unwrap_or_else(|| clock.compute_window_end(parameters, self.remaining_rounds))
    }
}

impl ChallengeBatch {
    pub(super) fn get_announcement(&self) -> Option<Announcement> {
        let saturated_rounds = self.saturated_rounds;
        self.deadline_round.map(|deadline_round| Announcement { deadline_round, saturated_rounds })
    }

    /// Returns the current deadline of a batch that is announced and not closed.
    fn get_deadline(&self, parameters: &Parameters, clock: &ChallengeClock) -> Option<Round> {
        Some(self.get_announcement()?.compute_deadline(parameters, clock.saturated_rounds))
    }
}

impl ChallengeQueue {
    /// Starts the windows of the challenges that `certified_index` covers.
    pub fn announce_batches(
        &mut self,
        config: &ProtocolConfig,
        accounts: &mut Accounts,
        clock: &ChallengeClock,
        certified_index: CheckpointIndex,
    ) {
        let announced_count = self.batches.partition_point(|batch| batch.deadline_round.is_some());
        let last_announced = self.batches.range(..announced_count).next_back();
        let mut deadline_round = last_announced.and_then(|batch| batch.deadline_round);
        let start = last_announced.map_or(self.first_id, |batch| batch.end);
        let mut end = start;
        let is_covered = |batch: &&mut ChallengeBatch| {
            batch.covering_index.is_some_and(|covering_index| covering_index <= certified_index)
        };
        for batch in self.batches.range_mut(announced_count..).take_while(is_covered) {
            let window_end = clock.compute_window_end(&config.parameters, batch.remaining_rounds);
            // A remaining window was rounded up, so it can exceed the whole window of a later batch.
            deadline_round = deadline_round.max(Some(window_end));
            (batch.deadline_round, batch.saturated_rounds) =
                (deadline_round, clock.saturated_rounds);
            end = batch.end;
        }
        self.mark_statuses_changed(accounts, start, end);
    }

    /// Stops the running windows at the checkpoint that closes an epoch. The certificate of that
    /// checkpoint announces the challenges again, each with the rounds that it had left.
    pub fn suspend_deadlines(
        &mut self,
        config: &ProtocolConfig,
        accounts: &mut Accounts,
        clock: &ChallengeClock,
        (closed_round, closing_index): (Round, CheckpointIndex),
    ) {
        for batch in self.batches.range_mut(self.count_closed_batches()..) {
            let Some(deadline_round) = batch.get_deadline(&config.parameters, clock) else { break };
            batch.deadline_round = None;
            batch.remaining_rounds = Some(deadline_round.saturating_sub(closed_round));
            batch.covering_index = Some(closing_index);
            self.needs_current_format = true;
        }
        self.mark_statuses_changed(accounts, self.closed_end, self.get_next_id());
    }

    /// Lets the next certificate announce each unclosed challenge again, with a whole window. A
    /// suspended one keeps its remaining rounds instead, if they are at least `kept_from`.
    pub fn revoke_announcements(&mut self, kept_from: Option<u64>) {
        for batch in self.batches.range_mut(self.count_closed_batches()..) {
            batch.deadline_round = None;
            batch.remaining_rounds.take_if(|rounds| kept_from.is_none_or(|min| *rounds < min));
        }
    }

    /// Moves each running window by all `paused_rounds` that the last commit has added to the clock.
    ///
    /// Once the oldest window has used half of `max_pause_rounds`, the current deadlines become the
    /// announced ones. That renews the limit, so at least half of it is left for the backlog after
    /// the outage, and it rarely changes the providers' statuses.
    pub fn renew_pause_limit(
        &mut self,
        config: &ProtocolConfig,
        accounts: &mut Accounts,
        clock: &ChallengeClock,
        paused_rounds: u64,
    ) {
        let (first_index, saturated_rounds) = (self.count_closed_batches(), clock.saturated_rounds);
        let oldest = self.batches.get(first_index).and_then(ChallengeBatch::get_announcement);
        let used_rounds = oldest.map_or(0, |oldest| saturated_rounds - oldest.saturated_rounds);
        if used_rounds <= config.max_pause_rounds / 2 {
            return;
        }
        for batch in self.batches.range_mut(first_index..) {
            let Some(announcement) = batch.get_announcement() else { break };
            let deadline_round =
                announcement.compute_deadline(&config.parameters, saturated_rounds - paused_rounds);
            (batch.deadline_round, batch.saturated_rounds) =
                (Some(deadline_round + paused_rounds), saturated_rounds);
        }
        self.mark_statuses_changed(accounts, self.closed_end, self.get_next_id());
    }

    /// Closes, at the checkpoint of `round`, the oldest challenges whose deadlines are at most
    /// `closed_round`. Returns the misses.
    pub fn close_batches(
        &mut self,
        parameters: &Parameters,
        accounts: &mut Accounts,
        clock: &ChallengeClock,
        closed_round: Round,
        round: Round,
    ) -> Vec<MissedChallenge> {
        let is_due = |batch: &&mut ChallengeBatch| {
            batch.get_deadline(parameters, clock).is_some_and(|deadline| deadline <= closed_round)
        };
        let start = self.closed_end;
        for batch in self.batches.range_mut(self.count_closed_batches()..).take_while(is_due) {
            if self.has_timing {
                batch.deadline_round = Some(round);
            }
            self.closed_end = batch.end;
        }
        self.extents.close_challenges(start..self.closed_end);
        let mut misses = Vec::new();
        for challenge in (start.0..self.closed_end.0).map(ChallengeId) {
            if let Some((provider, customer)) = self.find_creator(challenge) {
                self.unclosed_openings.remove_opening(provider, customer);
            }
            let opening = self.get_opening(challenge);
            if opening.is_answered(challenge) {
                continue;
            }
            let Target { slot, period, provider } = opening.target;
            let first_challenge =
                Some(opening.summary.first_challenge).filter(|&first| first != challenge);
            misses.push(MissedChallenge { challenge, slot, period, provider, first_challenge });
            if first_challenge.is_none() {
                self.remove_open(accounts, self.get_member(challenge).opening);
            }
        }
        misses
    }

    fn count_closed_batches(&self) -> usize {
        self.batches.partition_point(|batch| batch.end <= self.closed_end)
    }

    /// Marks the statuses that show the announcement of a challenge from `start` and below `end`.
    fn mark_statuses_changed(&self, accounts: &mut Accounts, start: ChallengeId, end: ChallengeId) {
        if !self.has_timing {
            return;
        }
        for id in (start.0..end.0).map(ChallengeId) {
            let opening = self.get_opening(id);
            if opening.answered_from.is_none() {
                accounts.edit_account(opening.target.provider);
            }
        }
    }
}
