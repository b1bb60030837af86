//! The canonical encoding of the replicated state. It omits the genesis registry and all indexes.

use std::sync::Arc;

use borsh::BorshDeserialize;
use proofledger_types::{
    Amount, Checkpoint, CheckpointIndex, DecodeError, Digest, Epoch, ProviderId, Registry,
    SnapshotSummary, decode, encode,
};

use crate::Ledger;
use crate::checkpoint_log::CheckpointLog;
use crate::ledger::State;

const SNAPSHOT_HEADER: &[u8; 24] = b"proofledger snapshot v1\n";

/// The reason why a snapshot cannot be installed.
#[derive(Debug, thiserror::Error)]
pub enum SnapshotError {
    #[error("the checkpoint is from chain {actual}, expected chain {expected}")]
    WrongChain { expected: Digest, actual: Digest },
    #[error("the snapshot does not have the size and digest that checkpoint {0} names")]
    DigestMismatch(CheckpointIndex),
    #[error("the snapshot does not have format version 1")]
    UnsupportedVersion,
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("the snapshot and the registry do not give the provider_root of checkpoint {0}")]
    ProviderRootMismatch(CheckpointIndex),
}

/// The providers whose collateral differs from their registered amount.
type ChangedCollateral = Vec<(ProviderId, Amount)>;

pub fn summarize_snapshot(bytes: &[u8]) -> SnapshotSummary {
    SnapshotSummary { state_digest: Digest::hash_bytes(bytes), byte_count: bytes.len() as u64 }
}

pub fn encode_snapshot(ledger: &Ledger, log: &CheckpointLog, consensus_state: &[u8]) -> Vec<u8> {
    let market = &ledger.state.market;
    let changed_collateral: ChangedCollateral = (0..market.count_providers())
        .map(ProviderId)
        .filter_map(|provider| {
            let collateral = ledger.accounts.get_account(provider)?.collateral;
            (collateral != market.get_provider(provider)?.collateral)
                .then_some((provider, collateral))
        })
        .collect();
    let mut bytes =
        encode(&(SNAPSHOT_HEADER, consensus_state, log, &ledger.state, changed_collateral));
    if ledger.epoch.config().uses_seed_chain {
        bytes.extend(encode(&ledger.state.seeds));
    }
    bytes
}

/// Returns the consensus state in a snapshot, without authenticating or decoding the rest.
pub fn read_consensus_state(snapshot_bytes: &[u8]) -> Option<Vec<u8>> {
    Vec::deserialize(&mut snapshot_bytes.strip_prefix(SNAPSHOT_HEADER)?).ok()
}

/// Returns the ledger, the log without the digest of `checkpoint`, and the consensus state.
///
/// The digest is checked first, so only bytes that an honest validator encoded are decoded.
pub fn decode_snapshot(
    epoch: Arc<Epoch>,
    registry: Arc<Registry>,
    checkpoint: &Checkpoint,
    bytes: &[u8],
) -> Result<(Ledger, CheckpointLog, Vec<u8>), SnapshotError> {
    if checkpoint.chain_id != epoch.chain_id() {
        return Err(SnapshotError::WrongChain {
            expected: epoch.chain_id(),
            actual: checkpoint.chain_id,
        });
    }
    if checkpoint.snapshot != Some(summarize_snapshot(bytes)) {
        return Err(SnapshotError::DigestMismatch(checkpoint.index));
    }
    let body = bytes.strip_prefix(SNAPSHOT_HEADER).ok_or(SnapshotError::UnsupportedVersion)?;
    let seed_bytes = if epoch.config().uses_seed_chain { 40 } else { 0 };
    let (body, extension) = body.split_at(body.len().saturating_sub(seed_bytes));
    let (consensus_state, log, mut state, changed_collateral): (_, _, State, ChangedCollateral) =
        decode(body)?;
    if !extension.is_empty() {
        state.seeds = decode(extension)?;
    }
    state.market.registry = registry;
    let mut ledger = Ledger::from_state(epoch, state);
    for (provider, collateral) in changed_collateral {
        ledger.accounts.edit_account(provider).collateral = collateral;
    }
    Ok((ledger, log, consensus_state))
}
