//! Validators cross epoch boundaries with crashes, lost disks, laggards and faulty peers.

use std::sync::Arc;

use proofledger_consensus::{EquivocationProof, MAX_SECURING_ROUNDS, Message};
use proofledger_types::api::{ItemResult, NodePhase, RecoveryWait};
use proofledger_types::*;
use proofledger_validator::*;

use crate::durable_cluster::*;

const PERIOD_ROUNDS: u64 = 80;
const EVERYONE: [usize; 4] = [0, 1, 2, 3];

/// Starts four validators and schedules the version that exists only for tests.
fn start_cluster() -> Cluster {
    let parameters = Parameters {
        period_rounds: PERIOD_ROUNDS,
        min_round_interval_ms: 20,
        snapshot_interval_checkpoints: 5,
        signatures: SignatureMode::Simulated,
        ..Parameters::default()
    };
    let registry = SEED.build_registry(2, 1, [ProviderId(0)]);
    let genesis = SEED.build_genesis(parameters, &[Stake(1); 4], &registry);
    let mut cluster = Cluster::new(genesis, registry);
    cluster.max_protocol_version = TEST_PROTOCOL_VERSION + 1;
    cluster.initialize_validators(4);
    cluster.run_until(|cluster| cluster.get_consensus(0).commit_state().index() > 5);
    cluster.schedule_upgrade();
    cluster
}

impl Cluster {
    fn get_epoch(&self, index: usize) -> &Arc<Epoch> {
        self.validators[index].as_ref().unwrap().sequencer.epoch()
    }

    fn is_closed(&mut self, index: usize) -> bool {
        self.get_validator(index).evaluator.is_closed()
    }

    fn get_ledger_status(&mut self, index: usize) -> api::LedgerStatus {
        self.get_validator(index).evaluator.ledger().read().get_status()
    }

    pub fn schedule_upgrade(&mut self) {
        let protocol_version = self.get_epoch(0).config().version + 1;
        let operation = MarketOperation::ScheduleUpgrade { protocol_version, first_period: 0 };
        let sequence = self.get_ledger_status(0).market_sequence;
        let body = SubmissionBody::Market { sequence, operation };
        let submission = body.sign(&self.chain, &SEED.derive_market_seed().to_signing_key());
        assert_eq!(self.submit_and_wait(0, submission).results, [ItemResult::Applied]);
    }

    /// Runs until validator 0 is `round_count` rounds from the end of epoch 0.
    fn approach_close(&mut self, round_count: u64) {
        self.run_until(|cluster| {
            cluster.get_consensus(0).own_round() >= 2 * PERIOD_ROUNDS - round_count
        });
    }

    /// Runs until `validators` have certified a checkpoint of `epoch` and hold the whole history.
    #[track_caller]
    fn run_until_epoch(&mut self, epoch: u32, validators: &[usize]) {
        self.run_until(|cluster| {
            validators.iter().all(|&index| {
                let descriptor = cluster.get_epoch(index).descriptor().clone();
                let status = cluster.get_validator(index).sequencer.get_status();
                descriptor.index == EpochIndex(epoch)
                    && (status.phase, status.backfill_checkpoint_count) == (NodePhase::Ready, 0)
                    && cluster.get_ledger_status(index).settled_checkpoint_index
                        >= descriptor.first_checkpoint
            })
        });
        self.assert_no_equivocation();
    }

    fn restart_validator(&mut self, index: usize) {
        self.stop_validator(index);
        self.start_validator(index);
    }

    /// Closes epoch 0 at validators 0 to 2, without a certificate: validator 3 is down, and
    /// validator 2 withholds its votes.
    fn close_without_certificate(&mut self) {
        self.approach_close(5);
        self.stop_validator(3);
        self.get_validator(2).withholds_votes = true;
        self.run_until(|cluster| (0..3).all(|index| cluster.is_closed(index)));
    }
}

#[test]
fn proof_that_is_admitted_after_the_close_gets_its_receipt_in_the_next_epoch() {
    let mut cluster = start_cluster();
    cluster.run_until(|cluster| cluster.is_closed(0));
    let receipt = cluster.obtain_receipt(0);
    assert_eq!(receipt.obligations, [Obligation::Proof { slot: SlotId(0), period: 2 }]);
    assert_eq!(cluster.get_epoch(0).config().version, TEST_PROTOCOL_VERSION);
    assert_eq!(cluster.get_ledger_status(0).proved_count, 1);
}

