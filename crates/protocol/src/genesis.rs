//! The genesis document: protocol parameters, validators and the digest of the initial registry.

use std::collections::HashSet;
use std::io;
use std::ops::RangeInclusive;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use macro_rules_attribute::apply;

use crate::encoding::read_non_default;
use crate::{
    AddressRecord, Amount, BlsPublicKey, BlsSignature, Digest, Handover, LATEST_PROTOCOL_VERSION,
    Period, ProtocolVersion, PublicKey, Round, Stake, ValidatorId, VerificationError,
};

/// The largest committee.
pub const MAX_VALIDATORS: usize = 256;

/// The greatest identifier of a validator. Nodes use higher ones for their other peers.
pub const MAX_VALIDATOR_ID: ValidatorId = ValidatorId(0xefff);

/// The most samples of one proof or response.
pub const MAX_SAMPLE_COUNT: u32 = 64;

/// With this `provider_extent_limit`, validators keep up to 70 GB of extents.
pub const MAX_PROVIDER_EXTENT_LIMIT: u32 = 4096;

/// The signature algorithms of a chain.
#[apply(wire_type)]
#[derive(Copy, Default)]
#[serde(rename_all = "snake_case")]
pub enum SignatureMode {
    /// Ed25519 and BLS12-381.
    #[default]
    Real,
    /// Forgeable hashes of the same sizes, for test networks only.
    Simulated,
}

/// The evidence that proofs and responses carry.
#[apply(wire_type)]
#[derive(Copy, Default)]
#[serde(rename_all = "snake_case")]
pub enum ProofScheme {
    /// A keyed hash of the commitment and the seed. It shows no possession of data.
    #[default]
    Token,
    /// Seed-chosen chunks of the slot's file, opened against its BLAKE3 root.
    Merkle,
    /// Seed-chosen 32-byte leaves of the slot's file, opened against a tree with 16-byte nodes. It
    /// needs protocol version 3.
    Compact,
}

/// Everything that can affect a verdict. The defaults are the production values.
#[apply(json_type)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    pub signatures: SignatureMode,
    /// The scheme of new slots.
    pub proof_scheme: ProofScheme,
    /// Leaves opened by one `compact` proof or acceptance. Only that scheme has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof_sample_count: Option<u32>,
    /// Leaves opened by one `compact` response. Only that scheme has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub response_sample_count: Option<u32>,
    /// Chunks opened by one `merkle` proof or response.
    pub merkle_sample_count: u32,
    /// The minimum time between two rounds.
    pub min_round_interval_ms: u64,
    pub period_rounds: u64,
    /// Rounds between the announcement of a challenge and its deadline.
    pub response_window_rounds: u64,
    pub checkpoint_interval_rounds: u64,
    /// A state snapshot is certified once per this many checkpoints.
    pub snapshot_interval_checkpoints: u64,
    /// A block this many rounds below the last committed leader is never ordered.
    pub gc_depth: u64,
    /// The leader ranking is recomputed once per this many commits.
    pub reputation_interval_commits: u64,
    /// The maximum distance from the current round to the `expiry_round` of a new challenge.
    pub challenge_lifetime_rounds: u64,
    /// Collateral burned for one (slot, period).
    pub slash_amount: Amount,
    /// A slot is released after this many consecutive periods with a missing proof; 0 is never.
    pub eviction_miss_count: u32,
    /// The most rounds by which pauses move one deadline. The default is 32 response windows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_pause_rounds: Option<u64>,
    /// The size of each period's sample of providers that send heartbeats; 0 disables them. The default is 128.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub heartbeat_sample_size: Option<u32>,
    /// The whole periods for which a provider still owes a slot that it releases. The default is 168.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub exit_notice_periods: Option<u32>,
    /// The whole periods before a withdrawal, above `exit_notice_periods`. The default is 336.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unbonding_periods: Option<u32>,
    /// The unclosed extent challenges of one provider; 0 disables them. The default is one per second of a response window.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub provider_extent_limit: Option<u32>,
}

/// The parameters that exist from protocol version 5 on.
#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Version5Parameters {
    max_pause_rounds: Option<u64>,
    heartbeat_sample_size: Option<u32>,
    exit_notice_periods: Option<u32>,
    unbonding_periods: Option<u32>,
    provider_extent_limit: Option<u32>,
}

impl Version5Parameters {
    /// Precedes these parameters if any is set. No [`SignatureMode`] has this tag.
    const MARKER: u8 = 5;

