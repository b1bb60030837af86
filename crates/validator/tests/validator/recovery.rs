//! Lost and rolled-back disks cause no second block for a round and break no receipt.

use proofledger_consensus::MAX_SECURING_ROUNDS;
use proofledger_storage::Storage;
use proofledger_types::api::{NodePhase, RecoveryWait};
use proofledger_types::*;
use proofledger_validator::PeerMessage;
use tempfile::TempDir;

use crate::durable_cluster::*;

fn start_cluster(validator_count: usize) -> Cluster {
    let parameters = Parameters {
        period_rounds: 100,
        signatures: SignatureMode::Simulated,
        ..Parameters::default()
    };
    let mut cluster = Cluster::start(parameters, &vec![Stake(1); validator_count], validator_count);
    cluster.run_until_round(Round(20));
    cluster
}

impl Cluster {
    pub fn restart_with_disk(&mut self, index: usize, disk: TempDir) {
        self.stop_validator(index);
        self.restore_backup(index, disk);
        self.start_validator(index);
    }

    pub fn restart_with_empty_disk(&mut self, index: usize) {
        self.restart_with_disk(index, TempDir::new().unwrap());
    }

    fn initialize_disk(&self, index: usize) -> TempDir {
        let disk = TempDir::new().unwrap();
        Storage::initialize(disk.path(), &self.chain, to_id(index)).unwrap();
        disk
    }

    pub fn get_wait(&mut self, index: usize) -> Option<RecoveryWait> {
        self.get_validator(index).sequencer.get_status().recovery_wait
    }

    pub fn is_ready(&self, index: usize) -> bool {
        self.get_phase(index) == NodePhase::Ready
    }

    /// Runs for a minute, in which `index` must keep waiting, and returns its last reason.
    #[track_caller]
    pub fn expect_wait(&mut self, index: usize) -> RecoveryWait {
        self.run_step();
        assert!(!self.run_with_timeout(60, |cluster| cluster.get_wait(index).is_none()));
        assert!(matches!(self.get_phase(index), NodePhase::Recovering | NodePhase::CatchingUp));
        self.get_wait(index).unwrap()
    }

    /// Stops validator 3, and runs until the others have proposed round 30.
    pub fn run_bare_quorum(&mut self) {
        self.stop_validator(3);
        self.run_until_round(Round(30));
    }

    /// Leaves a receipted proof that only the promises of validators 1 and 2 protect.
    pub fn stop_author_after_receipt(&mut self) {
        self.obtain_receipt(0);
        assert_eq!(self.get_consensus(0).own_round(), 30, "the receipt is from acknowledgements");
        self.stop_validator(0);
    }

    #[track_caller]
    pub fn run_until_ready(&mut self, index: usize) {
        self.run_until(|cluster| cluster.is_ready(index));
    }

    #[track_caller]
    fn assert_receipt_holds(&mut self) {
        self.run_until(|cluster| cluster.get_consensus(3).own_round() >= 130);
        assert_eq!(self.get_validator(3).slashes.iter().find(|slash| slash.period == 0), None);
        self.assert_no_equivocation();
    }

    #[track_caller]
    pub fn assert_no_equivocation(&self) {
        for validator in self.validators.iter().flatten() {
            let peers = validator.sequencer.get_peer_statuses();
            assert!(peers.iter().all(|peer| !peer.has_equivocated), "{peers:?}");
        }
    }
}

#[test]
fn receipt_survives_successive_disk_losses() {
    let mut cluster = start_cluster(4);
    cluster.run_bare_quorum();
    let author_disk = cluster.take_backup(0);
    cluster.stop_author_after_receipt();
    cluster.start_validator(3);
    cluster.run_until_ready(3);

    // Validator 0 may hold a block of validator 1 for the very round that the others need.
    cluster.restart_with_empty_disk(1);
    assert_eq!(
        cluster.expect_wait(1),
        RecoveryWait::Quorum { answered_stake: Stake(2), total_stake: Stake(4) }
    );
    // The author returns without the proof, so the receipt still rests on the witnesses alone.
    cluster.restart_with_disk(0, author_disk);
    cluster.run_until_ready(1);
    cluster.restart_with_empty_disk(2);
    cluster.run_until_ready(2);
    cluster.assert_receipt_holds();
}

#[test]
fn receipt_survives_the_loss_of_its_author_and_then_of_every_disk_in_turn() {
    let mut cluster = start_cluster(7);
    cluster.run_until_round(Round(30));
    cluster.stop_author_after_receipt();
    for index in [1, 2, 4, 5, 6, 3] {
        cluster.restart_with_empty_disk(index);
        cluster.run_until_ready(index);
    }
    cluster.assert_receipt_holds();
}

/// Such a validator counts as Byzantine, so two of seven are the most that the fault model allows.
#[test]
fn receipt_survives_successive_rollbacks_that_no_block_reveals() {
    let mut cluster = start_cluster(7);
    cluster.stop_validator(4);
    cluster.run_bare_quorum();
    let backups = [1, 2].map(|index| (index, cluster.take_backup(index)));
    cluster.stop_author_after_receipt();
    [3, 4].into_iter().for_each(|index| cluster.start_validator(index));
    for (index, backup) in backups {
        cluster.restart_with_disk(index, backup);
        cluster.run_step();
        cluster.run_until(|cluster| {
            cluster.packets.retain(|packet| !matches!(packet.message, PeerMessage::Consensus(_)));
            cluster.get_wait(index).is_none()
        });
    }
    cluster.assert_receipt_holds();
}

