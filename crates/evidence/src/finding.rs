//! What `verify` reports.

use proofledger_types::api::{describe_slot_state, format_time};
use proofledger_types::{
    Chain, ChallengeId, Checkpoint, CheckpointIndex, EpochIdentity, EpochIndex, FragmentHeader,
    Obligation, Period, ProtocolVersion, ProviderId, Restart, Round, Slash, SlotId, SlotState,
    Stake, ValidatorId, Verdict,
};
use serde::Serialize;

use super::SlotSummary;

/// A fact that a signature check has established, or a field that none covers.
#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Finding {
    Certificate {
        checkpoint: CheckpointIndex,
        signer_count: usize,
        signed_stake: Stake,
        validator_count: usize,
        total_stake: Stake,
        /// Absent if the file has only the certificate.
        #[serde(skip_serializing_if = "Option::is_none")]
        generation: Option<u32>,
    },
    Checkpoint(Box<Checkpoint>),
    Verdict {
        obligation: Obligation,
        verdict: Verdict,
        /// The slot of a challenge, if the evidence shows it.
        #[serde(skip_serializing_if = "Option::is_none")]
        slot: Option<SlotId>,
        /// The extent that an extent challenge has demanded.
        #[serde(skip_serializing_if = "Option::is_none")]
        extent_index: Option<u64>,
        /// Who owed a missing proof or response, if the evidence shows it.
        #[serde(skip_serializing_if = "Option::is_none")]
        provider: Option<ProviderId>,
        /// Absent before protocol version 5.
        #[serde(skip_serializing_if = "Option::is_none")]
        identity: Option<EpochIdentity>,
    },
    SlotState {
        slot: SlotId,
        period: Period,
        #[serde(flatten)]
        state: SlotState,
    },
    /// A report has the certified verdict on each of its slots in each of these periods.
    Report {
        first_period: Period,
        last_period: Period,
        slot_count: usize,
    },
    SlotSummary(SlotSummary),
    SharedOpening {
        challenge: ChallengeId,
        first_challenge: ChallengeId,
        /// Absent before protocol version 5.
        #[serde(skip_serializing_if = "Option::is_none")]
        identity: Option<EpochIdentity>,
    },
    Handover {
        epoch: EpochIndex,
        protocol_version: ProtocolVersion,
        #[serde(skip_serializing_if = "Option::is_none")]
        restart: Option<Restart>,
    },
    /// A known handover has replaced the committee that signed the file.
    ReplacedCommittee {
        file: String,
        epoch: EpochIndex,
    },
    Slash(Slash),
    Status {
        provider: ProviderId,
        checkpoint: CheckpointIndex,
    },
    Receipt {
        validator: ValidatorId,
        obligations: Vec<Obligation>,
        /// Absent before protocol version 5.
        #[serde(skip_serializing_if = "Option::is_none")]
        identity: Option<EpochIdentity>,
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
    Equivocation {
        validator: ValidatorId,
        round: Round,
        identity: EpochIdentity,
    },
    /// A receipt for a miss that a recovery between the two may have voided.
    UndatedReceipt {
        validator: ValidatorId,
        obligation: Obligation,
        /// Absent if the receipt and the miss do not state the same incarnation.
        #[serde(skip_serializing_if = "Option::is_none")]
        recovery_round: Option<Round>,
    },
    Fork {
        files: [String; 2],
        cause: String,
        common_signers: Vec<ValidatorId>,
    },
    /// A restart has abandoned a checkpoint of the first file, as the second shows.
    Abandoned {
        files: [String; 2],
        cause: String,
    },
    /// A statement that is neither proved nor refuted.
    Unproved {
        cause: String,
    },
    Unverified {
        file: String,
        field: String,
    },
}

impl Finding {
    /// Returns whether this says what the files do not prove, instead of what they do.
    pub fn limits_proof(&self) -> bool {
        matches!(
            self,
            Self::Unproved { .. } | Self::Unverified { .. } | Self::ReplacedCommittee { .. }
        )
    }

