//! Events, their proofs, and slot states.

use proofledger_types::*;
use serde_json::{Value, json};

use crate::fixtures::{build_detailed_record, prove_verdict};
use crate::histories::{build_chain, build_checkpoint, certify_in_epoch};
use crate::vectors::describe_value;

const OBLIGATION: Obligation = Obligation::Proof { slot: SlotId(1029), period: 1 };

fn build_events() -> Vec<Event> {
    let (provider, customer, slot) = (ProviderId(2), CustomerId(1), SlotId(1029));
    let log_operation = |sequence, operation, rejection| {
        let signed = SignedOperation::Market { key_index: 0, operation };
        EventBody::Operation(Box::new(OperationEvent { sequence, signed, rejection }))
    };
    let (amount, reason) = (Amount(100), "appeal 7".to_owned());
    let refund = MarketOperation::RefundSlash { slash_sequence: 3, provider, amount, reason };
    let slots = vec![SlotId(4), slot];
    let bodies = [
        log_operation(
            6,
            MarketOperation::SetSlotCustomer { customer: Some(customer), slots },
            None,
        ),
        log_operation(
            7,
            MarketOperation::SetQuota { customer, challenge_quota: 9, extent_quota: 2 },
            None,
        ),
        log_operation(8, refund, Some(Rejection::DuplicateRefund)),
        EventBody::SlotChanged(SlotChange {
            slot,
            provider: None,
            customer: Some(customer),
            previous_provider: Some(provider),
            previous_customer: None,
            reason: SlotChangeReason::Evicted,
        }),
        EventBody::Withdrawal {
            provider,
            amount,
            withdrawn_total: Amount(350),
            added_debt: Amount(0),
        },
    ];
    let build_event =
        |(sequence, body)| Event { sequence, period: 2, time_ms: Some(5000 + sequence), body };
    (0..).zip(bodies).map(build_event).collect()
}

/// Returns the proof of [`build_events`], of which four checkpoints list 2, 0, 1 and 2.
fn build_log_proof() -> (Chain, LogProof<Event>) {
    let (chain, events) = (build_chain(5), build_events());
    let (mut checkpoint, mut segments) = (Checkpoint::default(), Vec::new());
    for (index, range) in (1..).zip([0..2, 2..2, 2..3, 3..5]) {
        let (entries, earlier) = (&events[range.clone()], checkpoint.compute_running_digests());
        checkpoint = build_checkpoint(chain.genesis_epoch(), index);
        let logs = CheckpointLogs::new(entries, range.end as u64, earlier);
        checkpoint.extension.as_mut().unwrap().logs = Some(logs);
        let segment = LogSegment { entries: entries.to_vec(), index: 0, path: Vec::new() };
        segments.extend(Some(segment).filter(|_| !range.is_empty()));
    }
    let certified = certify_in_epoch(chain.genesis_epoch(), checkpoint);
    (chain, LogProof { earlier_digest: Some(Digest::default()), segments, certified })
}

fn build_state_proof() -> (Chain, VerdictProof) {
    let chain = build_chain(5);
    let mut record = build_detailed_record(&chain);
    let get_provider = |slot: u32| ProviderId(slot % 3);
    let states = Vec::from_iter((0..2500).map(|slot: u32| SlotState {
        provider: Some(get_provider(slot)).filter(|_| ![9, 1030].contains(&slot)),
        customer: Some(CustomerId(1)).filter(|_| slot % 2 == 1),
        commitment: Digest::hash_bytes(&slot.to_le_bytes()),
        size_bytes: slot.into(),
    }));
    let trees = Vec::from_iter(states.chunks(SLOTS_PER_CHUNK).map(build_state_tree));
    let misses = record.missing.slots.iter().map(|&slot| (slot, get_provider(slot.0)));
    record.details.add_missing_providers(misses);
    record.details.add_states_roots(trees.iter().map(|tree| tree.root()));
    let extension = build_checkpoint(chain.genesis_epoch(), 1).extension.unwrap();
    record.checkpoint.extension = Some(CheckpointExtension {
        details_root: Some(record.details.build_tree().root()),
        logs: Some(CheckpointLogs::default()),
        ..extension
    });
    let certified = certify_in_epoch(chain.genesis_epoch(), record.checkpoint.clone());
    let mut proof = prove_verdict(&record, &certified, OBLIGATION);
    let slot_state = SlotStateProof { state: states[1029], path: trees[1].get_path(5) };
    proof.details.as_mut().unwrap().slot_state = Some(slot_state);
    (chain, proof)
}

