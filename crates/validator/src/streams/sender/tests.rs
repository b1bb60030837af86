//! The author's rules, against witnesses that the tests play.

use proofledger_types::api::ItemResult;
use proofledger_types::*;

use super::*;
use crate::mempool::fixture::*;
use crate::streams::{EvaluatedFragment, EvaluatorLoad};

const TICK_INTERVAL: Duration = Duration::from_millis(20);
const ROUND_DURATION: Duration = Duration::from_millis(100);

struct Network {
    author: Author,
    sender: Sender,
    commit_limit: Round,
    round_duration: Duration,
    evaluator_load: EvaluatorLoad,
    /// The fragments that each witness has received on its connection.
    received: [Vec<Arc<Fragment>>; 4],
}

impl Network {
    /// Returns an author to which every witness has granted an unlimited window.
    fn start() -> Self {
        let author = Author::start();
        let sender = Sender::new(author.epoch.clone(), OWN_INDEX, Batching::default());
        let mut network = Self {
            author,
            sender,
            commit_limit: Round::MAX,
            round_duration: ROUND_DURATION,
            evaluator_load: EvaluatorLoad::default(),
            received: Default::default(),
        };
        (0..4).for_each(|witness| network.connect_witness(witness, u64::MAX));
        network
    }

    fn connect_witness(&mut self, witness: u16, limit_offset: u64) {
        self.sender.set_connected(ValidatorIndex(witness), true);
        self.received[usize::from(witness)].clear();
        self.send_acknowledgement(
            witness,
            StreamAcknowledgement { limit_offset, ..Default::default() },
        );
    }

    fn send_acknowledgement(&mut self, witness: u16, acknowledgement: StreamAcknowledgement) {
        let Author { now, mempool, .. } = &mut self.author;
        self.sender.handle_acknowledgement(*now, ValidatorIndex(witness), acknowledgement, mempool);
    }

    fn count_received_bytes(&self, witness: usize) -> u64 {
        self.received[witness].iter().map(|fragment| fragment.count_bytes() as u64).sum()
    }

    /// Returns the fragments that the tick sends to witness 1.
    fn run_tick(&mut self) -> Vec<Arc<Fragment>> {
        self.author.now += TICK_INTERVAL;
        let (now, round, commit_limit) =
            (self.author.now, self.author.own_round, self.commit_limit);
        let progress =
            Progress { own_round: round, highest_round: round, leader_round: round, commit_limit };
        let (interval, round_duration) = (TICK_INTERVAL, self.round_duration);
        let tick = Tick { now, interval, round_duration, progress, has_block: false };
        let received_count = self.received[1].len();
        self.sender.handle_tick(tick, &mut self.author.mempool);
        for witness in self.sender.list_witnesses() {
            for message in self.sender.take_messages(now, witness) {
                if let StreamMessage::Fragment { offset, fragment, .. } = message {
                    assert_eq!(offset, self.count_received_bytes(witness.to_usize()));
                    self.received[witness.to_usize()].push(fragment);
                }
            }
        }
        self.received[1][received_count..].to_vec()
    }

    /// Submits a proof for the slot at `index`, and returns its ticket and its fragment.
    fn send_proof(&mut self, index: u32) -> (usize, Arc<Fragment>) {
        (self.author.submit_proofs(0, [index]), self.run_tick().remove(0))
    }

    /// Acknowledges what `witness` has received, with promises that the key of `signer` signs.
    fn promise_as(&mut self, witness: u16, signer: u16) {
        let (identity, key) =
            (self.author.epoch.identity(), derive_keys(ValidatorIndex(signer)).signing_key);
        let sign = |fragment: &Arc<Fragment>| {
            (fragment.digest(), identity.sign_promise(&key, &fragment.digest()))
        };
        let promises = self.received[usize::from(witness)].iter().map(sign).collect();
        let synced_offset = self.count_received_bytes(witness.into());
        self.send_acknowledgement(
            witness,
            StreamAcknowledgement { synced_offset, promises, ..Default::default() },
        );
    }

    fn promise_all(&mut self, witnesses: impl IntoIterator<Item = u16>) {
        witnesses.into_iter().for_each(|witness| self.promise_as(witness, witness));
    }

    fn take_list(&mut self, block_round: u64) -> Vec<FragmentRef> {
        self.sender.take_listable(Round(block_round))
    }

