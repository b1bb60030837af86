//! What the mempool admits, in which order it serves it, and when it lets go.

use proofledger_types::api::ItemResult;
use proofledger_types::*;

use super::fixture::*;
use super::*;

const UNCERTIFIED: Option<BatchOutcome> = Some(BatchOutcome::Uncertified);

impl Author {
    fn list_signers(&self, ids: &[BatchId]) -> Vec<Signer> {
        ids.iter().map(|id| self.mempool.entries[id].batch.signer).collect()
    }

    /// Returns how many of the next `batch_count` batches each of the three providers has.
    fn count_turns(&mut self, batch_count: usize) -> [usize; 3] {
        let ids = Vec::from_iter((0..batch_count).flat_map(|_| self.take_batches(1)));
        let signers = self.list_signers(&ids);
        let count = |id| signers.iter().filter(|&&signer| signer == Signer::Provider(id)).count();
        [0, 1, 2].map(ProviderId).map(count)
    }

    /// Calls `build_bodies` in each of 50 rounds, and returns the bytes that the requests get sent.
    fn measure_flood(&mut self, build_bodies: impl Fn(&Self, u32) -> Vec<SubmissionBody>) -> usize {
        let measure_round = |index| {
            self.submit_request(build_bodies(self, index), false);
            self.order_queue()
        };
        (0..50).map(measure_round).sum()
    }
}

#[test]
fn providers_get_equal_bytes_whatever_they_queue() {
    let mut author = Author::start();
    (0..20).for_each(|index| _ = author.submit_proofs(0, index * 400..(index + 1) * 400));
    (0..80).for_each(|index| _ = author.submit_proofs(1, index * 98..(index + 1) * 98));
    assert_eq!(author.count_turns(50), [10, 40, 0]);
    author.submit_proofs(2, [0]);
    assert_eq!(author.count_turns(1), [0, 0, 1]);
}

#[test]
fn provider_that_refills_its_empty_queue_gets_no_more_than_its_share() {
    let mut author = Author::start();
    (0..20).for_each(|index| _ = author.submit_proofs(0, [index]));
    let mut turn_count = 0;
    for index in 0..10 {
        author.submit_proofs(1, [index]);
        while let [1, 0, 0] = author.count_turns(1) {
            turn_count += 1;
        }
    }
    assert!((9..=11).contains(&turn_count), "{turn_count}");
}

#[test]
fn order_is_forwarded_evidence_then_each_signer_by_deadline_then_challenges() {
    let mut author = Author::start();
    author.open_challenges(0..1);
    let bodies = [
        author.build_proofs(1, [0]),
        author.build_response(0),
        author.build_proofs(0, [0]),
        build_challenge(0, 9, Round(50)),
        build_challenge(0, 9, Round(60)),
    ];
    [4, 3, 2, 1].into_iter().for_each(|index| _ = author.submit_body(bodies[index].clone()));
    let expected = bodies.map(|body| encode(&OrderedSubmission::from(author.sign_body(body))));
    let submissions = vec![expected[0].clone().into()];
    let promised = Fragment::new(FragmentBody { submissions, ..Default::default() });
    author.mempool.add_forwarded(
        author.now,
        Round(0),
        author.admission.find_pending(&promised).batches,
    );
    let ids = author.take_batches(usize::MAX);
    assert_eq!(author.build_fragment(&ids).submissions, expected);
}

#[test]
fn challenge_does_not_wait_for_a_provider_that_keeps_its_queue_full() {
    for proof_count in [1, 3000] {
        let mut author = Author::start();
        let submit_proofs = |author: &mut Author, index: u32| {
            author.submit_proofs(0, index * proof_count..(index + 1) * proof_count)
        };
        submit_proofs(&mut author, 0);
        author.submit_body(build_challenge(0, 0, Round(99)));
        let is_served = (1..10).any(|index| {
            let ids = author.take_batches(1);
            submit_proofs(&mut author, index);
            author.list_signers(&ids) == [Signer::Customer(CustomerId(0))]
        });
        assert!(is_served, "{proof_count} proofs per batch");
    }
}

