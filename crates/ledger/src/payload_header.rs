//! The header of a block's payload.

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{
    BlsSecretKey, BlsSignature, Certificate, Endorsement, Epoch, Limits, MAX_BLOCK_ENDORSEMENTS,
    MAX_VALIDATORS, ProtocolConfig, ProtocolVersion, Round, ValidatorId, Vote, encode, hash_reveal,
    sign_reveal,
};

/// Precedes the endorsements of a header that has any. It is no valid count of votes.
const ENDORSEMENTS_MARKER: [u8; 4] = [u8::MAX; 4];

/// What a validator adds to its block on its own behalf.
///
/// The derived encoding is that of protocol versions 5 and 6. Earlier versions have only `votes` and
/// `certificate`, and encode the reveal and the supported version as votes for checkpoint 0. The
/// methods handle both.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PayloadHeader {
    pub votes: Vec<Vote>,
    pub certificate: Option<Certificate>,
    /// The author's contribution to the seed chain, if it ranks first in the block's round.
    pub reveal: Option<BlsSignature>,
    /// The latest protocol version that the author can run, if that is later than the active one.
    pub supported_version: Option<ProtocolVersion>,
    /// The author can run `supported_version`, but does not count toward the quorum that starts it.
    pub is_support_withheld: bool,
    pub pause_request: PauseRequest,
    /// The candidates of the pending proposal that have recently shown the author that they are current.
    pub ready_candidates: Vec<ValidatorId>,
    /// For the commits that the author has evaluated since its last block. The ledger ignores them.
    #[borsh(skip)]
    pub endorsements: Vec<Endorsement>,
}

/// Whether a block's author asks that deadlines stop, and why.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub enum PauseRequest {
    #[default]
    None,
    /// Evidence waits in the author's mempool.
    Saturation,
    /// Providers are cut off. The author's mempool may be saturated too.
    Outage,
    /// An outage in which the author's own probes fail, after they have once succeeded. It exists
    /// from protocol version 6 on.
    WitnessedOutage,
}

/// What a block states about the next protocol version.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Announcement {
    pub max_version: ProtocolVersion,
    pub is_withheld: bool,
}

impl PayloadHeader {
    pub(crate) fn get_announcement(&self, config: &ProtocolConfig) -> Option<Announcement> {
        let max_version = self.get_announced_version(config)?;
        Some(Announcement { max_version, is_withheld: self.is_support_withheld })
    }

    /// Returns the encoding in the protocol version of `config`.
    pub fn encode(&self, config: &ProtocolConfig) -> Vec<u8> {
        if !config.has_header_fields {
            encode(&(&self.votes, &self.certificate))
        } else if self.endorsements.is_empty() {
            encode(self)
        } else {
            encode(&(ENDORSEMENTS_MARKER, &self.endorsements, self))
        }
    }

    /// Returns how many endorsements a header without any can gain within `free_bytes`.
    pub fn count_fitting_endorsements(free_bytes: usize) -> usize {
        let prefix_bytes = ENDORSEMENTS_MARKER.len() + size_of::<u32>();
        free_bytes.saturating_sub(prefix_bytes) / size_of::<Endorsement>()
    }

    /// Announces `max_version` if it is later than the active version.
    pub fn announce_version(&mut self, max_version: ProtocolVersion, config: &ProtocolConfig) {
        if max_version <= config.version {
            return;
        }
        if config.has_header_fields {
            self.supported_version = Some(max_version);
        } else {
            self.append_vote(Vote::announce_version(max_version), &config.limits);
        }
    }

    pub fn get_announced_version(&self, config: &ProtocolConfig) -> Option<ProtocolVersion> {
        if config.has_header_fields {
            return self.supported_version;
        }
        self.votes.iter().filter_map(Vote::get_announced_version).max()
    }

    /// Adds the author's reveal for `round`, if that round has one.
    pub fn add_reveal(&mut self, epoch: &Epoch, key: &BlsSecretKey, round: Round) {
        if epoch.config().is_reveal_round(round) {
            self.set_reveal(sign_reveal(epoch, key, round), epoch.config());
        }
    }

    /// Adds `reveal`, which has the form that [`sign_reveal`] returns.
    pub fn set_reveal(&mut self, reveal: Vote, config: &ProtocolConfig) {
        if config.has_header_fields {
            self.reveal = Some(reveal.share);
        } else {
            self.append_vote(reveal, &config.limits);
        }
    }

    /// Returns the unverified reveal in a block of `round`.
    pub fn find_reveal(&self, epoch: &Epoch, round: Round) -> Option<BlsSignature> {
        if epoch.config().has_header_fields {
            return self.reveal;
        }
        let message = hash_reveal(epoch, round);
        self.votes.iter().find(|vote| vote.digest == message).map(|vote| vote.share)
    }

    /// Appends `vote`. A full header drops its oldest vote, which a later certificate covers.
    pub fn append_vote(&mut self, vote: Vote, limits: &Limits) {
        self.votes.push(vote);
        self.votes.drain(..self.votes.len().saturating_sub(limits.block_votes));
    }
}

/// Returns the header and the rest of `payload`, or `None` if the header is malformed or has more
/// than `block_votes` votes, [`MAX_VALIDATORS`] candidates or [`MAX_BLOCK_ENDORSEMENTS`] endorsements.
pub fn split_payload<'a>(
    mut payload: &'a [u8],
    config: &ProtocolConfig,
) -> Option<(PayloadHeader, &'a [u8])> {
    let header = if config.has_header_fields {
        let mut endorsements = Vec::new();
        if let Some(rest) = payload.strip_prefix(&ENDORSEMENTS_MARKER) {
            payload = rest;
            endorsements = Vec::deserialize(&mut payload).ok().filter(|list| !list.is_empty())?;
        }
        PayloadHeader { endorsements, ..PayloadHeader::deserialize(&mut payload).ok()? }
    } else {
        let (votes, certificate) = BorshDeserialize::deserialize(&mut payload).ok()?;
        PayloadHeader { votes, certificate, ..PayloadHeader::default() }
    };
    (header.votes.len() <= config.limits.block_votes
        && (config.has_witnessed_outages || header.pause_request != PauseRequest::WitnessedOutage)
        && header.ready_candidates.len() <= MAX_VALIDATORS
        && header.endorsements.len() <= MAX_BLOCK_ENDORSEMENTS)
        .then_some((header, payload))
}

#[test]
fn header_holds_a_limited_number_of_endorsements() {
    let config = ProtocolConfig::default();
    let endorsement =
        Endorsement { first_sequence: 7, signature: proofledger_types::Signature([1; 64]) };
    let empty_bytes = PayloadHeader::default().encode(&config).len();
    for count in [0, 1, MAX_BLOCK_ENDORSEMENTS, MAX_BLOCK_ENDORSEMENTS + 1] {
        let header = PayloadHeader { endorsements: vec![endorsement; count], ..Default::default() };
        let payload = header.encode(&config);
        assert_eq!(PayloadHeader::count_fitting_endorsements(payload.len() - empty_bytes), count);
        let expected = (count <= MAX_BLOCK_ENDORSEMENTS).then_some((header, [].as_slice()));
        assert_eq!(split_payload(&payload, &config), expected);
    }
}
