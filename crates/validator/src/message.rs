//! The messages between validators.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_consensus::{Block, Message};
use proofledger_types::{CheckpointIndex, CommitIndex, Round};

use crate::{CommitSummary, ReplicationMessage};

/// The version of [`PeerMessage`]. Validators agree on it when they connect.
pub const PEER_PROTOCOL_VERSION: u32 = 1;
/// The largest encoded [`PeerMessage`].
pub const MAX_PEER_MESSAGE_BYTES: usize = 9 << 20;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerMessage {
    Consensus(Message),
    /// Asks for a [`RecoveryAnswer`].
    RecoveryQuery,
    RecoveryAnswer(RecoveryAnswer),
    SyncRequest(SyncRequest),
    SyncResponse(SyncResponse),
    Replication(ReplicationMessage),
}

/// Tells a starting validator whether its disk is current.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RecoveryAnswer {
    /// The highest round that the sender has accepted or proposed.
    pub round: Round,
    /// The latest block of the asking validator that the sender holds.
    pub latest_block: Option<Arc<Block>>,
}

/// Names stored data. A blob of several items is their concatenated encodings, and must be
/// shorter than `Limits::blob_chunk_bytes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum BlobId {
    /// Items of type `Commit`.
    Commits {
        start: CommitIndex,
        count: u32,
    },
    /// The `CertifiedCheckpoint` of the latest snapshot.
    SnapshotCheckpoint,
    Snapshot(CheckpointIndex),
    /// Items of type `(Checkpoint, Option<Certificate>)`.
    Checkpoints {
        start: CheckpointIndex,
        count: u32,
    },
    /// Items of type `CheckpointRecord`.
    Records {
        start: CheckpointIndex,
        count: u32,
    },
}

/// A request that is answered from disk by [`crate::serve_request`].
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum SyncRequest {
    Inventory { start: CommitIndex },
    Chunk { blob: BlobId, offset: u64 },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum SyncResponse {
    Inventory(Inventory),
    /// `bytes` is `None` if the sender lacks the blob.
    Chunk {
        blob: BlobId,
        offset: u64,
        bytes: Option<Vec<u8>>,
    },
}

/// What a validator can serve.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Inventory {
    pub last_commit_index: CommitIndex,
    /// The commit index of the latest snapshot, or 0.
    pub snapshot_commit_index: CommitIndex,
    /// Consecutive summaries from the requested index; empty if that commit is pruned.
    pub summaries: Vec<CommitSummary>,
}
