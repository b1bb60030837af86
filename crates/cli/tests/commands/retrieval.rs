//! Downloads from real daemons: `retrieve`, `permit`, `provider fetch` and the retrieval server.

mod escalation;
mod files;
mod foreign_servers;
mod forged_slots;
mod outputs;
mod server;
mod tuples;

use std::sync::Arc;

use proofledger_client::{Client, ClientConfig};
use proofledger_devnet::DevnetConfig;
use proofledger_types::*;
use rand::{Rng, SeedableRng};
use serde_json::Value;

use crate::harness::{Process, WorkingDirectory, wait_until};
use crate::network::Network;

const RETRIEVE: &str = "retrieve --customer 0 --key customer.key";
const FAST_SERVER: &str =
    "--retrieval-address 127.0.0.1:0 --max-retrieval-bytes-per-second 1000000000";
const EXTENT: usize = compact::EXTENT_BYTES as usize;

/// Provider 0 stores `slots-0/N` for customer 0 as slot N. `commitments.csv` lists those files.
struct Market {
    network: Network,
    contents: Vec<Vec<u8>>,
}

fn generate_file(size_bytes: usize, seed: u64) -> Vec<u8> {
    let mut bytes = vec![0; size_bytes];
    rand::rngs::ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

impl Market {
    /// The slots have their customer from the next period on.
    fn start(sizes: &[usize], extent_quota: u32, configure: fn(&mut DevnetConfig)) -> Self {
        let compute_content = |_, bytes: &[u8]| {
            ProofScheme::Compact.compute_content(std::io::Cursor::new(bytes)).unwrap()
        };
        Self::start_with_contents(sizes, compute_content, extent_quota, configure)
    }

    fn start_with_contents(
        sizes: &[usize],
        compute_content: impl Fn(usize, &[u8]) -> SlotContent,
        extent_quota: u32,
        configure: fn(&mut DevnetConfig),
    ) -> Self {
        let contents =
            Vec::from_iter(sizes.iter().zip(0..).map(|(&size, seed)| generate_file(size, seed)));
        let names = Vec::from_iter((0..sizes.len()).map(|slot| format!("slots-0/{slot}")));
        let files = names
            .iter()
            .zip(&contents)
            .map(|(name, bytes)| (ProviderId(0), name.clone(), bytes.clone()));
        let network =
            Network::start_with_contents(ProofScheme::Compact, files, compute_content, configure);
        let directory = &network.directory;
        directory.write_file(
            "commitments.csv",
            directory.run_command(&format!("commitment {}", names.join(" "))),
        );
        directory.run_command(&format!(
            "market set-quota --customer 0 --challenge-quota 1000 --extent-quota {extent_quota}"
        ));
        let rows = String::from_iter((0..sizes.len()).map(|slot| format!("{slot},0\n")));
        directory.write_file("customers.csv", format!("slot,customer\n{rows}"));
        directory.run_command("market set-customer --from-csv customers.csv");
        Self { network, contents }
    }

    fn get_directory(&self) -> &WorkingDirectory {
        &self.network.directory
    }

    fn wait_for_customer(&self) {
        self.wait_for_slots(self.contents.len());
    }

    /// Waits until customer 0 has at least `slot_count` slots.
    fn wait_for_slots(&self, slot_count: usize) {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let client = runtime.block_on(async { self.create_client() });
        let count_slots =
            || runtime.block_on(client.list_customer_slots(CustomerId(0))).map_or(0, |it| it.len());
        wait_until(|| count_slots() >= slot_count);
    }

    fn create_client(&self) -> Client {
        let chain = Arc::new(
            proofledger_types::files::read_chain(&self.get_directory().get_path("genesis.json"))
                .unwrap(),
        );
        Client::new(chain, ClientConfig::default()).unwrap()
    }

    /// Returns the daemon of provider 0 once it serves, with the `host:port` of its server.
    fn start_server(&self, options: &str) -> (Process, String) {
        let mut daemon = self.network.start_agent(0, options);
        let output = daemon.wait_for_output("the published URL is");
        let (_, rest) = output.split_once("serving downloads at ").unwrap();
        let address = rest.split('/').nth(2).unwrap().into();
        self.wait_for_customer();
        (daemon, address)
    }

    /// Returns whether `retrieve` with `options` has succeeded, its rows, and its standard error.
    fn retrieve_files(&self, options: &str) -> (bool, Vec<Value>, String) {
        let mut command =
            self.get_directory().build_command(&format!("{RETRIEVE} --json {options}"));
        let output = command.output().unwrap();
        let rows =
            serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap);
        (output.status.success(), rows.collect(), String::from_utf8(output.stderr).unwrap())
    }

    /// Retrieves `slot` into `output`, and checks that this exists exactly if the command succeeds.
    #[track_caller]
    fn retrieve_slot(&self, slot: usize, output: &str, options: &str) -> Value {
        let (is_success, mut rows, errors) = self.retrieve_files(&format!(
            "--slot {slot} --mask-key-file commitments.csv --output {output} {options}"
        ));
        let stored = std::fs::read(self.get_directory().get_path(output)).ok();
        assert!(stored.as_ref() == is_success.then_some(&self.contents[slot]), "{rows:?} {errors}");
        assert_eq!(rows.len(), 1, "{errors}");
        rows.remove(0)
    }

    fn list_partial_files(&self) -> Vec<std::path::PathBuf> {
        let paths = std::fs::read_dir(self.get_directory().get_path(""))
            .unwrap()
            .map(|it| it.unwrap().path());
        paths.filter(|path| path.extension().is_some_and(|it| it == "partial")).collect()
    }
}
