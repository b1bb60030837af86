//! Follows the chain without a key: builds the DAG from the validators' blocks, catches up, fetches
//! fragments, crosses epoch boundaries, writes the log and feeds the evaluator.
//!
//! It owns the only queue of effects, so a proposer's messages and log commands keep their order
//! with its own.

mod boundary;
mod catch_up;
mod epoch_core;
mod evaluation;
mod fork_check;
mod membership;
mod outage_reports;
mod peers;
mod restart;
mod starvation;

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::{Block, BlockEnvelope, Consensus, Event, Message};
use proofledger_ledger::{PauseRequest, split_payload};
use proofledger_types::{
    Chain, CheckpointIndex, CommitIndex, CommitteeProposal, Digest, Epoch, EquivocationEvidence,
    Fragment, ProtocolConfig, PublicKey, Round, SigningKey, ValidatorId, ValidatorIndex, Vote,
};
use tracing::{debug, warn};

use crate::backlog::EvaluationBacklog;
use crate::evaluator::get_earliest_close;
use crate::log_backlog::LogBacklog;
use crate::startup::Replay;
use crate::streams::{PayloadOrder, get_small_sync_bytes};
use crate::{
    BlockVote, CommitSource, DeadlineClock, Effect, Evaluator, EvaluatorInput, FatalError,
    FollowerConfig, LogCommand, PeerMessage, Store,
};
use epoch_core::EpochCore;
use fork_check::ForkCheck;
use membership::AddressRelay;
pub(crate) use restart::MAX_HANDOVER_COUNT;
use restart::RestartVotes;
use starvation::StarvationDetector;

/// The interval of the checks that no input triggers.
const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// The fragments that arrived before their commit. The follower fetches all others.
pub(crate) trait FragmentCache {
    fn get_fragment(&self, digest: &Digest) -> Option<&Arc<Fragment>>;

    /// Returns whether an honest validator has found all client signatures of `fragment` valid.
    fn is_verified(&self, fragment: &Fragment) -> bool;
}

pub(crate) struct Follower {
    config: FollowerConfig,
    core: EpochCore,
    evaluation: EvaluationBacklog,
    deadline_clock: DeadlineClock,
    /// The leader round of the commit that closed the previous epoch, and the outage that it reported.
    closing_outage: (Round, PauseRequest),
    log: LogBacklog,
    /// The memory of the records that await the archive.
    archive_bytes: usize,
    /// The log sync of the last installed snapshot. Backfilled records wait for it, because a
    /// restart serves no record after its state.
    snapshot_sync_number: u64,
    /// The last evaluated checkpoint that a certificate covers.
    certified_index: CheckpointIndex,
    fork_check: ForkCheck,
    /// The last checkpoint that was certified while the node was ready, or that a sync follows.
    archived_index: CheckpointIndex,
    /// The generation of a manifest that the validator is known to have applied to some directory.
    required_generation: u32,
    /// [`Self::is_history_confirmed`] held in an earlier epoch.
    was_history_confirmed: bool,
    /// The last checkpoint that the host has found certified outside the peer protocol.
    reported_index: CheckpointIndex,
    /// The commit whose evaluation ends the catch-up. It is set once the node is not behind.
    catch_up_target: Option<CommitIndex>,
    /// The committee proposal that is pending after the last evaluated commit.
    proposal: Option<Arc<CommitteeProposal>>,
    address_relay: AddressRelay,
    /// The first proof against each validator that this process has seen.
    equivocations: BTreeMap<ValidatorId, EquivocationEvidence>,
    next_tick_at: Duration,
    starvation: StarvationDetector,
    effects: VecDeque<Effect<Infallible>>,
}

