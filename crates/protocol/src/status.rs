//! The certified status of a provider, which one untrusted validator can serve but not forge.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use macro_rules_attribute::apply;

use crate::encoding::read_non_default;
use crate::merkle::{compute_root, hash_leaf};
use crate::{
    Amount, Bitmap, ChallengeId, Checkpoint, Digest, ListedKey, OfferSummary, OpenChallenge,
    ProviderId, ProviderLifecycle, PublicKey, SlotContent, SlotId, VerificationError,
};

/// A slot for which a provider owes a proof in the open period.
#[apply(wire_type)]
#[derive(Copy)]
pub struct OwedSlot {
    pub slot: SlotId,
    pub content: SlotContent,
}

/// Returns the value of `ProviderStatus::owed_digest` for `slots`, which are in ascending order.
pub fn hash_owed_slots(slots: &[OwedSlot]) -> Digest {
    Digest::hash_value("proofledger/v1/owed-slots", slots)
}

/// From protocol version 2 on, a status lists at most this many openings, the oldest ones.
pub const MAX_STATUS_OPENINGS: usize = 1 << 17;

/// Leaf number `provider` of the provider tree.
#[apply(json_type)]
pub struct ProviderStatus {
    pub provider: ProviderId,
    pub collateral: Amount,
    /// The number of slots owed in the open period.
    pub owed_count: u32,
    pub owed_digest: Digest,
    /// Bit `i` is set if the proof for the `i`-th owed slot, in ascending order, was counted.
    pub proved: Bitmap,
    /// The first challenge of each opening without a counted response, in ascending order.
    pub open_challenges: Vec<OpenChallenge>,
    /// Present while the provider has an offer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub offers: Option<OfferSummary>,
    /// The key with index 0. It is absent before protocol version 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub registered_key: Option<PublicKey>,
    /// The provider is in the heartbeat sample of this period or the previous one. It is false
    /// before protocol version 5.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_heartbeat_required: bool,
    /// It is empty before protocol version 5.
    #[serde(default, skip_serializing_if = "ProviderLifecycle::is_empty")]
    pub lifecycle: ProviderLifecycle,
}

/// The fields of a status that exist from protocol version 5 on.
#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct StatusExtension {
    pub registered_key: Option<PublicKey>,
    pub is_heartbeat_required: bool,
}

impl ProviderStatus {
    /// Each marker precedes an optional part. No provider has these identifiers, so a status
    /// without those parts keeps its version 1 bytes.
    const LIFECYCLE_MARKER: ProviderId = ProviderId(u32::MAX - 2);
    const EXTENSION_MARKER: ProviderId = ProviderId(u32::MAX - 1);
    const OFFERS_MARKER: ProviderId = ProviderId(u32::MAX);

    /// Writes the part of the encoding that precedes `provider`.
    pub fn write_prefix(
        lifecycle: &ProviderLifecycle,
        extension: StatusExtension,
        offers: Option<&OfferSummary>,
        writer: &mut impl io::Write,
    ) -> io::Result<()> {
        if !lifecycle.is_empty() {
            (Self::LIFECYCLE_MARKER, lifecycle).serialize(writer)?;
        }
        if extension != StatusExtension::default() {
            (Self::EXTENSION_MARKER, extension).serialize(writer)?;
        }
        offers.map_or(Ok(()), |summary| (Self::OFFERS_MARKER, summary).serialize(writer))
    }
}

impl BorshSerialize for ProviderStatus {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { provider, collateral, owed_count, owed_digest, proved, open_challenges, .. } =
            self;
        let Self { registered_key, is_heartbeat_required, .. } = *self;
        let extension = StatusExtension { registered_key, is_heartbeat_required };
        Self::write_prefix(&self.lifecycle, extension, self.offers.as_ref(), writer)?;
        (provider, collateral, owed_count, owed_digest, proved, open_challenges).serialize(writer)
    }
}

impl BorshDeserialize for ProviderStatus {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut provider = ProviderId::deserialize_reader(reader)?;
        let (mut extension, mut offers) = (StatusExtension::default(), None);
        let mut lifecycle = ProviderLifecycle::default();
        if provider == Self::LIFECYCLE_MARKER {
            lifecycle = read_non_default(reader)?;
            provider = ProviderId::deserialize_reader(reader)?;
        }
        if provider == Self::EXTENSION_MARKER {
            extension = read_non_default(reader)?;
            provider = ProviderId::deserialize_reader(reader)?;
        }
        if provider == Self::OFFERS_MARKER {
            offers = Some(OfferSummary::deserialize_reader(reader)?);
            provider = ProviderId::deserialize_reader(reader)?;
        }
        if provider >= Self::LIFECYCLE_MARKER {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "provider is a reserved value"));
        }
        let StatusExtension { registered_key, is_heartbeat_required } = extension;
        let (collateral, owed_count, owed_digest, proved, open_challenges) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            provider,
            collateral,
            owed_count,
            owed_digest,
            proved,
            open_challenges,
            offers,
            registered_key,
            is_heartbeat_required,
            lifecycle,
        })
    }
}

impl ProviderStatus {
    /// Returns the provider's last key. A status from before protocol version 5 states none.
    pub fn get_current_key(&self) -> Option<ListedKey> {
        self.lifecycle.rotated_key.or(self.registered_key.map(ListedKey::from_registered))
    }

    /// Returns whether the status, which is that of `checkpoint`, would list `challenge` if that
    /// started an unanswered opening.
    pub fn covers_challenge(&self, checkpoint: &Checkpoint, challenge: ChallengeId) -> bool {
        let is_full = self.open_challenges.len() >= MAX_STATUS_OPENINGS;
        let last_covered = self.open_challenges.last().filter(|_| is_full);
        challenge.0 < checkpoint.challenge_count
            && last_covered.is_none_or(|last| challenge <= last.challenge)
    }
}

/// A status with its Merkle path to `Checkpoint::provider_root`.
#[apply(wire_type)]
pub struct StatusProof {
    pub status: ProviderStatus,
    pub path: Vec<Digest>,
}

impl StatusProof {
    /// Checks the status against `checkpoint`, which the caller has authenticated.
    pub fn verify(&self, checkpoint: &Checkpoint) -> Result<(), VerificationError> {
        let root =
            compute_root(hash_leaf(&self.status), self.status.provider.to_usize(), &self.path);
        (root == Some(checkpoint.provider_root))
            .then_some(())
            .ok_or(VerificationError::InvalidMerklePath(checkpoint.index))
    }
}
