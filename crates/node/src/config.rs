//! The settings of one node. None of them can affect a verdict.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use proofledger_api::{ApiConfig, TlsConfig};
use proofledger_types::{CheckpointIndex, PublicKey};
use proofledger_validator::Batching;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    Text,
    /// One JSON object per line.
    Json,
}

/// The contents of `node.toml`. Relative paths are relative to that file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    pub genesis_file: PathBuf,
    pub registry_file: PathBuf,
    pub key_file: PathBuf,
    /// Holds the records of what the key has signed. The default is the directory of `key_file`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key_record_directory: Option<PathBuf>,
    /// The record of `proofledger validator set-address`. A founder that has not moved needs none.
    #[serde(skip_serializing_if = "is_default_address_file")]
    pub address_file: PathBuf,
    pub data_directory: PathBuf,
    pub peer_listen_address: SocketAddr,
    pub api_listen_address: SocketAddr,
    /// The block log is pruned to this size, except for what a restart needs.
    pub max_log_bytes: u64,
    /// How long a proposer waits for the leader's block.
    pub leader_timeout_ms: NonZeroU64,
    /// In a large committee, messages wait for a shared write while receipts take less than this.
    pub receipt_target_ms: u32,
    /// Catch-up prefers a snapshot that skips at least this many commits.
    pub snapshot_threshold_commits: u64,
    /// The first and the last index of each range of checkpoints whose verdicts no validator holds,
    /// in ascending order. The node becomes ready without them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub lost_history_ranges: Vec<[CheckpointIndex; 2]>,
    /// The `transport_public_key` of each observer that may connect, as `public-key --json` prints it.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub observer_keys: Vec<PublicKey>,
    /// Threads for the client API and admission. The default is a quarter of the cores.
    pub api_thread_count: NonZeroUsize,
    /// Threads for the client signatures in commits. The default is the number of cores.
    pub verifier_thread_count: NonZeroUsize,
    pub log_format: LogFormat,
    pub api: ApiConfig,
}

/// Each one can ask for as much as a validator that catches up.
const MAX_OBSERVERS: usize = 16;
const DEFAULT_ADDRESS_FILE: &str = "address.json";

fn is_default_address_file(path: &Path) -> bool {
    path == Path::new(DEFAULT_ADDRESS_FILE)
}

impl Default for NodeConfig {
    fn default() -> Self {
        let config = Self {
            genesis_file: "genesis.json".into(),
            registry_file: "registry.bin".into(),
            key_file: "validator.key".into(),
            key_record_directory: None,
            address_file: DEFAULT_ADDRESS_FILE.into(),
            data_directory: "data".into(),
            peer_listen_address: (Ipv4Addr::LOCALHOST, 7100).into(),
            api_listen_address: (Ipv4Addr::LOCALHOST, 7200).into(),
            max_log_bytes: 16 << 30,
            leader_timeout_ms: NonZeroU64::new(250).expect("250 is not zero"),
            receipt_target_ms: Batching::default().receipt_target.as_millis() as u32,
            snapshot_threshold_commits: 200,
            lost_history_ranges: Vec::new(),
            observer_keys: Vec::new(),
            api_thread_count: NonZeroUsize::MIN,
            verifier_thread_count: NonZeroUsize::MIN,
            log_format: LogFormat::Text,
            api: ApiConfig::default(),
        };
        config.share_cores(1)
    }
}

impl NodeConfig {
    /// Sizes the thread pools for a machine that runs `node_count` nodes.
    pub fn share_cores(self, node_count: usize) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let divide_cores =
            |divisor| NonZeroUsize::new(core_count / divisor).unwrap_or(NonZeroUsize::MIN);
        Self {
            api_thread_count: divide_cores(node_count.max(4)),
            verifier_thread_count: divide_cores(node_count),
            ..self
        }
    }

    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let describe_failure = || format!("cannot read the node configuration {}", path.display());
        let text = std::fs::read_to_string(path).with_context(describe_failure)?;
        let mut config: Self = toml::from_str(&text).with_context(describe_failure)?;
        let Self {
            genesis_file,
            registry_file,
            key_file,
            key_record_directory,
            address_file,
            data_directory,
            api,
            ..
        } = &mut config;
        let tls_files = api.tls.iter_mut().flat_map(|TlsConfig { certificate_file, key_file }| {
            [("api.tls.certificate_file", certificate_file), ("api.tls.key_file", key_file)]
        });
        let files = [
            ("genesis_file", genesis_file),
            ("registry_file", registry_file),
            ("key_file", key_file),
            ("address_file", address_file),
            ("data_directory", data_directory),
        ];
        let record_directory = key_record_directory.as_mut().map(|it| ("key_record_directory", it));
        for (key, file) in files.into_iter().chain(record_directory).chain(tls_files) {
            let is_blank = file.to_string_lossy().trim().is_empty();
            ensure!(!is_blank, "{}: {key} is empty, expected a path", path.display());
            *file = path.with_file_name(&file);
        }
        let mut min_index = CheckpointIndex(1);
        for &[first, last] in &config.lost_history_ranges {
            ensure!(
                min_index <= first && first <= last && last < CheckpointIndex::MAX,
                "{}: lost_history_ranges has [{first}, {last}], expected ascending and disjoint \
                 ranges [first, last] of checkpoints from 1",
                path.display()
            );
            min_index = last + 1;
        }
        let observer_count = config.observer_keys.len();
        ensure!(
            observer_count <= MAX_OBSERVERS,
            "{}: observer_keys has {observer_count} keys, expected at most {MAX_OBSERVERS}",
            path.display()
        );
        config.api.validate().map_err(anyhow::Error::msg).with_context(describe_failure)?;
        config.validate_key_record_directory().with_context(describe_failure)?;
        Ok(config)
    }
}
