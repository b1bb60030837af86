//! `proofledger recover`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use proofledger_node::{NodeConfig, RecoveryRequest};
use proofledger_types::{Certificate, CheckpointIndex, ValidatorId, files};
use serde_json::Value;

/// Continue a halted chain from the newest surviving state, after too many disks were lost
///
/// Use it only when the validators with intact disks hold no more than 2/3 of stake. Otherwise
/// `node` recovers an empty data directory by itself. Each operator who lost a disk stops the node,
/// runs this command and starts the node. The node signs only after every validator that is not
/// excluded has answered and none holds a newer state.
#[derive(Args)]
#[command(after_help = "Examples:
  proofledger recover --from survivor-data
  proofledger recover --from survivor-data --certificate latest.json --checkpoint 5120")]
pub struct RecoverArguments {
    /// The node configuration file
    #[arg(long, value_name = "FILE", default_value = "node.toml")]
    config: PathBuf,
    /// A writable copy of the newest surviving data directory, taken while its node was stopped
    /// [default: what this validator has fetched from its peers]
    #[arg(long, value_name = "DIRECTORY")]
    from: Option<PathBuf>,
    /// Confirm the newest certified checkpoint. Without this, the command only reports it and fails
    #[arg(long, value_name = "INDEX")]
    checkpoint: Option<CheckpointIndex>,
    /// Refuse unless the state contains these certificates, verdicts or evidence files
    #[arg(long, value_name = "FILE", num_args = 1..)]
    certificate: Vec<PathBuf>,
    /// Do not wait for these validators. They must delete their data directories before they return
    #[arg(long, value_name = "INDEX", num_args = 1..)]
    exclude: Vec<u16>,
}

impl RecoverArguments {
    pub fn run(self) -> Result<()> {
        let certificates = self.certificate.iter().map(|path| read_certificate(path));
        let request = RecoveryRequest {
            source_directory: self.from,
            checkpoint_index: self.checkpoint,
            certificates: certificates.collect::<Result<_>>()?,
            excluded_validators: self.exclude.into_iter().map(ValidatorId).collect(),
        };
        let state = proofledger_node::recover(&NodeConfig::read_file(&self.config)?, request)?;
        let config_file = self.config.display();
        print_diagnostic!("Continuing from {state}. Next: proofledger node --config {config_file}");
        Ok(())
    }
}

fn read_certificate(path: &Path) -> Result<Certificate> {
    let document: Value = files::read_json(path)?;
    let pointers = ["/proof/certified/certificate", "/certified/certificate", "/certificate"];
    let nested = pointers.into_iter().find_map(|pointer| document.pointer(pointer));
    serde_json::from_value(nested.unwrap_or(&document).clone())
        .with_context(|| format!("{} holds no certificate", path.display()))
}
