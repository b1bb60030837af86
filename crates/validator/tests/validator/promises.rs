//! Witnesses keep their promises, whatever an author does and across restarts. Four validators run,
//! and the tests act for two authors with little stake.

use std::sync::Arc;

use bytes::Bytes;
use proofledger_types::api::RecoveryWait;
use proofledger_types::*;
use proofledger_validator::*;

use crate::durable_cluster::*;

const WITNESSES: std::ops::Range<usize> = 0..4;
const AUTHOR: usize = 4;
const OTHER_AUTHOR: usize = 5;
const STAKES: [Stake; 6] = [Stake(1000), Stake(1000), Stake(1000), Stake(1000), Stake(1), Stake(1)];
const ROUND: Round = Round(36);
const DEADLINE: Round = Round(100);

fn start_cluster() -> Cluster {
    start_cluster_with_period(DEADLINE.0)
}

/// Both authors have enough stake for an equal share of the receive windows.
fn start_cluster_with_equal_windows() -> Cluster {
    start_custom_cluster(DEADLINE.0, &[1000, 1000, 1000, 1000, 200, 200].map(Stake))
}

fn start_cluster_with_period(period_rounds: u64) -> Cluster {
    start_custom_cluster(period_rounds, &STAKES)
}

fn start_custom_cluster(period_rounds: u64, stakes: &[Stake]) -> Cluster {
    let signatures = SignatureMode::Simulated;
    let parameters = Parameters { signatures, period_rounds, ..Parameters::default() };
    let mut cluster = Cluster::start(parameters, stakes, WITNESSES.end);
    WITNESSES.for_each(|witness| cluster.connect_authors(witness));
    cluster.run_until_round(ROUND - 1);
    cluster
}

fn build_body(submissions: Vec<Bytes>) -> FragmentBody {
    let author = to_validator(AUTHOR);
    FragmentBody {
        author: ValidatorIndex(author.0),
        round: ROUND,
        due_round: DEADLINE,
        submissions,
        ..Default::default()
    }
}

fn encode_ordered(submission: Submission) -> Bytes {
    encode(&OrderedSubmission::from(submission)).into()
}

fn forge_signature(encoding: &[u8]) -> Bytes {
    let mut bytes = encoding.to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    bytes.into()
}

fn is_fragment(packet: &Packet) -> bool {
    matches!(packet.message, PeerMessage::Stream(StreamMessage::Fragment { .. }))
}

impl Cluster {
    fn connect_authors(&mut self, witness: usize) {
        let now = self.now;
        for author in [AUTHOR, OTHER_AUTHOR] {
            self.get_validator(witness).sequencer.handle_connected(now, to_validator(author));
        }
    }

    fn encode_proof(&mut self) -> Bytes {
        encode_ordered(self.sign_valid_proof(0))
    }

    /// Returns the fragment with `body` in the cluster's epoch.
    fn build_fragment(&self, body: &FragmentBody) -> Fragment {
        let epoch = FragmentEpoch::new(self.chain.genesis_epoch());
        Fragment::new(FragmentBody { epoch, ..body.clone() })
    }

    /// Sends `body` to `witness`, and returns the acknowledgement.
    fn send_fragment(&mut self, witness: usize, body: &FragmentBody) -> StreamAcknowledgement {
        let (from, offset) = (body.author.to_usize(), self.now.as_micros() as u64 * 1000);
        let fragment = Arc::new(self.build_fragment(body));
        let message =
            PeerMessage::Stream(StreamMessage::Fragment { offset, promise_within_ms: 0, fragment });
        self.packets.push(Packet { epoch: EpochTag::default(), from, to: witness, message });
        let mut answer = None;
        self.run_until(|cluster| {
            answer = cluster.packets.iter().find_map(|packet| match &packet.message {
                PeerMessage::Stream(StreamMessage::Acknowledgement(answer))
                    if (packet.from, packet.to) == (witness, from)
                        && answer.synced_offset > offset =>
                {
                    Some(answer.clone())
                }
                _ => None,
            });
            answer.is_some()
        });
        answer.unwrap()
    }

