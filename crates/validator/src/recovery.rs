//! Decides, at every start, from which round the validator may sign blocks.
//!
//! A disk cannot show that it is stale, so the validator asks its peers. No timeout ends the wait
//! of a validator that knows its disk to be lost. `docs/recovery.md` has the safety argument.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_consensus::{Block, BlockRef, Consensus, get_securing_distance};
use proofledger_types::api::RecoveryWait;
use proofledger_types::{
    CommitIndex, Committee, Epoch, EpochIndex, Round, Stake, ValidatorId, ValidatorIndex,
};
use tracing::{info, warn};

use crate::replication::get_promise_horizon;
use crate::streams::get_max_due_distance;
use crate::{DiskState, RecoveryAnswer};

/// How long a disk that a quorum has not contradicted is still checked against the other peers.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// An unanswered query is repeated at this interval.
const QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// The same for a peer that has reported a confirmed disk. Its answers rarely change.
const REFRESH_INTERVAL: Duration = Duration::from_secs(30);
const WAIT_LOG_INTERVAL: Duration = Duration::from_secs(5);

/// The operators' decision to continue from the surviving state, made with `proofledger recover`.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryPlan {
    /// The validators whose state is given up. Every other validator must answer.
    pub excluded_validators: BTreeSet<ValidatorId>,
    /// Earlier releases do not store it, so it is encoded apart.
    #[borsh(skip)]
    pub check: Option<PlanCheck>,
}

/// The state in which a validator with a plan was found to hold every surviving block. It then only
/// awaits the cutoff, and its disk is as good as an intact one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PlanCheck {
    epoch: EpochIndex,
    own_round: Round,
    commit_time_ms: u64,
}

/// Why rounds may never resume from a surviving state.
#[derive(Debug, thiserror::Error)]
pub enum RecoveryObstacle {
    #[error("it lacks fragments that commit {0} or a later one orders")]
    MissingFragments(CommitIndex),
    #[error("the handover to epoch {0} is known, but it lacks the commits before that")]
    UnreachedHandover(EpochIndex),
    #[error("it holds the round {round} block of validator {author}, but not its parents")]
    OrphanBlock { author: ValidatorIndex, round: Round },
}