#[test]
fn challenges_get_an_eighth_of_the_bytes_beside_evidence() {
    let mut author = Author::start();
    // Neither class saves turns while the other is empty.
    (0..10).for_each(|index| _ = author.submit_proofs(1, index * 1000..(index + 1) * 1000));
    author.take_batches(usize::MAX);
    (0..500).for_each(|index| _ = author.submit_proofs(0, index * 10..(index + 1) * 10));
    (0..500).for_each(|nonce| _ = author.submit_body(build_challenge(0, nonce, Round(99))));
    let ids = author.take_batches(80_000);
    let batches = ids.iter().map(|id| &author.mempool.entries[id].batch);
    let challenge_bytes: usize =
        batches.filter(|batch| !batch.is_evidence).map(Batch::count_bytes).sum();
    assert!((9800..=10_200).contains(&challenge_bytes), "{challenge_bytes}");
}

#[test]
fn small_batch_in_each_fragment_does_not_keep_out_a_large_one() {
    for is_challenge in [false, true] {
        let mut author = Author::start();
        author.submit_proofs(0, 0..4000);
        let is_served = [0, 1].map(|index| {
            author.submit_body(match is_challenge {
                true => build_challenge(0, index.into(), Round(99)),
                false => author.build_proofs(1, [index]),
            });
            let ids = author.take_batches(100_000);
            author.list_signers(&ids).contains(&Signer::Provider(ProviderId(0)))
        });
        assert_eq!(is_served, [false, true]);
    }
}

#[test]
fn market_operations_of_a_request_stay_together_and_take_a_turn_among_proofs() {
    let mut author = Author::start();
    (0..8).for_each(|index| _ = author.submit_proofs(0, index * 3000..(index + 1) * 3000));
    let tickets = author.submit_request((0..2048).map(build_deposit).collect(), false);
    let ids = Vec::from_iter((0..3).flat_map(|_| author.take_batches(1)));
    assert!(author.list_signers(&ids).contains(&Signer::Market));
    author.execute_commit(&[author.build_fragment(&ids)]);
    author.mempool.remove_ordered(ids);
    let outcomes = Vec::from_iter(tickets.iter().flat_map(|&ticket| author.get_outcome(ticket)));
    let response = author.admission.finish_request(author.requests.pop().unwrap(), &outcomes);
    assert_eq!(response.results, [ItemResult::Applied; 2048]);
}

#[test]
fn provider_fills_only_its_own_queue() {
    for (mempool_bytes, expected_count) in [(Limits::default().mempool_bytes, 8), (1, 1)] {
        let mut author = Author::new(Limits { mempool_bytes, ..Limits::default() });
        for provider in 0..3 {
            let build_body =
                |index: u32| author.build_proofs(provider, index * 3600..(index + 1) * 3600);
            let bodies = Vec::from_iter((0..9).map(build_body));
            let admitted = bodies.into_iter().take_while(|body| author.is_admitted(body.clone()));
            assert_eq!(admitted.count(), expected_count);
        }
    }
}

/// Every signer has nothing queued. `sent_bytes` stands for the batches of 40,000 others.
#[test]
fn total_limit_refuses_challenges_and_padding_then_proofs_then_responses() {
    for (held_mebibytes, expected) in [
        (319, [true, true, true, true]),
        (320, [false, false, true, true]),
        (512, [false, false, false, true]),
        (576, [false, false, false, false]),
    ] {
        let mut author = Author::start();
        author.open_challenges(0..1);
        author.mempool.sent_bytes += held_mebibytes << 20;
        let bodies = [
            build_challenge(1, 7, author.own_round + 50),
            author.build_padded_proof(1, 0, 1000),
            author.build_proofs(2, [0]),
            author.build_response(0),
        ];
        assert_eq!(bodies.map(|body| author.is_admitted(body)), expected, "{held_mebibytes} MiB");
    }
}

