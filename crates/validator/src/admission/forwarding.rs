//! Finds the evidence of another author that a witness must forward to keep its promise.

use std::iter::zip;

use proofledger_types::{Fragment, OrderedSubmission, decode};

use super::{Admission, Inspection};
use crate::mempool::{Batch, Priority};

/// What remains to be done for a promised fragment.
#[derive(Clone, Debug, Default)]
pub struct PendingEvidence {
    /// One batch for each submission with authentic and admissible evidence.
    pub batches: Vec<Batch>,
    /// The size of the submissions that no honest author would have sent.
    pub forged_bytes: usize,
}

impl Admission {
    /// Verifies the submissions of `fragment`. The ledger must have evaluated a leader at or above
    /// its `round`: evidence for an obligation that is still unknown is then not pending.
    pub fn find_pending(&self, fragment: &Fragment) -> PendingEvidence {
        let mut pending = PendingEvidence::default();
        let (mut encodings, mut submissions) = (Vec::new(), Vec::new());
        for encoding in &fragment.submissions {
            match decode::<OrderedSubmission>(encoding) {
                Ok(submission)
                    if submission.body.count_items() <= self.epoch.limits().block_items =>
                {
                    if submission.body.get_obligation(0).is_some() {
                        encodings.push(encoding);
                        submissions.push(submission);
                    }
                }
                _ => pending.forged_bytes += encoding.len(),
            }
        }
        let signed = submissions
            .iter()
            .map(|ordered| (&ordered.body, ordered.signature, Some(ordered.key_index)));
        let (encodings, mut inspections): (Vec<_>, Vec<_>) =
            zip(encodings, self.inspect_submissions(signed).0)
                .filter(|(_, inspection)| {
                    inspection.is_admissible() || inspection.signer_key.is_err()
                })
                .unzip();
        self.verify_signatures(&mut inspections);
        for (encoding, Inspection { body, signer_key, checks, omits_items, .. }) in
            zip(encodings, inspections)
        {
            if signer_key.is_err() {
                pending.forged_bytes += encoding.len();
                continue;
            }
            let mut batch = Batch::new(body, Priority::Forwarded);
            // Without `terms`, a response is pending only while the challenge that it names is open.
            // It cannot count afterwards, and the rest of its opening may close only after the promise.
            match omits_items {
                true => batch.add_admissible_proofs(body, &checks),
                false => batch.add_submission(body, encoding.clone(), &checks, None),
            }
            pending.batches.push(batch);
        }
        pending
    }
}

#[cfg(test)]
mod tests;
