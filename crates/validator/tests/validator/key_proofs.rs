//! Forged evidence never reaches an honest fragment, and costs the proofs beside it nothing.

use std::io::{Cursor, Read};
use std::sync::Arc;

use proofledger_ledger::{Executor, OrderedCommit, verify_fragment_signatures};
use proofledger_types::api::*;
use proofledger_types::*;
use proofledger_validator::*;

use crate::cluster::SEED;
use crate::durable_cluster::Cluster;

const FILE: [u8; 32] = [7; 32];

fn build_network() -> (Genesis, Registry) {
    let mut registry = SEED.build_registry(2, 1, [0, 0, 0, 1].map(ProviderId));
    let content = ProofScheme::Compact.compute_content(Cursor::new(FILE)).unwrap();
    registry.slots.iter_mut().for_each(|record| record.content = content);
    let parameters = Parameters::default().with_scheme(ProofScheme::Compact);
    (SEED.build_genesis(parameters, &[Stake(1); 4], &registry), registry)
}

/// Returns proofs of provider 0 for `period`. That of `forged_slot` has an invalid signature.
fn build_proofs(chain: &Chain, period: Period, slots: &[u32], forged_slot: u32) -> SubmissionBody {
    let (content, header) = ProofScheme::Compact
        .compute_content_and_header(Default::default(), Cursor::new(FILE))
        .unwrap();
    let proofs = slots.iter().map(|&slot| {
        let obligation = Obligation::Proof { slot: SlotId(slot), period };
        let statement = Statement::new(obligation, chain.id(), content, ProofScheme::Compact);
        let read_file = |_, buffer: &mut [u8]| (&FILE[..]).read_exact(buffer);
        let (parameters, header) = (chain.genesis_epoch().parameters(), header.as_ref().unwrap());
        let mut evidence =
            statement.open_leaves(parameters, header, read_file, |_, _| Ok(())).unwrap();
        if let (Evidence::Compact(openings), true) = (&mut evidence, slot == forged_slot) {
            openings.0.last_chunk_mut::<32>().unwrap()[0] ^= 1;
        }
        SlotProof { slot: SlotId(slot), evidence }
    });
    SubmissionBody::Proofs { provider: ProviderId(0), period, proofs: proofs.collect() }
}

fn build_fragment(body: SubmissionBody) -> Arc<Fragment> {
    let submissions = vec![encode(&OrderedSubmission::without_signature(body)).into()];
    Arc::new(Fragment::new(FragmentBody { submissions, ..FragmentBody::default() }))
}

fn start_executor() -> (Chain, Executor) {
    let (genesis, registry) = build_network();
    let chain = Chain::new(genesis).unwrap();
    let executor = Executor::new(chain.genesis_epoch().clone(), registry.into());
    (chain, executor)
}

#[test]
fn proofs_beside_a_forged_one_count_and_void_no_fragment() {
    let (genesis, registry) = build_network();
    let mut cluster = Cluster::new(genesis, registry);
    cluster.initialize_validators(4);
    cluster.run_until_round(Round(10));
    let key = SEED.derive_provider_seed(ProviderId(0)).to_signing_key();
    let submission = build_proofs(&cluster.chain, 0, &[0, 1, 2], 1).sign(&cluster.chain, &key);
    let request = SubmitRequest { submissions: vec![submission], wait_for_commit: false };
    let (now, sequencer) = (cluster.now, &mut cluster.get_validator(0).sequencer);
    let admission = sequencer.admission().unwrap().clone();
    let (pending, mut batches) =
        admission.admit_request(request, NodePhase::Ready, Default::default());
    sequencer.handle_batch(now, batches.pop().unwrap(), ());
    cluster.run_until_round(Round(25));

    let invalid = ItemResult::Rejected { reason: Rejection::InvalidEvidence };
    let results = admission.finish_request(pending, &[BatchOutcome::Uncertified]).results;
    assert_eq!(results, [ItemResult::Receipted, invalid, ItemResult::Receipted]);
}

#[test]
fn witness_forwards_the_proofs_beside_a_forged_one_without_it() {
    let (chain, executor) = start_executor();
    let (epoch, index) = (chain.genesis_epoch().clone(), ValidatorIndex(0));
    let key = ValidatorKeys::from_seed(&SEED.derive_validator_seed(index)).signing_key;
    let admission = Admission::new(epoch, key, executor.ledger().clone());
    let pending = admission.find_pending(&build_fragment(build_proofs(&chain, 0, &[0, 1, 2], 1)));
    let expected = admission.find_pending(&build_fragment(build_proofs(&chain, 0, &[0, 2], 1)));
    assert_eq!(pending.batches.len(), 1);
    assert_eq!(format!("{:?}", pending.batches), format!("{:?}", expected.batches));
}

/// Slot 3 is another provider's, and period 1 has no seed yet.
#[test]
fn attester_and_evaluation_agree_on_forged_evidence() {
    for (period, slots, expected) in [
        (0, &[0, 2][..], Some(true)),
        (0, &[0, 3], Some(true)),
        (0, &[0, 1], Some(false)),
        (0, &[0], Some(true)),
        (0, &[1], Some(false)),
        (1, &[0], None),
    ] {
        let (chain, mut executor) = start_executor();
        let fragments = vec![build_fragment(build_proofs(&chain, period, slots, 1))];
        let lists = std::slice::from_ref(&fragments);
        assert_eq!(verify_fragment_signatures(executor.ledger(), lists), [expected]);
        let commit = OrderedCommit {
            index: CommitIndex(1),
            leader_round: Round(1),
            fragments: &fragments,
            ..OrderedCommit::default()
        };
        let output = executor.execute_commit(&commit, None, Vec::new).unwrap();
        assert_eq!(output.ignored_blocks.is_empty(), expected != Some(false));
        let is_proved = executor.ledger().read().get_slot(SlotId(0)).unwrap().is_proved;
        assert_eq!(is_proved, expected == Some(true));
        assert_eq!(verify_fragment_signatures(executor.ledger(), lists), [expected]);
    }
}

/// An honest author lists such a proof beside a valid one, so it must not make that author an offender.
#[test]
fn invalid_signature_of_an_invalid_proof_spoils_no_attestation_beside_a_valid_proof() {
    let (chain, executor) = start_executor();
    let mut body = build_proofs(&chain, 0, &[1, 0], 1);
    let SubmissionBody::Proofs { proofs, .. } = &mut body else { unreachable!() };
    let Evidence::Compact(bytes) = &mut proofs[0].evidence else { unreachable!() };
    bytes.0[0] ^= 1;
    let lists = [vec![build_fragment(body)]];
    assert_eq!(verify_fragment_signatures(executor.ledger(), &lists), [Some(true)]);
}