#[test]
fn copy_is_not_sent_and_is_answered_when_every_original_is_ordered() {
    let mut author = Author::start();
    let originals = [0, 1].map(|index| author.submit_proofs(0, [index]));
    let copy = author.submit_proofs(0, [1, 0, 1]);
    let ids = author.take_batches(usize::MAX);
    assert_eq!(ids.len(), 2);
    author.mempool.remove_ordered([ids[1]]);
    assert_eq!([originals[1], copy].map(|ticket| author.get_outcome(ticket)), [UNCERTIFIED, None]);
    author.mempool.remove_ordered([ids[0]]);
    assert_eq!(author.get_outcome(copy), UNCERTIFIED);
    assert!(author.mempool.holders.is_empty() && author.mempool.sent_bytes == 0);
}

#[test]
fn only_a_copy_with_the_same_bytes_shares_the_certified_receipt() {
    let mut author = Author::start();
    let [original, same, different] =
        [&[0][..], &[0], &[0, 0]].map(|indexes| author.submit_proofs(0, indexes.to_vec()));
    let outcome = BatchOutcome::Certified { fragment: Arc::default(), leaf_index: 0 };
    let id = author.take_batches(1)[0];
    author.mempool.certify_batch(id, outcome.clone());
    let late = author.submit_proofs(0, [0]);
    for ticket in [original, same, late] {
        assert_eq!(author.get_outcome(ticket), Some(outcome.clone()));
    }
    assert_eq!(author.get_outcome(different), None);
}

#[test]
fn padding_is_rationed_for_its_signer_alone() {
    let mut author = Author::start();
    let sent_bytes =
        author.measure_flood(|author, index| vec![author.build_padded_proof(0, index, 500 << 10)]);
    assert!((500 << 10..1100 << 10).contains(&sent_bytes), "{sent_bytes}");
    assert!(!author.is_admitted(author.build_padded_proof(0, 99, 1000)));
    assert!(author.is_admitted(author.build_proofs(0, [99])));
    assert!(author.is_admitted(author.build_padded_proof(1, 0, 500 << 10)));
    (0..64).for_each(|_| author.mempool.record_block(true));
    assert!(author.is_admitted(author.build_padded_proof(0, 100, 1000)));
}

#[test]
fn counted_proofs_are_padding() {
    let mut author = Author::start();
    author.commit_bodies(vec![author.build_proofs(0, 0..4000)]);
    let sent_bytes = author.measure_flood(|author, index| {
        vec![author.build_proofs(0, (0..4000).chain([4000 + index]))]
    });
    assert!(sent_bytes < 1100 << 10, "{sent_bytes}");
}

#[test]
fn padded_acceptances_are_rationed() {
    let mut author = Author::start();
    let build_move = |sequence: u64| {
        let (slot, provider) = (SlotId(sequence as u32), ProviderId(1));
        SubmissionBody::Market { sequence, operation: MarketOperation::MoveSlot { slot, provider } }
    };
    author.commit_bodies((0..50).map(build_move).collect());
    let sent_bytes = author.measure_flood(|author, index| {
        let offer = author.mempool.ledger.read().get_offer(SlotId(index)).unwrap();
        let evidence = Evidence::Token(offer.to_statement(&author.epoch, 0).compute_token());
        let valid = SlotAcceptance { slot: SlotId(index), sequence: offer.sequence, evidence };
        let evidence = Evidence::Merkle(vec![ChunkOpening(vec![0; 500 << 10])]);
        let acceptances = vec![valid.clone(), SlotAcceptance { evidence, ..valid }];
        vec![SubmissionBody::Acceptances { provider: ProviderId(1), period: 0, acceptances }]
    });
    assert!((500 << 10..1100 << 10).contains(&sent_bytes), "{sent_bytes}");
    assert!(author.is_admitted(build_challenge(0, 0, Round(99))));
}