    pub fn describe(&self, chain: &Chain) -> String {
        let format_validator = |validator: &ValidatorId| {
            let mut members =
                chain.iter_epochs().rev().flat_map(|epoch| &epoch.descriptor().validators);
            let member = members.find(|member| member.id == *validator);
            let name = &member.expect("a known epoch has each signer").entry.name;
            format!("validator {validator} ({name:?})")
        };
        match self {
            Self::Certificate {
                checkpoint,
                signer_count,
                signed_stake,
                validator_count,
                total_stake,
                generation,
            } => format!(
                "Valid certificate: {signer_count} of {validator_count} validators, with stake \
                 {signed_stake} of {total_stake}, signed checkpoint {checkpoint}{}.",
                describe_generation(*generation)
            ),
            Self::Handover { epoch, protocol_version, restart } => {
                let subject =
                    restart.map_or("handover: it".into(), |Restart { kind, incarnation }| {
                        format!(
                            "restart manifest: the {kind} to generation {}",
                            incarnation.generation
                        )
                    });
                format!(
                    "Valid {subject} starts epoch {epoch}, in protocol version {protocol_version}."
                )
            }
            Self::ReplacedCommittee { file, epoch } => format!(
                "REPLACED COMMITTEE: a handover has replaced the validators of epoch {epoch}, who \
                 signed {file}. It holds only if they have kept their keys secret."
            ),
            Self::Abandoned { files: [first, second], cause } => format!(
                "ABANDONED: {first} is of a history that a restart has abandoned, as {second} shows: {cause}."
            ),
            Self::Unproved { cause } => format!("NOT PROVED: {cause}."),
            Self::Checkpoint(checkpoint) => describe_checkpoint(checkpoint),
            Self::Verdict { obligation, verdict, slot, extent_index, provider, .. } => {
                let verdict = describe_verdict(*obligation, *verdict, *slot);
                let extent = extent_index.zip(*slot).map(|(index, slot)| {
                    format!(" The challenge demanded extent {index} of slot {slot}.")
                });
                let owner = provider.map(|provider| format!(" Provider {provider} owed it."));
                format!(
                    "Valid verdict: {verdict}.{}{}",
                    owner.unwrap_or_default(),
                    extent.unwrap_or_default()
                )
            }
            Self::Slash(Slash { sequence, slot, period, provider, amount, time_ms, .. }) => {
                let time =
                    time_ms.map_or_else(String::new, |time| format!(", at {}", format_time(time)));
                format!(
                    "Valid slash: slash {sequence} burned {amount} of the collateral of provider \
                     {provider} for slot {slot} in period {period}{time}."
                )
            }
            Self::SlotState { slot, period, state } => {
                format!(
                    "Valid slot state: in period {period}, {}.",
                    describe_slot_state(*slot, state)
                )
            }
            Self::Report { first_period, last_period, slot_count } => format!(
                "Valid report: certificates decide {slot_count} slots in each period from {first_period} to {last_period}."
            ),
            Self::SlotSummary(summary) => describe_summary(summary),
            Self::SharedOpening { challenge, first_challenge, .. } => format!(
                "Challenge {challenge} shares the opening of challenge {first_challenge}, whose \
                 response is therefore missing too."
            ),
            Self::Status { provider, checkpoint } => {
                format!("Valid status: provider {provider} as of checkpoint {checkpoint}.")
            }
            Self::Fork { files: [first, second], cause, common_signers } => format!(
                "FORK: {first} and {second} certify conflicting histories: {cause}. Signers of both \
                 certificates: {}.",
                common_signers.iter().map(format_validator).collect::<Vec<_>>().join(", ")
            ),
            Self::Unverified { file, field } => {
                format!("NOT VERIFIED: no signature covers the field {field:?} of {file}.")
            }
            Self::Receipt { validator, obligations, identity } => {
                let subject = describe_obligations(obligations);
                let generation = describe_generation(identity.map(|identity| identity.generation));
                format!(
                    "Valid receipt: {} signed for {subject}{generation}.",
                    format_validator(validator)
                )
            }
            Self::CertifiedReceipt { header, signer_count, obligations } => {
                let FragmentHeader { epoch, round, due_round, .. } = header;
                let EpochIdentity { epoch, generation, .. } =
                    epoch.get_identity(chain.genesis_epoch());
                let contents = match obligations.is_empty() {
                    true => "The file shows none of its evidence".into(),
                    false => format!(
                        "It holds evidence for {}. If that is valid, was owed before round {round} \
                         and has a deadline of at least round {due_round}, only a recovery \
                         can make it missed",
                        describe_obligations(obligations)
                    ),
                };
                format!(
                    "Valid certified receipt: {signer_count} validators, with more than 2/3 of \
                     stake, promised a fragment of round {round} in epoch {epoch} of generation \
                     {generation}. {contents}."
                )
            }
            Self::Equivocation { validator, round, identity } => format!(
                "PROOF AGAINST {}: it signed two blocks for round {round} in epoch {} of generation {}. \
                 That also happens if two processes use its key, or if `init` was repeated after a lost disk.",
                format_validator(validator),
                identity.epoch,
                identity.generation
            ),
            Self::BrokenReceipt { validator, obligation } => format!(
                "PROOF AGAINST {}: it signed a receipt for {obligation}, which is certified as \
                 missing. An honest validator never does that, unless a `recover` before protocol \
                 version 5 has voided the receipt.",
                format_validator(validator)
            ),
            Self::UndatedReceipt { validator, obligation, recovery_round: None } => format!(
                "UNDATED RECEIPT: {} signed for {obligation}, which is certified as missing. The \
                 two do not state the same incarnation, so a recovery may have voided the receipt.",
                format_validator(validator)
            ),
            Self::UndatedReceipt {
                validator,
                obligation,
                recovery_round: Some(recovery_round),
            } => format!(
                "UNDATED RECEIPT: {} signed for {obligation}, which is certified as missing. That \
                 is a fault only if it signed after the recovery at round {recovery_round}, which \
                 the receipt does not show.",
                format_validator(validator)
            ),
        }
    }
}

fn describe_summary(summary: &SlotSummary) -> String {
    let SlotSummary { slot, proved_count, missing_count, not_owed_count, .. } = summary;
    let version_1 = match summary.not_missing_count {
        0 => String::new(),
        count => format!(", not missing under protocol version 1 in {count}"),
    };
    let file = summary
        .commitment
        .map_or_else(String::new, |commitment| format!(" Its commitment is {commitment}."));
    format!(
        "Slot {slot} was proved in {proved_count} periods, missing in {missing_count}{version_1} and not owed in {not_owed_count}.{file}"
    )
}

fn describe_generation(generation: Option<u32>) -> String {
    generation.map_or_else(String::new, |generation| format!(" in generation {generation}"))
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