    /// Evaluates commits up to `leader_round`. The last one orders `fragments`.
    fn evaluate_commit(&mut self, leader_round: u64, fragments: &[Arc<Fragment>]) {
        self.author.advance_to(Round(leader_round - 1));
        self.author.execute_commit(fragments);
        let to_evaluated = |fragment| EvaluatedFragment { fragment, is_ignored: false };
        let evaluated = EvaluatedPayload {
            leader_round: Round(leader_round),
            fragments: fragments.iter().cloned().map(to_evaluated).collect(),
            load: self.evaluator_load,
            ..EvaluatedPayload::default()
        };
        self.sender.handle_evaluated(&evaluated, &mut self.author.mempool);
    }

    fn is_certified(&mut self, ticket: usize) -> bool {
        matches!(self.author.get_outcome(ticket), Some(BatchOutcome::Certified { .. }))
    }

    /// Returns the verified receipt of a request with one batch.
    fn get_receipt(&mut self, request_index: usize, ticket: usize) -> CertifiedReceipt {
        let outcomes = [self.author.get_outcome(ticket).unwrap()];
        let receipt =
            self.author.requests[request_index].build_certified_receipts(&outcomes).remove(0);
        receipt.verify_promises(&self.author.epoch).unwrap();
        receipt
    }
}

#[test]
fn quorum_of_promises_gives_a_receipt_that_shows_each_submission() {
    let mut network = Network::start();
    network.author.submit_proofs(2, [0]);
    let bodies = vec![
        network.author.build_padded_proof(0, 0, 9),
        build_deposit(7),
        network.author.build_proofs(1, [0, 1]),
    ];
    let tickets = network.author.submit_request(bodies.clone(), false);
    network.run_tick();
    network.promise_all([3, 3, 0]);
    assert!(!network.is_certified(tickets[0]));
    network.promise_all([1]);

    let author = &mut network.author;
    let outcomes = Vec::from_iter(tickets.iter().flat_map(|&ticket| author.get_outcome(ticket)));
    let pending = author.requests.pop().unwrap();
    let [receipt] = &pending.build_certified_receipts(&outcomes)[..] else {
        panic!("one fragment")
    };
    receipt.verify_promises(&author.epoch).unwrap();
    assert_eq!((receipt.header.round, receipt.header.due_round), (Round(1), Round(65)));
    assert_eq!(
        Vec::from_iter(receipt.submission_paths.iter().map(|path| path.request_index)),
        [0, 2]
    );
    for path in &receipt.submission_paths {
        let submission = author.sign_body(bodies[path.request_index as usize].clone());
        assert!(receipt.contains_submission(path, &submission.into()));
    }
    let results = author.admission.finish_request(pending, &outcomes).results;
    let are_receipted =
        Vec::from_iter(results.iter().map(|&result| result == ItemResult::Receipted));
    assert_eq!(are_receipted, [true, false, false, true, true]);
}

#[test]
fn invalid_promise_neither_counts_nor_spoils_the_receipt() {
    let mut network = Network::start();
    for index in 0..2 {
        let (ticket, _) = network.send_proof(index);
        network.promise_as(2, 3);
        network.promise_all([0, 1, 2]);
        assert!(!network.is_certified(ticket));
        network.promise_all([3]);
        assert_eq!(network.get_receipt(index as usize, ticket).signers, Bitmap(vec![0b1011]));
    }
    assert_eq!(network.sender.offenders, Bitmap(vec![0b0100]));
    let (ticket, _) = network.send_proof(2);
    network.promise_all([0, 1, 2]);
    assert_eq!(network.get_receipt(2, ticket).signers, Bitmap(vec![0b0111]));
}

#[test]
fn due_round_stays_within_the_deadline_and_the_commit_limit() {
    let deadline = PERIOD_DEADLINE.0;
    for (round, commit_limit, expected) in [
        (deadline - 65, u64::MAX, deadline - 1),
        (deadline - 48, u64::MAX, deadline),
        (deadline - 47, u64::MAX, 0),
        (100, 148, 148),
        (100, 147, 0),
    ] {
        let mut network = Network::start();
        (network.author.own_round, network.commit_limit) = (Round(round - 1), Round(commit_limit));
        let (ticket, fragment) = network.send_proof(0);
        assert_eq!((fragment.round, fragment.due_round), (Round(round), Round(expected)));
        network.promise_all(0..4);
        assert_eq!(network.is_certified(ticket), expected > 0);
    }
}

