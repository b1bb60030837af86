//! Offline recovery for a network whose intact validators are no quorum.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use proofledger_api::Feeds;
use proofledger_storage::Storage;
use proofledger_types::{
    Certificate, CertifiedCheckpoint, Chain, Checkpoint, CheckpointIndex, CommitIndex, Epoch,
    EpochIndex, Registry, StakeTally, ValidatorId,
};
use proofledger_validator::{Config, HistoryGap, RecoveryObstacle, RecoveryPlan, Store};

use crate::NodeConfig;
use crate::node::{load_identity, load_registry, restore_state};

#[derive(Clone, Default)]
pub struct RecoveryRequest {
    /// A surviving data directory. Without one, the validator's own is used.
    pub source_directory: Option<PathBuf>,
    /// The newest checkpoint that this directory or `certificates` certify, as the operator's confirmation.
    pub checkpoint_index: Option<CheckpointIndex>,
    /// Certificates that the continued history must contain.
    pub certificates: Vec<Certificate>,
    pub excluded_validators: Vec<ValidatorId>,
    /// Continue from the last commit that `source_directory` has evaluated, without its later blocks.
    pub discards_unevaluated: bool,
}

/// Checks `request`, and prepares the data directory for the next start. Returns a description of
/// the state that the validator continues from.
pub fn recover(config: &NodeConfig, request: RecoveryRequest) -> Result<String> {
    let identity = load_identity(config)?;
    let registry = load_registry(config, &identity.chain)?;
    recover_directory(&identity, &registry, &config.data_directory, request)
}

