//! Joins consensus with admission, the log, the evaluator, catch-up and recovery.

mod boundary;
mod catch_up;
mod epoch_core;
mod evaluation;
mod lag;
mod pacing;
mod peer_messages;
mod proposal;
mod recovery;
mod starvation;
mod status;
mod streams;
mod upgrade_support;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::{Block, BlockEnvelope, Consensus, Event};
use proofledger_ledger::split_payload;
use proofledger_types::api::{NodePhase, Rejection};
use proofledger_types::{
    CheckpointIndex, CommitIndex, Epoch, ProtocolConfig, QueueDelay, Round, ValidatorIndex,
};
use tracing::{debug, warn};

use crate::backlog::EvaluationBacklog;
use crate::evaluator::get_earliest_close;
use crate::log_backlog::LogBacklog;
use crate::mempool::Mempool;
use crate::peer_budget::cost;
use crate::replication::PromisedPrefixes;
use crate::startup::Replay;
use crate::streams::{EvaluatedPayload, get_small_sync_bytes};
use crate::vote_outbox::VoteOutbox;
use crate::{
    Admission, ArchiveCommand, Batch, BatchOutcome, BlockVote, CatchUpRequest, CommitSource,
    Config, DeadlineClock, Evaluator, EvaluatorInput, FatalError, LogCommand, PeerEnvelope,
    PeerMessage, Store,
};
use epoch_core::EpochCore;
use pacing::Pacing;
use starvation::StarvationDetector;
use streams::StreamClock;

/// The interval of the checks that no input triggers.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// The evaluation delay at the peak load, with CPU time to spare.
const HEALTHY_EVALUATION_DELAY: Duration = Duration::from_millis(40);
const MAX_INPUT_INTERVAL: Duration = Duration::from_millis(4);
const STARVED_INPUT_INTERVAL: Duration = Duration::from_millis(12);

/// An action for the host. `Ticket` is the host's handle for a waiting client.
#[derive(Debug)]
pub enum Effect<Ticket> {
    Send {
        to: ValidatorIndex,
        envelope: PeerEnvelope,
    },
    /// Send to every other validator.
    Broadcast(PeerEnvelope),
    Log(LogCommand),
    Archive(ArchiveCommand),
    Evaluate(EvaluatorInput),
    /// Send `peer` the result of [`crate::serve_request`].
    Serve {
        peer: ValidatorIndex,
        request: CatchUpRequest,
    },
    Resolve(Ticket, BatchOutcome),
    /// Every [`ValidatorIndex`] in a later effect or call is one of this epoch. Only
    /// [`Sequencer::advance`] causes it.
    StartEpoch(Arc<Epoch>),
    /// End the process.
    Stop(FatalError),
}

/// The ordering part of a validator. Every `now` is monotonic time.
pub struct Sequencer<Ticket> {
    config: Config,
    admission: Admission,
    core: EpochCore,
    mempool: Mempool<Ticket>,
    outbox: VoteOutbox,
    pacing: Pacing,
    lag: lag::LagDetector,
    /// The validator lags so far that its blocks arrive below the floor.
    is_unordered: bool,
    evaluation: EvaluationBacklog,
    deadline_clock: DeadlineClock,
    log: LogBacklog,
    /// How far the log or the evaluator is behind, if that is as much as a saturated queue.
    stall_delay: QueueDelay,
    /// The API's answers do not reach the providers in time.
    is_api_saturated: bool,
    /// After a planned recovery, the time by which clients have polled their statuses.
    status_polls_end: Option<Duration>,
    /// The memory of the records that await the archive.
    archive_bytes: usize,
    /// The log sync of the last installed snapshot. Backfilled records wait for it, because a
    /// restart serves no record after its state.
    snapshot_sync_number: u64,
    /// The last checkpoint that was certified while the validator was ready, or that a sync follows.
    archived_index: CheckpointIndex,
    phase: NodePhase,
    /// The commit whose evaluation ends the catch-up. It is set once the validator is not behind.
    catch_up_target: Option<CommitIndex>,
    next_tick_at: Duration,
    stream_clock: StreamClock,
    starvation: StarvationDetector,
    /// A commit or a check has changed what the open promises require.
    are_promises_due: bool,
    effects: VecDeque<Effect<Ticket>>,
}

