//! The backfill of the verdict history.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use proofledger_storage::ChallengeFilter;
use proofledger_types::api::NodePhase;
use proofledger_types::*;
use proofledger_validator::*;

use crate::durable_cluster::*;

/// Removes the certificates from an answer to a backfill request, which leaves its hash chain valid.
fn omit_certificates(message: &mut PeerMessage) {
    let PeerMessage::CatchUpResponse(CatchUpResponse::Chunk {
        blob: BlobId::Checkpoints { .. },
        bytes: Some(bytes),
        ..
    }) = message
    else {
        return;
    };
    let mut unread = bytes.as_slice();
    let entries = std::iter::from_fn(|| {
        <(Checkpoint, Option<Certificate>) as borsh::BorshDeserialize>::deserialize(&mut unread)
            .ok()
    });
    *bytes =
        entries.flat_map(|(checkpoint, _)| encode(&(checkpoint, None::<Certificate>))).collect();
}

/// Removes the slots of challenges from an answer, which leaves its records valid.
fn omit_challenged_slots(message: &mut PeerMessage) {
    if let PeerMessage::CatchUpResponse(CatchUpResponse::Chunk {
        blob: BlobId::Records { count, .. },
        bytes: Some(bytes),
        ..
    }) = message
    {
        let mut unread = bytes.as_slice();
        let records = (0..*count).flat_map(|_| {
            let mut record: CheckpointRecord =
                borsh::BorshDeserialize::deserialize(&mut unread).unwrap();
            record.details.challenged_slots.clear();
            encode(&record)
        });
        *bytes = records.collect();
    }
}

/// Nobody proves the `slot_count` slots.
fn start_cluster(slot_count: usize) -> Cluster {
    start_cluster_with_batch_size(slot_count, Limits::default().catch_up_items - 1)
}

fn start_cluster_with_batch_size(slot_count: usize, batch_size: usize) -> Cluster {
    let parameters = Parameters {
        period_rounds: 80,
        min_round_interval_ms: 20,
        checkpoint_interval_rounds: 4,
        snapshot_interval_checkpoints: 20,
        signatures: SignatureMode::Simulated,
        ..Parameters::default()
    };
    let registry = SEED.build_registry(2, 1, vec![ProviderId(0); slot_count]);
    let genesis = SEED.build_genesis(parameters, &[Stake(1); 4], &registry);
    let mut cluster = Cluster::new(genesis.clone(), registry);
    let limits = Limits { catch_up_items: batch_size + 1, ..Limits::default() };
    cluster.chain = Arc::new(Chain::new(genesis).unwrap().with_limits(limits).unwrap());
    cluster.initialize_validators(4);
    cluster.snapshot_threshold_commits = 1;
    cluster
}

impl Cluster {
    fn run_until_checkpoint(&mut self, validator: usize, index: u64) {
        self.run_until(|cluster| {
            let ledger = cluster.get_validator(validator).evaluator.ledger();
            ledger.read().get_status().checkpoint_index >= index
        });
    }

    fn run_until_only_backfill_remains(&mut self, index: usize) {
        self.run_until(|cluster| {
            let wait = cluster.get_wait(index);
            assert!(!cluster.is_ready(index), "validator {index} is ready without its history");
            matches!(wait, Some(api::RecoveryWait::Backfill { .. }))
        });
    }

    fn get_readiness(&mut self, index: usize) -> (NodePhase, u64) {
        let status = self.get_validator(index).sequencer.get_status();
        (status.phase, status.backfill_checkpoint_count)
    }

    fn has_record(&mut self, validator: usize, index: u64) -> bool {
        let history = self.get_validator(validator).storage.history();
        matches!(history.get_certified_checkpoint(CheckpointIndex(index)), Ok(Some(_)))
    }

