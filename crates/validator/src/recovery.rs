//! Decides, at every start, from which round the validator may sign blocks.
//!
//! A disk cannot show that it is stale, so the validator asks its peers. No timeout ends the wait
//! of a validator that knows its disk to be lost. `docs/design/disk-loss.md` has the safety argument.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::{Block, BlockRef, Consensus, get_securing_distance};
use proofledger_types::api::RecoveryWait;
use proofledger_types::{CommitIndex, Committee, Epoch, Round, Stake, ValidatorIndex};
use tracing::{info, warn};

use crate::streams::get_max_due_distance;
use crate::{DiskState, RecoveryAnswer};

/// How long a disk that a quorum has not contradicted is still checked against the other peers.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// An unanswered query is repeated at this interval.
const QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// The same for a peer that has reported a confirmed disk. Its answers rarely change.
const REFRESH_INTERVAL: Duration = Duration::from_secs(30);
const WAIT_LOG_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) struct Recovery {
    epoch: Arc<Epoch>,
    own_index: ValidatorIndex,
    disk_state: DiskState,
    /// The highest round that the disk or a peer shows to be signed, or the signing floor.
    /// It leaves out `proposals`.
    known_round: Round,
    /// The blocks that this process has signed in its last [`get_securing_distance`] rounds.
    proposals: VecDeque<BlockRef>,
    /// The latest answer of each peer, without its block.
    answers: BTreeMap<ValidatorIndex, RecoveryAnswer>,
    /// The `commit_index` of each peer's latest answer, unless that peer signs. `answers` keeps the lowest.
    commit_indexes: BTreeMap<ValidatorIndex, CommitIndex>,
    /// When a quorum had answered.
    quorum_at: Option<Duration>,
    wait: Option<RecoveryWait>,
    next_log_at: Duration,
    next_query_at: Duration,
    next_refresh_at: Duration,
}

impl Recovery {
    pub fn new(epoch: Arc<Epoch>, own_index: ValidatorIndex, now: Duration) -> Self {
        Self {
            own_index,
            disk_state: DiskState::Unconfirmed,
            known_round: epoch.descriptor().first_round - 1,
            proposals: VecDeque::new(),
            answers: BTreeMap::new(),
            commit_indexes: BTreeMap::new(),
            quorum_at: None,
            wait: None,
            next_log_at: now + WAIT_LOG_INTERVAL,
            next_query_at: now,
            next_refresh_at: now,
            epoch,
        }
    }

    /// Continues the recovery of an earlier epoch, whose rounds and answers mean nothing in this one.
    pub fn inherit_disk_state(&mut self, previous: Self) {
        self.disk_state = previous.disk_state;
    }

    /// `signing_floor` is the stored one.
    pub fn restore_disk_state(&mut self, consensus: &Consensus, signing_floor: Option<Round>) {
        if signing_floor.is_none() {
            warn!("the data directory is empty or stale; no block is signed until recovery ends");
            self.disk_state = DiskState::Lost;
        }
        // Own blocks below the horizon may have been pruned, and bind no later block.
        let pruned_round = consensus
            .commit_state()
            .leader_round()
            .saturating_sub(get_securing_distance(&self.epoch));
        let logged_round = consensus.own_round().max(pruned_round);
        self.known_round = logged_round.max(signing_floor.unwrap_or(Round(0)));
    }

    pub fn mark_disk_as_lost(&mut self) {
        self.disk_state = DiskState::Lost;
    }

    /// Returns the peers for which a query is due, if they still need one, once per `QUERY_INTERVAL`.
    pub fn take_due_queries(&mut self, now: Duration) -> Vec<ValidatorIndex> {
        if now < self.next_query_at {
            return Vec::new();
        }
        self.next_query_at = now + QUERY_INTERVAL;
        let is_refresh = now >= self.next_refresh_at;
        if is_refresh {
            self.next_refresh_at = now + REFRESH_INTERVAL;
        }
        let peers = self.epoch.committee().iter_validators();
        peers.filter(|&peer| is_refresh || !self.is_peer_confirmed(peer)).collect()
    }

    /// Returns whether the validator must not sign blocks or make promises.
    pub fn is_active(&self) -> bool {
        self.disk_state != DiskState::Confirmed
    }

    pub fn disk_state(&self) -> DiskState {
        self.disk_state
    }

    pub fn wait(&self) -> Option<RecoveryWait> {
        self.wait
    }

    pub fn needs_answer(&self, peer: ValidatorIndex) -> bool {
        // A peer can finish its own recovery, or find its own disk stale.
        let is_settled = !self.is_active() && self.answers.contains_key(&peer);
        peer != self.own_index && !is_settled
    }

