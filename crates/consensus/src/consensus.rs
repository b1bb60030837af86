//! The state machine that a host drives.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use proofledger_protocol::{Epoch, Round, SigningKey, ValidatorIndex};

use crate::dag::{Node, ResolvedBlock};
use crate::fetch_server::{SentBlocks, build_response, select_history, select_queried};
use crate::intake::Intake;
use crate::pacemaker::{MAX_UNCOMMITTED_ROUNDS, Pacemaker};
use crate::restore::restore_dag;
use crate::shared_floor::compute_announced_floor;
use crate::verified_block::VerifiedBlock;
use crate::view::{View, get_lowest_retained_round};
use crate::waiting::ReceivedBlock;
use crate::{
    Block, BlockEnvelope, BlockRef, Commit, CommitState, EquivocationProof, Event, Message,
    build_repetition_filter,
};

/// Above the longest round trip of a worldwide network.
pub const DEFAULT_LEADER_TIMEOUT: Duration = Duration::from_millis(250);
/// While rounds stall, the latest own block is repeated at this interval, because a peer may have
/// dropped it under overload and no newer block would make that peer fetch it.
const REBROADCAST_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Config {
    pub epoch: Arc<Epoch>,
    /// `None` outside the committee. Such a node decides commits, but never proposes.
    pub own_index: Option<ValidatorIndex>,
    /// How long after a round's quorum a block of that round is still waited for. It grows while
    /// commits stall.
    pub leader_timeout: Duration,
}

/// One node's consensus. It holds no key. Every `now` is the monotonic time since a fixed instant.
pub struct Consensus {
    view: View,
    intake: Intake,
    pacemaker: Pacemaker,
    sent_blocks: Vec<SentBlocks>,
    unsynced_proposal: Option<ResolvedBlock>,
    /// The own floor, if it has risen since the last own block. It shares the next block's write.
    unsent_floor: Option<Round>,
    rebroadcast_at: Duration,
}

impl Consensus {
    /// Returns the lowest round that serves fetches or that a block above the shared floor can cite.
    /// A quorum must have committed through `certified_round`.
    pub fn get_restore_round(epoch: &Epoch, state: &CommitState, certified_round: Round) -> Round {
        let leader_round = state.leader_round().saturating_sub(MAX_UNCOMMITTED_ROUNDS);
        let floor = compute_announced_floor(epoch, leader_round.max(certified_round));
        let cited_round = floor.saturating_sub(epoch.parameters().gc_depth) + 1;
        cited_round.min(get_lowest_retained_round(epoch, state))
    }

    /// Resumes from `state`, which reflects every logged commit. `logged` is every logged block
    /// from [`Self::get_restore_round`] on, in log order, and must be synced.
    pub fn new(
        config: Config,
        state: CommitState,
        logged: Vec<BlockEnvelope>,
        now: Duration,
    ) -> Self {
        let validator_count = config.epoch.committee().size();
        let mut view = View::new(config.epoch, config.own_index, state);
        restore_dag(now, &mut view, logged);
        let mut consensus = Self {
            view,
            intake: Intake::new(validator_count),
            pacemaker: Pacemaker::new(validator_count, config.leader_timeout),
            sent_blocks: vec![SentBlocks::default(); validator_count],
            unsynced_proposal: None,
            unsent_floor: None,
            rebroadcast_at: now + REBROADCAST_INTERVAL,
        };
        consensus.handle_commits_synced(consensus.view.state.leader_round());
        consensus
    }

    /// Handles a message from the authenticated committee member `from`. Blocks are only queued
    /// for [`Self::advance`], and invalid ones are dropped.
    pub fn handle_message(&mut self, now: Duration, from: ValidatorIndex, message: Message) {
        match message {
            Message::Block(envelope) => self.queue_block(now, from, envelope, false),
            Message::FetchResponse(envelopes) => {
                self.intake.fetcher.tracker.record_response(from);
                for envelope in envelopes.into_iter().filter(build_repetition_filter()) {
                    self.queue_block(now, from, envelope, true);
                }
            }
            Message::ProbeResponse(request_count) => {
                self.intake.fetcher.tracker.close_requests(from, request_count);
            }
            Message::Floor(floor) => _ = self.view.record_floor(from, floor),
            Message::Equivocation(proof) => {
                let (author, round) = (proof.author(), proof.round());
                if self.view.equivocators.needs_proof(author, round)
                    && proof.is_valid(&self.view.epoch)
                {
                    self.view.record_equivocation(author, round, || Some(*proof));
                }
            }
            Message::FetchRequest(_)
            | Message::ProbeRequest(_)
            | Message::HistoryRequest { .. } => {
                let answer = self.answer_request(Some(from), message);
                self.view.events.extend(answer.map(|message| Event::Send { to: from, message }));
            }
        }
    }

