//! A validator's part in one epoch: everything that it signs, and the state that keeps those
//! signatures consistent. That is its blocks and their pace, its mempool and fragments, its promises
//! as a witness, and its signing floor.
//!
//! It reads the chain from the [`Follower`], and sends and logs through it.

mod candidates;
mod lag;
mod pacing;
mod pause;
mod proposal;
mod recovery;
mod streams;
mod upgrade_support;
mod vote_outbox;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::Block;
use proofledger_types::api::{NodePhase, RecoveryWait};
use proofledger_types::{
    Digest, Epoch, EpochIndex, Fragment, QueueDelay, Round, ValidatorId, ValidatorIndex, Vote,
};
use tracing::info;

pub(crate) use self::vote_outbox::VoteOutbox;
use crate::follower::{Follower, FragmentCache};
use crate::mempool::Mempool;
use crate::outage_detector::OutageDetector;
use crate::recovery::Recovery;
use crate::streams::{Attestations, EvaluatedPayload, Sender, Witness};
use crate::{
    Admission, Batch, BatchOutcome, Config, DiskState, Evaluator, EvaluatorReport, FatalError,
    Store,
};
use lag::{LagDetector, LagSample};
use pacing::Pacing;
use streams::StreamClock;
use upgrade_support::StopDetector;

/// Every [`ValidatorIndex`] in it is one of `epoch`.
pub(crate) struct Proposer<Ticket> {
    config: Config,
    epoch: Arc<Epoch>,
    own_index: ValidatorIndex,
    admission: Admission,
    mempool: Mempool<Ticket>,
    sender: Sender,
    witness: Witness,
    attestations: Attestations,
    outbox: VoteOutbox,
    recovery: Recovery,
    pacing: Pacing,
    /// When votes may be sent outside a block again.
    next_votes_at: Duration,
    stream_clock: StreamClock,
    stop_detector: StopDetector,
    lag: LagDetector,
    /// The validator lags so far that its blocks arrive below the floor.
    is_unordered: bool,
    outage_detector: OutageDetector,
    /// A commit or a check has changed what the open promises require.
    are_promises_due: bool,
    /// Until when each candidate counts as ready.
    ready_candidates: BTreeMap<ValidatorId, Duration>,
}

impl<Ticket> Proposer<Ticket> {
    /// Returns a proposer for the epoch of `follower`, without peers or promises, whose disk is
    /// unconfirmed.
    fn new(
        config: Config,
        follower: &Follower,
        admission: Admission,
        mempool: Mempool<Ticket>,
        outbox: VoteOutbox,
        now: Duration,
    ) -> Self {
        let (epoch, own_index) = (follower.epoch().clone(), get_member_index(follower));
        Self {
            own_index,
            admission,
            mempool,
            sender: Sender::new(epoch.clone(), own_index, config.batching),
            witness: Witness::new(epoch.clone(), own_index, config.keys.signing_key.clone()),
            attestations: Attestations::new(epoch.clone(), own_index),
            outbox,
            recovery: Recovery::new(epoch.clone(), own_index, now),
            pacing: Pacing::new(config.leader_timeout),
            next_votes_at: now,
            stream_clock: StreamClock::default(),
            stop_detector: StopDetector::default(),
            lag: LagDetector::default(),
            is_unordered: false,
            outage_detector: OutageDetector::default(),
            are_promises_due: true,
            ready_candidates: BTreeMap::new(),
            config,
            epoch,
        }
    }

    /// Takes back the signing floor and the promises that `store` holds. `follower` has just been
    /// restored from it, and is still in step with `evaluator`.
    pub fn restore(
        config: Config,
        follower: &Follower,
        evaluator: &Evaluator,
        outbox: VoteOutbox,
        store: &impl Store,
        now: Duration,
    ) -> Result<Self, FatalError> {
        let (epoch, ledger) = (follower.epoch().clone(), evaluator.ledger());
        let own_index = get_member_index(follower);
        let admission =
            Admission::new(epoch.clone(), config.keys.signing_key.clone(), ledger.clone());
        let mempool = Mempool::new(epoch.clone(), own_index, ledger.clone());
        let mut proposer = Self::new(config, follower, admission, mempool, outbox, now);
        proposer.witness.handle_evaluated(&EvaluatedPayload {
            leader_round: evaluator.commit_state().leader_round(),
            settled_round: follower.order().settled_round(),
            ..EvaluatedPayload::default()
        });
        proposer.outage_detector = OutageDetector::new(store.read_outage_history()?);
        let mut signing_floor = store.read_signing_floor()?;
        if store.get_log_epoch() == epoch.index() {
            proposer.witness.restore_fragments(follower.order(), store)?;
        } else {
            signing_floor = signing_floor.and(Some(Round(0)));
        }
        proposer.recovery.restore_disk_state(follower.consensus(), signing_floor);
        Ok(proposer)
    }