    fn is_peer_confirmed(&self, peer: ValidatorIndex) -> bool {
        self.answers.get(&peer).is_some_and(|answer| answer.disk_state == DiskState::Confirmed)
    }

    pub fn record_answer(&mut self, peer: ValidatorIndex, mut answer: RecoveryAnswer) {
        if answer.disk_state == DiskState::Confirmed {
            self.commit_indexes.remove(&peer);
        } else {
            self.commit_indexes.insert(peer, answer.commit_index);
        }
        // The lowest informed report stays, or the round to wait for would rise with the network's.
        if let Some(earlier) = self.answers.get(&peer)
            && earlier.disk_state != DiskState::Lost
        {
            answer.round = answer.round.min(earlier.round);
            answer.commit_index = answer.commit_index.min(earlier.commit_index);
        }
        let answer = RecoveryAnswer { latest_block: None, ..answer };
        self.answers.insert(peer, answer);
    }

    pub fn record_proposal(&mut self, proposal: BlockRef) {
        let horizon = get_securing_distance(&self.epoch);
        self.proposals.retain(|earlier| earlier.round + horizon >= proposal.round);
        self.proposals.push_back(proposal);
    }

    /// Returns whether `block` is an own block that the disk lacks and that still binds later ones.
    pub fn is_forgotten(&self, block: &Block) -> bool {
        let proposed_round = self.proposals.back().map_or(Round(0), |proposal| proposal.round);
        block.author() == self.own_index
            && block.round() > self.known_round
            && block.round() >= proposed_round.saturating_sub(get_securing_distance(&self.epoch))
            && !self.proposals.contains(&block.reference())
            && block.verify(&self.epoch).is_ok()
    }

    /// Notes an own block that this process did not sign. Returns true when it is the first
    /// evidence of a stale disk.
    pub fn observe_own_round(&mut self, round: Round) -> bool {
        let is_first_evidence = round > self.known_round && self.disk_state != DiskState::Lost;
        if is_first_evidence {
            warn!(
                disk_round = self.known_round.0,
                signed_round = round.0,
                "the data directory is stale"
            );
            self.disk_state = DiskState::Lost;
        }
        self.known_round = self.known_round.max(round);
        is_first_evidence
    }

    /// Ends an active recovery if that is safe, and returns the round above which to sign.
    /// `settled_round` is that of the last evaluated commit, and `missing_record_count` the number of
    /// checkpoints that the verdict history lacks.
    pub fn poll_signing_floor(
        &mut self,
        now: Duration,
        consensus: &Consensus,
        settled_round: Round,
        missing_record_count: u64,
        is_connected: impl Fn(ValidatorIndex) -> bool,
    ) -> Option<Round> {
        let outcome = self.find_signing_floor(
            now,
            consensus,
            settled_round,
            missing_record_count,
            is_connected,
        );
        self.wait = outcome.err();
        match outcome {
            Ok(signing_floor) => {
                info!(signing_floor = signing_floor.0, "recovery is complete");
                self.disk_state = DiskState::Confirmed;
                self.known_round = signing_floor;
            }
            Err(_) => self.log_wait(now, consensus),
        }
        outcome.ok()
    }

    /// Replaces [`Self::poll_signing_floor`] once the epoch is known to close at `closing_index`. More
    /// than 1/3 of stake has synced that commit, so disks are lost if fewer can still hold it.
    pub fn check_closing_commit(
        &mut self,
        now: Duration,
        consensus: &Consensus,
        closing_index: CommitIndex,
    ) {
        let (committee, own_index) = (self.epoch.committee(), consensus.commit_state().index());
        let indexes = self.commit_indexes.iter().chain([(&self.own_index, &own_index)]);
        let lacking = indexes.filter(|&(_, &index)| index < closing_index);
        let lost_stake: Stake = lacking.map(|(&validator, _)| committee.get_stake(validator)).sum();
        let total_stake = committee.total_stake();
        let is_lost =
            own_index < closing_index && !committee.exceeds_one_third(total_stake - lost_stake);
        self.wait = is_lost.then_some(RecoveryWait::Operator { lost_stake, total_stake });
        self.log_wait(now, consensus);
    }

    fn log_wait(&mut self, now: Duration, consensus: &Consensus) {
        if let Some(wait) = self.wait.filter(|_| now >= self.next_log_at) {
            self.next_log_at = now + WAIT_LOG_INTERVAL;
            warn!(round = consensus.highest_round().0, "no block is signed: {wait}");
        }
    }

