//! The open fragment requests: which peer gets the next one, and how much may be in flight.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::{CommitIndex, Epoch, FragmentRef, StakeTally, ValidatorIndex, encode};

use super::{BASE_TIMEOUT, FetchGroup};
use crate::catch_up::draw_by_stake;
use crate::{FragmentRequest, PeerEnvelope};

/// A peer that lacked a requested fragment gets no request for this long.
const RETRY_DELAY: Duration = Duration::from_millis(300);
/// A peer may drop a request, so one that is overdue by this much is forgotten.
const MAX_OVERDUE_TIME: Duration = Duration::from_secs(60);
/// This many largest answers may be in flight before any has arrived.
const INITIAL_WINDOW_ANSWERS: usize = 2;
/// While any request is overdue, a peer with this many gets no more. On a slow link, the whole window
/// would otherwise move from peer to peer, time out at each, and fill the link with duplicates.
const MAX_QUEUED_REQUESTS: usize = 8;
const ANSWER_SAMPLE_COUNT: usize = 8;
/// The encoding of a request without fragments, rounded up.
const REQUEST_HEADER_BYTES: usize = 32;

pub(super) struct OpenRequest {
    pub id: u64,
    pub commit: CommitIndex,
    /// Ascending indexes into the commit's payload.
    pub indexes: Vec<usize>,
    pub byte_count: usize,
    sent_at: Duration,
    due_at: Duration,
}

#[derive(Default)]
struct Peer {
    is_connected: bool,
    requests: Vec<OpenRequest>,
    /// What `requests` can take of the peer's request queue, as of the current planning.
    queued_bytes: usize,
    retry_at: Duration,
    /// Until then, it is asked only if no other peer can be.
    avoided_until: Duration,
}

/// Returns an upper bound on what a request for `fragment_count` fragments takes of a request queue.
fn count_queued_bytes(fragment_count: usize) -> usize {
    size_of::<PeerEnvelope>() + REQUEST_HEADER_BYTES + fragment_count * size_of::<FragmentRef>()
}

pub(super) struct Sources {
    epoch: Arc<Epoch>,
    own_index: ValidatorIndex,
    peers: Vec<Peer>,
    next_id: u64,
    /// The earliest `due_at` of an open request, as of the current planning.
    first_due_at: Duration,
    /// When each recent answer arrived, and its size.
    deliveries: VecDeque<(Duration, usize)>,
    /// How long the latest answers took.
    answer_times: VecDeque<Duration>,
}

impl Sources {
    pub fn new(epoch: Arc<Epoch>, own_index: ValidatorIndex) -> Self {
        let peers = epoch.committee().iter_validators().map(|_| Peer::default()).collect();
        Self {
            epoch,
            own_index,
            peers,
            next_id: 0,
            first_due_at: Duration::MAX,
            deliveries: VecDeque::new(),
            answer_times: VecDeque::new(),
        }
    }

    /// Returns the requests that were open.
    pub fn set_connected(&mut self, peer: ValidatorIndex, is_connected: bool) -> Vec<OpenRequest> {
        let peer = &mut self.peers[peer.to_usize()];
        (peer.is_connected, peer.queued_bytes) = (is_connected, 0);
        std::mem::take(&mut peer.requests)
    }

    /// Returns the time within which an answer is due. It follows the fastest recent answer, so it
    /// grows when the own downlink is full, and not when some peers are slow.
    pub fn compute_timeout(&self, round_trip: Duration) -> Duration {
        let answer_time = self.answer_times.iter().copied().min().unwrap_or_default();
        BASE_TIMEOUT + 2 * round_trip.max(answer_time)
    }

    /// Call it when nothing is missing, because the link may have changed by the next request.
    pub fn forget_answers(&mut self) {
        self.answer_times.clear();
        self.deliveries.clear();
    }

    /// Returns how much more may be requested. The window follows the rate of the answers, so that
    /// they queue for about [`BASE_TIMEOUT`] on a full downlink.
    pub fn compute_free_bytes(&mut self, now: Duration, round_trip: Duration) -> usize {
        let start = now.saturating_sub(BASE_TIMEOUT + round_trip);
        self.deliveries.drain(..self.deliveries.partition_point(|&(time, _)| time < start));
        let delivered_bytes: usize = self.deliveries.iter().map(|(_, byte_count)| byte_count).sum();
        let initial_bytes = INITIAL_WINDOW_ANSWERS * self.epoch.limits().get_max_fragment_bytes();
        let mut flight_bytes = 0;
        for Peer { requests, queued_bytes, .. } in &mut self.peers {
            requests.retain(|request| now < request.due_at + MAX_OVERDUE_TIME);
            *queued_bytes = requests.iter().map(|it| count_queued_bytes(it.indexes.len())).sum();
            let timely = requests.iter().filter(|request| now < request.due_at);
            flight_bytes += timely.map(|request| request.byte_count).sum::<usize>();
        }
        let requests = self.peers.iter().flat_map(|peer| &peer.requests);
        self.first_due_at = requests.map(|request| request.due_at).min().unwrap_or(Duration::MAX);
        (initial_bytes + delivered_bytes).saturating_sub(flight_bytes)
    }

