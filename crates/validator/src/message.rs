//! The messages between validators.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_consensus::{Block, Message};
use proofledger_types::{
    AddressRecord, ChallengeId, CheckpointIndex, CommitIndex, CustomerId, Digest, Epoch,
    EpochIndex, Fragment, FragmentRef, Handover, Round, Signature, Vote,
};

use crate::CommitSummary;

/// The version of [`PeerMessage`]. Validators agree on it when they connect.
pub const PEER_PROTOCOL_VERSION: u32 = 5;
/// The largest encoded [`PeerEnvelope`].
pub const MAX_PEER_MESSAGE_BYTES: usize = 9 << 20;

/// Identifies an epoch among validators. A restart can reuse the index of an abandoned one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct EpochTag {
    pub generation: u32,
    pub index: EpochIndex,
}

impl EpochTag {
    pub fn new(epoch: &Epoch) -> Self {
        Self { generation: epoch.epoch_identity().generation, index: epoch.index() }
    }
}

/// A message as it is sent.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PeerEnvelope {
    /// The epoch of the sender's DAG.
    pub epoch: EpochTag,
    pub message: PeerMessage,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerMessage {
    Consensus(Message),
    /// Asks for a [`RecoveryAnswer`].
    RecoveryQuery,
    RecoveryAnswer(RecoveryAnswer),
    CatchUpRequest(CatchUpRequest),
    CatchUpResponse(CatchUpResponse),
    /// The sender's vote for the last checkpoint of the epoch. It has synced the closing commit.
    ClosingVote(Vote),
    HandoverRequest(HandoverRequest),
    /// Consecutive handovers.
    Handovers(Vec<Handover>),
    Stream(StreamMessage),
    /// The sender's vote for the manifest that it has applied.
    RestartVote {
        generation: u32,
        vote: Vote,
    },
    /// Votes that the sender's blocks have not carried in time. It has synced their commits.
    OverdueVotes(Vec<Vote>),
    /// The sender is a candidate that could take over now, and has evaluated this commit.
    Readiness(CommitIndex),
    /// Asks for [`Self::AddressRecords`].
    AddressRequest,
    AddressRecords(Vec<AddressRecord>),
}

/// Asks for the next handover, or for those that replace abandoned ones.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct HandoverRequest {
    /// The last known epoch of each known generation, in descending order.
    pub last_epochs: Vec<EpochTag>,
    /// The answer must reach this generation.
    pub min_generation: u32,
}

/// The messages that move fragments.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum StreamMessage {
    /// A fragment of the sender. `offset` is the number of fragment bytes that it has sent before,
    /// on this connection and in this epoch.
    Fragment {
        offset: u64,
        /// The witness may hold its acknowledgement for this long, to share a sync and a write.
        promise_within_ms: u16,
        fragment: Arc<Fragment>,
    },
    Acknowledgement(StreamAcknowledgement),
    Ping,
    Pong,
}

/// A witness's answer to an author's fragments. It is also the first message of a connection, before
/// which the author has no window.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct StreamAcknowledgement {
    /// The witness has synced, or does not need, every fragment before this offset.
    pub synced_offset: u64,
    /// The author may send a fragment that ends at or before this offset.
    pub limit_offset: u64,
    /// The microseconds since the last of those fragments arrived, less its wait for a disk that
    /// lacks bandwidth. No smaller window would shorten this time.
    pub hold_us: u32,
    /// The digests of promised fragments, with the witness's signatures.
    pub promises: Vec<(Digest, Signature)>,
}

impl StreamAcknowledgement {
    pub fn get_hold_time(&self) -> Duration {
        Duration::from_micros(self.hold_us.into())
    }

    pub fn add_hold_time(&mut self, time: Duration) {
        self.hold_us = (self.get_hold_time() + time).as_micros().try_into().unwrap_or(u32::MAX);
    }
}

