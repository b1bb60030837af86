//! Refunds. The ledger keeps no slashes, so it checks only the sequence number that a refund names.

use proofledger_types::{MAX_REASON_BYTES, Rejection};

use crate::Ledger;
use crate::checks::require;

impl Ledger {
    pub(crate) fn check_refund(&self, slash_sequence: u64, reason: &str) -> Result<(), Rejection> {
        require(reason.len() <= MAX_REASON_BYTES, Rejection::InvalidLength)?;
        require(slash_sequence < self.state.slasher.slash_count(), Rejection::UnknownSlash)?;
        require(!self.is_refunded(slash_sequence), Rejection::DuplicateRefund)?;
        let refund_count = self.state.version5.refunded_slashes.len();
        require(refund_count < self.epoch.config().max_refunds, Rejection::LimitExceeded)
    }

    /// Returns whether an applied refund names `slash_sequence`, with any provider and amount.
    pub fn is_refunded(&self, slash_sequence: u64) -> bool {
        self.state.version5.refunded_slashes.contains(&slash_sequence)
    }
}