    /// Returns whether the validator lacks its own current disk.
    pub fn is_disk_lost(&self) -> bool {
        self.disk_state == DiskState::Lost
    }

    fn find_signing_floor(
        &mut self,
        now: Duration,
        consensus: &Consensus,
        settled_round: Round,
        missing_record_count: u64,
        is_connected: impl Fn(ValidatorIndex) -> bool,
    ) -> Result<Round, RecoveryWait> {
        let signed_round = self.bound_signed_round()?;
        let quorum_at = *self.quorum_at.get_or_insert(now);
        if self.disk_state == DiskState::Lost {
            let round = signed_round.saturating_add(get_securing_distance(&self.epoch));
            // If the epoch closed below `signed_round`, the forgotten blocks may be of the next one.
            let has_passed =
                consensus.highest_round() > round && consensus.commit_limit() >= signed_round;
            // The validator must not clear a round that it may have promised to hold back.
            let due_round = signed_round.saturating_add(get_max_due_distance(&self.epoch));
            if settled_round < due_round {
                return Err(RecoveryWait::NetworkProgress { round: due_round });
            }
            // It counts as lost until it has replaced its copy of the history.
            if missing_record_count > 0 {
                return Err(RecoveryWait::Backfill { checkpoint_count: missing_record_count });
            }
            return has_passed.then_some(round).ok_or(RecoveryWait::NetworkProgress { round });
        }
        if signed_round > consensus.highest_round() + 2 {
            // A restarted peer has forgotten old blocks, so only the history itself can show that an
            // old disk is stale. A reported round may be a proposal that was lost, but not its parents.
            return Err(RecoveryWait::History { round: signed_round - 2 });
        } else if let Some(validator) = self.find_expected_peer(is_connected)
            && now < quorum_at + ANSWER_TIMEOUT
        {
            return Err(RecoveryWait::Answer { validator: self.epoch.get_id(validator) });
        }
        Ok(self.known_round)
    }

    /// Returns an upper bound on the rounds that the validator signed or accepted before this start.
    ///
    /// A round r block takes a quorum of round r - 1 blocks, so in every quorum of answers a correct
    /// validator reports at least r - 1. Taking the lowest quorum discards inflated reports.
    fn bound_signed_round(&self) -> Result<Round, RecoveryWait> {
        let committee = self.epoch.committee();
        let informed = self.iter_reports().filter(|&(_, state, _)| state != DiskState::Lost);
        let mut rounds: Vec<_> = informed.map(|(validator, _, round)| (round, validator)).collect();
        if let Some(round) = committee.find_threshold(&mut rounds, Committee::is_quorum) {
            return Ok(round.saturating_add(1).max(self.known_round));
        }
        let (lost_stake, total_stake) = (self.sum_stake(DiskState::Lost), committee.total_stake());
        let answered_stake =
            self.sum_stake(DiskState::Unconfirmed) + self.sum_stake(DiskState::Confirmed);
        Err(match committee.is_quorum(total_stake - lost_stake) {
            true => RecoveryWait::Quorum { answered_stake, total_stake },
            false => RecoveryWait::Operator { lost_stake, total_stake },
        })
    }

    /// Returns a peer whose answer is worth a delay: a connected one, or any if the validators that
    /// have answered may all have started from backups.
    fn find_expected_peer(
        &self,
        is_connected: impl Fn(ValidatorIndex) -> bool,
    ) -> Option<ValidatorIndex> {
        let committee = self.epoch.committee();
        let is_network_running = committee.exceeds_one_third(self.sum_stake(DiskState::Confirmed));
        self.iter_unanswered().find(|&peer| !is_network_running || is_connected(peer))
    }

    fn iter_unanswered(&self) -> impl Iterator<Item = ValidatorIndex> {
        let validators = self.epoch.committee().iter_validators();
        validators.filter(|peer| self.needs_answer(*peer) && !self.answers.contains_key(peer))
    }

    /// Iterates over this validator and those that have answered, with their reported rounds.
    fn iter_reports(&self) -> impl Iterator<Item = (ValidatorIndex, DiskState, Round)> {
        let peers =
            self.answers.iter().map(|(&peer, answer)| (peer, answer.disk_state, answer.round));
        peers.chain([(self.own_index, self.disk_state, Round(0))])
    }

    fn sum_stake(&self, disk_state: DiskState) -> Stake {
        let matching = self.iter_reports().filter(|&(_, state, _)| state == disk_state);
        matching.map(|(validator, ..)| self.epoch.committee().get_stake(validator)).sum()
    }
}
