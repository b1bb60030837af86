//! The complete description of one run.

use std::time::Duration;

use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{
    Chain, EpochIndex, LATEST_PROTOCOL_VERSION, Limits, Parameters, Period, ProofScheme,
    ProtocolVersion, ProviderId, Registry, RestartKind, Roster, Round, SignatureMode, SlotId,
    Stake, ValidatorId,
};
use serde::{Deserialize, Serialize};

use crate::Strategy;

/// What each member of a committee adds to [`Schedule::max_heap_bytes`].
pub(crate) const HEAP_BYTES_PER_VALIDATOR: u64 = 256 << 10;

/// The inputs of a run. Equal schedules give equal traces.
///
/// The JSON encoding stores regression cases, so a new field needs a default.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Schedule {
    /// Determines the keys and every random choice during the run.
    pub seed: u64,
    /// One entry per host. Genesis lacks the last `candidate_count`.
    pub stakes: Vec<Stake>,
    /// A host that no committee lists only follows the chain.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub candidate_count: usize,
    /// The market proposes these committees, one after another.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub later_committees: Vec<Vec<(ValidatorId, Stake)>>,
    pub parameters: Parameters,
    pub limits: Limits,
    pub leader_timeout: Duration,
    /// Fragments and promises wait for a shared write as long as in the largest committee.
    #[serde(default)]
    pub has_long_batching: bool,
    pub snapshot_threshold_commits: u64,
    /// The rounds that a pruned log keeps in addition to those that a restart reads.
    pub retained_rounds: u64,
    /// The limit on the heap of one honest validator, apart from the commits that it is catching up on.
    pub max_heap_bytes: u64,
    pub delays: Delays,
    /// The round trips between regions, over which the validators are dealt in turn. If there are
    /// any, `Delays::latency` must be half of the longest, and no latency is drawn.
    #[serde(default)]
    pub round_trips_ms: Vec<Vec<u64>>,
    pub capacity: Capacity,
    pub load: Load,
    pub faults: Vec<Fault>,
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

/// The upper bounds of uniformly distributed delays.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Delays {
    /// One-way latency, drawn once per link.
    pub latency: Duration,
    /// Additional latency, drawn per message.
    pub jitter: Duration,
    pub disk_sync: Duration,
    /// The evaluation of one commit.
    pub evaluation: Duration,
    /// The time for a thread to wake, during which more inputs can arrive.
    pub wake_up: Duration,
}

impl Delays {
    /// Returns the longest time from the proposal of a block to its acceptance by a peer.
    pub fn compute_block_delay(&self) -> Duration {
        self.disk_sync + self.latency + self.jitter + self.wake_up
    }
}

/// The rates of each validator's machine. `None` is unlimited.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Capacity {
    /// The rate of the uplink, and that of the downlink.
    pub link_bytes_per_second: Option<u64>,
    /// The rate at which a sync writes blocks and fragments.
    pub disk_bytes_per_second: Option<u64>,
    /// The rate at which admission verifies requests, and that at which the evaluator verifies
    /// ordered submissions.
    pub cpu_bytes_per_second: Option<u64>,
}

/// What the clients submit.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Load {
    /// Proofs are sent for this many periods, or up to the first period of `last_epoch`. The run
    /// lasts at least that long.
    pub period_count: Period,
    pub provider_count: u32,
    pub slot_count: u32,
    /// The slots with the lowest identifiers, for which no proof is ever sent.
    pub dark_slot_count: u32,
    pub proofs_per_submission: usize,
    /// Proofs follow the clock instead of the rounds: from 2 s after their period opens, each
    /// submission is sent once, to a random validator that is ready and not paused.
    #[serde(default)]
    pub proofs_per_second: Option<u32>,
    pub challenges_per_round: u32,
    /// Each customer but the first files one challenge in every fourth round.
    pub customer_count: u32,
    pub has_market_operations: bool,
    /// Keys rotate, the market refunds slashes, and the authority and the providers send their
    /// operations. Providers that use the SDK take no part.
    #[serde(default)]
    pub has_lifecycle_operations: bool,
    /// The authority proposes other parameters whenever none are pending.
    #[serde(default)]
    pub changes_parameters: bool,
    /// The extent challenges of each round, once the market has given slots their customers.
    #[serde(default)]
    pub extents_per_round: u32,
    /// The probability that a proof or response is omitted or has a wrong token.
    pub cheating_probability: f64,
    /// The probability that a submission is sent only once, within `late_rounds` of its deadline.
    /// The others start early and repeat until a certified status confirms them.
    pub late_probability: f64,
    pub late_rounds: u64,
    /// The last of those sends is this many rounds before the deadline, or after it if negative.
    pub min_lead_rounds: i64,
    /// With more than 1, such a submission is repeated too.
    pub late_attempt_count: usize,
    /// Evidence goes only to this many validators, those with the lowest indexes.
    pub target_count: Option<u16>,
    /// The market sends one request with this many deposits, once.
    pub deposit_count: u64,
    pub sdk: Option<SdkLoad>,
    /// The market schedules one protocol version after another until this epoch starts, not counting
    /// the epochs that restarts add. Those versions exist only in tests.
    pub last_epoch: EpochIndex,
    /// The market cancels an upgrade once, this many rounds before it is due, and schedules it again.
    pub cancellation_lead_rounds: Option<u64>,
}