    /// Returns the proposer for the epoch that `follower` has just entered. Only what is named here
    /// outlives an epoch, and none of that refers to another validator.
    pub fn enter_epoch(mut self, follower: &Follower, now: Duration) -> Self {
        self.mempool.start_epoch(follower.epoch().clone(), get_member_index(follower));
        self.pacing.restart_rounds(follower.consensus().commit_state().leader_round());
        let mut next = Self {
            pacing: self.pacing,
            stream_clock: self.stream_clock,
            lag: self.lag,
            is_unordered: self.is_unordered,
            outage_detector: self.outage_detector,
            are_promises_due: self.are_promises_due,
            ..Self::new(self.config, follower, self.admission, self.mempool, self.outbox, now)
        };
        next.recovery.inherit_disk_state(self.recovery);
        next.connect_peers(follower);
        next
    }

    fn connect_peers(&mut self, follower: &Follower) {
        for peer in follower.epoch().committee().iter_validators() {
            if peer != self.own_index && follower.is_connected(peer) {
                self.set_connected(peer, true);
            }
        }
    }

    pub fn epoch_index(&self) -> EpochIndex {
        self.epoch.index()
    }

    pub fn get_input_interval(&self) -> Duration {
        self.sender.get_input_interval()
    }

    pub fn admission(&self) -> &Admission {
        &self.admission
    }

    /// Signs what is due, and returns whether the recovery of the signing floor has just ended.
    /// `phase` is the one that clients see.
    pub fn advance(
        &mut self,
        follower: &mut Follower,
        now: Duration,
        unix_time_ms: u64,
        phase: NodePhase,
    ) -> bool {
        // Ended promises let the block clear later rounds, and forwarded evidence enters the mempool.
        self.advance_promises(follower, now);
        let has_recovered = self.advance_recovery(follower, now);
        if let Some(round) = self.get_due_round(follower, now) {
            self.propose_block(follower, now, unix_time_ms, round, phase);
        }
        self.send_overdue_votes(follower, now);
        self.advance_streams(follower, now);
        has_recovered
    }

    pub fn get_next_timeout(&self, now: Duration) -> Duration {
        let tick_at = self.stream_clock.next_tick_at;
        self.pacing.get_next_timeout(now).map_or(tick_at, |timeout| timeout.min(tick_at))
    }

    pub fn set_connected(&mut self, peer: ValidatorIndex, is_connected: bool) {
        self.sender.set_connected(peer, is_connected);
        if is_connected {
            self.witness.reset_connection(peer);
        } else {
            self.witness.close_connection(peer);
        }
    }

    /// Sends `peer` what it may have missed.
    pub fn send_initial_messages(&mut self, follower: &mut Follower, peer: ValidatorIndex) {
        self.send_recovery_query(follower, peer);
        self.witness.repeat_limit(peer);
    }

    /// Queues `batch` if `phase` admits it, and returns `ticket` if its client is refused.
    ///
    /// Without a connected quorum, or while no own block is ordered, evidence is kept, but its client
    /// is sent to other validators.
    pub fn handle_batch(
        &mut self,
        follower: &Follower,
        now: Duration,
        phase: NodePhase,
        batch: Batch,
        ticket: Ticket,
    ) -> Option<Ticket> {
        let is_ready = phase == NodePhase::Ready;
        let mut ticket = Some(ticket);
        if is_ready || batch.is_evidence && phase.admits_evidence() {
            let can_order = (is_ready || follower.has_connected_quorum())
                && !(self.is_unordered && batch.is_evidence);
            let waiting_ticket = ticket.take_if(|_| can_order);
            self.sender.observe_queue(now, &self.mempool);
            self.mempool.add_batch(now, follower.consensus().own_round(), batch, waiting_ticket);
        }
        ticket
    }

    pub fn poll_outcome(&mut self) -> Option<(Ticket, BatchOutcome)> {
        self.mempool.poll_outcome()
    }

    /// Answers every waiting client, because this validator orders nothing more.
    pub fn release_clients(&mut self) {
        self.mempool.release_clients();
    }

    /// Takes an accepted block, after its parents.
    pub fn handle_block(&mut self, block: &Block) {
        self.attestations.handle_block(block);
    }

