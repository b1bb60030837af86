//! The evidence that the history which a recovery abandons has not closed the base's period.
//!
//! A provider learns that a slot has left it only from a certificate of a later period. Its quorum would
//! share an honest validator with any quorum that states to have voted in no such period.

use proofledger_types::{RestartKind, StakeTally, ValidatorId};

use crate::error::Result;
use crate::{Base, PeriodPosition, RestartError, VotedPeriod};

impl Base {
    pub(crate) fn get_position(&self) -> PeriodPosition {
        let period = self.replayer.executor.ledger().read().get_status().period;
        PeriodPosition { generation: self.epoch().epoch_identity().generation, period }
    }

    /// Keeps the authentic `statements` that do not exceed the base's period, if they are a quorum's.
    pub(crate) fn set_voted_periods(&mut self, statements: &[VotedPeriod]) {
        let (epoch, position) = (self.epoch(), self.get_position());
        let (committee, mut counted) = (epoch.committee(), Vec::new());
        let mut tally = StakeTally::new(committee);
        for statement in statements.iter().filter(|statement| statement.position <= position) {
            if statement.find_signer(epoch).is_some_and(|index| tally.insert(committee, index)) {
                counted.push(*statement);
            }
        }
        if !committee.is_quorum(tally.stake()) {
            counted.clear();
        }
        self.voted_periods = counted;
    }

    /// Returns whether a certificate of a later period than the base's can exist.
    pub fn may_have_lost_period(&self) -> bool {
        self.restart.kind == RestartKind::Recovery && self.voted_periods.is_empty()
    }

    /// Fails if the bundle denies a lost period, although a validator or a certificate has reached `known`.
    pub(crate) fn check_known_period(&self, known: PeriodPosition) -> Result<()> {
        let base = self.get_position();
        if known > base && !self.voted_periods.is_empty() {
            return Err(RestartError::LostPeriod { known, base });
        }
        Ok(())
    }

    /// Fails unless the current `record` of `validator` agrees with the bundle's statements.
    pub(crate) fn check_voted_period(
        &self,
        validator: ValidatorId,
        record: Option<VotedPeriod>,
    ) -> Result<()> {
        match record {
            Some(record) => self.check_known_period(record.position),
            None if self.voted_periods.iter().any(|each| each.validator == validator) => {
                Err(RestartError::OutdatedStatement)
            }
            None => Ok(()),
        }
    }
}
