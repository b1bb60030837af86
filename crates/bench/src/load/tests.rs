use std::sync::Arc;
use std::time::{Duration, Instant};

use proofledger_client::{Client, ClientConfig, ClientError};
use proofledger_types::api::Rejection;
use proofledger_types::{Chain, ChallengeId, Obligation, Opening, SlotId, ValidatorId};

use super::recorder::Recorder;
use super::{LoadContext, Shard};
use crate::faults::{FaultInjector, FaultState, LeaderSource};
use crate::history::ObligationFlags as Flags;
use crate::latency::INFINITE_MS;
use crate::monitor::Monitor;
use crate::random::{RandomSource, iter_arrival_times};
use crate::scenario::Scenario;
use crate::workload::Workload;

const CENSOR: ValidatorId = ValidatorId(0);
const HONEST_VALIDATOR: ValidatorId = ValidatorId(1);

/// The test's runtime never polls the monitor's tasks, so no connection is made.
fn create_context() -> Arc<LoadContext> {
    let text = "cheaters.unanswered_challenge_fraction = 0\nfault = [{ kind = 'censor', validators = [0] }]";
    let scenario = Arc::new(Scenario::new(Workload::parse(text).unwrap()));
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut genesis = scenario.build_genesis();
    for entry in &mut genesis.validators {
        entry.api_url = format!("http://{}", listener.local_addr().unwrap());
    }
    let client =
        Client::new(Arc::new(Chain::new(genesis).unwrap()), ClientConfig::default()).unwrap();
    let monitor = Monitor::start(
        client.chain().clone(),
        client,
        FaultState::new(4, 400),
        Duration::from_secs(1),
    );
    FaultInjector::start(
        scenario.clone(),
        monitor.clone(),
        None,
        "".as_ref(),
        LeaderSource::Genesis,
    )
    .unwrap();
    Arc::new(LoadContext::new(scenario, monitor))
}

fn create_recorder() -> Recorder {
    Recorder::new(create_context(), Some(1))
}

fn build_opening(first: u64, last: u64, challenge_count: u32) -> Opening {
    let (first_challenge, last_challenge) = (ChallengeId(first), ChallengeId(last));
    Opening { first_challenge, last_challenge, challenge_count, sequence: Some(first) }
}

#[tokio::test]
async fn only_an_honest_receipt_or_a_certificate_ends_the_receipt_latency() {
    let (mut recorder, due) = (create_recorder(), Instant::now());
    let proofs = [0, 1, 2].map(|slot| Obligation::Proof { slot: SlotId(slot), period: 0 });
    for proof in proofs {
        recorder.record_start(proof, Flags::ON_TIME, Some(0), due);
        recorder.record_receipt(proof, CENSOR, due);
    }
    recorder.record_receipt(proofs[0], HONEST_VALIDATOR, due + Duration::from_millis(1));
    recorder.record_receipt(proofs[0], HONEST_VALIDATOR, due + Duration::from_millis(9));
    recorder.record_outcome(proofs[1], Flags::CONFIRMED, due + Duration::from_millis(2));

    let (obligations, measurements) = recorder.finish();
    let latencies =
        [0.3, 0.6, 1.0].map(|quantile| measurements.receipt_by_region[0].get_quantile_ms(quantile));
    assert_eq!(latencies, [1.0, 2.0, INFINITE_MS]);
    assert_eq!(
        (measurements.counts.unanswered_obligations, measurements.counts.confirmed_without_receipt),
        (1, 1)
    );
    assert_eq!(
        proofs.map(|proof| obligations.get_flags(proof).contains(Flags::RECEIPTED)),
        [true, false, false]
    );
}

#[tokio::test]
async fn acknowledged_challenge_is_unanswered_until_its_provider_learns_of_it() {
    let (mut recorder, due) = (create_recorder(), Instant::now());
    let notified_at = due + Duration::from_millis(1);
    recorder.record_notification(build_opening(0, 0, 1), SlotId(0), Some(0), false, notified_at);
    for challenge in [0, 1, u64::MAX].map(ChallengeId) {
        recorder.record_filing(due);
        recorder.record_filing_result(SlotId(0), (due, due), Ok(challenge));
    }
    recorder.record_notification(build_opening(1, 1, 1), SlotId(0), Some(0), false, notified_at);

    let (obligations, measurements) = recorder.finish();
    assert_eq!(obligations.iter_obligations().count(), 2);
    let latencies =
        [0.3, 0.6, 1.0].map(|quantile| measurements.challenge.get_quantile_ms(quantile));
    assert_eq!(latencies, [1.0, 1.0, INFINITE_MS]);
}

