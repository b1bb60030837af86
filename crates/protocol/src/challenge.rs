//! The terms of a retrieval challenge, and its entry in a missing set.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use macro_rules_attribute::apply;

use crate::{
    ChallengeId, Digest, Obligation, Period, ProofScheme, ProviderId, Round, SlotContent, SlotId,
    Statement,
};

/// The challenges of one slot that share a seed and a response: all those from `first_challenge` to
/// `last_challenge` that name the slot.
#[apply(wire_type)]
#[derive(Copy)]
pub struct Opening {
    pub first_challenge: ChallengeId,
    pub last_challenge: ChallengeId,
    pub challenge_count: u32,
    /// The number of openings that were seeded before this one. Until it is set, the opening has no
    /// seed and can gain challenges.
    pub sequence: Option<u64>,
}

/// A challenge that has neither a counted response nor a verdict.
#[apply(json_type)]
#[derive(Copy)]
pub struct OpenChallenge {
    pub challenge: ChallengeId,
    pub slot: SlotId,
    /// All zero until `opening.sequence` is set.
    pub seed: Digest,
    /// A lower bound on the deadline, fixed when the challenge is committed.
    pub earliest_deadline_round: Round,
    /// Absent for a challenge of protocol version 1, which has a response of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub opening: Option<Opening>,
}

impl OpenChallenge {
    /// Returns `opening`. A challenge of protocol version 1 is an opening with one member.
    pub fn get_opening(&self) -> Opening {
        self.opening.unwrap_or(Opening {
            first_challenge: self.challenge,
            last_challenge: self.challenge,
            challenge_count: 1,
            sequence: Some(self.challenge.0),
        })
    }

    pub fn is_seeded(&self) -> bool {
        self.get_opening().sequence.is_some()
    }

    /// Returns what a response must prove, once the challenge [is seeded](Self::is_seeded).
    pub fn to_statement(&self, content: SlotContent, scheme: ProofScheme) -> Statement {
        let obligation = Obligation::Response { challenge: self.challenge };
        let shared_slot = self.opening.map(|_| self.slot);
        Statement { obligation, seed: self.seed, content, scheme, shared_slot }
    }
}

/// A challenge without a counted response at its deadline.
#[apply(json_type)]
#[derive(Copy)]
pub struct MissedChallenge {
    pub challenge: ChallengeId,
    pub slot: SlotId,
    /// The period in which the challenge was committed.
    pub period: Period,
    pub provider: ProviderId,
    /// The first challenge of its opening, unless that is `challenge` itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_challenge: Option<ChallengeId>,
}

/// Precedes an identifier that has an extension. No ledger reaches this identifier.
const EXTENSION_MARKER: ChallengeId = ChallengeId(u64::MAX);

/// The encoding is injective even for the marker itself, which a forged JSON document can name.
fn write_identifier<T: BorshSerialize>(
    challenge: ChallengeId,
    extension: &Option<T>,
    writer: &mut impl Write,
) -> io::Result<()> {
    if extension.is_none() && challenge != EXTENSION_MARKER {
        return challenge.serialize(writer);
    }
    (EXTENSION_MARKER, challenge, extension).serialize(writer)
}

fn read_identifier<T: BorshDeserialize>(
    reader: &mut impl Read,
) -> io::Result<(ChallengeId, Option<T>)> {
    let challenge = ChallengeId::deserialize_reader(reader)?;
    if challenge != EXTENSION_MARKER {
        return Ok((challenge, None));
    }
    match BorshDeserialize::deserialize_reader(reader)? {
        (challenge, None) if challenge != EXTENSION_MARKER => Err(io::Error::new(
            io::ErrorKind::InvalidData,
            format!("challenge {challenge} has an extension marker but no extension"),
        )),
        identifier => Ok(identifier),
    }
}

/// Encodes `challenge` with `$extension`, then the other fields. Without the extension, the bytes
/// are those of protocol version 1.
macro_rules! impl_challenge_encoding {
    ($name:ident { $extension:ident; $($field:ident),* }) => {
        impl BorshSerialize for $name {
            fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
                write_identifier(self.challenge, &self.$extension, writer)?;
                ($(self.$field,)*).serialize(writer)
            }
        }

        impl BorshDeserialize for $name {
            fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
                let (challenge, $extension) = read_identifier(reader)?;
                let ($($field,)*) = BorshDeserialize::deserialize_reader(reader)?;
                Ok(Self { challenge, $extension, $($field,)* })
            }
        }
    };
}

impl_challenge_encoding!(OpenChallenge { opening; slot, seed, earliest_deadline_round });
impl_challenge_encoding!(MissedChallenge { first_challenge; slot, period, provider });
