//! The header of a block's payload.

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{
    BlsSecretKey, BlsSignature, Certificate, Epoch, Limits, MAX_VALIDATORS, ProtocolConfig,
    ProtocolVersion, Round, ValidatorId, Vote, encode, hash_reveal, sign_reveal,
};

/// What a validator adds to its block on its own behalf.
///
/// The derived encoding is that of protocol version 5. Earlier versions have only `votes` and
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
}

/// Whether a block's author asks that deadlines stop, and why.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PauseRequest {
    #[default]
    None,
    /// Evidence waits in the author's mempool.
    Saturation,
    /// Providers are cut off. The author's mempool may be saturated too.
    Outage,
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
        if config.has_header_fields {
            encode(self)
        } else {
            encode(&(&self.votes, &self.certificate))
        }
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
/// than `block_votes` votes or [`MAX_VALIDATORS`] candidates.
pub fn split_payload<'a>(
    mut payload: &'a [u8],
    config: &ProtocolConfig,
) -> Option<(PayloadHeader, &'a [u8])> {
    let header = if config.has_header_fields {
        PayloadHeader::deserialize(&mut payload).ok()?
    } else {
        let (votes, certificate) = BorshDeserialize::deserialize(&mut payload).ok()?;
        PayloadHeader { votes, certificate, ..PayloadHeader::default() }
    };
    (header.votes.len() <= config.limits.block_votes
        && header.ready_candidates.len() <= MAX_VALIDATORS)
        .then_some((header, payload))
}
