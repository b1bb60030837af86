//! Announcements and schedules of protocol versions.

use macro_rules_attribute::apply;

use crate::{
    BlsSignature, Checkpoint, CheckpointIndex, Digest, LATEST_PROTOCOL_VERSION, Period,
    ProtocolVersion, Vote, decode,
};

/// A version for tests of upgrades, which doubles `slash_amount`. No release announces it.
pub const TEST_PROTOCOL_VERSION: ProtocolVersion = LATEST_PROTOCOL_VERSION + 1;

const ANNOUNCEMENT_PREFIX: &[u8; 28] = b"proofledger/protocol-version";

/// A change of protocol version that the market has requested.
#[apply(wire_type)]
#[derive(Copy)]
pub struct ScheduledUpgrade {
    pub protocol_version: ProtocolVersion,
    /// The version starts with the first period from this one on at whose opening a quorum
    /// supports it.
    pub first_period: Period,
}

impl Vote {
    /// Returns the statement that a block's author can run every version up to `max_version`. It is
    /// a vote for checkpoint 0, which has no effect in a binary that predates announcements.
    pub fn announce_version(max_version: ProtocolVersion) -> Self {
        let bytes = [&ANNOUNCEMENT_PREFIX[..], &max_version.to_le_bytes()].concat();
        let digest = Digest(bytes.try_into().expect("the prefix and the version have 32 bytes"));
        Self { index: CheckpointIndex(0), digest, share: BlsSignature([0; 48]) }
    }

    pub fn get_announced_version(&self) -> Option<ProtocolVersion> {
        decode(self.digest.0.strip_prefix(ANNOUNCEMENT_PREFIX).filter(|_| self.index == 0)?).ok()
    }
}

/// A certified protocol version whose rules this build lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnsupportedVersion {
    Scheduled(ScheduledUpgrade),
    Active(ProtocolVersion),
}

impl UnsupportedVersion {
    pub fn get_version(self) -> ProtocolVersion {
        match self {
            Self::Scheduled(upgrade) => upgrade.protocol_version,
            Self::Active(version) => version,
        }
    }
}

impl Checkpoint {
    pub fn find_unsupported_version(&self) -> Option<UnsupportedVersion> {
        let extension = self.extension.as_ref()?;
        std::iter::once(UnsupportedVersion::Active(extension.protocol_version))
            .chain(extension.scheduled_upgrade.map(UnsupportedVersion::Scheduled))
            .find(|candidate| candidate.get_version() > LATEST_PROTOCOL_VERSION)
    }
}
