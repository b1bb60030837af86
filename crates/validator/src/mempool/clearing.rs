//! How far the admitted evidence lets a validator clear rounds.
//!
//! A validator does not clear the deadline of evidence that it admitted in time and has not seen
//! counted, so deadlines wait when nothing can be ordered.

use std::collections::BTreeSet;

use proofledger_types::{ProtocolConfig, Round};

use super::{Batch, BatchId};

#[derive(Default)]
pub(super) struct ClearingLimits {
    limits: BTreeSet<(Round, BatchId)>,
    /// The own blocks since the start during which the validator accepted submissions.
    accepting_block_count: u64,
}

impl ClearingLimits {
    pub fn record_block(&mut self, is_accepting: bool) {
        self.accepting_block_count += u64::from(is_accepting);
    }

    /// A restart loses the mempool. So nothing is cleared until providers have had the time to
    /// resubmit, and what they resubmit counts as admitted in time.
    fn awaits_resubmissions(&self, config: &ProtocolConfig) -> bool {
        self.accepting_block_count < config.admission_margin_rounds
    }

    /// Returns the limit of a `batch` that is admitted at `own_round`. Late evidence does not delay
    /// its own deadline, or providers could prolong a close for ever.
    pub fn compute_limit(&self, config: &ProtocolConfig, batch: &Batch, own_round: Round) -> Round {
        let last_round = batch.deadline_round.saturating_sub(1_u64);
        match batch.is_evidence {
            false => Round::MAX,
            true if self.awaits_resubmissions(config) => last_round,
            true => last_round.max(own_round + config.admission_margin_rounds),
        }
    }

    pub fn insert_limit(&mut self, id: BatchId, limit: Round) {
        self.limits.insert((limit, id));
    }

    pub fn remove_limit(&mut self, id: BatchId, limit: Round) {
        self.limits.remove(&(limit, id));
    }

    pub fn get_lowest(&self, config: &ProtocolConfig) -> Round {
        match self.awaits_resubmissions(config) {
            true => Round(0),
            false => self.limits.first().map_or(Round::MAX, |&(limit, _)| limit),
        }
    }
}
