//! Lets the input sign any submissions and stream headers, which admission, the order of fragments
//! and the ledger then process in consecutive commits, before a restart closes the epoch.

#![no_main]

use std::sync::{Arc, LazyLock};

use borsh::BorshDeserialize;
use proofledger_consensus::{Block, Commit};
use proofledger_ledger::{
    Executor, Ledger, OrderedCommit, PayloadHeader, RestartTerms, SnapshotBytes,
};
use proofledger_types::api::{NodePhase, SlotInfo, SubmitRequest};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;
use proofledger_validator::{Admission, PayloadOrder};

const SEED: TestnetSeed = TestnetSeed(0);

/// The rounds since the last commit, its saturation, stream header, submissions and time, and the votes
/// of its blocks, which announce versions and recoveries too.
type CommitInput = (u8, u8, Option<StreamHeader>, [Option<SubmissionBody>; 2], u64, PayloadHeader);

static REGISTRY: LazyLock<Arc<Registry>> =
    LazyLock::new(|| Arc::new(SEED.build_registry(2, 2, [0, 1, 0].map(ProviderId))));
static CHAINS: LazyLock<Vec<Chain>> = LazyLock::new(|| {
    let schemes = [ProofScheme::Token, ProofScheme::Merkle, ProofScheme::Compact];
    let build_chain = |version, proof_scheme| {
        let signatures = SignatureMode::Simulated;
        let sample_count = (proof_scheme == ProofScheme::Compact).then_some(1);
        let parameters = Parameters {
            signatures,
            proof_scheme,
            period_rounds: 40,
            checkpoint_interval_rounds: 20,
            snapshot_interval_checkpoints: 2,
            proof_sample_count: sample_count,
            response_sample_count: sample_count,
            ..Parameters::default()
        };
        let genesis = SEED.build_genesis(parameters, &[Stake(1); 4], &REGISTRY);
        Chain::new(Genesis { version, ..genesis }).unwrap()
    };
    let versions = 3..=LATEST_PROTOCOL_VERSION;
    versions.flat_map(|version| schemes.map(|scheme| build_chain(version, scheme))).collect()
});

fn derive_key(owner: KeyOwner, key_index: KeyIndex) -> SigningKey {
    SEED.derive_key_seed(owner, key_index).to_signing_key()
}

fn derive_validator_keys(id: ValidatorId) -> ValidatorKeys {
    ValidatorKeys::from_seed(&SEED.derive_validator_seed(id))
}

/// Makes the keys and digests of `operation` valid, and adds the approvals that it needs.
fn approve_operation(epoch: &Epoch, operation: &mut AuthorityOperation) {
    let (market_key, next_key) = (derive_key(KeyOwner::Market, 0), derive_key(KeyOwner::Market, 1));
    let committee_digest = epoch.epoch_identity().committee_digest;
    match &mut operation.operation {
        AuthorityAction::SetAuthority(Authority { public_keys, .. }) => {
            public_keys.push(next_key.public_key());
        }
        AuthorityAction::RotateMarketKey { public_key } => *public_key = next_key.public_key(),
        AuthorityAction::ProposeCommittee(proposal) => {
            proposal.committee_digest = committee_digest;
            for Member { id, entry } in &mut proposal.validators {
                *entry = derive_validator_keys(*id).build_entry(entry.name.clone(), entry.stake);
            }
            let is_proposed = |id| proposal.validators.iter().any(|member| member.id == id);
            let kept = epoch.members().iter().filter(|member| !is_proposed(member.id));
            proposal.validators.extend(Vec::from_iter(kept.cloned()));
            proposal.validators.sort_by_key(|member| member.id);
        }
        AuthorityAction::ProposeParameters(proposal) => {
            proposal.committee_digest = committee_digest;
        }
        _ => {}
    }
    let members = epoch.members().iter().map(|member| derive_validator_keys(member.id).signing_key);
    for key in members.chain([market_key, next_key]) {
        operation.add_signature(epoch.identity(), &key);
    }
}

