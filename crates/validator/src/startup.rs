//! Rebuilds a validator from its disk: the latest snapshot, later commits, then recent blocks.

use std::slice::from_ref;
use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::Commit;
use proofledger_types::{
    BlsSecretKey, Chain, Checkpoint, CommitIndex, Epoch, EpochIndex, Handover, ProtocolVersion,
    PublicKey, Registry, ValidatorIndex, ValidatorKeys, decode,
};

use crate::evaluator::get_earliest_close;
use crate::follower::Follower;
use crate::proposer::{Proposer, VoteOutbox};
use crate::sequencer::Standby;
use crate::{
    Admission, CommitSource, CommitSummary, Evaluator, EvaluatorEffect, EvaluatorInput,
    EvaluatorReport, FatalError, Sequencer, Store, StoreResult,
};

/// The identity and the local settings of a validator. No setting can affect a verdict.
#[derive(Clone)]
pub struct Config {
    /// The validator adds each handover to it, so no other validator may share it.
    pub chain: Arc<Chain>,
    pub keys: ValidatorKeys,
    /// How long a proposer waits for the leader's block.
    pub leader_timeout: Duration,
    pub batching: crate::Batching,
    /// Catch-up prefers a snapshot that skips at least this many commits.
    pub snapshot_threshold_commits: u64,
    /// The latest protocol version that the validator announces. It stops at a later one.
    pub max_protocol_version: ProtocolVersion,
}

/// The settings of a node that needs no key to follow the chain.
#[derive(Clone)]
pub struct FollowerConfig {
    /// The node adds each handover to it, so no other node may share it.
    pub chain: Arc<Chain>,
    /// The node is the member with this `public_key` in each epoch that has one.
    pub public_key: Option<PublicKey>,
    pub leader_timeout: Duration,
    /// Catch-up prefers a snapshot that skips at least this many commits.
    pub snapshot_threshold_commits: u64,
    /// The node stops at a later protocol version.
    pub max_protocol_version: ProtocolVersion,
}

impl Config {
    pub fn to_follower_config(&self) -> FollowerConfig {
        FollowerConfig {
            chain: self.chain.clone(),
            public_key: Some(self.keys.signing_key.public_key()),
            leader_timeout: self.leader_timeout,
            snapshot_threshold_commits: self.snapshot_threshold_commits,
            max_protocol_version: self.max_protocol_version,
        }
    }
}

impl FollowerConfig {
    pub(crate) fn get_epoch(&self, index: EpochIndex) -> Result<&Arc<Epoch>, FatalError> {
        self.chain.get_epoch(index).ok_or(FatalError::MissingHandover(index))
    }

    pub(crate) fn find_member(&self, epoch: &Epoch) -> Option<ValidatorIndex> {
        epoch.find_validator(self.public_key.as_ref()?)
    }

    /// Returns the index of the node if it is a member, and fails if the node cannot enter `epoch`.
    pub(crate) fn find_own_index(
        &self,
        epoch: &Epoch,
    ) -> Result<Option<ValidatorIndex>, FatalError> {
        let (required, supported) = (epoch.config().version, self.max_protocol_version);
        if required > supported {
            return Err(FatalError::UnsupportedVersion {
                epoch: epoch.index(),
                required,
                supported,
            });
        }
        Ok(self.find_member(epoch))
    }
}

/// What the sequencer needs from the replay of the log.
#[derive(Default)]
pub(crate) struct Replay {
    outbox: VoteOutbox,
    /// That of the snapshot or the applied manifest from which the replay has started.
    pub start_checkpoint: Option<Checkpoint>,
    pub own_snapshot: crate::SnapshotBytes,
    /// The summaries of the commits that were logged but not evaluated.
    pub new_summaries: Vec<CommitSummary>,
    /// A closing snapshot can become durable before its handover does.
    handover: Option<Arc<Handover>>,
    /// The logged commits from the first one whose fragments were incomplete.
    pub waiting_commits: Vec<Arc<Commit>>,
}

/// Rebuilds a validator from `store`. The effects of the replay, none of which is a report, go to
/// `handle_effect`.
pub fn restore<Ticket>(
    config: Config,
    registry: Arc<Registry>,
    store: &impl Store,
    now: Duration,
    handle_effect: impl FnMut(EvaluatorEffect) -> StoreResult<()>,
) -> Result<(Sequencer<Ticket>, Evaluator), FatalError> {
    restore_node(config.to_follower_config(), Some(config), registry, store, now, handle_effect)
}

/// Like [`restore`], for a node that follows the chain and signs nothing.
pub fn restore_follower<Ticket>(
    config: FollowerConfig,
    registry: Arc<Registry>,
    store: &impl Store,
    now: Duration,
    handle_effect: impl FnMut(EvaluatorEffect) -> StoreResult<()>,
) -> Result<(Sequencer<Ticket>, Evaluator), FatalError> {
    restore_node(config, None, registry, store, now, handle_effect)
}

