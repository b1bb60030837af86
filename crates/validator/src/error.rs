//! The errors that stop a validator.

use proofledger_ledger::{Divergence, SnapshotError};
use proofledger_types::{
    CheckpointIndex, CommitIndex, DecodeError, EpochIndex, Handover, ProtocolVersion,
};

use crate::StoreError;

/// The validator cannot continue without risking a wrong answer. No peer or client can cause this
/// while less than 1/3 of stake is faulty.
#[derive(Debug, thiserror::Error)]
pub enum FatalError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Divergence(#[from] Divergence),
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
    #[error("a stored commit or snapshot is unreadable: {0}")]
    Decode(#[from] DecodeError),
    #[error("stored commit {0} does not continue the commit before it")]
    BrokenCommitChain(CommitIndex),
    #[error(
        "FORK: commit {0} of more than 1/3 of stake does not continue this validator's commits; the \
         chain has forked, or this data directory is from another run of it. Keep the directory, and \
         follow docs/guides/recovery.md"
    )]
    ForkedCommit(CommitIndex),
    #[error(
        "FORK: more than 1/3 of stake holds another checkpoint {0} than the certified one in this data \
         directory, as after a start on restored images. Keep the directory, and follow \
         docs/guides/recovery.md"
    )]
    ForkedCheckpoint(CheckpointIndex),
    #[error(
        "the chain has restarted in generation {generation} from a manifest that this data directory \
         has not applied; the node moves its data to a subdirectory at its next start, and catches up"
    )]
    MissedRestart {
        generation: u32,
        /// Those from genesis through that manifest. They are all that the node may keep.
        handovers: Vec<Handover>,
    },
    #[error("the stored handover to epoch {0} is missing or invalid")]
    MissingHandover(EpochIndex),
    #[error(
        "epoch {epoch} uses protocol version {required}, but this binary supports versions up to \
         {supported}; install a newer release and start it on the same data directory"
    )]
    UnsupportedVersion { epoch: EpochIndex, required: ProtocolVersion, supported: ProtocolVersion },
}