impl Follower {
    /// Resumes after the last commit of `evaluator`. [`Self::queue_replay`] completes the start.
    pub fn restore(
        config: FollowerConfig,
        evaluator: &Evaluator,
        replay: &Replay,
        store: &impl Store,
        now: Duration,
    ) -> Result<Self, FatalError> {
        let (epoch, mut state) = (evaluator.epoch(), evaluator.commit_state().clone());
        let leader_round = state.leader_round();
        replay.waiting_commits.iter().for_each(|commit| state.apply_commit(epoch, commit));
        let certified_round = (evaluator.get_oldest_uncertified_round().unwrap_or(leader_round))
            .saturating_sub(epoch.parameters().checkpoint_interval_rounds);
        let (mut blocks, mut effects) = (Vec::new(), VecDeque::new());
        // A snapshot can become durable before the log has reached its epoch.
        if store.get_log_epoch() == epoch.index() {
            blocks =
                store.read_blocks(Consensus::get_restore_round(epoch, &state, certified_round))?;
        } else {
            effects.push_back(Effect::Log(LogCommand::StartEpoch(epoch.index())));
        }
        let mut core = EpochCore::new(&config, epoch.clone(), state, blocks, now)?;
        core.order = evaluator.payload_order().clone();
        core.consensus.set_commit_limit(evaluator.get_commit_limit());
        core.restart_votes = RestartVotes::new(evaluator.get_manifest());
        core.catch_up.set_own_snapshot(replay.own_snapshot.clone());
        if let Some(checkpoint) = &replay.start_checkpoint {
            for gap in store.read_history_gaps()? {
                core.catch_up.add_history_gap(gap, checkpoint);
            }
        }
        let certified = store.read_checkpoint(evaluator.certified_index())?.map(|stored| stored.0);
        Ok(Self {
            fork_check: ForkCheck::new(certified.as_ref().or(replay.start_checkpoint.as_ref())),
            config,
            core,
            evaluation: EvaluationBacklog::new(leader_round),
            deadline_clock: DeadlineClock::new(&evaluator.ledger().read()),
            closing_outage: Default::default(),
            log: LogBacklog::default(),
            archive_bytes: 0,
            snapshot_sync_number: 0,
            certified_index: evaluator.certified_index(),
            archived_index: evaluator.certified_index(),
            required_generation: 0,
            was_history_confirmed: false,
            reported_index: CheckpointIndex(0),
            catch_up_target: Some(CommitIndex(0)),
            proposal: evaluator.ledger().read().get_committee_proposal().cloned(),
            address_relay: AddressRelay::default(),
            equivocations: BTreeMap::new(),
            next_tick_at: now,
            starvation: StarvationDetector::default(),
            effects,
        })
    }

    /// Takes over the work that the replay of the log has left.
    pub fn queue_replay(&mut self, now: Duration, replay: Replay, cache: &impl FragmentCache) {
        for summary in replay.new_summaries {
            self.append_summary(summary);
        }
        for commit in replay.waiting_commits {
            let source = CommitSource::from_closed_round(get_earliest_close(&commit));
            self.queue_commit(now, commit, source, cache);
        }
    }

    pub fn chain(&self) -> &Chain {
        &self.config.chain
    }

    pub fn epoch(&self) -> &Arc<Epoch> {
        &self.core.epoch
    }

    /// The node's index in [`Self::epoch`], if it is a member.
    pub fn own_index(&self) -> Option<ValidatorIndex> {
        self.core.own_index
    }

    /// The key with which the node signs blocks while it is a member. An observer has none.
    pub fn own_public_key(&self) -> Option<PublicKey> {
        self.config.public_key
    }

    pub fn certified_index(&self) -> CheckpointIndex {
        self.certified_index
    }

    pub fn consensus(&self) -> &Consensus {
        &self.core.consensus
    }

    /// It is in step with the commit state of [`Self::consensus`].
    pub fn order(&self) -> &PayloadOrder {
        &self.core.order
    }

    pub fn evaluation(&self) -> &EvaluationBacklog {
        &self.evaluation
    }

    pub fn deadline_clock(&self) -> &DeadlineClock {
        &self.deadline_clock
    }

    pub fn log(&self) -> &LogBacklog {
        &self.log
    }

    pub fn is_starved(&self) -> bool {
        self.starvation.is_starved()
    }