    /// Validator 3 loses its disk. Validator 0 answers it one step sooner than the others.
    fn backfill_from_omitting_peers(
        &mut self,
        peers: Range<usize>,
        omit: impl Fn(&mut PeerMessage),
    ) {
        self.restart_with_empty_disk(3);
        let mut delayed = Vec::new();
        self.run_until(|cluster| {
            let is_delayed = |packet: &mut Packet| packet.to == 3 && packet.from != 0;
            let later = cluster.packets.extract_if(.., is_delayed).collect();
            cluster.packets.extend(std::mem::replace(&mut delayed, later));
            for packet in &mut cluster.packets {
                if peers.contains(&packet.from) {
                    omit(&mut packet.message);
                }
            }
            cluster.get_readiness(3) == (NodePhase::Ready, 0)
        });
    }
}

/// Validator 3 loses its disk after 300 checkpoints.
/// Returns the length of the hash chain in its evidence for period 0.
fn count_successors_after_backfill(omitting_peers: Range<usize>) -> usize {
    let mut cluster = start_cluster(1);
    cluster.run_until_checkpoint(0, 301);
    cluster.backfill_from_omitting_peers(omitting_peers, omit_certificates);
    let obligation = Obligation::Proof { slot: SlotId(0), period: 0 };
    let info = cluster.get_validator(3).storage.history().get_verdict(obligation).unwrap().unwrap();
    info.proof.certified.successors.len()
}

#[test]
fn backfill_from_honest_peers_bounds_the_hash_chain_of_evidence() {
    assert_eq!(count_successors_after_backfill(0..0), 0);
}

#[test]
fn backfill_from_a_peer_that_omits_certificates_bounds_the_hash_chain_of_evidence() {
    let (count, limit) =
        (count_successors_after_backfill(0..1), Limits::default().backfill_checkpoints);
    assert!(count <= limit, "the evidence has {count} successors, expected at most {limit}");
}

#[test]
fn backfill_completes_if_no_peer_has_certificates() {
    let count = count_successors_after_backfill(0..3);
    assert!(count > Limits::default().backfill_checkpoints, "the evidence has {count} successors");
}

/// Validator 3 asks every peer for each batch that `omitting_peers` send without certificates. Returns
/// how long that takes if the checkpoints from validator 0 are late by `delay`, and the cluster.
fn measure_backfill(delay: Duration, omitting_peers: Range<usize>) -> (Duration, Cluster) {
    let mut cluster = start_cluster_with_batch_size(1, 32);
    cluster.run_until_checkpoint(0, 121);
    cluster.restart_with_empty_disk(3);
    let (started_at, mut delayed) = (cluster.now, Vec::new());
    cluster.run_until(|cluster| {
        let now = cluster.now;
        let packets =
            cluster.packets.iter_mut().filter(|packet| omitting_peers.contains(&packet.from));
        packets.for_each(|packet| omit_certificates(&mut packet.message));
        let late = cluster.packets.extract_if(.., |packet| {
            let PeerMessage::CatchUpResponse(CatchUpResponse::Chunk { blob, .. }) = packet.message
            else {
                return false;
            };
            packet.from == 0 && matches!(blob, BlobId::Checkpoints { .. })
        });
        delayed.extend(late.map(|packet| (now + delay, packet)));
        let due = delayed.extract_if(.., |(due_at, _)| *due_at <= now);
        cluster.packets.extend(due.map(|(_, packet)| packet));
        cluster.get_readiness(3).1 == 0 && cluster.has_record(3, 1)
    });
    (cluster.now - started_at, cluster)
}

/// Until it has answered, this peer cannot be told from the faulty one of the next test.
#[test]
fn backfill_waits_for_a_slow_peer_that_alone_has_the_certificates() {
    let (_, mut cluster) = measure_backfill(Duration::from_millis(1400), 1..3);
    let obligation = Obligation::Proof { slot: SlotId(0), period: 0 };
    let info = cluster.get_validator(3).storage.history().get_verdict(obligation).unwrap().unwrap();
    assert_eq!(info.proof.certified.successors.len(), 0);
}

#[test]
fn peer_that_answers_just_in_time_does_not_slow_every_batch_of_a_backfill() {
    let delay = Duration::from_millis(1400);
    let [usual, attacked] = [Duration::ZERO, delay].map(|delay| measure_backfill(delay, 0..3).0);
    assert!(attacked <= usual + 2 * delay, "the backfill took {attacked:?} instead of {usual:?}");
}