#[test]
fn response_whose_deadline_is_after_the_close_gets_no_receipt_from_an_unordered_block() {
    let mut cluster = start_cluster();
    cluster.approach_close(30);
    let (customer, provider, challenge) = (CustomerId(0), ProviderId(0), ChallengeId(0));
    let body =
        SubmissionBody::Challenge { customer, slot: SlotId(0), nonce: 0, expiry_round: Round(200) };
    let submission =
        body.sign(&cluster.chain, &SEED.derive_customer_seed(customer).to_signing_key());
    assert_eq!(cluster.submit_and_wait(0, submission).results, [ItemResult::Filed { challenge }]);

    // The witnesses acknowledge the response at once, for a round that the epoch does not reach.
    cluster.approach_close(0);
    let terms =
        cluster.get_validator(0).evaluator.ledger().read().get_challenge(challenge).unwrap().terms;
    let token =
        terms.to_statement(SEED.derive_slot_content(SlotId(0)), ProofScheme::Token).compute_token();
    let body = SubmissionBody::Response { provider, challenge, evidence: Evidence::Token(token) };
    let submission =
        body.sign(&cluster.chain, &SEED.derive_provider_seed(provider).to_signing_key());
    assert_eq!(cluster.submit_and_wait(0, submission).results, [ItemResult::Receipted]);
    assert_eq!(cluster.get_epoch(0).index(), EpochIndex(1));
}

#[test]
fn validators_stay_ready_through_a_handover() {
    let mut cluster = start_cluster();
    cluster.run_until(|cluster| {
        assert!(EVERYONE.iter().all(|&index| cluster.get_phase(index) == NodePhase::Ready));
        cluster.get_ledger_status(0).period == 3
    });
    cluster.run_until_epoch(1, &EVERYONE);
}

#[test]
fn closed_epoch_commits_nothing_until_a_recovering_validator_adds_the_last_vote() {
    let mut cluster = start_cluster();
    cluster.close_without_certificate();
    let closing_state = cluster.get_consensus(0).commit_state().clone();
    cluster.run_with_timeout(30, |_| false);
    cluster.restart_validator(0);
    cluster.run_with_timeout(30, |_| false);
    assert_eq!(cluster.get_consensus(0).commit_state(), &closing_state);
    let added_rounds = cluster.get_consensus(0).own_round() - closing_state.leader_round();
    assert!((40..120).contains(&added_rounds), "added_rounds is {added_rounds}");
    cluster.restart_with_empty_disk(3);
    cluster.run_until_epoch(1, &EVERYONE);
}

/// The lost disk may have held the only certificate, and a block of the next epoch.
#[test]
fn lost_disk_does_not_recover_in_a_closed_epoch() {
    let mut cluster = start_cluster();
    cluster.close_without_certificate();
    cluster.restart_with_empty_disk(3);
    cluster.get_validator(3).withholds_votes = true;
    let RecoveryWait::NetworkProgress { round } = cluster.expect_wait(3) else { panic!() };
    assert!(cluster.get_consensus(3).highest_round() > round);
    cluster.restart_validator(2);
    cluster.run_until(|cluster| cluster.get_epoch(3).index() == EpochIndex(1));
    let first_round = cluster.get_epoch(3).descriptor().first_round;
    cluster.run_until(|cluster| cluster.get_consensus(3).own_round() >= first_round);
    assert!(cluster.get_consensus(3).own_round() > first_round + MAX_SECURING_ROUNDS);
}

