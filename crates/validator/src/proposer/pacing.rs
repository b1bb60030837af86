//! Reasons to delay an own block beyond the pacemaker. Deadlines are rounds, so slowing the rounds
//! gives providers and signers more time.

use std::time::Duration;

use proofledger_types::{Parameters, QueueDelay, Round, ValidatorIndex};

use super::Proposer;
use crate::PeerMessage;
use crate::backlog::MAX_UNEVALUATED_COMMITS;
use crate::follower::Follower;

/// A block this many rounds after a committed checkpoint round waits for the own vote, which
/// leaves two rounds of slack in the promise of a certificate within ten.
const VOTE_DUE_ROUNDS: u64 = 8;
/// The least interval between rounds while a certificate is overdue.
const MIN_UNCERTIFIED_INTERVAL: Duration = Duration::from_millis(250);
/// The block this many rounds after a close waits for the certificate while a signer is late. A faulty
/// validator can be one round ahead, which is still within the promise.
const CERTIFICATE_DUE_ROUNDS: u64 = 9;
/// The longest such wait. It covers the longest round trip that a connection survives.
const LATE_SIGNER_TIMEOUT: Duration = Duration::from_secs(64);
/// The interval at which overdue votes that no own block can carry are repeated.
const OVERDUE_VOTE_INTERVAL: Duration = Duration::from_secs(1);
/// Rounds have stalled when none begins for this long, plus one interval.
const ROUND_STALL_TIMEOUT: Duration = Duration::from_millis(1500);
/// This many rounds after a stall are slow, so that clients can reconnect and resubmit.
const SLOW_ROUNDS_AFTER_STALL: u64 = 8;
/// Rounds are slow while `settled_round` is this far below the last leader. At full speed, the blocks
/// of distant validators could always arrive too late to vote or to clear.
const MAX_UNSETTLED_ROUNDS: u64 = 128;
/// Each further `MAX_UNSETTLED_ROUNDS` doubles the slow interval, up to this many times.
const MAX_SLOW_DOUBLINGS: u64 = 3;
/// Each unsettled round counts this many times while a connected validator's blocks are not ordered.
const DISTANT_PEER_FACTOR: u64 = 4;
/// Within `MAX_UNSETTLED_ROUNDS` of such slow rounds, this distance restores their interval. The
/// validators that needed it fall behind again as soon as the rounds are fast.
const MAX_RELAPSE_ROUNDS: u64 = 32;

pub(super) struct Pacing {
    leader_timeout: Duration,
    /// The current interval between slow rounds.
    slow_interval: Duration,
    /// The last leader round at which an unsettled distance made rounds slow, and that distance.
    last_unsettled: (Round, u64),
    last_proposal_at: Duration,
    /// A moving average of the time between own blocks.
    round_duration: Duration,
    /// The highest accepted round, and when it was reached.
    progress: Option<(Round, Duration)>,
    last_slow_round: Round,
    /// The end of the slow round that delays the own block.
    delayed_until: Option<Duration>,
}

impl Pacing {
    pub fn new(leader_timeout: Duration) -> Self {
        Self {
            leader_timeout,
            slow_interval: leader_timeout,
            last_unsettled: (Round(0), 0),
            last_proposal_at: Duration::ZERO,
            round_duration: leader_timeout,
            progress: None,
            last_slow_round: Round(0),
            delayed_until: None,
        }
    }

    /// Sets the slow interval by the distance from `settled_round` to the last leader, and returns
    /// whether that distance makes rounds slow.
    fn observe_unsettled_rounds(&mut self, leader_round: Round, mut round_count: u64) -> bool {
        let (last_round, last_count) = self.last_unsettled;
        if round_count > MAX_RELAPSE_ROUNDS && leader_round <= last_round + MAX_UNSETTLED_ROUNDS {
            round_count = round_count.max(last_count);
        }
        if round_count > MAX_UNSETTLED_ROUNDS {
            self.last_unsettled = (leader_round, round_count);
        }
        let doubling_count = (round_count / MAX_UNSETTLED_ROUNDS).saturating_sub(1);
        self.slow_interval = self.leader_timeout * (1 << doubling_count.min(MAX_SLOW_DOUBLINGS));
        round_count > MAX_UNSETTLED_ROUNDS
    }

