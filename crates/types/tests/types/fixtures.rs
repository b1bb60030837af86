//! A test network, and values that are valid on it.

use std::io::Cursor;

use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;

pub const SEED: TestnetSeed = TestnetSeed(7);

pub fn build_registry() -> Registry {
    SEED.build_registry(3, 1, [0, 1, 2, 2].map(ProviderId))
}

pub fn build_genesis(signatures: SignatureMode, stakes: &[Stake]) -> Genesis {
    // Explicit values keep the test vectors independent of the production defaults.
    let parameters = Parameters {
        signatures,
        proof_scheme: ProofScheme::Token,
        proof_sample_count: None,
        response_sample_count: None,
        merkle_sample_count: 2,
        min_round_interval_ms: 100,
        period_rounds: 600,
        response_window_rounds: 300,
        checkpoint_interval_rounds: 10,
        snapshot_interval_checkpoints: 60,
        gc_depth: 50,
        reputation_interval_commits: 20,
        challenge_lifetime_rounds: 200,
        slash_amount: Amount(1000),
        eviction_miss_count: 3,
        max_pause_rounds: None,
        heartbeat_sample_size: None,
        exit_notice_periods: None,
        unbonding_periods: None,
        provider_extent_limit: None,
    };
    // The published test vectors are those of a version 1 chain.
    Genesis { version: 1, ..SEED.build_genesis(parameters, stakes, &build_registry()) }
}

pub fn build_chain(signatures: SignatureMode, stakes: &[Stake]) -> Chain {
    Chain::new(build_genesis(signatures, stakes)).unwrap()
}

/// Returns a chain with the same keys and stakes as `chain`, and another chain id.
pub fn build_sibling_chain(chain: &Chain) -> Chain {
    Chain::new(Genesis { name: "sibling".into(), ..chain.genesis().clone() }).unwrap()
}

pub fn derive_keys(validator: u16) -> ValidatorKeys {
    ValidatorKeys::from_seed(&SEED.derive_validator_seed(ValidatorIndex(validator)))
}

pub fn certify_checkpoint(
    chain: &Chain,
    checkpoint: &Checkpoint,
    signers: &[u16],
) -> CertifiedCheckpoint {
    let (index, digest) = (checkpoint.index, checkpoint.compute_digest());
    let sign_share = |&signer| {
        Vote::sign(chain.genesis_epoch(), &derive_keys(signer).bls_key, index, digest).share
    };
    let shares: Vec<_> = signers.iter().map(sign_share).collect();
    let signers = signers.iter().copied().map(ValidatorIndex);
    let certificate = Certificate {
        index,
        digest,
        signers: StakeTally::from_validators(chain.genesis_epoch().committee(), signers)
            .into_bitmap(),
        signature: chain.genesis_epoch().aggregate_shares(&shares).unwrap(),
    };
    CertifiedCheckpoint { checkpoint: checkpoint.clone(), successors: Vec::new(), certificate }
}

/// Returns a record that closes slots 0..2500 of period 1 and challenges 100..1200.
pub fn build_record(chain: &Chain) -> CheckpointRecord {
    let (slot, provider) = (SlotId(3), ProviderId(2));
    let build_miss = |id| MissedChallenge {
        challenge: ChallengeId(id),
        slot,
        period: 1,
        provider,
        first_challenge: None,
    };
    let missing = MissingSet {
        slots: [0, 1023, 1024, 2499].map(SlotId).into(),
        challenges: [100, 1123, 1124].map(build_miss).into(),
    };
    let challenge = Some(ChallengeId(99));
    let slashes = vec![Slash {
        sequence: 4,
        slot,
        period: 0,
        provider,
        amount: Amount(1000),
        challenge,
        checkpoint: CheckpointIndex(119),
        time_ms: None,
    }];
    let mut checkpoint = Checkpoint {
        extension: None,
        chain_id: chain.id(),
        index: CheckpointIndex(120),
        previous_digest: Digest([1; 32]),
        round: Round(1200),
        commit_index: CommitIndex(1190),
        commit_digest: Digest([2; 32]),
        commit_round: Round(1201),
        commit_time_ms: 1_800_000_000_000,
        period: 2,
        period_seed: Digest([2; 32]),
        closed_period: Some(ClosedPeriod { period: 1, is_void: false, slot_count: 2500 }),
        challenge_count: 1500,
        closed_challenge_start: ChallengeId(100),
        closed_challenge_end: ChallengeId(1200),
        missing_proof_count: 4,
        missed_challenge_count: 3,
        missing_root: Digest::default(),
        slash_count: 5,
        slashes_digest: hash_slashes(&slashes),
        provider_count: 3,
        provider_root: build_status_tree().root(),
        snapshot: Some(SnapshotSummary { state_digest: Digest([3; 32]), byte_count: 4096 }),
    };
    checkpoint.missing_root = missing.build_tree(&checkpoint).root();
    CheckpointRecord { checkpoint, missing, slashes, ..Default::default() }
}

