//! Joins consensus with admission, the log, the evaluator, catch-up and recovery.

mod catch_up;
mod evaluation;
mod pacing;
mod peer_messages;
mod recovery;
mod replication;
mod status;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::{Block, BlockEnvelope, Consensus, Event};
use proofledger_ledger::split_payload;
use proofledger_types::api::{NodePhase, Rejection};
use proofledger_types::{BlsSecretKey, Epoch, Limits, ProtocolVersion, Round, ValidatorIndex};
use tracing::{debug, warn};

use crate::backlog::{EvaluationBacklog, LogBacklog};
use crate::catch_up::CatchUp;
use crate::mempool::Mempool;
use crate::peer_budget::{PeerBudgets, cost};
use crate::recovery::Recovery;
use crate::replication::{Planner, Replicator, Witness};
use crate::startup::Replay;
use crate::vote_outbox::VoteOutbox;
use crate::{
    Admission, ArchiveCommand, Batch, BatchOutcome, BlockVote, CatchUpRequest, CommitSource,
    Config, Evaluator, EvaluatorInput, LogCommand, PeerMessage, ReplicationMessage, Store,
    StoreResult,
};
use pacing::Pacing;

/// The interval of the checks that no input triggers.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_INPUT_INTERVAL: Duration = Duration::from_millis(4);

/// An action for the host. `Ticket` is the host's handle for a waiting client.
#[derive(Debug)]
pub enum Effect<Ticket> {
    Send {
        to: ValidatorIndex,
        message: PeerMessage,
    },
    /// Send to every other validator.
    Broadcast(PeerMessage),
    Log(LogCommand),
    Archive(ArchiveCommand),
    Evaluate(EvaluatorInput),
    /// Send `peer` the result of [`crate::serve_request`].
    Serve {
        peer: ValidatorIndex,
        request: CatchUpRequest,
    },
    Resolve(Ticket, BatchOutcome),
}

/// The ordering part of a validator. Every `now` is monotonic time.
pub struct Sequencer<Ticket> {
    epoch: Arc<Epoch>,
    own_index: ValidatorIndex,
    bls_key: BlsSecretKey,
    max_protocol_version: ProtocolVersion,
    consensus: Consensus,
    budgets: PeerBudgets,
    mempool: Mempool<Ticket>,
    planner: Planner,
    replicator: Replicator,
    replication_paused_until: Duration,
    witness: Witness,
    outbox: VoteOutbox,
    catch_up: CatchUp,
    recovery: Recovery,
    pacing: Pacing,
    evaluation: EvaluationBacklog<Ticket>,
    log: LogBacklog,
    is_archive_busy: bool,
    /// Votes for the evaluator. They are forwarded in groups, to wake its thread less often.
    new_votes: Vec<BlockVote>,
    /// The leader round of the last commit handed to the evaluator.
    leader_round: Round,
    is_connected: Vec<bool>,
    phase: NodePhase,
    next_tick_at: Duration,
    next_query_at: Duration,
    next_refresh_at: Duration,
    effects: VecDeque<Effect<Ticket>>,
}

impl<Ticket> Sequencer<Ticket> {
    pub(crate) fn new(
        config: Config,
        evaluator: &Evaluator,
        replay: Replay,
        store: &impl Store,
        now: Duration,
    ) -> StoreResult<Self> {
        let catch_up = CatchUp::new(&config, store.read_history_gaps()?, now);
        let epoch = config.chain.latest_epoch().clone();
        let Config { own_index, keys, leader_timeout, receipt_target, .. } = config;
        let state = evaluator.commit_state().clone();
        let leader_round = state.leader_round();
        let certified_round =
            (replay.outbox.get_oldest_uncertified_round().unwrap_or(leader_round))
                .saturating_sub(epoch.parameters().checkpoint_interval_rounds);
        let blocks =
            store.read_blocks(Consensus::get_restore_round(&epoch, &state, certified_round))?;
        let new_votes =
            blocks.iter().flat_map(|logged| extract_votes(&logged.block, epoch.limits())).collect();
        let signing_key = keys.signing_key;
        let admission = Admission::new(
            epoch.clone(),
            own_index,
            signing_key.clone(),
            evaluator.ledger().clone(),
        );
        let consensus_config = proofledger_consensus::Config {
            epoch: epoch.clone(),
            own_index,
            signing_key,
            leader_timeout,
        };
        let consensus = Consensus::new(consensus_config, state, blocks, now);
        let (signing_floor, plan) = (store.read_signing_floor()?, store.read_recovery_plan()?);
        let recovery =
            Recovery::new(epoch.clone(), own_index, &consensus, signing_floor, plan, now);
        let witness = Witness::restore(epoch.clone(), admission, &consensus, store)?;
        let mut sequencer = Self {
            own_index,
            bls_key: keys.bls_key,
            max_protocol_version: config.max_protocol_version,
            consensus,
            budgets: PeerBudgets::new(epoch.clone(), now),
            mempool: Mempool::new(epoch.committee(), *epoch.limits()),
            planner: Planner::new(epoch.committee(), own_index, receipt_target),
            replicator: Replicator::default(),
            replication_paused_until: now,
            witness,
            outbox: replay.outbox,
            catch_up,
            recovery,
            pacing: Pacing::new(leader_timeout),
            evaluation: EvaluationBacklog::new(),
            log: LogBacklog::default(),
            is_archive_busy: false,
            new_votes,
            leader_round,
            is_connected: epoch
                .committee()
                .iter_validators()
                .map(|peer| peer == own_index)
                .collect(),
            phase: NodePhase::Starting,
            next_tick_at: now,
            next_query_at: now,
            next_refresh_at: now,
            effects: VecDeque::new(),
            epoch,
        };
        for summary in replay.new_summaries {
            sequencer.append_summary(summary);
        }
        Ok(sequencer)
    }

