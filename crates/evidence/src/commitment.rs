//! `verify --commitment`. A slot's commitment never changes, so its state in any period shows it.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use proofledger_types::{Digest, Obligation};

use super::Finding;

/// Fails if `findings` show a slot with another commitment than `expected`, or another size than
/// `expected_bytes`. Returns what they leave open.
pub fn check_commitment(
    findings: &[Finding],
    expected: Digest,
    expected_bytes: Option<u64>,
) -> Result<Vec<String>> {
    let (mut subjects, mut known_slots) = (Vec::new(), BTreeSet::new());
    let mut stated_sizes = BTreeSet::new();
    for finding in findings {
        let (slot, content) = match *finding {
            Finding::Verdict { obligation: Obligation::Proof { slot, .. }, .. } => {
                (Some(slot), None)
            }
            Finding::Verdict { slot, .. } => (slot, None),
            Finding::SlotState { slot, state, .. } => {
                (Some(slot), Some((state.commitment, state.size_bytes)))
            }
            Finding::SlotSummary(summary) => {
                (Some(summary.slot), summary.commitment.zip(summary.size_bytes))
            }
            _ => continue,
        };
        if let Some((slot, (actual, actual_bytes))) = slot.zip(content) {
            ensure!(
                actual == expected,
                "slot {slot} has the commitment {actual}, expected {expected}"
            );
            match expected_bytes {
                Some(expected_bytes) => ensure!(
                    actual_bytes == expected_bytes,
                    "slot {slot} has {actual_bytes} bytes, expected {expected_bytes}"
                ),
                None => _ = stated_sizes.insert(actual_bytes),
            }
            known_slots.insert(slot);
        }
        subjects.push(slot);
    }
    if subjects.is_empty() {
        return Ok(vec!["the files have no verdict that --commitment could apply to".into()]);
    }
    let causes = BTreeSet::from_iter(subjects).into_iter().filter_map(|slot| match slot {
        Some(slot) if known_slots.contains(&slot) => None,
        Some(slot) => Some(format!(
            "no file shows the commitment of slot {slot}; add the evidence from `proofledger explain --slot {slot}`"
        )),
        None => Some("the verdict on a challenge does not show its slot".into()),
    });
    let unchecked_sizes = stated_sizes.into_iter().map(|size_bytes| {
        format!(
            "the verdicts cover {size_bytes} bytes, which the commitment does not show to be the whole \
             file; give the file's size with --size-bytes"
        )
    });
    Ok(causes.chain(unchecked_sizes).collect())
}
