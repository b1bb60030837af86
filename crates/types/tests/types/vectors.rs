//! Pins the formats to `docs/test-vectors.json`.

use std::path::Path;

use borsh::BorshSerialize;
use proofledger_types::*;
use serde_json::{Value, json};

use crate::compact::{IndexedFile, build_compact_parameters};
use crate::fixtures::*;
use crate::{histories, restarts};

pub fn describe_value(value: &(impl BorshSerialize + serde::Serialize)) -> Value {
    json!({ "json": value, "binary": hex::encode(encode(value)) })
}

fn describe_evidence(size_bytes: usize) -> Value {
    let (file, parameters) = (build_file(size_bytes), build_merkle_parameters(2));
    let statement = build_statement(&file);
    json!({
        "file": "byte i of the file is i % 251",
        "obligation": describe_value(&statement.obligation),
        "seed": statement.seed,
        "content": statement.content,
        "token": statement.compute_token(),
        "merkle_sample_count": parameters.merkle_sample_count,
        "merkle_evidence": open_file(&statement, &parameters, &file),
    })
}

fn describe_compact_file(size_bytes: usize, is_keyed: bool) -> Value {
    let (indexed, parameters) =
        (IndexedFile::new(build_file(size_bytes)), build_compact_parameters(2));
    let (terms, _) = build_shared_challenge();
    let statement = if is_keyed { indexed.build_keyed_statement() } else { indexed.statement };
    let content = statement.content;
    let [proof, response] =
        [statement, terms.to_statement(content, ProofScheme::Compact)].map(|statement| {
            json!({
                "obligation": statement.obligation,
                "seed": statement.seed,
                "token": statement.compute_token(),
                "leaf_indexes": Vec::from_iter(statement.iter_sample_leaves(&parameters)),
                "evidence": describe_value(&indexed.open(&statement, &parameters).unwrap()),
            })
        });
    json!({
        "file": "byte i of the file is i % 251",
        "content": content,
        "proof": proof,
        "response_slot": terms.slot,
        "response": response,
    })
}

/// Describes a file with a tuple commitment. With `size_bytes` above 40 MiB, a row has several pages.
fn describe_tuple_file(size_bytes: usize) -> Value {
    let (indexed, parameters) =
        (IndexedFile::with_tuple_tree(build_file(size_bytes)), build_compact_parameters(9));
    let (proof, content) = (indexed.statement, indexed.statement.content);
    let (terms, _) = build_shared_challenge();
    let layout = compact::TupleLayout::new(content.size_bytes).unwrap();
    let tuple_indexes = Vec::from_iter(proof.iter_sample_tuples(&parameters, &layout));
    let describe = |statement: Statement| {
        let evidence = describe_value(&indexed.open(&statement, &parameters).unwrap());
        json!({ "token": statement.compute_token(), "evidence": evidence })
    };
    json!({
        "file": "byte i of the file is i % 251",
        "content": content,
        "keyed_commitment": indexed.build_keyed_statement().content.commitment,
        "proof_sample_count": parameters.proof_sample_count,
        "tuple_indexes": tuple_indexes,
        "proof": describe(Statement { omits_tuple_leaf: true, ..proof }),
        "proof_with_leaf": describe(proof),
        "response": describe(terms.to_statement(content, ProofScheme::Compact)),
    })
}

/// Describes the last extent of a file, for both commitments.
fn describe_last_extent(size_bytes: usize) -> [Value; 2] {
    let indexed = IndexedFile::new(build_file(size_bytes));
    [indexed.statement, indexed.build_keyed_statement()].map(|Statement { content, .. }| {
        let extent_index = compact::count_extents(content.size_bytes) - 1;
        json!({
            "file": "byte i of the file is i % 251",
            "content": content,
            "extent_index": extent_index,
            "proof": indexed.open_extent(content, extent_index).unwrap(),
        })
    })
}

