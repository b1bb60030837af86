//! What a chain accepts around restarts and changes of the committee.

use proofledger_types::VerificationError::*;
use proofledger_types::*;

use crate::histories::*;

fn create_abandoned_error(index: u64, generation: u32) -> VerificationError {
    AbandonedCheckpoint { index: CheckpointIndex(index), generation }
}

pub fn sign_receipt(epoch: &Epoch) -> Receipt {
    let key = derive_keys(epoch.get_member(ValidatorIndex(1)).id.0).signing_key;
    let obligations = vec![Obligation::Response { challenge: ChallengeId(7) }];
    Receipt::sign(epoch, ValidatorIndex(1), &key, obligations)
}

pub fn promise_fragment(epoch: &Epoch) -> CertifiedReceipt {
    let body = FragmentBody { epoch: FragmentEpoch::new(epoch), ..FragmentBody::default() };
    let header = body.build_header(&body.build_tree());
    let CertifiedCheckpoint { certificate: Certificate { signers, .. }, .. } =
        certify_index(epoch, 1);
    let sign_promise = |member: &Member| {
        epoch
            .identity()
            .sign_promise(&derive_keys(member.id.0).signing_key, &header.compute_digest())
    };
    let signatures = epoch.descriptor().validators.iter().map(sign_promise).collect();
    CertifiedReceipt { header, submission_paths: Vec::new(), signers, signatures }
}

#[test]
fn unknown_epoch_verifies_only_with_the_latest_known_committee() {
    let chain = build_chain(5);
    let verify_all = |epoch: &Epoch| {
        let checkpoint = certify_index(epoch, epoch.descriptor().first_checkpoint.0);
        [
            checkpoint.verify(&chain),
            sign_receipt(epoch).verify(&chain),
            promise_fragment(epoch).verify(&chain),
        ]
    };
    let (manifest, restarted) = restart_epoch(chain.genesis_epoch(), 10, 1);
    let (handover, replaced) = close_epoch(&restarted, 20, None, replace_committee);
    assert_eq!(verify_all(&restarted), [Ok(()), Ok(()), Ok(())]);
    assert_eq!(
        verify_all(&replaced),
        [2, 2, 2].map(|epoch| Err(UnknownCommittee(EpochIndex(epoch))))
    );

    chain.add_handovers(&[manifest, handover]).unwrap();
    for epoch in [chain.genesis_epoch(), &restarted, &replaced] {
        assert_eq!(verify_all(epoch), [Ok(()), Ok(()), Ok(())]);
    }
    // The retired committee can neither continue its epoch, nor invent another.
    let expected = WrongEpoch { expected: EpochIndex(2), actual: EpochIndex(1) };
    assert_eq!(certify_index(&restarted, 21).verify(&chain), Err(expected));
    let invented = restart_epoch(&restarted, 15, 2).1;
    assert_eq!(
        verify_all(&invented),
        [2, 2, 2].map(|epoch| Err(UnknownCommittee(EpochIndex(epoch))))
    );
}

#[test]
fn restart_abandons_the_older_generation_beyond_its_base() {
    for version in [2, 4, 5] {
        let chain = build_chain(version);
        let first = chain.genesis_epoch();
        let (handover, abandoned) = close_epoch(first, 20, None, |_| {});
        let (manifest, restarted) = restart_epoch(first, 10, 2);
        chain.add_handover(&handover).unwrap();
        assert_eq!(
            chain.add_handover(&manifest).unwrap().epoch_identity(),
            restarted.epoch_identity()
        );
        assert_eq!(Vec::from_iter(chain.iter_handovers()), [&manifest]);

        for certified in
            [certify_index(first, 9), manifest.certified, certify_index(&restarted, 11)]
        {
            assert_eq!(certified.verify(&chain), Ok(()));
        }
        let (skipped_manifest, skipped) = restart_epoch(first, 3, 1);
        for (epoch, index) in [(first, 10), (&abandoned, 21), (&skipped, 4)] {
            assert_eq!(
                certify_index(epoch, index).verify(&chain),
                Err(create_abandoned_error(index, 2))
            );
        }
        assert_eq!(chain.add_handover(&handover).err(), Some(create_abandoned_error(20, 2)));
        assert_eq!(chain.add_handover(&skipped_manifest).err(), Some(create_abandoned_error(3, 2)));
    }
}

#[test]
fn epoch_refuses_the_signatures_of_another_incarnation_with_its_index() {
    let chain = build_chain(5);
    let [first, second] =
        [1, 2].map(|generation| restart_epoch(chain.genesis_epoch(), 10, generation).1);
    let is_refused = |result| matches!(result, Err(WrongIncarnation { .. }));
    assert!(is_refused(first.verify_checkpoint(&certify_index(&second, 11))));
    assert!(is_refused(promise_fragment(&second).verify_promises(&first)));
    assert_ne!(hash_reveal(&first, Round(1)), hash_reveal(&second, Round(1)));
    for identity in [None, first.get_stated_identity()] {
        assert!(Receipt { identity, ..sign_receipt(&second) }.verify(&chain).is_err());
    }
}