impl<Ticket> Sequencer<Ticket> {
    pub(crate) fn new(
        config: Config,
        evaluator: &Evaluator,
        replay: Replay,
        store: &impl Store,
        now: Duration,
    ) -> Result<Self, FatalError> {
        let (epoch, mut state) = (evaluator.epoch(), evaluator.commit_state().clone());
        let leader_round = state.leader_round();
        replay.waiting_commits.iter().for_each(|commit| state.apply_commit(epoch, commit));
        let certified_round =
            (replay.outbox.get_oldest_uncertified_round().unwrap_or(leader_round))
                .saturating_sub(epoch.parameters().checkpoint_interval_rounds);
        // A snapshot can become durable before the log has reached its epoch.
        let is_log_current = store.get_log_epoch() == epoch.index();
        let (mut blocks, mut signing_floor) = (Vec::new(), store.read_signing_floor()?);
        if is_log_current {
            blocks =
                store.read_blocks(Consensus::get_restore_round(epoch, &state, certified_round))?;
        } else {
            signing_floor = signing_floor.and(Some(Round(0)));
        }
        let (own_index, signing_key) =
            (config.find_own_index(epoch)?, config.keys.signing_key.clone());
        let admission =
            Admission::new(epoch.clone(), own_index, signing_key, evaluator.ledger().clone());
        let mut core = EpochCore::new(&config, epoch.clone(), state, blocks, now)?;
        core.order = evaluator.payload_order().clone();
        core.consensus.set_commit_limit(evaluator.get_commit_limit());
        core.cutoffs.restore_adopted(store.read_cutoffs()?, &mut core.consensus);
        core.recovery.restore_disk_state(
            &core.consensus,
            signing_floor,
            store.read_recovery_plan()?,
        );
        if let Some(snapshot) = store.read_snapshot_checkpoint()? {
            for gap in store.read_history_gaps()? {
                core.catch_up.add_history_gap(gap, &snapshot.checkpoint);
            }
        }
        let mut effects = VecDeque::new();
        let settled_round = core.order.settled_round();
        core.witness.handle_evaluated(&EvaluatedPayload {
            leader_round,
            settled_round,
            ..EvaluatedPayload::default()
        });
        if is_log_current {
            core.witness.restore_fragments(&core.order, store)?;
            core.prefixes = PromisedPrefixes::restore(epoch, &core.consensus, store)?;
        } else {
            effects.push_back(Effect::Log(LogCommand::StartEpoch(epoch.index())));
        }
        let mut sequencer = Self {
            admission,
            core,
            mempool: Mempool::new(epoch.clone(), own_index, evaluator.ledger().clone()),
            archived_index: replay.outbox.certified_index(),
            outbox: replay.outbox,
            pacing: Pacing::new(config.leader_timeout),
            lag: Default::default(),
            is_unordered: false,
            evaluation: EvaluationBacklog::new(leader_round),
            deadline_clock: DeadlineClock::new(&evaluator.ledger().read()),
            log: LogBacklog::default(),
            stall_delay: QueueDelay::default(),
            is_api_saturated: false,
            status_polls_end: None,
            archive_bytes: 0,
            snapshot_sync_number: 0,
            phase: NodePhase::Starting,
            catch_up_target: Some(CommitIndex(0)),
            next_tick_at: now,
            stream_clock: StreamClock::default(),
            starvation: StarvationDetector::default(),
            are_promises_due: true,
            effects,
            config,
        };
        for summary in replay.new_summaries {
            sequencer.append_summary(summary);
        }
        for commit in replay.waiting_commits {
            let closed_round = get_earliest_close(&commit);
            sequencer.queue_commit(now, commit, CommitSource::from_closed_round(closed_round));
        }
        if let Some(handover) = replay.handover {
            sequencer.handle_handover(now, own_index, handover);
        }
        Ok(sequencer)
    }

    /// The epoch of the DAG. The chain may already know a later one.
    pub fn epoch(&self) -> &Arc<Epoch> {
        &self.core.epoch
    }

    pub fn admission(&self) -> &Admission {
        &self.admission
    }

