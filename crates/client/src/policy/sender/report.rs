//! How far a deadline is according to one validator.

use proofledger_types::api::LoadTable;
use proofledger_types::{Obligation, Round};

use super::Transfer;

/// A lower bound on a deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct KnownDeadline {
    pub is_proof: bool,
    round: Round,
}

impl From<&Transfer> for KnownDeadline {
    fn from(transfer: &Transfer) -> Self {
        let obligation = transfer.batch.jobs[0].statement.obligation;
        let is_proof = matches!(obligation, Obligation::Proof { .. });
        Self { is_proof, round: transfer.deadline.round }
    }
}

/// What a load table says of its source's progress.
#[derive(Clone, Copy, Debug)]
pub(super) struct Report {
    pub round: Round,
    period_deadline_round: Round,
    /// The table shows a queue at its source, or at half of the stake.
    pub is_busy: bool,
}

impl Report {
    pub fn new(table: &LoadTable, is_busy: bool) -> Self {
        let &LoadTable { round, period_deadline_round, .. } = table;
        Self { round, period_deadline_round, is_busy }
    }

    /// Returns the rounds until `deadline`. A response's postponement is not reported.
    pub fn count_remaining_rounds(self, deadline: KnownDeadline) -> u64 {
        let postponed = if deadline.is_proof { self.period_deadline_round } else { Round(0) };
        deadline.round.max(postponed).saturating_sub(self.round)
    }
}
