//! `verify --commitment`. A slot's commitment never changes, so its state in any period shows it.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use proofledger_types::{Digest, Obligation};

use super::Finding;

/// Fails if `findings` show a slot with another commitment than `expected`. Returns what they leave open.
pub fn check_commitment(findings: &[Finding], expected: Digest) -> Result<Vec<String>> {
    let (mut subjects, mut known_slots) = (Vec::new(), BTreeSet::new());
    for finding in findings {
        let (slot, commitment) = match *finding {
            Finding::Verdict { obligation: Obligation::Proof { slot, .. }, .. } => {
                (Some(slot), None)
            }
            Finding::Verdict { slot, .. } => (slot, None),
            Finding::SlotState { slot, state, .. } => (Some(slot), Some(state.commitment)),
            Finding::SlotSummary(summary) => (Some(summary.slot), summary.commitment),
            _ => continue,
        };
        if let Some((slot, actual)) = slot.zip(commitment) {
            ensure!(
                actual == expected,
                "slot {slot} has the commitment {actual}, expected {expected}"
            );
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
    Ok(causes.collect())
}
