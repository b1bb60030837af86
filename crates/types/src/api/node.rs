//! The state of one validator.

use macro_rules_attribute::apply;
use proofledger_protocol::wire_type;

use super::HeartbeatStatus;
use crate::{
    CheckpointIndex, CommitIndex, CompactAdoption, Digest, EpochIndex, Period, ProofScheme,
    ProtocolVersion, QueueDelay, Round, ScheduledUpgrade, Stake, ValidatorId,
};

#[apply(wire_type)]
#[derive(Copy, Default)]
#[serde(rename_all = "snake_case")]
pub enum NodePhase {
    /// Asking peers whether its data directory is current.
    #[default]
    Starting,
    /// Fetching a snapshot or commits, or evaluating a backlog.
    CatchingUp,
    /// Its data directory was empty or stale; it waits to pass every round it may have signed.
    Recovering,
    /// It hears from no quorum, lags its peers or has stalled. It admits only proofs and responses.
    Isolated,
    /// It accepts submissions.
    Ready,
    /// It is no member of the committee, and accepts no submission.
    Standby,
}

/// What a node is to the latest committee that it knows.
#[apply(wire_type)]
#[derive(Copy, Default, derive_more::Display)]
#[serde(rename_all = "snake_case")]
pub enum Membership {
    #[default]
    #[display("a member of the committee")]
    Member,
    #[display(
        "in no committee and no pending proposal; validators refuse it until a proposal lists its key"
    )]
    Unlisted,
    #[display(
        "a candidate without a data directory from `proofledger init`, so it never becomes ready"
    )]
    UninitializedCandidate,
    #[display("a candidate without published addresses; run `proofledger validator set-address`")]
    CandidateWithoutAddress,
    #[display("a candidate that is catching up, or lacks connections to the proposed committee")]
    Candidate,
    #[display("a candidate that is ready to join")]
    ReadyCandidate,
    #[display(
        "removed from the committee; it serves its state until the new one has certified a checkpoint"
    )]
    Leaving,
    #[display("removed from the committee and no longer needed; stop it and destroy its key")]
    Left,
    #[display("an observer")]
    Observer,
}

impl NodePhase {
    /// An isolated validator admits evidence too, which then holds its deadline back.
    pub fn admits_evidence(self) -> bool {
        matches!(self, Self::Ready | Self::Isolated)
    }
}

/// What a validator knows about one member of the committee.
#[apply(wire_type)]
#[derive(Copy)]
pub struct PeerStatus {
    pub validator: ValidatorId,
    pub is_connected: bool,
    /// The round of its latest accepted block.
    pub round: Round,
    /// It signed two blocks for one round.
    pub has_equivocated: bool,
    /// The load in its newest block, if that is recent and of protocol version 3. Only in JSON.
    #[borsh(skip)]
    pub queue_delay: Option<QueueDelay>,
    /// The restart manifest that it has voted for, until the next epoch starts. Only in JSON.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restart_vote: Option<RestartVoteInfo>,
}

/// The restart manifest that a validator has applied.
#[apply(wire_type)]
#[derive(Copy)]
pub struct RestartVoteInfo {
    pub generation: u32,
    /// The digest of its closing checkpoint.
    pub checkpoint_digest: Digest,
}

/// The progress of ordering.
#[apply(wire_type)]
#[derive(Copy, Default)]
pub struct ConsensusStatus {
    pub phase: NodePhase,
    /// The highest round of an accepted block.
    pub round: Round,
    pub commit_index: CommitIndex,
    /// The commit index that more than 1/3 of stake has reported; the target of a catch-up.
    pub network_commit_index: CommitIndex,
    /// The number of old checkpoints whose verdicts are still to be fetched.
    pub backfill_checkpoint_count: u64,
    /// How long new evidence waits here. From 30, the validator is saturated. Only in JSON.
    #[borsh(skip)]
    #[serde(default)]
    pub queue_delay: QueueDelay,
    /// How late a log sync or an evaluation is, or 0 below 30. Sending less cannot shorten it.
    /// Only in JSON.
    #[borsh(skip)]
    #[serde(default)]
    pub stall_delay: QueueDelay,
    /// For the load table: how long own fragments have recently waited for a quorum of promises.
    #[borsh(skip)]
    #[serde(skip)]
    pub promise_delay: QueueDelay,
    /// Only in JSON.
    #[borsh(skip)]
    #[serde(default)]
    pub heartbeats: HeartbeatStatus,
    /// Only in JSON.
    #[borsh(skip)]
    #[serde(default)]
    pub membership: Membership,
    /// For the load table. The ledger's status has it too, so it is not encoded here.
    #[borsh(skip)]
    #[serde(skip)]
    pub period_deadline_round: Round,
    /// A quorum has shown since the start that no recovery has abandoned the stored history.
    #[borsh(skip)]
    #[serde(skip)]
    pub is_history_confirmed: bool,
    /// Why the validator signs no blocks after its start. Only in JSON.
    #[borsh(skip)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub recovery_wait: Option<RecoveryWait>,
}

impl ConsensusStatus {
    /// Returns how long new evidence waits here for either cause.
    pub fn get_evidence_delay(&self) -> QueueDelay {
        self.queue_delay.max(self.stall_delay)
    }

    /// Returns how long new evidence would wait here for a certified receipt.
    pub fn get_receipt_delay(&self) -> QueueDelay {
        let delay = self.stall_delay.max(self.promise_delay);
        match self.phase {
            NodePhase::Ready => QueueDelay(self.queue_delay.0.saturating_add(delay.0)),
            _ => QueueDelay::MAX,
        }
    }
}