pub fn describe_records() -> Value {
    let ((chain, log_proof), (_, verdict_proof)) = (build_log_proof(), build_state_proof());
    json!({
        "genesis": chain.genesis(),
        "events": Vec::from_iter(build_events().iter().map(describe_value)),
        "event_proof": describe_value(&log_proof),
        "verdict_proof": describe_value(&verdict_proof),
        "running_digests_after_the_verdict": verdict_proof.certified.checkpoint.compute_running_digests(),
    })
}

#[test]
fn one_certificate_proves_exactly_the_events_of_consecutive_checkpoints() {
    let (chain, proof) = build_log_proof();
    assert_eq!((proof.certified.verify(&chain), proof.verify_segments()), (Ok(()), Ok(())));
    assert_eq!(decode::<LogProof<Event>>(&encode(&proof)).unwrap(), proof);
    let forgeries: [fn(&mut LogProof<Event>); 9] = [
        |proof| proof.segments[0].entries[1].period += 1,
        |proof| proof.segments[2].entries[0].time_ms = None,
        |proof| drop(proof.segments.remove(1)),
        |proof| drop(proof.segments.pop()),
        |proof| proof.segments.swap(0, 1),
        |proof| proof.segments.clear(),
        |proof| {
            proof.segments.insert(1, LogSegment { entries: Vec::new(), index: 0, path: Vec::new() })
        },
        |proof| proof.earlier_digest = None,
        |proof| proof.earlier_digest = Some(Digest([1; 32])),
    ];
    for (index, forge) in forgeries.into_iter().enumerate() {
        let mut forged = proof.clone();
        forge(&mut forged);
        assert!(forged.verify_segments().is_err(), "forgery {index}");
    }
}

#[test]
fn slot_state_is_bound_to_its_slot_and_fields() {
    let (chain, proof) = build_state_proof();
    assert_eq!(proof.verify(&chain), Ok(Verdict::Proved));
    assert_eq!(proof.find_slot_state().unwrap().provider, Some(ProviderId(1029 % 3)));
    assert_eq!(decode::<VerdictProof>(&encode(&proof)).unwrap(), proof);
    let forgeries: [fn(&mut SlotState); 4] = [
        |state| state.provider = Some(ProviderId(1)),
        |state| state.customer = None,
        |state| state.commitment.0[0] ^= 1,
        |state| state.size_bytes += 1,
    ];
    for (index, forge) in forgeries.into_iter().enumerate() {
        let mut forged = proof.clone();
        forge(&mut forged.details.as_mut().unwrap().slot_state.as_mut().unwrap().state);
        assert!(forged.verify(&chain).is_err(), "forgery {index}");
    }
    let obligation = Obligation::Proof { slot: SlotId(1031), period: 1 };
    assert!(VerdictProof { obligation, ..proof }.verify(&chain).is_err());
}

#[test]
fn replaced_leaf_gives_the_root_of_a_rebuilt_tree() {
    for leaf_count in 1..20 {
        let mut leaves = vec![Digest([1; 32]); leaf_count];
        let mut tree = merkle::MerkleTree::new(leaves.clone());
        for index in 0..leaf_count {
            leaves[index] = Digest([2 + index as u8; 32]);
            tree.set_leaf(index, leaves[index]);
            assert_eq!(tree.root(), merkle::MerkleTree::new(leaves.clone()).root());
        }
    }
}

#[test]
fn largest_checkpoint_with_its_certificate_fits_the_limit() {
    let (_, VerdictProof { certified, .. }) = build_state_proof();
    let CertifiedCheckpoint { mut checkpoint, mut certificate, .. } = certified;
    checkpoint.snapshot = Some(SnapshotSummary { state_digest: Digest::default(), byte_count: 0 });
    let extension = checkpoint.extension.as_mut().unwrap();
    extension.next_epoch = Some(Digest::default());
    extension.scheduled_upgrade = Some(ScheduledUpgrade { protocol_version: 6, first_period: 1 });
    extension.timing =
        Some(CheckpointTiming { closed_period_deadline: Some(Round(1)), ..Default::default() });
    extension.restart = Some(crate::histories::build_recovery(1, 1));
    certificate.signers = Bitmap::new(MAX_VALIDATORS);
    assert!(encode(&(checkpoint, Some(certificate))).len() <= MAX_CHECKPOINT_BYTES);
}
