//! Tracks which fetch requests each peer has answered.
//!
//! A peer answers every request, in order. A request that is repeated while its answer is queued
//! costs a duplicate of megabytes, which delays the next answer and causes further repetitions. So a
//! silent peer gets a probe instead, whose answer shows that the earlier requests were lost.

use std::time::Duration;

use proofledger_protocol::ValidatorIndex;

use crate::view::View;
use crate::{Event, Message};

/// The interval between probes to a peer that owes an answer.
const PROBE_INTERVAL: Duration = Duration::from_millis(300);

/// A request and its position among all requests to that peer.
#[derive(Clone, Copy)]
pub(crate) struct RequestId {
    pub peer: ValidatorIndex,
    index: u64,
}

#[derive(Clone, Default)]
struct PeerRequests {
    sent_count: u64,
    answered_count: u64,
    /// Later requests do not postpone it, because their answers would count for the lost ones.
    next_probe_at: Duration,
}

pub(crate) struct RequestTracker {
    peers: Vec<PeerRequests>,
}

impl RequestTracker {
    pub fn new(validator_count: usize) -> Self {
        Self { peers: vec![PeerRequests::default(); validator_count] }
    }

    /// Returns the id that the next request to `peer` gets.
    pub fn get_next_id(&self, peer: ValidatorIndex) -> RequestId {
        RequestId { peer, index: self.peers[peer.to_usize()].sent_count }
    }

    pub fn is_unanswered(&self, id: RequestId) -> bool {
        id.index >= self.peers[id.peer.to_usize()].answered_count
    }

    pub fn send_request(
        &mut self,
        now: Duration,
        view: &mut View,
        peer: ValidatorIndex,
        message: Message,
    ) {
        let requests = &mut self.peers[peer.to_usize()];
        if requests.answered_count == requests.sent_count {
            requests.next_probe_at = now + PROBE_INTERVAL;
        }
        requests.sent_count += 1;
        view.events.push_back(Event::Send { to: peer, message });
    }

    /// Sends a probe if `peer` has owed an answer for `PROBE_INTERVAL`.
    pub fn probe_peer(&mut self, now: Duration, view: &mut View, peer: ValidatorIndex) {
        let PeerRequests { sent_count, answered_count, next_probe_at } =
            &mut self.peers[peer.to_usize()];
        if answered_count < sent_count && now >= *next_probe_at {
            *next_probe_at = now + PROBE_INTERVAL;
            view.events
                .push_back(Event::Send { to: peer, message: Message::ProbeRequest(*sent_count) });
        }
    }

    pub fn record_response(&mut self, peer: ValidatorIndex) {
        self.close_requests(peer, self.peers[peer.to_usize()].answered_count + 1);
    }

    /// Records that the first `request_count` requests to `peer` are answered or lost.
    pub fn close_requests(&mut self, peer: ValidatorIndex, request_count: u64) {
        let requests = &mut self.peers[peer.to_usize()];
        requests.answered_count = request_count.clamp(requests.answered_count, requests.sent_count);
    }
}