    /// Returns whether `witness` gives a valid promise for `body`.
    fn request_promise(&mut self, witness: usize, body: &FragmentBody) -> bool {
        let promises = self.send_fragment(witness, body).promises;
        promises.into_iter().any(|(digest, signature)| {
            let promise = (to_validator(witness), signature);
            assert!(
                self.chain
                    .genesis_epoch()
                    .verify_promises(&digest, [(ValidatorIndex(promise.0.0), promise.1)])
            );
            digest == self.build_fragment(body).digest()
        })
    }

    /// Has the author list `body` in a block of the next round.
    fn list_fragment(&mut self, body: &FragmentBody) {
        let round = self.get_consensus(0).own_round() + 1;
        let parents = self.run_until_round(round);
        let fragments = vec![self.build_fragment(body).reference()];
        let header = encode(&StreamHeader { fragments, ..StreamHeader::default() });
        self.send_block(&self.sign_block(AUTHOR, round + 1, 0, &parents, &header), WITNESSES);
    }

    fn restart_witness(&mut self, witness: usize) {
        self.stop_validator(witness);
        self.start_validator(witness);
        self.connect_authors(witness);
    }

    fn get_stream_header(&self, index: usize) -> StreamHeader {
        let block = self
            .get_consensus(index)
            .get_latest_block(ValidatorIndex(to_validator(index).0))
            .unwrap();
        decode_stream_header(block, self.chain.genesis_epoch().config())
    }

    fn get_period(&mut self) -> Period {
        self.get_validator(1).evaluator.ledger().read().get_status().period
    }

    /// Runs until `round` while no fragment is delivered, so that nothing can be forwarded.
    fn run_without_fragments(&mut self, round: Round) {
        self.run_until(|cluster| {
            cluster.packets.retain(|packet| !is_fragment(packet));
            cluster.get_consensus(1).own_round() >= round
        });
    }

    /// Returns whether slot 0 is slashed for period 0, once that is final.
    fn is_slashed(&mut self) -> bool {
        self.run_until(|cluster| cluster.get_period() > 0);
        self.run_with_timeout(3, |_| false);
        self.get_validator(1).slashes.iter().any(|slash| slash.period == 0)
    }
}

#[test]
fn evidence_that_its_author_never_lists_is_forwarded_only_if_it_is_promised() {
    for due_round in [DEADLINE, Round(0)] {
        let mut cluster = start_cluster();
        let body = FragmentBody { due_round, ..build_body(vec![cluster.encode_proof()]) };
        assert_eq!(cluster.request_promise(0, &body), due_round > 0);
        assert_eq!(cluster.is_slashed(), due_round == 0);
    }
}

#[test]
fn due_round_outside_its_limits_gets_no_promise() {
    for (round, due_round, is_promised) in [
        (ROUND, ROUND + 35, false),
        (ROUND, ROUND + 36, true),
        (ROUND - 10, ROUND + 34, false),
        (ROUND - 10, ROUND + 54, true),
        (ROUND - 10, ROUND + 55, false),
        (ROUND + 3, DEADLINE, true),
        (ROUND + 5, DEADLINE, false),
        (Round::MAX, Round::MAX, false),
    ] {
        let mut cluster = start_cluster();
        let body = FragmentBody { round, due_round, ..build_body(vec![cluster.encode_proof()]) };
        assert_eq!(cluster.request_promise(0, &body), is_promised, "{round} to {due_round}");
    }
}

#[test]
fn due_round_after_the_earliest_end_of_the_epoch_gets_no_promise() {
    let (mut cluster, commit_limit) = (start_cluster_with_period(45), Round(90));
    assert_eq!(cluster.get_consensus(0).commit_limit(), commit_limit);
    for (due_round, is_promised) in [(commit_limit, true), (commit_limit + 1, false)] {
        let body = FragmentBody { due_round, ..build_body(Vec::new()) };
        assert_eq!(cluster.request_promise(0, &body), is_promised);
    }
}

