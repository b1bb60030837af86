//! Requests what the waiting blocks lack.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use proofledger_protocol::ValidatorIndex;

use crate::dag::Blocker;
use crate::equivocation_budget::has_budget;
use crate::history_fetcher::HistoryFetcher;
use crate::request_tracker::{RequestId, RequestTracker};
use crate::verified_block::VerifiedEnvelope;
use crate::view::View;
use crate::waiting::{Approval, WaitingBlock, WaitingSet, get_near_limit};
use crate::{BlockQuery, BlockRef, Message};

/// How long a missing parent may take to arrive by itself.
const FETCH_DELAY: Duration = Duration::from_millis(25);
const MIN_SWEEP_INTERVAL: Duration = Duration::from_millis(10);
const MAX_SWEEP_INTERVAL: Duration = Duration::from_millis(100);
/// A sweep asks no further source after this many lookups, which take about 20 ms.
const MAX_SWEEP_LOOKUPS: u32 = 200_000;
/// About four times the CPU time of one lookup. During a stall in a large committee, a sweep
/// would otherwise be due again as soon as it ends.
const SWEEP_PAUSE_PER_LOOKUP: Duration = Duration::from_nanos(400);
/// A measured call counts as sweep time up to this much per lookup. The rest is other work.
const MAX_TIME_PER_LOOKUP: Duration = Duration::from_micros(10);
/// The timeout of a query's first request. Each retry adds as much, up to `MAX_REQUEST_TIMEOUT`.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(300);
const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// A block or a round that has waited this long justifies the more expensive requests.
pub(crate) const ESCALATION_DELAY: Duration = Duration::from_millis(500);
/// How long a peer that failed to deliver is asked after the others.
const FAILURE_PENALTY: Duration = Duration::from_secs(30);

/// The latest attempt at one query.
#[derive(Clone)]
struct Request {
    peer: ValidatorIndex,
    sent_at: Duration,
    timeout: Duration,
    /// The requests with this query that await an answer, to `peer` and to others.
    unanswered: Vec<RequestId>,
}

/// A peer that has waiting blocks.
#[derive(Clone, Copy)]
struct Source {
    peer: ValidatorIndex,
    /// It is asked for a block unless this many better sources are.
    fanout: usize,
}

/// What one sweep has visited.
#[derive(Default)]
struct Visits {
    /// For each waiting block, the sources through which it was reached.
    sources: BTreeMap<BlockRef, Vec<ValidatorIndex>>,
    /// The parents that were looked up among the waiting blocks.
    lookup_count: u32,
}

impl Visits {
    /// Returns whether `source` is to be asked for the parents of `block`.
    fn visit_block(&mut self, source: Source, block: &WaitingBlock) -> bool {
        let peers = self.sources.entry(block.received.envelope.block.reference()).or_default();
        let is_due = peers.len() < source.fanout && peers.last() != Some(&source.peer);
        peers.extend(is_due.then_some(source.peer));
        is_due
    }
}

/// Distinct queries in the order of discovery. Requests and responses are truncated, and the query
/// for a block's parent digests must precede those for the history that is guessed without them.
#[derive(Default)]
struct Queries {
    ordered: Vec<BlockQuery>,
    members: BTreeSet<BlockQuery>,
}

impl Queries {
    fn insert(&mut self, query: BlockQuery) {
        self.ordered.extend(self.members.insert(query).then_some(query));
    }
}

pub(crate) struct Fetcher {
    /// Rebuilt by each sweep, so a query disappears with the last block that needs it.
    requests: BTreeMap<BlockQuery, Request>,
    pub tracker: RequestTracker,
    /// Sweeps continue, but send no request.
    pub is_suspended: bool,
    /// Extends every timeout. On a full downlink, a repeated request only lengthens the queue.
    pub link_delay: Duration,
    history: HistoryFetcher,
    /// When each peer last failed to deliver.
    failure_times: Vec<Option<Duration>>,
    /// Whether each peer has delivered a requested block since the last sweep.
    has_delivered: Vec<bool>,
    /// The lookups above an equal share of `MAX_SWEEP_LOOKUPS` that each peer has caused, since the
    /// last sweep that reached every source.
    lookup_debts: Vec<u64>,
    /// The start and the lookups of the last sweep, until the host reports its duration.
    unmeasured_sweep: Option<(Duration, u32)>,
    /// No sweep starts before this time.
    paused_until: Duration,
    next_sweep_at: Option<Duration>,
}