/// Describes an extent challenge, from its submission to its verdict details.
fn describe_extent_challenge() -> Value {
    let (indexed, (terms, _)) = (IndexedFile::new(build_file(10)), build_shared_challenge());
    let (OpenChallenge { challenge, slot, .. }, extent_index) = (terms, 0);
    let timing = Some(ChallengeTiming { seeded_round: Some(Round(41)), announcement: None });
    let terms = OpenChallenge { timing, extent_index: Some(extent_index), ..terms };
    let statement = terms.to_statement(indexed.statement.content, ProofScheme::Compact);
    let evidence = indexed.open(&statement, &build_compact_parameters(2)).unwrap();
    let (customer, nonce, expiry_round) = (CustomerId(1), 7, Round(300));
    let extents = vec![ChallengedExtent { challenge, slot, extent_index }];
    json!({
        "request": describe_value(
            &SubmissionBody::ExtentChallenge { customer, slot, extent_index, nonce, expiry_round }
        ),
        "terms": describe_value(&terms),
        "response": describe_value(
            &SubmissionBody::Response { provider: ProviderId(2), challenge, evidence }
        ),
        "details": describe_value(
            &DetailChunk::ChallengedExtents { slots_digest: Digest([9; 32]), extents }
        ),
    })
}

/// Describes a version 3 chain with the `compact` scheme, and the submissions that it adds.
fn describe_compact() -> Value {
    let mut genesis = Genesis { version: 3, ..build_genesis(SignatureMode::Real, &[Stake(1)]) };
    let adoption =
        CompactAdoption { first_period: 9, proof_sample_count: 2, response_sample_count: 1 };
    genesis.parameters = adoption.apply_to(&genesis.parameters);
    let (chain, indexed) = (Chain::new(genesis).unwrap(), IndexedFile::new(build_file(10)));
    let evidence = indexed.open(&indexed.statement, &chain.genesis().parameters).unwrap();
    let (provider, customer, slots) = (ProviderId(2), CustomerId(0), vec![SlotId(3), SlotId(1)]);
    let proofs = vec![SlotProof { slot: SlotId(3), evidence }];
    let operation = MarketOperation::AdoptCompactScheme(adoption);
    let submissions = [
        (
            SubmissionBody::Proofs { provider, period: 2, proofs },
            SEED.derive_provider_seed(provider),
        ),
        (
            SubmissionBody::Challenges {
                customer,
                slots,
                first_nonce: 77,
                expiry_round: Round(1300),
            },
            SEED.derive_customer_seed(customer),
        ),
        (SubmissionBody::Market { sequence: 0, operation }, SEED.derive_market_seed()),
    ];
    let submissions = submissions.map(|(body, seed)| {
        let submission = body.sign(&chain, &seed.to_signing_key());
        json!({
            "secret_seed": seed,
            "submission": describe_value(&submission),
            "ordered_binary": hex::encode(encode(&OrderedSubmission::from(submission))),
        })
    });
    json!({
        "genesis": describe_value(chain.genesis()),
        "chain_id": chain.id(),
        "files": ([0, 10, 2500, 20_000].map(|size_bytes| describe_compact_file(size_bytes, false))),
        "submissions": submissions,
    })
}

fn describe_deposit(chain: &Chain) -> Value {
    let (provider, amount, reference) = (ProviderId(2), Amount(500), Digest([9; 32]));
    let operation = MarketOperation::Deposit { provider, amount, reference };
    let key = SEED.derive_market_seed().to_signing_key();
    describe_value(&SubmissionBody::Market { sequence: 7, operation }.sign(chain, &key))
}

fn describe_shared_opening() -> Value {
    let (terms, miss) = build_shared_challenge();
    let content = build_statement(&build_file(10)).content;
    json!({
        "open_challenge": describe_value(&terms),
        "missed_challenge": describe_value(&miss),
        "content": content,
        "token": terms.to_statement(content, ProofScheme::Token).compute_token(),
    })
}

