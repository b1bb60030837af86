//! Assembling and fetching, against peers that answer, refuse, forge or stay silent.

use std::collections::{BTreeSet, HashMap};

use proofledger_types::encode;

use super::*;
use crate::streams::fixtures::*;
use crate::streams::order::OrderedList;
use crate::{CatchUpRequest, EpochTag, PeerMessage};

const LARGE_BYTES: usize = 500 << 10;

type Request = (ValidatorIndex, FragmentRequest);

/// Validator 0, by default of 7, connected to all others.
struct Harness {
    epoch: Arc<Epoch>,
    assembler: Assembler,
    now: Duration,
    /// What the witness holds.
    held: HashMap<Digest, Arc<Fragment>>,
    /// What an honest peer has.
    ordered: HashMap<Digest, Arc<Fragment>>,
    commit_count: u64,
}

impl Harness {
    fn new() -> Self {
        Self::with_stakes(&[1; 7])
    }

    fn with_stakes(stakes: &[u64]) -> Self {
        let epoch = build_epoch(stakes);
        let mut assembler = Assembler::new(epoch.clone(), ValidatorIndex(0));
        let peers = epoch.committee().iter_validators().skip(1);
        peers.for_each(|peer| assembler.set_connected(peer, true));
        let (now, held, ordered, commit_count) = Default::default();
        Self { epoch, assembler, now, held, ordered, commit_count }
    }

    /// Adds a commit that orders one list for each entry: its fragments and its voters.
    fn push_lists(&mut self, lists: &[(&[Arc<Fragment>], Bitmap)]) {
        let lists = lists.iter().map(|(fragments, voters)| {
            self.ordered.extend(fragments.iter().map(|entry| (entry.digest(), entry.clone())));
            let fragments = fragments.iter().map(|fragment| fragment.reference()).collect();
            OrderedList { fragments, voters: voters.clone() }
        });
        let payload = OrderedPayload { lists: lists.collect(), ..OrderedPayload::default() };
        self.commit_count += 1;
        let commit =
            build_commit(self.commit_count, vec![build_block(&self.epoch, (1, 0), &[], &[])]);
        let source = CommitSource::from_closed_round(Default::default());
        self.assembler
            .push_commit(commit, source, &payload, |digest| self.held.get(digest).cloned());
    }

    /// Adds a commit with one new fragment, for which validators 2 to 6 voted.
    fn push_fragment(&mut self, byte_count: usize) -> Arc<Fragment> {
        let fragment = build_fragment(self.commit_count, byte_count);
        self.push_lists(&[(std::slice::from_ref(&fragment), build_bitmap(2..7))]);
        fragment
    }

    fn plan_requests(&mut self) -> Vec<Request> {
        let find_fragment = |digest: &Digest| self.held.get(digest).cloned();
        self.assembler.plan_requests(self.now, Duration::ZERO, 0, find_fragment)
    }

    #[track_caller]
    fn plan_one_request(&mut self) -> Request {
        let mut requests = self.plan_requests();
        assert_eq!(requests.len(), 1);
        requests.remove(0)
    }

    fn send_response(&mut self, (peer, request): &Request, fragments: Vec<Arc<Fragment>>) {
        let response = FragmentResponse { request_id: request.id, fragments };
        self.assembler.handle_response(self.now, *peer, response);
    }

    fn answer_honestly(&mut self, request: &Request) {
        let find_fragment = |digest: &Digest| self.ordered.get(digest).cloned();
        let response = request.1.build_response(self.epoch.limits(), find_fragment);
        self.send_response(request, response.fragments);
    }

    /// Returns the digests of each commit that has become complete.
    fn take_complete(&mut self) -> Vec<Vec<Digest>> {
        let poll = || self.assembler.poll_complete(|digest| self.held.get(digest).cloned());
        let get_digests = |complete: CompleteCommit| {
            complete.fragments.iter().map(|fragment| fragment.digest()).collect()
        };
        std::iter::from_fn(poll).map(get_digests).collect()
    }
}

#[test]
fn commits_complete_in_order_from_held_fetched_and_late_fragments() {
    let mut harness = Harness::new();
    let fragments = [10, 11, 12].map(|label| build_fragment(label, 5));
    harness.held.insert(fragments[1].digest(), fragments[1].clone());
    harness.push_lists(&[(&fragments, build_bitmap(2..7))]);
    harness.push_lists(&[]);
    harness.held.insert(fragments[2].digest(), fragments[2].clone());
    assert!(harness.take_complete().is_empty());

    let request = harness.plan_one_request();
    assert_eq!(request.1.fragments, [fragments[0].reference()]);
    harness.answer_honestly(&request);
    let digests = fragments.map(|fragment| fragment.digest());
    assert_eq!(harness.take_complete(), [&digests[..], &[]]);
}

