//! Compares plain receipts with the verdicts in the same files.

use std::collections::HashMap;

use proofledger_types::{Checkpoint, EpochIdentity, Obligation, Verdict};

use super::Finding;
use super::fork::CertifiedSegment;

/// Returns a finding for each receipt that lists an obligation with the verdict `Missing`.
///
/// A recovery voids receipts, so one accuses its signer only beside a miss of its own incarnation.
/// Formats before protocol version 5 state none, and show a recovery only by its recovery point.
pub fn find_broken_receipts(findings: &[Finding], segments: &[CertifiedSegment]) -> Vec<Finding> {
    let checkpoints = segments.iter().flat_map(|segment| &segment.checkpoints);
    let recovery_points = checkpoints.flat_map(Checkpoint::get_recovery_points);
    let recovery_round = recovery_points.map(|point| point.commit_round).max();
    let get_incarnation =
        |identity: &Option<EpochIdentity>| identity.map(|each| each.get_incarnation());
    let mut misses = HashMap::<_, Vec<_>>::new();
    for finding in findings {
        let (obligation, identity) = match finding {
            Finding::Verdict { obligation, verdict: Verdict::Missing, identity, .. } => {
                (*obligation, identity)
            }
            Finding::SharedOpening { first_challenge, identity, .. } => {
                (Obligation::Response { challenge: *first_challenge }, identity)
            }
            _ => continue,
        };
        misses.entry(obligation).or_default().push(get_incarnation(identity));
    }
    let mut broken = Vec::new();
    for finding in findings {
        let &Finding::Receipt { validator, ref obligations, ref identity } = finding else {
            continue;
        };
        for &obligation in obligations {
            let Some(incarnations) = misses.get(&obligation) else { continue };
            let is_same_incarnation = incarnations.contains(&get_incarnation(identity));
            let recovery_round =
                recovery_round.filter(|_| is_same_incarnation && identity.is_none());
            broken.push(if is_same_incarnation && recovery_round.is_none() {
                Finding::BrokenReceipt { validator, obligation }
            } else {
                Finding::UndatedReceipt { validator, obligation, recovery_round }
            });
        }
    }
    broken
}
