//! The evidence that the history which a recovery abandons has not closed the base's period.
//!
//! A provider learns that a slot has left it only from a certificate of a later period. That needs the
//! votes of more than 2/3 of stake, so none exists if *witnesses* with 1/3 of stake have not voted there.

use proofledger_types::{RestartKind, StakeTally, ValidatorId};

use crate::error::Result;
use crate::{Base, PeriodPosition, RestartError, VotedPeriod};

impl Base {
    pub(crate) fn get_position(&self) -> PeriodPosition {
        let period = self.replayer.executor.ledger().read().get_status().period;
        PeriodPosition { generation: self.epoch().epoch_identity().generation, period }
    }

    /// Sets the witnesses to the signers of the `statements` that do not exceed the base's period, if
    /// they have at least 1/3 of stake, and otherwise to none.
    pub(crate) fn set_witnesses(&mut self, statements: &[VotedPeriod]) {
        let (epoch, position) = (self.epoch(), self.get_position());
        let (committee, mut witnesses) = (epoch.committee(), Vec::new());
        let mut tally = StakeTally::new(committee);
        for statement in statements.iter().filter(|statement| statement.position <= position) {
            if statement.find_signer(epoch).is_some_and(|index| tally.insert(committee, index)) {
                witnesses.push(*statement);
            }
        }
        if committee.is_quorum(committee.total_stake() - tally.stake()) {
            witnesses.clear();
        }
        self.witnesses = witnesses;
    }

    /// Returns whether a certificate of a later period than the base's can exist.
    pub fn may_have_lost_period(&self) -> bool {
        self.restart.kind == RestartKind::Recovery && self.witnesses.is_empty()
    }

    /// Fails if the bundle has witnesses, although a validator or a certificate has reached `known`.
    pub(crate) fn check_known_period(&self, known: PeriodPosition) -> Result<()> {
        let base = self.get_position();
        if known > base && !self.witnesses.is_empty() {
            return Err(RestartError::LostPeriod { known, base });
        }
        Ok(())
    }

    /// Fails unless the current `record` of `validator` agrees with the bundle's witnesses.
    pub(crate) fn check_voted_period(
        &self,
        validator: ValidatorId,
        record: Option<VotedPeriod>,
    ) -> Result<()> {
        match record {
            Some(record) => self.check_known_period(record.position),
            None if self.witnesses.iter().any(|witness| witness.validator == validator) => {
                Err(RestartError::OutdatedWitness)
            }
            None => Ok(()),
        }
    }
}
