//! The canonical encoding of the replicated state. It omits the genesis registry and all indexes.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{
    Amount, Checkpoint, CheckpointIndex, DecodeError, Digest, Epoch, ProviderId, Registry,
    SnapshotSummary, decode, encode,
};

use crate::Ledger;
use crate::checkpoint_log::CheckpointLog;
use crate::ledger::State;
use crate::parallel::hash_bytes;
use crate::snapshot_extension::{
    StreamExtension, Version4Extension, decode_extension, encode_extension, is_extension_empty,
};

/// The header of each format. A format is its predecessor followed by an extension.
const HEADERS: [&[u8; 24]; 5] = [
    b"proofledger snapshot v1\n",
    b"proofledger snapshot v2\n",
    b"proofledger snapshot v3\n",
    b"proofledger snapshot v4\n",
    b"proofledger snapshot v5\n",
];

/// The reason why a snapshot cannot be installed.
#[derive(Debug, thiserror::Error)]
pub enum SnapshotError {
    #[error("the checkpoint is from chain {actual}, expected chain {expected}")]
    WrongChain { expected: Digest, actual: Digest },
    #[error("the snapshot does not have the size and digest that checkpoint {0} names")]
    DigestMismatch(CheckpointIndex),
    #[error("the snapshot does not have a format version from 1 to {}", HEADERS.len())]
    UnsupportedVersion,
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("the snapshot and the registry do not give the provider_root of checkpoint {0}")]
    ProviderRootMismatch(CheckpointIndex),
}

/// The providers whose collateral differs from their registered amount.
type ChangedCollateral = Vec<(ProviderId, Amount)>;

pub fn summarize_snapshot(bytes: &[u8]) -> SnapshotSummary {
    SnapshotSummary { state_digest: hash_bytes(bytes), byte_count: bytes.len() as u64 }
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
    let is_restart = ledger.state.version5.restart.is_some();
    let has_extension = ledger.accepts_upgrades() || is_restart;
    let min_version = if is_restart { HEADERS.len() } else { 1 + usize::from(has_extension) };
    let format_version = (ledger.epoch.config().version as usize).clamp(min_version, HEADERS.len());
    let header = HEADERS[format_version - 1];
    // A buffer that doubles would copy the snapshot, and touch twice its size in new memory.
    let mut bytes = Vec::with_capacity(estimate_bytes(ledger) + consensus_state.len());
    (header, consensus_state, log)
        .serialize(&mut bytes)
        .and_then(|()| ledger.state.append_encoding(&mut bytes))
        .and_then(|()| changed_collateral.serialize(&mut bytes))
        .expect("a Vec accepts every write");
    match has_extension {
        true => encode_extension(&ledger.state, &mut bytes),
        false => debug_assert!(is_extension_empty(&ledger.state)),
    }
    if format_version >= 3 {
        bytes.extend(encode(&StreamExtension::new(&ledger.state)));
    }
    if format_version >= 4 {
        bytes.extend(encode(&Version4Extension::new(&ledger.state)));
    }
    if format_version >= 5 {
        let extension = (&ledger.state.version5, &market.skipped_sequences);
        extension.serialize(&mut bytes).expect("a Vec accepts every write");
    }
    bytes
}

/// Returns the size of the largest parts of a snapshot: the challenges and two bitmaps of slots.
fn estimate_bytes(ledger: &Ledger) -> usize {
    ledger.state.challenges.estimate_bytes() + ledger.state.market.count_slots() as usize / 4
}

/// Returns the format version of a snapshot, and the bytes after its header.
fn split_header(bytes: &[u8]) -> Option<(usize, &[u8])> {
    let (header, body) = bytes.split_first_chunk()?;
    Some((HEADERS.iter().position(|&known| known == header)? + 1, body))
}

/// Returns the consensus state in a snapshot, without authenticating or decoding the rest.
pub fn read_consensus_state(snapshot_bytes: &[u8]) -> Option<Vec<u8>> {
    Vec::deserialize(&mut split_header(snapshot_bytes)?.1).ok()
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
    let (format_version, mut unread) =
        split_header(bytes).ok_or(SnapshotError::UnsupportedVersion)?;
    let (consensus_state, log, mut state, changed_collateral): (_, _, State, ChangedCollateral) =
        BorshDeserialize::deserialize(&mut unread).map_err(DecodeError::from)?;
    if format_version >= 2 {
        decode_extension(&mut state, &mut unread).map_err(DecodeError::from)?;
    }
    if format_version >= 3 {
        let extension = StreamExtension::deserialize(&mut unread).map_err(DecodeError::from)?;
        extension.restore_state(&mut state);
    }
    if format_version >= 4 {
        let extension = Version4Extension::deserialize(&mut unread).map_err(DecodeError::from)?;
        extension.restore_state(&mut state);
    }
    match format_version >= 5 {
        true => (state.version5, state.market.skipped_sequences) = decode(unread)?,
        false => decode::<()>(unread)?,
    }
    state.market.registry = registry;
    let mut ledger = Ledger::from_state(epoch, state);
    for (provider, collateral) in changed_collateral {
        ledger.accounts.edit_account(provider).collateral = collateral;
    }
    Ok((ledger, log, consensus_state))
}
