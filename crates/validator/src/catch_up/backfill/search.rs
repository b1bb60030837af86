//! Which peers have been asked for the blob that the backfill waits for.
//!
//! While no answer is complete, every peer is asked in turn. A faulty one could answer just before
//! its timeout each time. So a peer may waste only the same fraction of the time as its fraction of
//! the stake, and is skipped otherwise, as long as the others are a quorum.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use proofledger_types::{Committee, StakeTally, ValidatorIndex};

/// An honest answer takes at most this long beyond two round trips.
const MAX_SERVICE_TIME: Duration = Duration::from_millis(500);
const MAX_SKIPPED_TIME: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(in crate::catch_up) struct Search {
    asked_peers: BTreeSet<ValidatorIndex>,
    /// Those whose answer, or refusal, has arrived.
    answered_peers: BTreeSet<ValidatorIndex>,
    /// The peer that was asked last, and when.
    last_request: Option<(ValidatorIndex, Duration)>,
    skipped_until: BTreeMap<ValidatorIndex, Duration>,
}

impl Search {
    pub fn has_started(&self) -> bool {
        !self.asked_peers.is_empty()
    }

    pub fn can_ask(&self, now: Duration, peer: ValidatorIndex) -> bool {
        let is_skipped = self.skipped_until.get(&peer).is_some_and(|&time| now < time);
        !(self.asked_peers.contains(&peer) || is_skipped && self.has_started())
    }

    pub fn record_request(&mut self, now: Duration, peer: ValidatorIndex) {
        self.asked_peers.insert(peer);
        self.last_request.get_or_insert((peer, now));
    }

    pub fn record_answer(&mut self, peer: ValidatorIndex) {
        self.asked_peers.insert(peer);
        self.answered_peers.insert(peer);
    }

    /// Records that the last request has ended without a complete answer.
    pub fn charge_last_peer(&mut self, now: Duration, round_trip: Duration, committee: &Committee) {
        if let Some((peer, requested_at)) = self.last_request.take()
            && now > requested_at + 2 * round_trip + MAX_SERVICE_TIME
        {
            let factor = committee.total_stake().0 as f64 / committee.get_stake(peer).0 as f64;
            let seconds = (now - requested_at).as_secs_f64() * factor;
            let duration = Duration::from_secs_f64(seconds.min(MAX_SKIPPED_TIME.as_secs_f64()));
            self.skipped_until.insert(peer, now + duration);
        }
    }

    pub fn has_quorum_answered(
        &self,
        committee: &Committee,
        own_index: Option<ValidatorIndex>,
    ) -> bool {
        let validators = self.answered_peers.iter().copied().chain(own_index);
        committee.is_quorum(StakeTally::from_validators(committee, validators).stake())
    }

    /// Makes the skipped peers candidates again, and returns whether there were any.
    pub fn include_skipped_peers(&mut self) -> bool {
        self.skipped_until.extract_if(.., |peer, _| !self.asked_peers.contains(peer)).count() > 0
    }

    pub fn repeat_unanswered_requests(&mut self) {
        self.asked_peers.clone_from(&self.answered_peers);
    }

    /// Starts the search for another blob.
    pub fn restart(&mut self) {
        *self = Self { skipped_until: std::mem::take(&mut self.skipped_until), ..Self::default() };
    }
}