#[test]
fn response_is_promised_within_its_published_deadline_if_that_leaves_time() {
    let mut network = Network::start();
    network.author.open_challenges(0..1);
    let published = network.author.get_challenge(0).terms.earliest_deadline_round;
    for (round, expected) in [(published - 50, published), (published - 40, published + 8)] {
        let mut network = Network::start();
        network.author.open_challenges(0..1);
        network.author.advance_to(round - 1);
        network.author.submit_body(network.author.build_response(0));
        assert_eq!(network.run_tick()[0].due_round, expected);
    }
}

#[test]
fn item_that_no_promise_covers_is_answered_at_the_commit() {
    let mut network = Network::start();
    network.author.open_challenges(0..1);
    let response = network.author.submit_body(network.author.build_response(0));
    let challenge = network.author.submit_body(build_challenge(1, 0, Round(200)));
    network.author.own_round = network.author.get_challenge(0).terms.earliest_deadline_round - 20;
    let (proof, fragment) = network.send_proof(1);
    network.promise_all(0..4);
    assert!(network.is_certified(proof));
    assert_eq!(
        [response, challenge].map(|ticket| network.author.get_outcome(ticket)),
        [None, None]
    );
    network.evaluate_commit(fragment.round.0 + 3, &[fragment]);
    for ticket in [response, challenge] {
        assert_eq!(network.author.get_outcome(ticket), Some(BatchOutcome::Uncertified));
    }
    assert_eq!(network.author.mempool.get_clearing_limit(), Round::MAX);
}

#[test]
fn request_that_waits_for_the_commit_does_not_deprive_its_copy_of_a_receipt() {
    let mut network = Network::start();
    network.author.waits_for_commit = true;
    let waiting = network.author.submit_proofs(0, [0]);
    network.run_tick();
    network.author.waits_for_commit = false;
    let copy = network.author.submit_proofs(0, [0]);
    network.promise_all(0..3);
    network.get_receipt(1, copy);
    assert_eq!(network.author.get_outcome(waiting), None);
}

#[test]
fn delayed_evidence_has_a_fragment_of_its_own() {
    let mut network = Network::start();
    network.author.submit_proofs(0, [0]);
    network.author.now += Duration::from_millis(280);
    network.author.submit_request(vec![network.author.build_proofs(1, [0])], true);
    network.author.submit_request(vec![build_challenge(0, 0, Round(99))], true);
    network.author.submit_proofs(2, [0]);
    let describe = |fragment: Arc<Fragment>| (fragment.is_delayed, fragment.submissions.len());
    assert_eq!(
        Vec::from_iter(network.run_tick().into_iter().map(describe)),
        [(false, 2), (true, 2)]
    );
}

#[test]
fn fragment_is_as_large_as_the_window_of_a_quorum_and_a_slow_witness_delays_nobody() {
    let send_first_fragment = |limit: usize| {
        let mut network = Network::start();
        network.connect_witness(2, limit as u64);
        network.connect_witness(3, 1);
        (0..100).for_each(|index| _ = network.author.submit_proofs(0, [index]));
        let byte_count = network.run_tick()[0].count_bytes();
        (network, byte_count)
    };
    let (_, byte_count) = send_first_fragment(5000);
    assert!((4800..=5000).contains(&byte_count));
    // This window keeps room for an empty fragment and one more byte.
    let epoch = FragmentEpoch::new(&Network::start().author.epoch);
    let empty_bytes = FragmentBody { epoch, ..Default::default() }.count_bytes();
    let (mut network, same_count) = send_first_fragment(byte_count + empty_bytes + 1);
    assert_eq!(same_count, byte_count);
    // The next fragment does not fit in the rest of the window, so no quorum is sent everything.
    assert_eq!([(); 2].map(|()| network.run_tick().len()), [1, 0]);
    network.connect_witness(2, u64::MAX);
    assert_eq!([(); 2].map(|()| network.run_tick().len()), [1, 0]);
    assert_eq!(network.received.each_ref().map(Vec::len), [3, 3, 3, 0]);
}

/// Evaluates one own fragment with each of `loads`, and returns the bytes that the author then sends out of a
/// backlog of over 20,000.
fn count_bytes_after_evaluations(loads: &[EvaluatorLoad]) -> usize {
    let mut network = Network::start();
    for (index, &load) in (0..).zip(loads) {
        let (_, fragment) = network.send_proof(index);
        network.evaluator_load = load;
        network.evaluate_commit(3 + u64::from(index), &[fragment]);
    }
    (10..210).for_each(|index| _ = network.author.submit_proofs(0, [index]));
    (0..3).flat_map(|_| network.run_tick()).map(|fragment| fragment.count_bytes()).sum()
}