type Alteration = fn(&mut PeerMessage);

/// The history has ten batches. Validator 0 sends each of them with `alter`.
fn count_backfill_round_trips(alter: Alteration) -> u32 {
    const ROUND_TRIP: Duration = Duration::from_millis(400);
    let mut cluster = start_cluster_with_batch_size(1, 32);
    cluster.run_until_checkpoint(0, 321);
    cluster.restart_with_empty_disk(3);
    cluster.run_until(|cluster| cluster.get_readiness(3).1 > 0);
    let (started_at, mut delayed) = (cluster.now, Vec::new());
    cluster.run_until(|cluster| {
        let now = cluster.now;
        for mut packet in cluster.packets.extract_if(.., |packet| {
            matches!(packet.message, PeerMessage::CatchUpResponse(CatchUpResponse::Chunk { .. }))
        }) {
            if packet.from == 0 {
                alter(&mut packet.message);
            }
            delayed.push((now + ROUND_TRIP, packet));
        }
        let due = delayed.extract_if(.., |(due_at, _)| *due_at <= now);
        cluster.packets.extend(due.map(|(_, packet)| packet));
        cluster.get_readiness(3).1 == 0
    });
    let history = cluster.get_validator(3).storage.history();
    for index in (1..=300).map(CheckpointIndex) {
        let successors = history.get_certified_checkpoint(index).unwrap().unwrap().successors;
        assert!(successors.len() <= 32, "checkpoint {index} has {} successors", successors.len());
    }
    (cluster.now - started_at).div_duration_f64(ROUND_TRIP) as u32
}

#[test]
fn backfill_takes_fewer_round_trips_than_batches_beside_a_faulty_peer() {
    let flip_bit = |message: &mut PeerMessage| {
        if let PeerMessage::CatchUpResponse(CatchUpResponse::Chunk { bytes: Some(bytes), .. }) =
            message
        {
            bytes[20] ^= 1;
        }
    };
    let cases: [(Alteration, u32); 3] = [(|_| {}, 5), (omit_certificates, 9), (flip_bit, 9)];
    for (alter, max_count) in cases {
        let count = count_backfill_round_trips(alter);
        assert!(count <= max_count, "{count} round trips, expected at most {max_count}");
    }
}

fn start_cluster_with_closed_challenge() -> Cluster {
    close_challenge(start_cluster(1))
}

fn close_challenge(mut cluster: Cluster) -> Cluster {
    cluster.run_until_checkpoint(0, 5);
    let (customer, slots, expiry_round) = (CustomerId(0), vec![SlotId(0)], Round(60));
    let body = SubmissionBody::Challenges { customer, slots, first_nonce: 0, expiry_round };
    let key = SEED.derive_customer_seed(customer).to_signing_key();
    let results = cluster.submit_and_wait(0, body.sign(&cluster.chain, &key)).results;
    assert_eq!(results, [api::ItemResult::Filed { challenge: ChallengeId(0) }]);
    cluster.run_until(|cluster| {
        let snapshot = cluster.get_validator(0).storage.read_snapshot_checkpoint().unwrap();
        snapshot.is_some_and(|snapshot| snapshot.checkpoint.closed_challenge_end.0 > 0)
    });
    cluster
}

#[test]
fn backfill_asks_other_peers_for_omitted_challenges() {
    for omitting_peers in [0..1, 0..3] {
        let mut cluster = start_cluster_with_closed_challenge();
        cluster.backfill_from_omitting_peers(omitting_peers.clone(), omit_challenged_slots);
        let history = cluster.get_validator(3).storage.history();
        let count = history.list_challenges(Default::default(), 0, 10).map(|page| page.items.len());
        assert_eq!(count.ok(), (omitting_peers.len() < 3).then_some(1));
    }
}