/// The forwarded batch alone would hold back only `DEADLINE`.
#[test]
fn open_promise_holds_back_a_due_round_below_the_deadline() {
    let (mut cluster, due_round) = (start_cluster(), ROUND + 40);
    let body = FragmentBody { due_round, ..build_body(vec![cluster.encode_proof()]) };
    assert!([0, 2].into_iter().all(|witness| cluster.request_promise(witness, &body)));
    cluster.run_without_fragments(due_round + 10);
    assert_eq!(cluster.get_stream_header(0).cleared_round, due_round - 1);
}

/// The restarts precede the forwarding, follow it, and follow the expiry of the fragment.
#[test]
fn deadline_waits_for_a_promise_that_cannot_be_forwarded_even_after_a_restart() {
    for restart_round in [None, Some(ROUND + 3), Some(ROUND + 50), Some(ROUND + 80)] {
        let mut cluster = start_cluster();
        let body = build_body(vec![cluster.encode_proof()]);
        assert!([0, 2].into_iter().all(|witness| cluster.request_promise(witness, &body)));
        if let Some(round) = restart_round {
            cluster.run_without_fragments(round);
            [0, 2].into_iter().for_each(|witness| cluster.restart_witness(witness));
        }
        cluster.run_without_fragments(DEADLINE + 60);
        assert_eq!(cluster.get_stream_header(0).cleared_round, DEADLINE - 1);
        assert_eq!(cluster.get_period(), 0);
        // New connections stand for the end of the loss.
        [1, 3].into_iter().for_each(|witness| cluster.restart_witness(witness));
        assert!(!cluster.is_slashed(), "restart_round is {restart_round:?}");
    }
}

#[test]
fn evidence_of_an_ignored_fragment_is_forwarded_alone_even_after_a_restart() {
    for is_restarted in [false, true] {
        let mut cluster = start_cluster();
        let proof = cluster.encode_proof();
        let body = build_body(vec![forge_signature(&proof), proof]);
        assert!(WITNESSES.clone().all(|witness| cluster.request_promise(witness, &body)));
        cluster.list_fragment(&body);
        cluster.run_until(|cluster| {
            WITNESSES.clone().all(|index| cluster.get_validator(index).ignored_block_count == 1)
        });
        if is_restarted {
            // The evaluation of that commit is durable by then, and no witness has forwarded yet.
            cluster.run_until_round(ROUND + 13);
            WITNESSES.for_each(|witness| cluster.restart_witness(witness));
        }
        assert!(!cluster.is_slashed());
        // A restart may evaluate the author's fragment again.
        assert!(cluster.get_validator(1).ignored_block_count <= 1);
    }
}

#[test]
fn promise_without_pending_evidence_does_not_delay_the_deadline() {
    let mut cluster = start_cluster();
    let (provider, evidence) = (ProviderId(0), Evidence::Token(Digest::default()));
    let unknown = SubmissionBody::Response { provider, challenge: ChallengeId(77), evidence };
    let key = SEED.derive_provider_seed(provider).to_signing_key();
    let (unknown, proof) = (unknown.sign(&cluster.chain, &key), cluster.encode_proof());
    let nested = [&proof[..], &proof].concat().into();
    let body = build_body(vec![encode_ordered(unknown), nested, Bytes::new()]);
    assert!(WITNESSES.clone().all(|witness| cluster.request_promise(witness, &body)));
    cluster.run_until_round(DEADLINE + 6);
    assert_eq!(cluster.get_period(), 1);
    assert!(cluster.is_slashed());
}