    /// Reports a new connection. It may replace one whose end was not reported.
    pub fn handle_connected(&mut self, now: Duration, peer: ValidatorIndex) {
        self.core.budgets.charge_input(peer, cost::CONNECTION_COST);
        self.core.set_connected(peer, true);
        self.core.cutoffs.forget_peer(peer);
        self.next_tick_at = now;
        self.send_initial_messages(now, peer);
    }

    fn send_initial_messages(&mut self, now: Duration, peer: ValidatorIndex) {
        self.send_adopted_cutoffs(peer);
        self.send_recovery_query(peer);
        self.core.witness.repeat_limit(peer);
        self.core.consensus.handle_connected(now, peer);
    }

    pub fn handle_disconnected(&mut self, now: Duration, peer: ValidatorIndex) {
        self.core.set_connected(peer, false);
        self.core.consensus.handle_disconnected(now, peer);
        self.next_tick_at = now;
    }

    /// Queues `batch`. Exactly one [`Effect::Resolve`] will carry `ticket`, unless commits stop.
    ///
    /// Without a connected quorum, or while no own block is ordered, evidence is kept, but its client
    /// is sent to other validators.
    pub fn handle_batch(&mut self, now: Duration, batch: Batch, ticket: Ticket) {
        let is_ready = self.phase == NodePhase::Ready;
        let is_admitted = is_ready || batch.is_evidence && self.phase.admits_evidence();
        let mut ticket = Some(ticket);
        if is_admitted {
            let can_order = (is_ready || self.core.has_connected_quorum())
                && !(self.is_unordered && batch.is_evidence);
            let waiting_ticket = ticket.take_if(|_| can_order);
            self.mempool.add_batch(now, self.core.consensus.own_round(), batch, waiting_ticket);
        }
        let outcome = BatchOutcome::Refused(Rejection::NotReady);
        self.effects.extend(ticket.map(|ticket| Effect::Resolve(ticket, outcome)));
    }

    /// Reports that the oldest unreported [`LogCommand::Sync`] has completed.
    pub fn handle_log_synced(&mut self, now: Duration) {
        let group = self.log.finish_sync(now, get_small_sync_bytes(&self.core.epoch));
        self.core.consensus.handle_commits_synced(group.leader_round);
        if group.has_proposal {
            self.core.consensus.handle_proposal_synced(now);
        }
        self.handle_streams_synced(now);
    }

    /// Reports that the oldest unreported [`ArchiveCommand::Sync`] has completed.
    pub fn handle_archive_synced(&mut self) {
        self.core.catch_up.handle_history_synced();
    }

    /// Reports the memory of the records that await the archive. Too much pauses the catch-up.
    pub fn set_archive_bytes(&mut self, byte_count: usize) {
        self.archive_bytes = byte_count;
    }

    /// Acts on the inputs since the last call. `unix_time_ms` only labels an own block or a cutoff.
    pub fn advance(&mut self, now: Duration, unix_time_ms: u64) {
        self.advance_budgets(now);
        self.advance_consensus(now);
        let mut outcome = self.advance_boundary(now);
        let is_tick = now >= self.next_tick_at;
        if is_tick {
            self.starvation.record_tick(now, now + TICK_INTERVAL);
        }
        if outcome.is_ok() && (is_tick || self.core.catch_up.has_work()) {
            outcome = self.advance_catch_up(now);
        }
        if let Err(error) = outcome {
            return self.effects.push_back(Effect::Stop(error));
        }
        self.advance_assembler(now);
        self.advance_promises(now);
        let has_recovered = self.advance_recovery(now, unix_time_ms);
        if has_recovered {
            self.catch_up_target = None;
        }
        if let Some(round) = self.get_due_round(now) {
            self.propose_block(now, unix_time_ms, round);
        }
        self.advance_streams(now);
        if self
            .log
            .get_sync_time(self.core.epoch.limits())
            .is_some_and(|sync_time| now >= sync_time)
        {
            self.start_sync(now, false);
        }
        if is_tick || has_recovered {
            self.next_tick_at = now + TICK_INTERVAL;
            self.forward_votes();
            let was_ready = self.phase == NodePhase::Ready;
            self.update_phase(now);
            self.sync_replayed_history(was_ready);
            self.update_stall_delay(now);
        }
    }

    /// Reports the time at which [`Self::advance`] has returned. A host with a virtual clock need not.
    pub fn record_advance_end(&mut self, now: Duration) {
        self.core.consensus.record_advance_end(now);
    }