#[test]
fn copies_of_a_challenge_are_sent_once() {
    let mut author = Author::start();
    let tickets = author.submit_request(vec![build_challenge(0, 0, Round(99)); 100], false);
    assert!(author.order_queue() < 200);
    let outcomes = Vec::from_iter(tickets.iter().flat_map(|&ticket| author.get_outcome(ticket)));
    let results =
        author.admission.finish_request(author.requests.pop().unwrap(), &outcomes).results;
    assert_eq!(results[..16], [ItemResult::Filed { challenge: ChallengeId(0) }; 16]);
    assert_eq!(Some(outcomes[16].clone()), OVERLOADED);
}

#[test]
fn responses_to_the_challenges_of_one_opening_are_sent_once() {
    let mut author = Author::start();
    author.open_challenges(0..10);
    let tickets =
        author.submit_request((0..10).map(|id| author.build_response(id)).collect(), false);
    assert!(author.order_queue() < 200);
    let outcomes = Vec::from_iter(tickets.iter().flat_map(|&ticket| author.get_outcome(ticket)));
    let response = author.admission.finish_request(author.requests.pop().unwrap(), &outcomes);
    assert_eq!(response.results, [ItemResult::Receipted; 10]);
}

/// Challenges 0 and 1 share an opening. Challenge 1 is announced later, together with challenge 2.
#[test]
fn response_to_a_later_challenge_of_an_opening_counts_after_the_first_has_closed() {
    let mut author = Author::start();
    let build_challenges = |slots: &[u32], first_nonce| {
        let (customer, slots) = (CustomerId(0), slots.iter().copied().map(SlotId).collect());
        vec![SubmissionBody::Challenges { customer, slots, first_nonce, expiry_round: Round(99) }]
    };
    author.commit_bodies(build_challenges(&[5], 0));
    author.commit_bodies(build_challenges(&[5, 0], 1));
    author.certify_to(Round(119));
    let deadlines = [0, 1].map(|id| author.get_challenge(id).deadline_round);
    assert_eq!(deadlines, [120, 130].map(|round| Some(Round(round))));

    author.own_round = Round(105);
    let tickets = author.submit_request([0, 1].map(|id| author.build_response(id)).into(), false);
    author.own_round = Round(119);
    author.advance_to(Round(120));
    assert!(author.order_queue() < 200);
    assert!(!author.get_challenge(1).is_answered, "the first response names a closed challenge");
    assert_eq!(author.mempool.get_clearing_limit(), Round(129));
    assert_eq!(author.get_outcome(tickets[1]), None);
    author.order_queue();
    let outcomes = Vec::from_iter(tickets.iter().flat_map(|&ticket| author.get_outcome(ticket)));
    let response = author.admission.finish_request(author.requests.pop().unwrap(), &outcomes);
    let too_late = ItemResult::Rejected { reason: api::Rejection::TooLate };
    assert_eq!(response.results, [too_late, ItemResult::Receipted]);
    assert!(author.mempool.entries.is_empty() && author.mempool.holders.is_empty());
}

impl Author {
    /// Submits challenges to `slots`, calls `before_ordering`, orders them, and returns the results.
    fn file_challenges(
        &mut self,
        (slots, expiry_round): (&[u32], u64),
        before_ordering: impl FnOnce(&mut Self),
    ) -> Vec<ItemResult> {
        let (customer, slots) = (CustomerId(0), slots.iter().copied().map(SlotId).collect());
        let expiry_round = Round(expiry_round);
        let body = SubmissionBody::Challenges { customer, slots, first_nonce: 0, expiry_round };
        let tickets = self.submit_request(vec![body], false);
        before_ordering(self);
        self.order_queue();
        let outcomes = Vec::from_iter(tickets.iter().flat_map(|&ticket| self.get_outcome(ticket)));
        self.admission.finish_request(self.requests.pop().unwrap(), &outcomes).results
    }
}

