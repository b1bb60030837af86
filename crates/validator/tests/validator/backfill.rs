//! The certificates of a backfilled verdict history.

use std::ops::Range;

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

/// Validator 3 loses its disk after 300 checkpoints. Validator 0 answers it one step sooner than the
/// others. Returns the length of the hash chain in its evidence for period 0.
fn count_successors_after_backfill(omitting_peers: Range<usize>) -> usize {
    let parameters = Parameters {
        period_rounds: 80,
        min_round_interval_ms: 20,
        checkpoint_interval_rounds: 4,
        snapshot_interval_checkpoints: 20,
        signatures: SignatureMode::Simulated,
        ..Parameters::default()
    };
    let mut cluster = Cluster::start(parameters, &[Stake(1); 4], 4);
    cluster.run_until(|cluster| {
        cluster.get_validator(0).evaluator.ledger().read().get_status().checkpoint_index > 300
    });
    cluster.stop_validator(3);
    cluster.erase_disk(3);
    cluster.snapshot_threshold_commits = 1;
    cluster.start_validator(3);
    let mut delayed = Vec::new();
    cluster.run_until(|cluster| {
        let is_delayed = |packet: &mut Packet| packet.to == 3 && packet.from != 0;
        let later = cluster.packets.extract_if(.., is_delayed).collect();
        cluster.packets.extend(std::mem::replace(&mut delayed, later));
        for packet in &mut cluster.packets {
            if omitting_peers.contains(&packet.from) {
                omit_certificates(&mut packet.message);
            }
        }
        let status = cluster.get_validator(3).sequencer.get_status();
        (status.phase, status.backfill_checkpoint_count) == (NodePhase::Ready, 0)
    });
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
