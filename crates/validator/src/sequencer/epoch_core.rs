//! The state of the sequencer that belongs to one epoch. It is rebuilt at each boundary.

use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::{BlockEnvelope, CommitState, Consensus};
use proofledger_types::{Epoch, FragmentRef, Round, Stake, ValidatorIndex};

use super::boundary::Boundary;
use super::extract_votes;
use super::upgrade_support::StopDetector;
use crate::catch_up::CatchUp;
use crate::cutoffs::Cutoffs;
use crate::peer_budget::PeerBudgets;
use crate::recovery::Recovery;
use crate::replication::PromisedPrefixes;
use crate::streams::{Assembler, Attestations, PayloadOrder, RecentPayloads, Sender, Witness};
use crate::{BlockVote, Config, FatalError};

/// Every [`ValidatorIndex`] in it is one of `epoch`.
pub(super) struct EpochCore {
    pub epoch: Arc<Epoch>,
    pub own_index: ValidatorIndex,
    pub consensus: Consensus,
    pub budgets: PeerBudgets,
    pub prefixes: PromisedPrefixes,
    pub sender: Sender,
    pub witness: Witness,
    /// In step with the commit state of `consensus`.
    pub order: PayloadOrder,
    pub assembler: Assembler,
    pub attestations: Attestations,
    pub recent_payloads: RecentPayloads,
    pub catch_up: CatchUp,
    pub recovery: Recovery,
    pub cutoffs: Cutoffs,
    /// The last request for what the uncommitted blocks order, during a halt.
    pub requested_fragments: Vec<FragmentRef>,
    pub boundary: Boundary,
    pub stop_detector: StopDetector,
    pub is_connected: Vec<bool>,
    /// Votes for the evaluator. They are forwarded in groups, to wake its thread less often.
    pub new_votes: Vec<BlockVote>,
}

impl EpochCore {
    /// Returns a core without peers or promises, whose disk is unconfirmed.
    pub fn new(
        config: &Config,
        epoch: Arc<Epoch>,
        state: CommitState,
        blocks: Vec<BlockEnvelope>,
        now: Duration,
    ) -> Result<Self, FatalError> {
        let (own_index, committee) = (config.find_own_index(&epoch)?, epoch.committee());
        let consensus_config = proofledger_consensus::Config {
            epoch: epoch.clone(),
            own_index,
            signing_key: config.keys.signing_key.clone(),
            leader_timeout: config.leader_timeout,
        };
        let new_votes =
            blocks.iter().flat_map(|logged| extract_votes(&logged.block, epoch.config())).collect();
        Ok(Self {
            own_index,
            consensus: Consensus::new(consensus_config, state, blocks, now),
            budgets: PeerBudgets::new(epoch.clone(), now),
            prefixes: PromisedPrefixes::default(),
            sender: Sender::new(epoch.clone(), own_index),
            witness: Witness::new(epoch.clone(), own_index, config.keys.signing_key.clone()),
            order: PayloadOrder::new(&epoch),
            assembler: Assembler::new(epoch.clone(), own_index),
            attestations: Attestations::new(epoch.clone(), own_index),
            recent_payloads: RecentPayloads::default(),
            catch_up: CatchUp::new(config, epoch.clone(), own_index, now),
            recovery: Recovery::new(epoch.clone(), own_index, now),
            cutoffs: Cutoffs::new(epoch.clone(), own_index),
            requested_fragments: Vec::new(),
            boundary: Boundary::new(committee.size()),
            stop_detector: StopDetector::default(),
            is_connected: committee.iter_validators().map(|peer| peer == own_index).collect(),
            new_votes,
            epoch,
        })
    }

    /// Takes over what outlives an epoch: the state of the disk, the cutoffs, the backfill, and the connection
    /// and the debt of each validator that stays.
    pub fn inherit_state(&mut self, now: Duration, mut previous: Self) {
        for peer in self.epoch.clone().committee().iter_validators() {
            let id = self.epoch.get_member(peer).id;
            let Some(previous_index) = previous.epoch.find_member(|member| member.id == id) else {
                continue;
            };
            if peer != self.own_index && previous.is_connected[previous_index.to_usize()] {
                self.set_connected(peer, true);
                self.consensus.handle_connected(now, peer);
            }
            self.budgets.inherit_account(peer, &mut previous.budgets, previous_index);
        }
        self.cutoffs.restore_adopted(previous.cutoffs.adopted().to_vec(), &mut self.consensus);
        self.recovery.inherit_disk_state(previous.recovery);
        self.catch_up.inherit_backfill(previous.catch_up);
    }

    pub fn set_connected(&mut self, peer: ValidatorIndex, is_connected: bool) {
        self.is_connected[peer.to_usize()] = is_connected;
        self.budgets.clear_queues(peer);
        self.catch_up.set_connected(peer, is_connected);
        self.assembler.set_connected(peer, is_connected);
        self.boundary.forget_peer(peer);
        self.sender.set_connected(peer, is_connected);
        match is_connected {
            true => self.witness.reset_connection(peer),
            false => self.witness.close_connection(peer),
        }
    }

    /// Returns whether more than 1/3 of stake has signed a block at or above `round`.
    pub fn has_network_reached(&self, round: Round) -> bool {
        self.epoch.committee().exceeds_one_third(
            self.sum_stake(|validator| self.consensus.get_reached_round(validator) >= round),
        )
    }

    /// Returns whether a connected validator has proposed no block of `round` or later.
    pub fn has_connected_peer_below(&self, round: Round) -> bool {
        self.epoch.committee().iter_validators().any(|validator| {
            let block = self.consensus.get_latest_block(validator);
            self.is_connected[validator.to_usize()]
                && block.is_none_or(|block| block.round() < round)
        })
    }

    /// Returns whether a connected validator sends blocks that arrive too late to be ordered.
    pub fn has_distant_peer(&self) -> bool {
        let (state, gc_depth) = (self.consensus.commit_state(), self.epoch.parameters().gc_depth);
        let is_distant = |peer: ValidatorIndex| {
            self.is_connected[peer.to_usize()]
                && self.consensus.get_reached_round(peer)
                    > state.get_committed_round(peer) + gc_depth
        };
        self.epoch.committee().iter_validators().any(is_distant)
    }

    pub fn has_connected_quorum(&self) -> bool {
        let stake = self.sum_stake(|validator| self.is_connected[validator.to_usize()]);
        self.epoch.committee().is_quorum(stake)
    }

    fn sum_stake(&self, is_included: impl Fn(ValidatorIndex) -> bool) -> Stake {
        let committee = self.epoch.committee();
        let included = committee.iter_validators().filter(|&validator| is_included(validator));
        included.map(|validator| committee.get_stake(validator)).sum()
    }
}
