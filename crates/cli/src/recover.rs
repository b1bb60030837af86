//! `proofledger recover`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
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
    /// A copy of the newest surviving data directory, taken while its node was stopped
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
    /// Drop the commits and blocks after the last commit that the copy has evaluated. Stop every node
    /// first. Every operator, including the survivors, must then use it with the same copy
    #[arg(long, requires = "from")]
    discard_unevaluated: bool,
}

impl RecoverArguments {
    pub fn run(self) -> Result<()> {
        let certificates = self.certificate.iter().map(|path| read_certificates(path));
        let request = RecoveryRequest {
            source_directory: self.from,
            checkpoint_index: self.checkpoint,
            certificates: certificates.collect::<Result<Vec<_>>>()?.concat(),
            discards_unevaluated: self.discard_unevaluated,
            excluded_validators: self.exclude.into_iter().map(ValidatorId).collect(),
        };
        let state = proofledger_node::recover(&NodeConfig::read_file(&self.config)?, request)?;
        let config_file = self.config.display();
        print_diagnostic!("Continuing from {state}. Next: proofledger node --config {config_file}");
        Ok(())
    }
}

/// Returns every certificate of a checkpoint in the file, at any depth.
fn read_certificates(path: &Path) -> Result<Vec<Certificate>> {
    let (mut values, mut certificates) = (vec![files::read_json::<Value>(path)?], Vec::new());
    while let Some(value) = values.pop() {
        match value {
            Value::Object(ref fields)
                if ["index", "signers"].iter().all(|&name| fields.contains_key(name)) =>
            {
                let certificate = serde_json::from_value(value);
                let describe_failure =
                    || format!("{} holds a malformed certificate", path.display());
                certificates.push(certificate.with_context(describe_failure)?);
            }
            Value::Object(fields) => values.extend(fields.into_values()),
            Value::Array(items) => values.extend(items),
            _ => {}
        }
    }
    ensure!(!certificates.is_empty(), "{} holds no certificate", path.display());
    Ok(certificates)
}
