//! Byzantine validators that run no validator code. They read the state of all others, sign what
//! suits it, and reach each recipient at once, even across a partition.

mod blocks;
mod boundary;
mod moves;
mod seeds;
mod strategy;
mod streams;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use proofledger_consensus::{BlockEnvelope, BlockQuery, BlockRef, Consensus, Message};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{
    Chain, Epoch, EpochIndex, ProviderId, Round, Stake, StakeTally, ValidatorId, ValidatorKeys,
    Vote,
};
use proofledger_validator::{EpochTag, PeerEnvelope, PeerMessage};
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::{Random, choose_item};
use blocks::BlockFactory;
pub use strategy::*;
use streams::{HeaderFactory, build_filler};

/// The probability per round that the audiences get new members.
const RESHUFFLE_PROBABILITY: f64 = 0.05;

/// The consensus state of each running validator in the selected epoch.
pub type States<'a> = BTreeMap<ValidatorId, &'a Consensus>;

/// What a member does to its connection with another validator.
pub enum LinkAction {
    Connect,
    Send { envelope: PeerEnvelope, copy_count: usize },
    Disconnect,
}

pub struct Coalition {
    chain: Arc<Chain>,
    seed: TestnetSeed,
    pub strategy: Strategy,
    random: Random,
    pub members: Vec<ValidatorId>,
    /// The other validators. An audience is a prefix.
    recipients: Vec<ValidatorId>,
    /// Pairs of a member and a recipient.
    connections: BTreeSet<(ValidatorId, ValidatorId)>,
    /// The state of the selected epoch.
    pub dag: EpochState,
    other_dags: BTreeMap<EpochIndex, EpochState>,
    /// The encoded evidence that clients have sent to members, and that no fragment has yet.
    evidence: Vec<Vec<u8>>,
    filler: Vec<u8>,
    /// Each with its member and its recipient.
    actions: Vec<(ValidatorId, ValidatorId, LinkAction)>,
}

/// What the coalition has seen and signed in the DAG of one epoch.
pub struct EpochState {
    epoch: Arc<Epoch>,
    pub factory: BlockFactory,
    /// The last round whose regular blocks were signed or left out.
    round: Round,
    /// The last round to sign, until every running validator has committed the second round.
    pause: Option<(Round, Round)>,
    /// An honest vote for the closing checkpoint.
    pub closing_vote: Option<Vote>,
    /// The newest checkpoint vote in an honest block.
    pub newest_vote: Option<Vote>,
}

impl EpochState {
    fn new(epoch: &Arc<Epoch>, factory: BlockFactory) -> Self {
        Self {
            epoch: epoch.clone(),
            factory,
            round: epoch.descriptor().first_round - 1,
            pause: None,
            closing_vote: None,
            newest_vote: None,
        }
    }
}

impl Coalition {
    pub fn new(
        chain: Arc<Chain>,
        seed: TestnetSeed,
        members: Vec<ValidatorId>,
        strategy: Strategy,
        random: Random,
    ) -> Self {
        let derive_keys = |member| ValidatorKeys::from_seed(&seed.derive_validator_seed(member));
        let keys = members.iter().map(|&member| (member, derive_keys(member).signing_key));
        let headers = HeaderFactory::new(strategy.streams.clone());
        let epoch = chain.genesis_epoch();
        let validators = epoch.roster().iter_validators();
        Self {
            recipients: validators.filter(|validator| !members.contains(validator)).collect(),
            connections: BTreeSet::new(),
            dag: EpochState::new(epoch, BlockFactory::new(epoch.clone(), keys.collect(), headers)),
            other_dags: BTreeMap::new(),
            evidence: Vec::new(),
            filler: build_filler(
                &chain,
                &seed.derive_provider_seed(ProviderId(0)).to_signing_key(),
            ),
            actions: Vec::new(),
            chain,
            seed,
            strategy,
            random,
            members,
        }
    }

    pub fn is_connected(&self, member: ValidatorId, recipient: ValidatorId) -> bool {
        self.connections.contains(&(member, recipient))
    }