#[test]
fn challenge_is_rejected_for_its_period_only_if_it_expires_in_that_period() {
    let [unknown, undecided] = [api::Rejection::UnknownSlot, api::Rejection::Undecided]
        .map(|reason| ItemResult::Rejected { reason });
    let filed = |id| ItemResult::Filed { challenge: ChallengeId(id) };
    let mut author = Author::start();
    author.certify_to(Round(PERIOD_DEADLINE.0 - 10));
    let (slot, deadline) = (1 << 20, PERIOD_DEADLINE.0);
    assert_eq!(author.file_challenges((&[slot], deadline), |_| {}), [unknown]);
    assert_eq!(author.file_challenges((&[slot], deadline + 1), |_| {}), [undecided]);
    assert_eq!(author.file_challenges((&[0, slot], deadline + 1), |_| {}), [filed(0), undecided]);
    let open_period = |author: &mut Author| author.certify_to(PERIOD_DEADLINE);
    assert_eq!(
        author.file_challenges((&[0, slot], deadline + 9), open_period),
        [filed(1), unknown]
    );
}

#[test]
fn challenge_beyond_a_limit_gets_no_final_rejection_and_is_reported_if_it_is_filed() {
    let overloaded = ItemResult::Rejected { reason: api::Rejection::Overloaded };
    let filed = |id| ItemResult::Filed { challenge: ChallengeId(id) };
    let mut author = Author::new(Limits::default());
    for first_slot in [0, 3000] {
        author.file_challenges((&Vec::from_iter(first_slot..first_slot + 3000), 9), |_| {});
    }
    let (count, other_slot) =
        (author.epoch.config().compute_opening_limit(1 << 15) as u64, 1 << 15);
    assert_eq!(author.file_challenges((&[9000], 200), |_| {}), [overloaded]);
    let results = author.file_challenges((&[9000, other_slot], 201), |_| {});
    assert_eq!(results, [overloaded, filed(count)]);
    let close_openings = |author: &mut Author| author.certify_to(Round(150));
    let results = author.file_challenges((&[9000, other_slot], 202), close_openings);
    assert_eq!(results, [filed(count + 1), filed(count + 2)]);
}

#[test]
fn challenges_that_expire_on_their_way_are_rationed() {
    for (lifetime_rounds, expected) in [(1, false), (2, true)] {
        let mut author = Author::start();
        let expiry_round = author.own_round + lifetime_rounds;
        let bodies = (0..1000).map(|nonce| build_challenge(0, nonce, expiry_round));
        author.submit_request(bodies.collect(), false);
        let ids = author.take_batches(usize::MAX);
        author.advance_to(Round(1));
        author.execute_commit(&[author.build_fragment(&ids)]);
        author.mempool.remove_ordered(ids);
        assert_eq!(author.is_admitted(build_challenge(0, 0, Round(99))), expected);
        assert!(author.is_admitted(build_challenge(1, 0, Round(99))));
    }
}

#[test]
fn evidence_that_counted_elsewhere_is_dropped_and_costs_its_provider_most_of_its_share() {
    let mut author = Author::start();
    let ticket = author.submit_proofs(0, 0..4000);
    author.commit_bodies(vec![author.build_proofs(0, 0..4000)]);
    assert!(author.take_batches(usize::MAX).is_empty());
    assert_eq!(author.get_outcome(ticket), UNCERTIFIED);
    for index in 4000..4040 {
        (0..2).for_each(|provider| _ = author.submit_proofs(provider, [index]));
    }
    assert_eq!(author.count_turns(34), [2, 32, 0]);
}

#[test]
fn evidence_outlives_its_client_and_a_challenge_does_not() {
    let mut author = Author::start();
    author.submit_proofs(0, [0]);
    author.submit_body(build_challenge(0, 0, Round(99)));
    author.requests.clear();
    author.submit_body(build_challenge(1, 0, Round(99)));
    author.advance_to(Round(12));
    let ids = author.take_batches(usize::MAX);
    let expected = [Signer::Provider(ProviderId(0)), Signer::Customer(CustomerId(1))];
    assert_eq!(author.list_signers(&ids), expected);
}

