//! The reasons why a restart cannot be derived, or why a validator refuses it.

use proofledger_ledger::{Divergence, SnapshotError};
use proofledger_types::{
    CheckpointIndex, CommitIndex, DecodeError, Digest, EpochIndex, ProtocolVersion, ValidatorId,
    VerificationError,
};

use crate::PeriodPosition;

pub(crate) type Result<T, E = RestartError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum RestartError {
    #[error("it belongs to chain {actual}, but genesis describes chain {expected}")]
    WrongChain { expected: Digest, actual: Digest },
    #[error(transparent)]
    Verification(#[from] VerificationError),
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error(transparent)]
    Divergence(#[from] Divergence),
    #[error("the handover to epoch {0} is missing")]
    MissingHandover(EpochIndex),
    #[error("commit {0} is missing, or does not follow its predecessor")]
    BrokenCommitChain(CommitIndex),
    #[error("the commits and fragments do not lead to the certified checkpoint {0}")]
    UnreachedCheckpoint(CheckpointIndex),
    #[error("the bundle states the closing checkpoint {stated}, but its contents give {derived}")]
    WrongResult { stated: Digest, derived: Digest },

    #[error(
        "validator {validator} holds the certified checkpoint {index}, but this directory and the \
         exports reach only checkpoint {base}; prepare from the directory of validator {validator}"
    )]
    NewerExport { validator: ValidatorId, index: CheckpointIndex, base: CheckpointIndex },
    #[error(
        "checkpoint {index} of validator {validator} is not of this directory's history; leave out \
         whichever of the two an earlier recovery has abandoned"
    )]
    ConflictingExport { validator: ValidatorId, index: CheckpointIndex },
    #[error("the network already runs protocol version {0}, so it needs no migration")]
    AlreadyMigrated(ProtocolVersion),
    #[error(
        "commit {commit} closes epoch {epoch}, but no export holds its handover; start the \
         validators with their old binary until the next epoch has begun, and export again"
    )]
    UnfinishedHandover { epoch: EpochIndex, commit: CommitIndex },
    #[error(
        "the market has signed several operations with sequence {sequence}, and one of them may have \
         been confirmed. Let it choose one for --select-operation:\n{}",
        descriptions.join("\n")
    )]
    ConflictingOperations { sequence: u64, descriptions: Vec<String> },
    #[error("--select-operation {0} names no applicable operation")]
    UnknownOperation(Digest),
    #[error(
        "generation {actual} is not above generation {known}, which exists already; prepare a bundle \
         with --generation {}",
        u64::from(*known) + 1
    )]
    UsedGeneration { actual: u32, known: u32 },
    #[error("the generation is {actual}, but at most {limit} can follow the base")]
    DistantGeneration { actual: u32, limit: u32 },

    #[error(
        "the data directory is damaged, a copy, empty or stale, so it cannot show that the bundle omits nothing. Start \
         the node on an empty directory once the others have migrated. If they are no quorum, use \
         `proofledger recover`"
    )]
    LostDisk,
    #[error(
        "a key record or the genesis file shows that the chain has reached {0}, so the data directory or \
         the bundle is from a backup, and a migration would discard what followed it. If validators with \
         more than 2/3 of stake have intact disks, start this node on an empty directory. Otherwise use \
         `proofledger recover`"
    )]
    StaleBase(String),
    #[error(
        "this validator holds commit {own}, but the bundle ends at commit {base}; prepare it again \
         with the exports of all validators"
    )]
    OmittedCommit { own: CommitIndex, base: CommitIndex },
    #[error(
        "checkpoint {index} has been certified, but the bundle ends at checkpoint {base}; prepare it \
         again from a directory that holds checkpoint {index}"
    )]
    OmittedCheckpoint { index: CheckpointIndex, base: CheckpointIndex },
    #[error(
        "the bundle lacks {count} of the submissions that this validator holds and that can still \
         count, such as {example}; prepare it again with a current export of this validator"
    )]
    OmittedSubmissions { count: usize, example: String },
    #[error(
        "the data directory and the bundle have different histories, so an earlier recovery has \
         abandoned one of them. If that is the directory's, move the directory away"
    )]
    ConflictingHistory,
    #[error(
        "continuing from checkpoint {0} can contradict any later certificate. If no validator or \
         client holds one, confirm with --checkpoint {0}"
    )]
    UnconfirmedBase(CheckpointIndex),
    #[error(
        "checkpoint {index} has been signed, but the bundle's history, which ends at checkpoint \
         {base}, lacks it. Prepare from a directory that holds it, or give it up with \
         --abandon-checkpoint {index}"
    )]
    AbandonedCheckpoint { index: CheckpointIndex, base: CheckpointIndex },
    #[error(
        "a known handover starts epoch {epoch} of generation {generation} after checkpoint {index}, but \
         the bundle's history lacks it. Prepare from a directory that holds it, or give it up with \
         --abandon-checkpoint {index}"
    )]
    AbandonedHandover { epoch: EpochIndex, generation: u32, index: CheckpointIndex },
    #[error(
        "epoch {epoch} has another committee than checkpoint {base}, where the bundle ends, so clients \
         that know that epoch would refuse the restart. Prepare from a newer directory. If there is \
         none, follow docs/guides/committee.md: prepare without --grace-rounds, and apply with \
         --abandon-committee"
    )]
    AbandonedCommittee { epoch: EpochIndex, base: CheckpointIndex },
    #[error(
        "the bundle states that period {} of generation {} never closed, but period {} of generation \
         {} has been signed; prepare it again with a current export of this validator and the same \
         --certificate files, or with --lost-periods",
        base.period, base.generation, known.period, known.generation
    )]
    LostPeriod { known: PeriodPosition, base: PeriodPosition },
    #[error(
        "the bundle states that no period is lost, but the certificate for checkpoint {0} is beyond its \
         base and shows no period; prepare it again with the same --certificate files"
    )]
    UnknownPeriod(CheckpointIndex),
    #[error(
        "the bundle has this validator's statement that no period is lost, but the record of its last \
         vote beside the key is missing or a copy; prepare it again with a current export of this validator"
    )]
    OutdatedStatement,
}
