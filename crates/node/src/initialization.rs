//! Declares, once per key and chain, that a validator has signed nothing.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::ensure;
use proofledger_directory::replace_file;
use proofledger_migrate::commands::ValidatorFiles;
use proofledger_migrate::read_signed_position;
use proofledger_storage::Storage;
use proofledger_types::{Chain, MIN_LIVE_PROTOCOL_VERSION, PublicKey, ValidatorId};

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
    let marker = KeyMarker::new(config, &chain, identity.keys.signing_key.public_key());
    if marker.is_key_used() && !Storage::exists(&config.data_directory) {
        return Ok(Initialization::Repeated { marker_file: marker.path });
    }
    Storage::initialize(&config.data_directory, &chain, owner)?;
    marker.mark_key_as_used();
    Ok(Initialization::Created)
}

/// The file that lists the keys which may have signed under the name of `key_file`. It outlives the data
/// directory.
#[derive(Clone)]
pub(crate) struct KeyMarker {
    path: PathBuf,
    public_key: PublicKey,
    period_file: PathBuf,
    chain: Arc<Chain>,
}

impl KeyMarker {
    pub fn new(config: &NodeConfig, chain: &Arc<Chain>, public_key: PublicKey) -> Self {
        let [path, period_file] =
            ["initialized", "period"].map(|it| config.get_key_record_file(chain, it));
        Self { path, public_key, period_file, chain: chain.clone() }
    }

    /// Returns whether the key may have signed.
    pub fn is_key_used(&self) -> bool {
        let Ok(text) = fs::read_to_string(&self.path) else { return self.path.exists() };
        let keys = text.lines().map(str::parse).collect::<Result<Vec<PublicKey>, _>>();
        match keys {
            // A founder is the successor of no other key.
            _ if self.chain.genesis_epoch().find_validator(&self.public_key).is_some() => true,
            Ok(keys) if !keys.is_empty() => keys.contains(&self.public_key),
            // An earlier release names no key, but the `.period` record is signed.
            _ => {
                let identity = self.chain.identity();
                !self.period_file.exists()
                    || read_signed_position(&self.period_file, identity, self.public_key).is_some()
            }
        }
    }

    /// Adds the key. A failure is no error, because the peers also detect a repeated initialization.
    pub fn mark_key_as_used(&self) {
        let (text, line) =
            (fs::read_to_string(&self.path).unwrap_or_default(), self.public_key.to_string());
        if !text.lines().any(|listed| listed == line) {
            let _ = replace_file(&self.path, format!("{text}{line}\n").as_bytes());
        }
    }
}

/// Returns where validator `id` keeps its data, and the record of its last restart manifest.
pub fn get_validator_files(config: &NodeConfig, chain: &Chain, id: ValidatorId) -> ValidatorFiles {
    let record_file = config.get_key_record_file(chain, "restart");
    ValidatorFiles { id, data_directory: config.data_directory.clone(), record_file }
}