#[test]
fn evidence_holds_its_deadline_back_until_it_is_ordered_or_has_counted() {
    let mut author = Author::start();
    author.submit_body(build_challenge(0, 0, Round(99)));
    assert_eq!(author.mempool.get_clearing_limit(), Round::MAX);
    author.submit_proofs(0, [0]);
    let ids = author.take_batches(usize::MAX);
    author
        .mempool
        .certify_batch(ids[0], BatchOutcome::Certified { fragment: Arc::default(), leaf_index: 0 });
    author.requests.clear();
    author.advance_to(Round(30));
    author.mempool.remove_obsolete();
    assert_eq!(author.mempool.get_clearing_limit(), PERIOD_DEADLINE - 1);
    author.commit_bodies(vec![author.build_proofs(0, [0])]);
    author.mempool.remove_obsolete();
    assert_eq!(author.mempool.get_clearing_limit(), Round::MAX);
}

#[test]
fn late_evidence_does_not_hold_its_deadline_back() {
    for (margin_rounds, expected) in [(21, PERIOD_DEADLINE - 1), (20, PERIOD_DEADLINE)] {
        let mut author = Author::start();
        author.own_round = PERIOD_DEADLINE - margin_rounds;
        author.submit_proofs(0, [0]);
        assert_eq!(author.mempool.get_clearing_limit(), expected);
    }
}

#[test]
fn restarted_validator_clears_nothing_until_providers_could_resubmit() {
    let mut author = Author::new(Limits::default());
    author.own_round = PERIOD_DEADLINE + 5;
    (0..30).for_each(|_| author.mempool.record_block(false));
    (0..19).for_each(|_| author.mempool.record_block(true));
    author.submit_proofs(0, [0]);
    assert_eq!(author.mempool.get_clearing_limit(), Round(0));
    author.mempool.record_block(true);
    assert_eq!(author.mempool.get_clearing_limit(), PERIOD_DEADLINE - 1);
}

#[test]
fn copy_with_an_earlier_deadline_lowers_the_clearing_limit() {
    let mut author = Author::start();
    author.submit_proofs(0, [0]);
    let request = api::SubmitRequest {
        submissions: vec![author.sign_body(author.build_proofs(0, [0]))],
        wait_for_commit: false,
    };
    let (_pending, mut batches) =
        author.admission.admit_request(request, api::NodePhase::Ready, Default::default());
    let batch = Batch { deadline_round: Round(50), ..batches.remove(0) };
    author.mempool.add_batch(author.now, author.own_round, batch, None);
    assert_eq!(author.mempool.get_clearing_limit(), Round(49));
}

#[test]
fn new_epoch_sends_every_batch_again_with_its_clearing_limit() {
    let mut author = Author::start();
    author.submit_proofs(0, [0]);
    let ids = author.take_batches(usize::MAX);
    author.mempool.start_epoch(author.epoch.clone(), OWN_INDEX);
    assert_eq!(author.mempool.get_clearing_limit(), PERIOD_DEADLINE - 1);
    assert_eq!(author.take_batches(usize::MAX), ids);
}

#[test]
fn queue_delay_is_the_time_to_send_the_new_evidence() {
    let mut author = Author::start();
    (0..400).for_each(|index| _ = author.submit_proofs(0, index * 50..(index + 1) * 50));
    author.submit_body(author.build_padded_proof(1, 0, 500 << 10));
    (0..200).for_each(|nonce| _ = author.submit_body(build_challenge(0, nonce, Round(99))));
    // Two batches of proofs leave every 20 ms, so the last 200 take 2 s.
    for _ in 0..100 {
        author.now += Duration::from_millis(20);
        for _ in 0..2 {
            while let [0, 0, 0] = author.count_turns(1) {}
        }
    }
    let delay_ms = author.mempool.queue_delay().to_duration().as_millis();
    assert!((1700..=2100).contains(&delay_ms), "{delay_ms}");
    author.take_batches(usize::MAX);
    assert_eq!(author.mempool.queue_delay(), QueueDelay(0));
}