/// How a message is queued for a peer. Messages keep their order only within one queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SendClass {
    /// It overtakes fragments and responses.
    Urgent,
    /// It is urgent, and is dropped if the block with this digest is still queued.
    Block(Digest),
    Fragment,
    /// Stored data for a peer that lacks it.
    Response,
}

impl PeerMessage {
    pub fn into_envelope(self, epoch: EpochTag) -> PeerEnvelope {
        PeerEnvelope { epoch, message: self }
    }

    pub fn get_send_class(&self) -> SendClass {
        match self {
            Self::Consensus(Message::Block(envelope)) => SendClass::Block(envelope.block.digest()),
            Self::Stream(StreamMessage::Fragment { .. }) => SendClass::Fragment,
            Self::CatchUpResponse(CatchUpResponse::Summaries(_)) => SendClass::Urgent,
            Self::CatchUpResponse(_) => SendClass::Response,
            _ => SendClass::Urgent,
        }
    }
}

/// What a validator knows about its own data directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DiskState {
    /// Recovery has ended, and the validator signs blocks.
    #[default]
    Confirmed,
    /// The validator is asking its peers whether the directory is current.
    Unconfirmed,
    /// The directory was empty or stale, so the validator does not know what it has signed.
    Lost,
}

/// Tells a starting validator whether its disk is current.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct RecoveryAnswer {
    /// The state of the sender's own disk.
    pub disk_state: DiskState,
    /// The highest round that the sender has accepted or proposed.
    pub round: Round,
    pub commit_index: CommitIndex,
    /// The latest block of the asking validator that the sender holds.
    pub latest_block: Option<Arc<Block>>,
}

/// Names stored data. A blob of several items is their concatenated encodings, and must be
/// shorter than `Limits::blob_chunk_bytes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum BlobId {
    /// Items of type `Commit`.
    Commits { start: CommitIndex, count: u32 },
    /// The `CertifiedCheckpoint` of the latest snapshot, and its `Vec<SegmentRef>`.
    SnapshotCheckpoint,
    /// The segment at a position of the snapshot of a checkpoint.
    Segment(CheckpointIndex, u32),
    /// Items of type `(Checkpoint, Option<Certificate>)`.
    Checkpoints { start: CheckpointIndex, count: u32 },
    /// Items of type `CheckpointRecord`.
    Records { start: CheckpointIndex, count: u32 },
}

/// A request that [`crate::serve_request`] can answer from disk.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum CatchUpRequest {
    Summaries { start: CommitIndex },
    Chunk { blob: BlobId, offset: u64 },
    Fragments(FragmentRequest),
    Customers(CustomerRequest),
}

/// Asks for the digest of the customers of `count` closed challenges from `first` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CustomerRequest {
    pub first: ChallengeId,
    pub count: u32,
    /// Asks for the customers too.
    pub needs_values: bool,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CustomerResponse {
    pub request: CustomerRequest,
    /// `None` if the sender lacks one of the customers.
    pub digest: Option<Digest>,
    /// Empty unless the request needs them.
    pub customers: Vec<CustomerId>,
}

/// Asks for fragments that `commit` orders, as many as fit in the size of the largest fragment.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct FragmentRequest {
    pub id: u64,
    pub commit: CommitIndex,
    pub fragments: Vec<FragmentRef>,
}

/// Those of the requested fragments that the sender has, in the order of the request.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct FragmentResponse {
    pub request_id: u64,
    pub fragments: Vec<Arc<Fragment>>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum CatchUpResponse {
    Summaries(SummaryPage),
    /// `bytes` is `None` if the sender lacks the blob.
    Chunk {
        blob: BlobId,
        offset: u64,
        bytes: Option<Vec<u8>>,
    },
    Fragments(FragmentResponse),
    Customers(CustomerResponse),
}

/// What a validator can serve.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SummaryPage {
    pub last_commit_index: CommitIndex,
    /// The commit index of the latest snapshot, or 0.
    pub snapshot_commit_index: CommitIndex,
    /// Consecutive summaries from the requested index; empty if that commit is pruned.
    pub summaries: Vec<CommitSummary>,
}
