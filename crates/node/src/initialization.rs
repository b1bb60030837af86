//! Declares, once per key and chain, that a validator has signed nothing.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::ensure;
use proofledger_migrate::commands::ValidatorFiles;
use proofledger_storage::Storage;
use proofledger_types::{Chain, MIN_LIVE_PROTOCOL_VERSION, ValidatorId};

use crate::NodeConfig;
use crate::node::{find_directory_owner, load_identity};

pub enum Initialization {
    Created,
    /// The marker file shows an earlier data directory, so the missing one counts as lost.
    Repeated {
        marker_file: PathBuf,
    },
}

/// Creates the data directory of a founder or a candidate. Without this step the node treats
/// an empty directory as a lost disk.
pub fn initialize(config: &NodeConfig) -> anyhow::Result<Initialization> {
    let identity = load_identity(config)?;
    let (owner, chain) = (find_directory_owner(config, &identity)?, identity.chain);
    let version = chain.genesis().version;
    // A candidate starts in the current epoch, whatever version the chain started in.
    ensure!(
        owner == ValidatorId::NONE || version >= MIN_LIVE_PROTOCOL_VERSION,
        "{} starts in protocol version {version}, which this release does not run. A new network needs \
         a new `proofledger genesis`. To join one that has run `proofledger migrate`, skip `init`",
        config.genesis_file.display()
    );
    config.check_key_record_access()?;
    let marker_file = get_marker_file(config, &chain);
    if marker_file.exists() && !Storage::exists(&config.data_directory) {
        return Ok(Initialization::Repeated { marker_file });
    }
    Storage::initialize(&config.data_directory, &chain, owner)?;
    mark_key_as_used(&marker_file);
    Ok(Initialization::Created)
}

/// Returns the validator that the data directory belongs to, or [`ValidatorId::NONE`].
pub fn read_directory_owner(config: &NodeConfig) -> anyhow::Result<ValidatorId> {
    Ok(Storage::read_owner(&config.data_directory)?)
}

/// Creates the marker, which outlives the data directory. A failure is no error, because the peers also
/// detect a repeated initialization.
pub(crate) fn mark_key_as_used(marker_file: &Path) {
    let directory = marker_file.with_file_name(".");
    let _ = File::create_new(marker_file).and_then(|_| File::open(directory)?.sync_all());
}

/// Returns where validator `id` keeps its data, and the record of its last restart manifest.
pub fn get_validator_files(config: &NodeConfig, chain: &Chain, id: ValidatorId) -> ValidatorFiles {
    let record_file = config.get_key_record_file(chain, "restart");
    ValidatorFiles { id, data_directory: config.data_directory.clone(), record_file }
}

pub(crate) fn get_marker_file(config: &NodeConfig, chain: &Chain) -> PathBuf {
    config.get_key_record_file(chain, "initialized")
}