#[test]
fn power_loss_of_all_validators_after_any_write_of_the_handover_is_harmless() {
    let mut cluster = start_cluster();
    cluster.approach_close(1);
    (0..4).for_each(|index| cluster.stop_validator(index));
    let mut backups = EVERYONE.map(|index| cluster.take_backup(index));
    for write_count in (0..).step_by(3) {
        for (index, backup) in backups.into_iter().enumerate() {
            cluster.stop_validator(index);
            cluster.restore_backup(index, backup);
        }
        backups = EVERYONE.map(|index| cluster.take_backup(index));
        (0..4).for_each(|index| cluster.start_validator(index));
        cluster.remaining_durable_writes = Some(write_count);
        cluster.run_until(|cluster| cluster.remaining_durable_writes == Some(0));
        let is_complete = EVERYONE.iter().all(|&index| {
            let EpochDescriptor { index: epoch, first_round, .. } =
                *cluster.get_epoch(index).descriptor();
            epoch == EpochIndex(1) && cluster.get_consensus(index).own_round() > first_round
        });
        cluster.remaining_durable_writes = None;
        (0..4).for_each(|index| cluster.stop_validator(index));
        (0..4).for_each(|index| cluster.start_validator(index));
        cluster.run_until_epoch(1, &EVERYONE);
        if is_complete {
            return;
        }
    }
}

#[test]
fn laggard_crosses_two_boundaries_by_commits_or_by_a_snapshot() {
    let mut cluster = start_cluster();
    cluster.stop_validator(3);
    let backups = [(); 2].map(|()| cluster.take_backup(3));
    cluster.run_until_epoch(1, &[0]);
    cluster.schedule_upgrade();
    cluster.run_until_epoch(2, &[0]);
    cluster.run_with_timeout(2, |_| false);
    for (backup, snapshot_threshold_commits) in backups.into_iter().zip([u64::MAX, 1]) {
        cluster.snapshot_threshold_commits = snapshot_threshold_commits;
        // The second start is a rollback: the first one has signed blocks of epoch 2.
        cluster.restart_with_disk(3, backup);
        cluster.run_until(|cluster| cluster.get_epoch(3).index() > EpochIndex(0));
        assert_eq!(cluster.get_validator(3).storage.get_log_epoch(), EpochIndex(0));
        cluster.restart_validator(3);
        cluster.run_until_epoch(2, &EVERYONE);
        cluster.restart_validator(3);
        cluster.run_until_epoch(2, &EVERYONE);
        cluster.run_with_timeout(1, |_| false);

        let (chain, storage) =
            (cluster.chain.clone_at_genesis(), &cluster.get_validator(3).storage);
        let has_replayed = storage.read_commit(CommitIndex(200)).unwrap().is_some();
        assert_eq!(has_replayed, snapshot_threshold_commits > 1);
        for handover in storage.read_handovers().unwrap() {
            chain.add_handover(&handover).unwrap();
            let (checkpoint, certificate) =
                storage.read_checkpoint(handover.certified.checkpoint.index).unwrap().unwrap();
            assert_eq!(checkpoint, handover.certified.checkpoint);
            certificate.unwrap().verify(&chain).unwrap();
        }
        assert_eq!(chain.latest_epoch().index(), EpochIndex(2));
        assert_eq!(storage.read_history_gaps().unwrap(), []);
    }
}

#[test]
fn recovery_continues_from_a_survivor_on_either_side_of_the_handover() {
    for has_handover in [false, true] {
        let mut cluster = start_cluster();
        match has_handover {
            true => cluster.run_until_epoch(1, &EVERYONE),
            false => cluster.close_without_certificate(),
        }
        cluster.run_with_timeout(1, |_| false);
        let bundle = cluster.lose_disks_except(&[0], 1);
        cluster.apply_bundle(&bundle, EVERYONE);
        cluster.run_until_resumed(&bundle, EVERYONE);
    }
}

#[test]
fn validator_without_the_next_version_relays_the_handover_and_then_stops() {
    let mut cluster = start_cluster();
    cluster.max_protocol_version = LATEST_PROTOCOL_VERSION;
    cluster.restart_validator(3);
    cluster.approach_close(5);
    cluster.get_validator(2).withholds_votes = true;
    // Validator 3 alone gets a quorum of votes.
    cluster.run_until(|cluster| {
        let is_muted = cluster.is_closed(3);
        cluster.packets.retain(|Packet { from, message, .. }| {
            *from != 3 || !is_muted || matches!(message, PeerMessage::Handovers(_))
        });
        cluster.get_validator(3).error.is_some()
    });
    assert!((0..3).all(|index| cluster.get_epoch(index).index() == EpochIndex(1)));
    let error = cluster.get_validator(3).error.take().unwrap().to_string();
    let expected =
        format!("epoch 1 uses protocol version {TEST_PROTOCOL_VERSION}, but this binary");
    assert!(error.starts_with(&expected), "{error}");
    cluster.stop_validator(3);
    assert_eq!(cluster.try_start_validator(3).unwrap_err().to_string(), error);
    cluster.max_protocol_version = TEST_PROTOCOL_VERSION;
    cluster.start_validator(3);
    cluster.run_until_epoch(1, &EVERYONE);
}