#[test]
fn first_request_goes_to_a_voter_of_every_fragment_in_it() {
    let mut peers = BTreeSet::new();
    for milliseconds in 0..50 {
        let mut harness = Harness::new();
        harness.now = Duration::from_millis(milliseconds);
        let [first, second, third] = [1, 2, 3].map(|label| [build_fragment(label, 5)]);
        harness.push_lists(&[
            (&first, build_bitmap(2..7)),
            (&second, build_bitmap([0, 1, 4, 5, 6])),
            (&third, build_bitmap(0..5)),
        ]);
        let requests = harness.plan_requests();
        assert!(requests.iter().map(|(_, request)| request.fragments.len()).eq([2, 1]));
        peers.insert(requests[0].0.0);
    }
    assert_eq!(peers, BTreeSet::from([4, 5, 6]));
}

#[test]
fn third_of_the_stake_is_asked_after_the_timeout_and_a_late_answer_still_counts() {
    let mut harness = Harness::new();
    harness.push_fragment(5);
    let first = harness.plan_one_request();
    assert_eq!(harness.assembler.next_timeout(), Some(BASE_TIMEOUT));
    harness.now = BASE_TIMEOUT - Duration::from_millis(1);
    assert!(harness.plan_requests().is_empty());
    harness.now = BASE_TIMEOUT;
    let peers = BTreeSet::from_iter(harness.plan_requests().into_iter().map(|(peer, _)| peer));
    assert!(!peers.contains(&first.0));
    assert_eq!(peers.range(ValidatorIndex(2)..).count(), 3, "three of {peers:?} must be voters");
    harness.answer_honestly(&first);
    assert_eq!(harness.take_complete().len(), 1);
}

#[test]
fn refusal_forgery_and_disconnection_cause_a_request_to_another_peer_at_once() {
    let mut harness = Harness::new();
    let fragment = harness.push_fragment(5);
    let mut peers = BTreeSet::new();
    for fragments in [Some(vec![]), Some(vec![build_fragment(99, 5)]), None] {
        let request = harness.plan_one_request();
        assert!(peers.insert(request.0));
        match fragments {
            Some(fragments) => harness.send_response(&request, fragments),
            None => harness.assembler.set_connected(request.0, false),
        }
        assert!(harness.take_complete().is_empty());
    }
    let request = harness.plan_one_request();
    harness.answer_honestly(&request);
    assert_eq!(harness.take_complete(), [[fragment.digest()]]);
}

#[test]
fn unrequested_answer_is_ignored() {
    let mut harness = Harness::new();
    let fragment = harness.push_fragment(5);
    let (_, request) = harness.plan_one_request();
    harness.send_response(&(ValidatorIndex(1), request), vec![fragment]);
    assert!(harness.take_complete().is_empty());
}

#[test]
fn oldest_commit_is_requested_again_after_every_peer_has_dropped_its_request() {
    let mut harness = Harness::new();
    harness.push_fragment(5);
    let mut peers = BTreeSet::new();
    while peers.len() < 6 {
        for (peer, _) in harness.plan_requests() {
            assert!(peers.insert(peer), "a silent peer was asked twice");
        }
        harness.now = harness.assembler.next_timeout().unwrap();
    }
    let request = harness.plan_one_request();
    harness.answer_honestly(&request);
    assert_eq!(harness.take_complete().len(), 1);
}

#[test]
fn fetched_bytes_are_limited_while_the_oldest_commit_is_incomplete() {
    let mut harness = Harness::new();
    (0..200).for_each(|_| _ = harness.push_fragment(LARGE_BYTES));
    let mut fetched_bytes = 0;
    while let requests @ [_, ..] = &harness.plan_requests()[..] {
        for request in requests.iter().filter(|(_, request)| request.commit > 1) {
            harness.answer_honestly(request);
            fetched_bytes += LARGE_BYTES;
        }
    }
    assert!(fetched_bytes.abs_diff(harness.epoch.limits().catch_up_backlog_bytes) <= LARGE_BYTES);
}

