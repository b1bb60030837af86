//! What `verify` reports.

use std::collections::HashSet;

use proofledger_types::api::format_time;
use proofledger_types::{
    Chain, ChallengeId, Checkpoint, CheckpointIndex, FragmentHeader, Obligation, ProviderId, Round,
    Slash, SlotId, Stake, ValidatorId, ValidatorIndex, Verdict,
};
use serde::Serialize;

use super::fork::CertifiedSegment;

/// A fact that a signature check has established, or a field that none covers.
#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Finding {
    Certificate {
        checkpoint: CheckpointIndex,
        signer_count: usize,
        signed_stake: Stake,
    },
    Checkpoint(Box<Checkpoint>),
    Verdict {
        obligation: Obligation,
        verdict: Verdict,
        /// The slot of a challenge, if the evidence shows it.
        #[serde(skip_serializing_if = "Option::is_none")]
        slot: Option<SlotId>,
        /// Who owed a missing proof or response, if the evidence shows it.
        #[serde(skip_serializing_if = "Option::is_none")]
        provider: Option<ProviderId>,
    },
    SharedOpening {
        challenge: ChallengeId,
        first_challenge: ChallengeId,
    },
    Slash(Slash),
    Status {
        provider: ProviderId,
        checkpoint: CheckpointIndex,
    },
    Receipt {
        validator: ValidatorId,
        obligations: Vec<Obligation>,
    },
    CertifiedReceipt {
        header: FragmentHeader,
        signer_count: usize,
        /// Those of the submission, if the file has it.
        obligations: Vec<Obligation>,
    },
    BrokenReceipt {
        validator: ValidatorId,
        obligation: Obligation,
    },
    /// A broken receipt, unless it was signed before the recovery. A receipt has no time.
    UndatedReceipt {
        validator: ValidatorId,
        obligation: Obligation,
        recovery_round: Round,
    },
    Fork {
        files: [String; 2],
        cause: String,
        common_signers: Vec<ValidatorIndex>,
    },
    Unverified {
        file: String,
        field: String,
    },
}

/// Returns a finding for each receipt that lists an obligation with the verdict `Missing`.
pub fn find_broken_receipts(findings: &[Finding], segments: &[CertifiedSegment]) -> Vec<Finding> {
    let checkpoints = segments.iter().flat_map(|segment| &segment.checkpoints);
    let recovery_points = checkpoints.flat_map(Checkpoint::get_recovery_points);
    let recovery_round = recovery_points.map(|point| point.commit_round).max();
    let missing = findings.iter().filter_map(|finding| match finding {
        Finding::Verdict { obligation, verdict: Verdict::Missing, .. } => Some(*obligation),
        Finding::SharedOpening { first_challenge, .. } => {
            Some(Obligation::Response { challenge: *first_challenge })
        }
        _ => None,
    });
    let (missing, mut broken) = (missing.collect::<HashSet<_>>(), Vec::new());
    for finding in findings {
        let &Finding::Receipt { validator, ref obligations } = finding else { continue };
        let listed = obligations.iter().filter(|obligation| missing.contains(obligation));
        broken.extend(listed.map(|&obligation| match recovery_round {
            Some(recovery_round) => {
                Finding::UndatedReceipt { validator, obligation, recovery_round }
            }
            None => Finding::BrokenReceipt { validator, obligation },
        }));
    }
    broken
}

