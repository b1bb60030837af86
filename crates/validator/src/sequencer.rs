//! Drives a [`Follower`] and, on a validator, a [`Proposer`].
//!
//! The follower learns the order of commits, and needs no key. The proposer takes part in deciding
//! that order. It calls the follower, but the follower never calls it. This module passes each
//! input to its owner, and fixes the order of their steps.

mod peer_messages;
mod standby;
mod status;

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::slice::from_ref;
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::api::{Membership, NodePhase, Rejection};
use proofledger_types::{
    CheckpointIndex, Epoch, EquivocationEvidence, Handover, Member, ProviderId, QueueDelay,
    ValidatorId,
};

pub(crate) use self::standby::Standby;
use crate::follower::{Follower, MAX_HANDOVER_COUNT};
use crate::proposer::Proposer;
use crate::streams::get_tick_interval;
use crate::{
    Admission, ArchiveCommand, Batch, BatchOutcome, CatchUpRequest, EvaluatorInput,
    EvaluatorReport, FatalError, LogCommand, PeerEnvelope,
};

/// An action for the host. `Ticket` is the host's handle for a waiting client.
#[derive(Debug)]
pub enum Effect<Ticket> {
    Send {
        to: ValidatorId,
        envelope: PeerEnvelope,
    },
    /// Send to every connected peer.
    Broadcast(PeerEnvelope),
    Log(LogCommand),
    Archive(ArchiveCommand),
    Evaluate(EvaluatorInput),
    /// Send `peer` the result of [`crate::serve_request`].
    Serve {
        peer: ValidatorId,
        request: CatchUpRequest,
    },
    Resolve(Ticket, BatchOutcome),
    /// Every later effect belongs to this epoch. Only [`Sequencer::advance`] causes it.
    StartEpoch(Arc<Epoch>),
    /// End the process.
    Stop(FatalError),
}

impl Effect<Infallible> {
    /// Converts an effect of the follower, which has no clients.
    fn widen_ticket<Ticket>(self) -> Effect<Ticket> {
        match self {
            Self::Send { to, envelope } => Effect::Send { to, envelope },
            Self::Broadcast(envelope) => Effect::Broadcast(envelope),
            Self::Log(command) => Effect::Log(command),
            Self::Archive(command) => Effect::Archive(command),
            Self::Evaluate(input) => Effect::Evaluate(input),
            Self::Serve { peer, request } => Effect::Serve { peer, request },
            Self::StartEpoch(epoch) => Effect::StartEpoch(epoch),
            Self::Stop(error) => Effect::Stop(error),
        }
    }
}

/// The ordering part of a node. Every `now` is monotonic time.
pub struct Sequencer<Ticket> {
    follower: Follower,
    /// It is of the follower's epoch. A node outside the committee has none.
    proposer: Option<Proposer<Ticket>>,
    /// Present instead of `proposer` on a node with keys.
    standby: Option<Standby>,
    membership: Membership,
    /// The last certified checkpoint, and when the node first saw it.
    last_certificate: (CheckpointIndex, Duration),
    phase: NodePhase,
    /// How far the log or the evaluator is behind, if that is as much as a saturated queue.
    stall_delay: QueueDelay,
    promise_delay: QueueDelay,
    /// The real or virtual queue of the own uplink, up to just below saturation.
    uplink_delay: QueueDelay,
    /// The refusals of clients, and the follower's effects that precede them.
    effects: VecDeque<Effect<Ticket>>,
}

impl<Ticket> Sequencer<Ticket> {
    pub(crate) fn new(
        follower: Follower,
        proposer: Option<Proposer<Ticket>>,
        standby: Option<Standby>,
    ) -> Self {
        let mut sequencer = Self {
            follower,
            proposer,
            standby,
            membership: Membership::default(),
            last_certificate: Default::default(),
            phase: NodePhase::Starting,
            stall_delay: QueueDelay::default(),
            promise_delay: QueueDelay::default(),
            uplink_delay: QueueDelay::default(),
            effects: VecDeque::new(),
        };
        sequencer.membership = sequencer.find_membership();
        sequencer
    }

