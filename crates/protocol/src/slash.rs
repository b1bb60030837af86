//! Slashes, and their digest in a checkpoint.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use macro_rules_attribute::apply;

use crate::{
    Amount, ChallengeId, Checkpoint, CheckpointIndex, Digest, LogEntry, Period, ProviderId, SlotId,
    build_log_tree,
};

/// The only penalty for one (slot, period).
#[apply(json_type)]
#[derive(Copy)]
pub struct Slash {
    /// The number of earlier slashes.
    pub sequence: u64,
    pub slot: SlotId,
    pub period: Period,
    pub provider: ProviderId,
    /// `slash_amount`, or the remaining collateral if that is less.
    pub amount: Amount,
    /// The missed challenge, or `None` for a missing proof.
    pub challenge: Option<ChallengeId>,
    /// The checkpoint that lists the miss.
    pub checkpoint: CheckpointIndex,
    /// Unix time of the commit that took the collateral. Absent in protocol version 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time_ms: Option<u64>,
}

/// Bit 1 of the tag of `challenge` marks `time_ms`, so a slash without it has version 1's bytes.
impl BorshSerialize for Slash {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { sequence, slot, period, provider, amount, challenge, checkpoint, time_ms } =
            self;
        let tag = u8::from(challenge.is_some()) | u8::from(time_ms.is_some()) << 1;
        (sequence, slot, period, provider, amount, tag).serialize(writer)?;
        challenge.iter().try_for_each(|challenge| challenge.serialize(writer))?;
        checkpoint.serialize(writer)?;
        time_ms.iter().try_for_each(|time_ms| time_ms.serialize(writer))
    }
}

impl BorshDeserialize for Slash {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (sequence, slot, period, provider, amount) =
            BorshDeserialize::deserialize_reader(reader)?;
        let tag @ 0..=3 = u8::deserialize_reader(reader)? else {
            return Err(io::Error::other("the tag of a slash exceeds 3"));
        };
        let challenge =
            (tag & 1 != 0).then(|| ChallengeId::deserialize_reader(reader)).transpose()?;
        let checkpoint = CheckpointIndex::deserialize_reader(reader)?;
        let time_ms = (tag & 2 != 0).then(|| u64::deserialize_reader(reader)).transpose()?;
        Ok(Self { sequence, slot, period, provider, amount, challenge, checkpoint, time_ms })
    }
}

impl LogEntry for Slash {
    fn get_sequence(&self) -> u64 {
        self.sequence
    }

    fn count_entries(checkpoint: &Checkpoint) -> u64 {
        checkpoint.slash_count
    }

    fn get_root(checkpoint: &Checkpoint) -> Option<Digest> {
        checkpoint.has_slash_tree().then_some(checkpoint.slashes_digest)
    }

    fn get_earlier_digest(checkpoint: &Checkpoint) -> Option<Digest> {
        Some(checkpoint.get_logs()?.earlier.slashes)
    }
}

/// Returns `Checkpoint::slashes_digest` in protocol version 1.
pub fn hash_slashes(slashes: &[Slash]) -> Digest {
    Digest::hash_value("proofledger/v1/slashes", slashes)
}

impl Checkpoint {
    /// Returns whether `slashes_digest` is the root of [`build_log_tree`].
    pub fn has_slash_tree(&self) -> bool {
        self.get_details_root().is_some()
    }

    /// Returns the `slashes_digest` of this checkpoint if it lists `slashes`.
    pub fn hash_slashes(&self, slashes: &[Slash]) -> Digest {
        if self.has_slash_tree() { build_log_tree(slashes).root() } else { hash_slashes(slashes) }
    }
}
