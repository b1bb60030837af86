//! One `Consensus` whose peers are played by a [`DagBuilder`].

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::{
    BlockEnvelope, BlockQuery, BlockRef, Commit, Consensus, Event, Message,
};
use proofledger_types::Round;

use crate::builder::DagBuilder;
use crate::fixture::{Fixture, to_validator};

pub struct Observer {
    pub consensus: Consensus,
    pub now: Duration,
    /// The `Accepted` and `Committed` events, and the own proposals.
    pub log: Vec<Event>,
    pub accepted: BTreeSet<BlockRef>,
    pub commits: Vec<Arc<Commit>>,
    /// The messages of the `Send` events, with their receivers.
    pub sent: Vec<(usize, Message)>,
    pub broadcasts: Vec<Message>,
    /// The default sender of messages.
    pub peer: usize,
    /// The floor that every peer announces at a restart.
    pub peer_floor: Round,
    index: usize,
    fixture: Fixture,
}

impl Observer {
    /// Starts validator `index`, connected to every other validator.
    pub fn new(dag: &DagBuilder, index: usize) -> Self {
        let mut observer = Self {
            consensus: dag.fixture.restore_consensus(index, &[], Duration::ZERO),
            now: Duration::ZERO,
            log: Vec::new(),
            accepted: BTreeSet::new(),
            commits: Vec::new(),
            sent: Vec::new(),
            broadcasts: Vec::new(),
            peer: (index + 1) % dag.fixture.keys.len(),
            peer_floor: Round::MAX,
            index,
            fixture: dag.fixture.clone(),
        };
        observer.restart();
        observer
    }

    /// Starts validator 0 and delivers all of `dag` to it.
    pub fn observe(dag: &DagBuilder) -> Self {
        let mut observer = Self::new(dag, 0);
        observer.deliver_all(dag);
        observer
    }

    pub fn restart(&mut self) {
        self.consensus = self.fixture.restore_consensus(self.index, &self.log, self.now);
        for peer in (0..self.fixture.keys.len()).filter(|&peer| peer != self.index) {
            self.consensus.handle_connected(self.now, to_validator(peer));
            // Peers that are far ahead make the shared floor the own one.
            self.consensus.handle_message(
                self.now,
                to_validator(peer),
                Message::Floor(self.peer_floor),
            );
        }
        self.advance_ms(0);
    }

    pub fn get_floor(&self) -> Round {
        self.consensus.commit_state().get_floor(&self.fixture.epoch)
    }

    pub fn get_proposal_round(&self) -> Option<Round> {
        self.consensus.get_proposal_round(self.now)
    }

    pub fn list_leaders(&self) -> Vec<BlockRef> {
        self.commits.iter().map(|commit| commit.leader().reference()).collect()
    }

    pub fn advance_ms(&mut self, duration_ms: u64) {
        self.now += Duration::from_millis(duration_ms);
        self.consensus.advance(self.now);
        while let Some(event) = self.consensus.poll_event() {
            self.record_event(event);
        }
    }

    fn record_event(&mut self, event: Event) {
        match event {
            Event::Accepted(ref envelope) => {
                self.accepted.insert(envelope.block.reference());
                self.log.push(event);
            }
            Event::Committed(ref commit) => {
                self.commits.push(commit.clone());
                self.log.push(event);
            }
            Event::Send { message: Message::Floor(_), .. } => {}
            Event::Send { to, message } => self.sent.push((to.to_usize(), message)),
            Event::Broadcast(message) => self.broadcasts.push(message),
            Event::Equivocation { .. } => {}
        }
    }

    pub fn receive_message(&mut self, from: usize, message: Message) {
        self.consensus.handle_message(self.now, to_validator(from), message);
        self.advance_ms(0);
    }

    /// Delivers `references` in one burst, without parent digests and without answering fetches.
    pub fn receive_blocks(&mut self, dag: &DagBuilder, references: &[BlockRef]) {
        for reference in references {
            let message = Message::Block(dag.blocks[reference].block.clone().into());
            self.consensus.handle_message(self.now, to_validator(self.peer), message);
        }
        self.advance_ms(0);
    }

    /// Removes the sent messages, answers the probes, and returns each fetch query with its receiver.
    pub fn take_queries(&mut self) -> Vec<(usize, BlockQuery)> {
        let mut queries = Vec::new();
        for (peer, message) in self.sent.drain(..) {
            if let Message::FetchRequest(request) = message {
                queries.extend(request.into_iter().map(|query| (peer, query)));
            } else if let Message::ProbeRequest(request_count) = message {
                let response = Message::ProbeResponse(request_count);
                self.consensus.handle_message(self.now, to_validator(peer), response);
            }
        }
        queries
    }

    /// Advances the time and answers fetches from `dag` until no new one is sent.
    pub fn serve_fetches(&mut self, dag: &DagBuilder) {
        loop {
            self.advance_ms(30);
            let queries = self.take_queries();
            if queries.is_empty() {
                return;
            }
            for (peer, query) in queries {
                let envelopes = dag.find_block(query).into_iter().collect();
                self.receive_message(peer, Message::FetchResponse(envelopes));
            }
        }
    }

    /// Delivers `root` and its history, round by round.
    pub fn deliver_history(&mut self, dag: &DagBuilder, root: BlockRef) {
        let floor = self.get_floor();
        let is_missing = |block: BlockRef| block.round > floor && !self.accepted.contains(&block);
        let history = Vec::from_iter(dag.collect_history(root, is_missing));
        for references in history.chunk_by(|left, right| left.round == right.round) {
            self.receive_blocks(dag, references);
            self.serve_fetches(dag);
        }
    }

    pub fn deliver_all(&mut self, dag: &DagBuilder) {
        dag.blocks.keys().for_each(|&reference| self.deliver_history(dag, reference));
    }

    /// Applies and logs `commit` as catch-up does.
    pub fn apply_fetched_commit(&mut self, commit: &Arc<Commit>) {
        self.consensus.apply_commit(self.now, commit);
        for block in &commit.blocks {
            self.record_event(Event::Accepted(block.clone().into()));
        }
        self.record_event(Event::Committed(commit.clone()));
    }

    /// Proposes and syncs a block, and adds it to `dag`.
    pub fn propose_block(&mut self, dag: &mut DagBuilder) -> BlockRef {
        let envelope =
            self.consensus.propose(self.now, &self.fixture.keys[self.index], 0, "own".into());
        self.record_event(Event::Accepted(envelope));
        self.consensus.handle_proposal_synced(self.now);
        dag.insert_block(self.reconnect_peer().unwrap())
    }

    /// Returns the block that a reconnection makes the validator send.
    pub fn reconnect_peer(&mut self) -> Option<BlockEnvelope> {
        self.advance_ms(0);
        let sent_count = self.sent.len();
        self.consensus.handle_connected(self.now, to_validator(self.peer));
        self.advance_ms(0);
        match self.sent.drain(sent_count..).next_back()? {
            (_, Message::Block(envelope)) => Some(envelope),
            (_, message) => panic!("expected a block, but got {message:?}"),
        }
    }
}