    /// The epoch of the DAG. The chain may already know a later one.
    pub fn epoch(&self) -> &Arc<Epoch> {
        self.follower.epoch()
    }

    /// Returns `None` on a node without keys, which admits no submission.
    pub fn admission(&self) -> Option<&Admission> {
        let standby = self.standby.as_ref().map(|standby| &standby.admission);
        self.proposer.as_ref().map(Proposer::admission).or(standby)
    }

    /// Iterates over the nodes with which the host should keep a connection, and this one.
    pub fn iter_peers(&self) -> impl Iterator<Item = &Member> {
        self.follower.iter_peers().filter(|_| self.membership != Membership::Left)
    }

    /// Returns the first proof of equivocation against each validator that this process has seen.
    pub fn equivocations(&self) -> &BTreeMap<ValidatorId, EquivocationEvidence> {
        self.follower.equivocations()
    }

    /// Takes unverified handovers that the host has read from a file or fetched over HTTP. A node
    /// that lacks them may know no member of the current committee.
    pub fn add_handovers(&mut self, now: Duration, handovers: &[Handover]) {
        let known = self.follower.chain().iter_handovers().zip(handovers);
        let known_count = known
            .take_while(|(known, it)| known.certified.checkpoint == it.certified.checkpoint)
            .count();
        for page in handovers[known_count..].chunks(MAX_HANDOVER_COUNT) {
            self.handle_handovers(now, None, page);
        }
    }

    /// Takes a checkpoint of the latest known history whose certificate the host has verified. The peers
    /// refuse a validator that has left, which learns only this way that it is no longer needed.
    pub fn report_certified_index(&mut self, index: CheckpointIndex) {
        self.follower.report_certified_index(index);
    }

    /// States, before any other input, that the validator has applied a manifest of `generation` to
    /// some directory. It then takes part in no lower generation.
    ///
    /// # Errors
    /// [`FatalError::MissedRestart`] if the store holds the data of a lower one, as a backup does.
    pub fn require_generation(&mut self, generation: u32) -> Result<(), FatalError> {
        self.follower.require_generation(generation)
    }

    /// Returns the generation of the applied manifest, or else of the latest known epoch.
    pub fn get_generation(&self) -> u32 {
        self.follower.get_own_generation()
    }

    /// States, before any message or [`Self::advance`], that the store is stale. The validator then
    /// recovers as after a lost disk, even if it restarts meanwhile.
    pub fn mark_disk_as_lost(&mut self, now: Duration) {
        self.distrust_disk();
        if let Some(standby) = &mut self.standby {
            standby.has_signing_floor = false;
        }
        self.follower.store_signing_floor(now, None);
    }

    /// Like [`Self::mark_disk_as_lost`], but only for this process, because the store may be current.
    pub fn distrust_disk(&mut self) {
        if let Some(proposer) = &mut self.proposer {
            proposer.mark_disk_as_lost();
        }
        if let Some(standby) = &mut self.standby {
            standby.is_distrusted = true;
        }
    }

    /// Queues `batch`. Exactly one [`Effect::Resolve`] will carry `ticket`, unless commits stop.
    pub fn handle_batch(&mut self, now: Duration, batch: Batch, ticket: Ticket) {
        let refused_ticket = match &mut self.proposer {
            Some(proposer) => proposer.handle_batch(&self.follower, now, self.phase, batch, ticket),
            None => Some(ticket),
        };
        if let Some(ticket) = refused_ticket {
            let earlier = std::iter::from_fn(|| self.follower.poll_effect());
            let refusal = Effect::Resolve(ticket, BatchOutcome::Refused(Rejection::NotReady));
            self.effects.extend(earlier.map(Effect::widen_ticket).chain([refusal]));
        }
    }