#[test]
fn block_of_the_old_epoch_is_no_equivocation_in_the_new_one() {
    let mut cluster = start_cluster();
    let mut blocks = Vec::new();
    cluster.run_until(|cluster| {
        for Packet { from, epoch, message, .. } in &cluster.packets {
            if let (1, PeerMessage::Consensus(Message::Block(envelope))) = (from, message) {
                blocks.push((*epoch, envelope.block.clone()));
            }
        }
        blocks.last().is_some_and(|(epoch, _)| epoch.index == EpochIndex(1))
    });
    let (epoch, new) = blocks.pop().unwrap();
    let (old_epoch, old) = blocks.iter().find(|(_, old)| old.round() == new.round()).unwrap();
    assert_eq!(old_epoch.index, EpochIndex(0));
    cluster.run_until_epoch(1, &EVERYONE);
    let proof = Message::Equivocation(EquivocationProof::new(old, &new).into());
    cluster.packets.push(Packet { from: 3, to: 0, epoch, message: PeerMessage::Consensus(proof) });
    cluster.run_step();
    cluster.assert_no_equivocation();
}

#[test]
fn request_of_another_epoch_is_charged_and_not_answered() {
    let mut cluster = start_cluster();
    cluster.run_until_epoch(1, &EVERYONE);
    cluster.stop_validator(3);
    for (epoch, expects_answer) in [(0, false), (1, true), (2, false)] {
        let get_usage =
            |cluster: &mut Cluster| cluster.get_validator(0).sequencer.iter_peer_usages().nth(3);
        let (usage, message) = (get_usage(&mut cluster), PeerMessage::RecoveryQuery);
        cluster.packets.push(Packet {
            from: 3,
            to: 0,
            epoch: EpochTag { generation: 0, index: EpochIndex(epoch) },
            message,
        });
        cluster.run_step();
        let is_answer = |packet: &Packet| matches!(packet.message, PeerMessage::RecoveryAnswer(_));
        assert_eq!(cluster.packets.iter().any(is_answer), expects_answer);
        assert_ne!(get_usage(&mut cluster), usage);
    }
}

/// The same validators sign in both epochs, so only the rules reject that certificate.
#[test]
fn handover_with_a_certificate_of_the_next_epoch_is_ignored() {
    let mut cluster = start_cluster();
    cluster.stop_validator(3);
    cluster.run_until_epoch(1, &[0]);
    let storage = &cluster.get_validator(0).storage;
    let mut handover = storage.read_handovers().unwrap().remove(0);
    let (successor, certificate) =
        storage.read_checkpoint(handover.next_epoch.first_checkpoint).unwrap().unwrap();
    handover.certified.successors.push(successor);
    handover.certified.certificate = certificate.unwrap();
    cluster.start_validator(3);
    let message = PeerMessage::Handovers(vec![handover]);
    cluster.packets.push(Packet {
        from: 0,
        to: 3,
        epoch: EpochTag { generation: 0, index: EpochIndex(1) },
        message,
    });
    cluster.run_until_epoch(1, &EVERYONE);
}

/// Three of four validators have the next version, and one of them returns to its previous binary.
#[test]
fn upgrade_waits_for_a_supporter_that_stops_shortly_before_it() {
    let mut cluster = start_cluster();
    cluster.max_protocol_version = LATEST_PROTOCOL_VERSION;
    cluster.restart_validator(3);
    cluster.approach_close(50);
    cluster.stop_validator(2);
    cluster.run_until(|cluster| cluster.get_ledger_status(0).period == 2);
    assert!(!cluster.is_closed(0) && cluster.get_epoch(0).index() == EpochIndex(0));

    cluster.start_validator(2);
    cluster.run_until(|cluster| {
        EVERYONE.iter().all(|&index| cluster.get_ledger_status(index).period == 4)
    });
    assert_eq!(cluster.get_epoch(0).index(), EpochIndex(0));
}