fn describe_offer(chain: &Chain) -> Value {
    let (slot, provider, period, sequence) = (SlotId(3), ProviderId(2), 2, 5);
    let (content, origin) = (build_statement(&build_file(2500)).content, OfferOrigin::Market);
    let offer = Offer { slot, content, provider, sequence, origin, is_accepted: false };
    let statement = offer.to_statement(chain.genesis_epoch(), period);
    let evidence = Evidence::Token(statement.compute_token());
    let acceptances = vec![SlotAcceptance { slot, sequence, evidence }];
    let key = SEED.derive_provider_seed(provider).to_signing_key();
    let submission =
        SubmissionBody::Acceptances { provider, period, acceptances }.sign(chain, &key);
    let (digest, pending_deposit) = (hash_offers(&[offer]), Amount(500));
    let offers = Some(OfferSummary { count: 1, accepted_count: 0, digest, pending_deposit });
    json!({
        "offer": describe_value(&offer),
        "seed": statement.seed,
        "submission": describe_value(&submission),
        "status": describe_value(&ProviderStatus { offers, ..prove_status(provider).status }),
    })
}

fn describe_details(chain: &Chain) -> Value {
    let record = build_detailed_record(chain);
    let certified = certify_checkpoint(chain, &record.checkpoint, &[0, 1, 3]);
    let obligations = [
        Obligation::Proof { slot: SlotId(1030), period: 1 },
        Obligation::Response { challenge: ChallengeId(1125) },
    ];
    let verdicts = obligations.map(|obligation| {
        let proof = prove_verdict(&record, &certified, obligation);
        json!({ "proof": describe_value(&proof), "verdict": proof.verify(chain).unwrap() })
    });
    json!({ "slashes": describe_value(&record.slashes), "verdicts": verdicts })
}

/// Describes what protocol version 3 adds to checkpoints, verdicts, statuses and receipts.
fn describe_version_3(chain: &Chain) -> Value {
    let mut record = build_detailed_record(chain);
    let providers = record.missing.slots.iter().map(|&slot| (slot, ProviderId(slot.0 % 3)));
    record.details.add_missing_providers(providers);
    let round = record.checkpoint.round;
    let timing = CheckpointTiming {
        closed_round: round - 3,
        saturated_rounds: 40,
        period_opened_round: record.checkpoint.commit_round,
        closed_period_deadline: Some(round - 10),
    };
    record.checkpoint.extension = Some(CheckpointExtension {
        protocol_version: 3,
        details_root: Some(record.details.build_tree().root()),
        timing: Some(timing),
        ..Default::default()
    });
    let certified = certify_checkpoint(chain, &record.checkpoint, &[0, 1, 3]);
    let obligation = Obligation::Proof { slot: SlotId(1024), period: 1 };
    let proof = prove_verdict(&record, &certified, obligation);
    assert_eq!(decode::<VerdictProof>(&encode(&proof)).unwrap(), proof);
    assert_eq!(proof.find_missing_provider(obligation), Some(ProviderId(1024 % 3)));

    let announcement = Some(Announcement { deadline_round: Round(1470), saturated_rounds: 25 });
    let timing = Some(ChallengeTiming { seeded_round: Some(Round(855)), announcement });
    let terms = OpenChallenge { timing, ..build_shared_challenge().0 };
    assert_eq!(decode::<OpenChallenge>(&encode(&terms)).unwrap(), terms);
    json!({
        "verdict_proof": describe_value(&proof),
        "verdict": proof.verify(chain).unwrap(),
        "missing_provider": proof.find_missing_provider(obligation),
        "open_challenge": describe_value(&terms),
        "recovered_checkpoint": describe_recovered_checkpoint(record.checkpoint.clone()),
        "challenge_deadline_round":
            terms.get_deadline_round(&record.checkpoint, &chain.genesis().parameters),
        "certified_receipt": describe_certified_receipt(chain),
    })
}

