//! Measures the round trip to the network with summary requests, which peers answer in order.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use proofledger_types::{CommitIndex, Committee, ValidatorIndex};

use super::COMMIT_STALL_TIMEOUT;

/// The longest round trip that timeouts follow. A request is forgotten after twice as long.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(60);
/// A peer with this many unanswered summary requests gets no further one.
const MAX_OPEN_REQUESTS: usize = 16;
/// No commit has this index, so its page has only the peer's claims.
pub(super) const EMPTY_PAGE_START: CommitIndex = CommitIndex(0);

#[derive(Clone, Default)]
struct Peer {
    /// When each unanswered request was sent, and the end of its page.
    requests: VecDeque<(Duration, CommitIndex)>,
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
        let is_recent = now < self.measured_at + COMMIT_STALL_TIMEOUT + 2 * self.network;
        if is_recent { self.network } else { Duration::ZERO }
    }

    pub fn forget_requests(&mut self, peer: ValidatorIndex) {
        self.peers[peer.to_usize()].requests.clear();
    }

    /// Records a request for `page` and returns its `start`, unless `peer` has too many open ones.
    ///
    /// A page that overlaps an unanswered one would duplicate it, so the empty page is requested
    /// instead. If the earlier request was lost, that answer closes it.
    pub fn open_request(
        &mut self,
        now: Duration,
        peer: ValidatorIndex,
        mut page: Range<CommitIndex>,
    ) -> Option<CommitIndex> {
        let requests = &mut self.peers[peer.to_usize()].requests;
        requests.retain(|&(sent_at, _)| now < sent_at + 2 * MAX_ROUND_TRIP);
        if page.start == EMPTY_PAGE_START || requests.iter().any(|&(_, end)| page.start < end) {
            page = EMPTY_PAGE_START..EMPTY_PAGE_START;
        }
        (requests.len() < MAX_OPEN_REQUESTS).then(|| {
            requests.push_back((now, page.end));
            page.start
        })
    }

    /// Returns the round trip of the oldest open request, or `None` if there is none.
    pub fn record_answer(
        &mut self,
        now: Duration,
        committee: &Committee,
        peer: ValidatorIndex,
    ) -> Option<Duration> {
        let peer = &mut self.peers[peer.to_usize()];
        let round_trip = MAX_ROUND_TRIP.min(now - peer.requests.pop_front()?.0);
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
    round_trips.open_request(Duration::ZERO, peer, CommitIndex(1)..CommitIndex(9)).unwrap();
    round_trips.record_answer(Duration::from_secs(2), &committee, peer);
    let recent = [2, 6, 7].map(|time| round_trips.get_recent(Duration::from_secs(time)).as_secs());
    assert_eq!(recent, [2, 2, 0]);
}

#[test]
fn page_that_overlaps_an_unanswered_page_is_replaced_by_the_empty_page() {
    let (committee, peer) = (Committee::new(vec![proofledger_types::Stake(1)]), ValidatorIndex(0));
    let mut round_trips = RoundTrips::new(1);
    let open_page = |round_trips: &mut RoundTrips, start| {
        let page = CommitIndex(start)..CommitIndex(start + 10);
        round_trips.open_request(Duration::ZERO, peer, page).unwrap().0
    };
    assert_eq!([1, 10, 11, 11].map(|start| open_page(&mut round_trips, start)), [1, 0, 11, 0]);
    for expected in [0, 0, 15] {
        round_trips.record_answer(Duration::ZERO, &committee, peer);
        assert_eq!(open_page(&mut round_trips, 15), expected);
    }
}