    /// Returns the answer if `message` is a request. `member` is its sender, unless that is outside the
    /// committee.
    pub fn answer_request(
        &mut self,
        member: Option<ValidatorIndex>,
        message: Message,
    ) -> Option<Message> {
        let limits = *self.view.epoch.limits();
        match message {
            Message::FetchRequest(mut queries) => {
                queries.truncate(limits.fetch_queries);
                let sent = match member {
                    Some(member) => &mut self.sent_blocks[member.to_usize()],
                    None => &mut SentBlocks::default(),
                };
                let nodes = select_queried(&self.view, queries, sent);
                Some(build_response(&self.view.dag, limits.fetch_response_bytes, nodes))
            }
            Message::ProbeRequest(request_count) => Some(Message::ProbeResponse(request_count)),
            Message::HistoryRequest { known_rounds } => {
                if let Some(own_index) = self.view.own_index {
                    self.view.dag.mark_own_history(own_index);
                }
                let dag = &self.view.dag;
                let nodes =
                    select_history(dag, self.view.state.get_floor(&self.view.epoch), known_rounds);
                Some(build_response(dag, limits.fetch_response_bytes, nodes))
            }
            _ => None,
        }
    }

    /// Iterates over the latest proof against each validator that has equivocated in this epoch.
    pub fn iter_equivocation_proofs(&self) -> impl Iterator<Item = EquivocationProof> {
        self.view.equivocators.iter_proofs(Round(0))
    }

    fn queue_block(
        &mut self,
        received_at: Duration,
        source: ValidatorIndex,
        envelope: BlockEnvelope,
        is_fetched: bool,
    ) {
        let received = ReceivedBlock { envelope, source, received_at, is_fetched };
        self.intake.queue_block(&mut self.view, received);
    }

    /// Marks `peer` as connected and sends it what it may have missed. It may be repeated.
    pub fn handle_connected(&mut self, _now: Duration, peer: ValidatorIndex) {
        self.view.peers[peer.to_usize()].is_connected = true;
        // The requests of an earlier connection get no answer.
        self.intake.fetcher.tracker.close_requests(peer, u64::MAX);
        self.sent_blocks[peer.to_usize()] = SentBlocks::default();
        let proofs = self.view.equivocators.iter_proofs(self.view.get_shared_floor());
        let proofs = proofs.map(|proof| Message::Equivocation(proof.into()));
        let messages = proofs.chain(self.build_progress_messages());
        self.view.events.extend(messages.map(|message| Event::Send { to: peer, message }));
    }