/// Providers that run the SDK's policy and must miss nothing. They need periods of at least 100
/// rounds. Every Byzantine validator censors them for the whole run.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SdkLoad {
    /// They are the providers with the lowest identifiers.
    pub provider_count: u32,
    /// The validator that every session tries first. With `None`, each draws its own.
    pub first_choice: Option<ValidatorId>,
    /// Every proof starts this many rounds before its deadline, instead of 100 or more.
    pub lead_rounds: Option<u64>,
}

impl Load {
    pub(crate) fn uses_sdk(&self, provider: ProviderId) -> bool {
        self.sdk.is_some_and(|sdk| provider.0 < sdk.provider_count)
    }
}

/// One fault. It starts `delay` after the first `trigger` at or after `round`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub kind: FaultKind,
    pub validators: Vec<ValidatorId>,
    pub round: Round,
    /// Replaces `round`.
    pub anchor: Option<Anchor>,
    /// Replaces `round` with the time at which a quorum starts to apply the bundle of a restart. That
    /// restart precedes this fault in the list, with only such faults between them.
    #[serde(default)]
    pub follows_restart: bool,
    pub trigger: Trigger,
    pub delay: Duration,
    /// `None` lasts until the end of the run.
    pub duration: Option<Duration>,
}

/// The round that is `lead_rounds` before the last deadline of `epoch`, within its last period.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Anchor {
    pub epoch: EpochIndex,
    pub lead_rounds: u64,
}

/// The triggers that a validator passes between two epochs, in order.
pub const HANDOVER_STEPS: [Trigger; 6] = [
    Trigger::ClosingCommit,
    Trigger::ClosingCheckpoint,
    Trigger::ClosingVote,
    Trigger::Handover,
    Trigger::EpochStart,
    Trigger::FirstBlock,
];

/// The triggers that a validator passes after it has applied a manifest, in order.
pub const RESTART_STEPS: [Trigger; 6] = [
    Trigger::ClosingVote,
    Trigger::Handover,
    Trigger::EpochStart,
    Trigger::Proposal,
    Trigger::FirstBlock,
    Trigger::Commit,
];

/// What the operators do in a `migrate` or `recover`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestartPlan {
    pub kind: RestartKind,
    /// The validators whose disks are wiped at the stop, whatever their stake.
    pub lost_disks: Vec<ValidatorId>,
    /// The validators that get a backup from `backup_age_rounds` before the stop.
    pub restored_backups: Vec<ValidatorId>,
    pub backup_age_rounds: u64,
    /// Those whose exports the first bundle has. If it fails, the next one has all.
    pub exporters: Vec<ValidatorId>,
    /// They miss the manifest, as long as the other correct validators are a quorum.
    pub absent: Vec<ValidatorId>,
    /// Less than a quorum applies the first bundle, even if more accept it.
    pub has_split_votes: bool,
    /// `apply` can record the manifest beside the key.
    pub has_key_records: bool,
    /// `None` selects the default.
    pub grace_rounds: Option<u64>,
}

impl RestartPlan {
    /// Returns a restart without a loss, in which all validators apply the bundle.
    pub fn new(kind: RestartKind, exporters: impl IntoIterator<Item = u16>) -> Self {
        Self {
            kind,
            lost_disks: Vec::new(),
            restored_backups: Vec::new(),
            backup_age_rounds: 0,
            exporters: exporters.into_iter().map(ValidatorId).collect(),
            absent: Vec::new(),
            has_split_votes: false,
            has_key_records: true,
            grace_rounds: None,
        }
    }
}