#[test]
fn omission_does_not_stand_because_honest_peers_time_out() {
    let mut cluster = start_cluster_with_closed_challenge();
    cluster.restart_with_empty_disk(3);
    let silent_until = cluster.now + Duration::from_secs(10);
    cluster.run_until(|cluster| {
        let is_silent = cluster.now < silent_until;
        cluster.packets.retain_mut(|Packet { from, message, .. }| match message {
            PeerMessage::CatchUpResponse(CatchUpResponse::Chunk {
                blob: BlobId::Records { .. },
                ..
            }) => {
                if *from == 0 {
                    omit_challenged_slots(message);
                }
                *from == 0 || !is_silent
            }
            _ => true,
        });
        cluster.get_readiness(3) == (NodePhase::Ready, 0)
    });
    let history = cluster.get_validator(3).storage.history();
    assert_eq!(history.list_challenges(Default::default(), 0, 10).unwrap().items.len(), 1);
}

#[test]
fn records_count_as_missing_until_they_survive_a_crash() {
    let mut cluster = start_cluster(1);
    cluster.run_until_checkpoint(0, 45);
    cluster.restart_with_empty_disk(3);
    cluster.get_validator(3).is_archive_paused = true;
    cluster.run_until_only_backfill_remains(3);
    assert!(!cluster.get_validator(3).pending_archive.is_empty());
    assert!(cluster.get_readiness(3).1 >= 40);

    // No snapshot may follow, because it syncs the history.
    (0..3).for_each(|index| cluster.stop_validator(index));
    cluster.restart_with_empty_disk(3);
    (0..2).for_each(|index| cluster.start_validator(index));
    cluster.run_until(|cluster| cluster.has_record(3, 1) && cluster.get_readiness(3).1 == 0);
    cluster.restart_with_disk(3, cluster.take_backup(3));
    assert!(cluster.has_record(3, 1));
    assert_eq!(cluster.get_readiness(3).1, 0);
}

#[test]
fn replayed_records_count_as_missing_until_they_are_synced() {
    let mut cluster = start_cluster(1);
    cluster.stop_validator(3);
    cluster.run_until_checkpoint(0, 45);
    cluster.snapshot_threshold_commits = u64::MAX;
    cluster.start_validator(3);
    cluster.get_validator(3).is_archive_paused = true;
    cluster.run_until(|cluster| cluster.get_phase(3) == NodePhase::Ready);
    assert!(cluster.get_readiness(3).1 >= 40);
    cluster.get_validator(3).is_archive_paused = false;
    cluster.run_until(|cluster| cluster.get_readiness(3) == (NodePhase::Ready, 0));
}

#[test]
fn backfill_pauses_while_its_records_await_the_disk() {
    const MAX_PENDING_BYTES: usize = 12 << 20;
    let mut cluster = start_cluster(30_000);
    cluster.run_until_checkpoint(0, 205);
    cluster.restart_with_empty_disk(3);
    cluster.get_validator(3).is_archive_paused = true;
    cluster.run_until_only_backfill_remains(3);
    let pending = &cluster.get_validator(3).pending_archive;
    let byte_count: usize = pending.iter().map(ArchiveCommand::count_history_bytes).sum();
    assert!((1..MAX_PENDING_BYTES).contains(&byte_count), "byte_count is {byte_count}");
    let history = cluster.get_validator(0).storage.history();
    let slash_count = history.get_latest_checkpoint().unwrap().unwrap().checkpoint.slash_count;
    assert!(slash_count as usize * size_of::<Slash>() > MAX_PENDING_BYTES);
    cluster.get_validator(3).is_archive_paused = false;
    cluster.run_until(|cluster| cluster.get_readiness(3) == (NodePhase::Ready, 0));
}