fn describe_recovered_checkpoint(mut checkpoint: Checkpoint) -> Value {
    let extension = checkpoint.extension.as_mut().unwrap();
    extension.protocol_version = 4;
    extension.recovery_points = vec![RecoveryPoint { commit_round: Round(700), commit_time_ms: 5 }];
    assert_eq!(decode::<Checkpoint>(&encode(&checkpoint)).unwrap(), checkpoint);
    json!({"checkpoint": describe_value(&checkpoint), "digest": checkpoint.compute_digest()})
}

fn describe_certified_receipt(chain: &Chain) -> Value {
    let sign_body = |(body, seed): (SubmissionBody, SecretSeed)| {
        OrderedSubmission::from(body.sign(chain, &seed.to_signing_key()))
    };
    let submissions: Vec<_> = build_bodies().into_iter().map(sign_body).collect();
    let body = FragmentBody {
        author: ValidatorIndex(1),
        round: Round(860),
        due_round: Round(924),
        submissions: submissions.iter().map(|submission| encode(submission).into()).collect(),
        ..FragmentBody::default()
    };
    let tree = body.build_tree();
    let header = body.build_header(&tree);
    let sign_promise = |validator| {
        chain.identity().sign_promise(&derive_keys(validator).signing_key, &header.compute_digest())
    };
    let path = SubmissionPath { request_index: 0, leaf_index: 2, siblings: tree.get_path(2) };
    let receipt = CertifiedReceipt {
        header,
        submission_paths: vec![path.clone()],
        signers: Bitmap(vec![0b1011]),
        signatures: [0, 1, 3].map(sign_promise).into(),
    };
    receipt.verify_promises(chain.genesis_epoch()).unwrap();
    assert!(receipt.contains_submission(&path, &submissions[2]));
    json!({
        "ordered_submission": describe_value(&submissions[2]),
        "fragment_digest": header.compute_digest(),
        "receipt": describe_value(&receipt),
    })
}

/// Describes a chain that a recovery has taken from protocol version 4 to version 5.
fn describe_version_5() -> Value {
    let chain = Chain::new(Genesis {
        version: 4,
        parameters: build_genesis(SignatureMode::Real, &[Stake(1)]).parameters,
        ..histories::build_chain(4).genesis().clone()
    });
    let chain = chain.unwrap();
    let (manifest, epoch) = histories::close_epoch(
        chain.genesis_epoch(),
        10,
        Some(histories::build_recovery(1, 10)),
        |next| (next.protocol_version, next.parameters.max_pause_rounds) = (5, Some(900)),
    );
    chain.add_handover(&manifest).unwrap();
    let certified_receipt = restarts::promise_fragment(&epoch);
    let status = ProviderStatus {
        registered_key: Some(build_registry().providers[2].public_key),
        is_heartbeat_required: true,
        ..prove_status(ProviderId(2)).status
    };
    json!({
        "genesis": chain.genesis(),
        "manifest": describe_value(&manifest),
        "identity": describe_value(&epoch.epoch_identity()),
        "certified_checkpoint": describe_value(&histories::certify_index(&epoch, 11)),
        "receipt": describe_value(&restarts::sign_receipt(&epoch)),
        "address_record": describe_value(&crate::addresses::sign_record(&chain, 1, 1_800_000_000_000, "north.example")),
        "retrieval_header": crate::retrieval::sign_request(&chain).format_header(),
        "certified_receipt": describe_value(&certified_receipt),
        "fragment_digest": certified_receipt.header.compute_digest(),
        "reveal_message_of_round_7": hash_reveal(&epoch, Round(7)),
        "status": describe_value(&status),
        "opening_event": build_opening_event(&epoch),
    })
}