#[test]
fn late_evaluator_limits_the_unevaluated_bytes_to_no_less_than_half_of_an_equal_share() {
    let late = EvaluatorLoad { delay: Duration::from_secs(3), backlog_bytes: 0 };
    let flooded = EvaluatorLoad { backlog_bytes: 80_000, ..late };
    let timely = EvaluatorLoad { delay: Duration::from_millis(500), backlog_bytes: 80_000 };
    assert!((2000..2500).contains(&count_bytes_after_evaluations(&[late])));
    assert!((9800..10_500).contains(&count_bytes_after_evaluations(&[flooded])));
    assert!(count_bytes_after_evaluations(&[timely]) > 20_000);
    assert!(count_bytes_after_evaluations(&[late, timely]) > 20_000);
}

#[test]
fn new_connection_gets_the_fragments_that_are_not_ordered() {
    let mut network = Network::start();
    let [(_, ordered), (_, unordered)] = [0, 1].map(|index| network.send_proof(index));
    network.evaluate_commit(3, &[ordered]);
    network.connect_witness(1, u64::MAX);
    assert_eq!(
        Vec::from_iter(network.run_tick().iter().map(|sent| sent.digest())),
        [unordered.digest()]
    );
}

#[test]
fn idle_author_lists_at_once_and_a_busy_one_after_a_quorum_has_synced() {
    let mut network = Network::start();
    let (_, fragment) = network.send_proof(0);
    assert_eq!(
        [0, 1, 2].map(|round| network.take_list(round)),
        [vec![], vec![fragment.reference()], vec![]]
    );

    (1..9).for_each(|index| _ = network.author.submit_proofs(0, index * 3000..(index + 1) * 3000));
    let fragment = network.run_tick().remove(0);
    assert!(network.author.mempool.queue_delay() >= QueueDelay::BUSY);
    network.run_tick();
    network.promise_all([0, 1]);
    assert_eq!(network.take_list(1), []);
    network.promise_all([2]);
    assert_eq!(network.take_list(1), [fragment.reference()]);
}

#[test]
fn author_without_blocks_opens_larger_fragments_and_stops_at_two_lists() {
    let mut network = Network::start();
    let count_opened = |index| {
        network.author.submit_proofs(0, [index]);
        network.run_tick().len()
    };
    let counts = Vec::from_iter((0..400).map(count_opened));
    assert_eq!(counts.iter().sum::<usize>(), 2 * MAX_LISTED_FRAGMENTS);
    assert_eq!(counts[..20], [1; 20]);
    assert!(counts[..250].windows(11).all(|ticks| ticks.contains(&1)), "{counts:?}");
    assert_eq!(network.take_list(1).len(), MAX_LISTED_FRAGMENTS);
    assert!(!network.run_tick().is_empty());
}

#[test]
fn tick_opens_as_many_fragments_as_the_windows_hold() {
    let mut network = Network::start();
    let max_bytes = network.author.epoch.limits().get_max_fragment_bytes();
    let mut tick_bytes = Vec::new();
    for (provider, first) in (0..3).flat_map(|id| (0..8).map(move |index| (id, 3000 * index))) {
        network.author.submit_proofs(provider, first..first + 3000);
    }
    for _ in 0..6 {
        tick_bytes.push(network.run_tick().iter().map(|each| each.count_bytes()).sum::<usize>());
        let now = network.author.now;
        (0..4).for_each(|witness| network.sender.handle_pong(now, ValidatorIndex(witness)));
        network.promise_all(0..4);
    }
    assert!(tick_bytes.iter().any(|&byte_count| byte_count > max_bytes), "{tick_bytes:?}");
}

#[test]
fn unordered_fragment_stalls_the_author_and_is_retried_alone_without_a_promise() {
    let mut network = Network::start();
    let (ticket, first) = network.send_proof(0);
    network.promise_all(0..4);
    assert!(network.is_certified(ticket));
    network.author.requests.clear();
    assert_eq!(network.take_list(2), [first.reference()]);
    network.evaluate_commit(17, &[]);
    assert!(!network.sender.is_stalled());
    network.evaluate_commit(18, &[]);
    assert!(network.sender.is_stalled());
    network.evaluate_commit(34, &[]);
    network.author.submit_proofs(0, [1]);
    assert!(network.run_tick().is_empty());

    network.evaluate_commit(35, &[]);
    let [fresh, retry] = &network.run_tick()[..] else { panic!("two fragments") };
    assert_eq!((fresh.due_round, retry.round, retry.due_round), (Round(100), Round(36), Round(0)));
    assert_eq!(retry.submissions, first.submissions);
    network.run_tick();
    assert_eq!(network.take_list(36), [fresh.reference()], "a retry waits for a quorum's sync");
}

