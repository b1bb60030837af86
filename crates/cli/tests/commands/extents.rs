//! Extent challenges against real daemons.

use std::time::Duration;

use futures::future::join_all;
use proofledger_client::{Client, ClientConfig};
use proofledger_types::compact::{FileKeys, count_extents};
use proofledger_types::*;
use tokio::runtime::Runtime;

use crate::challenges::proxy::Link;
use crate::harness::{WAIT_TIMEOUT, assert_contains, wait_until};
use crate::network::Network;
use crate::rewriting_proxy::get_api_address;

const CHALLENGE_COMMAND: &str = "challenge --customer 0 --key customer.key";

fn generate_file(size_bytes: usize) -> Vec<u8> {
    (0..size_bytes).map(|index| (index % 251) as u8).collect()
}

/// The slots of provider 0, whose customer is customer 0.
struct ExtentNetwork {
    network: Network,
    files: Vec<Vec<u8>>,
    runtime: Runtime,
    client: Client,
}

impl ExtentNetwork {
    /// The quota starts in period 1.
    fn start(sizes: &[usize], configure: impl FnOnce(&mut Parameters)) -> Self {
        let files = Vec::from_iter(sizes.iter().copied().map(generate_file));
        let slots = files
            .iter()
            .zip(0..)
            .map(|(file, slot)| (ProviderId(0), format!("slots-0/{slot}"), file.clone()));
        let network = Network::start_with_files(ProofScheme::Compact, slots, |config| {
            configure(&mut config.parameters)
        });
        let rows = String::from_iter((0..sizes.len()).map(|slot| format!("{slot},0\n")));
        network.directory.write_file("slots.csv", format!("slot,customer\n{rows}"));
        network.directory.run_command("market set-customer --from-csv slots.csv");
        let command = "market set-quota --customer 0 --challenge-quota 10000 --extent-quota 1000";
        network.directory.run_command(command);
        let runtime = Runtime::new().unwrap();
        let create_client =
            async { Client::new(network.devnet.chain().clone(), ClientConfig::default()) };
        let client = runtime.block_on(create_client).unwrap();
        Self { network, files, runtime, client }
    }

    /// Returns the period in which the quota has started.
    fn wait_for_quota(&self) -> Period {
        let get_account = || self.network.directory.query_json("quota --customer 0");
        wait_until(|| get_account()["remaining_extent_count"] == 1000);
        get_account()["period"].as_u64().unwrap() as Period
    }

    fn run_future<T>(&self, future: impl Future<Output = T>) -> T {
        self.runtime.block_on(async { tokio::time::timeout(WAIT_TIMEOUT, future).await }).unwrap()
    }

    async fn file_extent(&self, slot: u32, extent_index: u64) -> ChallengeId {
        let key = self.network.seed.derive_customer_seed(CustomerId(0)).to_signing_key();
        let filing =
            self.client.file_extent_challenge(CustomerId(0), &key, SlotId(slot), extent_index);
        filing.await.unwrap()
    }

    /// Returns the unmasked answer to `challenge`, or `None` if it is missed.
    async fn fetch_bytes(
        &self,
        client: &Client,
        challenge: ChallengeId,
        (slot, extent_index): (u32, u64),
    ) -> Option<Vec<u8>> {
        let content = self.client.get_slot(SlotId(slot)).await.unwrap().content;
        let proof = client.wait_for_extent(challenge, content, extent_index).await.unwrap()?;
        let (keys, _) = FileKeys::derive(&self.files[slot as usize][..]).unwrap();
        Some(proof.verify(content, extent_index).unwrap().unmask(keys.mask_key()))
    }

    async fn assert_file_is_retrieved(&self, slot: u32) {
        let file = &self.files[slot as usize];
        let extents = (0..count_extents(file.len() as u64)).map(async |extent_index| {
            let challenge = self.file_extent(slot, extent_index).await;
            self.fetch_bytes(&self.client, challenge, (slot, extent_index)).await.unwrap()
        });
        assert!(join_all(extents).await.concat() == *file, "slot {slot}");
    }
}

#[test]
fn extent_survives_the_restart_of_every_validator() {
    let mut extents = ExtentNetwork::start(&[65_537], |parameters| {
        parameters.response_window_rounds = 200;
        parameters.snapshot_interval_checkpoints = 4;
    });
    let agent = extents.network.start_agent(0, "");
    extents.wait_for_quota();
    let retrieve_extent = |extents: &ExtentNetwork, extent_index| {
        extents.run_future(async {
            let challenge = extents.file_extent(0, extent_index).await;
            extents.fetch_bytes(&extents.client, challenge, (0, extent_index)).await.unwrap();
            challenge
        })
    };
    // A snapshot covers the first extent, so no replay restores it. The second is usually only in the log.
    let first = retrieve_extent(&extents, 0);
    let round = extents.run_future(extents.client.get_status()).unwrap().ledger.commit_round;
    extents.network.wait_for_round(round + 60);
    let challenges = [first, retrieve_extent(&extents, 1)];
    drop(agent);
    let assert_served = |extents: &ExtentNetwork| {
        for validator in (0..4).map(ValidatorId) {
            let client = extents.client.with_validator(validator);
            let parts = challenges.into_iter().zip(0..).map(|(challenge, extent_index)| {
                extents.fetch_bytes(&client, challenge, (0, extent_index))
            });
            let parts = extents.run_future(join_all(parts)).into_iter().flatten();
            assert!(Vec::from_iter(parts).concat() == extents.files[0], "validator {validator}");
        }
    };
    extents.network.restart_all(|_| Ok(()));
    assert_served(&extents);
    extents.network.recover_with(|validator| validator.kill());
    assert_served(&extents);
}

