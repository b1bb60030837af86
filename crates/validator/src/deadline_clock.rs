//! What the sequencer knows of the ledger's deadlines, without taking its lock.

use proofledger_ledger::Ledger;
use proofledger_types::Round;

/// The ledger's position relative to its deadlines after one commit.
#[derive(Clone, Copy, Debug, Default)]
pub struct DeadlineClock {
    pub commit_round: Round,
    pub period_deadline: Round,
    pub postponed_rounds: u64,
}

impl DeadlineClock {
    pub fn new(ledger: &Ledger) -> Self {
        let status = ledger.get_status();
        Self {
            commit_round: status.commit_round,
            period_deadline: status.deadline_round,
            postponed_rounds: status.postponed_rounds,
        }
    }
}
