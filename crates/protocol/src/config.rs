//! The rules of each protocol version.

use crate::margins;
use crate::{Limits, MAX_PROOFS_PER_SUBMISSION, MAX_STATUS_OPENINGS, Parameters};

/// Returns whether a grace that has `round_count` rounds left, or ends in that round, is unlimited.
pub fn is_unlimited_grace(round_count: u64) -> bool {
    round_count > UNLIMITED_GRACE_ROUNDS / 2
}

/// Returns the version in which a network of `version` continues after `migrate` or `recover`. A
/// version that validators still run stays, because its daemons and validators may lack the next one.
pub fn get_version_after_restart(version: ProtocolVersion) -> ProtocolVersion {
    if version < MIN_LIVE_PROTOCOL_VERSION { LATEST_PROTOCOL_VERSION } else { version }
}

/// The number of a set of rules, from 1.
pub type ProtocolVersion = u32;

/// Every version from 1 to this one is replayed and verified, and a new network starts in this one.
pub const LATEST_PROTOCOL_VERSION: ProtocolVersion = 6;
/// A recovery raises the market's next sequence number to its generation times this.
pub const SEQUENCES_PER_GENERATION: u64 = 1 << 32;
/// A grace of this many rounds ends only with `end_grace`. JSON numbers still hold its end exactly.
pub const UNLIMITED_GRACE_ROUNDS: u64 = 1 << 48;
/// Validators run no earlier version. A network of one continues after `migrate`.
pub const MIN_LIVE_PROTOCOL_VERSION: ProtocolVersion = 5;
/// The largest payload of a valid block in any version.
pub const MAX_PAYLOAD_BYTES: usize = 2 << 20;
/// The largest payload of a block without submissions. It holds the votes of the largest committee.
const MAX_HEADER_BYTES: usize = 5 << 10;

/// Everything that can change a verdict or a commit, apart from the committee.
#[derive(Clone, Debug)]
pub struct ProtocolConfig {
    pub version: ProtocolVersion,
    pub parameters: Parameters,
    pub limits: Limits,

    /// Release 0.1.0 ran this version. It knows no announcement, schedule or checkpoint extension.
    pub predates_upgrades: bool,
    /// A validator's support for a version ends this many rounds after its last committed block.
    pub support_lifetime_rounds: u64,
    /// The least distance from the commit of a schedule to the epoch's end. It exceeds the rounds
    /// ahead for which release 0.1.0, which expects no such end, made promises.
    pub upgrade_notice_rounds: u64,

    pub max_payload_bytes: usize,
    /// The rounds from a fragment's label to the witness's block that must forward it.
    pub promise_rounds: u64,
    /// The reputation score of a citation by the whole committee.
    pub total_citation_weight: u64,
    /// For how many commits a first-ranked leader that failed has its score halved.
    pub leader_penalty_commits: u64,
    /// A leader's support counts if it is ordered by the first leader this many rounds above it.
    /// That is one round more than the fastest validators need.
    pub leader_support_rounds: u64,
    /// A leader that is committed only indirectly fails, and the latest failures are demoted first.
    pub penalizes_indirect_leaders: bool,
    /// A new ranking applies from this many rounds above the leader whose commit computes it, so
    /// that it changes no round whose votes are already signed. With 0 it applies at once.
    pub ranking_delay_rounds: u64,

    /// After `recover`, validators agree on a cutoff, and refuse the blocks that it abandons.
    pub has_recovery_cutoffs: bool,
    /// A restart can start with a grace, and the operation `end_grace` exists.
    pub has_grace: bool,
    /// A recovery waives each open challenge whose provider may rightly have deleted the file.
    pub waives_reopened_challenges: bool,
    /// Checkpoints, fragments and receipts state an `EpochIdentity`, and blocks and reveals sign it.
    pub has_epoch_identity: bool,
    /// A payload's header has fields for the reveal, the supported version and the pause request.
    /// Before, the first two are encoded as votes for checkpoint 0.
    pub has_header_fields: bool,
    /// Validators attest and serve the customers of closed challenges to a backfill.
    pub backfills_customers: bool,

