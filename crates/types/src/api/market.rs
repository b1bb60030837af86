//! Providers, slots and challenges.

use macro_rules_attribute::apply;
use proofledger_protocol::wire_type;

use crate::{
    Amount, CertifiedCheckpoint, OpenChallenge, Period, ProviderId, PublicKey, Round, SlotContent,
    SlotId, StatusProof,
};

/// The most providers in one certified-status request or one challenge stream.
pub const MAX_PROVIDERS_PER_REQUEST: usize = 1024;

/// `GET /v1/providers/{provider}`; `GET /v1/providers` gives a page of them.
#[apply(wire_type)]
#[derive(Copy)]
pub struct ProviderAccount {
    pub provider: ProviderId,
    pub public_key: PublicKey,
    pub collateral: Amount,
    pub period: Period,
    pub owed_count: u32,
    pub proved_count: u32,
    /// The responses due. Challenges that share an opening count once.
    pub open_challenge_count: u32,
}

/// `GET /v1/slots/{slot}`; `GET /v1/providers/{provider}/slots` gives a page of the slots that
/// the provider owes, in ascending order (with `unproved=true`, only those still due).
#[apply(wire_type)]
#[derive(Copy)]
pub struct SlotInfo {
    pub slot: SlotId,
    pub content: SlotContent,
    /// The open period.
    pub period: Period,
    /// Who owes the proof in `period`.
    pub provider: Option<ProviderId>,
    /// Who will owe it in the next period.
    pub next_provider: Option<ProviderId>,
    pub is_proved: bool,
}

/// `GET /v1/challenges/{challenge}`, until shortly after its deadline.
///
/// `GET /v1/providers/{provider}/challenges` gives a page with the first challenge of each
/// unanswered opening. `GET /v1/challenges/stream?providers=1,2&cursor=0` sends the seeded ones from
/// `sequence` number `cursor`, then each new one, as server-sent events.
#[apply(wire_type)]
#[derive(Copy)]
pub struct ChallengeInfo {
    #[serde(flatten)]
    pub terms: OpenChallenge,
    pub content: SlotContent,
    pub provider: ProviderId,
    pub period: Period,
    /// Known once the challenge is announced.
    pub deadline_round: Option<Round>,
    pub is_answered: bool,
}

/// `GET /v1/certified-status?providers=1,2`: statuses at the newest certified checkpoint.
#[apply(wire_type)]
pub struct CertifiedStatus {
    pub certified: CertifiedCheckpoint,
    /// In request order, without the providers at or above the checkpoint's `provider_count`.
    pub statuses: Vec<StatusProof>,
}