/// Is [`recover`] for the validator whose data directory is `own_path`.
pub fn recover_directory(
    identity: &Config,
    registry: &Arc<Registry>,
    own_path: &Path,
    mut request: RecoveryRequest,
) -> Result<String> {
    let own = Storage::open_unshared(own_path, &identity.chain, identity.own_id)?;
    let own_name = own_path.display();
    let mut state = replay_log(identity, registry, &own)?;
    // Peers in a later epoch cannot show that a directory is stale, and its promises have all ended.
    let is_of_closed_epoch = matches!(state.obstacle, Some(RecoveryObstacle::UnreachedHandover(_)));
    ensure!(
        own.read_signing_floor()?.is_none()
            || is_of_closed_epoch
            || own.read_recovery_plan()?.is_some()
            || request.discards_unevaluated,
        "{own_name} is neither empty nor known to be stale, so it needs no recovery; \
         start `proofledger node`, which checks it against the other validators"
    );
    let (mut source, mut owner) = (None, identity.own_id);
    let mut last_certified_index = own.find_last_certified_index()?;
    if let Some(path) = &request.source_directory {
        let describe_failure = || format!("cannot recover from {}", path.display());
        let (mut storage, source_owner) =
            own.stage_source(path, &identity.chain).with_context(describe_failure)?;
        last_certified_index = last_certified_index.max(storage.find_last_certified_index()?);
        let mut source_state =
            replay_log(identity, registry, &storage).with_context(describe_failure)?;
        if request.discards_unevaluated {
            let LogState { epoch, evaluated, reached_epoch, .. } = source_state;
            storage =
                storage.discard_after(&own, &identity.chain, (&epoch, evaluated), reached_epoch)?;
            source_state = replay_log(identity, registry, &storage)?;
        }
        ensure!(
            !is_abandoned(&state, &storage)?,
            "{own_name} holds a history that an earlier recovery abandoned; move it away"
        );
        ensure!(
            !is_abandoned(&source_state, &own)?,
            "{} holds a history that an earlier recovery abandoned",
            path.display()
        );
        let (commit_index, own_commit_index) = (source_state.logged, state.logged);
        ensure!(
            commit_index >= own_commit_index || !has_later_cutoff(&own, &state, &storage)?,
            "the chain has resumed since {} was copied, so {own_name} needs no recovery; start \
             `proofledger node`. If more disks have been lost since, copy a survivor's directory again",
            path.display()
        );
        ensure!(
            commit_index >= own_commit_index || request.discards_unevaluated,
            "{} ends at commit {commit_index}, but {own_name} already holds commit \
             {own_commit_index}; omit --from, or copy the survivor's directory again",
            path.display()
        );
        ensure!(
            source_state.evaluated >= state.evaluated,
            "{} lacks fragments of commit {}, but {own_name} holds them",
            path.display(),
            source_state.evaluated + 1
        );
        storage.merge_history(source_state.checkpoint_index, &own).with_context(|| {
            format!("cannot join the histories of {own_name} and {}", path.display())
        })?;
        let own_handover =
            state.chain.iter_handovers().last().filter(|_| !request.discards_unevaluated);
        if let Some(epoch) = own_handover.map(|handover| handover.next_epoch.index) {
            // The rounds after a handover that this validator has seen can have been certified.
            source_state.obstacle = source_state.obstacle.or_else(|| {
                (epoch > source_state.reached_epoch)
                    .then_some(RecoveryObstacle::UnreachedHandover(epoch))
            });
        }
        request.certificates.extend(state.newest.map(|certified| certified.certificate));
        (source, owner, state) = (Some(storage), source_owner, source_state);
    }
    let storage = source.as_ref().unwrap_or(&own);
    let plan = build_plan(&state.chain, identity.own_id, request.excluded_validators)?;
    if let Some(obstacle) = &state.obstacle {
        bail!(
            "rounds would not resume from the data directory of validator {owner}: {obstacle}. \
             If the other validators have resumed, only start `proofledger node`. \
             If another survivor has evaluated more commits, use a copy of its directory. Otherwise \
             stop every node, and let every operator, including the survivors, run this command with \
             --discard-unevaluated and --from the same copy. That continues from commit {}",
            state.evaluated
        );
    }
    let mut newest = state.newest.clone().context(
        "the data directory holds no certified checkpoint; pass a surviving one with --from",
    )?;
    newest.verify(&state.chain)?;
    for certificate in request.certificates {
        let checkpoint = find_checkpoint(&state, storage, &certificate)
            .with_context(|| format!("cannot continue from {}", describe_state(owner, &newest)))?;
        // A directory holds a checkpoint before the chain orders its certificate.
        if checkpoint.index > newest.checkpoint.index {
            newest = CertifiedCheckpoint { checkpoint, successors: Vec::new(), certificate };
        }
    }
    let mut description = describe_state(owner, &newest);
    if last_certified_index > state.checkpoint_index {
        description += &format!(
            ". Checkpoint {last_certified_index} has been certified, but the log does not reach it, \
             so the continued chain can contradict it"
        );
    }
    for HistoryGap { first_index, last_index, .. } in storage.read_history_gaps()? {
        description += &format!(
            ". The verdicts of checkpoints {first_index} to {last_index} are lost, unless other \
             survivors with more than 1/3 of stake hold them"
        );
    }
    let index = newest.checkpoint.index;
    ensure!(
        request.checkpoint_index == Some(index),
        "the newest certified state is {description}. Continuing can contradict any later \
         certificate. If no validator or client holds one, confirm with --checkpoint {index}"
    );
    own.prepare_recovery(source, &plan)?;
    Ok(description)
}

/// Returns whether a cutoff of `other` abandons the newest certified checkpoint of `state`.
fn is_abandoned(state: &LogState, other: &Storage) -> Result<bool> {
    let Some(newest) = &state.newest else { return Ok(false) };
    Ok(other.read_cutoffs()?.iter().any(|cutoff| cutoff.abandons_checkpoint(&newest.checkpoint)))
}

/// Returns whether `storage`, which has `state`, has continued from a cutoff that `other` lacks.
fn has_later_cutoff(storage: &Storage, state: &LogState, other: &Storage) -> Result<bool> {
    let Some(newest) = &state.newest else { return Ok(false) };
    let (cutoffs, other_cutoffs) = (storage.read_cutoffs()?, other.read_cutoffs()?);
    let used = cutoffs.iter().rfind(|cutoff| cutoff.start_ms <= newest.checkpoint.commit_time_ms);
    Ok(used > other_cutoffs.last())
}

