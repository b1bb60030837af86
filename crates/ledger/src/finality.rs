//! Which rejections are final: those of signed bytes that can never take effect, whoever sends them.

use proofledger_types::api::Rejection;
use proofledger_types::{Round, SubmissionBody};

/// Returns whether an item of `body` can still take effect, although a ledger whose open period has
/// `period_deadline` rejects it for a `reason` that clients take as final.
pub fn may_take_effect(body: &SubmissionBody, reason: Rejection, period_deadline: Round) -> bool {
    use Rejection::{
        ExtentsDisabled, InactiveKind, InsufficientCollateral, LimitExceeded, QuotaExceeded,
        UnknownSigner, UnknownSlot, WrongCustomer,
    };
    match (body.get_challenge(0), reason) {
        (Some(_), LimitExceeded) => true,
        // Owners, customers, quotas and parameters change only when a period opens,
        // which no commit up to its deadline sees.
        (
            Some(request),
            UnknownSigner | UnknownSlot | QuotaExceeded | WrongCustomer | ExtentsDisabled,
        ) => request.expiry_round > period_deadline,
        // The market can register the provider before the operation expires.
        (_, UnknownSigner) => body.is_operation(),
        // A deposit, or the withdrawal of another accepted offer, can follow in the same period.
        (_, InsufficientCollateral) => true,
        // A later version can have the kind, and may have started at other validators.
        (_, InactiveKind) => true,
        _ => false,
    }
}
