//! How an overloaded validator queues, reports and sheds.

use proofledger_types::api::{ItemResult, Rejection, SubmitRequest};
use proofledger_types::*;
use proofledger_validator::{Congestion, PeerMessage, StreamMessage};

use crate::cluster::*;
use crate::submissions::*;

/// Returns whether admission refuses challenges beyond the allowance, when it has no mean rate yet.
fn is_shedding(cluster: &Cluster) -> bool {
    let validator = &cluster.validators[0];
    let sign_challenge = |round| cluster.sign_body(build_challenge(Round(round)));
    let submissions = [98, 99].map(sign_challenge).into();
    let congestion = validator.sequencer.get_congestion(cluster.now);
    let request = SubmitRequest { submissions, wait_for_commit: false };
    let (pending, batches) =
        validator.admission.admit_request(request, api::NodePhase::Ready, congestion);
    let outcomes = vec![proofledger_validator::BatchOutcome::Uncertified; batches.len()];
    let results = validator.admission.finish_request(pending, &outcomes).results;
    results[1] == ItemResult::Rejected { reason: Rejection::Overloaded }
}

/// Returns a cluster whose first validator has queued 20,000 proofs.
fn start_with_backlog(network: &Network) -> Cluster<'_> {
    let mut cluster = Cluster::start(network, 4);
    for index in 0..20 {
        let body = cluster.build_proofs(index * 1000..(index + 1) * 1000);
        assert_eq!(cluster.queue_body(body), Ok(()));
    }
    cluster
}

/// Runs until `condition` holds, and returns the acknowledgements that were not delivered.
fn withhold_acknowledgements(
    cluster: &mut Cluster,
    condition: fn(&Cluster) -> bool,
) -> Vec<Packet> {
    let mut withheld = Vec::new();
    cluster.run_until(|cluster| {
        withheld.extend(cluster.packets.extract_if(.., |packet| {
            matches!(packet.message, PeerMessage::Stream(StreamMessage::Acknowledgement(_)))
        }));
        condition(cluster)
    });
    withheld
}

#[test]
fn idle_validator_limits_challenges_until_the_pause_has_ended() {
    fn get_congestion(cluster: &Cluster) -> Congestion {
        cluster.validators[1].sequencer.get_congestion(cluster.now)
    }

    let network = Network::with_slot_count(&[2, 1, 1, 1].map(Stake), 20_000);
    let mut cluster = start_with_backlog(&network);
    // A saturation earns a hold of its own length.
    let withheld =
        withhold_acknowledgements(&mut cluster, |it| it.get_ledger_status().saturated_rounds > 60);
    assert_eq!(get_congestion(&cluster), Congestion::Saturated);
    assert_eq!(cluster.validators[1].sequencer.get_status().queue_delay, QueueDelay(0));

    cluster.packets.extend(withheld);
    cluster.run_until(|cluster| cluster.get_ledger_status().proved_count == 20_000);
    let drained_round = cluster.get_round();
    cluster.run_until_round(drained_round + 40);
    assert_eq!(get_congestion(&cluster), Congestion::Paused);
    cluster.run_until_round(drained_round + 96 + 20);
    assert_eq!(get_congestion(&cluster), Congestion::None);
}

#[test]
fn validator_with_full_windows_queues_evidence_reports_saturation_and_sheds_challenges() {
    let network = Network::with_slot_count(&[Stake(1); 4], 20_000);
    let mut cluster = start_with_backlog(&network);
    let withheld = withhold_acknowledgements(&mut cluster, |cluster| {
        let load_table = cluster.validators[1].sequencer.get_peer_statuses();
        load_table[0].queue_delay >= Some(QueueDelay::SATURATED)
    });
    assert!(is_shedding(&cluster));
    assert_eq!(cluster.queue_body(build_deposit(0)), Ok(()));

    cluster.packets.extend(withheld);
    cluster.run_until(|cluster| cluster.get_ledger_status().proved_count == 20_000);
    assert!(!cluster.validators[0].outcomes.contains(&None));
    assert_eq!(cluster.validators[0].sequencer.get_status().queue_delay, QueueDelay(0));
    assert!(!is_shedding(&cluster));
}

#[test]
fn stalled_log_or_evaluator_is_reported_apart_from_the_queue() {
    for (is_log_hung, is_evaluator_paused) in [(false, false), (true, false), (false, true)] {
        let network = Network::new(&[2, 1, 1, 1].map(Stake));
        let mut cluster = Cluster::start(&network, 4);
        cluster.validators[0].is_log_hung = is_log_hung;
        cluster.validators[0].is_evaluator_paused = is_evaluator_paused;
        let end_time = cluster.now + 2 * QueueDelay::SATURATED.to_duration();
        cluster.run_until(|cluster| cluster.now >= end_time);

        let sequencer = &cluster.validators[0].sequencer;
        let peers = sequencer.get_peer_statuses().into_iter();
        let load_table = peers.map(|peer| peer.queue_delay.unwrap());
        assert_eq!(sequencer.get_status().queue_delay, QueueDelay(0));
        for delay in load_table.chain([sequencer.get_status().stall_delay]) {
            assert_eq!(
                delay >= QueueDelay::SATURATED,
                is_log_hung || is_evaluator_paused,
                "{delay:?} with is_log_hung={is_log_hung}, is_evaluator_paused={is_evaluator_paused}"
            );
        }
    }
}

#[test]
fn only_challenges_are_shed_while_evaluation_is_late() {
    let network = Network::new(&[Stake(1); 4]);
    let mut cluster = Cluster::start(&network, 4);
    assert!(!is_shedding(&cluster));
    cluster.validators[0].is_evaluator_paused = true;
    cluster.run_until(|cluster| is_shedding(cluster));
    assert_eq!(cluster.queue_body(cluster.build_proofs([0])), Ok(()));
    cluster.validators[0].is_evaluator_paused = false;
    cluster.run_until_round(cluster.get_round() + 20);
    assert!(!is_shedding(&cluster));
}

#[test]
fn shed_submission_still_reports_its_filed_challenges() {
    let network = Network::new(&[Stake(1); 4]);
    let mut cluster = Cluster::start(&network, 4);
    // The second submission repeats the first challenge, and is too large for the allowance.
    let [first, second] = [1, 20].map(|slot_count| {
        let (customer, slots, expiry_round) =
            (CustomerId(0), vec![SlotId(0); slot_count], Round(99));
        cluster.sign_body(SubmissionBody::Challenges {
            customer,
            slots,
            first_nonce: 0,
            expiry_round,
        })
    });
    let filed = ItemResult::Filed { challenge: ChallengeId(0) };
    assert_eq!(cluster.submit_request(vec![first]).results, [filed]);
    let admission = &cluster.validators[0].admission;
    let request = SubmitRequest { submissions: vec![second], wait_for_commit: false };
    let (pending, _) =
        admission.admit_request(request, api::NodePhase::Ready, Congestion::Saturated);
    let results = admission.finish_request(pending, &[]).results;
    assert_eq!(results[..2], [filed, ItemResult::Rejected { reason: Rejection::Overloaded }]);
}