    /// Returns whether consensus messages must be dropped. Whatever the limit, the log takes two
    /// rounds of blocks, because those arrive during the syncs of a disk that keeps up.
    pub fn is_backlog_full(&self) -> bool {
        let (epoch, log) = (&self.core.epoch, &self.log);
        let max_bytes = epoch.limits().backlog_bytes;
        self.count_backlog_bytes() > max_bytes
            || log.count_bytes() > max_bytes && log.count_blocks() > 2 * epoch.committee().size()
    }

    pub fn poll_effect(&mut self) -> Option<Effect<Infallible>> {
        self.effects.pop_front()
    }

    pub fn stop_process(&mut self, error: FatalError) {
        self.effects.push_back(Effect::Stop(error));
    }

    pub fn send_to_evaluator(&mut self, input: EvaluatorInput) {
        self.effects.push_back(Effect::Evaluate(input));
    }

    pub fn get_next_timeout(&self, now: Duration) -> Duration {
        [
            self.core.consensus.get_next_timeout(now).filter(|_| self.is_live()),
            self.core.budgets.get_next_timeout(),
            self.core.assembler.next_timeout(),
            self.log.get_sync_time(self.core.epoch.limits()),
        ]
        .into_iter()
        .flatten()
        .fold(self.next_tick_at, Duration::min)
    }

    /// Returns whether the periodic checks are due. [`Self::finish_tick`] must then follow them.
    pub fn start_tick(&mut self, now: Duration) -> bool {
        let is_due = now >= self.next_tick_at;
        if is_due {
            self.starvation.record_tick(now, now + TICK_INTERVAL);
        }
        is_due
    }

    pub fn finish_tick(&mut self, now: Duration) {
        self.next_tick_at = now + TICK_INTERVAL;
        self.forward_votes();
        self.relay_addresses(now);
    }

    /// Logs `command`, of which `byte_count` bytes count toward the next sync.
    pub fn append_to_log(&mut self, command: LogCommand, byte_count: usize) {
        self.log.add_bytes(byte_count);
        self.effects.push_back(Effect::Log(command));
    }

    /// Makes a sync due within the log's idle interval, and returns its number.
    pub fn request_sync(&mut self) -> u64 {
        self.log.request_sync()
    }

    /// Returns the number of the sync.
    pub fn start_sync(&mut self, now: Duration) -> u64 {
        self.effects.push_back(Effect::Log(LogCommand::Sync));
        self.log.start_sync(now, self.evaluation.leader_round())
    }

    /// Logs and syncs `floor`, because a stalled network causes no other sync.
    pub fn store_signing_floor(&mut self, now: Duration, floor: Option<Round>) {
        self.append_to_log(LogCommand::SetSigningFloor(floor), 0);
        self.start_sync(now);
    }

    pub fn start_due_sync(&mut self, now: Duration) {
        if self.log.get_sync_time(self.core.epoch.limits()).is_some_and(|time| now >= time) {
            self.start_sync(now);
        }
    }

    /// Returns whether the sync covered an own block.
    pub fn handle_log_synced(&mut self, now: Duration) -> bool {
        let group = self.log.finish_sync(now, get_small_sync_bytes(&self.core.epoch));
        self.core.consensus.handle_commits_synced(group.leader_round);
        if group.has_proposal {
            self.core.consensus.handle_proposal_synced(now);
        }
        group.has_proposal
    }

    /// Signs the block of [`Consensus::get_proposal_round`] with the caller's `key`, and syncs it.
    /// It enters the DAG and is broadcast after that sync.
    pub fn add_proposal(
        &mut self,
        now: Duration,
        key: &SigningKey,
        unix_time_ms: u64,
        payload: Vec<u8>,
    ) -> Arc<Block> {
        let envelope = self.core.consensus.propose(now, key, unix_time_ms, payload.into());
        let block = self.append_block(envelope);
        self.log.add_proposal();
        self.start_due_sync(now);
        block
    }

    /// Makes consensus offer no proposal round at or below `round`.
    pub fn skip_proposal_rounds(&mut self, round: Round) {
        self.core.consensus.set_signing_floor(round);
    }

