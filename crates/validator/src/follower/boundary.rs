//! The end of an epoch: the closing vote, the exchange of handovers, and the start of the next core.
//! `docs/design/epochs.md` has the argument.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::CommitState;
use proofledger_ledger::Divergence;
use proofledger_types::{EpochIndex, Handover, ValidatorId, Vote};
use tracing::{debug, error, info};

use super::Follower;
use super::epoch_core::EpochCore;
use super::restart::{MAX_HANDOVER_COUNT, select_handovers};
use crate::{
    Effect, EpochTag, EvaluatorInput, FatalError, HandoverRequest, LogCommand, PeerMessage,
};

/// The interval at which a closing vote or a request for a handover is repeated.
const REPEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A validator that cannot enter the next epoch serves its peers for this long before it stops.
const STOP_DELAY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Default)]
struct Peer {
    /// The highest epoch of a message on the current connection.
    epoch: EpochTag,
    next_request_at: Duration,
}

#[derive(Default)]
pub(super) struct Boundary {
    peers: BTreeMap<ValidatorId, Peer>,
    /// When the closing commit had been evaluated.
    closed_at: Option<Duration>,
    /// The number of the sync that covers the closing commit and every known handover.
    sync_number: u64,
    next_broadcast_at: Duration,
    stop_at: Option<Duration>,
}

impl Boundary {
    pub fn forget_peer(&mut self, peer: ValidatorId) {
        self.peers.remove(&peer);
    }
}

impl Follower {
    /// Returns whether the last commit of the epoch has been evaluated.
    pub fn is_closed(&self) -> bool {
        self.core.consensus.is_at_commit_limit() && self.evaluation.len() == 0
    }

    /// Returns whether a handover to a later epoch is known.
    pub fn is_superseded(&self) -> bool {
        self.config.chain.latest_epoch().index() > self.core.epoch.index()
    }

    /// Returns whether the node cannot enter the next epoch, and will stop.
    pub fn is_stopping(&self) -> bool {
        self.core.boundary.stop_at.is_some()
    }

    /// Returns whether the core may be replaced. A late report about an old commit would be applied
    /// to the new core, and a restart cannot read a snapshot without the handovers before it.
    pub(super) fn can_leave_epoch(&self) -> bool {
        self.evaluation.is_evaluator_idle()
            && self.log.has_synced(self.core.boundary.sync_number)
            && !self.is_stopping()
    }

    /// Notes that `peer` sent a message in `epoch`, and returns whether it has just entered the
    /// own one.
    pub fn observe_peer_epoch(
        &mut self,
        now: Duration,
        peer: ValidatorId,
        epoch: EpochTag,
    ) -> bool {
        self.record_peer_generation(peer, epoch.generation);
        let is_unknown = epoch > EpochTag::new(self.config.chain.latest_epoch())
            && epoch.generation >= self.get_min_generation();
        let is_own = epoch == self.get_epoch_tag() && self.is_live();
        let state = self.core.boundary.peers.entry(peer).or_default();
        let has_entered = state.epoch < epoch && is_own;
        state.epoch = state.epoch.max(epoch);
        if is_unknown && now >= state.next_request_at {
            state.next_request_at = now + REPEAT_INTERVAL;
            self.send_to_peer(peer, PeerMessage::HandoverRequest(self.build_handover_request()));
        }
        has_entered
    }

    /// Returns the handover that closes `epoch`.
    fn find_handover(&self, epoch: EpochIndex) -> Option<Arc<Handover>> {
        self.config.chain.iter_handovers().nth(epoch.to_usize()).cloned().map(Arc::new)
    }

    pub fn answer_handover_request(&mut self, peer: ValidatorId, request: &HandoverRequest) {
        if let Some(handovers) = select_handovers(&self.config.chain, request) {
            self.send_to_peer(peer, PeerMessage::Handovers(handovers));
        }
    }

    /// Verifies and stores consecutive handovers, and returns whether one is new. `source` is the
    /// peer that has sent them, if any.
    pub fn handle_handovers(
        &mut self,
        now: Duration,
        source: Option<ValidatorId>,
        handovers: &[Handover],
    ) -> bool {
        let (chain, handovers) =
            (self.config.chain.clone(), &handovers[..handovers.len().min(MAX_HANDOVER_COUNT)]);
        let unknown = match chain.verify_handovers(handovers) {
            Ok(epochs) if epochs.is_empty() => return false,
            Ok(epochs) => &handovers[handovers.len() - epochs.len()..],
            Err(error) => {
                debug!(?source, %error, "ignoring an invalid handover");
                return false;
            }
        };
        if !self.check_restarts(unknown).map_err(|error| self.stop_process(error)).unwrap_or(false)
        {
            return false;
        }
        chain.add_handovers(unknown).expect("only this follower changes the chain");
        if let Err(error) = self.config.find_own_index(chain.latest_epoch()) {
            error!("{error}; the node stops in {} s", STOP_DELAY.as_secs());
            self.core.boundary.stop_at.get_or_insert(now + STOP_DELAY);
            self.core.boundary.next_broadcast_at = now;
        }
        if unknown.iter().any(|handover| handover.get_restart().is_some()) {
            self.core.catch_up.forget_network_state();
        }
        self.core.update_serving_epoch(&self.config, now);
        for handover in unknown {
            self.append_to_log(LogCommand::SaveHandover(Arc::new(handover.clone())), 0);
        }
        self.core.boundary.sync_number = self.start_sync(now);
        if let Some(source) = source {
            self.core.boundary.peers.entry(source).or_default().next_request_at = now;
        }
        self.next_tick_at = now;
        true
    }

