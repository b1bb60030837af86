//! Requests a gap of many rounds, which parent queries would cross at one round per round trip.

use std::time::Duration;

use proofledger_protocol::{Round, ValidatorIndex};

use crate::view::View;
use crate::waiting::WaitingSet;
use crate::{BlockQuery, Event, Message};

const TIMEOUT: Duration = Duration::from_secs(1);
/// How long a silent peer is asked after the others. It is short, because those may all be faulty.
const SILENCE_PENALTY: Duration = Duration::from_secs(8);
/// An answer that advances the DAG by fewer rounds was cut short by the response limit.
const MIN_ROUNDS_PER_REQUEST: u64 = 3;
const MAX_STRIPE_COUNT: usize = 16;

struct Request {
    peers: Vec<ValidatorIndex>,
    /// Each peer gets this many messages, for disjoint sets of authors.
    stripe_count: usize,
    response_count: usize,
    sent_at: Duration,
    known_rounds: Vec<Round>,
    highest_round: Round,
}

impl Request {
    fn is_answered(&self) -> bool {
        self.response_count >= self.stripe_count
    }
}

pub(crate) struct HistoryFetcher {
    request: Option<Request>,
    /// When each peer was last asked, plus `SILENCE_PENALTY` until it answers.
    request_times: Vec<Option<Duration>>,
}

impl HistoryFetcher {
    pub fn new(validator_count: usize) -> Self {
        Self { request: None, request_times: vec![None; validator_count] }
    }

    pub fn record_response(&mut self, peer: ValidatorIndex) {
        if let Some(request) = &mut self.request
            && request.peers.contains(&peer)
        {
            request.response_count += 1;
            self.request_times[peer.to_usize()] = Some(request.sent_at);
        }
    }

    /// Every candidate would send the same blocks, so one is asked, and twice as many after each
    /// request that none of them answers. The stripes double while rounds are too large for one
    /// response and still arrive in time.
    pub fn send_requests(
        &mut self,
        now: Duration,
        view: &mut View,
        waiting: &WaitingSet,
        candidates: impl Iterator<Item = ValidatorIndex>,
    ) {
        let (committee, floor) = (view.epoch.committee(), view.get_shared_floor());
        let known_rounds: Vec<_> = (committee.iter_validators())
            .map(|author| {
                // A waiting block would be sent again in place of one that is missing.
                let mut round = view.dag.get_accepted_round(author).max(floor);
                while waiting
                    .find_block(BlockQuery { round: round + 1, author, digest: None })
                    .is_some()
                {
                    round += 1;
                }
                round
            })
            .collect();
        let highest_round = view.dag.highest_round();
        let (peer_count, stripe_count) = match &self.request {
            Some(previous) if previous.is_answered() && previous.known_rounds != known_rounds => {
                let is_short = highest_round < previous.highest_round + MIN_ROUNDS_PER_REQUEST;
                (1, if is_short { 2 * previous.stripe_count } else { previous.stripe_count / 2 })
            }
            Some(previous) if now < previous.sent_at + TIMEOUT => return,
            Some(Request { peers, response_count: 0, .. }) => {
                // Silence from over 1/3 of stake is due to the network, which more requests would load.
                let stake = peers.iter().map(|&peer| committee.get_stake(peer)).sum();
                (if committee.exceeds_one_third(stake) { 1 } else { 2 * peers.len() }, 1)
            }
            Some(previous) => (1, previous.response_count.min(previous.stripe_count / 2)),
            None => (1, 1),
        };
        let mut peers = Vec::from_iter(candidates);
        if peers.is_empty() {
            return;
        }
        peers.sort_by_key(|peer| self.request_times[peer.to_usize()]);
        peers.truncate(peer_count);
        let stripe_count = stripe_count.clamp(1, MAX_STRIPE_COUNT.min(committee.size()));
        for &peer in &peers {
            self.request_times[peer.to_usize()] = Some(now + SILENCE_PENALTY);
            for stripe in 0..stripe_count {
                let known_rounds = (known_rounds.iter().enumerate())
                    .map(
                        |(author, &round)| {
                            if author % stripe_count == stripe { round } else { Round::MAX }
                        },
                    )
                    .collect();
                let message = Message::HistoryRequest { known_rounds };
                view.events.push_back(Event::Send { to: peer, message });
            }
        }
        self.request = Some(Request {
            peers,
            stripe_count,
            response_count: 0,
            sent_at: now,
            known_rounds,
            highest_round,
        });
    }
}
