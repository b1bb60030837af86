//! The sentences that explain a verdict, shared by the explorer and the command line.

use std::time::{Duration, UNIX_EPOCH};

use macro_rules_attribute::apply;
use proofledger_protocol::wire_type;

use super::VerdictInfo;
use crate::compact::EXTENT_BYTES;
use crate::{
    Chain, ChallengedExtent, Obligation, Slash, SlotId, SlotState, StakeTally, Verdict,
    VerdictProof,
};

/// `GET /v1/periods/{period}/slots/{slot}/explanation` and
/// `GET /v1/challenges/{challenge}/explanation`.
#[apply(wire_type)]
pub struct Explanation {
    /// The result of [`VerdictInfo::explain_verdict`].
    pub sentences: Vec<String>,
    #[serde(flatten)]
    pub info: VerdictInfo,
}

impl VerdictInfo {
    /// Returns English sentences that state the outcome, who certified it and what it cost.
    /// It does not verify `proof`.
    pub fn explain_verdict(&self, chain: &Chain) -> Vec<String> {
        let mut sentences = vec![
            self.describe_outcome(),
            describe_certificate(&self.proof, chain),
            self.describe_penalty(),
        ];
        if let (Obligation::Proof { slot, period }, Some(state)) =
            (self.proof.obligation, self.proof.find_slot_state())
        {
            sentences.push(format!("In period {period}, {}.", describe_slot_state(slot, &state)));
        }
        if let Some(ChallengedExtent { slot, extent_index, .. }) =
            self.proof.find_challenged_extent()
        {
            sentences.push(format!(
                "The challenge demanded extent {extent_index} of slot {slot}: up to {EXTENT_BYTES} \
                 bytes of its file, from byte {} on.",
                extent_index.saturating_mul(EXTENT_BYTES)
            ));
        }
        sentences
    }

    /// Returns the clause that says when the obligation closed.
    pub fn describe_deadline(&self) -> String {
        let checkpoint = &self.proof.certified.checkpoint;
        // From protocol version 3, an obligation can close after its deadline. No checkpoint has
        // the deadline of a challenge.
        let round = match (checkpoint.get_timing(), self.proof.obligation) {
            (None, _) => Some(checkpoint.round),
            (Some(timing), Obligation::Proof { .. }) => timing.closed_period_deadline,
            (Some(_), Obligation::Response { .. }) => None,
        };
        let subject =
            round.map_or("its deadline".into(), |round| format!("deadline round {round}"));
        format!("{subject} passed at commit {}", checkpoint.commit_index)
    }

    fn describe_outcome(&self) -> String {
        let (checkpoint, deadline) = (&self.proof.certified.checkpoint, self.describe_deadline());
        let is_void = checkpoint.closed_period.is_some_and(|closed| closed.is_void);
        match (self.proof.obligation, self.verdict) {
            (Obligation::Proof { slot, period }, Verdict::Missing) => format!(
                "The proof for slot {slot} in period {period} is missing: the agreed order \
                 contained no valid proof when {deadline}."
            ),
            (Obligation::Proof { slot, period }, Verdict::Proved) => format!(
                "Slot {slot} was proved in period {period}: a valid proof had been counted when \
                 {deadline}."
            ),
            (Obligation::Proof { slot, period }, _) if is_void => format!(
                "Slot {slot} owed no proof in period {period}: the period is void, because it was \
                 announced with less than a quarter of its rounds left."
            ),
            (Obligation::Proof { slot, period }, Verdict::NotOwed) => format!(
                "Slot {slot} was NOT proved in period {period}: it had no provider, so nobody owed \
                 a proof, and nothing shows that its data was stored."
            ),
            (Obligation::Proof { slot, period }, _) => format!(
                "The proof for slot {slot} in period {period} is not missing: when {deadline}, a \
                 valid proof had been counted, or the slot had no provider and owed none."
            ),
            (Obligation::Response { challenge }, Verdict::Missing) => {
                let miss = self.proof.find_missed_challenge();
                let opening =
                    miss.and_then(|miss| miss.first_challenge).map_or_else(String::new, |first| {
                        format!(" The response to challenge {first} would have answered it.")
                    });
                let origin = miss.map_or_else(String::new, |miss| {
                    format!(" from provider {} for slot {}", miss.provider, miss.slot)
                });
                format!(
                    "The response to challenge {challenge} is missing: the agreed order contained \
                     no valid response{origin} when {deadline}.{opening}"
                )
            }
            (Obligation::Response { challenge }, Verdict::Answered) => {
                let slot = self.proof.find_challenged_slot();
                let target = slot.map_or_else(String::new, |slot| format!(" for slot {slot}"));
                format!(
                    "Challenge {challenge}{target} was answered: a valid response had been counted \
                     when {deadline}."
                )
            }
            (Obligation::Response { challenge }, _) => format!(
                "The response to challenge {challenge} is not missing: a valid response had been \
                 counted when {deadline}."
            ),
        }
    }

