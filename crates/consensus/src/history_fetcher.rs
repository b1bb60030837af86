//! Requests a gap of many rounds, which parent queries would cross at one round per round trip.

use std::time::Duration;

use proofledger_protocol::{Round, ValidatorIndex};

use crate::ranking::Ranking;
use crate::request_tracker::{RequestId, RequestTracker};
use crate::view::View;
use crate::waiting::WaitingSet;
use crate::{BlockQuery, Message};

const TIMEOUT: Duration = Duration::from_secs(1);
/// The minimum timeout once the DAG has advanced without the answer. The answer is then probably
/// queued behind other blocks on a full downlink, and the host need not be measuring that delay.
const ADVANCING_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a peer that did not help is asked after the others. It is short, because those may all
/// be faulty.
const FAILURE_PENALTY: Duration = Duration::from_secs(8);
/// An answer that advances the DAG by fewer rounds was cut short by the response limit.
const MIN_ROUNDS_PER_REQUEST: u64 = 3;
const MAX_STRIPE_COUNT: usize = 16;

struct Request {
    /// For each peer that was asked, one id per stripe. Stripes are disjoint sets of authors.
    stripe_ids: Vec<Vec<RequestId>>,
    sent_at: Duration,
    known_rounds: Vec<Round>,
    highest_round: Round,
}

impl Request {
    fn iter_peers(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.stripe_ids.iter().map(|ids| ids[0].peer)
    }

    /// Returns the most stripes that one peer has answered.
    fn count_answered_stripes(&self, tracker: &RequestTracker) -> usize {
        let count_answers =
            |ids: &Vec<RequestId>| ids.iter().filter(|&&id| !tracker.is_unanswered(id)).count();
        self.stripe_ids.iter().map(count_answers).max().unwrap_or(0)
    }
}

#[derive(Clone, Default)]
struct Peer {
    last_id: Option<RequestId>,
    penalized_until: Duration,
}

pub(crate) struct HistoryFetcher {
    request: Option<Request>,
    peers: Vec<Peer>,
}

impl HistoryFetcher {
    pub fn new(validator_count: usize) -> Self {
        Self { request: None, peers: vec![Peer::default(); validator_count] }
    }

    /// Every candidate would send the same blocks, so one is asked, and twice as many after each
    /// request that brings nothing. The stripes double while rounds are too large for one
    /// response and still arrive in time.
    pub fn send_requests(
        &mut self,
        now: Duration,
        link_delay: Duration,
        view: &mut View,
        waiting: &WaitingSet,
        tracker: &mut RequestTracker,
        candidates: impl Iterator<Item = ValidatorIndex>,
    ) {
        let candidates = Vec::from_iter(candidates.filter(|peer| {
            self.peers[peer.to_usize()].last_id.is_none_or(|id| !tracker.is_unanswered(id))
        }));
        if candidates.is_empty() {
            return;
        }
        let known_rounds = list_known_rounds(view, waiting);
        let Some((peer_count, stripe_count)) =
            self.plan_request(now, link_delay, view, tracker, &known_rounds)
        else {
            return;
        };
        let stripe_count = stripe_count.clamp(1, MAX_STRIPE_COUNT.min(known_rounds.len()));
        let mut stripe_ids = Vec::new();
        for peer in self.rank_candidates(now, view, &candidates).into_iter().take(peer_count) {
            let ids = Vec::from_iter((0..stripe_count).map(|stripe| {
                let id = tracker.get_next_id(peer);
                let known_rounds = (known_rounds.iter().enumerate())
                    .map(|(author, &round)| (author % stripe_count == stripe).then_some(round))
                    .map(|round| round.unwrap_or(Round::MAX))
                    .collect();
                tracker.send_request(now, view, peer, Message::HistoryRequest { known_rounds });
                id
            }));
            self.peers[peer.to_usize()].last_id = ids.last().copied();
            stripe_ids.push(ids);
        }
        let highest_round = view.dag.highest_round();
        self.request = Some(Request { stripe_ids, sent_at: now, known_rounds, highest_round });
    }

    /// Returns the numbers of peers and of stripes for the next request, if it is due.
    fn plan_request(
        &mut self,
        now: Duration,
        link_delay: Duration,
        view: &View,
        tracker: &RequestTracker,
        known_rounds: &[Round],
    ) -> Option<(usize, usize)> {
        let Some(previous) = &self.request else { return Some((1, 1)) };
        let stripe_count = previous.stripe_ids[0].len();
        let has_progress = previous.known_rounds != known_rounds;
        let answered_count =
            if has_progress { previous.count_answered_stripes(tracker) } else { 0 };
        let is_short = view.dag.highest_round() < previous.highest_round + MIN_ROUNDS_PER_REQUEST;
        if answered_count == stripe_count {
            return Some((1, if is_short { 2 * stripe_count } else { stripe_count / 2 }));
        }
        let min_timeout = if is_short { Duration::ZERO } else { ADVANCING_TIMEOUT };
        if now < previous.sent_at + min_timeout.max(TIMEOUT + link_delay) {
            return None;
        }
        if answered_count > 0 {
            return Some((1, answered_count.min(stripe_count / 2)));
        }
        for peer in previous.iter_peers() {
            self.peers[peer.to_usize()].penalized_until = previous.sent_at + FAILURE_PENALTY;
        }
        // A failure of over 1/3 of stake is due to the network, which more requests would load.
        let committee = view.epoch.committee();
        let stake = previous.iter_peers().map(|peer| committee.get_stake(peer)).sum();
        Some((
            if committee.exceeds_one_third(stake) { 1 } else { 2 * previous.stripe_ids.len() },
            1,
        ))
    }

    /// Draws by stake, so that most requests reach an honest peer however the faulty ones behave.
    fn rank_candidates(
        &self,
        now: Duration,
        view: &View,
        candidates: &[ValidatorIndex],
    ) -> Vec<ValidatorIndex> {
        let committee = view.epoch.committee();
        let seed = now.as_nanos() as u64 + u64::from(view.own_index.unwrap_or_default().0);
        let mut ranking = Ranking::new(committee, Round(seed), &[]);
        let mut peers = Vec::from_iter(std::iter::from_fn(|| ranking.draw_next(committee)));
        peers.retain(|peer| candidates.contains(peer));
        peers.sort_by_key(|peer| self.peers[peer.to_usize()].penalized_until.max(now));
        peers
    }
}

/// Waiting blocks count as known, or they would be sent again in place of missing ones.
fn list_known_rounds(view: &View, waiting: &WaitingSet) -> Vec<Round> {
    let find_known_round = |author| {
        let mut round = view.dag.get_accepted_round(author).max(view.get_shared_floor());
        while waiting.find_block(BlockQuery { round: round + 1, author, digest: None }).is_some() {
            round += 1;
        }
        round
    };
    view.epoch.committee().iter_validators().map(find_known_round).collect()
}
