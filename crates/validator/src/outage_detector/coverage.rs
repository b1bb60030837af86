//! Whether a validator has run for long enough to know the running providers (journal/inherited-outages.md).
//!
//! One that has joined, lost its disk or been absent has heard nobody who is cut off. So it takes over an
//! outage that the other validators report, and counts every provider that it has not heard as cut off.

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_ledger::PauseRequest;
use proofledger_types::api::HEARTBEAT_TIMEOUT_ROUNDS;
use proofledger_types::{ProtocolConfig, Round};

/// In this many rounds, running providers reach a new validator, or the others report their outage.
pub(crate) const DISCOVERY_ROUNDS: u64 = 600;

/// What the committed blocks say about a pause.
#[derive(Clone, Copy, Default)]
pub(crate) struct ChainPause {
    /// The strongest request that includes an honest validator's.
    pub request: PauseRequest,
    pub is_paused: bool,
}

/// How much of the market the heartbeats in a history cover.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Coverage {
    /// Running providers may not have reached the validator yet.
    #[default]
    Partial,
    /// It was partial when the other validators reported an outage, whose pause still lasts.
    Inherited { is_witnessed: bool },
    /// The validator was proposing in about this round, and a provider without a heartbeat was not running.
    Complete(Round),
}

impl Coverage {
    pub(super) fn is_inherited(self) -> bool {
        matches!(self, Self::Inherited { .. })
    }

    /// Returns the coverage in the own block of `round`. `discovery_round` holds the first round in which it
    /// was not complete.
    pub(super) fn advance_to(
        self,
        config: &ProtocolConfig,
        round: Round,
        pause: ChainPause,
        discovery_round: &mut Option<Round>,
    ) -> Self {
        // After a shorter absence, the validator still knows one of the two samples.
        let refresh_rounds = (config.parameters.period_rounds / 4).max(DISCOVERY_ROUNDS);
        if let Self::Complete(last_round) = self
            && round.saturating_sub(last_round) <= 2 * refresh_rounds
        {
            *discovery_round = None;
            let is_current = round.0.abs_diff(last_round.0) < refresh_rounds;
            return if is_current { self } else { Self::Complete(round) };
        }
        let end_round = *discovery_round.get_or_insert(round) + DISCOVERY_ROUNDS;
        match (self, pause.request) {
            // A founder has seen all that there was to see.
            _ if round.0 <= HEARTBEAT_TIMEOUT_ROUNDS => Self::Complete(round),
            (_, PauseRequest::WitnessedOutage) => Self::Inherited { is_witnessed: true },
            (Self::Inherited { .. }, PauseRequest::Outage) => self,
            (Self::Inherited { .. }, _) if pause.is_paused => self,
            (_, PauseRequest::Outage) => Self::Inherited { is_witnessed: false },
            _ if round >= end_round => Self::Complete(round),
            _ => Self::Partial,
        }
    }
}