fn build_plan(
    chain: &Chain,
    own_id: ValidatorId,
    excluded: Vec<ValidatorId>,
) -> Result<RecoveryPlan> {
    let epoch = chain.latest_epoch();
    let find_peer = |&id: &ValidatorId| {
        let index = epoch.find_member(|member| member.id == id && id != own_id);
        index.with_context(|| format!("--exclude {id} is not the index of another validator"))
    };
    let indexes = excluded.iter().map(find_peer).collect::<Result<Vec<_>>>()?;
    let committee = epoch.committee();
    let total_stake = committee.total_stake();
    let stake = total_stake - StakeTally::from_validators(committee, indexes).stake();
    ensure!(
        committee.is_quorum(stake),
        "--exclude leaves {stake} of {total_stake} stake, but rounds need more than 2/3"
    );
    Ok(RecoveryPlan { excluded_validators: excluded.into_iter().collect(), check: None })
}

/// What the replay of a data directory reaches.
struct LogState {
    /// It has the handovers of this directory only.
    chain: Arc<Chain>,
    epoch: Arc<Epoch>,
    /// The next epoch if `epoch` has closed.
    reached_epoch: EpochIndex,
    logged: CommitIndex,
    /// The fragments of later commits are incomplete.
    evaluated: CommitIndex,
    checkpoint_index: CheckpointIndex,
    /// The newest certified checkpoint through `checkpoint_index`.
    newest: Option<CertifiedCheckpoint>,
    obstacle: Option<RecoveryObstacle>,
}

/// The replay checks the log, and restores the end of the history, which a crash can lose.
fn replay_log(identity: &Config, registry: &Arc<Registry>, storage: &Storage) -> Result<LogState> {
    let chain = Arc::new(identity.chain.clone_at_genesis());
    let identity = Config { chain: chain.clone(), ..identity.clone() };
    let (sequencer, evaluator) =
        restore_state(identity, registry.clone(), storage, &Feeds::default())?;
    let (logged, last_index) =
        (sequencer.consensus().commit_state().index(), storage.get_last_commit_index());
    ensure!(
        logged >= last_index,
        "the log ends at commit {last_index} but lacks commit {}, so a snapshot or segment is missing",
        logged + 1
    );
    let certified =
        [storage.read_snapshot_checkpoint()?, storage.history().get_latest_checkpoint()?];
    let epoch = evaluator.epoch().clone();
    let checkpoint_index = evaluator.ledger().read().get_status().checkpoint_index;
    Ok(LogState {
        reached_epoch: EpochIndex(epoch.index().0 + u32::from(evaluator.is_closed())),
        evaluated: evaluator.commit_state().index(),
        newest: certified.into_iter().flatten().max_by_key(|certified| certified.checkpoint.index),
        obstacle: sequencer.find_recovery_obstacle(&evaluator, storage)?,
        chain,
        epoch,
        logged,
        checkpoint_index,
    })
}

/// Returns the checkpoint of `storage` that `certificate` certifies, if the log reaches it.
fn find_checkpoint(
    state: &LogState,
    storage: &Storage,
    certificate: &Certificate,
) -> Result<Checkpoint> {
    let index = certificate.index;
    certificate
        .verify(&state.chain)
        .with_context(|| format!("invalid certificate for checkpoint {index}"))?;
    let snapshot = storage.read_snapshot_checkpoint()?.map(|certified| certified.checkpoint);
    let stored = storage.read_checkpoint(index)?.map(|(checkpoint, _)| checkpoint);
    match snapshot.filter(|snapshot| snapshot.index == index).or(stored) {
        Some(checkpoint) if index <= state.checkpoint_index => {
            let is_certified = checkpoint.compute_digest() == certificate.digest;
            ensure!(is_certified, "it contradicts the certificate for checkpoint {index}");
            Ok(checkpoint)
        }
        _ => bail!("it lacks checkpoint {index}, which has been certified"),
    }
}

fn describe_state(owner: ValidatorId, certified: &CertifiedCheckpoint) -> String {
    let checkpoint = &certified.checkpoint;
    let age = (UNIX_EPOCH + Duration::from_millis(checkpoint.commit_time_ms)).elapsed();
    format!(
        "checkpoint {} of validator {owner} (round {}, period {}, committed {} s ago, digest {})",
        checkpoint.index,
        checkpoint.round,
        checkpoint.period,
        age.unwrap_or_default().as_secs(),
        checkpoint.compute_digest()
    )
}