    pub fn take_actions(&mut self) -> Vec<(ValidatorId, ValidatorId, LinkAction)> {
        if self.strategy.is_disconnecting {
            let audience = self.list_audience(Audience::BareQuorum);
            self.disconnect_all_except(&audience);
        }
        std::mem::take(&mut self.actions)
    }

    pub fn disconnect_all_except(&mut self, kept: &[ValidatorId]) {
        let closed = self.connections.extract_if(.., |(_, recipient)| !kept.contains(recipient));
        self.actions.extend(closed.map(|(from, to)| (from, to, LinkAction::Disconnect)));
    }

    /// Reacts to `occasion` at `victim`, and returns the number of moves made.
    pub fn handle_occasion(
        &mut self,
        states: &States,
        victim: ValidatorId,
        mut occasion: Occasion,
    ) -> usize {
        let Some(&state) = states.get(&victim) else { return 0 };
        let get_leader_round = |state: &&Consensus| state.commit_state().leader_round();
        let min_leader_round = states.values().map(get_leader_round).min();
        self.dag.pause.take_if(|&mut (_, leader_round)| min_leader_round >= Some(leader_round));
        match occasion {
            Occasion::Start => {
                self.connections.retain(|&(_, recipient)| recipient != victim);
                self.actions.retain(|&(_, recipient, _)| recipient != victim);
                if self.strategy.parent_selections == [ParentSelection::Timely] {
                    let latest = self.dag.factory.list_citable_blocks(self.dag.round);
                    latest.into_iter().for_each(|envelope| self.send_block(victim, envelope));
                }
            }
            Occasion::Broadcast if state.own_round() > get_leader_round(&state) + 3 => {
                occasion = Occasion::UndecidedLeader;
            }
            _ => {}
        }
        let mut moves = Vec::new();
        if self.strategy.occasions.contains(&occasion) && self.dag.pause.is_none() {
            moves.clone_from(&self.strategy.moves);
            moves.retain(|_| self.random.random_ratio(self.strategy.move_percent, 100));
            moves.shuffle(&mut self.random);
        }
        for &next_move in &moves {
            tracing::debug!(%victim, ?occasion, ?next_move, "the coalition moves");
            self.make_move(next_move, victim, state);
        }
        if let [ParentSelection::WithoutFirstRank { adds_reveals }] =
            self.strategy.parent_selections[..]
        {
            self.send_blocks_without_first_rank(state, adds_reveals);
        } else if state.own_round() > self.dag.round {
            self.dag.round = state.own_round();
            self.send_fragments(state);
            self.send_regular_blocks(state);
        }
        moves.len()
    }

    fn send_regular_blocks(&mut self, state: &Consensus) {
        if self.random.random_bool(RESHUFFLE_PROBABILITY) {
            self.recipients.shuffle(&mut self.random);
        }
        let is_led_by_member = |age: &usize| {
            let round = self.dag.round.saturating_sub(*age as u64);
            self.members.contains(
                &self
                    .dag
                    .epoch
                    .get_id(state.commit_state().get_first_leader(&self.dag.epoch, round)),
            )
        };
        let audiences = &self.strategy.audiences[(0..3).find(is_led_by_member).unwrap_or(3)];
        let audience = choose_item(audiences, &mut self.random);
        let recipients = self.list_audience(audience);
        if recipients.is_empty() || self.dag.pause.is_some_and(|(round, _)| self.dag.round > round)
        {
            return;
        }
        for author in self.members.clone() {
            if !self.dag.factory.is_position_used(self.dag.round, author)
                && let Some(envelope) = self.sign_block(self.dag.round, author, &[])
            {
                self.dag.factory.add_citable(envelope.block.reference());
                recipients.iter().for_each(|&to| self.send_block(to, envelope.clone()));
            }
        }
    }