    pub fn find_next_timeout(&self, now: Duration) -> Option<Duration> {
        let requests = self.peers.iter().flat_map(|peer| &peer.requests);
        requests.map(|request| request.due_at).filter(|&due_at| due_at > now).min()
    }

    /// Draws a holder for the first request of `group`, and any other peer for a later one. A peer that
    /// is not timely is the last resort of a group that `blocks_evaluation`.
    pub fn draw_peer(
        &self,
        now: Duration,
        group: &FetchGroup,
        blocks_evaluation: bool,
    ) -> Option<ValidatorIndex> {
        let is_timely = |index| self.is_timely(now, index);
        let is_preferred = |index: ValidatorIndex| match group.last_request {
            None => group.holders.contains(index.to_usize()),
            Some((previous, _)) => index != previous,
        };
        let draw = |is_candidate: &dyn Fn(ValidatorIndex) -> bool| {
            self.draw_available(now, 0, is_candidate)
        };
        draw(&|index| is_timely(index) && is_preferred(index))
            .or_else(|| draw(&is_timely))
            .or_else(|| draw(&|_| blocks_evaluation))
    }

    /// Adds holders of `group` to `peers`, until there are `max_count` peers or one of the holders
    /// among them must be honest.
    pub fn draw_holders(
        &self,
        now: Duration,
        group: &FetchGroup,
        max_count: usize,
        peers: &mut Vec<ValidatorIndex>,
    ) {
        let committee = self.epoch.committee();
        let is_holder = |index: &ValidatorIndex| group.holders.contains(index.to_usize());
        let mut tally =
            StakeTally::from_validators(committee, peers.iter().copied().filter(is_holder));
        while peers.len() < max_count
            && !committee.exceeds_one_third(tally.stake())
            && let Some(peer) = self.draw_available(now, peers.len(), &|index| {
                is_holder(&index) && !tally.contains(index) && self.is_timely(now, index)
            })
        {
            tally.insert(committee, peer);
            peers.push(peer);
        }
    }

    fn is_timely(&self, now: Duration, index: ValidatorIndex) -> bool {
        let Peer { requests, avoided_until, .. } = &self.peers[index.to_usize()];
        *avoided_until <= now
            && requests.iter().all(|request| now < request.due_at)
            && (requests.len() < MAX_QUEUED_REQUESTS || now < self.first_due_at)
    }

    /// Draws a candidate that can take a request, by stake, so that many small keys gain nothing.
    /// `draw_index` tells the draws for one request apart.
    fn draw_available(
        &self,
        now: Duration,
        draw_index: usize,
        is_candidate: &dyn Fn(ValidatorIndex) -> bool,
    ) -> Option<ValidatorIndex> {
        // Half of the peer's request queue is left for other kinds of requests.
        let max_bytes = self.epoch.limits().peer_request_bytes / 2
            - count_queued_bytes(FragmentRequest::MAX_FRAGMENTS);
        let seed = encode(&(now.as_nanos(), self.own_index, self.next_id, draw_index));
        draw_by_stake(self.epoch.committee(), &seed, |index| {
            let peer = &self.peers[index.to_usize()];
            let has_room = peer.queued_bytes <= max_bytes;
            peer.is_connected && peer.retry_at <= now && has_room && is_candidate(index)
        })
    }

    /// Returns the id of the request.
    pub fn open_request(
        &mut self,
        now: Duration,
        peer: ValidatorIndex,
        commit: CommitIndex,
        group: &FetchGroup,
        byte_count: usize,
    ) -> u64 {
        self.next_id += 1;
        let (id, indexes, due_at) = (self.next_id, group.indexes.clone(), group.due_at);
        let request = OpenRequest { id, commit, indexes, byte_count, sent_at: now, due_at };
        let peer = &mut self.peers[peer.to_usize()];
        peer.queued_bytes += count_queued_bytes(request.indexes.len());
        peer.requests.push(request);
        id
    }

    pub fn close_request(&mut self, peer: ValidatorIndex, id: u64) -> Option<OpenRequest> {
        let requests = &mut self.peers[peer.to_usize()].requests;
        Some(requests.swap_remove(requests.iter().position(|request| request.id == id)?))
    }

    /// Records that `request` was answered with all its fragments.
    pub fn record_answer(&mut self, now: Duration, request: &OpenRequest) {
        self.deliveries.push_back((now, request.byte_count));
        self.answer_times.push_front(now - request.sent_at);
        self.answer_times.truncate(ANSWER_SAMPLE_COUNT);
    }

    /// Records that `request` has occupied the window in vain. A peer may do so for the same fraction
    /// of the time as its fraction of the stake.
    pub fn record_refusal(&mut self, now: Duration, peer: ValidatorIndex, request: &OpenRequest) {
        let committee = self.epoch.committee();
        let factor = committee.total_stake().0 as f64 / committee.get_stake(peer).0 as f64;
        let seconds = (now - request.sent_at).as_secs_f64() * factor;
        let duration = Duration::from_secs_f64(seconds.min(MAX_OVERDUE_TIME.as_secs_f64()));
        let peer = &mut self.peers[peer.to_usize()];
        peer.retry_at = now + RETRY_DELAY;
        peer.avoided_until = peer.avoided_until.max(now + duration);
    }
}