pub(crate) struct Recovery {
    epoch: Arc<Epoch>,
    own_index: ValidatorIndex,
    disk_state: DiskState,
    plan: Option<RecoveryPlan>,
    /// This process has ended a recovery under a plan, which gave up all other own blocks.
    has_completed_plan: bool,
    /// A running quorum has ended a plan with a `check`, which is stored until the recovery ends.
    has_dropped_plan: bool,
    /// The plan has changed since [`Self::take_changed_plan`].
    is_plan_changed: bool,
    /// The highest round that the disk or a peer shows to be signed, or the signing floor.
    /// It leaves out `proposals`.
    known_round: Round,
    /// While a plan awaits a cutoff, the last round of an own block that a participant has accepted.
    surviving_round: Option<Round>,
    /// The blocks that this process has signed in its last [`get_horizon`] rounds.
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

/// Returns for how many rounds after an own block later ones must keep its promises to forward,
/// and descend from it for the sake of secured blocks.
fn get_horizon(epoch: &Epoch) -> u64 {
    get_promise_horizon(epoch).max(get_securing_distance(epoch))
}

impl Recovery {
    pub fn new(epoch: Arc<Epoch>, own_index: ValidatorIndex, now: Duration) -> Self {
        Self {
            own_index,
            disk_state: DiskState::Unconfirmed,
            plan: None,
            has_completed_plan: false,
            has_dropped_plan: false,
            is_plan_changed: false,
            known_round: epoch.descriptor().first_round - 1,
            surviving_round: None,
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
        (self.disk_state, self.plan) = (previous.disk_state, previous.plan);
        self.has_dropped_plan = previous.has_dropped_plan;
    }

    /// `signing_floor` is the stored one.
    pub fn restore_disk_state(
        &mut self,
        consensus: &Consensus,
        signing_floor: Option<Round>,
        plan: Option<RecoveryPlan>,
    ) {
        if signing_floor.is_none() && plan.is_none() {
            warn!("the data directory is empty or stale; no block is signed until recovery ends");
            self.disk_state = DiskState::Lost;
        }
        // Under a plan, the stored floor is that of the validator whose directory was copied.
        let signing_floor = signing_floor.filter(|_| plan.is_none());
        // Own blocks below the horizon may have been pruned, and bind no later block.
        let pruned_round =
            consensus.commit_state().leader_round().saturating_sub(get_horizon(&self.epoch));
        let logged_round = consensus.own_round().max(pruned_round);
        self.known_round = logged_round.max(signing_floor.unwrap_or(Round(0)));
        self.plan = plan;
    }

    /// Returns the peers for which a query is due, if they still need one, once per `QUERY_INTERVAL`.
    pub fn take_due_queries(&mut self, now: Duration) -> Option<Vec<ValidatorIndex>> {
        if now < self.next_query_at {
            return None;
        }
        self.next_query_at = now + QUERY_INTERVAL;
        let is_refresh = now >= self.next_refresh_at;
        if is_refresh {
            self.next_refresh_at = now + REFRESH_INTERVAL;
        }
        let peers = self.epoch.committee().iter_validators();
        Some(peers.filter(|&peer| is_refresh || !self.is_peer_confirmed(peer)).collect())
    }

    /// Returns whether the validator must not sign blocks or make promises.
    pub fn is_active(&self) -> bool {
        self.disk_state != DiskState::Confirmed
    }

    pub fn has_completed_plan(&self) -> bool {
        self.has_completed_plan
    }

    pub fn disk_state(&self) -> DiskState {
        self.disk_state
    }

    pub fn wait(&self) -> Option<RecoveryWait> {
        self.wait
    }

    pub fn is_excluded(&self, peer: ValidatorIndex) -> bool {
        let id = self.epoch.get_member(peer).id;
        self.plan.as_ref().is_some_and(|plan| plan.excluded_validators.contains(&id))
    }

    /// Returns the peers that must agree on a cutoff.
    pub fn list_participants(&self) -> Vec<ValidatorIndex> {
        self.epoch.committee().iter_validators().filter(|&peer| self.needs_answer(peer)).collect()
    }

    /// Call it before [`Self::poll_signing_floor`], with the reports that the cutoff is polled with.
    pub fn set_surviving_round(&mut self, round: Option<Round>) {
        self.surviving_round = round;
    }

    /// Limits the `round` of an own block to those that the pending cutoff keeps. The parents of a later
    /// one may be lost, so a wait for it would never end.
    fn limit_to_surviving_round(&self, round: Round) -> Round {
        self.surviving_round.filter(|_| self.needs_cutoff()).map_or(round, |last| round.min(last))
    }

    pub fn needs_answer(&self, peer: ValidatorIndex) -> bool {
        // A peer can finish its own recovery, or find its own disk stale.
        let is_settled = !self.is_active() && self.answers.contains_key(&peer);
        peer != self.own_index && !self.is_excluded(peer) && !is_settled
    }

    pub fn is_peer_lost(&self, peer: ValidatorIndex) -> bool {
        self.answers.get(&peer).is_some_and(|answer| answer.disk_state == DiskState::Lost)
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
        let answer = RecoveryAnswer { latest_block: None, fragments: Vec::new(), ..answer };
        self.answers.insert(peer, answer);
    }

    pub fn record_proposal(&mut self, proposal: BlockRef) {
        let horizon = get_horizon(&self.epoch);
        self.proposals.retain(|earlier| earlier.round + horizon >= proposal.round);
        self.proposals.push_back(proposal);
    }

    /// Returns whether `block` is an own block that the disk lacks and that still binds later ones.
    pub fn is_forgotten(&self, block: &Block) -> bool {
        let proposed_round = self.proposals.back().map_or(Round(0), |proposal| proposal.round);
        block.author() == self.own_index
            && !self.has_completed_plan
            && block.round() > self.known_round
            && block.round() >= proposed_round.saturating_sub(get_horizon(&self.epoch))
            && !self.proposals.contains(&block.reference())
            && block.verify(&self.epoch).is_ok()
    }

    /// Notes an own block that this process did not sign. Returns true when it is the first
    /// evidence of a stale disk.
    pub fn observe_own_round(&mut self, round: Round) -> bool {
        let is_first_evidence =
            round > self.known_round && self.disk_state != DiskState::Lost && self.plan.is_none();
        if is_first_evidence {
            warn!(
                disk_round = self.known_round.0,
                signed_round = round.0,
                "the data directory is stale"
            );
            self.disk_state = DiskState::Lost;
        }
        let surviving_round = self.limit_to_surviving_round(round);
        if let Some(plan) = &mut self.plan {
            plan.check.take_if(|check| surviving_round > check.own_round);
        }
        self.known_round = self.known_round.max(round);
        is_first_evidence
    }

    /// Ends an active recovery if that is safe, and returns the round above which to sign.
    /// `settled_round` is that of the last evaluated commit, and `incomplete_index` the first commit
    /// that waits for fragments. `poll_cutoff` fails until the given peers have agreed on a cutoff
    /// after the given commit time.
    pub fn poll_signing_floor(
        &mut self,
        now: Duration,
        consensus: &Consensus,
        settled_round: Round,
        incomplete_index: Option<CommitIndex>,
        is_connected: impl Fn(ValidatorIndex) -> bool,
        poll_cutoff: impl FnOnce(&[ValidatorIndex], u64) -> Result<(), RecoveryWait>,
    ) -> Option<Round> {
        let mut outcome =
            self.find_signing_floor(now, consensus, settled_round, incomplete_index, is_connected);
        if let Ok(floor) = outcome
            && self.needs_cutoff()
        {
            let participants = self.list_participants();
            let plan = self.plan.as_mut().expect("needs_cutoff implies a plan");
            self.is_plan_changed |= plan.check.is_none();
            let check = plan.check.get_or_insert(PlanCheck {
                epoch: self.epoch.index(),
                own_round: floor,
                commit_time_ms: consensus.commit_state().time_ms(),
            });
            outcome = poll_cutoff(&participants, check.commit_time_ms).and(outcome);
            // The cutoff must have abandoned every later own block in a round that may be signed again.
            let (round, leader_round) =
                (consensus.own_round(), consensus.commit_state().leader_round());
            if floor < self.known_round && round > floor && round >= leader_round {
                outcome = outcome.and(Err(RecoveryWait::History { round }));
            }
        }
        self.wait = outcome.err();
        match outcome {
            Ok(signing_floor) => {
                info!(signing_floor = signing_floor.0, "recovery is complete");
                self.has_completed_plan = self.plan.is_some();
                (self.disk_state, self.plan) = (DiskState::Confirmed, None);
                self.has_dropped_plan = false;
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

    /// Returns whether the validator follows a plan that ends with the agreement on a cutoff.
    pub fn needs_cutoff(&self) -> bool {
        self.plan.is_some() && self.epoch.config().has_recovery_cutoffs
    }

    pub fn is_plan_checked(&self) -> bool {
        self.plan.as_ref().is_some_and(|plan| plan.check.is_some())
    }

    /// Returns the plan if it must be stored again.
    pub fn take_changed_plan(&mut self) -> Option<RecoveryPlan> {
        std::mem::take(&mut self.is_plan_changed).then(|| self.plan.clone())?
    }

    /// Returns whether the stored signing floor is missing, or is that of a copied directory.
    pub fn needs_stored_floor(&self) -> bool {
        self.is_disk_lost() || self.has_dropped_plan
    }

    /// Forgets the round of an own block that a new cutoff abandons. The answers bound all others.
    pub fn forget_abandoned_rounds(&mut self, consensus: &Consensus) {
        if self.disk_state == DiskState::Lost {
            self.known_round = self.known_round.min(consensus.own_round());
        }
    }

    /// Returns whether the validator lacks its own current disk, with or without a plan.
    pub fn is_disk_lost(&self) -> bool {
        self.disk_state == DiskState::Lost || self.plan.is_some()
    }

    fn find_signing_floor(
        &mut self,
        now: Duration,
        consensus: &Consensus,
        settled_round: Round,
        incomplete_index: Option<CommitIndex>,
        is_connected: impl Fn(ValidatorIndex) -> bool,
    ) -> Result<Round, RecoveryWait> {
        if self.epoch.committee().is_quorum(self.sum_stake(DiskState::Confirmed))
            && let Some(plan) = self.plan.take()
        {
            self.has_dropped_plan = plan.check.is_some_and(|check| {
                check.epoch == self.epoch.index() && consensus.own_round() <= check.own_round
            });
            if self.has_dropped_plan {
                info!("a quorum has resumed, so the imported data counts as an intact disk");
            } else {
                info!("a quorum is running, so the recovery plan is not needed");
                self.disk_state = DiskState::Lost;
            }
        }
        let signed_round = self.bound_signed_round()?;
        let quorum_at = *self.quorum_at.get_or_insert(now);
        if self.disk_state == DiskState::Lost {
            let round = signed_round.saturating_add(get_horizon(&self.epoch));
            // If the epoch closed below `signed_round`, the forgotten blocks may be of the next one.
            let has_passed =
                consensus.highest_round() > round && consensus.commit_limit() >= signed_round;
            if self.epoch.config().uses_streams {
                // The validator must not clear a round that it may have promised to hold back.
                let due_round = signed_round.saturating_add(get_max_due_distance(&self.epoch));
                if settled_round < due_round {
                    return Err(RecoveryWait::NetworkProgress { round: due_round });
                }
            }
            return has_passed.then_some(round).ok_or(RecoveryWait::NetworkProgress { round });
        }
        if self.plan.is_some() {
            self.check_newest_state(consensus)?;
            if let Some(commit_index) = incomplete_index {
                return Err(RecoveryWait::Fragments { commit_index });
            }
        } else if signed_round > consensus.highest_round() + 2 {
            // A restarted peer has forgotten old blocks, so only the history itself can show that an
            // old disk is stale. A reported round may be a proposal that was lost, but not its parents.
            return Err(RecoveryWait::History { round: signed_round - 2 });
        } else if let Some(validator) = self.find_expected_peer(is_connected)
            && now < quorum_at + ANSWER_TIMEOUT
        {
            return Err(RecoveryWait::Answer { validator });
        }
        Ok(self.limit_to_surviving_round(self.known_round))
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

    /// Fails unless this validator holds every surviving own block, commit and round.
    fn check_newest_state(&self, consensus: &Consensus) -> Result<(), RecoveryWait> {
        if let Some(validator) = self.iter_unanswered().next() {
            return Err(RecoveryWait::Answer { validator });
        }
        let state = consensus.commit_state();
        let newer =
            self.answers.iter().filter(|&(_, &RecoveryAnswer { round, commit_index, .. })| {
                commit_index > state.index() || round > consensus.highest_round() + 1
            });
        let newest = newer.max_by_key(|(_, answer)| (answer.commit_index, answer.round));
        if let Some((&validator, &RecoveryAnswer { commit_index, .. })) = newest {
            return Err(RecoveryWait::NewerState { validator, commit_index });
        }
        // Consensus proposes nothing within the securing distance of an unaccepted own block.
        let expired_round = state.leader_round().saturating_sub(get_securing_distance(&self.epoch));
        let held_round = consensus.get_accepted_round(self.own_index).max(expired_round);
        match self.limit_to_surviving_round(self.known_round) {
            round if round > held_round => Err(RecoveryWait::History { round }),
            _ => Ok(()),
        }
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