    pub fn poll_effect(&mut self) -> Option<Effect<Ticket>> {
        let outcome = self.mempool.poll_outcome();
        (outcome.map(|(ticket, outcome)| Effect::Resolve(ticket, outcome)))
            .or_else(|| self.effects.pop_front())
    }

    /// Returns when to call [`Self::advance`] if no input comes first.
    pub fn get_next_timeout(&self, now: Duration) -> Duration {
        [
            self.core.consensus.get_next_timeout(now),
            self.core.budgets.get_next_timeout(),
            self.core.assembler.next_timeout(),
            self.pacing.get_next_timeout(now),
            self.get_stream_timeout(),
            self.log.get_sync_time(self.core.epoch.limits()),
        ]
        .into_iter()
        .flatten()
        .fold(self.next_tick_at, Duration::min)
    }

    /// Returns whether the host has recently called [`Self::advance`] late, which shows a lack of CPU.
    pub fn is_starved(&self) -> bool {
        self.starvation.is_starved()
    }

    /// Returns for how long the host should collect inputs between two calls of [`Self::advance`].
    /// That trades latency for CPU, so it grows with the evaluation delay and under starvation.
    pub fn get_input_interval(&self) -> Duration {
        if self.is_starved() {
            return STARVED_INPUT_INTERVAL.min(self.epoch().parameters().min_round_interval() / 8);
        }
        let excess_delay = self.evaluation.mean_delay().saturating_sub(HEALTHY_EVALUATION_DELAY);
        (excess_delay / 8).min(MAX_INPUT_INTERVAL)
    }

    fn advance_consensus(&mut self, now: Duration) {
        self.core.consensus.advance(now);
        self.handle_consensus_events(now);
    }

    fn handle_consensus_events(&mut self, now: Duration) {
        self.check_fetched_own_blocks(now);
        while let Some(event) = self.core.consensus.poll_event() {
            match event {
                Event::Accepted(envelope) => self.append_block(envelope),
                Event::Committed(commit) => {
                    let closed_round = self.core.consensus.highest_round();
                    let leader = commit.leader().reference();
                    let evaluation_delay = self.evaluation.mean_delay();
                    debug!(?leader, closed_round = closed_round.0, ?evaluation_delay, "committed");
                    self.dispatch_commit(
                        now,
                        commit,
                        CommitSource::from_closed_round(closed_round),
                    );
                }
                Event::Send { to, message } => {
                    self.send_message(to, PeerMessage::Consensus(message))
                }
                Event::Broadcast(message) => {
                    self.broadcast_message(PeerMessage::Consensus(message))
                }
                Event::Equivocation { author, round } => {
                    warn!(%author, round = round.0, "a validator signed two blocks for one round");
                }
            }
        }
        self.pacing.observe_round(
            now,
            self.core.consensus.highest_round(),
            self.core.epoch.parameters(),
        );
    }

    /// Returns the number of the sync.
    fn start_sync(&mut self, now: Duration, has_proposal: bool) -> u64 {
        self.effects.push_back(Effect::Log(LogCommand::Sync));
        let sync_number = self.log.start_sync(now, has_proposal, self.evaluation.leader_round());
        self.core.witness.start_sync(sync_number);
        sync_number
    }

    fn append_block(&mut self, envelope: BlockEnvelope) {
        self.core.new_votes.extend(extract_votes(&envelope.block, self.core.epoch.config()));
        self.core.attestations.handle_block(&envelope.block);
        self.log.add_bytes(envelope.block.encoded_len());
        self.effects.push_back(Effect::Log(LogCommand::AppendBlock(envelope)));
    }

    /// Returns whether consensus messages are being dropped.
    pub fn is_backlog_full(&self) -> bool {
        self.evaluation.byte_count().max(self.log.count_bytes())
            > self.core.epoch.limits().backlog_bytes
    }
}

/// Iterates over the votes that `block` carries.
pub fn extract_votes(block: &Block, config: &ProtocolConfig) -> impl Iterator<Item = BlockVote> {
    let (author, block_round) = (block.author(), block.round());
    let votes =
        split_payload(block.payload(), config).into_iter().flat_map(|(header, _)| header.votes);
    votes.map(move |vote| BlockVote { author, block_round, vote })
}