fn build_opening_event(epoch: &Epoch) -> api::OpeningEvent {
    let timing = Some(ChallengeTiming { seeded_round: Some(Round(850)), announcement: None });
    let terms = OpenChallenge { timing, ..build_shared_challenge().0 };
    let SlotRecord { provider, content } = build_registry().slots[terms.slot.to_usize()];
    let opening = SeededOpening::new(provider, content, terms);
    let tree = merkle::MerkleTree::new(vec![merkle::hash_leaf(&opening), Digest([7; 32])]);
    let (identity, first_sequence) = (epoch.epoch_identity(), opening.get_sequence());
    let batch = OpeningBatch { identity, first_sequence, openings_root: tree.root() };
    let endorse = |signer| {
        epoch.sign_endorsement(&histories::derive_keys(signer).signing_key, &batch).signature
    };
    let endorsed = EndorsedBatch {
        batch,
        signers: Bitmap(vec![0b1011]),
        signatures: [0, 1, 3].map(endorse).into(),
    };
    endorsed.verify(epoch).unwrap();
    api::OpeningEvent { opening, path: Some(tree.get_path(0)), endorsed: Some(endorsed) }
}

/// Describes the key rotations, authority operations and provider operations of version 5.
fn describe_lifecycle(chain: &Chain) -> Value {
    let (provider, identity) = (ProviderId(2), chain.identity());
    let account = Account::Provider(provider);
    let seeds = [KeyOwner::Account(account), KeyOwner::Market]
        .map(|owner| [0, 1].map(|key_index| SEED.derive_key_seed(owner, key_index)));
    let [[old_key, new_key], [market_key, new_market_key]] =
        seeds.clone().map(|pair| pair.map(|seed| seed.to_signing_key()));
    let rotation = KeyRotation::sign(identity, account, 1, &old_key, &new_key);
    let operation = MarketOperation::RotateKey(Box::new(rotation));
    let rotation = SubmissionBody::Market { sequence: 7, operation }.sign(chain, &market_key);

    let public_keys = vec![market_key.public_key(), new_market_key.public_key()];
    let totals = vec![WithdrawnTotal { provider, withdrawn_total: Amount(700) }];
    let authority_operations = [
        AuthorityAction::RotateMarketKey { public_key: public_keys[1] },
        AuthorityAction::SetAuthority(Authority { threshold: 2, public_keys }),
        AuthorityAction::SetWithdrawnTotal { totals },
    ]
    .map(|operation| {
        let mut signed =
            AuthorityOperation { sequence: 0, expiry_period: 30, operation, signatures: Vec::new() };
        for key in [&market_key, &new_market_key] {
 signed.add_signature(identity, key);
}
        json!({ "digest": signed.compute_digest(), "submission": describe_value(&Submission::from(signed)) })
    });
    let provider_operations = [
        ProviderAction::ScheduleRelease { slots: Some(vec![SlotId(3), SlotId(1)]) },
        ProviderAction::CancelRelease { slots: None },
        ProviderAction::RequestWithdrawal { amount: Amount(500) },
        ProviderAction::ScheduleMaintenance { round_count: 900 },
        ProviderAction::SetUrl { url: Some("https://files.example.com".into()) },
    ]
    .map(|operation| {
        let signed = ProviderOperation { provider, sequence: 4, expiry_period: 3, operation };
        describe_value(&OrderedSubmission::new(
            SubmissionBody::Provider(signed).sign(chain, &new_key),
            1,
        ))
    });
    let (public_key, activated_round) = (new_key.public_key(), Round(850));
    let lifecycle = ProviderLifecycle {
        rotated_key: Some(ListedKey { public_key, key_index: 1, activated_round }),
        releases: Some(ReleaseSummary { slot_count: 2, first_period: 171, last_period: 172 }),
        withdrawal: Some(PendingWithdrawal { amount: Amount(500), period: 339 }),
        withdrawn_total: Amount(700),
        maintenance: Some(Maintenance { start_round: Round(1200), end_round: Round(2100) }),
    };
    let status = ProviderStatus {
        lifecycle,
        registered_key: Some(build_registry().providers[provider.to_usize()].public_key),
        ..prove_status(provider).status
    };
    json!({
        "provider_seeds": seeds[0],
        "market_seeds": seeds[1],
        "rotation": describe_value(&rotation),
        "authority_operations": authority_operations,
        "ordered_provider_operations": provider_operations,
        "status": describe_value(&status),
    })
}

