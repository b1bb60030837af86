//! The state of the follower that belongs to one epoch. It is rebuilt at each boundary.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::{BlockEnvelope, CommitState, Consensus};
use proofledger_types::{Endorsement, Epoch, StakeTally, ValidatorId, ValidatorIndex};

use super::boundary::Boundary;
use super::extract_votes;
use super::restart::RestartVotes;
use crate::catch_up::CatchUp;
use crate::peer_budget::PeerBudgets;
use crate::streams::{Assembler, PayloadOrder, RecentPayloads};
use crate::{BlockVote, FatalError, FollowerConfig};

/// Apart from `catch_up`, every [`ValidatorIndex`] in it is one of `epoch`.
pub(super) struct EpochCore {
    pub epoch: Arc<Epoch>,
    pub own_index: Option<ValidatorIndex>,
    pub consensus: Consensus,
    pub budgets: PeerBudgets,
    /// In step with the commit state of `consensus`.
    pub order: PayloadOrder,
    pub assembler: Assembler,
    pub recent_payloads: RecentPayloads,
    /// Its peers are the members of `serving_epoch`, by their indexes in that epoch.
    pub catch_up: CatchUp,
    /// `epoch`, or the latest known one if that has another committee.
    pub serving_epoch: Arc<Epoch>,
    pub boundary: Boundary,
    pub restart_votes: RestartVotes,
    /// This validator, and those that have sent a message in the generation of `epoch`.
    pub generation_tally: StakeTally,
    /// The members that have sent their latest block to this core.
    pub block_senders: StakeTally,
    /// The peers with a connection, whether or not they are members.
    pub connected: BTreeSet<ValidatorId>,
    /// Votes for the evaluator. They are forwarded in groups, to wake its thread less often.
    pub new_votes: Vec<BlockVote>,
    pub new_endorsements: Vec<(ValidatorIndex, Endorsement)>,
}

impl EpochCore {
    /// Returns a core without peers.
    pub fn new(
        config: &FollowerConfig,
        epoch: Arc<Epoch>,
        state: CommitState,
        blocks: Vec<BlockEnvelope>,
        now: Duration,
    ) -> Result<Self, FatalError> {
        let own_index = config.find_own_index(&epoch)?;
        let consensus_config = proofledger_consensus::Config {
            epoch: epoch.clone(),
            own_index,
            leader_timeout: config.leader_timeout,
        };
        let latest = config.chain.latest_epoch();
        let serving_epoch = if latest.has_committee_of(&epoch) { &epoch } else { latest }.clone();
        let new_votes =
            blocks.iter().flat_map(|logged| extract_votes(&logged.block, epoch.config())).collect();
        Ok(Self {
            own_index,
            consensus: Consensus::new(consensus_config, state, blocks, now),
            budgets: PeerBudgets::new(epoch.clone(), now),
            order: PayloadOrder::new(&epoch),
            assembler: Assembler::new(epoch.clone(), own_index.unwrap_or_default()),
            recent_payloads: RecentPayloads::default(),
            catch_up: CatchUp::new(
                config,
                serving_epoch.clone(),
                config.find_member(&serving_epoch),
                now,
            ),
            serving_epoch,
            boundary: Boundary::default(),
            restart_votes: RestartVotes::default(),
            generation_tally: StakeTally::from_validators(epoch.committee(), own_index),
            block_senders: StakeTally::new(epoch.committee()),
            connected: BTreeSet::new(),
            new_votes,
            new_endorsements: Vec::new(),
            epoch,
        })
    }

    /// Takes over what outlives an epoch: the backfill, and the connection and the debt of each peer.
    pub fn inherit_state(&mut self, now: Duration, previous: Self) {
        for &peer in &previous.connected {
            self.set_connected(peer, true);
            if let Some(index) = self.epoch.find_index(peer) {
                self.consensus.handle_connected(now, index);
            }
        }
        self.budgets.inherit_accounts(previous.budgets, &self.connected);
        self.catch_up.inherit_backfill(previous.catch_up);
    }

    /// Makes catch-up start over with the latest known committee, if that is another one.
    pub fn update_serving_epoch(&mut self, config: &FollowerConfig, now: Duration) {
        let latest = config.chain.latest_epoch();
        if latest.has_committee_of(&self.serving_epoch) {
            return;
        }
        let catch_up = CatchUp::new(config, latest.clone(), config.find_member(latest), now);
        let previous = std::mem::replace(&mut self.catch_up, catch_up);
        self.catch_up.inherit_backfill(previous);
        for index in self.connected.iter().filter_map(|&peer| latest.find_index(peer)) {
            self.catch_up.set_connected(index, true);
        }
        self.serving_epoch = latest.clone();
    }

    pub fn set_connected(&mut self, peer: ValidatorId, is_connected: bool) {
        match is_connected {
            true => self.connected.insert(peer),
            false => self.connected.remove(&peer),
        };
        self.budgets.clear_queues(peer);
        self.boundary.forget_peer(peer);
        if let Some(index) = self.serving_epoch.find_index(peer) {
            self.catch_up.set_connected(index, is_connected);
        }
        if let Some(index) = self.epoch.find_index(peer) {
            self.assembler.set_connected(index, is_connected);
        }
    }
}