/// Returns [`build_record`] in protocol version 2. Nobody owed slots 9 and 1030.
pub fn build_detailed_record(chain: &Chain) -> CheckpointRecord {
    let CheckpointRecord { mut checkpoint, missing, mut slashes, .. } = build_record(chain);
    let mut unowed_slots = Bitmap::new(2500);
    assert!([9, 1030].into_iter().all(|slot| unowed_slots.insert(slot)));
    let get_slot = |challenge| SlotId(if challenge == 1125 { 7 } else { 3 });
    let details = VerdictDetails::new(&unowed_slots, (100..1200).map(get_slot).collect());
    let details_root = Some(details.build_tree().root());
    checkpoint.extension =
        Some(CheckpointExtension { protocol_version: 2, details_root, ..Default::default() });
    slashes[0].time_ms = Some(checkpoint.commit_time_ms - 500);
    checkpoint.slashes_digest = checkpoint.hash_slashes(&slashes);
    CheckpointRecord { checkpoint, missing, details, slashes, events: Vec::new() }
}

pub fn prove_verdict(
    record: &CheckpointRecord,
    certified: &CertifiedCheckpoint,
    obligation: Obligation,
) -> VerdictProof {
    let CheckpointRecord { checkpoint, missing, .. } = record;
    let index = checkpoint.find_chunk_index(obligation).unwrap();
    let chunk = missing.iter_chunks(checkpoint).nth(index).unwrap();
    let path = missing.build_tree(checkpoint).get_path(index);
    let details = checkpoint.get_details_root().map(|_| {
        let mut lists = record.details.challenged_slots.chunks(VERDICT_CHUNK_SPAN as usize);
        let slots = index.checked_sub(3).and_then(|index| lists.nth(index));
        DetailProof {
            chunk: record.details.chunks[index].clone(),
            path: record.details.build_tree().get_path(index),
            challenged_slots: slots.unwrap_or_default().to_vec(),
            slot_state: None,
        }
    });
    VerdictProof { obligation, certified: certified.clone(), chunk, path, details }
}

pub fn list_owed_slots(provider: ProviderId) -> Vec<OwedSlot> {
    let slots = (0..).map(SlotId).zip(build_registry().slots);
    let owed = slots.filter(|(_, record)| record.provider == provider);
    owed.map(|(slot, record)| OwedSlot { slot, content: record.content }).collect()
}

fn build_status(provider: ProviderId) -> ProviderStatus {
    let owed_slots = list_owed_slots(provider);
    ProviderStatus {
        offers: None,
        registered_key: None,
        is_heartbeat_required: false,
        lifecycle: Default::default(),
        provider,
        collateral: Amount(5000),
        owed_count: owed_slots.len() as u32,
        owed_digest: hash_owed_slots(&owed_slots),
        proved: Bitmap(vec![1]),
        open_challenges: vec![OpenChallenge {
            challenge: ChallengeId(1400 + u64::from(provider.0)),
            slot: owed_slots[0].slot,
            seed: Digest([4; 32]),
            earliest_deadline_round: Round(1450),
            opening: None,
            timing: None,
            extent_index: None,
        }],
    }
}

