//! The kinds of submission that the active protocol version has.

use proofledger_types::api::Rejection;
use proofledger_types::{Evidence, MarketOperation, SubmissionBody};

use crate::Ledger;
use crate::checks::require;

impl Ledger {
    /// Fails if a block that holds `body` is malformed, as it is for a binary that cannot decode
    /// `body`. Once it passes, it passes in every later state, so no admitted submission voids a block.
    pub fn check_kind(&self, body: &SubmissionBody) -> Result<(), Rejection> {
        use MarketOperation::*;
        let has_compact =
            body.iter_evidence().any(|evidence| matches!(evidence, Evidence::Compact(_)));
        require(!has_compact || self.epoch.config().has_compact_scheme, Rejection::InactiveKind)?;
        let has_extent = matches!(body, SubmissionBody::ExtentChallenge { .. })
            || body.iter_evidence().any(|evidence| matches!(evidence, Evidence::Extent(_)));
        require(!has_extent || self.epoch.config().has_extent_challenges, Rejection::InactiveKind)?;
        match body {
            SubmissionBody::Proofs { .. }
            | SubmissionBody::Challenge { .. }
            | SubmissionBody::ExtentChallenge { .. }
            | SubmissionBody::Response { .. } => Ok(()),
            SubmissionBody::Challenges { .. } => {
                require(self.epoch.config().has_challenge_batches, Rejection::InactiveKind)
            }
            SubmissionBody::Acceptances { .. } => {
                require(self.epoch.config().requires_acceptance, Rejection::InactiveKind)
            }
            SubmissionBody::Provider(_) | SubmissionBody::Authority(_) => {
                require(self.epoch.config().has_lifecycle_operations, Rejection::InactiveKind)
            }
            SubmissionBody::Market { operation, .. } => match operation {
                RegisterProvider { .. }
                | RegisterCustomer { .. }
                | AddCollateral { .. }
                | AssignSlot { .. }
                | MoveSlot { .. }
                | ReleaseSlot { .. } => Ok(()),
                AdoptCompactScheme(_) => {
                    require(self.epoch.config().has_compact_scheme, Rejection::InactiveKind)
                }
                SetSlotCustomer { .. } | SetQuota { .. } | RefundSlash { .. } => {
                    require(self.epoch.config().keeps_records, Rejection::InactiveKind)
                }
                Deposit { .. } => {
                    require(self.epoch.config().has_deposit_references, Rejection::InactiveKind)
                }
                RotateKey(_) => {
                    require(self.epoch.config().has_lifecycle_operations, Rejection::InactiveKind)
                }
                EndGrace => require(self.epoch.config().has_grace, Rejection::InactiveKind),
                ScheduleUpgrade { .. } | CancelUpgrade => {
                    require(self.accepts_upgrades(), Rejection::NotReady)
                }
            },
        }
    }
}
