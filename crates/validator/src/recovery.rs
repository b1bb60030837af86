//! Decides, at every start, from which round the validator may sign blocks.
//!
//! A disk cannot show that it is stale, so the validator asks its peers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::{Chain, Committee, Round, StakeTally, ValidatorIndex};
use tracing::{info, warn};

use crate::RecoveryAnswer;
use crate::replication::get_promise_horizon;

/// After a quorum has answered, the remaining peers get this long.
const ANSWER_GRACE: Duration = Duration::from_millis(200);
/// A network without progress for this long, plus two round intervals, needs this validator.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct Recovery {
    chain: Arc<Chain>,
    own_index: ValidatorIndex,
    /// The highest round that the disk or a peer shows to be signed or decided.
    known_round: Round,
    is_disk_lost: bool,
    /// The round that each validator reported first.
    reported_rounds: BTreeMap<ValidatorIndex, Round>,
    /// When a quorum had answered.
    quorum_at: Option<Duration>,
    /// The highest accepted round, and when it was reached.
    progress: (Round, Duration),
}

impl Recovery {
    pub fn new(
        chain: Arc<Chain>,
        own_index: ValidatorIndex,
        known_round: Round,
        is_disk_lost: bool,
    ) -> Self {
        if is_disk_lost {
            warn!("the data directory is empty or stale; no block is signed until recovery ends");
        }
        Self {
            chain,
            own_index,
            known_round,
            is_disk_lost,
            reported_rounds: BTreeMap::from([(own_index, 0)]),
            quorum_at: None,
            progress: (0, Duration::ZERO),
        }
    }

    pub fn is_disk_lost(&self) -> bool {
        self.is_disk_lost
    }

    pub fn has_answer(&self, peer: ValidatorIndex) -> bool {
        self.reported_rounds.contains_key(&peer)
    }

    /// Returns true when the answer is the first evidence that the disk is stale.
    pub fn handle_answer(&mut self, peer: ValidatorIndex, answer: RecoveryAnswer) -> bool {
        if self.has_answer(peer) {
            return false;
        }
        self.reported_rounds.insert(peer, answer.round);
        answer.latest_block.is_some_and(|block| {
            block.author() == self.own_index
                && block.verify(&self.chain).is_ok()
                && self.observe_own_round(block.round())
        })
    }

    /// Notes an authentic own block. Returns true when it is the first evidence of a stale disk.
    pub fn observe_own_round(&mut self, round: Round) -> bool {
        let is_first_evidence = round > self.known_round && !self.is_disk_lost;
        if is_first_evidence {
            warn!(
                disk_round = self.known_round,
                signed_round = round,
                "the data directory is stale"
            );
            self.is_disk_lost = true;
        }
        self.known_round = self.known_round.max(round);
        is_first_evidence
    }

    /// Returns the round above which the validator may sign, once recovery is over.
    pub fn poll_signing_floor(
        &mut self,
        now: Duration,
        highest_round: Round,
        is_behind: bool,
    ) -> Option<Round> {
        let committee = self.chain.committee();
        let answered = StakeTally::from_validators(committee, self.reported_rounds.keys().copied());
        if !committee.is_quorum(answered.stake()) {
            return None;
        }
        let quorum_at = *self.quorum_at.get_or_insert(now);
        if !self.is_disk_lost {
            let have_all_answered = answered.stake() == committee.total_stake();
            // A restarted peer has forgotten old blocks, so only the history itself can show that an
            // old disk is stale. A reported round may be a proposal that was lost, but not its parents.
            let has_caught_up = self.bound_signed_round()? <= highest_round + 2;
            return (has_caught_up && (have_all_answered || now >= quorum_at + ANSWER_GRACE))
                .then_some(self.known_round);
        }
        // A block is also unsafe in a round for which a forgotten promise to forward may exist.
        let floor = self
            .bound_signed_round()
            .map(|round| round.saturating_add(get_promise_horizon(&self.chain)));
        if let Some(floor) = floor.filter(|&floor| floor < highest_round) {
            info!(floor, "the network has passed every round that this validator can have signed");
            return Some(floor);
        }
        if is_behind || highest_round > self.progress.0 {
            self.progress = (highest_round, now);
        }
        let timeout = STALL_TIMEOUT + 2 * self.chain.parameters().min_round_interval();
        (now >= self.progress.1.max(quorum_at) + timeout).then(|| {
            warn!(
                floor = self.known_round,
                "the network is stalled; resuming above the latest own block found"
            );
            self.known_round
        })
    }

    /// Returns an upper bound on the rounds signed before the disk was lost.
    ///
    /// Signing round r took a quorum of round r - 1 blocks, so in every quorum of answers a correct
    /// validator reports at least r - 1. Taking the lowest quorum discards inflated reports.
    fn bound_signed_round(&self) -> Option<Round> {
        let mut reports: Vec<_> =
            self.reported_rounds.iter().map(|(&peer, &round)| (round, peer)).collect();
        let round = self.chain.committee().find_threshold(&mut reports, Committee::is_quorum)?;
        Some(round.saturating_add(1).max(self.known_round))
    }
}