impl Fetcher {
    pub fn new(validator_count: usize) -> Self {
        Self {
            requests: BTreeMap::new(),
            tracker: RequestTracker::new(validator_count),
            is_suspended: false,
            link_delay: Duration::ZERO,
            history: HistoryFetcher::new(validator_count),
            failure_times: vec![None; validator_count],
            has_delivered: vec![false; validator_count],
            lookup_debts: vec![0; validator_count],
            unmeasured_sweep: None,
            paused_until: Duration::ZERO,
            next_sweep_at: None,
        }
    }

    pub fn next_sweep_at(&self) -> Option<Duration> {
        self.next_sweep_at
    }

    /// A query by digest stays open until the parent digests arrive, so that it times out and
    /// moves to another peer if they are needed and the first peer omits them.
    pub fn complete_requests(&mut self, received: &VerifiedEnvelope) {
        let reference = received.block.reference();
        self.requests.remove(&BlockQuery::for_position(reference));
        if received.parent_digests.is_some() {
            self.requests.remove(&reference.into());
        }
    }

    /// Call it before [`Self::complete_requests`], for a block that was neither accepted nor waiting.
    pub fn record_delivery(&mut self, peer: ValidatorIndex, block: BlockRef) {
        let queries = [BlockQuery::for_position(block), block.into()];
        if queries.iter().any(|query| self.requests.contains_key(query)) {
            self.has_delivered[peer.to_usize()] = true;
        }
    }

    /// Ensures that a sweep runs when the parents of `block` are due to be fetched.
    pub fn schedule_sweep(&mut self, now: Duration, view: &View, block: &WaitingBlock) {
        let is_near = block.received.envelope.block.round() <= get_near_limit(view);
        let due_at = if is_near { get_fetch_time(block) } else { now + MAX_SWEEP_INTERVAL };
        let due_at = due_at.max(self.paused_until);
        self.next_sweep_at = Some(self.next_sweep_at.map_or(due_at, |time| time.min(due_at)));
    }

    /// Runs a sweep over the waiting blocks if one is due.
    pub fn send_requests(&mut self, now: Duration, view: &mut View, waiting: &WaitingSet) {
        if waiting.is_empty() {
            self.requests.clear();
            self.lookup_debts.fill(0);
            self.next_sweep_at = None;
        }
        if self.next_sweep_at.is_none_or(|time| now < time) {
            return;
        }
        self.paused_until = now + MIN_SWEEP_INTERVAL;
        self.next_sweep_at = Some(now + MAX_SWEEP_INTERVAL);
        if self.is_suspended {
            return self.requests.clear();
        }
        let previous_requests = std::mem::take(&mut self.requests);
        let is_expired = |request: &&Request| request.is_expired(now, self.link_delay);
        for request in previous_requests.values().filter(is_expired) {
            self.failure_times[request.peer.to_usize()] = Some(now);
        }
        let sources = self.rank_sources(now, view, waiting);
        let mut visited = Visits::default();
        let (mut debts, mut is_complete) = (self.lookup_debts.clone(), true);
        for &source in &sources {
            // Sources with a debt are ranked last, so later sweeps reach the others.
            if visited.lookup_count > MAX_SWEEP_LOOKUPS {
                is_complete = false;
                break;
            }
            let free_count = visited.lookup_count + MAX_SWEEP_LOOKUPS / debts.len() as u32;
            let mut queries = self.collect_queries(now, view, waiting, source, &mut visited);
            debts[source.peer.to_usize()] +=
                u64::from(visited.lookup_count.saturating_sub(free_count));
            queries.retain(|query| {
                self.open_request(now, view, source, *query, previous_requests.get(query))
            });
            if !queries.is_empty() {
                self.tracker.send_request(now, view, source.peer, Message::FetchRequest(queries));
            }
        }
        if is_complete {
            debts.fill(0);
        }
        (self.lookup_debts, self.unmeasured_sweep) = (debts, Some((now, visited.lookup_count)));
        self.pause_sweeps(self.paused_until + SWEEP_PAUSE_PER_LOOKUP * visited.lookup_count);
        self.has_delivered.fill(false);
        let near_limit = get_near_limit(view);
        let follows_gap = |block: &WaitingBlock| {
            block.received.envelope.block.round() > near_limit || is_stalled(now, block)
        };
        let peers = (sources.iter().map(|source| source.peer))
            .filter(|&peer| waiting.iter_source(peer).any(follows_gap));
        self.history.send_requests(now, self.link_delay, view, waiting, &mut self.tracker, peers);
        sources.iter().for_each(|source| self.tracker.probe_peer(now, view, source.peer));
    }