    /// Reports a new connection. It may replace one whose end was not reported.
    pub fn handle_connected(&mut self, now: Duration, peer: ValidatorIndex) {
        self.budgets.charge_input(peer, cost::CONNECTION_COST);
        self.set_connected(now, peer, true);
        self.send_recovery_query(peer);
        self.consensus.handle_connected(now, peer);
    }

    pub fn handle_disconnected(&mut self, now: Duration, peer: ValidatorIndex) {
        self.set_connected(now, peer, false);
        self.consensus.handle_disconnected(now, peer);
    }

    fn set_connected(&mut self, now: Duration, peer: ValidatorIndex, is_connected: bool) {
        self.is_connected[peer.to_usize()] = is_connected;
        self.budgets.clear_queues(peer);
        self.catch_up.set_connected(peer, is_connected);
        self.planner.set_connected(peer, is_connected);
        self.next_tick_at = now;
    }

    /// Queues `batch`. Exactly one [`Effect::Resolve`] will carry `ticket`, unless commits stop.
    pub fn handle_batch(&mut self, now: Duration, batch: Batch, ticket: Ticket) {
        let reason = if self.phase != NodePhase::Ready {
            Rejection::NotReady
        } else if !self.mempool.has_capacity(batch.priority, self.is_congested(now)) {
            Rejection::Overloaded
        } else {
            let replicated_end = self.replicate_batch(now, &batch);
            return self.mempool.add_batch(batch, ticket, replicated_end);
        };
        self.resolve_tickets([ticket], BatchOutcome::Refused(reason));
    }

    /// Reports that the oldest unreported [`LogCommand::Sync`] has completed.
    pub fn handle_log_synced(&mut self, now: Duration) {
        let group = self.log.finish_sync();
        for (author, acknowledgement) in group.acknowledgements {
            self.send_replication(
                now,
                author,
                ReplicationMessage::Acknowledgement(acknowledgement),
            );
        }
        self.consensus.handle_commits_synced(group.leader_round);
        if group.has_proposal {
            self.consensus.handle_proposal_synced(now);
            self.accompany_broadcast(now);
        }
    }

    /// While the archive is busy, the backfill pauses and there is no [`Effect::Archive`].
    pub fn set_archive_busy(&mut self, is_busy: bool) {
        self.is_archive_busy = is_busy;
    }

    /// Acts on the inputs since the last call. `unix_time_ms` only labels an own block.
    pub fn advance(&mut self, now: Duration, unix_time_ms: u64) {
        self.advance_budgets(now);
        self.advance_consensus(now);
        let is_tick = now >= self.next_tick_at;
        if is_tick || self.catch_up.has_work() {
            self.advance_catch_up(now);
        }
        let has_recovered = self.advance_recovery(now);
        if let Some(round) = self.get_due_round(now) {
            self.propose_block(now, unix_time_ms, round);
        }
        self.send_fragments(now, now);
        if self.log.get_sync_time(self.epoch.limits()).is_some_and(|sync_time| now >= sync_time) {
            self.start_sync(now, false);
        }
        if is_tick || has_recovered {
            self.next_tick_at = now + TICK_INTERVAL;
            self.forward_votes();
            self.update_phase(now);
            self.update_routes(now);
        }
    }

