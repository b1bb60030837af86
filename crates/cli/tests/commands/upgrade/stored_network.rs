//! The files of a network that an earlier release ran until it was killed in period 2. The script
//! `generate` wrote them, with b134e3c for protocol version 1, 3e8063d for 2, 52d8e0b for 3 and
//! ad9a83b for 4. [`super::version_5`] describes the network of version 5.
//!
//! | Provider | Slots in period 2 | Before the kill |
//! | --- | --- | --- |
//! | 0 | 0 to 2, 8 (moved), 9 (assigned) | fulfilled every obligation |
//! | 1 | 3, 4 (5 is released) | never ran, missed challenge 1 and owes challenge 3 |
//! | 2 | 6, 7 | got receipts for both proofs and for challenge 4, which no commit holds |
//!
//! In version 2, no block holds those proofs either, so they count only if the witnesses keep their
//! promises. From version 2, slot 10 is offered to provider 0, whose slots were being challenged at
//! the kill. The slots are `merkle`, and `compact` from version 3. In version 4, the logs hold a deposit
//! of 7 for provider 3 that no commit has ordered, and the market's journal has it as interrupted.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use proofledger_types::{Genesis, files};
use serde_json::Value;
use tokio::net::TcpSocket;

use crate::founding::reserve_port;
use crate::harness::{Process, WorkingDirectory, wait_until};
use crate::rewriting_proxy::get_api_address;

pub struct StoredNetwork {
    pub directory: WorkingDirectory,
    /// The protocol version in which the files were written.
    pub version: u32,
    /// The peer port and the API port of each validator.
    _sockets: [[TcpSocket; 2]; 4],
}

impl StoredNetwork {
    /// Extracts the files, and changes only the addresses in them.
    pub fn extract(version: u32) -> Self {
        let directory = WorkingDirectory::new();
        let file = File::open(format!("tests/commands/upgrade/version-{version}.tar.zst")).unwrap();
        let mut archive = tar::Archive::new(zstd::Decoder::new(file).unwrap());
        archive.unpack(directory.get_path("")).unwrap();

        let genesis_file = directory.get_path("genesis.json");
        let mut genesis: Genesis = files::read_json(&genesis_file).unwrap();
        let sockets = [0, 1, 2, 3].map(|index| {
            let sockets = [reserve_port(), reserve_port()];
            let [peer, api] =
                sockets.each_ref().map(|socket| socket.local_addr().unwrap().to_string());
            let (entry, name) =
                (&mut genesis.validators[index], format!("validator-{index}/node.toml"));
            let settings = String::from_utf8(directory.read_file(&name)).unwrap();
            let settings = settings.replace(entry.api_url.trim_start_matches("http://"), &api);
            directory.write_file(&name, settings.replace(&entry.peer_address, &peer));
            (entry.peer_address, entry.api_url) = (peer, format!("http://{api}"));
            sockets
        });
        files::write_json(&genesis_file, &genesis).unwrap();
        Self { directory, version, _sockets: sockets }
    }

    pub fn start_validator(&self, binary: &str, index: usize) -> Process {
        let arguments = format!("node --config validator-{index}/node.toml");
        let mut process = self.directory.spawn_program(binary, &arguments, |_| {});
        process.wait_for_output("serving the client API");
        process
    }

    pub fn start_validators(&self, binary: &str) -> [Process; 4] {
        [0, 1, 2, 3].map(|index| self.start_validator(binary, index))
    }

    pub fn start_daemon(&self, binary: &str, provider: u32) -> Process {
        let arguments = format!(
            "provider run --provider {provider} --key provider-{provider}.key \
             --slot-directory slots-{provider} --state-directory state-{provider}"
        );
        self.directory.spawn_program(binary, &arguments, |_| {})
    }

    pub fn get_api_address(&self, validator: usize) -> SocketAddr {
        get_api_address(
            &files::read_json(&self.directory.get_path("genesis.json")).unwrap(),
            validator,
        )
    }

    /// Returns a number from the `ledger` of the validator's status.
    pub fn query_ledger(&self, validator: usize, field: &str) -> u64 {
        let body = fetch_body(self.get_api_address(validator), "/v1/status", "application/json");
        serde_json::from_slice::<Value>(&body).unwrap()["ledger"][field].as_u64().expect(field)
    }

    pub fn wait_for_ledger(&self, field: &str, minimum: u64) {
        wait_until(|| (0..4).all(|validator| self.query_ledger(validator, field) >= minimum));
    }

    /// Checks that every validator serves what the old release served, and that its evidence verifies.
    pub fn assert_old_history_is_intact(&self) {
        let list_files = |name| {
            let entries = fs::read_dir(self.directory.get_path(name)).unwrap();
            entries.map(|entry| entry.unwrap().file_name().into_string().unwrap())
        };
        let parse_slashes = |lines: &[u8]| -> Vec<Value> {
            serde_json::Deserializer::from_slice(lines).into_iter().map(Result::unwrap).collect()
        };
        let old_slashes = parse_slashes(&self.directory.read_file("slashes.jsonl"));
        for validator in 0..4 {
            for name in list_files("answers") {
                let path = format!("/v1/{}", name.replace('_', "/"));
                let media_type = "application/vnd.proofledger.v1+borsh";
                let body = fetch_body(self.get_api_address(validator), &path, media_type);
                let expected = self.directory.read_file(&format!("answers/{name}/{validator}"));
                assert!(body == expected, "{path} has changed at validator {validator}");
            }
            let command = format!("slashes --json --validator {validator}");
            let slashes = parse_slashes(self.directory.run_command(&command).as_bytes());
            for (index, old_slash) in old_slashes.iter().enumerate() {
                for (field, expected) in old_slash.as_object().unwrap() {
                    assert_eq!(slashes[index][field], *expected, "{field} of slash {index}");
                }
            }
        }
        for name in list_files("evidence") {
            self.directory.run_command(&format!("verify --lenient evidence/{name}"));
        }
    }

    /// Checks the verdicts of the obligations that were open at the kill.
    pub fn assert_old_receipts_hold(&self) {
        let proofs =
            (0..10).map(|slot| (format!("--period 2 --slot {slot}"), matches!(slot, 3 | 4)));
        let responses =
            (2..5).map(|challenge| (format!("--challenge {challenge}"), challenge == 3));
        for (obligation, is_missing) in proofs.chain(responses) {
            let explanation = self.directory.query_json(&format!("explain {obligation} --wait"));
            assert_eq!(explanation["verdict"] == "missing", is_missing, "{obligation}");
        }
    }
}

pub fn fetch_body(address: SocketAddr, path: &str, media_type: &str) -> Vec<u8> {
    let mut stream = TcpStream::connect(address).unwrap();
    stream
        .write_all(format!("GET {path} HTTP/1.0\r\nAccept: {media_type}\r\n\r\n").as_bytes())
        .unwrap();
    let mut response = Vec::new();
    stream.read_to_end(&mut response).unwrap();
    let header_length = response.windows(4).position(|bytes| bytes == b"\r\n\r\n").unwrap();
    response.split_off(header_length + 4)
}
