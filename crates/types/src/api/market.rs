//! Providers, slots and challenges.

use base64::prelude::{BASE64_STANDARD, Engine};
use borsh::BorshDeserialize;
use macro_rules_attribute::apply;
use proofledger_protocol::wire_type;

use crate::compact::ExtentProof;
use crate::{
    Amount, CertifiedCheckpoint, ChallengeId, CustomerId, Digest, EndorsedBatch, KeyIndex,
    ListedKey, Offer, OpenChallenge, Period, ProofScheme, ProviderId, ProviderLifecycle, PublicKey,
    Round, SeededOpening, SlotContent, SlotId, StatusProof, VerificationError, hash_offers,
};

/// The most providers in one certified-status request or one challenge stream.
pub const MAX_PROVIDERS_PER_REQUEST: usize = 1024;
/// The most deposits in one request, whose URL then fits the 8 KiB that common proxies allow.
pub const MAX_DEPOSITS_PER_REQUEST: usize = 64;

/// `GET /v1/providers/{provider}`; `GET /v1/providers` gives a page of them.
#[apply(wire_type)]
pub struct ProviderAccount {
    pub provider: ProviderId,
    /// The current key.
    pub public_key: PublicKey,
    pub collateral: Amount,
    pub period: Period,
    pub owed_count: u32,
    pub proved_count: u32,
    /// The responses due. Challenges that share an opening count once.
    pub open_challenge_count: u32,
    /// The offers to the provider, including the accepted ones. Only in JSON.
    #[borsh(skip)]
    #[serde(default)]
    pub offer_count: u32,
    /// The collateral that is added when the next period opens. Only in JSON.
    #[borsh(skip)]
    #[serde(default)]
    pub pending_deposit: Amount,
    /// What slashes could not take. That much collateral covers no slot. Only in JSON.
    #[borsh(skip)]
    #[serde(default)]
    pub debt: Amount,
    /// Only in JSON.
    #[borsh(skip)]
    #[serde(default)]
    pub lifecycle: ProviderLifecycle,
    /// The `sequence` of its next operation. Only in JSON.
    #[borsh(skip)]
    #[serde(default)]
    pub next_sequence: u64,
    /// The operations that it can still send in `period`. Only in JSON.
    #[borsh(skip)]
    #[serde(default)]
    pub remaining_operation_count: u32,
    /// The base URL at which it serves downloads, from its last `set_url`. Only in JSON.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub url: Option<String>,
}

impl ProviderAccount {
    pub fn get_current_key(&self) -> ListedKey {
        self.lifecycle.rotated_key.unwrap_or(ListedKey::from_registered(self.public_key))
    }
}

/// `GET /v1/customers/{customer}`.
#[apply(wire_type)]
#[derive(Copy)]
pub struct CustomerAccount {
    pub customer: CustomerId,
    /// The current key.
    pub public_key: PublicKey,
    /// The number of its key rotations. Only in JSON.
    #[borsh(skip)]
    #[serde(default)]
    pub key_index: KeyIndex,
    /// The challenges that it may file per period.
    pub challenge_quota: u32,
    /// The open period.
    pub period: Period,
    /// The challenges that it has filed in `period`.
    pub filed_count: u32,
    /// Those that it can still file in `period`: none if it was registered in that period.
    pub remaining_count: u32,
    /// The extents that it may challenge per period. Only in JSON.
    #[borsh(skip)]
    #[serde(default)]
    pub extent_quota: u32,
    /// Those that it can still challenge in `period`. Only in JSON.
    #[borsh(skip)]
    #[serde(default)]
    pub remaining_extent_count: u32,
    /// Both quotas in the next period. Only in JSON.
    #[borsh(skip)]
    #[serde(default)]
    pub next_quota: Option<Quota>,
}