/// Returns the last challenge of a shared opening, and its entry as a miss.
pub fn build_shared_challenge() -> (OpenChallenge, MissedChallenge) {
    let (first_challenge, challenge, slot) = (ChallengeId(1400), ChallengeId(1409), SlotId(3));
    let (last_challenge, sequence) = (challenge, Some(900));
    let opening = Some(Opening { first_challenge, last_challenge, challenge_count: 4, sequence });
    let (seed, earliest_deadline_round) = (Digest([4; 32]), Round(1450));
    let (provider, first_challenge) = (ProviderId(2), Some(first_challenge));
    (
        OpenChallenge {
            challenge,
            slot,
            seed,
            earliest_deadline_round,
            opening,
            timing: None,
            extent_index: None,
        },
        MissedChallenge { challenge, slot, period: 1, provider, first_challenge },
    )
}

fn build_status_tree() -> merkle::MerkleTree {
    let leaves = (0..3).map(|provider| merkle::hash_leaf(&build_status(ProviderId(provider))));
    merkle::MerkleTree::new(leaves.collect())
}

pub fn prove_status(provider: ProviderId) -> StatusProof {
    let path = build_status_tree().get_path(provider.to_usize());
    StatusProof { status: build_status(provider), path }
}

/// Returns a file whose byte `i` is `i % 251`.
pub fn build_file(size_bytes: usize) -> Vec<u8> {
    (0..size_bytes).map(|index| (index % 251) as u8).collect()
}

pub fn build_statement(file: &[u8]) -> Statement {
    Statement::new(
        Obligation::Proof { slot: SlotId(3), period: 2 },
        Digest([2; 32]),
        SlotContent { commitment: Digest::hash_bytes(file), size_bytes: file.len() as u64 },
        ProofScheme::Merkle,
    )
}

pub fn build_merkle_parameters(merkle_sample_count: u32) -> Parameters {
    Parameters { proof_scheme: ProofScheme::Merkle, merkle_sample_count, ..Parameters::default() }
}

pub fn open_file(statement: &Statement, parameters: &Parameters, file: &[u8]) -> Evidence {
    let (outboard, _) = bao::encode::outboard(file);
    statement.open_chunks(parameters, Cursor::new(file), Cursor::new(outboard)).unwrap()
}

/// Returns one body of each kind, with the seed of its signer.
pub fn build_bodies() -> Vec<(SubmissionBody, SecretSeed)> {
    let (provider, customer, slot) = (ProviderId(2), CustomerId(0), SlotId(3));
    let (registry, file) = (build_registry(), build_file(10));
    let statement = build_statement(&file);
    let proofs = vec![SlotProof { slot, evidence: Evidence::Token(statement.compute_token()) }];
    let evidence = open_file(&statement, &build_merkle_parameters(2), &file);
    let provider_bodies = [
        SubmissionBody::Proofs { provider, period: 2, proofs },
        SubmissionBody::Response { provider, challenge: ChallengeId(1402), evidence },
    ];
    let challenge =
        SubmissionBody::Challenge { customer, slot, nonce: 77, expiry_round: Round(1300) };
    let operations = [
        MarketOperation::RegisterProvider { provider, record: registry.providers[2] },
        MarketOperation::RegisterCustomer { customer, record: registry.customers[0] },
        MarketOperation::AddCollateral { provider, amount: Amount(500) },
        MarketOperation::AssignSlot { slot, record: registry.slots[3] },
        MarketOperation::MoveSlot { slot, provider },
        MarketOperation::ReleaseSlot { slot },
        MarketOperation::ScheduleUpgrade { protocol_version: 2, first_period: 900 },
        MarketOperation::CancelUpgrade,
    ];
    let mut bodies =
        provider_bodies.map(|body| (body, SEED.derive_provider_seed(provider))).to_vec();
    bodies.push((challenge, SEED.derive_customer_seed(customer)));
    bodies.extend((0..).zip(operations).map(|(sequence, operation)| {
        (SubmissionBody::Market { sequence, operation }, SEED.derive_market_seed())
    }));
    bodies
}