    pub fn observe_round(&mut self, now: Duration, round: Round, parameters: &Parameters) {
        if self.progress.is_none_or(|(last_round, _)| round > last_round) {
            if self.is_stalled(now, parameters) {
                self.last_slow_round = round + SLOW_ROUNDS_AFTER_STALL;
            }
            self.progress = Some((round, now));
        }
    }

    /// Continues from `round`, which the DAG of the previous epoch may have passed.
    pub fn restart_rounds(&mut self, round: Round) {
        if let Some((last_round, _)) = &mut self.progress {
            self.last_slow_round = round + self.last_slow_round.saturating_sub(*last_round);
            *last_round = round;
        }
    }

    pub fn is_stalled(&self, now: Duration, parameters: &Parameters) -> bool {
        // A slow round must not count as a stall, or slow rounds would never end.
        let timeout =
            ROUND_STALL_TIMEOUT.max(2 * self.slow_interval) + parameters.min_round_interval();
        self.progress.is_none_or(|(_, reached_at)| now >= reached_at + timeout)
    }

    pub fn record_proposal(&mut self, now: Duration) {
        let sample = (now - self.last_proposal_at).min(self.slow_interval);
        self.round_duration = (7 * self.round_duration + sample) / 8;
        self.last_proposal_at = now;
    }

    pub fn round_duration(&self) -> Duration {
        self.round_duration
    }

    pub fn get_next_timeout(&self, now: Duration) -> Option<Duration> {
        self.delayed_until.filter(|&due| due > now)
    }
}

impl<Ticket> Proposer<Ticket> {
    /// Notes the highest round of the DAG.
    pub fn observe_round(&mut self, follower: &Follower, now: Duration) {
        self.pacing.observe_round(
            now,
            follower.consensus().highest_round(),
            self.epoch.parameters(),
        );
    }

    /// Returns the round to propose now, if any.
    pub(super) fn get_due_round(&mut self, follower: &Follower, now: Duration) -> Option<Round> {
        self.pacing.delayed_until = None;
        let leader_round = follower.consensus().commit_state().leader_round();
        let unsettled_rounds = leader_round.saturating_sub(follower.order().settled_round());
        let is_distant = unsettled_rounds > MAX_RELAPSE_ROUNDS && has_distant_peer(follower);
        let unsettled_rounds = unsettled_rounds * if is_distant { DISTANT_PEER_FACTOR } else { 1 };
        let is_unsettled = self.pacing.observe_unsettled_rounds(leader_round, unsettled_rounds);
        if self.recovery.is_active()
            || follower.is_superseded()
            || follower.evaluation().len() >= MAX_UNEVALUATED_COMMITS
        {
            return None;
        }
        let round = follower.consensus().get_proposal_round(now)?;
        let unvoted_round = follower.evaluation().get_oldest_checkpoint_round();
        if unvoted_round.is_some_and(|unvoted| round >= unvoted + VOTE_DUE_ROUNDS) {
            return None;
        }
        let uncertified_round = self.outbox.get_oldest_uncertified_round();
        // Commits free the receive windows, so slow ones would only prolong a backlog that drains.
        let is_draining =
            || self.mempool.queue_delay() >= QueueDelay::SATURATED && !self.sender.is_stalled();
        let due_round = uncertified_round.map(|oldest| oldest + VOTE_DUE_ROUNDS);
        let is_overdue = due_round.is_some_and(|due_round| round > due_round);
        let is_slow_round =
            round <= self.pacing.last_slow_round || is_unsettled && !is_draining() || is_overdue;
        let interval = match is_overdue {
            true if self.awaits_late_signer(follower, round) => LATE_SIGNER_TIMEOUT,
            true => self.pacing.slow_interval.max(MIN_UNCERTIFIED_INTERVAL),
            false => self.pacing.slow_interval,
        };
        // Once an honest validator has proposed the round, waiting would only make this one lag.
        self.pacing.delayed_until = Some(self.pacing.last_proposal_at + interval)
            .filter(|&due| is_slow_round && now < due && !follower.has_network_reached(round));
        self.pacing.delayed_until.is_none().then_some(round)
    }