/// What a customer may file per period.
#[apply(wire_type)]
#[derive(Copy)]
pub struct Quota {
    pub challenge_quota: u32,
    pub extent_quota: u32,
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
    /// Only in JSON.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub offer: Option<Offer>,
    /// Only in JSON.
    #[borsh(skip)]
    pub proof_scheme: Option<ProofScheme>,
    /// The first period in which `provider` no longer owes it, if that has given notice. Only in JSON.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub release_period: Option<Period>,
    /// For whom the slot is stored in `period`. Only in JSON.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub customer: Option<CustomerId>,
    /// The same in the next period. Only in JSON.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_customer: Option<CustomerId>,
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

impl ChallengeInfo {
    pub fn to_seeded_opening(&self) -> SeededOpening {
        SeededOpening::new(self.provider, self.content, self.terms)
    }
}

/// An event of `GET /v1/openings/stream?providers=1,2&cursor=0`.
#[apply(wire_type)]
pub struct OpeningEvent {
    pub opening: SeededOpening,
    /// The Merkle path to the stream's latest `endorsed` batch. Without it, the validator has no
    /// endorsements of the opening, but its certified status shows it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub path: Option<Vec<Digest>>,
    /// Present in the stream's first event of each batch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub endorsed: Option<EndorsedBatch>,
}

/// With this `Accept`, the data of each [`OpeningEvent`] is the Base64 of its binary encoding.
pub const BINARY_EVENTS_CONTENT_TYPE: &str = "text/event-stream; data=borsh";

impl OpeningEvent {
    /// Returns the data for [`BINARY_EVENTS_CONTENT_TYPE`], which has half the size of the JSON.
    pub fn to_binary_data(&self) -> String {
        BASE64_STANDARD.encode(crate::encode(self))
    }

    /// Decodes either form, because a validator of release 0.5.0 sends only JSON. It ignores what a
    /// later release has added.
    pub fn from_data(data: &str) -> std::io::Result<Self> {
        match data.trim() {
            json if json.starts_with('{') => Ok(serde_json::from_str(json)?),
            text => {
                let bytes = BASE64_STANDARD.decode(text).map_err(std::io::Error::other)?;
                Self::deserialize(&mut &bytes[..])
            }
        }
    }
}

/// `GET /v1/challenges/{challenge}/extent`: the counted response to an extent challenge. A client
/// verifies `proof` against the content and the extent that it has challenged.
#[apply(wire_type)]
pub struct PublishedExtent {
    pub challenge: ChallengeId,
    pub slot: SlotId,
    pub content: SlotContent,
    pub extent_index: u64,
    pub proof: ExtentProof,
}

/// `GET /v1/certified-status?providers=1,2`: statuses at the newest certified checkpoint.
#[apply(wire_type)]
pub struct CertifiedStatus {
    pub certified: CertifiedCheckpoint,
    /// In request order, without the providers at or above the checkpoint's `provider_count`.
    pub statuses: Vec<StatusProof>,
}

/// `GET /v1/providers/{provider}/certified-offers`: the offers at the newest certified checkpoint.
#[apply(wire_type)]
pub struct CertifiedOffers {
    pub certified: CertifiedCheckpoint,
    pub proof: StatusProof,
    /// In ascending order of slot.
    pub offers: Vec<Offer>,
}

impl CertifiedOffers {
    /// Checks the status and the offers against `certified`, which the caller must authenticate.
    pub fn verify_contents(&self) -> Result<(), VerificationError> {
        let checkpoint = &self.certified.checkpoint;
        self.proof.verify(checkpoint)?;
        let digest = (!self.offers.is_empty()).then(|| hash_offers(&self.offers));
        (digest == self.proof.status.offers.map(|summary| summary.digest))
            .then_some(())
            .ok_or(VerificationError::InvalidMerklePath(checkpoint.index))
    }
}

/// `GET /v1/keys/{public_key}`: the lowest identifiers that have or had the key.
#[apply(wire_type)]
#[derive(Copy, Default)]
pub struct KeyRegistration {
    pub provider: Option<ProviderId>,
    pub customer: Option<CustomerId>,
}

/// The fields of a `deposit` operation. `GET /v1/deposits?deposits=` takes a list of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct DepositQuery {
    pub reference: Digest,
    pub provider: ProviderId,
    pub amount: Amount,
}

/// `GET /v1/deposits` gives one for each deposit of the request.
#[apply(wire_type)]
#[derive(Copy)]
#[serde(rename_all = "snake_case")]
pub enum DepositState {
    /// No credited deposit has the reference.
    Unused,
    /// One with the same provider and amount has it, or any of protocol version 4.
    Credited,
    /// One with another provider or amount has it.
    Conflicting,
}
