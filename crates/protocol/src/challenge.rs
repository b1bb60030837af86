//! The terms of a retrieval challenge, and its entry in a missing set.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use macro_rules_attribute::apply;

use crate::{
    ChallengeId, Checkpoint, Digest, Obligation, Parameters, Period, ProofScheme, ProviderId,
    Round, SlotContent, SlotId, Statement,
};

/// The challenges of one slot that share a seed and a response: all those from `first_challenge` to
/// `last_challenge` that name the slot, apart from extent challenges.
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

/// Saturation postpones a challenge by at most this many response windows.
pub const MAX_POSTPONED_WINDOWS: u64 = 32;

/// The start of a challenge's response window.
#[apply(wire_type)]
#[derive(Copy)]
pub struct Announcement {
    /// The deadline unless the network is saturated afterwards.
    pub deadline_round: Round,
    /// The ledger's `saturated_rounds` after the announcing commit.
    pub saturated_rounds: u64,
}

impl Announcement {
    /// Returns the deadline once the ledger's counter has reached `saturated_rounds`.
    pub fn compute_deadline(&self, parameters: &Parameters, saturated_rounds: u64) -> Round {
        let max_rounds = parameters.get_max_pause_rounds();
        let added_rounds = saturated_rounds.saturating_sub(self.saturated_rounds);
        self.deadline_round.saturating_add(added_rounds.min(max_rounds))
    }
}

/// When a challenge was seeded and announced, from protocol version 3 on.
#[apply(wire_type)]
#[derive(Copy, Default)]
pub struct ChallengeTiming {
    /// The leader round of the seeding commit. If that preceded version 3, it is the last leader
    /// round of version 2.
    pub seeded_round: Option<Round>,
    pub announcement: Option<Announcement>,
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
    /// Present from protocol version 3.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timing: Option<ChallengeTiming>,
    /// The extent that an extent challenge demands. Such a challenge shares its opening with no other.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub extent_index: Option<u64>,
}

impl OpenChallenge {
    pub fn get_seeded_round(&self) -> Option<Round> {
        self.timing?.seeded_round
    }

    /// Returns the best lower bound on the deadline that these terms and `checkpoint` give. The
    /// terms may be from an earlier checkpoint of the same epoch.
    pub fn get_deadline_round(&self, checkpoint: &Checkpoint, parameters: &Parameters) -> Round {
        let announcement = self.timing.and_then(|timing| timing.announcement);
        announcement.map_or(self.earliest_deadline_round, |announcement| {
            announcement.compute_deadline(parameters, checkpoint.get_saturated_rounds())
        })
    }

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
        let &Self { seed, extent_index, .. } = self;
        Statement { shared_slot, extent_index, ..Statement::new(obligation, seed, content, scheme) }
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

/// Precedes the identifier in every format but that of version 1, which has no tag. No ledger
/// reaches this identifier.
const TAG_MARKER: ChallengeId = ChallengeId(u64::MAX);

/// What a later format adds after the identifier of an [`OpenChallenge`].
#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
enum TermsExtension {
    #[default]
    V1,
    V2(Opening),
    V3(Option<Opening>, ChallengeTiming),
    Extent(Option<Opening>, Option<ChallengeTiming>, u64),
}

/// The encoding is injective even for the marker itself, which a forged JSON document can name.
fn write_identifier<T: BorshSerialize + Default + PartialEq>(
    challenge: ChallengeId,
    extension: T,
    writer: &mut impl Write,
) -> io::Result<()> {
    if extension == T::default() && challenge != TAG_MARKER {
        return challenge.serialize(writer);
    }
    (TAG_MARKER, challenge, extension).serialize(writer)
}

fn read_identifier<T: BorshDeserialize + Default + PartialEq>(
    reader: &mut impl Read,
) -> io::Result<(ChallengeId, T)> {
    let challenge = ChallengeId::deserialize_reader(reader)?;
    if challenge != TAG_MARKER {
        return Ok((challenge, T::default()));
    }
    let (challenge, extension) = BorshDeserialize::deserialize_reader(reader)?;
    if extension == T::default() && challenge != TAG_MARKER {
        return Err(io::Error::new(
            io::ErrorKind::InvalidData,
            format!("challenge {challenge} has an extension marker but no extension"),
        ));
    }
    Ok((challenge, extension))
}

impl BorshSerialize for OpenChallenge {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { challenge, slot, seed, earliest_deadline_round, opening, timing, extent_index } =
            *self;
        let extension = match (timing, extent_index) {
            (_, Some(extent_index)) => TermsExtension::Extent(opening, timing, extent_index),
            (Some(timing), None) => TermsExtension::V3(opening, timing),
            (None, None) => opening.map_or(TermsExtension::V1, TermsExtension::V2),
        };
        write_identifier(challenge, extension, writer)?;
        (slot, seed, earliest_deadline_round).serialize(writer)
    }
}

impl BorshDeserialize for OpenChallenge {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (challenge, extension) = read_identifier(reader)?;
        let (opening, timing, extent_index) = match extension {
            TermsExtension::V1 => (None, None, None),
            TermsExtension::V2(opening) => (Some(opening), None, None),
            TermsExtension::V3(opening, timing) => (opening, Some(timing), None),
            TermsExtension::Extent(opening, timing, index) => (opening, timing, Some(index)),
        };
        let (slot, seed, earliest_deadline_round) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { challenge, slot, seed, earliest_deadline_round, opening, timing, extent_index })
    }
}

impl BorshSerialize for MissedChallenge {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { challenge, slot, period, provider, first_challenge } = *self;
        write_identifier(challenge, first_challenge, writer)?;
        (slot, period, provider).serialize(writer)
    }
}

impl BorshDeserialize for MissedChallenge {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (challenge, first_challenge) = read_identifier(reader)?;
        let (slot, period, provider) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { challenge, slot, period, provider, first_challenge })
    }
}