    fn new(parameters: &Parameters) -> Self {
        Self {
            max_pause_rounds: parameters.max_pause_rounds,
            heartbeat_sample_size: parameters.heartbeat_sample_size,
            exit_notice_periods: parameters.exit_notice_periods,
            unbonding_periods: parameters.unbonding_periods,
            provider_extent_limit: parameters.provider_extent_limit,
        }
    }

    /// Reads these parameters if they are present, and the [`SignatureMode`] that follows.
    fn read_with_mode(reader: &mut impl io::Read) -> io::Result<(Self, SignatureMode)> {
        match u8::deserialize_reader(reader)? {
            Self::MARKER => {
                Ok((read_non_default(reader)?, SignatureMode::deserialize_reader(reader)?))
            }
            tag => Ok((Self::default(), borsh::from_slice(&[tag])?)),
        }
    }
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            signatures: SignatureMode::Real,
            proof_scheme: ProofScheme::Token,
            proof_sample_count: None,
            response_sample_count: None,
            merkle_sample_count: 8,
            min_round_interval_ms: 100,
            period_rounds: 36_000,
            response_window_rounds: 600,
            checkpoint_interval_rounds: 10,
            snapshot_interval_checkpoints: 20,
            gc_depth: 60,
            reputation_interval_commits: 20,
            challenge_lifetime_rounds: 300,
            slash_amount: Amount(100),
            eviction_miss_count: 0,
            max_pause_rounds: None,
            heartbeat_sample_size: None,
            exit_notice_periods: None,
            unbonding_periods: None,
            provider_extent_limit: None,
        }
    }
}

/// Implements the binary encoding of [`Parameters`]. `proof_scheme` is encoded like an enum whose
/// `compact` variant holds the two sample counts, so earlier chain ids do not change.
macro_rules! impl_parameters_encoding {
    ($($field:ident),*) => {
        impl BorshSerialize for Parameters {
            fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
                let version5 = Version5Parameters::new(self);
                if version5 != Version5Parameters::default() {
                    (Version5Parameters::MARKER, version5).serialize(writer)?;
                }
                (self.signatures, self.proof_scheme).serialize(writer)?;
                if self.proof_scheme == ProofScheme::Compact {
                    let counts = [self.proof_sample_count, self.response_sample_count];
                    counts.map(Option::unwrap_or_default).serialize(writer)?;
                }
                ($(self.$field,)*).serialize(writer)
            }
        }

        impl BorshDeserialize for Parameters {
            fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
                let (version5, signatures) = Version5Parameters::read_with_mode(reader)?;
                let Version5Parameters {
                    max_pause_rounds, heartbeat_sample_size, exit_notice_periods, unbonding_periods,
                    provider_extent_limit,
                } = version5;
                let proof_scheme = ProofScheme::deserialize_reader(reader)?;
                let [proof_sample_count, response_sample_count] = match proof_scheme {
                    ProofScheme::Compact => <[u32; 2]>::deserialize_reader(reader)?.map(Some),
                    ProofScheme::Token | ProofScheme::Merkle => [None; 2],
                };
                let ($($field,)*) = BorshDeserialize::deserialize_reader(reader)?;
                Ok(Self {
                    signatures, proof_scheme, proof_sample_count, response_sample_count,
                    max_pause_rounds, heartbeat_sample_size, exit_notice_periods, unbonding_periods,
                    provider_extent_limit,
                    $($field,)*
                })
            }
        }
    };
}

impl_parameters_encoding!(
    merkle_sample_count,
    min_round_interval_ms,
    period_rounds,
    response_window_rounds,
    checkpoint_interval_rounds,
    snapshot_interval_checkpoints,
    gc_depth,
    reputation_interval_commits,
    challenge_lifetime_rounds,
    slash_amount,
    eviction_miss_count
);

impl Parameters {
    /// Sets `proof_scheme`. `compact` gets 8 samples per proof and 1 per response, unless it has counts.
    #[must_use]
    pub fn with_scheme(self, proof_scheme: ProofScheme) -> Self {
        let is_compact = proof_scheme == ProofScheme::Compact;
        Self {
            proof_scheme,
            proof_sample_count: is_compact.then_some(self.proof_sample_count.unwrap_or(8)),
            response_sample_count: is_compact.then_some(self.response_sample_count.unwrap_or(1)),
            ..self
        }
    }

    pub fn get_max_pause_rounds(&self) -> u64 {
        self.max_pause_rounds.unwrap_or(self.response_window_rounds.saturating_mul(32))
    }

    pub fn get_heartbeat_sample_size(&self) -> u32 {
        self.heartbeat_sample_size.unwrap_or(128)
    }

    pub fn get_exit_notice_periods(&self) -> u32 {
        self.exit_notice_periods.unwrap_or(168)
    }