    /// Returns whether `round` is the last one for a missing certificate, and a connected validator has
    /// yet to propose the block that carries its vote.
    ///
    /// The wait delays no vote, because of [`Self::send_overdue_votes`]. So it ends once honest
    /// validators with a quorum of stake have evaluated the checkpoint.
    fn awaits_late_signer(&self, follower: &Follower, round: Round) -> bool {
        self.outbox.find_oldest_sent_vote().is_some_and(|(checkpoint_round, closed_round)| {
            let vote_round = (checkpoint_round + VOTE_DUE_ROUNDS).max(closed_round + 1);
            round == closed_round + CERTIFICATE_DUE_ROUNDS
                && !follower.is_closed()
                && has_connected_peer_below(follower, vote_round)
        })
    }

    /// Broadcasts the overdue votes that no own block has carried. The peers hold back a round for
    /// those votes, and the next own block may need that round, or wait for the end of a recovery.
    pub(super) fn send_overdue_votes(&mut self, follower: &mut Follower, now: Duration) {
        if now < self.next_votes_at {
            return;
        }
        let max_round = follower.consensus().highest_round().saturating_sub(VOTE_DUE_ROUNDS);
        let votes = self.outbox.list_unsent_votes(max_round, follower.log().finished_count());
        if !votes.is_empty() {
            self.next_votes_at = now + OVERDUE_VOTE_INTERVAL;
            follower.handle_direct_votes(self.own_index, &votes);
            follower.broadcast_message(PeerMessage::OverdueVotes(votes));
        }
    }
}

/// Returns whether a connected validator has proposed no block of `round` or later.
fn has_connected_peer_below(follower: &Follower, round: Round) -> bool {
    follower.epoch().committee().iter_validators().any(|validator| {
        let block = follower.consensus().get_latest_block(validator);
        follower.is_connected(validator) && block.is_none_or(|block| block.round() < round)
    })
}

/// Returns whether a connected validator sends blocks that arrive too late to be ordered.
fn has_distant_peer(follower: &Follower) -> bool {
    let (epoch, consensus) = (follower.epoch(), follower.consensus());
    let is_distant = |peer: ValidatorIndex| {
        let committed_round = consensus.commit_state().get_committed_round(peer);
        follower.is_connected(peer)
            && consensus.get_reached_round(peer) > committed_round + epoch.parameters().gc_depth
    };
    epoch.committee().iter_validators().any(is_distant)
}

#[test]
fn slow_rounds_end_with_a_leader_timeout_above_the_stall_timeout() {
    let (leader_timeout, parameters) = (2 * ROUND_STALL_TIMEOUT, Parameters::default());
    let mut pacing = Pacing::new(leader_timeout);
    (1..20).for_each(|round| {
        pacing.observe_round(round * leader_timeout, Round(round.into()), &parameters)
    });
    assert_eq!(pacing.last_slow_round, 1 + SLOW_ROUNDS_AFTER_STALL);
}

#[test]
fn slow_interval_returns_early_only_soon_after_it_was_needed() {
    let leader_timeout = Duration::from_millis(250);
    let mut pacing = Pacing::new(leader_timeout);
    for (leader_round, round_count, expected_factor) in [
        (100, 100, None),
        (300, 300, Some(2)),
        (330, 32, None),
        (331, 33, Some(2)),
        (459, 4, None),
        (500, 45, None),
    ] {
        let is_slow = pacing.observe_unsettled_rounds(Round(leader_round), round_count);
        let expected = expected_factor.map(|factor| leader_timeout * factor);
        assert_eq!(is_slow.then_some(pacing.slow_interval), expected, "round {leader_round}");
    }
}