/// The response names a challenge that closes before the forwarding, so it can never count for the
/// later challenge of the same opening. That one closes only if the promises end.
#[test]
fn promise_ends_when_the_challenge_of_its_response_closes() {
    let parameters = Parameters {
        signatures: SignatureMode::Simulated,
        min_round_interval_ms: 40,
        response_window_rounds: 60,
        ..Parameters::default()
    };
    let (provider, customer) = (ProviderId(0), CustomerId(0));
    let registry = SEED.build_registry(1, 1, [provider; 25]);
    let mut cluster = Cluster::start_with_registry(parameters, registry, &STAKES, WITNESSES.end);
    WITNESSES.for_each(|witness| cluster.connect_authors(witness));
    // The interval of slot 0 ends at round 50. Slot 20 delays the second announcement by 20 rounds.
    for (round, slots) in [(26, vec![SlotId(0)]), (42, vec![SlotId(0), SlotId(20)])] {
        cluster.run_until_round(Round(round));
        let (first_nonce, expiry_round) = (round, Round(100));
        let body = SubmissionBody::Challenges { customer, slots, first_nonce, expiry_round };
        let key = SEED.derive_customer_seed(customer).to_signing_key();
        cluster.submit_and_wait(0, body.sign(&cluster.chain, &key));
    }
    cluster.run_until_round(Round(100));
    let ledger = cluster.get_validator(0).evaluator.ledger().clone();
    let [first, last] = [0, 1].map(|id| ledger.read().get_challenge(ChallengeId(id)).unwrap());
    let round = first.deadline_round.unwrap() - 17;
    assert_eq!(first.terms.get_opening().last_challenge, last.terms.challenge);
    assert!(last.deadline_round >= Some(round + 36));

    let token = first.terms.to_statement(first.content, ProofScheme::Token).compute_token();
    let (challenge, evidence) = (first.terms.challenge, Evidence::Token(token));
    let key = SEED.derive_provider_seed(provider).to_signing_key();
    let response = SubmissionBody::Response { provider, challenge, evidence };
    let submissions = vec![encode_ordered(response.sign(&cluster.chain, &key))];
    let body = FragmentBody { round, due_round: round + 36, ..build_body(submissions) };
    cluster.run_until_round(round - 3);
    assert!([0, 2].into_iter().all(|witness| cluster.request_promise(witness, &body)));
    cluster.run_until_round(round + 100);
    assert_eq!(ledger.read().get_status().closed_challenge_count, 3);
}

#[test]
fn author_of_forged_submissions_is_suspended_in_proportion_to_their_size() {
    let mut cluster = start_cluster();
    let forged = forge_signature(&cluster.encode_proof());
    assert!(cluster.request_promise(0, &build_body(vec![forged; 50])));
    for (round, is_promised) in [(ROUND + 25, false), (ROUND + 50, true)] {
        cluster.run_until_round(round);
        let body = FragmentBody { round, due_round: round + 50, ..build_body(Vec::new()) };
        assert_eq!(cluster.request_promise(0, &body), is_promised);
        assert!(cluster.request_promise(
            0,
            &FragmentBody { author: ValidatorIndex(to_validator(OTHER_AUTHOR).0), ..body }
        ));
    }
}

/// The author has 0.025% of stake, and a larger key gets at most four times its share of the windows.
#[test]
fn known_issue_small_key_has_more_signed_duplicates_stored_than_its_stake_allows() {
    let mut cluster = start_cluster();
    let proof = cluster.encode_proof();
    let mut stored_bytes = 0;
    for index in 0..5 {
        let body = build_body(vec![proof.clone(); (100 << 10) / proof.len() - index]);
        if cluster.request_promise(0, &body) {
            stored_bytes += cluster.build_fragment(&body).count_bytes();
        }
    }
    let max_bytes = Limits::default().receive_window_bytes / 1000;
    proofledger_expected_failure::expect_failure("bytes of duplicates", || {
        assert!(stored_bytes <= max_bytes, "a witness stores {stored_bytes} bytes of duplicates");
    });
}