/// An action of one of the fault's validators. A fault whose trigger does not occur starts a few
/// rounds late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trigger {
    /// The first honest proposal of the round, by any validator.
    RoundStart,
    /// An own block is written but not synced.
    Proposal,
    /// An own block has been sent.
    Broadcast,
    /// A fragment or a promise has been sent.
    Replication,
    Receipt,
    /// A commit or a snapshot from catch-up is being applied, or fragments have been requested.
    CatchUp,
    /// A commit is written but not synced.
    Commit,
    /// The coalition has made a move against the validator.
    CoalitionMove,
    /// The commit that is expected to close an epoch is written but not synced.
    ClosingCommit,
    /// The closing commit has been evaluated.
    ClosingCheckpoint,
    /// The vote for the closing checkpoint has been sent directly.
    ClosingVote,
    /// A handover is written but not synced.
    Handover,
    /// The validator has entered an epoch, and has not synced that.
    EpochStart,
    /// An own block of the first round of a later epoch has been sent.
    FirstBlock,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a schedule has few faults")]
pub enum FaultKind {
    /// A power cut. The validators restart when the fault ends.
    Crash(DiskFault),
    /// The validators restart with a binary whose latest version is this one, and again at the end.
    OldBinary(ProtocolVersion),
    Pause,
    /// Cuts the links to the other validators. Unless `is_detected`, connections stay open.
    Partition {
        direction: Direction,
        is_detected: bool,
    },
    /// Replaces every connection, which loses the messages in flight.
    Reconnect,
    /// Delays each sent message by an additional 50% to 100% of this duration.
    SlowLinks(Duration),
    /// Replaces `Capacity::link_bytes_per_second`.
    LimitedLinks(u64),
    SlowDisk(Duration),
    /// One sync in eight takes up to this much longer.
    UnevenDisk(Duration),
    SlowEvaluator(Duration),
    /// The whole process stops and runs in turn.
    CpuSteal(Steal),
    /// Each socket write takes this much CPU time, during which the process handles no input.
    SlowSockets(Duration),
    /// The network keeps each leader's block from just over 1/3 of stake until they have proposed
    /// the next round, so rounds advance without commits. It ignores `Fault::validators`.
    SplitVotes,
    /// The validators' consensus messages are dropped, as by overloaded peers. Their fragments arrive.
    LostBlocks,
    /// Packets between the SDK and the validators' APIs are lost, and TCP sends them again. Peers still
    /// reach each other.
    ApiOutage {
        direction: Direction,
        loss_percent: u32,
    },
    Byzantine(Attack),
    /// Cuts the power of all validators, which `Fault::validators` must list, and restarts the chain
    /// from a manifest. Each step of the operators takes up to `Fault::duration`.
    Restart(RestartPlan),
}

/// The means of the random times for which a hypervisor stops a process, and lets it run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Steal {
    pub mean_stop: Duration,
    pub mean_run: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskFault {
    /// Only a suffix of the unsynced writes is lost.
    PowerCut,
    Wipe,
    Rollback {
        age_rounds: u64,
    },
}

/// The messages that a partition blocks, as seen from the fault's validators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Direction {
    Both,
    Outbound,
    Inbound,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a schedule has few faults")]
pub enum Attack {
    /// Replaces the validators' processes with one attacker that sees the state of all others.
    Coalition(Strategy),
    /// Drops submissions and serves no certified status.
    Censor,
    /// Answers every submission of the SDK with `overloaded`, and reports the longest queue for every
    /// validator. It applies to all Byzantine validators, for the whole run.
    RefuseSubmissions,
    /// Drops the SDK's proofs, and answers with certified receipts that verify but cover nothing. It
    /// applies to all Byzantine validators, for the whole run.
    NonCoveringReceipts(ReceiptDefect),
    Equivocate,
    Withhold,
    BadVotes,
    /// Runs a second instance from a copy of the disk, whose blocks go only to `audience`, so
    /// conflicting blocks cite each other. With `is_isolated`, the other validators hear nothing
    /// from `audience`.
    Fork {
        audience: Vec<ValidatorId>,
        is_isolated: bool,
    },
    /// Adds far-future blocks, conflicting blocks with invented parents and blocks in the name of
    /// other authors.
    Flood {
        payload_bytes: usize,
    },
    /// Runs on a fast clock, and so proposes as soon as it has a quorum of parents.
    FastClock,
    InvalidPayload(PayloadDefect),
    FalseAnswers(AnswerDefect),
    /// Acknowledges and promises every fragment at once, and stores none.
    FalseWitness,
    /// Sends fragments with invalid submissions, and fragments and acknowledgements out of range.
    HostileFragments,
    /// Repeats the last messages of an epoch in the next one, and presents an author's blocks of
    /// one round in the two epochs as an equivocation.
    ReplayOldEpoch,
    /// Serves the SDK correctly until it starts, and then receipts and drops every submission.
    /// `/v1/certificates/latest` advances by one checkpoint per `interval`. Beside `BadVotes`, the
    /// attacker completes each such certificate from the honest votes and its own valid one.
    LateCertificates {
        interval: Duration,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PayloadDefect {
    /// A cheater's missing proof, with a valid token and an invalid signature.
    BadClientSignature,
    Malformed {
        byte_count: usize,
    },
    ForgedCertificate,
    /// Has an effect only in the rounds that the author leads.
    InvalidReveal,
}

/// What is wrong with the answers to catch-up and recovery requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AnswerDefect {
    /// Attests and serves commits that lack a block.
    ForgedCommits,
    /// Attests that the ledger ignored the first blocks of each commit.
    FalseIgnoredBlocks,
    /// Serves checkpoint records without their slashes.
    OmittedSlashes,
    FlippedBit,
    InflatedClaims,
    /// Claims to have no data.
    Empty,
    Slow,
}

impl Schedule {
    /// Sets `has_lifecycle_operations`, with the shortest delays for releases and withdrawals.
    pub fn add_lifecycle_operations(&mut self) {
        self.load.has_lifecycle_operations = true;
        self.parameters.exit_notice_periods = Some(0);
        self.parameters.unbonding_periods = Some(1);
    }