    pub fn poll_effect(&mut self) -> Option<Effect<Ticket>> {
        self.effects.pop_front()
    }

    /// Returns when to call [`Self::advance`] if no input comes first.
    pub fn get_next_timeout(&self, now: Duration) -> Duration {
        [
            self.consensus.get_next_timeout(now),
            self.budgets.get_next_timeout(),
            self.pacing.get_next_timeout(now),
            self.replicator.next_send_at(),
            self.log.get_sync_time(self.epoch.limits()),
        ]
        .into_iter()
        .flatten()
        .fold(self.next_tick_at, Duration::min)
    }

    /// Returns for how long the host should collect inputs between two calls of [`Self::advance`].
    /// That trades latency for CPU, so it grows with the evaluation delay, which shows a lack of CPU.
    pub fn get_input_interval(&self) -> Duration {
        (self.evaluation.mean_delay() / 16).min(MAX_INPUT_INTERVAL)
    }

    fn advance_consensus(&mut self, now: Duration) {
        self.consensus.advance(now);
        self.check_fetched_own_blocks(now);
        while let Some(event) = self.consensus.poll_event() {
            match event {
                Event::Accepted(envelope) => self.append_block(envelope),
                Event::Committed(commit) => {
                    let closed_round = self.consensus.highest_round();
                    let (leader, is_replicating) =
                        (commit.leader().reference(), self.is_replicating());
                    let evaluation_delay = self.evaluation.mean_delay();
                    debug!(
                        ?leader,
                        closed_round = closed_round.0,
                        ?evaluation_delay,
                        is_replicating,
                        "committed"
                    );
                    self.dispatch_commit(now, commit, CommitSource::Decided { closed_round });
                }
                Event::Secured { block_round, by_round } => {
                    let tickets = self.mempool.take_secured(block_round, by_round);
                    self.resolve_tickets(tickets, BatchOutcome::Secured);
                }
                Event::Send { to, message } => {
                    self.send_message(to, PeerMessage::Consensus(message))
                }
                Event::Broadcast(message) => {
                    self.effects.push_back(Effect::Broadcast(PeerMessage::Consensus(message)));
                }
                Event::Equivocation { author, round } => {
                    warn!(%author, round = round.0, "a validator signed two blocks for one round");
                }
            }
        }
        self.pacing.observe_round(now, self.consensus.highest_round(), self.epoch.parameters());
    }

    fn propose_block(&mut self, now: Duration, unix_time_ms: u64, round: Round) {
        let Some(payload) = self.build_payload(round) else {
            return self.consensus.set_signing_floor(round);
        };
        let envelope = self.consensus.propose(now, unix_time_ms, payload.into());
        self.pacing.record_proposal(now);
        self.recovery.record_proposal(envelope.block.reference());
        self.append_block(envelope);
        self.start_sync(now, true);
    }

    fn start_sync(&mut self, now: Duration, has_proposal: bool) {
        self.log.start_sync(now, has_proposal, self.leader_round);
        self.effects.push_back(Effect::Log(LogCommand::Sync));
    }

    fn append_block(&mut self, envelope: BlockEnvelope) {
        self.new_votes.extend(extract_votes(&envelope.block, self.epoch.limits()));
        self.log.add_bytes(envelope.block.encoded_len());
        self.effects.push_back(Effect::Log(LogCommand::AppendBlock(envelope)));
    }

    fn count_backlog_bytes(&self) -> usize {
        self.evaluation.byte_count().max(self.log.count_bytes())
    }

    /// Returns whether consensus messages are being dropped.
    pub fn is_backlog_full(&self) -> bool {
        self.count_backlog_bytes() > self.epoch.limits().backlog_bytes
    }

    fn resolve_tickets(
        &mut self,
        tickets: impl IntoIterator<Item = Ticket>,
        outcome: BatchOutcome,
    ) {
        self.effects.extend(tickets.into_iter().map(|ticket| Effect::Resolve(ticket, outcome)));
    }
}

/// Iterates over the votes that `block` carries.
pub fn extract_votes(block: &Block, limits: &Limits) -> impl Iterator<Item = BlockVote> {
    let (author, block_round) = (block.author(), block.round());
    let votes =
        split_payload(block.payload(), limits).into_iter().flat_map(|(header, _)| header.votes);
    votes.map(move |vote| BlockVote { author, block_round, vote })
}