#[tokio::test]
async fn latencies_and_records_count_each_challenge_of_an_opening() {
    let (mut recorder, due) = (create_recorder(), Instant::now());
    for (challenge, slot) in [(2, 0), (1, 1), (0, 0), (3, 0), (4, 0)] {
        recorder.record_filing(due);
        recorder.record_filing_result(SlotId(slot), (due, due), Ok(ChallengeId(challenge)));
        if challenge == 1 {
            recorder.record_notification(build_opening(0, 3, 3), SlotId(0), Some(0), false, due);
        }
    }
    let responses = [0, 2, 3].map(|id| Obligation::Response { challenge: ChallengeId(id) });
    recorder.record_receipt(responses[0], HONEST_VALIDATOR, due);

    let (obligations, measurements) = recorder.finish();
    assert!(obligations.iter_obligations().map(|(obligation, _)| obligation).eq(responses));
    assert_eq!(measurements.receipt_by_region[0].count_samples(), 3);
    assert_eq!(measurements.challenge.count_samples(), 5);
    assert_eq!(measurements.counts.unanswered_challenges, 2);
}

#[tokio::test]
async fn refused_challenge_and_confirmed_proof_without_any_receipt_are_unanswered() {
    let (mut recorder, due) = (create_recorder(), Instant::now());
    let proof = Obligation::Proof { slot: SlotId(0), period: 0 };
    recorder.record_start(proof, Flags::ON_TIME, Some(0), due);
    recorder.record_outcome(proof, Flags::CONFIRMED, due);
    recorder.record_filing(due);
    let refusal = ClientError::Rejected(Rejection::Overloaded);
    recorder.record_filing_result(SlotId(0), (due, due), Err(refusal));

    let (_, measurements) = recorder.finish();
    assert_eq!(measurements.receipt_by_region[0].get_quantile_ms(0.5), INFINITE_MS);
    assert_eq!(measurements.challenge.get_quantile_ms(0.5), INFINITE_MS);
    let counts = measurements.counts;
    assert_eq!((counts.unanswered_obligations, counts.unanswered_challenges), (1, 1));
    assert_eq!(counts.refused_challenges, 1);
}

#[tokio::test]
async fn recovery_lasts_from_an_undo_to_the_last_answer_that_was_due_before_it() {
    let (context, before) = (create_context(), Instant::now() - Duration::from_secs(1));
    let mut recorder = Recorder::new(context.clone(), None);
    context.monitor.faults.record_undo(0);
    let after = Instant::now();
    for (slot, due, delay_seconds) in [(0, before, 3), (1, after, 50)] {
        let proof = Obligation::Proof { slot: SlotId(slot), period: 0 };
        recorder.record_start(proof, Flags::ON_TIME, None, due);
        recorder.record_receipt(
            proof,
            HONEST_VALIDATOR,
            after + Duration::from_secs(delay_seconds),
        );
    }
    assert!((3.0..50.0).contains(&recorder.measurements.recovery_seconds_max));

    recorder.record_start(
        Obligation::Proof { slot: SlotId(2), period: 0 },
        Flags::ON_TIME,
        None,
        before,
    );
    assert!(recorder.finish().1.recovery_seconds_max >= INFINITE_MS);
}

#[test]
fn regional_shards_partition_the_providers_by_weight() {
    let workload = Workload::parse("network = { regions = 3, client_regions = [0, 3, 1] }");
    let scenario = Scenario::new(workload.unwrap());
    let regional = Shard::WHOLE.split_by_region(&scenario);
    let shards: Vec<_> = regional.into_iter().flat_map(|shard| shard.split(2)).collect();
    let mut counts = [0; 3];
    for provider in scenario.market.iter_providers() {
        let owners =
            Vec::from_iter(shards.iter().filter(|shard| shard.contains(&scenario, provider)));
        assert_eq!(owners.len(), 1);
        counts[owners[0].region.unwrap()] += 1;
    }
    assert!(counts[0] == 0 && (270..330).contains(&counts[1]), "{counts:?}");
    assert_eq!(shards.iter().filter(|shard| shard.is_primary(&scenario)).count(), 1);
}

#[test]
fn arrivals_fill_the_window_with_exponential_gaps() {
    let rng = RandomSource::new(1, "test").create_rng(0);
    let times: Vec<_> = iter_arrival_times(100_000, Duration::from_secs(100), rng).collect();
    assert!(times.is_sorted() && times[99_999] <= Duration::from_secs(100));
    assert!((times[50_000].as_secs_f64() - 50.0).abs() < 1.0);
    let long_gap_count =
        times.windows(2).filter(|pair| pair[1] - pair[0] > Duration::from_millis(1)).count();
    assert!((long_gap_count as f64 / 1e5 - (-1.0_f64).exp()).abs() < 0.01);
}

#[tokio::test]
async fn challenge_with_an_unknown_result_is_refused_unless_it_has_timed_out() {
    let retry_timeout = ClientConfig::default().retry_timeout;
    for (age, expected_count) in [(Duration::ZERO, 1), (retry_timeout, 0)] {
        // The generator's own lag is no timeout of the SDK.
        let (mut recorder, due) = (create_recorder(), Instant::now() - retry_timeout);
        recorder.record_filing(due);
        let error = ClientError::UnknownResult { cause: String::new(), instruction: String::new() };
        recorder.record_filing_result(SlotId(0), (due, Instant::now() - age), Err(error));
        let counts = recorder.finish().1.counts;
        assert_eq!((counts.unanswered_challenges, counts.refused_challenges), (1, expected_count));
    }
}