/// Each commit needs a request of its own, so their number in flight limits the commits per round trip.
#[test]
fn small_requests_fill_half_of_each_request_queue() {
    let mut harness = Harness::new();
    (0..10_000).for_each(|_| drop(harness.push_fragment(5)));
    let mut queued_bytes = HashMap::<_, usize>::new();
    for (peer, request) in harness.plan_requests() {
        let message = PeerMessage::CatchUpRequest(CatchUpRequest::Fragments(request));
        let envelope = message.into_envelope(EpochTag::default());
        *queued_bytes.entry(peer).or_default() += encode(&envelope).len() + size_of_val(&envelope);
    }
    let limit = harness.epoch.limits().peer_request_bytes / 2;
    let is_filled = |byte_count: &usize| (limit * 3 / 4..=limit).contains(byte_count);
    assert!(queued_bytes.len() == 6 && queued_bytes.values().all(is_filled), "{queued_bytes:?}");
}

#[test]
fn snapshot_drops_the_commits_that_it_covers() {
    let mut harness = Harness::new();
    let fragments = [5, 5].map(|byte_count| harness.push_fragment(byte_count));
    let requests = harness.plan_requests();
    harness.assembler.discard_through(CommitIndex(1));
    requests.iter().for_each(|request| harness.answer_honestly(request));
    assert_eq!(harness.take_complete(), [[fragments[1].digest()]]);
}

/// Fetches `commit_count` large fragments through one downlink with a round trip of 100 ms. Returns
/// the share of the link's time that carried a needed fragment.
fn measure_goodput(commit_count: usize, bytes_per_second: f64, silent_peers: &[u16]) -> f64 {
    let mut harness = Harness::new();
    (0..commit_count).for_each(|_| _ = harness.push_fragment(LARGE_BYTES));
    let transfer_time = Duration::from_secs_f64(LARGE_BYTES as f64 / bytes_per_second);
    let (mut answers, mut link_free_at) = (VecDeque::new(), Duration::ZERO);
    while harness.assembler.get_first_index().is_some() {
        for request in harness.plan_requests() {
            if !silent_peers.contains(&request.0.0) {
                link_free_at =
                    link_free_at.max(harness.now + Duration::from_millis(100)) + transfer_time;
                answers.push_back((link_free_at, request));
            }
        }
        harness.now += Duration::from_millis(1);
        while let Some((_, request)) = answers.pop_front_if(|(time, _)| *time <= harness.now) {
            harness.answer_honestly(&request);
        }
        harness.take_complete();
    }
    (transfer_time * commit_count as u32).div_duration_f64(harness.now)
}

#[test]
fn fetching_fills_a_downlink_without_flooding_it_with_copies() {
    for (commit_count, megabits, silent_peers) in
        [(1000, 1000, &[][..]), (1000, 1000, &[2, 3]), (200, 100, &[]), (100, 10, &[])]
    {
        let goodput = measure_goodput(commit_count, f64::from(megabits) * 125e3, silent_peers);
        assert!(goodput > 0.7, "goodput is {goodput:.2} on {megabits} Mbit/s");
    }
}

/// Ten keys with 30% of stake hold each request until just before its timeout, and then refuse it.
/// Returns how long the fetch of 320 large fragments takes if an honest answer takes 5 ms.
fn measure_fetch_beside_refusing_keys(start: Duration) -> Duration {
    const HONEST_COUNT: u16 = 3;
    let mut harness = Harness::with_stakes(&[[70; 3].as_slice(), &[9; 10]].concat());
    harness.now = start;
    let committee = harness.epoch.committee();
    let voters = StakeTally::from_validators(committee, committee.iter_validators().skip(1));
    let fragments = Vec::from_iter((0..320).map(|label| build_fragment(label, LARGE_BYTES)));
    harness.push_lists(&[(&fragments, voters.into_bitmap())]);
    let mut open_requests = Vec::new();
    while harness.take_complete().is_empty() {
        for request in harness.plan_requests() {
            let delay_ms = if request.0.0 < HONEST_COUNT { 5 } else { 290 };
            open_requests.push((harness.now + Duration::from_millis(delay_ms), request));
        }
        harness.now += Duration::from_millis(1);
        let now = harness.now;
        for (_, request) in open_requests.extract_if(.., |(due_at, _)| *due_at <= now) {
            match request.0.0 < HONEST_COUNT {
                true => harness.answer_honestly(&request),
                false => harness.send_response(&request, Vec::new()),
            }
        }
    }
    harness.now - start
}

#[test]
fn small_keys_that_refuse_late_delay_a_fetch_by_few_timeouts() {
    for start in (0..10).map(Duration::from_secs) {
        let duration = measure_fetch_beside_refusing_keys(start);
        assert!(duration < 4 * BASE_TIMEOUT, "the fetch from {start:?} took {duration:?}");
    }
}
