//! What a run without a violation observed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::{CheckpointRecord, Obligation, Round, ValidatorId};

/// An occurrence whose count shows that the schedules reach a code path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Counter {
    Rounds,
    Faults,
    /// Faults that started although their trigger had not occurred.
    TriggerTimeouts,
    CoalitionMoves,
    ReceiptedObligations,
    /// Batches that got a certified receipt.
    CertifiedBatches,
    /// Those among them whose validator was losing its blocks.
    CertifiedWithoutBlock,
    /// Obligations in fragments that a quorum promised, by whether their author is honest.
    HonestPromises,
    HostilePromises,
    /// The steps' messages, of which those for one peer count once.
    SocketWrites,
    /// The size of all chunks and fragments that were fetched.
    AnswerBytes,
    /// Requests for ordered fragments.
    FragmentRequests,
    /// Batches that were refused as `overloaded`, by admission or by the sequencer. A request counts once.
    ShedBatches,
    /// Requests that were answered at `submit_timeout_ms`.
    TimedOutRequests,
    AppliedOperations,
    /// Ordered challenges that the limit under overload rejected: the first customer's, and all others.
    LimitedChallenges,
    LimitedOtherChallenges,
    /// The filed challenges of all customers but the first.
    FiledOtherChallenges,
    /// The proofs that the SDK has sent, including repeats.
    SdkProofs,
    CensoredRequests,
    CensoredSdkRequests,
    /// Certified receipts of `Attack::NonCoveringReceipts`.
    NonCoveringReceipts,
    Slashes,
    Refunds,
    /// Closed extent challenges, and the missed ones among them.
    ClosedExtents,
    MissedExtents,
    /// Replaced keys of providers and customers.
    Rotations,
    MarketRotations,
    /// Slots released after a notice.
    EndedNotices,
    Withdrawals,
    /// Raised totals that the collateral did not cover.
    WithdrawalsWithDebt,
    PostponedRounds,
    /// Blocks and fragments with an invalid payload in the agreed order.
    IgnoredBlocks,
    OrderedFragments,
    SaturatedCommits,
    /// Blocks in the agreed order whose round and author had been ordered before.
    OrderedEquivocations,
    /// Second blocks by validators that lost the disk with a block that no quorum had cited.
    ExcusedEquivocations,
    FetchedCommits,
    InstalledSnapshots,
    /// Those among them that a later epoch than the validator's had certified.
    LaterEpochSnapshots,
    Handovers,
    CommitteeChanges,
    /// The handovers whose proposal raises `slash_amount`, and those that lower it.
    RaisedAmounts,
    LoweredAmounts,
    /// Certified manifests.
    Migrations,
    Recoveries,
    /// Migrations that had to wait for a handover, or for a quorum with intact disks.
    CancelledMigrations,
    /// Bundles that less than a quorum applied.
    FailedBundles,
    /// One for each bundle and each validator that refused it.
    RefusedBundles,
    ForgedExports,
    /// Choices of the market between unordered operations with one sequence number.
    SelectedOperations,
    /// Commits that only the exports decided.
    OfflineCommits,
    /// Receipted obligations that had not counted by the last checkpoint before a migration.
    MigratedReceipts,
    /// Certified checkpoints beyond the base of a recovery.
    AbandonedCheckpoints,
    /// Exits of validators whose data a manifest had abandoned.
    MissedRestarts,
    /// Messages from before a restart that a validator got after it.
    ReplayedMessages,
    /// Exits and failed starts of validators that lacked the active version.
    OutdatedStops,
    /// Checkpoints that had to be certified within 10 rounds of their own round.
    LagChecksFromDeadline,
    /// Checkpoints that had to be certified within 10 rounds of their close.
    LagChecksFromClose,
    LagExemptions,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Counters(pub BTreeMap<Counter, u64>);

impl Counters {
    pub fn add(&mut self, counter: Counter, count: u64) {
        *self.0.entry(counter).or_default() += count;
    }

    pub fn get(&self, counter: Counter) -> u64 {
        self.0.get(&counter).copied().unwrap_or(0)
    }
}

/// A limit that a check enforces, and that a run can approach without failing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CheckedLimit {
    CommitTimeout,
    PeriodTimeout,
    CatchUpTimeout,
    CertificateLag,
}

/// The highest use of each limit, in percent.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LimitUsage(pub BTreeMap<CheckedLimit, u64>);

impl LimitUsage {
    pub fn record_ratio(&mut self, limit: CheckedLimit, ratio: f64) {
        let percent = self.0.entry(limit).or_default();
        *percent = (*percent).max((100.0 * ratio).round() as u64);
    }
}

/// An answered request of `Load::proofs_per_second`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimedRequest {
    pub validator: ValidatorId,
    pub sent_at: Duration,
    /// `None` if the answer had no certified receipt.
    pub receipt_latency: Option<Duration>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// A hash of the time and the bytes of every sent message.
    pub trace_hash: u64,
    pub counters: Counters,
    pub limit_usage: LimitUsage,
    /// The agreed history, from checkpoint 1.
    pub records: Vec<Arc<CheckpointRecord>>,
    /// For each of `records`, when it was first computed and the proofs that had counted since genesis.
    pub counted_proofs: Vec<(Duration, u64)>,
    pub timed_requests: Vec<TimedRequest>,
    /// When each fault with a duration has ended, in ascending order.
    pub fault_end_times: Vec<Duration>,
    /// The obligations for which the clients chose to send no valid evidence.
    pub cheated_obligations: BTreeSet<Obligation>,
    /// For each checkpoint round, the round of the block that completed its first certificate.
    pub certified_rounds: BTreeMap<Round, Round>,
    /// The largest distance between the highest round and the last committed leader.
    pub max_uncommitted_rounds: u64,
    /// The longest time between two commits.
    pub max_commit_gap: Duration,
    /// The largest heap of an honest validator, measured at each crash and at the end.
    pub max_heap_bytes: u64,
}