    pub fn handle_consensus_message(
        &mut self,
        now: Duration,
        from: ValidatorIndex,
        message: Message,
    ) {
        if matches!(message, Message::Block(_)) {
            self.core.block_senders.insert(self.core.epoch.committee(), from);
        }
        self.core.consensus.handle_message(now, from, message);
    }

    /// See [`Consensus::accept_blocks`]. [`Self::log_through_next_block`] must follow.
    pub fn accept_blocks(&mut self, now: Duration) {
        self.core.consensus.accept_blocks(now);
    }

    /// See [`Consensus::advance`]. [`Self::log_through_next_block`] must follow.
    pub fn advance_consensus(&mut self, now: Duration) {
        if self.is_live() {
            self.core.consensus.advance(now);
        }
    }

    pub fn record_advance_end(&mut self, now: Duration) {
        self.core.consensus.record_advance_end(now);
    }

    /// Carries out the events of consensus through the next accepted block, and returns that block.
    /// `None` means that no event is left.
    pub fn log_through_next_block(
        &mut self,
        now: Duration,
        cache: &impl FragmentCache,
    ) -> Option<Arc<Block>> {
        loop {
            match self.core.consensus.poll_event()? {
                Event::Accepted(envelope) => return Some(self.append_block(envelope)),
                Event::Committed(commit) => {
                    let closed_round = self.core.consensus.highest_round();
                    let leader = commit.leader().reference();
                    let evaluation_delay = self.evaluation.get_delay(now);
                    debug!(?leader, closed_round = closed_round.0, ?evaluation_delay, "committed");
                    let source = CommitSource::from_closed_round(closed_round);
                    self.dispatch_commit(now, commit, source, cache);
                }
                Event::Send { to, message } => {
                    self.send_message(to, PeerMessage::Consensus(message))
                }
                Event::Broadcast(message) => {
                    self.broadcast_message(PeerMessage::Consensus(message))
                }
                Event::Equivocation { author, round } => {
                    let author = self.core.epoch.get_id(author);
                    warn!(%author, round = round.0, "a validator signed two blocks for one round");
                    self.record_equivocations();
                }
            }
        }
    }

    fn record_equivocations(&mut self) {
        let EpochCore { epoch, consensus, .. } = &self.core;
        for proof in consensus.iter_equivocation_proofs() {
            let entry = self.equivocations.entry(epoch.get_id(proof.author()));
            entry.or_insert_with(|| proof.to_evidence(epoch));
        }
    }

    pub fn equivocations(&self) -> &BTreeMap<ValidatorId, EquivocationEvidence> {
        &self.equivocations
    }

    /// Answers `message` of a peer outside the committee, if that is a request.
    pub fn answer_consensus_request(&mut self, peer: ValidatorId, message: Message) {
        if let Some(answer) = self.core.consensus.answer_request(None, message) {
            self.send_to_peer(peer, PeerMessage::Consensus(answer));
        }
    }

    fn append_block(&mut self, envelope: BlockEnvelope) -> Arc<Block> {
        let block = envelope.block.clone();
        if let Some((header, _)) = split_payload(block.payload(), self.core.epoch.config()) {
            let endorsements = header.endorsements.into_iter().map(|it| (block.author(), it));
            self.core.new_endorsements.extend(endorsements);
            self.core.new_votes.extend(locate_votes(&block, header.votes));
        }
        self.log.add_block();
        self.append_to_log(LogCommand::AppendBlock(envelope), block.encoded_len());
        block
    }
}

/// Iterates over the votes that `block` carries.
pub fn extract_votes(block: &Block, config: &ProtocolConfig) -> impl Iterator<Item = BlockVote> {
    let votes = split_payload(block.payload(), config).map(|(header, _)| header.votes);
    locate_votes(block, votes.unwrap_or_default())
}

fn locate_votes(block: &Block, votes: Vec<Vote>) -> impl Iterator<Item = BlockVote> + use<> {
    let (author, block_round) = (block.author(), block.round());
    votes.into_iter().map(move |vote| BlockVote { author, block_round, vote })
}
