//! Keeps a snapshot of a second history from replacing the node's own.
//!
//! A snapshot skips the checkpoints that would link it to the own ones, and the backfill finds a broken
//! link only after the own state is gone. So the peers are first asked for an own certified checkpoint.

use std::collections::BTreeMap;
use std::time::Duration;

use proofledger_types::{
    Certificate, Checkpoint, CheckpointIndex, Digest, Stake, ValidatorId, decode,
};

use super::Follower;
use crate::{BlobId, CatchUpRequest, CatchUpResponse, FatalError, PeerMessage};

/// An unanswered query is repeated after this long and two round trips.
const QUERY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct ForkCheck {
    /// The last checkpoint that the node knows as certified, with its digest.
    certified: Option<(CheckpointIndex, Digest)>,
    /// Present from the download of a snapshot until its installation.
    query: Option<Query>,
}

struct Query {
    index: CheckpointIndex,
    digest: Digest,
    /// Whether each peer that has answered holds another checkpoint at `index`.
    conflicts: BTreeMap<ValidatorId, bool>,
    next_request_at: Duration,
}

impl Query {
    fn get_blob(&self) -> BlobId {
        BlobId::Checkpoints { start: self.index, count: 1 }
    }
}

impl ForkCheck {
    /// Starts from `certified`, which the node has evaluated or installed.
    pub fn new(certified: Option<&Checkpoint>) -> Self {
        let certified = certified.map(|checkpoint| (checkpoint.index, checkpoint.compute_digest()));
        Self { certified, query: None }
    }

    pub fn record_certificate(&mut self, certificate: &Certificate) {
        self.certified = self.certified.max(Some((certificate.index, certificate.digest)));
    }

    /// Forgets the answers, which show nothing about a later snapshot.
    pub fn cancel_query(&mut self) {
        self.query = None;
    }

    pub fn handle_response(&mut self, peer: ValidatorId, response: &CatchUpResponse) {
        if let Some(query) = &mut self.query
            && let CatchUpResponse::Chunk { blob, offset: 0, bytes } = response
            && *blob == query.get_blob()
        {
            let stored = bytes.as_deref().map(decode::<(Checkpoint, Option<Certificate>)>);
            let digest = stored.and_then(Result::ok).map(|(stored, _)| stored.compute_digest());
            query.conflicts.insert(peer, digest.is_some_and(|digest| digest != query.digest));
        }
    }
}

impl Follower {
    /// Returns whether the downloaded snapshot may be installed, and otherwise asks the peers. A second
    /// history needs more than 2/3 of stake, so the other validators cannot allow it.
    ///
    /// # Errors
    /// If more than 1/3 of stake, and thus an honest validator, has another checkpoint.
    pub(super) fn check_for_fork(&mut self, now: Duration) -> Result<bool, FatalError> {
        let Some((index, digest)) = self.fork_check.certified else { return Ok(true) };
        let new_query = Query { index, digest, conflicts: BTreeMap::new(), next_request_at: now };
        let (query, epoch) =
            (self.fork_check.query.get_or_insert(new_query), &self.core.serving_epoch);
        let roster = epoch.roster();
        let sum_stake = |has_conflict: bool| -> Stake {
            let answers = query.conflicts.iter().filter(|(_, answer)| **answer == has_conflict);
            answers.map(|(&peer, _)| roster.get_stake(peer)).sum()
        };
        if roster.exceeds_one_third(sum_stake(true)) {
            return Err(FatalError::ForkedCheckpoint(query.index));
        }
        let own_index = self.config.find_member(epoch);
        let own_stake = own_index.map_or(Stake(0), |index| epoch.committee().get_stake(index));
        if roster.exceeds_one_third(sum_stake(false) + own_stake) {
            return Ok(true);
        }
        if now >= query.next_request_at {
            query.next_request_at =
                now + QUERY_INTERVAL + 2 * self.core.catch_up.get_round_trip(now);
            let request = CatchUpRequest::Chunk { blob: query.get_blob(), offset: 0 };
            let is_needed =
                |peer: &ValidatorId| roster.contains(*peer) && !query.conflicts.contains_key(peer);
            for peer in Vec::from_iter(self.core.connected.iter().copied().filter(is_needed)) {
                self.send_to_peer(peer, PeerMessage::CatchUpRequest(request.clone()));
            }
        }
        Ok(false)
    }
}
