//! The limits on the lists and texts of operations. The ledger retains or logs even a rejected
//! operation, so they are checked before everything that uses a sequence number.
//!
//! Validators admit no oversized operation in any protocol version. A provider's operation has its
//! limits among its terms.

use proofledger_types::{
    AuthorityAction, MAX_AUTHORITY_KEYS, MAX_REASON_BYTES, MAX_SLOTS_PER_OPERATION, MAX_VALIDATORS,
    MAX_WITHDRAWN_TOTALS, MarketOperation, Rejection,
};

use crate::checks::require;

pub fn check_operation_size(operation: &MarketOperation) -> Result<(), Rejection> {
    use MarketOperation::*;
    let is_valid = match operation {
        RefundSlash { reason, .. } => reason.len() <= MAX_REASON_BYTES,
        SetSlotCustomer { slots, .. } => (1..=MAX_SLOTS_PER_OPERATION).contains(&slots.len()),
        RegisterProvider { .. }
        | RegisterCustomer { .. }
        | AddCollateral { .. }
        | AssignSlot { .. }
        | MoveSlot { .. }
        | ReleaseSlot { .. }
        | ScheduleUpgrade { .. }
        | CancelUpgrade
        | AdoptCompactScheme(_)
        | Deposit { .. }
        | EndGrace
        | SetQuota { .. }
        | RotateKey(_) => true,
    };
    require(is_valid, Rejection::InvalidLength)
}

pub fn check_action_size(action: &AuthorityAction) -> Result<(), Rejection> {
    use AuthorityAction::*;
    let is_valid = match action {
        SetAuthority(authority) => authority.public_keys.len() <= MAX_AUTHORITY_KEYS,
        SetWithdrawnTotal { totals } => totals.len() <= MAX_WITHDRAWN_TOTALS,
        ProposeCommittee(proposal) => proposal.validators.len() <= MAX_VALIDATORS,
        RotateMarketKey { .. } | ProposeParameters(_) | CancelProposal { .. } => true,
    };
    require(is_valid, Rejection::InvalidLength)
}