/// The validator cannot tell this from a crash before the fragment, after which the quorum needs it.
#[test]
fn backup_that_lacks_only_a_promise_costs_no_receipt_without_byzantine_validators() {
    let mut cluster = start_cluster(4);
    cluster.run_bare_quorum();
    let backup = cluster.take_backup(1);
    cluster.stop_author_after_receipt();
    cluster.start_validator(3);
    cluster.restart_with_disk(1, backup);
    cluster.run_step();
    let is_trusted = cluster.run_with_timeout(10, |cluster| {
        cluster.packets.retain(|packet| !matches!(packet.message, PeerMessage::Consensus(_)));
        cluster.get_wait(1).is_none()
    });
    assert!(is_trusted, "the restarted validator does not resume");
    cluster.assert_receipt_holds();
}

#[test]
fn validators_with_empty_disks_do_not_restart_the_chain() {
    let mut cluster = start_cluster(4);
    cluster.stop_validator(3);
    (0..3).for_each(|index| cluster.restart_with_empty_disk(index));
    let expected = RecoveryWait::Operator { lost_stake: Stake(3), total_stake: Stake(4) };
    assert_eq!(cluster.expect_wait(0), expected);
    assert_eq!(cluster.get_consensus(0).highest_round(), 0);
    cluster.start_validator(3);
    assert_eq!(cluster.expect_wait(1), expected);
    assert_eq!(cluster.get_wait(3), Some(expected));
}

/// A block of the lost disk can help to secure another validator's block for some rounds, in
/// which a block that does not descend from it would void that validator's receipts.
#[test]
fn first_block_after_a_disk_loss_need_not_descend_from_the_last() {
    for is_initialized in [false, true] {
        let mut cluster = start_cluster(4);
        match is_initialized {
            true => cluster.restart_with_disk(0, cluster.initialize_disk(0)),
            false => cluster.restart_with_empty_disk(0),
        }
        cluster.run_until(|cluster| cluster.get_consensus(0).own_round() > 20);
        assert!(cluster.get_consensus(0).own_round() > 20 + MAX_SECURING_ROUNDS);
        cluster.assert_no_equivocation();
    }
}

/// Initializes a quorum again, and starts the validator that can contradict it after a delay.
fn repeat_initialization(delay_seconds: u64) -> Cluster {
    let mut cluster = start_cluster(4);
    cluster.stop_validator(3);
    (0..3).for_each(|index| cluster.restart_with_disk(index, cluster.initialize_disk(index)));
    cluster.run_with_timeout(delay_seconds, |_| false);
    cluster.start_validator(3);
    cluster
}

#[test]
fn quorum_with_stale_disks_waits_for_a_peer_that_connects_later() {
    let mut cluster = repeat_initialization(2);
    assert_eq!(cluster.get_consensus(0).own_round(), 0);
    assert!(matches!(cluster.expect_wait(0), RecoveryWait::Operator { .. }));
}

#[test]
fn late_answer_stops_a_validator_that_has_trusted_a_stale_disk() {
    let mut cluster = repeat_initialization(8);
    assert!(cluster.get_consensus(0).own_round() > 20);
    // The chain has forked, so any other message could stop a validator with a divergence first.
    cluster.run_until(|cluster| {
        cluster.packets.retain(|Packet { from, to, message, .. }| {
            matches!(message, PeerMessage::RecoveryQuery | PeerMessage::RecoveryAnswer(_))
                || (*from != 3 && *to != 3)
        });
        (0..3).all(|index| cluster.get_wait(index).is_some())
    });
    cluster.stop_validator(3);
    cluster.stop_validator(0);
    cluster.start_validator(0);
    assert_eq!(
        cluster.expect_wait(0),
        RecoveryWait::Operator { lost_stake: Stake(3), total_stake: Stake(4) }
    );
}

impl Cluster {
    /// Stops validator 0 after its peers have received its round 22 block, but not its round 21
    /// block. Once its disk is lost, no validator can accept the round 22 block.
    fn stop_after_orphan_block(&mut self) {
        self.run_step();
        self.run_until(|cluster| {
            let has_proposed = cluster.get_consensus(0).own_round() == 22;
            cluster.packets.retain(|packet| has_proposed || packet.from != 0);
            has_proposed
        });
        self.run_step();
        self.stop_validator(0);
    }
}

#[test]
fn orphan_block_of_a_lost_disk_does_not_halt_the_next_recovery() {
    let mut cluster = start_cluster(4);
    cluster.stop_after_orphan_block();
    for index in 0..2 {
        cluster.restart_with_empty_disk(index);
        cluster.run_until(|cluster| cluster.is_ready(index));
    }
    cluster.assert_no_equivocation();
}

/// Each answer holds a block, and competes with catch-up for the link.
#[test]
fn running_peer_is_not_queried_every_second() {
    let mut cluster = start_cluster(4);
    cluster.stop_validator(3);
    cluster.restart_with_empty_disk(0);
    let mut query_count = 0;
    cluster.run_with_timeout(20, |cluster| {
        let packets = cluster.packets.iter().filter(|packet| packet.to == 1);
        query_count +=
            packets.filter(|packet| matches!(packet.message, PeerMessage::RecoveryQuery)).count();
        false
    });
    assert!((1..=2).contains(&query_count), "query_count is {query_count}");
}
