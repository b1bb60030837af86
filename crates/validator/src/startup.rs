//! Rebuilds a validator from its disk: the latest snapshot, later commits, then recent blocks.

use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::Commit;
use proofledger_types::{
    Chain, CommitIndex, ProtocolVersion, Registry, ValidatorIndex, ValidatorKeys, decode,
};

use crate::evaluator::get_earliest_close;
use crate::vote_outbox::VoteOutbox;
use crate::{
    CommitSource, CommitSummary, Evaluator, EvaluatorEffect, EvaluatorInput, EvaluatorReport,
    FatalError, Sequencer, Snapshot, Store, StoreResult,
};

/// The identity and the local settings of a validator. No setting can affect a verdict.
#[derive(Clone)]
pub struct Config {
    pub chain: Arc<Chain>,
    pub own_index: ValidatorIndex,
    pub keys: ValidatorKeys,
    /// How long a proposer waits for the leader's block.
    pub leader_timeout: Duration,
    /// Direct acknowledgements are requested if receipts from the DAG can take longer than this.
    pub receipt_target: Duration,
    /// Catch-up prefers a snapshot that skips at least this many commits.
    pub snapshot_threshold_commits: u64,
    /// The latest protocol version that the validator announces and runs.
    pub max_protocol_version: ProtocolVersion,
}

/// What the sequencer needs from the replay of the log.
#[derive(Default)]
pub(crate) struct Replay {
    pub outbox: VoteOutbox,
    /// The summaries of the commits that were logged but not evaluated.
    pub new_summaries: Vec<CommitSummary>,
}

/// Rebuilds a validator from `store`. The effects of the replay, none of which is a report, go to
/// `handle_effect`.
pub fn restore<Ticket>(
    config: Config,
    registry: Arc<Registry>,
    store: &impl Store,
    now: Duration,
    mut handle_effect: impl FnMut(EvaluatorEffect) -> StoreResult<()>,
) -> Result<(Sequencer<Ticket>, Evaluator), FatalError> {
    let mut evaluator =
        Evaluator::new(config.chain.genesis_epoch().clone(), registry, config.keys.bls_key.clone());
    let mut replay = Replay::default();
    let mut evaluate_input = |evaluator: &mut Evaluator, input| {
        let mut ignored = Vec::new();
        for effect in evaluator.handle_input(input)? {
            match effect {
                EvaluatorEffect::Report(EvaluatorReport::Evaluated { ignored_blocks, .. }) => {
                    ignored = ignored_blocks;
                }
                EvaluatorEffect::Report(report) => {
                    replay.outbox.handle_report(report, config.chain.genesis_epoch().limits())
                }
                effect => handle_effect(effect)?,
            }
        }
        Ok::<_, FatalError>(ignored)
    };

    if let Some(certified) = store.read_snapshot_checkpoint()? {
        let bytes = store.read_snapshot_bytes(certified.checkpoint.index, 0, usize::MAX)?;
        let snapshot = Snapshot { certified, bytes: bytes.unwrap_or_default() };
        evaluate_input(&mut evaluator, EvaluatorInput::Snapshot(Arc::new(snapshot)))?;
    }
    for index in CommitIndex::iter(evaluator.commit_state().index() + 1..CommitIndex::MAX) {
        let Some(bytes) = store.read_commit(index)? else { break };
        let commit: Commit = decode(&bytes)?;
        if (commit.index, commit.previous_digest) != (index, evaluator.commit_state().digest()) {
            return Err(FatalError::BrokenCommitChain(index));
        }
        let summary = store.read_summaries(index, 1)?.pop();
        let is_new = summary.is_none();
        let source = match summary {
            Some(CommitSummary { ignored_blocks, .. }) => CommitSource::Replayed { ignored_blocks },
            None => CommitSource::Decided { closed_round: get_earliest_close(&commit) },
        };
        let input = EvaluatorInput::Commit(Arc::new(commit), source);
        let ignored_blocks = evaluate_input(&mut evaluator, input)?;
        if is_new {
            let (digest, byte_count) = (evaluator.commit_state().digest(), bytes.len() as u64);
            replay.new_summaries.push(CommitSummary { index, digest, byte_count, ignored_blocks });
        }
    }

    Ok((Sequencer::new(config, &evaluator, replay, store, now)?, evaluator))
}
