//! The submissions in which a forged key proof counts as an invalid signature.
//!
//! Evidence is *forged* if it is valid but for the signature of its key proof. No damaged file yields that.
//! Since it voids its fragment, key proofs need only one verdict per fragment: they are verified in large
//! batches, attestations cover them, and a replay skips them.

use proofledger_types::api::Rejection;
use proofledger_types::{Epoch, Evidence, Statement, SubmissionBody};

use crate::{ItemCheck, Ledger};

/// Returns whether `body` has `compact` evidence, and voids its fragment if some of that is forged.
///
/// A witness must be able to forward the valid proofs beside a forged one, and can drop items only from a
/// submission that needs no signature. So proofs beside those of an earlier scheme are exempt.
pub fn forbids_forged_evidence(epoch: &Epoch, body: &SubmissionBody) -> bool {
    let is_exempt = matches!(body, SubmissionBody::Proofs { .. })
        && !epoch.descriptor().earlier_schemes.is_empty()
        && !body.is_self_authenticating();
    !is_exempt && body.iter_evidence().any(|evidence| matches!(evidence, Evidence::Compact(_)))
}

impl Ledger {
    /// Appends each evidence in `body` that any commit could verify, with its statement. Returns `None` if
    /// an earlier or later state may have a statement that this one lacks.
    pub(crate) fn append_claims<'a>(
        &self,
        body: &'a SubmissionBody,
        claims: &mut Vec<(Statement, &'a Evidence)>,
    ) -> Option<()> {
        for (item_index, evidence) in body.iter_evidence().enumerate() {
            match self.assume_evidence(body, item_index) {
                (_, Some(statement)) => claims.push((statement, evidence)),
                // The owner of an obligation never changes.
                (check, None)
                    if [Rejection::WrongProvider, Rejection::UnknownSlot]
                        .map(ItemCheck::from_rejection)
                        .contains(&check) => {}
                _ => return None,
            }
        }
        Some(())
    }
}
