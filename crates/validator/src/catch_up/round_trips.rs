//! Measures the round trip to the network with summary requests, which peers answer in order.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use proofledger_types::{Committee, ValidatorIndex};

use super::STALL_TIMEOUT;

/// The longest round trip that timeouts follow. A request is forgotten after twice as long.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(60);
/// A peer with this many unanswered summary requests gets no further one.
const MAX_OPEN_REQUESTS: usize = 16;

#[derive(Clone, Default)]
struct Peer {
    request_times: VecDeque<Duration>,
    round_trip: Duration,
}

pub(super) struct RoundTrips {
    peers: Vec<Peer>,
    network: Duration,
    measured_at: Duration,
}

impl RoundTrips {
    pub fn new(validator_count: usize) -> Self {
        Self {
            peers: vec![Peer::default(); validator_count],
            network: Duration::ZERO,
            measured_at: Duration::ZERO,
        }
    }

    /// The longest round trip that more than 1/3 of stake has, so faulty peers cannot inflate it.
    pub fn network(&self) -> Duration {
        self.network
    }

    /// Returns [`Self::network`], or 0 once the requests have ended. It may then reflect a past fault.
    pub fn get_recent(&self, now: Duration) -> Duration {
        let is_recent = now < self.measured_at + STALL_TIMEOUT + 2 * self.network;
        if is_recent { self.network } else { Duration::ZERO }
    }

    pub fn forget_requests(&mut self, peer: ValidatorIndex) {
        self.peers[peer.to_usize()].request_times.clear();
    }

    /// Records a request, unless `peer` has too many open ones.
    pub fn try_open_request(&mut self, now: Duration, peer: ValidatorIndex) -> bool {
        let times = &mut self.peers[peer.to_usize()].request_times;
        times.retain(|&sent_at| now < sent_at + 2 * MAX_ROUND_TRIP);
        let has_capacity = times.len() < MAX_OPEN_REQUESTS;
        times.extend(has_capacity.then_some(now));
        has_capacity
    }

    /// Returns the round trip of the oldest open request, or `None` if there is none.
    pub fn record_answer(
        &mut self,
        now: Duration,
        committee: &Committee,
        peer: ValidatorIndex,
    ) -> Option<Duration> {
        let peer = &mut self.peers[peer.to_usize()];
        let round_trip = MAX_ROUND_TRIP.min(now - peer.request_times.pop_front()?);
        peer.round_trip = round_trip;
        let values = self.peers.iter().map(|peer| Reverse(peer.round_trip));
        let mut values: Vec<_> = values.zip(committee.iter_validators()).collect();
        let threshold = committee.find_threshold(&mut values, Committee::exceeds_one_third);
        self.network = threshold.unwrap_or_default().0;
        self.measured_at = now;
        Some(round_trip)
    }
}

#[test]
fn round_trip_is_not_recent_after_the_requests_have_ended() {
    let (committee, peer) = (Committee::new(vec![proofledger_types::Stake(1)]), ValidatorIndex(0));
    let mut round_trips = RoundTrips::new(1);
    assert!(round_trips.try_open_request(Duration::ZERO, peer));
    round_trips.record_answer(Duration::from_secs(2), &committee, peer);
    let recent = [2, 6, 7].map(|time| round_trips.get_recent(Duration::from_secs(time)).as_secs());
    assert_eq!(recent, [2, 2, 0]);
}