/// Replaces `token` evidence and the approvals with valid ones, which the input could not guess.
fn sign_body(chain: &Chain, ledger: &Ledger, mut body: SubmissionBody) -> Submission {
    let epoch = chain.genesis_epoch();
    let set_token = |evidence: &mut Evidence, statement: Option<Statement>| {
        if let (Evidence::Token(token), Some(statement)) = (evidence, statement) {
            *token = statement.compute_token();
        }
    };
    match &mut body {
        SubmissionBody::Proofs { period, proofs, .. } => {
            for SlotProof { slot, evidence } in proofs {
                let obligation = Obligation::Proof { slot: *slot, period: *period };
                let seed = ledger.get_status().period_seed;
                let build_statement =
                    |it: SlotInfo| Statement::new(obligation, seed, it.content, ProofScheme::Token);
                set_token(evidence, ledger.get_slot(*slot).map(build_statement));
            }
        }
        SubmissionBody::Response { challenge, evidence, .. } => {
            let info = ledger.get_challenge(*challenge);
            set_token(
                evidence,
                info.map(|it| it.terms.to_statement(it.content, ProofScheme::Token)),
            );
        }
        SubmissionBody::Acceptances { period, acceptances, .. } => {
            for SlotAcceptance { slot, evidence, .. } in acceptances {
                let offer = ledger.get_slot(*slot).and_then(|info| info.offer);
                set_token(evidence, offer.map(|offer| offer.to_statement(epoch, *period)));
            }
        }
        SubmissionBody::Market { operation: MarketOperation::RotateKey(rotation), .. } => {
            let KeyRotation { account, key_index, .. } = **rotation;
            let [current_key, new_key] = [key_index.saturating_sub(1), key_index]
                .map(|index| derive_key(KeyOwner::Account(account), index));
            **rotation =
                KeyRotation::sign(chain.identity(), account, key_index, &current_key, &new_key);
        }
        SubmissionBody::Authority(operation) => approve_operation(epoch, operation),
        _ => {}
    }
    let key = derive_key(body.get_key_owner().unwrap_or(KeyOwner::Market), 0);
    body.sign(chain, &key)
}

/// Asserts that a new validator accepts `record`, and installs the snapshot that it certifies.
fn check_record(epoch: &Arc<Epoch>, record: &CheckpointRecord, snapshot: Option<&SnapshotBytes>) {
    let record: CheckpointRecord = decode(&encode(record)).unwrap();
    record.verify_contents().unwrap();
    if let Some(bytes) = snapshot {
        let mut executor = Executor::new(epoch.clone(), REGISTRY.clone());
        executor.install_snapshot(epoch.clone(), &record.checkpoint, bytes).unwrap();
    }
}

libfuzzer_sys::fuzz_target!(|input: (u8, &[u8])| {
    let (chain_index, mut bytes) = input;
    let chain = &CHAINS[usize::from(chain_index) % CHAINS.len()];
    let (epoch, author) = (chain.genesis_epoch(), ValidatorIndex(0));
    let key = ValidatorKeys::from_seed(&SEED.derive_validator_seed(author)).signing_key;
    let mut executor = Executor::new(epoch.clone(), REGISTRY.clone());
    let admission = Admission::new(epoch.clone(), key.clone(), executor.ledger().clone());
    let (mut order, mut round) = (PayloadOrder::new(epoch), Round(0));
    for index in CommitIndex::iter(CommitIndex(1)..) {
        let Ok((round_count, saturated_quarters, header, bodies, time_ms, own_header)) =
            CommitInput::deserialize(&mut bytes)
        else {
            break;
        };
        round += u64::from(round_count) + 1;
        let payload =
            [PayloadHeader::default().encode(epoch.config()), encode(&header.unwrap_or_default())];
        let block = Block::sign(epoch, &key, author, round, 0, &[], payload.concat().into());
        let blocks = vec![Arc::new(block)];
        order.apply_commit(epoch, &Commit { index, previous_digest: chain.id(), blocks });

        let sign = |body| sign_body(chain, &executor.ledger().read(), body);
        let submissions = Vec::from_iter(bodies.into_iter().flatten().map(sign));
        let request = SubmitRequest { submissions: submissions.clone(), wait_for_commit: false };
        admission.admit_request(
            request,
            NodePhase::Ready,
            if saturated_quarters > 0 {
                proofledger_validator::Congestion::Saturated
            } else {
                Default::default()
            },
        );
        let encodings =
            submissions.into_iter().map(|signed| encode(&OrderedSubmission::from(signed)));
        let submissions = encodings.map(Into::into).collect();
        let fragment = Fragment::new(FragmentBody { submissions, ..FragmentBody::default() });
        admission.find_pending(&fragment);
        let payload = PayloadHeader { certificate: None, ..own_header }.encode(epoch.config());
        let commit = OrderedCommit {
            time_ms,
            blocks: epoch
                .committee()
                .iter_validators()
                .map(|index| (index, &payload[..]))
                .collect(),
            index,
            digest: chain.id(),
            leader_round: round,
            settled_round: round,
            saturated_stake: epoch.committee().total_stake() * u64::from(saturated_quarters % 5)
                / 4,
            fragments: &[Arc::new(fragment)],
            ..OrderedCommit::default()
        };
        let output = executor.execute_commit(&commit, None, Vec::new).unwrap();
        let mut snapshot = output.snapshot.as_ref();
        output.records.iter().rev().for_each(|record| check_record(epoch, record, snapshot.take()));
        if output.next_epoch.is_some() {
            return;
        }
    }
    let incarnation = Incarnation { generation: 1, incarnation_id: Digest::default() };
    let terms = RestartTerms { grace_rounds: round.0, may_have_lost_period: round.0 % 2 == 1 };
    let restart = Restart { kind: RestartKind::Recovery, incarnation };
    let (record, snapshot) = executor.close_for_restart(restart, terms, &[]);
    check_record(epoch, &record, Some(&snapshot));
});