#[test]
fn records_that_no_peer_holds_do_not_block_the_backfill_of_others() {
    let mut cluster = start_cluster(1);
    cluster.run_until_checkpoint(0, 45);
    (0..4).for_each(|index| cluster.stop_validator(index));
    for index in 0..4 {
        std::fs::remove_file(cluster.get_directory(index).join("history.redb")).unwrap();
        cluster.start_validator(index);
    }
    cluster.run_until_checkpoint(3, 50);
    cluster.stop_validator(3);
    cluster.run_until_checkpoint(0, 105);
    cluster.start_validator(3);
    cluster.run_until_checkpoint(3, 105);
    cluster.run_until(|cluster| cluster.get_readiness(3) == (NodePhase::Ready, 40));
    assert!((41..=100).all(|index| cluster.has_record(3, index)));

    // Its only gap now includes the lost records.
    cluster.restart_with_empty_disk(3);
    let wait = api::RecoveryWait::Backfill { checkpoint_count: 40 };
    cluster.run_until(|cluster| cluster.get_wait(3) == Some(wait));
    assert!((41..=100).all(|index| cluster.has_record(3, index)));
    let lost_ranges = vec![CheckpointIndex(1)..=CheckpointIndex(40)];
    cluster.get_validator(3).sequencer.set_lost_history_ranges(lost_ranges);
    cluster.run_until_ready(3);
}

/// Every validator holds the first 21 or more records, and lacks the others through 60.
fn start_cluster_with_lost_range() -> Cluster {
    let mut cluster = start_cluster(1);
    let mut histories = Vec::new();
    for checkpoint_index in [25, 65] {
        cluster.run_until_checkpoint(0, checkpoint_index);
        (0..4).for_each(|index| cluster.stop_validator(index));
        for index in 0..4 {
            let path = cluster.get_directory(index).join("history.redb");
            match histories.get(index) {
                Some(bytes) => std::fs::write(path, bytes).unwrap(),
                None => histories.push(std::fs::read(path).unwrap()),
            }
            cluster.start_validator(index);
        }
    }
    cluster.run_until_checkpoint(0, 85);
    assert!((0..4).all(|index| cluster.has_record(index, 21) && !cluster.has_record(index, 50)));
    cluster
}

#[test]
fn range_that_no_peer_holds_does_not_block_the_backfill_of_older_records() {
    let mut cluster = start_cluster_with_lost_range();
    cluster.restart_with_empty_disk(3);
    cluster.run_until(|cluster| (1..=21).chain(61..=80).all(|index| cluster.has_record(3, index)));
    assert_ne!(cluster.get_readiness(3).1, 0);
}

#[test]
fn older_records_that_one_peer_holds_are_backfilled_below_a_lost_range() {
    let mut cluster = start_cluster_with_lost_range();
    for index in 1..4 {
        cluster.stop_validator(index);
        std::fs::remove_file(cluster.get_directory(index).join("history.redb")).unwrap();
    }
    (1..4).for_each(|index| cluster.start_validator(index));
    cluster.run_until(|cluster| (1..=20).all(|index| cluster.has_record(3, index)));
}

#[test]
fn one_peer_cannot_invent_the_checkpoint_below_a_lost_range() {
    let mut cluster = start_cluster_with_lost_range();
    cluster.restart_with_empty_disk(3);
    let mut forgery_count = 0;
    cluster.run_until(|cluster| {
        for packet in cluster.packets.iter_mut().filter(|packet| packet.from == 0) {
            if let PeerMessage::CatchUpResponse(CatchUpResponse::Chunk {
                blob: BlobId::Checkpoints { start, count: 1 },
                bytes: bytes @ None,
                ..
            }) = &mut packet.message
            {
                let checkpoint = Checkpoint { index: *start, ..Checkpoint::default() };
                *bytes = Some(encode(&(checkpoint, None::<Certificate>)));
                forgery_count += usize::from(*start < 60);
            }
        }
        (1..=21).all(|index| cluster.has_record(3, index))
    });
    assert_ne!(forgery_count, 0);
    assert!(!cluster.has_record(3, 50));
}

/// Returns the number of challenges that validator 3 lists for customer 0, after a backfill in
/// which `alter` has changed each answer about customers that one of `peers` sent.
fn count_backfilled_challenges(
    peers: Range<usize>,
    alter: fn(&mut CustomerResponse),
) -> Option<usize> {
    let mut cluster = start_cluster_with_closed_challenge();
    cluster.backfill_from_omitting_peers(peers, |message| {
        if let PeerMessage::CatchUpResponse(CatchUpResponse::Customers(response)) = message {
            alter(response);
        }
    });
    let filter = ChallengeFilter { slot: None, customer: Some(CustomerId(0)) };
    let page = cluster.get_validator(3).storage.history().list_challenges(filter, 0, 10);
    page.ok().map(|page| page.items.len())
}