    /// Takes the next step of a handover. `own_vote` is for the last evaluated checkpoint.
    pub fn advance_boundary(
        &mut self,
        now: Duration,
        own_vote: Option<Vote>,
    ) -> Result<(), FatalError> {
        let is_closed = self.is_closed();
        if is_closed && self.core.boundary.closed_at.is_none() {
            let (epoch, round) = (self.core.epoch.index(), self.evaluation.leader_round());
            info!(%epoch, %round, "the epoch has closed");
            self.core.boundary.closed_at = Some(now);
            self.core.boundary.sync_number = self.start_sync(now);
        }
        let boundary = &mut self.core.boundary;
        if !(is_closed || boundary.stop_at.is_some()) || !self.log.has_synced(boundary.sync_number)
        {
            return Ok(());
        }
        let is_broadcast_due = now >= boundary.next_broadcast_at;
        if is_broadcast_due {
            boundary.next_broadcast_at = now + REPEAT_INTERVAL;
        }
        if let Some(stop_at) = boundary.stop_at {
            // No peer asks a validator that stays in the old epoch for the handover.
            if is_broadcast_due && let Some(handover) = self.find_handover(self.core.epoch.index())
            {
                self.broadcast_message(PeerMessage::Handovers(vec![(*handover).clone()]));
            }
            if now >= stop_at {
                self.config.find_own_index(self.config.chain.latest_epoch())?;
            }
        } else if let Some(handover) = self.find_handover(self.core.epoch.index()) {
            self.enter_next_epoch(now, handover)?;
        } else if is_broadcast_due
            && let Some((own_index, vote)) = self.core.own_index.zip(own_vote)
        {
            // A validator that is recovering, or far below the old DAG's head, signs no block.
            self.send_closing_vote(own_index, vote);
        }
        Ok(())
    }

    fn enter_next_epoch(
        &mut self,
        now: Duration,
        handover: Arc<Handover>,
    ) -> Result<(), FatalError> {
        let (closing, state) = (&handover.certified, self.core.consensus.commit_state());
        if closing.checkpoint.commit_digest != state.digest() {
            let (index, certified_digest) = (closing.certificate.index, closing.certificate.digest);
            return Err(Divergence { index, own_digest: None, certified_digest }.into());
        }
        let index = handover.next_epoch.index;
        self.closing_outage = (state.leader_round(), self.find_reported_outage());
        let state = state.start_epoch(self.config.get_epoch(index)?);
        self.replace_core(now, index, state)?;
        self.effects.push_back(Effect::Log(LogCommand::StartEpoch(index)));
        self.effects.push_back(Effect::Evaluate(EvaluatorInput::StartEpoch(handover)));
        Ok(())
    }

    /// Continues from `state` in epoch `index`. The caller tells the log and the evaluator.
    pub(super) fn replace_core(
        &mut self,
        now: Duration,
        index: EpochIndex,
        state: CommitState,
    ) -> Result<(), FatalError> {
        let epoch = self.config.get_epoch(index)?.clone();
        let (leader_round, protocol_version) = (state.leader_round(), epoch.config().version);
        let core = EpochCore::new(&self.config, epoch.clone(), state, Vec::new(), now)?;
        self.was_history_confirmed = self.is_history_confirmed();
        let previous = std::mem::replace(&mut self.core, core);
        let handover_time = previous.boundary.closed_at.map(|closed_at| now - closed_at);
        let handover_ms = handover_time.map(|time| time.as_millis());
        info!(epoch = %index, protocol_version, %leader_round, handover_ms, "entered an epoch");
        self.core.inherit_state(now, previous);
        // Only the evaluator can tell that a commit of the new epoch does not close it.
        self.core.consensus.set_commit_limit(epoch.descriptor().first_round);
        self.log.cancel_completions();
        self.next_tick_at = now;
        self.effects.push_back(Effect::StartEpoch(epoch));
        Ok(())
    }
}