/// Every validator stores the copies and verifies their signatures, up to the author's receive window.
#[test]
fn small_key_gets_a_small_receive_window() {
    let mut cluster = start_cluster();
    let body = build_body(vec![cluster.encode_proof(); 100]);
    let answer = cluster.send_fragment(0, &body);
    assert_eq!(answer.promises.len(), 1, "the duplicates are not held");
    let (granted_bytes, limits) = (answer.limit_offset - answer.synced_offset, Limits::default());
    let max_bytes = limits.receive_window_bytes as u64 / 100;
    assert!(granted_bytes <= max_bytes, "0.025% of stake may send {granted_bytes} bytes");
}

#[test]
fn small_key_whose_fragments_are_ordered_is_lent_a_window_without_promises() {
    let mut cluster = start_cluster();
    let proof = cluster.encode_proof();
    let body = build_body(vec![proof.clone()]);
    WITNESSES.for_each(|witness| _ = cluster.send_fragment(witness, &body));
    cluster.list_fragment(&body);
    let round = ROUND + 14;
    cluster.run_until_round(round);
    let max_fragment_bytes = Limits::default().get_max_fragment_bytes();
    let is_promised = Vec::from_iter((0..8).map(|index| {
        let submissions = vec![vec![index; MAX_SUBMIT_BYTES].into()];
        let body = FragmentBody { round, due_round: round + 50, ..build_body(submissions) };
        cluster.request_promise(0, &body)
    }));
    let (storage, mut held_bytes) = (&cluster.get_validator(0).storage, 0);
    storage.scan_stream_fragments(round, |it| held_bytes += it.fragment.count_bytes()).unwrap();
    assert!(held_bytes > 7 * max_fragment_bytes, "the witness holds {held_bytes} bytes");
    assert_eq!(is_promised, [true, true, false, false, false, false, false, false]);
}

#[test]
fn author_with_an_overdue_promise_gets_no_other() {
    let mut cluster = start_cluster();
    let body = build_body(vec![cluster.encode_proof()]);
    assert!(cluster.request_promise(0, &body));
    let round = ROUND + 40;
    cluster.run_without_fragments(round);
    assert!(!cluster.request_promise(0, &FragmentBody { round, due_round: round + 50, ..body }));
}

/// An ignored fragment leaves the receive window, so its author could have more than a window promised.
#[test]
fn author_of_an_ignored_promised_fragment_gets_no_promise_before_that_one_is_overdue() {
    for is_forged in [false, true] {
        let mut cluster = start_cluster();
        let proof = cluster.encode_proof();
        let second = if is_forged { forge_signature(&proof) } else { proof.clone() };
        let body = build_body(vec![proof, second]);
        assert!(WITNESSES.into_iter().all(|witness| cluster.request_promise(witness, &body)));
        cluster.list_fragment(&body);
        let round = ROUND + 14;
        cluster.run_until_round(round);
        let next_body = FragmentBody { round, due_round: round + 50, ..body };
        assert_eq!(cluster.request_promise(0, &next_body), !is_forged);
    }
}

#[test]
fn list_gets_votes_only_within_the_lifetime_of_its_fragments() {
    for (round, is_ordered) in [(ROUND, true), (ROUND + 10, false), (ROUND - 34, false)] {
        let mut cluster = start_cluster();
        let body = build_body(vec![cluster.encode_proof()]);
        let body = FragmentBody { round, due_round: Round(0), ..body };
        WITNESSES.for_each(|witness| _ = cluster.send_fragment(witness, &body));
        cluster.list_fragment(&body);
        assert_eq!(cluster.is_slashed(), !is_ordered, "round is {round}");
    }
}