    pub fn handle_report(&mut self, now: Duration, report: EvaluatorReport) {
        match report {
            EvaluatorReport::Evaluated { index, ignored_blocks, commit_limit, clock } => {
                let evaluated = self.follower.finish_evaluation(
                    now,
                    index,
                    ignored_blocks,
                    commit_limit,
                    clock,
                );
                if let Some(proposer) = &mut self.proposer {
                    proposer.handle_evaluated(&evaluated);
                }
            }
            EvaluatorReport::Snapshot(bytes) => self.follower.set_own_snapshot(bytes),
            EvaluatorReport::Handover(handover) => {
                self.handle_handovers(now, None, from_ref(&handover))
            }
            EvaluatorReport::Proposal(proposal) => self.follower.set_proposal(proposal),
            report => {
                self.follower.record_certificate(&report);
                if let Some(proposer) = &mut self.proposer {
                    proposer.handle_report(&mut self.follower, report);
                }
            }
        }
    }

    /// Records a heartbeat that the host has authenticated as that of `provider`.
    pub fn handle_heartbeat(&mut self, provider: ProviderId, is_stopping: bool) {
        if let Some(proposer) = &mut self.proposer {
            proposer.handle_heartbeat(&self.follower, provider, is_stopping);
        }
    }

    pub fn handle_api_observation(&mut self, observation: crate::ApiObservation) {
        if let Some(proposer) = &mut self.proposer {
            proposer.handle_api_observation(&self.follower, observation);
        }
    }

    /// Reports that the oldest unreported [`LogCommand::Sync`] has completed.
    pub fn handle_log_synced(&mut self, now: Duration) {
        let has_block = self.follower.handle_log_synced(now);
        if let Some(proposer) = self.proposer.as_mut().filter(|_| self.follower.is_live()) {
            proposer.handle_log_synced(&mut self.follower, now, has_block);
        }
    }

    /// Reports that the oldest unreported [`ArchiveCommand::Sync`] has completed.
    pub fn handle_archive_synced(&mut self) {
        self.follower.handle_archive_synced();
    }

    /// Reports the memory of the records that await the archive. Too much pauses the catch-up.
    pub fn set_archive_bytes(&mut self, byte_count: usize) {
        self.follower.set_archive_bytes(byte_count);
    }

    /// Acts on the inputs since the last call. `unix_time_ms` only labels an own block.
    ///
    /// The node first learns, then signs, then syncs. So it signs from its newest state, and one
    /// sync covers all that the call has logged.
    pub fn advance(&mut self, now: Duration, unix_time_ms: u64) {
        let is_tick = match self.follow_chain(now) {
            Ok(is_tick) => is_tick,
            Err(error) => return self.follower.stop_process(error),
        };
        let proposer = self.proposer.as_mut().filter(|_| self.follower.is_live());
        let has_recovered = proposer.is_some_and(|proposer| {
            proposer.advance(&mut self.follower, now, unix_time_ms, self.phase)
        });
        self.follower.start_due_sync(now);
        if has_recovered {
            // Commits that were decided during the recovery must be evaluated before it is ready.
            self.follower.restart_catch_up();
        }
        if is_tick || has_recovered {
            self.follower.finish_tick(now);
            self.update_status(now);
            self.announce_readiness(now);
        }
    }

    /// Runs the follower's steps, and returns whether its periodic checks are due.
    fn follow_chain(&mut self, now: Duration) -> Result<bool, FatalError> {
        // Deferred messages can hold the blocks that decide a commit.
        self.route_deferred_messages(now);
        self.advance_consensus(now);
        // The handover precedes catch-up, whose requests and commits belong to one epoch.
        let closing_vote = self.proposer.as_ref().and_then(Proposer::get_closing_vote);
        self.follower.advance_boundary(now, closing_vote)?;
        self.replace_stale_proposer(now);
        let is_tick = self.follower.start_tick(now);
        if (is_tick || self.follower.has_catch_up_work()) && !self.follower.has_applied_manifest() {
            self.advance_catch_up(now)?;
        }
        // The commits of both consensus and catch-up may lack fragments.
        self.follower.advance_assembler(now, &self.proposer);
        Ok(is_tick)
    }