    /// Submissions travel in fragments, and a deadline passes only when a quorum has cleared it.
    pub uses_streams: bool,
    /// The rounds in which a fragment can be listed, and again those in which it can collect votes.
    pub payload_lifetime_rounds: u64,
    /// The most that a fragment's `due_round` exceeds its `round`.
    pub max_promise_rounds: u64,
    /// The least that an author lets `due_round` exceed `round`.
    pub min_author_promise_rounds: u64,
    /// The least distance from a witness's round to a `due_round` that it promises. It leaves the
    /// time to forward the evidence before the deadline.
    pub min_witness_promise_rounds: u64,
    /// The most that `cleared_round` exceeds the round of its block.
    pub clearing_lookahead_rounds: u64,
    /// Evidence that a validator admits this many rounds before its deadline holds that deadline back.
    pub admission_margin_rounds: u64,
    /// A report of overload holds deadlines for this many rounds.
    pub postponement_rounds: u64,
    /// Delayed evidence extends a saturation only while its rate grows as a draining backlog's does.
    pub requires_drain_rate: bool,
    /// The stake that reports saturation decides how far deadlines move: a minority can move those of
    /// challenges, and a quorum that of a period without proofs.
    pub weighs_saturation: bool,
    /// A report of more than 1/3 of stake pauses deadlines for `postponement_rounds`, whatever counts.
    pub pauses_deadlines: bool,
    /// A block can report a witnessed outage, whose pause `max_pause_rounds` does not limit.
    pub has_witnessed_outages: bool,
    /// A committee change leaves a challenge the rounds that it has beyond a whole window.
    pub keeps_extended_windows: bool,
    /// [`Parameters::max_pause_rounds`] or its default.
    pub max_pause_rounds: u64,
    /// [`Parameters::heartbeat_sample_size`] or its default. It is 0 before version 5.
    pub heartbeat_sample_size: u32,

    pub max_proofs_per_submission: usize,
    /// The `compact` scheme exists, and its proofs and responses are ordered without a signature.
    pub has_compact_scheme: bool,
    /// `compact` evidence can open tuple commitments, and so every kind.
    pub has_tuple_commitments: bool,
    /// A proof of tuples also opens a leaf, because nothing else ties the tuple root to the file.
    pub requires_tuple_leaf: bool,
    /// Evidence that is valid but for the signature of its key proof voids its fragment.
    pub forbids_forged_evidence: bool,
    /// An attestation also covers the approvals inside key rotations and authority operations.
    pub attests_approvals: bool,
    /// One signature can cover many challenges.
    pub has_challenge_batches: bool,
    /// For this many rounds after one of its blocks is ignored, an author's certificates are skipped
    /// unverified. This bounds the pairings that it can cause.
    pub offender_rounds: u64,

    /// A late announcement postpones a period's deadline instead of making the period void.
    pub postpones_deadlines: bool,
    /// The rounds that postponement guarantees from a period's announcement to its deadline.
    pub min_proof_window_rounds: u64,
    /// Only a certificate for one of this many newest checkpoints announces challenges. Validators
    /// keep their statuses, so a provider can verify the challenges that it owes.
    pub recent_checkpoint_count: u64,
    /// Seeds come from the leaders' reveals instead of commit digests.
    pub uses_seed_chain: bool,
    /// Only the leaders of multiples of this reveal, so that short rounds do not multiply pairings.
    pub reveal_interval_rounds: u64,
    /// What a client can time is seeded by this many later reveals.
    pub seed_delay_reveals: u64,
    /// No period closes, and no slot gets another opening, while the seed chain gains no reveal.
    pub waits_for_reveals: bool,
    /// The round from which a period's successor is seeded is a multiple of this.
    pub seed_alignment_rounds: u64,
    /// A seed is a hash of its purpose and the seed chain's value, which is itself never published.
    pub separates_seeds: bool,

