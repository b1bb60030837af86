//! The detail tree of protocol version 2.

use proofledger_types::*;

use crate::fixtures::*;

const UNOWED: Obligation = Obligation::Proof { slot: SlotId(1030), period: 1 };
const ANSWERED: Obligation = Obligation::Response { challenge: ChallengeId(1125) };

#[test]
fn proof_shows_the_outcome_and_cannot_be_altered() {
    let chain = build_chain(SignatureMode::Simulated, &[Stake(1)]);
    let record = build_detailed_record(&chain);
    let certified = certify_checkpoint(&chain, &record.checkpoint, &[0]);
    let build_proof = |obligation| prove_verdict(&record, &certified, obligation);
    for (slot, expected) in [
        (6, Verdict::Proved),
        (9, Verdict::NotOwed),
        (1024, Verdict::Missing),
        (1030, Verdict::NotOwed),
        (2498, Verdict::Proved),
    ] {
        let proof = build_proof(Obligation::Proof { slot: SlotId(slot), period: 1 });
        assert_eq!(proof.verify(&chain), Ok(expected));
        assert_eq!(decode::<VerdictProof>(&encode(&proof)).unwrap(), proof);
    }
    assert_eq!(build_proof(ANSWERED).verify(&chain), Ok(Verdict::Answered));
    assert_eq!(build_proof(ANSWERED).find_challenged_slot(), Some(SlotId(7)));

    let assert_refused = |obligation, forge: &dyn Fn(&mut Option<DetailProof>)| {
        let mut proof = build_proof(obligation);
        forge(&mut proof.details);
        assert!(proof.verify(&chain).is_err());
    };
    let other = build_proof(Obligation::Proof { slot: SlotId(6), period: 1 }).details;
    assert_refused(UNOWED, &|details| *details = None);
    assert_refused(UNOWED, &|details| *details = other.clone());
    assert_refused(UNOWED, &|details| {
        details.as_mut().unwrap().chunk = DetailChunk::UnowedSlots(Bitmap::default())
    });
    assert_refused(ANSWERED, &|details| details.as_mut().unwrap().challenged_slots.swap(0, 1));

    let old_record = build_record(&chain);
    let certified = certify_checkpoint(&chain, &old_record.checkpoint, &[0]);
    let old_proof = prove_verdict(&old_record, &certified, UNOWED);
    assert_eq!(old_proof.verify(&chain), Ok(Verdict::NotMissing));
    assert!(VerdictProof { details: other, ..old_proof }.verify(&chain).is_err());
}

#[test]
fn record_may_lack_only_all_its_challenged_slots() {
    let mut record = build_detailed_record(&build_chain(SignatureMode::Simulated, &[Stake(1)]));
    assert_eq!(record.verify_contents(), Ok(()));
    let max_bytes = VerdictDetails::compute_max_bytes(&record.checkpoint);
    assert!(encode(&record.details).len() as u64 <= max_bytes);
    let edits: [fn(&mut CheckpointRecord); 5] = [
        |record| record.details = Default::default(),
        |record| record.details.chunks.swap(0, 1),
        |record| record.details.challenged_slots[5] = SlotId(0),
        |record| record.details.challenged_slots.truncate(1024),
        |record| record.slashes[0].time_ms = None,
    ];
    for edit in edits {
        let mut edited = record.clone();
        edit(&mut edited);
        assert!(edited.verify_contents().is_err());
    }
    record.details.challenged_slots.clear();
    assert_eq!(record.verify_contents(), Ok(()));
}