    /// Sets the measured round trip to the network, including its queues. Each fetch timeout
    /// grows by twice `round_trip`.
    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.intake.fetcher.link_delay = 2 * round_trip;
    }

    pub fn handle_disconnected(&mut self, _now: Duration, peer: ValidatorIndex) {
        self.view.peers[peer.to_usize()].is_connected = false;
    }

    /// Verifies the queued blocks in one batch, accepts blocks, commits leaders and sends fetch
    /// requests. Call it after each burst of inputs and at each timeout.
    pub fn advance(&mut self, now: Duration) {
        self.extend_dag(now, true);
        if self.view.has_equivocators() {
            for proof in self.view.equivocators.take_due_proofs(self.view.get_shared_floor()) {
                self.view.events.push_back(Event::Broadcast(Message::Equivocation(proof.into())));
            }
        }
        self.intake.fetcher.send_requests(now, &mut self.view, &self.intake.waiting);
        if now >= self.rebroadcast_at {
            self.broadcast_messages(now, self.build_progress_messages());
        }
    }

    /// Reports that the last call of [`Self::advance`] had ended by `now`. Without it, the pause after
    /// a sweep for missing parents follows an estimate, which a slow host can exceed.
    pub fn record_advance_end(&mut self, now: Duration) {
        self.intake.fetcher.record_sweep_end(now);
    }

    /// The part of [`Self::advance`] that is cheap enough to follow each message. It omits the sweep
    /// for missing parents, which on a slow host takes longer than the interval between sweeps.
    pub fn accept_blocks(&mut self, now: Duration) {
        self.extend_dag(now, false);
    }

    fn extend_dag(&mut self, now: Duration, may_sweep: bool) {
        if self.is_verification_due(now) {
            self.intake.process_queue(now, &mut self.view);
        }
        // A commit raises the floor, which can release blocks, which can decide another commit.
        self.intake.release_blocks(now, &mut self.view, may_sweep);
        while self.view.commit_leaders() {
            self.intake.release_blocks(now, &mut self.view, may_sweep);
        }
    }

    /// A batch is several times cheaper per signature, so blocks stay queued until they could
    /// affect a proposal or a fetch.
    fn is_verification_due(&self, now: Duration) -> bool {
        let (Intake { queue, fetcher, .. }, view) = (&self.intake, &self.view);
        let Some(deadline) = queue.deadline() else { return false };
        let pace = self.pacemaker.pace_round(view).filter(|_| self.unsynced_proposal.is_none());
        let times = [Some(deadline), fetcher.next_sweep_at(), pace.map(|(_, time)| time)];
        let committee = view.epoch.committee();
        times.into_iter().flatten().any(|time| time <= now)
            || committee.is_quorum(queue.estimate_stake(view, view.dag.quorum_round() + 1))
            || committee.exceeds_one_third(queue.estimate_stake(view, self.own_round() + 1))
    }

    /// Returns the round for which [`Self::propose`] may be called. The host may postpone it.
    pub fn get_proposal_round(&self, now: Duration) -> Option<Round> {
        self.plan_proposal(now).filter(|&(_, time)| time <= now).map(|(round, _)| round)
    }

    fn plan_proposal(&self, now: Duration) -> Option<(Round, Duration)> {
        match self.unsynced_proposal {
            Some(_) => None,
            None => self.pacemaker.plan_proposal(now, &self.view),
        }
    }

    /// Withholds the commits after the first one whose leader round is at least `round`. Blocks are
    /// still accepted and proposed, as in any stall of the commits.
    pub fn set_commit_limit(&mut self, round: Round) {
        self.view.commit_limit = round;
    }

    /// While it is set, no missing block is requested. Broadcast blocks are still accepted.
    pub fn set_fetching_suspended(&mut self, is_suspended: bool) {
        self.intake.fetcher.is_suspended = is_suspended;
    }

    pub fn commit_limit(&self) -> Round {
        self.view.commit_limit
    }

    pub fn is_at_commit_limit(&self) -> bool {
        self.view.state.leader_round() >= self.view.commit_limit
    }

    /// Forbids proposals at or below `round`. The signing floor never decreases.
    pub fn set_signing_floor(&mut self, round: Round) {
        self.pacemaker.raise_signing_floor(round);
    }

    /// Returns the blocks that [`Self::propose`] would cite in `round`, without those that are known
    /// only from a snapshot. An uncommitted parent comes with its predecessor: the block of its own
    /// author that it cites in the previous round.
    pub fn list_parents(&self, round: Round) -> Vec<(&Block, Option<&Block>)> {
        let parents = self.pacemaker.select_parents(&self.view, round).into_iter();
        let blocks = parents.filter_map(|parent| {
            let predecessor = self.view.dag.find_predecessor(parent).and_then(Node::get_block);
            Some((parent.get_block()?, predecessor))
        });
        blocks.collect()
    }

    /// Signs the next block with `key`. The host logs it after the blocks of all earlier events, syncs the
    /// log and then calls [`Self::handle_proposal_synced`].
    ///
    /// # Panics
    /// If [`Self::get_proposal_round`] is `None`, or `payload` exceeds `max_payload_bytes`.
    pub fn propose(
        &mut self,
        now: Duration,
        key: &SigningKey,
        timestamp_ms: u64,
        payload: Bytes,
    ) -> BlockEnvelope {
        let round = self.get_proposal_round(now).expect("the pacemaker allows no proposal now");
        let View { epoch, own_index, dag, .. } = &self.view;
        let parents = self.pacemaker.select_parents(&self.view, round);
        let parents: Vec<_> = parents.iter().map(|parent| parent.reference).collect();
        self.pacemaker.record_proposal(now, &self.view, round, &parents);
        let author = own_index.expect("only a member has a proposal round");
        let block = Block::sign(epoch, key, author, round, timestamp_ms, &parents, payload);
        block.check_structure(epoch).expect("an own block is valid");
        let parent_digests = Some(parents.iter().map(|parent| parent.digest).collect());
        let block = VerifiedBlock::from_trusted(Arc::new(block));
        let envelope = BlockEnvelope { block, parent_digests };
        let resolved = dag.resolve_block(&envelope, Round(0)).expect("the parents are in the DAG");
        self.unsynced_proposal.insert(resolved).envelope.to_unverified()
    }

    /// Adds the proposal to the DAG and broadcasts it. Before the sync it must not count in a
    /// decision, because a restart could replace it with a different block.
    pub fn handle_proposal_synced(&mut self, now: Duration) {
        let proposal = self.unsynced_proposal.take().expect("a proposal awaits its sync");
        let floor = self.unsent_floor.take().map(Message::Floor);
        // The envelope has parent digests only if a peer is unlikely to derive them.
        let block = Message::Block(proposal.envelope.to_unverified());
        self.broadcast_messages(now, floor.into_iter().chain([block]));
        self.view.accept_proposal(now, proposal);
        self.advance(now);
    }

    /// Reports that the commits through the leader of `leader_round` are durable.
    pub fn handle_commits_synced(&mut self, leader_round: Round) {
        let floor = compute_announced_floor(&self.view.epoch, leader_round);
        if self.view.own_index.is_some_and(|own_index| self.view.record_floor(own_index, floor)) {
            self.unsent_floor = Some(floor);
        }
    }

    fn broadcast_messages(&mut self, now: Duration, messages: impl IntoIterator<Item = Message>) {
        let round_interval = self.view.epoch.parameters().min_round_interval();
        self.rebroadcast_at = now + round_interval + REBROADCAST_INTERVAL;
        self.view.events.extend(messages.into_iter().map(Event::Broadcast));
    }

    /// Returns the own floor and the latest synced own block.
    fn build_progress_messages(&self) -> impl Iterator<Item = Message> + use<> {
        let View { dag, own_index, shared_floor, .. } = &self.view;
        let floor = own_index.map(|own| shared_floor.get_announced(own)).filter(|&floor| floor > 0);
        let node = own_index.and_then(|own| dag.find_first(dag.get_accepted_round(own), own));
        let block = node.and_then(|node| dag.expand_node(node));
        floor.map(Message::Floor).into_iter().chain(block.map(Message::Block))
    }

    /// Applies the next commit, which catch-up has authenticated, and emits no event for it.
    pub fn apply_commit(&mut self, now: Duration, commit: &Commit) {
        for block in &commit.blocks {
            let block = VerifiedBlock::from_trusted(block.clone());
            self.view.record_signed_block(&block);
            self.view.dag.insert_committed(now, block.reference(), Some(block));
        }
        self.view.apply_commit(commit);
    }

    /// Jumps forward to `state`, which a certified snapshot has authenticated. It does nothing if
    /// `state` is not ahead of [`Self::commit_state`].
    pub fn install_state(&mut self, now: Duration, state: CommitState) {
        if state.index() <= self.view.state.index() {
            return;
        }
        self.view.replace_state(state);
        for reference in self.view.state.iter_committed() {
            self.view.dag.insert_committed(now, reference, None);
        }
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.view.events.pop_front()
    }

    /// Returns when to call [`Self::advance`] if no input arrives. It is always later than `now`.
    pub fn get_next_timeout(&self, now: Duration) -> Option<Duration> {
        let proposal_time =
            self.plan_proposal(now).map(|(_, time)| time).filter(|&time| time > now);
        let Intake { queue, fetcher, .. } = &self.intake;
        let times =
            [proposal_time, queue.deadline(), fetcher.next_sweep_at(), Some(self.rebroadcast_at)];
        times.into_iter().flatten().min().map(|time| time.max(now + Duration::from_micros(1)))
    }

    pub fn commit_state(&self) -> &CommitState {
        &self.view.state
    }

    /// The round at or below which no block is accepted or required as a parent.
    pub fn get_shared_floor(&self) -> Round {
        self.view.get_shared_floor()
    }

    /// The highest round of an accepted block.
    pub fn highest_round(&self) -> Round {
        self.view.dag.highest_round()
    }

    /// The round of the latest known own block, including an unsynced one or one from a peer.
    pub fn own_round(&self) -> Round {
        let unsynced = self.unsynced_proposal.as_ref();
        let unsynced_round = unsynced.map_or(Round(0), |proposal| proposal.envelope.block.round());
        self.view.get_own_round().max(unsynced_round)
    }

    /// Returns the highest validly signed block of `author`, accepted or not. An unsynced own
    /// block is never returned.
    pub fn get_latest_block(&self, author: ValidatorIndex) -> Option<&Arc<Block>> {
        self.view.get_peer(author).latest_block.as_ref().map(VerifiedBlock::as_arc)
    }

    /// Returns a retained block, with its parent digests if they are still known.
    pub fn find_block(&self, reference: BlockRef) -> Option<BlockEnvelope> {
        self.view.dag.expand_node(self.view.dag.find_node(reference.into())?.1)
    }

    /// Returns the round of the latest block of `author`, which may be known only from a snapshot.
    pub fn get_reached_round(&self, author: ValidatorIndex) -> Round {
        self.view.get_reached_round(author)
    }

    pub fn get_accepted_round(&self, author: ValidatorIndex) -> Round {
        self.view.dag.get_accepted_round(author)
    }

    pub fn has_equivocated(&self, author: ValidatorIndex) -> bool {
        self.view.equivocators.has_ever_equivocated(author)
    }
}