    /// Results stay available to resubmissions for this many rounds after a deadline or an expiry.
    pub challenge_retention_rounds: u64,
    /// The challenges of one slot in one interval share an opening, and only a customer's own
    /// challenges can get its next one refused.
    pub shares_openings: bool,
    /// The length of that interval.
    pub opening_interval_rounds: u64,
    /// The most entries of `ProviderStatus::open_challenges`.
    pub max_status_openings: usize,
    /// The ledger enforces [`Self::compute_opening_limit`].
    pub limits_provider_openings: bool,
    /// Answered openings count toward that limit by commit time, so slow rounds do not lower its rate.
    pub limits_openings_by_time: bool,
    /// A slot's customer can challenge an extent.
    pub has_extent_challenges: bool,

    /// Checkpoints have a detail tree and a slash tree, and slashes have a time.
    pub has_verdict_details: bool,
    /// The detail tree names the provider of each missing proof.
    pub names_missing_providers: bool,
    /// Checkpoints certify events and slot states. Slots have customers, quotas change, and slashes
    /// are refunded.
    pub keeps_records: bool,
    /// The most refunds, whose slash sequences the ledger keeps.
    pub max_refunds: usize,

    pub max_providers: u32,
    pub max_customers: u32,
    pub max_slots: u32,
    /// A resubmission of one of this many latest market operations is recognized as applied.
    pub retained_operation_count: usize,
    /// An operation that a later period or version could allow uses its sequence number when it is
    /// rejected, so that the rejection is final.
    pub records_rejections: bool,
    /// The operation `deposit` exists.
    pub has_deposit_references: bool,
    /// No reference is evicted, and a repetition with another provider or amount is a conflict.
    pub keeps_deposit_references: bool,
    /// The most references. One more is refused if they are kept, and otherwise evicts the oldest.
    pub retained_deposit_count: usize,
    /// `assign_slot` and `move_slot` make an offer, which the provider must accept.
    pub requires_acceptance: bool,
    /// A period opens with only those slots that their provider's collateral covers.
    pub requires_collateral: bool,
    /// A public key belongs to at most one provider and one customer.
    pub requires_unique_keys: bool,
    /// Keys rotate, and the market's authority and the providers have operations of their own.
    pub has_lifecycle_operations: bool,
    /// An operation with an oversized list or text has no effect, not even on a sequence number.
    pub ignores_oversized_operations: bool,
    /// A miss is slashed by the `slash_amount` of its period, and counts toward an eviction only if
    /// that period has an `eviction_miss_count`.
    pub judges_by_period: bool,
}