impl Finding {
    pub fn describe(&self, chain: &Chain) -> String {
        let format_validator = |validator: &ValidatorId| {
            let name = &chain.genesis().validators[validator.to_usize()].name;
            format!("validator {validator} ({name:?})")
        };
        match self {
            Self::Certificate { checkpoint, signer_count, signed_stake } => format!(
                "Valid certificate: {signer_count} of {} validators, with stake {signed_stake} of {}, \
                 signed checkpoint {checkpoint}.",
                chain.latest_epoch().committee().size(),
                chain.latest_epoch().committee().total_stake()
            ),
            Self::Checkpoint(checkpoint) => describe_checkpoint(checkpoint),
            Self::Verdict { obligation, verdict, slot, provider } => {
                let verdict = describe_verdict(*obligation, *verdict, *slot);
                let owner = provider.map(|provider| format!(" Provider {provider} owed it."));
                format!("Valid verdict: {verdict}.{}", owner.unwrap_or_default())
            }
            Self::Slash(Slash { sequence, slot, period, provider, amount, time_ms, .. }) => {
                let time =
                    time_ms.map_or_else(String::new, |time| format!(", at {}", format_time(time)));
                format!(
                    "Valid slash: slash {sequence} burned {amount} of the collateral of provider \
                     {provider} for slot {slot} in period {period}{time}."
                )
            }
            Self::SharedOpening { challenge, first_challenge } => format!(
                "Challenge {challenge} shares the opening of challenge {first_challenge}, whose \
                 response is therefore missing too."
            ),
            Self::Status { provider, checkpoint } => {
                format!("Valid status: provider {provider} as of checkpoint {checkpoint}.")
            }
            Self::Fork { files: [first, second], cause, common_signers } => format!(
                "FORK: {first} and {second} certify conflicting histories: {cause}. Signers of both \
                 certificates: {}.",
                common_signers
                    .iter()
                    .map(|&signer| format_validator(&chain.latest_epoch().get_member(signer).id))
                    .collect::<Vec<_>>()
                    .join(", ")
            ),
            Self::Unverified { file, field } => {
                format!("NOT VERIFIED: no signature covers the field {field:?} of {file}.")
            }
            Self::Receipt { validator, obligations } => {
                let subject = describe_obligations(obligations);
                format!("Valid receipt: {} signed for {subject}.", format_validator(validator))
            }
            Self::CertifiedReceipt { header, signer_count, obligations } => {
                let FragmentHeader { epoch, round, due_round, .. } = header;
                let epoch = epoch.index();
                let contents = match obligations.is_empty() {
                    true => "The file shows none of its evidence".into(),
                    false => format!(
                        "It holds evidence for {}. If that is valid, was owed before round {round} \
                         and has a deadline of at least round {due_round}, it cannot be missed",
                        describe_obligations(obligations)
                    ),
                };
                format!(
                    "Valid certified receipt: {signer_count} validators, with more than 2/3 of \
                     stake, promised a fragment of round {round} in epoch {epoch}. {contents}."
                )
            }
            Self::BrokenReceipt { validator, obligation } => format!(
                "PROOF AGAINST {}: it signed a receipt for {obligation}, which is certified as \
                 missing. An honest validator never does that, unless `recover` has voided the \
                 receipt.",
                format_validator(validator)
            ),
            Self::UndatedReceipt { validator, obligation, recovery_round } => format!(
                "UNDATED RECEIPT: {} signed for {obligation}, which is certified as missing. That \
                 is a fault only if it signed after the recovery at round {recovery_round}, which \
                 the receipt does not show.",
                format_validator(validator)
            ),
        }
    }
}

fn describe_obligations(obligations: &[Obligation]) -> String {
    match obligations {
        [obligation] => obligation.to_string(),
        _ => format!("{} obligations", obligations.len()),
    }
}

fn describe_verdict(
    obligation: Obligation,
    verdict: Verdict,
    challenged_slot: Option<SlotId>,
) -> String {
    match (obligation, verdict) {
        (_, Verdict::Missing) => format!("{obligation} is MISSING"),
        (_, Verdict::NotMissing) => format!("{obligation} is not missing"),
        (Obligation::Proof { slot, period }, Verdict::Proved) => {
            format!("slot {slot} was PROVED in period {period}")
        }
        (Obligation::Proof { slot, period }, _) => format!(
            "slot {slot} was NOT OWED by any provider in period {period}, so nobody proved it"
        ),
        (Obligation::Response { challenge }, _) => match challenged_slot {
            Some(slot) => format!("challenge {challenge} for slot {slot} was ANSWERED"),
            None => format!("challenge {challenge} was ANSWERED; the file does not show its slot"),
        },
    }
}

fn describe_checkpoint(checkpoint: &Checkpoint) -> String {
    let Checkpoint { index, round, missing_proof_count, missed_challenge_count, .. } = checkpoint;
    let period = match checkpoint.closed_period {
        Some(closed) if closed.is_void => format!("closes period {} as void", closed.period),
        Some(closed) => format!("closes period {}", closed.period),
        None => format!("is in period {}", checkpoint.period),
    };
    format!(
        "Checkpoint {index} (round {round}) {period}. Missing proofs: {missing_proof_count}. \
         Missed challenges: {missed_challenge_count}."
    )
}