    /// Handles a message that the validator `from` sent to `member`.
    pub fn handle_message(
        &mut self,
        from: ValidatorId,
        member: ValidatorId,
        message: &PeerMessage,
    ) {
        let reply = match message {
            PeerMessage::Consensus(Message::FetchRequest(queries)) => {
                return self.answer_queries(from, member, queries);
            }
            PeerMessage::Stream(message) => {
                self.answer_stream_message(member, message).map(PeerMessage::Stream)
            }
            PeerMessage::RecoveryQuery if self.strategy.answer_percent > 0 => {
                Some(PeerMessage::RecoveryAnswer(Default::default()))
            }
            _ => None,
        };
        reply.into_iter().for_each(|reply| self.send_copies(member, from, reply, 1));
    }

    /// Any member may supply a block, so that the coalition uses the allowances of all of them.
    fn answer_queries(&mut self, to: ValidatorId, member: ValidatorId, queries: &[BlockQuery]) {
        if !self.random.random_ratio(self.strategy.answer_percent, 100) {
            return;
        }
        for &BlockQuery { round, author, digest } in queries {
            let envelope = match digest {
                Some(digest) => {
                    self.dag.factory.find_signed(BlockRef { round, author, digest }).cloned()
                }
                None if self.dag.pause.is_none() => {
                    self.sign_block(round, ValidatorId(author.0), &[])
                }
                None => None,
            };
            if let Some(envelope) = envelope {
                let from = if self.random.random() { member } else { self.choose_member() };
                let response = Message::FetchResponse(vec![envelope]);
                self.send_copies(from, to, PeerMessage::Consensus(response), 1);
            }
        }
    }

    fn list_audience(&mut self, audience: Audience) -> Vec<ValidatorId> {
        let committee = self.dag.epoch.roster();
        let member_stake = StakeTally::from_validators(committee, self.members.clone()).stake();
        let (mut recipients, mut stake) = (self.recipients.clone(), Stake(0));
        recipients.retain(|&recipient| {
            let earlier_stake = stake;
            stake += committee.get_stake(recipient);
            match audience {
                Audience::Everyone => true,
                Audience::Nobody => false,
                Audience::BareQuorum => !committee.is_quorum(member_stake + earlier_stake),
                Audience::Minority => !committee.exceeds_one_third(stake),
                Audience::Random => self.random.random(),
            }
        });
        recipients
    }

    fn choose_member(&mut self) -> ValidatorId {
        choose_item(&self.members, &mut self.random)
    }

    fn may_sign(&self, round: Round, author: ValidatorId) -> bool {
        self.strategy.may_equivocate || !self.dag.factory.is_position_used(round, author)
    }

    /// Signs a block that cites `required`, if the strategy and the known blocks allow one.
    fn sign_block(
        &mut self,
        round: Round,
        author: ValidatorId,
        required: &[BlockRef],
    ) -> Option<BlockEnvelope> {
        let selection = choose_item(&self.strategy.parent_selections, &mut self.random);
        let position = self.may_sign(round, author).then_some((round, author))?;
        self.dag.factory.sign_block(position, required, selection, &mut self.random)
    }

    fn send_block(&mut self, to: ValidatorId, envelope: BlockEnvelope) {
        let author = envelope.block.author();
        self.send_copies(
            ValidatorId(author.0),
            to,
            PeerMessage::Consensus(Message::Block(envelope)),
            1,
        );
    }

    fn send_copies(
        &mut self,
        from: ValidatorId,
        to: ValidatorId,
        message: PeerMessage,
        copy_count: usize,
    ) {
        self.send_envelopes(
            from,
            to,
            message.into_envelope(EpochTag::new(&self.dag.epoch)),
            copy_count,
        );
    }

    fn send_envelopes(
        &mut self,
        from: ValidatorId,
        to: ValidatorId,
        envelope: PeerEnvelope,
        copy_count: usize,
    ) {
        if self.connections.insert((from, to)) {
            self.actions.push((from, to, LinkAction::Connect));
        }
        self.actions.push((from, to, LinkAction::Send { envelope, copy_count }));
    }
}