    /// Reports the time at which [`Self::advance`] has returned. A host with a virtual clock need not.
    pub fn record_advance_end(&mut self, now: Duration) {
        self.follower.record_advance_end(now);
    }

    pub fn poll_effect(&mut self) -> Option<Effect<Ticket>> {
        let outcome = self.proposer.as_mut().and_then(Proposer::poll_outcome);
        (outcome.map(|(ticket, outcome)| Effect::Resolve(ticket, outcome)))
            .or_else(|| self.effects.pop_front())
            .or_else(|| self.follower.poll_effect().map(Effect::widen_ticket))
    }

    /// Returns when to call [`Self::advance`] if no input comes first.
    pub fn get_next_timeout(&self, now: Duration) -> Duration {
        let proposer = self.proposer.as_ref().filter(|_| self.follower.is_live());
        let timeout = proposer.map(|proposer| proposer.get_next_timeout(now));
        timeout.into_iter().fold(self.follower.get_next_timeout(now), Duration::min)
    }

    /// Returns whether the host has recently called [`Self::advance`] late, which shows a lack of CPU.
    pub fn is_starved(&self) -> bool {
        self.follower.is_starved()
    }

    /// Returns for how long the host should collect inputs between two calls of [`Self::advance`].
    /// A starved validator takes the longest interval, whatever its slack.
    pub fn get_input_interval(&self) -> Duration {
        match self.is_starved() {
            true => get_tick_interval(self.epoch()) / 2,
            false => self.proposer.as_ref().map(Proposer::get_input_interval).unwrap_or_default(),
        }
    }

    /// Returns whether consensus messages are being dropped.
    pub fn is_backlog_full(&self) -> bool {
        self.follower.is_backlog_full()
    }

    fn advance_consensus(&mut self, now: Duration) {
        self.follower.advance_consensus(now);
        self.log_consensus_events(now, |_| {});
    }

    /// Logs what consensus has accepted and decided, and passes the size of each block to
    /// `record_block_bytes`.
    fn log_consensus_events(&mut self, now: Duration, mut record_block_bytes: impl FnMut(usize)) {
        self.check_own_blocks(now);
        while let Some(block) = self.follower.log_through_next_block(now, &self.proposer) {
            record_block_bytes(block.encoded_len());
            if let Some(proposer) = &mut self.proposer {
                proposer.handle_block(&block);
            }
        }
        if let Some(proposer) = &mut self.proposer {
            proposer.observe_round(&self.follower, now);
        }
    }

    fn advance_catch_up(&mut self, now: Duration) -> Result<(), FatalError> {
        self.follower.archive_backfill();
        let start_index = self.follower.consensus().commit_state().index();
        while let Some(fetched) = self.follower.apply_fetched(now)? {
            self.replace_stale_proposer(now);
            self.check_own_blocks(now);
            self.follower.log_fetched(now, fetched, &self.proposer);
        }
        if self.follower.consensus().commit_state().index() > start_index {
            self.advance_consensus(now);
        }
        self.follower.send_catch_up_requests(now);
        Ok(())
    }

    /// It must run between a change of the DAG and the logging of that change. An own block from a
    /// peer shows a stale disk, which would look current again if the log held only that block.
    fn check_own_blocks(&mut self, now: Duration) {
        if let Some(proposer) = &mut self.proposer {
            proposer.check_own_blocks(&mut self.follower, now);
        }
    }

    /// `source` is the peer that has sent `handovers`, if any.
    pub(crate) fn handle_handovers(
        &mut self,
        now: Duration,
        source: Option<ValidatorId>,
        handovers: &[Handover],
    ) {
        if self.follower.handle_handovers(now, source, handovers) && self.follower.is_stopping() {
            self.update_phase(now);
            if let Some(proposer) = &mut self.proposer {
                proposer.release_clients();
            }
        }
    }
}