    /// Sets `changes_parameters`, with enough periods for two changes.
    pub fn add_parameter_changes(&mut self) {
        self.add_lifecycle_operations();
        self.load.changes_parameters = true;
        self.load.period_count = self.load.period_count.max(7);
    }

    /// Sets `extents_per_round`, with the scheme and the size of a request that extents need.
    pub fn add_extents(&mut self, extents_per_round: u32, provider_extent_limit: u32) {
        self.load.extents_per_round = extents_per_round;
        self.load.period_count = self.load.period_count.max(2);
        self.parameters.provider_extent_limit = Some(provider_extent_limit);
        self.parameters.proof_sample_count = Some(1);
        self.parameters = self.parameters.clone().with_scheme(ProofScheme::Compact);
        self.limits.submit_bytes = self.limits.submit_bytes.max(4400);
    }

    /// Returns a fault-free schedule with equal stakes, a fast network and punctual clients.
    pub fn new(seed: u64, validator_count: usize) -> Self {
        Self {
            seed,
            stakes: vec![Stake(1); validator_count],
            candidate_count: 0,
            later_committees: Vec::new(),
            parameters: Parameters {
                signatures: SignatureMode::Simulated,
                min_round_interval_ms: 100,
                period_rounds: 40,
                response_window_rounds: 30,
                checkpoint_interval_rounds: 5,
                snapshot_interval_checkpoints: 4,
                gc_depth: 10,
                reputation_interval_commits: 5,
                challenge_lifetime_rounds: 16,
                ..Parameters::default()
            },
            limits: Limits::default(),
            leader_timeout: Duration::from_millis(250),
            has_long_batching: false,
            snapshot_threshold_commits: u64::MAX,
            retained_rounds: u64::MAX,
            max_heap_bytes: (validator_count as u64 + 2) * HEAP_BYTES_PER_VALIDATOR,
            delays: Delays {
                latency: Duration::from_millis(40),
                jitter: Duration::from_millis(10),
                disk_sync: Duration::from_millis(4),
                evaluation: Duration::from_millis(5),
                wake_up: Duration::from_millis(2),
            },
            round_trips_ms: Vec::new(),
            capacity: Capacity::default(),
            load: Load {
                period_count: 2,
                provider_count: 4,
                slot_count: 64,
                dark_slot_count: 1,
                proofs_per_submission: 1,
                proofs_per_second: None,
                challenges_per_round: 1,
                customer_count: 1,
                has_market_operations: false,
                has_lifecycle_operations: false,
                changes_parameters: false,
                extents_per_round: 0,
                cheating_probability: 0.1,
                late_probability: 0.0,
                late_rounds: 8,
                min_lead_rounds: -1,
                late_attempt_count: 1,
                target_count: None,
                deposit_count: 0,
                sdk: None,
                last_epoch: EpochIndex(0),
                cancellation_lead_rounds: None,
            },
            faults: Vec::new(),
        }
    }

    pub fn build_chain(&self) -> (Chain, Registry) {
        let (seed, load) = (TestnetSeed(self.seed), self.load);
        let owners = (0..load.slot_count).map(|slot| ProviderId(slot % load.provider_count));
        let mut registry = seed.build_registry(load.provider_count, load.customer_count, owners);
        for (record, slot) in registry.slots.iter_mut().zip((0..).map(SlotId)) {
            record.content = crate::slots::derive_content(&self.parameters, seed, slot);
        }
        let genesis =
            seed.build_genesis(self.parameters.clone(), self.get_founder_stakes(), &registry);
        let chain = Chain::new(genesis).expect("the schedule has valid parameters");
        (chain.with_limits(self.limits).expect("the schedule has valid limits"), registry)
    }

