use proofledger_types::*;

use crate::mempool::fixture::*;

fn build_fragment(submissions: &[Vec<u8>]) -> Fragment {
    let submissions = submissions.iter().map(|bytes| bytes.clone().into()).collect();
    Fragment::new(FragmentBody { submissions, ..FragmentBody::default() })
}

#[test]
fn only_authentic_and_admissible_evidence_is_pending() {
    let mut author = Author::start();
    author.commit_bodies(vec![author.build_proofs(0, [9])]);
    let order_body = |body| OrderedSubmission::from(author.sign_body(body));
    let [valid, other] = [0, 1].map(|index| order_body(author.build_proofs(0, [index])));
    let forged = [
        encode(&OrderedSubmission { signature: Some(Signature([1; 64])), ..other.clone() }),
        encode(&OrderedSubmission { signature: None, ..other.clone() }),
        [encode(&other), encode(&other)].concat(),
    ];
    let evidence = Evidence::Token(Digest::default());
    let settled = [
        author.build_proofs(0, [9]),
        SubmissionBody::Response { provider: ProviderId(0), challenge: ChallengeId(7), evidence },
        build_challenge(0, 0, Round(99)),
    ];
    let submissions =
        [&forged[..], &settled.map(|body| encode(&order_body(body))), &[encode(&valid)]];
    let pending = author.admission.find_pending(&build_fragment(&submissions.concat()));
    let batches = Vec::from_iter(pending.batches.iter().map(|batch| batch.submissions.concat()));
    assert_eq!(batches, [encode(&valid)]);
    assert_eq!(pending.forged_bytes, forged.concat().len());
}

#[test]
fn evidence_is_pending_until_all_of_it_has_counted() {
    let mut author = Author::start();
    let submission = OrderedSubmission::from(author.sign_body(author.build_proofs(0, [0, 1])));
    let mut batches =
        author.admission.find_pending(&build_fragment(&[encode(&submission)])).batches;
    let counts = [0, 1].map(|index| {
        author.commit_bodies(vec![author.build_proofs(0, [index])]);
        author.mempool.retain_pending(&mut batches);
        batches.len()
    });
    assert_eq!(counts, [1, 0]);
}

#[test]
fn forwarded_evidence_is_exempt_from_the_ration_and_holds_its_deadline_back() {
    let mut author = Author::start();
    author.submit_body(author.build_padded_proof(0, 0, 500 << 10));
    author.order_queue();
    let body = author.build_padded_proof(0, 1, 500 << 10);
    assert!(!author.is_admitted(body.clone()));
    let fragment = build_fragment(&[encode(&OrderedSubmission::from(author.sign_body(body)))]);
    let batches = author.admission.find_pending(&fragment).batches;
    author.mempool.add_forwarded(author.now, author.own_round, batches);
    assert_eq!(author.mempool.get_clearing_limit(), PERIOD_DEADLINE - 1);
    assert!(author.order_queue() > 500 << 10);
}