#[test]
fn backfill_restores_the_customers_of_challenges() {
    assert_eq!(count_backfilled_challenges(0..0, |_| {}), Some(1));
}

#[test]
fn one_peer_cannot_replace_or_withhold_the_customers_of_challenges() {
    let alterations: [fn(&mut CustomerResponse); 3] = [
        |response| response.customers.fill(CustomerId(7)),
        |response| {
            response.customers.fill(CustomerId(7));
            response.digest =
                Some(Digest::hash_value("proofledger/v4/customers", &[CustomerId(7)][..]));
        },
        |response| (response.digest, response.customers) = (None, Vec::new()),
    ];
    for (alter, peer) in alterations.into_iter().flat_map(|alter| [(alter, 0), (alter, 1)]) {
        assert_eq!(count_backfilled_challenges(peer..peer + 1, alter), Some(1));
    }
}

#[test]
fn customers_are_fetched_and_stored_by_checkpoint_if_peers_lack_different_ones() {
    let mut cluster = start_cluster(3);
    let (customer, key) =
        (CustomerId(0), SEED.derive_customer_seed(CustomerId(0)).to_signing_key());
    for (first_nonce, index) in [3, 7, 11].into_iter().enumerate() {
        cluster.run_until_checkpoint(0, index);
        let expiry_round = cluster.get_consensus(0).own_round() + 40;
        let body = SubmissionBody::Challenges {
            customer,
            slots: vec![SlotId(first_nonce as u32)],
            first_nonce: first_nonce as u64,
            expiry_round,
        };
        cluster.submit_and_wait(0, body.sign(&cluster.chain, &key));
    }
    let list_challenges = |cluster: &mut Cluster, index| {
        let filter = ChallengeFilter { slot: None, customer: Some(customer) };
        cluster.get_validator(index).storage.history().list_challenges(filter, 0, 10).unwrap().items
    };
    cluster.run_until(|cluster| list_challenges(cluster, 0).len() == 3);
    let expected = list_challenges(&mut cluster, 0);
    assert!(expected[0].checkpoint < expected[2].checkpoint, "{expected:?}");
    cluster.run_until_checkpoint(0, expected[2].checkpoint.0.next_multiple_of(20) + 5);
    cluster.restart_with_empty_disk(3);
    cluster.run_until(|cluster| {
        for packet in &mut cluster.packets {
            if let PeerMessage::CatchUpResponse(CatchUpResponse::Customers(response)) =
                &mut packet.message
            {
                let CustomerRequest { first, count, .. } = response.request;
                // Validator 0 lacks the first customer, and validator 2 the last.
                let is_lacking =
                    (first.0..first.0 + u64::from(count)).contains(&(packet.from as u64));
                response.digest = response.digest.filter(|_| packet.from == 1 || !is_lacking);
            }
        }
        cluster.get_readiness(3) == (NodePhase::Ready, 0)
    });
    assert_eq!(list_challenges(&mut cluster, 3), expected);
}

#[test]
fn customers_that_too_few_peers_hold_do_not_block_the_backfill() {
    assert_eq!(count_backfilled_challenges(1..3, |response| response.digest = None), None);
}

/// The operator deletes the next disk as soon as a validator signs blocks again.
#[test]
fn verdicts_survive_disk_replacements_that_do_not_wait_for_readiness() {
    let mut cluster = start_cluster(1);
    cluster.run_until_checkpoint(0, 25);
    for index in 0..4 {
        cluster.restart_with_empty_disk(index);
        cluster.get_validator(index).is_archive_paused = true;
        cluster.run_until_only_backfill_remains(index);
        assert!(!cluster.run_with_timeout(1, |cluster| cluster.get_wait(index).is_none()));
        cluster.get_validator(index).is_archive_paused = false;
        cluster.run_until(|cluster| cluster.get_wait(index).is_none());
        assert!(cluster.has_record(index, 1), "validator {index} signs without checkpoint 1");
    }
}