    fn get_founder_stakes(&self) -> &[Stake] {
        &self.stakes[..self.stakes.len() - self.candidate_count]
    }

    pub(crate) fn iter_hosts(&self) -> impl Iterator<Item = ValidatorId> + Clone + use<> {
        (0..self.stakes.len() as u16).map(ValidatorId)
    }

    /// Returns the committee of genesis, and the later ones.
    pub(crate) fn list_rosters(&self) -> Vec<Roster> {
        let later = self.later_committees.iter().map(|it| Roster::from_members(it.iter().copied()));
        std::iter::once(Roster::from_stakes(self.get_founder_stakes().to_vec()))
            .chain(later)
            .collect()
    }

    /// Returns the number of upgrades and committee changes that the market schedules.
    pub(crate) fn count_changes(&self) -> u32 {
        self.load.last_epoch.0 + self.later_committees.len() as u32
    }

    /// Returns the deadline of the last period with proofs.
    pub fn get_last_deadline(&self) -> Round {
        self.parameters.get_deadline_round(self.load.period_count - 1)
    }

    /// Returns the latest version of the validators' binary.
    pub fn get_last_version(&self) -> ProtocolVersion {
        LATEST_PROTOCOL_VERSION + self.load.last_epoch.0
    }

    pub fn has_restart(&self) -> bool {
        self.faults.iter().any(|fault| matches!(fault.kind, FaultKind::Restart(_)))
    }

    /// Returns whether no Byzantine fault names `validator` at any time.
    pub(crate) fn is_honest(&self, validator: ValidatorId) -> bool {
        !self.iter_fault_kinds(validator).any(|kind| matches!(kind, FaultKind::Byzantine(_)))
    }

    /// Returns whether the disk of `validator` is wiped or rolled back at any time.
    pub(crate) fn loses_disk(&self, validator: ValidatorId) -> bool {
        self.iter_fault_kinds(validator)
            .any(|kind| matches!(kind, FaultKind::Crash(disk) if *disk != DiskFault::PowerCut))
    }

    /// Returns whether `validator` is honest and is never rolled back.
    pub(crate) fn keeps_promises(&self, validator: ValidatorId) -> bool {
        !self.iter_fault_kinds(validator).any(|kind| {
            matches!(kind, FaultKind::Byzantine(_) | FaultKind::Crash(DiskFault::Rollback { .. }))
        })
    }

    /// Returns whether `validator` is Byzantine, is rolled back or never restarts.
    pub(crate) fn is_always_faulty(&self, validator: ValidatorId) -> bool {
        let mut faults = self.faults.iter().filter(|fault| fault.validators.contains(&validator));
        faults.any(|fault| match fault.kind {
            FaultKind::Byzantine(_) | FaultKind::Crash(DiskFault::Rollback { .. }) => true,
            _ => fault.duration.is_none(),
        })
    }

    fn iter_fault_kinds(&self, validator: ValidatorId) -> impl Iterator<Item = &FaultKind> {
        let faults = self.faults.iter().filter(move |fault| fault.validators.contains(&validator));
        faults.map(|fault| &fault.kind)
    }
}

impl Fault {
    /// Returns a permanent fault that starts with `round`.
    pub fn new(kind: FaultKind, validators: impl IntoIterator<Item = u16>, round: Round) -> Self {
        let validators = validators.into_iter().map(ValidatorId).collect();
        let (trigger, delay, duration) = (Trigger::RoundStart, Duration::ZERO, None);
        Self {
            kind,
            validators,
            round,
            anchor: None,
            follows_restart: false,
            trigger,
            delay,
            duration,
        }
    }

    pub fn before_close(self, epoch: u32, lead_rounds: u64) -> Self {
        Self { anchor: Some(Anchor { epoch: EpochIndex(epoch), lead_rounds }), ..self }
    }

    pub fn with_duration_ms(self, duration_ms: u64) -> Self {
        Self { duration: Some(Duration::from_millis(duration_ms)), ..self }
    }

    pub fn with_trigger(self, trigger: Trigger) -> Self {
        Self { trigger, ..self }
    }
}

/// Why a certified receipt does not cover its proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReceiptDefect {
    /// The promises are due one round after the deadline.
    LateDueRound,
    /// The fragment could be ordered before the period opens.
    EarlyRound,
}
