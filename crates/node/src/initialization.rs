//! Declares, once per key and chain, that a validator has signed nothing.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::ensure;
use proofledger_migrate::commands::ValidatorFiles;
use proofledger_storage::Storage;
use proofledger_types::{Chain, MIN_LIVE_PROTOCOL_VERSION, ValidatorId};
use proofledger_validator::Config;

use crate::NodeConfig;
use crate::node::load_identity;

pub enum Initialization {
    Created,
    /// The marker file shows an earlier data directory, so the missing one counts as lost.
    Repeated {
        marker_file: PathBuf,
    },
}

/// Creates the data directory of a validator of a new network. Without this step the node treats
/// an empty directory as a lost disk.
pub fn initialize(config: &NodeConfig) -> anyhow::Result<Initialization> {
    let Config { chain, own_id, .. } = load_identity(config)?;
    let version = chain.genesis().version;
    ensure!(
        version >= MIN_LIVE_PROTOCOL_VERSION,
        "{} starts in protocol version {version}, which this release does not run. A new network needs \
         a new `proofledger genesis`. To join one that has run `proofledger migrate`, skip `init`",
        config.genesis_file.display()
    );
    let marker_file = get_marker_file(config, &chain);
    if marker_file.exists() && !Storage::exists(&config.data_directory) {
        return Ok(Initialization::Repeated { marker_file });
    }
    Storage::initialize(&config.data_directory, &chain, own_id)?;
    mark_key_as_used(&marker_file);
    Ok(Initialization::Created)
}

/// Creates the marker beside the key file, where it outlives the data directory. A read-only key
/// directory is no error: the peers also detect a repeated initialization.
pub(crate) fn mark_key_as_used(marker_file: &Path) {
    let directory = marker_file.with_file_name(".");
    let _ = File::create_new(marker_file).and_then(|_| File::open(directory)?.sync_all());
}

/// Returns where validator `id` keeps its data, and the record of its last restart manifest.
pub fn get_validator_files(config: &NodeConfig, chain: &Chain, id: ValidatorId) -> ValidatorFiles {
    let extension = format!("{:.16}.restart", chain.id().to_string());
    let record_file = config.key_file.with_added_extension(extension);
    ValidatorFiles { id, data_directory: config.data_directory.clone(), record_file }
}

pub(crate) fn get_marker_file(config: &NodeConfig, chain: &Chain) -> PathBuf {
    config.key_file.with_added_extension(format!("{:.16}.initialized", chain.id().to_string()))
}