#[test]
fn window_bounds_what_an_author_sends_and_reopens_after_the_expiry() {
    let mut cluster = start_cluster_with_equal_windows();
    let payload = Bytes::from(vec![0; MAX_SUBMIT_BYTES]);
    let send_large_fragment = |cluster: &mut Cluster, index: u32| {
        let round = cluster.get_consensus(0).own_round();
        let submissions = vec![payload.clone(), encode(&index).into()];
        let body = FragmentBody { round, due_round: Round(0), ..build_body(submissions) };
        let answer = cluster.send_fragment(0, &body);
        answer.limit_offset - answer.synced_offset
    };
    let expected_count = Limits::default().receive_window_bytes / 6 / MAX_SUBMIT_BYTES;
    let sent_count = expected_count as u32 + 8;
    let free_bytes: Vec<_> =
        (0..sent_count).map(|index| send_large_fragment(&mut cluster, index)).collect();
    let mut held_count = 0;
    cluster.get_validator(0).storage.scan_stream_fragments(Round(0), |_| held_count += 1).unwrap();
    assert_eq!(held_count, expected_count);
    assert!(free_bytes[held_count - 1..].iter().all(|&count| count < MAX_SUBMIT_BYTES as u64));
    cluster.run_until_round(ROUND + 110);
    assert_eq!(send_large_fragment(&mut cluster, sent_count), free_bytes[0]);
}

/// In memory, an empty submission takes eight times what the window charges for it.
#[test]
fn fragment_whose_submissions_are_shorter_than_any_valid_one_is_refused() {
    let mut cluster = start_cluster();
    let evidence = Evidence::Compact(LeafOpenings(vec![0; compact::compute_opening_bytes(0)]));
    let body =
        SubmissionBody::Response { provider: ProviderId(0), challenge: ChallengeId(0), evidence };
    let shortest = encode(&OrderedSubmission::without_signature(body)).into();
    for (submission, is_promised) in [(Bytes::new(), false), (shortest, true)] {
        assert_eq!(cluster.request_promise(0, &build_body(vec![submission; 1000])), is_promised);
    }
}

#[test]
fn promise_waits_for_the_sync_of_its_fragment() {
    let mut cluster = start_cluster();
    let body = build_body(vec![cluster.encode_proof()]);
    let fragment = Arc::new(cluster.build_fragment(&body));
    let message =
        PeerMessage::Stream(StreamMessage::Fragment { offset: 0, promise_within_ms: 0, fragment });
    let mut now = cluster.now;
    let sequencer = &mut cluster.get_validator(0).sequencer;
    // Returns the number of promises in each acknowledgement for the author.
    let take_promise_counts = |sequencer: &mut Sequencer<()>| {
        let effects = std::iter::from_fn(|| sequencer.poll_effect());
        Vec::from_iter(effects.filter_map(|effect| {
            let Effect::Send { to, envelope } = effect else { return None };
            let PeerMessage::Stream(StreamMessage::Acknowledgement(answer)) = envelope.message
            else {
                return None;
            };
            (to == to_validator(AUTHOR)).then_some(answer.promises.len())
        }))
    };
    // A new connection is granted its window during the sync, and that write carries all that is ready.
    sequencer.handle_connected(now, to_validator(AUTHOR));
    sequencer.handle_message(now, to_validator(AUTHOR), message.into_envelope(EpochTag::default()));
    for _ in 0..3 {
        now += std::time::Duration::from_millis(20);
        sequencer.advance(now, 0);
    }
    assert_eq!(take_promise_counts(sequencer), [0]);
    sequencer.handle_log_synced(now);
    assert_eq!(take_promise_counts(sequencer), [1]);
}

#[test]
fn witness_that_lost_its_disk_signs_nothing_until_its_promises_are_settled() {
    let mut cluster = start_cluster();
    let body = build_body(vec![cluster.encode_proof()]);
    assert!([0, 2, 3].into_iter().all(|witness| cluster.request_promise(witness, &body)));
    cluster.restart_with_empty_disk(0);
    cluster.run_without_fragments(DEADLINE + 60);
    let wait = cluster.get_validator(0).sequencer.get_status().recovery_wait;
    assert!(matches!(wait, Some(RecoveryWait::NetworkProgress { round }) if round > DEADLINE));
    [1, 2].into_iter().for_each(|witness| cluster.restart_witness(witness));
    assert!(!cluster.is_slashed());
    cluster.run_until(|cluster| cluster.get_phase(0) == api::NodePhase::Ready);
}

