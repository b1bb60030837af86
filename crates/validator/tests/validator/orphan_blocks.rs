//! What peers still hold of a lost history must neither halt `recover` nor enter the continued chain.

use proofledger_consensus::{BlockEnvelope, Message};
use proofledger_expected_failure::expect_failure;
use proofledger_storage::Storage;
use proofledger_types::api::RecoveryWait;
use proofledger_types::*;
use proofledger_validator::*;

use crate::durable_cluster::*;

/// Validators 0 to 3 import the copy of `SURVIVOR`, and 4 starts on an empty directory.
const IMPORTER_COUNT: usize = 4;
const EXCLUDED: usize = 5;
const SURVIVOR: usize = 6;
const LOST_ROUND: Round = Round(40);

/// Returns the cluster after `SURVIVOR` has stopped in round 20, and the others' blocks of `LOST_ROUND`.
fn run_without_survivor(version: ProtocolVersion) -> (Cluster, Vec<BlockEnvelope>) {
    let parameters = Parameters { signatures: SignatureMode::Simulated, ..Parameters::default() };
    let registry = SEED.build_registry(2, 1, [ProviderId(0)]);
    let genesis = Genesis { version, ..SEED.build_genesis(parameters, &[Stake(1); 7], &registry) };
    let mut cluster = Cluster::new(genesis, registry);
    cluster.initialize_validators(7);
    cluster.run_until_round(Round(20));
    cluster.stop_validator(SURVIVOR);
    let references = cluster.run_until_round(LOST_ROUND).into_iter().enumerate();
    let blocks =
        references.map(|(index, reference)| cluster.get_consensus(index).find_block(reference));
    let blocks = blocks.map(Option::unwrap).collect();
    (cluster, blocks)
}

/// Stops every validator but `SURVIVOR`, and starts the recovery.
fn start_recovery(cluster: &mut Cluster) {
    (0..SURVIVOR).for_each(|index| cluster.stop_validator(index));
    cluster.packets.clear();
    let source = cluster.take_backup(SURVIVOR);
    (0..IMPORTER_COUNT).for_each(|index| cluster.recover_from(index, &source, &[EXCLUDED]));
    cluster.restart_with_empty_disk(IMPORTER_COUNT);
}

fn send_from_excluded(cluster: &mut Cluster, to: usize, envelope: &BlockEnvelope) {
    let message = PeerMessage::Consensus(Message::Block(envelope.clone()));
    cluster.packets.push(Packet { from: EXCLUDED, to, epoch: EpochTag::default(), message });
}

/// `SURVIVOR` has received the last blocks of the lost validators, but not their parents.
fn recover_with_orphan_blocks(version: ProtocolVersion) -> Cluster {
    let (mut cluster, blocks) = run_without_survivor(version);
    (0..SURVIVOR).for_each(|index| cluster.stop_validator(index));
    cluster.packets.clear();
    cluster.start_validator(SURVIVOR);
    blocks.iter().for_each(|envelope| send_from_excluded(&mut cluster, SURVIVOR, envelope));
    cluster.run_with_timeout(1, |_| false);
    let orphan = cluster.get_consensus(SURVIVOR).get_latest_block(to_validator(0));
    assert_eq!(orphan.unwrap().round(), LOST_ROUND);
    start_recovery(&mut cluster);
    cluster
}

/// Returns whether commits pass the lost rounds. `edit_packets` runs before each step.
fn passes_lost_rounds(cluster: &mut Cluster, mut edit_packets: impl FnMut(&mut Cluster)) -> bool {
    let has_passed = cluster.run_with_timeout(20, |cluster| {
        edit_packets(cluster);
        let mut indexes = (0..=IMPORTER_COUNT).chain([SURVIVOR]);
        indexes.all(|index| {
            cluster.get_consensus(index).commit_state().leader_round() > LOST_ROUND + 5
        })
    });
    cluster.assert_no_equivocation();
    has_passed
}

fn get_recovery_wait(cluster: &mut Cluster, index: usize) -> Option<RecoveryWait> {
    cluster.get_validator(index).sequencer.get_status().recovery_wait
}

#[test]
fn cutoff_abandons_own_blocks_that_no_participant_has_accepted() {
    let mut cluster = recover_with_orphan_blocks(4);
    assert!(passes_lost_rounds(&mut cluster, |_| {}));
}

#[test]
fn own_block_that_a_participant_has_accepted_is_still_awaited() {
    let mut cluster = recover_with_orphan_blocks(4);
    cluster.run_with_timeout(5, |cluster| {
        for packet in cluster.packets.iter_mut().filter(|packet| packet.from == SURVIVOR) {
            if let PeerMessage::Cutoffs(report) = &mut packet.message {
                report.held_rounds[0] = LOST_ROUND;
            }
        }
        false
    });
    assert_eq!(
        get_recovery_wait(&mut cluster, 0),
        Some(RecoveryWait::History { round: LOST_ROUND })
    );
}