#[test]
fn two_incarnations_of_one_generation_are_a_fork() {
    let chain = build_chain(5);
    let [first, second] = [10, 12].map(|index| restart_epoch(chain.genesis_epoch(), index, 1));
    chain.add_handover(&first.0).unwrap();
    assert_eq!(chain.add_handover(&second.0).err(), Some(Fork(1)));
    assert_eq!(certify_index(&second.1, 13).verify(&chain), Err(Fork(1)));
    assert_eq!(chain.latest_epoch().epoch_identity(), first.1.epoch_identity());
}

#[test]
fn higher_generation_restores_an_abandoned_epoch() {
    let chain = build_chain(5);
    let (handover, abandoned) = close_epoch(chain.genesis_epoch(), 20, None, |_| {});
    let (manifest, restarted) = restart_epoch(&abandoned, 30, 2);
    chain.add_handover(&restart_epoch(chain.genesis_epoch(), 10, 1).0).unwrap();
    assert!(matches!(chain.add_handover(&manifest), Err(WrongIncarnation { .. })));
    let handovers = [handover, manifest];
    assert_eq!(chain.verify_handovers(&handovers).unwrap().len(), 2);
    assert_eq!(chain.latest_epoch().epoch_identity().generation, 1);
    chain.add_handovers(&handovers).unwrap();
    assert_eq!(chain.latest_epoch().epoch_identity(), restarted.epoch_identity());
    assert_eq!(certify_index(&abandoned, 29).verify(&chain), Ok(()));
}

#[test]
fn retired_committee_cannot_restart_chain() {
    let chain = build_chain(5);
    let (handover, replaced) = close_epoch(chain.genesis_epoch(), 20, None, replace_committee);
    chain.add_handover(&handover).unwrap();
    let (manifest, restarted) = restart_epoch(chain.genesis_epoch(), 10, u32::MAX);
    // Nor does it help to hand over to the current committee afterwards.
    let handovers = [manifest, close_epoch(&restarted, 20, None, replace_committee).0];
    for count in [1, 2] {
        assert_eq!(chain.add_handovers(&handovers[..count]), Err(RetiredCommittee(u32::MAX)));
    }
    assert_eq!(certify_index(&replaced, 21).verify(&chain), Ok(()));
    chain.add_handover(&restart_epoch(&replaced, 30, 1).0).unwrap();
}

#[test]
fn only_a_restart_changes_the_incarnation_and_it_keeps_the_committee() {
    let chain = build_chain(5);
    let epoch = chain.add_handover(&restart_epoch(chain.genesis_epoch(), 10, 2).0).unwrap();
    let restart = build_recovery(3, 20);
    let other_incarnation = Some(build_recovery(3, 0).incarnation);
    let handovers = [
        close_epoch(epoch, 20, None, |next| next.incarnation = other_incarnation),
        close_epoch(epoch, 20, None, |next| next.incarnation = None),
        close_epoch(epoch, 20, None, |next| next.index = EpochIndex(3)),
        close_epoch(epoch, 20, Some(restart), |next| next.incarnation = other_incarnation),
        close_epoch(epoch, 20, Some(restart), |next| next.protocol_version = 4),
        close_epoch(epoch, 20, Some(restart), |next| next.first_checkpoint = CheckpointIndex(5)),
        close_epoch(epoch, 20, Some(restart), replace_committee),
        restart_epoch(epoch, 20, 2),
    ];
    for (index, (handover, _)) in handovers.iter().enumerate() {
        let expected = InvalidHandover(CheckpointIndex(20));
        assert_eq!(chain.add_handover(handover).err(), Some(expected), "handover {index}");
    }
}

/// The binary encoding of a checkpoint has no room for these fields, so its digest stays the same.
#[test]
fn checkpoint_with_the_fields_of_two_formats_is_refused() {
    let point = RecoveryPoint { commit_round: Round(1), commit_time_ms: 1 };
    for version in [4, 5] {
        let chain = build_chain(version);
        let mut certified = certify_index(chain.genesis_epoch(), 9);
        let extension = certified.checkpoint.extension.as_mut().unwrap();
        match version {
            4 => extension.restart = Some(build_recovery(1, 9)),
            _ => extension.recovery_points.push(point),
        }
        assert_eq!(certified.verify(&chain), Err(MalformedCheckpoint(CheckpointIndex(9))));
    }
}