    pub fn get_unbonding_periods(&self) -> u32 {
        self.unbonding_periods.unwrap_or(336)
    }

    pub fn get_provider_extent_limit(&self) -> u32 {
        let window_ms = self.response_window_rounds.saturating_mul(self.min_round_interval_ms);
        let window_seconds = window_ms.div_ceil(1000).min(MAX_PROVIDER_EXTENT_LIMIT.into());
        self.provider_extent_limit.unwrap_or(window_seconds as u32)
    }

    /// Refuses a parameter that protocol `version` lacks.
    pub(crate) fn check_version(&self, version: ProtocolVersion) -> Result<(), GenesisError> {
        if version < 3 && self.proof_scheme == ProofScheme::Compact {
            return Err(GenesisError::UnsupportedScheme(version));
        }
        if version < 5 && Version5Parameters::new(self) != Version5Parameters::default() {
            return Err(GenesisError::UnsupportedParameters(version));
        }
        Ok(())
    }

    pub fn min_round_interval(&self) -> Duration {
        Duration::from_millis(self.min_round_interval_ms)
    }

    /// Returns the least time that `round_count` rounds can take.
    pub fn compute_min_duration(&self, round_count: u64) -> Duration {
        Duration::from_millis(self.min_round_interval_ms.saturating_mul(round_count))
    }

    /// Returns the deadline of `period` without any postponement. For the current one, use
    /// [`crate::Checkpoint::get_deadline_round`].
    pub fn get_deadline_round(&self, period: Period) -> Round {
        Round((u64::from(period) + 1).saturating_mul(self.period_rounds))
    }

    /// Returns the first checkpoint round that is at least `round`, apart from postponed deadlines.
    pub fn round_up_to_checkpoint(&self, round: Round) -> Round {
        let periodic = round.next_multiple_of(self.checkpoint_interval_rounds);
        periodic.min(round.next_multiple_of(self.period_rounds))
    }

    pub fn validate(&self) -> Result<(), GenesisError> {
        const MAX: u64 = u32::MAX as u64;
        const MAX_DELAY_PERIODS: u64 = 1 << 20;
        let notice_periods = u64::from(self.get_exit_notice_periods());
        let sample_counts = 1..=MAX_SAMPLE_COUNT.into();
        for (name, count) in [
            ("proof_sample_count", self.proof_sample_count),
            ("response_sample_count", self.response_sample_count),
        ] {
            if count.is_some() != (self.proof_scheme == ProofScheme::Compact) {
                return Err(GenesisError::MisplacedSampleCount(name));
            }
            count.map_or(Ok(()), |count| check_range(name, count.into(), sample_counts.clone()))?;
        }
        [
            ("merkle_sample_count", self.merkle_sample_count.into(), sample_counts),
            ("min_round_interval_ms", self.min_round_interval_ms, 1..=60_000),
            ("period_rounds", self.period_rounds, 8..=MAX),
            ("response_window_rounds", self.response_window_rounds, 4..=MAX),
            ("checkpoint_interval_rounds", self.checkpoint_interval_rounds, 1..=MAX),
            ("snapshot_interval_checkpoints", self.snapshot_interval_checkpoints, 1..=MAX),
            ("gc_depth", self.gc_depth, 3..=250),
            ("reputation_interval_commits", self.reputation_interval_commits, 1..=MAX),
            ("challenge_lifetime_rounds", self.challenge_lifetime_rounds, 8..=MAX),
            ("slash_amount", self.slash_amount.0, 1..=u64::MAX),
            ("eviction_miss_count", self.eviction_miss_count.into(), 0..=255),
            ("max_pause_rounds", self.get_max_pause_rounds(), 0..=32 * MAX),
            ("heartbeat_sample_size", self.get_heartbeat_sample_size().into(), 0..=1024),
            ("exit_notice_periods", notice_periods, 0..=MAX_DELAY_PERIODS - 1),
            (
                "unbonding_periods",
                self.get_unbonding_periods().into(),
                notice_periods + 1..=MAX_DELAY_PERIODS,
            ),
            (
                "provider_extent_limit",
                self.get_provider_extent_limit().into(),
                0..=MAX_PROVIDER_EXTENT_LIMIT.into(),
            ),
        ]
        .into_iter()
        .try_for_each(|(name, value, range)| check_range(name, value, range))
    }
}