#[test]
fn one_proof_that_cannot_be_sent_saturates_the_validator() {
    let mut author = Author::start();
    author.submit_proofs(0, [0]);
    let delays = [0, 290, 300].map(|time_ms| {
        author.now = Duration::from_millis(time_ms);
        author.take_batches(0);
        author.mempool.queue_delay()
    });
    assert_eq!(delays, [0, 29, 30].map(QueueDelay));
}

#[test]
fn wait_for_verification_is_the_median_over_signers() {
    let mut meter = DelayMeter::default();
    let mut measure_delay = |now, provider, wait_ms| {
        let signer = Signer::Provider(ProviderId(provider));
        meter.record_verification(now, signer, Duration::from_millis(wait_ms), 100, None);
        meter.record_service(now, 0, false, 0);
        meter.delay().as_millis()
    };
    measure_delay(Duration::ZERO, 0, 5);
    assert_eq!([(); 9].map(|()| measure_delay(Duration::ZERO, 1, 900)), [5; 9]);
    assert_eq!(measure_delay(Duration::ZERO, 2, 400), 400);
    assert_eq!(measure_delay(Duration::from_secs(1), 0, 7), 7);
}

#[test]
fn waits_for_verification_saturate_only_with_many_new_items() {
    let measure_delay = |items_per_request| {
        let (mut meter, signer) = (DelayMeter::default(), Signer::Provider(ProviderId(0)));
        for now in (0..100).map(|index| index * Duration::from_millis(100)) {
            meter.record_verification(now, signer, Duration::from_secs(1), items_per_request, None);
            meter.record_verification(
                now,
                Signer::Provider(ProviderId(1)),
                Duration::from_secs(1),
                0,
                None,
            );
            meter.record_verification(
                now,
                Signer::Provider(ProviderId(2)),
                Duration::from_millis(1),
                20,
                None,
            );
            meter.record_service(now, 0, false, 0);
        }
        meter.delay()
    };
    assert!(measure_delay(7) < QueueDelay::SATURATED.to_duration());
    assert_eq!(measure_delay(30), Duration::from_secs(1));
}

#[test]
fn a_wait_behind_invalid_requests_does_not_saturate() {
    let measure_delay = |item_count: usize| {
        let (mut meter, signer) = (DelayMeter::default(), Signer::Provider(ProviderId(0)));
        let verification_time = Some(Duration::from_micros(60) * item_count as u32);
        for now in (0..100).map(|index| index * Duration::from_millis(100)) {
            let wait = Duration::from_secs(1);
            meter.record_verification(now, signer, wait, item_count, verification_time);
            meter.record_service(now, 0, false, 0);
        }
        meter.delay()
    };
    assert!(measure_delay(12) < Duration::from_millis(100));
    // Verifying 3,000 new items a second takes 18% of a thread, which explains the whole wait.
    assert_eq!(measure_delay(300), Duration::from_secs(1));
}

#[test]
fn a_burst_explains_twice_its_verification_and_a_lasting_load_explains_more() {
    let (signer, wait) = (Signer::Provider(ProviderId(0)), Duration::from_secs(1));
    let list_delays = |verification_ms| {
        let (mut meter, time) = (DelayMeter::default(), Duration::from_millis(verification_ms));
        (0..100).map(move |index| {
            let now = index * Duration::from_millis(100);
            meter.record_verification(now, signer, wait, 1500, Some(time));
            meter.record_service(now, 0, false, 0);
            meter.delay()
        })
    };
    assert_eq!(list_delays(50).next(), Some(Duration::from_millis(100)));
    let is_saturated = |delay| delay >= QueueDelay::SATURATED.to_duration();
    let onsets = [3, 5, 15, 50].map(|percentage| list_delays(percentage).position(is_saturated));
    assert_eq!(onsets, [None, Some(56), Some(11), Some(3)]);
}