    fn pause_sweeps(&mut self, end: Duration) {
        self.paused_until = self.paused_until.max(end);
        self.next_sweep_at = self.next_sweep_at.map(|time| time.max(self.paused_until));
    }

    /// Makes the pause after a sweep that ended by `now` at least as long as that sweep.
    pub fn record_sweep_end(&mut self, now: Duration) {
        if let Some((started_at, lookup_count)) = self.unmeasured_sweep.take() {
            let duration = now.saturating_sub(started_at).min(MAX_TIME_PER_LOOKUP * lookup_count);
            self.pause_sweeps(started_at + 2 * duration);
        }
    }

    /// Returns the peers that have waiting blocks. The first is the best one to ask: it has no debt,
    /// has not equivocated or failed recently, and its block arrived first, which suggests that it is near.
    fn rank_sources(&self, now: Duration, view: &View, waiting: &WaitingSet) -> Vec<Source> {
        let quorum_time = view.dag.get_quorum_time(view.dag.quorum_round());
        let is_stalled = now >= quorum_time.unwrap_or_default() + ESCALATION_DELAY;
        let mut sources: Vec<_> = (view.epoch.committee().iter_validators())
            .filter(|&peer| view.get_peer(peer).is_connected)
            .filter(|&peer| is_stalled || !view.is_excluded(peer))
            .filter_map(|peer| {
                let failed_at = self.failure_times[peer.to_usize()];
                let failed_at = failed_at.filter(|&time| now < time + FAILURE_PENALTY);
                // The time of its lowest block would demote a peer for each parent that it delivers.
                let times = waiting.iter_source(peer).map(|block| block.received.received_at);
                let debt = self.lookup_debts[peer.to_usize()];
                Some(((debt, view.is_excluded(peer), failed_at), times.min()?, peer))
            })
            .collect();
        sources.sort_unstable();
        // Sources that never answer would otherwise cost one timeout each.
        let deciding_round = view.dag.quorum_round().min(view.state.leader_round() + 3);
        let committed_at = view.dag.get_quorum_time(deciding_round).unwrap_or_default();
        let build_source = |(_, _, peer)| {
            // The oldest block counts, or each answer would reset the fanout of an honest source.
            let times = waiting.iter_source(peer).map(|block| block.received.received_at);
            let received_at = times.fold(now, Duration::min);
            let stall_duration = now.saturating_sub(received_at.max(committed_at));
            let doublings =
                stall_duration.as_millis() / (ESCALATION_DELAY + self.link_delay).as_millis();
            Source { peer, fanout: 2_usize.saturating_pow(doublings as u32) }
        };
        sources.into_iter().map(build_source).collect()
    }