/// What a validator needs before it can rule out signing a round twice or breaking a promise.
#[apply(wire_type)]
#[derive(Copy, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub enum RecoveryWait {
    #[error(
        "waiting for answers from more than 2/3 of stake with intact data directories; \
         {answered_stake} of {total_stake} has answered"
    )]
    Quorum { answered_stake: Stake, total_stake: Stake },
    #[error(
        "{lost_stake} of {total_stake} stake has an empty or stale data directory, so no quorum \
         remains; waiting for the operators to run `proofledger recover`"
    )]
    Operator { lost_stake: Stake, total_stake: Stake },
    #[error(
        "waiting for the other validators to pass round {round}, up to which this one may have \
         signed blocks or made promises"
    )]
    NetworkProgress { round: Round },
    #[error("waiting for the blocks up to round {round}")]
    History { round: Round },
    #[error("waiting for an answer from validator {validator}, which may hold a newer state")]
    Answer { validator: ValidatorId },
    #[error(
        "waiting for more than 2/3 of stake to apply the restart manifest of generation \
         {generation}; {voted_stake} of {total_stake} has voted for it"
    )]
    RestartVotes { generation: u32, voted_stake: Stake, total_stake: Stake },
    #[error(
        "this release does not run protocol version {protocol_version}; waiting for a peer with the \
         manifest of `proofledger migrate`"
    )]
    Migration { protocol_version: ProtocolVersion },
    #[error(
        "this key has applied a restart manifest of generation {generation}; waiting for a peer that \
         has reached that generation. If none can, stop every node, and run `proofledger recover` \
         with a higher one"
    )]
    Generation { generation: u32 },
    #[error(
        "waiting for the verdicts of {checkpoint_count} checkpoints. Delete no other data \
         directory meanwhile. If no validator holds them, list them in `lost_history_ranges`"
    )]
    Backfill { checkpoint_count: u64 },
}

/// The evaluated state.
#[apply(wire_type)]
#[derive(Copy, Default)]
pub struct LedgerStatus {
    pub commit_index: CommitIndex,
    pub commit_digest: Digest,
    /// The leader round of the last evaluated commit.
    pub commit_round: Round,
    pub commit_time_ms: u64,
    pub checkpoint_index: CheckpointIndex,
    /// The last checkpoint whose certificate has been ordered and whose misses are slashed.
    pub settled_checkpoint_index: CheckpointIndex,
    /// The open period.
    pub period: Period,
    pub period_seed: Digest,
    /// It can still move later.
    pub deadline_round: Round,
    /// How far `deadline_round` has moved since genesis. Only in JSON.
    #[borsh(skip)]
    #[serde(default)]
    pub postponed_rounds: u64,
    /// No later deadline has passed. Only in JSON.
    #[borsh(skip)]
    #[serde(default)]
    pub closed_round: Round,
    /// The rounds since genesis by which pauses have moved challenge deadlines. Only in JSON.
    #[borsh(skip)]
    #[serde(default)]
    pub saturated_rounds: u64,
    /// Present during the grace that follows a restart. Until this round no deadline passes and no
    /// challenge is filed. Only in JSON.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub grace_end_round: Option<Round>,
    /// Deadlines are paused, and most new challenges are refused. Only in JSON.
    #[borsh(skip)]
    #[serde(default)]
    pub is_paused: bool,
    pub owed_count: u32,
    pub proved_count: u32,
    /// Registered providers, including those that take effect in the next period.
    pub provider_count: u32,
    pub customer_count: u32,
    pub slot_count: u32,
    /// Challenges committed since genesis.
    pub challenge_count: u64,
    /// Challenges whose deadline has passed.
    pub closed_challenge_count: u64,
    pub slash_count: u64,
    /// The `sequence` of the next market operation.
    pub market_sequence: u64,
}

/// The active protocol version, and the progress toward the next.
#[apply(wire_type)]
pub struct ProtocolStatus {
    pub epoch: EpochIndex,
    pub version: ProtocolVersion,
    pub scheduled_upgrade: Option<ScheduledUpgrade>,
    /// The running validators that announce `version + 1`.
    pub supporting_validators: Vec<ValidatorId>,
    pub supporting_stake: Stake,
    pub total_stake: Stake,
    /// The scheme of new slots. Only in JSON.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof_scheme: Option<ProofScheme>,
    /// The pending change of that scheme. Only in JSON.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub compact_adoption: Option<CompactAdoption>,
}

/// `GET /v1/status`. `GET /v1/validators` gives a list of [`PeerStatus`].
#[apply(wire_type)]
pub struct NodeStatus {
    pub chain_id: Digest,
    pub validator: ValidatorId,
    pub consensus: ConsensusStatus,
    pub ledger: LedgerStatus,
    /// The last checkpoint that the history endpoints serve with a certificate.
    pub certified_checkpoint_index: CheckpointIndex,
    /// The deadline of the open period cannot pass sooner than this.
    pub deadline_earliest_in_ms: u64,
    /// The time to that deadline at the recent round rate.
    pub deadline_estimated_in_ms: u64,
    /// Only in JSON, and absent from release 0.1.0.
    #[borsh(skip)]
    pub protocol: Option<ProtocolStatus>,
    /// The submitted items that it has refused as `overloaded` since its start. Only in JSON.
    #[borsh(skip)]
    #[serde(default)]
    pub overloaded_item_count: u64,
}

/// `GET /v1/progress` gives a page of these, by `commit_time_ms`: one a second, for the last two
/// hours since the validator's start.
#[apply(wire_type)]
#[derive(Copy)]
pub struct ProgressSample {
    pub commit_time_ms: u64,
    pub commit_round: Round,
    pub period: Period,
    pub owed_count: u32,
    pub proved_count: u32,
}
