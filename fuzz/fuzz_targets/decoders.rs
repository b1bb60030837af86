//! Decodes the input as each untrusted format, and verifies or executes what decodes.

#![no_main]

use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_consensus::{Block, Commit, verify_evidence};
use proofledger_ledger::{
    Executor, OrderedCommit, PayloadHeader, SegmentRef, read_consensus_state, summarize_segments,
};
use proofledger_migrate::{Base, Bundle, Export, Network, VotedPeriod};
use proofledger_types::api::*;
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;
use proofledger_validator::{PeerEnvelope, SequenceState};
use serde::de::DeserializeOwned;

static GENESIS: LazyLock<(Arc<Chain>, Arc<Registry>)> = LazyLock::new(|| {
    let parameters = Parameters {
        signatures: SignatureMode::Simulated,
        period_rounds: 10,
        ..Parameters::default()
    };
    let registry = TestnetSeed(0).build_registry(2, 1, [0, 1, 0].map(ProviderId));
    let genesis = TestnetSeed(0).build_genesis(parameters, &[Stake(1); 4], &registry);
    (Arc::new(Chain::new(genesis).unwrap()), Arc::new(registry))
});

/// Decodes a prefix of `bytes`, and asserts that it is the canonical encoding.
fn decode_prefix<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) -> Option<T> {
    T::deserialize(&mut &*bytes).ok().inspect(|value| assert!(bytes.starts_with(&encode(value))))
}

/// Asserts that `bytes` is the canonical encoding of the state that it decodes to, if any.
fn check_sequence_state(bytes: &[u8]) {
    let epoch = GENESIS.0.genesis_epoch();
    if let Ok(state) = SequenceState::decode(epoch, bytes) {
        assert_eq!(state.encode(epoch), bytes);
    }
}

fn decode_body<T: BorshDeserialize + BorshSerialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    serde_json::from_slice(bytes).ok().or_else(|| decode_prefix(bytes))
}

/// Executes `payload` as a replay, which skips signatures, so that its fields reach the rules.
fn execute_payload(payload: &[u8]) {
    let (chain, registry) = GENESIS.clone();
    let blocks = vec![(ValidatorIndex(0), payload)];
    let commit = OrderedCommit {
        index: CommitIndex(1),
        digest: chain.id(),
        leader_round: Round(10),
        time_ms: 0,
        is_first_rank: true,
        blocks,
        ..OrderedCommit::default()
    };
    // A simulated certificate is forgeable, so a divergence is a valid result.
    _ = Executor::new(chain.genesis_epoch().clone(), registry).execute_commit(
        &commit,
        Some(&[]),
        Vec::new,
    );
}

/// Does what `apply` does with a bundle of this chain.
fn derive_manifest(bundle: Bundle) {
    let (chain, registry) = GENESIS.clone();
    let bundle = Bundle { chain_id: chain.id(), ..bundle };
    _ = Base::new(&Network { chain, registry }, &bundle).map(Base::close_epoch);
}

/// Verifies the rest of `bytes` as openings, with or without a key proof, of the content at its start.
fn verify_compact_evidence(mut bytes: &[u8]) -> Option<bool> {
    let content = SlotContent::deserialize(&mut bytes).ok()?;
    let obligation = Obligation::Proof { slot: SlotId(0), period: 0 };
    let statement = Statement::new(obligation, Digest::default(), content, ProofScheme::Compact);
    let parameters = Parameters { proof_sample_count: Some(1), ..Parameters::default() };
    Some(statement.verify_evidence(&parameters, &Evidence::Compact(LeafOpenings(bytes.to_vec()))))
}

/// Verifies an event of the opening stream as a session does, but also after a failed step.
fn verify_opening(OpeningEvent { opening, path, endorsed }: OpeningEvent) -> Option<bool> {
    let endorsed = endorsed?;
    let is_endorsed = endorsed.verify(GENESIS.0.genesis_epoch()).is_ok();
    Some(endorsed.batch.contains_opening(&opening, &path?) && is_endorsed)
}

/// Signs the addresses of `record` with the key of validator 0, and adds both records to a chain.
fn add_address_records(record: AddressRecord) {
    let chain = GENESIS.0.clone_with_addresses();
    chain.add_address_record(&record);
    let keys = ValidatorKeys::from_seed(&TestnetSeed(0).derive_validator_seed(ValidatorId(0)));
    let AddressRecord { sequence, peer_address, api_url, .. } = record;
    let key = &keys.transport_seed.to_signing_key();
    chain.add_address_record(&AddressRecord::sign(
        chain.identity(),
        key,
        sequence,
        peer_address,
        api_url,
    ));
    chain.get_addresses(ValidatorId(0));
}

/// Verifies each group against the checkpoint, as if that were authentic, and lists its verdicts.
fn verify_groups(PeriodGroups { certified, groups }: PeriodGroups) {
    for group in groups.iter().filter(|it| it.verify_contents(&certified.checkpoint).is_ok()) {
        group.iter_missing_slots().chain(group.iter_unowed_slots()).for_each(drop);
    }
}