#[test]
fn known_issue_backfill_omits_the_extents() {
    let mut extents = ExtentNetwork::start(&[100], |parameters| {
        parameters.response_window_rounds = 200;
        parameters.snapshot_interval_checkpoints = 4;
    });
    let _agent = extents.network.start_agent(0, "");
    extents.wait_for_quota();
    let challenge = extents.run_future(extents.file_extent(0, 0));
    extents.run_future(extents.fetch_bytes(&extents.client, challenge, (0, 0))).unwrap();
    // A snapshot then covers the extent, so no replay restores it.
    let round = extents.run_future(extents.client.get_status()).unwrap().ledger.commit_round;
    extents.network.wait_for_round(round + 100);
    let validator = extents.network.devnet.get_validator(ValidatorId(0));
    validator.kill().unwrap();
    std::fs::remove_file(validator.get_data_directory().join("history.redb")).unwrap();
    validator.start().unwrap();
    extents.network.wait_for_readiness(0, "200 OK");
    let response = extents.network.fetch_response(0, &format!("/v1/challenges/{challenge}/extent"));
    proofledger_expected_failure::expect_failure("lacks the extent", || {
        assert!(response.contains("200 OK"), "a ready validator lacks the extent: {response}");
    });
}

#[test]
fn damaged_extent_is_slashed_and_its_verdict_names_it() {
    let extents = ExtentNetwork::start(&[3_000_000], |parameters| {
        // One sample rarely meets the damage.
        parameters.proof_sample_count = Some(1);
    });
    let directory = &extents.network.directory;
    let mut agent = extents.network.start_agent(0, "");
    agent.wait_for_output("confirms every proof");
    extents.wait_for_quota();
    let command = format!("{CHALLENGE_COMMAND} --slot 0 --extent");
    assert_eq!(directory.query_error(&format!("{command} 46"))["reason"], "invalid_extent");
    let output = directory.run_command(&format!("{command} 45"));
    assert_contains(&output, "was answered");
    assert_contains(&output, "demanded extent 45 of slot 0");

    let mut damaged = extents.files[0].clone();
    damaged[7 * 65_536 + 40_000] ^= 1;
    directory.write_file("slots-0/0", damaged);
    let explanation = directory.query_json(&format!("{command} 7 --output missed.json"));
    assert_eq!(
        (&explanation["verdict"], &explanation["slash"]["slot"]),
        (&"missing".into(), &0.into())
    );
    directory.assert_output("verify missed.json", "extent 7");
    let result = extents.run_future(extents.fetch_bytes(&extents.client, ChallengeId(1), (0, 7)));
    assert_eq!(result, None);
}

/// The window lasts 15 s, so the limit of 50 extents is 2.2 times what the default allows with both reserves.
#[test]
fn daemon_on_a_slow_uplink_answers_customers_at_their_limit() {
    let extents = ExtentNetwork::start(&[1, 65_536, 65_537, 3_000_000], |parameters| {
        parameters.response_window_rounds = 300;
        parameters.provider_extent_limit = Some(50);
    });
    let (network, link) = (&extents.network, Link::new(10_000_000));
    let mut genesis = network.devnet.chain().genesis().clone();
    for validator in 0..4 {
        let proxy = link.clone().start_proxy(get_api_address(&genesis, validator));
        genesis.validators[validator].api_url =
            format!("http://{}", extents.runtime.block_on(proxy));
    }
    files::write_json(&network.directory.get_path("proxied.json"), &genesis).unwrap();
    let _agent = network.start_agent(0, "--genesis proxied.json");
    extents.wait_for_quota();

    let key = network.seed.derive_customer_seed(CustomerId(0)).to_signing_key();
    let period = extents.run_future(async {
        let file_samples = async {
            for slot in (0..4).cycle().map(SlotId) {
                _ = extents.client.file_challenge(CustomerId(0), &key, slot).await;
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::select! {
            _ = join_all((0..4).map(|slot| extents.assert_file_is_retrieved(slot))) => {}
            () = file_samples => {}
        }
        extents.client.get_status().await.unwrap().ledger.period
    });
    let byte_count = link.upload.byte_count();
    assert!(byte_count < 3 * 3_200_000, "the daemon has sent {byte_count} bytes");
    let get_ledger = || extents.run_future(extents.client.get_status()).unwrap().ledger;
    let challenge_count = get_ledger().challenge_count;
    wait_until(|| get_ledger().closed_challenge_count >= challenge_count);
    assert_eq!(network.collect_slashes(period.max(get_ledger().period - 1)), []);
}
