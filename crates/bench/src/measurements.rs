//! The latencies and counts that load generators measure.

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::Round;

use crate::history::get_or_extend;
use crate::latency::LatencyHistogram;

/// The length of the windows of `Measurements::receipt_by_window`.
pub(crate) const WINDOW_SECONDS: u64 = 5;

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize, derive_more::AddAssign)]
pub(crate) struct Counts {
    /// Valid proofs, challenges and responses that were started during a stampede.
    pub offered_in_stampede: u64,
    /// Those whose honest receipt or acknowledgement arrived during a stampede.
    pub receipted_in_stampede: u64,
    pub unanswered_obligations: u64,
    pub unanswered_challenges: u64,
    pub confirmed_without_receipt: u64,
    pub offered_challenges: u64,
    pub refused_challenges: u64,
    pub offered_extents: u64,
    pub filed_extents: u64,
    /// The filed ones that their customer has seen certified as missed.
    pub missed_extents: u64,
    /// Duplicated challenges to which honest validators gave different identifiers.
    pub replayed_challenges: u64,
    /// Offered slots that are owed in the period after the load.
    pub offers_accepted: u64,
    pub duplicates_sent: u64,
    pub invalid_sent: u64,
    pub invalid_refused: u64,
    /// Invalid submissions that an honest validator receipted.
    pub invalid_receipted: u64,
    pub submissions: u64,
    pub sends: u64,
    /// The CPU time of the generator processes during the stampedes.
    pub generator_cpu_seconds: f64,
}

/// When the phases of the load happened. Times are in seconds from the start of the load.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Timeline {
    pub start_round: Round,
    /// The round and the time at which challenges stopped, or the run failed.
    pub end_round: Round,
    pub end_seconds: f64,
    /// The start and the end of each stampede. They do not overlap.
    pub stampedes: Vec<(f64, f64)>,
}

/// The longest wait for an answer among the proofs and responses that started in one round.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct EvidenceWait {
    pub latency_ms: u64,
    pub answered_round: Round,
}

impl EvidenceWait {
    pub fn merge(&mut self, other: Self) {
        self.latency_ms = self.latency_ms.max(other.latency_ms);
        self.answered_round = self.answered_round.max(other.answered_round);
    }
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Measurements {
    /// By the window in which the submission was due.
    pub receipt_by_window: Vec<LatencyHistogram>,
    /// By the region of the provider's first choice of validator.
    pub receipt_by_region: Vec<LatencyHistogram>,
    /// By the region of the provider. Empty without `client_regions`.
    pub receipt_by_client_region: Vec<LatencyHistogram>,
    /// By the round in which the evidence started.
    pub evidence_waits: Vec<EvidenceWait>,
    /// The longest time from an undo to the answer for a submission that was due before it.
    pub recovery_seconds_max: f64,
    /// After the start and after each undo, the time until every session had a newer status.
    pub status_wait_seconds: Vec<f64>,
    pub confirmation: LatencyHistogram,
    pub challenge: LatencyHistogram,
    /// Until the customer has the verified extent.
    pub extent: LatencyHistogram,
    pub commit: LatencyHistogram,
    pub generator_lag: LatencyHistogram,
    pub counts: Counts,
    /// Merging keeps that of the first generator.
    pub timeline: Timeline,
}

impl Measurements {
    pub fn merge(&mut self, other: &Self) {
        merge_by_index(&mut self.receipt_by_window, &other.receipt_by_window);
        merge_by_index(&mut self.receipt_by_region, &other.receipt_by_region);
        merge_by_index(&mut self.receipt_by_client_region, &other.receipt_by_client_region);
        for (index, &wait) in other.evidence_waits.iter().enumerate() {
            get_or_extend(&mut self.evidence_waits, index).merge(wait);
        }
        self.recovery_seconds_max = self.recovery_seconds_max.max(other.recovery_seconds_max);
        for (index, &seconds) in other.status_wait_seconds.iter().enumerate() {
            let longest = get_or_extend(&mut self.status_wait_seconds, index);
            *longest = seconds.max(*longest);
        }
        self.confirmation.merge(&other.confirmation);
        self.challenge.merge(&other.challenge);
        self.extent.merge(&other.extent);
        self.commit.merge(&other.commit);
        self.generator_lag.merge(&other.generator_lag);
        self.counts += other.counts;
    }
}

fn merge_by_index(merged: &mut Vec<LatencyHistogram>, histograms: &[LatencyHistogram]) {
    for (index, histogram) in histograms.iter().enumerate() {
        get_or_extend(merged, index).merge(histogram);
    }
}