impl ProtocolConfig {
    /// Returns the rules of `version`. One that this build lacks gets those of the latest.
    pub fn new(version: ProtocolVersion, mut parameters: Parameters, mut limits: Limits) -> Self {
        let uses_streams = version >= 3;
        if uses_streams {
            parameters.gc_depth = parameters.gc_depth.min(20);
            limits.block_votes = limits.block_votes.min(16);
        }
        if version == crate::TEST_PROTOCOL_VERSION {
            parameters.slash_amount = parameters.slash_amount.saturating_mul(2);
        }
        Self {
            predates_upgrades: version == 1,
            support_lifetime_rounds: 64,
            upgrade_notice_rounds: 64,

            max_payload_bytes: if uses_streams { MAX_HEADER_BYTES } else { MAX_PAYLOAD_BYTES },
            promise_rounds: (parameters.gc_depth - 1).min(16),
            total_citation_weight: 1 << 20,
            leader_penalty_commits: 1000,
            leader_support_rounds: 4,
            penalizes_indirect_leaders: version >= 2,
            ranking_delay_rounds: if version >= 3 { 8 } else { 0 },

            uses_streams,
            payload_lifetime_rounds: 32,
            max_promise_rounds: margins::MAX_PROMISE_ROUNDS,
            min_author_promise_rounds: margins::AUTHOR_PROMISE_ROUNDS,
            min_witness_promise_rounds: margins::WITNESS_PROMISE_ROUNDS,
            clearing_lookahead_rounds: 4,
            admission_margin_rounds: margins::ADMISSION_ROUNDS,
            postponement_rounds: 96,
            requires_drain_rate: version >= 4,
            weighs_saturation: version >= 4,
            pauses_deadlines: version >= 5,
            has_witnessed_outages: version >= 6,
            keeps_extended_windows: version >= 6,
            max_pause_rounds: parameters.get_max_pause_rounds(),
            heartbeat_sample_size: if version >= 5 {
                parameters.get_heartbeat_sample_size()
            } else {
                0
            },
            has_recovery_cutoffs: version == 4,
            has_grace: version >= 5,
            waives_reopened_challenges: version >= 6,
            has_epoch_identity: version >= 5,
            has_header_fields: version >= 5,
            backfills_customers: version >= 4,

            max_proofs_per_submission: MAX_PROOFS_PER_SUBMISSION,
            has_compact_scheme: version >= 3,
            has_tuple_commitments: version >= crate::compact::TUPLE_COMMITMENT_VERSION,
            requires_tuple_leaf: version >= crate::compact::TUPLE_LEAF_VERSION,
            forbids_forged_evidence: version >= 5,
            attests_approvals: version >= 6,
            has_challenge_batches: version >= 3,
            offender_rounds: 256,

            postpones_deadlines: version >= 2,
            min_proof_window_rounds: (parameters.period_rounds.div_ceil(4))
                .max(parameters.period_rounds.saturating_sub(32)),
            recent_checkpoint_count: 80_u64.div_ceil(parameters.checkpoint_interval_rounds).max(8),
            uses_seed_chain: version >= 2,
            reveal_interval_rounds: (100 / parameters.min_round_interval_ms).clamp(1, 4),
            seed_delay_reveals: 2,
            waits_for_reveals: version >= 3,
            seed_alignment_rounds: parameters.period_rounds.div_ceil(4).min(1024),
            separates_seeds: version >= 4,

            challenge_retention_rounds: 200,
            shares_openings: version >= 2,
            // Rounds can be far slower than their minimum, so the response window caps the interval.
            opening_interval_rounds: 1000_u64
                .div_ceil(parameters.min_round_interval_ms)
                .min(parameters.response_window_rounds),
            max_status_openings: if version >= 2 { MAX_STATUS_OPENINGS } else { usize::MAX },
            limits_provider_openings: version >= 4,
            limits_openings_by_time: version >= 5,
            has_extent_challenges: version >= 5,

            has_verdict_details: version >= 2,
            names_missing_providers: version >= 3,
            keeps_records: version >= 5,
            max_refunds: 1 << 24,

            max_providers: 1 << 24,
            max_customers: 1 << 24,
            max_slots: 1 << 30,
            retained_operation_count: 1 << 16,
            records_rejections: version >= 4,
            has_deposit_references: version >= 4,
            keeps_deposit_references: version >= 5,
            retained_deposit_count: if version >= 5 { 1 << 24 } else { 1 << 19 },
            requires_acceptance: version >= 2,
            requires_collateral: version >= 2,
            requires_unique_keys: version >= 2,
            has_lifecycle_operations: version >= 5,
            ignores_oversized_operations: version >= 6,
            judges_by_period: version >= 6,

            version,
            parameters,
            limits,
        }
    }

    /// Returns the number of unclosed openings, answered or not, from which a provider that owes
    /// `owed_count` slots gets further ones only from the customers' reserved shares. Each is
    /// unclosed for at least a response window, so this limits their rate.
    pub fn compute_opening_limit(&self, owed_count: usize) -> usize {
        let Parameters { response_window_rounds, min_round_interval_ms, .. } = self.parameters;
        let window_ms = response_window_rounds.saturating_mul(min_round_interval_ms) as usize;
        // One opening per slot in 64 s, up to 512 a second, and at least one per slot in 256 s.
        let openings_per_256_seconds = (4 * owed_count).min(512 * 256).max(owed_count);
        self.limits.base_provider_openings
            + openings_per_256_seconds.saturating_mul(window_ms) / 256_000
    }

    /// Returns how far above a fragment's `round` a leader can be and still order it.
    pub fn get_fragment_expiry_rounds(&self) -> u64 {
        2 * self.payload_lifetime_rounds
    }
}

impl Default for ProtocolConfig {
    fn default() -> Self {
        Self::new(LATEST_PROTOCOL_VERSION, Parameters::default(), Limits::default())
    }
}