#[test]
fn rounds_slow_down_while_nothing_settles() {
    let mut cluster = start_cluster();
    let body = build_body(vec![cluster.encode_proof()]);
    assert!([0, 2].into_iter().all(|witness| cluster.request_promise(witness, &body)));
    let mut measure_round_ms = |round: Round| {
        cluster.run_without_fragments(round);
        let start_time = cluster.now;
        cluster.run_without_fragments(round + 10);
        (cluster.now - start_time).as_millis() / 10
    };
    let durations = [100, 150, 280].map(|round_count| measure_round_ms(DEADLINE + round_count));
    assert_eq!(durations, [100, 250, 500]);
}

/// The author's fragments are overdue first, and each takes a whole check.
#[test]
fn overdue_fragments_are_checked_one_portion_at_a_time_and_in_turns_by_author() {
    let mut cluster = start_cluster_with_equal_windows();
    let proof = cluster.encode_proof();
    let forged = forge_signature(&proof);
    let max_count = Limits::default().submit_bytes / (forged.len() + 4);
    for index in 0..6 {
        let body = build_body(vec![forged.clone(); max_count - index]);
        assert!(cluster.request_promise(0, &body));
    }
    let author = to_validator(OTHER_AUTHOR);
    assert!(cluster.request_promise(
        0,
        &FragmentBody { author: ValidatorIndex(author.0), ..build_body(vec![proof]) }
    ));

    cluster.get_validator(0).deferred_checks = Some(Vec::new());
    cluster.run_until_round(ROUND + 22);
    let mut checked_counts = Vec::new();
    while let Some(check) = cluster.get_validator(0).deferred_checks.as_mut().unwrap().pop() {
        let (now, validator) = (cluster.now, cluster.get_validator(0));
        assert!(validator.deferred_checks.as_ref().unwrap().is_empty(), "two checks are queued");
        let results = check.run();
        checked_counts.extend(results.iter().map(|(_, pending)| pending.batches.len()));
        assert!(results.len() <= 3, "a check has {} fragments", results.len());
        validator.sequencer.handle_report(now, EvaluatorReport::PromisesChecked(results));
        cluster.run_step();
    }
    assert_eq!(checked_counts.len(), 7);
    assert!(checked_counts[..2].contains(&1), "the other author waited: {checked_counts:?}");
    assert!(!cluster.is_slashed());
}

/// A pending submission takes about ten times its size in memory.
#[test]
fn copies_of_one_proof_are_checked_and_forwarded_only_up_to_a_limit() {
    let mut cluster = start_cluster_with_equal_windows();
    let proof = cluster.encode_proof();
    let max_count = Limits::default().submit_bytes / (proof.len() + 4);
    for index in 0..30 {
        let fragment =
            cluster.build_fragment(&build_body(vec![proof.clone(); max_count - index])).into();
        let message = PeerMessage::Stream(StreamMessage::Fragment {
            offset: 0,
            promise_within_ms: 0,
            fragment,
        });
        cluster.packets.push(Packet { epoch: EpochTag::default(), from: AUTHOR, to: 0, message });
    }
    let mut forwarded_count = 0;
    cluster.run_until(|cluster| {
        for packet in cluster.packets.iter().filter(|packet| (packet.from, packet.to) == (0, 1)) {
            if let PeerMessage::Stream(StreamMessage::Fragment { fragment, .. }) = &packet.message {
                forwarded_count += fragment.submissions.len();
            }
        }
        cluster.get_period() > 0
    });
    assert!(forwarded_count > 0 && !cluster.is_slashed());
    let pending_count = cluster.get_validator(0).pending_batch_count;
    assert!(pending_count < 15 * max_count, "{pending_count} copies were pending");
}