    pub fn handle_evaluated(&mut self, evaluated: &EvaluatedPayload) {
        self.witness.handle_evaluated(evaluated);
        self.sender.handle_evaluated(evaluated, &mut self.mempool);
        self.are_promises_due = true;
    }

    /// Takes the reports about votes, certificates and its own checks.
    pub fn handle_report(&mut self, follower: &mut Follower, report: EvaluatorReport) {
        match report {
            EvaluatorReport::PromisesChecked(results) => {
                self.witness.promises.handle_checked(results);
                self.are_promises_due = true;
            }
            EvaluatorReport::SignaturesChecked(results) => {
                self.attestations.handle_checked(results);
            }
            report => {
                let is_vote = matches!(report, EvaluatorReport::Voted { .. });
                let sync_number = if is_vote { follower.request_sync() } else { 0 };
                self.outbox.handle_report(&report, sync_number, self.epoch.limits());
            }
        }
    }

    /// Returns the vote to broadcast once the epoch has closed, unless its checkpoint is certified.
    pub fn get_closing_vote(&self) -> Option<Vote> {
        self.outbox.get_newest_uncertified_vote()
    }

    pub fn get_recovery_wait(&self) -> Option<RecoveryWait> {
        self.recovery.wait()
    }

    /// Returns the `queue_delay` for the next own block.
    pub fn get_queue_delay(&self) -> QueueDelay {
        self.mempool.queue_delay()
    }

    pub fn get_uplink_delay(&self, now: Duration) -> Duration {
        self.sender.get_uplink_delay(now)
    }

    pub fn get_promise_delay(&self, now: Duration) -> QueueDelay {
        self.sender.get_promise_delay(now)
    }

    /// Returns the phase of a validator that has caught up and is connected to a quorum.
    pub fn get_phase(&self, now: Duration) -> NodePhase {
        match self.recovery.disk_state() {
            _ if self.recovery.is_disk_lost() => NodePhase::Recovering,
            DiskState::Unconfirmed | DiskState::Lost => NodePhase::Starting,
            _ if self.pacing.is_stalled(now, self.epoch.parameters()) => NodePhase::Isolated,
            DiskState::Confirmed => NodePhase::Ready,
        }
    }

    /// Returns the standing queue of the uplink, while own fragments measure it. A validator that
    /// `is_starved` has no spare capacity while it is a witness, even if its own clients have left.
    pub fn get_uplink_queue_delay(&self, now: Duration, is_starved: bool) -> Option<Duration> {
        let queue_delay = self.sender.get_uplink_queue_delay(now);
        let is_in_use = queue_delay.is_some() || self.witness.promises.has_open_promises();
        if is_starved && is_in_use { Some(Duration::MAX) } else { queue_delay }
    }

    pub fn is_lagging(&self) -> bool {
        self.lag.is_lagging()
    }

    /// Samples how late the own blocks are committed.
    pub fn update_lag(&mut self, follower: &Follower, now: Duration) {
        let state = follower.consensus().commit_state();
        let sample = LagSample {
            own_round: follower.consensus().own_round(),
            committed_round: state.get_committed_round(self.own_index),
            leader_round: state.leader_round(),
            epoch_first_round: self.epoch.descriptor().first_round,
            round_duration: self.pacing.round_duration(),
            oldest_admitted_round: self.mempool.get_oldest_admitted_round(),
            expects_refusal: self.witness.promises.expects_own_refusal(),
            // The first rounds of a chain follow no absence.
            is_absent: state.index() > 0
                && (follower.is_behind() || self.pacing.is_stalled(now, self.epoch.parameters())),
        };
        let was_lagging = self.lag.is_lagging();
        let is_lagging = self.lag.observe_sample(now, sample);
        if is_lagging != was_lagging {
            info!(is_lagging, "the lag behind the peers changed");
        }
        let is_unordered =
            is_lagging && sample.count_lag_rounds() > self.epoch.parameters().gc_depth;
        if is_unordered && !self.is_unordered {
            self.mempool.refuse_evidence_clients();
        }
        self.is_unordered = is_unordered;
    }
}

impl<Ticket> FragmentCache for Option<Proposer<Ticket>> {
    fn get_fragment(&self, digest: &Digest) -> Option<&Arc<Fragment>> {
        self.as_ref()?.witness.get_fragment(digest)
    }

    fn is_verified(&self, fragment: &Fragment) -> bool {
        self.as_ref().is_some_and(|proposer| proposer.attestations.is_verified(fragment))
    }
}

fn get_member_index(follower: &Follower) -> ValidatorIndex {
    follower.own_index().expect("only a member has a proposer")
}
