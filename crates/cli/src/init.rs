//! `proofledger init`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use proofledger_node::{Initialization, NodeConfig};

/// Create a validator's data directory, once, before a founder or a candidate first starts
///
/// Do not run it after losing a disk. Start `node` on the empty directory instead: it then recovers
/// from its peers without signing any round twice.
#[derive(Args)]
#[command(after_help = r#"Example:
  proofledger init --config node.toml

A minimal node.toml, beside genesis.json, registry.bin and validator.key:
  peer_listen_address = "0.0.0.0:7100"
  api_listen_address = "0.0.0.0:7200""#)]
pub struct InitArguments {
    /// The node configuration file
    #[arg(long, value_name = "FILE", default_value = "node.toml")]
    config: PathBuf,
}

impl InitArguments {
    pub fn run(self) -> Result<()> {
        let config = NodeConfig::read_file(&self.config)?;
        let (directory, config_file) = (config.data_directory.display(), self.config.display());
        match proofledger_node::initialize(&config)? {
            Initialization::Created => {
                print_diagnostic!(
                    "Initialized {directory}. Next: proofledger node --config {config_file}"
                );
            }
            Initialization::Repeated { marker_file } => {
                print_diagnostic!(
                    "warning: {directory} was not initialized, because {} shows that this key may \
                     have signed on this chain. `proofledger node --config {config_file}` recovers \
                     from the other validators. Delete the key's records only to discard the whole chain.",
                    marker_file.display()
                );
            }
        }
        Ok(())
    }
}