    /// Returns what is missing from the history of the blocks that `source` sent, apart from what
    /// better sources cover.
    fn collect_queries(
        &mut self,
        now: Duration,
        view: &View,
        waiting: &WaitingSet,
        source: Source,
        visited: &mut Visits,
    ) -> Vec<BlockQuery> {
        let (floor, near_limit) = (view.get_shared_floor(), get_near_limit(view));
        let mut queries = Queries::default();
        let is_near = |block: &&WaitingBlock| block.received.envelope.block.round() <= near_limit;
        let is_own = |WaitingBlock { received, .. }: &WaitingBlock| {
            received.source == source.peer || received.envelope.block.author() == source.peer
        };
        let mut roots = Vec::from_iter(waiting.iter_source(source.peer).take_while(is_near));
        // A peer that is far ahead has no near block, but holds what the others' blocks lack. Its
        // own come first, because the invented parents of the others could fill every request.
        if source.fanout > 1 && view.get_signed_round(source.peer) > near_limit {
            roots = waiting.iter_blocks().map(|(_, block)| block).take_while(is_near).collect();
        }
        // A conflicting block is dropped unless a root with a budget reaches it, so the queries of the
        // other roots could fill every request too.
        roots.sort_by_key(|block| {
            (!is_own(block), !has_budget(view, block.received.envelope.block.reference()))
        });
        let (due, recent): (Vec<_>, Vec<_>) = (roots.into_iter())
            .filter(|block| !block.is_conflicting)
            .partition(|block| now >= get_fetch_time(block));
        recent.into_iter().for_each(|block| self.schedule_sweep(now, view, block));
        // An unacceptable conflicting block may occupy a parent's position, which only the digests
        // reveal. The block must be the source's own, because another one may be that conflicting
        // block.
        let stalled = due.iter().filter(|block| is_own(block) && is_stalled(now, block));
        let mut envelopes = stalled.map(|block| &block.received.envelope);
        if let Some(envelope) = envelopes.find(|envelope| envelope.parent_digests.is_none()) {
            queries.insert(envelope.block.reference().into());
        }
        let (mut stack, mut due) = (Vec::new(), due.into_iter());
        let max_queries = view.epoch.limits().fetch_queries;
        while queries.ordered.len() < max_queries
            && let Some(WaitingBlock { received, blocker, approval, .. }) =
                stack.pop().or_else(|| due.find(|block| visited.visit_block(source, block)))
        {
            if *approval == Approval::OverBudget {
                continue;
            }
            if *blocker == Some(Blocker::UnknownDigests) {
                queries.insert(received.envelope.block.reference().into());
                // The likely cause is a conflicting block by a known equivocator. Asking now saves
                // a round trip.
                (received.envelope.iter_parents())
                    .filter(|parent| parent.round > floor && view.is_equivocator(parent.author))
                    .for_each(|parent| queries.insert(parent));
            }
            let parents = received.envelope.iter_parents();
            for parent in
                parents.filter(|&parent| parent.round > floor && !view.dag.contains(parent))
            {
                visited.lookup_count += 1;
                let Some(block) = waiting.find_block(parent) else {
                    queries.insert(parent);
                    continue;
                };
                let envelope = &block.received.envelope;
                // The sender of this parent may withhold its digests, but `source` has them too.
                if parent.digest.is_some()
                    && envelope.parent_digests.is_none()
                    && is_stalled(now, block)
                {
                    queries.insert(parent);
                }
                if visited.visit_block(source, block) {
                    stack.push(block);
                }
            }
        }
        queries.ordered.into_iter().take(max_queries).collect()
    }

    /// Records that `query` is needed, and returns whether to send it to the source now.
    fn open_request(
        &mut self,
        now: Duration,
        view: &View,
        Source { peer, fanout }: Source,
        query: BlockQuery,
        previous: Option<&Request>,
    ) -> bool {
        let request = self.requests.entry(query).or_insert_with(|| {
            let (sent_at, timeout) = (now, Duration::ZERO);
            previous.cloned().unwrap_or(Request { peer, sent_at, timeout, unanswered: Vec::new() })
        });
        request.unanswered.retain(|&id| self.tracker.is_unanswered(id));
        let asked_peers = request.unanswered.iter().map(|id| id.peer);
        if asked_peers.clone().any(|asked| asked == peer) {
            return false;
        }
        if request.is_expired(now, self.link_delay) {
            (request.peer, request.sent_at) = (peer, now);
            request.timeout = MAX_REQUEST_TIMEOUT.min(request.timeout + REQUEST_TIMEOUT);
        } else if peer == request.peer {
            // A delivery suggests that the response was cut short by its size limit. The timeout
            // keeps running, or a faulty peer could keep the query by delivering other blocks.
            if !self.has_delivered[peer.to_usize()] {
                return false;
            }
        } else {
            let committee = view.epoch.committee();
            let hedged_peers = asked_peers.filter(|&asked| asked != request.peer);
            let stake = hedged_peers.clone().map(|hedged| committee.get_stake(hedged)).sum();
            if hedged_peers.count() + 1 >= fanout || committee.exceeds_one_third(stake) {
                return false;
            }
        }
        request.unanswered.push(self.tracker.get_next_id(peer));
        true
    }
}

impl Request {
    fn is_expired(&self, now: Duration, link_delay: Duration) -> bool {
        // A query that has never been sent has no timeout.
        self.timeout.is_zero() || now >= self.sent_at + self.timeout + link_delay
    }
}

/// Only the parents of a broadcast block are likely to be in transit.
fn get_fetch_time(WaitingBlock { received, blocker, .. }: &WaitingBlock) -> Duration {
    let is_immediate = received.is_fetched || *blocker == Some(Blocker::UnknownDigests);
    received.received_at + if is_immediate { Duration::ZERO } else { FETCH_DELAY }
}

fn is_stalled(now: Duration, block: &WaitingBlock) -> bool {
    now >= block.received.received_at + ESCALATION_DELAY
}