fn restore_node<Ticket>(
    config: FollowerConfig,
    validator_config: Option<Config>,
    registry: Arc<Registry>,
    store: &impl Store,
    now: Duration,
    handle_effect: impl FnMut(EvaluatorEffect) -> StoreResult<()>,
) -> Result<(Sequencer<Ticket>, Evaluator), FatalError> {
    let bls_key = validator_config.as_ref().map(|config| config.keys.bls_key.clone());
    let (evaluator, mut replay) = replay_log(&config, bls_key, registry, store, handle_effect)?;
    let (outbox, handover) = (std::mem::take(&mut replay.outbox), replay.handover.take());
    let mut follower = Follower::restore(config, &evaluator, &replay, store, now)?;
    let (mut proposer, mut standby) = (None, None);
    if let Some(config) = validator_config {
        if follower.own_index().is_some() {
            proposer = Some(Proposer::restore(config, &follower, &evaluator, outbox, store, now)?);
        } else {
            let (signing_key, ledger) =
                (config.keys.signing_key.clone(), evaluator.ledger().clone());
            let admission = Admission::new(follower.epoch().clone(), signing_key, ledger.clone());
            let has_signing_floor = store.read_signing_floor()?.is_some();
            standby = Some(Standby {
                config,
                admission,
                ledger,
                has_signing_floor,
                is_distrusted: false,
                next_readiness_at: now,
            });
        }
    }
    follower.queue_replay(now, replay, &proposer);
    let mut sequencer = Sequencer::new(follower, proposer, standby);
    if let Some(handover) = handover {
        sequencer.handle_handovers(now, None, from_ref(&handover));
    }
    Ok((sequencer, evaluator))
}

/// Evaluates the latest snapshot and the logged commits after it.
fn replay_log(
    config: &FollowerConfig,
    bls_key: Option<BlsSecretKey>,
    registry: Arc<Registry>,
    store: &impl Store,
    mut handle_effect: impl FnMut(EvaluatorEffect) -> StoreResult<()>,
) -> Result<(Evaluator, Replay), FatalError> {
    for handover in store.read_handovers()? {
        let index = EpochIndex(config.chain.latest_epoch().index().0 + 1);
        config.chain.add_handover(&handover).or(Err(FatalError::MissingHandover(index)))?;
    }
    config.find_own_index(config.chain.latest_epoch())?;
    let log_epoch = config.get_epoch(store.get_log_epoch())?.index();
    let mut evaluator = Evaluator::new(config.chain.clone(), registry, bls_key);
    let mut replay = Replay::default();
    let mut evaluate_input = |evaluator: &mut Evaluator, input| {
        let mut ignored = Vec::new();
        for effect in evaluator.handle_input(input)? {
            match effect {
                EvaluatorEffect::Report(EvaluatorReport::Evaluated { ignored_blocks, .. }) => {
                    ignored = ignored_blocks;
                }
                EvaluatorEffect::Report(EvaluatorReport::Handover(handover)) => {
                    replay.handover = Some(handover);
                }
                EvaluatorEffect::Report(EvaluatorReport::Snapshot(bytes)) => {
                    replay.own_snapshot = bytes
                }
                EvaluatorEffect::Report(report) => {
                    replay.outbox.handle_report(&report, 0, evaluator.epoch().limits())
                }
                effect => handle_effect(effect)?,
            }
        }
        Ok::<_, FatalError>(ignored)
    };

    if let Some(snapshot) = store.read_snapshot()? {
        replay.start_checkpoint = Some(snapshot.certified.checkpoint.clone());
        evaluate_input(&mut evaluator, EvaluatorInput::Snapshot(Arc::new(snapshot)))?;
    } else if let Some(restart) = store.read_pending_restart()? {
        replay.start_checkpoint = Some(restart.record.checkpoint.clone());
        evaluate_input(&mut evaluator, EvaluatorInput::Restart(Arc::new(restart)))?;
    }
    let mut previous_digest = evaluator.commit_state().digest();
    for index in CommitIndex::iter(evaluator.commit_state().index() + 1..CommitIndex::MAX) {
        let epoch = evaluator.epoch().index();
        if epoch < log_epoch && evaluator.is_closed() {
            let handover = config.chain.iter_handovers().nth(epoch.to_usize());
            let handover = Arc::new(handover.expect("the chain knows log_epoch").clone());
            evaluate_input(&mut evaluator, EvaluatorInput::StartEpoch(handover))?;
        }
        let Some(bytes) = store.read_commit(index)? else { break };
        let commit: Commit = decode(&bytes)?;
        if (commit.index, commit.previous_digest) != (index, previous_digest) {
            return Err(FatalError::BrokenCommitChain(index));
        }
        previous_digest = commit.compute_digest();
        let is_next = replay.waiting_commits.is_empty();
        let fragments = if is_next { store.read_payload(index, |_| true)? } else { None };
        let Some(fragments) = fragments else {
            replay.waiting_commits.push(Arc::new(commit));
            continue;
        };
        let summary = store.read_summaries(index, 1)?.pop();
        let is_new = summary.is_none();
        let source = match summary {
            Some(CommitSummary { ignored_blocks, .. }) => CommitSource::Replayed { ignored_blocks },
            None => CommitSource::from_closed_round(get_earliest_close(&commit)),
        };
        let input = EvaluatorInput::Commit(Arc::new(commit), fragments, source);
        let ignored_blocks = evaluate_input(&mut evaluator, input)?;
        if is_new {
            let (digest, byte_count) = (previous_digest, bytes.len() as u64);
            replay.new_summaries.push(CommitSummary { index, digest, byte_count, ignored_blocks });
        }
    }
    if evaluator.epoch().index() < log_epoch {
        return Err(FatalError::BrokenCommitChain(evaluator.commit_state().index() + 1));
    }
    Ok((evaluator, replay))
}