/// After the copy, `SURVIVOR` accepts one more block of validator 0, and receives a later one without parents.
#[test]
fn accepted_block_below_an_orphan_reaches_its_author() {
    let (mut cluster, orphans) = run_without_survivor(4);
    let blocks = cluster.get_validator(0).storage.read_blocks(Round(20)).unwrap();
    (0..SURVIVOR).for_each(|index| cluster.stop_validator(index));
    let source = cluster.take_backup(SURVIVOR);
    cluster.start_validator(SURVIVOR);
    let round = cluster.get_consensus(SURVIVOR).get_accepted_round(to_validator(0)) + 1;
    let is_next = |envelope: &&BlockEnvelope| {
        (envelope.block.author(), envelope.block.round()) == (to_validator(0), round)
    };
    for envelope in [blocks.iter().find(is_next).unwrap(), &orphans[0]] {
        send_from_excluded(&mut cluster, SURVIVOR, envelope);
    }
    cluster.run_with_timeout(1, |_| false);
    (0..=IMPORTER_COUNT).for_each(|index| cluster.recover_from(index, &source, &[EXCLUDED]));
    let has_passed = passes_lost_rounds(&mut cluster, |_| {});
    expect_failure("has not resumed", || assert!(has_passed, "the chain has not resumed"));
    assert_eq!(get_recovery_wait(&mut cluster, 0), Some(RecoveryWait::History { round }));
}

/// Without a cutoff the blocks stay valid, so their rounds must not be signed while a peer holds them.
#[test]
fn known_issue_orphan_blocks_halt_a_recovery_in_version_3_until_a_restart() {
    let mut cluster = recover_with_orphan_blocks(3);
    let has_resumed =
        cluster.run_with_timeout(5, |cluster| cluster.get_consensus(SURVIVOR).own_round() > 25);
    expect_failure("has not resumed", || assert!(has_resumed, "the chain has not resumed"));
    for index in 0..IMPORTER_COUNT {
        let wait = get_recovery_wait(&mut cluster, index);
        assert_eq!(wait, Some(RecoveryWait::History { round: LOST_ROUND }), "validator {index}");
    }
    for index in [SURVIVOR].into_iter().chain(0..=IMPORTER_COUNT) {
        cluster.stop_validator(index);
        cluster.start_validator(index);
    }
    assert!(passes_lost_rounds(&mut cluster, |_| {}));
}

#[test]
fn excluded_validator_cannot_halt_a_recovery_by_sending_importers_their_lost_blocks() {
    for version in [3, 4] {
        let (mut cluster, blocks) = run_without_survivor(version);
        start_recovery(&mut cluster);
        cluster.start_validator(SURVIVOR);
        let has_passed = passes_lost_rounds(&mut cluster, |cluster| {
            for (index, envelope) in blocks.iter().enumerate().take(IMPORTER_COUNT) {
                if cluster.get_consensus(index).get_accepted_round(to_validator(index)) <= 25 {
                    send_from_excluded(cluster, index, envelope);
                }
            }
        });
        assert!(has_passed, "version is {version}");
    }
}

/// `SURVIVOR` has the summaries of the lost commits. After the cutoff, a faulty peer serves those commits.
#[test]
fn commits_that_were_attested_before_a_cutoff_are_not_applied_after_it() {
    let (mut cluster, _) = run_without_survivor(4);
    let lost_disk = cluster.take_backup(0);
    let lost_storage = Storage::open_unshared(lost_disk.path(), &cluster.chain, to_id(0)).unwrap();
    let is_commit_request = |packet: &Packet| {
        let PeerMessage::CatchUpRequest(CatchUpRequest::Chunk { blob, .. }) = packet.message else {
            return false;
        };
        packet.from == SURVIVOR && matches!(blob, BlobId::Commits { .. })
    };
    cluster.drops_blocks = true;
    cluster.start_validator(SURVIVOR);
    cluster.run_until(|cluster| cluster.packets.iter().any(is_commit_request));
    start_recovery(&mut cluster);
    cluster.drops_blocks = false;
    let has_passed = passes_lost_rounds(&mut cluster, |cluster| {
        let has_cutoff =
            !cluster.get_validator(SURVIVOR).storage.read_cutoffs().unwrap().is_empty();
        let requests = Vec::from_iter(
            cluster.packets.extract_if(.., |packet| has_cutoff && is_commit_request(packet)),
        );
        for Packet { from, to, epoch, message } in requests {
            let PeerMessage::CatchUpRequest(request) = message else { unreachable!() };
            let message =
                serve_request(&lost_storage, to_validator(from), &request, &Limits::default())
                    .unwrap();
            cluster.packets.push(Packet { from: to, to: from, epoch, message });
        }
    });
    assert!(has_passed);
}