/// The public identity of a validator.
#[apply(wire_type)]
#[serde(deny_unknown_fields)]
pub struct ValidatorEntry {
    pub name: String,
    pub stake: Stake,
    pub public_key: PublicKey,
    pub transport_public_key: PublicKey,
    pub bls_public_key: BlsPublicKey,
    pub bls_proof_of_possession: BlsSignature,
    /// `host:port` for other validators. It is not part of the chain id, so it may be edited.
    #[borsh(skip)]
    pub peer_address: String,
    /// The base URL of the client API. It is not part of the chain id, so it may be edited.
    #[borsh(skip)]
    pub api_url: String,
}

/// The trust root of a chain. Clients need nothing else.
#[apply(wire_type)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// The protocol version of epoch 0.
    pub version: ProtocolVersion,
    pub name: String,
    pub parameters: Parameters,
    pub validators: Vec<ValidatorEntry>,
    /// Signs market operations, and is the market's authority, until that replaces it.
    pub market_public_key: PublicKey,
    /// The digest of the initial providers, customers and slots.
    pub registry_digest: Digest,
    /// The handovers that `update-genesis` has appended. They are not part of the chain id.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub handovers: Vec<Handover>,
    /// The records that `update-genesis` has appended. They are not part of the chain id.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub addresses: Vec<AddressRecord>,
    /// Dial published addresses in private networks, although this file has no such IP address. It
    /// is not part of the chain id, so it may be edited.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_private_addresses: bool,
}

/// A genesis document that cannot found a chain.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error(
        "genesis has format version {0}, but this build reads versions 1 to {LATEST_PROTOCOL_VERSION}"
    )]
    UnsupportedVersion(u32),
    #[error("{name} is {value}, but must be from {} to {}", range.start(), range.end())]
    OutOfRange { name: &'static str, value: u64, range: RangeInclusive<u64> },
    #[error("{0} must be set if proof_scheme is compact, and only then")]
    MisplacedSampleCount(&'static str),
    #[error("proof_scheme is compact, which needs protocol version 3, but the version is {0}")]
    UnsupportedScheme(ProtocolVersion),
    #[error(
        "max_pause_rounds, heartbeat_sample_size, exit_notice_periods, unbonding_periods and \
         provider_extent_limit need protocol version 5, but the version is {0}"
    )]
    UnsupportedParameters(ProtocolVersion),
    #[error("validator {index} ({name:?}) {cause}")]
    InvalidValidator { index: usize, name: String, cause: &'static str },
    #[error("market_public_key is not a valid Ed25519 key")]
    InvalidMarketKey,
    #[error("handovers is invalid: {0}")]
    InvalidHandovers(VerificationError),
    #[error("validator {0} is listed twice, or has an identifier above {MAX_VALIDATOR_ID}")]
    InvalidValidatorId(ValidatorId),
}

impl Genesis {
    pub(crate) fn validate(&self) -> Result<(), GenesisError> {
        if !(1..=LATEST_PROTOCOL_VERSION).contains(&self.version) {
            return Err(GenesisError::UnsupportedVersion(self.version));
        }
        if !self.market_public_key.is_valid() {
            return Err(GenesisError::InvalidMarketKey);
        }
        Ok(())
    }
}

pub(crate) fn validate_validators<'a>(
    entries: impl ExactSizeIterator<Item = &'a ValidatorEntry>,
    needs_possession_check: impl Fn(&BlsPublicKey) -> bool,
) -> Result<(), GenesisError> {
    check_range("the validator count", entries.len() as u64, 1..=MAX_VALIDATORS as u64)?;
    let mut seen_keys = HashSet::new();
    for (index, entry) in entries.enumerate() {
        let keys: [&[u8]; 3] =
            [&entry.public_key.0, &entry.transport_public_key.0, &entry.bls_public_key.0];
        let cause = if !(1..=1 << 53).contains(&entry.stake.0) {
            "has a stake outside the range from 1 to 2^53"
        } else if !keys.into_iter().all(|key| seen_keys.insert(key)) {
            "repeats a public key"
        } else if !entry.public_key.is_valid() || !entry.transport_public_key.is_valid() {
            "has an invalid Ed25519 key"
        } else if needs_possession_check(&entry.bls_public_key)
            && !entry.bls_public_key.verify_possession(&entry.bls_proof_of_possession)
        {
            "has an invalid BLS key or proof of possession"
        } else {
            continue;
        };
        return Err(GenesisError::InvalidValidator { index, name: entry.name.clone(), cause });
    }
    Ok(())
}

fn check_range(
    name: &'static str,
    value: u64,
    range: RangeInclusive<u64>,
) -> Result<(), GenesisError> {
    if range.contains(&value) {
        Ok(())
    } else {
        Err(GenesisError::OutOfRange { name, value, range })
    }
}