fn build_vectors() -> Value {
    let chain = build_chain(SignatureMode::Real, &[Stake(4), Stake(3), Stake(2), Stake(1)]);
    let record = build_record(&chain);
    let certified = certify_checkpoint(&chain, &record.checkpoint, &[0, 1, 3]);
    let Certificate { index, digest, .. } = certified.certificate;
    let obligations = [
        Obligation::Proof { slot: SlotId(1024), period: 1 },
        Obligation::Response { challenge: ChallengeId(1125) },
    ];
    let submissions = build_bodies().into_iter().map(|(body, seed)| {
        let key = seed.to_signing_key();
        let submission = describe_value(&body.sign(&chain, &key));
        json!({ "secret_seed": seed, "public_key": key.public_key(), "submission": submission })
    });
    let verdicts = obligations.map(|obligation| {
        let proof = prove_verdict(&record, &certified, obligation);
        let (leaf, verdict) = (merkle::hash_leaf(&proof.chunk), proof.verify(&chain).unwrap());
        json!({ "proof": describe_value(&proof), "leaf": leaf, "verdict": verdict })
    });
    let receipt = Receipt::sign(
        chain.genesis_epoch(),
        ValidatorIndex(1),
        &derive_keys(1).signing_key,
        obligations.into(),
    );
    let status_proof = prove_status(ProviderId(2));
    json!({
        "genesis": describe_value(chain.genesis()),
        "registry": describe_value(&build_registry()),
        "chain_id": chain.id(),
        "evidence": ([0, 10, 2500].map(describe_evidence)),
        "compact": describe_compact(),
        "deposit": describe_deposit(&chain),
        "extent_challenge": describe_extent_challenge(),
        "extents": ([10, 4 * 65_536 + 100].map(describe_last_extent).concat()),
        "tuple_files": ([(1 << 20) + 3, (40 << 20) + 3].map(describe_tuple_file)),
        "keyed_files": ([0, 2500].map(|size_bytes| describe_compact_file(size_bytes, true))),
        "submissions": submissions.collect::<Vec<_>>(),
        "receipt": describe_value(&receipt),
        "certified_checkpoint": describe_value(&certified),
        "checkpoint_digest": digest,
        "vote_message": hash_vote(chain.genesis_epoch(), index, digest),
        "reveal": {
            "validator": 1,
            "round": 7,
            "vote": describe_value(&sign_reveal(chain.genesis_epoch(), &derive_keys(1).bls_key, Round(7))),
        },
        "slashes": describe_value(&record.slashes),
        "verdicts": verdicts,
        "shared_opening": describe_shared_opening(),
        "offer": describe_offer(&chain),
        "verdict_details": describe_details(&chain),
        "version_3": describe_version_3(&chain),
        "version_5": describe_version_5(),
        "lifecycle": describe_lifecycle(&chain),
        "records": crate::records::describe_records(),
        "owed_slots": describe_value(&list_owed_slots(ProviderId(2))),
        "status_leaf": merkle::hash_leaf(&status_proof.status),
        "status_proof": describe_value(&status_proof),
    })
}

#[test]
fn formats_match_the_published_vectors() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/test-vectors.json");
    let vectors = build_vectors();
    if std::env::var_os("UPDATE_TEST_VECTORS").is_some() {
        files::write_json(&path, &vectors).unwrap();
    }
    let published: Value = files::read_json(&path).unwrap();
    for (name, vector) in vectors.as_object().unwrap() {
        assert_eq!(
            *vector, published[name],
            "{name} changed; also update docs/reference/formats.md"
        );
    }
}
