//! Signs the checkpoints and handovers of histories that restart, or that change their committee.

use std::sync::Arc;

use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;

pub const SEED: TestnetSeed = TestnetSeed(1);

/// Returns a chain of `version` with validators 0 to 3.
pub fn build_chain(version: ProtocolVersion) -> Chain {
    let genesis = SEED.build_genesis(Parameters::default(), &[Stake(1); 4], &Registry::default());
    Chain::new(Genesis { version, ..genesis }).unwrap()
}

pub fn derive_keys(validator: u16) -> ValidatorKeys {
    ValidatorKeys::from_seed(&SEED.derive_validator_seed(ValidatorIndex(validator)))
}

/// Returns checkpoint `index` of `epoch`, which closes nothing.
pub fn build_checkpoint(epoch: &Epoch, index: u64) -> Checkpoint {
    let extension = CheckpointExtension {
        epoch: epoch.index(),
        protocol_version: epoch.config().version,
        identity: epoch.get_stated_identity(),
        ..Default::default()
    };
    Checkpoint {
        chain_id: epoch.chain_id(),
        index: CheckpointIndex(index),
        extension: Some(extension),
        ..Default::default()
    }
}

/// Signs `checkpoint` with every validator of `epoch`.
pub fn certify_in_epoch(epoch: &Epoch, checkpoint: Checkpoint) -> CertifiedCheckpoint {
    let (index, digest) = (checkpoint.index, checkpoint.compute_digest());
    let sign_share =
        |member: &Member| Vote::sign(epoch, &derive_keys(member.id.0).bls_key, index, digest).share;
    let shares = Vec::from_iter(epoch.descriptor().validators.iter().map(sign_share));
    let committee = epoch.committee();
    let signers = StakeTally::from_validators(committee, committee.iter_validators()).into_bitmap();
    let signature = epoch.aggregate_shares(&shares).unwrap();
    let certificate = Certificate { index, digest, signers, signature };
    CertifiedCheckpoint { checkpoint, successors: Vec::new(), certificate }
}

pub fn certify_index(epoch: &Epoch, index: u64) -> CertifiedCheckpoint {
    certify_in_epoch(epoch, build_checkpoint(epoch, index))
}

/// Closes `epoch` with checkpoint `index`, after `edit` has changed the next epoch.
pub fn close_epoch(
    epoch: &Epoch,
    index: u64,
    restart: Option<Restart>,
    edit: impl FnOnce(&mut EpochDescriptor),
) -> (Handover, Arc<Epoch>) {
    let mut next_epoch = EpochDescriptor {
        index: EpochIndex(epoch.index().0 + 1),
        first_checkpoint: CheckpointIndex(index + 1),
        ..epoch.descriptor().clone()
    };
    let mut checkpoint = build_checkpoint(epoch, index);
    let extension = checkpoint.extension.as_mut().unwrap();
    if let Some(Restart { incarnation, .. }) = restart {
        (extension.identity, extension.restart) = (Some(epoch.epoch_identity()), restart);
        next_epoch.incarnation = Some(incarnation);
        next_epoch.protocol_version = next_epoch.protocol_version.max(MIN_LIVE_PROTOCOL_VERSION);
    }
    edit(&mut next_epoch);
    extension.next_epoch = Some(next_epoch.compute_digest());
    let successor = epoch.build_successor(next_epoch.clone()).unwrap();
    (Handover { certified: certify_in_epoch(epoch, checkpoint), next_epoch }, successor.into())
}

/// Returns a recovery whose incarnation depends only on the arguments.
pub fn build_recovery(generation: u32, index: u64) -> Restart {
    let incarnation_id = Digest::hash_bytes(&encode(&(generation, index)));
    Restart { kind: RestartKind::Recovery, incarnation: Incarnation { generation, incarnation_id } }
}

/// Returns the manifest that closes `epoch` with checkpoint `index`, and the epoch that it starts.
pub fn restart_epoch(epoch: &Epoch, index: u64, generation: u32) -> (Handover, Arc<Epoch>) {
    close_epoch(epoch, index, Some(build_recovery(generation, index)), |_| {})
}

/// Replaces the validators of `descriptor` with validators 4 to 8.
pub fn replace_committee(descriptor: &mut EpochDescriptor) {
    let build_member = |id| Member {
        id: ValidatorId(id),
        entry: derive_keys(id).build_entry(format!("validator-{id}"), Stake(2)),
    };
    descriptor.validators = (4..9).map(build_member).collect();
}
