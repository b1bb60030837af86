//! Lets the input sign any submissions and stream headers, which admission, the order of fragments
//! and the ledger then process in consecutive commits.

#![no_main]

use std::sync::{Arc, LazyLock};

use borsh::BorshDeserialize;
use proofledger_consensus::{Block, Commit};
use proofledger_ledger::{Executor, OrderedCommit, PayloadHeader};
use proofledger_types::api::{NodePhase, SubmitRequest};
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

fn sign_body(chain: &Chain, body: SubmissionBody) -> Submission {
    let seed = match (body.get_customer(), &body) {
        (Some(customer), _) => SEED.derive_customer_seed(customer),
        (
            None,
            SubmissionBody::Proofs { provider, .. }
            | SubmissionBody::Response { provider, .. }
            | SubmissionBody::Acceptances { provider, .. },
        ) => SEED.derive_provider_seed(*provider),
        _ => SEED.derive_market_seed(),
    };
    body.sign(chain, &seed.to_signing_key())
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
            return;
        };
        round += u64::from(round_count) + 1;
        let payload =
            [PayloadHeader::default().encode(epoch.config()), encode(&header.unwrap_or_default())];
        let block = Block::sign(epoch, &key, author, round, 0, &[], payload.concat().into());
        let blocks = vec![Arc::new(block)];
        order.apply_commit(epoch, &Commit { index, previous_digest: chain.id(), blocks });

        let submissions =
            Vec::from_iter(bodies.into_iter().flatten().map(|body| sign_body(chain, body)));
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
        if executor.execute_commit(&commit, None, Vec::new).unwrap().next_epoch.is_some() {
            return;
        }
    }
});
