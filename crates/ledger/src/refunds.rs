//! Refunds. The ledger keeps no slashes, so it checks only the sequence number that a refund names.

use proofledger_types::Rejection;

use crate::Ledger;
use crate::checks::require;

impl Ledger {
    pub(crate) fn check_refund(&self, slash_sequence: u64) -> Result<(), Rejection> {
        require(slash_sequence < self.state.slasher.slash_count(), Rejection::UnknownSlash)?;
        let refunded = &self.state.version5.refunded_slashes;
        require(!refunded.contains(&slash_sequence), Rejection::DuplicateRefund)?;
        require(refunded.len() < self.epoch.config().max_refunds, Rejection::LimitExceeded)
    }

    /// Iterates in ascending order over the sequence numbers of the refunded slashes from `first` on.
    pub fn iter_refunded_slashes(&self, first: u64) -> impl Iterator<Item = u64> {
        self.state.version5.refunded_slashes.range(first..).copied()
    }
}
