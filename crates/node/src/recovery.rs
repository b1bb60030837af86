//! Offline recovery for a network whose intact validators are no quorum.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use proofledger_api::Feeds;
use proofledger_storage::Storage;
use proofledger_types::{
    Certificate, CertifiedCheckpoint, Chain, Checkpoint, CheckpointIndex, CommitIndex, StakeTally,
    ValidatorId,
};
use proofledger_validator::{Config, RecoveryPlan, Store};

use crate::NodeConfig;
use crate::node::{load_identity, restore_state};

pub struct RecoveryRequest {
    /// A surviving data directory. Without one, the validator's own is used.
    pub source_directory: Option<PathBuf>,
    /// The newest checkpoint that this directory or `certificates` certify, as the operator's confirmation.
    pub checkpoint_index: Option<CheckpointIndex>,
    /// Certificates that the continued history must contain.
    pub certificates: Vec<Certificate>,
    pub excluded_validators: Vec<ValidatorId>,
}

/// Checks `request`, and prepares the data directory for the next start. Returns a description of
/// the state that the validator continues from.
pub fn recover(config: &NodeConfig, mut request: RecoveryRequest) -> Result<String> {
    let mut identity = load_identity(config)?;
    let own_path = config.data_directory.display();

    let own = Storage::open_unshared(&config.data_directory, &identity.chain, identity.own_id)?;
    ensure!(
        own.read_signing_floor()?.is_none() || own.read_recovery_plan()?.is_some(),
        "{own_path} is neither empty nor known to be stale, so it needs no recovery; \
         start `proofledger node`, which checks it against the other validators"
    );
    let (own_indexes, mut newest) = replay_log(config, &identity, &own)?;
    let (mut source, mut owner) = (None, identity.own_id);
    if let Some(path) = &request.source_directory {
        // Each directory must hold the handovers that its own state needs.
        identity.chain = Arc::new(identity.chain.clone_at_genesis());
        let (storage, source_owner) = Storage::open_source(path, &identity.chain)
            .with_context(|| format!("cannot recover from {}", path.display()))?;
        let (indexes, source_newest) = replay_log(config, &identity, &storage)?;
        let (commit_index, own_commit_index) = (indexes.logged, own_indexes.logged);
        ensure!(
            commit_index >= own_commit_index,
            "{} ends at commit {commit_index}, but {own_path} already holds commit {own_commit_index}",
            path.display()
        );
        ensure!(
            indexes.evaluated >= own_indexes.evaluated,
            "{} lacks fragments of commit {}, but {own_path} holds them",
            path.display(),
            indexes.evaluated + 1
        );
        request.certificates.extend(newest.map(|certified| certified.certificate));
        (source, owner, newest) = (Some(storage), source_owner, source_newest);
    }
    let (chain, plan) = (&identity.chain, build_plan(&identity, request.excluded_validators)?);
    let mut newest = newest.context(
        "the data directory holds no certified checkpoint; pass a surviving one with --from",
    )?;
    newest.verify(chain)?;
    for certificate in request.certificates {
        let checkpoint = find_checkpoint(chain, source.as_ref().unwrap_or(&own), &certificate)
            .with_context(|| format!("cannot continue from {}", describe_state(owner, &newest)))?;
        // A directory holds a checkpoint before the chain orders its certificate.
        if checkpoint.index > newest.checkpoint.index {
            newest = CertifiedCheckpoint { checkpoint, successors: Vec::new(), certificate };
        }
    }
    let state = describe_state(owner, &newest);
    let index = newest.checkpoint.index;
    ensure!(
        request.checkpoint_index == Some(index),
        "the newest certified state is {state}. Continuing can contradict any later certificate. \
         If no validator or client holds one, confirm with --checkpoint {index}"
    );
    own.prepare_recovery(source, &plan)?;
    Ok(state)
}

fn build_plan(identity: &Config, excluded: Vec<ValidatorId>) -> Result<RecoveryPlan> {
    let epoch = identity.chain.latest_epoch();
    let find_peer = |&id: &ValidatorId| {
        let index = epoch.find_member(|member| member.id == id && id != identity.own_id);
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
    Ok(RecoveryPlan { excluded_validators: excluded.into_iter().collect() })
}

/// The last commits of a log. The fragments of the commits after `evaluated` are incomplete.
struct LogIndexes {
    logged: CommitIndex,
    evaluated: CommitIndex,
}

/// Returns the last commits and the newest certified checkpoint of `storage`. The replay checks the
/// log, and restores the end of the history, which a crash can lose.
fn replay_log(
    config: &NodeConfig,
    identity: &Config,
    storage: &Storage,
) -> Result<(LogIndexes, Option<CertifiedCheckpoint>)> {
    let (sequencer, evaluator) =
        restore_state(config, identity.clone(), storage, &Feeds::default())?;
    let certified =
        [storage.read_snapshot_checkpoint()?, storage.history().get_latest_checkpoint()?];
    let newest = certified.into_iter().flatten().max_by_key(|certified| certified.checkpoint.index);
    let logged = sequencer.consensus().commit_state().index();
    Ok((LogIndexes { logged, evaluated: evaluator.commit_state().index() }, newest))
}

/// Returns the checkpoint of `storage` that `certificate` certifies.
fn find_checkpoint(
    chain: &Chain,
    storage: &Storage,
    certificate: &Certificate,
) -> Result<Checkpoint> {
    let index = certificate.index;
    certificate
        .verify(chain)
        .with_context(|| format!("invalid certificate for checkpoint {index}"))?;
    match storage.read_checkpoint(index)? {
        Some((checkpoint, _)) if checkpoint.compute_digest() == certificate.digest => {
            Ok(checkpoint)
        }
        Some(_) => bail!("it contradicts the certificate for checkpoint {index}"),
        None => bail!("it lacks checkpoint {index}, which has been certified"),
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
