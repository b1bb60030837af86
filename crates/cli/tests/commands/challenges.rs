//! Challenges that share an opening.

pub mod proxy;

use futures::{StreamExt, stream};
use proofledger_client::{Client, ClientConfig};
use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::*;
use tokio::runtime::Runtime;

use self::proxy::Link;
use crate::harness::wait_until;
use crate::network::Network;

const BURST_CHALLENGES: u64 = 100_000;
const CHALLENGES_PER_REQUEST: u64 = 1000;
const SLOT_COUNT: u32 = 50;
/// The only slot of provider 1, which runs no daemon.
const ABANDONED_SLOT: SlotId = SlotId(SLOT_COUNT);

/// Files one challenge for each (slot, nonce), and returns their identifiers.
async fn file_challenges(
    network: &Network,
    client: Client,
    requests: Vec<(SlotId, u64)>,
) -> Vec<ChallengeId> {
    let (chain, customer) = (network.devnet.chain(), CustomerId(0));
    let key = network.seed.derive_customer_seed(customer).to_signing_key();
    let expiry_round = client.get_status().await.unwrap().ledger.commit_round + 250;
    let sign_request = |(slot, nonce)| {
        SubmissionBody::Challenge { customer, slot, nonce, expiry_round }.sign(chain, &key)
    };
    let submissions: Vec<_> = requests.into_iter().map(sign_request).collect();
    loop {
        let outcomes = client.submit(submissions.clone()).await.unwrap();
        let identifiers = outcomes.iter().map(|outcome| match outcome.result {
            ItemResult::Filed { challenge } => Some(challenge),
            // A copy of a filed challenge gets its identifier, so a resend files nothing twice.
            ItemResult::Rejected { reason: Rejection::Overloaded | Rejection::Undecided } => None,
            other => panic!("unexpected result {other:?}"),
        });
        match identifiers.collect() {
            Some(identifiers) => return identifiers,
            None => tokio::time::sleep(std::time::Duration::from_millis(100)).await,
        }
    }
}

fn start_network() -> Network {
    let files = (0..=SLOT_COUNT).map(|slot| {
        let provider = slot / SLOT_COUNT;
        (ProviderId(provider), format!("slots-{provider}/{slot}"), vec![slot as u8; 128 << 10])
    });
    Network::start_with_files(ProofScheme::Merkle, files, |config| {
        config.parameters = Parameters {
            signatures: SignatureMode::Simulated,
            // A response has 19 KB, like one with 8 samples of a 1.5 GB file.
            merkle_sample_count: 13,
            period_rounds: 100_000,
            response_window_rounds: 300,
            ..config.parameters.clone()
        }
    })
}

#[test]
fn burst_of_100_000_challenges_causes_no_miss_on_a_20_mbit_link() {
    let (network, runtime) = (start_network(), Runtime::new().unwrap());
    let (_guard, link) = (runtime.enter(), Link::new(20_000_000));
    let mut genesis = network.devnet.chain().genesis().clone();
    for entry in &mut genesis.validators {
        let server = entry.api_url.trim_start_matches("http://").parse().unwrap();
        entry.api_url = format!("http://{}", runtime.block_on(link.clone().start_proxy(server)));
    }
    files::write_json(&network.directory.get_path("proxied.json"), &genesis).unwrap();
    let mut agent = network.start_agent(0, "--genesis proxied.json");
    agent.wait_for_output("confirms every proof period=0");

    let client = Client::new(network.devnet.chain().clone(), ClientConfig::default()).unwrap();
    let requests = vec![(ABANDONED_SLOT, 0), (ABANDONED_SLOT, 1)];
    let unanswered = runtime.block_on(file_challenges(&network, client.clone(), requests));
    let requests = stream::iter(0..BURST_CHALLENGES / CHALLENGES_PER_REQUEST).map(|index| {
        let nonces = index * CHALLENGES_PER_REQUEST..(index + 1) * CHALLENGES_PER_REQUEST;
        let requests = nonces.map(|nonce| (SlotId(nonce as u32 % SLOT_COUNT), nonce)).collect();
        file_challenges(&network, client.with_first_choice(ValidatorId(index as u16 % 4)), requests)
    });
    runtime.block_on(requests.buffer_unordered(usize::MAX).count());

    wait_until(|| {
        let certified = runtime.block_on(client.get_latest_certificate()).unwrap();
        certified.checkpoint.closed_challenge_end.0 == BURST_CHALLENGES + 2
    });
    let misses = runtime.block_on(client.list_missed_challenges().fetch_all()).unwrap();
    assert_eq!(misses.len(), unanswered.len());
    assert!(misses.iter().map(|miss| miss.challenge).eq(unanswered));
    let downloaded_bytes = link.download.byte_count();
    assert!(downloaded_bytes < 52 * BURST_CHALLENGES, "downloaded {downloaded_bytes} bytes");
    assert!(link.upload.byte_count() > 2 * 19_000 * u64::from(SLOT_COUNT), "the link is unused");
    check_broken_receipt(&network);
}

/// Challenges 0 and 1 share an opening and are missed, and a validator has receipted its response.
fn check_broken_receipt(network: &Network) {
    let (directory, signer) = (&network.directory, ValidatorId(2));
    let key = network.seed.derive_validator_seed(signer).to_signing_key();
    for challenge in [0, 1].map(ChallengeId) {
        let obligations = vec![Obligation::Response { challenge }];
        let receipt = Receipt::sign(
            network.devnet.chain().genesis_epoch(),
            ValidatorIndex(signer.0),
            &key,
            obligations,
        );
        let name = format!("state-for-{challenge}/receipts-v1/0.jsonl");
        directory.write_file(&name, serde_json::to_vec(&receipt).unwrap());
    }
    for source in ["--receipt state-for-0/receipts-v1/0.jsonl", "--state-directory state-for-0"] {
        let command = format!("explain --challenge 1 {source} --output broken.json");
        directory.assert_output(&command, "PROOF AGAINST validator 2");
        directory.assert_output("verify --lenient broken.json", "PROOF AGAINST validator 2");
    }
    // An earlier challenge can have closed before the response to a later one.
    let command = "explain --challenge 0 --receipt state-for-1/receipts-v1/0.jsonl";
    directory.assert_error(command, "the receipt does not list");
}