#[test]
fn stalled_fragment_is_listed_once_more_apart_from_new_ones() {
    let mut network = Network::start();
    let (_, first) = network.send_proof(0);
    network.promise_all(0..4);
    assert_eq!(network.take_list(2), [first.reference()]);
    network.evaluate_commit(17, &[]);
    assert_eq!(network.take_list(19), []);
    let (_, second) = network.send_proof(1);
    network.promise_all(0..4);
    network.evaluate_commit(18, &[]);
    let lists = [20, 21, 22].map(|block_round| network.take_list(block_round));
    assert_eq!(lists, [vec![second.reference()], vec![first.reference()], vec![]]);
    assert!(network.sender.is_stalled());
    network.evaluate_commit(23, &[first]);
    assert!(!network.sender.is_stalled());
}

#[test]
fn stalled_lists_are_repeated_apart_from_each_other() {
    let mut network = Network::start();
    let lists = [0, 1].map(|index| {
        network.send_proof(index);
        network.take_list(2 + u64::from(index))
    });
    network.evaluate_commit(20, &[]);
    assert_eq!([21, 22].map(|block_round| network.take_list(block_round)), lists);
}

#[test]
fn retries_lead_by_more_and_more_rounds() {
    assert_retries_lead(Network::start());
}

#[test]
fn tiny_leader_timeout_does_not_lengthen_the_lead_of_a_retry() {
    assert_retries_lead(Network { round_duration: Duration::from_millis(1), ..Network::start() });
}

fn assert_retries_lead(mut network: Network) {
    let (_, mut fragment) = network.send_proof(0);
    let lead_rounds = [(); 9].map(|()| {
        network.author.own_round = fragment.round + 31;
        assert!(network.run_tick().is_empty());
        network.author.own_round += 1;
        fragment = network.run_tick().remove(0);
        fragment.round - network.author.own_round - 1
    });
    assert_eq!(lead_rounds, [0, 30, 60, 120, 240, 480, 960, 1000, 1000]);
    assert!(count_lead_rounds(u32::MAX, Duration::ZERO) < MAX_FRAGMENT_ROUNDS_AHEAD);
}

/// Witnesses that acknowledge at once get the fragment listed while the others still lack it.
#[test]
fn false_acknowledgements_do_not_keep_a_slow_upload_from_being_ordered() {
    const UPLOAD_ROUNDS: u64 = 100;
    let mut network = Network::start();
    let (ticket, mut fragment) = network.send_proof(0);
    let mut sent_round = Round(0);
    while sent_round + UPLOAD_ROUNDS > fragment.round + 32 {
        network.promise_all([0, 3]);
        network.evaluate_commit(fragment.round.0 + 65, &[]);
        (sent_round, fragment) = (network.author.own_round, network.run_tick().remove(0));
    }
    assert_eq!(network.take_list(fragment.round.0), []);
    network.promise_all([0, 1, 3]);
    assert_eq!(network.take_list(fragment.round.0), [fragment.reference()]);
    network.evaluate_commit(fragment.round.0 + 3, &[fragment]);
    assert_eq!(network.author.get_outcome(ticket), Some(BatchOutcome::Uncertified));
}

#[test]
fn evidence_that_is_forwarded_twice_in_a_round_leaves_with_one_fragment() {
    let mut network = Network::start();
    let submission = network.author.sign_body(network.author.build_proofs(0, [0]));
    let submissions = vec![encode(&OrderedSubmission::from(submission)).into()];
    let promised = Fragment::new(FragmentBody { submissions, ..Default::default() });
    for _ in 0..2 {
        let Author { admission, mempool, now, own_round, .. } = &mut network.author;
        mempool.add_forwarded(*now, *own_round, admission.find_pending(&promised).batches);
        network.run_tick();
    }
    let fragments = network.received[1].clone();
    assert_eq!(Vec::from_iter(fragments.iter().map(|fragment| fragment.due_round)), [Round(0)]);
    network.evaluate_commit(3, &fragments);
    assert_eq!(network.author.mempool.get_clearing_limit(), Round::MAX);
}