    fn describe_penalty(&self) -> String {
        let Some(Slash { sequence, slot, period, provider, amount, challenge, time_ms, .. }) =
            self.slash
        else {
            return match self.verdict {
                Verdict::Missing => {
                    "The slash is not part of this record: it is listed a few checkpoints \
                     after the verdict."
                }
                _ => "No collateral was slashed for this obligation.",
            }
            .to_owned();
        };
        let cause = challenge.map_or(Obligation::Proof { slot, period }, |challenge| {
            Obligation::Response { challenge }
        });
        let time =
            time_ms.map_or_else(String::new, |time_ms| format!(" at {}", format_time(time_ms)));
        let effect =
            format!("{sequence} burned {amount} of the collateral of provider {provider}{time}");
        match self.verdict {
            Verdict::Missing if cause == self.proof.obligation => {
                format!("Slash {effect}. It is the only slash for slot {slot} in period {period}.")
            }
            Verdict::Missing => format!(
                "No more collateral was slashed, because slot {slot} is slashed at most once in \
                 period {period}: slash {effect} for missing {cause}."
            ),
            _ => format!(
                "No collateral was slashed for this obligation, but slash {effect} for missing \
                 {cause}, which has the same slot and period."
            ),
        }
    }
}

/// Returns the clause that names the provider, the customer and the file of `slot`.
pub fn describe_slot_state(slot: SlotId, state: &SlotState) -> String {
    let SlotState { provider, customer, commitment, size_bytes } = state;
    let provider = provider.map_or("no provider".into(), |id| format!("provider {id}"));
    let customer = customer.map_or("no customer".into(), |id| format!("customer {id}"));
    format!(
        "slot {slot} had {provider} and {customer}; its file has {size_bytes} bytes and the \
         commitment {commitment}"
    )
}

/// Formats a Unix time as in RFC 3339, in UTC and rounded down to seconds.
pub fn format_time(time_ms: u64) -> String {
    const LAST_SECOND_OF_YEAR_9999: u64 = 253_402_300_799;
    let time = UNIX_EPOCH + Duration::from_secs((time_ms / 1000).min(LAST_SECOND_OF_YEAR_9999));
    humantime::format_rfc3339_seconds(time).to_string()
}

fn describe_certificate(proof: &VerdictProof, chain: &Chain) -> String {
    let identity = chain.genesis_epoch().identify_checkpoint(&proof.certified.checkpoint);
    let epoch = chain.find_signing_epoch(&identity).unwrap_or(chain.latest_epoch());
    let (certificate, committee) = (&proof.certified.certificate, epoch.committee());
    let signers = committee
        .iter_validators()
        .filter(|validator| certificate.signers.contains(validator.to_usize()));
    let index = proof.certified.checkpoint.index;
    let subject = if certificate.index == index {
        format!("checkpoint {index}")
    } else {
        format!("checkpoint {}, whose hash chain includes checkpoint {index}", certificate.index)
    };
    format!(
        "The verdict is final: {} of {} validators, with stake {} of {}, certified {subject}.",
        signers.clone().count(),
        committee.size(),
        StakeTally::from_validators(committee, signers).stake(),
        committee.total_stake(),
    )
}
