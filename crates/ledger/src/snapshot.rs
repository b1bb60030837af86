//! The canonical encoding of the replicated state. It omits the genesis registry and all indexes.

use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{
    Amount, Checkpoint, CheckpointIndex, DecodeError, Digest, Epoch, ProviderId, Registry,
};

use crate::Ledger;
use crate::checkpoint_log::CheckpointLog;
use crate::ledger::State;
use crate::segment_writer::SegmentWriter;
use crate::segments::{SegmentReader, SnapshotBytes};
use crate::snapshot_extension::{
    StreamExtension, Version4Extension, decode_extension, encode_extension, is_extension_empty,
};

/// The header of each format. A format is its predecessor followed by an extension.
const HEADERS: [&[u8; 24]; 6] = [
    b"proofledger snapshot v1\n",
    b"proofledger snapshot v2\n",
    b"proofledger snapshot v3\n",
    b"proofledger snapshot v4\n",
    b"proofledger snapshot v5\n",
    b"proofledger snapshot v6\n",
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

pub fn encode_snapshot(
    ledger: &Ledger,
    log: &CheckpointLog,
    consensus_state: &[u8],
) -> SnapshotBytes {
    write_snapshot(ledger, log, consensus_state).expect("a SegmentWriter accepts every write")
}

fn write_snapshot(
    ledger: &Ledger,
    log: &CheckpointLog,
    consensus_state: &[u8],
) -> io::Result<SnapshotBytes> {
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
    // A restart has already converted the state for the next version.
    let next_version = ledger.state.upgrades.next_version.filter(|_| is_restart);
    let version = next_version.unwrap_or(ledger.epoch.config().version) as usize;
    let format_version = version.clamp(1 + usize::from(has_extension), HEADERS.len());
    let (state, mut writer) =
        (&ledger.state, SegmentWriter::new(ledger.epoch.limits(), format_version >= 5));
    (HEADERS[format_version - 1], consensus_state, log).serialize(&mut writer)?;
    state.append_encoding(&ledger.accounts, &mut writer)?;
    changed_collateral.serialize(&mut writer)?;
    match has_extension {
        true => encode_extension(state, &mut writer)?,
        false => debug_assert!(is_extension_empty(state)),
    }
    if format_version >= 3 {
        StreamExtension::new(state).serialize(&mut writer)?;
    }
    if format_version >= 4 {
        Version4Extension::new(state).serialize(&mut writer)?;
    }
    if format_version >= 5 {
        (&state.version5, &market.skipped_sequences, &state.challenges.extents)
            .serialize(&mut writer)?;
        state.version5.deposits.append_encoding(&mut writer);
        state.version5.slot_customers.append_encoding(&mut writer);
        market.append_slots(&ledger.accounts, &mut writer);
    }
    if format_version >= 6 {
        (&state.version6, &state.slasher.period_amounts).serialize(&mut writer)?;
    }
    Ok(writer.finish())
}

/// Reads the header of a snapshot, and returns its format version.
fn read_header(reader: &mut SegmentReader) -> Option<usize> {
    let mut header = [0; 24];
    reader.read_exact(&mut header).ok()?;
    Some(HEADERS.iter().position(|&known| *known == header)? + 1)
}

/// Returns the consensus state in a snapshot, without authenticating or decoding the rest.
pub fn read_consensus_state(bytes: &SnapshotBytes) -> Option<Vec<u8>> {
    let mut reader = bytes.open_reader();
    read_header(&mut reader)?;
    Vec::deserialize_reader(&mut reader).ok()
}

/// Returns the ledger, the log without the digest of `checkpoint`, and the consensus state.
///
/// The digest is checked first, so only bytes that an honest validator encoded are decoded.
pub fn decode_snapshot(
    epoch: Arc<Epoch>,
    registry: Arc<Registry>,
    checkpoint: &Checkpoint,
    bytes: &SnapshotBytes,
) -> Result<(Ledger, CheckpointLog, Vec<u8>), SnapshotError> {
    if checkpoint.chain_id != epoch.chain_id() {
        return Err(SnapshotError::WrongChain {
            expected: epoch.chain_id(),
            actual: checkpoint.chain_id,
        });
    }
    if checkpoint.snapshot != Some(bytes.summarize(checkpoint)) {
        return Err(SnapshotError::DigestMismatch(checkpoint.index));
    }
    let mut reader = bytes.open_reader();
    let format_version = read_header(&mut reader).ok_or(SnapshotError::UnsupportedVersion)?;
    Ok(read_state(epoch, registry, format_version, &mut reader).map_err(DecodeError::from)?)
}

fn read_state(
    epoch: Arc<Epoch>,
    registry: Arc<Registry>,
    format_version: usize,
    reader: &mut SegmentReader,
) -> io::Result<(Ledger, CheckpointLog, Vec<u8>)> {
    let (consensus_state, log, mut state, changed_collateral): (_, _, State, ChangedCollateral) =
        BorshDeserialize::deserialize_reader(reader)?;
    state.market.registry = registry;
    if format_version >= 2 {
        decode_extension(&mut state, reader)?;
    }
    if format_version >= 3 {
        StreamExtension::deserialize_reader(reader)?.restore_state(&mut state);
    }
    if format_version >= 4 {
        Version4Extension::deserialize_reader(reader)?.restore_state(&mut state);
    }
    let State { version5, market, challenges, .. } = &mut state;
    let owners = if format_version >= 5 {
        (*version5, market.skipped_sequences, challenges.extents) =
            BorshDeserialize::deserialize_reader(reader)?;
        (version5.deposits, version5.slot_customers) =
            BorshDeserialize::deserialize_reader(reader)?;
        market.read_slots(reader)?
    } else {
        market.take_owners()
    };
    if format_version >= 6 {
        (state.version6, state.slasher.period_amounts) =
            BorshDeserialize::deserialize_reader(reader)?;
    }
    if !reader.is_finished() {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "bytes follow the state"));
    }
    let mut ledger = Ledger::from_state(epoch, state, owners);
    for (provider, collateral) in changed_collateral {
        ledger.accounts.edit_account(provider).collateral = collateral;
    }
    Ok((ledger, log, consensus_state))
}