/// Verifies the contents of `record`, as if its checkpoint were authentic. That takes memory in
/// proportion to the closed challenges, so it skips a count that no ledger closes at once.
fn verify_record(record: CheckpointRecord) {
    let Checkpoint { closed_challenge_start: start, closed_challenge_end: end, .. } =
        record.checkpoint;
    if end.0.saturating_sub(start.0) < 1 << 24 && record.checkpoint.count_slot_chunks() < 1 << 14 {
        _ = record.verify_contents();
    }
}

libfuzzer_sys::fuzz_target!(|input: (u8, &[u8])| {
    let ((format, bytes), chain) = (input, &GENESIS.0);
    match format {
        0 => _ = decode_prefix::<PeerEnvelope>(bytes),
        1 => _ = decode_prefix::<Block>(bytes).map(|block| block.verify(chain.genesis_epoch())),
        2 => _ = decode_prefix::<Commit>(bytes).map(|commit| commit.leader().round()),
        3 => {
            _ = read_consensus_state(&bytes.to_vec().into())
                .map(|state| check_sequence_state(&state))
        }
        4 => _ = decode_body::<SubmitRequest>(bytes),
        5 => {
            _ = decode_body::<SubmitResponse>(bytes)
                .and_then(|response| response.receipt?.verify(chain).ok())
        }
        6 => {
            _ = decode_body::<VerdictInfo>(bytes).map(|info| {
                _ = info.proof.verify(chain);
                info.proof.verify_path().map(|_| info.explain_verdict(chain))
            })
        }
        7 => _ = decode_body::<CheckpointRecord>(bytes).map(verify_record),
        8 => _ = decode_body::<CertifiedStatus>(bytes).map(|status| status.certified.verify(chain)),
        9 => _ = decode_body::<Genesis>(bytes).map(Chain::new),
        10 => _ = decode_body::<Registry>(bytes),
        11 => _ = decode_body::<NodeStatus>(bytes),
        12 => _ = decode_body::<Explanation>(bytes),
        13 => _ = decode_body::<Page<ChallengeInfo>>(bytes),
        14 => {
            let receipts =
                CertifiedResponse::decode_answer(bytes).map(|answer| answer.certified_receipts);
            receipts.iter().flatten().for_each(|receipt| _ = receipt.verify(chain));
        }
        15 => _ = decode_body::<CertifiedSubmission>(bytes).map(|signed| signed.verify(chain)),
        16 => _ = decode_body::<CertifiedOffers>(bytes).map(|offers| offers.verify_contents()),
        17 => {
            _ = decode_body::<Handover>(bytes)
                .map(|handover| chain.genesis_epoch().verify_handover(&handover))
        }
        18 => _ = decode_body::<LoadTable>(bytes),
        19 => _ = verify_compact_evidence(bytes),
        20 => _ = decode_body::<Vec<Handover>>(bytes).map(|list| chain.verify_handovers(&list)),
        21 => _ = decode_prefix::<PayloadHeader>(bytes),
        22 => _ = decode_body::<HeartbeatRequest>(bytes),
        23 => _ = decode_prefix::<Export>(bytes),
        24 => _ = decode_prefix::<Bundle>(bytes).map(derive_manifest),
        25 => {
            _ = decode_body::<PublishedExtent>(bytes).map(|extent| {
                let verified = extent.proof.verify(extent.content, extent.extent_index);
                verified.map(|verified| verified.unmask(Digest::default()))
            })
        }
        26 => _ = decode_body::<DetailChunk>(bytes),
        27 => _ = serde_json::from_slice(bytes).map(verify_opening),
        28 => _ = decode_body::<AddressRecord>(bytes).map(add_address_records),
        29 => {
            _ = decode_body::<EquivocationEvidence>(bytes)
                .map(|evidence| verify_evidence(chain.genesis_epoch(), &evidence))
        }
        30 => {
            _ = decode_body::<CommitteeProposal>(bytes)
                .map(|proposal| proposal.validate(chain.genesis_epoch(), &[]))
        }
        31 => {
            _ = decode_body::<EpochDescriptor>(bytes)
                .map(|descriptor| chain.genesis_epoch().build_successor(descriptor))
        }
        32 => _ = decode_body::<PeriodGroups>(bytes).map(verify_groups),
        33 => _ = decode_body::<PeriodEvidence>(bytes).map(|evidence| evidence.verify_contents()),
        34 => _ = decode_body::<LogProof<Event>>(bytes).map(|proof| proof.verify_segments()),
        35 => _ = decode_body::<LogProof<Slash>>(bytes).map(|proof| proof.verify_segments()),
        36 => _ = decode_body::<SlashProof>(bytes).map(|proof| proof.verify_path()),
        37 => _ = decode_body::<VerdictProof>(bytes).map(|proof| proof.verify_path()),
        38 => _ = decode_body::<StatusProof>(bytes).map(|it| it.verify(&Checkpoint::default())),
        39 => _ = decode_prefix::<Vec<SegmentRef>>(bytes).map(|list| summarize_segments(&list)),
        40 => _ = decode_prefix::<VotedPeriod>(bytes),
        41 => _ = decode_prefix::<StreamHeader>(bytes),
        42 => _ = decode_prefix::<Fragment>(bytes),
        43 => _ = (Credential::from_header(bytes), Credential::from_protocol_name(bytes)),
        44 => _ = decode_body::<Receipt>(bytes).map(|receipt| receipt.verify(chain)),
        _ => execute_payload(bytes),
    }
});
